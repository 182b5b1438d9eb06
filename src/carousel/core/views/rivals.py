"""Which other campaigns are in a campaign's way: in the filters, on the drives and in its pools."""

import numpy as np

from carousel.core.tasks.attempts import TaskQueue
from carousel.core.views.observed import Observed

MAX_RIVALS = 3  # that are named, those with the most first
LEAST_RIVAL_FRACTION = 1 / 10  # of the drives' reading: a campaign with less is not in the way
FULL_FRACTION = 0.85  # of a pool's slots: it is rarely quite full, since files come in bursts
SLOWER_FACTOR = 1.25  # its slots are a limit once they need so many times as long as its reads
LEAST_SHARED_FRACTION = 1 / 4  # of its unread bytes: a sharer that keeps out less is not in the way


def blockers(of: Observed, queue: TaskQueue) -> set[int]:
    """The campaigns for whose sake the filters leave some of its files on tape. They may share none
    with it, and only hold up another campaign that reads those files too.
    """
    course = of.admission.course
    if not course or queue.id not in course.progress.column:
        return set()
    progress = course.progress
    left = progress.unread_by_kind + progress.owed_by_kind > 0
    found = course.filters.blockers(left & course.plan.kinds.readers[:, progress.column[queue.id]])
    return {progress.campaigns[column] for column in found.nonzero()[0]}


def is_shut_out(of: Observed, queue: TaskQueue) -> bool:
    """Whether no drive reads for it, and the filters let none of its files through."""
    course, account = of.admission.course, of.admission.budgets.accounts.get(queue.id)
    if not (course and account and of.visits.reading):
        return not of.visits.reading
    progress = course.progress
    left = progress.by_campaign(progress.unread_by_kind * course.filters.new_visit)
    return account.starved and bool(left[progress.column[queue.id]] < 1)


def is_being_read(of: Observed, queue: TaskQueue) -> bool:
    """Whether a visit that takes some of its files has reads on order."""
    admission, progress = of.admission, of.admission.progress
    if not progress or queue.id not in progress.column:
        return False
    routes = (admission.route_of(visit) for visit in of.visits.open.values() if visit.pending)
    return any(route.feeds[progress.column[queue.id]] > 0 for route in routes if route)


def on_the_drives(of: Observed, queue: TaskQueue) -> tuple[float, list[TaskQueue]]:
    """Its part of what the drives are reading, and the campaigns that have most of the rest. A
    visit that is made for it reads their files too, so whom a visit is for says little.
    """
    admission, progress = of.admission, of.admission.progress
    mounted = [visit for visit in of.visits.open.values() if visit.mounted]
    routes = [route for route in map(admission.route_of, mounted) if route]
    if not (routes and progress and queue.id in progress.column):
        return 1, []
    column, shared = progress.column[queue.id], admission.budgets.shared
    feeds = np.array([route.feeds for route in routes])
    apart = 1 - shared[column] / np.maximum(shared.diagonal(), 1)  # of each one's unread bytes
    own = feeds[:, [column]]
    parts = np.clip(feeds * apart, feeds - own, 1 - own).mean(axis=0)
    most = np.argsort(-parts, kind="stable")[:MAX_RIVALS]
    rivals = [progress.campaigns[other] for other in most if parts[other] >= LEAST_RIVAL_FRACTION]
    return float(own.mean()), [of.queues.all[campaign] for campaign in rivals]


def in_its_pools(of: Observed, queue: TaskQueue) -> list[TaskQueue]:
    """Those with tasks running there, the most first."""
    return [it for it in of.figures.ranking.by_runs if it is not queue and it.pools & queue.pools]


def with_backlogs(of: Observed, queue: TaskQueue) -> list[TaskQueue]:
    """Those that are over budget, and so keep a large part of its unread files on tape."""
    budgets, course = of.admission.budgets, of.admission.course
    if not (course and queue.id in budgets.accounts):  # with no course, they are an earlier plan's
        return []
    progress = course.progress
    shared = budgets.shared[own := progress.column[queue.id]]
    return [
        of.queues.all[one]
        for one, other in sorted(budgets.barring)
        if other == queue.id and shared[progress.column[one]] > LEAST_SHARED_FRACTION * shared[own]
    ]


def soon_short_of_slots(of: Observed, queue: TaskQueue) -> bool:
    """Whether more slots would make it faster, though some are free at this moment."""
    load = of.admission.outlook.loads.get(queue.id)
    if not (load and load.slots and 0 < len(queue.runs) < queue.open_tasks):
        return False
    if queue.max_running <= queue.slots or load.buffer_s >= (all_s := load.slot_s / load.slots):
        return False
    reading_s = load.drive_s / max(on_the_drives(of, queue)[0] * of.drives, 1)
    starting_s = all_s * (queue.open_tasks - max(len(queue.runs), queue.slots)) / queue.open_tasks
    return starting_s > SLOWER_FACTOR * reading_s or short_of_slots(of, queue, FULL_FRACTION)


def short_of_slots(of: Observed, queue: TaskQueue, full_fraction: float = 1) -> bool:
    """A campaign that has first call on the drives is fed just what its slots can take. So it may
    have no backlog, though more slots are all that it lacks.
    """
    budgets, allotment = of.admission.budgets, of.admission.outlook.allotments.get(queue.id)
    if queue.id in of.queues.waiting and (
        queue.id in budgets.soft or queue.ready_tasks() > len(queue.runs)
    ):
        return True
    if not (allotment and allotment.express and allotment.appetite < of.drives and queue.runs):
        return False
    rivals = in_its_pools(of, queue) if queue.id in of.queues.waiting or allotment.critical else []
    return sum([len(other.runs) for other in (queue, *rivals)]) >= full_fraction * queue.slots
