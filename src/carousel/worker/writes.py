"""Tells whether a process, or any that it has started, has written to more than its own output.

A stage that loses its reader leaves work undone. That is harmless only if all its work went down
that pipe. So each way to come by a file is watched: naming it in a call, making it the standard
output, and writing to an inherited descriptor. Where that write cannot be seen, inheriting counts.
So does what is open when the reader is lost, wherever it lies. See journal/lost-readers.md.

This file imports only the standard library, as the warden does.
"""

import contextlib
import math
import re
import stat
import time
from collections.abc import Iterable
from typing import Literal, NamedTuple, TypeVar

from carousel.worker import proc

USERS_DESCRIPTORS = 9  # scripts name those up to this one
REMEMBERED = 1_024  # files in each table: the latest
BYTECODE = re.compile(r"\.pyc(?:\.\d+)?$")

T = TypeVar("T")


class Use(NamedTuple):
    """A process has come by a file, which it may write."""

    how: Literal["named", "output", "inherited", "redirected", "held"]
    by: "Writes"
    fed_by: str = ""  # the process's input
    before: proc.About | None = None  # the file as it was, if it is the task's own


class Files:
    """What is known of files throughout one command."""

    def __init__(self, scratch: Iterable[str]) -> None:
        self._scratch = tuple(f"{path}/" for path in scratch)
        self.for_errors: dict[str, int] = {}  # and when that was last so, in nanoseconds
        self.with_writer: dict[str, None] = {}  # those that a known process writes
        self.log = ""  # the pipe that the shepherd reads
        self.has_fifo = False  # which any process might take for its output

    def is_own(self, file: str) -> bool:
        """Whether it is the task's. Programs also keep caches, which are nobody's result."""
        is_cache = "/__pycache__/" in file or (BYTECODE.search(file) and not self.is_output(file))
        return file.startswith(self._scratch) and not is_cache

    def is_output(self, file: str) -> bool:
        return any(file.removeprefix(root).split("/")[1:2] == ["out"] for root in self._scratch)


