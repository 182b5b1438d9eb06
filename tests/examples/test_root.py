"""The commands of examples/root, as they stand there, with a real Slurm and a real Apptainer."""

import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
import uproot

from carousel.net import ports
from tests.support.batch_systems import installed, slurm
from tests.support.bench import needs_namespaces
from tests.support.images import make_image
from tests.support.rucio_server import SCOPE, rucio_server

EXAMPLE = Path(__file__).parents[2] / "examples/root"


def commands_of(page):
    blocks = re.findall(r"```sh\n(.*?)```", (EXAMPLE / page).read_text(), re.DOTALL)
    return "".join(blocks).replace("--port 0", f"--port {ports.claim_block().start}")


def test_a_trial_catches_lost_events_and_rucio_gets_all_of_them(tmp_path):
    work = shutil.copytree(EXAMPLE, tmp_path / "work")
    with rucio_server(work / "results") as rucio:
        done = subprocess.run(
            ["bash", "-ec", f"trap 'carousel down' EXIT\n{commands_of('trial.md')}"],
            cwd=work,
            env=os.environ | {"PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}"},
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
        )
        assert done.returncode == 0, done.stdout + done.stderr
        runs = [rucio.get_metadata(SCOPE, f"muons.run{run}") for run in (1001, 1002, 1003)]
    count = int(re.search(r"(\d+) events were recorded", done.stdout)[1])
    assert "`events_out == events_in` is false" in done.stdout and "has failed" in done.stdout
    assert [(it["length"], it["is_open"]) for it in runs] == [(1, False)] * 3
    assert sum(it["events"] for it in runs) == count
    events = uproot.concatenate(dict.fromkeys(work.glob("results/run*/*"), "Events"), library="np")
    assert np.array_equal(np.sort(events["id"]), np.arange(count))


@needs_namespaces
def test_events_in_equal_events_out_and_each_file_is_read_once(tmp_path, monkeypatch):
    installed("apptainer")
    script = commands_of("README.md")
    work, programs = shutil.copytree(EXAMPLE, tmp_path / "work"), Path(sys.executable).parent
    env = {"PATH": f"{programs}:{os.environ['PATH']}", "IMAGE": make_image(tmp_path / "image", "")}
    # The image borrows this Python.
    env["APPTAINER_BIND"] = ",".join({sys.prefix, sys.base_prefix, "/lib"})
    env["APPTAINERENV_PREPEND_PATH"] = str(programs)
    with slurm(tmp_path / "slurm", monkeypatch, cores=4):
        done = subprocess.run(
            ["bash", "-ec", f"trap 'kill $(jobs -p) || true; carousel down' EXIT\n{script}"],
            cwd=work,
            env=os.environ | env,
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
        )
    assert done.returncode == 0, done.stdout + done.stderr
    count = int(re.search(r"(\d+) events were recorded", done.stdout)[1])
    assert f"{count} events went in, and {count} came out" in done.stdout
    assert re.search(rf"events_in +{count:,} +24 of 24", done.stdout)
    assert "24 files took 24 reads" in done.stdout
    paths = sorted(work.glob("results/run*/*.root"))
    assert [path.parent.name for path in paths] == ["run1001", "run1002", "run1003"]
    events = uproot.concatenate(dict.fromkeys(paths, "Events"), library="np")
    assert np.array_equal(np.sort(events["id"]), np.arange(count))
    assert (events["mass"].mean(), events["mass"].std()) == pytest.approx((91.19, 2), abs=0.05)
