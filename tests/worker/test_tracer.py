"""Every crash and every signal from outside is seen, and the command's own signals are known."""

import asyncio
import os
import shutil
import signal
import subprocess
import sys

import pytest

from carousel.worker import tracer
from tests.support.bench import WAITS, line_to_add, signalled, state_and_parent
from tests.support.sites import until

pytestmark = pytest.mark.usefixtures("no_notice")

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
    "os.waitpid(pid, 0x2000_0000)",  # __WNOTHREAD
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
TIED = 'setpriv --pdeathsig KILL sh -c "touch ready; while :; do :; done" &'
TIED += " until [ -e ready ]; do sleep 0.01; done"
# Linux signals the helper when the thread that made it ends, though the process goes on.
TIED_TO_A_THREAD = """
import os, subprocess, threading, time
def launch():
    helper = "touch ready; while :; do :; done"
    helpers.append(subprocess.Popen(["setpriv", "--pdeathsig", "KILL", "sh", "-c", helper]))
    while not os.path.exists("ready"):
        time.sleep(0.01)
helpers = []
(thread := threading.Thread(target=launch)).start()
thread.join()
assert helpers[0].wait() == -9
"""
# Once it has said who is who, it needs nothing of the runner until it is dead.
ENDS_UNANNOUNCED = """
import ctypes, os, pathlib, signal, sys
libc, (reading, writing) = ctypes.CDLL(None), os.pipe()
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
libc.syscall({"x86_64": 60, "aarch64": 93}[os.uname().machine], 0)
"""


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
async def test_a_stage_that_is_ended_from_outside_gives_no_result(bench, script, number, outcome):
    # A KILL of the command's own must not excuse the other.
    run = bench.fail("sh", "-c", f"sleep 600 & kill -9 $!; {script}", ">", "x")
    why = await signalled(bench, run, number)
    assert why.outcome == outcome and f"signal {number}" in why.cause


@pytest.mark.parametrize("name", ["SEGV", "ABRT", "KILL", "TERM"])
async def test_a_stage_that_crashes_fails_the_attempt(bench, name):
    why = await bench.fail("sh", "-c", f"sh -c 'echo half; kill -{name} $$' | cat", ">", "x")
    assert why.outcome == "failed" and "sh was ended by signal" in why.log_tail


@pytest.mark.parametrize("reaps", REAPING)
async def test_a_crash_is_seen_however_the_parent_reaps(bench, reaps):
    program = f"import os, signal, time\npid = os.fork() or time.sleep(0.1) or os.abort()\n{reaps}"
    why = await bench.fail(sys.executable, "-c", f"{program}\nprint('half')", ">", "x")
    assert why.outcome == "failed" and "was ended by" in why.log_tail


async def test_a_signal_that_the_command_ignores_does_no_harm(bench):
    run = bench.run("sh", "-c", f"trap '' USR1; {WAITS}", ">", "x")
    assert await signalled(bench, run, signal.SIGUSR1, signal.SIGWINCH) == {"x": b"half\nrest\n"}


async def test_a_suspended_command_stands_still_and_then_finishes(bench):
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
        '"$PYTHON" -c "$POOL"',
        '"$PYTHON" -c "$BY_PIDFD"',
        "unshare -Urpf sh -c 'sleep 600 & kill -9 $!; sleep 600 & sleep 0.1; kill $!; wait'",
    ],
)
async def test_what_a_command_does_to_its_own_processes_is_its_business(bench, script):
    env = {"PYTHON": sys.executable, "POOL": POOL, "BY_PIDFD": BY_PIDFD}
    fields = {"env": env, "may_fail": ["timeout:124x1", "timeout:KILLx1", "grep:1"]}
    assert await bench.run("sh", "-c", f"{script}\necho", ">", "x", **fields) == {"x": b"\n"}


async def test_a_job_that_the_end_of_its_pid_namespace_cuts_off_fails_the_attempt(bench):
    command = ("unshare", "-Urpf", "--kill-child", "sh", "-c", "sleep 600 & echo")
    assert "signal 9" in (await bench.fail(*command, ">", "x")).cause


