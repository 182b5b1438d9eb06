"""A runner notices that its pilot was suspended, in whatever way."""

import asyncio
import os
import signal
from unittest.mock import Mock

import pytest

from carousel.worker import proc, process_tree, resuming, suspension_watch
from tests.support.bench import WAITS, signalled, state_and_parent
from tests.support.sites import until

pytestmark = [
    pytest.mark.usefixtures("no_notice"),
    pytest.mark.skipif(not resuming.WORKS_HERE, reason="any suspension hands an attempt back"),
]

READS = '{ echo $$ $PPID > "$PIDS"; read line < "$PIDS.go"; echo; }'


async def suspended(bench, run, stops_command, for_s=0):
    """A STOP for the runner alone is what it sees of a freeze: no process of its own stops."""
    os.mkfifo(go := bench.pids.with_suffix(".go"))
    running = asyncio.create_task(run)
    await until(lambda: bench.pids.exists() and bench.pids.read_text())
    command, runner = map(int, bench.pids.read_text().split())
    os.kill(runner, signal.SIGSTOP)
    threads = os.listdir(f"/proc/{runner}/task")
    await until(lambda: all(state_and_parent(each)[0] == "T" for each in threads))
    if stops_command:
        os.kill(command, signal.SIGSTOP)
        await until(lambda: not proc.Status(command).has(b"ShdPnd", signal.SIGSTOP))
        await asyncio.sleep(for_s)
        os.kill(command, signal.SIGCONT)
    os.kill(runner, signal.SIGCONT)
    with go.open("r+b", 0) as gate:
        gate.write(b"\n")
        return await running


async def test_a_freeze_hands_back_a_command_that_writes_to_a_pipe(bench):
    why = await suspended(bench, bench.fail("sh", "-c", f"{READS} | cat", ">", "x"), False)
    assert (why.outcome, why.cause) == ("returned", "write cut short")


async def test_one_that_has_no_pipe_commits(bench):
    assert await suspended(bench, bench.run("sh", "-c", READS, ">", "x"), False)


async def test_a_suspension_does_not_use_up_the_time_limit(bench):
    limit_s = 5 * process_tree.WEIGH_S
    run = bench.run("sh", "-c", f"{READS}; sleep 0.1", ">", "x", time_limit_s=limit_s)
    assert await suspended(bench, run, True, limit_s)


async def test_an_untraced_command_is_handed_back_at_the_warning_of_a_suspension(bench):
    run = bench.fail("sh", "-c", WAITS, ">", "x", trace_processes=False)
    why = await signalled(bench, run, signal.SIGTSTP, whom=lambda pid: state_and_parent(pid)[1])
    assert why.outcome == "returned"


def test_one_suspension_counts_once_though_the_watch_is_slow_to_get_a_core(monkeypatch):
    states, clock = ["R", "R", "S"], Mock(return_value=1)

    def let_it_run(_):
        del states[: len(states) > 1]
        clock.return_value = 1 + (states == ["S"])

    monkeypatch.setattr(suspension_watch, "_clock", int)
    monkeypatch.setattr(suspension_watch, "time", Mock(clock_gettime_ns=clock, sleep=let_it_run))
    monkeypatch.setattr(proc, "read", lambda *_: f"\nState:\t{states[0]}".encode())
    assert suspension_watch.awake_ns() == 2
