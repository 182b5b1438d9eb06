"""An exit status of 0 is a result only if nothing was cut short, and something was left."""

import asyncio
import gzip
import os
import random
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from carousel.protocol.worker import Resources
from carousel.worker import endings, tracer
from carousel.worker.job import NoResult
from tests.support.sites import until

# Says who it is, and waits to be signalled or let go.
WAITS = 'echo half; echo $$ > "$PIDS.new"; mv "$PIDS.new" "$PIDS"'
WAITS += '; until [ -e "$PIDS.go" ]; do sleep 0.01; done; echo rest'
STAGE = f"sh -c '{WAITS}'"
POOL = """
import multiprocessing, subprocess, threading, time
with multiprocessing.Pool(2) as pool:
    pool.apply_async(time.sleep, [600])
def impatient():
    try:
        subprocess.run(["sleep", "600"], timeout=0.01)
    except subprocess.TimeoutExpired:
        pass
threads = [threading.Thread(target=impatient) for _ in range(8)]
[thread.start() for thread in threads]
[thread.join() for thread in threads]
threading.Thread(target=time.sleep, args=[600], daemon=True).start()
"""
BY_PIDFD = """
import os, signal, subprocess
child = subprocess.Popen(["sleep", "600"])
signal.pidfd_send_signal(os.pidfd_open(child.pid), signal.SIGKILL)
child.wait()
"""
REAPING = [
    "os.wait()",
    "os.waitpid(pid, os.WUNTRACED)",
    "os.waitpid(0, 0)",
    "os.waitpid(pid, 0x2000_0000)",  # __WNOTHREAD, with which no wait is held
    "os.waitid(os.P_PIDFD, os.pidfd_open(pid), os.WEXITED)",
    "while not os.waitpid(pid, os.WNOHANG)[0]: pass",
]
BY_SIGNALFD = """
import ctypes, os, signal, threading
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM, signal.SIGUSR2])
opened = threading.Event()
def take():
    opened.wait()
    os.read(signals, 1024)
    print("half", flush=True)
    os.system('echo $PPID > "$PIDS.new"; mv "$PIDS.new" "$PIDS"')
    os.read(signals, 1024)
threading.Thread(target=take).start()
mask = ctypes.c_uint64(1 << signal.SIGTERM - 1 | 1 << signal.SIGUSR2 - 1)
signals = ctypes.CDLL(None).signalfd(-1, ctypes.byref(mask), 0)
os.kill(os.getpid(), signal.SIGUSR2)
opened.set()
"""
TIED = 'setpriv --pdeathsig KILL sh -c "touch ready; exec sleep 600" &'
TIED += " until [ -e ready ]; do sleep 0.01; done"
# Linux signals the helper when the thread that made it ends, though the process goes on.
TIED_TO_A_THREAD = """
import os, subprocess, threading, time
def launch():
    helper = "touch ready; exec sleep 600"
    helpers.append(subprocess.Popen(["setpriv", "--pdeathsig", "KILL", "sh", "-c", helper]))
    while not os.path.exists("ready"):
        time.sleep(0.01)
helpers = []
(thread := threading.Thread(target=launch)).start()
thread.join()
assert helpers[0].wait() == -9
"""
# Once it has said who is who, it needs nothing of the keeper until it is dead.
ENDS_UNANNOUNCED = """
import ctypes, os, pathlib, signal, sys
libc, (reading, writing), (unread, broken) = ctypes.CDLL(None), os.pipe(), os.pipe()
os.close(unread)
signal.signal(signal.SIGPIPE, signal.SIG_DFL)
if not (helper := os.fork()):
    libc.prctl(1, signal.SIGKILL)  # PR_SET_PDEATHSIG
    os.write(writing, b"half")
    signal.pause()
os.close(writing)
os.write(1, os.read(reading, 4))
pids = pathlib.Path(os.environ["PIDS"])
pids.with_suffix(".new").write_text(f"{helper} {os.getpid()} {sys.argv[1]}")
pids.with_suffix(".new").rename(pids)
os.read(reading, 4)
if sys.argv[2] == "PIPE":
    os.write(broken, b".")
libc.syscall({"x86_64": 60, "aarch64": 93}[os.uname().machine], 0)
"""


