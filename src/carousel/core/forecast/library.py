"""The drives of a replay. They go from visit to visit, and know files only by the lot."""

import heapq
from dataclasses import dataclass

import numpy as np

from carousel.core.forecast.scene import OpenVisit, Scene
from carousel.core.plan.demand import Flags, Floats, Ints
from carousel.core.plan.planner import MINOR
from carousel.core.plan.shares import Share
from carousel.core.recall.routes import LAST_ROUNDS, MAX_TRIES
from carousel.protocol.travel import travel_s

ROUNDING = 1e-10
SAMPLED_CARTRIDGES = 12  # on which the cost of a visit is worked out read by read


@dataclass(slots=True)
class Visit:
    """Its bytes come evenly from `began` to `until`."""

    cartridge: int
    column: int
    began: float
    since: float  # when its arrivals were last counted
    until: float
    flow: Floats  # by column, in bytes a second
    unordered: Floats  # by lot of its cartridge: the bytes that ending it early could leave
    firm_until: float  # it has orders until then
    ends: Floats | None = None  # by column, where it is known that their files come sooner


def _to_come(visit: Visit) -> Floats:
    if visit.ends is None:
        return visit.flow * (visit.until - visit.since)
    part = np.maximum(visit.ends - visit.since, 0) / np.maximum(visit.ends - visit.began, 1e-9)
    to_come: Floats = visit.flow * (visit.until - visit.began) * part
    return to_come


