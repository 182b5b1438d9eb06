"""A leader's lease is renewed while its loop is busy, and not while it hangs."""

import asyncio
import operator
import time
from functools import partial

import pytest

from carousel.consensus import lease
from tests.support.logs import needs_etcd, started

pytestmark = needs_etcd


def beats_in_one_turn(term, seconds, pause, enough=4):
    """Hold the loop, and count the beats that are answered meanwhile."""
    seen, until = {term._lease.beaten_at}, time.monotonic() + seconds
    while len(seen) <= enough and time.monotonic() < until:
        pause()
        seen.add(term._lease.beaten_at)
    return len(seen) - 1


def work():
    sum(range(10_000))


def block():
    time.sleep(0.05)


async def test_a_long_turn_of_work_does_not_starve_the_lease(tmp_path):
    async with started(tmp_path) as cluster:
        leader = await cluster.leader()
        term = leader.term
        assert beats_in_one_turn(term, lease.LONGEST_TURN_S, work, enough=15) == 15
        await cluster.write(2)
        assert leader.term is term


@pytest.mark.parametrize("hang", [block, work])
async def test_a_loop_that_hangs_is_not_vouched_for(tmp_path, monkeypatch, hang):
    monkeypatch.setattr(lease, "LONGEST_TURN_S", lease.BEAT_S if hang is work else 600)
    async with started(tmp_path) as cluster:
        term = (await cluster.leader()).term
        await asyncio.sleep(lease.BEAT_S)
        beats_in_one_turn(term, 3 * lease.BEAT_S, hang)
        assert beats_in_one_turn(term, 10 * lease.BEAT_S, hang) <= 1  # that was on its way


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the lease's thread needs the lock")
async def test_a_long_call_that_holds_the_interpreters_lock_does_not_starve_the_lease(tmp_path):
    async with started(tmp_path) as cluster:
        last_beat = partial(getattr, (await cluster.leader()).term._lease, "beaten_at")
        began = time.monotonic()
        # Nothing between the call and the look lets another thread run.
        _, beaten_at = map(operator.call, [partial(sum, range(10**8)), last_beat])
        assert beaten_at > (began + time.monotonic()) / 2
