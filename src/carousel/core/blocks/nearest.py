"""Finds each campaign's nearest block. The lists at the end give the order of precedence."""

from collections.abc import Callable

from carousel.core.blocks import attempts, endings, kinds, outputs, reads, steps
from carousel.core.blocks.block import Block
from carousel.core.blocks.look import Look
from carousel.core.blocks.stalls import has_work, only_waits_to_store
from carousel.core.catalog import trials
from carousel.core.catalog.account import is_final
from carousel.core.catalog.claims import unfinished_supplier
from carousel.core.catalog.records import Phase, TaskState
from carousel.core.tasks.attempts import StartLimit, TaskQueue

Finder = Callable[[Look, TaskQueue], Block | None]


def nearest(look: Look, queue: TaskQueue) -> Block:
    campaign = queue.campaign
    finders = _WITH_TAPE if campaign.reads_tape else _WITHOUT_TAPE
    last = reads.by_tape if campaign.reads_tape else steps.by_parent
    block = next(filter(None, (find(look, queue) for find in finders)), None) or last(look, queue)
    if block.kind.limit in ("campaign", "buffer") and block.kind not in _IGNORE_CLAIMS:
        _note_yielding(look, block)
    if queue.runs and not only_waits_to_store(queue):
        block.waits_for = ()  # its own attempts will advance it
    if yielded := campaign.facts.yielded:
        block.besides(kinds.NOTE(campaign.name, text=f"it {yielded.in_words()}"))
    if campaign.waiting_tasks and campaign.facts.declared.patterns:
        block.besides(kinds.TASKS_WAITING(campaign.name, tasks=campaign.waiting_tasks))
    return block


def _note_yielding(look: Look, block: Block) -> None:
    """Say when the claims that are in the way will be given up, or how to have them given up."""
    numbers = (look.catalog.campaign_ids.get(name, -1) for name in block.blockers)
    holders, yielding = list(filter(None, map(look.of.queues.live.get, numbers))), look.of.yielding
    lefts = [yielding.left_s(it) for it in holders]
    if holders and all(map(yielding.is_timed, holders)):
        block.besides(kinds.YIELDS_SOON("", left_s=max(filter(None, lefts), default=0)))
        block.sure = False
    elif None in lefts and block.kind is kinds.SHARER_STANDS:
        block.besides(kinds.MAY_YIELD(""))


def _by_trial(look: Look, queue: TaskQueue) -> Block | None:
    """Return the block of a head that has nothing to run before approval. Its steps wait for it."""
    head = queue.campaign
    if not head.facts.on_trial:
        return None
    members = [member for root in trials.production(head) for member in root.family]
    if pending := [block for it in members for block in endings.half_redone(it, look.now)]:
        return pending[0]
    if queue.open_tasks or (head.active and look.recall.is_queued(queue)):
        return None
    block = kinds.APPROVAL(head.name, tasks=head.facts.counts[TaskState.DEFERRED] or None)
    return attempts.held_tasks(look, queue, stops=True).besides(block) if queue.held else block


def _by_ending(look: Look, queue: TaskQueue) -> Block | None:
    campaign, step = queue.campaign, queue.campaign.step
    if not endings.has_run_out(campaign):
        return None
    if block := endings.remaining(campaign, look.now):
        return block
    if not campaign.ended:  # it is open
        is_idle = not (has_work(queue) or campaign.facts.phase == Phase.SUSPENDED)
        return kinds.OPEN(campaign.name) if is_idle else None
    if campaign.facts.phase == Phase.CANCELLED:
        return kinds.CANCELLED(campaign.name)
    if step and not is_final(campaign):
        return steps.behind(look, queue, step.parent)
    return kinds.FINISHED(campaign.name).besides(steps.earlier_cuts(look, queue))


def _by_phase(look: Look, queue: TaskQueue) -> Block | None:
    name, facts = queue.campaign.name, queue.campaign.facts
    if facts.phase == Phase.SUSPENDED:
        return kinds.SUSPENDED(name)
    if facts.paused:
        return kinds.PAUSED(name)
    if facts.on_hold:
        return _on_hold(look, queue, facts.on_hold.behind)
    if misfit := reads.misfit(look, queue):
        return misfit
    if facts.phase == Phase.QUEUED and unfinished_supplier(queue.campaign):
        return steps.by_shared_files(look, queue) or steps.stopped_by_parent(look, queue)
    is_spent = queue.live and not (queue.open_tasks or queue.held)
    if facts.phase == Phase.QUEUED or (is_spent and look.recall.is_queued(queue)):
        return _queued(look, queue)
    if facts.phase == Phase.ASIDE and queue.slots and not queue.breaker.tripped:
        is_full = StartLimit.GROUP in look.gate.closed_by(queue)
        return outputs.by_group(look, queue) if is_full else kinds.ASIDE(name)
    return None


def _on_hold(look: Look, queue: TaskQueue, behind: int | None) -> Block:
    campaign = queue.campaign
    if behind is not None:
        return reads.blaming(kinds.SHARER_STANDS, queue, [look.queues[behind]], sure=True)
    lacks_inputs = campaign.step and campaign.facts.counts[TaskState.UNREADABLE]
    held = (
        steps.for_lacking_inputs(look, queue)
        if lacks_inputs
        else attempts.held_tasks(look, queue, stops=True)
    )
    return held.besides(kinds.ON_HOLD(campaign.name))


def _queued(look: Look, queue: TaskQueue) -> Block | None:
    name, step = queue.campaign.name, queue.campaign.step
    if look.group_limit.holds(queue):
        group = look.catalog.site.groups.by_name[look.catalog.group_of(queue.campaign)]
        others = look.under_way(group.name)
        return kinds.GROUP_FULL(name, others, group=group.name, most=group.campaigns or 0)
    parent = step.parent if step and step.parent.facts.phase == Phase.QUEUED else None
    if parent and not (parent.ended or any(parent.facts.counts[TaskState.COMMITTED :])):
        return kinds.PARENT_QUEUED(name, [look.queues[parent.id]])
    return reads.by_obstacles(look, queue) if queue.campaign.reads_tape else None


_IGNORE_CLAIMS = (
    kinds.GROUP_FULL,
    kinds.STEPS,
    kinds.PATTERN_AWAITED,
    kinds.BEHIND_OTHERS,
    kinds.GRIDLOCK,
)
_FIRST: list[Finder] = [
    lambda _, queue: endings.hold(queue.campaign),
    _by_trial,
    _by_ending,
    reads.by_barrier,
    _by_phase,
    attempts.by_retries,
]
_STARTS: list[Finder] = [
    attempts.by_hung,
    outputs.by_gate,
    attempts.by_slots,
]
_WITHOUT_TAPE = [
    *_FIRST,
    attempts.by_breaker,
    outputs.by_short_of_room,
    steps.by_shared_files,
    *_STARTS,
]
_WITH_TAPE = [
    *_FIRST,
    steps.stopped_by_parent,
    attempts.by_breaker,
    attempts.by_held_tasks,
    outputs.by_short_of_room,
    reads.by_absent_nodes,
    *_STARTS,
    steps.by_busy_parent,
]
