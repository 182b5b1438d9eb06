"""What the scheduler has seen of each campaign, and the allotments that follow from it."""

import math
from dataclasses import dataclass

from carousel.core.catalog.claims import priority_for_slots
from carousel.core.catalog.records import TaskState
from carousel.core.context import Context
from carousel.core.plan.allotments import Allotment, Load, allotments, slot_weights, step_load
from carousel.core.plan.progress import Progress
from carousel.core.plan.survey import FAVOUR_FRACTION, Survey
from carousel.core.tasks.attempts import TaskQueue
from carousel.core.tasks.queues import TaskQueues
from carousel.protocol.tape import Timing

SLOW_FACTOR = 3  # times its usual run time for each byte: a slower campaign is sick
SLOW_GROWTH = 16  # times the tasks that set its usual pace: after those, a slower pace is usual
CRAMP_FRACTION = 0.7  # of the limits on waiting files: lost if a full buffer always idles drives
LEAST_UPTIME = 1 / 4  # a pool that has mostly been down is still counted on for this much


@dataclass(slots=True)
class _History:
    since: float
    seen_at: float
    slot_s: float = 0  # that it has had to run on
    usual_s_per_byte: float = math.inf
    usual_tasks: int = 0  # that had committed when that was taken


class Outlook:
    def __init__(self, context: Context, queues: TaskQueues) -> None:
        self._context, self._queues = context, queues
        self._histories: dict[int, _History] = {}
        self.loads: dict[int, Load] = {}  # this and the next are by campaign
        self.allotments: dict[int, Allotment] = {}
        self.slow: set[int] = set()
        self.drives, self._mounts_are_free = 1, False
        self.cramp = 0.0  # the part of late times in which a full buffer kept a drive idle
        self._longest_s = self._favours_s = 0.0
        self.tape_s = 0.0  # what the drives need for all that is unread

    def survey(self, progress: Progress, timing: Timing) -> Survey:
        survey = Survey(progress, timing, self._longest_s, self._favours_s)
        self._longest_s = survey.longest_s
        return survey

    @property
    def leeway(self) -> float:
        """The part of their limits that stakes and backlogs get. Room is dear if drives lack it."""
        return 1 - CRAMP_FRACTION * self.cramp

    def note_cramp(self, cramped: bool, weight: float) -> None:
        self.cramp += weight * (cramped - self.cramp)

    def forget_cramp(self) -> None:
        """It fades only as files move, so it would keep the limits low at a site at rest."""
        self.cramp = 0
        self._queues.upset()
        self._context.wake(self._context.now)

    def expect_cuts(self, cut: bool) -> None:
        """While requests cut visits short anyway, a second mount of a cartridge costs nothing."""
        self._mounts_are_free = cut

    def count_favour(self, survey: Survey) -> None:
        self._favours_s += survey.toll_s

    def review(self, progress: Progress, survey: Survey, drives: int, room_bytes: int) -> None:
        left = progress.unread_by_kind + progress.owed_by_kind
        unread = progress.by_campaign(left)
        self.drives, self.loads, drive_s = drives, {}, survey.drive_s(unread).tolist()
        able = self._favours_s < FAVOUR_FRACTION * self._longest_s
        for column, unread_bytes in enumerate(unread.tolist()):
            queue = self._queues.swept.get(progress.campaigns[column])
            if queue and queue.open_tasks:
                favoured = (
                    survey.short[column]
                    if self._mounts_are_free
                    else survey.favoured[column] and able
                )
                tape = drive_s[column], survey.dilution[column], favoured
                self.loads[queue.id] = self._load(queue, unread_bytes, room_bytes, *tape)
        all_s = survey.all_s(float(left.sum()))
        self.tape_s = all_s / drives
        found = allotments(list(self.loads.values()), drives, all_s)
        self.allotments = dict(zip(self.loads, found, strict=True))
        self._share_slots(self._steps())

    def rank_steps(self) -> None:
        """They also run while nothing is read, and so nothing is reviewed."""
        if steps := self._steps():
            self._share_slots(steps)

    def _share_slots(self, steps: dict[int, Load]) -> None:
        loads = {c: load for c, load in self.loads.items() if c in self._queues.live} | steps
        for campaign, weights in slot_weights(loads, self.allotments, self.drives).items():
            self._queues.share_slots(campaign, *weights)

    def _steps(self) -> dict[int, Load]:
        return {
            queue.id: step_load(
                priority_for_slots(queue.campaign),
                queue.pools,
                queue.times.mean_s * queue.open_tasks,
                queue.times.mean_s,
                0 if queue.stalled else queue.slots,
                self._deadline_s(queue),
            )
            for queue in self._queues.running.values()
            if not queue.campaign.reads_tape
        }

    def _deadline_s(self, queue: TaskQueue) -> float:
        deadline = queue.campaign.spec.deadline
        return math.inf if deadline is None else deadline - self._context.now

    def _load(
        self,
        queue: TaskQueue,
        unread_bytes: float,
        room_bytes: int,
        drive_s: float,
        dilution: float,
        favoured: bool,
    ) -> Load:
        now, facts = self._context.now, queue.campaign.facts
        open_bytes = facts.input_bytes - facts.committed_input_bytes
        open_tasks = queue.campaign.tasks.count - facts.counts[TaskState.COMMITTED]
        run_s = queue.times.mean_for(open_bytes / max(open_tasks, 1))
        slots = 0 if queue.stalled else queue.slots
        usual_slots = self._observe(queue, slots)
        if not queue.times.s_per_byte and queue.runs:  # they take at least as long as the oldest
            started = next(iter(queue.runs.values()))[0].started
            run_s = max(run_s, now - started if started > -math.inf else 0)
        left_bytes = max(open_bytes * queue.distinct, 1)
        return Load(
            priority=facts.priority,
            pools=queue.pools,
            drive_s=drive_s,
            sweep_s=drive_s * dilution,
            unread_fraction=min(unread_bytes / left_bytes, 1),
            slot_s=run_s * queue.open_tasks,
            buffer_s=run_s * queue.times.bulk * left_bytes / max(room_bytes, 1),
            run_s=run_s,
            slots=slots,
            usual_slots=min(max(usual_slots, LEAST_UPTIME * slots), slots or math.inf),
            deadline_s=self._deadline_s(queue),
            favoured=favoured,
        )

    def _observe(self, queue: TaskQueue, slots: int) -> float:
        """Note whether it has slowed down, and return the slots that it usually has."""
        now, facts = self._context.now, queue.campaign.facts
        history = self._histories.setdefault(queue.id, _History(now, now))
        history.slot_s += slots * (now - history.seen_at)
        history.seen_at = now
        committed = facts.counts[TaskState.COMMITTED]
        slow = queue.times.s_per_byte > SLOW_FACTOR * history.usual_s_per_byte
        # The first tasks to end are the quick ones, and may come from one odd stretch of tape.
        # So the standard is taken afresh as their number grows.
        due = max(len(queue.runs), (SLOW_GROWTH if slow else 2) * history.usual_tasks)
        if committed >= due and facts.committed_input_bytes:
            history.usual_s_per_byte = facts.committed_seconds / facts.committed_input_bytes
            history.usual_tasks = committed
        if slow:
            self.slow.add(queue.id)
        else:
            self.slow.discard(queue.id)
        return history.slot_s / (now - history.since) if now > history.since else slots
