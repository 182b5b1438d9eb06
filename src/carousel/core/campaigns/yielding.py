"""Has a campaign give up claims once it has held others up for as long as it may.

Only a recorded decision allows that: see `Catalog.patience_s`. The time adds up over a spell of
sickness and is kept in the log, so the others wait for it once. `preemption.py` gives claims back.
"""

import math
from collections.abc import Iterator

import numpy as np

from carousel.core.buffer.copies import Buffer
from carousel.core.campaigns.holdups import Holdups
from carousel.core.campaigns.preemption import Preemption
from carousel.core.catalog import records as r
from carousel.core.catalog.records import Phase, TaskState
from carousel.core.context import Context
from carousel.core.plan.demand import Floats, Ints
from carousel.core.recall.failing import mount_cost_s
from carousel.core.recall.guarded import Guarded
from carousel.core.recall.visits import Visits
from carousel.core.tasks.attempts import TaskQueue
from carousel.core.tasks.queues import HELD_STATES, TaskQueues
from carousel.protocol.alarms import Alarm

# A campaign that is only slow stands aside if it keeps more than this share of the drives idle
# for as long as they would take to fill the buffer. Less is cheaper than reading its files again.
IDLE_FRACTION = 1 / 2
PROBATION_FRACTION = 1 / 8  # of its last absence: the longest that others wait for its probe
UNNOTED_FRACTION = 1 / 32  # of the time that a campaign has held others up: a failover may lose it


