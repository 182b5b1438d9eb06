"""A trial that has failed keeps nothing in the buffer, whether or not its owner still waits."""

import asyncio
from typing import NoReturn

from carousel.coordinator.context import LeaderContext
from carousel.core.catalog.records import TaskState
from carousel.core.tasks.attempts import TaskQueue
from carousel.protocol.commands import ChangeCampaign

LOOK_EVERY_S = 2


async def cancel_failed(leading: LeaderContext) -> NoReturn:
    while True:
        await asyncio.sleep(LOOK_EVERY_S)
        with leading.leader.alone("cancelling failed samples"):
            queues = leading.engine.scheduler.queues.all
            samples = [queues[c.id] for c in leading.catalog.unfinished.values() if c.is_sample]
            for queue in list(filter(_failed, samples)):
                cancel = ChangeCampaign(campaign=queue.campaign.name, verb="cancel")
                await leading.leader.ask(leading.engine.command, cancel, None)


def _failed(queue: TaskQueue) -> bool:
    counts = queue.campaign.facts.counts
    held = counts[TaskState.HELD] + counts[TaskState.UNREADABLE]
    return queue.failing or bool(held and not counts[TaskState.OPEN])
