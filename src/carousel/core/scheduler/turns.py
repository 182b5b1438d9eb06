"""Campaigns that give way and come back: standing aside, and the later sweep for deferred tasks."""

from functools import partial

from carousel.core import records as r
from carousel.core.context import Context
from carousel.core.records import Phase, TaskState
from carousel.core.scheduler.admission import Admission, Lack
from carousel.core.scheduler.buffer import Buffer
from carousel.core.scheduler.lanes import Lane, Lanes
from carousel.core.scheduler.planning import Planning
from carousel.core.scheduler.visits import Visits

# A campaign that is only slow stands aside if it keeps more than this share of the drives idle
# for as long as they would take to fill the buffer. Less is cheaper than reading its files again.
IDLE_SHARE = 1 / 2
SETTLING_SHARE = 1 / 20  # of the storage grace: a barrier that takes longer may take until its end
SWEPT = b"swept"


class Turns:
    def __init__(
        self, context: Context, parts: tuple[Buffer, Lanes, Visits, Admission], planning: Planning
    ) -> None:
        self._context, self._planning = context, planning
        self._buffer, self._lanes, self._visits, self._admission = parts
        self._waste_s: dict[int, float] = {}
        self._away_s: dict[int, float] = {}  # how long each stayed away last time
        self._back_at: dict[int, float] = {}
        self._deferred_at: dict[int, float] = {}
        self._asked: set[int] = set()  # their owners have deferred tasks since the last sweep
        self._reviewed_at = context.now

    def deferred(self, lane: Lane, *, by_owner: bool) -> None:
        self._deferred_at[lane.id] = self._context.now
        if by_owner:
            self._asked.add(lane.id)

    def activated(self, lane: Lane) -> None:
        context = self._context
        again_at = context.now + SETTLING_SHARE * context.settings.storage_grace_s
        context.at(again_at, partial(self._consider_holding_back, lane, lane.campaign.facts.floor))

    def mended(self, lane: Lane) -> None:
        self._back_at.pop(lane.id, None)

    def swept(self, lane: Lane) -> bool:
        """Tasks get one later sweep. Those that fail in it too wait for their owner."""
        return self._context.catalog.site.notes.get(_note(lane)) == SWEPT

    def sweep_begun(self, lane: Lane) -> None:
        self._asked.discard(lane.id)
        self._context.record(r.Noted(self._context.now, _note(lane), SWEPT))

    def review(self) -> None:
        now = self._context.now
        elapsed_s, self._reviewed_at = now - self._reviewed_at, now
        while self._asked:
            self._context.record(r.Noted(now, _note(self._lanes.all[self._asked.pop()]), b""))
        for lane in self._lanes.all:
            facts = lane.campaign.facts
            if facts.phase == Phase.ASIDE:
                self._consider_return(lane)
            elif lane.live:
                if lane.campaign.spec.may_step_aside:
                    self._consider_stepping_aside(lane, elapsed_s)
                if facts.counts[TaskState.DEFERRED]:
                    self._consider_later_sweep(lane)

    def _healthy(self, but: Lane) -> list[Lane]:
        """The other campaigns that could use more files."""
        blocked = self._admission.budgets.soft
        return [
            lane
            for lane in self._lanes.live.values()
            if lane is not but and lane.open_tasks and not lane.stalled and lane.id not in blocked
        ]

    def _consider_holding_back(self, lane: Lane, floor: int) -> None:
        """A campaign that is not settled cannot run, and would stop those that share its files. It
        has been promised nothing yet, so it goes back to the queue while it waits.
        """
        context, facts = self._context, lane.campaign.facts
        if facts.settled or facts.floor != floor:
            return
        if lane.id not in self._admission.budgets.soft:
            self.activated(lane)
            return
        self._planning.held_back.add(lane.id)
        context.set_phase(lane.id, Phase.QUEUED)
        late = [node.facts.id for node in context.nodes if node.waits]
        context.barrier(partial(self._let_go, lane), f"the campaign {lane.campaign.name}", late)

    def _let_go(self, lane: Lane) -> None:
        self._planning.held_back.discard(lane.id)
        self._planning.replan()

    def _consider_stepping_aside(self, lane: Lane, elapsed_s: float) -> None:
        admission, itinerary = self._admission, self._admission.itinerary
        if itinerary is None or not admission.drives:
            return
        in_the_way = (
            lane.id in admission.budgets.soft
            and admission.lack is not Lack.NOTHING
            and itinerary.shared_steps(
                itinerary.bits([lane.id]), itinerary.bits(o.id for o in self._healthy(lane))
            )
        )
        idle_share = 1 - len(self._visits.open) / admission.drives if in_the_way else 0
        waste_s = max(self._waste_s.get(lane.id, 0) + (idle_share - IDLE_SHARE) * elapsed_s, 0)
        self._waste_s[lane.id] = waste_s
        stuck = lane.stalled or (lane.id in admission.budgets.hard and not lane.runs)
        queued = any(o.campaign.facts.phase == Phase.QUEUED and o.slots for o in self._lanes.all)
        queued &= lane.stalled and bool(lane.open_tasks) and not self._planning.busy
        if (in_the_way and stuck) or queued or waste_s > IDLE_SHARE * self._fill_s():
            if lane.slots and not lane.campaign.facts.paused:  # nothing will tell when it is well
                away_s = self._away_s[lane.id] = 2 * self._away_s.get(lane.id, self._fill_s())
                self._back_at[lane.id] = self._context.now + away_s
                self._context.at(self._back_at[lane.id], self.review)
            self._waste_s[lane.id] = 0
            self._context.set_phase(lane.id, Phase.ASIDE)

    def _consider_return(self, lane: Lane) -> None:
        due = self._context.now >= self._back_at.get(lane.id, 0) or not any(
            other.open_tasks or other.campaign.facts.phase == Phase.QUEUED
            for other in self._lanes.all
            if other.live or other.campaign.facts.phase == Phase.QUEUED
        )
        if not (due and lane.slots and not lane.campaign.facts.paused):
            self._planning.returning.discard(lane.id)
        elif lane.id not in self._planning.returning:
            self._planning.returning.add(lane.id)
            self._planning.replan()

    def _consider_later_sweep(self, lane: Lane) -> None:
        """The sweep is over once the campaigns that were in it have run all that they can."""
        if lane.open_tasks or lane.stalled or self.swept(lane):
            return
        deferred_at = self._deferred_at.get(lane.id, self._context.started_at)
        sweeping = any(
            other.open_tasks
            and not other.stalled
            and other.campaign.facts.declared.at <= deferred_at
            for other in self._lanes.live.values()
            if other.id not in self._admission.budgets.hard or other.runs
        )
        if not sweeping and lane.id not in self._planning.second_sweep:
            self._planning.second_sweep.add(lane.id)
            self._planning.replan()

    def _fill_s(self) -> float:
        timing = self._visits.timing
        rate = timing.drive_bytes_per_s * max(self._admission.drives, 1) if timing else 1
        return sum(self._buffer.shares) / rate


def _note(lane: Lane) -> str:
    return f"later sweep of campaign {lane.id}"
