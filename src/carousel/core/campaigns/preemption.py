"""Campaigns that give way and come back: standing aside, and the later sweep for deferred tasks."""

from carousel.core.buffer.copies import Buffer
from carousel.core.catalog import records as r
from carousel.core.catalog.records import Phase, TaskState
from carousel.core.context import Context
from carousel.core.recall.admission import Admission
from carousel.core.recall.orders import Lack
from carousel.core.recall.replanning import Replanner
from carousel.core.recall.visits import Visits
from carousel.core.tasks.attempts import TaskQueue
from carousel.core.tasks.queues import TaskQueues

# A campaign that is only slow stands aside if it keeps more than this share of the drives idle
# for as long as they would take to fill the buffer. Less is cheaper than reading its files again.
IDLE_FRACTION = 1 / 2


class Preemption:
    def __init__(
        self,
        context: Context,
        parts: tuple[Buffer, TaskQueues, Visits, Admission],
        replanner: Replanner,
    ) -> None:
        self._context, self._replanner = context, replanner
        self._buffer, self._queues, self._visits, self._admission = parts
        self._waste_s: dict[int, float] = {}
        self._away_s: dict[int, float] = {}  # how long each stayed away last time
        self._back_at: dict[int, float] = {}
        self._sweeping: dict[int, int] = {}  # how many campaigns there were at its last deferral
        self._inherited = len(context.catalog.campaigns)
        self._asked: set[int] = set()  # their owners have deferred tasks since the last sweep
        self._reviewed_at = context.now
        self._watched = dict(self._queues.on_tape)  # all that may stand aside or have a later sweep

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
        if by_owner:
            self._asked.add(queue.id)

    def mended(self, queue: TaskQueue) -> None:
        self._back_at.pop(queue.id, None)

    def swept(self, queue: TaskQueue) -> bool:
        """Tasks get one later sweep. Those that fail in it too wait for their owner."""
        return queue.campaign.facts.swept

    def sweep_begun(self, queue: TaskQueue) -> None:
        self._asked.discard(queue.id)
        self._context.record(r.LaterSweep(self._context.now, queue.id, spent=True))

    def review(self) -> None:
        now = self._context.now
        elapsed_s, self._reviewed_at = now - self._reviewed_at, now
        while self._asked:
            self._context.record(r.LaterSweep(now, self._asked.pop(), spent=False))
        self._watched = {c: queue for c, queue in self._watched.items() if self._matters(queue)}
        for _, queue in sorted(self._watched.items()):
            facts = queue.campaign.facts
            if facts.phase == Phase.ASIDE:
                self._consider_return(queue)
            elif queue.live:
                if queue.campaign.spec.may_step_aside:
                    self._consider_stepping_aside(queue, elapsed_s)
                if facts.counts[TaskState.DEFERRED]:
                    self._consider_later_sweep(queue)

    def _healthy(self, but: TaskQueue) -> list[TaskQueue]:
        """The other campaigns that could use more files."""
        blocked = self._admission.budgets.soft
        return [
            queue
            for queue in self._queues.live.values()
            if queue is not but
            and queue.open_tasks
            and not queue.stalled
            and queue.id not in blocked
        ]

    def _consider_stepping_aside(self, queue: TaskQueue, elapsed_s: float) -> None:
        admission = self._admission
        if not admission.drives:
            return
        in_the_way = (
            queue.id in admission.budgets.soft
            and admission.lack is not Lack.NOTHING
            and any(admission.holds_up(queue.id, other.id) for other in self._healthy(queue))
        )
        idle_share = 1 - len(self._visits.open) / admission.drives if in_the_way else 0
        waste_s = max(self._waste_s.get(queue.id, 0) + (idle_share - IDLE_FRACTION) * elapsed_s, 0)
        self._waste_s[queue.id] = waste_s
        in_the_way |= queue.id in admission.requests.barring
        stuck = queue.stalled or (queue.id in admission.budgets.hard and not queue.runs)
        keeps_out = self._replanner.keeps_out(queue)
        if (in_the_way and stuck) or keeps_out or waste_s > IDLE_FRACTION * self._fill_s():
            if queue.slots and not queue.campaign.facts.paused:  # nothing will tell when it is well
                away_s = 2 * max(self._away_s.get(queue.id, 0), self._fill_s())
                self._away_s[queue.id] = away_s
                self._back_at[queue.id] = self._context.now + away_s
                self._context.timers.set(self._back_at[queue.id], self._consider_return, queue)
            self._waste_s[queue.id] = 0
            self._context.set_phase(queue.id, Phase.ASIDE)

    def _consider_return(self, queue: TaskQueue) -> None:
        if queue.campaign.facts.phase != Phase.ASIDE:
            return
        due = self._context.now >= self._back_at.get(queue.id, 0) or not any(
            self._needs_tape(other) or other.campaign.facts.phase == Phase.QUEUED
            for other in self._queues.on_tape.values()
            if other.live or other.campaign.facts.phase == Phase.QUEUED
        )
        able = bool(queue.slots) and not queue.campaign.facts.paused
        self._replanner.entrance.set_returning(queue, due and able)

    def _needs_tape(self, queue: TaskQueue) -> bool:
        if queue.id in self._queues.requests:  # it is soon served, whoever comes back
            return False
        account = self._admission.budgets.accounts.get(queue.id)
        return bool(queue.open_tasks and (account is None or account.unread))

    def _consider_later_sweep(self, queue: TaskQueue) -> None:
        """The sweep is over once the campaigns that were in it have read all that they can."""
        if queue.open_tasks or queue.stalled or self.swept(queue):
            return
        earlier = self._sweeping.get(queue.id, self._inherited)
        sweeping = any(
            other.id < earlier
            and other.open_tasks
            and not (other.stalled or other.stuck)
            and self._admission.can_read_more(other.id)
            for other in self._queues.swept.values()
            if other.id not in self._admission.budgets.hard or other.runs
        )
        if not sweeping:
            self._replanner.entrance.sweep_again(queue)

    def _fill_s(self) -> float:
        timing = self._visits.timing
        rate = timing.drive_bytes_per_s * max(self._admission.drives, 1) if timing else 1
        return sum(self._buffer.shares) / rate
