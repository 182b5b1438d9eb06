"""The worker against a leader that only says what the test tells it to."""

import asyncio
import time
from contextlib import asynccontextmanager
from unittest.mock import AsyncMock

import pytest

from carousel.common import eventlog
from carousel.errors import TooLarge, Unavailable
from carousel.protocol.storage import Address, Directory, OutputKey
from carousel.protocol.worker import (
    AskLog,
    Assign,
    Cancel,
    Input,
    Receipt,
    Report,
    Resources,
    ShortOfRoom,
    Verdicts,
    WorkerHello,
)
from carousel.transfer.client import Stored
from carousel.worker import node
from carousel.worker.inputs import fetch_each
from carousel.worker.node import Worker
from carousel.worker.outcomes import NoResult
from carousel.worker.pilot import serve
from tests.support.payloads import attempt
from tests.support.puppets import Puppet, assign, make_worker, told
from tests.support.sites import fake_leader, running, until


@asynccontextmanager
async def working(site, *numbers, needs=None, main=Worker.run, **offer):
    puppet = Puppet()
    worker = make_worker(site, puppet, **offer)
    async with fake_leader(site) as leader, running(main(worker)) as task:
        await assign(leader, *numbers, needs=needs)
        yield leader, puppet, worker, task


def endings(leader):
    return {ended.attempt: ended.outcome for ended in told(leader, "ended")}


async def test_attempts_wait_for_a_slot_and_results_for_a_verdict(site, tmp_path):
    async with working(site, 1, 2, 3, 1, journal=tmp_path) as (leader, puppet, worker, _):
        await until(lambda: told(leader, "started") == [1, 2])
        assert [row[2] for row in eventlog.read(tmp_path, "w")] == [1, 2]
        puppet.finish(1, 2, 3)
        await until(lambda: len(told(leader, "results")) == 3)
        assert (puppet.started, puppet.discarded) == ([1, 2, 3], [])
        leader.broadcast(Verdicts(accepted=[1, 3, 99], refused=[2]))
        await until(lambda: worker.idle)
        assert sorted(puppet.discarded) == [1, 2, 3]


async def test_a_poll_is_answered_although_there_is_no_news(site):
    async with working(site, 1) as (leader, *_):
        await until(lambda: told(leader, "started"))
        reports = len(leader.of(Report))
        leader.broadcast(Assign([]))
        await until(lambda: leader.of(Report)[reports:] == [Report()])


class Fetcher(Puppet):
    """Only the fetch of attempt 1 ever ends."""

    async def run(self, job, storage):
        self.jobs[job.attempt.attempt] = job
        await fetch_each(job, lambda _: asyncio.sleep(0 if job.attempt.attempt == 1 else 10**6))
        return await super().run(job, storage)


async def test_only_attempts_that_would_wait_for_a_silent_node_give_their_slots_back(site):
    puppet = Fetcher()
    nodes = {1: "s1", 2: "s1", 3: "s2", 4: "s1", 5: "s1", 6: "s2"}  # the last two have no slot
    async with fake_leader(site) as leader, running(make_worker(site, puppet, slots=4).run()):
        await assign(leader)
        leader.broadcast(Assign([attempt(n, Input(n, n, name, 1)) for n, name in nodes.items()]))
        await until(lambda: puppet.started == [1] and len(puppet.jobs) == 4)
        puppet.jobs[4].began -= 10**4  # so it has much to lose
        leader.broadcast(Directory([Address("s1", "", 1, False, silent=True)]))
        await until(lambda: 6 in told(leader, "started"))
        assert endings(leader) == {2: "returned", 5: "returned"}


async def test_an_attempt_with_an_input_on_a_silent_node_starts_only_if_that_is_cached(site):
    puppet = Puppet()
    puppet.cached = {1}
    async with fake_leader(site) as leader, running(make_worker(site, puppet).run()):
        await assign(leader)
        leader.broadcast(Directory([Address("s1", "", 1, False, silent=True)]))
        leader.broadcast(Assign([attempt(n, Input(n, n, "s1", 1)) for n in (1, 2)]))
        await until(lambda: endings(leader) and puppet.started)
        assert (puppet.started, endings(leader)) == ([1], {2: "returned"})


async def test_a_new_leader_learns_everything_and_nothing_runs_again(site):
    puppet = Puppet()
    async with running(make_worker(site, puppet).run()):
        async with fake_leader(site) as leader:
            await assign(leader, 1, 2, 3, 4, 5)
            puppet.finish(1)
            await until(lambda: told(leader, "results"))
        await asyncio.sleep(0)
        async with fake_leader(site, epoch=2) as leader:
            await until(lambda: told(leader, "results"))
            [hello] = leader.of(WorkerHello)
    waiting = {held.attempt: held.running_s < 0 for held in hello.attempts}
    assert waiting == {1: False, 2: False, 3: False, 4: True, 5: True}
    assert hello.connection == 2
    assert [result.attempt for result in leader.of(Report)[0].results] == [1]
    assert puppet.started == [1, 2, 3]


