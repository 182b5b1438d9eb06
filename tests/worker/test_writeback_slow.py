"""A flush can take minutes, and nothing interrupts it. A worker that must leave does not wait."""

import asyncio
import ctypes
import errno
import os
import signal
from pathlib import Path

import pytest

from carousel.net.process_pool import ProcessPool
from carousel.worker import writeback
from carousel.worker.command import CommandRunner
from tests.support.sites import until

TEMPORARY = "sh", "-c", "touch t; echo", ">", "x"


def _stick(*_):
    """A stopped process is as deaf to its pool as one that flushes."""
    Path(os.environ["STUCK"], str(os.getpid())).touch()
    os.kill(os.getpid(), signal.SIGSTOP)


def _has_stopped(note: Path) -> bool:
    return "\nState:\tT" in Path("/proc", note.name, "status").read_text()


def _lose(since):
    assert Path(os.readlink(f"/proc/self/fd/{since}"), "out", "x").exists()
    ctypes.set_errno(errno.EIO)
    return -1


# The pool's processes import this module.
match os.environ.get("FAULTY_DISK"):
    case "syncfs":
        writeback._libc.syncfs = _stick
    case "fdatasync":
        os.fdatasync = _stick
    case "lossy":
        writeback._libc.syncfs = _lose


@pytest.fixture
async def stuck(bench, fault, monkeypatch, tmp_path):
    (folder := tmp_path / "stuck").mkdir()
    monkeypatch.setenv("STUCK", str(folder))
    monkeypatch.setenv("FAULTY_DISK", fault)
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[2]))
    pool = ProcessPool(4, "tests.worker.test_writeback_slow")
    await bench.runner.close()
    bench.runner = CommandRunner(str(tmp_path), bench.scratch, 100, os.environ, pool=pool)
    yield folder
    await pool.close()


@pytest.mark.parametrize("fault", ["syncfs", "fdatasync"])
async def test_an_attempt_is_stopped_without_waiting_for_its_flush(bench, stuck):
    attempt = asyncio.create_task(bench.run(*TEMPORARY))
    await until(lambda: attempt.done() or any(map(_has_stopped, stuck.iterdir())))
    try:
        attempt.cancel()
        await asyncio.wait([attempt], timeout=10)
        assert attempt.cancelled()
    finally:
        for process in stuck.iterdir():
            os.kill(int(process.name), signal.SIGKILL)


@pytest.mark.parametrize("fault", ["lossy"])
async def test_a_loss_that_another_process_is_told_of_commits_nothing(bench, stuck):
    with pytest.raises(OSError, match="Input/output error"):
        await bench.run(*TEMPORARY)
