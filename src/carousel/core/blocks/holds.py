"""Decides that a campaign is `held` although it has open tasks, and ends that hold.

Held tasks keep their inputs on disk. Once they keep all of a campaign's room, it gets no reads.
Whether it would ever creep on depends on what others free, and cannot be foreseen. So the leader
records a hold, after which the campaign starts no task. `wait` may then end, and is right.

The hold ends when the campaign's tasks or phase change, or with `resume`. It also ends if the
buffer grows, or if another campaign begins to read the same files, which it must not hold up.
"""

import math

import numpy as np
from numpy.typing import NDArray

from carousel.core.blocks import kinds
from carousel.core.blocks.libraries import some_open_tasks
from carousel.core.blocks.look import Look, Observed
from carousel.core.blocks.waits import Waits
from carousel.core.catalog import records as r
from carousel.core.catalog.ties import read_together
from carousel.core.context import Context
from carousel.core.tasks.attempts import TaskQueue
from carousel.core.tasks.readers import WIDE_READERS

_UP_TO_OWNERS = ("owner", "held", "cartridge", "breaker", "outputs")  # limits; workers come unasked
HOLDS_PER_LOOK, TROUBLED_PER_LOOK = 20, 200  # in a crowd, looks are spaced by these counts
SETTLING_FACTOR = 4  # times the patience with tape: by then, nothing changes by time alone


class Holds:
    def __init__(self, context: Context, of: Observed) -> None:
        self._context, self._of = context, of
        self._held = {it: None for it in of.queues.on_tape.values() if it.campaign.facts.on_hold}
        # Since when each campaign has been stopped by its held tasks, and its open tasks then.
        self._stopped: dict[TaskQueue, tuple[float, int]] = {}
        self._next_at = self._dirty_at = -math.inf

    def review(self) -> None:
        """Call this at each round, and after each decision."""
        self._dirty_at = self._context.now
        self._look()

    def _look(self) -> None:
        context, now = self._context, self._context.now
        if now < self._next_at:
            context.timers.set(self._next_at, self._look)
            return
        before, self._stopped = self._stopped, {}
        for queue in filter(self._is_stopped, self._of.queues.troubled.values()):
            since, tasks = before.get(queue, (now, queue.open_tasks))
            self._stopped[queue] = since if tasks == queue.open_tasks else now, queue.open_tasks
        looks = (len(self._stopped) + len(self._held)) / HOLDS_PER_LOOK
        looks = math.ceil(looks) + len(self._of.queues.troubled) // TROUBLED_PER_LOOK
        self._next_at = now + looks * context.durations.hold_look_s
        if not (self._stopped or self._held):
            return
        for queue in list(self._held):  # a laden campaign comes before those behind it
            self._review_hold(queue)
        patience_s = self._of.figures.stalls.tape_patience_s()
        dues = {queue: since + patience_s for queue, (since, _) in self._stopped.items()}
        for queue in [it for it, due_at in dues.items() if due_at <= now]:
            self._consider(Look(context, self._of), queue)
        later = [due_at for due_at in dues.values() if due_at > now]
        # A sharer counts as stopped only after a time, and no round may be left to notice that.
        if dues and now < self._dirty_at + SETTLING_FACTOR * patience_s:
            later.append(now + patience_s)
        if later:
            context.timers.set(min(later), self._look)

    def _is_stopped(self, queue: TaskQueue) -> bool:
        facts, recall = queue.campaign.facts, self._of.recall
        if not (queue.held and queue.open_tasks and queue.live) or queue.at_work or facts.on_hold:
            return False
        is_full = queue.campaign.reads_tape and recall.is_backed_up(queue)
        return is_full and not recall.is_reading_for(queue)

    def _consider(self, look: Look, queue: TaskQueue) -> None:
        waits, of = Waits(look), self._of
        block = waits.block(queue)
        if block.kind.limit not in ("held", "cartridge"):
            return
        if not (block.needs_person and waits.is_whole) or self._may_yield(queue):
            return
        workerless = (it for it in of.queues.running.values() if not it.slots)
        if sum([it.pinned_bytes for it in workerless if it is not queue]) > queue.held_bytes:
            return  # it lacks room chiefly for their sake
        sharers = self._sharers(queue)
        if any(_may_go_on(waits, it) for it in sharers):
            return
        beside, room_bytes = [it.id for it in sharers], of.buffer.room_bytes
        self._record(queue, r.CampaignHeld(look.now, queue.id, beside, room_bytes))
        for it in sharers:  # a parent stands still for its step, and so must have the same hold
            is_tied = read_together(look.catalog, it.campaign, queue.campaign)
            if is_tied and waits.block(it).kind is kinds.SHARER_STANDS:
                self._record(it, r.CampaignHeld(look.now, it.id, behind=queue.id))

    def _may_yield(self, queue: TaskQueue) -> bool:
        """Return whether it has begun to use up the time for which it may hold others up."""
        yielding, patience_s = self._of.yielding, self._context.catalog.patience_s(queue.campaign)
        if yielding.is_timed(queue):
            return True
        others = (it for it in self._of.queues.on_tape.values() if it is not queue)
        return yielding.left_s(queue) != patience_s and any(map(self._has_reads_ahead, others))

    def _sharers(self, queue: TaskQueue) -> list[TaskQueue]:
        """Return the campaigns that are yet to read some of the inputs of its open tasks."""
        queues = self._of.queues
        files = np.unique(queue.campaign.tasks.inputs_of(some_open_tasks(queue)))
        found = (
            queues.on_tape.get(number)
            for number, _, tasks in (
                queues.readers.of(files, WIDE_READERS) if queues.readers else ()
            )
            if number != queue.id and self._will_run(queues.all[number], tasks)
        )
        return [it for it in found if it and self._has_reads_ahead(it)]

    def _will_run(self, queue: TaskQueue, tasks: NDArray[np.int32]) -> bool:
        states = queue.campaign.state[tasks]
        is_owed = self._of.preemption.owes_a_sweep(queue) and r.TaskState.DEFERRED in states
        return is_owed or r.TaskState.OPEN in states

    def _has_reads_ahead(self, queue: TaskQueue) -> bool:
        facts = queue.campaign.facts
        if facts.paused or facts.on_hold or facts.phase >= r.Phase.SUSPENDED:
            return False
        return bool(queue.open_tasks) or self._of.preemption.owes_a_sweep(queue)

    def _review_hold(self, queue: TaskQueue) -> None:
        if not (hold := queue.campaign.facts.on_hold):
            del self._held[queue]
            return
        if hold.behind is not None:
            stands = self._context.catalog.campaigns[hold.behind].facts.on_hold is not None
        else:
            stands = bool(queue.held and queue.open_tasks)
            stands &= self._of.buffer.room_bytes <= hold.room_bytes
            stands = stands and all(it.id in hold.beside for it in self._sharers(queue))
        if not stands:
            del self._held[queue]
            self._context.record(r.CampaignReleased(self._context.now, queue.id))

    def _record(self, queue: TaskQueue, record: r.CampaignHeld) -> None:
        self._held[queue] = None
        self._context.record(record)


def _may_go_on(waits: Waits, queue: TaskQueue) -> bool:
    wait = waits.of(queue)
    causes = wait.causes.values() or [wait.block]
    return not (wait.stalled and all(it.kind.limit in _UP_TO_OWNERS for it in causes))
