"""`carousel pilots` with a real Slurm."""

import re

import pytest

from carousel.client import Client
from carousel.site.local import CAROUSEL
from tests.support.batch_systems import daemon, output_of, slurm, until
from tests.support.clusters import Shell, write_files

PILOTS = ["pilots", "--bundle", "pilot", "--max", 3, "--every", "0.2s", "--idle-timeout", "3s"]


@pytest.fixture(scope="module")
def carousel(tmp_path_factory):
    shell = Shell(tmp_path_factory.mktemp("pilots"))
    with pytest.MonkeyPatch.context() as patch, slurm(shell.folder / "slurm", patch, cores=4):
        write_files(shell.folder / "raw", 12, 100)
        shell.init("--coordinators", 1, "--slots", 0, "--pool", "grid", "--time-scale", 2_000)
        shell("bundle", "worker", "--to", "pilot")
        with shell.cluster(), Client(shell.site) as shell.client:
            listing = shell.json("library", "ingest", "raw")["inventory"]
            shell.client.add_inventory(shell.folder / listing)
            yield shell


def factory(carousel, log, *words):
    return daemon(log, *CAROUSEL, *PILOTS, *words, cwd=carousel.folder)


def jobs():
    return sorted(output_of("squeue", "--noheader", "--array", "--format=%T").split())


def test_pilots_come_with_the_work_outlive_their_factory_and_go_with_the_work(
    carousel, tmp_path, monkeypatch
):
    script = f"until [ -e {tmp_path}/go ]; do sleep 0.1; done; echo $SLURM_JOB_ID > {{output}}/job"
    script += '; [ -z "$CUDA_VISIBLE_DEVICES" ]'
    carousel("submit", carousel.campaign("reco", ["{script}", script], {"datasets": ["raw"]}))
    log, words = tmp_path / "log", ["--", "--cpus-per-task=2", "--mem-per-cpu=1G", "--time=30"]
    monkeypatch.setenv("CUDA_VISIBLE_DEVICES", "0")
    with factory(carousel, log, *words) as first:
        until(lambda: carousel.client.campaign("reco").running == 4)
        ours = r"--cores 2 --memory 2048MiB --deadline 17\d\ds"
        pids = re.findall(r"(?m)^\d+", output_of("scontrol", "listpids"))
        assert re.search(ours, output_of("ps", "-ww", "-o", "args", "-p", ",".join(pids)))
        assert "is in use by another process" in carousel(*PILOTS, status=2)
        first.kill()
    with factory(carousel, again := tmp_path / "again", *words):
        until(lambda: "keeping up to" in again.read_text())
        assert jobs() == ["PENDING", "RUNNING", "RUNNING"]
        (tmp_path / "go").touch()
        carousel("wait", "reco")
        until(lambda: not jobs())
    assert "submitted" not in again.read_text() and "died" not in again.read_text()
    carousel.client.fetch("reco", tmp_path / "out")
    assert len({path.read_text() for path in tmp_path.glob("out/*/job")}) == 2


def test_pilots_come_despite_a_limit_a_suspension_and_an_empty_environment(
    carousel, tmp_path, monkeypatch
):
    script = f"until [ -e {tmp_path}/go ]; do sleep 0.1; done; echo done > {{output}}/x"
    carousel("submit", carousel.campaign("strict", ["{script}", script], {"datasets": ["raw"]}))
    monkeypatch.setenv("SBATCH_EXPORT", "NONE")
    with factory(carousel, log := tmp_path / "log", "--slots", 1, "--", "--cpus-per-task=1"):
        until(lambda: carousel.client.campaign("strict").running == 3)
        assert "asking for fewer than 3 pilots" in log.read_text()
        job = output_of("squeue", "--noheader", "--array", "--format=%i").split()[0]
        output_of("scontrol", "suspend", job)
        until(lambda: "keeps 1 pilot waiting: SUSPENDED" in log.read_text())
        output_of("scontrol", "resume", job)
        (tmp_path / "go").touch()
        carousel("wait", "strict")
        until(lambda: not jobs())


def test_the_log_says_why_pilots_die_or_are_refused(carousel, tmp_path):
    carousel("submit", carousel.campaign("later", ["true"], {"datasets": ["raw"]}))
    (script := tmp_path / "bad.sbatch").write_text("#!/bin/sh\necho no module named reco; exit 1")
    with factory(carousel, log := tmp_path / "log", "--script", script):
        until(lambda: "ends with: no module named reco" in log.read_text())
    until(lambda: not jobs())
    with factory(carousel, log, "--", "--partition=absent"):
        until(lambda: "invalid partition" in log.read_text())
    assert "and no other" in carousel("pilots", "--bundle", "cluster", "--max", 1, status=2)
