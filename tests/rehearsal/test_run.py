"""Whole rehearsals on real processes, with and without planted bugs."""

import json
import os
import subprocess
import sys
from copy import copy as shallow_copy
from dataclasses import replace
from itertools import count
from pathlib import Path

import polars as pl
import pytest

from carousel.client import Client
from carousel.common import eventlog
from carousel.errors import BadInput
from carousel.rehearsal.options import Fault, Options
from carousel.rehearsal.play import Play
from carousel.rehearsal.run import rehearse
from carousel.rehearsal.script import Origin
from tests.support.rehearsals import TIME_SCALE, judge, with_east, write_scenario

EVENTS = """
[[event]]
kind = "pool_down"
pool = "partner"
from_s = 1_500
to_s = 2_500
[[event]]
kind = "pool_slow"
pool = "grid"
factor = 2
from_s = 0
to_s = 1_000
[[event]]
kind = "campaign_broken"
campaign = "reco"
from_s = 3_000
to_s = 3_200
[[event]]
kind = "drives_down"
count = 2
from_s = 2_000
to_s = 3_000
"""
PAUSED_LEADER = ["30:pause:leader:7"]
# c3 is down while the others commit. Then c2 returns empty beside it, and the current c1 is late.
OLD_MAJORITY = ["20:kill:c3:1000", "60:kill:c1:7", "60:wipe:c2:1", "60:undo:c3:1"]
OLD_DISK = ["5:kill:c2:0", *(fault.replace("wipe", "rollback") for fault in OLD_MAJORITY)]


@pytest.fixture(autouse=True)
def _one_blas_thread(monkeypatch):
    """On a large machine, starting NumPy's threads costs each node over a second of CPU."""
    monkeypatch.setenv("OPENBLAS_NUM_THREADS", "1")


@pytest.fixture
def play(tmp_path, monkeypatch):
    def run(faults=(), bug=None, **options):
        if bug:
            monkeypatch.setenv(
                "PYTHONPATH", str(Path(__file__).parent / "planted"), prepend=os.pathsep
            )
            monkeypatch.setenv("PLANTED_BUG", bug)
        scenario, trace = write_scenario(tmp_path / "scenario"), tmp_path / "trace"
        chosen = Options(
            time_scale=TIME_SCALE,
            trace=trace,
            faults=tuple(map(Fault.parse, faults)),
            keep=tmp_path / "kept",
            worker_processes=2,
            **options,
        )
        return rehearse(scenario, chosen, lambda _: None), judge(scenario, trace)

    return run


def test_several_libraries_are_played_with_a_service_and_the_leader_killed(tmp_path):
    scenario, trace = with_east(write_scenario(tmp_path / "scenario")), tmp_path / "trace"
    faults = tuple(map(Fault.parse, ["50:kill:east:3", "50:kill:leader:1"]))
    options = Options(time_scale=TIME_SCALE, trace=trace, faults=faults, worker_processes=2)
    assert rehearse(scenario, options, lambda _: None).violations == {}
    assert judge(scenario, trace)["violations"] == {}
    assert set(pl.read_parquet(trace / "reads.parquet")["drive"]) == set(range(6))


def test_the_command_plays_every_kind_of_event(tmp_path):
    scenario, trace = write_scenario(tmp_path / "scenario", EVENTS), tmp_path / "trace"
    (temporary := tmp_path / "temporary").mkdir()
    words = ["rehearse", scenario, "--time-scale", str(TIME_SCALE), "--trace", trace, "--json"]
    done = subprocess.run(
        [sys.executable, "-m", "carousel", *words, "--coordinators", "1"],
        capture_output=True,
        env=os.environ | {"TMPDIR": str(temporary)},
    )
    assert done.returncode == 0, done.stdout + done.stderr
    summary = json.loads(done.stdout)
    assert summary["tasks"] == summary["outputs_read_back"] == 749
    assert 0 < summary["disk_peak_share"] <= 1
    assert judge(scenario, trace)["violations"] == {}
    attempts = pl.read_parquet(trace / "attempts.parquet")
    assert len(attempts.filter(campaign="reco", task="3", outcome="failed")) >= 2
    assert not list(temporary.iterdir())


@pytest.mark.parametrize(
    "faults",
    [
        PAUSED_LEADER,
        OLD_MAJORITY,
        OLD_DISK,
        ["20:wipe:s1:1", "30:kill:farm0:1", "40:kill:tape:0", "60:wipe:leader:1"],
    ],
    ids=["paused leader", "old majority", "old disk", "each kind of node"],
)
def test_faults_break_no_promise(play, faults):
    summary, verdict = play(faults)
    assert summary.violations == verdict["violations"] == {}
    assert sum(summary.faults.values()) == len(faults)
    assert summary.elections


@pytest.mark.parametrize(
    "faults",
    [
        pytest.param(["20:kill:s1:0", "90:rollback:s1:0"], id="late"),
        pytest.param(["20:kill:s1:0", "20:rollback:s1:0"], id="due before the node has deleted"),
        pytest.param(["0:kill:s1:0", "90:rollback:s1:0"], id="killed before it has a file"),
    ],
)
def test_a_rollback_brings_back_deleted_files_that_no_task_can_read(play, faults):
    summary, verdict = play(faults, coordinators=1)
    assert summary.violations == verdict["violations"] == {}
    assert summary.files_resurrected


