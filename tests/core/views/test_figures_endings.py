"""`wait` and hooks call a campaign complete only once all its work is there, and delivered."""

import pytest

from carousel.client import waiting
from carousel.client.answers import books, ending
from carousel.core.catalog import records as r
from carousel.protocol import commands as c
from tests.support.changing_sites import Growing
from tests.support.productions import Works
from tests.support.scheduler import FOR_GOOD, each

NOWHERE = c.Destination(url="/nowhere")  # the stand-in nodes never answer for it


class Told(Works):
    def __init__(self, *arguments, **site):
        super().__init__(*arguments, **site)
        self.command(c.SetHook(name="shift", program=["true"], on=["ends"]))

    def heard(self, name):
        """Whether each end that the hook has heard of was complete."""
        self.engine.at(self.now).notices.review(self.status())
        queue = self.engine.notices.hook("shift").queue
        return [notice.complete for notice in queue if notice.campaign == name]


def test_a_cancelled_campaign_has_not_ended_while_it_owes_outputs():
    site = Told()
    Growing(site, each(range(6)), 6, destination=NOWHERE)
    site.finish("open")
    site.tell("open", "cancel")
    row = site.status("open")
    assert (row.state, row.undelivered, ending(row)) == ("cancelled", 6, None)
    assert site.heard("open") == []
    site.command(c.Amend(campaign="open", destination=c.DestinationChange(remove=True)))
    assert ending(site.status("open")) == "complete" and site.heard("open") == [True]


def test_nor_has_the_root_of_a_cancelled_redo_that_does():
    site = Works()
    site.head("reco", retries=0)
    site.settle()
    site.redo("reco", [0, 1], fails={1: FOR_GOOD})
    site.command(c.Amend(campaign="fix", destination=c.DestinationChange(url="/nowhere")))
    site.until(lambda: site.status("fix").held)
    site.tell("fix", "cancel")
    assert site.status("reco").state == "delivering" and ending(site.status("reco")) is None


def test_tasks_that_were_never_let_in_are_in_the_books():
    site = Told()
    growing = Growing(site, each(range(6)), 2)
    site.finish("open")
    site.tell("open", "suspend")
    site._answer(growing.extend(6))
    before = books(site.status("open"))
    site.tell("open", "cancel")
    after = books(row := site.status("open"))
    assert (before.declared, before.open, after.declared, after.cancelled) == (6, 4, 6, 4)
    assert ending(row) == "incomplete" and site.heard("open") == [False]


def with_a_held_task(site, **spec):
    site.head("reco", fails={5: FOR_GOOD}, retries=0, **spec)
    site.until(lambda: site.status("reco").state == "held")
    return site


def test_a_step_after_one_that_was_cancelled_is_incomplete():
    site = with_a_held_task(Told())
    site.step("skim", "reco")
    site.step("merge", "skim", {"files_per_task": 100})
    site.wait(200)
    site.tell("skim", "cancel")
    site.wait(200)
    assert ending(site.status("merge")) == "incomplete" and site.heard("merge") == [False]


@pytest.mark.parametrize("destination", [None, NOWHERE])
def test_a_step_that_lacks_an_input_is_incomplete_whatever_its_parent_owes(destination):
    site = with_a_held_task(Told(), destination=destination)
    site.step("merge", "reco")
    site.tell("reco", "abandon")
    site.settle()
    row = site.status("merge")
    assert (row.inputs_missing, ending(row), site.heard("merge")) == (1, "incomplete", [False])


def test_a_step_goes_on_as_soon_as_a_task_before_it_is_no_longer_given_up():
    site = with_a_held_task(Works())
    site.step("merge", "reco")
    site.tell("reco", "abandon")
    site.settle()
    site.engine.context.set_tasks(0, [5], r.TaskState.DEFERRED, "it must wait for room")
    assert ending(site.status("merge")) != "complete"
    site.wait(1)
    assert not site.catalog.campaign("merge").ended


def test_a_step_is_not_held_for_its_parent_while_it_looks_up_what_it_can_run():
    site = with_a_held_task(Works())
    site._outbox._look_up = (unanswered := []).append
    site.step("merge", "reco")
    site.wait(10)
    assert ending(site.status("merge")) is None
    site._outbox._look_up = site._look_up
    site._look_up(*unanswered)
    site.wait(200)
    assert (site.status("merge").committed, ending(site.status("merge"))) == (5, "held")


def test_nothing_is_complete_between_the_two_steps_of_a_redo():
    site = Works()
    site.head("reco")
    site.step("merge", "reco")
    site.settle()
    site.engine.context.record(r.RevisionWithdrawn(site.now, 0, 1, site.engine.context.next_id))
    assert [ending(row) for row in site.status().campaigns] == [None, None]


def test_each_redo_is_news_though_nobody_saw_it_run():
    site = Told()
    site.head("reco")
    site.step("merge", "reco")
    site.settle()
    assert site.heard("reco") == site.heard("merge") == [True]
    site.redo("merge", [0])
    site.settle()
    assert (site.heard("reco"), site.heard("merge")) == ([True], [True] * 2)
    site.redo("reco", [0], "again")
    site.settle()
    assert (site.heard("reco"), site.heard("merge")) == ([True] * 2, [True] * 3)


async def test_a_wait_for_no_name_answers_for_the_whole_of_which_the_latest_is_a_part():
    site = with_a_held_task(Works())
    site.tell("reco", "abandon")
    site.step("merge", "reco")
    site.settle()
    site.redo("reco", [0])
    site.settle()

    async def ask(query):
        rows = [row for row in site.status().campaigns if row.name in (query.names or [row.name])]
        return [] if query.state else rows[::-1] if query.sort == "newest" else rows

    rows = await waiting.Wait(ask, ask, bool, list, 0).until_settled([])
    assert [row.name for row in rows] == ["reco", "merge"]


def test_a_campaign_finishes_with_its_last_delivery():
    site = Works()
    site.head("reco", destination=NOWHERE)
    site.settle()
    site.engine.context.record(
        r.OutputsFlagged(site.now, 0, r.pack(range(6)), r.TaskFlag.DELIVERED)
    )
    assert site.catalog.campaign("reco").facts.finished_at == site.now


def test_the_charts_count_what_the_status_does():
    site = Works()
    site.head("reco")
    site.step("merge", "reco")
    site.settle()
    site.redo("reco", [0, 1])
    assert site.engine.scheduler.sample().committed == {"reco": 4, "merge": 4, "fix": 0}
    site.settle()
    assert site.engine.scheduler.sample().committed == {"reco": 6, "merge": 6, "fix": 2}


def test_a_new_hook_hears_of_the_end_of_a_campaign_that_was_idle():
    site = Told()
    Growing(site, each(range(6)), 6)
    site.finish("open")
    site.command(c.RemoveHook(name="shift"))
    site.command(c.SetHook(name="shift", program=["true"], on=["ends"]))
    site.tell("open", "close")
    assert site.heard("open") == [True]
