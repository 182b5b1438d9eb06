"""Nothing commits that ran while the scratch was full, since it may have ignored a failed write."""

import asyncio
import os
import subprocess

import pytest

from carousel.worker.endings import MOST_HAND_BACKS
from tests.support.bench import WAITS, Bench
from tests.support.sites import until

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="it mounts")


@pytest.fixture
async def bench(tmp_path):
    (disk := tmp_path / "scratch").mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2m,nr_inodes=99", "x", disk], check=True)
    try:
        yield (made := Bench(tmp_path))
        await made.runner.close()
    finally:
        subprocess.run(["umount", "-l", disk], check=True)


@pytest.mark.parametrize("trace", [True, False])
@pytest.mark.parametrize("fills", ["cat /dev/zero", "echo; cd {output}; seq 99 | xargs touch"])
async def test_a_command_that_ends_on_a_full_disk_is_the_workers_trouble(bench, fills, trace):
    why = await bench.fail("sh", "-c", f"{fills}; true", ">", "x", trace_processes=trace)
    assert (why.outcome, why.cause) == ("worker", "scratch full")
    assert await bench.run("echo", ">", "x")


async def test_one_that_has_made_room_again_is_handed_back_and_fails_in_the_end(bench):
    command = "sh", "-c", "cat /dev/zero > t; n=$(wc -c < t); rm t; echo $n", ">", "x"
    assert (await bench.fail(*command)).outcome == "returned"
    assert (await bench.fail(*command, tries=MOST_HAND_BACKS)).outcome == "failed"


async def test_so_is_one_whose_neighbour_has_filled_the_disk_and_gone(bench):
    waits = WAITS.partition("until")[0] + 'read line < "$PIDS.go"'
    os.mkfifo(go := bench.pids.with_suffix(".go"))
    first = asyncio.create_task(bench.fail("sh", "-c", waits, ">", "x"))
    await until(bench.pids.exists)
    assert (await bench.fail("cat", "/dev/zero", ">", "x")).cause == "exit 1"
    await asyncio.to_thread(go.write_text, "\n")
    assert ((await first).outcome, (await first).cause) == ("returned", "scratch full")
