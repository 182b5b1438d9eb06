"""Gives claims back: to campaigns that stand aside, and to deferred tasks in a later sweep."""

from collections.abc import Callable
from functools import cache

from carousel.core.buffer.copies import Buffer
from carousel.core.campaigns.holdups import Holdups
from carousel.core.catalog import records as r
from carousel.core.catalog.records import Phase, TaskState
from carousel.core.context import Context
from carousel.core.recall.campaign_admission import CampaignAdmission
from carousel.core.recall.guarded import Guarded
from carousel.core.recall.visits import Visits
from carousel.core.tasks.attempts import TaskQueue
from carousel.core.tasks.queues import TaskQueues

MOST_AWAY_S = 365 * 86_400


class Preemption:
    def __init__(
        self,
        context: Context,
        parts: tuple[Buffer, TaskQueues, Visits, Guarded],
        admissions: CampaignAdmission,
        holdups: Holdups,
    ) -> None:
        self._context, self._admissions, self._holdups = context, admissions, holdups
        self._buffer, self._queues, self._visits, self._admission = parts
        self._away_s: dict[int, float] = {}  # how long each stayed away last time
        self._back_at: dict[int, float] = {}
        self._sweeping: dict[int, int] = {}  # how many campaigns there were at its last deferral
        self._inherited = len(context.catalog.campaigns)
        self._watched = dict(self._queues.on_tape)  # all that may stand aside or have a later sweep

    @property
    def watches_any(self) -> bool:
        return bool(self._watched)

    def watch(self, queue: TaskQueue) -> None:
        if self._matters(queue):
            self._watched[queue.id] = queue

    def _matters(self, queue: TaskQueue) -> bool:
        facts, spec = queue.campaign.facts, queue.campaign.spec
        special = (
            spec.may_step_aside or facts.phase == Phase.ASIDE or facts.counts[TaskState.DEFERRED]
        )
        return bool(special) and queue.id in self._queues.on_tape

    def deferred(self, queue: TaskQueue, *, by_owner: bool) -> None:
        self.watch(queue)
        self._sweeping[queue.id] = len(self._context.catalog.campaigns)
        if by_owner and queue.campaign.facts.swept:
            self._context.record(r.LaterSweep(self._context.now, queue.id, spent=False))

    def mended(self, queue: TaskQueue) -> None:
        self._back_at.pop(queue.id, None)

    def swept(self, queue: TaskQueue) -> bool:
        """Tasks get one later sweep. Those that fail in it too wait for their owner."""
        is_barred = queue.campaign.facts.swept or queue.campaign.on_trial
        return is_barred and queue.id not in self._admissions.retried

    def owes_a_sweep(self, queue: TaskQueue) -> bool:
        """Say whether it has deferred tasks that will run unasked."""
        return bool(queue.campaign.facts.counts[TaskState.DEFERRED]) and not self.swept(queue)

    def sweep_begun(self, queue: TaskQueue) -> None:
        self._back_at.pop(queue.id, None)
        self._context.record(r.LaterSweep(self._context.now, queue.id, spent=True))

    def leaves(self, queue: TaskQueue) -> None:
        """The campaign is about to yield. If nothing will tell when it is well, it gets its claims
        back after a time that doubles with each absence.
        """
        facts, self._watched[queue.id] = queue.campaign.facts, queue
        whole = facts.yielded and facts.yielded.whole
        if not whole and queue.id in self._back_at:
            return
        self._back_at.pop(queue.id, None)
        if queue.slots and not facts.paused:
            last_s = self._away_s.get(queue.id, 0)
            self._away_s[queue.id] = away_s = min(2 * max(last_s, self.fill_s()), MOST_AWAY_S)
            if last_s or self._holdups.may_store(queue):  # at first, room for outputs tells
                self._back_at[queue.id] = self._context.now + away_s
                self._context.timers.set(self._back_at[queue.id], self._is_due_back, queue)

    def review(self) -> None:
        self._watched = {c: queue for c, queue in self._watched.items() if self._matters(queue)}
        tape_is_wanted = cache(self._holdups.tape_is_wanted)
        for _, queue in sorted(self._watched.items()):
            self._consider(queue, tape_is_wanted)

    def _is_due_back(self, queue: TaskQueue) -> None:
        self._consider(queue, self._holdups.tape_is_wanted)

    def _consider(self, queue: TaskQueue, tape_is_wanted: Callable[[], bool]) -> None:
        facts = queue.campaign.facts
        early = bool(facts.yielded) and self._context.now < self._back_at.get(queue.id, 0)
        due = not (early and tape_is_wanted())
        if facts.phase == Phase.ASIDE:
            able = bool(queue.slots) and not facts.paused and self._holdups.may_store(queue)
            self._admissions.set_returning(queue, due and able)
        elif queue.live and facts.counts[TaskState.DEFERRED] and due:
            self._consider_later_sweep(queue)

    def _consider_later_sweep(self, queue: TaskQueue) -> None:
        """The sweep is over once the campaigns that were in it have read all that they can."""
        campaign = queue.campaign
        if queue.open_tasks or queue.stalled or campaign.facts.swept or campaign.on_trial:
            return
        if campaign.step and campaign.follows(campaign.state == TaskState.DEFERRED).all():
            self.sweep_begun(queue)  # they need none, since they come back with the parent's
            return
        earlier = self._sweeping.get(queue.id, self._inherited)
        if not self._holdups.is_sweeping(earlier):
            self._admissions.sweep_again(queue)

    def fill_s(self) -> float:
        """Return how long the drives take to fill the buffer, but at least a stall's time."""
        timing = self._visits.timing
        rate = timing.drive_bytes_per_s * max(self._admission.drives, 1) if timing else 1
        return max(sum(self._buffer.shares) / rate, self._context.durations.stall_s)
