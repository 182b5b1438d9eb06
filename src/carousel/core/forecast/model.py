"""When a campaign will end: the longest of its times for the drives, the slots and the buffer.

Each time counts the campaign's own work, and the part of its rivals' work that is done meanwhile.
That part follows the paces that have been measured, so no rule of the scheduler is repeated here.
journal/forecast-from-shares.md has the figures behind the constants.
"""

import math
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field, replace
from statistics import NormalDist
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from carousel.protocol.status import Limiter

Floats = NDArray[np.float64]

# Until paces are known, campaigns are taken to share evenly. A higher priority gets so many times
# as much, and a campaign that is under this fraction of a rival gets more in proportion.
PRIORITY_FACTOR, SHORT_FRACTION = 16, 1 / 8
TRUSTED_RUNS = 10  # with fewer run times to go, a pace shows mostly how the campaign began
PRIOR_FRACTION = 1 / 50  # of the guessed paces: so much is added to measured ones
MOST_SLOWING = 3  # half-read tasks cost further mounts, and the paces show how many
RUNNING_FRACTION = 0.75  # of the buffer: the most that running tasks hold
USUAL_SPREAD = 0.25  # the deviation of the logarithm of run times, for inputs of one size
# The range, as factors of the time that is left. Half-read tasks make a site's pace uneven.
PLAIN_RANGE, WIDE_RANGE = (0.75, 1.3), (0.55, 1.55)
# With no measured pace, stragglers and waits for a drive may add so many run times.
LATE_RUNS = 16


@dataclass(frozen=True, slots=True)
class Work:
    """What a campaign has left to do."""

    name: str
    priority: int
    pools: frozenset[str]
    places: float  # tasks that it can run at once
    tasks: float  # that have yet to start
    run_s: float  # of such a task, or 0 if that is not known
    width: float = 1  # slots that a task takes
    spread: float = USUAL_SPREAD
    running_s: float = 0  # that its running tasks still need, in all
    runs: int = 0  # how many are running
    next_s: float = 0  # until the first of those ends
    last_s: float = 0  # until the last of those ends
    task_bytes: float = 0  # that a running task keeps in the buffer
    tape_s: Floats = field(default_factory=lambda: np.zeros(1))  # by library, on all its drives
    reading_s: float = 0  # the least time until its last file is staged
    first_s: float = 0  # until a task can start
    pace: float | None = None  # the part of what is left that it has lately done in a second
    is_linked: bool = False  # its tasks have several inputs, and do not fit the buffer at once
    swept: float = 0  # the part of the others' unread bytes that lies on its cartridges
    shared: Mapping[str, float] = field(default_factory=dict)  # the part of each rival's inputs
    stands_for: float = 1  # campaigns, if it is one of a sample

    @property
    def slot_s(self) -> float:
        return self.tasks * self.run_s + self.running_s

    @property
    def alone_s(self) -> float:
        return max(self.reading_s, self.slot_s / self.places, self.last_s, 1e-9)


class End(NamedTuple):
    """In seconds from now. Nine ends in ten lie between the last two."""

    limit: Limiter
    after_s: float
    earliest_s: float
    latest_s: float


