"""An intermediate output goes unasked only once its owner's steps have read all of it."""

import pytest
from msgspec.structs import replace

from carousel.core.catalog import records as r
from carousel.errors import BadInput
from carousel.protocol import commands as c
from tests.support.productions import Works
from tests.support.scheduler import FOR_GOOD

ALL = list(range(6))
ROOT_FILES = {"files": ["*.root"]}


def test_what_was_owed_to_a_destination_stays_when_that_is_removed():
    site = Works()
    site.head("reco", intermediate=True, destination=c.Destination(url="/nowhere"))
    site.step("merge", "reco")
    site.settle()
    said = site.command(c.Amend(campaign="reco", destination=c.DestinationChange(remove=True)))
    assert "stays on the nodes (6 outputs)" in said.message
    site.restart()
    site.settle()
    assert site.kept("reco") == ALL


def test_a_redo_that_is_told_to_keep_its_outputs_keeps_them():
    site = Works()
    site.head("reco", intermediate=True)
    site.step("merge", "reco")
    site.settle()
    site.redo("reco", [1, 2])
    site.amend("fix", intermediate=False)
    site.settle()
    assert site.kept("reco") == [1, 2]
    assert site.amend("fix", intermediate=True).removed_outputs == 2
    site.settle()
    assert site.kept("reco") == []


def test_a_redo_cannot_be_intermediate_unless_its_root_is():
    site = Works()
    site.head("reco")
    site.settle()
    site.redo("reco", [1])
    refusal = site.amend("fix", intermediate=True)
    assert isinstance(refusal, BadInput) and "amend reco" in str(refusal)


def test_amend_counts_the_outputs_that_would_go_at_once():
    site = Works()
    site.head("reco")
    site.step("merge", "reco", fails={0: FOR_GOOD}, retries=0)
    site.until(lambda: site.status("merge").state == "held")
    said = site.amend("reco", dry_run=True, intermediate=True)
    assert "5 intermediate outputs of reco are removed" in said.message
    assert said.removed_outputs == 5 and site.kept("reco") == ALL
    site.amend("reco", intermediate=True)
    site.wait(10)
    assert len(site.kept("reco")) == 1


@pytest.mark.parametrize(("verb", "tasks", "going"), [("cancel", None, 6), ("abandon", [0, 3], 2)])
def test_giving_up_a_step_counts_the_outputs_that_only_it_kept(verb, tasks, going):
    site = Works()
    site.head("reco", intermediate=True)
    site.step("merge", "reco")
    site.step("skim", "reco")
    site.tell("skim", "pause")
    site.until(lambda: site.catalog.campaign("merge").ended)
    said = site.tell("skim", verb, tasks)
    assert f"{going} intermediate outputs of reco are removed" in said.message
    site.wait(10)
    assert said.removed_outputs == 6 - len(site.kept("reco")) == going


def test_another_owners_step_makes_no_output_go():
    site = Works()
    site.head("reco")
    site.step("peek", "reco")
    for number, owner in enumerate(("alice", "bob")):
        site.engine.context.record(r.OwnerChanged(site.now, number, owner))
    site.settle()
    site.amend("reco", intermediate=True)
    site.restart()
    site.settle()
    assert site.kept("reco") == ALL
    site.step("merge", "reco")
    site.settle()
    assert site.kept("reco") == []


def with_summaries(files=6, **spec):
    site = Works(files)
    site.makes["reco"] = lambda task: ["events.root", *["summary.txt"] * (task % 2)]
    site.head("reco", intermediate=True, **spec)
    site.step("merge", "reco", ROOT_FILES)
    return site


@pytest.mark.parametrize("way", ["step", "discard"])
def test_an_output_stays_while_it_has_a_file_that_no_step_has_read(way):
    site = with_summaries()
    site.settle()
    assert site.kept("reco") == [1, 3, 5]
    site.restart()
    site.settle()
    assert site.kept("reco") == [1, 3, 5]
    if way == "step":
        site.step("notes", "reco", {"files": ["*.txt"]})
    else:
        assert site.amend("reco", discard_unread=True).removed_outputs == 3
    site.settle()
    assert site.kept("reco") == []


def test_such_outputs_stop_their_own_campaign_and_it_says_why():
    site = Works(200)
    for node in site.nodes.storage.values():
        node.output_limit_bytes = 100
    site.fail_over()
    site.makes["reco"] = lambda _: ["events.root", "summary.txt"]
    site.head("reco", intermediate=True)
    site.step("merge", "reco", ROOT_FILES)
    site.wait(5_000)
    why = site.status("reco").why
    assert len(site.kept("reco")) <= 30 and why.blocked and "summary.txt" in why.message
    assert "carousel amend reco --discard-unread" in why.commands
    site.amend("reco", discard_unread=True)
    site.settle()
    assert site.kept("reco") == []


def read_by_another_owner(files=6, output_limit_bytes=None):
    site = Works(files)
    for node in site.nodes.storage.values() if output_limit_bytes else ():
        node.output_limit_bytes = output_limit_bytes
    site.fail_over()
    site.head("reco")
    site.step("peek", "reco")
    site.engine.context.record(r.OwnerChanged(site.now, 1, "bob"))
    return site


def test_an_amendment_that_an_earlier_release_recorded_means_what_it_did():
    site = read_by_another_owner()
    spec = replace(site.catalog.campaign("reco").spec, intermediate=True)
    site.engine.context.record(r.Reconfigured(site.now, 0, spec, "intermediate"))
    site.restart()
    site.settle()
    assert site.kept("reco") == []


def test_why_names_the_step_whose_reading_makes_no_room_and_the_way_out_works():
    site = read_by_another_owner(200, output_limit_bytes=100)
    site.amend("reco", intermediate=True)
    site.wait(20_000)
    why = site.status("reco").why
    assert why.blocked and "another owner's step (peek)" in why.message
    site.engine.context.record(r.OwnerChanged(site.now, 1, None))
    site.amend("reco", intermediate=False)
    site.amend("reco", intermediate=True)
    site.settle()
    assert site.status("reco").committed == 200
