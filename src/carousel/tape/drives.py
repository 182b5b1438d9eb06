"""A library's drives and their visits, as a pure model: no clock, socket or disk.

Every call takes the time, which must never go back, and first plays whatever was due by then at
the exact moment it was due. A late caller therefore causes no drift. Units are the caller's, and
only have to agree with the `Timing`.
"""

import math
from collections import deque
from collections.abc import Iterable
from enum import Enum, auto
from heapq import heappop, heappush
from typing import Literal, Protocol

from carousel.protocol.read_order import quickest_order
from carousel.protocol.tape import Drive, Read, ReadFailure, Recall, TapeReport, Timing, Visit
from carousel.protocol.travel import leave_s, read_s, travel_s

ENDS_VISIT = frozenset({"drive", "cartridge"})
ROUNDING_S = 1e-6
_OUTAGE = -1  # in place of a drive's number in the agenda


class Listener(Protocol):
    """Told of each step at its modelled time. Only `Drives.hold` may be called from in here."""

    def mount_began(self, drive: int, cartridge: str, start_s: float, /) -> None: ...

    def mount_ended(self, drive: int, cartridge: str, start_s: float, end_s: float, /) -> None: ...

    def read_began(self, drive: int, read: Read, start_s: float, end_s: float, /) -> bool:
        """The head is at the first byte. False skips the read, which then fails as `node`."""

    def read_ended(
        self, drive: int, read: Read, start_s: float, end_s: float, aborted: bool, /
    ) -> None: ...


class _Step(Enum):
    IDLE = auto()
    MOUNTING = auto()
    LOCATING = auto()
    READING = auto()
    LINGERING = auto()
    UNMOUNTING = auto()


_READING, _LOCATING = _Step.READING, _Step.LOCATING
_SHOWN: dict[_Step, Literal["idle", "mounting", "reading", "waiting", "unmounting"]] = {
    _Step.IDLE: "idle",
    _Step.MOUNTING: "mounting",
    _Step.LOCATING: "reading",
    _Step.READING: "reading",
    _Step.LINGERING: "waiting",
    _Step.UNMOUNTING: "unmounting",
}
_Extent = tuple[float, float, Read]  # position, size and the order to read it


class _Visit:
    def __init__(self, number: int, cartridge: str, now: float = 0) -> None:
        self.id, self.cartridge = number, cartridge
        self.since_s = self.due_s = now  # the mount rule allows it a drive from `due_s`
        self.queue: deque[_Extent] = deque()
        self.last, self.linger_s = False, 0.0
        self.unordered = False  # reads have come since the drive last chose their order
        self.drive: _Drive | None = None


class _Drive:
    def __init__(self, number: int, now: float) -> None:
        self.number = number
        self.step = _Step.IDLE
        self.visit = _Visit(0, "")
        self.stamp = 0  # only the agenda's entry with this stamp is still valid
        self.since_s = now
        self.head = 0.0
        self.reading: _Extent | None = None
        self.read_start_s = self.read_end_s = 0.0
        self.held = False
        self.outages = 0  # they may overlap
        self.files = self.bytes = 0


