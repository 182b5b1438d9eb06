"""An attempt whose worker is gone may yet win, so what it has stored is kept. That must not be what
keeps the output of its task's next attempt out.
"""

import numpy as np

from carousel.core.catalog import records as r
from carousel.core.context import Context
from carousel.core.tasks.attempts import TaskQueue


def void_forerunners(context: Context, queue: TaskQueue) -> None:
    """For each task whose output waits for room: the attempts before all that are running."""
    campaign, floors = queue.campaign, {}
    for run in queue.short_of_room:
        floor = min(each.attempt for each in queue.runs[run.task])
        if campaign.can_win(run.task, floor - 1):
            floors[run.task] = floor
    if floors:
        tasks, attempts = np.array(list(floors), np.int32), list(floors.values())
        context.record(r.AttemptsVoided(context.now, campaign.id, r.pack(tasks), attempts))
