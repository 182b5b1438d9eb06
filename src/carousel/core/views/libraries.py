"""How each library is doing, in words and in figures."""

from carousel.core.context import Context
from carousel.core.recall.libraries import Library
from carousel.core.tasks.attempts import TaskQueue
from carousel.core.views.observed import Observed
from carousel.protocol.alarms import Alarm
from carousel.protocol.status import Why
from carousel.units import duration


def outage(context: Context, of: Observed, library: Library) -> Why | None:
    """Say why nothing can be read there. A connection that has only just broken is no outage."""
    service, command = context.presences.on_duty.get(library.name), "carousel status"
    if service is None:
        message = "nothing is read, since the leader's cluster.toml no longer has it"
    elif library.peer is None:
        away_s = context.now - library.lost_at
        if away_s <= context.durations.tape_alarm_s and not library.out:
            return None
        message = f"the tape service is not connected, and has not been for {duration(away_s)}"
        command = "carousel tape" + f" {service.name}" * (not library.alone)
    elif alarm := library.obstacles.outage:
        return from_alarm(alarm)
    elif not library.drives_up:
        message = "every drive is down"
    elif not library.usable_drives:
        message = "the tape service does not do its work"
    elif not of.drives:
        message, command = "every drive is lent out", "carousel limit --lift"
    elif library.out:
        return next(map(from_alarm, library.obstacles.alarms()), None)
    else:
        return None
    message = f"in library {library.name}, " * (not library.alone) + message
    return Why(limit="drives", message=message, commands=[command], blocked=True)


def from_alarm(alarm: Alarm) -> Why:
    return Why(limit="drives", message=alarm.message, commands=list(alarm.commands), blocked=True)


def needed(of: Observed, queue: TaskQueue) -> list[Library]:
    """Return the libraries from which a campaign has yet to order files. If there is none, return
    those that may have its files on order.
    """
    if not of.libraries.several:
        return [of.libraries.main]
    if of.entrance.lacks_a_library(queue):
        numbers = of.libraries.numbers[of.media.cartridges(queue.campaign.tasks.inputs)]
        return [library for library in of.libraries if library.out and library.number in numbers]
    numbers = of.libraries.numbers[list(of.admission.cartridges_left(queue) or ())]
    found = [library for library in of.libraries if library.number in numbers]
    return found or [*filter(of.visits.awaits, of.libraries)] or [*of.libraries]


def outages(context: Context, of: Observed, queue: TaskQueue) -> dict[Library, Why | None]:
    """Return what is wrong with each library that a campaign needs, if anything is with any."""
    found = {library: outage(context, of, library) for library in of.libraries}
    staged = queue.ready_tasks() + len(queue.runs) >= queue.open_tasks
    if staged or not queue.campaign.reads_tape or not any(found.values()):
        return {}
    unread = of.entrance.lacks_a_library(queue) or of.admission.cartridges_left(queue) != set()
    return {it: found[it] for it in needed(of, queue)} if unread or of.visits.reading else {}


def tape_obstacle(context: Context, of: Observed, queue: TaskQueue) -> Why | None:
    """Return an outage, if the campaign still has files to read and can get none of them."""
    found = outages(context, of, queue).values()
    return next(iter(found), None) if all(found) else None


def part_outage(context: Context, of: Observed, queue: TaskQueue) -> Why | None:
    """Return an outage that keeps some of the campaign's files from being read."""
    return next(filter(None, outages(context, of, queue).values()), None)