class Site:
    def __init__(
        self, works: Sequence[Work], tape_s: Floats, slots: Mapping[str, float], room_bytes: float
    ) -> None:
        """`works` are the large campaigns that can run, and a sample of the others. `tape_s` is
        what all need of each library, with each shared file counted once.
        """
        self.works, self.tape_s, self.slots, self.room_bytes = works, tape_s, slots, room_bytes
        self._places = {it.name: place for place, it in enumerate(works)}
        columns = [
            (it.stands_for, it.priority, it.alone_s, it.pace or 0, it.slot_s * it.task_bytes)
            for it in works
        ]
        table = np.array(columns, np.float64).reshape(-1, 5).T
        self._counts, self._priorities, self._alone_s, self._paces, self._byte_s = table
        self._is_measured = np.array([it.pace is not None for it in works], np.bool_)
        self._tapes_s = np.zeros((len(works), len(tape_s)))
        for place, work in enumerate(works):
            self._tapes_s[place] += work.tape_s
        self._has_linked = any(it.is_linked for it in works)
        self._by_pools: dict[frozenset[str], Floats] = {}

    def plus(self, work: Work, new_tape_s: Floats | float = 0) -> "Site":
        """Return the site with a further campaign, which adds so much to the libraries' work."""
        return Site([*self.works, work], self.tape_s + new_tape_s, self.slots, self.room_bytes)

    def named(self, name: str) -> Work | None:
        return self.works[self._places[name]] if name in self._places else None

    def end(self, work: Work) -> End:
        """Return the end of a campaign that is among `works`, or that is too small to matter."""
        if work.alone_s < TRUSTED_RUNS * work.run_s:
            work = replace(work, pace=None)
        limit, after_s = self._time(work, self._done_meanwhile(work))
        is_plain = not (work.is_linked or self._has_linked)
        before, after = PLAIN_RANGE if is_plain else WIDE_RANGE
        latest_s = after * after_s
        if work.pace is None:
            latest_s += min(1.5 * after_s, LATE_RUNS * work.run_s)
        elif work.pace and not is_plain:  # it may keep the pace that it has
            latest_s = after * min(max(after_s, 1 / work.pace), 2 * after_s)
        run_s = max(work.run_s, self._longest_run_s(work.pools) if work.tasks else 0)
        earliest_s = before * (after_s if work.tasks else max(after_s - work.run_s / 4, 0))
        if work.tasks and not work.runs:
            after_s = max(after_s, self._slot_wait_s(work.pools) + work.slot_s / work.places)
        return End(limit, float(after_s), float(earliest_s), float(max(latest_s + run_s, after_s)))

    def _time(self, work: Work, read: Floats) -> tuple[Limiter, float]:
        """Return what limits a campaign, and its time, if its rivals do these parts meanwhile."""
        rivals = self._counts.copy()
        if work.name in self._places:
            rivals[self._places[work.name]] -= 1
        times: dict[Limiter, float] = {}
        # A shared file leaves the buffer only when the rivals' tasks have run too.
        run = np.maximum(read, [work.shared.get(it.name, 0) for it in self.works])
        for limit, least_s, own_s, theirs_s in self._resources(work, rivals):
            done = read if limit == "drives" else run
            seconds = max(least_s, own_s + float(done @ theirs_s))
            for _ in range(3):  # no rival goes faster than it would alone
                most = np.minimum(done, seconds / self._alone_s)
                seconds = max(least_s, own_s + float(most @ theirs_s))
            # The paces show more use than there is time, if campaigns gain by each other's reads.
            use = (work.pace or 0) * own_s + float(self._paces @ theirs_s)
            if limit == "drives" and work.pace and use > 1:
                seconds = max(seconds / use, least_s, own_s + float((most >= 1) @ theirs_s))
            times[limit] = max(times.get(limit, 0), seconds)
        limit = max(times, key=times.__getitem__)
        after_s = times[limit]
        if work.pace and (work.is_linked or self._has_linked):
            after_s *= max(min(1 / work.pace / after_s, 1 / self._use(work), MOST_SLOWING), 1)
        if limit == "drives":
            at_once = min(work.places, work.tasks * min(work.run_s / max(after_s, 1e-9), 1))
            after_s += _longest_s(work, at_once / 2)
        elif work.tasks:
            # The last round is half counted already, or wholly if it is the only one.
            own_s = work.slot_s / work.places
            counted_s = own_s if own_s <= work.run_s else work.run_s / 2
            after_s += work.first_s + _longest_s(work, min(work.places, work.tasks)) - counted_s
        return limit, max(after_s, work.last_s)

    def _slot_wait_s(self, pools: frozenset[str]) -> float:
        """Return the time until a slot is free in these pools."""
        running = [it for it in self.works if it.runs and it.pools <= pools]
        is_full = sum([it.runs * it.width for it in running]) >= self._slots_in(pools) > 0
        return min([it.next_s for it in running]) if is_full else 0

    def _use(self, work: Work) -> float:
        """Return how busy the measured paces keep the drives or the slots, whichever is more."""
        paces = self._paces * self._counts
        slots_s = self._slot_s_in(work.pools) / max(self._slots_in(work.pools), 1)
        return max(float((paces @ self._tapes_s).max()), float(paces @ slots_s), 1e-9)

    def _longest_run_s(self, pools: frozenset[str]) -> float:
        """Return for how long a rival that fills these pools may keep each slot."""
        slots = self._slots_in(pools)
        filling = (
            it for it in self.works if it.pools & pools and it.running_s and it.places >= slots
        )
        return max([it.run_s for it in filling if it.tasks], default=0)

    def _resources(self, work: Work, rivals: Floats) -> list[tuple[Limiter, float, float, Floats]]:
        """Return for each: the campaign's least time, its load, and each rival's load."""
        found: list[tuple[Limiter, float, float, Floats]] = []
        for library in np.flatnonzero(work.tape_s).tolist():
            own_s, theirs_s = work.tape_s[library], rivals * self._tapes_s[:, library]
            unshared = min(max(self.tape_s[library] - own_s, 0) / max(theirs_s.sum(), 1e-9), 1)
            found.append(("drives", work.reading_s, float(own_s), theirs_s * unshared))
        slots = max(self._slots_in(work.pools), work.places * work.width)
        theirs_s = rivals * self._slot_s_in(work.pools) / slots
        found.append(
            ("slots", work.slot_s / work.places, work.slot_s * work.width / slots, theirs_s)
        )
        if work.task_bytes:
            room_bytes = RUNNING_FRACTION * max(self.room_bytes, 1)
            own_s = work.slot_s * min(work.task_bytes / room_bytes, 1)
            found.append(("buffer", own_s, own_s, rivals * self._byte_s / room_bytes))
        return found

    def _done_meanwhile(self, work: Work) -> Floats:
        """Return the part of its work that each rival does before this campaign ends."""
        lead = np.sign(self._priorities - work.priority)
        ratios = work.alone_s / self._alone_s
        guessed = float(PRIORITY_FACTOR) ** lead * ratios * np.minimum(ratios / SHORT_FRACTION, 1)
        if work.pace is None:
            rides = (lead >= 0) & (PRIORITY_FACTOR * ratios > 1)  # its sweeps read for those too
            return np.clip(guessed, work.swept * rides, 1)
        prior = PRIOR_FRACTION / work.alone_s
        measured = (self._paces + prior * np.minimum(guessed, 1)) / (work.pace + prior)
        # A campaign's share rises as its work runs out, so the rival does less than in proportion.
        measured = 1 - np.sqrt(1 - np.minimum(measured, 1))
        return np.minimum(np.where(self._is_measured, measured, guessed), 1)

    def _slots_in(self, pools: frozenset[str]) -> float:
        return sum([self.slots.get(pool, 0) for pool in pools])

    def _slot_s_in(self, pools: frozenset[str]) -> Floats:
        """Return the slot time that each campaign needs in these pools."""
        if pools not in self._by_pools:
            parts = [
                self._slots_in(it.pools & pools) / max(self._slots_in(it.pools), 1)
                for it in self.works
            ]
            self._by_pools[pools] = np.array(parts) * [it.slot_s * it.width for it in self.works]
        return self._by_pools[pools]


def _longest_s(work: Work, tasks: float) -> float:
    """Return the likely run time of the slowest of so many tasks."""
    deviations = NormalDist().inv_cdf(0.5 ** (1 / min(max(tasks, 1), 1e9)))
    return work.run_s * math.exp(work.spread * deviations) * bool(work.tasks)