@pytest.fixture(autouse=True)
def no_notice(monkeypatch):
    monkeypatch.setattr(endings, "PREEMPTION_NOTICE_S", 0)


@pytest.fixture(params=["with ptrace", "without"])
def anywhere(request, bench):
    """Whether the machine allows ptrace."""
    bench.runner._processes._may_trace = request.param == "with ptrace"
    bench.runner._processes._require_ptrace = request.param == "with ptrace"
    return request.param == "with ptrace"


async def signalled(bench, run, *numbers, whom=lambda pid: pid):
    running = asyncio.create_task(run)
    await until(bench.pids.exists)
    for number in numbers:
        os.kill(whom(int(bench.pids.read_text())), number)
    bench.pids.with_suffix(".go").touch()
    return await running


def state_and_parent(pid):
    state, parent = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[:2]
    return state, int(parent)


async def test_a_child_that_is_still_writing_is_waited_for(bench, anywhere):
    data = random.Random(1).randbytes(3_000_000)
    script = "cat {input} > >(sleep 0.2; gzip > {output}/x)"
    for content in (data, data[:100]):
        files = await bench.run("bash", "-c", script, inputs=[bench.storage.stage(content)])
        assert gzip.decompress(files["x"]) == content


@pytest.mark.parametrize("trace", [True, False])
@pytest.mark.parametrize("end", ["exit 3", "exec sh -c 'kill -9 $$'"])
async def test_a_child_that_fails_after_the_command_fails_the_attempt(bench, end, trace):
    script = f"(while kill -0 $$; do sleep 0.01; done; sleep 0.5; echo half; {end}) &"
    why = await bench.fail("sh", "-c", script, ">", "x", trace_processes=trace)
    assert why.outcome == "failed"


@pytest.mark.parametrize("name", ["TERM", "INT", "HUP", "USR1", "USR2", "QUIT", "XCPU"])
async def test_a_command_that_exits_with_0_on_a_signal_is_handed_back(bench, name):
    run = bench.fail("sh", "-c", f"trap 'exit 0' {name}; {WAITS}", ">", "x")
    assert (await signalled(bench, run, signal.Signals[f"SIG{name}"])).outcome == "returned"


async def test_so_is_one_that_takes_the_signal_with_sigwait(bench):
    program = """if True:
        import os, signal
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM, signal.SIGUSR2])
        os.kill(os.getpid(), signal.SIGUSR2)
        signal.sigwait([signal.SIGUSR2])
        signal.sigtimedwait([signal.SIGUSR2], 0)
        print("half", flush=True)
        os.system('echo $PPID > "$PIDS.new"; mv "$PIDS.new" "$PIDS"')
        signal.sigwait([signal.SIGTERM])
    """
    why = await signalled(bench, bench.fail(sys.executable, "-c", program, ">", "x"), 15)
    assert (why.outcome, why.cause) == ("returned", "signal 15 (Terminated) from outside")


async def test_so_is_one_that_reads_the_signal_from_a_signalfd(bench):
    why = await signalled(bench, bench.fail(sys.executable, "-c", BY_SIGNALFD, ">", "x"), 15)
    assert (why.outcome, why.cause) == ("returned", "signal 15 (Terminated) from outside")


@pytest.mark.parametrize("script", [f"{STAGE} | cat", f"{STAGE}; true", f"{STAGE} & wait"])
@pytest.mark.parametrize(
    ("number", "outcome"), [(signal.SIGTERM, "returned"), (signal.SIGKILL, "failed")]
)
async def test_a_stage_that_is_ended_from_outside_gives_no_result(
    bench, anywhere, script, number, outcome
):
    # A KILL of the command's own must not excuse the other.
    run = bench.fail("sh", "-c", f"sleep 600 & kill -9 $!; {script}", ">", "x")
    why = await signalled(bench, run, number)
    assert why.outcome == (outcome if anywhere else "failed") and f"signal {number}" in why.cause