class Library:
    def __init__(self, scene: Scene, live: Flags) -> None:
        progress, plan = scene.progress, scene.progress.plan
        self._scene, self._plan, self._kind = scene, plan, plan.lot_kind
        self._rate = scene.timing.drive_bytes_per_s
        steps = len(live) - len(progress.campaigns)  # the last columns, which read no tape
        self.readers: Flags = np.pad(plan.kinds.readers, ((0, 0), (0, steps))) & live
        self._reads = self.readers.astype(np.float64)
        self._oldest = (self.readers.cumsum(axis=1) == 0).sum(axis=1)
        # A file that is minor to some task waits for it, unless an express campaign fetches it.
        joined = (self.readers[:, : len(live) - steps] & ~plan.kinds.alone).sum(axis=1) > 0
        self._not_yet = plan.kinds.alone & (joined & (plan.kinds.role == MINOR))[:, None]
        self._left = progress.unread
        self._left[(self.readers.sum(axis=1) == 0)[self._kind] | (self._left < 1)] = 0
        self._by_kind = np.bincount(self._kind, self._left, len(self.readers)).astype(np.float64)
        self.unread: Floats = self._by_kind @ self._reads  # this and the next three are by column
        self.coming = np.zeros(len(live))  # in visits, and not yet staged
        self.inflow = np.zeros(len(live))  # in drives
        self._arrived = np.zeros(len(live))
        self.last_read_s = np.zeros(len(live))
        # Sums of petabytes are not exact to the byte.
        self._dust: Floats = np.maximum(ROUNDING * self.unread, 1 / 2)
        self.visits: dict[int, Visit] = {}  # by drive
        self._free = [(0.0, drive) for drive in range(scene.drives)]
        self._busy: set[int] = set()
        self._longest_bytes = float(progress.left_bytes().max(initial=0))
        self._cartridges = [self._in_turn(column) for column in range(len(live) - steps)]
        self._cartridges += [[] for _ in range(steps)]
        self._tolls: dict[tuple[int, bool], float] = {}
        self._ending: set[int] = set()
        self._queued = list(scene.visits)[::-1]

    @property
    def unread_bytes(self) -> float:
        return float(self._by_kind.sum())

    def bytes_of(self, files: Ints) -> Floats:
        """By column."""
        plan = self._plan
        total: Floats = plan.demand.size[files] @ self._reads[self._kind[plan.lot[files]]]
        return total

    def shared_bytes(self) -> Floats:
        shared: Floats = (self._reads.T * self._by_kind) @ self._reads
        return shared

    def wants(self, column: int) -> bool:
        return bool(self._cartridges[column])

    def feeding(self, now: float, ahead_s: float) -> Floats:
        """The inflow that the scheduler counts: of the visits that have reads yet to be ordered."""
        flows = [visit.flow for visit in self.visits.values() if visit.until > now + ahead_s]
        return np.add.reduce(flows) / self._rate if flows else np.zeros(len(self.inflow))

    def cartridges_left(self, column: int) -> int:
        return len(self._cartridges[column])

    def next_drive(self, before: float) -> tuple[float, int] | None:
        """A drive that falls free by then, and when. It must be given to `begin` or to `rest`."""
        while self._free and self._free[0][0] < before:
            now, drive = heapq.heappop(self._free)
            if visit := self.visits.pop(drive, None):
                self._land(visit, now)
                self.inflow -= visit.flow / self._rate
                self._busy.discard(visit.cartridge)
                if visit.ends is None:
                    np.putmask(self.last_read_s, visit.flow > 0, now - self._scene.timing.unmount_s)
            if not self._queued:
                return now, drive
            self._go_on(now, drive, self._queued.pop())
        return None

    def rest(self, drive: int, until: float) -> None:
        heapq.heappush(self._free, (until, drive))

    def arrivals(self, now: float) -> Floats:
        """By column, the bytes that have been staged since the last call."""
        for visit in self.visits.values():
            self._land(visit, now)
        arrived, self._arrived = self._arrived, np.zeros(len(self._arrived))
        self.coming -= arrived
        return arrived

    def being_read(self, column: int) -> bool:
        return bool(self._queued) or bool((self.unread + self.coming > self._dust)[column])

    def begin(
        self, now: float, drive: int, column: int, open_: Flags, narrow: Flags | None, share: Share
    ) -> bool:
        """Visit the campaign's next cartridge, if it has one, for the kinds that are `open_`.
        Unless that feeds it well enough, read only for the columns in `narrow`.
        """
        cartridges, tries, plan = self._turn_of(column), 0, self._plan
        for place in range(len(cartridges) - 1, -1, -1):
            cartridge = cartridges[place]
            lots = slice(plan.first_lot[cartridge], plan.first_lot[cartridge + 1])
            kind, left = self._kind[lots], self._left[lots]
            own = self.readers[kind, column]
            if not left @ own:
                del cartridges[place]
            elif cartridge not in self._busy:
                take = left * (open_[kind] & self._takes(kind, column))
                take *= share.express | ~self._not_yet[kind, column]
                if own_bytes := take @ own:
                    drives = own_bytes / take.sum() * self._scene.drives
                    only = narrow if drives < share.enough else None
                    if only is not None:
                        take *= self.readers[kind] @ only
                    toll_s = self._toll_s(column, only is not None)
                    self._start(now, drive, cartridge, column, take, toll_s)
                    return True
                if (tries := tries + 1) >= MAX_TRIES:
                    break
        return False

    def cut_short(self, drive: int, now: float, ahead_s: float) -> bool:
        """End the drive's visit after the reads that it has on order, if that is any sooner."""
        visit = self.visits[drive]
        until = max(now + ahead_s, visit.firm_until)
        if until >= visit.until or not visit.unordered.any():
            return False
        self._land(visit, now)
        back = visit.unordered * ((visit.until - until) / (visit.until - visit.firm_until))
        early = np.zeros(len(self.unread), np.bool_) if visit.ends is None else visit.ends <= until
        back *= ~(self.readers[self._kind[self._scene.progress.lots_on(visit.cartridge)]] @ early)
        got = self._book(visit.cartridge, -back)
        flow = np.maximum(_to_come(visit) + got, 0) / (until - now)
        self.inflow += (flow - visit.flow) / self._rate
        visit.flow, visit.until, visit.unordered, visit.ends = flow, until, back * 0, None
        self._free = [(until if other == drive else at, other) for at, other in self._free]
        heapq.heapify(self._free)
        for column in np.flatnonzero(got).tolist():
            self._cartridges[column].append(visit.cartridge)
        return True

    def _takes(self, kind: Ints, column: int) -> Flags:
        """A later campaign's second reads are left for its own visits."""
        takes: Flags = ~self._plan.kinds.again[kind] | (self._oldest[kind] <= column)
        return takes

    def _go_on(self, now: float, drive: int, visit: OpenVisit) -> None:
        plan, column = self._plan, self._scene.progress.column.get(visit.campaign, 0)
        lots, lot = self._scene.progress.lots_on(visit.cartridge), plan.lot[visit.ahead]
        size, left = np.maximum(plan.demand.size[visit.ahead], 1), self._left[lots]
        take = np.minimum(np.bincount(lot - lots.start, size, len(left)), left)
        ordered = int(plan.demand.size[visit.ordered].sum()), self.bytes_of(visit.ordered)
        self.coming += ordered[1]
        toll_s = self._toll_s(column, visit.narrow) / (2 if visit.mounted else 1)
        self._start(now, drive, visit.cartridge, column, take, toll_s, ordered)
        # By column, the bytes that it reads after the last of theirs.
        after_bytes = size[::-1] @ (self.readers[self._kind[lot[::-1]]].cumsum(axis=0) == 0)
        begun, after_s = self.visits[drive], after_bytes * self._scene.tape_factor / self._rate
        begun.ends = np.maximum(begun.until - after_s, begun.firm_until)
        np.maximum(self.last_read_s, begun.ends * (begun.flow > 0), out=self.last_read_s)

    def _start(
        self,
        now: float,
        drive: int,
        cartridge: int,
        column: int,
        take: Floats,
        toll_s: float,
        ordered: tuple[int, Floats | int] = (0, 0),
    ) -> None:
        """`ordered` are the bytes that it has on order already, in all and by column."""
        factor = self._scene.tape_factor
        firm_s = factor * (toll_s + ordered[0] / self._rate)
        length_s = max(firm_s + factor * float(take.sum()) / self._rate, 1e-9)
        flow = (self._book(cartridge, take) + ordered[1]) / length_s
        self.visits[drive] = Visit(
            cartridge, column, now, now, now + length_s, flow, take, now + firm_s
        )
        self.inflow += flow / self._rate
        self._busy.add(cartridge)
        heapq.heappush(self._free, (now + length_s, drive))

    def _book(self, cartridge: int, take: Floats) -> Floats:
        lots = self._scene.progress.lots_on(cartridge)
        kind = self._kind[lots]
        got: Floats = take @ self._reads[kind]
        self._left[lots] -= take
        self._by_kind[kind] -= take
        self.unread -= got
        self.coming += got
        return got

    def _land(self, visit: Visit, now: float) -> None:
        if (now := min(now, visit.until)) > visit.since:
            before = _to_come(visit)
            visit.since = now
            self._arrived += before - _to_come(visit)

    def _in_turn(self, column: int) -> list[int]:
        """The campaign's cartridges, the next one last: where older campaigns are served too, and
        then in the order of the sweep. Minor files are read in passing, or else at the end.
        """
        plan, lots = self._plan, self._scene.progress.lots_of(column)
        lots = lots[(self._left[lots] > 0) & self.readers[self._kind[lots], column]]
        kind, cartridge = self._kind[lots], plan.lot_cartridge[lots]
        minor = plan.kinds.role[kind] == MINOR
        cartridge = cartridge[np.lexsort((plan.rank[cartridge], self._oldest[kind], minor))]
        firsts = np.sort(np.unique(cartridge, return_index=True)[1])
        in_turn: list[int] = cartridge[firsts[::-1]].tolist()
        return in_turn

    def _turn_of(self, column: int) -> list[int]:
        """The last rounds go longest first, so that the drives end together."""
        cartridges, drives = self._cartridges[column], self._scene.drives
        near = LAST_ROUNDS * drives * self._longest_bytes
        if column not in self._ending and self._by_kind.sum() <= near:
            left = np.bincount(self._plan.lot_cartridge, self._left, len(self._plan.rank))
            self._longest_bytes = float(left.max())
            if left.sum() <= LAST_ROUNDS * drives * self._longest_bytes:
                self._ending.add(column)
                cartridges.sort(key=left.item)
        return cartridges

    def _toll_s(self, column: int, narrow: bool) -> float:
        """What one of the campaign's visits costs besides reading: the mount, and all moves."""
        if (column, narrow) not in self._tolls:
            plan, timing, moves_s = self._plan, self._scene.timing, []
            cartridges = self._cartridges[column]
            for cartridge in cartridges[:: len(cartridges) // SAMPLED_CARTRIDGES + 1]:
                files = self._scene.progress.shelf(cartridge)
                lot = plan.lot[files]
                wanted = self._left[lot] > 0
                files = files[wanted & self.readers[self._kind[lot], column] if narrow else wanted]
                position = plan.demand.position[files]
                heads, targets = np.r_[0, position + plan.demand.size[files]], np.r_[position, 0]
                moves_s.append(float(travel_s(timing, heads, targets, np.minimum).sum()))
            mounts_s = timing.mount_s + timing.unmount_s
            self._tolls[column, narrow] = mounts_s + sum(moves_s) / max(len(moves_s), 1)
        return self._tolls[column, narrow]
