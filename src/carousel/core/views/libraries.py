"""How each library is doing, in words and in figures."""

import shlex

import numpy as np

from carousel.core.catalog.records import TaskState
from carousel.core.context import Context
from carousel.core.plan.demand import Ints
from carousel.core.recall.libraries import Library
from carousel.core.tasks.attempts import TaskQueue
from carousel.core.views.behind import MAX_BLOCKERS
from carousel.core.views.observed import Observed
from carousel.protocol.alarms import Alarm
from carousel.protocol.status import Why
from carousel.units import duration

MAX_TASKS_SAMPLED = 4_096
MAX_INPUTS_SAMPLED = 2**17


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
        if alarm := next(library.obstacles.alarms(), None):
            return from_alarm(alarm)
        message = "no file came for long, so other libraries stand in until it is tried again"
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


def held_cartridges(context: Context, of: Observed, queue: TaskQueue) -> Why | None:
    """Name the cartridges that may not be mounted, if a campaign stands still for want of them."""
    barred = of.admission.barred
    if queue.at_work or not (
        barred := barred and barred & (of.admission.cartridges_left(queue) or set())
    ):
        return None
    if blocked := all_tasks_need(of, queue, barred):
        message = "all that it still needs is on cartridges that are held"
        if not queue.single:
            message = "each task that is left needs a file from cartridges that are held"
    elif of.holdups.is_halted(queue) and of.figures.stalls.has_waited_long(queue):
        message = "its half-read tasks keep its room, and it needs cartridges that are held"
    else:
        return None
    names = sorted(context.catalog.files.cartridge_names[it] for it in barred)[:MAX_BLOCKERS]
    commands = [shlex.join(["carousel", "hold", name, "--undo"]) for name in names]
    return Why(
        limit="cartridge", message=message, blockers=names, commands=commands, blocked=blocked
    )


def all_tasks_need(of: Observed, queue: TaskQueue, cartridges: frozenset[int]) -> bool:
    """Say whether each of a campaign's open tasks lacks a file from one of these cartridges."""
    if queue.single:
        left = of.admission.cartridges_left(queue)
        account = of.admission.budgets.accounts.get(queue.id)
        return bool(left and left <= cartridges and not (account and account.fed))
    tasks, some = queue.campaign.tasks, some_open_tasks(queue)
    if not len(some):
        return False
    files, widths = tasks.inputs_of(some), tasks.offsets[some + 1] - tasks.offsets[some]
    lacking = np.isin(of.media.cartridges(files), list(cartridges)) & ~of.buffer.counted[files]
    return bool(np.logical_or.reduceat(lacking, np.cumsum(widths) - widths).all())


def some_open_tasks(queue: TaskQueue, up_to: TaskState = TaskState.OPEN) -> Ints:
    """Return its tasks in the states up to this one, or an even sample if they are many."""
    campaign = queue.campaign
    width = len(campaign.tasks.inputs) / max(campaign.tasks.count, 1)
    most = max(min(MAX_TASKS_SAMPLED, int(MAX_INPUTS_SAMPLED / max(width, 1))), 1)
    stride = sum(campaign.facts.counts[: up_to + 1]) // most + 1
    return (np.flatnonzero(campaign.state[::stride] <= up_to) * stride).astype(np.int32)
