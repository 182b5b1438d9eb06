"""`carousel simulate`, judged by the referee."""

import json
from collections import Counter

import polars as pl
import pytest

from bench import shapes, workloads
from bench.referee import Referee
from carousel.sim import scenario, world
from carousel.sim.library import TapeService
from carousel.sim.policies import POLICIES
from tests.support.clusters import Shell
from tests.support.rehearsals import write_scenario
from tests.support.workloads import workload

TABLES = ("mounts", "reads", "attempts", "removals", "active")


def play(folder, trace, policy="carousel", **options):
    run = world.simulate(scenario.load(folder), POLICIES[policy], trace, **options)
    return run.summary, Referee(folder, trace).verdict()


def tables(trace):
    return [pl.read_parquet(trace / f"{name}.parquet").rows() for name in TABLES]


@pytest.mark.parametrize("name", workloads.WORKLOADS)
def test_each_workload_passes_the_referee_in_miniature(tmp_path, name):
    summary, verdict = play(workload(tmp_path / "s", name), tmp_path / "t")
    assert (summary.outcome, verdict["violations"]) == ("finished", {})
    assert summary.totals.mounts == verdict["mounts"]
    assert summary.end_s / world.DAY_S == pytest.approx(verdict["days"], abs=0.005)
    peak_share = summary.totals.peak_buffer_bytes / summary.cap_bytes
    assert peak_share == pytest.approx(verdict["buffer_peak_share"], abs=0.01)


@pytest.mark.parametrize("name", ["pairs", "stormy"])
def test_other_sites_pass_the_referee(tmp_path, name):
    shapes.write(name, tmp_path / "s", files=3_000, cartridges=30)
    summary, verdict = play(tmp_path / "s", tmp_path / "t")
    assert (summary.outcome, verdict["violations"]) == ("finished", {})


@pytest.mark.parametrize("files_per_task", [2, 7])
def test_tasks_of_neighbours_cost_few_more_mounts_in_a_small_buffer(tmp_path, files_per_task):
    """Twelve cartridges, and a buffer of two. Only a task on two of them may need another mount."""
    folder = write_scenario(tmp_path / "s")
    text = (folder / "scenario.toml").read_text().partition('[[campaign]]\nname = "pairs"')[0]
    (folder / "scenario.toml").write_text(text.replace("2_000_000_000_000", "1_000_000_000_000"))
    tasks = pl.read_parquet(folder / "reco.parquet")
    tasks.select(pl.col("task") // files_per_task, "file", seconds=5.0).write_parquet(
        folder / "reco.parquet"
    )
    summary, verdict = play(folder, tmp_path / "t", tick_s=2)
    assert (summary.outcome, verdict["violations"]) == ("finished", {})
    assert summary.totals.mounts <= 12 + 11 * (50 % files_per_task > 0)


def test_a_run_repeats_exactly_in_another_process(tmp_path):
    workload(tmp_path / "s", "stalled")
    for trace in ("a", "b"):
        Shell(tmp_path)("simulate", "s", "--trace", trace, "--seed", 5)
    assert tables(tmp_path / "a") == tables(tmp_path / "b")


def test_the_core_gets_no_notice_of_the_future(tmp_path):
    """Until they show, a later campaign, an outage and a task's payload change nothing."""
    surprise_s = 2_000
    later = f"""
        [[campaign]]
        name = "late"
        tasks = "pairs.parquet"
        start_s = {surprise_s}
        [[event]]
        kind = "drives_down"
        count = 3
        from_s = {surprise_s}
        to_s = 9_000
    """
    plain, other = write_scenario(tmp_path / "a"), write_scenario(tmp_path / "b", later)
    play(plain, tmp_path / "ta", tick_s=5)
    attempts = pl.read_parquet(tmp_path / "ta/attempts.parquet").filter(campaign="reco")
    begun = attempts.filter(pl.col("start_s") < surprise_s)["task"].cast(pl.Int64).to_list()
    slower = pl.when(pl.col("task").is_in(begun)).then("seconds").otherwise(900)
    pl.read_parquet(other / "reco.parquet").with_columns(slower).write_parquet(
        other / "reco.parquet"
    )
    play(other, tmp_path / "tb", tick_s=5)

    def early(trace):
        reads = pl.read_parquet(trace / "reads.parquet").filter(pl.col("end_s") < surprise_s)
        return reads.rows()

    assert len(early(tmp_path / "ta")) > 100
    assert early(tmp_path / "ta") == early(tmp_path / "tb")
    assert tables(tmp_path / "ta") != tables(tmp_path / "tb")


