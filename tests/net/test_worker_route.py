"""Which coordinator a worker uses, and when it tries another."""

import asyncio
from contextlib import AsyncExitStack

import pytest

from carousel.config import Timers
from carousel.net import dialling, search, wire, worker_route
from carousel.protocol import relay as messages
from carousel.protocol.storage import OutOfReach
from tests.support.links import cut_off, moved, relay, relaying_leader, valve, workers
from tests.support.sites import make_site, until


@pytest.fixture
def site(tmp_path):
    return make_site(tmp_path / "site", coordinators=3, timers=Timers(link_lease_s=1_000))


@pytest.fixture
def far(site, tmp_path):
    return cut_off(site, tmp_path / "far", "c1")


@pytest.fixture
def dialled(monkeypatch):
    """The URL of each call that a worker makes for a link."""
    urls, dial = [], dialling.dial

    def note(site, session, url, least_epoch):
        if session.headers.get("Carousel-Mark"):
            urls.append(url)
        return dial(site, session, url, least_epoch)

    monkeypatch.setattr(dialling, "dial", note)
    return urls


async def test_workers_outlive_their_relay(site, far):
    async with relaying_leader(site) as leader, workers(far, 4), AsyncExitStack() as first:
        await first.enter_async_context(relay(site))
        await until(lambda: len(leader.peers) == 4)
        async with relay(site, "c3") as second:
            await first.aclose()
            await until(lambda: second.peers == 4 and len(leader.peers) == 4)


async def test_a_silent_relay_is_left_for_another_before_the_lease_ends(site, far, tmp_path):
    async with (
        relaying_leader(site) as leader,
        relay(site),
        valve(site.coordinator("c2").port) as (port, is_open),
        workers(moved(far, tmp_path / "view", c2=port), 4) as team,
    ):
        await until(lambda: len(leader.peers) == 4)
        async with relay(site, "c3") as other:
            is_open.clear()
            await until(lambda: other.peers == 4 and all(w.link.connection == 2 for w in team))


async def test_a_relay_that_hears_no_leader_is_left_for_one_that_does(site, far, tmp_path):
    async with (
        relaying_leader(site) as leader,
        valve(site.coordinator("c1").port) as (port, is_open),
        relay(moved(site, tmp_path / "view", c1=port)) as deaf,
        workers(far, 4) as team,
    ):
        await until(lambda: len(leader.peers) == 4)
        async with relay(site, "c3"):
            is_open.clear()
            await until(lambda: not deaf.peers and all(w.link.connection == 2 for w in team))


async def test_with_no_leader_workers_wait_at_every_coordinator_and_then_keep_one(site, dialled):
    async with relay(site) as one, relay(site, "c3") as other, workers(site, 4):
        await until(lambda: one.peers == other.peers == 4)
        await asyncio.sleep(8 * wire.TICK_S)
        assert len([url for url in dialled if url != site.url(site.coordinator("c1"))]) == 8
        async with relaying_leader(site) as leader:
            await until(lambda: len(leader.peers) == 4)
            await until(lambda: one.peers + other.peers + leader.hub.workers == 4)


async def test_a_worker_never_goes_back_to_an_older_leader(site, dialled):
    async with workers(site, 1) as (worker,):
        async with relaying_leader(site, epoch=7) as leader:
            await until(lambda: leader.peers)
        async with relaying_leader(site, epoch=6) as deposed, relay(site):
            before = len(dialled)
            await until(lambda: len(dialled) > before + 8)
            assert (deposed.heard, worker.link.connection) == ([], 1)


async def test_in_a_crowd_few_workers_probe_and_none_dials_at_once(site, far, dialled, monkeypatch):
    monkeypatch.setattr(search, "WATCH_PAUSE_S", 0.05)
    monkeypatch.setattr(messages, "BEATS_PER_S", 10**12)
    monkeypatch.setattr(worker_route.random, "uniform", lambda low, high: (low + high) / 2)
    async with relaying_leader(site) as leader, workers(far, 4) as team:
        async with relay(site):
            await until(lambda: leader.of(OutOfReach).count(OutOfReach(["c1", "c3"])) == 4)
            leader.hub.tell_headcount(10**9)
            await until(lambda: leader.of(OutOfReach).count(OutOfReach([])) == 4)
            dialled.clear()
        await until(lambda: not any(worker.link.connected for worker in team))
        await asyncio.sleep(2 * wire.TICK_S)
        assert not dialled


@pytest.mark.parametrize("count", [1, 1_000, 20_000, 10**6])
def test_the_cost_of_heartbeats_and_of_a_lost_relay_does_not_grow_with_the_crowd(count):
    assert count / messages.beat_s(count) < 8_000
    assert count / messages.spread_s(count) <= 5_000
