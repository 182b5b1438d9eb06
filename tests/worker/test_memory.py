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
# Six processes share 100 MB. Each writes to all of it in turn, and waits for the next to do so.
COPIES = """
import os, sys, time
os.chdir(sys.argv[1])
held, first, place = bytearray(b"x") * 10**8, os.getpid(), 0
while place < 5 and not os.fork():
    place += 1
    time.sleep(0.2)
if place == 5:
    os.symlink(f"/proc/{first}", "forked")
turns = ["go", *"12345", "past"]
while not os.path.exists(turns[place]):
    time.sleep(0.02)
for at in range(0, len(held), 4_000):
    held[at] = 0
open(turns[place + 1], "w")
if place < 5:
    os.wait()
"""
# Eight processes read the same 100 MB of shared memory, a little at a time.
READS = """
import mmap, os, time
shared = mmap.mmap(-1, 10**8)
is_parent = all(os.fork() for _ in range(7))
for at in range(0, 10**8, 10**6):
    shared.find(b"x", at, at + 10**6)
    time.sleep(0.005)
time.sleep(0.3)
for _ in range(7 * is_parent):
    os.wait()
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
        ([5_000, 5_000], [5_010, 4_900], None),  # its excess is not the trouble
        ([5_000, 5_000], [5_010, 4_980], (0, "returned")),  # but one has to go
        ([5_000, 5_000], [4_995, 4_990], (1, "returned")),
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
    job = Job(attempt(1), payload("x"), runner=Mock(resident_bytes=500))
    job.attempt.number = number
    assert greediest({0: job}, [9_900])[1].outcome == outcome


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a tmpfs is only sampled")
async def test_a_task_that_fills_a_tmpfs_is_stopped_in_time_though_a_look_is_slow(monkeypatch):
    """In virtual time, the task takes 1 GB a second. The look that could stop it takes 0.1 s."""
    waits_s = []

    def look():
        waits_s.append(memory.BUSY_GAP_S)
        guard.look_now()
        return int(10**9 * sum(waits_s))

    async def look_closely(_):
        waits_s.append(0.1)
        return memory.Use(used_bytes := look(), {1: used_bytes})

    guard, gauge = memory.Guard(bool), Mock(look=look, look_closely=look_closely, is_exact=False)
    monkeypatch.setattr(memory, "Gauge", lambda _: gauge)
    monkeypatch.setattr(memory, "_stop_at_once", Mock(side_effect=asyncio.CancelledError))
    job = Mock(root=1, runner=None, payload=payload("x", resources=Resources(memory_bytes=10**8)))
    with pytest.raises(asyncio.CancelledError):
        await guard.watch(10**9, 1, lambda: [job], Mock())
    assert sum(waits_s) < 1


async def run_while_the_worker_is_paused(pilot, tmp_path, code, count=1, **options):
    """Return once each command has ended or stands still. The worker might wait so for a core."""
    script = 'touch $0/up$$; until [ -e $0/go ]; do sleep 0.02; done; "$1" -c "$2" && touch $0/past'
    command = "sh", "-c", f"{script}; echo", str(tmp_path), sys.executable, code, ">", "x"
    pilot.assign(*command, count=count, **options)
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
    """It is not traced, so that no halt for the forks themselves can stop it by chance."""
    (script := tmp_path / "copies.py").write_text(COPIES)
    pilot.assign(sys.executable, str(script), str(tmp_path), ">", "x", trace_processes=False)
    await until((tmp_path / "forked").exists)
    pilot.process.send_signal(signal.SIGSTOP)
    try:
        (tmp_path / "go").touch()
        root = int((tmp_path / "forked").readlink().name)
        await until(lambda: (tmp_path / "past").exists() or proc.name_of(root) == "?")
    finally:
        pilot.process.send_signal(signal.SIGCONT)
    assert not (tmp_path / "past").exists()


@pytest.mark.parametrize("flags", [["--slots", "8", "--memory", "1GB"]])
async def test_an_attempt_whose_system_call_a_halt_has_cut_short_is_handed_back(pilot, tmp_path):
    code = "import os; print(len(os.read(os.open('/dev/zero', 0), 6 * 10**8)))"
    await run_while_the_worker_is_paused(pilot, tmp_path, code)
    await until(lambda: pilot.told("results") + pilot.told("ended"))
    assert [ended.outcome for ended in pilot.told("ended")] == ["returned"]


async def test_pages_that_have_become_shared_since_the_last_close_look_count_once():
    code = "import mmap, os; m = mmap.mmap(-1, 10**8); m.find(b'x')\nif os.fork(): os.wait()\n"
    code += "else: input('.'); m.find(b'x'); input('.')"
    command = ["timeout", "60", sys.executable, "-c", code]
    with subprocess.Popen(command, 0, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as root:
        gauge, seen = memory.Gauge(None), []
        while root.stdout.read(1):
            gauge.look()
            seen.append((await gauge.look_closely([root.pid])).by_root[root.pid])
            root.stdin.write(b"\n")
    assert len(seen) == 2 and 10**8 < max(seen) < 1.5 * 10**8


@pytest.mark.parametrize("flags", [["--slots", "1", "--memory", "500MB"]])
async def test_a_runner_does_not_kill_for_pages_that_many_processes_read(pilot, tmp_path):
    await run_while_the_worker_is_paused(pilot, tmp_path, READS, trace_processes=False)
    await until(lambda: pilot.told("results") + pilot.told("ended"))
    assert not pilot.told("ended")


@pytest.mark.parametrize(("before", "after"), [({1}, {1, 2}), ({1, 2}, {2})])
async def test_pages_that_change_hands_during_a_close_look_count_once(monkeypatch, before, after):
    def read(pid, file):
        kib = 100 * (pid in holders)
        text = f"RssShmem: {kib} kB\nPss_Shmem: {kib // len(holders)} kB\n"
        if (pid, file) == (1, "smaps_rollup"):
            holders[:] = after
        return b"0 " * 7 if file == "stat" else text.encode()

    holders = list(before)
    monkeypatch.setattr(proc, "read", read)
    monkeypatch.setattr(proc, "family_of", lambda _: [0, 1, 2])
    (gauge := memory.Gauge(None)).look()
    assert await gauge.look_closely([0]) == (100 << 10, {0: 100 << 10})
