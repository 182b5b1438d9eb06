"""A worker stops the greediest task before its own memory runs out."""

import asyncio
import os
import signal
import subprocess
import sys
from unittest.mock import Mock

import pytest

from carousel.protocol.worker import Resources
from carousel.worker import machine, memory, proc
from carousel.worker.job import Job
from tests.support.payloads import attempt, payload
from tests.support.sites import until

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


@pytest.mark.parametrize(
    ("declared", "used", "growth", "stopped"),
    [
        ([100, 600], [340, 620], 0, (0, "failed")),  # the furthest over, and not the largest
        ([100, 100], [700, 100], 0, None),  # there is room for it
        ([100, 100], [700, 100], 200, (0, "failed")),  # but not for long
        ([500, 500], [490, 490], 0, None),
        ([500, 500], [501, 490], 0, None),  # its excess is not the trouble
        ([500, 400], [501, 300], 200, None),  # nor here, where the other grows within its rights
        ([0, 0, 0], [100, 800, 60], 0, (1, "failed")),
        ([980], [2_000], 0, (0, "failed")),
        ([0], [960], 0, (0, "failed")),
        ([0, 0], [480, 490], 0, (1, "failed")),
        ([900, 0], [890, 100], 0, (1, "returned")),
    ],
)
def test_who_is_stopped(declared, used, growth, stopped):
    running = {
        n: Job(attempt(n), payload("x", resources=Resources(memory_bytes=memory_bytes)))
        for n, memory_bytes in enumerate(declared)
    }
    found = memory.greediest(running, memory.Use(sum(used), dict(enumerate(used))), 1_000, growth)
    assert (found and (found[0].attempt.attempt, found[1].outcome)) == stopped


@pytest.mark.parametrize(("number", "outcome"), [(0, "returned"), (1, "failed")])
def test_a_function_is_blamed_only_in_a_process_of_its_own(number, outcome):
    job = Job(attempt(1), payload("x"), shepherd=Mock(resident_bytes=500))
    job.attempt.number = number
    assert memory.greediest({1: job}, memory.Use(990, {1: 990}), 1_000, 0)[1].outcome == outcome


async def test_a_quick_task_is_stopped_in_time_though_one_close_look_is_slow(monkeypatch):
    """In virtual time, the task takes 1 GB a second. The look that could stop it takes 0.1 s."""
    waits_s = []

    def used_bytes():
        return int(10**9 * sum(waits_s))

    async def sleep(seconds):
        waits_s.append(seconds)

    async def look_closely(_):
        await sleep(0.1 * (used_bytes() > 0.9 * 10**9))
        return memory.Use(used_bytes(), {1: used_bytes()})

    gauge = Mock(look=used_bytes, look_closely=look_closely)
    monkeypatch.setattr(memory, "Gauge", lambda _: gauge)
    monkeypatch.setattr(memory, "time", Mock(monotonic=lambda: sum(waits_s), thread_time=int))
    monkeypatch.setattr(memory, "asyncio", Mock(sleep=sleep))
    monkeypatch.setattr(memory, "_kill_at_once", Mock(side_effect=asyncio.CancelledError))
    job = Mock(root=1, shepherd=None, payload=payload("x", resources=Resources(memory_bytes=10**8)))
    with pytest.raises(asyncio.CancelledError):
        await memory.guard(10**9, lambda: [job], Mock(), lambda: False)
    assert used_bytes() < 10**9


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the guard samples")
@pytest.mark.parametrize("flags", [["--memory", "300MB"]])
async def test_no_task_passes_the_workers_limit_between_two_looks(pilot, tmp_path):
    """The pause stands for a worker that waits for a core."""
    script = 'touch $0/up; until [ -e $0/go ]; do sleep 0.02; done; "$1" -c "$2" && touch $0/past'
    pilot.assign("sh", "-c", script, str(tmp_path), sys.executable, "b'x' * 4 * 10**8", ">", "x")
    await until((tmp_path / "up").exists)
    pilot.process.send_signal(signal.SIGSTOP)
    try:
        (tmp_path / "go").touch()
        await until(lambda: "sh" not in map(proc.name_of, proc.family_of(pilot.process.pid)))
    finally:
        pilot.process.send_signal(signal.SIGCONT)
    assert not (tmp_path / "past").exists()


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