@pytest.mark.parametrize("when", ["with no link", "on the next link"])
async def test_room_that_is_found_around_a_change_of_link_is_told(site, when):
    worker, key = make_worker(site, Puppet()), OutputKey(0, 1, 1)
    async with running(worker.run()):
        async with fake_leader(site) as leader:
            await assign(leader, 1)
            await until(lambda: told(leader, "started"))
            (tell,) = worker._storage.on_short_of_room
            tell(key, 5)
            await until(lambda: told(leader, "short_of_room"))
        await until(lambda: not worker._link.connected)
        if when == "with no link":
            tell(key, None)
        async with fake_leader(site) as leader:
            await until(lambda: leader.of(Report))
            if when == "on the next link":
                tell(key, None)
            leader.broadcast(Assign([attempt(2)]))
            await until(lambda: 2 in told(leader, "started"))
    assert told(leader, "short_of_room")[-1:] == [ShortOfRoom(1, None)]


async def test_what_ends_with_no_leader_is_told_to_the_next(site, caplog):
    puppet = Puppet()
    caplog.set_level("INFO", "carousel.net")
    async with running(make_worker(site, puppet).run()):
        async with fake_leader(site) as leader:
            await assign(leader, 1, 2, 3)
            await until(lambda: told(leader, "started"))
        await until(lambda: "disconnected" in caplog.messages)
        puppet.endings[1].set_exception(NoResult("failed", "exit 1"))
        puppet.finish(2)
        await until(lambda: 3 in puppet.started)
        async with fake_leader(site, epoch=2) as leader:
            await until(lambda: told(leader, "results"))
    assert endings(leader) == {1: "failed"}
    assert {held.attempt for held in leader.of(WorkerHello)[0].attempts} == {1, 2, 3}


async def test_a_stale_result_is_stored_and_offered_again(site):
    async with working(site, 1) as (leader, puppet, _, _):
        puppet.finish(1)
        await until(lambda: told(leader, "results"))
        leader.broadcast(Verdicts(stale=[1, 1]))
        await until(lambda: len(told(leader, "results")) == 2)
        assert told(leader, "results")[1].receipts == [Receipt("s3", 1)]
        assert (puppet.started, puppet.discarded) == ([1], [])


@pytest.mark.parametrize("again", [FileNotFoundError(2, "gone"), Stored(1, b"other", [], [])])
async def test_an_output_that_the_worker_has_lost_is_not_offered_again(site, again):
    async with working(site, 1) as (leader, puppet, worker, _):
        puppet.again = again
        puppet.finish(1)
        await until(lambda: told(leader, "results"))
        leader.broadcast(Verdicts(stale=[1]))
        assert await until(lambda: endings(leader)) == {1: "worker"}
        assert worker.idle


async def test_cancel(site):
    async with working(site, 1, 2, 3, 4, 5) as (leader, puppet, _, _):
        puppet.finish(1)
        await until(lambda: told(leader, "results"))
        leader.broadcast(Cancel([2, 4], only_waiting=True))
        leader.broadcast(Cancel([1, 3, 3, 99]))
        await until(lambda: 5 in puppet.started and len(endings(leader)) == 2)
        assert endings(leader) == {3: "cancelled", 4: "cancelled"}


@pytest.mark.parametrize(
    ("error", "outcome"),
    [(TooLarge("x"), "failed"), (OSError(28, "full"), "worker"), (Unavailable("x"), "worker")],
)
async def test_only_the_tasks_own_faults_are_failures(site, error, outcome):
    async with working(site, 1) as (leader, puppet, _, _):
        puppet.endings[1].set_exception(error)
        assert await until(lambda: endings(leader)) == {1: outcome}


@pytest.mark.parametrize(
    ("error", "outcome"),
    [
        (RecursionError(), "failed"),
        (RuntimeError("can't start new thread"), "worker"),
        (NoResult("failed", "\udcff", "\udcff"), "failed"),
    ],
)
async def test_an_unforeseen_error_ends_only_its_attempt(site, error, outcome):
    async with working(site, 1, 2, main=serve) as (leader, puppet, _, task):
        puppet.endings[1].set_exception(error)
        assert await until(lambda: task.done() or endings(leader)) == {1: outcome}
        (await until(lambda: puppet.endings.get(2))).set_exception(TooLarge("x"))
        await until(lambda: 2 in endings(leader))


