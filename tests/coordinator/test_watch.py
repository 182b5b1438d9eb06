"""How the leader answers many who ask for its status."""

import asyncio
import itertools
from unittest.mock import Mock

import pytest

from carousel.consensus.term import BaseTerm
from carousel.coordinator.leader import Leader
from carousel.coordinator.watch import Watch, _keep_needed_witnesses, _unspread_witnesses
from carousel.protocol.status import CoordinatorStatus
from tests.support import views
from tests.support.leaders import playing
from tests.support.sites import until


async def test_those_who_ask_together_share_an_answer_and_nobody_gets_an_older_one(site):
    watch, leader, answers = Watch(site, "c1", site.data("c1"), Mock()), Mock(), itertools.count()
    watch._status = lambda _, campaigns: (next(answers), campaigns)
    ask = watch._shared_status

    assert await asyncio.gather(*(ask(leader, [n % 2]) for n in range(50))) == [(0, {0, 1})] * 50
    assert await ask(leader, []) == (1, set())
    assert await asyncio.gather(ask(leader, []), ask(Mock(), [])) == [(2, set()), (3, set())]


async def test_the_last_leader_is_not_shown_as_well_until_it_has_been_heard(tmp_path, monkeypatch):
    async def last_polled_before_the_failover(watch):
        watch._others = {"c9": CoordinatorStatus(name="c9", role="leader", sequence=1)}
        await asyncio.Future()

    monkeypatch.setattr(Watch, "poll_others", last_polled_before_the_failover)
    async with playing(tmp_path) as (rig, client), rig.coordinator():
        status = await client.status()
    assert [row.role for row in status.coordinators] == [
        "leader",
        "unreachable",
    ] and status.settling


@pytest.mark.parametrize(
    ("racks", "witnesses", "better"),
    [
        ("aaabbc", "012", "0, 1, 3, 4, 5"),
        ("aaabbc", "035", ""),
        ("aaa", "012", ""),
        ("aab", "012", ""),
    ],
)
def test_witnesses_in_one_rack_raise_an_alarm_if_others_would_do_better(racks, witnesses, better):
    status = views.status()
    del status.storage[len(racks) :]
    for number, (node, rack) in enumerate(zip(status.storage, racks, strict=True)):
        node.name, node.rack = str(number), rack
    alarms = _unspread_witnesses(status, list(witnesses))
    assert [alarm.message.split(": ")[-1] for alarm in alarms] == [better] * bool(better)


@pytest.mark.parametrize(
    ("witnesses", "state", "shown", "needed"),
    [
        ("01", "drained", "draining", True),
        ("01", "destroyed", "destroyed", True),
        ("012", "drained", "drained", False),
        ("012", "destroyed", "destroyed", False),
    ],
)
def test_a_witness_that_a_start_needs_does_not_leave_unseen(witnesses, state, shown, needed):
    status = views.status()
    del status.storage[3:], status.alarm_details[:]
    for number, node in enumerate(status.storage):
        node.name, node.state = str(number), "up" if number else state
    _keep_needed_witnesses(status, list(witnesses))
    assert status.storage[0].state == shown
    alarms = [(it.kind, it.subject) for it in status.alarm_details]
    assert alarms == [("witness_needed", "0")] * needed


async def test_no_status_is_worked_out_while_an_append_is_late(tmp_path, monkeypatch):
    """Those that have waited for it then share one answer."""
    append, work_out, wait = BaseTerm.append, Watch._status, Leader.after_late_append
    held, waiting, answers, may_end = [], [], [], asyncio.Event()

    async def slow_append(term, entry):
        held.append(entry)
        await may_end.wait()
        await append(term, entry)

    monkeypatch.setattr("carousel.coordinator.pacing.LATE_APPEND_S", 0)
    monkeypatch.setattr("carousel.coordinator.leader.LATE_APPEND_WAIT_S", 600)
    async with playing(tmp_path) as (rig, client), rig.coordinator():
        await client.status()
        monkeypatch.setattr(BaseTerm, "append", slow_append)
        asking = [asyncio.create_task(client.status())]
        await until(lambda: held)
        monkeypatch.setattr(Leader, "after_late_append", lambda it: waiting.append(it) or wait(it))
        for count in range(5):
            asking.append(asyncio.create_task(client.status()))
            await until(lambda count=count: len(waiting) > count)
            monkeypatch.setattr(Watch, "_status", lambda *it: answers.append(it) or work_out(*it))
        assert not answers
        may_end.set()
        await asyncio.gather(*asking)
        assert len(answers) == 1
