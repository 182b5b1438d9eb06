"""A correction of a file's dataset reaches only later campaigns, and mixes no result."""

import csv

import pytest

from tests.support.live_inventory import listing
from tests.support.live_steps import start, step

JOIN = ["cat", "{inputs}", ">", "joined"]
LABELLED = [*JOIN[:-1], "{dataset}"]


@pytest.fixture(scope="module")
def carousel(tmp_path_factory):
    yield from start(tmp_path_factory.mktemp("corrected"), {})


def ingest(carousel, name, count):
    """Add a dataset whose files hold their numbers, and return its rows of the inventory."""
    (carousel.folder / name).mkdir()
    for n in range(count):
        (carousel.folder / name / str(n)).write_text(str(n))
    with open(carousel.folder / carousel.json("library", "ingest", name)["inventory"]) as file:
        rows = list(csv.DictReader(file))
    carousel("inventory", "add", listing(carousel, rows))
    return rows


def move(carousel, rows, dataset):
    rows = [row | {"dataset": dataset} for row in rows]
    carousel("inventory", "correct", listing(carousel, rows), "--yes")


def head(carousel, name, **inputs):
    carousel("submit", carousel.campaign(name, JOIN, inputs))


def results(carousel, name):
    carousel("wait", name)
    carousel("outputs", name, "--fetch", f"{name}.out")
    paths = carousel.folder.glob(f"{name}.out/*/*")
    return sorted((path.name, "".join(sorted(path.read_text()))) for path in paths)


@pytest.mark.parametrize("rule", [{}, {"with_raw": True}])
def test_only_a_later_step_goes_by_the_correction(carousel, rule):
    name, twice = f"run{len(rule)}", 1 + len(rule)
    rows = ingest(carousel, name, 3)
    head(carousel, name, datasets=name)
    step(carousel, f"{name}-sum", name, LABELLED, group_by="dataset", **rule)
    carousel("wait", f"{name}-sum")
    move(carousel, rows[:1], "noise")
    carousel("redo", f"{name}-sum", "--revision", 1, "--name", f"{name}-again", "--yes")
    assert results(carousel, f"{name}-sum") == [(name, "".join(sorted("012" * twice)))]
    assert "same content" in carousel("submit", f"{name}-sum.toml")
    step(carousel, f"{name}-new", name, LABELLED, group_by="dataset", **rule)
    later = [("noise", "0" * twice), (name, "1" * twice + "2" * twice)]
    assert results(carousel, f"{name}-new") == later
    assert "has since split" in step(carousel, "no", f"{name}-sum", LABELLED, status=2)
    step(carousel, f"{name}-plot", f"{name}-new", LABELLED)


def test_a_later_step_is_refused_only_if_the_correction_splits_a_task(carousel):
    rows = ingest(carousel, "twos", 4)
    head(carousel, "twos", datasets="twos", files_per_task=2)
    move(carousel, rows[:2], "dark")
    step(carousel, "twos-sum", "twos", LABELLED, group_by="dataset")
    assert results(carousel, "twos-sum") == [("dark", "01"), ("twos", "23")]
    move(carousel, rows[3:], "dark")
    assert "both 'twos' and 'dark'" in step(carousel, "no", "twos", status=2, group_by="dataset")


def test_an_open_campaign_takes_each_file_in_under_its_dataset_of_that_time(carousel):
    first, stray = ingest(carousel, "night1", 2), ingest(carousel, "stray", 3)
    head(carousel, "nights", datasets="night*", open=True)
    step(carousel, "nightly", "nights", LABELLED, group_by="dataset")
    move(carousel, [first[0], stray[2]], "night2")
    ingest(carousel, "night3", 1)
    carousel("close", "nights")
    assert results(carousel, "nightly") == [("night1", "01"), ("night2", "2"), ("night3", "0")]
