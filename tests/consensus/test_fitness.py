"""A leader hands over for a slow disk, and not for a stall of its own."""

import asyncio
import time
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from carousel.consensus import fitness
from carousel.consensus.peers import Peers
from carousel.errors import Unavailable
from tests.support.logs import needs_etcd, started
from tests.support.sites import make_site


@pytest.mark.parametrize("slow", ["disk", "loop"])
async def test_a_stall_during_a_trial_is_not_blamed_on_the_disk(tmp_path: Path, monkeypatch, slow):
    async def never_busy() -> bool:
        return False

    peers = Peers(make_site(tmp_path / "cluster"))
    monkeypatch.setattr(fitness, "is_busy", never_busy)
    monkeypatch.setattr(fitness.fair_clock, "now", time.monotonic)
    write_s = fitness.SLOW_WRITES_S / 2 * (slow == "disk")
    monkeypatch.setattr(fitness.files, "write_atomic", lambda *_: time.sleep(write_s))
    judge = fitness.Fitness("c1", peers, tmp_path)
    monkeypatch.setattr(judge, "_network_is_slow", never_busy)
    if slow == "loop":
        asyncio.get_running_loop().call_later(fitness.WRITE_GAP_S, time.sleep, 2)
    assert await judge._is_slow() == (slow == "disk")


async def test_echoes_that_wait_behind_a_long_turn_are_not_blamed_on_the_network(
    tmp_path: Path, monkeypatch
):
    used_s, sleep = [0.0], asyncio.sleep

    async def slow_echoes() -> bool:
        used_s[0] += 0.5
        for _ in range(100):
            await sleep(0)
        return True

    judge = fitness.Fitness("c1", Peers(make_site(tmp_path / "cluster")), tmp_path)
    monkeypatch.setattr(fitness, "time", SimpleNamespace(thread_time=lambda: used_s[0]))
    monkeypatch.setattr(fitness, "WRITE_GAP_S", 0)
    monkeypatch.setattr(fitness, "is_busy", AsyncMock(return_value=False))
    monkeypatch.setattr(judge, "_disk_is_slow", AsyncMock(return_value=False))
    monkeypatch.setattr(judge, "_network_is_slow", slow_echoes)
    assert not await judge._is_slow()


@pytest.mark.parametrize("third", ["dead", "cut off from this one"])
async def test_no_trial_fills_the_only_link_of_a_bare_majority(tmp_path: Path, monkeypatch, third):
    echoed, asked = [], []

    async def call(url: str, body, *_):
        if url.startswith(peers.url("c3") + "/"):
            raise Unavailable("no answer")
        if url.endswith(fitness.RIVAL_PATH):
            asked.append(body)
            return third != "dead"
        if body:
            echoed.append(len(body))
            raise Unavailable("too slow")
        return body

    peers = Peers(make_site(tmp_path, coordinators=3))
    monkeypatch.setattr(peers, "call", call)
    monkeypatch.setattr(fitness, "PAUSE_S", 0)
    monkeypatch.setattr(fitness, "is_busy", AsyncMock(return_value=False))
    judge = fitness.Fitness("c1", peers, tmp_path)
    trials = asyncio.create_task(judge.until_outdone())
    asyncio.get_running_loop().call_soon(judge.wrote, 1)
    async with asyncio.timeout(30):
        if third == "dead":
            while len(asked) < 3:
                judge.wrote(1)
                await asyncio.sleep(0.01)
            assert trials.cancel() and not echoed
        else:
            assert await trials == "c2" and echoed


@needs_etcd
@pytest.mark.parametrize("can_pass_it", [True, False])
async def test_a_slow_follower_gives_up_the_lead_of_etcd(tmp_path: Path, monkeypatch, can_pass_it):
    async with started(tmp_path) as cluster:
        leader = await cluster.leader()
        slow = next(keeper for keeper in cluster.keepers.values() if keeper is not leader)
        others = [keeper for keeper in cluster.keepers.values() if keeper is not slow]
        local = slow.log.membership.store.gateway
        for keeper in cluster.keepers.values():
            if await (gateway := keeper.log.membership.store.gateway).is_leader():
                await gateway.move_leader((await local.status()).header.member_id)
        while not await local.is_leader():
            await asyncio.sleep(0.05)
        monkeypatch.setattr(fitness, "PATROL_S", 0)
        if not can_pass_it:
            monkeypatch.setattr(local, "move_leader", AsyncMock(side_effect=TimeoutError))
        monkeypatch.setattr(slow.log._fitness, "_is_slow", AsyncMock(return_value=True))
        async with asyncio.timeout(30):
            while not any([await one.log.membership.leads_etcd() for one in others]):
                await cluster.write(1)
        await cluster.settled()
