"""When a request will end: from its own mounts and run times, and from the stops that go first."""

import math

from carousel.core.parts import Parts
from carousel.core.plan.demand import distinct
from carousel.core.recall.requests import toll_s
from carousel.core.tasks.attempts import TaskQueue


def wait_s(of: Parts, queue: TaskQueue) -> float | None:
    """Return the time until its last commit, if run times and the library's timing are known."""
    requests, timing, run_s = of.admission.requests, of.timing, queue.mean_run_s()
    if not (timing and of.drives and queue.slots) or run_s is None:
        return None
    files = distinct(requests.unread(queue))
    tape_s = toll_s(timing) / 2 * (queue.open_tasks > len(queue.runs) + queue.ready_tasks())
    if len(files):
        mounts = len(distinct(of.media.cartridges(files)))
        visit_s = toll_s(timing) + requests.bytes_of(files) / timing.drive_bytes_per_s / mounts
        # The lines take turns, and within its own it may be anywhere.
        own = max(requests.stops.counts.get(requests.line_of(queue), 0), mounts)
        before = sum([min(count, own) for count in requests.stops.counts.values()]) - mounts
        tape_s = visit_s * math.ceil((mounts + max(before, 0) / 2) / of.drives)
    rounds = math.ceil(queue.open_tasks / queue.slots)
    return max(tape_s + run_s, rounds * run_s)
