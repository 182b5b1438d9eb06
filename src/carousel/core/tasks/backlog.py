"""Where one campaign's open tasks wait between attempts. Only this module moves them."""

import math
from collections import deque
from collections.abc import Collection
from dataclasses import dataclass
from enum import IntEnum
from itertools import islice

import numpy as np
from numpy.typing import NDArray

from carousel.core.catalog.bulk import extended
from carousel.core.plan.demand import Ints
from carousel.core.tasks.overflow import Entry, Overflow
from carousel.locality import prefetch

MAX_RETRIES_EXAMINED = 8  # for one that need not avoid the worker at hand
MAX_PROBES_EXAMINED = 256  # ready tasks, for one that has not failed
GOLDEN_RATIO = (1 + math.sqrt(5)) / 2  # its multiples spread evenly over any queue


class Place(IntEnum):
    NOWHERE = 0  # it lacks an input, is running, or is not open
    QUEUED = 1  # in `ready`, `overflow`, `again` or `bulk`
    RESTING = 2  # until its pause is over, or a worker comes that has time for it
    PARKED = 3  # until it is known whether its failures have used its last retry


NOWHERE, QUEUED, RESTING, PARKED = Place
MOVES: dict[int, tuple[Place, ...]] = {
    NOWHERE: (QUEUED, RESTING, PARKED),
    QUEUED: (NOWHERE,),
    RESTING: (NOWHERE,),
    PARKED: (NOWHERE,),
}


@dataclass(slots=True)
class Rest:
    input_bytes: int
    until: float
    for_input: bool  # one could not be fetched, so a new copy ends it


