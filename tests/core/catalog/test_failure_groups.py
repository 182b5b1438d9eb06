"""`failures` counts the tasks that each bad input holds now."""

import numpy as np
import pytest

from carousel.core.catalog.failure_groups import OTHERS, held_by_input
from carousel.core.catalog.records import TaskState
from carousel.protocol.commands import Limit
from tests.support.scheduler import Site, each, tidy


@pytest.fixture
def site():
    site = Site(tidy(300))
    site.command(Limit(drives=0))
    site.submit("reco", each(range(300)))
    return site


def change(site, tasks, state, reason=""):
    site.engine.context.set_tasks(0, np.array(tasks, np.int32), state, reason)
    counts = held_by_input(site.catalog.campaigns[0])
    assert counts.pop(OTHERS) == 0
    return counts


@pytest.mark.parametrize("readers", [1, 3, 200])
def test_a_task_counts_once_however_often_its_file_is_tried_and_not_once_it_is_free(site, readers):
    for _ in range(4):
        assert change(site, range(readers), TaskState.UNREADABLE, "gone") == {"gone": readers}
        assert change(site, range(readers), TaskState.OPEN) == {"gone": 0}


def test_a_task_counts_under_its_latest_reason_and_not_once_it_is_given_up(site):
    change(site, [0, 1], TaskState.UNREADABLE, "gone")
    assert change(site, [2], TaskState.UNREADABLE, "gone") == {"gone": 3}
    assert change(site, [0], TaskState.ABANDONED) == {"gone": 2}
    change(site, [1], TaskState.OPEN)
    site.engine.at(site.now + 1)
    assert change(site, [1], TaskState.UNREADABLE, "torn") == {"gone": 1, "torn": 1}


def test_tries_that_an_earlier_release_has_counted_are_not_taken_for_tasks(site):
    change(site, [7], TaskState.UNREADABLE, "gone")
    group = site.catalog.campaigns[0].facts.failure_groups["input"]["gone"]
    group.count, group.tasks = 4, []
    assert change(site, [8], TaskState.UNREADABLE, "torn") == {"gone": 1, "torn": 1}
