"""The rest of the work, played forward by the scheduler's own rules (`plan/allotments.py`).

Drives are played visit by visit. Each staged byte makes a part of its readers' tasks ready, which
the pools work off by weight, and the backlogs steer the drives as they do in life.
"""

import math
from bisect import bisect_right
from collections.abc import Callable
from dataclasses import dataclass, replace
from operator import itemgetter

import numpy as np

from carousel.core.forecast.farm import FEW, RUNNING_FRACTION, Farm
from carousel.core.forecast.library import Library
from carousel.core.forecast.scene import Scene
from carousel.core.plan import allotments as rules
from carousel.core.plan.demand import Flags, Floats, Ints
from carousel.core.recall.bids import UNFAIR_FACTOR
from carousel.core.recall.budgets import RESERVED_FRACTION, SPILL_FRACTION
from carousel.core.recall.course import WHOLE_FRACTION
from carousel.core.recall.orders import AHEAD_FRACTION, START_FRACTION, UNMOUNTED_FRACTION
from carousel.core.recall.visits import FEW_READS
from carousel.protocol.status import Limiter

FEWEST_STEPS, MOST_STEPS = 40, 300  # of the longest length, in which all the work would be done
OWN_STEPS = 24  # for a short campaign, steps are so short that it has about this many
# While a backlog steers the drives, a step stages at most this much of the buffer, unless that
# would take so many times the steps. Longer ones would starve and flood the slots by turns.
STEP_FRACTION, MAX_REFINEMENT = 1 / 8, 4
# Of the buffer, and of a reserve: what ready and running tasks get where tasks have several inputs.
# The rest goes to inputs that wait for one another.
JOINED_USE = 0.7
LEAST_RUNNING_FRACTION = 0.3  # of the buffer: the others' needs hold no campaign's tasks below this
MAX_LENGTHS = 20  # times as many steps: a campaign that has not ended by then has no forecast


@dataclass(frozen=True, slots=True)
class Doubt:
    """Why an end may be far too early."""

    words: str  # with a place for the campaign's name
    campaign: int


