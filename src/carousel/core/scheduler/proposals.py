"""Whether a campaign may come in: ever, and beside those that are running. Slow and pure."""

from collections.abc import Callable
from dataclasses import dataclass, replace

import numpy as np

from carousel.core.scheduler.demand import Demand, Want
from carousel.core.scheduler.itinerary import Itinerary
from carousel.core.scheduler.planner import Plan, Planner, least_buffer_bytes, shortfall
from carousel.errors import CarouselError, TooLarge
from carousel.units import size


@dataclass(frozen=True, slots=True)
class Proposal:
    itinerary: Itinerary
    joiners: list[int]  # the waiting campaigns that it includes
    drain: bool  # one that it leaves out would fit if the buffer were emptier


@dataclass(frozen=True, slots=True)
class Applicants:
    """An owner may retry held or deferred tasks at any time, and a node may lose what it holds.
    So a campaign comes in only if all that is unfinished would also fit from an empty buffer.
    """

    waiting: list[Want]
    unfinished: list[Want]  # of the waiting and the active campaigns
    active: set[int]


def propose(
    planner: Planner, demand: Demand, applicants: Applicants, full_shares: tuple[int, ...]
) -> Proposal:
    """Plan for the active campaigns, and for as many of the waiting ones as fit beside them.

    If the live nodes are too few for any plan, it is made for `full_shares`: following that as far
    as room allows leaves a way to finish once the other nodes are back.
    """
    demand = replace(demand, cartridge=demand.cartridge.copy())  # a repack writes to this column
    waiting, unfinished, live = applicants.waiting, applicants.unfinished, applicants.active

    def trial(joiners: list[Want]) -> tuple[Plan | None, bool]:
        wants = {want.campaign: want for want in demand.wants + joiners}
        cast = [w for w in unfinished if w.campaign in wants or w.campaign in live]
        if shortfall(replace(demand, wants=cast, past=[], on_disk=demand.on_disk[:0])):
            return None, False
        past = [replace(w, open=np.zeros_like(w.open)) for w in cast if w.campaign not in wants]
        plan = planner(replace(demand, wants=list(wants.values()), past=past))
        return (plan, False) if plan.certified else (None, True)

    plan, drain = trial(waiting) if waiting else (None, False)
    joiners = waiting if plan else []
    if not plan and len(waiting) > 1:
        drain = False
        for want in waiting:
            larger, if_drained = trial([*joiners, want])
            drain |= if_drained
            if larger:
                plan, joiners = larger, [*joiners, want]
    plan = plan or planner(replace(demand, lean=drain))
    if not plan.certified and sum(full_shares) > sum(demand.shares):
        plan = planner(replace(demand, shares=full_shares))
    return Proposal(Itinerary(plan), [want.campaign for want in joiners], drain)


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
