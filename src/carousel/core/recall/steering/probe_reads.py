"""A campaign whose staged tasks all fail may only have met a run of bad files. So a few tasks from
all over it are read past its limits, one at a time, for its breaker to probe with.
"""

import numpy as np
from msgspec.structs import replace

from carousel.core.catalog.files import Files
from carousel.core.catalog.records import TaskState
from carousel.core.catalog.suspicion import BreakerTrip
from carousel.core.plan.demand import Ints
from carousel.core.recall.steering.books import Books
from carousel.core.recall.steering.needs import Need
from carousel.core.recall.steering.room import STALLED, Room
from carousel.core.recall.steering.scale import Scale
from carousel.core.tasks.backlog import GOLDEN_RATIO

MAX_PROBE_READS = 16  # in one trip: in a real outage each is a mount that was made in vain
TRIP_FRACTION = 1 / 8  # of the buffer: for all of them, unless the first is larger
CHOICE = 64  # neighbouring tasks, of which the one with least to read is taken


class ProbeReads:
    def __init__(self, files: Files, books: Books, room: Room, scale: Scale) -> None:
        self._files, self._books, self._room, self._scale = files, books, room, scale

    def is_wanted_by(self, need: Need) -> bool:
        """Return whether it gets no more reads, and its quick probes have all failed."""
        queue = need.queue
        is_failing = queue.failing and not queue.breaker.quick_probes
        return is_failing and self._room.is_backed_up(need, STALLED / 2)

    def send(self, need: Need) -> None:
        """Open the campaign's probe read, if there is room for all of it."""
        queue, room = need.queue, self._room
        trip, failed = queue.breaker.trip, queue.breaker.failed
        if (
            trip.probe_read is None
            or trip.probe_read in failed
            or queue.campaign.state_at[trip.probe_read]
        ):
            trip = self._with_next(need, trip)
        cost_bytes = None if trip.probe_read is None else self._cost_bytes(need, trip.probe_read)
        has_room = room.free_bytes - room.lanes.kept_from(None) >= (cost_bytes or 0)
        has_room &= room.free_bytes >= 2 * (cost_bytes or 0)
        queue.probe_read_with(trip, has_room or not cost_bytes)
        if cost_bytes and has_room and trip.probe_read is not None:
            room.open(need, trip.probe_read, need, as_guest=True)

    def _cost_bytes(self, need: Need, task: int) -> int | None:
        """Return the room that a task lacks, or None if it cannot be opened."""
        files = self._books.unbooked(need.queue.campaign.inputs(task))
        if not (files and self._room.may_force(files)):
            return None
        return int(self._files.size[files].sum()) + 1

    def _with_next(self, need: Need, trip: BreakerTrip) -> BreakerTrip:
        """Return the trip with its next probe read, or with none if it has had its last."""
        queue = need.queue
        for number in range(trip.probe_reads + 1, MAX_PROBE_READS + 1):
            tasks = np.flatnonzero(queue.campaign.state == TaskState.OPEN)
            costs = {
                task: cost_bytes
                for task in _candidates(tasks, number, queue.breaker.failed)
                if (cost_bytes := self._cost_bytes(need, task))
            }
            if costs:
                task = min(costs, key=costs.__getitem__)
                all_bytes = trip.probe_bytes + costs[task]
                if trip.probe_bytes and all_bytes > TRIP_FRACTION * self._scale.cap_bytes:
                    break
                return replace(trip, probe_read=task, probe_reads=number, probe_bytes=all_bytes)
        return replace(trip, probe_read=None, probe_reads=MAX_PROBE_READS)


def _candidates(tasks: Ints, probe_read: int, failed: set[int]) -> list[int]:
    """Return the tasks from which the probe read with this number is taken, the best first.

    There may be room for only one or two. So those come from the two ends, first the one that is
    further from the failures: a run of bad files reaches both only if no task is sound.
    """
    if probe_read > 2:
        tasks = tasks[int(len(tasks) * ((probe_read - 2) * GOLDEN_RATIO % 1)) :]
    elif len(tasks):
        fail_early = sum(failed) <= len(failed) * (int(tasks[0]) + int(tasks[-1])) / 2
        tasks = tasks[:: -1 if fail_early == (probe_read == 1) else 1][
            : len(tasks) // MAX_PROBE_READS + 1
        ]
    return list(tasks[:CHOICE].tolist())
