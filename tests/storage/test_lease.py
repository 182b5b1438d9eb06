"""A delete is not carried out once its leader may have stopped waiting for it (promise 1)."""

import os
import threading
import time

import pytest

from carousel.protocol import storage as m
from tests.storage.rig import read_of, rig_of
from tests.storage.test_buffer import both_sizes
from tests.support.sites import make_site, until


@pytest.fixture
async def rig(tmp_path):
    async with rig_of(make_site(tmp_path / "cluster", storage=2)) as rig:
        yield rig


def call_silent(rig):
    rig.send(m.Directory([m.Address("s1", "", 0, False, False, silent=True)]))


async def is_listed_again(rig, old):
    await until(lambda: rig.peer("s1") not in (old, None) and rig.hello().staged)
    return [copy.copy for copy in rig.hello().staged] == [1] and len(rig.buffer_files()) == 1


@both_sizes
async def test_a_delete_that_a_hung_disk_has_held_up_lapses(rig, monkeypatch, data):
    await rig.tape.deliver(read_of(1, data), data)
    hanging, thawed, old = threading.Event(), threading.Event(), rig.peer("s1")
    monkeypatch.setattr(os, "utime", lambda path: (hanging.set(), thawed.wait(30)))
    rig.send(m.Delete([1]))
    await until(hanging.is_set)
    call_silent(rig)
    await rig.listing("s1")
    thawed.set()
    assert await is_listed_again(rig, old) and not rig.removed()
    rig.send(m.Directory([]))
    rig.send(m.Delete([1]))
    await until(lambda: rig.removed() == [1])


async def test_a_delete_that_waited_in_the_socket_of_a_paused_node_lapses(rig):
    await rig.tape.deliver(read_of(1, b"x"), b"x")
    old = rig.peer("s1")
    rig.send(m.Delete([1]))
    time.sleep(m.DELETE_LEASE_S + 0.1)
    assert await is_listed_again(rig, old) and not rig.removed()


async def test_a_delete_that_a_slow_link_has_delayed_lapses_though_no_heartbeat_was_missed(rig):
    await rig.tape.deliver(read_of(1, b"x"), b"x")
    old = rig.peer("s1")
    late = m.Delete([1], sent_at=time.monotonic() - m.DELETE_LEASE_S - 1)
    rig.leader.hub._connections[old].outbox.put(late)
    assert await is_listed_again(rig, old) and not rig.removed()


async def test_a_node_that_is_called_silent_still_removes_what_promise_4_needs(rig):
    await rig.tape.deliver(read_of(1, b"x"), b"x")
    call_silent(rig)
    rig.send(m.Delete([1], even_if_silent=True))
    await until(lambda: rig.removed() == [1])
