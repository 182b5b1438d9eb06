"""How a busy leader divides the turns of its loop among news, steps and the append in flight."""

import asyncio
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from carousel.coordinator.leader import MIN_SLICE_S, Leader
from carousel.core.catalog.state import Catalog
from carousel.site import init

TURNS_OF_AN_APPEND = 27  # to etcd and the witnesses


@pytest.fixture
async def leader(tmp_path, monkeypatch):
    """Its clock moves only when a test adds to `clock_s`. It notes when it would step the core."""
    monkeypatch.setattr(Leader, "clock_s", 1_000.0, raising=False)
    monkeypatch.setattr(Leader, "now", lambda its: its.clock_s)
    site = init.create(tmp_path / "site", cap_bytes=10**9)
    its = Leader(site, SimpleNamespace(catalog=Catalog()), SimpleNamespace(epoch=1), None, 0)
    its.steps = []
    its._step = lambda: its.steps.append(its.clock_s)
    yield its
    its.ended.cancel()
    await its.hub.close()


async def taken_in(leader, turn_s=0.0):
    """Return how many slow messages of a backlog are taken in during the turns of one append."""
    taken = []

    def message():
        leader.clock_s += 2 * MIN_SLICE_S
        taken.append(leader.clock_s)

    for _ in range(1_000):
        leader._hear(message)
    for _ in range(TURNS_OF_AN_APPEND):
        leader.clock_s += turn_s
        await asyncio.sleep(0)
    return len(taken)


async def test_news_has_every_turn_while_the_log_is_idle(leader):
    assert await taken_in(leader) == TURNS_OF_AN_APPEND


async def test_an_append_waits_behind_few_slices_of_news(leader):
    leader._pacer.appending(leader.now())
    assert 1 < await taken_in(leader) <= 4


async def test_news_does_not_wait_for_many_slow_turns(leader):
    leader._pacer.appending(leader.now())
    assert await taken_in(leader, turn_s=MIN_SLICE_S) >= TURNS_OF_AN_APPEND // 2


async def test_the_step_before_an_append_puts_off_the_one_that_was_due(leader):
    leader._pacer._period_s = period_s = 2**-7
    leader._step_soon()
    leader.clock_s += period_s
    leader._pacer.stepping(leader.now())
    await asyncio.sleep(5 * period_s)
    assert not leader.steps
    leader.clock_s += period_s
    while not leader.steps:
        await asyncio.sleep(period_s)
    assert leader.steps == [1_000 + 2 * period_s]


@pytest.mark.parametrize("has_leases", [False, True])
async def test_appends_of_commits_are_paced_unless_a_lease_waits(leader, monkeypatch, has_leases):
    async def append(entry):
        if len(appended := leader.appended) < 100:
            appended.append(entry)
            leader._batch_campaigns.add(0)
            leader._append_due.set()
        else:
            raise EOFError

    async def sleep(seconds):
        pauses.append(seconds)

    pauses, leader.appended, leader.term = [], [], SimpleNamespace(append=append)
    leader.replica, leader._checkpoints = Mock(sequence=0), Mock()
    leader.engine.scheduler.queues.live[0] = SimpleNamespace(external=has_leases)
    leader._append_due.set()
    with monkeypatch.context() as patched, pytest.raises(EOFError):
        patched.setattr(asyncio, "sleep", sleep)
        await leader._append_forever()
    assert any(pauses) != has_leases
