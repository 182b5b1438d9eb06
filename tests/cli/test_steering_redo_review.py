"""A redo is judged whole before it changes anything."""

import os

import pytest

from carousel.client import Client
from carousel.errors import Unavailable
from carousel.protocol.commands import Redo
from tests.support.live_inventory import listing
from tests.support.live_step_redos import BY_DATASET, refused, removed
from tests.support.live_steps import MERGE, RUNS, lines, merged, parent, reco, start, step
from tests.support.live_suppliers import HELD, ingest
from tests.support.sites import eventually

ONLY_TASK_0 = ["sh", "-c", '[ $CAROUSEL_TASK = 0 ] && cat "$@"', "sh", *MERGE[1:]]


@pytest.fixture(scope="module")
def carousel(tmp_path_factory):
    yield from start(tmp_path_factory.mktemp("review"), RUNS)


@pytest.fixture
def own(tmp_path):
    """For a test that changes the inventory or the limits."""
    yield from start(tmp_path, RUNS)


def production(carousel, name, command=None, others=()):
    """An intermediate campaign, and the step NAME-merge, with a task for each dataset."""
    carousel("limit", "--drives", 0)
    parent(carousel, name, command, intermediate=True, discard_unread=True)
    step(carousel, f"{name}-merge", name, **BY_DATASET)
    for other, its_command in others:
        step(carousel, other, name, its_command, keys={"retries": 0}, **BY_DATASET)
    carousel("limit", "--lift")
    carousel("wait", f"{name}-merge")


def task_of(carousel, name, dataset):
    return next(task for task, its in merged(carousel, name).items() if its[0][0] == dataset)


def test_a_redo_that_does_not_fit_withdraws_nothing(own):
    own("inventory", "add", listing(own, [ingest(own, "wide", bytes(100_000))]))
    own("submit", own.campaign("reco", MERGE, {"datasets": ["wide"]}), "--wait")
    own("limit", "--buffer", "50kB")
    assert "buffer" in refused(own, "reco", "--name", "fix", "--revision", 1, "--", "echo")
    assert own.client.campaign("reco").revision == 1


def test_the_last_trace_of_a_retired_file_is_given_up_only_if_it_is_bad(own):
    production(own, "reco")
    removed(own, "reco")
    before, task = merged(own, "reco-merge"), task_of(own, "reco-merge", "b")
    own("inventory", "retire", "/b/b2", "--yes")
    step(own, "skim", "reco", files="*.txt")
    own("wait", "skim", status=HELD)
    for words in (("skim", "--missing-inputs"), ("reco-merge", "--task", task)):
        said = refused(own, *words, "--name", "again")
        assert "1 output of reco-merge" in said and "/b/b2 has been retired" in said
    assert merged(own, "reco-merge") == before
    said = own("redo", "reco", "--name", "fix", "--revision", 1, "--yes")
    assert "1 output of reco-merge will not be made again: /b/b2 has been retired" in said


def test_the_sound_outputs_of_a_cancelled_step_are_not_superseded(carousel):
    production(carousel, "two", others=[("half", ONLY_TASK_0)])
    carousel("wait", "half", status=HELD)
    carousel("cancel", "half", "--yes")
    removed(carousel, "two")
    before, redo = merged(carousel, "half"), ("two-merge", "--name", "two-again", "--revision", 1)
    assert "half was cancelled" in refused(carousel, *redo)
    assert "only in place" in refused(carousel, "half", "--name", "half-fix", "--revision", 1)
    assert merged(carousel, "half") == before != {}
    carousel("outputs", "half", "--delete", "--yes")
    assert "1 output of half will not be made again" in carousel("redo", *redo, "--yes")
    carousel("wait", "two-merge")


def test_an_input_is_not_made_again_by_the_command_that_a_fix_replaced(carousel):
    production(carousel, "old", reco("bad"))
    removed(carousel, "old")
    carousel("redo", "old", "--name", "old-fix", "--task", 7, "--yes", "--", *reco("good"))
    carousel("wait", "old-merge")
    removed(carousel, "old")
    before, task = merged(carousel, "old-merge"), task_of(carousel, "old-merge", "b")
    assert before[task] == ["b0 good", "b1 good", "b2 good"]
    both = ("old-merge", "--name", "old-both", "--revision", 1)
    assert "both old-fix and old" in refused(carousel, *both)
    again = ("redo", "old-merge", "--name", "old-again", "--task", task)
    assert ") good" in carousel(*again, "--dry-run")
    carousel(*again, "--yes")
    carousel("wait", "old-merge")
    assert merged(carousel, "old-merge") == before
    removed(carousel, "old")
    carousel("amend", "old", "--", *reco("best"))
    carousel("redo", *both, "--yes")
    carousel("wait", "old-merge")
    assert {line.split()[1] for line in lines(merged(carousel, "old-merge"))} == {"best"}


def test_a_name_of_a_steps_redo_stands_for_its_tasks_and_its_command(carousel):
    parent(carousel, "named")
    step(carousel, "twice", "named", **BY_DATASET)
    carousel("wait", "twice")
    redo = ("twice", "--name", "twice-fix")
    carousel("redo", *redo, "--task", 0, "--yes")
    carousel("wait", "twice")
    for other in (("--task", 1), ("--missing-inputs",), ("--task", 0, "--", "echo")):
        assert "used otherwise" in refused(carousel, *redo, *other)
    assert not carousel.json("redo", *redo, "--task", 0, "--yes")["changed"]


