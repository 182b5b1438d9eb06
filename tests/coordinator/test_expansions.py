"""A command is checked with all that it comes to, and only then recorded."""

import pytest
from msgspec.structs import replace

from carousel.coordinator import superseding
from carousel.core.catalog.records import Phase
from carousel.core.portions import Portions
from carousel.errors import Conflict, Forbidden
from carousel.protocol import commands as c
from tests.support.commanding import Commanded
from tests.support.scheduler import FOR_GOOD

ROUNDS = ["total.round1", "total.round2", "total"]
FIX = c.Redo(campaign="total", name="fix", revision=1, command=["new"])


@pytest.fixture
def site(tmp_path):
    return Commanded(tmp_path)


def reduced(site, fails=None, **head):
    site.head("reco", **head)
    site.reduction("total", "reco", fails=fails)
    site.wait(2_000)


def refused(site, command, kind, by=None):
    before = len(site.batches)
    for each in (replace(command, dry_run=True), command):
        refusal = site.give(each, by)
        assert isinstance(refusal, kind), refusal
    assert not site.records_since(before)
    return str(refusal)


def cancel(name):
    return c.ChangeCampaign(campaign=name, verb="cancel")


def commands(site):
    return [site.catalog.campaign(name).facts.commands[-1] for name in ROUNDS]


@pytest.mark.parametrize("redo", [FIX, replace(FIX, revision=None, tasks=["0"])])
def test_a_redo_of_a_reduction_takes_no_output_of_another_owner(site, redo):
    reduced(site)
    site.assign("total", "bob")
    site.delete("reco")
    assert "reco belongs to the operators" in refused(site, redo, Forbidden, "bob")
    assert site.give(redo).changed and site.status("reco").redone == 6


def test_an_owners_redo_reaches_what_others_have_made_from_her_outputs(site):
    reduced(site)
    site.assign("reco", "ann")
    site.assign("total", "bob")
    assert site.give(c.Redo(campaign="reco", name="fix", tasks=["t0"]), "ann").changed
    assert site.status("total").redone == 1


def test_an_amendment_in_a_trial_takes_no_output_of_another_owner(site):
    site.head("reco", first=(1, 4))
    site.step("skim", "reco")
    site.assign("skim", "bob")
    site.wait(2_000)
    site.delete("reco")
    amend = c.Amend(campaign="skim", command=["new"])
    refused(site, amend, Forbidden, "bob")
    told = site.give(replace(amend, dry_run=True)).message
    assert "2 outputs of skim and 2 outputs of reco, and read" in told


def test_a_later_leader_takes_none_either(site):
    site.head("reco")
    site.step("skim", "reco")
    site.assign("skim", "bob")
    site.settle()
    redo = c.Redo(campaign="skim", name="fix", revision=1)
    parts = site.engine.redos.select(redo, None)
    superseding._require_right(site, redo, parts)
    parts += site.engine.redos.select(replace(redo, campaign="reco"), None)
    with pytest.raises(Forbidden):
        superseding._require_right(site, redo, parts)


def test_an_amendment_whose_redo_would_be_refused_is_refused(site):
    site.head("reco", first=(1, 4), intermediate=True)
    site.step("merge", "reco")
    site.step("plots", "reco")
    site.wait(2_000)
    site.give(cancel("plots"))
    amend = c.Amend(campaign="merge", command=["new"])
    assert "plots was cancelled" in refused(site, amend, Conflict)


@pytest.mark.parametrize("lost_at", [None, 0, 1, 2])
def test_an_amendment_is_answered_once_the_trials_tasks_have_claims(site, lost_at):
    site.head("reco", first=(1, 4))
    site.wait(2_000)
    assert site.give(c.Amend(campaign="reco", command=["new"]), lost_at=lost_at).changed
    assert site.catalog.files.claims.nonzero()[0].tolist() == [1, 4]
    assert site.catalog.campaign("reco.trial-2").facts.settled


def test_the_tasks_of_a_cancelled_rerun_bar_approval_and_run_with_the_next(site):
    site.head("reco", first=(1, 4))
    site.wait(2_000)
    site.give(c.Amend(campaign="reco", command=["hangs"]))
    site.until(lambda: site.fates["reco.trial-2", "committed"] or site.runs[2:])
    site.give(cancel("reco.trial-2"))
    approve = c.Approve(campaign="reco", reason="seen")
    assert "2 tasks of the trial with no output" in refused(site, approve, Conflict)
    site.give(c.Amend(campaign="reco", command=["mended"]))
    site.wait(2_000)
    assert site.kept("reco") == [1, 4] and site.give(approve).changed


