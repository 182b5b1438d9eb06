"""The simulated library as a site runs it: stage requests, a disk cache, and its own choice of
mounts and read order.

Beside the library's rows, its event log has `pin_left path` for each pin that expired or was still
there at the end, and `released_twice path` where that can take another user's hold.
"""

import itertools
import math
import random
import time
import uuid
from collections import defaultdict, deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import partial
from pathlib import Path
from typing import Literal

import msgspec
import numpy as np

from carousel.common.eventlog import EventLog
from carousel.config import LibraryConfig
from carousel.errors import BadInput, NotFound, TooFast, TooLarge
from carousel.protocol.tape import Read, Recall, TapeReport
from carousel.tape.gateway.door import canonical
from carousel.tape.rest import schema
from carousel.tape.rest.dialects import NO_LIMIT, Dialect
from carousel.tape.simulator.cartridge import Extent, Shelf
from carousel.tape.simulator.machine import Machine

NO_SUCH_FILE = "No such file or directory"
DEFAULT_LIFETIME_S = 172_800
EXPIRY_CHECK_S = 600  # modelled

_State = Literal["SUBMITTED", "STARTED", "COMPLETED", "FAILED", "CANCELLED"]


class _Entry(msgspec.Struct):
    """One file of one request."""

    lifetime_s: float
    state: _State = "SUBMITTED"
    error: str | None = None
    started_s: float | None = None  # by the wall clock
    finished_s: float | None = None
    released: bool = False

    def finish(self, state: _State, error: str | None = None) -> None:
        self.state, self.error, self.finished_s = state, error, time.time()


class _Request(msgspec.Struct):
    created_s: float
    entries: dict[str, _Entry]

    def is_open(self) -> bool:
        return any(entry.finished_s is None for entry in self.entries.values())


class _File(msgspec.Struct):
    """On its way to the cache, or in it."""

    path: str
    cartridge: int
    extent: Extent
    serial: int = 0  # of its read
    downloaded: bool = False
    handed_over: bool = False
    waiting: dict[str, _Entry] = {}  # by request
    pins: dict[str, float] = {}  # by request: when it expires


class Namespace:
    """Finds a path's cartridge, at 12 bytes a file: sorted hashes, checked against the index."""

    def __init__(self, shelf: Shelf) -> None:
        self.labels: list[str] = []
        self._shelf = shelf
        self._spelled: dict[str, str] = {}  # the few names that are not canonical paths
        parts = [np.empty(0, np.int64)]
        for label, names in shelf.names():
            odd = {n: canonical(n) for n in names if "//" in n or not n.startswith("/")}
            self._spelled.update((path, name) for name, path in odd.items())
            parts.append(np.fromiter(map(hash, names), np.int64, len(names)))
            self.labels.append(label)
        hashes = np.concatenate(parts)
        order = np.argsort(hashes)
        numbers = np.arange(len(self.labels), dtype=np.int32)
        self._hashes = hashes[order]
        self._cartridges = np.repeat(numbers, [len(part) for part in parts[1:]])[order]

    def find(self, path: str) -> tuple[int, Extent] | None:
        name = self._spelled.get(path, path)
        row = int(self._hashes.searchsorted(hash(name)))
        while row < len(self._hashes) and self._hashes[row] == hash(name):
            number = int(self._cartridges[row])
            if extent := self._shelf.open(self.labels[number]).find(name):
                return number, extent
            row += 1
        return None


