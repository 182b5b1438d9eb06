"""The scheduler and `plan` under a site's mount rules, and on serpentine tape."""

import dataclasses

import msgspec
import numpy as np
import polars as pl
import pytest

from carousel.config import LibraryConfig
from carousel.core.scheduler import Scheduler
from carousel.protocol.travel import visit_s
from carousel.sim import scenario, world
from carousel.tape.simulator.machine import timing_of
from tests.support.clusters import Shell
from tests.support.workloads import workload


def simulated(folder, **library):
    plain = scenario.load(folder)
    site = dataclasses.replace(plain, library=msgspec.structs.replace(plain.library, **library))
    return world.simulate(site, Scheduler).summary


def simulated_s(folder, **library):
    return simulated(folder, **library).end_s


@pytest.mark.parametrize("name", ["helix", "sparse"])
def test_ctas_rules_cost_no_more_than_the_first_wait(tmp_path, name):
    files, cartridges = (3_000, 60) if name == "helix" else (40_000, 400)
    folder = workload(tmp_path, name, cap_tb=400, files=files, cartridges=cartridges)
    free_s = simulated_s(folder, drives=8)
    ruled_s = simulated_s(folder, drives=8, mount_age_s=3_600, others_mount_s=1_800)
    assert ruled_s < 1.02 * free_s + 3_600 + 1_800


def test_plan_and_the_simulator_agree_that_sparse_reads_of_serpentine_tape_are_slow(tmp_path):
    folder = workload(tmp_path, "sparse", cap_tb=400, files=44_000, cartridges=20)
    files = pl.read_parquet(folder / "inventory.parquet")
    files.write_csv(tmp_path / "tape.csv")
    picked = files["file"].filter(np.random.default_rng(1).random(len(files)) < 0.1)
    (tmp_path / "picked.txt").write_text("\n".join(picked))
    for name in ("pick", "check", "skim"):
        tasks = pl.DataFrame({"task": range(len(picked)), "file": picked, "seconds": 300.0})
        tasks.write_parquet(folder / f"{name}.parquet")
    shell = Shell(tmp_path)
    toml = shell.campaign("pick", ["true"], {"list": "picked.txt"}, estimate="300 s")
    plan = ("plan", toml, "--inventory", "tape.csv", "--drives", 2)
    linear_s = shell.json(*plan)["finish_s"]
    planned_s = shell.json(*plan, "--serpentine", 112, "6.7TB")["finish_s"]
    played_s = simulated_s(folder, drives=2, wraps=112, cartridge_bytes=6_700 * 10**9)
    assert planned_s == pytest.approx(played_s, rel=0.03)
    assert planned_s / linear_s == pytest.approx(1.75, rel=0.15)  # by position it would be 3
    assert shell.json(*plan, "--drive", "LTO-7")["finish_s"] == pytest.approx(played_s, rel=0.1)
    assert "multiple of 4" in shell(*plan, "--serpentine", 7, "6TB", status=2)


def test_a_site_that_reorders_gets_whole_visits(tmp_path):
    folder = workload(tmp_path, "sparse", cap_tb=400, files=26_000, cartridges=12)
    keys = {"drives": 2, "wraps": 112, "cartridge_bytes": 6_700 * 10**9}
    ours, its = (simulated(folder, **keys, reorders=it).drive_time for it in (False, True))
    assert its.locating_s < 1.02 * ours.locating_s


def test_a_sparse_sweep_of_tasks_with_two_inputs_is_reordered_too(tmp_path):
    folder = workload(tmp_path, "sparse", cap_tb=400, files=8_800, cartridges=4)
    files = pl.read_parquet(folder / "inventory.parquet")
    picked = files.filter(np.random.default_rng(1).random(len(files)) < 0.1)
    inputs = [name for file in picked["file"] for name in (file, files["file"][0])]
    tasks = pl.DataFrame({"task": np.arange(len(inputs)) // 2, "file": inputs, "seconds": 60.0})
    for name in ("pick", "check", "skim"):
        tasks.write_parquet(folder / f"{name}.parquet")
    keys = {"wraps": 112, "cartridge_bytes": 6_700 * 10**9}
    timing, visits = timing_of(LibraryConfig(**keys)), picked.sort("position").group_by("cartridge")
    by_position_s = sum(visit_s(timing, its["position"], its["size"]) for _, its in visits)
    assert simulated_s(folder, drives=1, **keys) < 0.7 * by_position_s


def test_under_a_mount_rule_a_request_gets_a_drive_as_soon_as_it_is_old_enough(tmp_path):
    folder = workload(tmp_path, "helix", cap_tb=40, files=3_000, cartridges=12)
    files = pl.read_parquet(folder / "inventory.parquet").unique("cartridge", keep="last")
    tasks = files.sort("cartridge").select(task="cartridge", file="file", seconds=60.0)
    tasks.write_parquet(folder / "ask.parquet")
    ask = '[[campaign]]\nname = "ask"\ntasks = "ask.parquet"\nstart_s = 7200\ngroup = "users"\n'
    (spec := folder / "scenario.toml").write_text(f"{spec.read_text()}\n{ask}")
    summary = simulated(folder, drives=4, mount_age_s=3_600, others_mount_s=1_800)
    assert summary.campaigns[-1].end_s - 7_200 < 2.5 * 3_600
