"""A redo's `--replace-superseded`, in a step whose tasks an earlier redo has dissolved."""

import pytest

from tests.cli.test_steps import start, step


@pytest.fixture
def carousel(tmp_path):
    yield from start(tmp_path, {"a": 1})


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
