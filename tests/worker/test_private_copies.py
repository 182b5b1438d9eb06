"""Without `in_place`, a task's copy of a shared input passes to the next task, if untouched."""

import asyncio
import os
import shutil
import sys
import tempfile
from pathlib import Path

import pytest
from msgspec.structs import replace

from carousel.protocol.shell import FUNCTION
from carousel.protocol.worker import OutputPart
from carousel.worker import private_copies, staging
from carousel.worker.job import Job
from tests.support.bench import WAITS, Bench
from tests.support.payloads import attempt, payload
from tests.support.sites import until

DARK = b"dark"
MAPPED = "import mmap, sys; f = open(sys.argv[1], 'r+b'); m = mmap.mmap(f.fileno(), 0); m[0] += 1"
LOOK = 'stat -c "%h %a" "$0"; cat "$0"'
KEEPS_IT_OPEN = """
kept = []
def run(task):
    kept.append(open(task.input, "rb", buffering=0))
    kept[0].seek(0)
    (task.output / "x").write_bytes(kept[0].read())
"""


@pytest.fixture
async def bench():
    """Its scratch is a tmpfs, where a write through a mapping changes none of a file's times."""
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        bench = Bench(Path(folder))
        yield bench
        await bench.runner.close()


@pytest.fixture
def made(monkeypatch):
    """List the copies that are made."""
    copies, watch = [], (kind := private_copies.PrivateCopies).watch
    monkeypatch.setattr(kind, "watch", lambda *work: copies.append(work) or watch(*work))
    return copies


@pytest.fixture
def hot(bench, monkeypatch):
    monkeypatch.setattr(staging, "COPIED_BYTES", 1)
    return bench.storage.stage(DARK, shared=True)


async def shell(bench, hot, script: str = 'cat "$0"', **keys) -> bytes:
    return (await bench.run("sh", "-c", script, "{input}", ">", "x", inputs=[hot], **keys))["x"]


def idle(bench) -> list[Path]:
    return list(bench.scratch.glob("*/idle-*"))


@pytest.mark.parametrize("in_place", [False, True], ids=["default", "in place with no mounts"])
async def test_tasks_that_only_read_share_one_copy_in_turn(bench, hot, made, in_place):
    assert [await shell(bench, hot, in_place=in_place) for _ in range(4)] == [DARK] * 4
    assert len(made) == bench.storage.fetches[hot.copy] == 1


async def test_the_shared_file_of_a_step_is_fetched_and_copied_once(bench, hot, made):
    hot = replace(hot, file=-1, part=OutputPart(1, 2, hot.copy, 0, b"", ["s1"], b""))
    assert [await shell(bench, hot) for _ in range(3)] == [DARK] * 3
    assert len(made) == bench.storage.fetches[hot.copy] == 1


@pytest.mark.parametrize(
    "harm",
    [
        'printf dirk 1<> "$0"',
        'touch -r "$0" then; printf dirk 1<> "$0"; touch -r then "$0"',
        f'{sys.executable} -c "{MAPPED}" "$0"',
        'chmod 400 "$0"',
        'ln "$0" "$PIDS"',
        'printf dirk > new; touch -r "$0" new; mv new "$0"',
        'mv "$0" "$PIDS"; ln -s "$PIDS" "$0"',
        'rm "$0"; mkfifo "$0"',
        'rm "$0"; mkdir "$0"',
    ],
)
async def test_no_task_sees_what_an_earlier_one_did_to_its_copy(bench, hot, made, harm):
    fresh = await shell(bench, hot, LOOK)
    assert await shell(bench, hot, f"{LOOK}; {harm}") == fresh and len(made) == 1
    assert await shell(bench, hot, LOOK) == fresh and len(made) == 2


async def test_a_file_outside_the_attempts_folder_is_never_taken(bench, hot, tmp_path):
    (theirs := tmp_path / "a.dat").write_bytes(DARK)
    await shell(bench, hot, f'cat "$0"; rm -r "${{0%/*}}"; ln -s {tmp_path} "${{0%/*}}"')
    assert theirs.read_bytes() == DARK


