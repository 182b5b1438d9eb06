"""A node that is late must not get more to do for that."""

import asyncio
import ctypes
import socket
import struct
import threading
from collections import Counter
from types import SimpleNamespace

import pytest

from carousel.consensus import marks
from carousel.consensus.frames import Head
from carousel.consensus.peers import Peers
from carousel.consensus.rules import Roster
from carousel.errors import NotFound, Unavailable
from carousel.net import line
from carousel.protocol import storage as m
from carousel.protocol.worker import Input
from carousel.storage import port_demux, server
from carousel.transfer import channel, pipe, probe, wire
from tests.support.sites import make_site, paused_node, running, until
from tests.support.storage import rig_of

ABSENT = Input(1, 1, "s1", 1)
SO_ATTACH_FILTER, BPF_RETURN = 26, 6


@pytest.fixture
def dials(monkeypatch) -> list[socket.socket]:
    """The nodes' ends of their connections."""
    seen, take = [], port_demux._Usher.take_stream

    def noting(usher, connection):
        seen.append(connection.dup())
        return take(usher, connection)

    monkeypatch.setattr(port_demux._Usher, "take_stream", noting)
    yield seen
    for connection in seen:
        connection.close()


@pytest.fixture
async def rig(tmp_path, dials):
    async with rig_of(make_site(tmp_path / "cluster", storage=2, tls=True)) as rig:
        yield rig


@pytest.fixture
def ticks(monkeypatch):
    """The test makes them."""
    monkeypatch.setattr(channel, "TICK_S", 10**6)

    def make(client, count: int) -> None:
        for _ in range(count):
            if not (each := client._channels["s1"]).closed:
                each._timer.cancel()
                each._tick()

    return make


async def answered(rig) -> None:
    with pytest.raises(NotFound):
        await rig.worker.fetch(ABSENT)


async def test_probes_that_are_given_up_cost_no_connection_and_do_not_pile_up(
    rig, dials, ticks, monkeypatch
):
    thawed, writes = threading.Event(), []
    monkeypatch.setattr(probe.files, "write_atomic", lambda *_: (writes.append(1), thawed.wait(30)))
    for _ in range(20):
        impatient = asyncio.create_task(rig.worker.node_health._probe("s1"))
        await until(lambda: writes)
        await answered(rig)
        impatient.cancel()
    last = [asyncio.create_task(rig.worker.node_health._probe("s1")) for _ in range(5)]
    await answered(rig)
    assert not any(each.done() for each in last)
    thawed.set()
    await asyncio.gather(*last)
    assert (len(dials), len(writes)) == (1, 2)


async def test_a_node_that_is_behind_is_not_dialled_again_and_is_sent_no_more(
    rig, dials, ticks, monkeypatch
):
    caught_up, read, batch = asyncio.Event(), [], server.Server._batch

    async def behind(plane, requests, *rest):
        read.extend(request.copy for _, request in requests if hasattr(request, "copy"))
        await caught_up.wait()
        await batch(plane, requests, *rest)

    monkeypatch.setattr(server.Server, "_batch", behind)
    for copy in range(3):
        fetch = asyncio.create_task(rig.worker.fetch(Input(1, copy, "s1", 1)))
        await asyncio.sleep(0.01)
        await until(lambda: read)
        ticks(rig.worker, channel.SILENT_TICKS + 1)
        with pytest.raises(Unavailable, match="stopped answering"):
            await fetch
    wanted = asyncio.create_task(rig.worker.fetch(Input(1, 9, "s1", 1)))
    caught_up.set()
    with pytest.raises(NotFound):
        await wanted
    assert (len(dials), read) == (1, [0, 9])


async def test_a_handshake_that_waits_its_turn_is_not_begun_again(rig, ticks):
    with paused_node() as (url, listener):
        rig.worker.update(m.Directory([m.Address("s1", url, 0, True)]))
        for turn in range(3):
            fetch = asyncio.create_task(rig.worker.fetch(ABSENT))
            await asyncio.sleep(0.05)
            if not turn:
                first, _ = await asyncio.get_running_loop().sock_accept(listener)
            ticks(rig.worker, channel.SILENT_TICKS + 1)
            with pytest.raises(Unavailable):
                await fetch
        with first, pytest.raises(BlockingIOError):
            listener.accept()[0].close()


async def test_a_connection_whose_packets_are_lost_is_replaced(rig, dials, ticks):
    await answered(rig)
    drop_all = ctypes.create_string_buffer(struct.pack("HBBI", BPF_RETURN, 0, 0, 0))
    program = struct.pack("HP", 1, ctypes.addressof(drop_all))
    dials[0].setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, program)
    lost = asyncio.create_task(rig.worker.fetch(ABSENT))
    await until(rig.worker._channels["s1"]._acks.overdue)
    ticks(rig.worker, channel.CUT_TICKS)
    with pytest.raises(Unavailable, match="out of reach"):
        await lost
    await answered(rig)
    assert len(dials) == 2


async def test_a_crowd_of_streams_starts_a_few_in_each_turn_and_those_who_left_cost_nothing(site):
    turn, starts = 0, Counter()

    async def carry(stream: pipe.Pipe) -> bool:
        starts[turn] += 1
        return False

    usher, pairs = port_demux._Usher(site, site.storage("s1"), carry), []
    with socket.create_server(("127.0.0.1", 0)) as door:
        for number in range(200):
            caller = socket.create_connection(door.getsockname())
            caller.sendall(wire.STREAM_MARK)
            pairs.append((caller, door.accept()[0]))
            if number % 4 == 0:
                caller.close()
    crowd = asyncio.gather(*(usher.take_stream(theirs) for _, theirs in pairs))
    while not crowd.done():
        turn += 1
        await asyncio.sleep(0)
    for pair in pairs:
        for end in pair:
            end.close()
    assert all(crowd.result()) and starts.total() == 150 and max(starts.values()) <= 32


async def test_a_stream_waits_for_its_handshake_as_long_as_for_its_bytes(rig, dials, monkeypatch):
    wait = port_demux._bytes_within

    async def late(*arguments):
        await asyncio.sleep(10 * pipe.CONNECT_S)
        await wait(*arguments)

    monkeypatch.setattr(pipe, "CONNECT_S", 0.1)
    monkeypatch.setattr(port_demux, "_bytes_within", late)
    with pytest.raises(NotFound):
        await rig.worker.fetch(Input(1, 1, "s1", line.PIECE_BYTES))
    assert len(dials) == 1


async def test_a_witness_that_always_needs_longer_than_it_is_first_given_still_marks(
    rig, monkeypatch
):
    ask, patience = Peers.ask, []

    async def crowded(peers, name, question, timeout_s=2):
        patience.append(timeout_s)
        if timeout_s <= 2:
            clock[0] += timeout_s
            raise Unavailable("timed out")
        clock[0] += 2.5
        return await ask(peers, name, question, timeout_s)

    clock = [0.0]
    monkeypatch.setattr(marks, "time", SimpleNamespace(monotonic=lambda: clock[0]), raising=False)
    async with Peers(rig.site) as peers:
        peers.roster = Roster(["c1"], ["s1"])
        monkeypatch.setattr(Peers, "ask", crowded)
        kept = marks.Marks(peers, Head(1, 1, 1, b"", ""), lambda: asyncio.sleep(0))
        async with running(kept.keep("s1")):
            for sequence in range(2, 5):
                kept.move(Head(1, 1, sequence, b"", ""))
                await until(lambda: kept.enough.is_set() or patience.count(2) > 1)
    assert patience.count(2) == 1
