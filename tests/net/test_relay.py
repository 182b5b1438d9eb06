"""Workers' links by way of a follower."""

import asyncio
from contextlib import AsyncExitStack, asynccontextmanager
from dataclasses import replace

import aiohttp
import pytest

from carousel.config import Timers
from carousel.errors import BadInput, Unavailable
from carousel.net import http, link, relay, wire
from carousel.net.hub import LINK_ROLES
from carousel.net.link import LeaderLink
from carousel.protocol.relay import Detour
from carousel.protocol.worker import Report, Resources, Verdicts, WorkerHello
from tests.support import sites
from tests.support.sites import fake_leader, make_site, running, until


@pytest.fixture
def site(tmp_path, monkeypatch):
    monkeypatch.setattr(sites, "Hub", relay.RelayingHub)
    monkeypatch.setattr(relay, "DIRECT_WORKERS", 1)
    return make_site(tmp_path, coordinators=3)


class Worker:
    def __init__(self, site, name):
        self.heard = []
        hello = WorkerHello(name, name, "default", 1, Resources(), [])
        self.link = LeaderLink(site, "worker", lambda: hello, self.heard.append)


@asynccontextmanager
async def follower(site, url=None, name="c2"):
    node = site.coordinator(name)
    carrier = relay.Relay(site, url or site.url(node))
    app = http.application(site, lambda _: LINK_ROLES)
    app.router.add_get(wire.RELAY_PATH, carrier.handle)
    async with http.serve(app, site, node), running(carrier.run()):
        yield carrier


@asynccontextmanager
async def workers(site, count):
    team = [Worker(site, f"w{number}") for number in range(count)]
    async with AsyncExitStack() as stack:
        for worker in team:
            await stack.enter_async_context(running(worker.link.run()))
        yield team


def relayed(leader):
    return list(leader.hub._relayed)


async def test_messages_keep_their_order_and_their_peer_both_ways(site):
    async with fake_leader(site) as leader, workers(site, 6) as team, follower(site):
        await until(lambda: len(leader.peers) == 6 and len(relayed(leader)) == 6)
        await until(lambda: all(worker.link.connected for worker in team))
        peer_of = {hello.worker: peer for peer, hello in leader.peers.items()}
        for step in range(50):
            for number, worker in enumerate(team):
                worker.link.send(Report([number, step]))
                leader.hub.send(peer_of[f"w{number}"], Verdicts([number, step]))
        await until(lambda: len(leader.of(Report)) == sum(len(w.heard) for w in team) == 300)
        for number, worker in enumerate(team):
            sent = [[number, step] for step in range(50)]
            heard = [m for peer, m in leader.heard if peer == peer_of[f"w{number}"]]
            assert [report.started for report in heard[1:]] == sent
            assert [verdicts.accepted for verdicts in worker.heard] == sent


async def test_a_dropped_worker_is_gone_once_and_comes_back_as_a_new_peer(site):
    async with fake_leader(site) as leader, follower(site), workers(site, 4):
        dropped = (await until(lambda: relayed(leader)))[0]
        leader.hub.drop(dropped)
        await until(lambda: dropped not in leader.peers and len(leader.peers) == 4)


async def test_workers_outlive_their_relay_and_their_leader(site):
    async with workers(site, 4) as team:
        async with fake_leader(site) as leader:
            async with follower(site):
                await until(lambda: relayed(leader))
            await until(lambda: not relayed(leader) and len(leader.peers) == 4)
        async with follower(site):
            for epoch, name in ((2, "c1"), (3, "c3")):
                async with fake_leader(site, epoch, name) as leader:
                    await until(lambda: relayed(leader) and len(leader.peers) == 4)
                    await until(lambda e=epoch: all(w.link.epoch == e for w in team))


async def test_a_worker_that_cannot_reach_its_relay_stays_with_the_leader(site):
    nowhere = site.url(site.coordinator("c3"))
    async with fake_leader(site) as leader, follower(site, nowhere), workers(site, 5):
        links = leader.hub._connections
        await until(
            lambda: len(leader.peers) == 5 and sum(c.stay_ticks > 0 for c in links.values()) >= 3
        )
        assert not relayed(leader)


async def test_a_worker_whose_relay_failed_once_is_sent_to_it_again(site, monkeypatch):
    monkeypatch.setattr(link, "STAY", replace(link.STAY, first_s=1))
    handle, refused = relay.Relay.handle, []

    async def swamped(carrier, request):
        if len(refused) < 5:
            refused.append(request)
            raise Unavailable("swamped")
        return await handle(carrier, request)

    monkeypatch.setattr(relay.Relay, "handle", swamped)
    async with fake_leader(site) as leader, follower(site), workers(site, 5):
        await until(lambda: len(relayed(leader)) == 5)
    assert len(refused) == 5


def loads(leader):
    return sorted(len(each.peers) for each in leader.hub._followers.values())


async def test_a_follower_that_returns_gets_its_share_a_few_at_a_time(site, monkeypatch):
    monkeypatch.setattr(relay, "MOVED_PER_TICK", 4)
    async with fake_leader(site) as leader, follower(site), workers(site, 24) as team:
        await until(lambda: loads(leader) == [24])
        before, linked = [worker.link.connection for worker in team], []
        async with follower(site, name="c3"):
            await until(lambda: linked.append(len(leader.peers)) or loads(leader) == [12, 12])
            await asyncio.sleep(4 * wire.TICK_S)
            moves = [w.link.connection - count for w, count in zip(team, before, strict=True)]
    assert min(linked) >= 24 - 6
    assert max(moves) == 1 and sum(moves) <= 14


