"""The campaign that copies a step's shared files is part of that step."""

import os

import pytest

from tests.support.live_inventory import listing
from tests.support.live_steps import MERGE, NAMES, RUNS, lines, merged, parent, start, step
from tests.support.live_suppliers import BAD_INPUT, FORBIDDEN, HELD, ingest
from tests.support.sites import eventually


@pytest.fixture(scope="module")
def carousel(tmp_path_factory):
    for shell in start(tmp_path_factory.mktemp("suppliers"), RUNS):
        for name in ("alice", "bob"):
            shell("token", "create", name, "--role", "owner", "--to", name)
        parent(shell, "reco")
        shell("wait", "reco")
        yield shell


def sharing(carousel, name, of="reco", shared="/b/b1", **options):
    return step(carousel, name, of, files="*.txt", files_per_task=8, shared=[shared], **options)


def waiting_for_tape(carousel, name, *amendments):
    carousel("limit", "--drives", 0)
    try:
        sharing(carousel, name)
        for words in amendments:
            carousel(*words)
    finally:
        carousel("limit", "--lift")


def names(carousel):
    return {row.name for row in carousel.client.status().campaigns}


def test_a_step_whose_shared_file_is_refused_leaves_no_trace(carousel):
    carousel("inventory", "add", listing(carousel, [ingest(carousel, "big", bytes(2_000_000))]))
    assert "whole buffer" in sharing(carousel, "large", shared="/big/file", status=BAD_INPUT)
    assert not {"large", "large.shared"} & names(carousel)
    assert "large.shared stages" in sharing(carousel, "large")
    assert "submitted before" in sharing(carousel, "large")
    carousel("wait", "large")


def test_a_kept_log_is_not_taken_for_the_shared_file(carousel):
    waiting_for_tape(carousel, "logged", ("amend", "logged.shared", "--keep-logs"))
    carousel("wait", "logged")
    assert [its[-1] for its in merged(carousel, "logged").values()] == ["b1", "b1"]


def test_a_copy_that_leaves_no_file_holds_the_step_until_it_is_redone(carousel, tmp_path):
    (tmp_path / "cp").write_text("#!/bin/sh\n")
    (tmp_path / "cp").chmod(0o755)
    path = f"PATH={tmp_path}:{os.environ['PATH']}"
    waiting_for_tape(carousel, "empty", ("amend", "empty.shared", "--env", path))
    assert "redo empty.shared" in carousel("wait", "empty", "--timeout", "60s", status=HELD)
    carousel("amend", "empty.shared", "--unset-env", "PATH")
    carousel("redo", "empty.shared", "--name", "refill", "--task", 0, "--yes")
    carousel("wait", "empty")
    assert [its[-1] for its in merged(carousel, "empty").values()] == ["b1", "b1"]


@pytest.mark.parametrize(
    "line",
    [
        "amend fixed.shared -- true",
        "amend fixed.shared --destination somewhere --drop",
        "amend fixed.shared --intermediate",
        "redo fixed.shared --name other --task 0 --yes -- true",
    ],
)
def test_a_supplier_only_copies(carousel, line):
    sharing(carousel, "fixed")
    carousel("wait", "fixed")
    before = carousel.json("decisions")
    assert "only copies" in carousel(*line.split(), status=BAD_INPUT)
    assert carousel.json("decisions") == before


def test_no_step_reads_a_supplier(carousel):
    sharing(carousel, "read")
    assert "only copies" in step(carousel, "check", "read.shared", status=BAD_INPUT)


def test_a_supplier_is_cancelled_with_its_step(carousel):
    waiting_for_tape(carousel, "unwanted", ("cancel", "unwanted", "--yes"))
    assert carousel.client.campaign("unwanted.shared").state == "cancelled"


