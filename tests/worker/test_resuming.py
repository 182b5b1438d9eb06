"""Neither tracing nor a suspension cuts a system call short."""

import signal
import subprocess
import sys

import pytest

from carousel.worker import resuming
from tests.support.bench import signalled

pytestmark = [
    pytest.mark.usefixtures("no_notice"),
    pytest.mark.skipif(not resuming.WORKS_HERE, reason="this machine's registers are not known"),
]

# A child disturbs its parent three times, each while that waits within one large call.
SCENE = """
import ctypes, os, random, signal, socket, sys, threading, time
from signal import *
DATA = random.Random(1).randbytes(4_000_000)
def wait_for(condition):
    while not condition():
        time.sleep(0.001)
def state(pid):
    return open(f"/proc/{pid}/stat").read().rpartition(")")[2].split()[0]
def send(number):
    os.kill(parent, number)
    wait_for(lambda: "ShdPnd:\\t" + 16 * "0" in open(f"/proc/{parent}/status").read())
def suspend(pid=None):
    os.kill(pid or parent, SIGSTOP)
    wait_for(lambda: state(pid or parent) in "tT")
    os.kill(pid or parent, SIGCONT)
def end_a_sibling():
    os.kill(pid := siblings.pop(), SIGKILL)
    wait_for(lambda: "TracerPid:\\t0" in open(f"/proc/{pid}/status").read())
def handle(number):
    signal(number, lambda *_: handled.append(number))
prepare, call, disturb = sys.argv[1:]
parent, handled = os.getpid(), []
siblings = [os.fork() or pause() for _ in range(3)]
ours, theirs = socket.socketpair()
reading, writing = (theirs.fileno(), ours.fileno()) if "ours" in call else os.pipe()
if not (child := os.fork()):
    os.close(writing)
    got, source = b"", open(reading, "rb")
    for _ in range(3):
        got += source.read(500_000)
        wait_for(lambda: state(parent) == "S")
        exec(disturb)
    got += source.read()
    os.write(1, b"%d " % len(got) if DATA.startswith(got) else b"garbled ")
    os._exit(0)
os.close(reading)
exec(prepare)
written = eval(call)
os.close(writing)
os.waitpid(child, 0)
assert not pthread_sigmask(SIG_BLOCK, []) and bool(handled) == ("handle" in prepare)
for pid in siblings:
    os.kill(pid, SIGKILL)
print(written)
"""
WRITE = "os.write(writing, DATA)"
PIECES = "[DATA[:10], b'', DATA[10:900_000], DATA[900_000:900_001], DATA[900_001:], b'']"
WHOLE = [b"4000000"] * 2


async def sizes(bench, prepare, call, disturb):
    """Give the bytes that were read, and those that the call says it wrote."""
    command = sys.executable, "-c", "import os; exec(os.environ['SCENE'])", prepare, call, disturb
    return (await bench.run(*command, ">", "x", env={"SCENE": SCENE}, time_limit_s=20))["x"].split()


@pytest.mark.parametrize("disturb", ["end_a_sibling()", "suspend()", "send(SIGWINCH)"])
@pytest.mark.parametrize(
    "call",
    [
        WRITE,
        f"os.writev(writing, {PIECES})",
        f"os.pwritev(writing, {PIECES}, -1)",
        "ours.send(DATA)",
        f"ours.sendmsg({PIECES})",
        "os.sendfile(ours.fileno(), os.open('data', 0), 0, len(DATA))",
    ],
)
async def test_one_call_writes_everything(bench, call, disturb):
    assert await sizes(bench, "open('data', 'wb').write(DATA)", call, disturb) == WHOLE


@pytest.mark.parametrize(
    ("prepare", "disturb"),
    [
        ("signal(SIGHUP, SIG_IGN)", "send(SIGHUP)"),
        ("handle(SIGCONT)", "suspend()"),
        ("handle(SIGCHLD)", "suspend(siblings[0])"),
        ("ctypes.CDLL(None).signalfd(-1, bytes([1] + [0] * 127), 0)", "end_a_sibling()"),
    ],
)
async def test_so_it_does_whatever_the_program_makes_of_signals(bench, prepare, disturb):
    assert await sizes(bench, prepare, WRITE, disturb) == WHOLE


async def test_so_it_does_if_another_thread_takes_the_signal(bench):
    thief = """if True:
        def steal():
            while True:
                pthread_sigmask(SIG_BLOCK, [SIGUSR1]), pthread_sigmask(SIG_SETMASK, [])
        threading.Thread(target=steal, daemon=True).start()
    """
    assert await sizes(bench, thief, WRITE, "end_a_sibling()") == WHOLE


FORKS = """
import os, threading
threading.Thread(target=threading.Event().wait, daemon=True).start()
os.system('echo $PPID > "$PIDS.new"; mv "$PIDS.new" "$PIDS"')
while os.system('kill -CONT $PPID') or not os.path.exists(os.environ["PIDS"] + ".go"):
    pass
print()
"""


