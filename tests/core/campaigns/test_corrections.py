"""An inventory entry is corrected or retired while its tasks are at every stage."""

import random

import numpy as np
import pytest

from carousel.core.campaigns.outdated import outdated
from carousel.core.catalog import snapshot
from carousel.core.catalog.bulk import TaskBatch
from carousel.core.catalog.records import TaskState
from carousel.errors import NoRoom
from tests.support.changing_sites import correct, start
from tests.support.scheduler import FILE_BYTES, each, groups, task_table


@pytest.mark.parametrize("seed", range(40))
def test_no_task_commits_with_the_old_content_after_the_correction(seed):
    draw, (site, table) = random.Random(seed), start(60)
    site.submit("each", each(range(60)), seconds=draw.choice([5, 200]))
    site.submit("joined", [[*group, 59] for group in groups(range(57), 3)], seconds=100)
    site.wait(draw.uniform(0, 500))
    files = sorted({*draw.sample(range(60), 8), *[59] * (seed % 2)})
    before = [c.state == TaskState.COMMITTED for c in site.catalog.campaigns]
    correct(site, table, files, draw.choice([FILE_BYTES, FILE_BYTES // 2, 2 * FILE_BYTES]))
    floor = int(site.catalog.files.floor[files[0]])
    if seed % 3 == 0:
        site.wait(draw.choice([0, 20]))
        site.fail_over()
    site.finish()
    for campaign, committed in zip(site.catalog.campaigns, before, strict=True):
        assert (campaign.state == TaskState.COMMITTED).all()
        assert campaign.facts.input_bytes == campaign.facts.committed_input_bytes
        readers = [t for t in range(campaign.tasks.count) if {*campaign.inputs(t)} & {*files}]
        assert {*outdated(site.catalog, campaign)[0]} == {t for t in readers if committed[t]}
    assert all(attempt.inputs for _, attempt in site.given)
    for _, attempt in site.given:
        if attempt.attempt >= floor:
            assert all(x.copy >= floor for x in attempt.inputs if x.file in files)


def test_the_next_leader_does_not_adopt_a_copy_that_the_last_had_no_time_to_delete():
    site, table = start(10)
    site.submit("all", each(range(10)))
    site.tell("all", "pause")
    site.until(lambda: site.used_bytes == 10 * FILE_BYTES)
    correct(site, table, [3])
    site.fail_over()
    site.tell("all", "resume")
    site.finish()
    assert site.reads == dict.fromkeys(range(10), 1) | {3: 2}


def test_a_retired_file_is_never_read_and_its_tasks_can_come_back_with_it():
    site, table = start(40)
    tasks = groups(range(40), 2)
    site.submit("pairs", tasks)
    answer = site._answer(correct(site, table, [39], retired=True))
    assert "1 task abandoned (1 of pairs)" in answer.message
    site.finish()
    site.tell("pairs", "retry", [19])
    site.until(lambda: site.status("pairs").unreadable == 1)
    assert "retired from the inventory: /raw/39" in site.status("pairs").why.message
    assert not site.reads[39]

    site.blobs["pairs"] = TaskBatch(task_table(tasks))
    facts, pages = snapshot.take(site.catalog, whole=True)
    restored = snapshot.restore(facts, pages.items(), site.blobs.__getitem__).files
    assert (restored.retired.tolist(), restored.total_bytes) == ([39], 39 * FILE_BYTES)
    assert np.array_equal(restored.floor, site.catalog.files.floor)

    correct(site, table, [39])
    site.finish()
    assert site.status("pairs").committed == 20


def test_a_size_that_no_node_could_stage_is_refused():
    site, table = start(10)
    site.submit("all", each(range(10)))
    assert isinstance(site._answer(correct(site, table, [9], 21 * FILE_BYTES)), NoRoom)
    site.finish()
    assert site.status("all").committed == 10