@pytest.mark.parametrize("name", ["SEGV", "ABRT", "KILL", "TERM"])
async def test_a_stage_that_crashes_fails_the_attempt(bench, anywhere, name):
    why = await bench.fail("sh", "-c", f"sh -c 'echo half; kill -{name} $$' | cat", ">", "x")
    assert why.outcome == "failed" and "sh was ended by signal" in why.log_tail


@pytest.mark.parametrize("reaps", REAPING)
async def test_a_crash_is_seen_however_the_parent_reaps(bench, anywhere, reaps):
    program = f"import os, signal, time\npid = os.fork() or time.sleep(0.1) or os.abort()\n{reaps}"
    why = await bench.fail(sys.executable, "-c", f"{program}\nprint('half')", ">", "x")
    assert why.outcome == "failed" and "was ended by" in why.log_tail


async def test_a_task_that_is_signalled_every_time_fails_in_the_end(bench):
    run = bench.fail("sh", "-c", WAITS, ">", "x", tries=endings.MOST_HAND_BACKS)
    assert (await signalled(bench, run, signal.SIGTERM)).outcome == "failed"


async def test_untraced_a_signal_to_the_whole_job_is_still_seen(bench):
    run = bench.fail("sh", "-c", WAITS, ">", "x", trace_processes=False)
    why = await signalled(bench, run, signal.SIGTERM, whom=lambda pid: state_and_parent(pid)[1])
    assert why.outcome == "returned"


async def test_a_signal_that_the_command_ignores_does_no_harm(bench):
    run = bench.run("sh", "-c", f"trap '' USR1; {WAITS}", ">", "x")
    assert await signalled(bench, run, signal.SIGUSR1, signal.SIGWINCH) == {"x": b"half\nrest\n"}


async def test_a_suspended_command_stands_still_and_then_finishes(bench, anywhere):
    running = asyncio.create_task(bench.run("sh", "-c", WAITS, ">", "x"))
    await until(bench.pids.exists)
    pid = int(bench.pids.read_text())
    os.kill(pid, signal.SIGSTOP)
    bench.pids.with_suffix(".go").touch()
    assert not (await asyncio.wait([running], timeout=0.3))[0]
    os.kill(pid, signal.SIGCONT)
    assert await running == {"x": b"half\nrest\n"}


@pytest.mark.parametrize(
    "script",
    [
        "for n in $(seq 30); do yes | head -n 1 > /dev/null; done",
        "grep absent {input} | cat",
        "sleep 600 & kill $!",
        "sleep 600 & kill -9 $!",
        "for n in 1 2 3 4 5; do sleep 600 & a=$!; sleep 600 & kill $a $! || exit; wait; done",
        "timeout 0.01 sleep 600",
        "timeout -s KILL 0.01 sleep 600",
        "for n in $(seq 300); do /bin/true & done; wait",
        TIED,
        '"$PYTHON" -c "$POOL"',
        '"$PYTHON" -c "$BY_PIDFD"',
        "unshare -Urpf sh -c 'sleep 600 & kill -9 $!; sleep 600 & sleep 0.1; kill $!; wait'",
    ],
)
async def test_what_a_command_does_to_its_own_processes_is_its_business(bench, anywhere, script):
    env = {"PYTHON": sys.executable, "POOL": POOL, "BY_PIDFD": BY_PIDFD}
    assert await bench.run("sh", "-c", f"{script}\necho", ">", "x", env=env) == {"x": b"\n"}


@pytest.mark.xfail(
    strict=True, raises=NoResult, reason="journal/bugs/helper-dies-with-its-thread.md"
)
async def test_a_helper_may_die_with_the_thread_that_made_it(bench):
    script = '"$0" -c "$LAUNCH" && echo'
    run = bench.run("sh", "-c", script, sys.executable, ">", "x", env={"LAUNCH": TIED_TO_A_THREAD})
    assert await run == {"x": b"\n"}


async def test_a_job_that_the_end_of_its_pid_namespace_cuts_off_fails_the_attempt(bench):
    command = ("unshare", "-Urpf", "--kill-child", "sh", "-c", "sleep 600 & echo")
    assert "signal 9" in (await bench.fail(*command, ">", "x")).cause


