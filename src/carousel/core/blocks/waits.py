"""Whom each campaign waits for. Its state, `why`, its alarm and `wait` all go by this answer.

A block that lies with other campaigns is followed to their blocks. The campaign can go on if any
campaign that is reached can.
"""

import dataclasses
from collections import deque
from dataclasses import dataclass, field
from functools import cached_property

from msgspec.structs import replace

from carousel.core.blocks import endings, kinds, reads, steps
from carousel.core.blocks.block import Block
from carousel.core.blocks.look import Look
from carousel.core.blocks.nearest import nearest
from carousel.core.catalog.claims import passes_through
from carousel.core.catalog.ties import head_of
from carousel.core.tasks.attempts import TaskQueue
from carousel.protocol.status import CampaignState, Why


@dataclass(slots=True)
class Wait:
    block: Block  # the nearest
    state: CampaignState | None = None  # in place of the state that the campaign's phase gives
    stalled: bool = False
    # If it stands still behind other campaigns: those that stand still for causes of their own.
    causes: dict[TaskQueue, Block] = field(default_factory=dict)
    sure: bool = False  # it cannot go on unless one of those does

    def why(self) -> Why:
        self.block.figures["is_stalled"] = self.stalled
        own = self.block.why()
        if not self.causes:
            return own
        first, block = next(iter(self.causes.items()))
        cause = block.why()
        if first.campaign.name == self.block.figures["name"]:
            return cause
        message = f"it waits for {first.campaign.name}, where {cause.message}"
        blocked = self.sure and all(map(_is_up_to_a_person, self.causes.values()))
        blocked &= any(it.state != "idle" for it in self.causes.values())
        causes, commands = [it.campaign.name for it in self.causes if blocked], own.commands
        if own.limit == "parent" and (self.state or (blocked and cause.blocked)):
            return replace(cause, message=message, blockers=own.blockers, causes=causes)
        # A way round the cause is enough, since the cause has an alarm that tells its cure.
        if cause.limit == "owner" or all(it.startswith("carousel why ") for it in commands):
            commands = list(dict.fromkeys(commands + cause.commands))
        return replace(
            own,
            message=message if own.limit == "parent" else f"{own.message}; {message}",
            commands=commands,
            blocked=blocked,
            causes=causes,
        )


