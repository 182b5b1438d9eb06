"""Whom each campaign waits for. Its state, its reason, its alarm and its forecast all go by this.

`why.py` gives a campaign's nearest cause. If that is other campaigns, they are followed to theirs.
The campaign can go on if any that is reached can. Nothing here affects a decision.
"""

from collections import deque
from functools import cached_property
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from carousel.core.catalog.claims import passes_through
from carousel.core.catalog.records import Phase, TaskState
from carousel.core.catalog.ties import head_of
from carousel.core.context import Context
from carousel.core.recall.budgets import FULL_FACTOR, LADEN_FACTOR, SPILL_FRACTION
from carousel.core.tasks.attempts import TaskQueue
from carousel.core.tasks.readers import WIDE_READERS
from carousel.core.views import rivals, room, step_holds, steps
from carousel.core.views.behind import Behind, Reason
from carousel.core.views.libraries import some_open_tasks
from carousel.core.views.observed import Observed
from carousel.core.views.why import why
from carousel.protocol.status import Why


class Wait(NamedTuple):
    why: Why
    stalled: bool = False
    held: bool = False  # it has work to come, and none can start until held tasks are seen to


class Awaited:
    """For one moment. Each campaign's nearest cause is worked out once."""

    def __init__(self, context: Context, of: Observed) -> None:
        self._context, self._of, self._stalls = context, of, of.figures.stalls
        self._reasons: dict[int, Reason] = {}

    def by(self, queue: TaskQueue) -> Wait:
        reason = self._reason(queue)
        if isinstance(reason, Why):
            if reason.limit == "outputs" and self._is_refused(queue):
                return Wait(reason, stalled=True, held=True)
            if (hold := step_holds.hold_of(self._of, queue)) and hold.stops and hold.why == reason:
                may_end = hold.for_room and self._may_gain_output_room(queue)
                return Wait(reason, stalled=True, held=not may_end)
            if cuts := step_holds.earlier_cuts(self._of, queue):
                return Wait(replace(reason, message=reason.message + cuts))
            stalled = self._stalls.stalled(queue, reason)
            return Wait(reason, stalled, stalled and self._is_laden(queue, reason))
        if not (chain := self._standing_chain(queue)):
            return Wait(reason.why)
        reasons = {other: self._reason(other) for other in chain}
        ends = {other: its for other, its in reasons.items() if isinstance(its, Why)}
        sure = all(its.sure for its in reasons.values() if isinstance(its, Behind))
        is_circle, stalled = not ends, not any(map(self._stalls.working, chain))
        if is_circle:  # as of a step and the parent that it paces, between two of their tasks too
            if not stalled:
                return Wait(reason.why)
            ends = {it: steps.for_its_owner(it.campaign) for it in chain if steps.keeps_outputs(it)}
            if not (ends and sure and self._is_whole()):
                return Wait(reason.why, all(map(self._stalls.has_waited_long, chain)))
        last, cause = next(iter(ends.items()))
        message = f"it waits for {last.campaign.name}, where {cause.message}"
        found = replace(
            reason.why,
            message=f"{reason.why.message}; " * (reason.why.limit != "parent") + message,
            commands=_cures(reason.why, cause),
            blocked=sure and all(map(_needs_a_person, ends.values())),
        )
        is_own = stalled and sure and all(_are_kin(queue, other) for other in chain)
        is_held = is_own and (is_circle or all(self._is_held(*end) for end in ends.items()))
        if is_held and any(other.allowance is not None for other in chain):
            is_held = not self._may_gain_output_room(queue)
        return Wait(cause if last is queue else found, stalled, is_held)

    def _reason(self, queue: TaskQueue) -> Reason:
        if queue.id not in self._reasons:
            found = self._reasons[queue.id] = why(self._context, self._of, queue)
            if isinstance(found, Why) and found.limit == "outputs" and self._is_refused(queue):
                self._reasons[queue.id] = replace(found, blocked=True)
        return self._reasons[queue.id]

    def _standing_chain(self, queue: TaskQueue) -> list[TaskQueue]:
        """Return it and all that it waits for, the nearest first, unless one of them can go on."""
        stalls, found, due = self._stalls, {queue: None}, deque([queue])
        while due:
            reason = self._reason(other := due.popleft())
            if isinstance(reason, Why):
                has_stopped = _needs_a_person(reason) and not other.runs
                if not (has_stopped or stalls.stalled(other, reason)):
                    return []
            elif not (reason.sure or self._seems_stopped(other)):
                return []
            else:
                due += [it for it in reason.others if it not in found]
                found |= dict.fromkeys(reason.others)
        return list(found)

    def _seems_stopped(self, queue: TaskQueue) -> bool:
        if not self._stalls.has_waited_long(queue):
            return False
        return bool(self._stalls.tape_silent_s()) or not rivals.is_being_read(self._of, queue)

    def _is_held(self, queue: TaskQueue, reason: Why) -> bool:
        if queue.open_tasks:
            return self._is_laden(queue, reason)
        return reason.limit == "held" and self._is_whole() and not self._has_later_tasks(queue)

    def _is_refused(self, queue: TaskQueue) -> bool:
        """Say whether outputs with files in their way at the destination have stopped it."""
        if not self._of.production.holds_back(queue.campaign.root) or self._stalls.working(queue):
            return False
        is_refused = any(map(self._context.is_refused, queue.campaign.root.family))
        return is_refused and self._is_whole() and not self._may_gain_output_room(queue)

    def _may_gain_output_room(self, queue: TaskQueue) -> bool:
        """Say whether outputs may yet leave the output area unasked, so that it could make more."""
        for other in self._context.catalog.unsealed():
            if other.destination and other.destination.drop and self._context.is_delivering(other):
                return True
            is_paced = passes_through(other.root) or (
                other.step and passes_through(other.step.parent)
            )
            if is_paced and not other.ended:
                its = self._of.queues.all[other.id]
                if not (_are_kin(queue, its) or self._is_idle(its) or self._standing_chain(its)):
                    return True
        return False

    def _is_idle(self, queue: TaskQueue) -> bool:
        """Say whether it has nothing to run until it is given further inputs."""
        if queue.open_tasks or queue.campaign.waiting_tasks or self._has_later_tasks(queue):
            return False
        reader = self._of.production.readers.get(queue.id)
        return not reader or reader.starved

    def _is_laden(self, queue: TaskQueue, reason: Why) -> bool:
        """Say whether its held tasks pin so much that nothing will be read for its open ones."""
        account = self._of.admission.budgets.accounts.get(queue.id)
        if not (reason.limit in ("held", "cartridge") and reason.blocked and queue.open_tasks):
            return False
        if not (account and account.starved) or queue.at_work or not self._is_whole():
            return False
        if self._may_complete_tasks(queue):
            return False
        return self._stays_laden(queue) and not self._may_be_helped(queue)

    def _may_complete_tasks(self, queue: TaskQueue) -> bool:
        """Say whether tasks with some of their inputs may get the rest, from a parent or tape."""
        of, step, course = self._of, queue.campaign.step, self._of.admission.course
        if step and any(it.at_work and not it.failing for it in steps.makers(of, step.parent)):
            return True
        if not (course and (starter := course.starter)) or queue.single or self._is_at_rest:
            return False
        stakes = course.progress.by_campaign(starter.stakes_by_kind)
        return starter.has_due(queue.id) or bool(stakes[course.progress.column[queue.id]] >= 1)

    def _stays_laden(self, queue: TaskQueue) -> bool:
        return queue.held_bytes > LADEN_FACTOR * (self._of.buffer.extent_bytes - self._kept_bytes)

    @cached_property
    def _kept_bytes(self) -> float:
        """The least that stays in the buffer until an owner acts. Workers may come unasked, and
        campaigns may keep the same files.
        """
        of, kept = self._of, [0.0]
        # While files come and go, the charges lag behind the room in use.
        is_exact = self._is_at_rest and not (of.buffer.deleting or of.buffer.busy)
        passing_bytes: float = 0 if is_exact else of.buffer.used_bytes
        for queue in of.queues.running.values():
            if queue.campaign.reads_tape:
                charge_bytes = of.holdups.charge_bytes(queue)
                is_swept, is_paused = queue.id in of.queues.swept, queue.campaign.facts.paused
                kept.append(is_swept * (charge_bytes if is_paused else queue.held_bytes))
                passing_bytes += max(charge_bytes - kept[-1], 0)
        return min(sum(kept), max(*kept, of.buffer.used_bytes - passing_bytes))

    @cached_property
    def _is_at_rest(self) -> bool:
        """Whether the budgets will stay as they are, since nobody takes room or frees any."""
        going = (it for it in self._of.queues.running.values() if not it.campaign.facts.paused)
        is_used = any(queue.at_work and queue.campaign.reads_tape for queue in going)
        return not (is_used or self._of.visits.reading)

    def _is_whole(self) -> bool:
        """Say whether all the room is there, and the leader has caught up with what is in it."""
        context, of = self._context, self._of
        if (
            of.awaits_workers
            or of.queues.searching
            or of.buffer.taking_in
            or room.out_of_use(context)
        ):
            return False
        return all(node.given_up or not node.away for node in context.nodes)

    def _may_be_helped(self, queue: TaskQueue) -> bool:
        """Say whether another campaign may yet have its files read, or its held tasks yield."""
        of, patience_s = self._of, self._context.catalog.patience_s(queue.campaign)
        others = [it for it in of.queues.on_tape.values() if it is not queue and self._may_read(it)]
        if of.yielding.is_timed(queue) or (others and of.yielding.left_s(queue) != patience_s):
            return True
        return any(self._reads_for(other, queue) for other in others)

    def _may_read(self, queue: TaskQueue) -> bool:
        facts = queue.campaign.facts
        if facts.paused or facts.phase in (Phase.SUSPENDED, Phase.CANCELLED):
            return False
        if queue.id in self._of.admission.budgets.soft and not queue.at_work:
            return self._of.yielding.is_timed(queue) or not self._stays_laden(queue)
        return bool(queue.open_tasks) or self._has_later_tasks(queue)

    def _has_later_tasks(self, queue: TaskQueue) -> bool:
        return queue.campaign.reads_tape and self._of.preemption.owes_a_sweep(queue)

    def _reads_for(self, other: TaskQueue, queue: TaskQueue) -> bool:
        of, course = self._of, self._of.admission.course
        is_barred = self._is_at_rest and other.id in of.admission.budgets.held_up
        if is_barred or not of.queues.readers:
            return False
        if not course:  # a new plan has no budgets yet
            return True
        if other.id in of.admission.budgets.accounts and other.open_tasks:
            columns = course.progress.column[queue.id], course.progress.column[other.id]
            shared_bytes = float(of.admission.budgets.shared[columns])
            return shared_bytes >= 1 and not self._bars_for_good(queue, other, shared_bytes)
        files = np.unique(
            other.campaign.tasks.inputs_of(some_open_tasks(other, TaskState.DEFERRED))
        )
        return any(
            number == queue.id and (queue.campaign.state[tasks] == TaskState.OPEN).any()
            for number, _, tasks in of.queues.readers.of(
                files[~of.buffer.servable[files]], WIDE_READERS
            )
        )

    def _bars_for_good(self, queue: TaskQueue, other: TaskQueue, shared_bytes: float) -> bool:
        """Say whether its held tasks would keep out the files that it shares even if all else left
        the buffer. Scouts are read past any bar, and so may a task with several inputs be.
        """
        if other.breaker.tripped or not (queue.single and other.single):
            return False
        left_bytes = self._of.buffer.extent_bytes - self._kept_bytes
        is_full = queue.held_bytes > FULL_FACTOR * left_bytes
        return is_full and shared_bytes > SPILL_FRACTION * left_bytes


def _cures(nearest: Why, cause: Why) -> list[str]:
    """A way round the cause is enough, if the cause has an alarm of its own to tell its cure."""
    has_own = any(not command.startswith("carousel why ") for command in nearest.commands)
    if has_own and cause.limit != "owner":
        return nearest.commands
    return list(dict.fromkeys(nearest.commands + cause.commands))


def _needs_a_person(reason: Why) -> bool:
    return reason.blocked or reason.limit == "owner"


def _are_kin(one: TaskQueue, other: TaskQueue) -> bool:
    return head_of(one.campaign.root) is head_of(other.campaign.root)
