"""The workers of a replay. Tasks are a fluid, which waits for inputs, then for slots, and runs."""

from collections.abc import Mapping

import numpy as np

from carousel.core.forecast import lengths
from carousel.core.forecast.scene import Scene, Work
from carousel.core.plan.demand import Flags, Floats

ENDLESS = 1e12  # slots, where none is known
RUNNING_FRACTION = 0.85  # of the buffer: the most that running tasks get, since reads need room too
PHASES = 8  # that a running task passes through, so that tasks which start together end together
GROUPS = 128  # of a campaign's tasks, by when they start, in working out when the last will end
FEW = 1e-6  # tasks: so few are none


class Farm:
    """Arrays are by column, and in tasks unless they are named otherwise."""

    def __init__(self, scene: Scene, works: Mapping[int, Work], count: int) -> None:
        self._works, self._count = works, count
        self.run_s, self.task_bytes = self._column("run_s"), self._column("task_bytes")
        self.unready, self.waiting = self._column("unready"), self._column("ready")
        self.slots = np.minimum(self._column("slots"), ENDLESS)
        self.allow(RUNNING_FRACTION * scene.room_bytes)
        self._width = np.maximum(self._column("width"), 1)
        self._phases = np.zeros((PHASES, count))
        for column, work in works.items():
            self._phases[:, column] = _by_phase(work)
        self._phases *= np.minimum(self.most / np.maximum(self._phases.sum(axis=0), FEW), 1)
        self.running: Floats = self._phases.sum(axis=0)
        self.queued_s = np.zeros(count)  # for how long tasks have had to wait
        pools = [(self._members(pool), slots) for pool, slots in _slots_by_pool(scene).items()]
        self._pools = sorted(pools, key=lambda pool: pool[0].sum())
        self._steps: list[tuple[float, float]] = []  # from when, and until when
        self._started: list[Floats] = []  # in each of those
        self._queued: list[Flags] = []  # whether tasks were left waiting

    @property
    def work_s(self) -> Floats:
        return (self.unready + self.waiting + self.running) * self.run_s

    def allow(self, room_bytes: Floats | float) -> None:
        """So much of the buffer for each one's running tasks."""
        fitting = room_bytes / np.maximum(self.task_bytes, 1)
        self.most: Floats = np.maximum(np.minimum(self.slots, fitting), 1)

    def make_ready(self, tasks: Floats) -> None:
        tasks = np.minimum(tasks, self.unready)
        self.unready -= tasks
        self.waiting += tasks

    def work(self, now: float, step_s: float, weight: Floats) -> Floats:
        """Return the tasks that end in this step. Only slots that fall free go by weight."""
        stays = 1 / (1 + PHASES * step_s / np.maximum(self.run_s, 1e-9))  # in a phase
        phases, passing = self._phases, np.zeros(self._count)
        for phase in phases:
            passing += phase
            phase[:] = passing * stays
            passing *= 1 - stays
        fresh = stays * (1 - stays) ** np.arange(PHASES)[:, None]  # of a task that starts now
        held, each = phases.sum(axis=0), fresh.sum(axis=0)
        wanted = (
            np.clip(held + self.waiting * each, held, np.maximum(self.most, held)) * self._width
        )
        kept, given = held * self._width, np.zeros(self._count)
        for members, slots in self._pools:
            least, most = np.maximum(kept - given, 0) * members, (wanted - given) * members
            given += _fair_parts(slots, least, most, weight * self._width)
        started = np.clip((given - kept) / self._width / each, 0, self.waiting)
        served = (given >= wanted * (1 - 1e-9)) & (held + self.waiting * each <= self.most)
        started = np.where(served, self.waiting, started)
        phases += started * fresh
        self.waiting -= started
        self.waiting *= self.waiting > FEW
        self.queued_s += step_s * (self.waiting > 0)
        self.running = phases.sum(axis=0)
        self._steps.append((now, now + step_s))
        self._started.append(started)
        self._queued.append(self.waiting > 0)
        ended: Floats = passing + started * (1 - each)
        return ended

    def end_s(self, column: int, last_ready_s: float, last: lengths.Tasks) -> float:
        """For a campaign whose every task has started. `last` are the last to be ready, as far as
        they are known, with the ages that they would have if none waited for a slot.
        """
        work, (since, until) = self._works[column], np.array(self._steps).T
        started = np.array([tasks.item(column) for tasks in self._started])
        if (total := float(started.sum())) < 1 / 2:
            never = lengths.Starts(since[:0], since[:0])
            return lengths.last_end_s(work.lengths, [work.running], work.size, never)
        # Task by task at the very end, and in ever larger groups before it.
        known, before = min(len(last.size), round(total)), np.cumsum(started) - started
        behind = np.unique(np.geomspace(1, max(total - known, 1), GROUPS).round())
        tasks = np.diff(behind, prepend=0) * (total - known >= 1 / 2)
        place = np.maximum(total - np.r_[np.arange(known), known + behind - tasks / 2 - 1 / 2], FEW)
        step = np.searchsorted(before, place - FEW) - 1
        part = np.minimum((place - before[step]) / np.maximum(started[step], FEW), 1)
        at_s = since[step] + part * (until - since)[step]
        queued = np.array([self._queued[number][column] for number in np.maximum(step - 1, 0)])
        queued |= np.array([self._queued[number][column] for number in step])
        at_s = np.where(queued, at_s, np.minimum(at_s, last_ready_s))
        ready_s = -last.age_s[:known]
        first_s = np.maximum(at_s[:known] * queued[:known], ready_s)
        if not known:
            at_s[0] = max(at_s[0], last_ready_s)
        others = lengths.Starts(at_s[known:][tasks > 0], tasks[tasks > 0])
        its = [work.running, lengths.Tasks(last.size[:known], -first_s)]
        return lengths.last_end_s(work.lengths, its, work.size, others)

    def _column(self, field: str) -> Floats:
        values = np.zeros(self._count)
        values[list(self._works)] = [getattr(work, field) for work in self._works.values()]
        return values

    def _members(self, pool: str) -> Flags:
        members = np.zeros(self._count, np.bool_)
        members[[column for column, work in self._works.items() if pool in work.pools]] = True
        return members


def _by_phase(work: Work) -> Floats:
    running, run_s = work.running, max(work.run_s, 1e-9)
    left = (work.lengths.mean_s(running.size) - running.age_s) / run_s
    phase = np.clip(PHASES - np.ceil(PHASES * left), 0, PHASES - 1).astype(np.int64)
    return np.bincount(phase, np.full(len(phase), running.each), PHASES).astype(np.float64)


def _slots_by_pool(scene: Scene) -> dict[str, float]:
    """A campaign whose pools have no worker now is given the slots that it counts on."""
    pools = dict(scene.pools)
    for work in scene.works.values():
        if not any(scene.pools.get(pool) for pool in work.pools):
            pool = min(work.pools)
            pools[pool] = max(pools.get(pool, 0), min(work.slots * work.width, ENDLESS))
    return pools


def _fair_parts(total: float, least: Floats, most: Floats, weight: Floats) -> Floats:
    """By weight, but each gets between its least and its most."""
    if most.sum() <= total:
        return most
    if least.sum() >= total:
        return least * (total / max(least.sum(), FEW))
    levels = np.sort(np.r_[least / weight, most / weight])
    sums = np.clip(levels[:, None] * weight, least, most).sum(axis=1)
    parts: Floats = np.clip(np.interp(total, sums, levels) * weight, least, most)
    return parts
