"""Weighs the running campaigns for slots: by priority, by deadline, and by what a slot gains."""

from collections import defaultdict
from typing import NamedTuple

from carousel.core.catalog.claims import priority_for_slots
from carousel.core.context import Context
from carousel.core.recall.steering.books import Books
from carousel.core.recall.steering.needs import Need
from carousel.core.recall.steering.scale import Scale
from carousel.core.recall.steering.turns import MAX_LEVELS, URGENT, Turns
from carousel.core.tasks.attempts import NOT_STARTED, TaskQueue
from carousel.core.tasks.queues import TaskQueues

POOL_BOUND = 1.2  # times what the drives need: a pool that needs more sets the pace
STRAGGLER = 4  # times the usual run time: what the pool's last task may take
TAIL_RUNS = 16  # the end is near once the pool has work for fewer of its longest tasks in a row


class _Load(NamedTuple):
    """What a production has left to run."""

    need: Need
    run_s: float  # of one task
    slot_s: float  # of all tasks
    appetite: float  # the drives that its slots can keep busy


class Slots:
    def __init__(
        self, context: Context, queues: TaskQueues, rules: tuple[Books, Turns], scale: Scale
    ) -> None:
        self._context, self._queues, self._scale = context, queues, scale
        self._books, self._turns = rules

    def share(self) -> None:
        needs = self._books.needs  # a production that only waits for tape is not among the running
        productions = {number: it.queue for number, it in needs.items() if not it.is_request}
        queues = list((productions | self._queues.running).values())
        priorities = [priority_for_slots(queue.campaign) for queue in queues]
        levels = {level: number for number, level in enumerate(sorted(set(priorities)))}
        worths = self._worths()
        for queue, priority in zip(queues, priorities, strict=True):
            need, worth = needs.get(queue.id), worths.get(queue, 1)
            is_pressed = need.pressed if need else self._is_pressed(queue)
            level = len(levels) if is_pressed else levels[priority]
            weight = float(URGENT ** min(level, MAX_LEVELS))
            lasts = is_pressed or not (need and need.is_request)
            self._queues.share_slots(queue.id, weight * worth, weight, lasting=lasts)

    def _is_pressed(self, queue: TaskQueue) -> bool:
        """Return whether a step can meet its deadline, with under twice the time that it needs."""
        if (deadline := queue.campaign.spec.deadline) is None or queue.stalled:
            return False
        run_s = queue.times.mean_s
        alone_s = run_s * queue.open_tasks / queue.slots
        return alone_s <= deadline - self._context.now < 2 * (alone_s + run_s)

    def _worths(self) -> dict[TaskQueue, float]:
        """Return what a slot gains with each production, against the others on its pools."""
        by_pools: dict[frozenset[str], list[_Load]] = defaultdict(list)
        for need in self._books.needs.values():
            if not (need.is_request or need.queue.stalled) and (load := self._load(need)).slot_s:
                by_pools[need.queue.pools].append(load)
        worths = dict[TaskQueue, float]()
        for pools, loads in by_pools.items():
            inside = [it for its, others in by_pools.items() if its <= pools for it in others]
            rivals = [it for its, others in by_pools.items() if its & pools for it in others]
            for load, worth in zip(loads, self._compare(loads, inside, rivals), strict=True):
                worths[load.need.queue] = min(max(worth, 1), URGENT)
        return worths

    def _load(self, need: Need) -> _Load:
        queue, facts = need.queue, need.queue.campaign.facts
        open_bytes = max(facts.input_bytes - facts.committed_input_bytes, 0)
        run_s = queue.times.mean_for(open_bytes / max(queue.open_tasks + queue.held, 1))
        if not queue.times.s_per_byte and queue.runs:  # they take at least as long as the oldest
            started = next(iter(queue.runs.values()))[0].started
            run_s = max(run_s, 0 if started == NOT_STARTED else self._context.now - started)
        slot_s = run_s * queue.open_tasks
        reading_s = open_bytes * queue.distinct / self._scale.bytes_per_s
        return _Load(need, run_s, slot_s, reading_s * queue.slots / slot_s if slot_s else 0)

    def _compare(self, loads: list[_Load], inside: list[_Load], rivals: list[_Load]) -> list[float]:
        """Return the worth of loads with the same pools. The loads `inside` have no other pool."""
        scale, slots = self._scale, max(load.need.queue.slots for load in loads)
        tape_s = self._turns.unread_bytes / scale.bytes_per_s / scale.drives
        pool_s = sum([load.slot_s for load in inside]) / slots
        longest_s = max([load.run_s for load in inside if load.need.stops], default=0)
        if pool_s + STRAGGLER * longest_s <= POOL_BOUND * tape_s:  # so keep the drives busy
            least = min([scale.drives, *(load.appetite for load in rivals if load.appetite)])
            return [load.appetite / least for load in loads]
        if pool_s < TAIL_RUNS * longest_s:  # short tasks can fill the slots while long ones end
            shortest_s = min(load.run_s for load in inside)
            return [load.run_s / shortest_s for load in loads]
        most_s = max(load.slot_s for load in loads)
        return [most_s / load.slot_s / 2 for load in loads]  # near equals share alike