async def test_a_helper_that_is_killed_before_its_parent_ends_fails_the_attempt(bench, anywhere):
    script = f"setpriv --pdeathsig KILL {STAGE}; echo"
    why = await signalled(bench, bench.fail("sh", "-c", script, ">", "x"), signal.SIGKILL)
    assert "signal 9" in why.cause


async def test_so_does_one_whose_parent_ends_before_the_keeper_looks(bench, anywhere):
    helper = 'echo half; echo $$ $PPID > "$PIDS.new"; mv "$PIDS.new" "$PIDS"; exec sleep 600'
    script = f"exec cat <(exec setpriv --pdeathsig KILL sh -c '{helper}')"
    run = asyncio.create_task(bench.fail("bash", "-c", script, ">", "x"))
    await until(bench.pids.exists)
    child, parent = map(int, bench.pids.read_text().split())
    keeper = state_and_parent(parent)[1]

    def sleeps(pid, name):
        return tracer.name_of(pid) == name and state_and_parent(pid)[0] == "S"

    def parent_is_done():
        call = Path(f"/proc/{parent}/syscall").read_text().split()[0]
        return call == str(tracer.CALLS.exit_group) or state_and_parent(parent)[0] == "Z"

    await until(lambda: sleeps(child, "sleep") and sleeps(parent, "cat"))
    os.kill(keeper, signal.SIGSTOP)
    try:
        await until(lambda: state_and_parent(keeper)[0] == "T")
        os.kill(child, signal.SIGKILL)
        await until(parent_is_done)
    finally:
        os.kill(keeper, signal.SIGCONT)
    assert "signal 9" in (await run).cause


@pytest.mark.xfail(
    strict=True,
    raises=pytest.fail.Exception,
    reason="journal/bugs/tied-helper-killed-from-outside.md",
)
@pytest.mark.parametrize(("end", "ptrace"), [("exit", True), ("exit", False), ("PIPE", False)])
async def test_so_it_does_if_that_parent_ends_unannounced(bench, end, ptrace):
    bench.runner._processes._may_trace = bench.runner._processes._require_ptrace = ptrace
    script, env = f'"$0" -c "$PARENT" $PPID {end}; true', {"PARENT": ENDS_UNANNOUNCED}
    run = asyncio.create_task(bench.fail("sh", "-c", script, sys.executable, ">", "x", env=env))
    await until(bench.pids.exists)
    helper, parent, keeper = map(int, bench.pids.read_text().split())
    os.kill(keeper, signal.SIGSTOP)
    try:
        await until(lambda: state_and_parent(keeper)[0] == "T")
        os.kill(helper, signal.SIGKILL)
        await until(lambda: state_and_parent(helper)[1] != parent)
    finally:
        os.kill(keeper, signal.SIGCONT)
    assert "signal 9" in (await run).cause


REAPED_UNSEEN = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/crash-reaped-while-seen.md"
)


@pytest.mark.parametrize("reaped", [False, pytest.param(True, marks=REAPED_UNSEEN)])
def test_a_helper_that_died_with_its_parent_may_be_reaped_while_it_is_seen(reaped):
    watch = tracer.Tracer(parent := os.getppid())
    with subprocess.Popen(["sleep", "600"]) as orphan:
        watch._tied[orphan.pid] = str(parent), signal.SIGKILL
        orphan.kill()
        os.waitid(os.P_PID, orphan.pid, os.WEXITED | os.WNOWAIT)
        if reaped:
            orphan.wait()
        watch.ended(orphan.pid, -signal.SIGKILL)
    assert not watch.killed