async def test_a_helper_that_is_killed_before_its_parent_ends_fails_the_attempt(bench):
    script = f"setpriv --pdeathsig KILL {STAGE}; echo"
    why = await signalled(bench, bench.fail("sh", "-c", script, ">", "x"), signal.SIGKILL)
    assert "signal 9" in why.cause


async def test_so_it_does_if_that_parent_ends_unannounced(bench):
    script, env = '"$0" -c "$PARENT" $PPID; true', {"PARENT": ENDS_UNANNOUNCED}
    run = asyncio.create_task(bench.fail("sh", "-c", script, sys.executable, ">", "x", env=env))
    await until(bench.pids.exists)
    helper, parent, runner = map(int, bench.pids.read_text().split())
    os.kill(runner, signal.SIGSTOP)
    try:
        await until(lambda: state_and_parent(runner)[0] == "T")
        os.kill(helper, signal.SIGKILL)
        await until(lambda: state_and_parent(helper)[1] != parent)
    finally:
        os.kill(runner, signal.SIGCONT)
    assert "signal 9" in (await run).cause


@pytest.mark.skipif(not shutil.which("strace"), reason="strace is not installed")
async def test_a_command_that_is_a_tracer_itself_can_be_left_untraced(bench):
    command = ("strace", "-o", "{output}/x", "true")
    assert subprocess.run([*command[:2], os.devnull, "true"]).returncode == 0
    assert b"execve" in (await bench.run(*command, trace_processes=False))["x"]


EXECS_FROM_A_THREAD = """
import os, sys, threading, time
threading.Thread(target=time.sleep, args=[600]).start()
threading.Thread(target=os.execvp, args=[sys.argv[1], sys.argv[1:]]).start()
time.sleep(600)
"""


async def test_any_thread_may_start_another_program(bench):
    launcher = sys.executable, "-c", EXECS_FROM_A_THREAD
    assert await bench.run(*launcher, "echo", ">", "x", time_limit_s=20) == {"x": b"\n"}
    why = await bench.fail(*launcher, "sh", "-c", "echo; exit 3", ">", "x", time_limit_s=20)
    assert why.cause == "exit 3"


BLOCKS = """
import ctypes, os, signal, subprocess, threading, time
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM, signal.SIGALRM])
def take(number):
    wanted = (ctypes.c_ulong * 16)(1 << number - 1)
    assert ctypes.CDLL(None).sigwaitinfo(wanted, None) == number
def tell():
    os.system('echo $PPID > "$PIDS.new"; mv "$PIDS.new" "$PIDS"')
print("half", flush=True)
"""
OWN_TERMS = [
    "os.kill(os.getpid(), 15)",
    "os.killpg(0, 15)",
    "signal.pthread_kill(threading.get_ident(), 15)",
    "ctypes.CDLL(None).sigqueue(os.getpid(), 15, None)",
    "os.system('kill $PPID')",
]


@pytest.mark.parametrize("end", ["take(15)", "while not signal.sigpending(): time.sleep(0.01)"])
async def test_a_signal_whose_sender_is_never_asked_for_is_still_from_outside(bench, end):
    program = f"{BLOCKS}os.kill(os.getpid(), 15); take(15); tell()\n{end}"
    why = await signalled(bench, bench.fail(sys.executable, "-c", program, ">", "x"), 15)
    assert (why.outcome, why.cause) == ("returned", "signal 15 (Terminated) from outside")


@pytest.mark.parametrize("end", ["take(15)", "assert signal.sigpending()"])
@pytest.mark.parametrize("send", OWN_TERMS)
async def test_unless_the_command_has_sent_it(bench, send, end):
    timer = "signal.setitimer(signal.ITIMER_REAL, 0.001); take(signal.SIGALRM)"
    assert await bench.run(sys.executable, "-c", f"{BLOCKS}{timer}\n{send}\n{end}", ">", "x")


async def test_a_signal_that_is_taken_long_after_its_sender_has_ended_is_the_commands_own(bench):
    program = f"{BLOCKS}os.system('kill $PPID'); time.sleep(1.2); signal.sigwait([15])"
    assert await bench.run(sys.executable, "-c", program, ">", "x")


