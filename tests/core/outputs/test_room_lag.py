"""Nodes free the room of used outputs a little later than the leader does."""

import pytest

from carousel.protocol.worker import Report, ShortOfRoom
from tests.support.productions import Works


@pytest.mark.parametrize(("waits_s", "tasks"), [(2, 1), (60, 2)])
def test_a_group_closes_early_only_if_the_lack_of_room_lasts(waits_s, tasks):
    site = Works(3, pools={"grid": (1, 4)})
    site.head("reco", seconds=[10, 10, 1_000], intermediate=True)
    site.step("merge", "reco", {"files_per_task": 3})
    site.until(lambda: any(run.attempt.task == 2 for run in site.runs))
    (run,) = [run for run in site.runs if run.attempt.task == 2]
    site.wait(1_000 - waits_s)
    run.worker.send(Report(short_of_room=[ShortOfRoom(run.attempt.attempt, 1)]))
    merge = site.catalog.campaign("merge")
    site.until(lambda: merge.ended)
    assert merge.tasks.count == tasks