class Waits:
    """For one moment. Each campaign's nearest block is found once."""

    def __init__(self, look: Look) -> None:
        self._look, self._stalls = look, look.stalls
        self._blocks: dict[TaskQueue, Block] = {}

    def of(self, queue: TaskQueue) -> Wait:
        block = self.block(queue)
        if not block.waits_for:
            if block.state and block.figures.get("for_room") and self._may_gain_output_room(queue):
                return Wait(block, stalled=True)
            return Wait(block, block.state, self._is_stalled(queue, block))
        chain = self._standing_chain(queue)
        if not chain or (chain == [queue] and queue not in block.waits_for):
            return Wait(block)
        blocks = {it: self._cause(it) for it in chain}
        causes = {it: its for it, its in blocks.items() if not its.waits_for}
        sure = all(its.sure for its in blocks.values() if its.waits_for)
        stalled = not any(map(self._stalls.working, chain))
        if not causes:  # a circle, as of a step and its parent between two of their tasks
            causes = {
                it: steps.for_its_owner(it.campaign) for it in chain if steps.keeps_outputs(it)
            }
            if not (stalled and causes and sure and self.is_whole):
                return Wait(
                    block, stalled=stalled and all(map(self._stalls.has_waited_long, chain))
                )
        states = {"held" if its.kind is kinds.LEFT_UNDONE else its.state for its in causes.values()}
        wait = Wait(block, None, stalled and states != {"idle"}, causes, sure)
        if sure and states <= {"held", "idle"} and all(_are_kin(queue, it) for it in chain):
            edges = {its.kind for its in blocks.values() if its.waits_for}
            edges = {kinds.PARENT if it is kinds.PATTERN_AWAITED else it for it in edges}
            needs_room = not edges <= {kinds.PARENT, kinds.SHARER_STANDS}
            needs_room |= any(its.figures.get("for_room") for its in causes.values())
            is_still = edges == {kinds.PARENT} or stalled or queue.campaign.facts.on_hold
            if is_still and not (needs_room and self._may_gain_output_room(queue)):
                wait.state = "held" if "held" in states else "idle"
        return wait

    def block(self, queue: TaskQueue) -> Block:
        if queue not in self._blocks:
            block = self._blocks[queue] = nearest(self._look, queue)
            if block.kind.limit == "outputs" and not block.waits_for and self._is_refused(queue):
                block.kind = dataclasses.replace(block.kind, needs_person=True, state="held")
                block.sure = True
        return self._blocks[queue]

    def _cause(self, queue: TaskQueue) -> Block:
        """Return a campaign's block as those that wait for its outputs see it."""
        block, campaign = self.block(queue), queue.campaign
        if block.kind in (kinds.FINISHED, kinds.CANCELLED) and campaign is campaign.root:
            return endings.left_undone(campaign) or block
        return block

    def _standing_chain(self, queue: TaskQueue) -> list[TaskQueue]:
        """Return it and all that it waits for, the nearest first, unless one of them can go on."""
        found, due = {queue: None}, deque([queue])
        while due:
            block = self._cause(other := due.popleft())
            if block.waits_for:
                if not (block.sure or self._seems_stopped(other, block)):
                    return []
                due += [it for it in block.waits_for if it not in found]
                found |= dict.fromkeys(block.waits_for)
            elif block.kind in (kinds.FINISHED, kinds.CANCELLED):
                del found[other]
            elif not self._has_stopped(other, block):
                return []
        return list(found)

    def _has_stopped(self, queue: TaskQueue, block: Block) -> bool:
        is_at_rest = block.state == "idle" or (_is_up_to_a_person(block) and not queue.runs)
        return is_at_rest or self._is_stalled(queue, block)

    def _seems_stopped(self, queue: TaskQueue, block: Block) -> bool:
        stalls = self._stalls
        if not (stalls.is_crowded_out if block.kind is kinds.ROOM else stalls.has_waited_long)(
            queue
        ):
            return False
        return bool(stalls.tape_silent_s()) or not self._look.recall.is_reading_for(queue)

    def _is_stalled(self, queue: TaskQueue, block: Block) -> bool:
        """For a campaign that waits for no other. An owner's pause or suspension is no stall."""
        stalls, limit = self._stalls, block.kind.limit
        if endings.has_run_out(queue.campaign) and not queue.campaign.waiting_tasks:
            return False
        if not (queue.campaign.unfinished or queue.campaign.waiting_tasks or block.needs_person):
            return False
        if stalls.working(queue):
            return False
        if block.needs_person or limit in ("owner", "parent"):
            return block.needs_person
        if queue.runs or not stalls.has_waited_long(queue):
            return bool(queue.runs)
        if limit == "slots":
            return stalls.pools_at_work().isdisjoint(queue.pools.union(block.blockers))
        if block.kind in (kinds.UNEXPLAINED, kinds.CARTRIDGES_PIN):
            return True
        is_busy = stalls.pools_at_work() and not self._look.of.visits.reading
        return stalls.tape_silent_s() is not None and not is_busy

    def _is_refused(self, queue: TaskQueue) -> bool:
        """Return whether outputs with files in their way at the destination have stopped it."""
        look, root = self._look, queue.campaign.root
        if not look.of.step_manager.holds_back(root) or self._stalls.working(queue):
            return False
        is_refused = any(map(look.context.is_refused, root.family))
        return is_refused and self.is_whole and not self._may_gain_output_room(queue)

    def _may_gain_output_room(self, queue: TaskQueue) -> bool:
        """Return whether other campaigns' outputs are passing through the output area."""
        look = self._look
        for other in look.catalog.unsealed():
            if other.destination and other.destination.drop and look.context.is_delivering(other):
                return True
            is_paced = passes_through(other.root) or (
                other.step and passes_through(other.step.parent)
            )
            if is_paced and not other.ended:
                its = look.queues[other.id]
                if not (_are_kin(queue, its) or self._is_idle(its) or self._standing_chain(its)):
                    return True
        return False

    def _is_idle(self, queue: TaskQueue) -> bool:
        """Return whether it has nothing to run until it is given further inputs."""
        of, campaign = self._look.of, queue.campaign
        if queue.open_tasks or campaign.waiting_tasks:
            return False
        reader = of.step_manager.readers.get(queue.id)
        owes_a_sweep = campaign.reads_tape and of.preemption.owes_a_sweep(queue)
        return not owes_a_sweep and (not reader or reader.starved)

    @cached_property
    def is_whole(self) -> bool:
        """Whether all the room is there, and the leader has caught up with what is in it."""
        context, of = self._look.context, self._look.of
        if of.awaits_workers or of.queues.searching or of.buffer.taking_in:
            return False
        is_present = all(node.given_up or not node.away for node in context.nodes)
        return is_present and not reads.out_of_use(context)


def _is_up_to_a_person(block: Block) -> bool:
    return block.needs_person or block.kind.limit == "owner" or block.state == "idle"


def _are_kin(one: TaskQueue, other: TaskQueue) -> bool:
    return head_of(one.campaign.root) is head_of(other.campaign.root)