class Yielding:
    def __init__(
        self,
        context: Context,
        parts: tuple[Buffer, TaskQueues, Visits, Guarded],
        holdups: Holdups,
        preemption: Preemption,
    ) -> None:
        self._context, self._catalog = context, context.catalog
        self._holdups, self._preemption = holdups, preemption
        self._buffer, self._queues, self._visits, self._admission = parts
        self._held_up_s = dict(
            self._catalog.site.groups.held_up_s
        )  # this and the next are by campaign
        self._waste_s: dict[int, float] = {}  # of all drives, past IDLE_FRACTION
        self._holders: dict[int, float] = {}  # at the last look, each with its patience
        self._failures_then: dict[int, int] = {}  # when each last stood aside
        self._idle_share = 0.0  # of the drives, at the last look
        self.is_due = False  # for a review, whatever else happens
        self._looked_at = self._look_at = self._settled_at = context.now
        # Those that have an alarm. It outlasts a short absence, so that hooks hear of it.
        self._told = {
            queue.id: record
            for queue in self._queues.on_tape.values()
            if (record := queue.campaign.facts.yielded)
        }

    def left_s(self, queue: TaskQueue) -> float | None:
        """Return for how much longer the campaign may hold others up, or None for no limit."""
        patience_s = self._catalog.patience_s(queue.campaign)
        return patience_s and max(patience_s - self._held_up_s.get(queue.id, 0), 0)

    def is_timed(self, queue: TaskQueue) -> bool:
        """Return whether the campaign's time is running."""
        return queue.id in self._holders

    def alarms(self) -> Iterator[Alarm]:
        for number, record in self._told.items():
            campaign = self._catalog.campaigns[number]
            if self._is_news(record) and not campaign.spec.may_step_aside:
                name = campaign.name
                standing = campaign.facts.yielded
                words = standing.in_words() if standing else "held other campaigns up, and yielded"
                message = f"{name} {words}"
                yield Alarm("campaign_yielded", name, message, (f"carousel why {name}",))

    def review(self) -> None:
        context, now = self._context, self._context.now
        self.is_due = False
        if not (self._held_up_s or self._holders or self._anyone_may()):
            return
        if now < self._look_at:
            context.timers.set(self._look_at, self._fall_due)
            return
        self._count_time(now - self._looked_at)
        drives = self._admission.drives
        found = self._find() if drives else []
        self._holders = {
            q.id: its for q in found if (its := self._catalog.patience_s(q.campaign)) is not None
        }
        fed = sum([bool(visit.pending) for visit in self._visits.open.values()])
        self._idle_share = max(1 - fed / max(drives, 1), 0)
        crowd = (len(self._queues.running) + self._holdups.crowd) // 100
        self._looked_at, self._look_at = now, now + crowd * context.durations.crowd_look_s
        due = [queue for queue in found if self.left_s(queue) == 0 and now >= self._settled_at]
        yielded = self._defer_held(due) or self._stand_aside(due)
        if yielded:
            self._settled_at = now + self._pause_s()
        self._note(anyway=yielded)
        self._told = {c: record for c, record in self._told.items() if self._is_news(record)}
        if self._holders:
            context.timers.set(now + self._next_look_s(), self._fall_due)

    def _find(self) -> list[TaskQueue]:
        """Only an operator's decision applies to a campaign that merely takes up room."""
        barring, idle = self._holdups.find()
        patience_s, group_of = self._catalog.site.groups.patience_s, self._catalog.group_of
        return [
            queue
            for queue in filter(None, map(self._queues.live.get, sorted(barring | idle)))
            if queue.id in barring or patience_s(group_of(queue.campaign)) is not None
        ]

    def _fall_due(self) -> None:
        self.is_due = True

    def _anyone_may(self) -> bool:
        site = self._catalog.site
        groups = site.groups.by_name.values()
        return (
            site.groups.yield_after_s is not None
            or self._preemption.watches_any
            or any(its.yield_after_s is not None for its in groups)
        )

    def _is_news(self, record: r.Yielded) -> bool:
        since = max(record.at, self._context.started_at)
        recent = self._context.now < since + self._context.durations.yield_alarm_s
        return recent or bool(self._catalog.campaigns[record.campaign].facts.yielded)

    def _pause_s(self) -> float:
        """Return how long it takes for the effect of giving up claims to show."""
        timing = self._visits.timing
        return max(self._context.durations.idle_round_s, mount_cost_s(timing) if timing else 0)

    def _count_time(self, elapsed_s: float) -> None:
        """A campaign earns its patience back, second for second, while it is well."""
        for campaign in sorted(self._held_up_s.keys() | self._holders.keys()):
            queue, holds = self._queues.on_tape.get(campaign), campaign in self._holders
            held_up_s, waste_s = self._held_up_s.pop(campaign, 0), self._waste_s.pop(campaign, 0)
            waste_s += (holds * self._idle_share - IDLE_FRACTION) * elapsed_s
            if not queue:
                continue
            if holds:
                held_up_s = min(held_up_s + elapsed_s, self._holders[campaign])
            elif not (queue.held or queue.campaign.facts.yielded or self._holdups.is_halted(queue)):
                held_up_s -= elapsed_s
            if held_up_s > 0 or waste_s > 0:
                self._held_up_s[campaign] = max(held_up_s, 0)
                self._waste_s[campaign] = max(waste_s, 0)

    def _unnoted_s(self, held_up_s: float) -> float:
        """A leader that is new notes more often, so that time adds up over short terms too."""
        context = self._context
        most_s = UNNOTED_FRACTION * min(held_up_s, context.now - context.started_at)
        return max(most_s, context.durations.holdup_note_s)

    def _note(self, *, anyway: bool) -> None:
        noted = self._catalog.site.groups.held_up_s
        counted = {campaign: its for campaign, its in self._held_up_s.items() if its}
        pairs = ((counted.get(c, 0), noted.get(c, 0)) for c in counted.keys() | noted.keys())
        due = any(abs(now_s - was_s) >= self._unnoted_s(was_s) for now_s, was_s in pairs)
        if due or (anyway and counted != noted):
            self._context.record(r.HeldUp(self._context.now, counted))

    def _next_look_s(self) -> float:
        soonest_s = math.inf
        for campaign, patience_s in self._holders.items():
            held_up_s = self._held_up_s.get(campaign, 0)
            wait_s = min(patience_s - held_up_s, self._unnoted_s(held_up_s))
            soonest_s = min(soonest_s, wait_s if wait_s > 0 else self._pause_s())
        return max(soonest_s, self._context.durations.least_round_s)

    def _defer_held(self, due: list[TaskQueue]) -> bool:
        """Defer the held tasks that pin the larger half. Say whether there were any."""
        for queue in due:
            self._queues.weigh_held(queue)
        due = [queue for queue in due if queue.held_bytes]
        for place in _larger_half(np.array([queue.held_bytes for queue in due])):
            queue, campaign = due[place], due[place].campaign
            held = np.flatnonzero(np.isin(campaign.state, HELD_STATES, kind="table"))
            inputs, offsets = campaign.tasks.inputs_of(held), campaign.tasks.offsets
            pinned = self._catalog.files.size[inputs] * self._buffer.servable[inputs]
            if not queue.single:
                widths = offsets[held + 1] - offsets[held]
                pinned = np.add.reduceat(pinned, np.cumsum(widths) - widths)
            self._record(queue, whole=False)
            tasks, why = np.sort(held[_larger_half(pinned)]), "they held others up"
            self._context.set_tasks(queue.id, tasks, TaskState.DEFERRED, why, r.Cause.YIELDED)
        return bool(due)

    def _stand_aside(self, due: list[TaskQueue]) -> bool:
        """Suspend the campaigns that pin the larger half. Say whether there were any."""
        holdups, most_s = self._holdups, IDLE_FRACTION * self._preemption.fill_s()
        due = [queue for queue in due if not self._awaits_probe(queue)]
        slow = [queue for queue in due if self._waste_s.get(queue.id, 0) > most_s]
        due = list(filter(holdups.is_halted, due)) or slow
        for place in _larger_half(np.array([holdups.charge_bytes(queue) + 1 for queue in due])):
            self._record(due[place], whole=True)
            self._waste_s.pop(due[place].id, None)
            self._failures_then[due[place].id] = due[place].campaign.facts.failures
            self._context.set_phase(due[place].id, Phase.ASIDE)
        return bool(due)

    def _awaits_probe(self, queue: TaskQueue) -> bool:
        """Return whether a failing campaign is back, and has had no chance to show a cure."""
        facts, context = queue.campaign.facts, self._context
        is_untried = self._failures_then.get(queue.id) == facts.failures and len(facts.spans) > 1
        if not (is_untried and queue.failing and queue.slots) or facts.paused:
            return False
        (_, left_at), (back_at, _) = facts.spans[-2:]
        enough_s = self._preemption.fill_s() + queue.patience_s(context.durations)
        away_s = back_at - (left_at or back_at)
        return context.now < back_at + min(PROBATION_FRACTION * away_s, enough_s)

    def _record(self, queue: TaskQueue, *, whole: bool) -> None:
        record = r.Yielded(self._context.now, queue.id, self._holders[queue.id], whole)
        self._context.record(record)
        self._told[queue.id] = record
        self._preemption.leaves(queue)


def _larger_half(sizes: Floats | Ints) -> Ints:
    """Return the places of the fewest sizes that make up half of their sum."""
    order = np.argsort(-sizes, kind="stable")
    return order[: np.searchsorted(np.cumsum(sizes[order]), sizes.sum() / 2) + 1]