@pytest.mark.parametrize("to", ["| cat", ""])
async def test_a_suspension_beside_forking_threads_hands_back_a_writer_to_a_pipe(bench, to):
    command = "sh", "-c", f'"$0" -c "$FORKS" {to}', sys.executable, ">", "x"
    run = (bench.fail if to else bench.run)(*command, env={"FORKS": FORKS})
    end = await signalled(bench, run, signal.SIGSTOP, signal.SIGCONT)
    assert (end.outcome, end.cause) == ("returned", "write cut short") if to else end
    assert await bench.run(*command, env={"FORKS": FORKS})


# A child reads a little of its parent's one large write, and ends. Another then reads the rest.
OF_32_BITS = """
char data[1000000], got[1000000];
int call(int number, int a, void *b, int c) {
    asm volatile("int $0x80" : "+a"(number) : "b"(a), "c"(b), "d"(c) : "memory");
    return number;
}
enum { EXIT = 1, FORK, READ, WRITE, CLOSE = 6, WAIT, PIPE = 42, WRITEV = 146 };
int ends[2];
int put(int done) {
    int pieces[] = {0, 0, (int)data + done, sizeof data - done};
    if (IN_PIECES) return call(WRITEV, ends[1], pieces, 2);
    return call(WRITE, ends[1], data + done, pieces[3]);
}
void _start() {
    call(PIPE, (int)ends, 0, 0);
    if (!call(FORK, 0, 0, 0)) call(EXIT, !call(READ, ends[0], got, 1), 0, 0);
    int done = put(0);
    if (!call(FORK, 0, 0, 0)) {
        call(CLOSE, ends[1], 0, 0);
        while (call(READ, ends[0], got, sizeof got) > 0) {}
        call(EXIT, 0, 0, 0);
    }
    while (GOES_ON && done < sizeof data) done += put(done);
    call(CLOSE, ends[1], 0, 0);
    while (call(WAIT, -1, 0, 0) > 0) {}
    if (GOES_ON || IN_PIECES) call(WRITE, 1, "end", 3);
    call(EXIT, 0, 0, 0);
}
"""


@pytest.mark.parametrize("in_pieces", [0, 1])
async def test_a_program_of_32_bits_commits_only_if_it_writes_the_rest(bench, tmp_path, in_pieces):
    for goes_on in (0, 1):
        build = "gcc -m32 -nostdlib -static -fno-pie -fno-stack-protector -x c -"
        build += f" -DGOES_ON={goes_on} -DIN_PIECES={in_pieces} -o {tmp_path}/{goes_on}"
        if subprocess.run(build, shell=True, input=OF_32_BITS, text=True).returncode:
            pytest.skip("no program of 32 bits can be built here")
    why = await bench.fail(f"{tmp_path}/0", ">", "x")
    assert (why.outcome, why.cause) == ("returned", "write cut short")
    assert await bench.run(f"{tmp_path}/1", ">", "x") == {"x": b"end"}


async def test_a_signal_that_the_program_handles_still_ends_the_call_with_the_right_count(bench):
    disturb = "suspend() if len(got) < 10**6 else send(SIGALRM)"
    read, written = map(int, await sizes(bench, "handle(SIGALRM)", WRITE, disturb))
    assert 10**6 <= read == written < 1.5 * 10**6


async def test_a_reader_that_leaves_ends_the_call(bench):
    disturb = "suspend() if len(got) < 10**6 else os._exit(0)"
    (written,) = map(int, await sizes(bench, "", WRITE, disturb))
    assert 10**6 <= written < 1.5 * 10**6


# The timer's signal is ignored, so it would never come to a process that is not traced.
READS = """
import ctypes, os, signal, socket, sys
SIZE = 10**7
ours, theirs = socket.socketpair()
if "ours" in sys.argv[1] and not os.fork():
    os._exit(theirs.sendall(bytes(SIZE)) or 0)
open("data", "wb").write(bytes(SIZE))
data, copy = os.open("data", 0), os.open("copy", os.O_WRONLY | os.O_CREAT)
signal.signal(signal.SIGALRM, signal.SIG_IGN)
signal.setitimer(signal.ITIMER_REAL, 0.002, 0.002)
print(eval(sys.argv[1]))
"""


@pytest.mark.parametrize(
    "call",
    [
        "len(os.read(os.open('/dev/urandom', 0), SIZE))",
        "ctypes.CDLL(None).syscall(318, ctypes.create_string_buffer(SIZE), SIZE, 0)",
        "len(ours.recv(SIZE, socket.MSG_WAITALL))",
        "len(ours.recvmsg(SIZE, 0, socket.MSG_WAITALL)[0])",
        "os.sendfile(copy, data, None, 2 * SIZE)",
        "os.copy_file_range(data, copy, SIZE)",
    ],
)
async def test_one_call_reads_everything(bench, call):
    assert await bench.run(sys.executable, "-c", READS, call, ">", "x") == {"x": b"10000000\n"}
