"""Attempts of a campaign with `drop` may all end while its destination takes nothing.

The storage nodes then refuse the outputs past its part of the area, and the attempts that are left
waiting give their slots to other campaigns (see tasks/giving_way.py).
"""

import math

from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.claims import passes_through
from carousel.core.context import Context
from carousel.core.steps.intermediates import EXCUSE_EVERY_S
from carousel.core.tasks.queues import TaskQueues


class Undelivered:
    def __init__(self, context: Context, queues: TaskQueues) -> None:
        self._context, self._queues = context, queues
        self.paced: dict[int, Campaign] = {}
        self.excused: list[int] = []  # in this step
        self._looked_at = -math.inf

    def watch(self, root: Campaign) -> None:
        self.paced |= {member.id: member for member in root.family}

    def advance(self) -> None:
        context, now = self._context, self._context.now
        self.paced = {number: c for number, c in self.paced.items() if _is_paced(c)}
        self.excused = []
        queues = [
            queue for number in self.paced if (queue := self._queues.all[number]).short_of_room
        ]
        if not queues:
            return
        if now >= self._looked_at + EXCUSE_EVERY_S:
            self._looked_at = now
            for queue in queues:
                queue.review_short_of_room()
            # Nodes also count outputs that do not wait for the destination, such as refused ones.
            self.excused = [
                queue.id
                for queue in queues
                if queue.campaign.root not in context.backed_up
                and any(
                    run.short_of_room_since <= now - EXCUSE_EVERY_S for run in queue.short_of_room
                )
            ]
        context.wake(self._looked_at + EXCUSE_EVERY_S)


def _is_paced(campaign: Campaign) -> bool:
    """`IntermediateOutputs` paces the campaigns that a step reads."""
    drops = campaign.destination is not None and campaign.destination.drop
    return drops and not campaign.ended and not passes_through(campaign.root)
