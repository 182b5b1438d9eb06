"""A new copy of an input ends the pause that failed fetches of the old one have earned."""

import pytest

from carousel.protocol.worker import Assign, Ended, Report
from tests.support.scheduler import FOR_GOOD, Site, each, tidy


def lose_copies(site):
    for node in site.nodes.storage.values():
        node.lose(list(node.staged), site.now)


@pytest.mark.parametrize("readers", [1, 70])
def test_a_task_runs_as_soon_as_its_unreadable_input_is_replaced(readers):
    site = Site(tidy(1), pools={"grid": (1, readers)})
    (worker,) = site.nodes.workers
    receive, tried = worker.receive, []

    def cannot_fetch(message, now):
        if not isinstance(message, Assign):
            return receive(message, now)
        for a in message.attempts:
            tried.append(a.task)
            names = (a.attempt, a.campaign, a.task, a.revision)
            worker.send(Report([a.attempt], ended=[Ended(*names, 0.1, "input", "read error")]))

    worker.receive = cannot_fetch
    site.submit("all", each([0] * readers), seconds=1, estimate_s=3_600)
    site.until(lambda: len(tried) >= 5 * readers)
    worker.receive = receive
    lose_copies(site)
    site.until(lambda: site.reads[0] == 2)
    site.until(lambda: site.fates["all", "committed"] == readers, 10)


def test_a_new_copy_does_not_hurry_the_retries_of_a_failing_command():
    site = Site(tidy(1))
    site.submit("one", each([0]), seconds=0.1, fails={0: FOR_GOOD}, estimate_s=3_600)
    site.until(lambda: site.fates["one", "failed"] == 3)
    lose_copies(site)
    site.until(lambda: site.reads[0] == 2)
    site.wait(10)
    assert len(site.runs) == 3
