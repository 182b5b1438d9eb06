"""Finds the blocks of a step."""

import shlex
from collections.abc import Iterator
from dataclasses import replace
from typing import Any

import numpy as np

from carousel.common.units import count
from carousel.core.blocks import group_limit, kinds
from carousel.core.blocks.block import Block
from carousel.core.blocks.look import Look
from carousel.core.blocks.stalls import has_work
from carousel.core.catalog.account import is_final
from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.claims import live_readers, unfinished_supplier
from carousel.core.catalog.records import Phase, TaskState
from carousel.core.catalog.succession import chain_of, cut_short, dropped_out, required_patterns
from carousel.core.steps.reader import Reader
from carousel.core.tasks.attempts import TaskQueue

MAX_PATTERNS_SHOWN = 5


def by_parent(look: Look, queue: TaskQueue) -> Block:
    """Return the block of a step that is neither stopped nor short of slots."""
    campaign, reader = queue.campaign, look.of.step_manager.readers[queue.id]
    name, parent = campaign.name, reader.step.parent
    if reader.listings.trouble:
        return kinds.LISTING_FAILS(name, trouble=reader.listings.trouble)
    if reader.step_queue.out_of_reach and not queue.runs:
        return kinds.OUTPUTS_AWAY(name, parent=parent.name)
    hold = _hold(look, reader)
    if hold and hold.sure:
        return hold
    if not campaign.facts.growing and not queue.open_tasks:
        return for_its_owner(campaign)
    if not campaign.facts.growing and queue.runs:
        return kinds.LAST_TASKS(name)
    if not (reader.starved or queue.runs or queue.ready_tasks()):
        return kinds.FORMING(name, parent=parent.name)
    block = behind(look, queue, parent)
    if block.kind is kinds.PATTERN_AWAITED:
        return block
    if hold:
        why = hold.why()
        block.besides(kinds.NOTE(name, text=f"{why.message}: `{why.commands[0]}`"))
    elif gathered := reader.builder.gathered:
        block.besides(kinds.GATHERING(name, outputs=gathered))
    held = sum(campaign.facts.counts[TaskState.HELD : TaskState.ABANDONED])
    return block.besides(kinds.OWN_TASKS_HELD(name, tasks=held) if held else None)


def stopped_by_parent(look: Look, queue: TaskQueue) -> Block | None:
    """Return a block for a step that reads tape, and can do nothing with its files."""
    campaign, reader = queue.campaign, look.of.step_manager.readers.get(queue.id)
    if not (reader and reader.follower) or queue.runs or queue.failing:
        return None
    if unfinished_supplier(campaign):
        return _for_shared_files(look, reader)
    if not queue.open_tasks:
        follows, hopeless = campaign.follows(), reader.follower.hopeless()
        follows[hopeless] = False
        if (campaign.state[follows] < TaskState.ABANDONED).any():
            return behind(look, queue, reader.step.parent)
        if not len(hopeless):
            return None
        return for_lacking_inputs(look, queue)
    if look.recall.is_backed_up(queue) and len(reader.follower.hopeless()):
        if (hold := _hold(look, reader)) and hold.sure:
            return hold
        block = hold or for_its_owner(campaign)  # its open tasks may run until `holds.py` decides
        return replace(block, kind=replace(block.kind, state=None), sure=True)
    if reader.listings.trouble or reader.step_queue.lacks_shared or reader.step_queue.out_of_reach:
        return by_shared_files(look, queue) or by_parent(look, queue)
    is_starved = queue.parent_is_sick and queue.slots and not queue.ready_tasks()
    return behind(look, queue, reader.step.parent) if is_starved else None


def by_busy_parent(look: Look, queue: TaskQueue) -> Block | None:
    """Return a block for a step that reads tape, if its parent has yet to run on staged files."""
    step = queue.campaign.step
    if step and any(look.queues[member.id].at_work for member in step.parent.family):
        return behind(look, queue, step.parent)
    return None


def behind(look: Look, queue: TaskQueue, parent: Campaign) -> Block:
    others = makers(look, parent) or [look.queues[it.id] for it in parent.family]
    reader = look.of.step_manager.readers.get(queue.id)
    if reader and reader.builder.matches.unmatched and not queue.campaign.ended:
        figures = _of_patterns(reader)
        return kinds.PATTERN_AWAITED(queue.campaign.name, others, blockers=[parent.name], **figures)
    return kinds.PARENT(queue.campaign.name, others, parent=parent.name, blockers=[parent.name])


def makers(look: Look, root: Campaign) -> list[TaskQueue]:
    """Return the campaigns whose work will give this one further outputs."""
    queues = (look.queues[member.id] for member in root.family if not member.ended)
    found = [queue for queue in queues if has_work(queue) or queue.forming]
    return found or (makers(look, root.step.parent) if root.step and not is_final(root) else [])


def readers_of(look: Look, root: Campaign) -> list[TaskQueue]:
    return [look.queues[step.id] for step, _ in live_readers(root) if not step.ended]


def keeps_outputs(queue: TaskQueue) -> bool:
    """Return whether it is a step with tasks that keep their inputs until its owner acts."""
    counts = queue.campaign.facts.counts
    return bool(queue.campaign.step) and any(counts[TaskState.HELD : TaskState.ABANDONED])


def for_its_owner(step: Campaign) -> Block:
    counts = step.facts.counts
    if step.step and (tasks := counts[TaskState.UNREADABLE]):
        parent, latest = step.step.parent.name, step.facts.unreadable
        return kinds.STEP_INPUTS_GONE(step.name, tasks=tasks, latest=latest, parent=parent)
    block = kinds.STEP_TASKS_HELD(
        step.name, tasks=counts[TaskState.HELD] + counts[TaskState.DEFERRED]
    )
    if counts[TaskState.DEFERRED] and (cause := lack_of_inputs(step)):
        text = f"a task that would read only a part of its group waits for `retry`: {cause}"
        block.besides(kinds.NOTE(step.name, text=text))
    return block


