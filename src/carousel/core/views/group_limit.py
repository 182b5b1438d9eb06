"""Why a production waits for its group's `--outputs`, and the limit under which it would end."""

import math
from collections.abc import Iterator

from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.claims import consumers, live_readers, passes_through
from carousel.core.catalog.records import TaskState
from carousel.core.catalog.ties import head_of
from carousel.core.outputs.deletion import ways_to_room
from carousel.core.tasks.attempts import TaskQueue
from carousel.core.views import rivals
from carousel.core.views.behind import Behind, Reason, listed, names
from carousel.core.views.observed import Observed
from carousel.protocol.status import Why
from carousel.protocol.storage import ROW_BYTES
from carousel.units import count, size


def waiting_for_steps(of: Observed, queue: TaskQueue) -> Reason | None:
    """For a campaign whose outputs pass through, and to which the limit gives no more room."""
    root = queue.campaign.root
    if not (passes_through(root) and _is_stopped(of, queue)):
        return None
    if hold := why_held(of, queue):
        return hold
    name = of.group_room.group_of(root)
    message = f"its outputs count towards the limit of the group {name} until they are removed"
    commands = [f"carousel group set {name} --outputs SIZE"]
    steps = [of.queues.all[it.id] for it, _ in live_readers(root) if not it.ended]
    if root.spec.intermediate and not consumers(root, root.facts.onlookers):
        message += ": submit the step that reads them"
        commands.insert(0, f"carousel amend {root.name} --no-intermediate")
        return Why(limit="outputs", message=message, commands=commands, blocked=not queue.runs)
    if not any(it.campaign.unfinished for it in steps):
        if not of.group_room.is_delivering(root):
            return None
        message += ", and wait for its destination"
        return Why(limit="outputs", message=message, commands=commands)
    message += f", so it goes at the pace of {listed(steps)}"
    commands = [f"carousel why {step}" for step in names(steps)] * (not queue.runs)
    why = Why(limit="outputs", message=message, blockers=names(steps), commands=commands)
    return Behind(why, steps)


def why_held(of: Observed, queue: TaskQueue) -> Why | None:
    """Say so if a step, or a campaign that it reads, cannot go on until the limit is raised."""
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
    if any(_may_free_room(of, it) for it in {parent, *producing}) or any(
        it.destination and it.destination.drop and of.group_room.is_delivering(it.root)
        for it in largest
    ):
        return None
    kept_bytes, quota = of.group_room.kept_by_group()[name], of.group_room.quota(name)
    heads = {head_of(it) for it in (parent, *producing)}  # which share any room that is added
    need_bytes = kept_bytes + sum(sum(_more_bytes(of, head, name)) for head in heads)
    if need_bytes <= quota:  # it waits for the room that is kept for a step yet to be submitted
        return None
    need = size(1.01 * need_bytes)  # which is rounded to three figures
    others = f", beside {count(len(heads) - 1, 'other production')}" * (len(heads) > 1)
    message = (
        f"the group {name} keeps {size(kept_bytes)} of outputs and may keep {size(quota)}, which "
        f"is too little for {parent.name} and the steps that read it{others}. "
        f"By the sizes so far, they would end under a limit of {need}"
    )
    commands = [f"carousel group set {name} --outputs {need.replace(' ', '')}"]
    commands += ways_to_room(it for it in largest if head_of(it) is not head_of(parent))
    for step in _stopped_elsewhere(of, parent, name)[:1]:
        message += f". Its step {step.name} is stopped by the limit of its own group"
        commands.insert(0, f"carousel why {step.name}")
    if parent in producing and (leftovers := of.production.leftovers(parent))[0]:
        message += f". Some outputs stay for files that no step reads, such as {leftovers[1]!r}"
        commands.insert(0, f"carousel amend {parent.name} --discard-unread")
    return Why(limit="held", message=message, commands=commands, blocked=True)


def _is_stopped(of: Observed, queue: TaskQueue) -> bool:
    return bool(queue.ready_tasks()) and of.group_room.room_to_start(queue.campaign) <= 0


def _stopped_elsewhere(of: Observed, root: Campaign, name: str) -> list[Campaign]:
    """Return its steps that another group's limit has stopped."""
    steps = [it for it, _ in live_readers(root) if not it.ended]
    foreign = [it for it in steps if of.group_room.group_of(it) != name]
    return [it for it in foreign if _is_stopped(of, of.queues.all[it.id])]


def _may_free_room(of: Observed, root: Campaign) -> bool:
    """Say whether this campaign's outputs may yet go without a higher limit."""
    stalls, room = of.figures.stalls, of.group_room
    if of.group_room.is_delivering(root):
        return True
    for member in (*root.family, *(step for step, _ in live_readers(root))):
        if member.ended:
            continue
        queue, reader = of.queues.all[member.id], of.production.readers.get(member.id)
        if queue.runs or stalls.working(queue):  # removals come a little after commits
            return True
        if room.room_to_start(member) <= 0:
            continue
        if reader and any(member.facts.counts[TaskState.HELD : TaskState.ABANDONED]):
            return True  # once they are retried
        if not (reader.starved if reader else not queue.open_tasks):
            return True
        awaits_tape = member.reads_tape and queue.open_tasks
        if awaits_tape and (rivals.is_being_read(of, queue) or not stalls.has_waited_long(queue)):
            return True
    return False


def _more_bytes(of: Observed, root: Campaign, name: str, inputs: float = 0) -> Iterator[float]:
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
        gathered = 0 if step.ended else of.production.readers[step.id].former.gathered
        yield from _more_bytes(of, step, name, (to_come + gathered) * step.facts.growing)


def _may_all_stay(of: Observed, root: Campaign, name: str) -> bool:
    """Say whether its further outputs may wait for more than one task's inputs to gather."""
    if of.production.leftovers(root)[0] or of.group_room.is_refused(root):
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
