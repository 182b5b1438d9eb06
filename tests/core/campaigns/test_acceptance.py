"""After a restore, nothing is run, delivered or removed until a decision of its own."""

import pytest

from carousel.core.catalog import records as r
from carousel.errors import Conflict
from carousel.protocol import commands as c
from carousel.protocol.base import first_id
from tests.support.deliveries import Restorable
from tests.support.productions import Works

ACCEPT = c.AcceptRestore(campaign="reco")


def restore(site: Works) -> None:
    floor = first_id(site.engine.context.epoch + 1)
    site.catalog.apply(r.RestoredFromBackup(site.now, floor, True, holds=True))
    site.restart()
    site.wait(5_000)


def held(site: Works) -> list[str]:
    return [it.subject for it in site.status().alarm_details if it.kind == "restore_unaccepted"]


def with_a_step() -> Works:
    site = Works(4)
    site.head("ended")
    site.settle()
    site.head("reco", intermediate=True)
    site.step("skim", "reco")
    restore(site)
    return site


def test_no_task_runs_before_the_acceptance_which_says_what_follows():
    site = with_a_step()
    site.restart()
    site.wait(5_000)
    assert [(it.ending, it.committed) for it in site.status().campaigns] == [
        ("complete", 4),
        ("held", 0),
        ("held", 0),
    ]
    assert held(site) == ["reco", "skim"]
    effect = site.command(c.AcceptRestore(campaign="skim", dry_run=True)).message
    assert "accepted for reco, skim" in effect and "reco runs revision 1" in effect
    assert held(site) == ["reco", "skim"]
    site.command(ACCEPT)
    site.settle()
    assert {it.ending for it in site.status().campaigns} == {"complete"} and not held(site)
    assert not site.command(ACCEPT).changed


def test_resume_ends_only_a_pause_and_acceptance_ends_none():
    site = with_a_step()
    refusal = site.command(c.ChangeCampaign(campaign="reco", verb="resume"))
    assert isinstance(refusal, Conflict) and "carousel accept reco" in str(refusal)
    site.tell("reco", "pause")
    assert "carousel accept reco" in site.tell("reco", "resume").message
    site.tell("reco", "pause")
    site.command(ACCEPT)
    site.wait(5_000)
    assert (site.status("reco").state, site.status("reco").committed) == ("paused", 0)


@pytest.mark.parametrize(("first", "second"), [("reco", "skim"), ("skim", "reco")])
def test_a_step_of_another_owner_needs_the_word_of_both(first, second):
    site = with_a_step()
    site.engine.context.record(r.OwnerChanged(site.now, site.catalog.campaign("skim").id, "bob"))
    assert f"can accept {second}" in site.command(c.AcceptRestore(campaign=first)).message
    site.wait(5_000)
    assert (held(site), site.status("skim").committed) == ([second], 0)
    site.command(c.AcceptRestore(campaign=second))
    site.settle()
    assert site.status("skim").ending == "complete"


def test_the_acceptance_counts_the_outputs_that_will_go_and_they_can_be_kept():
    site = Works(4)
    site.head("reco", intermediate=True)
    site.settle()
    restore(site)
    site.step("skim", "reco")
    asked = c.AcceptRestore(campaign="reco", dry_run=True)
    assert "the 4 outputs that it has will be removed for good" in site.command(asked).message
    site.command(c.Amend(campaign="reco", settings=c.SettingsChange(intermediate=False)))
    assert "removed" not in site.command(ACCEPT).message
    site.settle()
    assert (site.status("skim").committed, len(site.kept("reco"))) == (4, 4)


def test_outputs_that_were_owed_at_the_backup_are_delivered_only_after_it():
    site = Restorable(settle=False)
    site.down = True
    site.wait(5_000)
    saved, site.down = site.back_up(), False
    site.restore(saved, accept=False)
    site.wait(5_000)
    assert (site.status("reco").committed, site.place.files, held(site)) == (4, {}, ["reco"])
    site.command(ACCEPT)
    site.wait(5_000)
    assert site.status("reco").delivered == 4
