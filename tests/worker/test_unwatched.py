"""What a worker with `--no-require-ptrace` misses where ptrace is forbidden."""

import asyncio
import contextlib
import os
import signal
import sys

import pytest

from carousel.worker import endings, tracer
from carousel.worker.job import NoResult
from tests.support.sites import until

TAKES_TERM = """
import os, signal, sys, time
signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))
print("half", flush=True)
with open(os.environ["PIDS"] + ".new", "w") as file:
    print(os.getpid(), file=file)
os.rename(file.name, os.environ["PIDS"])
time.sleep(600)
"""
IGNORES_CHILDREN = """
import ctypes, os, signal
signal.signal(signal.SIGCHLD, signal.SIG_IGN)
if not os.fork():
    print("half", flush=True)
    ctypes.string_at(8)
try:
    os.wait()
except ChildProcessError:
    pass
"""
WANTS_NO_ZOMBIES = """
import ctypes, os, pathlib, signal, time
ctypes.CDLL(None).sigaction(signal.SIGCHLD, bytes(136) + b"\\2" + bytes(15), None)
pids = pathlib.Path(os.environ["PIDS"])
pids.with_suffix(".new").write_text(str(os.getppid()))
pids.with_suffix(".new").rename(pids)
while not pids.with_suffix(".go").exists():
    time.sleep(0.01)
if not (child := os.fork()):
    print("half", flush=True)
    os.abort()
while os.path.exists(f"/proc/{child}"):
    time.sleep(0.01)
pids.with_suffix(".gone").touch()
"""


def unseen(reason: str, strict: bool = True):
    mark = pytest.mark.xfail(strict=strict, raises=AssertionError, reason=reason)
    return pytest.mark.parametrize("ptrace", [True, pytest.param(False, marks=mark)])


@pytest.fixture(autouse=True)
def machine(bench, ptrace, monkeypatch):
    monkeypatch.setattr(endings, "PREEMPTION_NOTICE_S", 0)
    bench.runner._processes._may_trace = bench.runner._processes._require_ptrace = ptrace


@unseen("without ptrace, a signal that the command handles is not seen")
async def test_a_command_that_exits_0_on_a_strangers_term_commits_nothing(bench):
    run = asyncio.create_task(bench.run(sys.executable, "-c", TAKES_TERM, ">", "x"))
    await until(bench.pids.exists)
    os.kill(int(bench.pids.read_text()), signal.SIGTERM)
    with contextlib.suppress(NoResult):
        await run
    assert not bench.storage.outputs


@pytest.mark.parametrize("ptrace", [True, False])
async def test_a_crash_under_a_parent_that_ignores_its_children_commits_nothing(bench, ptrace):
    why = await bench.fail(sys.executable, "-c", IGNORES_CHILDREN, ">", "x")
    assert why.outcome == ("failed" if ptrace else "worker")
    assert ("was ended by" if ptrace else "ignores CHLD") in why.log_tail


# Not strict: the watcher's timer may happen to find the child alive.
@unseen("without ptrace, nothing shows that a parent has set SA_NOCLDWAIT", strict=False)
@pytest.mark.skipif(os.uname().machine != "x86_64", reason="it lays out a struct sigaction")
async def test_nor_does_one_under_a_parent_that_wants_no_zombies(bench):
    no_zombies = (
        "ctypes.CDLL(None).sigaction(signal.SIGCHLD, bytes(136) + b'\\2' + bytes(15), None)"
    )
    program = IGNORES_CHILDREN.replace("signal.signal(signal.SIGCHLD, signal.SIG_IGN)", no_zombies)
    program = program.replace("try:", "import time; time.sleep(0.2)\ntry:")
    with contextlib.suppress(NoResult):
        await bench.run(sys.executable, "-c", program, ">", "x")
    assert not bench.storage.outputs


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the kernel reaps it unseen")
@pytest.mark.skipif(os.uname().machine != "x86_64", reason="it lays out a struct sigaction")
@pytest.mark.parametrize("ptrace", [False])
async def test_nor_if_that_child_lives_between_two_looks_of_the_keeper(bench):
    run = asyncio.create_task(bench.run(sys.executable, "-c", WANTS_NO_ZOMBIES, ">", "x"))
    await until(bench.pids.exists)
    os.kill(keeper := int(bench.pids.read_text()), signal.SIGSTOP)
    try:
        await until(lambda: tracer.describe(keeper)["State"][0] == "T")
        bench.pids.with_suffix(".go").touch()
        await until(bench.pids.with_suffix(".gone").exists)
    finally:
        os.kill(keeper, signal.SIGCONT)
    with contextlib.suppress(NoResult):
        await run
    assert not bench.storage.outputs
