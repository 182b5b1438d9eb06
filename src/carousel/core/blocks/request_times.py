"""When a request will have its files. It goes with `sweep_report.py`, which alone calls it."""

import math

from carousel.core.parts import Parts
from carousel.core.plan.demand import Ints, distinct
from carousel.core.recall.libraries import Library
from carousel.core.recall.requests import toll_s
from carousel.core.tasks.attempts import TaskQueue
from carousel.protocol.tape import Timing


def tape_s(of: Parts, queue: TaskQueue) -> float | None:
    """Return the time until its last file is staged, if the library's timing is known."""
    requests, timing = of.admission.requests, of.timing
    if not (timing and of.drives):
        return None
    files = distinct(requests.unread(queue))
    if not len(files):
        return toll_s(timing) * (queue.open_tasks > len(queue.runs) + queue.ready_tasks())
    cartridges = requests.choose(files)
    parts = ((it, of.libraries.numbers[cartridges] == it.number) for it in of.libraries)
    return max(
        _part_s(of, queue, it, it.timing or timing, files[its], len(distinct(cartridges[its])))
        for it, its in parts
        if its.any()
    )


def _part_s(
    of: Parts, queue: TaskQueue, library: Library, timing: Timing, files: Ints, mounts: int
) -> float:
    requests = of.admission.requests
    visit_s = toll_s(timing) + requests.bytes_of(files) / timing.drive_bytes_per_s / mounts
    # The lines take turns, and within its own it may be anywhere.
    own = max(requests.stops.counts.get(requests.line_of(queue), 0), mounts)
    before = sum([min(count, own) for count in requests.stops.counts.values()]) - mounts
    before = max(min(before, requests.stops.counts_in[library] - mounts), 0)
    return visit_s * math.ceil((mounts + before / 2) / max(of.admission.drives_in(library), 1))