async def test_a_bug_outside_an_attempt_ends_the_worker(site, monkeypatch):
    monkeypatch.setattr(Worker, "_show_log", AsyncMock(side_effect=ZeroDivisionError))
    with pytest.raises(ZeroDivisionError):
        async with working(site, 1, main=serve) as (leader, _, _, task):
            leader.broadcast(AskLog(1))
            await asyncio.wait([task])


async def test_it_runs_only_what_fits(site):
    has, needs = Resources(memory_bytes=10), Resources(cores=64, memory_bytes=4)
    async with working(site, 1, 2, 3, slots=8, resources=has, needs=needs) as (leader, puppet, *_):
        await assign(leader, 4, needs=Resources(memory_bytes=11))
        assert await until(lambda: endings(leader)) == {4: "worker"}
        assert told(leader, "started") == [1, 2]
        puppet.finish(2)
        await until(lambda: 3 in puppet.started)


async def test_a_drained_worker_finishes_what_runs_and_leaves(site):
    async with working(site, 1, 2, 3, main=serve) as (leader, puppet, worker, task):
        await until(lambda: puppet.started)
        worker.drain()
        await assign(leader, 4)
        puppet.finish(1, 2)
        await until(lambda: len(told(leader, "results")) == len(endings(leader)) == 2)
        assert endings(leader) == {3: "returned", 4: "returned"}
        assert leader.of(Report)[-1].draining
        assert not task.done()
        leader.broadcast(Verdicts(accepted=[1, 2]))
        await task


async def test_it_hands_its_work_back_at_the_deadline(site):
    deadline = time.monotonic() + 3
    async with working(site, 1, 2, 3, main=serve, deadline=deadline) as (leader, _, _, task):
        await task
        await until(lambda: not leader.peers)
        assert time.monotonic() >= deadline - 0.01
        assert 0 < leader.of(WorkerHello)[0].seconds_left <= 3
        assert endings(leader) == dict.fromkeys([1, 2, 3], "returned")


async def test_it_leaves_when_idle_even_with_no_leader(site):
    worker = make_worker(site, Puppet())
    await serve(worker, idle_timeout_s=0.05)
    assert worker.draining


async def test_results_within_the_gap_after_a_report_share_the_next(site, monkeypatch):
    monkeypatch.setattr(node, "report_gap_s", lambda run_s: 3_600)
    async with working(site, 1, 2) as (leader, puppet, worker, _):
        await until(lambda: told(leader, "started") == [1, 2])
        for number in (1, 2):
            puppet.finish(number)
            await until(lambda number=number: number in worker._kept)
        await worker.flush()
        await until(lambda: told(leader, "results"))
    assert [len(report.results) for report in leader.of(Report) if report.results] == [2]


async def test_only_the_command_needs_a_slot(site):
    async with working(site, 1, 2, 3, 4, 5, slots=1, overlaps=True) as (leader, puppet, worker, _):
        await until(lambda: puppet.started == [1, 2] and told(leader, "started") == [1])
        assert puppet.jobs[2].is_ahead
        leader.broadcast(Cancel([1, 2], only_waiting=True))
        await until(lambda: endings(leader) == {2: "cancelled"} and 3 in puppet.jobs)
        for number in (1, 3, 4):  # the last finds too many storing, and keeps its slot
            (await until(lambda number=number: puppet.jobs.get(number))).free_slot()
        await until(lambda: told(leader, "started") == [1, 3, 4] and 5 in puppet.jobs)
        assert leader.of(Report)[-1].extra >= 2
        worker.drain()
        await until(lambda: 5 in endings(leader))
        puppet.finish(1, 3, 4)
        await until(lambda: len(told(leader, "results")) == 3)


async def test_attempts_that_were_taken_for_short_ones_go_back_when_they_are_not(site, monkeypatch):
    monkeypatch.setattr(node, "SURPLUS_S", 0.2)
    async with working(site, *range(1, 11), slots=2, overlaps=True) as (leader, puppet, *_):
        for number in (1, 2, 3):
            (await until(lambda number=number: puppet.jobs.get(number))).free_slot()
        await until(lambda: endings(leader) == {9: "returned", 10: "returned"})


async def test_an_attempt_fetches_out_of_turn_while_another_is_fetching_its_input(site):
    def reading(number, copy):
        return attempt(number, Input(copy, copy, "s1", 10**7))

    async with working(site, slots=2, overlaps=True) as (leader, puppet, worker, _):
        leader.broadcast(Assign([reading(number, number) for number in (1, 2, 3, 4)]))
        await until(lambda: puppet.started == [1, 2, 3])
        puppet.jobs[1].fetched = True
        leader.broadcast(Assign([reading(5, 1), reading(6, 2), reading(7, 2)]))
        await until(lambda: puppet.started == [1, 2, 3, 6])  # as many are ahead as it has slots
        assert puppet.jobs[6].is_ahead
        worker.hand_back()
        await until(lambda: worker.idle)
        assert not worker._readers
