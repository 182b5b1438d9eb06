"""Corrections that meet staged copies, deferred tasks and a change of leader."""

import random

import pyarrow as pa
import pytest

from carousel.core.campaigns.outdated import outdated
from carousel.core.catalog.bulk import FileBatch
from carousel.core.catalog.records import TaskState
from carousel.core.tasks.attempts import NOT_STARTED
from tests.support.changing_sites import correct, start
from tests.support.scheduler import each, groups


def gain_checksums(site, table, files):
    rows = table.take(files).append_column("id", pa.array(files, pa.int32()))
    rows = rows.set_column(4, "adler32", pa.array([7] * len(files)))
    for column, value in {"retired": False, "gained": True}.items():
        rows = rows.append_column(column, pa.array([value] * len(files)))
    return site._ask(site.engine.add_files, None, None, ("gained", FileBatch(rows)))


@pytest.mark.parametrize("seed", range(20))
def test_a_copy_from_before_its_checksum_goes_to_no_later_attempt(seed):
    draw, (site, table) = random.Random(seed), start(60)
    site.submit("each", each(range(60)), seconds=draw.choice([5, 200]))
    site.submit("joined", [[*group, 59] for group in groups(range(57), 3)], seconds=100)
    site.wait(draw.uniform(0, 500))
    files = sorted({*draw.sample(range(60), draw.choice([8, 60])), 59})
    floor, at = site.engine.context.next_id, site.now
    answer = site._answer(gain_checksums(site, table, files))
    assert f"{len(files)} files gained a checksum" in answer.message
    assert not answer.tasks
    if seed % 3 == 0:
        site.wait(1)
        site.fail_over()
    site.finish()
    for campaign in site.catalog.campaigns:
        assert (campaign.state == TaskState.COMMITTED).all()
        assert not len(outdated(site.catalog, campaign)[0])
    later = [x for start_s, attempt in site.given if start_s > at for x in attempt.inputs]
    assert all(x.copy >= floor for x in later if x.file in files)


def test_an_attempt_that_waits_with_a_copy_from_before_its_checksum_is_taken_back():
    """Its worker could find that copy in its cache."""
    site, table = start(200)
    site.submit("each", each(range(200)), seconds=0.1)
    site.tell("each", "pause")
    site.wait(5_000)
    site.tell("each", "resume")
    queue = site.engine.scheduler.queues.all[0]

    def waiting():
        runs = [run for runs in queue.runs.values() for run in runs]
        return {run.attempt for run in runs if run.started == NOT_STARTED}

    site.until(waiting)
    site.wait(0.01)
    assert (before := waiting())
    site._answer(gain_checksums(site, table, list(range(200))))
    site.wait(0.01)
    assert not before & waiting()


def spent(width):
    """Task 0 has failed in the first sweep and in the later one."""
    site, table = start(12)
    tasks = groups(range(12), width)
    site.submit("all", tasks, fails={0: 9}, retries=0, out_of_retries="defer")
    site.until(lambda: site.status("all").committed == len(tasks) - 1)
    site.wait(10_000)
    assert site.status("all").deferred == 1 and site.status("all").state == "held"
    site.nodes.farm.scripts["all"].fails = [0] * len(tasks)
    return site, table, len(tasks)


@pytest.mark.parametrize("width", [1, 2])
def test_a_correction_lets_deferred_readers_in_again(width):
    site, table, tasks = spent(width)
    assert site._answer(correct(site, table, [0])).tasks == 1
    site.until(lambda: site.status("all").committed == tasks)


def test_the_next_leader_lets_in_the_tasks_that_a_correction_deferred():
    site, table, tasks = spent(2)
    correct(site, table, [0])
    assert site.catalog.campaigns[0].state[0] == TaskState.DEFERRED
    site.fail_over()
    site.until(lambda: site.status("all").committed == tasks)


def test_the_next_leader_leaves_a_task_that_was_deferred_after_the_correction():
    site, table = start(12)
    site.submit("all", groups(range(12), 2), fails={0: 9}, retries=0, out_of_retries="defer")
    site._answer(correct(site, table, [0]))
    site.wait(20_000)
    runs = len(site.runs)
    site.fail_over()
    site.wait(20_000)
    assert (site.status("all").deferred, len(site.runs)) == (1, runs)
