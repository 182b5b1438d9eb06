"""With a tiny portion, files that arrive a few at a time stand for thousands a second."""

from dataclasses import replace

import pytest

from carousel.core.portions import Portions
from carousel.core.tasks.queues import TaskQueues
from carousel.core.tasks.readers import WIDE_READERS
from tests.support.scheduler import Site, each, groups, tidy

FILES = 90
CAMPAIGNS = {
    "single": each(range(FILES)),
    "joined": groups(range(FILES), 3),
    "wide": [[0, file] for file in range(1, WIDE_READERS + 5)],
}


@pytest.fixture
def site(monkeypatch):
    site = Site(tidy(FILES), (FILES,) * 3, portions=Portions(flood=1))
    context, site.floods, take = site.engine.context, [], TaskQueues._take_flood
    context.durations = replace(context.durations, flood_s=1e9)

    def counted(queues, readers):
        site.floods += queues._flood
        take(queues, readers)

    monkeypatch.setattr(TaskQueues, "_take_flood", counted)
    return site


def test_every_task_runs_once_and_every_file_is_read_once(site):
    for name, tasks in CAMPAIGNS.items():
        site.submit(name, tasks)
    site.finish()
    assert len(site.floods) > 0.9 * FILES
    assert site.fates == {(name, "committed"): len(tasks) for name, tasks in CAMPAIGNS.items()}
    assert site.reads == dict.fromkeys(range(FILES), 1)


def test_a_file_that_is_announced_again_gets_no_second_attempt(site, monkeypatch):
    queues, earlier = site.engine.scheduler.queues, []
    staged = queues.staged

    def repeating(copies):
        earlier.extend(copies)
        staged(earlier + copies)

    monkeypatch.setattr(queues, "staged", repeating)
    site.submit("single", CAMPAIGNS["single"], seconds=200)
    site.finish()
    assert len(site.floods) > 2 * FILES
    assert site.fates == {("single", "committed"): FILES}
