"""A delete (promise 1) or a delivery is valid only on the connection that carried it."""

import os
import socket
import threading

import pytest

from carousel.net.link import LeaderLink
from carousel.protocol import storage as m
from carousel.protocol.delivery import DeliverOutputs, OpenDestination
from carousel.storage.destinations import Exporter
from tests.support.exports import delivery_item, tree
from tests.support.sites import make_site, until
from tests.support.sizes import both_sizes
from tests.support.storage import read_of, rig_of


@pytest.fixture
async def rig(tmp_path):
    async with rig_of(make_site(tmp_path / "cluster", storage=2)) as rig:
        yield rig


async def watched_link(rig, monkeypatch):
    """The node's link, and a list that grows whenever an unlink asks it. Uses up copy 9."""
    asked, is_open = [], LeaderLink.is_open
    monkeypatch.setattr(LeaderLink, "is_open", lambda *a: asked.append(a[0]) or is_open(*a))
    await rig.tape.deliver(read_of(9, b"x"), b"x")
    rig.send(m.Delete([9]))
    await until(rig.removed)
    return asked.pop(), asked


@both_sizes
async def test_a_copy_stays_if_the_connection_ends_while_the_disk_hangs(rig, monkeypatch, data):
    await rig.tape.deliver(read_of(1, data), data)
    hanging, thawed, old = threading.Event(), threading.Event(), rig.peer("s1")
    monkeypatch.setattr(os, "utime", lambda path: (hanging.set(), thawed.wait(30)))
    await until(lambda: rig.staged() == [1])
    rig.send(m.Delete([1]))
    await until(hanging.is_set)
    rig.leader.hub.drop(old)
    await until(lambda: rig.peer("s1") not in (old, None))
    assert [copy.copy for copy in rig.hello().arriving] == [1]
    thawed.set()
    await until(lambda: rig.staged() == [1, 1])
    assert len(rig.buffer_files()) == 1 and not rig.removed()
    rig.send(m.Delete([1]))
    await until(lambda: rig.removed() == [1])


@both_sizes
@pytest.mark.parametrize("heals", [True, False], ids=["heals", "was closed"])
async def test_a_node_that_is_cut_off_holds_its_unlinks_back(rig, monkeypatch, data, heals):
    """No close can reach it, and its leader may have accepted new claims."""
    await rig.tape.deliver(read_of(1, data), data)
    await until(lambda: rig.staged() == [1])
    hanging, thawed, old = threading.Event(), threading.Event(), rig.peer("s1")
    monkeypatch.setattr(os, "utime", lambda path: (hanging.set(), thawed.wait(30)))
    rig.send(m.Delete([1]))
    await until(hanging.is_set)
    with monkeypatch.context() as cut:
        heard = []
        cut.setattr(LeaderLink, "hears", property(lambda _: heard.append(False)))
        thawed.set()
        await until(lambda: len(heard) > 1 or rig.removed())
        assert len(rig.buffer_files()) == 1
        if not heals:
            rig.leader.hub.drop(old)
            await until(lambda: rig.peer("s1") not in (old, None))
    await rig.barrier()
    assert (len(rig.buffer_files()), rig.removed()) == ((0, [1]) if heals else (1, []))


async def test_a_node_that_wakes_to_a_delete_on_a_closed_connection_keeps_the_copy(rig):
    """The close is behind the delete in its socket, and has yet to be read."""
    await rig.tape.deliver(read_of(1, b"x"), b"x")
    old = rig.peer("s1")
    connection = rig.leader.hub._connections[old]
    connection.outbox.put(m.Delete([1]))
    await connection.outbox._socket.send_bytes(connection.outbox._next_frame())
    with socket.socket(
        fileno=os.dup(connection.transport.get_extra_info("socket").fileno())
    ) as raw:
        raw.shutdown(socket.SHUT_WR)
    await until(lambda: rig.peer("s1") not in (old, None))
    await rig.listing("s1")
    assert len(rig.buffer_files()) == 1 and not rig.removed()


async def test_a_closed_connection_is_not_taken_for_the_one_that_gets_its_descriptor(
    rig, monkeypatch
):
    """A node that wakes reads the deletes and the close at once, and accepts those who wait."""
    link, _ = await watched_link(rig, monkeypatch)
    descriptor = link._outbox._socket.get_extra_info("socket").fileno()
    assert link.is_open(link.connection)
    own, (caller, callee) = os.dup(descriptor), socket.socketpair()
    with caller, callee:
        os.dup2(callee.fileno(), descriptor)
        mistaken = link.is_open(link.connection)
        os.dup2(own, descriptor, inheritable=False)
        os.close(own)
    assert not mistaken


@pytest.mark.parametrize("leads_on", [True, False], ids=["leads on", "was replaced"])
async def test_a_delete_that_ends_a_long_silence_waits_to_hear_more(rig, monkeypatch, leads_on):
    """The node was paused, and its leader may have been too: then nobody has closed anything."""
    link, asked = await watched_link(rig, monkeypatch)
    await rig.tape.deliver(read_of(1, b"x"), b"x")
    old = rig.peer("s1")
    with monkeypatch.context() as paused:
        paused.setattr(rig.leader.hub._connections[old].outbox, "tick", lambda _: None)
        link._heard_at -= 60
        rig.send(m.Delete([1]))
        await until(lambda: len(asked) > 2 or 1 in rig.removed())
        assert len(rig.buffer_files()) == 1
        if not leads_on:
            rig.leader.hub.drop(old)
            await until(lambda: rig.peer("s1") not in (old, None))
    await rig.barrier()
    assert len(rig.buffer_files()) == (not leads_on)


async def test_a_node_that_wakes_to_a_closed_connection_delivers_nothing(
    rig, tmp_path, monkeypatch
):
    ended, carry_out, url = threading.Event(), Exporter.carry_out, str(tmp_path / "to")

    async def watched(*arguments):
        try:
            return await carry_out(*arguments)
        finally:
            ended.set()

    rig.announce(["s1", "s2"])
    delivery_items = [await delivery_item(rig, 1, {"a": b"x"})]
    opened = await rig.ask(lambda token: OpenDestination(token, url, "", True))
    monkeypatch.setattr(Exporter, "carry_out", watched)
    monkeypatch.setattr(LeaderLink, "is_open", lambda *_: False)  # as the kernel knows
    rig.send(DeliverOutputs(99, url, opened.mark, delivery_items))
    await until(ended.is_set)
    assert not opened.outage and not tree(tmp_path / "to")
