"""Whether a campaign advances, judged by what has happened and not by what ought to.

A campaign advances if it has lately committed, or has an attempt that is not overdue, or waits its
turn at something that itself moves. Otherwise it has stalled, whether or not `why` knows the cause.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass
from itertools import islice

from carousel.core.catalog import records as r
from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.records import TaskState
from carousel.core.context import Context
from carousel.core.parts import Parts
from carousel.core.recall.libraries import Library
from carousel.core.tasks.attempts import NOT_STARTED, PATIENCE, Run, TaskQueue

MAX_RUNS_EXAMINED = 256  # of a campaign, the oldest first
CAMPAIGNS_PER_LOOK_S = 1_000  # a look at those with something staged stands a second for so many


@dataclass(slots=True)
class Pulse:
    """When a count was last seen to change."""

    count: int
    at: float

    def feel(self, count: int, now: float) -> None:
        if count != self.count:
            self.count, self.at = count, now


def committed(queue: TaskQueue) -> int:
    return _committed(queue.campaign)


def _committed(campaign: Campaign) -> int:
    return sum(campaign.facts.counts[TaskState.COMMITTED :])


def has_work(queue: TaskQueue) -> bool:
    return bool(queue.campaign.unfinished or queue.campaign.waiting_tasks)


def only_waits_to_store(queue: TaskQueue) -> bool:
    """Say whether all its attempts that have started wait for room for their outputs."""
    runs = (run for runs in queue.runs.values() for run in runs if run.started != NOT_STARTED)
    return bool(queue.short_of_room) and all(run in queue.short_of_room for run in runs)


class Stalls:
    def __init__(self, context: Context, scheduler: Parts) -> None:
        self._context, self._of = context, scheduler
        unfinished = context.catalog.unfinished
        self._commits = {n: Pulse(_committed(c), context.now) for n, c in unfinished.items()}
        self._reads, self._observed_until = Pulse(0, context.now), context.now
        self._drives_are_stopped = context.catalog.site.drive_limit == 0
        self._listed = {  # by open campaign: how many tasks it has, and with those that wait
            n: (c.tasks.count, c.listed) for n, c in unfinished.items() if c.facts.declared.patterns
        }
        # These three are worked out once after each look.
        self._pools_at_work: set[str] | None = None
        self._longest_run_s: float | None = None
        self._tape_patience_s: float | None = None
        self.on_look: Callable[[], None] = lambda: None

    def note(self, record: r.Record) -> None:
        """Begin a campaign's time anew if a decision gives it something new to wait for. Further
        tasks do not, while earlier ones still wait.
        """
        campaigns = self._context.catalog.campaigns
        match record:
            case r.Declared():
                campaign, is_new = campaigns[-1], True
            case r.PhaseChanged() | r.Paused() | r.TasksChanged() | r.TasksRepeated():
                campaign, is_new = campaigns[record.campaign], True
            case r.Amended() | r.Reconfigured() | r.RevisionWithdrawn():
                campaign = campaigns[record.campaign]
                is_new = bool((queue := self._of.queues.all[campaign.id]).slots and queue.at_work)
            case r.TasksListed() | r.TasksAdded():
                campaign = campaigns[record.campaign]
                tasks, listed = self._listed.get(campaign.id, (0, 0))
                is_new = campaign.facts.counts[TaskState.OPEN] <= campaign.tasks.count - tasks
                is_new &= tasks == listed or isinstance(record, r.TasksAdded)
            case r.Limited():
                if self._drives_are_stopped:  # tape's silence until now was the operator's wish
                    self._reads.at = self._context.now
                self._drives_are_stopped = record.drives == 0
                return
            case _:
                return
        if campaign.ended:
            self._listed.pop(campaign.id, None)
            self._commits.pop(campaign.id, None)
            return
        if campaign.facts.declared.patterns:
            self._listed[campaign.id] = campaign.tasks.count, campaign.listed
        if is_new:
            self._commits[campaign.id] = Pulse(_committed(campaign), self._context.now)

    def observe(self) -> None:
        """Call at each round, and before any question. A crowd is looked at only now and then."""
        now, of = self._context.now, self._of
        self._reads.feel(of.visits.read_files, now)
        if now < self._observed_until:
            return
        self._observed_until = now + len(of.queues.running) // CAMPAIGNS_PER_LOOK_S
        self._pools_at_work = self._longest_run_s = self._tape_patience_s = None
        for queue in of.queues.running.values():
            self.pulse(queue)
        if len(self._commits) > 2 * len(of.queues.all) + CAMPAIGNS_PER_LOOK_S:
            self._commits = {n: it for n, it in self._commits.items() if n in of.queues.all}
        self.on_look()
        if not of.visits.reading and any(
            q.runs and q.campaign.reads_tape and self.working(q) for q in of.queues.running.values()
        ):
            self._reads.at = now  # the drives wait for tasks, so their silence means nothing

    def is_crowded_out(self, queue: TaskQueue) -> bool:
        """Whether it still stands after the others' tasks have freed room many times."""
        if not self.has_waited_long(queue):
            return False
        if self._longest_run_s is None:
            at_work = (
                it for it in self._of.queues.running.values() if it.runs and self.working(it)
            )
            self._longest_run_s = max(map(self.run_patience_s, at_work), default=0)
        patience_s = PATIENCE * (self.tape_patience_s() + self._longest_run_s)
        return not self._longest_run_s or self.still_s(queue) > patience_s

    def pulse(self, queue: TaskQueue) -> Pulse:
        """Note the campaign's latest commit. Call this also when it ceases to be looked at."""
        done, now = committed(queue), self._context.now
        if not (pulse := self._commits.get(queue.id)):
            pulse = self._commits[queue.id] = Pulse(done, now if done else -math.inf)
        pulse.feel(done, now)
        return pulse

    def still_s(self, queue: TaskQueue) -> float:
        """Since it last committed or was steered, as far as this leader knows."""
        return self._context.now - max(self.pulse(queue).at, self._context.started_at)

    def has_waited_long(self, queue: TaskQueue) -> bool:
        """Whether it has stood still for longer than mounts and reads explain."""
        return self.still_s(queue) > self.tape_patience_s()

    def pools_at_work(self) -> set[str]:
        """Return the pools of the campaigns that are working."""
        if self._pools_at_work is None:
            working = filter(self.working, self._of.queues.running.values())
            self._pools_at_work = {pool for queue in working for pool in queue.pools}
        return self._pools_at_work

    def tape_silent_s(self) -> float | None:
        """How long no file has arrived, if that is longer than mounts and reads explain."""
        silent_s = self._context.now - self._reads.at
        return silent_s if silent_s > self.tape_patience_s() else None

    def hung(self, queue: TaskQueue) -> list[Run]:
        """The first attempts of tasks whose every attempt has run far too long, oldest first.
        One with more input than usual is given more time in proportion.
        """
        if not queue.runs:
            return []
        now, patience_s = self._context.now, self.run_patience_s(queue)
        sizes = queue.times.sample_bytes
        usual_bytes = max(
            sum(sizes) / len(sizes) if sizes else queue.task_bytes / queue.distinct, 1
        )
        found = [
            runs[0]
            for runs in islice(queue.runs.values(), MAX_RUNS_EXAMINED)
            if (started := max(run.started for run in runs)) != NOT_STARTED
            and now - started > patience_s * max(runs[0].input_bytes / usual_bytes, 1)
            and all(run.in_slot for run in runs)
        ]
        return sorted(found, key=lambda run: run.started)

    def run_patience_s(self, queue: TaskQueue) -> float:
        return queue.patience_s(self._context.durations)

    def working(self, queue: TaskQueue) -> bool:
        """Probes of a campaign whose every task fails are no work."""
        if self.still_s(queue) <= self._context.durations.stall_s:
            return True
        if queue.failing or not queue.runs:
            return False
        if only_waits_to_store(queue):
            since = max(run.short_of_room_since for run in queue.short_of_room)
            if self._context.now - since > self._context.durations.stall_s:
                return False
        # Attempts that begin again and again, and never commit, are each young.
        hung = {run.task for run in self.hung(queue)}
        if len(hung) == min(len(queue.runs), MAX_RUNS_EXAMINED):
            return False
        return self.still_s(queue) <= self.run_patience_s(queue) or any(
            queue.tries.get(task, 0) < PATIENCE and task not in hung for task in queue.runs
        )

    def tape_patience_s(self) -> float:
        """Return how long mounts and reads may take to bring a file."""
        if self._tape_patience_s is None:
            self._tape_patience_s = max(map(self._patience_with_s, self._of.libraries))
        return self._tape_patience_s

    def _patience_with_s(self, library: Library) -> float:
        least_s, visits = self._context.durations.stall_s, self._of.visits.open_in[library]
        if (timing := library.timing) is None:
            return least_s
        files = self._context.catalog.files
        firsts = [next(iter(v.pending.values())).size for v in visits.values() if v.pending]
        cartridge_bytes = files.total_bytes / max(len(files.cartridge_names), 1)
        seek_s = timing.locate_s + cartridge_bytes / timing.locate_bytes_per_s
        read_s = max(firsts, default=0) / timing.drive_bytes_per_s
        if rule := timing.mount_rule:
            least_s += rule.age_s + 2 * rule.others_s
        return least_s + PATIENCE * (timing.unmount_s + timing.mount_s + seek_s + read_s)