class TapeSite(Machine):
    """A cartridge is unmounted as soon as its queue is dry. A file that nobody holds leaves the
    cache at once, which is the least that the API allows a client to count on.
    """

    def __init__(
        self,
        config: LibraryConfig,
        folder: Path,
        events: EventLog,
        dialect: Dialect,
        cache_bytes: int,
    ) -> None:
        super().__init__(config, folder, events, reorder=True)
        self.dialect = dialect
        self.namespace = Namespace(self.shelf)
        self._free_bytes = cache_bytes
        self._requests: dict[str, _Request] = {}
        self._running: list[_Request] = []  # some may have finished
        self._queued: deque[Callable[[], None]] = deque()  # stages and releases that wait to run
        self._coming: dict[str, _File] = {}
        self._reads: dict[int, _File] = {}
        self._to_hand_over: dict[int, list[_File]] = defaultdict(list)  # by cartridge
        self._cache: dict[str, _File] = {}  # oldest first
        self._serials = itertools.count(1)
        self._checked_s = 0.0
        self._shuffler = random.Random(0)

    def stage(self, files: Sequence[schema.StageFile]) -> str:
        dialect = self.dialect
        if not files:
            raise BadInput("the request has no files")
        if len(files) > dialect.request_files:
            raise TooLarge(f"a request may have {dialect.request_files} files")
        if len(self._requests) >= dialect.open_requests and (
            sum(request.is_open() for request in self._requests.values()) >= dialect.open_requests
        ):
            raise TooFast(f"{dialect.open_requests} requests are open already")
        self.settle()
        name, request = str(uuid.uuid4()), _Request(time.time(), {})
        self._requests[name] = request
        for file in files:
            path = canonical(file.path)
            if path not in request.entries:
                asked_s = file.disk_lifetime.total_seconds() if file.disk_lifetime else None
                lifetime_s = (asked_s or DEFAULT_LIFETIME_S) if dialect.firm_pins else math.inf
                request.entries[path] = _Entry(lifetime_s)
        self._queued.append(partial(self._start, name, request))
        self._run_queued()
        self.settle()
        return name

    def _start(self, name: str, request: _Request) -> None:
        wanted = []
        for path, entry in request.entries.items():
            if entry.finished_s is None:
                if self.dialect.starts_at_once:
                    entry.state, entry.started_s = "STARTED", time.time()
                wanted += self._want(name, path, entry)
        self._running += [request] * (self.dialect.running_requests < NO_LIMIT)
        self._recall(wanted)

    def _run_queued(self) -> None:
        while self._queued:
            if len(self._running) >= self.dialect.running_requests:
                self._running = [request for request in self._running if request.is_open()]
            if len(self._running) >= self.dialect.running_requests:
                return
            self._queued.popleft()()

    def status(self, name: str) -> schema.Status:
        self.settle()
        request, dialect = self._request(name), self.dialect

        def stamp(wall_s: float | None) -> int | None:
            return None if wall_s is None else int(wall_s * dialect.ticks_per_s)

        files = []
        for path, entry in request.entries.items():
            if dialect.has_states:
                state = dialect.cancelled if entry.state == "CANCELLED" else entry.state
                error = entry.error if dialect.explains else None
                times = stamp(entry.started_s), stamp(entry.finished_s)
                files.append(schema.FileStatus(path, state, None, error, *times))
            else:
                on_disk = path in self._cache
                dropped = entry.finished_s and not on_disk
                error = entry.error or (f"{schema.NOT_REQUESTED} {name}" if dropped else None)
                files.append(schema.FileStatus(path, on_disk=on_disk, error=error))
        self._shuffler.shuffle(files)
        done = dialect.has_states and not request.is_open()
        completed_s = max(e.finished_s or 0 for e in request.entries.values()) if done else None
        created = stamp(request.created_s)
        return schema.Status(files, name, created, created, stamp(completed_s))

    def cancel(self, name: str, paths: Sequence[str]) -> None:
        self._cancel(name, self._entries(name, paths))

    def _cancel(self, name: str, entries: dict[str, _Entry]) -> None:
        self.settle()
        unwanted = []
        for path, entry in entries.items():
            if entry.finished_s is None:
                entry.finish("CANCELLED")
                file = self._coming.get(path)
                if file and file.waiting.pop(name, None) and not (file.waiting or file.handed_over):
                    unwanted.append(file.serial)
        self.drives.take_back(self.now(), unwanted)
        self.settle()

    def delete(self, name: str) -> None:
        self._cancel(name, entries := self._request(name).entries)
        if self.dialect.checks_release:
            self._unpin(name, list(entries))
        del self._requests[name]

    def release(self, name: str, paths: Sequence[str]) -> None:
        self.settle()
        if self.dialect.checks_release:
            self._entries(name, paths)
        self._queued.append(partial(self._unpin, name, paths))
        self._run_queued()

    def _unpin(self, name: str, paths: Sequence[str]) -> None:
        entries = self._requests[name].entries if name in self._requests else {}
        for path in map(canonical, paths):
            if entry := entries.get(path):
                if entry.released and self.dialect.counts_holds:
                    self.events.add("released_twice", path)
                entry.released = True
            if file := self._cache.get(path) or self._coming.get(path):
                anonymous = self.dialect.counts_holds and name not in file.pins
                file.pins.pop(next(iter(file.pins), name) if anonymous else name, None)
                if not file.pins:
                    self.evict(path)

    def locate(self, path: str) -> schema.ArchiveInfo:
        self.settle()
        found = self.namespace.find(canonical(path))
        if found is None:
            return schema.ArchiveInfo(path, error=NO_SUCH_FILE)
        if not found[1].length:
            return schema.ArchiveInfo(path, "NONE")
        if canonical(path) in self._cache:
            return schema.ArchiveInfo(path, "DISK_AND_TAPE")
        return schema.ArchiveInfo(path, "TAPE")

    def download(self, path: str) -> bool:
        """False if the file is not on disk."""
        if file := self._cache.get(path):
            file.downloaded = True
        return file is not None

    def evict(self, path: str) -> None:
        if file := self._cache.pop(path, None):
            self._free_bytes += file.extent.length

    def pinned(self) -> list[str]:
        """A path for each hold that a client has yet to release."""
        return [path for path, file in self._cache.items() for _ in file.pins]

    def close(self) -> None:
        for name, request in self._requests.items():
            self._cancel(name, request.entries)
        self._run_queued()
        for path in self.pinned():
            self.events.add("pin_left", path)
        self.drives.take_back(self.now(), self._reads)
        self.wind_down()

    def apply_conditions(self) -> None:
        super().apply_conditions()
        self._run_queued()
        now = self.now()
        if now > self._checked_s + EXPIRY_CHECK_S:
            self._checked_s = now
            for path, file in list(self._cache.items()):
                for name in [name for name, until_s in file.pins.items() if until_s < now]:
                    self.events.add("pin_left", path)
                    del file.pins[name]
                if not file.pins:
                    self.evict(path)

    def read_began(self, drive: int, read: Read, start_s: float, end_s: float) -> bool:
        first = self._reads[read.copy]
        for file in first, *self._to_hand_over.pop(first.cartridge, ()):
            file.handed_over = self.dialect.hands_over
            for entry in file.waiting.values():
                if entry.finished_s is None:
                    entry.state, entry.started_s = "STARTED", time.time()
        return True

    def read_ended(
        self, drive: int, read: Read, start_s: float, end_s: float, aborted: bool
    ) -> None:
        self.events.add("read", drive, read.copy, read.path, start_s, end_s, aborted)
        if aborted:
            return
        file = self._reads.pop(read.copy)
        del self._coming[file.path]
        if not file.waiting:
            return
        if not self._make_room(file.extent.length):
            for entry in file.waiting.values():
                entry.finish("FAILED", "the cache is full")
            return
        self._cache[file.path] = file
        self._free_bytes -= file.extent.length
        for name, entry in file.waiting.items():
            file.pins[name] = end_s + entry.lifetime_s
            entry.finish("COMPLETED")

    def reported(self, report: TapeReport) -> None:
        """The site retries by itself, unless the cartridge cannot be read."""
        again = []
        for failure in report.failed:
            file = self._reads.pop(failure.copy)
            if file.waiting and self.namespace.labels[file.cartridge] not in self.drives.unreadable:
                again.append(file)
                continue
            del self._coming[file.path]
            for entry in file.waiting.values():
                entry.finish("FAILED", "the cartridge is disabled")
        self._recall(again)

    def _want(self, name: str, path: str, entry: _Entry) -> list[_File]:
        """Returns the file if it has to be read from tape."""
        if file := self._cache.get(path):
            if file.downloaded and self.dialect.rereads:
                self.evict(path)
                file.downloaded, file.waiting, self._coming[path] = False, {name: entry}, file
                return [file]
            file.pins[name] = self.now() + entry.lifetime_s
            entry.finish("COMPLETED")
        elif file := self._coming.get(path):
            file.waiting[name] = entry
        elif (found := self.namespace.find(path)) is None or not found[1].length:
            entry.finish("FAILED", "the file is empty" if found else NO_SUCH_FILE)
        else:
            self._coming[path] = _File(path, *found, waiting={name: entry})
            return [self._coming[path]]
        return []

    def _recall(self, files: list[_File]) -> None:
        by_cartridge: dict[int, list[_File]] = defaultdict(list)
        for file in files:
            file.serial = next(self._serials)
            self._reads[file.serial] = file
            by_cartridge[file.cartridge].append(file)
        for number, group in by_cartridge.items():
            self._to_hand_over[number] += group * self.dialect.hands_over
            reads = [Read(f.serial, 0, f.extent.length, 0, "", f.path) for f in group]
            order = Recall(number + 1, self.namespace.labels[number], reads, True, 0)
            positions, sizes = [f.extent.position for f in group], [f.extent.size for f in group]
            self.drives.recall(self.now(), order, positions, sizes)

    def _make_room(self, size_bytes: int) -> bool:
        while size_bytes > self._free_bytes and self._cache and not self.dialect.firm_pins:
            self.evict(next(iter(self._cache)))
        return size_bytes <= self._free_bytes

    def _request(self, name: str) -> _Request:
        if name not in self._requests:
            raise NotFound(f"there is no request {name}")
        return self._requests[name]

    def _entries(self, name: str, paths: Sequence[str]) -> dict[str, _Entry]:
        entries = self._request(name).entries
        found = set(_found_by_storm(entries)) if self.dialect.checks_release else entries
        for path in (path for path in map(canonical, paths) if path not in found):
            why = schema.NOT_IN_REQUEST if self.dialect.checks_release else "not in the request"
            raise BadInput(f"{why}: {path}")
        return {path: entries[path] for path in map(canonical, paths)}


def _found_by_storm(paths: Iterable[str]) -> Iterator[str]:
    """StoRM sorts a request's paths by their bytes, and searches them as if by their parts."""
    highest: list[str] = []
    for path in sorted(paths):
        if (parts := path.split("/")) >= highest:
            highest = parts
            yield path