def add_returns(journal: Path, trace: Path) -> int:
    """A trace has no row for a copy that returns. Give each such stay a read that takes no time.

    A mirror has no rows of its own either, so each stay borrows those of its file's first read.
    """
    reads, removals = (pl.read_parquet(trace / f"{name}.parquet") for name in ("reads", "removals"))
    events = (it for node in ("s1", "s2", "s3") for it in eventlog.read(journal, f"storage-{node}"))
    file_of = {fields[0]: fields[1] for kind, _, *fields in events if kind == "begin"}
    first_read = {file_of.get(copy): copy for copy in reversed(removals["copy"].to_list())}
    origin = json.loads((journal.parent / "origin.json").read_text())["wall"]
    left, back, stays = set(), {}, []
    for kind, at, *fields in eventlog.read(journal, "storage-s1"):
        if kind == "found" and fields[0] in left:
            back.setdefault(fields[0], at)
        elif kind == "removed" and fields[0] in back:
            stays.append((fields[0], back.pop(fields[0]), at, fields[3]))
        elif kind == "removed":
            left.add(fields[0])
    for number, (copy, *times, reason) in enumerate(stays):
        read, removal = (rows.filter(copy=first_read[file_of[copy]]) for rows in (reads, removals))
        came_s, went_s = ((at - origin) * TIME_SCALE for at in times)
        new = pl.lit(-(10**6) - number, pl.Int64)
        reads.extend(read.with_columns(copy=new, start_s=came_s, end_s=came_s))
        removals.extend(removal.with_columns(copy=new, at_s=went_s, reason=pl.lit(reason)))
    reads.write_parquet(trace / "reads.parquet")
    removals.write_parquet(trace / "removals.parquet")
    return len(stays)


def test_a_storage_node_may_return_with_files_that_were_deleted(play, tmp_path):
    summary, verdict = play(["10:kill:s1:0", "60:resurrect:s1:0"], coordinators=1)
    assert summary.violations == {}
    assert not list((tmp_path / "kept").glob("cluster/data/s1/buffer/*"))
    absent = "task committed without its input on disk"
    assert verdict["violations"].keys() <= {absent}
    assert add_returns(tmp_path / "kept" / "journal", tmp_path / "trace")
    assert absent not in judge(tmp_path / "scenario", tmp_path / "trace")["violations"]


def test_a_delete_too_early_for_any_clock_to_show_is_caught(play):
    summary, _ = play(bug="early_delete", coordinators=1)
    assert list(summary.violations) == ["delete before the commits that allow it"]


def test_a_leader_without_fencing_is_caught(play):
    summary, _ = play(PAUSED_LEADER, "no_fencing", patience_s=20)
    assert "acknowledged commit missing from the catalog" in summary.violations


def test_a_start_without_the_gate_is_caught(play):
    summary, _ = play(OLD_MAJORITY, "no_gate", patience_s=20)
    assert "acknowledged commit missing from the catalog" in summary.violations


def test_a_wrong_output_is_caught(play):
    summary, _ = play(bug="wrong_bytes", coordinators=1)
    assert summary.violations["wrong output"] == "2 times, such as reco task 7"


@pytest.mark.parametrize("fault", ["50:kill", "50:melt:s1:1", "50:kill:s9:1", "50:wipe:tape:1"])
def test_a_bad_fault_is_refused(play, fault):
    with pytest.raises(BadInput, match="fault"):
        play([fault])


@pytest.mark.parametrize("fault", ["30:kill:tape:1000", "30:drive-dies:tape:1000"])
def test_a_fault_that_is_still_in_force_is_not_called_stuck(play, monkeypatch, fault):
    follow, looks = Play._follow, count()

    def look(_):
        if next(looks) == 100:
            raise TimeoutError

    def with_no_patience_at_first(self, faults, show):
        faults.step(self.status, 30)
        hasty = shallow_copy(self)
        hasty._scenario = replace(self._scenario, campaigns=[])
        hasty._options = replace(self._options, patience_s=0)
        hasty.origin = Origin.after(0, 1e12)  # so that no task's length is waited for
        with pytest.raises(TimeoutError):
            follow(hasty, faults, look)
        faults.heal()
        follow(self, faults, show)

    monkeypatch.setattr(Play, "_follow", with_no_patience_at_first)
    assert not play([fault], coordinators=1)[0].violations


def test_a_deadline_is_played_at_the_rehearsals_pace(tmp_path, monkeypatch):
    run, found = Play.run, []

    def note_the_deadline(self, *arguments):
        run(self, *arguments)
        with Client(self._stage.site) as client:
            found.append((client.campaign("pairs").deadline or 0) - self.origin.wall)

    monkeypatch.setattr(Play, "run", note_the_deadline)
    scenario = write_scenario(tmp_path / "scenario", "deadline_s = 9_000\n", files=20)
    options = Options(time_scale=TIME_SCALE, trace=tmp_path / "trace", coordinators=1)
    rehearse(scenario, options, lambda _: None)
    assert found == [pytest.approx(9_000 / TIME_SCALE)]
