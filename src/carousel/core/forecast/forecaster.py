"""Gives the running campaigns' ends, or says why one is not known."""

import heapq
import math
from collections import Counter
from collections.abc import Callable
from dataclasses import replace
from itertools import islice

import numpy as np

from carousel.common.units import duration
from carousel.core.blocks.libraries import part_outage, some_open_tasks
from carousel.core.blocks.look import Look, Observed
from carousel.core.blocks.stalls import committed
from carousel.core.catalog.claims import priority_for_slots
from carousel.core.catalog.records import TaskState
from carousel.core.context import Context
from carousel.core.forecast.measures import Measures
from carousel.core.forecast.model import USUAL_SPREAD, End, Floats, Site, Work
from carousel.core.forecast.tape_times import USUAL_RUNS, Tape
from carousel.core.forecast.worker_kinds import Places, WorkerKinds
from carousel.core.plan.demand import Ints
from carousel.core.recall.visits import Visit
from carousel.core.tasks.attempts import NOT_STARTED, TaskQueue
from carousel.core.tasks.runtimes import MIN_SAMPLES, OVERDUE_FACTOR
from carousel.protocol.tape import is_tranche

LARGE_RIVALS, SAMPLED_RIVALS = 48, 16
RIVALS_PER_LOOK_S, CAMPAIGNS_PER_LOOK_S = 16, 1_000  # a look stands a second for so many
MAX_EXAMINED = 64  # of a campaign's running tasks
STUCK_FRACTION = 1 / 2  # of the buffer: so much cannot stay on disk for a campaign that has stopped