@pytest.mark.parametrize("killed", ["before", "after"])
@pytest.mark.parametrize("end", ["exit", "KILL", "PIPE"])
def test_the_order_of_the_two_ends_decides_and_not_that_of_their_reports(monkeypatch, killed, end):
    watch = tracer.Tracer(parent := os.getpid())
    parent_ends = {
        "exit": lambda: watch.exits(parent, 0),
        "KILL": lambda: watch.sends(parent, tracer.CALLS.kill, parent, signal.SIGKILL),
        "PIPE": lambda: watch._gets(parent, signal.SIGPIPE, tracer.SI_USER, parent),
    }[end]
    with subprocess.Popen(["sleep", "600"]) as helper:
        watch.sends(helper.pid, tracer.CALLS.prctl, tracer.PR_SET_PDEATHSIG, signal.SIGKILL)
        if killed == "after":
            parent_ends()
        helper.kill()
        os.waitid(os.P_PID, helper.pid, os.WEXITED | os.WNOWAIT)
        if killed == "before":
            parent_ends()
        orphan = tracer.describe(helper.pid) | {"PPid": [str(os.getppid())]}
        monkeypatch.setattr(tracer, "describe", lambda _: orphan)
        watch.ended(helper.pid, -signal.SIGKILL)
    assert bool(watch.killed) == (killed == "before")


async def test_a_kill_counts_if_the_helper_has_untied_itself_and_lived_on(bench, anywhere):
    helper = "setpriv --pdeathsig KILL setpriv --pdeathsig clear sh -c 'echo $$ > p; exec sleep 60'"
    script = f"({helper} & until [ -s p ]; do sleep 0.01; done)"
    script += '; mv p "$PIDS"; until [ -e "$PIDS.go" ]; do sleep 0.01; done; echo'
    why = await signalled(bench, bench.fail("sh", "-c", script, ">", "x"), signal.SIGKILL)
    assert "signal 9" in why.cause


@pytest.mark.skipif(not shutil.which("strace"), reason="strace is not installed")
async def test_a_command_that_is_a_tracer_itself_can_be_left_untraced(bench):
    command = ("strace", "-o", "{output}/x", "true")
    assert subprocess.run([*command[:2], os.devnull, "true"]).returncode == 0
    assert b"execve" in (await bench.run(*command, trace_processes=False))["x"]


@pytest.mark.parametrize(
    ("command", "left"),
    [
        (["cp", "{input}", "copy"], "'work/copy'"),
        (["cp", "{input}", "copy", ">", "log"], "'out/log', 'work/copy'"),
        (["gzip", "{input}"], "'in/0/a.dat.gz'"),
        (["mkdir", "{output}/folder"], "no file"),
    ],
)
async def test_an_empty_output_fails_and_names_what_was_left(bench, command, left):
    why = await bench.fail(*command)
    assert (why.outcome, why.cause) == ("failed", "empty output")
    assert f"The command left {left}." in why.log_tail
    assert not any((await bench.run(*command, allow_empty_output=True)).values())


async def test_an_empty_input_may_give_an_empty_file_but_not_none(bench):
    inputs = [bench.storage.stage(b"")]
    assert await bench.run("cat", "{input}", ">", "x", inputs=inputs) == {"x": b""}
    assert (await bench.fail("cp", "{input}", "copy", inputs=inputs)).cause == "empty output"


async def test_threads_follow_the_declared_cores_unless_the_campaign_sets_them(bench):
    command, cores = ("printenv", "OMP_NUM_THREADS", ">", "x"), Resources(cores=3)
    assert await bench.run(*command, resources=cores) == {"x": b"3\n"}
    assert await bench.run(*command, resources=cores, env={"OMP_NUM_THREADS": "5"}) == {"x": b"5\n"}


EXECS_FROM_A_THREAD = """
import os, sys, threading, time
threading.Thread(target=time.sleep, args=[600]).start()
threading.Thread(target=os.execvp, args=[sys.argv[1], sys.argv[1:]]).start()
time.sleep(600)
"""


async def test_any_thread_may_start_another_program(bench, anywhere):
    launcher = sys.executable, "-c", EXECS_FROM_A_THREAD
    assert await bench.run(*launcher, "echo", ">", "x", time_limit_s=20) == {"x": b"\n"}
    why = await bench.fail(*launcher, "sh", "-c", "echo; exit 3", ">", "x", time_limit_s=20)
    assert why.cause == "exit 3"
