"""The link between a node and the leader, over real sockets."""

import asyncio
import gc
import weakref
from contextlib import AsyncExitStack, asynccontextmanager, suppress
from socket import SHUT_RDWR

import pytest
from aiohttp import web

from carousel import protocol
from carousel.config import Timers
from carousel.errors import Forbidden, VersionMismatch
from carousel.net import http, security, wire
from carousel.net.hub import LINK_ROLES, not_leader
from carousel.net.link import LeaderLink
from carousel.net.ports import free_port
from carousel.net.search import Search
from carousel.protocol.listing import pack
from carousel.protocol.storage import (
    Barrier,
    BarrierPassed,
    Copy,
    Delete,
    Removed,
    Silence,
    StorageHello,
)
from carousel.protocol.worker import Report, Resources, WorkerHello
from tests.support.links import moved, valve
from tests.support.sites import fake_leader, make_site, running, until


def storage_hello(copies=0):
    staged = [Copy(2**41 + n, n, 2 * 10**9) for n in range(copies)]
    return StorageHello("s1", "", 1, 0, 0, pack(staged).tobytes(), [], 0, 0)


def worker_hello():
    return WorkerHello("w", "host", "default", 1, Resources(), [])


def ignore(message):
    pass


@asynccontextmanager
async def follower(site, name, leader):
    probes = []

    async def handle(request):
        probes.append(request)
        return not_leader(site, leader)

    app = http.application(site, lambda request: LINK_ROLES)
    app.router.add_get(wire.PATH, handle)
    async with http.serve(app, site, site.coordinator(name)):
        yield probes


@pytest.fixture
def trio(tmp_path):
    return make_site(tmp_path / "trio", coordinators=3)


@pytest.mark.parametrize("tls", [False, True])
async def test_a_large_hello_comes_first_and_order_holds_both_ways(tmp_path, tls):
    site = make_site(tmp_path, tls=tls)

    def hello():
        link.send(BarrierPassed(0, 0))
        return storage_hello(100_000)

    link = LeaderLink(site, "node", hello, lambda asked: link.send(BarrierPassed(asked.token, 0)))
    link.send(BarrierPassed(-1, 0))  # there is no connection yet
    async with fake_leader(site) as leader, running(link.run()):
        await until(lambda: leader.peers)
        for token in range(1, 5_000):
            leader.broadcast(Barrier(token))
        await until(lambda: len(leader.heard) == 5_001)
    assert leader.heard[0][1] == storage_hello(100_000)
    assert [passed.token for passed in leader.of(BarrierPassed)] == list(range(5_000))


async def test_a_dropped_node_returns_as_a_new_peer_with_a_new_hello(site):
    link = LeaderLink(site, "node", storage_hello, ignore)
    async with fake_leader(site) as leader, running(link.run()):
        (first,) = await until(lambda: list(leader.peers))
        leader.hub.drop(first)
        await until(lambda: len(leader.heard) == 2)
        assert list(leader.peers) == [leader.heard[1][0]] and leader.heard[1][0] > first
        assert link.connection == 2


async def test_what_was_flushed_arrives_although_the_node_stops_at_once(site):
    link = LeaderLink(site, "node", storage_hello, ignore)
    async with fake_leader(site) as leader:
        async with running(link.run()):
            await until(lambda: link.connected)
            link.send(Removed([1]))
            await link.flush()
        await until(lambda: leader.heard and not leader.peers)
    assert leader.of(Removed) == [Removed([1])]


async def test_a_silent_leader_is_left_only_for_a_later_epoch(trio, tmp_path):
    async with (
        fake_leader(trio, epoch=5) as old,
        valve(trio.coordinator("c1").port) as (port, is_open),
        follower(trio, "c3", None) as probes,
    ):
        link = LeaderLink(moved(trio, tmp_path / "node", c1=port), "node", storage_hello, ignore)
        async with running(link.run()):
            await until(lambda: old.peers)
            async with fake_leader(trio, epoch=5, name="c2") as twin:
                is_open.clear()
                before = len(probes)
                await until(lambda: len(probes) > before + 3)
                assert (link.connection, link.connected, twin.heard) == (1, True, [])
            async with fake_leader(trio, epoch=6, name="c2") as new:
                await until(lambda: new.peers)
                assert (link.connection, link.epoch) == (2, 6)


