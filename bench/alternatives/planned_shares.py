"""The scheduler that lost to steering by debts: the fixed plan, with shares and windows on top.

It keeps the planner's order of reads and its certificate. Express campaigns may jump ahead in it,
within the certificate's slack, by the same pure rules as today's scheduler. journal/steering.md has
its figures. It replaces private parts of the scheduler, so it runs in a checkout of 25bf687, into
whose bench/alternatives this file and e457525's src/carousel/core/plan/allotments.py are copied:

bench/compare.py 0-99 --policy bench.alternatives.planned_shares:scheduler --python OLD_PYTHON
"""

import numpy as np
from carousel.core.scheduler.admission import Admission, Lack
from carousel.core.scheduler.budgets import Budgets
from carousel.core.scheduler.demand import meets

from carousel.core.scheduler import Scheduler, dispatch, joins

from . import shares as rules

_unpatched = joins.Joins.__init__


def _hot_among_the_hot(self, demand):
    """Much-read files that are all alike say what belongs together, so they are not hot."""
    _unpatched(self, demand)
    if self.hot.any():
        readers = np.bincount(self.inputs, minlength=len(self.files))[self.hot]
        if self.size[self.hot].sum() > sum(demand.shares) / 4:
            before, joins.HOT_FACTOR = joins.HOT_FACTOR, joins.HOT_FACTOR * np.median(readers)
            _unpatched(self, demand)
            joins.HOT_FACTOR = before


def _running_bytes(lane):
    return len(lane.runs) * lane.distinct * lane.campaign.facts.input_bytes / len(lane.queued)


class _Windows(Budgets):
    """Running tasks count too, against a window that shrinks with what stalled campaigns hold."""

    def update(self, room_bytes):
        before, churned = (self.soft, self.hard, self.stalled), self._lanes.churn_bytes
        super().update(room_bytes)
        if churned and not self._lanes.churn_bytes:
            live = list(self._lanes.live.values())
            charge = {lane.id: lane.pinned_bytes + _running_bytes(lane) for lane in live}
            sick_bytes = sum(charge[lane.id] for lane in live if lane.stalled)
            for lane in live:
                others = sick_bytes - charge[lane.id] * lane.stalled
                rest = max(room_bytes - others, 0)
                proof = lane.campaign.facts.committed_input_bytes * lane.distinct + rest / 4 + 1
                if charge[lane.id] > rest * proof / (proof + 4 * others):
                    self.soft, self.hard = self.soft | {lane.id}, self.hard | {lane.id}
        return (self.soft, self.hard, self.stalled) != before


class _Shared(Admission):
    def __init__(self, *parts):
        super().__init__(*parts)
        self.budgets, self._owner = _Windows(self._lanes), {}

    def _shares(self, itinerary):
        rate, loads = self._visits.timing.drive_bytes_per_s, {}
        for lane in self._lanes.live.values():
            if lane.open_tasks and itinerary.bits([lane.id]):
                facts, run_s = lane.campaign.facts, lane.times.typical_s or 0
                left = (facts.input_bytes - facts.committed_input_bytes) * lane.distinct
                slots, deadline = lane.slots * (not lane.stalled), lane.campaign.spec.deadline
                loads[lane.id] = rules.Load(
                    *(facts.priority, lane.pools, left / rate, left / rate, 1),
                    *(run_s * lane.open_tasks, run_s * left / max(self._buffer.room_bytes, 1)),
                    *(run_s, slots, slots, (deadline or np.inf) - self._context.now),
                    favoured=32 * left < itinerary.left_bytes().sum(),
                )
        found = rules.shares(list(loads.values()), self.drives, itinerary.left_bytes().sum() / rate)
        return dict(zip(loads, found, strict=True))

    def _open_visit(self, itinerary):
        if not self._stuck_for_room and not itinerary.owed:
            shares, visits = self._shares(itinerary), self._visits
            for campaign, share in shares.items():
                self._lanes.all[campaign].weight = share.slot_weight
            inflow = {c: sum(self._owner.get(v) == c for v in visits.feeding) for c in shares}
            busy = {visit.cartridge for visit in visits.open.values()} | self.closed
            for campaign in sorted(shares, key=lambda c: shares[c].served(inflow[c] + 1)):
                share, lane = shares[campaign], self._lanes.all[campaign]
                fullness = 24 * lane.backlog_bytes / self._buffer.room_bytes
                supply = rules.Supply(inflow[campaign], fullness, campaign in self.budgets.soft, 0)
                if rules.is_hungry(share, supply):
                    own = itinerary.bits([campaign])
                    blocked = self._barring(itinerary, own)
                    alone = not itinerary.shared_steps(own, itinerary.bits(shares) - own)
                    if not (share.express or alone or blocked != itinerary.bits(self.budgets.soft)):
                        break
                    before = set(visits.open)
                    if self._search(itinerary, blocked, own, busy) is Lack.NOTHING:
                        self._owner |= dict.fromkeys(visits.open.keys() - before, campaign)
                        return Lack.NOTHING
        return super()._open_visit(itinerary)

    def _barring(self, itinerary, own):
        """The campaigns over budget that share more with this one than the free room takes."""
        plan, bits = itinerary.plan, 0
        for other in self.budgets.soft:
            theirs = itinerary.bits([other])
            if not itinerary.shared_steps(own, theirs):
                bits |= theirs
                continue
            both = meets(plan.gates, itinerary.row(own)) & meets(plan.gates, itinerary.row(theirs))
            shared_bytes = plan.demand.size[plan.files[both & itinerary.todo]].sum()
            bits |= theirs * bool(shared_bytes > self._buffer.free_bytes * 3 / 4 or theirs == own)
        return bits

    def _urgent(self, itinerary):
        return iter(())

    def _trim_visits(self, itinerary):
        """A visit that was begun for one campaign keeps the shared files that were found to fit."""
        kept = {v: visit.step for v, visit in self._visits.open.items() if v in self._owner}
        for number in kept:
            if self._owner[number] not in self.budgets.hard:
                self._visits.open[number].step = -1
        super()._trim_visits(itinerary)
        for number, step in kept.items():
            self._visits.open[number].step = step


def scheduler(context):
    joins.Joins.__init__ = _hot_among_the_hot
    dispatch._urgency = lambda lane: (len(lane.runs) + 1) / getattr(lane, "weight", 1)
    return Scheduler(context, admitter=_Shared)