class Backlog:
    def __init__(self, tasks: int, most_ready: int) -> None:
        self._most_ready = most_ready
        self.place = extended(np.zeros(0, np.uint8), tasks)
        self.place_at = self.place.data
        self.ready: deque[Entry] = deque()
        self.overflow = Overflow()  # what follows `ready`, which is never empty unless this is
        self.again: deque[tuple[int, int, tuple[str, ...]]] = deque()  # task, bytes, hosts to avoid
        self.bulk: deque[Ints] = deque()  # ready too, and yet to be listed one by one
        self.ready_bytes = 0  # summed over `ready`, `overflow` and `again`
        # How many `take` has given in this step, and how many of the next are prefetched.
        self.taken = self.prefetched = 0
        self.resting: dict[int, Rest] = {}  # by task
        self.resting_bytes = 0
        self.outlasting: dict[int, None] = {}  # the resting tasks that wait for a lasting worker
        self.parked: set[int] = set()

    @property
    def listed(self) -> int:
        """How many tasks are ready, not counting retries and bulks."""
        return len(self.ready) + self.overflow.count

    def ready_tasks(self) -> int:
        return self.listed + len(self.again) + sum(map(len, self.bulk))

    def push(self, now: float, task: int, size: int) -> None:
        if self.place_at[task]:
            self._move(task, QUEUED)  # which refuses
        self.place_at[task] = QUEUED
        if self.overflow.count or len(self.ready) >= self._most_ready:
            self.overflow.append((now, task, size))
        else:
            self.ready.append((now, task, size))
        self.ready_bytes += size

    def push_all(self, now: float, tasks: Ints, sizes: Ints) -> None:
        self._move_all(tasks, QUEUED)
        self._list(now, tasks, sizes)

    def _list(self, now: float, tasks: Ints, sizes: Ints) -> None:
        self.overflow.extend(now, tasks, sizes)
        self.ready_bytes += int(sizes.sum())
        self._top_up()

    def _top_up(self) -> None:
        while self.overflow.count and len(self.ready) < self._most_ready:
            self.ready += self.overflow.pop(self._most_ready // 16 + 1)

    def push_retry(self, task: int, size: int, *avoid: str) -> None:
        self._move(task, QUEUED)
        self.again.append((task, size, avoid))
        self.ready_bytes += size

    def push_bulk(self, tasks: Ints) -> None:
        self._move_all(tasks, QUEUED)
        self.bulk.append(tasks)

    def unbulk(self, now: float, sizes: Ints) -> None:
        """List the first tasks of the first bulk, which have these sizes, as ready."""
        tasks = self.bulk.popleft()
        if len(tasks) > len(sizes):
            self.bulk.appendleft(tasks[len(sizes) :])
        self._list(now, tasks[: len(sizes)], sizes)

    def take(self, most: int) -> list[Entry]:
        """Up to so many of the first entries of `ready`, all of which have waited equally long."""
        ready, place, taken = self.ready, self.place_at, []
        since = ready[0][0]
        while most and ready and ready[0][0] == since:
            taken.append(entry := ready.popleft())
            place[entry[1]] = NOWHERE  # what is in `ready` is QUEUED, so this needs no check
            self.ready_bytes -= entry[2]
            most -= 1
        self.taken += len(taken)
        self.prefetched -= len(taken)
        if self.overflow.count:
            self._top_up()
        return taken

    def begin_step(self) -> None:
        self.taken = self.prefetched = 0

    def prefetch_ready(self, count: int) -> list[int]:
        """Return the tasks of the first so many entries."""
        entries = list(islice(self.ready, count))
        self.prefetched = len(entries)
        prefetch.objects(entries)
        return [entry[1] for entry in entries]

    def rest(self, task: int, size: int, until: float, *, for_input: bool = False) -> None:
        """With no end, it waits for a worker that has time for it."""
        self._move(task, RESTING)
        self.resting[task] = Rest(size, until, for_input)
        self.resting_bytes += size
        if until == math.inf:
            self.outlasting[task] = None

    def end_rest(self, task: int) -> None:
        self._move(task, NOWHERE)
        self.resting_bytes -= self.resting.pop(task).input_bytes
        self.outlasting.pop(task, None)

    def park(self, task: int) -> None:
        self._move(task, PARKED)
        self.parked.add(task)

    def unpark(self, task: int) -> bool:
        """Say whether it was parked."""
        if task not in self.parked:
            return False
        self._move(task, NOWHERE)
        self.parked.remove(task)
        return True

    def drop_closed(self, state: NDArray[np.uint8]) -> None:
        """Take out the queued and resting tasks that are no longer open."""
        closed = state.data
        for task in [task for task in self.resting if closed[task]]:
            self.end_rest(task)
        near = [entry[1:] for entry in self.ready if closed[entry[1]]]
        near += [entry[:2] for entry in self.again if closed[entry[0]]]
        far = self.overflow.take_out(state)
        for tasks in (np.array([task for task, _ in near], np.int32), far["task"], *self.bulk):
            self._move_all(tasks[state[tasks] != 0], NOWHERE)
        self.ready = deque(entry for entry in self.ready if not closed[entry[1]])
        self.again = deque(entry for entry in self.again if not closed[entry[0]])
        self.bulk = deque(left for tasks in self.bulk if len(left := tasks[state[tasks] == 0]))
        self.ready_bytes -= sum(size for _, size in near) + int(far["size"].sum())
        self._top_up()

    def empty(self) -> None:
        Backlog.__init__(self, len(self.place), self._most_ready)

    def grow(self, tasks: int) -> None:
        """The campaign now has so many."""
        self.place = extended(self.place, tasks)
        self.place_at = self.place.data

    def retry_first(self, host: str) -> None:
        """Put a retry that this host may run at the head of the ready tasks."""
        for number in range(min(len(self.again), MAX_RETRIES_EXAMINED)):
            task, size, avoid = self.again[number]
            if host not in avoid:
                del self.again[number]
                self.ready.appendleft((-math.inf, task, size))
                return

    def latest_retry_first(self) -> None:
        self.again.rotate()

    def retry_anywhere(self) -> None:
        """The retries have waited long enough for another host."""
        self.again = deque((task, size, ()) for task, size, _ in self.again)

    def probe_first(self, failed: Collection[int], probe_read: int | None = None) -> None:
        """Put a task that has not failed at the head, and one that lies far from the last probe's.

        Bad files come up together, so the next in line says least about the release.
        """
        ready = self.ready
        while self.again:
            task, size, _ = self.again.popleft()
            ready.appendleft((-math.inf, task, size))
        if not ready:
            return
        start = int(len(ready) * (len(failed) * GOLDEN_RATIO % 1))
        places = []
        if probe_read is not None and self.place_at[probe_read] == QUEUED:
            if self.overflow.count:
                (chosen := np.zeros(len(self.place), np.uint8))[probe_read] = 1
                ready += self.overflow.take_out(chosen).tolist()
            places += [place for place, entry in enumerate(ready) if entry[1] == probe_read]
        places += [len(ready) - 1] * (len(failed) % 2)  # by turns, the last to be staged
        places += [(start + n) % len(ready) for n in range(min(len(ready), MAX_PROBES_EXAMINED))]
        for place in places:
            if ready[place][1] not in failed:
                return self.put_first(place)

    def put_first(self, place: int) -> None:
        entry = self.ready[place]
        del self.ready[place]
        self.ready.appendleft(entry)

    def _move(self, task: int, to: Place) -> None:
        if to not in MOVES[self.place_at[task]]:
            raise ValueError(f"task {task} is {Place(self.place_at[task]).name}, so not {to.name}")
        self.place_at[task] = to

    def _move_all(self, tasks: Ints, to: Place) -> None:
        for was in np.flatnonzero(np.bincount(self.place[tasks])).tolist():
            if to not in MOVES[was]:
                raise ValueError(f"some tasks are {Place(was).name}, so not {to.name}")
        self.place[tasks] = to
