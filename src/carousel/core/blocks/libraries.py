"""Finds the blocks that a library or a held cartridge causes."""

import numpy as np
from numpy.typing import NDArray

from carousel.common.units import duration
from carousel.core.blocks import kinds
from carousel.core.blocks.block import MAX_BLOCKERS, Block
from carousel.core.blocks.look import Look
from carousel.core.catalog.records import TaskState
from carousel.core.recall.libraries import Library
from carousel.core.tasks.attempts import TaskQueue
from carousel.protocol.alarms import Alarm

MAX_TASKS_SAMPLED = 4_096
MAX_INPUTS_SAMPLED = 2**17


def outage(look: Look, library: Library) -> Block | None:
    """Return why nothing can be read there. A connection that has only just broken is no outage."""
    service, command = look.context.presences.on_duty.get(library.name), "carousel status"
    if service is None:
        problem = "nothing is read, since the leader's cluster.toml no longer has it"
    elif library.peer is None:
        away_s = look.now - library.lost_at
        if away_s <= look.context.durations.tape_alarm_s and not library.out:
            return None
        problem = f"the tape service is not connected, and has not been for {duration(away_s)}"
        command = "carousel tape" if library.alone else f"carousel tape {service.name}"
    elif alarm := library.obstacles.outage:
        return _from_alarm(alarm)
    elif not library.drives_up:
        problem = "every drive is down"
    elif not library.usable_drives:
        problem = "the tape service does not do its work"
    elif not look.of.drives:
        problem, command = "every drive is lent out", "carousel limit --lift"
    elif library.out:
        if alarm := next(library.obstacles.alarms(), None):
            return _from_alarm(alarm)
        problem = "no file came for long, so other libraries stand in until it is tried again"
    else:
        return None
    name = "" if library.alone else library.name
    return kinds.TAPE_DOWN(name, library=name, problem=problem, cures=command)


def _from_alarm(alarm: Alarm) -> Block:
    return kinds.TAPE_DOWN(alarm.subject, problem=alarm.message, cures=list(alarm.commands))


def needed(look: Look, queue: TaskQueue) -> list[Library]:
    """Return the libraries from which a campaign has yet to order files. If there is none, return
    those that may have its files on order.
    """
    libraries = look.of.libraries
    if not libraries.several:
        return [libraries.main]
    numbers = libraries.numbers[list(look.cartridges_left(queue) or ())]
    found = [library for library in libraries if library.number in numbers]
    return found or [*filter(look.of.visits.awaits, libraries)] or [*libraries]


def outages(look: Look, queue: TaskQueue) -> dict[Library, Block | None]:
    """Return what is wrong with each library that a campaign needs, if anything is with any."""
    found = {library: outage(look, library) for library in look.of.libraries}
    staged = queue.ready_tasks() + len(queue.runs) >= queue.open_tasks
    if staged or not queue.campaign.reads_tape or not any(found.values()):
        return {}
    awaits_tape = look.of.visits.reading or look.cartridges_left(queue) != set()
    return {it: found[it] for it in needed(look, queue)} if awaits_tape else {}


def total_outage(look: Look, queue: TaskQueue) -> Block | None:
    """Return an outage, if the campaign still has files to read and can get none of them."""
    found = outages(look, queue).values()
    return next(iter(found), None) if all(found) else None


def part_outage(look: Look, queue: TaskQueue) -> Block | None:
    """Return an outage that keeps some of the campaign's files from being read."""
    return next(filter(None, outages(look, queue).values()), None)


def trouble(look: Look, queue: TaskQueue) -> Block | None:
    """Return a block if a library that the campaign needs is out, away, silent or at rest."""
    of, name, libraries = look.of, queue.campaign.name, needed(look, queue)
    if block := part_outage(look, queue):
        working = any(of.visits.awaits(it) for it in libraries if not it.out and it.usable_drives)
        closed = look.barred | of.libraries.out
        if working and (queue.at_work or not _all_tasks_need(look, queue, closed)):
            block.sure = False
            block.besides(kinds.OTHERS_GO_ON(name))
        return block
    if all(library.peer is None for library in libraries):
        return kinds.TAPE_AWAY(name)
    if silent_s := of.visits.reading and look.stalls.tape_silent_s():
        known = look.catalog.files.cartridge_names
        names = [known[it.cartridge] for it in of.visits.open.values() if it.cartridge >= 0]
        return kinds.TAPE_SILENT(name, silent_s=silent_s, blockers=names, first=names[:1])
    if not of.visits.open and (look.cartridges_left(queue) or set()) <= of.libraries.resting:
        alarms = (alarm for library in libraries for alarm in library.obstacles.alarms())
        return next(map(_from_alarm, alarms), None)
    return None


def held_cartridges(look: Look, queue: TaskQueue) -> Block | None:
    """Return a block if each task that is left needs a cartridge that may not be mounted."""
    barred = _barred_for(look, queue)
    if not (barred and _all_tasks_need(look, queue, barred)):
        return None
    kind = kinds.CARTRIDGES_HELD if queue.single else kinds.CARTRIDGES_LINKED
    return kind(queue.campaign.name, blockers=_names(look, barred))


def pinned_for_held(look: Look, queue: TaskQueue) -> Block | None:
    """Return a block if its half-read tasks stand still, and it needs such a cartridge."""
    if queue.single or not (barred := _barred_for(look, queue)):
        return None
    if look.recall.is_reading_for(queue) or not look.stalls.has_waited_long(queue):
        return None
    return kinds.CARTRIDGES_PIN(queue.campaign.name, blockers=_names(look, barred))


def _barred_for(look: Look, queue: TaskQueue) -> set[int]:
    if queue.at_work or not look.barred:
        return set()
    return look.barred & (look.cartridges_left(queue) or set())


def _names(look: Look, cartridges: set[int]) -> list[str]:
    return sorted(look.catalog.files.cartridge_names[it] for it in cartridges)[:MAX_BLOCKERS]


def _all_tasks_need(look: Look, queue: TaskQueue, cartridges: set[int]) -> bool:
    """Return whether each of a campaign's open tasks lacks a file from one of these cartridges."""
    if queue.single:
        left = look.cartridges_left(queue)
        return bool(left and left <= cartridges and not look.recall.is_reading_for(queue))
    of, tasks, some = look.of, queue.campaign.tasks, some_open_tasks(queue)
    if not len(some):
        return False
    files, widths = tasks.inputs_of(some), tasks.offsets[some + 1] - tasks.offsets[some]
    lacking = np.isin(of.media.cartridges(files), list(cartridges)) & ~of.buffer.counted[files]
    return bool(np.logical_or.reduceat(lacking, np.cumsum(widths) - widths).all())


def some_open_tasks(queue: TaskQueue) -> NDArray[np.int32]:
    """Return its open tasks, or an even sample if they are many."""
    campaign = queue.campaign
    width = len(campaign.tasks.inputs) / max(campaign.tasks.count, 1)
    most = max(min(MAX_TASKS_SAMPLED, int(MAX_INPUTS_SAMPLED / max(width, 1))), 1)
    stride = queue.open_tasks // most + 1
    return (np.flatnonzero(campaign.state[::stride] == TaskState.OPEN) * stride).astype(np.int32)
