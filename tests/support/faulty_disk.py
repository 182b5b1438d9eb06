"""A disk that loses writes or hangs, for a supervisor to import before it forks any runner."""

import ctypes
import errno
import os
import signal
from pathlib import Path

from carousel.worker import writeback

NOTES = "FAULTY_DISK"  # the variable that names a folder: `fault` says what goes wrong there


def restart_supervisor(bench, monkeypatch, notes):
    notes.mkdir()
    monkeypatch.setenv(NOTES, str(notes))
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[2]))
    processes = bench.runner._processes
    processes._supervisor.kill()
    processes._supervisor.wait()
    processes._arguments.append(__name__)


def _spoil(notes):
    def fails(call, descriptor):
        fault = (notes / "fault").read_text()
        if fault == f"{call} hangs":
            (notes / "stuck").symlink_to(str(os.getpid()))
            signal.pause()
        return fault == f"{call} fails on {os.fstat(descriptor).st_dev}"

    def syncfs(folder):
        failed = fails("syncfs", folder)
        ctypes.set_errno(errno.EIO)
        return -failed

    def fdatasync(file):
        if fails("fdatasync", file if isinstance(file, int) else file.fileno()):
            raise OSError(errno.EIO, "the disk has refused a write")

    def kill(pid, number, really=os.kill):
        """Not even KILL interrupts a flush."""
        if not (notes / "stuck").is_symlink():
            really(pid, number)

    if (notes / "mounts").exists():
        writeback.MOUNTS = str(notes / "mounts")
    writeback._libc.syncfs, os.fdatasync, os.kill = syncfs, fdatasync, kill


if NOTES in os.environ:
    _spoil(Path(os.environ[NOTES]))
