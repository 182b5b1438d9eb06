"""Turn what happens in a simulated world into a trace, and into the figures of a summary."""

import struct
from collections.abc import Sequence
from concurrent.futures import Executor, Future
from typing import Any

import msgspec
import numpy as np
import numpy.typing as npt
import pyarrow as pa

from carousel.core.catalog.bulk import FileBatch
from carousel.protocol.storage import Copy
from carousel.protocol.tape import Read
from carousel.protocol.travel import travel_s
from carousel.sim.observer import Observer
from carousel.sim.scenario import Scenario
from carousel.sim.storage import StorageNode
from carousel.sim.trace import TraceWriter
from carousel.sim.wire import FATES, Fate, Reason
from carousel.sim.workers import Run, Script

Mount = tuple[int, str, float, float]  # drive, cartridge, start and end
_Columns = list[npt.NDArray[Any]]

_FATE_NUMBER = {fate: number for number, fate in enumerate(FATES)}
_REASONS: tuple[Reason, ...] = ("released", "lost", "evicted")
_READ = struct.Struct("=qqddq")  # drive, file, start, end, copy
_REMOVAL = struct.Struct("=qdqq")  # file, time, reason, copy
_ATTEMPT = struct.Struct("=qqqddqd")  # campaign, task, pool, start, end, fate, when it was heard


class DriveTime(msgspec.Struct):
    """Where the time went, in seconds summed over the drives."""

    reading_s: float = 0
    mounting_s: float = 0  # and unmounting
    locating_s: float = 0  # and rewinding
    waiting_s: float = 0  # loaded, with nothing to read
    idle_s: float = 0
    down_s: float = 0


class Tally(msgspec.Struct):
    mounts: int = 0
    reads: int = 0
    read_bytes: int = 0
    peak_buffer_bytes: int = 0
    attempts: int = 0
    slot_s: float = 0


