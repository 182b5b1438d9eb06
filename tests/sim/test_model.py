"""The model's scheduler (bench/model) finishes hostile sites, and the referee judges evictions."""

import importlib

import polars as pl
import pytest

from tests.support.source_tree import ROOT
from tests.support.tiny_sites import HOUR, write_site

CHOICE = 'keep_for = "started"\n'
SERPENTINE = "wraps = 8\ncartridge_bytes = 200_000_000_000\nfile_s = 0.5\n"
RULES = "mount_bytes = 20_000_000_000\nmount_age_s = 600\nothers_mount_s = 300\n"


@pytest.fixture(autouse=True)
def bench_on_path(monkeypatch):
    monkeypatch.syspath_prepend(ROOT / "bench")
    monkeypatch.syspath_prepend(ROOT / "bench" / "model")


def check_that_the_line_fits(site):
    """Lets all open tasks end, and then runs the line one task at a time, from the tasks alone."""
    line = [task for task in site.line if not task.open]
    last = {file: task for task in line for file in task.inputs}
    on_disk = {file for file in last if site.state[file]}
    assert site.pinned == sum(site.size[file] for file in on_disk)
    for task in line:
        on_disk.update(task.inputs)
        assert sum(site.size[file] for file in on_disk) <= site.cap
        on_disk.difference_update(file for file in task.inputs if last[file] is task)


def play(folder, seed, choosing, tape=""):
    write_site(folder, seed, choosing)
    spec = folder / "scenario.toml"
    spec.write_text(spec.read_text().replace("[library]\n", f"[library]\n{tape}"))
    site = importlib.import_module("scheduler.site").Scheduler(folder)
    for tick in range(144):
        site.at(tick * HOUR / 6, check_that_the_line_fits, site)
    site.run(200 * HOUR)
    site.save(folder / "trace")
    assert site.unfinished == 0


def violations(folder):
    return (
        importlib.import_module("referee").Referee(folder, folder / "trace").verdict()["violations"]
    )


@pytest.mark.parametrize("choosing", [0, 0.7, 1])
@pytest.mark.parametrize("seed", range(6))
def test_a_hostile_site_is_finished_with_no_violation(tmp_path, seed, choosing):
    play(tmp_path, seed, choosing)
    assert violations(tmp_path) == {}


@pytest.mark.parametrize("tape", [SERPENTINE, RULES, SERPENTINE + RULES])
@pytest.mark.parametrize("seed", range(6, 9))
def test_a_hostile_site_is_finished_on_serpentine_tape_and_under_mount_rules(tmp_path, seed, tape):
    play(tmp_path, seed, 0.7, tape)
    assert violations(tmp_path) == {}


def test_the_referee_allows_evictions_only_where_they_were_chosen(tmp_path):
    play(tmp_path, 0, choosing=1)
    spec = tmp_path / "scenario.toml"
    unchosen = spec.read_text().replace(CHOICE, "")
    spec.write_text(unchosen)
    assert list(violations(tmp_path)) == ["file evicted without leave"]
    spec.write_text(unchosen.replace("[buffer]\n", f"[buffer]\n{CHOICE}"))
    assert violations(tmp_path) == {}


def test_the_referee_refuses_evictions_that_the_choice_does_not_cover(tmp_path):
    play(tmp_path, 0, choosing=1)
    path = tmp_path / "trace" / "removals.parquet"
    early = {"reason": pl.lit("evicted"), "at_s": pl.col("at_s") - 10}
    pl.read_parquet(path).with_columns(**early).write_parquet(path)
    found = violations(tmp_path)
    assert "file evicted under a running attempt" in found
    assert "file evicted that was not read for others" in found