async def test_a_leader_that_stalls_and_wakes_hears_no_second_hello(trio, tmp_path):
    heard = []
    async with (
        fake_leader(trio) as leader,
        valve(trio.coordinator("c1").port) as (port, is_open),
        follower(trio, "c2", None) as probes,
    ):
        view = moved(trio, tmp_path / "node", c1=port)
        link = LeaderLink(view, "node", storage_hello, heard.append)
        async with running(link.run()):
            await until(lambda: leader.peers)
            is_open.clear()
            leader.broadcast(Barrier(1))
            before = len(probes)
            await until(lambda: len(probes) > before + 1)
            is_open.set()
            assert await until(lambda: heard) == [Barrier(1)]
            assert len(leader.of(StorageHello)) == link.connection == 1


async def test_a_restarted_node_refuses_a_deposed_leader(trio, tmp_path):
    def link():
        return LeaderLink(trio, "node", storage_hello, ignore, epoch_file=tmp_path / "epoch")

    async with fake_leader(trio, epoch=7) as new, running(link().run()):
        await until(lambda: new.peers)
    async with (
        fake_leader(trio, epoch=6, name="c2") as deposed,
        follower(trio, "c3", "c2") as probes,
        running(link().run()),
    ):
        await until(lambda: len(probes) > 2)
        async with fake_leader(trio, epoch=7) as new:
            await until(lambda: new.peers)
    assert deposed.heard == []


async def test_a_follower_points_to_a_leader_at_an_address_the_node_lacks(trio, tmp_path):
    stale = moved(trio, tmp_path / "node", c1=free_port())
    link = LeaderLink(stale, "node", storage_hello, ignore)
    async with fake_leader(trio) as leader, follower(trio, "c2", "c1"), running(link.run()):
        assert await until(lambda: leader.heard)


async def test_both_ends_give_up_a_connection_that_is_silent_for_a_lease(tmp_path):
    site = make_site(tmp_path / "site", timers=Timers(link_lease_s=2))
    async with fake_leader(site) as leader, valve(site.coordinator("c1").port) as (port, is_open):
        link = LeaderLink(moved(site, tmp_path / "node", c1=port), "node", storage_hello, ignore)
        async with running(link.run()):
            await until(lambda: leader.peers)
            await asyncio.sleep(3)  # idle for longer than the lease, with only heartbeats
            assert (link.connection, link.connected) == (1, True)
            is_open.clear()
            await until(lambda: not leader.peers and not link.connected)


@asynccontextmanager
async def three_nodes(tmp_path, behind_valve):
    site = make_site(tmp_path / "site", timers=Timers(link_lease_s=3))
    async with AsyncExitStack() as stack:
        leader = await stack.enter_async_context(fake_leader(site))
        port, is_open = await stack.enter_async_context(valve(site.coordinator("c1").port))
        far = moved(site, tmp_path / "node", c1=port)
        for number in range(3):
            hello = storage_hello()
            link = LeaderLink(
                far if number < behind_valve else site, "node", lambda h=hello: h, ignore
            )
            link.heartbeat_ticks = 1
            await stack.enter_async_context(running(link.run()))
        await until(lambda: len(leader.peers) == 3)
        yield leader, is_open


async def test_a_storage_nodes_silence_and_its_end_are_told_within_its_lease(tmp_path):
    async with three_nodes(tmp_path, behind_valve=1) as (leader, is_open):
        peers = set(leader.peers)
        is_open.clear()
        await until(lambda: leader.of(Silence))
        is_open.set()
        await until(lambda: leader.of(Silence) == [Silence(), Silence(over=True)])
        assert set(leader.peers) == peers


async def test_a_peer_that_reads_too_slowly_is_dropped(site, tmp_path, monkeypatch):
    monkeypatch.setattr(wire, "MAX_QUEUED_BYTES", 2**20)
    async with fake_leader(site) as leader, valve(site.coordinator("c1").port) as (port, is_open):
        link = LeaderLink(moved(site, tmp_path / "node", c1=port), "node", storage_hello, ignore)
        async with running(link.run()):
            await until(lambda: leader.peers)
            is_open.clear()
            for _ in range(500):
                leader.broadcast(Delete([2**41] * 20_000))
                await asyncio.sleep(0)
            assert not leader.peers


