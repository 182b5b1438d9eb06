"""etcd's authority is renewed under coordinators that keep running."""

import asyncio

import pytest

from carousel.consensus import membership
from carousel.consensus.gateway import Gateway
from carousel.net import authorities, security
from carousel.site import credentials
from tests.support.logs import needs_etcd, rig, started


@pytest.fixture(autouse=True)
def quick_turns(monkeypatch):
    monkeypatch.setattr(membership, "TURN_POLL_S", 0.1)
    monkeypatch.setattr(membership, "LEADER_LAST_S", 0)


@needs_etcd
@pytest.mark.parametrize("overlap_s", [1_000, 0])
async def test_the_members_are_replaced_and_the_log_is_kept(tmp_path, monkeypatch, overlap_s):
    async with rig(tmp_path) as cluster:
        cluster.start(*cluster.witnesses, *cluster.coordinators)
        await cluster.settled()
        members = [keeper.log.membership for keeper in cluster.keepers.values()]
        generation = members[0].gate.standing.generation
        credentials.renew(cluster.site, "all", overlap_s)
        newest = authorities.read(security.etcd_files(cluster.site, "c1").authority)[0]
        await cluster.until(lambda: all(newest in one.process.trusted for one in members))
        await cluster.settled()
        if overlap_s:
            assert {one.gate.standing.generation for one in members} == {generation}  # so in turn
            assert not any(one.process.identity.is_accepted_by([newest]) for one in members)
            monkeypatch.setattr(security, "SKEW_S", 10 * overlap_s)
        await cluster.until(
            lambda: all(one.process.identity.is_accepted_by([newest]) for one in members)
        )
        await cluster.stop("c2")
        cluster.start("c2")
        await cluster.settled()


@needs_etcd
async def test_the_leader_goes_last_and_leads_until_etcd_has_another(tmp_path, monkeypatch):
    """Or the gaps of two failovers and of etcd's own election could add up."""
    move_leader, led_while_moving = Gateway.move_leader, []

    async def slow_move(gateway, member):
        await asyncio.sleep(2 * membership.HAND_OVER_S)
        await move_leader(gateway, member)
        led_while_moving.append(not term.over)

    async with started(tmp_path) as cluster:
        leader = await cluster.leader()
        term, own = leader.term, leader.log.membership
        others = [it.log.membership for it in cluster.keepers.values() if it is not leader]
        monkeypatch.setattr(membership, "LEADER_LAST_S", 1_000)
        credentials.renew(cluster.site, "all", 1_000)
        newest = authorities.read(security.etcd_files(cluster.site, "c1").authority)[0]
        await cluster.until(lambda: all(newest in it.process.trusted and it.store for it in others))
        assert not term.over
        own_id = (await own.store.gateway.status()).header.member_id
        for gateway in (it.store.gateway for it in others):
            if (status := await gateway.status()).leader == status.header.member_id:
                await gateway.move_leader(own_id)
        monkeypatch.setattr(Gateway, "move_leader", slow_move)
        monkeypatch.setattr(membership, "LEADER_LAST_S", 0)
        await cluster.until(lambda: newest in own.process.trusted)
        assert led_while_moving == [True]
        await cluster.settled()
