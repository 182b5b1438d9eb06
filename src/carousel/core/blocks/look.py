"""The scheduler's parts at one moment, with the figures that many campaigns' blocks share."""

from collections.abc import Sequence
from functools import cache, cached_property
from typing import Protocol

from carousel.core.blocks.stalls import Stalls
from carousel.core.context import Context
from carousel.core.parts import Parts
from carousel.core.recall.report import Cause, Obstacle, RecallReport
from carousel.core.tasks.attempts import TaskQueue


class Measurements(Protocol):
    stalls: Stalls

    def drives_at_work(self) -> float: ...


class Observed(Parts):
    figures: Measurements
    recall: RecallReport


class Look:
    """Keep it only while nothing changes. It changes nothing itself."""

    def __init__(self, context: Context, of: Observed) -> None:
        self.context, self.catalog, self.now = context, context.catalog, context.now
        self.of, self.recall, self.gate = of, of.recall, of.dispatcher.gate
        self.queues, self.stalls = of.queues.all, of.figures.stalls
        self.group_limit = of.admissions.group_limit
        self.under_way = cache(self.group_limit.under_way)
        self.cartridges_left = cache(of.recall.cartridges_left)
        self._by_pools: dict[frozenset[str], list[TaskQueue]] = {}
        self.stalls.observe()

    @cached_property
    def with_runs(self) -> list[TaskQueue]:
        """The campaigns that have attempts, the one with most first."""
        found = [it for it in self.of.queues.running.values() if it.runs]
        return sorted(found, key=lambda it: -len(it.runs))

    def running_in(self, pools: frozenset[str]) -> list[TaskQueue]:
        if pools not in self._by_pools:
            self._by_pools[pools] = [it for it in self.with_runs if it.pools & pools]
        return self._by_pools[pools]

    @cached_property
    def misfits(self) -> Sequence[Obstacle]:
        return self.recall.misfits()

    @cached_property
    def misfit_of(self) -> dict[TaskQueue, Obstacle]:
        return {it.campaigns[0]: it for it in self.misfits if it.cause is not Cause.GRIDLOCK}

    @cached_property
    def barred(self) -> set[int]:
        """The cartridges that may not be mounted."""
        return {*self.catalog.site.held_cartridges, *self.of.media.unreadable}
