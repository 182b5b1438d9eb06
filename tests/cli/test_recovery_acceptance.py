"""The manual's steps after a restore, with every cure that it prints, lose and spoil nothing."""

import shlex

import pytest

from tests.support.clusters import Shell, write_files
from tests.support.exports import standing, tree

FILES, RAW = 4, {"datasets": ["raw"]}


@pytest.fixture
def carousel(tmp_path):
    shell = Shell(tmp_path)
    write_files(tmp_path / "raw", FILES, 100)
    shell.init("--time-scale", 5_000, "--coordinators", 1)
    with shell.cluster() as shell.local:
        shell("inventory", "add", shell.json("library", "ingest", "raw")["inventory"])
        yield shell


def restore_and_try_the_cures(carousel: Shell) -> str:
    """Neither `resume` nor the alarm's own command ends the hold unasked. Return the question."""
    carousel.local.stop("c1")
    assert "`carousel accept`" in carousel("restore", "b.tar", "--yes")
    carousel.local.start()
    carousel.local.wait_ready()
    carousel("wait", "reco", status=3)
    (alarm,) = (it for it in carousel.json("status")["alarm_details"] if it["subject"] == "reco")
    assert "`amend`" in carousel.json("explain", alarm["kind"])["cure"]
    carousel("resume", "reco", status=2)
    question = carousel(*shlex.split(*alarm["commands"])[1:], status=2)
    carousel("wait", "reco", status=3)
    return question


@pytest.mark.parametrize("with_redo", [True, False], ids=["and a redo", "alone"])
def test_a_forgotten_decision_to_keep_outputs(carousel, with_redo):
    go = carousel.folder / "go"
    carousel("submit", carousel.campaign("reco", ["cp", "{input}", "{output}"], RAW), "--wait")
    gated = ["sh", "-c", f"until [ -e {go} ]; do sleep 0.1; done; cp $0 $1", "{input}", "{output}"]
    carousel("submit", carousel.campaign("merge", gated, {"outputs_of": "reco"}))
    carousel("amend", "reco", "--intermediate", "--yes")
    carousel("backup", "b.tar")

    def decide() -> None:
        carousel("amend", "reco", "--no-intermediate")
        if with_redo:
            carousel("redo", "reco", "--task", 0, "--name", "fix", "--yes")

    decide()
    go.touch()
    carousel("wait", "merge")
    assert f"the {FILES} outputs that it has will be removed" in restore_and_try_the_cures(carousel)
    decide()
    assert "removed" not in carousel("accept", "--all", "--yes")
    carousel("wait", "reco", "merge")
    carousel("outputs", "reco", "--fetch", "got")
    assert len(tree(carousel.folder / "got")) == FILES


def test_a_forgotten_mended_release(carousel):
    bad, there = ["echo", "bad", ">", "out"], {"url": "results"}
    carousel("submit", carousel.campaign("reco", bad, RAW, destination=there), "--wait")
    carousel("backup", "b.tar")

    def mend() -> None:
        carousel("amend", "reco", "--script", "echo good > {output}/out")
        carousel("redo", "reco", "--revision", 1, "--name", "fix", "--yes")

    mend()
    carousel("wait", "reco")
    assert "though a redo was forgotten" in restore_and_try_the_cures(carousel)
    mend()
    carousel("accept", "reco", "--yes")
    carousel("wait", "reco")
    assert list(standing(carousel.folder / "results").values()) == [b"good\n"] * FILES


def test_accepting_all_names_a_campaign_whose_manifests_cannot_be_read(carousel):
    there = {"url": "results"}
    carousel(
        "submit",
        carousel.campaign("reco", ["echo", "1", ">", "o"], RAW, destination=there),
        "--wait",
    )
    carousel("submit", carousel.campaign("later", ["sleep", "1000"], RAW))
    carousel("backup", "b.tar")
    carousel("redo", "reco", "--task", 0, "--name", "fix", "--yes")
    carousel.local.stop("c1")
    (carousel.folder / "results").rename(carousel.folder / "unmounted")
    carousel("restore", "b.tar", "--yes")
    carousel.local.start()
    carousel.local.wait_ready()
    assert "manifests of reco" in carousel("accept", "--all", "--yes", status=2)
    assert carousel.json("status", "later")["state"] != "held"


def test_the_restore_names_a_trials_forgotten_amendment(carousel):
    carousel("submit", carousel.campaign("reco", ["echo", "bad", ">", "out"], RAW), "--first", 2)
    carousel("backup", "b.tar")
    carousel("amend", "reco", "--script", "echo good > {output}/out")
    carousel("trial", "reco")
    carousel.local.stop("c1")
    assert "amend reco again" in " ".join(carousel("restore", "b.tar", "--dry-run").split())
