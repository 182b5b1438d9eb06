"""What has been seen of run times, slots and the library, in the form that a replay takes."""

import math
from collections import deque
from dataclasses import replace
from itertools import islice

import numpy as np

from carousel.core.catalog.claims import priority_for_slots
from carousel.core.catalog.records import TaskState
from carousel.core.context import Context
from carousel.core.forecast import lengths
from carousel.core.forecast.crew import Crew, Places
from carousel.core.forecast.scene import Fleet, OpenVisit, Work
from carousel.core.parts import Parts
from carousel.core.plan.demand import Floats
from carousel.core.plan.progress import OWED, UNREAD
from carousel.core.tasks.attempts import NOT_STARTED, TaskQueue
from carousel.core.tasks.runtimes import SAMPLES

# Run times are taken over this much of a campaign, or this many tasks if that is more. So a change
# is soon followed, and chance does not move the forecast.
MEMORY_FRACTION, MEMORY_TASKS = 1 / 10, 2_000
MARKS = 8  # in that stretch
MAX_EXAMINED = 512  # of a campaign's running tasks, and of its others
PRIOR_ATTEMPTS = 10  # that are taken to have succeeded, so that one early failure means little
MOST_FAILING = 1 / 4  # more are a bad spell, which says nothing of the last tasks
TAPE_MEMORY_VISITS = 200
# A library that seems to keep its timing to within this factor is taken to keep it. From twice as
# far off, what is seen counts in full.
TAPE_NOISE = 1.1


