"""A worker stops the greediest task before its own memory runs out."""

import asyncio
import os
import signal
import subprocess
import sys
from unittest.mock import Mock

import pytest

from carousel.protocol.worker import Resources
from carousel.worker import footprint, machine, memory, proc
from carousel.worker.job import Job
from tests.support.payloads import attempt, payload
from tests.support.sites import until

MB = 10**6
# The first attempt takes more and more. The others hold 60 MB in six processes, until it is gone.
EATS = """
import os, sys, time
pid_file, held = sys.argv[1], []
if os.environ["CAROUSEL_ATTEMPT"] == "1":
    os.symlink(f"/proc/{os.getpid()}", pid_file)
    for _ in range(100):
        held.append(b"x" * 10**7)
        time.sleep(0.03)
else:
    held.append(b"x" * 6 * 10**7)
    children = all(os.fork() for _ in range(5))
    while os.path.exists(pid_file) or not os.path.islink(pid_file):
        time.sleep(0.05)
print("done")
"""


@pytest.mark.parametrize("flags", [["--slots", "3", "--memory", "600MB"]])
async def test_only_the_greedy_task_is_stopped_and_shared_pages_count_once(pilot, tmp_path):
    (script := tmp_path / "eats.py").write_text(EATS)
    command = sys.executable, str(script), str(tmp_path / "pid"), ">", "x"
    pilot.assign(*command, count=3, resources=Resources(memory_bytes=10**8))
    await until(lambda: len(pilot.told("results") + pilot.told("ended")) == 3)
    (ended,) = pilot.told("ended")
    assert (ended.attempt, ended.outcome, ended.exceeded) == (1, "failed", "memory")
    assert "has a `memory` of 100 MB" in ended.log_tail


def greediest(running, used_mb):
    use = memory.Use(sum(used_mb) * MB, {n: mb * MB for n, mb in enumerate(used_mb)})
    return memory.greediest(running, use, 10_000 * MB)


@pytest.mark.parametrize(
    ("declared", "used", "stopped"),
    [
        ([1_000, 6_000], [3_400, 6_200], (0, "failed")),  # the furthest over, and not the largest
        ([1_000, 1_000], [7_000, 1_000], None),  # there is room for it
        ([5_000, 5_000], [4_900, 4_900], None),
        ([5_000, 5_000], [5_010, 4_800], None),  # its excess is not the trouble
        ([5_000, 5_000], [5_010, 4_980], (1, "returned")),  # but one has to go
        ([0, 0, 0], [1_000, 8_000, 600], (1, "failed")),
        ([9_800], [20_000], (0, "failed")),
        ([0], [9_600], (0, "failed")),
        ([0, 0], [4_800, 4_900], (1, "failed")),
        ([9_000, 0], [8_900, 1_000], (1, "returned")),
        ([100] * 20, [7_400] + [100] * 19, (0, "failed")),  # many commands need a larger reserve
    ],
)
def test_who_is_stopped(declared, used, stopped):
    running = {
        n: Job(attempt(n), payload("x", resources=Resources(memory_bytes=mb * MB)), started=n)
        for n, mb in enumerate(declared)
    }
    found = greediest(running, used)
    assert (found and (found[0].attempt.attempt, found[1].outcome)) == stopped


@pytest.mark.parametrize(("number", "outcome"), [(0, "returned"), (1, "failed")])
def test_a_function_is_blamed_only_in_a_process_of_its_own(number, outcome):
    job = Job(attempt(1), payload("x"), shepherd=Mock(resident_bytes=500))
    job.attempt.number = number
    assert greediest({0: job}, [9_900])[1].outcome == outcome


async def run_while_the_worker_is_paused(pilot, tmp_path, code, count=1):
    """Return once each command has ended or stands still. The worker might wait so for a core."""
    script = 'touch $0/up$$; until [ -e $0/go ]; do sleep 0.02; done; "$1" -c "$2" && touch $0/past'
    command = "sh", "-c", f"{script}; echo", str(tmp_path), sys.executable, code, ">", "x"
    pilot.assign(*command, count=count)
    await until(lambda: len(list(tmp_path.glob("up*"))) == count)
    shells = [int(path.name[2:]) for path in tmp_path.glob("up*")]
    pilot.process.send_signal(signal.SIGSTOP)
    try:
        (tmp_path / "go").touch()
        seen = []
        while len(seen) < 10 or seen[-10:] != [seen[-1]] * 10:
            seen.append([footprint.sizes(proc.family_of(shell)) for shell in shells])
            await asyncio.sleep(0.05)
        return (tmp_path / "past").exists()
    finally:
        pilot.process.send_signal(signal.SIGCONT)


@pytest.mark.parametrize("flags", [["--slots", "3", "--memory", "400MB"]])
@pytest.mark.parametrize(
    ("code", "count"),
    [
        ("b'x' * 4 * 10**8", 1),
        ("b'x' * 4 * 10**8", 3),
        ("from mmap import *; mmap(-1, 4 * 10**8, MAP_PRIVATE | MAP_POPULATE)", 1),
    ],
)
async def test_no_task_passes_the_workers_limit_between_two_looks(pilot, tmp_path, code, count):
    assert not await run_while_the_worker_is_paused(pilot, tmp_path, code, count)
    await until(lambda: len(pilot.told("ended")) == count)
    assert {(x.cause, x.exceeded) for x in pilot.told("ended")} == {("out of memory", "memory")}


@pytest.mark.parametrize("flags", [["--slots", "4", "--memory", "1GB"]])
async def test_a_task_that_has_waited_for_room_goes_on(pilot, tmp_path):
    assert not await run_while_the_worker_is_paused(pilot, tmp_path, "b'x' * 4 * 10**8")
    await until(lambda: pilot.told("results"))


@pytest.mark.parametrize("text", ["anon 5\nfile 90\nshmem 2", "rss 1\ntotal_rss 5\ntotal_shmem 2"])
def test_a_cgroups_cached_files_are_not_counted(tmp_path, text):
    (tmp_path / "memory.stat").write_text(text)
    assert machine.group_bytes(tmp_path) == 7


async def test_a_child_that_has_yet_to_start_its_program_does_not_double_its_parent(tmp_path):
    os.mkfifo(gate := tmp_path / "gate")
    waits = f"[(os.POSIX_SPAWN_OPEN, 0, {str(gate)!r}, 0, 0)]"
    code = "import os; x = b'x' * 10**8\n"
    code += f"os.posix_spawn('/bin/true', ['t'], {{}}, file_actions={waits})"
    with subprocess.Popen(["timeout", "60", sys.executable, "-c", code]) as root:
        await until(lambda: len(proc.family_of(root.pid)) == 3)
        (gauge := memory.Gauge(None)).look()
        use = await gauge.look_closely([root.pid])
        gate.write_text("")
    assert 10**8 < use.by_root[root.pid] < 1.5 * 10**8


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no process grows")
@pytest.mark.parametrize("flags", [["--slots", "1", "--memory", "500MB"]])
async def test_pages_that_are_copied_after_a_fork_do_not_pass_the_limit(pilot, tmp_path):
    code = "import os; x = bytearray(b'x') * 10**8\nfor _ in range(5):\n"
    code += "    if os.fork(): os.wait(); break\n    x[::4000] = b'y' * 25_000"
    assert not await run_while_the_worker_is_paused(pilot, tmp_path, code)
