"""A node on a real machine, started and struck by commands that are run on that machine."""

import os
import shutil
import signal
import subprocess
import time
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager, suppress
from multiprocessing.connection import wait
from pathlib import Path

from checker.local import until
from checker.machines import Machine
from checker.record import Recorder

JUMP_S = 2 * 86_400
FILL_BYTES = 4096
FAULTS = [
    "kill", "restart", "pause", "copy-disk", "wipe", "rollback", "full", "hang",
    "days-ahead", "days-behind",
]  # fmt: skip


def identity(pid: int) -> str:
    """With its start time, so that a number that is used again names another process."""
    return f"{pid} {Path(f'/proc/{pid}/stat').read_text().rpartition(')')[2].split()[19]}"


class Process:
    """One that an earlier command started, with as much of Popen as Machine uses."""

    def __init__(self, pid: int) -> None:
        self.pid, self._handle = pid, os.pidfd_open(pid)

    @classmethod
    def find(cls, pid_file: Path) -> "Process | None":
        with suppress(FileNotFoundError, ProcessLookupError):
            noted = pid_file.read_text()
            process = cls(int(noted.split()[0]))
            if identity(process.pid) == noted and process.poll() is None:
                return process
        return None

    def poll(self) -> int | None:
        return 0 if wait([self._handle], 0) else None

    def wait(self) -> None:
        wait([self._handle])

    def send_signal(self, how: signal.Signals) -> None:
        signal.pidfd_send_signal(self._handle, how)


class Host(Machine):
    """Its folder has the node's name, its bundle in `cluster`, and a file system at `disk`."""

    def __init__(self, home: Path, record: Path) -> None:
        super().__init__(home.name, 0, home.parent, record)
        self._node = Process.find(home / "node.pid")
        self._watcher = Process.find(home / "watch.pid")

    def _spawn(self, words: list, log: str, env: dict[str, str]) -> subprocess.Popen:
        with (self.home / log).open("a") as file:
            process = subprocess.Popen(
                list(map(str, words)),
                stdin=subprocess.DEVNULL,
                stdout=file,
                stderr=file,
                env=os.environ | env,
                start_new_session=True,
            )
        (self.home / log).with_suffix(".pid").write_text(identity(process.pid))
        return process

    def replace_disk(self, label: str | None) -> None:
        """What a killed worker left running may be removing the same files."""

        def removed() -> bool:
            shutil.rmtree(self.data, ignore_errors=True)
            return not self.data.exists()

        until(removed, f"{self.data} to be removed")
        self.data.mkdir()
        super().replace_disk(label)

    @contextmanager
    def full_disk(self) -> Iterator[None]:
        """To its last block, whatever its size."""
        filler = self.disk / "filler"
        try:
            with filler.open("wb", buffering=0) as file:
                size_bytes = shutil.disk_usage(self.disk).total
                while size_bytes >= FILL_BYTES:
                    try:
                        os.posix_fallocate(file.fileno(), file.seek(0, os.SEEK_END), size_bytes)
                    except OSError:
                        size_bytes //= 2
            yield
        finally:
            filler.unlink()

    @contextmanager
    def _down(self, how: str) -> Iterator[None]:
        self.stop(signal.SIGTERM if how == "restart" else signal.SIGKILL)
        if how in ("wipe", "rollback"):
            self.replace_disk("old" if how == "rollback" else None)
        yield

    def _holding(self, recorder: Recorder, how: str) -> AbstractContextManager:
        match how:
            case "pause" | "copy-disk":
                return self.signalled(signal.SIGSTOP, node=True, etcd=True)
            case "hang":
                return self.frozen()
            case "full":
                return self.full_disk()
            case "days-ahead" | "days-behind":
                return wrong_date(recorder, JUMP_S if how == "days-ahead" else -JUMP_S)
        return self._down(how)

    def strike(self, recorder: Recorder, how: str, seconds: float) -> None:
        """Notes the fault's beginning, holds it, and starts the node again if it has stopped."""
        if how not in FAULTS:
            raise SystemExit(f"the faults are {', '.join(FAULTS)}")
        if not self.running:
            raise SystemExit(f"{self.name} is not running")
        if how == "rollback" and not (self.home / "old").is_dir():
            raise SystemExit("a rollback needs an earlier copy-disk")
        if how == "full" and self.disk.stat().st_dev == self._record.stat().st_dev:
            raise SystemExit(f"{self.disk} must be a file system of its own, to be filled")
        recorder.add("begin", fault=self.kind, node=self.name, how=how)
        with self._holding(recorder, how):
            if how == "copy-disk":
                self.save("old")
            time.sleep(seconds)
            recorder.add("lifted")
        self.start()


@contextmanager
def wrong_date(recorder: Recorder, offset_s: float) -> Iterator[None]:
    def set_date(offset_s: float) -> None:
        time.clock_settime(time.CLOCK_REALTIME, recorder.now() + offset_s)
        recorder.add("date", offset_s=offset_s)

    set_date(offset_s)
    try:
        yield
    finally:
        set_date(0)
