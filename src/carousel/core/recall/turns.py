"""Whose turn it is at a library's drives: who holds and wants how many, under `Fairness`."""

from collections import Counter
from collections.abc import Callable

from carousel.core.context import Context
from carousel.core.plan.fairness import Fairness, Lane, Standing
from carousel.core.recall.budgets import Budgets
from carousel.core.recall.failing import mount_cost_s
from carousel.core.recall.libraries import Library
from carousel.core.recall.orders import has_long_order
from carousel.core.recall.outlook import Outlook
from carousel.core.recall.requests import Requests, toll_s
from carousel.core.recall.stops import Line
from carousel.core.recall.visits import Visits
from carousel.protocol.tape import Timing

MEMORY_MOUNTS, HORIZON_MOUNTS = 800, 8  # at a real library, about a day and a quarter of an hour
ROUNDS = 4  # of all drives: no more of what a party has asked for is counted
MOST_LATE = 4  # visits: a request that is later than that gains no more on the others
CLEAR_LEAD = 2  # drives: a lane must lead another by more, to end that one's visit early


class Turns:
    def __init__(
        self,
        context: Context,
        parts: tuple[Visits, Requests, Budgets, Outlook],
        library: Library,
        reads_there: Callable[[int], bool],
    ) -> None:
        self._context, self._library, self._reads_there = context, library, reads_there
        self._visits, self._requests, self._budgets, self._outlook = parts
        self._fairness = Fairness(context.now)
        self._hungry: list[Lane] = []  # of the sweep: they could use another drive

    def refresh(self) -> None:
        """Call this before a decision, and after any that has moved a drive."""
        if not (timing := self._library.timing):
            return
        feeding = self._visits.feeding_in[self._library]
        held = Counter(visit.lane for visit in feeding.values() if visit.lane)
        wanted: dict[Lane, float] = {}
        for campaign, account in self._budgets.accounts.items():
            allotment = self._outlook.allotments.get(campaign)
            able = not (account.queue.stalled or campaign in self._budgets.soft)
            if allotment and account.unread and able and self._reads_there(campaign):
                lane = self._requests.lane_of(account.queue)
                wanted[lane] = wanted.get(lane, 0) + allotment.appetite
        self._hungry = [lane for lane, drives in wanted.items() if drives > held[lane]]
        for line in self._requests.stops.lines(self._library):
            if not line.stalled:
                wanted[line.lane] = self._requests.stops.counts.get(line, 0)
        for lane, drives in held.items():
            wanted[lane] = wanted.get(lane, 0) + drives * lane.of_requests
        for visit in self._visits.open_in[self._library].values():
            if visit.lane and has_long_order(visit):
                wanted.setdefault(visit.lane, 0)
        mount_s, shares = mount_cost_s(timing), self._context.catalog.site.groups.shares
        rounds = ROUNDS * len(self._library.drives)
        self._fairness.set_pace(MEMORY_MOUNTS * mount_s, HORIZON_MOUNTS * mount_s, rounds)
        loads = self._requests.stops.loads
        asked = {x: loads.get(Line(x, False), 0) if x.of_requests else rounds for x in wanted}
        self._fairness.update(self._context.now, held, wanted, shares, asked)

    @property
    def sweep_is_hungry(self) -> bool:
        return bool(self._hungry)

    def standing(self, lane: Lane) -> Standing:
        return self._fairness.standing(lane)

    def in_order(self, lines: list[Line], timing: Timing) -> list[Line]:
        """Return these lines in the order in which they are offered a drive."""
        now, visit_s = self._context.now, toll_s(timing)
        due_at = {line: self._requests.stops.due_at(self._library, line) for line in lines}
        late = {
            line.lane: min(max(now - at, 0) / visit_s, MOST_LATE) if visit_s else 0
            for line, at in due_at.items()
            if not line.stalled
        }
        places = self._fairness.places(late)
        return sorted(lines, key=lambda x: (x.stalled, places.get(x.lane, ()), due_at[x]))

    def lead(self, lane: Lane, other: Lane) -> float:
        """Return by how many drives, held for the horizon, `lane` comes before `other`."""
        return self._fairness.lead(lane, other)

    def may_displace(self, lane: Lane, holder: Lane | None) -> bool:
        """Say whether the shares let `lane` end a visit of `holder` early."""
        return not holder or lane[:2] == holder[:2] or self.lead(lane, holder) > CLEAR_LEAD

    def sweeps_lead(self, lane: Lane) -> float:
        """Return the most by which a part of the sweep that wants a drive comes before a lane."""
        return max([self.lead(other, lane) for other in self._hungry], default=0)