class Measures:
    def __init__(self, context: Context, parts: Parts) -> None:
        self._context, self._of = context, parts
        self._marks: dict[int, deque[tuple[float, int]]] = {}  # slot seconds and bytes, by campaign
        # When; drives at work; bytes read in each library; mounts.
        self._tape_seen = (context.now, 0, dict.fromkeys(parts.libraries, 0), 0)
        self._held_s = self._due_s = self._mounts = 0.0
        self._crew: tuple[float, Crew] | None = None  # and when it was counted

    def observe(self) -> None:
        """Call at each round."""
        for queue in self._of.queues.running.values():
            times, facts = queue.times, queue.campaign.facts
            marks = self._marks.setdefault(queue.id, deque([(0.0, 0)], MARKS + 1))
            fraction = max(MEMORY_FRACTION, MEMORY_TASKS / max(queue.campaign.tasks.count, 1))
            if times.done_bytes - marks[-1][1] > fraction * facts.input_bytes / MARKS:
                marks.append((times.slot_s, times.done_bytes))
        if len(self._marks) > 2 * len(unfinished := self._of.queues.all):
            self._marks = {n: marks for n, marks in self._marks.items() if n in unfinished}
        self._observe_tape()

    def fleet(self) -> Fleet | None:
        """A library that is down counts as coming back now, and a limit as shared evenly."""
        of = self._of
        if not (of.libraries.several and of.timing):
            return None
        allowed = of.drives / sum([it.usable_drives for it in of.libraries]) if of.drives else 1
        drives = [
            max(round(allowed * (it.usable_drives or len(it.drives))), 1) for it in of.libraries
        ]
        return Fleet(of.libraries.numbers, [it.timing or of.timing for it in of.libraries], drives)

    @property
    def tape_factor(self) -> float:
        """Drives' time with reads on order, over what the library's timing explains."""
        if self._mounts < 2 * max(self._of.drives, 1) or not (self._due_s and self._held_s):
            return 1.0
        factor = self._held_s / self._due_s
        trust = min(max(abs(math.log(factor)) / math.log(TAPE_NOISE) - 1, 0), 1)
        return math.pow(factor, trust)

    def work(self, queue: TaskQueue) -> Work:
        campaign, facts, now = queue.campaign, queue.campaign.facts, self._context.now
        running, age_s = self._running(queue)
        each, unstarted = len(queue.runs) / max(len(running), 1), queue.open_tasks - len(queue.runs)
        waiting = self._waiting(queue, each * running.sum())
        model = self._lengths(queue, (running, age_s), each)
        done = sum(facts.counts[TaskState.COMMITTED :])
        attempts = facts.failures + done + PRIOR_ATTEMPTS
        model = replace(model, failing=min(facts.failures / attempts, MOST_FAILING))
        ready = min(queue.ready_tasks() + len(queue.resting), max(unstarted, 0))
        unstarted += self._unformed(queue)
        load, deadline = self._of.admission.outlook.loads.get(queue.id), campaign.spec.deadline
        slots = (load and load.usual_slots) or queue.slots or math.inf
        places, account = (
            self.places(queue, slots),
            self._of.admission.budgets.accounts.get(queue.id),
        )
        return Work(
            priority=priority_for_slots(campaign),
            pools=queue.pools,
            slots=places.tasks,
            lengths=model,
            size=waiting,
            task_bytes=queue.task_bytes * campaign.reads_tape,
            unready=max(unstarted - ready, 0),
            ready=ready,
            running=lengths.Tasks(running, age_s, each),
            width=places.width,
            deadline_s=math.inf if deadline is None else deadline - now,
            parent=campaign.step.parent.id if campaign.step and not campaign.reads_tape else None,
            reserve_bytes=account.reserve if account else 0,
            is_untimed=campaign.reads_tape and done < len(queue.runs) < unstarted,
        )

    def visits(self) -> list[OpenVisit]:
        found, progress = [], self._of.admission.progress
        for visit in sorted(self._of.visits.open.values(), key=lambda visit: not visit.mounted):
            if progress and (route := self._of.admission.route_of(visit)):
                files = np.array([copy.file for copy in visit.pending.values()], np.int64)
                ahead = route.shelf[route.cursor :] if visit.more else route.shelf[:0]
                state, kind = (
                    progress.state[ahead],
                    progress.plan.lot_kind[progress.plan.lot[ahead]],
                )
                ahead = ahead[(state == OWED) | ((state == UNREAD) & route.takes[kind])]
                place = visit.cartridge, route.campaign
                head = None
                if visit.more and visit.last_file >= 0 and not (route.narrow or route.for_debts):
                    head = self._of.media.position(visit.last_file, visit.cartridge)
                found.append(OpenVisit(*place, files, ahead, visit.mounted, head))
        return found

    def _unformed(self, queue: TaskQueue) -> int:
        """The tasks that a step has yet to form, if it goes on as it has."""
        if not ((step := queue.campaign.step) and queue.campaign.facts.growing):
            return 0
        parent = self._of.queues.all[step.parent.id]
        done = parent.campaign.facts.counts[TaskState.COMMITTED]
        return round(step.keys * (parent.open_tasks + self._unformed(parent)) / max(done, 1))

    def _running(self, queue: TaskQueue) -> tuple[Floats, Floats]:
        """The sizes and ages of some of its running tasks, evenly spread."""
        some = islice(queue.runs.values(), 0, None, len(queue.runs) // MAX_EXAMINED + 1)
        rows = [(runs[-1].input_bytes + 1, runs[-1].started) for runs in some]
        size, started = np.array(rows, np.float64).reshape(-1, 2).T
        return size, np.where(started == NOT_STARTED, 0, self._context.now - started)

    def _waiting(self, queue: TaskQueue, running_bytes: float) -> Floats:
        """The sizes of some of its other open tasks, scaled to the mean of them all."""
        campaign, facts, batch = queue.campaign, queue.campaign.facts, queue.campaign.tasks
        tasks = np.arange(0, batch.count, batch.count // MAX_EXAMINED + 1)
        tasks = tasks[campaign.state[tasks] == TaskState.OPEN]
        tasks = tasks[[task not in queue.runs for task in tasks.tolist()]] if len(tasks) else tasks
        size = np.array([facts.input_bytes / max(batch.count, 1) + 1])
        if (step := campaign.step) and not step.raw:
            keys = step.key.values[tasks] if len(tasks) else slice(-MAX_EXAMINED, None)
            return step.size.values[keys] + 1.0 if batch.count else size
        if len(tasks):
            size = lengths.sizes_of(batch, tasks, self._context.catalog.files.size)
        if batch.count >= MAX_EXAMINED and queue.open_tasks > 4 * len(queue.runs):
            given_up = batch.count - queue.open_tasks - sum(facts.counts[TaskState.COMMITTED :])
            left_bytes = facts.input_bytes - facts.committed_input_bytes - running_bytes
            size *= (
                max(left_bytes, 0) / (queue.open_tasks - len(queue.runs) + given_up) + 1
            ) / size.mean()
        return size

    def _lengths(
        self, queue: TaskQueue, running: tuple[Floats, Floats], each: float
    ) -> lengths.Lengths:
        """In a slot's time, so failures, duplicates and transfers count. A new leader has only the
        commands' own run times at first, and a new campaign only its owner's estimate.
        """
        times, facts = queue.times, queue.campaign.facts
        done = sum(facts.counts[TaskState.COMMITTED :])
        if not times.done_bytes or len(times.samples) < min(done, SAMPLES):
            mean_s = facts.committed_seconds / done if done else queue.campaign.spec.estimate_s
            if not done and len(running[1]):  # they are as likely to be past half-way as not
                mean_s = max(mean_s or 2 * float(running[1].max()), float(running[1].max()))
            if not queue.campaign.reads_tape:
                return lengths.Lengths(mean_s or 0, power=0)
            mean_bytes = (
                facts.committed_input_bytes / done
                if done
                else facts.input_bytes / queue.campaign.tasks.count
            )
            return lengths.guess(mean_s or 0, mean_bytes + 1)
        slot_s, done_bytes = self._marks[queue.id][0] if queue.id in self._marks else (0, 0)
        s_per_byte = (times.slot_s - slot_s) / (times.done_bytes - done_bytes)
        size, seconds = times.columns()
        # Ages are in a slot's time too, and the samples in the command's.
        seconds = seconds * s_per_byte * (size + 1).sum() / max(seconds.sum(), 1e-9)
        weight = each * len(size) / max(done, len(size))
        return lengths.fit((size + 1, seconds), running, weight, s_per_byte)

    def crew(self) -> Crew:
        context, pools = self._context, self._of.workforce.pools.values()
        workers = (worker for pool in pools for worker in pool.workers.values())
        return Crew(workers, context.catalog.site.drained_hosts)

    def places(self, queue: TaskQueue, slots: float) -> Places:
        """Return how many of its tasks can run at once, if it has these slots on average."""
        if not queue.has_needs:
            return Places(slots)
        if not self._crew or self._crew[0] != self._context.now:
            self._crew = self._context.now, self.crew()
        tasks, width = self._crew[1].places(queue.pools, queue.needs)
        return Places(slots * min(tasks / max(queue.slots, 1), 1), width)

    def _observe_tape(self) -> None:
        now, visits, course = self._context.now, self._of.visits, self._of.admission.course
        then, drives, earlier_bytes, mounts = self._tape_seen
        read_bytes = {library: library.read_bytes for library in visits.libraries}
        working = min(sum([bool(visit.pending) for visit in visits.open.values()]), self._of.drives)
        self._tape_seen = now, working, read_bytes, visits.mounts
        outage = any(it.obstacles.outage and visits.open_in[it] for it in visits.libraries)
        if course and visits.trusted and not outage:
            keep = 1 - min((visits.mounts - mounts) / TAPE_MEMORY_VISITS, 1 / 2)
            due_s = sum(
                (read_bytes[it] - earlier_bytes[it]) / it.timing.drive_bytes_per_s
                for it in visits.libraries
                if it.timing
            )
            due_s += (visits.mounts - mounts) * course.survey.toll_s
            self._held_s = keep * self._held_s + (now - then) * (drives + working) / 2
            self._due_s = keep * self._due_s + due_s
            self._mounts += visits.mounts - mounts
