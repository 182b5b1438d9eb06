"""Gives the reserve for tombstones to folders that may lack it, before they fill.

Every delivery makes one, but those of 0.4.0 did not. So each leader orders a delivery of nothing to
each folder that has something to collect. It tries once, and raises no alarm: the folder may be
long out of use.
"""

from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.records import TaskFlag, TaskState
from carousel.core.context import Context
from carousel.core.outputs.delivery.order_runner import Listeners, OrderRunner
from carousel.core.outputs.delivery.owed import flagged
from carousel.protocol.delivery import DeliverOutputs


class Reserves:
    def __init__(self, context: Context, listeners: Listeners) -> None:
        self._context, self._runner = context, OrderRunner(context, listeners, self._mark_dirty, 0)
        wanting = filter(_may_collect, context.catalog.unsealed())
        self._marks = {it.destinations[-1].url: it.facts.folder_mark for it in wanting}
        self._mark_dirty()

    def _mark_dirty(self) -> None:
        if self._marks:
            self._context.timers.set(self._context.now, self._advance)

    def _advance(self) -> None:
        if self._runner.free:
            self._runner.send(
                lambda token: DeliverOutputs(token, *self._marks.popitem(), []), lambda _: None
            )


def _may_collect(campaign: Campaign) -> bool:
    """Tell whether it has superseded outputs left in a folder that a node can know by its mark."""
    facts = campaign.facts
    if not (campaign.destination and facts.folder_mark and facts.counts[TaskState.SUPERSEDED]):
        return False
    left = ~flagged(campaign, slice(None), TaskFlag.COLLECTED)
    return bool((left & (campaign.state == TaskState.SUPERSEDED)).any())