class Forecaster:
    def __init__(
        self, context: Context, of: Observed, on_disk: Callable[[TaskQueue], tuple[int, int]]
    ) -> None:
        """`on_disk` returns a campaign's bytes that are staged, and those that are on their way."""
        self._context, self._of, self._on_disk = context, of, on_disk
        self.measures = Measures(context, of)
        self._look: Look | None = None
        self._site, self._until = Site([], np.zeros(1), {}, 0), -math.inf
        self._tape: Tape | None = None
        self._worker_kinds: WorkerKinds | None = None
        self.left_bytes = np.zeros(0)  # on tape, by cartridge
        self._stuck_behind: dict[int, str] = {}

    def end(self, look: Look, queue: TaskQueue) -> End | str:
        """Return the end of a campaign that advances, or else why that is not known."""
        site = self.site(look)
        if reason := out_of_reach(look, queue) or self._unknown(look, queue):
            return reason
        return site.end(self.work(look, queue))

    def site(self, look: Look) -> Site:
        is_whole = not self._tape or len(self._tape.library_of) == len(self._of.libraries.numbers)
        if self._look is not None and is_whole and (look is self._look or look.now < self._until):
            return self._site
        of, self._look, self._tape, self._worker_kinds = self._of, look, self.measures.tape(), None
        self.left_bytes = of.recall.bytes_left().astype(np.float64)
        queues = [
            it
            for it in (of.queues.running | of.queues.live).values()
            if it.open_tasks or it.forming
        ]
        large = dict.fromkeys(heapq.nlargest(LARGE_RIVALS, queues, key=_uncommitted_bytes))
        small = [it for it in queues if it not in large] if len(queues) > len(large) else []
        sample = small[:: len(small) // SAMPLED_RIVALS + 1]
        works = [self.work(look, it) for it in large if self._goes_on(it)]
        each = len(small) / max(len(sample), 1)
        works += [
            replace(self.work(look, it), stands_for=each) for it in sample if self._goes_on(it)
        ]
        self._site = Site(works, self._all_tape_s(), of.slots, of.buffer.room_bytes)
        self._stuck_behind = {
            number: it.campaign.name
            for it in large
            if it.stalled
            for number in self._kept_out_by(it)
        }
        self._until = (
            look.now + len(works) // RIVALS_PER_LOOK_S + len(queues) // CAMPAIGNS_PER_LOOK_S
        )
        return self._site

    def _goes_on(self, queue: TaskQueue) -> bool:
        """Return whether it runs, or its workers are only away for now."""
        facts = queue.campaign.facts
        is_held = facts.on_hold or queue.campaign.held_by
        is_stopped = facts.paused or is_held or queue.breaker.tripped
        return not is_stopped and self.measures.slots(queue) > 0

    def _kept_out_by(self, queue: TaskQueue) -> list[int]:
        """Return the campaigns that share more unread bytes with a stalled one than may stay."""
        of, most_bytes = self._of, STUCK_FRACTION * self._of.buffer.room_bytes
        if _left_bytes(queue) < most_bytes or not (queue.campaign.reads_tape and of.queues.readers):
            return []
        if of.yielding.left_s(queue) == 0 or not len(tasks := some_open_tasks(queue)):
            return []
        files, sizes = (
            np.unique(queue.campaign.tasks.inputs_of(tasks)),
            self._context.catalog.files.size,
        )
        shared = Counter[int]()
        for number, its, readers in of.queues.readers.of(files[~of.buffer.counted[files]], 1):
            is_open = of.queues.all[number].campaign.state[readers] == TaskState.OPEN
            shared[number] = int(sizes[its[is_open]].sum()) * queue.open_tasks // len(tasks)
        return [it for it, size in shared.items() if size > most_bytes and it != queue.id]

    def _all_tape_s(self) -> Floats:
        if not (tape := self._tape):
            return np.zeros(1)
        left = self.left_bytes
        tape_s = tape.times(cartridges := np.flatnonzero(left), left[cartridges])[0]
        for visit in self._of.visits.open.values():
            number = visit.library.number
            tape_s[number] += (
                visit.pending_bytes / tape.timings[number].drive_bytes_per_s / tape.drives[number]
            )
        return tape_s

    def _unknown(self, look: Look, queue: TaskQueue) -> str:
        files, run_s = look.catalog.files, queue.mean_run_s()
        if not queue.slots:
            return "no worker can take its tasks"
        if run_s is None:
            return "no task has finished yet, and the campaign gives no estimate"
        if hung := look.stalls.hung(queue):
            return f"task {queue.campaign.tasks.names[hung[0].task]} runs far longer than expected"
        first = next(iter(queue.runs.values()))[0] if queue.runs and not committed(queue) else None
        if first and NOT_STARTED < first.started < look.now - OVERDUE_FACTOR * run_s:
            return f"no task has finished yet, though the estimate was {duration(run_s)}"
        if other := self._stuck_behind.get(queue.id):
            return f"it shares files with {other}, which cannot run"
        if not (queue.campaign.reads_tape and _lacks_files(queue)):
            return ""
        if not (self._tape and self._of.drives):
            return "no tape drive is known to be at hand"
        if (left := look.cartridges_left(queue)) is None:
            return "the leader is still working it out"
        is_small = files.tranches and _left_bytes(queue) < self._of.buffer.room_bytes
        if is_small and any(is_tranche(files.cartridge_names[it]) for it in left):
            return "only the site knows how many mounts its files need"
        return ""

    def work(self, look: Look, queue: TaskQueue) -> Work:
        campaign, facts, runs = queue.campaign, queue.campaign.facts, len(queue.runs)
        tasks = max(queue.open_tasks - runs, 0) + self._unformed(queue)
        task_bytes = (
            _left_bytes(queue) / queue.open_tasks
            if queue.open_tasks
            else facts.input_bytes / max(campaign.tasks.count, 1)
        )
        run_s, spread = _run_times(queue, task_bytes)
        some = islice(queue.runs.values(), 0, None, runs // MAX_EXAMINED + 1)
        lefts_s = [
            self._left_s(queue, its[-1].input_bytes, its[-1].started, run_s, task_bytes)
            for its in some
        ]
        rests_s = [
            it.until - look.now + run_s for it in queue.resting.values() if it.until < math.inf
        ]
        places, bytes_per_s = self.places(queue), self.measures.bytes_per_s(queue)
        work = Work(
            name=campaign.name,
            priority=priority_for_slots(campaign),
            pools=queue.pools,
            places=min(places.tasks or max(tasks + runs, 1), queue.max_running),
            width=places.width,
            tasks=tasks,
            run_s=run_s,
            spread=spread,
            running_s=runs * sum(lefts_s) / max(len(lefts_s), 1),
            runs=runs,
            next_s=min(lefts_s, default=0),
            last_s=max([*lefts_s, *rests_s], default=0),
            pace=None
            if bytes_per_s is None
            else bytes_per_s / max((tasks + runs / 2) * (task_bytes + 1), 1),
        )
        return self._with_tape(look, queue, work) if campaign.reads_tape else work

    def _left_s(
        self, queue: TaskQueue, input_bytes: int, started: float, run_s: float, task_bytes: float
    ) -> float:
        """Return what a running task still needs. One that is late needs a part of its age."""
        age_s = 0 if started == NOT_STARTED else self._context.now - started
        usual_s = queue.times.mean_for(task_bytes)
        due_s = run_s * queue.times.mean_for(input_bytes) / usual_s if usual_s else run_s
        return max(due_s - age_s, age_s / 5)

    def _with_tape(self, look: Look, queue: TaskQueue, work: Work) -> Work:
        (staged_bytes, coming_bytes), tape = self._on_disk(queue), self._tape
        left_bytes = _left_bytes(queue) * queue.distinct
        is_linked = not queue.single and left_bytes > self._of.buffer.room_bytes
        work = replace(work, task_bytes=queue.task_bytes * queue.times.bulk, is_linked=is_linked)
        if not (tape and _lacks_files(queue)):
            return work
        cartridges = np.fromiter(look.cartridges_left(queue) or (), np.int64)
        unordered_bytes = max(left_bytes + queue.held_bytes - staged_bytes - coming_bytes, 0)
        each_bytes = unordered_bytes / max(len(cartridges), 1)
        files = each_bytes * len(look.catalog.files) / max(look.catalog.files.total_bytes, 1)
        sizes = np.full(len(cartridges), each_bytes)
        tape_s, reading_s = tape.times(cartridges, sizes, min(max(files, 1), USUAL_RUNS))
        mounted = {it.cartridge for it in self._of.visits.open.values() if it.mounted}
        if 0 < len(cartridges) <= len(mounted) and mounted.issuperset(cartridges.tolist()):
            reading_s = max(reading_s - tape.mount_s(), 0)
        visits = self._visits_for(queue) if coming_bytes else []
        if visits and (timing := self._of.timing):
            ordered_s = max(
                min(coming_bytes, it.pending_bytes) / timing.drive_bytes_per_s
                + (0 if it.mounted else tape.mount_s())
                for it in visits
            )
            all_s = coming_bytes / timing.drive_bytes_per_s / sum(tape.drives)
            tape_s[visits[0].library.number] += all_s
            reading_s = max(reading_s + all_s, ordered_s)
        first_s = 0 if queue.at_work else min(tape.mount_s(), reading_s)
        swept = part_on(cartridges, self.left_bytes, unordered_bytes)
        return replace(work, tape_s=tape_s, reading_s=reading_s, first_s=first_s, swept=swept)

    def _visits_for(self, queue: TaskQueue) -> list[Visit]:
        """Return the visits that have its files on order. With many tasks left, that may be any."""
        visits, campaign = self._of.visits, queue.campaign
        if queue.open_tasks * len(campaign.tasks.inputs) > MAX_EXAMINED * campaign.tasks.count:
            return [visit for visit in visits.open.values() if visit.pending]
        inputs = campaign.tasks.inputs_of(np.flatnonzero(campaign.state == TaskState.OPEN))
        copies = filter(None, map(self._of.buffer.by_file.get, inputs.tolist()))
        return [visits.visit_of[copy] for copy in copies if copy in visits.visit_of]

    def _unformed(self, queue: TaskQueue) -> int:
        """Return the tasks that a step has yet to form, if it goes on as it has."""
        if not ((step := queue.campaign.step) and queue.campaign.facts.growing):
            return 0
        parent = self._of.queues.all[step.parent.id]
        done = parent.campaign.facts.counts[TaskState.COMMITTED]
        return round(step.keys * (parent.open_tasks + self._unformed(parent)) / max(done, 1))

    def worker_kinds(self) -> WorkerKinds:
        workers = (it for pool in self._of.workforce.pools.values() for it in pool.workers.values())
        self._worker_kinds = self._worker_kinds or WorkerKinds(
            workers, self._context.catalog.site.drained_hosts
        )
        return self._worker_kinds

    def places(self, queue: TaskQueue) -> Places:
        """Return how many of its tasks can run at once, on average."""
        slots = self.measures.slots(queue)
        if not queue.has_needs:
            return Places(slots)
        tasks, width = self.worker_kinds().places(queue.pools, queue.needs)
        return Places(slots * min(tasks / max(queue.slots, 1), 1), width)


def out_of_reach(look: Look, queue: TaskQueue) -> str:
    """Return why some of a campaign's files cannot be read now, if that is so."""
    if outage := part_outage(look, queue):
        return outage.why().message
    closed = look.barred | look.of.libraries.out
    if needed := closed and closed & (look.cartridges_left(queue) or set()):
        return f"it needs {look.catalog.files.cartridge_names[min(needed)]}, which is held"
    return ""


def part_on(cartridges: Ints, left_bytes: Floats, own_bytes: float) -> float:
    """Return the part of the others' bytes that lies on a campaign's distinct cartridges."""
    there_bytes = left_bytes[cartridges[cartridges < len(left_bytes)]].sum() - own_bytes
    return float(max(there_bytes, 0) / max(left_bytes.sum() - own_bytes, 1))


def _lacks_files(queue: TaskQueue) -> bool:
    return queue.open_tasks > len(queue.runs) + queue.ready_tasks() + len(queue.resting)


def _uncommitted_bytes(queue: TaskQueue) -> int:
    facts, step = queue.campaign.facts, queue.campaign.step
    if step and not step.raw:  # a redone task commits its input again, which counts only once
        return max(facts.input_bytes, 0) * (step.count - committed(queue)) // max(step.keys, 1)
    return max(facts.input_bytes - facts.committed_input_bytes, 0)


def _left_bytes(queue: TaskQueue) -> float:
    """Return the input of its open tasks, taking them to be like all that have not committed."""
    uncommitted = max(queue.campaign.tasks.count - committed(queue), 1)
    return _uncommitted_bytes(queue) * queue.open_tasks / uncommitted


def _run_times(queue: TaskQueue, task_bytes: float) -> tuple[float, float]:
    """Return for how long such a task holds a slot, failures included, and the spread of that."""
    times, run_s = queue.times, queue.mean_run_s() or 0
    if len(times.samples) < MIN_SAMPLES or not times.mean_s:
        return run_s, USUAL_SPREAD
    size, seconds = times.columns()
    command_s = seconds.sum() / (size + 1).sum() * times.done_bytes
    overhead = min(max(times.slot_s / max(command_s, 1e-9), 1), 2)
    return overhead * times.mean_for(task_bytes), min(float(np.log(seconds + 1e-9).std()), 1)
