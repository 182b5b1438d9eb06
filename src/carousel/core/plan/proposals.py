"""Whether a campaign may come in: ever, and beside those that are running. Slow and pure."""

from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import partial

import numpy as np

from carousel.core.plan.demand import Demand, Want
from carousel.core.plan.guard import Fallback, find_fallback
from carousel.core.plan.joins import Joins, has_joins
from carousel.core.plan.planner import (
    Plan,
    least_buffer_bytes,
    make_plan,
    shortfall,
)
from carousel.core.plan.progress import Progress
from carousel.errors import CarouselError, TooLarge
from carousel.units import size


@dataclass(frozen=True, slots=True)
class Proposal:
    progress: Progress
    joiners: list[int]  # the waiting campaigns that it includes
    crowded_out: list[int]  # those that it leaves out, and would even if the buffer were empty
    drain: bool  # an emptier buffer would let in one that it leaves out, or might give it a proof


def propose(demand: Demand, waiting: list[Want], full_shares: tuple[int, ...]) -> Proposal:
    """Plan for the active campaigns, and for as many of the waiting ones as fit beside them.

    If the live nodes are too few for any plan, it is made for `full_shares`: following that as far
    as room allows leaves a way to finish once the other nodes are back.
    """
    demand = replace(demand, cartridge=demand.cartridge.copy())  # a repack writes to this column
    trial = partial(_trial, demand)
    plan, drain = trial(waiting) if waiting else (None, False)
    joiners = waiting if plan else []
    crowded_out = [] if plan or drain else [want.campaign for want in waiting]
    if not plan and len(waiting) > 1:
        drain, crowded_out = False, []
        for want in waiting:
            larger, if_drained = trial([*joiners, want])
            drain |= if_drained
            if larger:
                plan, joiners = larger, [*joiners, want]
            elif not if_drained:
                crowded_out.append(want.campaign)
    plan = plan or make_plan(demand)
    if not plan.certified and sum(full_shares) > sum(demand.shares):
        plan = make_plan(replace(demand, shares=full_shares))
    drain |= not (plan.certified or plan.fallback) and len(demand.leaving) > 0
    return Proposal(Progress(plan), [want.campaign for want in joiners], crowded_out, drain)


def _trial(demand: Demand, joiners: list[Want]) -> tuple[Plan | None, bool]:
    """A plan that lets them in. Failing that, whether a drained buffer would."""
    wants = list({want.campaign: want for want in demand.wants + joiners}.values())
    demand, from_empty = replace(demand, wants=wants), None
    if any(want.joined for want in joiners):
        demand = replace(demand, past=[])
        empty = demand.emptied()
        from_empty = find_fallback(empty, Joins(empty)) if has_joins(empty) else None
        alone = sum(want.joined for want in wants) == 1  # its review has found it a way
        if not (from_empty or alone):
            return None, False
    plan = make_plan(demand)
    if plan.certified and _splits(plan.fallback) >= _splits(from_empty):
        return plan, False
    return None, not shortfall(demand.emptied())


def _splits(fallback: Fallback | None) -> int:
    return len(fallback.splits) if fallback and fallback.fixed else 0


def refusal(name: str, demand: Demand, file_name: Callable[[int], str]) -> CarouselError | None:
    """Why a campaign could not finish even with the whole buffer to itself."""
    demand = replace(demand, cartridge=demand.cartridge.copy())
    want, total_bytes = demand.wants[0], sum(demand.shares)
    tasks, sizes = want.tasks, demand.size[want.tasks.inputs]
    task_bytes = np.add.reduceat(sizes, tasks.offsets[:-1]) if want.joined else sizes
    task = int(task_bytes.argmax())
    if task_bytes[task] > total_bytes:
        files = tasks.inputs[tasks.offsets[task] : tasks.offsets[task + 1]]
        what, cure = file_name(int(files[demand.size[files].argmax()])), "leave it out"
        if len(files) > 1:
            what, cure = f"{what} and {len(files) - 1:,} more", "give it fewer inputs"
        return TooLarge(
            f"task {tasks.names[task]} of {name} ({what}) reads {size(task_bytes[task])}, and the "
            f"whole buffer is {size(total_bytes)}: {cure}, or raise the cap"
        )
    if sizes.max() > max(demand.shares):
        return TooLarge(
            f"{name} reads {file_name(int(tasks.inputs[sizes.argmax()]))}, which is "
            f"{size(sizes.max())}, and no storage node's share of the buffer is more than "
            f"{size(max(demand.shares))}"
        )
    if not want.joined or (need_bytes := shortfall(demand)) is None:
        return None
    return TooLarge(
        f"{name} cannot be proven to fit the buffer of {size(total_bytes)}: in the best order "
        f"found, its tasks keep {size(least_buffer_bytes(demand))} on disk at once, and need "
        f"{size(need_bytes)} allowing for gaps on {len(demand.shares)} nodes. Split it "
        "into campaigns whose tasks share fewer files, or raise the cap"
    )
