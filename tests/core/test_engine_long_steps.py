"""States in which one step took so long that every leader lost its term, or ended its process."""

from dataclasses import replace

import numpy as np
import pytest

from carousel.core.catalog.bulk import TaskBatch
from carousel.core.catalog.records import Failed, Failure, TasksChanged, TaskState
from carousel.core.portions import Portions
from carousel.core.recall import holding, media
from carousel.core.tasks import queues
from carousel.core.tasks.readers import Readers
from carousel.core.validate import validate
from carousel.protocol.commands import Limit
from carousel.protocol.tape import ReadFailure
from carousel.protocol.worker import WorkerHello
from tests.support.failing_pilots import Pilots
from tests.support.scheduler import FILE_BYTES, Site, each, tidy


def most_in_a_step(site, monkeypatch):
    """The most tasks or inputs that any one step has gathered from the indexes."""
    counts, step, inputs_of, of = [0], site._step, TaskBatch.inputs_of, Readers.of

    def counted(found):
        counts[-1] += len(found)
        return found

    def counted_of(*arguments):
        return [(campaign, files, counted(tasks)) for campaign, files, tasks in of(*arguments)]

    def uncounted_validate(engine):
        """The rig's own check goes through everything, and is no part of a step."""
        before = counts[-1]
        validate(engine)
        counts[-1] = before

    monkeypatch.setattr("tests.support.scheduler.validate", uncounted_validate)
    monkeypatch.setattr(TaskBatch, "inputs_of", lambda *given: counted(inputs_of(*given)))
    monkeypatch.setattr(Readers, "of", counted_of)
    monkeypatch.setattr(site, "_step", lambda: (counts.append(0), step()))
    return lambda: max(counts)


@pytest.mark.parametrize("fail_over", [False, True])
def test_the_readers_of_shared_inputs_are_not_all_gone_through_at_once(monkeypatch, fail_over):
    site, tasks = Site(tidy(10_003, 1_000), (40, 40, 40), portions=Portions(pairs=8)), 10_000
    most = most_in_a_step(site, monkeypatch)
    site.submit("reco", [[3 + task, 0, 1, 2] for task in range(tasks)])
    site.until(lambda: site.status("reco").committed > 20)
    if fail_over:
        site.fail_over()
    site.until(lambda: site.status("reco").committed > 100)
    assert most() < tasks / 2


@pytest.mark.parametrize("fail_over", [False, True])
def test_a_search_of_many_steps_finds_each_task_once(fail_over):
    site = Site(tidy(3), portions=Portions(pairs=1))
    site.submit("scan", [[0, 1, 2]] * 2_520)  # a search takes 42 at a time
    site.until(lambda: site.status("scan").committed > 20)
    if fail_over:
        site.fail_over()
    site.finish()
    assert sorted(run.attempt.task for run in site.runs) == list(range(2_520))


def test_many_missing_files_are_held_with_few_records_and_no_pass_over_the_held(monkeypatch):
    monkeypatch.setattr(queues, "FEW_HELD", 100, raising=False)
    monkeypatch.setattr(media, "MAX_MOUNTS", 1)
    site = Site(tidy(6_000, 1_000))
    site.set_pool("grid", up=False)
    site.submit("old", each(range(6_000)))
    site.wait(1_000)
    context, of = site.engine.context, site.engine.scheduler
    staged = sorted(of.buffer.by_file)
    others = np.setdiff1d(np.arange(6_000), staged)
    context.record(Failed(site.now, [Failure(0, staged[0], 1, 1, 1, "grid-0", "exit 1", "")]))
    context.set_tasks(0, np.r_[staged[:3], others[:5_000]], TaskState.HELD, "out of retries")
    site.wait(1)
    most, records, missing = most_in_a_step(site, monkeypatch), [], others[5_000:].tolist()
    context.observers.append(lambda record, _: records.append(record))
    for copy, file in enumerate(missing):
        of.media.note(copy, file, of.media.cartridge(file), 0)
        of.media.failed(ReadFailure(copy, "missing"))
    site._step()
    assert (site.catalog.campaigns[0].state[missing] == TaskState.UNREADABLE).all()
    assert most() < 5_000 and of.queues.all[0].held_bytes == 3 * FILE_BYTES
    assert sum(isinstance(record, TasksChanged) for record in records) <= holding.MAX_REASONS


def test_the_readers_of_a_missing_shared_input_are_held_over_several_steps(monkeypatch):
    monkeypatch.setattr(holding, "MAX_TASKS_HELD", 100)
    monkeypatch.setattr(media, "MAX_MOUNTS", 1)
    site = Site(tidy(1_001))
    site.command(Limit(drives=0))
    site.submit("reco", [[1 + task, 0] for task in range(1_000)])
    of, counts = site.engine.scheduler, site.catalog.campaigns[0].facts.counts
    of.media.note(1, 0, of.media.cartridge(0), 0)
    of.media.failed(ReadFailure(1, "missing"))
    site._step()
    assert counts[TaskState.UNREADABLE] == 100
    site.wait(1)
    assert counts[TaskState.UNREADABLE] == of.queues.all[0].held == 1_000


def test_a_task_that_commits_while_it_waits_for_a_lasting_worker_waits_no_more():
    site = Site(tidy(1), pools={"grid": (1, 1)})
    site.submit("one", each([0]), seconds=100)
    site.until(lambda: site.runs)
    (worker,), of = site.nodes.workers, site.engine.scheduler
    site.wait(10)
    of.workforce.pools["grid"].workers[worker.name].leaving = True
    worker.disconnect()
    site.until(lambda: of.queues.all[0].outlasting)
    site.dial()
    (hello,) = (message for _, message in site.nodes.wire.sent if type(message) is WorkerHello)
    hello.draining = True
    site.until(lambda: site.status("one").committed)
    of.dispatcher.place_outlasting()
    assert not of.queues.all[0].resting and not site.status().alarms


def test_a_campaign_may_name_a_pool_that_the_site_no_longer_has():
    site = Site(tidy(1), pools={"grid": (1, 1), "old": (1, 1)})
    site.set_pool("old", up=False)
    site.submit("one", each([0]), seconds=800, pools=["grid", "old"])
    site.nodes.workers.pop()
    site.nodes.scenario = replace(site.nodes.scenario, pools=site.nodes.scenario.pools[:1])
    site.fail_over()
    Pilots(site, 500, declared=False).run(2)
    site.finish()
