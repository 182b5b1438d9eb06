"""The alarms that can be read off the scheduler's state."""

from collections.abc import Iterator
from typing import TYPE_CHECKING

from carousel.core.context import Context
from carousel.core.scheduler.why import absence
from carousel.protocol.alarms import Alarm
from carousel.protocol.status import Status
from carousel.units import size

if TYPE_CHECKING:
    from carousel.core.scheduler.scheduler import Scheduler

LONG_WAIT_SHARE = 1 / 12  # of the storage grace: a barrier that takes longer raises an alarm


def alarms(context: Context, of: "Scheduler", status: Status) -> Iterator[Alarm]:
    yield from context.alarms.values()
    itinerary, names = of.admission.itinerary, context.catalog.files.cartridge_names
    if itinerary and not itinerary.proven(of.buffer.shares) and itinerary.todo.any():
        message = (
            f"the live buffer of {size(sum(of.buffer.shares))} is too small to prove that the "
            "campaigns can finish: bring storage back, or suspend a campaign"
        )
        yield Alarm("buffer_too_small", "", message)
    for lane in of.lanes.live.values():
        if lane.failing:
            name = lane.campaign.name
            message = f"every task of {name} is failing"
            yield Alarm("campaign_failing", name, message, (f"carousel failures {name}",))
    for row in status.campaigns:
        if row.why.limit == "outputs":
            yield Alarm("outputs_cramped", row.name, f"{row.name}: {row.why.message}")
    for name in [names[cartridge] for cartridge in of.media.unreadable]:
        yield Alarm("cartridge_unreadable", name, f"cartridge {name} is unreadable")
    yield from _long_waits(context)


def _long_waits(context: Context) -> Iterator[Alarm]:
    before = context.now - LONG_WAIT_SHARE * context.settings.storage_grace_s
    for node in context.nodes:
        whats = dict.fromkeys(wait.what for wait in node.waits.values() if wait.since < before)
        if whats:
            wait = "waits" if len(whats) == 1 else "wait"
            message = f"{', '.join(whats)} {wait} for {absence(context, node)}"
            yield Alarm("storage_awaited", node.facts.name, message)