def lack_of_inputs(step: Campaign) -> str:
    """Say why the step lacks inputs that nobody has given up, if it does."""
    if cancelled := cut_short(step):
        return f"{cancelled.name} was cancelled before its end"
    for reader, its in chain_of(step):
        if not reader.facts.growing and len(keys := dropped_out(reader)):
            options = shlex.join(f"--optional-files={it}" for it in required_patterns(reader))
            return (
                f"{reader.name} finds no file any more in {count(len(keys), 'output')} that "
                f"{its.parent.name} has made again. Mend and redo {its.parent.name}, or if that is "
                f"right, give `carousel amend {reader.name} {options}`"
            )
    return ""


def for_lacking_inputs(look: Look, queue: TaskQueue) -> Block:
    """Return the block of a step that has stopped for tasks whose inputs are gone or unsuited."""
    reader = look.of.step_manager.readers.get(queue.id)
    return replace((reader and _hold(look, reader)) or for_its_owner(queue.campaign), sure=True)


def earlier_cuts(look: Look, queue: TaskQueue) -> Block | None:
    """Return a note for a step that has ended, if release 0.5.0 cut a group with no limit."""
    reader = look.of.step_manager.readers.get(queue.id)
    return kinds.EARLIER_CUTS("") if reader and reader.builder.was_cut_unasked else None


def by_shared_files(look: Look, queue: TaskQueue) -> Block | None:
    reader = look.of.step_manager.readers.get(queue.id)
    if reader and queue.open_tasks and reader.step_queue.lacks_shared:
        return _for_shared_files(look, reader)
    return None


def _for_shared_files(look: Look, reader: Reader) -> Block:
    name, shared, queue = reader.campaign.name, reader.step_queue.shared, reader.queue
    sure = bool(queue.open_tasks) and not queue.runs
    if shared is None:
        return kinds.NO_SUPPLIER(name, sure=sure)
    supplier = shared.supplier
    if missing := shared.missing():
        tasks, files = " ".join(f"--task {task}" for task in missing), len(missing)
        return kinds.SHARED_FILES_GONE(
            name, sure=sure, supplier=supplier.name, files=files, tasks=tasks
        )
    if shared.given_up:
        cures = list(_taking_up(supplier))
        return kinds.SUPPLIER_GIVEN_UP(name, sure=sure, supplier=supplier.name, cures=cures)
    if shared.held:
        sure &= not look.of.media.may_clear_soon(look.queues[supplier.id])
        return kinds.SUPPLIER_HELD(
            name, sure=sure, supplier=supplier.name, blockers=[supplier.name]
        )
    return kinds.SUPPLIER(
        name, makers(look, supplier), supplier=supplier.name, blockers=[supplier.name]
    )


def _taking_up(supplier: Campaign) -> Iterator[str]:
    """Nothing takes up what the supplier itself was cancelled with."""
    for member, _, rows in supplier.versions.locate(np.arange(supplier.tasks.count)):
        cancelled, state = member.facts.phase == Phase.CANCELLED, member.state[rows]
        rows = rows[state < TaskState.COMMITTED if cancelled else state == TaskState.ABANDONED]
        if not (names := member.tasks.names.take(rows.tolist())):
            continue
        if not cancelled:
            yield f"carousel retry {member.name} {' '.join(names)}"
        elif member is not supplier:
            yield f"carousel redo {supplier.name} --name NEW --task {' --task '.join(names)}"


def _of_patterns(reader: Reader) -> dict[str, Any]:
    patterns = reader.builder.matches.unmatched[:MAX_PATTERNS_SHOWN]
    return {
        "parent": reader.step.parent.name,
        "patterns": " or ".join(map(repr, patterns)),
        "options": shlex.join(f"--optional-files={it}" for it in patterns),
        "for_room": not reader.builder.matches.parent_has_ended,
    }


def _hold(look: Look, reader: Reader) -> Block | None:
    """Return what holds a step whose tasks have not failed. It is sure once nothing else is left.

    Such a hold is derived and never stored, so it ends as soon as its cause does.
    """
    builder, name, parent = reader.builder, reader.campaign.name, reader.step.parent
    most = reader.selection.most_files
    if held := group_limit.too_small(look, reader.queue):
        return held
    if builder.matches.unmatched:
        sure = reader.starved and (builder.matches.parent_has_ended or builder.lacks_room)
        return kinds.PATTERN_UNMATCHED(name, sure=sure, **_of_patterns(reader))
    if builder.oversized:
        example = builder.oversized_example()
        groups = f"the group of {example!r}" if example else "its group"
        if builder.oversized > 1:
            groups = f"each of {count(builder.oversized, 'group')}, such as that of {example!r},"
        sure = (builder.has_all or builder.lacks_room) and reader.starved
        kind = kinds.TOO_FEW_ROUNDS if reader.selection.reading.reduce else kinds.GROUP_TOO_WIDE
        return kind(name, sure=sure, groups=groups, most=most, parent=parent.name)
    if builder.may_cut or not builder.lacks_room or not builder.gathered:
        return None
    drops = parent.destination and parent.destination.drop
    ways = {"--no-intermediate": parent.spec.intermediate, "--no-drop": drops}
    keep = " ".join(option for option, helps in ways.items() if helps)
    return kinds.GROUP_LACKS_ROOM(
        name,
        sure=reader.starved,
        for_room=True,
        outputs=builder.gathered,
        parent=parent.name,
        keep=keep,
        most=most,
    )
