"""Which split of the cap suits the accepted work, and what fits under none. Slow and pure.

More nodes with smaller shares leave more gaps, so an order that fits one split may not fit another.
The split therefore changes only to one for which the running tasks have a fixed order.
"""

from collections.abc import Callable
from dataclasses import dataclass, field, replace

from carousel.core.plan.certificate import Split
from carousel.core.plan.demand import Demand, Want
from carousel.core.plan.guard import Fallback, find_fallback
from carousel.core.plan.joins import Joins, has_joins
from carousel.core.plan.proposals import Misfit, Proposal, misfit


@dataclass(frozen=True, slots=True)
class Options:
    splits: list[Split]  # the best for traffic first
    in_force: int
    campaign_names: dict[int, str]
    file_name: Callable[[int], str]


@dataclass(frozen=True, slots=True)
class Choice:
    split: int  # of the options
    fallback: Fallback | None = None  # for a new split, if any task is joined
    too_large: dict[int, Misfit] = field(default_factory=dict)  # campaigns that fit no split
    too_large_now: dict[int, Misfit] = field(default_factory=dict)  # only not the live buffer


def choose(live: Demand, waiting: list[Want], proposal: Proposal, options: Options) -> Choice:
    """`live` and `waiting` are what the proposal was made from."""
    plan = proposal.progress.plan
    sure = plan.certified and (not plan.fallback or plan.fallback.fixed)
    if sure and not proposal.crowded_out and options.in_force == 0:
        return Choice(0)
    left_out = [_new_part(want, live) for want in waiting if want.campaign not in proposal.joiners]
    wants = [want for want in plan.demand.wants + left_out if want.open.any()]

    def misfits(demand: Demand, wants: list[Want]) -> dict[int, Misfit]:
        alone, names = replace(demand.emptied(), past=[]), options.campaign_names
        found = [
            (c := want.campaign, misfit(names[c], replace(alone, wants=[want]), options.file_name))
            for want in wants
        ]
        return {campaign: reason for campaign, reason in found if reason}

    found: list[tuple[bool, Fallback | None, dict[int, Misfit]]] = []
    for split in options.splits:
        demand = replace(plan.demand, shares=split, spare_shares=())
        fallback = find_fallback(demand, Joins(demand)) if has_joins(demand) else None
        found.append((bool(fallback) or not has_joins(demand), fallback, misfits(demand, wants)))
        if found[-1][0] and not found[-1][2]:
            break
    running = {want.campaign for want in plan.demand.wants}
    ranks = [
        (len(running & unfit.keys()), len(unfit), number)
        for number, (proven, _, unfit) in enumerate(found)
        if proven
    ]
    number = min(ranks)[-1] if ranks else options.in_force
    too_large = {c: m for c, m in found[number][2].items() if all(c in x[2] for x in found)}
    if number != options.in_force:
        return Choice(number, found[number][1], too_large)
    crowded = [want for want in left_out if want.campaign in proposal.crowded_out]
    now = misfits(live, [want for want in crowded if want.campaign not in too_large])
    return Choice(number, None, too_large, now)


def _new_part(want: Want, demand: Demand) -> Want:
    """The tasks that wait. Those of the same campaign that are running will get out of the way."""
    is_open = want.open.copy()
    for running in demand.wants:
        if running.campaign == want.campaign:
            is_open[: len(running.open)] &= ~running.open
    return replace(want, open=is_open)
