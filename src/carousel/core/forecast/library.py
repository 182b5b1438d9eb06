"""The drives of a replay. They go from visit to visit.

The first visits, which decide when short campaigns end, are timed file by file. Later ones know
files only by the lot, and stage them evenly.
"""

import heapq
from collections.abc import Iterable
from functools import partial

import numpy as np

from carousel.core.forecast.lengths import Tasks
from carousel.core.forecast.scene import Fleet, OpenVisit, Scene
from carousel.core.forecast.visit import Visit, slices
from carousel.core.plan.allotments import Allotment
from carousel.core.plan.demand import Flags, Floats, Ints, spans
from carousel.core.plan.planner import LEAD, MINOR
from carousel.core.recall.routes import LAST_ROUNDS, MAX_TRIES
from carousel.protocol.tape import Timing
from carousel.protocol.travel import ordered_moves_s, read_s

ROUNDING = 1e-10
EXACT_ROUNDS = 16  # visits of each drive that are timed file by file
SAMPLED_CARTRIDGES = 12  # on which the cost of a later visit is worked out
LAST_TASKS = 256  # of a campaign, whose own sizes count in when it ends
SAMPLED_FILES = 128  # of a campaign, to see how much their other readers' tasks bring along


class Library:
    def __init__(self, scene: Scene, live: Flags) -> None:
        progress, plan = scene.progress, scene.progress.plan
        self._scene, self._plan, self._kind = scene, plan, plan.lot_kind
        fleet = scene.fleet or Fleet(np.zeros_like(plan.rank), [scene.timing], [scene.drives])
        self._fleet, libraries = fleet, range(len(fleet.drives))
        self.library_of = [it for it in libraries for _ in range(fleet.drives[it])]  # by drive
        steps = len(live) - len(progress.campaigns)  # the last columns, which read no tape
        self.readers: Flags = np.pad(plan.kinds.readers, ((0, 0), (0, steps))) & live
        self._reads = self.readers.astype(np.float64)
        self._oldest = (self.readers.cumsum(axis=1) == 0).sum(axis=1)
        # A file that is minor to some task waits for it, unless an express campaign fetches it.
        joined = (self.readers[:, : len(live) - steps] & ~plan.kinds.alone).sum(axis=1) > 0
        self._not_yet = plan.kinds.alone & (joined & (plan.kinds.role == MINOR))[:, None]
        # By lot, and by file. The files' states are copied here, off the leader's loop. A few more
        # may have been ordered meanwhile, which only shifts reads within a visit.
        self._left, self._on_tape = progress.unread, progress.state.copy()
        self._left[(self.readers.sum(axis=1) == 0)[self._kind] | (self._left < 1)] = 0
        self._by_kind = np.bincount(self._kind, self._left, len(self.readers)).astype(np.float64)
        self.unread: Floats = self._by_kind @ self._reads  # this and the next three are by column
        self.coming = np.zeros(len(live))  # in visits, and not yet staged
        for visit in scene.visits:
            self.coming += self._bytes_of(visit.ordered)
        self._arrived = np.zeros(len(live))
        self._last_read_s = np.zeros(len(live))  # in the visits that are over
        # Sums of petabytes are not exact to the byte.
        self._dust: Floats = np.maximum(ROUNDING * (self.unread + self.coming), 1 / 2)
        self.visits: dict[int, Visit] = {}  # by drive
        self._free: list[tuple[float, int]] = []  # times and drives
        self._busy = {visit.cartridge for visit in scene.visits}
        self._longest_bytes = [float(progress.left_bytes().max(initial=0)) for _ in libraries]
        turns = [self._in_turn(column) for column in range(len(live) - steps)] + [[]] * steps
        self._cartridges = [  # by column and library
            [[each for each in turn if self._library(each) == it] for it in libraries]
            for turn in turns
        ]
        self._by_library = np.bincount(
            fleet.library[plan.lot_cartridge], self._left, len(libraries)
        )
        self._tolls: dict[tuple[int, int, bool], float] = {}
        self._drags: dict[int, float] = {}
        self._ending: set[tuple[int, int]] = set()
        self._queued = [
            [v for v in scene.visits[::-1] if self._library(v.cartridge) == it] for it in libraries
        ]
        self._timed_visits: list[Visit] = []
        self._most_timed = len(scene.visits) + EXACT_ROUNDS * scene.drives
        for drive, library in enumerate(self.library_of):
            if self._queued[library]:
                self._go_on(0, drive, self._queued[library].pop())
            else:
                self.rest(drive, 0)

    def _library(self, cartridge: int) -> int:
        return self._fleet.library.item(cartridge) if self._scene.fleet else 0

    def _timing(self, cartridge: int) -> Timing:
        return self._fleet.timings[self._library(cartridge)]

    @property
    def unread_bytes(self) -> float:
        return float(self._by_kind.sum())

    def _bytes_of(self, files: Ints) -> Floats:
        plan, size = self._plan, np.maximum(self._plan.demand.size[files], 1)
        total: Floats = size @ self._reads[self._kind[plan.lot[files]]]
        return total

    def shared_bytes(self) -> Floats:
        shared: Floats = (self._reads.T * self._by_kind) @ self._reads
        return shared

    def wants(self, column: int) -> bool:
        return any(self._cartridges[column])

    def feeding(self, after: float) -> Floats:
        """By column, in drives: the inflow from the visits that go on past that time."""
        feeds = [visit.feeds for visit in self.visits.values() if visit.times[-1] > after]
        return np.add.reduce(feeds) if feeds else np.zeros(len(self.unread))

    def free_cartridges(self, column: int) -> int:
        """How many drives could go to one for the campaign."""
        total = 0
        for drives, cartridges in zip(self._fleet.drives, self._cartridges[column], strict=True):
            found = set()
            for cartridge in cartridges[-drives - len(self._busy) :]:
                lots = self._scene.progress.lots_on(cartridge)
                if self._left[lots] @ self.readers[self._kind[lots], column] > 0:
                    found.add(cartridge)
            total += len(found - self._busy)
        return total

    def next_drive(self, before: float) -> tuple[float, int] | None:
        """A drive that falls free by then, and when. It must be given to `begin` or to `rest`."""
        while self._free and self._free[0][0] < before:
            now, drive = heapq.heappop(self._free)
            if visit := self.visits.pop(drive, None):
                self._arrived += visit.land(now)
                self._busy.discard(visit.cartridge)
                np.maximum(self._last_read_s, visit.last_reads_s(), out=self._last_read_s)
            if not (queued := self._queued[self.library_of[drive]]):
                return now, drive
            self._go_on(now, drive, queued.pop())
        return None

    def rest(self, drive: int, until: float) -> None:
        heapq.heappush(self._free, (until, drive))

    def arrivals(self, now: float) -> Floats:
        """By column, the bytes that have been staged since the last call."""
        for visit in self.visits.values():
            self._arrived += visit.land(now)
        arrived, self._arrived = self._arrived, np.zeros(len(self._arrived))
        self.coming -= arrived
        return arrived

    def being_read(self) -> Flags:
        """By column."""
        return self.unread + self.coming > self._dust

    def last_read_s(self, column: int) -> float:
        under_way = [visit.last_reads_s().item(column) for visit in self.visits.values()]
        return max([self._last_read_s.item(column), *under_way])

    def last_tasks(self, column: int) -> Tasks:
        """Those that will be ready last, the very last first, if each has one input and the visits
        that read them are timed file by file. Their ages are from when they are ready.
        """
        alone, times, sizes = self._plan.kinds.alone, list[Floats](), list[Floats]()
        if column < alone.shape[1] and not (self.readers[:, column] & ~alone[:, column]).any():
            for visit in self._timed_visits:
                if visit.files and visit.feeds[column]:
                    files, ends_s = visit.files
                    its = self._read_by(files, column) & (ends_s <= visit.times[-1])
                    times.append(ends_s[its][-LAST_TASKS:])
                    sizes.append(self._plan.demand.size[files[its][-LAST_TASKS:]].astype(float) + 1)
        if not times:
            return Tasks()
        ends_s, size = np.concatenate(times), np.concatenate(sizes)
        if ends_s.max(initial=0) < self.last_read_s(column):
            return Tasks()
        last = np.argsort(-ends_s)[:LAST_TASKS]
        return Tasks(size[last], -ends_s[last])

    def begin(
        self,
        now: float,
        drive: int,
        column: int,
        open_: Flags,
        narrow: Flags | None,
        allotment: Allotment,
    ) -> bool:
        """Visit the campaign's next cartridge, if it has one, for the kinds that are `open_`.
        Unless that feeds it well enough, read only for the columns in `narrow`.
        """
        cartridges, tries = self._turn_of(column, self.library_of[drive]), 0
        places: Iterable[int] = range(len(cartridges) - 1, -1, -1)
        if narrow is None and self._by_kind @ ~open_ >= 1:
            places = self._least_left_out(cartridges, column, open_)
        for place in places:
            cartridge = cartridges[place]
            lots = self._scene.progress.lots_on(cartridge)
            kind, left = self._kind[lots], self._left[lots]
            own = self.readers[kind, column]
            if left @ own <= 0:
                del cartridges[place]
            elif cartridge not in self._busy:
                take = left * (open_[kind] & self._takes(kind, column))
                take *= allotment.express | ~self._not_yet[kind, column]
                if (own_bytes := take @ own) > 0:
                    drives = own_bytes / take.sum() * self._scene.drives
                    only = narrow if drives < allotment.enough else None
                    if only is not None:
                        take = self._narrowed(take, kind, column, only)
                    self._visit(now, drive, cartridge, column, take, only is not None)
                    return True
                if (tries := tries + 1) >= MAX_TRIES:
                    break
        return False

    def cut_short(self, drive: int, when: float) -> bool:
        """End the drive's visit then, or after the reads that it has on order, if that is any
        sooner than it would.
        """
        visit = self.visits[drive]
        if (when := max(when, visit.firm_until)) >= visit.times[-1]:
            return False
        back = self._book(visit.cartridge, -visit.cut(when))
        if visit.files:
            self._on_tape[visit.files[0][visit.files[1] > when]] = 1
        self._free = [(visit.until if other == drive else at, other) for at, other in self._free]
        heapq.heapify(self._free)
        for column in np.flatnonzero(back).tolist():
            self._cartridges[column][self._library(visit.cartridge)].append(visit.cartridge)
        return True

    def _least_left_out(self, cartridges: list[int], column: int, open_: Flags) -> list[int]:
        """The best place among `cartridges`, if any, as `Router` chooses while filters are shut."""
        if not cartridges:
            return []
        by_cartridge = partial(
            np.bincount, self._plan.lot_cartridge, minlength=len(self._plan.rank)
        )
        passing, turn = self._left * open_[self._kind], np.array(cartridges[::-1])
        fraction = by_cartridge(passing)[turn] / np.maximum(by_cartridge(self._left)[turn], 1)
        useful = by_cartridge(passing * self.readers[self._kind, column]) > 0
        useful[list(self._busy)] = False
        quarters = np.where(useful[turn], np.ceil(4 - 4 * fraction), np.inf)
        return [len(turn) - 1 - int(quarters.argmin())] * bool(useful[turn].any())

    def _takes(self, kind: Ints, column: int) -> Flags:
        """A later campaign's second reads are left for its own visits."""
        takes: Flags = ~self._plan.kinds.again[kind] | (self._oldest[kind] <= column)
        return takes

    def _narrowed(self, take: Floats, kind: Ints, column: int, only: Flags) -> Floats:
        """A file that leads a task brings the task's other inputs along, whoever it is read for."""
        kept, leads = self.readers[kind] @ only, self._plan.kinds.role[kind] == LEAD
        if not (others_bytes := take @ (leads & ~kept)):
            narrowed: Floats = take * kept
            return narrowed
        dragged_bytes = self._drag(column) * (take @ (leads & self.readers[kind, column]))
        return take * np.where(kept, 1, leads * min(dragged_bytes / others_bytes, 1))

    def _drag(self, column: int) -> float:
        """The bytes that it does not read in the tasks that its files lead, for each of its own."""
        if column not in self._drags and (starts := self._plan.starts):
            plan, first = self._plan, starts.triggers.first
            cartridges = [each for its in self._cartridges[column] for each in its]
            cartridges = cartridges[:: len(cartridges) // SAMPLED_CARTRIDGES + 1]
            files = np.concatenate([self._unread_on(cartridge) for cartridge in cartridges])
            files = files[self._read_by(files, column) & (first[files + 1] > first[files])]
            files, drags = files[:: len(files) // SAMPLED_FILES + 1], []
            for file in files.tolist():
                tasks = starts.triggers.tasks[first[file] : first[file + 1]]
                counts = starts.offsets[tasks + 1] - starts.offsets[tasks]
                inputs = np.unique(starts.inputs[spans(starts.offsets[tasks], counts)])
                size = plan.demand.size[inputs] * (self._on_tape[inputs] > 0) + 1
                drags.append(size.sum() / (size @ self._read_by(inputs, column)) - 1)
            self._drags[column] = sum(drags) / max(len(drags), 1)
        return self._drags.get(column, 0)

    def _read_by(self, files: Ints, column: int) -> Flags:
        read: Flags = self.readers[self._kind[self._plan.lot[files]], column]
        return read

    def _unread_on(self, cartridge: int) -> Ints:
        files = self._scene.progress.shelf(cartridge)
        return files[self._on_tape[files] > 0]

    def _go_on(self, now: float, drive: int, visit: OpenVisit) -> None:
        plan, column = self._plan, self._scene.progress.column.get(visit.campaign, 0)
        lots = self._scene.progress.lots_on(visit.cartridge)
        ahead = visit.ahead[self._left[plan.lot[visit.ahead]] > 0]
        size = np.maximum(plan.demand.size[np.r_[visit.ordered, ahead]], 1).astype(np.float64)
        lot, count = plan.lot[ahead] - lots.start, lots.stop - lots.start
        take = np.bincount(lot, size[len(visit.ordered) :], count).astype(np.float64)
        self._book(visit.cartridge, take)
        self._on_tape[ahead] = 0
        files, place = np.r_[visit.ordered, ahead], (visit.cartridge, column)
        if len(files):
            begun = self._timed(now, *place, files, size, mounted=visit.mounted)
            if begun.files and len(visit.ordered):
                begun.firm_until = begun.files[1].item(len(visit.ordered) - 1)
        else:
            begun = self._even(now, *place, take, self._timing(visit.cartridge).unmount_s)
        self._start(drive, begun)

    def _visit(
        self, now: float, drive: int, cartridge: int, column: int, take: Floats, narrow: bool
    ) -> None:
        plan, lots = self._plan, self._scene.progress.lots_on(cartridge)
        visit = None
        if len(self._timed_visits) < self._most_timed:
            files = self._unread_on(cartridge)
            files = files[take[plan.lot[files] - lots.start] > 0]
            lot, size = plan.lot[files] - lots.start, np.maximum(plan.demand.size[files], 1)
            there = np.bincount(lot, size, len(take))
            if np.array_equal(there > 0, take > 0):
                self._on_tape[files[(take >= self._left[lots])[lot]]] = 0
                visit = self._timed(now, cartridge, column, files, size * take[lot] / there[lot])
        visit = visit or self._even(
            now, cartridge, column, take, self._toll_s(column, self.library_of[drive], narrow)
        )
        self._book(cartridge, take)
        self._start(drive, visit)

    def _timed(
        self,
        now: float,
        cartridge: int,
        column: int,
        files: Ints,
        size: Floats,
        *,
        mounted: bool = False,
    ) -> Visit:
        """A visit that reads so much of each of these files. If `mounted`, it is amid the first."""
        plan, timing, factor = self._plan, self._timing(cartridge), self._scene.tape_factor
        lots, position = self._scene.progress.lots_on(cartridge), plan.demand.position[files]
        moves_s = ordered_moves_s(timing, position, plan.demand.size[files])
        reads_s = read_s(timing, size)
        moves_s[0] = -reads_s[0] / 2 if mounted else moves_s[0] + timing.mount_s
        ends_s = now + factor * np.cumsum(moves_s[:-1] + reads_s)
        first_s = now + factor * max(float(moves_s[0]), 0)
        lot = plan.lot[files] - lots.start
        times, read = slices(first_s, ends_s, lot, size, lots.stop - lots.start)
        until = times[-1] + factor * (float(moves_s[-1]) + timing.unmount_s)
        visit = self._made(now, cartridge, column, times, read, until)
        visit.files = files, ends_s
        self._timed_visits.append(visit)
        return visit

    def _even(self, now: float, cartridge: int, column: int, take: Floats, toll_s: float) -> Visit:
        timing = self._timing(cartridge)
        factor, unmount_s = self._scene.tape_factor, timing.unmount_s
        until = now + factor * (toll_s + float(take.sum()) / timing.drive_bytes_per_s)
        times = [now + factor * (toll_s - unmount_s) / 2, until - factor * unmount_s]
        return self._made(now, cartridge, column, times, np.array([0 * take, take]), until)

    def _made(
        self, now: float, cartridge: int, column: int, times: list[float], read: Floats, end: float
    ) -> Visit:
        reads = self._reads[self._kind[self._scene.progress.lots_on(cartridge)]]
        feeds = read[-1] @ reads / max(float(read[-1].sum()), 1)
        until = max(end, now + 1e-9)
        return Visit(cartridge, column, times, read, reads, now, times[0], until, feeds)

    def _start(self, drive: int, visit: Visit) -> None:
        self.visits[drive] = visit
        self._busy.add(visit.cartridge)
        heapq.heappush(self._free, (visit.until, drive))

    def _book(self, cartridge: int, take: Floats) -> Floats:
        lots = self._scene.progress.lots_on(cartridge)
        kind = self._kind[lots]
        got: Floats = take @ self._reads[kind]
        self._left[lots] -= take
        self._by_kind[kind] -= take
        self._by_library[self._library(cartridge)] -= take.sum()
        self.unread -= got
        self.coming += got
        return got

    def _in_turn(self, column: int) -> list[int]:
        """The campaign's cartridges, the next one last: where older campaigns are served too, and
        then in the order of the sweep. Minor files are read in passing, or else at the end.
        """
        plan, lots = self._plan, self._scene.progress.lots_of(column)
        lots = lots[(self._left[lots] > 0) & self.readers[self._kind[lots], column]]
        kind, cartridge = self._kind[lots], plan.lot_cartridge[lots]
        minor = plan.kinds.role[kind] == MINOR
        rank = (
            plan.rank
            if plan.demand.doubled is None
            else plan.rank + len(plan.rank) * plan.demand.doubled[: len(plan.rank)]
        )
        cartridge = cartridge[np.lexsort((rank[cartridge], self._oldest[kind], minor))]
        firsts = np.sort(np.unique(cartridge, return_index=True)[1])
        in_turn: list[int] = cartridge[firsts[::-1]].tolist()
        return in_turn

    def _turn_of(self, column: int, library: int) -> list[int]:
        """The last rounds go longest first, so that the drives end together."""
        cartridges, drives = self._cartridges[column][library], self._fleet.drives[library]
        near = LAST_ROUNDS * drives * self._longest_bytes[library]
        if (column, library) not in self._ending and self._by_library[library] <= near:
            left = np.bincount(self._plan.lot_cartridge, self._left, len(self._plan.rank))
            left *= self._fleet.library[: len(left)] == library
            self._longest_bytes[library] = float(left.max())
            if left.sum() <= LAST_ROUNDS * drives * left.max():
                self._ending.add((column, library))
                lots = self._scene.progress.lots_of(column)
                lots, oldest = lots[self._left[lots] > 0], np.full(len(left), len(self.unread))
                np.minimum.at(
                    oldest, self._plan.lot_cartridge[lots], self._oldest[self._kind[lots]]
                )
                cartridges.sort(key=lambda cartridge: (-oldest[cartridge], left[cartridge]))
        return cartridges

    def _toll_s(self, column: int, library: int, narrow: bool) -> float:
        """What one of the campaign's visits costs besides reading: the mount, and all moves."""
        if (column, library, narrow) not in self._tolls:
            plan, timing, moves_s = self._plan, self._fleet.timings[library], []
            cartridges = self._cartridges[column][library]
            for cartridge in cartridges[:: len(cartridges) // SAMPLED_CARTRIDGES + 1]:
                files = self._scene.progress.shelf(cartridge)
                lot = plan.lot[files]
                wanted = self._left[lot] > 0
                files = files[wanted & self.readers[self._kind[lot], column] if narrow else wanted]
                its_s = ordered_moves_s(
                    timing, plan.demand.position[files], plan.demand.size[files]
                )
                moves_s.append(float(its_s.sum()) + len(files) * timing.file_s)
            mounts_s = timing.mount_s + timing.unmount_s
            self._tolls[column, library, narrow] = mounts_s + sum(moves_s) / max(len(moves_s), 1)
        return self._tolls[column, library, narrow]
