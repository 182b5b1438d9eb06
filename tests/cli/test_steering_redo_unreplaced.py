"""Outputs that a redo has superseded, and then could not make again."""

import pytest

from tests.support.live_step_redos import BAD_INPUT, INCOMPLETE, removed, saved
from tests.support.live_steps import parent, reco, start, step
from tests.support.sites import eventually


@pytest.fixture
def carousel(tmp_path):
    yield from start(tmp_path, {"a": 3})


def losing_a_file(carousel, *redo):
    carousel("limit", "--drives", 0)
    carousel("redo", *redo)
    carousel("inventory", "retire", "/a/a1", "--yes")
    carousel("limit", "--lift")


def test_the_last_output_of_a_lost_file_can_be_fetched(carousel):
    parent(carousel, "reco", reco("first"))
    carousel("wait", "reco")
    carousel("redo", "reco", "--name", "two", "--revision", 1, "--yes", "--", *reco("second"))
    carousel("wait", "reco")
    assert saved(carousel, "reco", "line.txt", "none") == []
    losing_a_file(carousel, "reco", "--name", "three", "--revision", 2, "--yes")
    carousel("wait", "reco", status=INCOMPLETE)
    assert "--unreplaced" in carousel("outputs", "reco")
    said = carousel("outputs", "reco", "--fetch", "valid", "--delete", "--yes")
    assert "7 outputs of reco" in said and "1 superseded with no successor" in said
    assert saved(carousel, "reco", "line.txt", "last") == ["a1 second\n"]
    assert saved(carousel, "reco", "line.txt", "last") == ["a1 second\n"]
    refusal = carousel(
        "outputs", "reco", "--fetch", "x", "--unreplaced", "--delete", status=BAD_INPUT
    )
    assert "not with --delete" in refusal


def test_a_sound_intermediate_stays_until_it_has_been_made_again(carousel):
    carousel("limit", "--drives", 0)
    parent(carousel, "reco", intermediate=True, discard_unread=True)
    step(carousel, "skim", "reco", files="*.txt")
    step(carousel, "merge", "reco", keys={"intermediate": True}, files="*.txt", files_per_task=3)
    carousel("limit", "--lift")
    carousel("wait", "skim", "merge")
    removed(carousel, "reco", 3)
    losing_a_file(carousel, "skim", "--name", "again", "--task", 0, "--yes")
    carousel("wait", "merge", status=INCOMPLETE)
    assert "--unreplaced" in carousel("outputs", "merge")
    assert saved(carousel, "merge", "merged", "merges") == ["a0 good\na1 good\na2 good\n"]
    assert saved(carousel, "skim", "merged", "skims") == ["a1 good\n"]


def test_such_an_intermediate_goes_once_it_has_been_made_again(carousel):
    def kept():
        return carousel.client.delete_outputs("merge", superseded=True, dry_run=True).tasks

    parent(carousel, "reco")
    step(carousel, "merge", "reco", keys={"intermediate": True}, files="*.txt", files_per_task=3)
    carousel("wait", "merge")
    carousel("pause", "merge")
    carousel("redo", "merge", "--name", "again", "--task", 0, "--yes")
    assert kept() == 1
    carousel("resume", "merge")
    eventually(lambda: not kept())