@pytest.mark.parametrize(("role", "hello"), [("worker", storage_hello), ("node", worker_hello)])
async def test_a_token_opens_only_its_own_kind_of_link(site, role, hello):
    async with fake_leader(site) as leader:
        with pytest.raises(Forbidden, match=f"the {role} token may not open a link"):
            await LeaderLink(site, role, hello, ignore).run()
    assert leader.heard == []


async def test_a_worker_cannot_speak_for_a_storage_node(site):
    link = LeaderLink(site, "worker", worker_hello, ignore)
    async with fake_leader(site) as leader, running(link.run()):
        await until(lambda: leader.peers)
        link.send(Removed([1]))
        await until(lambda: link.connection == 2 and link.connected)
        link.send(Report())
        await until(lambda: leader.of(Report))
    assert leader.of(Removed) == []


async def test_a_frame_past_the_limit_ends_the_connection(site, monkeypatch):
    monkeypatch.setattr(wire, "MAX_FRAME_BYTES", 10_000)
    link = LeaderLink(site, "node", storage_hello, ignore)
    async with fake_leader(site) as leader, running(link.run()):
        await until(lambda: leader.peers)
        link.send(Removed([2**41] * 2_000))
        await until(lambda: link.connection == 2)
    assert leader.of(Removed) == []


async def test_a_wrong_token_stops_the_node(site):
    async with fake_leader(site):
        security.token_path(site, "worker").write_text("0" * 64)
        with pytest.raises(Forbidden, match="not one of this cluster's"):
            await LeaderLink(site, "worker", worker_hello, ignore).run()


@pytest.mark.parametrize(
    ("change", "error"),
    [({"protocol": protocol.VERSION + 1}, VersionMismatch), ({"cluster": "other"}, Forbidden)],
)
@pytest.mark.parametrize("role", ["node", "worker"])
async def test_another_protocol_or_cluster_stops_the_node(site, change, error, role):
    async def handle(request):
        welcome = {"protocol": protocol.VERSION, "cluster": site.cluster.id, "epoch": 1}
        return web.json_response(welcome | change)

    app = web.Application()
    app.router.add_get(wire.PATH, handle)
    async with http.serve(app, site, site.coordinator("c1")):
        with pytest.raises(error):
            await LeaderLink(site, role, storage_hello, ignore).run()


async def test_a_bug_in_the_node_is_not_taken_for_a_broken_connection(site):
    def receive(message):
        raise OSError("the node's own disk")

    async with fake_leader(site) as leader:
        node = asyncio.create_task(LeaderLink(site, "node", storage_hello, receive).run())
        await until(lambda: leader.peers)
        leader.broadcast(Barrier(1))
        with pytest.raises(OSError, match="own disk"):
            await node


async def test_a_link_comes_back_though_a_probe_took_its_cancellation_for_a_timeout(
    site, monkeypatch
):
    async def keep_warm(*_):
        with suppress(asyncio.CancelledError):
            await asyncio.Future()
        await asyncio.Future()

    monkeypatch.setattr(Search, "keep_warm", keep_warm)
    link = LeaderLink(site, "node", storage_hello, ignore)
    async with fake_leader(site) as leader, running(link.run()):
        await until(lambda: leader.peers)
        link._disconnect()
        await until(lambda: link.connection == 2)


async def test_a_link_that_its_node_has_dropped_is_freed_without_a_search_for_cycles(site):
    """A leader searches once an hour, and each link has its TLS buffers."""
    gc.disable()
    try:
        async with fake_leader(site) as leader, http.session(site, "worker") as session:
            socket = await session.ws_connect(site.url(site.coordinator("c1")) + wire.PATH)
            await socket.receive()
            (theirs,) = [weakref.ref(c.outbox._socket) for c in leader.hub._connections.values()]
            socket.get_extra_info("socket").shutdown(SHUT_RDWR)
            await until(lambda: theirs() is None, 10)
    finally:
        gc.enable()