class Drives:
    """With `timing.reorders`, a drive chooses the order of all that its visit has queued."""

    def __init__(self, timing: Timing, count: int, listener: Listener, now: float = 0) -> None:
        self.timing = timing
        self.unreadable: set[str] = set()  # cartridges whose mounts fail
        self._listener = listener
        self._drives = [_Drive(number, now) for number in range(count)]
        self._visits: dict[int, _Visit] = {}
        self._waiting: dict[int, _Visit] = {}  # for a drive, in order of arrival
        self._loaded: set[str] = set()
        self._agenda: list[tuple[float, int, int]] = []  # when, drive, stamp
        self._outage_edges: list[tuple[int, int, bool]] = []  # drive, +1 or -1, abrupt
        self._report = TapeReport()
        self._changed: set[int] = set()

    @property
    def next_s(self) -> float:
        """Nothing happens before this time unless the caller causes it."""
        return self._agenda[0][0] if self._agenda else math.inf

    def advance(self, now: float) -> None:
        agenda, drives, read_ended = self._agenda, self._drives, self._listener.read_ended
        while agenda and agenda[0][0] <= now:
            at, number, stamp = heappop(agenda)
            if number == _OUTAGE:
                self._pass_outage_edge(at, *self._outage_edges[stamp])
                continue
            drive = drives[number]
            if stamp != drive.stamp:
                continue
            if drive.reading is None:
                self._finish_step(drive, at)
            elif not drive.held:
                position, size, read = drive.reading
                drive.reading, drive.head = None, position + size
                drive.files += 1
                drive.bytes += read.size
                read_ended(number, read, drive.read_start_s, at, False)
                self._proceed(drive, at)

    def recall(
        self,
        now: float,
        order: Recall,
        positions: Iterable[float],
        sizes: Iterable[float] | None = None,
    ) -> None:
        """Queue the order's reads, which lie at `positions`. `sizes` default to the reads' own."""
        self.advance(now)
        visit = self._visits.get(order.visit)
        if visit is None:
            if order.last and not order.reads:
                return
            visit = _Visit(order.visit, order.cartridge, now)
            self._visits[visit.id] = self._waiting[visit.id] = visit
        if sizes is None:
            sizes = [read.size for read in order.reads]
        visit.queue.extend(zip(positions, sizes, order.reads, strict=True))
        visit.last, visit.linger_s = order.last, order.linger_s
        visit.unordered |= self.timing.reorders and bool(order.reads)
        drive = visit.drive
        if drive is None:
            if visit.last and not visit.queue:
                self._end(visit)
            self._apply_rule(visit)
            self._assign(now)
        elif drive.step is _Step.LINGERING:
            self._proceed(drive, now)

    def take_back(self, now: float, copies: Iterable[int]) -> None:
        """Drop reads that have not begun. A visit left empty before it got a drive ends."""
        self.advance(now)
        unwanted = set(copies)
        for visit in list(self._visits.values()):
            dropped = [read.copy for _, _, read in visit.queue if read.copy in unwanted]
            if dropped:
                self._report.failed += [ReadFailure(copy, "taken_back") for copy in dropped]
                visit.queue = deque(e for e in visit.queue if e[2].copy not in unwanted)
                if visit.drive is None and not visit.queue:
                    self._end(visit)
                self._apply_rule(visit)

    def hold(self, drive: int) -> None:
        """Keep the read under way from ending until `resume`: its receiver is behind."""
        self._drives[drive].held = True

    def resume(self, now: float, drive: int) -> None:
        self.advance(now)
        held = self._drives[drive]
        if held.held:
            held.held = False
            self._plan(held, _READING, max(now, held.read_end_s))

    def visit_in(self, drive: int) -> int:
        return self._drives[drive].visit.id

    def fail(self, now: float, visit: int, failure: ReadFailure) -> None:
        """Report a read of `visit` that is not queued as failed. One under way is cut short."""
        self.advance(now)
        self._report.failed.append(failure)
        for drive in self._drives:
            cut = drive.reading is not None and drive.reading[2].copy == failure.copy
            if cut:
                self._cut_read(drive, now)
            ends = drive.visit.id == visit and failure.cause in ENDS_VISIT
            if ends:
                self._end(drive.visit)
            if cut or (ends and drive.step is _Step.LINGERING):
                self._proceed(drive, now)

    def outage(self, drive: int, from_s: float, to_s: float, abrupt: bool = False) -> None:
        """Plan for a drive to be down. It finishes its read first, unless it dies `abrupt`ly."""
        for at, change in ((from_s, 1), (to_s, -1)):
            heappush(self._agenda, (at, _OUTAGE, len(self._outage_edges)))
            self._outage_edges.append((drive, change, abrupt))

    def take_report(self, now: float) -> TapeReport | None:
        """What happened since the last call, if anything did."""
        report = self._report
        if not (self._changed or report.failed or report.ended):
            return None
        report.drives = [self._describe(self._drives[n], now) for n in sorted(self._changed)]
        self._report, self._changed = TapeReport(), set()
        return report

    def drives(self, now: float) -> list[Drive]:
        return [self._describe(drive, now) for drive in self._drives]

    def visits(self) -> list[Visit]:
        """Every visit that has not ended, oldest first, with its reads queued or under way."""
        rows = []
        for visit in self._visits.values():
            under_way = [visit.drive.reading] if visit.drive and visit.drive.reading else []
            reads = [read for _, _, read in (*under_way, *visit.queue)]
            rows.append(Visit(visit.id, visit.cartridge, reads, visit.last))
        return rows

    def _describe(self, drive: _Drive, now: float) -> Drive:
        return Drive(
            drive.number,
            "down" if drive.outages else _SHOWN[drive.step],
            drive.visit.id,
            drive.visit.cartridge,
            now - drive.since_s,
            drive.files,
            drive.bytes,
        )

    def _plan(self, drive: _Drive, step: _Step, until_s: float) -> None:
        drive.step = step
        drive.stamp += 1
        heappush(self._agenda, (until_s, drive.number, drive.stamp))

    def _apply_rule(self, visit: _Visit) -> None:
        if (rule := self.timing.mount_rule) and visit.drive is None:
            queue = visit.queue
            enough = len(queue) >= rule.files or sum(size for _, size, _ in queue) >= rule.bytes
            visit.due_s = visit.since_s + (0 if enough else rule.age_s)

    def _free_s(self, drive: _Drive, from_s: float) -> float:
        """When an idle drive is next between two mounts of other users. Their lengths differ."""
        rule = self.timing.mount_rule
        if not (rule and rule.others_s):
            return from_s
        mount_s = rule.others_s * (0.5 + (drive.number + 0.5) / len(self._drives))
        return drive.since_s + math.ceil((from_s - drive.since_s - ROUNDING_S) / mount_s) * mount_s

    def _assign(self, now: float) -> None:
        for drive in self._drives:
            if drive.step is not _Step.IDLE or drive.outages:
                continue
            waiting = [v for v in self._waiting.values() if v.cartridge not in self._loaded]
            if not waiting:
                return
            start_s = self._free_s(drive, max(now, min(v.due_s for v in waiting)))
            if start_s > now + ROUNDING_S:
                self._plan(drive, _Step.IDLE, start_s)
                continue
            visit = next(v for v in waiting if v.due_s <= now + ROUNDING_S)
            del self._waiting[visit.id]
            self._loaded.add(visit.cartridge)
            drive.visit, visit.drive, drive.since_s = visit, drive, now
            self._report.mounted.append(visit.id)
            self._changed.add(drive.number)
            self._plan(drive, _Step.MOUNTING, now + self.timing.mount_s)
            self._listener.mount_began(drive.number, visit.cartridge, now)

    def _proceed(self, drive: _Drive, now: float) -> None:
        """The drive is loaded and between reads: choose its next step."""
        visit = drive.visit
        if drive.outages:
            self._give_up(visit, "drive", f"drive {drive.number} went down")
        if visit.unordered and visit.queue and drive.step is not _LOCATING:
            extents = list(visit.queue)
            positions, sizes, _ = zip(*extents, strict=True)
            order = quickest_order(self.timing, positions, sizes, drive.head).tolist()
            visit.queue, visit.unordered = deque([extents[at] for at in order]), False
        queue = visit.queue
        while queue:
            position, size, read = extent = queue[0]
            if position != drive.head:
                arrival_s = now + travel_s(self.timing, drive.head, position)
                drive.head = position
                self._plan(drive, _LOCATING, arrival_s)
                return
            queue.popleft()
            end_s = now + read_s(self.timing, size)
            if self._listener.read_began(drive.number, read, now, end_s):
                drive.reading, drive.read_start_s, drive.read_end_s = extent, now, end_s
                self._plan(drive, _READING, end_s)
                return
            detail = f"storage node {read.node} is out of reach"
            self._report.failed.append(ReadFailure(read.copy, "node", detail))
        if visit.last:
            self._unmount(drive, now)
        else:
            self._plan(drive, _Step.LINGERING, now + visit.linger_s)

    def _finish_step(self, drive: _Drive, now: float) -> None:
        visit = drive.visit
        if drive.step is _Step.IDLE:
            self._assign(now)
        elif drive.step is _Step.LINGERING:
            self._unmount(drive, now)
        elif drive.step is _Step.UNMOUNTING:
            self._listener.mount_ended(drive.number, visit.cartridge, drive.since_s, now)
            self._loaded.remove(visit.cartridge)
            drive.step, drive.visit, drive.since_s = _Step.IDLE, _Visit(0, ""), now
            drive.head = drive.files = drive.bytes = 0
            self._changed.add(drive.number)
            self._assign(now)
        else:
            if visit.cartridge in self.unreadable:
                self._give_up(visit, "cartridge", f"cartridge {visit.cartridge} cannot be read")
            self._proceed(drive, now)

    def _unmount(self, drive: _Drive, now: float) -> None:
        self._end(drive.visit)
        self._changed.add(drive.number)
        self._plan(drive, _Step.UNMOUNTING, now + leave_s(self.timing, drive.head))

    def _give_up(self, visit: _Visit, cause: Literal["drive", "cartridge"], detail: str) -> None:
        """End a visit, and let its next read carry the cause."""
        if visit.queue:
            self._report.failed.append(ReadFailure(visit.queue.popleft()[2].copy, cause, detail))
        self._end(visit)

    def _end(self, visit: _Visit) -> None:
        """The visit begins no more reads, and its id is free for a new one."""
        if self._visits.get(visit.id) is not visit:
            return
        del self._visits[visit.id]
        self._waiting.pop(visit.id, None)
        self._report.failed += [ReadFailure(read.copy, "taken_back") for _, _, read in visit.queue]
        self._report.ended.append(visit.id)
        visit.queue.clear()
        visit.last = True

    def _cut_read(self, drive: _Drive, now: float) -> None:
        if drive.reading is not None:
            position, size, read = drive.reading
            passed = (now - drive.read_start_s) * self.timing.drive_bytes_per_s
            drive.reading, drive.held, drive.head = None, False, position + min(size, passed)
            self._listener.read_ended(drive.number, read, drive.read_start_s, now, True)

    def _pass_outage_edge(self, now: float, number: int, change: int, abrupt: bool) -> None:
        drive = self._drives[number]
        drive.outages += change
        self._changed.add(number)
        if change < 0:
            self._assign(now)
        elif abrupt and drive.reading is not None:
            failure = ReadFailure(drive.reading[2].copy, "drive", f"drive {number} died")
            self._report.failed.append(failure)
            self._cut_read(drive, now)
            self._end(drive.visit)
            self._proceed(drive, now)
        elif drive.step is _Step.LINGERING:
            self._proceed(drive, now)