def test_the_id_of_a_process_that_ended_long_ago_may_be_a_strangers(monkeypatch):
    monkeypatch.setattr(tracer, "ID_UNUSED_S", 0, raising=False)
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as command:
        watch = tracer.Tracer(command.pid)
        watch.ended(os.getpid(), 0)
        watch._gets(command.pid, signal.SIGTERM, tracer.SI_USER, os.getpid())
    assert watch.signalled and watch.signalled[0] == signal.SIGTERM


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


COMMAND = os.getpid()


def stop(event):
    return event << 8 | signal.SIGTRAP


@pytest.fixture
def watch(monkeypatch):
    """Each request fails, as it does for a process that has just been killed."""
    monkeypatch.setattr(tracer.ptrace._libc, "ptrace", lambda *_: -1)
    return tracer.Tracer(COMMAND)


def test_a_parent_that_is_killed_as_it_forks_reports_no_child(watch):
    watch.stopped(COMMAND, stop(tracer.EVENT_FORK))
    assert watch._live == {COMMAND}


def test_a_thread_that_execs_gives_up_its_id_and_is_stepped_no_more(watch, monkeypatch):
    thread = os.getppid()

    def ptrace(request, _thread, _address, data):
        if request == tracer.ptrace.GETEVENTMSG:
            data._obj.value = thread

    monkeypatch.setattr(tracer.ptrace._libc, "ptrace", ptrace)
    watch.stopped(thread, stop(tracer.EVENT_STOP))
    watch._stepped = {COMMAND, thread}
    watch.stopped(COMMAND, stop(tracer.EVENT_EXEC))
    assert (watch._live, watch._stepped, watch._early) == ({COMMAND}, set(), set())


@pytest.mark.parametrize("late", ["in the group", "in another", "in a new one with its id"])
def test_a_kill_of_a_group_covers_a_child_that_was_born_meanwhile(watch, late):
    first = subprocess.Popen(["sleep", "600"], process_group=0)
    watch._born(first.pid)
    watch._sends(COMMAND, tracer.CALLS.kill, -first.pid, signal.SIGKILL)
    child = subprocess.Popen(["sleep", "600"], process_group=first.pid * (late != "in another"))
    if late == "in a new one with its id":
        watch._born(first.pid)
    with first, child:
        first.kill()
        child.kill()
        os.waitid(os.P_PID, child.pid, os.WEXITED | os.WNOWAIT)
        watch.ended(child.pid, -signal.SIGKILL)
    assert [end.crashed for end in watch.ends()] == [True] * (late != "in the group")


@pytest.mark.parametrize("tied", [TIED, '"$PYTHON" -c "$LAUNCH"'])
async def test_a_helper_that_dies_with_its_parent_needs_the_printed_line(bench, tied):
    """Its KILL cannot be told from the one that a lack of memory brings."""
    command, env = (
        ("sh", "-c", f"{tied}\necho", ">", "x"),
        {"PYTHON": sys.executable, "LAUNCH": TIED_TO_A_THREAD},
    )
    why = await bench.fail(*command, env=env)
    assert await bench.run(*command, env=env, **line_to_add(why))


async def test_a_crash_under_a_parent_that_ignores_its_children_commits_nothing(bench):
    why = await bench.fail(sys.executable, "-c", IGNORES_CHILDREN, ">", "x")
    assert why.outcome == "failed" and "was ended by" in why.log_tail


def test_a_fork_may_be_reported_after_the_child_has_ended(monkeypatch):
    parent, child = os.getppid(), os.getpid()

    def ptrace(request, _thread, _address, data):
        if request == tracer.ptrace.GETEVENTMSG:
            data._obj.value = child

    monkeypatch.setattr(tracer.ptrace._libc, "ptrace", ptrace)
    watch = tracer.Tracer(parent)
    for status in (1, 2):  # the second time, its id is in use again
        watch.stopped(child, stop(tracer.EVENT_STOP))
        watch.ended(child, status)
        watch.stopped(parent, stop(tracer.EVENT_FORK))
        watch.orphaned(child)
        assert watch.ends()[-1].status == status and child not in watch._live