async def test_tasks_that_run_at_once_have_a_copy_each(bench, hot):
    await shell(bench, hot)
    reading = asyncio.create_task(shell(bench, hot, f'({WAITS}) >&2; cat "$0"'))
    await until(bench.pids.exists)
    assert await shell(bench, hot, 'printf dirk 1<> "$0"; cat "$0"') == b"dirk"
    bench.pids.with_suffix(".go").touch()
    assert await reading == DARK


async def test_a_copy_that_a_function_keeps_open_stays_its_own(bench, hot, tmp_path):
    (tmp_path / "work.py").write_text(KEEPS_IT_OPEN)
    keys = {"env": {"PYTHONPATH": str(tmp_path), "PATH": f"{sys.base_prefix}/bin"}}
    for _ in range(3):
        assert (await bench.run(FUNCTION, "work:run", inputs=[hot], **keys))["x"] == DARK
        await shell(bench, hot, 'printf dirk 1<> "$0"; echo')


@pytest.mark.parametrize("harm", [os.unlink, lambda path: path.write_bytes(b"dirk")])
async def test_a_copy_that_is_harmed_while_idle_is_not_passed_on(bench, hot, harm):
    await shell(bench, hot)
    harm(*idle(bench))
    assert await shell(bench, hot) == DARK and len(idle(bench)) == 1


async def test_rot_is_found_before_the_next_task(bench, hot, monkeypatch):
    await shell(bench, hot)
    monkeypatch.setattr(  # as with rot, the kernel reports nothing
        private_copies.PrivateCopies, "_move_if_untouched", lambda _, __, *x: shutil.move(*x)
    )
    idle(bench)[0].write_bytes(b"dirk")
    assert await shell(bench, hot) == DARK


async def test_a_rotten_cached_file_is_fetched_again(bench, hot):
    await shell(bench, hot, 'cat "$0"; rm "$0"')
    next(bench.scratch.glob("*/cached-*")).write_bytes(b"dirk")
    assert [await shell(bench, hot) for _ in range(3)] == [DARK] * 3
    assert bench.storage.fetches[hot.copy] == 3


async def test_without_inotify_each_task_gets_a_new_copy(bench, hot, made, monkeypatch):
    monkeypatch.setattr(private_copies._libc, "inotify_init1", lambda _: -1)
    assert [await shell(bench, hot) for _ in range(3)] == [DARK] * 3
    assert len(made) == 3 and not idle(bench)


@pytest.mark.parametrize(("size", "idle_s"), [(4, 0), (60, 1e9)], ids=["unused", "no room"])
async def test_idle_copies_are_removed(bench, monkeypatch, size, idle_s):
    monkeypatch.setattr(staging, "COPIED_BYTES", 1)
    monkeypatch.setattr(private_copies, "IDLE_S", idle_s)
    monkeypatch.setattr(private_copies, "REVIEW_S", 0.2)
    await shell(bench, bench.storage.stage(bytes(size), shared=True))
    assert idle(bench)
    await until(lambda: not idle(bench))


async def test_an_attempt_that_fetches_ahead_takes_a_copy_only_with_its_slot(bench, hot, made):
    job = Job(attempt(9, hot), payload("cat", "{input}", ">", "x"), is_ahead=True)
    ahead = asyncio.create_task(bench.runner.run(job, bench.storage))
    await until(lambda: job.fetched)
    assert await shell(bench, hot) == DARK
    job.on_slot()
    (await ahead).discard()
    assert bench.storage.outputs[9] == {"x": DARK} and len(made) == 1


@pytest.mark.parametrize("data", [DARK, b"dirk"], ids=["same bytes", "other bytes"])
async def test_a_file_whose_copy_is_replaced_is_fetched_again_only_if_it_differs(bench, hot, data):
    await shell(bench, hot)
    moved = replace(bench.storage.stage(data, shared=True), file=hot.file)
    assert await shell(bench, moved) == data
    assert bench.storage.fetches[moved.copy] == (data != DARK)
