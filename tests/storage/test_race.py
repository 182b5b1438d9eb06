"""A node that passes its probes is told from the others by races, unless it is busy."""

import asyncio
import socket
import time

import pytest
import uvloop

from carousel.errors import BadInput
from carousel.net import fair_clock
from carousel.protocol import storage as m
from carousel.storage import meter, server
from carousel.transfer import race, wire
from carousel.transfer.pipe import Pipe
from carousel.transfer.race import Races
from tests.support.sites import make_site, until
from tests.support.storage import rig_of

LAN, FAST_ETHERNET, TRICKLE = 1e9, 12e6, 250e3  # bytes a second


@pytest.fixture
async def leaping(monkeypatch):
    """The loop's time leaps to its next timer."""
    loop, now = asyncio.SelectorEventLoop(), [0.0]
    loop.time = lambda: now[0]
    loop._selector.select = lambda wait_s: now.__setitem__(0, now[0] + wait_s) or []
    monkeypatch.setattr(fair_clock, "now", loop.time)
    yield loop
    loop.close()


@pytest.mark.parametrize(
    ("own", "others", "stall_s", "lost"),
    [
        (TRICKLE, (LAN, LAN), 0, True),
        (FAST_ETHERNET, (LAN, LAN), 0, True),
        (LAN, (LAN, LAN), 0.9, True),
        (TRICKLE, (FAST_ETHERNET, FAST_ETHERNET), 0, True),
        (LAN / 10, (LAN, LAN), 0.2, False),
        (FAST_ETHERNET / 2, (FAST_ETHERNET, FAST_ETHERNET), 0, False),
        (TRICKLE, (TRICKLE, TRICKLE), 0, False),
        (TRICKLE, (LAN, TRICKLE), 0, False),
    ],
)
async def test_only_a_node_far_slower_than_both_others_loses(leaping, own, others, stall_s, lost):
    rates = dict(zip("abc", (own, *others), strict=True))

    async def is_busy(node):
        return False

    async def lap(node, size_bytes):
        await asyncio.sleep(0.01 + stall_s * (node == "a") + 2 * size_bytes / rates[node])

    outcome = Races(is_busy, lap).loses("a", ["b", "c"])
    assert await asyncio.to_thread(leaping.run_until_complete, outcome) is lost


@pytest.fixture
async def rig(tmp_path, monkeypatch):
    monkeypatch.setattr(fair_clock, "spent_s", lambda: 0)  # the nodes share the test's process
    async with rig_of(make_site(tmp_path / "cluster", storage=3, tls=True)) as rig:
        yield rig


async def test_a_real_node_that_sends_slowly_is_faulted_and_is_cleared_when_it_is_well(
    rig, monkeypatch
):
    site, send, slow = rig.site, Pipe.send_filler, [True]

    def slowly(pipe, size_bytes):
        while slow and pipe.line.connection.getsockname()[1] == site.storage("s2").port:
            time.sleep(0.01)
        send(pipe, size_bytes)

    monkeypatch.setattr(Pipe, "send_filler", slowly)
    node_health, storage = rig.worker.node_health, site.cluster.storage
    node_health.watchers.append(lambda: None)
    node_health.hear(m.Directory([m.Address(c.name, site.url(c), 0, True, True) for c in storage]))
    for name in rig.names:
        node_health.watch(name, lambda: False)
    try:
        await until(
            lambda: node_health._nodes["s2"].outrun and "s2" in node_health.complaints.nodes
        )
    finally:
        slow.clear()
    await until(lambda: not node_health.complaints.nodes)


@pytest.mark.parametrize("size_bytes", [1_000, 10 * wire.SMALL_BYTES])
async def test_a_node_that_moves_bytes_is_busy_and_laps_do_not_count(rig, monkeypatch, size_bytes):
    async def is_busy_during(work) -> bool:
        asking = asyncio.create_task(rig.tape._is_busy("s1"))
        while not asking.done():
            await work()
        return asking.result()

    async def store():
        await rig.worker.store(m.OutputKey(0, 0, next(attempts)), "out", bytes(size_bytes))

    attempts = iter(range(10**6))
    rig.announce(["s1", "s2"])
    monkeypatch.setattr(meter, "WINDOW_S", 1)
    monkeypatch.setattr(meter, "BUSY_BYTES_PER_S", size_bytes / 2)
    assert not await is_busy_during(lambda: rig.worker._lap("s1", race.LAPS_BYTES[1]))
    assert await is_busy_during(store)


async def test_a_node_that_is_short_of_processors_is_busy_and_runs_no_lap(rig, monkeypatch):
    monkeypatch.setattr(fair_clock, "spent_s", time.monotonic)
    assert await Races(rig.worker._is_busy, None).loses("s1", ["s2"]) is None


async def test_a_crowd_of_workers_gets_few_races_and_the_tape_service_all(rig):
    for client, least, most in (rig.worker, 1, 10 * server.RACES_PER_S), (rig.tape, 200, 200):
        answers = await asyncio.gather(*(client._is_busy("s1") for _ in range(200)))
        assert least <= answers.count(False) <= most


async def test_a_lap_has_a_limit(rig):
    with pytest.raises(BadInput):
        await rig.worker._request("s1", wire.Lap(wire.MAX_LAP_BYTES + 1))


def test_a_connection_that_has_closed_does_not_break_the_meter(monkeypatch):
    """On the nodes' own kind of loop, whose closed sockets raise other errors than Python's."""
    monkeypatch.setattr(fair_clock, "spent_s", lambda: 0)

    async def measure() -> None:
        gauge = meter.Meter()
        with socket.create_server(("127.0.0.1", 0)) as door:
            _, writer = await asyncio.open_connection(*door.getsockname())
            with gauge.counting(writer.get_extra_info("socket")):
                writer.close()
                await writer.wait_closed()
                assert not await gauge.is_busy()
        assert not await gauge.is_busy()

    uvloop.run(measure())
