"""Which split of the cap suits the accepted work, and what fits under none. Slow and pure.

More nodes with smaller shares leave more gaps, so an order that fits one split may not fit another.
The split therefore changes only to one for which the running tasks have a fixed order.
"""

from collections.abc import Callable
from dataclasses import dataclass, field, replace
from typing import NamedTuple

from carousel.core.plan.certificate import Split, fits_by_bytes
from carousel.core.plan.demand import Demand, Want
from carousel.core.plan.guard import Fallback, find_fallback
from carousel.core.plan.joins import Joins, has_joins
from carousel.core.plan.proposals import Misfit, Proposal, misfit


@dataclass(frozen=True, slots=True)
class Options:
    splits: list[Split]  # the best for traffic first
    overfull: list[bool]  # for each: some node holds more than it would give it
    short_of_room: list[bool]  # for each: no node would have room for a file that waits for a gap
    within_reach: list[Split] | None  # of each, while some nodes are out of use
    in_force: int
    campaign_names: dict[int, str]
    file_name: Callable[[int], str]


@dataclass(frozen=True, slots=True)
class Choice:
    split: int  # of the options
    fallback: Fallback | None = None  # for a new split, if any task is joined
    by_bytes: bool = True  # that proof holds even while a node is overfull
    too_large: dict[int, Misfit] = field(default_factory=dict)  # campaigns that fit no split
    too_large_now: dict[int, Misfit] = field(default_factory=dict)  # only not the live buffer
    stranded: dict[int, Misfit] = field(default_factory=dict)  # only not the nodes within reach


class _Trial(NamedTuple):
    proven: bool
    fallback: Fallback | None
    by_bytes: bool
    misfits: dict[int, Misfit]
    stranded: dict[int, Misfit]
    reach_bytes: int  # the largest share within reach, if any campaign is stranded


def choose(live: Demand, waiting: list[Want], proposal: Proposal, options: Options) -> Choice:
    """`live` and `waiting` are what the proposal was made from."""
    plan = proposal.plan
    sure = plan.certified and (not plan.fallback or plan.fallback.fixed)
    sure &= not (plan.has_joins and options.overfull[options.in_force])
    sure &= not options.short_of_room[options.in_force]
    sure &= not options.within_reach or plan.fits(options.within_reach[options.in_force])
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

    trials: list[_Trial] = []
    for number, (split, overfull) in enumerate(zip(options.splits, options.overfull, strict=True)):
        demand = replace(plan.demand, shares=split, spare_shares=())
        proven, fallback, by_bytes = True, None, True
        if has_joins(demand):
            fallback = find_fallback(demand, joins := Joins(demand))
            by_bytes = fallback is not None and fits_by_bytes(joins, fallback.turn, split)
            proven = by_bytes or (fallback is not None and not overfull)
        reach = options.within_reach[number] if options.within_reach else ()
        stranded = misfits(replace(demand, shares=reach), wants) if reach else {}
        found = misfits(demand, wants), stranded, max(reach) if stranded else 0
        trials.append(_Trial(proven, fallback, by_bytes, *found))
        if proven and not (trials[-1].misfits or stranded or options.short_of_room[number]):
            break
    running = {want.campaign for want in plan.demand.wants}
    ranks = [
        (
            len(trial.stranded),
            len(running & trial.misfits.keys()),
            len(trial.misfits),
            -trial.reach_bytes,
            options.short_of_room[number],
            number,
        )
        for number, trial in enumerate(trials)
        if trial.proven
    ]
    number = min(ranks)[-1] if ranks else options.in_force
    best = trials[number]
    # A running campaign with no fixed order may still have an improvised one.
    stuck = {want.campaign for want in (left_out if plan.certified else wants) if want.open.any()}
    stuck.intersection_update(*(trial.misfits for trial in trials))
    too_large = {campaign: best.misfits[campaign] for campaign in sorted(stuck)}
    if number != options.in_force:
        return Choice(number, best.fallback, best.by_bytes, too_large, stranded=best.stranded)
    crowded = [want for want in left_out if want.campaign in proposal.crowded_out]
    now = misfits(live, [want for want in crowded if want.campaign not in too_large])
    return Choice(number, too_large=too_large, too_large_now=now, stranded=best.stranded)


def _new_part(want: Want, demand: Demand) -> Want:
    """The tasks that wait. Those of the same campaign that are running will get out of the way."""
    is_open = want.open.copy()
    for running in demand.wants:
        if running.campaign == want.campaign:
            is_open[: len(running.open)] &= ~running.open
    return replace(want, open=is_open)