class Writes:
    """The files of one process and its descendants."""

    def __init__(self, pid: int, files: Files, outer: list["Writes"]) -> None:
        self._pid, self.files, self._outer = pid, files, outer  # its ancestors'
        self._born_ns, self._ended_ns = time.monotonic_ns(), math.inf
        self._birthday_ns = time.time_ns()
        self._uses: dict[str, Use] = {}
        self._spared: set[str] = set()  # its output, its errors and its locks

    def names(self, path: str) -> None:
        """It is about to open a path for writing, or to move or link a file there."""
        if (named := path.rpartition("/"))[0] in ("/dev/fd", "/proc/self/fd"):
            path = proc.link(self._pid, named[2])
            _keep(self.files.with_writer, path, None)
        if self.files.is_own(path):
            self._add(path, Use("named", self, proc.link(self._pid, 0), proc.about(path)))

    def takes(self, source: int) -> None:
        """It is about to write to a descriptor, or to take that for its output."""
        file = proc.link(self._pid, source)
        if source == 2:
            _keep(self.files.for_errors, file, time.monotonic_ns())
        elif self.files.is_own(file):
            _keep(self.files.with_writer, file, None)
            self._add(file, Use("output", self, proc.link(self._pid, 0), proc.about(file)))
        elif not stat.S_ISCHR(proc.mode_of(f"/proc/{self._pid}/fd/{source}")):
            self._add(file, Use("redirected", self, proc.link(self._pid, 0)))

    def started_program(self, given: dict[int, str], watched: set[int]) -> None:
        """Note its errors' file, and those among its shell's that it might write unseen."""
        self._note_errors(output := proc.link(self._pid, 1), proc.link(self._pid, 2))
        _keep(self.files.with_writer, output, None)
        for number, file in given.items():
            is_other = file not in (given.get(1), given.get(2)) and self.files.is_output(file)
            if is_other and number not in watched and self.has_kept(number, file):
                if proc.has_written(self._pid):  # so its shell traces, perhaps to this very file
                    _keep(self.files.with_writer, file, None)
                self._add(file, Use("inherited", self, before=proc.about(file)))

    def has_kept(self, descriptor: int, file: str) -> bool:
        """Whether it can still write to a file that it has inherited."""
        return proc.link(self._pid, descriptor) == file and proc.may_write(self._pid, descriptor)

    def lost_reader(self, outputs: set[str], given: dict[int, str]) -> None:
        """Note what it and its descendants have open, but for what its shell has `given` it."""
        self._spared |= outputs
        for pid in proc.family_of(self._pid):
            with contextlib.suppress(OSError):  # the others run on
                opened = proc.links(pid)
                self._note_errors(opened.get(1, ""), opened.get(2, ""))
                if opened.get(1) in outputs:
                    self._spared.add(opened.get(2, "closed"))
                for number, file in opened.items() - given.items():
                    if number <= USERS_DESCRIPTORS or file not in given.values():
                        self._holds(pid, number, opened, file in given.values())

    def written(self, given: dict[int, str]) -> str:
        """Name a file that it has written, or a pipe that leads out of it, if there is one."""
        return next((file for file in reversed(self._uses) if self._counts(file, given)), "")

    def ended(self) -> None:
        self._ended_ns, self._outer, self._uses = time.monotonic_ns(), [], {}

    def _counts(self, file: str, given: dict[int, str]) -> bool:
        use = self._uses[file]
        filters_errors = use.fed_by.startswith("pipe:") and use.fed_by in self._spared
        is_given, errors_ns = file in given.values(), self.files.for_errors.get(file, 0)
        is_for_errors = errors_ns if is_given else use.how == "named" and errors_ns > self._born_ns
        if filters_errors or is_for_errors or file in self._spared:
            return False
        if use.before is None:
            return use.how == "held" or is_given
        if use.how == "inherited" and file in self.files.with_writer:
            return False  # as in `yes | head >&3`
        now = proc.about(file)
        may_grow = use.how != "inherited" and use.by is not self and use.by._ended_ns == math.inf
        return may_grow or (now != use.before and now.size_bytes > 0)

    def _holds(self, pid: int, number: int, opened: dict[int, str], is_given: bool) -> None:
        file = opened[number]
        is_for_errors = file == opened.get(2) != opened.get(1)
        if is_for_errors or not (is_given or file.startswith("/")) or file.endswith(" (deleted)"):
            return
        # SQLite makes the first two even to read.
        is_result = self.files.is_output(file) and not file.endswith(("-shm", "-wal", ".lock"))
        is_empty = not proc.about(file).size_bytes
        with contextlib.suppress(OSError):
            is_writing = proc.is_writing(pid, number, self._birthday_ns)
            is_writing |= is_result and is_empty and proc.may_write(pid, number)
            if (is_lock := proc.is_lock(pid, number)) and not is_empty:
                if not is_result:  # which counts if it has changed since it was opened
                    self._spared.add(file)
            elif is_lock and not (is_result and proc.has_locked(pid, number)):
                use = Use("named", self, opened.get(0, ""), proc.about(file))
                self._uses.setdefault(file, use)  # bytes may yet come out of a buffer
            elif is_writing and not _is_saved(pid, number):
                _keep(self._uses, file, Use("held", self, opened.get(0, "")))

    def _add(self, file: str, use: Use) -> None:
        for writes in (self, *self._outer):
            first = writes._uses.get(file, use)
            stands = first.how in ("held", "output") or use.how == "inherited"
            _keep(writes._uses, file, first if stands else use._replace(before=first.before))

    def _note_errors(self, output: str, errors: str) -> None:
        if errors != output or not self._outer:
            _keep(self.files.for_errors, errors, time.monotonic_ns())


def _is_saved(pid: int, number: int) -> bool:
    """Whether a shell has put this descriptor aside during a redirection."""
    return bool(proc.SHELL.fullmatch(proc.program_of(pid))) and proc.closes_at_exec(pid, number)


def _keep(table: dict[str, T], file: str, value: T) -> None:
    table.pop(file, None)
    table[file] = value
    if len(table) > REMEMBERED:
        del table[next(iter(table))]
