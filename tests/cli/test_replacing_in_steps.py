"""`replace_superseded`, in steps whose tasks a redo dissolves."""

import pytest

from tests.cli.test_redo_review import refused, removed
from tests.cli.test_steps import parent, start, step


@pytest.fixture
def carousel(tmp_path):
    yield from start(tmp_path, {"a": 1})


@pytest.fixture
def delivered(tmp_path):
    """`merge` has delivered and dropped one output, made of two intermediates that are gone."""
    for carousel in start(tmp_path, {"a": 2}):
        place = {"url": str(tmp_path / "to"), "drop": True, "replace_superseded": True}
        carousel("limit", "--drives", 0)
        parent(carousel, "reco", intermediate=True, discard_unread=True, retries=0)
        step(
            carousel, "merge", "reco", keys={"destination": place}, files="*.txt", files_per_task=2
        )
        carousel("limit", "--lift")
        carousel("wait", "merge")
        removed(carousel, "reco", 2)
        yield carousel


def writes(word, *names):
    return ["sh", "-c", "; ".join(f'echo {word} > "$0"/{name}' for name in names), "{output}"]


def test_it_takes_the_files_that_it_supersedes_and_not_those_kept_before(carousel):
    carousel("submit", carousel.campaign("reco", writes("one", "east"), {"datasets": "*"}))
    step(carousel, "skim", "reco", keys={"destination": {"url": str(carousel.folder / "to")}})
    carousel("wait", "skim")
    for revision, word, *flag in ((1, "two"), (2, "three", "--replace-superseded")):
        redo = ("redo", "reco", "--name", word, "--revision", revision, "--yes", *flag)
        carousel(*redo, "--", *writes(word, "east", "west"))
        carousel("wait", "reco", "skim")
    there = [path.read_text() for path in sorted(carousel.folder.glob("to/skim/*/merged"))]
    assert there == ["one\n", "three\n", "three\n"]


def test_a_redo_is_refused_if_a_part_could_replace_the_last_whole_copy(delivered):
    delivered("inventory", "retire", "/a/a1", "--yes")
    redo = ("merge", "--name", "again", "--task", 0)
    assert "amend merge --no-replace-superseded" in refused(delivered, *redo)
    delivered("amend", "merge", "--no-replace-superseded")
    assert "only copies" in refused(delivered, *redo, "--replace-superseded")
    delivered("redo", *redo, "--yes")


@pytest.mark.xfail(strict=True, reason="journal/bug-redo-overwrites-last-sound-copy.md")
def test_a_part_does_not_replace_a_whole_whose_input_is_given_up_later(delivered):
    delivered("limit", "--drives", 0)
    delivered("redo", "merge", "--name", "again", "--task", 0, "--yes")
    delivered("abandon", "again", 1, "--yes")
    delivered("limit", "--lift")
    delivered("wait", "merge", status=7)
    assert (delivered.folder / "to/merge/0/merged").exists()
