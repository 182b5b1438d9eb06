"""Counters, CPU time and peak memory, from a live cluster's tasks to its books."""

import csv
import json
from decimal import Decimal

import pytest

from carousel.client import Client
from carousel.errors import BadInput
from tests.support.clusters import Shell, write_files

ALL, FILES, MB = {"datasets": ["raw"]}, 4, 2**20
RECO = """
echo "events $((2 ** 62 * FACTOR / 4))" > "$CAROUSEL_COUNTERS"
echo "weight 0.1" >> "$CAROUSEL_COUNTERS"
[ -e $FOLDER/tried-{task} ] || { touch $FOLDER/tried-{task}; [ {task} != 1 ]; }
echo $FACTOR > {output}/factor
"""
MERGE = 'sed "s/^/factors /" {inputs} > "$CAROUSEL_COUNTERS"; cat {inputs} > {output}/all'
WORK = """
import os, sys, time
def run(task=None, hold_s=0):
    heavy = task is None or task.name == "1"
    held, until = b"x" * (heavy * 150 * 2**20), time.process_time() + 0.5 * heavy
    while time.process_time() < until:
        pass
    time.sleep(hold_s)
    if task:
        task.count(calls=1)
        (task.output / "x").write_text("x")
if __name__ == "__main__":
    run(hold_s=3)
    with open(os.environ["CAROUSEL_COUNTERS"], "a") as counters:
        print(sys.argv[1], int(1000 * time.process_time()), file=counters)
"""


@pytest.fixture(scope="module")
def carousel(tmp_path_factory):
    shell = Shell(tmp_path_factory.mktemp("counters"))
    write_files(shell.folder / "raw", FILES, 100)
    (shell.folder / "work.py").write_text(WORK)
    shell.init("--coordinators", 1, "--slots", 1, "--cap", "1MB", "--time-scale", 2_000)
    with shell.cluster() as shell.local, Client(shell.site) as shell.client:
        shell("inventory", "add", shell.json("library", "ingest", "raw")["inventory"])
        yield shell


def run(carousel, name, command, inputs=ALL, **keys):
    carousel.client.submit(carousel.folder / carousel.campaign(name, command, inputs, **keys))
    carousel.client.wait([name])
    return carousel.client.manifest(name).to_pylist()


def test_sums_are_exact_through_a_retry_a_redo_a_step_a_delete_and_a_restart(carousel):
    client, env = carousel.client, {"FACTOR": "1", "FOLDER": str(carousel.folder)}
    rows = run(carousel, "reco", ["{script}", RECO], env=env)
    run(carousel, "merge", ["{script}", MERGE], {"outputs_of": "reco", "files_per_task": 2})
    assert client.campaign("reco").failures == 1
    assert json.loads(rows[1]["counters"]) == {"events": 2**60, "weight": 0.1}
    assert client.counters("reco").sums == {"events": 2**62, "weight": Decimal("0.4")}
    assert client.counters("merge").sums == {"factors": FILES}
    carousel("amend", "reco", "--env", "FACTOR=0")
    carousel("drain", rows[0]["worker"])
    carousel("redo", "reco", "--task", "2", "--name", "again", "--yes")
    assert client.counters("reco").counted == {"events": 3, "weight": 3}
    assert client.counters("merge").sums == {"factors": 2}
    carousel("drain", rows[0]["worker"], "--undo")
    client.wait(["reco", "merge"])
    client.delete_outputs("reco")
    carousel("backup", "backup")
    carousel.local.stop("c1")
    carousel.local.start("c1")
    assert client.counters("reco").sums == {"events": 3 * 2**60, "weight": Decimal("0.4")}
    assert client.counters("again").sums == {"events": 0, "weight": Decimal("0.1")}
    assert carousel("counters", "merge").split()[3:] == ["factors", "3", "2", "of", "2"]
    carousel("outputs", "reco", "--manifest", "reco.csv")
    listed = csv.DictReader((carousel.folder / "reco.csv").read_text().splitlines())
    assert sum(json.loads(row["counters"])["events"] for row in listed) == 3 * 2**60


def test_a_missing_number_fails_the_attempt(carousel):
    script = 'echo "events $(true)" > "$CAROUSEL_COUNTERS"; date > {output}/x'
    (row,) = run(carousel, "bad", ["{script}", script], {"files": "*0.dat"}, retries=0)
    assert row["state"] == "held" and "events has ''" in carousel("failures", "bad")
    assert "No output of bad has counters" in carousel("counters", "bad")


def test_each_call_of_a_function_has_its_own_cpu_time_and_peak(carousel):
    rows = run(carousel, "calls", ["{function}", "work:run"], send="work.py")
    heavy = [row["task"] == "1" for row in rows]
    assert [row["cpu_seconds"] >= 0.5 for row in rows] == heavy
    assert [row["peak_memory_bytes"] > 150 * MB for row in rows] == heavy
    assert carousel.client.counters("calls").sums == {"calls": FILES}


def test_a_sample_and_usage_count_all_of_a_commands_processes(carousel):
    script = "python3 {sent}/work.py a_ms | python3 {sent}/work.py b_ms; "
    script += 'echo n 5 | tee -a "$CAROUSEL_COUNTERS"'
    file = carousel.campaign("two", ["{script}", script + " > {output}/x"], ALL, send="work.py")
    sample = carousel.json("submit", file, "--sample", 1)
    own_s = (sample["counters"].pop("a_ms") + sample["counters"].pop("b_ms")) / 1000
    assert sample["counters"] == {"n": 5} and 1 <= own_s <= sample["cpu_seconds"][0] < own_s + 1
    assert 300 * MB < sample["peak_memory_bytes"][0] < 350 * MB
    total = carousel.client.usage().groups[0].total
    assert total.cpu_s >= 1 and 0 <= total.peak_memory_bytes - sample["peak_memory_bytes"][0] < MB
    assert "PEAK MEMORY" in carousel("usage")


def test_an_attempt_that_breaks_a_requirement_fails(carousel):
    script = 'printf "read 5\nkept {task}\n" > "$CAROUSEL_COUNTERS"; date > {output}/x'
    rows = run(carousel, "lossy", ["{script}", script], retries=0, require="kept + 4 >= read")
    assert [row["state"] for row in rows] == ["held"] + ["committed"] * 3
    assert "is false, with kept = 0, read = 5" in carousel("failures", "lossy")
    assert "neither a counter" in carousel("amend", "lossy", "--require", "a / 2 > 0", status=2)
    assert "revision 2" in carousel("amend", "lossy", "--require", "kept < read")
    carousel("retry", "lossy")
    carousel("wait", "lossy")


def test_a_lease_that_lacks_a_required_counter_does_not_commit(carousel):
    client, inputs = carousel.client, {"files": "*0.dat"}
    client.submit({"name": "lent", "external": True, "require": "n > 0", "inputs": inputs})
    with client.leases("lent") as leases:
        with pytest.raises(BadInput, match="no counter named n"):
            leases.take()[0].commit()
        assert leases.take()[0].commit(counters={"n": 1})
