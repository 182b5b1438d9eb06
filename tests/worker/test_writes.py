"""What it costs to see a stage's files: no wait for a file system, and no stop for others."""

import ctypes
import mmap
import os
import subprocess
import sys
from unittest.mock import Mock

import pytest

from carousel.worker import proc, resuming, roles, writes
from carousel.worker.job import NoResult
from tests.support.expected_failures import known

# In one read, since the file changes in length between two.
OWN_STATUS = "read -r pid rest < /proc/self/stat; cat /proc/$pid/status"
# The name lies in a page of a file that nothing has touched. Another is at no valid address.
OPENS = """
import ctypes, mmap, os
page = ctypes.c_char.from_buffer(mmap.mmap(os.open("name", os.O_RDWR), 0))
assert ctypes.CDLL(None).creat(ctypes.c_void_p(-1), 0o600) < 0
os.write(file := ctypes.CDLL(None).creat(ctypes.byref(page), 0o600), b"half")
os.close(file)
while True:
    print(1)
"""


def test_a_path_is_not_read_from_a_page_that_has_yet_to_come(tmp_path):
    (file := tmp_path / "name").write_bytes(b"/a\0")
    with file.open("r+b") as opened, mmap.mmap(opened.fileno(), 0) as page:
        where = os.getpid(), proc.AT_FDCWD, ctypes.addressof(ctypes.c_char.from_buffer(page))
        with pytest.raises(BlockingIOError):
            proc.path_named(*where)
        assert page[0] and proc.path_named(*where) == "/a"


async def test_it_is_read_after_the_call(bench):
    command = "sh", "-c", 'printf cut > name; "$0" -c "$OPENS" | head', sys.executable, ">", "x"
    assert "work/cut" in (await bench.fail(*command, env={"OPENS": OPENS})).log_tail


@pytest.mark.skipif(not resuming.WORKS_HERE, reason="all processes are watched on this machine")
@pytest.mark.parametrize("place", ["LOOP", "( LOOP )", "echo | { LOOP; }", "sh -c 'LOOP'"])
async def test_redirections_stop_no_process_that_cannot_lose_a_reader(bench, place):
    loop = f"for n in $(seq 2000); do echo > /dev/null; done; {OWN_STATUS}"
    status = (await bench.run("bash", "-c", place.replace("LOOP", loop), ">", "x"))["x"]
    assert int(status.partition(b"\nvoluntary_ctxt_switches:")[2].split()[0]) < 1_000


async def test_a_process_that_has_given_up_its_powers_can_still_be_watched(bench):
    found = await bench.run("grep", "NoNewPrivs", "/proc/self/status", ">", "x")
    assert found["x"].split()[1] == b"1"


def test_a_program_that_prints_on_with_no_reader_is_searched_for_files_once(monkeypatch):
    monkeypatch.setattr(proc, "family_of", search := Mock(wraps=proc.family_of))
    with subprocess.Popen("cat", stdin=subprocess.PIPE, stdout=subprocess.PIPE) as stage:
        stage.stdout.close()
        process = roles.Process(stage.pid, None, Mock(), writes.Files([]))
        for _ in range(3):
            process.got_sigpipe()
    assert search.call_count == 1


OF_32_BITS = """
void _start(void) {
    for (int file = 3, call;; file ^= 2)
        asm volatile("int $0x80" : "=a"(call) : "a"(4), "b"(file), "c"("."), "d"(1));
}
"""


@pytest.mark.parametrize(
    "file", ["$CAROUSEL_OUTPUT/o", pytest.param("t", marks=known("no filter sees its calls"))]
)
async def test_a_stage_of_32_bits_fails_if_it_cuts_an_inherited_file(bench, tmp_path, file):
    build = f"gcc -m32 -nostdlib -static -fno-pie -fno-stack-protector -x c - -o {tmp_path}/p"
    if subprocess.run(build, shell=True, input=OF_32_BITS, text=True).returncode:
        pytest.skip("no program of 32 bits can be built here")
    try:
        assert not await bench.run("sh", "-c", f"exec 3> {file}; {tmp_path}/p | head -c1", ">", "x")
    except NoResult as why:
        assert "it also wrote to" in why.log_tail


@known("each PIPE is a stop")
async def test_a_program_that_prints_on_with_no_reader_runs_at_full_speed(bench):
    loop = "trap '' PIPE; for n in $(seq 2000); do echo; done 2>&-"
    status = f"{OWN_STATUS} > $CAROUSEL_OUTPUT/x"
    found = (await bench.run("bash", "-c", f"( yes; {loop}; {status} ) | :"))["x"]
    assert int(found.partition(b"\nvoluntary_ctxt_switches:")[2].split()[0]) < 1_000


# It has a file of its own while its parent loses its reader and ends, as `sort` and `tac` may.
OUTLIVES = """
import os, sys, time
def write():
    global file
    os.write(file := os.open("t", os.O_WRONLY | os.O_CREAT), b"part")
def outlive(parent=os.getppid()):
    os.write(1, b"a\\n"), os.close(1)
    while os.getppid() == parent:
        time.sleep(0.01)
exec(sys.argv[1])
"""
MAY_HAVE_USED_IT = pytest.mark.xfail(strict=True, raises=NoResult, reason="a result may come of it")


@pytest.mark.parametrize(
    ("steps", "is_sound"),
    [
        pytest.param("write(); os.unlink('t'); outlive()", True, marks=MAY_HAVE_USED_IT),
        pytest.param(
            "write(); os.close(file); outlive(); os.unlink('t')", True, marks=MAY_HAVE_USED_IT
        ),
        pytest.param("write(); outlive(); os.unlink('t')", True, marks=MAY_HAVE_USED_IT),
        pytest.param("outlive(); write(); os.unlink('t')", True, marks=MAY_HAVE_USED_IT),
        ("write(); outlive()", False),
        ("write(); os.close(file); outlive()", False),
        ("write(); outlive(); os.link('t', 'u'); os.unlink('t')", False),
        ("outlive(); write(); os.unlink('t'); write()", False),
        ("outlive(); write(); os.system('for n in $(seq 1100); do (:); done')", False),
    ],
)
async def test_a_child_that_outlives_a_stage_may_still_remove_its_own_file(bench, steps, is_sound):
    """It does not help that the script removes the file, since it may have read it by then."""
    lines = '{ cat <(exec "$0" -c "$OUTLIVES" "$1") /dev/zero | head -n 1; } 2>&1 | cat; rm -f t u'
    command = "bash", "-c", lines, sys.executable, steps, ">", "x"
    if is_sound:
        assert await bench.run(*command, env={"OUTLIVES": OUTLIVES}) == {"x": b"a\n"}
    else:
        assert "also wrote to" in (await bench.fail(*command, env={"OUTLIVES": OUTLIVES})).log_tail


async def test_a_result_that_a_survivor_makes_from_a_cut_temporary_file_does_not_commit(bench):
    counts = "sort > t; wc -l < t >&3; rm t"
    lines = f"exec 3> n; seq 500000 | tee >({counts}) | head -n 100000"
    assert "also wrote to" in (await bench.fail("bash", "-c", lines, ">", "x")).log_tail