class Recorder(Observer):
    """Rows gather as plain numbers, and get their names a batch at a time, in `flush`."""

    def __init__(
        self,
        scenario: Scenario,
        files: FileBatch,
        scripts: list[Script],
        trace: TraceWriter | None,
        scribe: Executor,
    ) -> None:
        """The `scribe` writes the trace beside the simulation."""
        self.tally = Tally()
        self.mounts: list[Mount] = []
        self._scenario, self._files, self._trace = scenario, files, trace
        self._timings = [scenario.libraries[name].timing for name in scenario.drives]
        self._position = files.first.position.data
        self._heads = [0] * len(self._timings)
        self._loaded_s = self._locating_s = self._reading_s = self._mounting_s = 0.0
        self._buffer_bytes = 0
        self._pools = {pool.name: number for number, pool in enumerate(scenario.pools)}
        self._scripts, self._scribe = scripts, scribe
        self._writing: Future[None] | None = None
        self._active: dict[str, float] = {}
        self._spans: list[tuple[str, float, float | None]] = []
        self._reads, self._removals, self._attempts = bytearray(), bytearray(), bytearray()

    @property
    def backlog_bytes(self) -> int:
        return len(self._reads) + len(self._removals) + len(self._attempts)

    @property
    def reads(self) -> int:
        return self.tally.reads + len(self._reads) // _READ.size

    def mounted(self, drive: int, cartridge: str, start_s: float, end_s: float) -> None:
        self.mounts.append((drive, cartridge, start_s, end_s))
        self.tally.mounts += 1
        self._mounting_s += self._timings[drive].mount_s + self._timings[drive].unmount_s
        self._loaded_s += end_s - start_s
        self._locating_s += travel_s(self._timings[drive], self._heads[drive], 0)
        self._heads[drive] = 0

    def read(self, drive: int, read: Read, start_s: float, end_s: float, aborted: bool) -> None:
        file, size, heads = read.file, read.size, self._heads
        self._reads += _READ.pack(drive, file, start_s, end_s, read.copy)
        position = self._position[file]
        if position != heads[drive]:
            self._locating_s += travel_s(self._timings[drive], heads[drive], position)
        heads[drive] = position + size

    def admitted(self, node: StorageNode, copy: Copy, now: float) -> None:
        self._buffer_bytes += copy.size
        if self._buffer_bytes > self.tally.peak_buffer_bytes:
            self.tally.peak_buffer_bytes = self._buffer_bytes

    def removed(self, copy: Copy, now: float, reason: Reason) -> None:
        self._buffer_bytes -= copy.size
        self._removals += _REMOVAL.pack(copy.file, now, _REASONS.index(reason), copy.copy)

    def settled(self, run: Run, fate: Fate, now: float) -> None:
        script = run.script
        if fate == "duplicate" and script.name not in self._active:
            fate = "lost"  # nothing beat it: its campaign stood aside
        pool, outcome = self._pools[run.worker.pool], _FATE_NUMBER[fate]
        self._attempts += _ATTEMPT.pack(
            script.number, run.attempt.task, pool, run.start_s, run.end_s, outcome, now
        )

    def activity(self, campaign: str, active: bool, now: float) -> None:
        if active:
            self._active.setdefault(campaign, now)
        elif campaign in self._active:
            self._spans.append((campaign, self._active.pop(campaign), now))

    def flush(self) -> None:
        reads, removals = _drain(self._reads, _READ), _drain(self._removals, _REMOVAL)
        attempts = _drain(self._attempts, _ATTEMPT)
        self.tally.reads += len(reads[1])
        self.tally.read_bytes += int(self._files.size[reads[1]].sum())
        rates = np.array([timing.drive_bytes_per_s for timing in self._timings])
        files_s = np.array([timing.file_s for timing in self._timings])[reads[0]]
        self._reading_s += float((self._files.size[reads[1]] / rates[reads[0]] + files_s).sum())
        self.tally.attempts += len(attempts[0])
        self.tally.slot_s += float((attempts[4] - attempts[3]).sum())
        if self._trace is not None:
            self._finish_writing()
            self._writing = self._scribe.submit(self._write, self._trace, reads, removals, attempts)

    def _finish_writing(self) -> None:
        if self._writing:
            self._writing.result()

    def _write(
        self, trace: TraceWriter, reads: _Columns, removals: _Columns, attempts: _Columns
    ) -> None:
        names = self._files.names
        drive, file, start_s, end_s, copy = reads
        times = {"start_s": start_s, "end_s": end_s}
        trace.add("reads", {"drive": drive, "file": names.array(file), "copy": copy} | times)
        file, at_s, reason, copy = removals
        reasons = pa.array(_REASONS).take(reason)
        trace.add(
            "removals", {"file": names.array(file), "at_s": at_s, "reason": reasons, "copy": copy}
        )
        for script in self._scripts:
            its = np.flatnonzero(attempts[0] == script.number)
            self._add_attempts(trace, script, [column[its] for column in attempts[1:]])

    def _add_attempts(self, trace: TraceWriter, script: Script, rows: _Columns) -> None:
        task, pool, start_s, end_s, outcome, heard_s = rows
        columns = {
            "campaign": pa.repeat(script.name, len(task)),
            "task": script.names.take(task),
            "pool": pa.array(list(self._pools)).take(pool),
            "start_s": start_s,
            "end_s": end_s,
            "outcome": pa.array(FATES).take(outcome),
            "committed_s": pa.array(heard_s, mask=outcome != _FATE_NUMBER["committed"]),
        }
        trace.add("attempts", columns)

    def close(self) -> None:
        self.flush()
        self._finish_writing()
        if self._trace is not None:
            spans = self._spans + [(name, since, None) for name, since in self._active.items()]
            self._trace.add("active", _columns(("campaign", "from_s", "to_s"), spans))
            self._trace.add(
                "mounts", _columns(("drive", "cartridge", "start_s", "end_s"), self.mounts)
            )

    def drive_time(self, end_s: float) -> DriveTime:
        reading_s, mounting_s = self._reading_s, self._mounting_s
        waiting_s = max(0, self._loaded_s - reading_s - mounting_s - self._locating_s)
        empty_s = max(0, len(self._timings) * end_s - self._loaded_s)
        outages = ((e.count or 0, min(e.to_s, end_s) - e.from_s) for e in self._scenario.events)
        down_s = min(empty_s, sum(count * max(0, span_s) for count, span_s in outages))
        return DriveTime(
            reading_s, mounting_s, self._locating_s, waiting_s, empty_s - down_s, down_s
        )


def _drain(rows: bytearray, row: struct.Struct) -> _Columns:
    table = np.frombuffer(bytes(rows), ",".join(row.format[1:]))
    rows.clear()
    return [np.ascontiguousarray(table[name]) for name in table.dtype.names or ()]


def _columns(names: Sequence[str], rows: Sequence[Sequence[object]]) -> dict[str, list[object]]:
    return {name: [row[number] for row in rows] for number, name in enumerate(names)}
