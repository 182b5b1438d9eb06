"""Workers' links by way of a relay, at both of its ends."""

import asyncio

import pytest

from carousel.net import relay as relays
from carousel.net import wire
from carousel.protocol.relay import Detour
from carousel.protocol.storage import Address, Directory
from carousel.protocol.worker import Report, Verdicts, WorkerHello
from tests.support.links import cut_off, moved, relay, relaying_leader, valve, workers
from tests.support.sites import make_site, until


@pytest.fixture
def site(tmp_path):
    return make_site(tmp_path / "site", coordinators=3)


@pytest.fixture
def far(site, tmp_path):
    """For workers that reach only c2, which relays."""
    return cut_off(site, tmp_path / "far", "c1", "c3")


def excused(leader):
    return {peer for peer, message in leader.heard if isinstance(message, Detour)}


async def test_messages_keep_their_order_and_their_peer_both_ways(site, far):
    async with relaying_leader(site) as leader, workers(far, 6) as team, relay(site):
        await until(lambda: len(leader.peers) == 6)
        peer_of = {hello.worker: peer for peer, hello in leader.peers.items()}
        for step in range(50):
            for number, worker in enumerate(team):
                worker.link.send(Report([number, step]))
                leader.hub.send(peer_of[f"w{number}"], Verdicts([number, step]))
        await until(lambda: len(leader.of(Report)) == sum(len(w.heard) for w in team) == 300)
        for number, worker in enumerate(team):
            sent = [[number, step] for step in range(50)]
            heard = [m for peer, m in leader.heard if peer == peer_of[f"w{number}"]]
            assert [m.started for m in heard if isinstance(m, Report)] == sent
            assert [verdicts.accepted for verdicts in worker.heard] == sent


async def test_a_directory_crosses_to_the_relay_once_and_reaches_each_in_its_place(
    site, far, monkeypatch
):
    sizes, receive = [], relays.Relay._receive

    def weigh(carrier, orders):
        sizes.append(len(wire._encode(orders)))
        receive(carrier, orders)

    monkeypatch.setattr(relays.Relay, "_receive", weigh)
    old, new = (Directory([Address("s1", "x" * 10_000, n, True)]) for n in (1, 2))
    async with relaying_leader(site) as leader, workers(far, 6) as team, relay(site):
        await until(lambda: len(leader.peers) == 6)
        for message in (old, Verdicts([1]), new):
            leader.broadcast(message)
        await until(lambda: all(w.heard == [old, Verdicts([1]), new] for w in team))
    assert sum(sizes) < 21_000


async def test_a_dropped_worker_is_gone_once_and_comes_back_as_a_new_peer(site, far):
    async with relaying_leader(site) as leader, relay(site), workers(far, 4):
        await until(lambda: len(leader.peers) == 4)
        leader.hub.drop(dropped := min(leader.peers))
        await until(lambda: dropped not in leader.peers and len(leader.peers) == 4)


async def test_workers_greet_each_leader_on_the_connections_that_they_have(site, far):
    async with relay(site) as carrier, workers(far, 4) as team:
        await until(lambda: carrier.peers == 4)
        connections = set(carrier._connections)
        for epoch, name in enumerate(("c1", "c3", "c1"), 1):
            async with relaying_leader(site, epoch, name) as leader:
                await until(lambda: len(leader.peers) == 4)
                assert {(w.link.epoch, w.link.connection) for w in team} == {(epoch, epoch)}
                team[0].link.send(Report([epoch]))
                assert await until(lambda: leader.of(Report)) == [Report([epoch])]
            team[0].link.send(Report([-1]))  # before it has heard of the loss
            await until(lambda: not any(worker.link.connected for worker in team))
        assert set(carrier._connections) == connections


async def test_workers_are_invited_only_as_fast_as_the_leader_answers(site, far, monkeypatch):
    monkeypatch.setattr(relays, "MAX_GREETING", 3)
    monkeypatch.setattr(relays, "INVITE_S", 600)
    async with relay(site) as carrier, workers(far, 8), relaying_leader(site) as leader:
        await until(lambda: carrier.peers == 8)
        for count in (3, 6, 8):
            await until(lambda count=count: len(leader.peers) >= count)
            await asyncio.sleep(2 * wire.TICK_S)
            assert len(leader.peers) == count
            leader.broadcast(Verdicts())


async def test_workers_that_never_answer_keep_no_other_waiting(site, far, monkeypatch):
    monkeypatch.setattr(relays, "MAX_GREETING", 1)
    async with relay(site) as carrier, workers(far, 1) as (mute,):
        await until(lambda: carrier.peers)
        monkeypatch.setattr(mute.link._route, "_join", lambda *_: True)
        async with workers(far, 1, first=1), relaying_leader(site) as leader:
            assert [x.worker for x in await until(lambda: leader.of(WorkerHello))] == ["w1"]


async def test_a_second_hello_ends_the_link(site, far):
    async with relaying_leader(site) as leader, relay(site), workers(far, 1) as (worker,):
        await until(lambda: leader.peers)
        worker.link.send(worker.hello("another"))
        await until(lambda: len(leader.of(WorkerHello)) == 2)
    assert [hello.worker for hello in leader.of(WorkerHello)] == ["w0", "w0"]


async def test_the_core_is_told_why_workers_are_lost_with_their_relay(site, far):
    async with relaying_leader(site) as leader, workers(far, 4):
        async with relay(site):
            await until(lambda: len(leader.peers) == 4)
            carried = set(leader.peers)
        await until(lambda: not leader.peers)
        assert excused(leader) == carried


async def test_a_worker_that_leaves_of_its_own_accord_has_no_excuse(site, far):
    async with relaying_leader(site) as leader, relay(site):
        async with workers(far, 4):
            await until(lambda: len(leader.peers) == 4)
        await until(lambda: not leader.peers)
    assert not excused(leader)


async def test_the_core_is_told_of_a_silent_relay_while_it_still_has_its_workers(
    site, far, monkeypatch
):
    async with relaying_leader(site) as leader, relay(site) as carrier, workers(far, 4):
        await until(lambda: len(leader.peers) == 4)
        carried = set(leader.peers)
        monkeypatch.setattr(carrier._link._outbox, "tick", lambda _: None)
        await until(lambda: carried <= excused(leader))
        assert set(leader.peers) == carried


async def test_a_worker_that_has_left_a_silent_relay_is_excused_after_its_late_words(
    site, far, tmp_path
):
    async with (
        relaying_leader(site) as leader,
        valve(site.coordinator("c1").port) as (port, is_open),
        relay(moved(site, tmp_path / "view", c1=port)),
    ):
        async with workers(far, 1) as (worker,):
            await until(lambda: leader.peers)
            is_open.clear()
            await until(lambda: excused(leader))
            worker.link.send(Report([1]))
            await worker.link.flush()
        is_open.set()
        await until(lambda: not leader.peers)
    said = [message for _, message in leader.heard if isinstance(message, Report | Detour)]
    assert said[-2:] == [Report([1]), Detour()]


async def test_a_follower_knows_how_many_workers_its_last_leader_had(site, monkeypatch):
    async with relay(site) as carrier:
        async with relaying_leader(site) as leader:
            await until(lambda: leader.hub._relays)
            leader.hub.tell_headcount(5)
            await until(lambda: carrier._headcount)
        await carrier.unlinked()
        monkeypatch.setattr(relays, "HEADCOUNT_KEPT_S", 600)
        assert (carrier.take_headcount(), carrier.take_headcount()) == (5, 0)