async def test_a_follower_that_workers_cannot_reach_does_not_empty_the_other(site, monkeypatch):
    monkeypatch.setattr(relay, "MOVED_PER_TICK", 4)
    nowhere = f"{site.url(site.coordinator('c3'))}/nowhere"
    async with fake_leader(site) as leader, follower(site), workers(site, 24):
        await until(lambda: loads(leader) == [24])
        async with follower(site, nowhere, "c3"):
            await until(lambda: loads(leader) == [0, 20] and len(leader.peers) == 24)
            await asyncio.sleep(6 * wire.TICK_S)
            assert loads(leader) == [0, 20]


async def test_a_stay_that_is_not_a_number_is_refused(site):
    url = f"{site.url(site.coordinator('c1'))}{wire.PATH}?{wire.DIRECT}=long"
    async with fake_leader(site), http.session(site, "worker") as session:
        with pytest.raises(aiohttp.WSServerHandshakeError) as refusal:
            await session.ws_connect(url)
    assert refusal.value.status == BadInput.http_status


def mute(monkeypatch, hub, peers):
    """The hub sends these peers no more heartbeats, and their connections stay open."""
    outboxes, tick = [hub._connections[peer].outbox for peer in peers], wire.Outbox.tick
    monkeypatch.setattr(wire.Outbox, "tick", lambda box, n: box in outboxes or tick(box, n))


async def test_a_worker_that_leaves_a_silent_relay_is_not_sent_back_to_it(site, monkeypatch):
    monkeypatch.setattr(link, "STAY", replace(link.STAY, first_s=1_000))
    async with fake_leader(site) as leader, follower(site) as carrier, workers(site, 4):
        await until(lambda: loads(leader) == [4])
        mute(monkeypatch, carrier._hub, carrier._hub._connections)
        await until(lambda: len(leader.hub._direct) == 4)


async def test_a_relay_that_hears_no_leader_lets_its_workers_go_before_the_lease_ends(
    tmp_path, site, monkeypatch
):
    site = make_site(tmp_path / "patient", coordinators=3, timers=Timers(link_lease_s=1_000))
    async with fake_leader(site) as leader, follower(site), workers(site, 4) as team:
        await until(lambda: loads(leader) == [4] and all(w.link.connected for w in team))
        before = [worker.link.connection for worker in team]
        mute(monkeypatch, leader.hub, leader.hub._followers)
        await until(lambda: all(w.link.connection > n for w, n in zip(team, before, strict=True)))


def excused(leader):
    return {peer for peer, message in leader.heard if isinstance(message, Detour)}


async def test_the_core_is_told_why_workers_are_moved_or_lose_their_relay(site):
    async with fake_leader(site) as leader, workers(site, 4):
        await until(lambda: len(leader.peers) == 4)
        direct = set(leader.peers)
        async with follower(site):
            await until(lambda: loads(leader) == [4])
            carried = set(relayed(leader))
            moved = {peer for peer, m in leader.heard if isinstance(m, WorkerHello)} - carried
            assert excused(leader) == moved >= direct
        await until(lambda: not relayed(leader))
        assert excused(leader) == moved | carried


async def test_a_worker_that_leaves_of_its_own_accord_has_no_excuse(site):
    async with fake_leader(site) as leader:
        async with workers(site, 1):
            await until(lambda: leader.peers)
        await until(lambda: not leader.peers)
        assert not excused(leader)
        async with follower(site):
            async with workers(site, 4):
                await until(lambda: loads(leader) == [4])
                carried = set(relayed(leader))
            await until(lambda: not leader.peers)
        assert not carried & excused(leader)


async def test_the_core_is_told_of_a_silent_relay_while_it_still_has_its_workers(site, monkeypatch):
    async with fake_leader(site) as leader, follower(site) as carrier, workers(site, 4):
        await until(lambda: loads(leader) == [4])
        carried = set(relayed(leader))
        monkeypatch.setattr(carrier._link._outbox, "tick", lambda _: None)
        await until(lambda: carried <= excused(leader))
        assert set(relayed(leader)) == carried


async def test_a_crowd_that_comes_before_any_follower_waits_for_one(site, monkeypatch):
    monkeypatch.setattr(relay, "RELAY_WAIT_S", 60)
    monkeypatch.setattr(link, "OPEN_TIMEOUT_S", 60)
    async with fake_leader(site) as leader, workers(site, 8):
        await until(lambda: len(leader.hub._relay_heard._waiters) == 7 and len(leader.peers) == 1)
        async with follower(site):
            await until(lambda: len(relayed(leader)) >= 7)


async def test_a_follower_knows_how_many_workers_its_last_leader_had(site, monkeypatch):
    async with follower(site) as carrier:
        async with fake_leader(site) as leader:
            await until(lambda: leader.hub._followers)
            leader.hub.tell_headcount(5)
            await until(lambda: carrier._headcount)
        await carrier.unlinked()
        with monkeypatch.context() as patch:
            patch.setattr(relay, "HEADCOUNT_KEPT_S", 600)
            assert (carrier.take_headcount(), carrier.take_headcount()) == (5, 0)
