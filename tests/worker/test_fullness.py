"""Nothing commits that ran while the scratch was full, since it may have ignored a failed write.

Each scene has its own mounts, since a new one here would retire the runners of other tests.
"""

import asyncio
import errno
import itertools
import os
import subprocess
import sys
from pathlib import Path

import pytest

from carousel.worker import fullness
from carousel.worker.endings import MOST_HAND_BACKS
from tests.support.bench import AS_ROOT, WAITS, Bench, needs_namespaces
from tests.support.sites import until
from tests.support.source_tree import ROOT


async def ending_on_a_full_disk_is_the_workers_trouble(bench):
    ways = "cat /dev/zero", "echo; cd {output}; seq 99 | xargs touch"
    for fills, trace in itertools.product(ways, [True, False]):
        why = await bench.fail("sh", "-c", f"{fills}; true", ">", "x", trace_processes=trace)
        assert (why.outcome, why.cause) == ("worker", "scratch full")
    assert await bench.run("echo", ">", "x")


async def one_that_has_made_room_again_is_handed_back_and_fails_in_the_end(bench):
    command = "sh", "-c", "cat /dev/zero > t; n=$(wc -c < t); rm t; echo $n", ">", "x"
    assert (await bench.fail(*command)).outcome == "returned"
    assert (await bench.fail(*command, tries=MOST_HAND_BACKS)).outcome == "failed"


async def so_is_one_whose_exit_removes_a_file_with_no_name(bench):
    command = "sh", "-c", "exec 3> t; rm t; echo; printf %3000000s >&3; exit 0", ">", "x"
    for _ in range(5):
        assert (await bench.fail(*command)).cause == "scratch full"


async def so_is_one_that_has_the_room_back_with_its_next_call(bench):
    fills = "import os; f = os.open('t', os.O_CREAT | os.O_RDWR); os.remove('t');"
    for frees in ["os.close(f)", "os.ftruncate(f, 0)"] * 5:
        code = f"{fills} n = os.write(f, bytes(3_000_000)); {frees}; print(n)"
        assert (await bench.fail(sys.executable, "-Sc", code, ">", "x")).cause == "scratch full"


async def so_is_one_whose_neighbour_has_filled_the_disk_and_gone(bench):
    waits = WAITS.partition("until")[0] + 'read line < "$PIDS.go"'
    os.mkfifo(go := bench.pids.with_suffix(".go"))
    first = asyncio.create_task(bench.fail("sh", "-c", waits, ">", "x"))
    await until(bench.pids.exists)
    assert (await bench.fail("cat", "/dev/zero", ">", "x")).cause == "exit 1"
    await asyncio.to_thread(go.write_text, "\n")
    assert ((await first).outcome, (await first).cause) == ("returned", "scratch full")


@needs_namespaces
@pytest.mark.parametrize(
    "scene",
    [
        ending_on_a_full_disk_is_the_workers_trouble,
        one_that_has_made_room_again_is_handed_back_and_fails_in_the_end,
        so_is_one_whose_exit_removes_a_file_with_no_name,
        so_is_one_that_has_the_room_back_with_its_next_call,
        so_is_one_whose_neighbour_has_filled_the_disk_and_gone,
    ],
)
def test_on_a_small_disk(scene, tmp_path):
    python = sys.executable, "-m", "tests.worker.test_fullness", scene.__name__, tmp_path
    assert subprocess.run([*AS_ROOT, "--mount", *python], cwd=ROOT).returncode == 0


@pytest.mark.parametrize(("refusal", "is_full"), [(errno.EDQUOT, True), (errno.EMFILE, False)])
def test_a_quota_counts_as_a_full_disk(tmp_path, monkeypatch, refusal, is_full):
    def refuse(path, mode):
        Path(path).touch()
        raise OSError(refusal, os.strerror(refusal))

    was_full = fullness.watch(str(tmp_path))
    with monkeypatch.context() as patch:
        patch.setattr(fullness, "open", refuse, raising=False)
        assert fullness.look(str(tmp_path)) == is_full
    assert not fullness.look(str(tmp_path))
    assert was_full() == is_full and os.listdir(tmp_path) == [fullness.MARK]


async def play(scene, folder):
    (disk := folder / "scratch").mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2m,nr_inodes=99", "x", disk], check=True)
    await scene(bench := Bench(folder))
    await bench.runner.close()


if __name__ == "__main__":
    asyncio.run(play(globals()[sys.argv[1]], Path(sys.argv[2])))
