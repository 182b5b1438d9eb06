"""Without ptrace, a death counts at whatever moment the parent reaps the process."""

import asyncio
import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from carousel.worker import tracer
from carousel.worker.job import NoResult
from carousel.worker.wait_watcher import WaitWatcher
from tests.support.sites import until

# The second child is born into the group while a thread already waits for that.
BORN_DURING_A_WAIT = """
import os, signal, threading, time
if not (first := os.fork()):
    signal.pause()
os.setpgid(first, group := {group})
(waiter := threading.Thread(target=lambda: {wait})).start()
time.sleep(0.05)
if not os.fork():
    os.setpgid(0, group)
    {end}
waiter.join()
os.kill(first, signal.SIGKILL)
print()
"""
# Calls are heard in order, so the parent's wait has gone on once the child's `kill` has.
REAPED_UNHELD = """
import os, pathlib, signal, time
pids, keeper = pathlib.Path(os.environ["PIDS"]), os.getppid()
if not (child := os.fork()):
    signal.signal(signal.SIGPIPE, signal.SIG_DFL)
    pids.with_suffix(".new").write_text(f"{os.getpid()} {os.getppid()} {keeper}")
    pids.with_suffix(".new").rename(pids)
    while not pids.with_suffix(".go").exists():
        time.sleep(0.01)
    os.kill(os.getpid(), signal.SIGWINCH)
    pids.with_suffix(".heard").touch()
    signal.pause()
os.waitpid(child, 0x2000_0000)  # __WNOTHREAD
print()
"""
BREAKS_A_PIPE = "signal.signal(13, signal.SIG_DFL); signal.raise_signal(13)"
GROUP_WAITS = pytest.mark.parametrize(
    ("group", "wait"),
    [
        ("os.getpgrp()", "os.waitpid(0, 0)"),
        ("os.getpgrp()", "os.waitid(os.P_PGID, 0, os.WEXITED)"),
        ("first", "os.waitpid(-group, 0)"),
        ("first", "os.waitid(os.P_PGID, group, os.WEXITED)"),
    ],
)


@pytest.fixture
def watched(bench):
    bench.runner._processes._may_trace = bench.runner._processes._require_ptrace = False
    return bench


@pytest.mark.parametrize("reaped", ["before /proc is opened", "while it is read"])
@pytest.mark.parametrize("cause", ["a stranger", "the command", "a broken pipe"])
def test_a_child_may_be_reaped_just_after_its_status_was_read(monkeypatch, reaped, cause):
    number = signal.SIGPIPE if cause == "a broken pipe" else signal.SIGTERM
    watch, describe = tracer.Tracer(os.getpid()), tracer.describe

    def reap_first(pid):
        fields = describe(pid)
        child.wait()
        if reaped == "while it is read":  # as Linux shows a process that has lost its ids
            return fields | {key: ["0"] for key in ("Tgid", "PPid", "NSpgid")}
        return describe(pid)

    silent, other_end = os.pipe()
    with open(silent), open(other_end, "w"), subprocess.Popen(["sleep", "600"]) as child:
        watcher = WaitWatcher(silent, watch)
        watcher._living[pidfd := os.pidfd_open(child.pid)] = child.pid
        watcher._events.register(pidfd)
        watch.born(child.pid)
        if cause == "the command":
            watch.sends(os.getpid(), tracer.CALLS.kill, child.pid, number)
        os.kill(child.pid, number)
        os.waitid(os.P_PID, child.pid, os.WEXITED | os.WNOWAIT)
        monkeypatch.setattr(tracer, "describe", reap_first)
        watcher._see_ends()
    assert child.pid in watch._ended
    assert watch.killed == ((number, f"process {child.pid}") if cause == "a stranger" else None)


@GROUP_WAITS
async def test_a_wait_for_a_group_hides_no_crash(watched, group, wait):
    program = BORN_DURING_A_WAIT.format(group=group, wait=wait, end="os.abort()")
    why = await watched.fail(sys.executable, "-c", program, ">", "x")
    assert why.cause == "a process got signal 6 (Aborted)"


@GROUP_WAITS
@pytest.mark.parametrize("end", ["os._exit(0)", f"time.sleep(0.3); {BREAKS_A_PIPE}"])
async def test_nor_does_it_make_one_of_a_sound_end(watched, group, wait, end):
    program = BORN_DURING_A_WAIT.format(group=group, wait=wait, end=end)
    assert await watched.run(sys.executable, "-c", program, ">", "x") == {"x": b"\n"}


@pytest.mark.xfail(strict=True, raises=NoResult, reason="journal/bugs/held-kill-interrupted.md")
async def test_a_child_may_end_just_as_its_shell_sends_a_signal(watched):
    script = 'sleep 600 & echo $$ $PPID > "$PIDS.new"; mv "$PIDS.new" "$PIDS"'
    script += '; : > "$PIDS.ready"; until [ -e "$PIDS.go" ]; do :; done; kill $! || exit; echo'
    run = asyncio.create_task(watched.run("dash", "-c", script, ">", "x"))
    await until(watched.pids.with_suffix(".ready").exists)
    shell, keeper = map(int, watched.pids.read_text().split())

    def in_kill():
        return Path(f"/proc/{shell}/syscall").read_text().split()[0] == str(tracer.CALLS.kill)

    os.kill(keeper, signal.SIGSTOP)
    try:
        await until(lambda: tracer.describe(keeper)["State"][0] == "T")
        watched.pids.with_suffix(".go").touch()
        await until(in_kill)
        os.kill(shell, signal.SIGCHLD)
        await until(lambda: not int(tracer.describe(shell)["ShdPnd"][0], 16))
    finally:
        os.kill(keeper, signal.SIGCONT)
    assert await run == {"x": b"\n"}


@pytest.mark.xfail(strict=True, raises=NoResult, reason="journal/bugs/rare-waits-without-ptrace.md")
async def test_a_child_may_die_of_a_broken_pipe_during_a_wait_of_a_rare_kind(watched):
    run = asyncio.create_task(watched.run(sys.executable, "-c", REAPED_UNHELD, ">", "x"))
    await until(watched.pids.exists)
    child, parent, keeper = map(int, watched.pids.read_text().split())
    call = Path(f"/proc/{parent}/syscall")
    await until(lambda: call.read_text().split()[0] == str(tracer.CALLS.wait4))
    watched.pids.with_suffix(".go").touch()
    await until(watched.pids.with_suffix(".heard").exists)
    os.kill(keeper, signal.SIGSTOP)
    try:
        await until(lambda: tracer.describe(keeper)["State"][0] == "T")
        os.kill(child, signal.SIGPIPE)
        await until(lambda: not Path(f"/proc/{child}").exists())
    finally:
        os.kill(keeper, signal.SIGCONT)
    assert await run == {"x": b"\n"}


@pytest.mark.xfail(strict=True, raises=NoResult, reason="journal/bugs/rare-waits-without-ptrace.md")
@pytest.mark.parametrize("whom", ["child.pid", "0"])
async def test_a_parent_may_wait_for_its_child_to_be_continued(watched, whom):
    program = f"""if True:
        import os, signal, subprocess
        child = subprocess.Popen(["cat"], stdin=subprocess.PIPE)
        child.send_signal(signal.SIGSTOP)
        os.waitpid(child.pid, os.WUNTRACED)
        child.send_signal(signal.SIGCONT)
        os.waitpid({whom}, os.WCONTINUED)
        child.communicate(b"on")
    """
    run = watched.run(sys.executable, "-c", program, ">", "x", time_limit_s=3)
    assert await run == {"x": b"on"}
