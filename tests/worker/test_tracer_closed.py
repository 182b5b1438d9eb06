"""A worker that is not root cannot look into every process, and still commits no cut output."""

import os
import shutil
import signal
import sys

import pytest

from tests.support.bench import AS_USER, needs_namespaces
from tests.support.sites import until

pytestmark = [
    needs_namespaces,
    pytest.mark.parametrize(("wrapper", "flags"), [(AS_USER, ["--no-hide-secrets"])]),
]

CLOSED = """
import ctypes, os, select, signal, sys
libc = ctypes.CDLL(None)
libc.prctl(4, 0)  # PR_SET_DUMPABLE
signal.pthread_sigmask(signal.SIG_BLOCK, [15])
if "select" in sys.argv[1]:
    signals = libc.signalfd(-1, ctypes.byref(ctypes.c_uint64(1 << 14)), 0)
os.system("kill $PPID")
exec(sys.argv[1])
print("half", flush=True)
if sys.argv[2:]:
    os.symlink(str(os.getpid()), sys.argv[2])
    exec(sys.argv[1])
"""
TAKES = ["signal.sigwaitinfo([15])", "select.select([signals], [], []); os.read(signals, 128)"]


async def ends_of(pilot):
    await until(lambda: pilot.told("results") or pilot.told("ended"))
    return [ended.cause for ended in pilot.told("ended")]


@pytest.mark.parametrize("takes", TAKES)
async def test_a_signal_from_outside_is_seen(pilot, takes):
    pilot.assign(sys.executable, "-c", CLOSED, takes, str(pid := pilot.folder / "pid"), ">", "x")
    await until(pid.is_symlink)
    os.kill(int(pid.readlink().name), signal.SIGTERM)
    assert await ends_of(pilot) == ["signal 15 (Terminated) from outside"]


@pytest.mark.parametrize("takes", TAKES)
async def test_the_commands_own_signal_is_known(pilot, takes):
    pilot.assign(sys.executable, "-c", CLOSED, takes, ">", "x")
    assert await ends_of(pilot) == []


async def test_a_closed_shells_stage_counts(pilot):
    os.chmod(shell := shutil.copy(shutil.which("bash"), pilot.folder), 0o111)
    pilot.assign(shell, "-c", "(echo half; exit 3) | sort", ">", "x")
    assert await ends_of(pilot) == ["exit 3 in a pipeline"]


@pytest.mark.parametrize("inside", ["env", "unshare -Urpf"])
async def test_an_ordinary_users_stage_is_seen_too(pilot, inside):
    pilot.assign(*inside.split(), "sh", "-c", "{ yes || exit; echo > 1; } | head -n 1", ">", "x")
    (cause,) = await ends_of(pilot)
    assert cause.endswith("in a pipeline")
