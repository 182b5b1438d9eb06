"""Why a production waits for its group's `--outputs`, and the limit under which it would end."""

import math
from collections.abc import Iterator

from carousel.common.units import size
from carousel.core.blocks import kinds
from carousel.core.blocks.block import Block
from carousel.core.blocks.look import Look
from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.claims import consumers, live_readers, passes_through
from carousel.core.catalog.records import TaskState
from carousel.core.catalog.ties import head_of
from carousel.core.outputs.deletion import ways_to_room
from carousel.core.parts import Parts
from carousel.core.tasks.attempts import TaskQueue
from carousel.protocol.storage import ROW_BYTES


def by_steps(look: Look, queue: TaskQueue) -> Block | None:
    """Return a block for a campaign whose outputs pass through, and which has used up the limit."""
    of, name, root = look.of, queue.campaign.name, queue.campaign.root
    if not (passes_through(root) and _is_stopped(of, queue)):
        return None
    if held := too_small(look, queue):
        return held
    group = of.group_room.group_of(root)
    if root.spec.intermediate and not consumers(root, root.facts.onlookers):
        return kinds.QUOTA_NO_STEP(name, sure=not queue.runs, group=group, root=root.name)
    steps = [of.queues.all[it.id] for it, _ in live_readers(root) if not it.ended]
    if any(it.campaign.unfinished for it in steps):
        return kinds.QUOTA_STEPS(name, steps, group=group, is_idle=not queue.runs)
    return kinds.QUOTA_DELIVERY(name, group=group) if of.group_room.is_delivering(root) else None


def too_small(look: Look, queue: TaskQueue) -> Block | None:
    """Return a block if a step, or a campaign that it reads, needs a higher limit to go on."""
    of = look.of
    root, name = queue.campaign.root, of.group_room.group_of(queue.campaign)
    if root.step and not _is_stopped(of, queue):
        name = of.group_room.group_of(root := root.step.parent)  # it lacks that one's outputs
    if of.group_room.quota(name) == math.inf:
        return None
    producing = of.group_room.producing(name)
    steps = (step for step, _ in live_readers(root) if not step.ended)
    has_steps = any(of.group_room.group_of(it) == name for it in steps)
    parent = root if root in producing or has_steps else root.step and root.step.parent
    if not parent or (parent in producing and not consumers(parent, parent.facts.onlookers)):
        return None
    if not any(_is_stopped(of, of.queues.all[it.id]) for it in root.family if not it.ended):
        return None
    if of.group_room.is_collecting(name):
        return None
    largest = of.group_room.largest(name)
    if any(_may_free_room(look, it) for it in {parent, *producing}) or any(
        it.destination and it.destination.drop and of.group_room.is_delivering(it.root)
        for it in largest
    ):
        return None
    kept_bytes, quota = of.group_room.kept_by_group()[name], of.group_room.quota(name)
    heads = {head_of(it) for it in (parent, *producing)}  # which share any room that is added
    need_bytes = kept_bytes + sum(sum(_more_bytes(of, head, name)) for head in heads)
    if need_bytes <= quota:  # it waits for the room that is kept for a step yet to be submitted
        return None
    need_bytes *= 1.01  # it is shown rounded to three figures
    leftovers, example = of.step_manager.leftovers(parent) if parent in producing else (0, "")
    return kinds.QUOTA_TOO_SMALL(
        queue.campaign.name,
        group=name,
        kept_bytes=kept_bytes,
        quota_bytes=quota,
        parent=parent.name,
        more=len(heads) - 1 or None,
        need_bytes=need_bytes,
        need=size(need_bytes).replace(" ", ""),
        stopped=[step.name for step in _stopped_elsewhere(of, parent, name)[:1]],
        leftover=example if leftovers else None,
        cures=ways_to_room(it for it in largest if head_of(it) is not head_of(parent)),
    )


def _is_stopped(of: Parts, queue: TaskQueue) -> bool:
    return bool(queue.ready_tasks()) and of.group_room.room_to_start(queue.campaign) <= 0


def _stopped_elsewhere(of: Parts, root: Campaign, name: str) -> list[Campaign]:
    """Return its steps that another group's limit has stopped."""
    steps = [it for it, _ in live_readers(root) if not it.ended]
    foreign = [it for it in steps if of.group_room.group_of(it) != name]
    return [it for it in foreign if _is_stopped(of, of.queues.all[it.id])]


def _may_free_room(look: Look, root: Campaign) -> bool:
    """Say whether this campaign's outputs may yet go without a higher limit."""
    of, stalls, room = look.of, look.stalls, look.of.group_room
    if of.group_room.is_delivering(root):
        return True
    for member in (*root.family, *(step for step, _ in live_readers(root))):
        if member.ended:
            continue
        queue, reader = of.queues.all[member.id], of.step_manager.readers.get(member.id)
        if queue.runs or stalls.working(queue):  # removals come a little after commits
            return True
        if room.room_to_start(member) <= 0:
            continue
        if reader and any(member.facts.counts[TaskState.HELD : TaskState.ABANDONED]):
            return True  # once they are retried
        if not (reader.starved if reader else not queue.open_tasks):
            return True
        awaits_tape = member.reads_tape and queue.open_tasks
        if awaits_tape and (of.recall.is_reading_for(queue) or not stalls.has_waited_long(queue)):
            return True
    return False


def _more_bytes(of: Parts, root: Campaign, name: str, inputs: float = 0) -> Iterator[float]:
    """Estimate the most that a campaign, and each step after it, has yet to add to the group's.

    A step has so many `inputs` still to form into tasks.
    """
    to_come = sum(it.unfinished for it in root.family) + math.ceil(inputs / _per_task(root))
    to_come = max(to_come, root.facts.growing)
    steps = [step for step, _ in live_readers(root)]
    at_once: float = to_come
    if passes_through(root) and steps and not _may_all_stay(of, root, name):
        at_once = min(to_come, max(map(_per_task, steps)))
    if to_come and of.group_room.group_of(root) == name:
        yield (at_once + 1) * _output_bytes(root)
    for step in steps:
        gathered = 0 if step.ended else of.step_manager.readers[step.id].builder.gathered
        yield from _more_bytes(of, step, name, (to_come + gathered) * step.facts.growing)


def _may_all_stay(of: Parts, root: Campaign, name: str) -> bool:
    """Say whether its further outputs may wait for more than one task's inputs to gather."""
    if of.step_manager.leftovers(root)[0] or of.group_room.is_refused(root):
        return True
    # After a redo, a step's tasks exist before their inputs, which come in any order.
    queues = [of.queues.all[it.id] for it, _ in live_readers(root) if not it.ended]
    lack_inputs = (x.open_tasks > x.ready_tasks() and _per_task(x.campaign) > 1 for x in queues)
    return any(lack_inputs) or bool(_stopped_elsewhere(of, root, name))


def _per_task(step: Campaign) -> float:
    """Return the most outputs that one task of a step may read."""
    if not (step.step and (reading := step.spec.outputs_of)):
        return 1
    most = reading.files_per_task or math.inf
    if reading.bytes_per_task:
        most = min(most, reading.bytes_per_task // _output_bytes(step.step.parent, rows=False) + 1)
    return most if most < math.inf or reading.group_by else 1


def _output_bytes(root: Campaign, rows: bool = True) -> float:
    """A step that has committed nothing is taken to make outputs as large as its parent's."""
    if root.step and not any(root.facts.counts[TaskState.COMMITTED :]):
        return _output_bytes(root.step.parent, rows)
    return root.mean_output_bytes if rows else max(root.mean_output_bytes - ROW_BYTES, 1)