def test_a_command_for_one_task_of_a_step_does_not_reach_its_others(carousel):
    parent(carousel, "spill")
    step(carousel, "spilt", "spill", ONLY_TASK_0, keys={"retries": 0}, **BY_DATASET)
    carousel("wait", "spilt", status=HELD)
    redo = ("spilt", "--name", "special", "--task", 0, "--", *MERGE)
    assert "would run this one too" in refused(carousel, *redo)
    carousel("abandon", "spilt", "--yes")
    assert "next revision of spilt" in carousel("redo", "--yes", *redo)


def test_outdated_outputs_are_found_in_redos_and_through_steps(own):
    parent(own, "reco")
    step(own, "merge", "reco", **BY_DATASET)
    own("wait", "merge")
    own("redo", "reco", "--name", "fix", "--task", 7, "--yes")
    own("wait", "merge")
    own("inventory", "retire", "/b/b1", "/b/b2", "--yes")
    task, files = task_of(own, "merge", "b"), ["/b/b1", "/b/b2"]
    assert own.json("inventory", "outdated") == {
        "reco": [{"task": "6", "file": files[0]}, {"task": "7", "file": files[1]}],
        "merge": [{"task": task, "file": file} for file in files],
    }


def test_an_open_campaign_takes_refused_files_in_once_they_fit(own):
    own("submit", own.campaign("open", MERGE, {"datasets": ["*"], "open": True}))
    eventually(lambda: own.client.campaign("open").committed == 8)
    own("limit", "--buffer", "50kB")
    wide = listing(own, [ingest(own, "wide", bytes(100_000))])
    assert "cannot take in" in own("inventory", "add", wide)
    own("limit", "--lift")
    eventually(lambda: own.client.campaign("open").committed == 9)
    own("close", "open")


def test_copying_a_shared_file_again_does_not_cost_the_last_trace_of_a_retired_file(own):
    parent(own, "reco", intermediate=True, discard_unread=True)
    step(own, "merge", "reco", shared=["/a/a0"], **BY_DATASET)
    own("wait", "merge")
    removed(own, "reco")
    own("outputs", "merge.shared", "--delete", "--yes")
    own("inventory", "retire", "/b/b2", "--yes")
    before = merged(own, "merge")
    own("redo", "merge.shared", "--name", "again", "--task", 0, "--yes")
    own("wait", "again", "merge")
    assert own.client.campaign("merge").redone == 0 and merged(own, "merge") == before
    said = refused(own, "merge.shared", "--name", "once-more", "--task", 0)
    assert "1 output of merge" in said and "/b/b2 has been retired" in said


def test_a_redo_of_a_shared_file_remakes_the_step_s_removed_inputs(own):
    parent(own, "reco", intermediate=True, discard_unread=True)
    step(own, "merge", "reco", shared=["/a/a0"], **BY_DATASET)
    own("wait", "merge")
    removed(own, "reco")
    redo = "redo", "merge.shared", "--name", "again", "--task", 0
    assert "8 outputs of reco" in own(*redo, "--dry-run")
    assert "merge.inputs-1 is accepted, with 8 tasks" in own(*redo, "--yes")
    own("wait", "merge")
    assert own.client.campaign("merge").redone == 2
    assert "inputs" not in own(*redo, "--yes")


def test_superseded_outputs_do_not_count_as_delivered(carousel):
    place = {"url": str(carousel.folder / "counted"), "path": "{attempt}/{file}"}
    parent(carousel, "count", destination=place)
    step(carousel, "counts", "count", keys={"destination": place}, **BY_DATASET)
    for number, which in enumerate([("--task", 0), ("--revision", 1)]):
        carousel("wait", "count", "counts")
        carousel("redo", "count", "--name", f"count-{number}", *which, "--yes")
        carousel("wait", "count", "counts")
        for name in "count", f"count-{number}", "counts":
            row = carousel.client.campaign(name)
            assert row.delivered == row.committed > 0


DIES_BEFORE_THE_FOLLOW_UP = """
import os
from carousel.coordinator import superseding
superseding._follow_up = lambda *_: os._exit(1)
"""
PAUSES_BEFORE_THE_FOLLOW_UP = """
from carousel.coordinator import superseding
superseding.LOOK_EVERY_S = 1e6
"""


def test_the_next_leader_remakes_those_inputs_if_the_caller_has_gone_too(own, monkeypatch):
    parent(own, "reco", intermediate=True, discard_unread=True)
    step(own, "merge", "reco", shared=["/a/a0"], **BY_DATASET)
    own("wait", "merge")
    removed(own, "reco")
    (own.folder / "sitecustomize.py").write_text(DIES_BEFORE_THE_FOLLOW_UP)
    own.local.stop("c1")
    with monkeypatch.context() as patch:
        patch.setenv("PYTHONPATH", str(own.folder), prepend=os.pathsep)
        own.local.start("c1")
    own.local.wait_ready()
    with Client(own.site, patience_s=0) as hasty, pytest.raises(Unavailable):
        hasty.command(Redo(campaign="merge.shared", name="again", tasks=["0"]))
    own.local.kill("c1")
    (own.folder / "sitecustomize.py").write_text(PAUSES_BEFORE_THE_FOLLOW_UP)
    with monkeypatch.context() as patch:
        patch.setenv("PYTHONPATH", str(own.folder), prepend=os.pathsep)
        own.local.start("c1")
    eventually(lambda: own.client.campaign("merge").unreadable == 2)
    assert (row := own.client.campaign("merge")).redone == 2 and row.ending is None
    own.local.kill("c1")
    own.local.start("c1")
    own.local.wait_ready()
    own("wait", "merge")
    assert own.client.campaign("merge").committed == 2
