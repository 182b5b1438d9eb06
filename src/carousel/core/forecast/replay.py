"""The rest of the work, played forward by the scheduler's own rules (`plan/shares.py`).

Drives are played visit by visit. Tasks are a fluid: each staged byte adds work to its readers'
backlogs, which the pools work off by weight, and the backlogs steer the drives as they do in life.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass, replace

import numpy as np

from carousel.core.forecast.library import Library
from carousel.core.forecast.scene import Scene
from carousel.core.plan import shares as rules
from carousel.core.plan.demand import Flags, Floats, Ints
from carousel.core.recall.budgets import RESERVED_SHARE, SPILL_SHARE
from carousel.core.recall.claims import UNFAIR_FACTOR
from carousel.core.recall.orders import AHEAD_SHARE, UNMOUNTED_SHARE
from carousel.protocol.status import Limiter

FEWEST_STEPS, MOST_STEPS = 40, 300  # of the longest length, in which all the work would be done
OWN_STEPS = 16  # for a short campaign, steps are so short that it has about this many
MAX_LENGTHS = 20  # times as many steps: a campaign that has not ended by then has no forecast
RUNNING_SHARE = 0.85  # of the buffer: the most that running tasks get, since reads need room too
ENDLESS = 1e12  # slots, where none is known


@dataclass(frozen=True, slots=True)
class End:
    after_s: float
    limit: Limiter  # what sets its pace for most of that time


@dataclass(frozen=True, slots=True)
class Ends:
    by_campaign: dict[int, End]
    effort: int  # visits and steps that were played, weighted by the campaigns in them


def ends(scene: Scene, rest: Callable[[], None] = lambda: None) -> Ends:
    """`rest` is called between steps, so that a thread can leave the interpreter to others."""
    plan = scene.progress.plan

    def planned(files: Ints, cartridge: int) -> Ints:
        files = files[files < len(plan.lot)]
        here: Flags = (plan.lot[files] >= 0) & (plan.demand.cartridge[files] == cartridge)
        return files[here]

    visits = [
        replace(v, ordered=planned(v.ordered, v.cartridge), ahead=planned(v.ahead, v.cartridge))
        for v in scene.visits
        if 0 <= v.cartridge < len(plan.rank)
    ]
    return _Replay(replace(scene, visits=visits)).run(rest)


class _Replay:
    """Arrays are by column."""

    def __init__(self, scene: Scene) -> None:
        self._scene, self._on_tape = scene, len(scene.progress.campaigns)
        steps = sorted(scene.works.keys() - scene.progress.column.keys())
        self._campaigns = campaigns = scene.progress.campaigns + steps
        self._works = {n: scene.works[c] for n, c in enumerate(campaigns) if c in scene.works}
        self._going = np.array([campaign in scene.works for campaign in campaigns], np.bool_)
        self._library = library = Library(scene, self._going.copy())
        self._survey, self._favoured = scene.survey, np.zeros(len(campaigns), np.bool_)
        self._favoured[: self._on_tape] = scene.survey.favoured
        self._run_s, self._width = self._column("run_s"), np.maximum(self._column("width"), 1)
        self._task_bytes = self._column("task_bytes")
        self._bytes_per_s = self._task_bytes / np.maximum(self._run_s, 1e-9)
        self._slots = np.minimum(self._column("slots"), ENDLESS)
        held = RUNNING_SHARE * scene.room_bytes / np.maximum(self._task_bytes, 1)
        self._most = np.maximum(np.minimum(self._slots, held), 1)
        unread = sum([library.bytes_of(visit.ordered) for visit in scene.visits], library.unread)
        unready_s = self._column("unready_s")
        self._s_per_byte = unready_s / np.maximum(unread, 1)
        self._work_s = self._column("ready_s") + unready_s
        self._parents: dict[
            int, tuple[int, float]
        ] = {}  # and the work that each second of it brings
        for column, work in self._works.items():
            if work.parent is not None and work.parent in scene.works:
                parent = campaigns.index(work.parent)
                self._parents[column] = parent, work.unready_s / max(self._work_s[parent], 1e-9)
                unready_s[column] = 0
        self._backlog_s = self._column("ready_s") + unready_s * (unread < 1)
        self._running = np.zeros(len(campaigns))
        self._queued_s = np.zeros(len(campaigns))  # for how long tasks have had to wait
        pools = [(self._members(pool), slots) for pool, slots in _slots_by_pool(scene).items()]
        self._pools = sorted(pools, key=lambda pool: pool[0].sum())
        self._now, self._effort = 0.0, 0
        self._ends: dict[int, End] = {}

    def run(self, rest: Callable[[], None]) -> Ends:
        library, scene = self._library, self._scene
        tape_s = self._survey.all_s(library.unread_bytes) * scene.tape_factor / scene.drives
        length_s = max(tape_s, float(self._alone_s().max(initial=0)), 1e-6)
        steps = int(
            np.clip(np.count_nonzero(scene.progress.left_bytes()), FEWEST_STEPS, MOST_STEPS)
        )
        for _ in range(MAX_LENGTHS * (steps + OWN_STEPS * len(self._works))):
            if not self._going.any():
                break
            longest_s = max(length_s, self._now) / steps
            own_s = max(self._alone_s()[self._going].min(), self._now / 2) / OWN_STEPS
            self._step(min(longest_s, max(own_s, longest_s / 1_000)))
            rest()
        return Ends(self._ends, self._effort)

    def _column(self, field: str) -> Floats:
        values = np.zeros(len(self._going))
        values[list(self._works)] = [getattr(work, field) for work in self._works.values()]
        return values

    def _members(self, pool: str) -> Flags:
        members = np.zeros(len(self._going), np.bool_)
        members[[column for column, work in self._works.items() if pool in work.pools]] = True
        return members

    def _drive_s(self, unread: Floats) -> Floats:
        drive_s = np.zeros(len(unread))
        drive_s[: self._on_tape] = self._survey.drive_s(unread[: self._on_tape])
        return drive_s * (unread >= 1)

    def _alone_s(self) -> Floats:
        scene, library = self._scene, self._library
        tape_s = self._drive_s(library.unread + library.coming) * scene.tape_factor
        return np.maximum(tape_s / scene.drives, self._work_s / self._most + self._run_s)

    def _step(self, step_s: float) -> None:
        drive_s, going = self._drive_s(self._library.unread), self._going[: self._on_tape]
        loads = {c: self._load(c, drive_s.item(c)) for c in np.flatnonzero(going).tolist()}
        all_s = self._survey.all_s(max(self._library.unread_bytes, 0))
        found = rules.shares(list(loads.values()), self._scene.drives, all_s)
        shares = dict(zip(loads, found, strict=True))
        self._read(loads, shares, step_s)
        arrived = self._library.arrivals(self._now + step_s)
        self._backlog_s += self._s_per_byte * arrived
        self._work(shares, step_s)
        self._now += step_s
        self._effort += 10 + len(loads)

    def _load(self, column: int, drive_s: float) -> rules.Load:
        work, unread = self._works[column], max(self._library.unread.item(column), 0)
        slot_s, slots = self._work_s.item(column), self._slots.item(column)
        unread_s = unread * self._s_per_byte.item(column)
        return rules.Load(
            priority=work.priority,
            pools=work.pools,
            drive_s=drive_s,
            sweep_s=drive_s * self._survey.dilution[column],
            unread_share=min(unread_s / slot_s, 1) if slot_s > 0 else 1,
            slot_s=slot_s,
            buffer_s=slot_s * work.task_bytes / self._scene.room_bytes,
            run_s=work.run_s,
            slots=slots,
            usual_slots=slots,
            deadline_s=work.deadline_s - self._now,
            favoured=self._favoured.item(column),
        )

    def _read(
        self, loads: dict[int, rules.Load], shares: dict[int, rules.Share], step_s: float
    ) -> None:
        """Give out the drives that fall free in this step, by the backlogs at its start."""
        library, until = self._library, self._now + step_s
        waiting = np.maximum(self._backlog_s - self._running * self._run_s / 2, 0)
        waiting *= self._bytes_per_s
        room_bytes = max(self._scene.room_bytes - float(self._running @ self._task_bytes), 0)
        limit = rules.backlog_limits(room_bytes, waiting.sum(), len(loads), stalled=False)[0]
        crowded, fullness = waiting > max(limit, 1), waiting / max(rules.FED_SHARE * limit, 1)
        fed = fullness >= 1
        fed[[column for column, share in shares.items() if share.critical]] = False
        riders_fed = np.zeros(len(fed), np.bool_)
        if fed.any():
            shared = library.shared_bytes()
            riders_fed = (2 * shared[:, fed] > shared.diagonal()[:, None]).sum(axis=1) > 0
        state = list(zip(fullness.tolist(), crowded.tolist(), riders_fed.tolist(), strict=True))

        def supplies(now: float) -> dict[int, rules.Supply]:
            inflow = library.feeding(now, UNMOUNTED_SHARE * ahead_s).tolist()
            return {c: rules.Supply(inflow[c], *state[c]) for c in loads if library.wants(c)}

        ahead_s = AHEAD_SHARE * (room_bytes - waiting.sum()) / self._scene.drives
        ahead_s *= self._scene.tape_factor / self._scene.timing.drive_bytes_per_s
        ahead_s = max(ahead_s, self._survey.toll_s)
        self._make_way(shares, supplies(self._now), crowded, ahead_s)
        open_ = self._open_kinds(crowded)
        while free := library.next_drive(until):
            supply = supplies(free[0])
            self._effort += 3 + len(supply) // 4
            order = sorted(supply, key=lambda c: rules.precedence(loads[c], shares[c], supply[c]))
            if not any(self._visit(*free, c, shares[c], supply[c], open_) for c in order):
                library.rest(free[1], until)

    def _open_kinds(self, crowded: Flags) -> Flags:
        """A crowded campaign holds up another unless all that they share fits, as in `Budgets`."""
        readers = self._library.readers
        wanting = readers & ~crowded
        open_: Flags = wanting.sum(axis=1) > 0
        if crowded.any():
            spare_bytes = SPILL_SHARE * (1 - RESERVED_SHARE) * self._scene.room_bytes
            barring = self._library.shared_bytes()[crowded] > spare_bytes
            open_ &= (readers[:, crowded] @ barring & wanting).sum(axis=1) == 0
        return open_

    def _visit(
        self,
        now: float,
        drive: int,
        column: int,
        share: rules.Share,
        supply: rules.Supply,
        open_: Flags,
    ) -> bool:
        if not rules.wants_more(share, supply):
            return False
        narrow = None
        if rules.goes_narrow(share, supply):
            narrow = self._favoured.copy()
            narrow[column] = True
        return self._library.begin(now, drive, column, open_, narrow, share)

    def _make_way(
        self,
        shares: dict[int, rules.Share],
        supplies: dict[int, rules.Supply],
        crowded: Flags,
        ahead_s: float,
    ) -> None:
        """End visits early for express campaigns whose slots run dry, as `Claims.victim` does."""
        library, scene = self._library, self._scene
        for column, supply in supplies.items():
            share, drives = shares[column], supply.inflow
            if not rules.is_pressing(share, supply):
                continue
            for drive, visit in list(library.visits.items()):
                if drives >= min(share.appetite, library.cartridges_left(column) + supply.inflow):
                    break
                if 2 * visit.flow[column] >= scene.timing.drive_bytes_per_s:
                    continue
                other, bar = shares.get(visit.column), UNFAIR_FACTOR * share.served(drives + 1)
                served = other.served(library.inflow[visit.column]) if other else math.inf
                if visit.column != column and (served > bar or crowded[visit.column]):
                    soon = visit.until <= self._now + ahead_s
                    drives += soon or library.cut_short(drive, self._now, ahead_s)

    def _work(self, shares: dict[int, rules.Share], step_s: float) -> None:
        weight = np.ones(len(self._going))
        weight[list(shares)] = [share.slot_weight for share in shares.values()]
        offered = self._backlog_s * self._going / step_s
        wanted, given = np.minimum(offered, self._most) * self._width, np.zeros(len(weight))
        for members, slots in self._pools:
            given += _fair_parts(slots, (wanted - given) * members, weight * self._width)
        self._running = running = given / self._width
        through, going = running >= offered * (1 - 1e-9), self._going.copy()
        self._queued_s += step_s * ~through
        for column in np.flatnonzero(through & self._going).tolist():
            fed = column in self._parents and going[self._parents[column][0]]
            if not (fed or self._library.being_read(column)):
                self._end(column, min(self._backlog_s[column] / self._most[column], step_s))
        self._backlog_s = np.maximum(self._backlog_s - running * step_s, 0)
        self._work_s = np.maximum(self._work_s - running * step_s, 0)
        for column, (parent, ratio) in self._parents.items():
            self._backlog_s[column] += ratio * running[parent] * step_s

    def _end(self, column: int, rest_s: float) -> None:
        """The fluid is through in `rest_s`. The slowest of the last tasks takes longer."""
        work, most = self._works[column], self._most.item(column)
        end_s = work.running_s
        if work.unstarted:
            start_s = max(self._library.last_read_s[column], self._now + rest_s - work.run_s / 2, 0)
            last = max(min(most, work.unstarted * min(work.run_s / max(start_s, 1e-9), 1)), 1)
            end_s = max(end_s, start_s + np.quantile(work.seconds, last / (last + 1)))
        limit: Limiter = "slots" if most >= self._slots[column] else "buffer"
        if 2 * self._queued_s[column] < self._now:
            limit = "drives"
        if parents := self._ends.get(-1 if work.parent is None else work.parent):
            end_s = max(end_s, parents.after_s + work.run_s)
        self._ends[self._campaigns[column]] = End(float(end_s), limit)
        self._going[column] = False


def _slots_by_pool(scene: Scene) -> dict[str, float]:
    """A campaign whose pools have no worker now is given the slots that it counts on."""
    pools = dict(scene.pools)
    for work in scene.works.values():
        if not any(scene.pools.get(pool) for pool in work.pools):
            pool = min(work.pools)
            pools[pool] = max(pools.get(pool, 0), min(work.slots * work.width, ENDLESS))
    return pools


def _fair_parts(total: float, wanted: Floats, weight: Floats) -> Floats:
    """By weight, but none gets more than it wants."""
    if wanted.sum() <= total:
        return wanted
    order = np.argsort(wanted / weight)
    level = (total - np.cumsum(wanted[order]) + wanted[order]) / np.cumsum(weight[order][::-1])[
        ::-1
    ]
    first_short = np.argmax(wanted[order] / weight[order] > level)
    return np.minimum(wanted, float(level[first_short]) * weight)
