"""What a view may look at: the scheduler's parts, and what has been measured of them."""

from functools import cache, cached_property
from typing import Protocol

from carousel.core.blocks.stalls import Stalls
from carousel.core.parts import Parts
from carousel.core.recall.report import RecallReport
from carousel.core.tasks.attempts import TaskQueue


class Ranking:
    """The campaigns that hold the most. One answer ranks them once, however many rows it has."""

    def __init__(self, of: Parts, stalls: Stalls) -> None:
        self._holdups, self._stalls, self._queues = of.holdups, stalls, of.queues.running.values()
        self.under_way = cache(of.entrance.turnstile.under_way)

    @cached_property
    def by_runs(self) -> list[TaskQueue]:
        return sorted([it for it in self._queues if it.runs], key=lambda it: -len(it.runs))

    @cached_property
    def by_pinned_bytes(self) -> list[TaskQueue]:
        holders = [it for it in self._queues if it.pinned_bytes]
        return sorted(holders, key=lambda it: -it.pinned_bytes)

    @cached_property
    def idle_bytes(self) -> dict[TaskQueue, float]:
        """What each keeps in the buffer until somebody acts, the most first."""
        holdups = self._holdups
        found = (
            (it, holdups.idle_bytes(it) if holdups.stands(it) or self._hangs(it) else it.held_bytes)
            for it in self._queues
            if it.campaign.reads_tape
        )
        return dict(sorted([pair for pair in found if pair[1]], key=lambda pair: -pair[1]))

    @cached_property
    def all_idle_bytes(self) -> float:
        return sum(self.idle_bytes.values())

    def _hangs(self, queue: TaskQueue) -> bool:
        """One that has had no result for long may just have waited for a slot."""
        return queue.stuck and bool(self._stalls.hung(queue))


class Measurements(Protocol):
    ranking: Ranking
    stalls: Stalls

    def drives_at_work(self) -> float: ...

    def staged_by_campaign(self) -> dict[int, int]: ...


class Observed(Parts):
    figures: Measurements
    recall: RecallReport