@pytest.mark.parametrize("redo", [FIX, replace(FIX, revision=None, tasks=["0"])])
def test_a_repeated_redo_of_a_reduction_undoes_no_amendment(site, redo):
    reduced(site)
    assert "would run `new`" in site.give(replace(redo, dry_run=True)).message
    site.give(redo)
    assert commands(site) == [["new"]] * 3
    site.give(c.Amend(campaign="total", command=["newer"]))
    assert not site.give(redo).changed
    refused(site, replace(redo, command=["other"]), Conflict)
    assert commands(site) == [["newer"]] * 3


def test_missing_inputs_reaches_the_rounds(site):
    site.head("reco")
    site.settle()
    site.delete("reco")
    site.reduction("total", "reco")
    site.wait(2_000)
    assert site.give(c.Redo(campaign="total", name="fix", missing_inputs=True)).changed
    site.settle()
    assert site.status("total").ending == "complete"


def test_the_ended_rounds_of_a_cancelled_reduction_never_run_again(site):
    reduced(site, fails={0: FOR_GOOD}, intermediate=True)
    assert "carousel cancel total" in refused(site, cancel("total.round1"), Conflict)
    site.give(cancel("total"))
    site.give(c.Redo(campaign="reco", name="fix", revision=1))
    site.settle()
    assert site.kept("reco") == list(range(6))


def test_rounds_that_a_further_step_reads_outlast_the_cancel(site):
    reduced(site, fails={0: FOR_GOOD})
    site.step("further", "total.round1")
    site.give(cancel("total"))
    cancelled = [site.catalog.campaign(it).facts.phase == Phase.CANCELLED for it in ROUNDS]
    assert cancelled == [False, True, True]


def test_a_reduction_with_a_round_that_an_earlier_release_cancelled_can_be_resumed(site):
    site.head("reco")
    site.reduction("total", "reco")
    site.give(c.ChangeCampaign(campaign="total", verb="pause"))
    site.tell("total.round1", "cancel")
    assert site.give(c.ChangeCampaign(campaign="total", verb="resume")).changed
    assert not site.catalog.campaign("total").facts.paused


def test_a_step_that_has_ended_in_a_trial_loses_its_destination_with_cancel(site):
    site.head("calib", first=range(6))
    site.step("reco", "calib", {"with_raw": True}, destination=c.Destination(url="/there"))
    site.wait(2_000)
    assert "will not be delivered" in site.give(cancel("reco")).message
    assert site.catalog.campaign("reco").destination is None


@pytest.mark.parametrize("out_of_retries", ["hold", "defer"])
def test_a_failed_task_of_a_trial_does_not_split_its_group(site, out_of_retries):
    site.head("reco", first=range(6), fails={4: FOR_GOOD}, retries=0, out_of_retries=out_of_retries)
    site.step("skim", "reco")
    site.step("merge", "skim", {"group_by": "all", "files_per_task": 100})
    site.wait(2_000)
    site.nodes.farm.scripts["reco"].fails[4] = 0
    site.tell("reco", "retry")
    site.wait(2_000)
    assert [len(paths) for paths in site.given("merge")] == [6]


def test_a_late_destination_puts_a_trials_outputs_among_the_others(site):
    site.head("reco", first=(1, 4))
    site.wait(2_000)
    site.give(c.Amend(campaign="reco", command=["new"]))
    for path in (None, "{campaign}/more/{task}/{file}"):
        site.give(
            c.Amend(campaign="reco", destination=c.DestinationChange(url="/there", path=path))
        )
        root, rerun = (it.destination.path for it in site.catalog.campaign("reco").family)
        assert rerun == root.replace("{campaign}", "reco") != root


@pytest.mark.parametrize(
    "command",
    [cancel("reco"), c.Amend(campaign="reco", settings=c.SettingsChange(intermediate=True))],
)
def test_a_dry_run_goes_through_a_campaign_in_turns(tmp_path, command):
    def foretold(portions):
        site = Commanded(tmp_path, 40, portions=portions)
        site.head("reco")
        site.step("skim", "reco")
        site.until(lambda: site.fates["skim", "committed"] > 10)
        site.tell("reco", "pause")
        site.wait(2_000)
        request = site._ask(site.engine.command, replace(command, dry_run=True))
        return bool(site.engine.context.ready.replies), site._answer(request)

    (at_once, whole), (soon, in_turns) = foretold(None), foretold(Portions(files=8, pairs=64))
    assert at_once and not soon
    assert in_turns == whole and (whole.freed_files or whole.removed_outputs)