def test_a_redo_copies_deleted_shared_files_again_and_runs_only_its_own_tasks(carousel):
    sharing(carousel, "tidied")
    carousel("wait", "tidied")
    before = merged(carousel, "tidied")
    for name in ("untidy", "once-more"):
        carousel("outputs", "tidied.shared", "--delete", "--yes")
        assert "copies shared files" in carousel(
            "redo", "tidied", "--name", name, "--task", 0, "--yes"
        )
        carousel("wait", "tidied", "--timeout", "60s")
    assert carousel.client.campaign("tidied").redone == 2
    assert merged(carousel, "tidied") == before


def test_making_a_deleted_copy_again_supersedes_nothing_of_its_step(carousel):
    sharing(carousel, "spared")
    carousel("wait", "spared")
    carousel("outputs", "spared.shared", "--delete", "--yes")
    carousel("redo", "spared.shared", "--name", "refilled", "--task", 0, "--yes")
    carousel("wait", "refilled", "spared")
    assert carousel.client.campaign("spared").redone == 0


def test_the_advice_for_a_copy_that_was_given_up_works(carousel):
    waiting_for_tape(carousel, "dropped", ("abandon", "dropped.shared", 0, "--yes"))
    carousel("wait", "dropped", status=HELD)
    carousel(*carousel.client.campaign("dropped").why.commands[0].split()[1:])
    carousel("wait", "dropped")
    waiting_for_tape(carousel, "orphan", ("cancel", "orphan.shared", "--yes"))
    carousel("wait", "orphan", status=HELD)
    assert carousel.client.campaign("orphan").why.commands == ["carousel cancel orphan"]


def test_a_supplier_belongs_to_whoever_owns_its_step(carousel):
    file = carousel.campaign("given", MERGE, {"outputs_of": "reco", "shared": ["/b/b1"]})
    carousel("submit", file, "--wait", "-c", "alice")
    carousel("assign", "given", "bob")
    redo = ("redo", "given.shared", "--name", "taken", "--task", 0, "--dry-run", "-c")
    carousel(*redo, "alice", status=FORBIDDEN)
    carousel(*redo, "bob")
    assert "assign that" in carousel("assign", "given.shared", "alice", status=BAD_INPUT)


def test_a_suppliers_redo_makes_nothing_of_another_owner_again(carousel):
    step(carousel, "skim", "reco", files="*.txt")
    file = carousel.campaign("study", MERGE, {"outputs_of": "skim", "shared": ["/b/b1"]})
    carousel("submit", file, "--wait", "-c", "bob")
    carousel("outputs", "skim", "--delete", "--yes")
    redo = ("redo", "study.shared", "--name", "sly", "--task", 0, "--yes", "-c", "bob")
    assert "skim belongs to" in carousel(*redo, status=FORBIDDEN)
    assert carousel.client.campaign("skim").redone == 0


def test_no_task_goes_on_with_the_old_content_of_a_shared_file(carousel, tmp_path):
    client, gate = carousel.client, tmp_path / "gate"
    old, new = ingest(carousel, "old", b"old"), ingest(carousel, "new", b"newer")
    carousel("inventory", "add", listing(carousel, [old]))
    script = f'[ $CAROUSEL_TASK = 0 ] || until [ -e {gate} ]; do sleep 0.05; done; cat "$@"'
    sharing(carousel, "cal", shared="/old/file", command=["sh", "-c", script, "sh", *MERGE[1:]])
    step(carousel, "after", "cal")
    eventually(lambda: client.campaign("after").committed and client.campaign("cal").running)
    fixed = listing(carousel, [old | {key: new[key] for key in ("size", "adler32")}])
    carousel("inventory", "correct", fixed, "--yes")
    gate.touch()
    carousel("wait", "cal", "--timeout", "60s", status=HELD)
    assert client.campaign("cal").committed == 1
    for name in ("cal", "after"):
        assert client.outdated(name).to_pylist() == [{"task": "0", "file": "/old/file"}]

    carousel("inventory", "correct", listing(carousel, [old]), "--yes")
    carousel("redo", "cal.shared", "--name", "recopied", "--task", 0, "--yes")
    carousel("wait", "after")
    assert lines(merged(carousel, "cal")) == [*(f"{name} good" for name in NAMES), "old", "old"]
    assert not len(client.outdated("after"))