def test_a_long_wait_for_tape_is_not_timed_out_and_ordered_again(tmp_path, monkeypatch):
    folder, ordered, receive = write_scenario(tmp_path / "s"), Counter(), TapeService.receive
    toml = folder / "scenario.toml"
    text = toml.read_text().replace("mount_s = 90", "mount_s = 200_000")
    toml.write_text(text.replace("start_s = 500", "start_s = 0"))

    def count(service, message, now):
        ordered.update(read.file for read in getattr(message, "reads", ()))
        receive(service, message, now)

    monkeypatch.setattr(TapeService, "receive", count)
    summary, verdict = play(folder, tmp_path / "t")
    assert (summary.outcome, verdict["violations"]) == ("finished", {})
    assert ordered == Counter(range(600))


def test_the_baselines_thrash_or_gridlock_where_the_carousel_does_not(tmp_path):
    folder = workload(tmp_path / "s", "joined", cap_tb=15)
    runs = {policy: play(folder, tmp_path / policy, policy) for policy in POLICIES}
    ours, verdict = runs["carousel"]
    assert (ours.outcome, verdict["violations"]) == ("finished", {})
    for policy in ("on-demand", "window"):
        summary, verdict = runs[policy]
        assert list(verdict["violations"]) == ["file removed while a task still needed it"]
        assert summary.totals.reads > 1.2 * ours.totals.reads
        assert summary.totals.mounts > ours.totals.mounts
    stuck, verdict = runs["window-keep"]
    assert stuck.outcome == "stuck"
    assert "file removed while a task still needed it" not in verdict["violations"]
    assert verdict["buffer_peak_share"] > 0.9


def test_the_command_prints_a_summary_and_draws_a_report(tmp_path):
    write_scenario(tmp_path / "s")
    answer = Shell(tmp_path).json("simulate", "s", "--trace", "t", "--report", "run.html")
    assert [(c["name"], c["committed"]) for c in answer["campaigns"]] == [
        ("reco", 600),
        ("pairs", 149),
    ]
    assert sum(answer["drive_time"].values()) == pytest.approx(4 * answer["end_s"], rel=0.02)
    assert json.loads((tmp_path / "t/run.json").read_text()) == {"time_scale": None}
    assert "pairs" in (tmp_path / "run.html").read_text()


def test_a_campaign_that_cannot_fit_is_reported_and_the_rest_finish(tmp_path):
    folder = write_scenario(tmp_path / "s")
    rows = {"task": "all", "file": [f"/raw/{n}" for n in range(300)], "seconds": 1.0}
    pl.DataFrame(rows).write_parquet(folder / "pairs.parquet")
    text = Shell(tmp_path)("simulate", "s", status=1)
    assert "600 of 600 tasks: done" in text
    assert "0 of 1 task:" in text and "Refused" in text and "Finished" not in text
    assert "3 TB" in text


def play_with_failures(tmp_path, failures):
    folder = write_scenario(tmp_path / "s", files=100)
    rows = pl.read_parquet(folder / "reco.parquet")
    fails = pl.col("task").replace_strict(failures, default=0)
    rows.with_columns(fails=fails).write_parquet(folder / "reco.parquet")
    return play(folder, tmp_path / "t")[0]


@pytest.mark.parametrize(
    ("failures", "retried", "committed"),
    [(3, 0, 100), (5, 1, 100), (12, 3, 100), (999, world.MAX_OWNER_RETRIES, 99)],
)
def test_the_owner_retries_a_held_task_after_every_four_failures(
    tmp_path, failures, retried, committed
):
    summary = play_with_failures(tmp_path, {8: failures})
    assert (summary.retried_by_owner, summary.campaigns[0].committed) == (retried, committed)


def test_the_owner_retries_held_tasks_but_not_for_ever(tmp_path):
    summary = play_with_failures(tmp_path, {7: 999, 8: 12})
    assert (summary.outcome, summary.campaigns[0].committed) == ("stuck", 99)
    # Not 3 exactly: a retry of one task forgives the other's failures that are still in doubt.
    assert 1 <= summary.retried_by_owner - world.MAX_OWNER_RETRIES <= 3
    assert "held" in summary.campaigns[0].problem


@pytest.mark.parametrize("days", [3, 9])
def test_a_week_of_failures_is_not_stuck_if_a_retry_will_succeed(tmp_path, monkeypatch, days):
    monkeypatch.setattr(world, "CHORES_EVERY", 1)
    folder = write_scenario(tmp_path / "s", files=10)
    rows, fails = pl.read_parquet(folder / "reco.parquet"), (pl.col("task") == 0) * 4
    rows = rows.with_columns(fails=fails, seconds=days * 86_400.0, straggle=1.0)
    rows.write_parquet(folder / "reco.parquet")
    assert play(folder, tmp_path / "t")[0].outcome == "finished"
