"""A group's campaigns past its limit are queued, and nobody else's."""

import pytest

from carousel.core.catalog import records as r
from carousel.protocol.commands import SetGroup, SetOwner
from tests.support.expected_failures import known
from tests.support.scheduler import Site, each, tidy


@pytest.fixture
def site():
    site = Site(tidy(40), (100,), 1, {"grid": (4, 10)})
    site.command(SetGroup(name="students", campaigns=2))
    for name in ("ann", "bob"):
        site.join(name, "students")
    for name in ("ann1", "ann2", "ann3", "ann4", "bob1"):
        site.submit_as(name[:3], name, each(range(3)), 5_000)
    return site


def active(site):
    site.wait(100)
    return [c.name for c in site.catalog.campaigns if c.facts.phase == r.Phase.ACTIVE]


def test_those_past_the_limit_wait_and_owners_take_turns(site):
    assert active(site) == ["ann1", "ann2"]
    assert "students may have 2 campaigns" in site.status("ann3").why.message
    site.fail_over()
    assert active(site) == ["ann1", "ann2"]
    site.tell("ann1", "suspend")
    site.tell("ann1", "resume")
    assert active(site) == ["ann2", "bob1"]
    site.tell("ann3", "cancel")
    site.finish()


def test_an_operator_is_not_queued_for_the_members_use(site):
    site.submit("urgent", each([9]), group="students")
    site.command(SetOwner(campaign="ann4", owner=None))
    assert active(site) == ["ann1", "ann2", "ann4", "urgent"]


def test_a_changed_limit_lets_more_in_and_turns_nobody_out(site):
    site.command(SetGroup(name="students", campaigns=1))
    assert len(active(site)) == 2
    site.command(SetGroup(name="students", unset=["campaigns"]))
    assert len(active(site)) == 5


def test_a_submission_past_the_limit_is_answered_at_once(site):
    began = site.now
    assert "queued" in site.submit_as("bob", "bob2", each(range(3))).message
    assert site.now < began + 1


@pytest.mark.parametrize("given_up", [[0], [0, 1, 2]])
@pytest.mark.parametrize("fail_over", [False, True])
def test_a_campaign_that_ends_with_abandoned_tasks_gives_up_its_turn(site, given_up, fail_over):
    for name in ("ann1", "ann2", "ann3"):
        site.tell(name, "abandon", given_up)
    if fail_over:
        site.fail_over()
    site.finish()


@pytest.mark.parametrize("fail_over", [False, True])
def test_an_ended_campaign_waits_its_turn_when_it_is_retried_and_then_counts_again(site, fail_over):
    site.tell("ann1", "abandon", [0, 1, 2])
    assert "queued" in site.tell("ann1", "retry", [0]).message
    if fail_over:
        site.fail_over()
    assert active(site) == ["ann2", "bob1"]
    for name in "ann3", "ann4", "ann2":
        site.tell(name, "cancel")
    site.submit_as("bob", "bob2", each(range(3)))
    assert active(site) == ["ann1", "bob1"]
    site.finish()


def test_status_may_come_between_an_assign_and_the_next_step(site):
    site.engine.command(site.now, 0, SetOwner(campaign="ann4", owner=None))
    assert site.status("ann4").state == "queued"
    assert "ann4" in active(site)


@known("journal/bugs/campaign-queued-by-its-group-has-no-claims.md")
def test_staged_files_stay_for_a_campaign_that_only_its_groups_limit_has_queued(site):
    site.finish()
    assert set(site.reads.values()) == {1}