@dataclass(frozen=True, slots=True)
class End:
    after_s: float
    limit: Limiter  # what sets its pace for most of that time
    doubt: Doubt | None = None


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
        self._steps = range(self._on_tape, len(campaigns))
        self._works = {n: scene.works[c] for n, c in enumerate(campaigns) if c in scene.works}
        self._going = np.array([campaign in scene.works for campaign in campaigns], np.bool_)
        self._library = library = Library(scene, self._going.copy())
        self._farm = farm = Farm(scene, self._works, len(campaigns))
        self._survey, self._favoured = scene.survey, np.zeros(len(campaigns), np.bool_)
        self._favoured[: self._on_tape] = scene.survey.favoured
        self._reserves = np.zeros(len(campaigns))
        self._reserves[list(self._works)] = [work.reserve_bytes for work in self._works.values()]
        self._tasks_per_byte = farm.unready / np.maximum(library.unread + library.coming, 1)
        self._parents: dict[int, tuple[int, float]] = {}  # and the tasks that each of its brings
        for column, work in self._works.items():
            if work.parent is not None and work.parent in scene.works:
                its, parent = scene.works[work.parent], campaigns.index(work.parent)
                tasks = its.unready + its.ready + its.running.tasks
                self._parents[column] = parent, work.unready / max(tasks, FEW)
        plan, rate = scene.progress.plan, scene.timing.drive_bytes_per_s / scene.tape_factor
        self._few_s = FEW_READS * float(plan.lot_bytes.sum()) / max(len(plan.files), 1) / rate
        self._now, self._effort, self._steered = 0.0, 0, False
        self._cramped_s = np.zeros(len(campaigns))  # for how long drives have been denied it room
        self._ends: dict[int, End] = {}
        self._backlogs: list[tuple[float, list[tuple[float, bool, bool]]]] = []  # at each step

    def run(self, rest: Callable[[], None]) -> Ends:
        library, scene = self._library, self._scene
        tape_s = self._survey.all_s(library.unread_bytes) * scene.tape_factor / scene.drives
        length_s = max(tape_s, float(self._alone_s().max(initial=0)), 1e-6)
        cartridges = np.count_nonzero(scene.progress.left_bytes())
        steps = int(np.clip(cartridges, FEWEST_STEPS, MOST_STEPS))
        fine_s = STEP_FRACTION * scene.room_bytes / (scene.drives * scene.timing.drive_bytes_per_s)
        for _ in range(MAX_LENGTHS * (steps + OWN_STEPS * len(self._works))):
            if not self._going.any():
                break
            longest_s = max(length_s, self._now) / steps
            own_s = max(self._alone_s()[self._going].min(), self._now / 2) / OWN_STEPS
            step_s = min(longest_s, max(own_s, longest_s / 1_000))
            if self._steered:
                step_s = min(step_s, max(fine_s, longest_s / MAX_REFINEMENT))
            self._step(step_s)
            rest()
        return Ends(self._ends, self._effort)

    def _drive_s(self, unread: Floats) -> Floats:
        drive_s = np.zeros(len(unread))
        drive_s[: self._on_tape] = self._survey.drive_s(unread[: self._on_tape])
        return drive_s * (unread >= 1)

    def _alone_s(self) -> Floats:
        scene, library, farm = self._scene, self._library, self._farm
        tape_s = self._drive_s(library.unread + library.coming) * scene.tape_factor
        return np.maximum(tape_s / scene.drives, farm.work_s / farm.most + farm.run_s)

    def _step(self, step_s: float) -> None:
        drive_s, going = self._drive_s(self._library.unread), self._going[: self._on_tape]
        work_s = self._farm.work_s.tolist()
        loads = {
            c: self._load(c, drive_s.item(c), work_s[c]) for c in np.flatnonzero(going).tolist()
        }
        all_s = self._survey.all_s(max(self._library.unread_bytes, 0))
        found = rules.allotments(list(loads.values()), self._scene.drives, all_s)
        allotments = dict(zip(loads, found, strict=True))
        self._read(loads, allotments, step_s)
        steps = {c: self._step_load(c, work_s[c]) for c in self._steps if self._going[c]}
        self._work(rules.slot_weights(loads | steps, allotments, self._scene.drives), step_s)
        self._now += step_s
        self._effort += 10 + len(loads)

    def _load(self, column: int, drive_s: float, slot_s: float) -> rules.Load:
        work, unread = self._works[column], max(self._library.unread.item(column), 0)
        run_s, slots = self._farm.run_s.item(column), self._farm.slots.item(column)
        unread_s = unread * self._tasks_per_byte.item(column) * run_s
        return rules.Load(
            priority=work.priority,
            pools=work.pools,
            drive_s=drive_s,
            sweep_s=drive_s * self._survey.dilution[column],
            unread_fraction=min(unread_s / slot_s, 1) if slot_s > 0 else 1,
            slot_s=slot_s,
            buffer_s=slot_s * work.task_bytes / max(self._scene.room_bytes, 1),
            run_s=run_s,
            slots=slots,
            usual_slots=slots,
            deadline_s=work.deadline_s - self._now,
            favoured=self._favoured.item(column),
        )

    def _step_load(self, column: int, slot_s: float) -> rules.Load:
        work, farm = self._works[column], self._farm
        pace = slot_s, farm.run_s.item(column), farm.slots.item(column)
        return rules.step_load(work.priority, work.pools, *pace, work.deadline_s - self._now)

    def _read(
        self, loads: dict[int, rules.Load], allotments: dict[int, rules.Allotment], step_s: float
    ) -> None:
        """Give out the drives that fall free in this step, by the backlogs at its start."""
        library, farm, until = self._library, self._farm, self._now + step_s
        waiting = farm.waiting * farm.task_bytes
        room_bytes = max(self._scene.room_bytes - float(farm.running @ farm.task_bytes), 0)
        limit = rules.backlog_limits(room_bytes, waiting.sum(), len(loads), stalled=False)[0]
        crowded, fullness = waiting > max(limit, 1), waiting / max(rules.FED_FRACTION * limit, 1)
        fed = fullness >= 1
        self._steered = bool(fed.any())
        fed[[column for column, allotment in allotments.items() if allotment.critical]] = False
        riders_fed = np.zeros(len(fed), np.bool_)
        if fed.any():
            shared = library.shared_bytes()
            riders_fed = (2 * shared[:, fed] > shared.diagonal()[:, None]).sum(axis=1) > 0
        backlogs = zip(fullness.tolist(), crowded.tolist(), riders_fed.tolist(), strict=True)
        self._backlogs.append((self._now, list(backlogs)))

        def supplies(now: float) -> dict[int, rules.Supply]:
            # A visit is chosen once the one before it has all its reads on order. So backlogs
            # steer late, and a brief one can turn every drive.
            chosen_at = now - max(ahead_s, few_s) - self._survey.toll_s
            step = bisect_right(self._backlogs, chosen_at + step_s / 2, key=itemgetter(0))
            state = self._backlogs[max(step - 1, 0)][1]
            inflow = library.feeding(now + max(UNMOUNTED_FRACTION * ahead_s, few_s)).tolist()
            return {c: rules.Supply(inflow[c], *state[c]) for c in loads if library.wants(c)}

        ahead_s = AHEAD_FRACTION * (room_bytes - waiting.sum()) / self._scene.drives
        ahead_s *= self._scene.tape_factor / self._scene.timing.drive_bytes_per_s
        ahead_s = max(ahead_s, self._survey.toll_s)
        # A visit has all its reads on order so long before its end, and then feeds nobody.
        few_s = min(self._few_s, START_FRACTION / AHEAD_FRACTION * ahead_s)
        self._make_way(allotments, supplies(self._now), crowded, ahead_s)
        open_, roomy = self._open_kinds(crowded), self._roomy()
        self._cramped_s += step_s * ~roomy
        in_vain: dict[int, float] = {}  # by library: when a drive last found nothing to do
        while free := library.next_drive(until):
            supply = (
                supplies(free[0]) if free[0] != in_vain.get(library.library_of[free[1]]) else {}
            )
            self._effort += bool(supply) * (3 + len(supply) // 4)
            order = sorted(
                supply, key=lambda c: rules.precedence(loads[c], allotments[c], supply[c])
            )
            if not any(
                roomy[c] and self._visit(*free, c, allotments[c], supply[c], open_) for c in order
            ):
                library.rest(free[1], until)
                in_vain[library.library_of[free[1]]] = free[0]

    def _roomy(self) -> Flags:
        """Who may have a new visit. In a full buffer, only those that are within their reserves.
        Visits under way do not stop for want of room, so their tasks are kept waiting instead.
        """
        library, farm, scene = self._library, self._farm, self._scene
        use = JOINED_USE if scene.progress.plan.starts else RUNNING_FRACTION
        held, room_bytes = (farm.running + farm.waiting) * farm.task_bytes, use * scene.room_bytes
        reserves = use * self._reserves * (library.unread >= 1)
        needs = np.maximum(held, reserves)
        if needs.sum() > room_bytes:  # what it shares with one that needs more counts once
            shared = library.shared_bytes()
            overlap = shared / np.maximum(shared.diagonal(), 1)[:, None] * (needs > needs[:, None])
            needs *= 1 - overlap.max(axis=1)
        full = bool(needs.sum() > room_bytes)
        self._steered |= full
        left_bytes = room_bytes - (needs.sum() - needs)
        farm.allow(np.maximum(left_bytes, LEAST_RUNNING_FRACTION * scene.room_bytes))
        return (held <= np.maximum(reserves, farm.task_bytes)) | (not full)

    def _open_kinds(self, crowded: Flags) -> Flags:
        """A crowded campaign holds up another unless all that they share fits, as in `Budgets`."""
        readers = self._library.readers
        wanting = readers & ~crowded
        open_: Flags = wanting.sum(axis=1) > 0
        if crowded.any():
            spare_bytes = SPILL_FRACTION * (1 - RESERVED_FRACTION) * self._scene.room_bytes
            barring = self._library.shared_bytes()[crowded] > spare_bytes
            open_ &= (readers[:, crowded] @ barring & wanting).sum(axis=1) == 0
        return open_

    def _visit(
        self,
        now: float,
        drive: int,
        column: int,
        allotment: rules.Allotment,
        supply: rules.Supply,
        open_: Flags,
    ) -> bool:
        if not rules.wants_more(allotment, supply):
            return False
        narrow = None
        if rules.goes_narrow(allotment, supply):
            narrow = self._favoured.copy()
            narrow[column] = True
        return self._library.begin(now, drive, column, open_, narrow, allotment)

    def _make_way(
        self,
        allotments: dict[int, rules.Allotment],
        supplies: dict[int, rules.Supply],
        crowded: Flags,
        ahead_s: float,
    ) -> None:
        """End visits early for express campaigns whose slots run dry, as `Claims.victim` does."""
        library, soon = self._library, self._now + ahead_s
        cut_at = soon if self._now else 0  # at the start, what each has on order is known
        for column, supply in supplies.items():
            if not rules.is_pressing(allotment := allotments[column], supply):
                continue
            for drive, visit in library.visits.items():
                in_the_way = visit.column != column and 0 < 2 * visit.feeds[column] < 1
                if in_the_way and self._is_tight(visit.cartridge):
                    library.cut_short(drive, soon)
            drives, inflow = supply.inflow, library.feeding(self._now)
            enough = min(allotment.appetite, drives + library.free_cartridges(column))
            for *_, drive in sorted(
                (visit.until > soon, visit.feeds.item(column), -visit.began, drive)
                for drive, visit in library.visits.items()
            ):
                visit = library.visits[drive]
                if drives >= enough or 2 * visit.feeds[column] >= 1 or visit.column == column:
                    continue
                other, bar = (
                    allotments.get(visit.column),
                    UNFAIR_FACTOR * allotment.served(drives + 1),
                )
                served = other.served(inflow[visit.column]) if other else math.inf
                if served > bar or crowded[visit.column]:
                    drives += visit.times[-1] <= soon or library.cut_short(drive, cut_at)

    def _is_tight(self, cartridge: int) -> bool:
        """A visit there soon lacks room and gives up its drive, so nobody waits for its end."""
        starts, room_bytes = self._scene.progress.plan.starts, self._scene.room_bytes
        return bool(starts and starts.whole_bytes[cartridge] > WHOLE_FRACTION * room_bytes)

    def _work(self, weights: dict[int, tuple[float, float]], step_s: float) -> None:
        library, farm, going = self._library, self._farm, self._going.copy()
        farm.make_ready(self._tasks_per_byte * library.arrivals(self._now + step_s))
        fed = library.being_read()
        for column, (parent, _) in self._parents.items():
            fed[column] = going[parent]
        farm.make_ready(farm.unready * ~fed)
        weight = np.ones(len(going))
        weight[list(weights)] = [whole for whole, _ in weights.values()]
        ended, formed = farm.work(self._now, step_s, weight), np.zeros(len(going))
        for column, (parent, ratio) in self._parents.items():
            formed[column] = ratio * ended[parent]
        for column in np.flatnonzero(going & ~fed & (farm.waiting == 0)).tolist():
            self._end(column)
        farm.make_ready(formed)

    def _end(self, column: int) -> None:
        """Its last task has started."""
        work, farm, ready_s = self._works[column], self._farm, self._library.last_read_s(column)
        if parent := self._ends.get(-1 if work.parent is None else work.parent):
            ready_s = parent.after_s
        limit: Limiter = "slots" if farm.most[column] >= farm.slots[column] else "buffer"
        if 2 * farm.queued_s[column] < self._now:
            limit = "buffer" if 2 * self._cramped_s[column] > self._now else "drives"
        end_s = farm.end_s(column, ready_s, self._library.last_tasks(column))
        self._ends[self._campaigns[column]] = End(end_s, limit)
        self._going[column] = False
