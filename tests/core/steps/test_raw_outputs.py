"""A task that follows its parent's keeps the outputs that it has yet to read."""

import pytest

from carousel.protocol.commands import ChangeCampaign, ChangeTasks
from tests.support.changing_sites import correct
from tests.support.productions import Works
from tests.support.scheduler import FOR_GOOD, tidy

TABLE, OTHERS = tidy(6), [0, 1, 3, 4, 5]


def one_is_held(**reading):
    site = Works(table=TABLE)
    site.blobs = {}
    site.head("calib", intermediate=True, fails={2: FOR_GOOD}, retries=0)
    site.step("reco", "calib", {"with_raw": True} | reading, fails={5: FOR_GOOD}, retries=0)
    site.step("plots", "calib")
    site.until(lambda: site.status("calib").held and site.status("plots").committed == 5)
    site.nodes.farm.scripts["calib"].fails[2] = 0
    return site


def give_up(site, how):
    if how == "retire":
        site._answer(correct(site, TABLE, [2], retired=True))
    else:
        site.tell("calib", how)
    site.settle()


@pytest.mark.parametrize("how", ["abandon", "retire"])
def test_a_group_comes_back_with_all_its_inputs(how):
    give_up(site := one_is_held(group_by="all"), how)
    assert site.kept("calib") == OTHERS
    if how == "retire":
        site._answer(correct(site, TABLE, [2]))
    site.tell("calib", "retry", [2])
    site.settle()
    assert site.status("reco").committed == 1 and not site.kept("calib")


@pytest.mark.parametrize(
    ("command", "tasks"),
    [
        (ChangeCampaign(campaign="reco", verb="cancel"), None),
        (ChangeTasks(campaign="reco", verb="abandon"), [0]),
    ],
)
def test_the_step_s_owner_can_give_those_outputs_up_and_is_told_how_many_go(command, tasks):
    give_up(site := one_is_held(group_by="all"), "cancel")
    assert site.kept("calib") == OTHERS
    assert site.command(command, tasks).removed_outputs == 5
    site.settle()
    assert not site.kept("calib")


def test_a_suspended_step_claims_the_output_of_a_retried_task():
    site = one_is_held()
    site.tell("calib", "abandon")
    site.tell("reco", "suspend")
    site.tell("calib", "retry", [2])
    site.until(lambda: site.status("plots").committed == 6)
    site.wait(100)
    assert 2 in site.kept("calib")


def test_a_task_whose_file_is_retired_after_its_parent_s_commit_stays_abandoned():
    site = Works(table=TABLE)
    site.blobs = {}
    site.head("calib")
    site.step("reco", "calib", {"with_raw": True})
    site.tell("reco", "pause")
    site.finish("calib")
    site._answer(correct(site, TABLE, [2], retired=True))
    site.tell("reco", "resume")
    site.settle()
    assert site.status("reco").abandoned == 1


@pytest.mark.parametrize(("second", "wanted"), [([1, 2], [3, 3]), ([1], [4, 3])])
def test_a_shared_file_comes_once_if_the_parent_shares_it_too(second, wanted):
    site = Works(3)
    site.head("calib", [[0, 2], second])
    site.step("reco", "calib", {"with_raw": True, "shared": ["/raw/2"]})
    site.settle()
    assert [len(paths) for paths in site.given("reco")] == wanted


def test_a_step_that_an_earlier_release_accepted_keeps_its_inputs_in_their_places():
    site = Works(3)
    site.head("calib", [[0, 2], [1, 2]])
    site.step("reco", "calib", {"with_raw": True, "shared": ["/raw/2"]})
    site.catalog.campaign("reco").facts.declared.shares_once = False
    site.settle()
    assert [len(paths) for paths in site.given("reco")] == [4, 4]
