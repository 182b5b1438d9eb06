"""What the books, the destination and the questions say when work is not as it was planned."""

import csv

import pytest

from tests.support.exports import standing
from tests.support.live_growth import add, observe
from tests.support.live_inventory import COPY
from tests.support.live_steps import NAMES, RUNS, parent, start, step, writing
from tests.support.sites import eventually


@pytest.fixture(scope="module")
def carousel(tmp_path_factory):
    yield from start(tmp_path_factory.mktemp("books"), RUNS)


def test_the_files_of_dissolved_tasks_no_longer_stand(carousel):
    def delivered(name):
        its = (
            data for path, data in standing(carousel.folder / "out").items() if f"{name}/" in path
        )
        return sorted(line for data in its for line in data.decode().splitlines())

    keys = {"destination": {"url": str(carousel.folder / "out")}}
    parent(carousel, "reco", writing("bad", "result", "stray"))
    step(carousel, "skim", "reco", keys=keys)
    step(carousel, "merge", "skim", files_per_task=100, keys=keys)
    carousel("wait", "skim", "merge")
    mended = writing("good", "result")
    carousel("redo", "reco", "--revision", 1, "--name", "fix", "--yes", "--", *mended)
    carousel("wait", "skim", "merge", "--timeout", "60s")
    assert delivered("skim") == delivered("merge") == [f"{name} good" for name in NAMES]
    rows = carousel.client.manifest("skim")
    assert rows["state"].to_pylist() == ["committed"] * len(NAMES)
    assert "dissolved" in carousel("story", "skim", 0)
    assert "--remainder" in carousel("inventory", "list", "--campaign", "skim", status=2)


def test_a_superseded_file_with_no_successor_no_longer_stands(carousel):
    def redo(name, file):
        options = ("--task", 0, "--name", name, "--yes")
        carousel("redo", "named", *options, "--", *writing("new", file))

    out = carousel.folder / "out"
    parent(carousel, "named", writing("old", "a.root"))
    step(carousel, "picks", "named", files="*.root", keys={"destination": {"url": str(out)}})
    carousel("wait", "picks")
    redo("renamed", "a.root.gz")
    assert "finds no file any more in 1 output" in carousel("wait", "picks", status=7)
    texts = sorted(data.decode() for path, data in standing(out).items() if "picks" in path)
    assert texts == [f"{name} old\n" for name in NAMES[1:]]
    redo("mended", "a.root")
    carousel("wait", "picks")
    texts = sorted(data.decode() for path, data in standing(out).items() if "picks" in path)
    assert texts == ["a0 new\n", *(f"{name} old\n" for name in NAMES[1:])]


def test_amend_asks_before_it_has_outputs_removed(carousel):
    parent(carousel, "kept")
    carousel("amend", "kept", "--intermediate")
    carousel("amend", "kept", "--no-intermediate")
    step(carousel, "check", "kept")
    carousel("wait", "check")
    said = carousel("amend", "kept", "--intermediate", status=2)
    assert "8 intermediate outputs of kept are removed" in said and "--yes" in said
    assert not carousel.client.books("kept").deleted
    carousel("amend", "kept", "--intermediate", "--yes")
    eventually(lambda: carousel.client.books("kept").deleted == len(NAMES))


def test_a_bare_wait_answers_for_a_step_and_not_for_its_supplier(carousel):
    picky = ["sh", "-c", 'grep -v a0 "$1"', "sh", "{input}", ">", "line.txt"]
    parent(carousel, "picky", picky, retries=0)
    carousel("wait", "picky", status=3)
    carousel("abandon", "picky", "--yes")
    step(carousel, "rest", "picky", shared=["/a/a1"])
    carousel("wait", "rest", "rest.shared", status=7)
    assert "rest is done" in carousel("wait", status=7)


def test_tasks_that_wait_to_be_let_in_are_in_the_manifest_and_the_remainder(carousel):
    def left(name):
        carousel("outputs", name, "--remainder", "left.csv")
        with open(carousel.folder / "left.csv") as file:
            return sorted(row["file"] for row in csv.DictReader(file))

    add(carousel, observe(carousel, "night1", frames=1))
    carousel("submit", carousel.campaign("nights", COPY, {"datasets": ["night*"], "open": True}))
    step(carousel, "stack", "nights")
    eventually(lambda: carousel.client.campaign("stack").committed == 2)
    carousel("suspend", "nights", "--yes")
    add(carousel, observe(carousel, "night2", frames=1))
    states = carousel.client.manifest("nights")["state"].to_pylist()
    assert states == ["committed"] * 2 + ["open"] * 2
    carousel("cancel", "nights", "--yes")
    for name in ("nights", "stack"):
        carousel("wait", name, status=7)
        assert left(name) == ["/night2/calib", "/night2/frame0"]


def test_a_campaign_whose_destination_fails_has_no_forecast_and_points_to_it(carousel):
    (carousel.folder / "blocked").write_text("a file, where a folder should be")
    slow = ["sh", "-c", 'grep -q a0 "$1" && sleep 600; cat "$1"', "sh", "{input}", ">", "line"]
    destination = {"url": str(carousel.folder / "blocked/out")}
    parent(carousel, "stuck", slow, destination=destination, estimate="600 s")
    eventually(lambda: carousel.client.campaign("stuck").why.limit == "delivery")
    row = carousel.client.campaign("stuck")
    assert (row.state, row.forecast_at) == ("running", None) and "blocked/out" in row.why.message
    carousel("amend", "stuck", "--no-destination")
    carousel("cancel", "stuck", "--yes")
