"""A real Slurm, of one node on this machine's loopback."""

import getpass
import os
import shutil
import socket
import subprocess
import sysconfig
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

import pytest

from carousel.net import ports
from tests.support.source_tree import ROOT

SLURM = """
ClusterName=test
SlurmctldHost={host}(127.0.0.1)
SlurmctldPort={ports[0]}
SlurmdPort={ports[1]}
CommunicationParameters=NoCtldInAddrAny,NoInAddrAny
SlurmUser={user}
SlurmdUser={user}
AuthInfo=socket={folder}/munge
StateSaveLocation={folder}
SlurmdSpoolDir={folder}
SlurmctldPidFile={folder}/slurmctld.pid
SlurmdPidFile={folder}/slurmd.pid
MaxArraySize=3
ProctrackType=proctrack/linuxproc
SelectType=select/cons_tres
SelectTypeParameters=CR_CPU
SchedulerParameters=sched_interval=1,batch_sched_delay=0
SlurmdParameters=config_overrides
NodeName={host} NodeAddr=127.0.0.1 CPUs={cores} RealMemory=64000
PartitionName=main Nodes=ALL Default=YES
"""


def users_python(*words: object) -> list[object]:
    """Snakemake and xarray may share an environment of their own, which then needs ours too."""
    paths = os.pathsep.join([sysconfig.get_path("purelib"), str(ROOT / "src")])
    return ["env", f"PYTHONPATH={paths}", installed("snakemake").with_name("python"), *words]


def until(ready: Callable[[], object], within_s: float = 60) -> None:
    deadline = time.monotonic() + within_s
    while not ready():
        assert time.monotonic() < deadline
        time.sleep(0.1)


def output_of(*words: object) -> str:
    return subprocess.run(list(map(str, words)), capture_output=True, text=True).stdout


@contextmanager
def daemon(log: Path, *words: object, **options) -> Iterator[subprocess.Popen]:
    with (
        log.open("a") as file,
        subprocess.Popen(list(map(str, words)), stdout=file, stderr=file, **options) as process,
    ):
        try:
            yield process
        finally:
            process.terminate()


def installed(program: str) -> Path:
    if not (found := shutil.which(program)):
        pytest.skip(f"{program} is not installed")
    return Path(found).resolve()


@contextmanager
def slurm(folder: Path, monkeypatch: pytest.MonkeyPatch, cores: int) -> Iterator[None]:
    programs = [installed(name) for name in ("munged", "slurmctld", "slurmd")]
    folder.mkdir()
    host, two = socket.gethostname().partition(".")[0], [ports.free_port(), ports.free_port()]
    text = SLURM.format(host=host, ports=two, user=getpass.getuser(), folder=folder, cores=cores)
    (folder / "slurm.conf").write_text(text)
    monkeypatch.setenv("SLURM_CONF", str(folder / "slurm.conf"))
    (folder / "key").write_bytes(os.urandom(64))
    (folder / "key").chmod(0o600)
    munge = [f"--{name}-file={folder}/{name}" for name in ("key", "pid", "seed")]
    munge += ["--foreground", "--force", f"--socket={folder}/munge"]
    with ExitStack() as stack:
        stack.enter_context(daemon(folder / "log", programs[0], *munge))
        until((folder / "munge").exists)
        for program in programs[1:]:
            stack.enter_context(daemon(folder / "log", program, "-D"))
        until(lambda: output_of("sinfo", "--noheader", "--format=%T").strip() == "idle")
        try:
            yield
        finally:
            output_of("scancel", "--partition=main")
            until(lambda: not output_of("squeue", "--noheader"))
