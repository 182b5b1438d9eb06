"""Whether a campaign may come in: ever, and beside those that are running. Slow and pure."""

from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import cache
from typing import NamedTuple

import numpy as np

from carousel.common.units import size
from carousel.core.plan import proof
from carousel.core.plan.blocked import with_blocked_last
from carousel.core.plan.certificate import gap_bytes
from carousel.core.plan.demand import Demand, Ints, Want, dense_ids
from carousel.core.plan.guard import Fallback, find_fallback
from carousel.core.plan.joins import Joins, has_joins
from carousel.core.plan.parts import parts
from carousel.core.plan.proof import Proof, Prover, least_buffer_bytes, shortfall
from carousel.core.plan.repeats import repeated
from carousel.core.plan.unheard import with_sure_first
from carousel.core.sweep_limits import SweepLimits
from carousel.errors import CarouselError, TooLarge

MAX_REFUSED = 8  # requests that one plan finds not to fit, before it leaves their like out untried
REQUEST = 1 / 8  # of the buffer: a campaign that reads more is always tried

_Trial = tuple[Proof | None, int | None]


@dataclass(frozen=True, slots=True)
class Proposal:
    plan: Proof
    joiners: list[int]  # the waiting campaigns that it includes
    left_out: frozenset[int]
    # Those that it leaves out, and would even if the buffer were empty. With each, the room that it
    # needs beside the others, or 0 if it is a file that is too large.
    crowded_out: dict[int, int]
    drain: bool  # an emptier buffer would let in one that it leaves out, or might give it a proof
    in_the_way: dict[int, frozenset[int]]  # for each that it leaves out: see `in_the_way`
    apart: frozenset[int]  # campaigns that read no file of any with several inputs a task
    sure_turns: int = 0  # that may be read for, although it counts on a node that is unheard


class Misfit(NamedTuple):
    reason: str  # with the figures
    task: int | None  # if one task is too large by itself


def propose(
    demand: Demand,
    waiting: list[Want],
    full_shares: tuple[int, ...],
    aside: Ints,
    yielding: frozenset[int] = frozenset(),
    halted: frozenset[int] | None = None,
    unheard_bytes: int = 0,
    sick: frozenset[int] = frozenset(),
    prove: Prover = proof.prove,
) -> Proposal:
    """Plan for the active campaigns, and for as many of the waiting ones as fit beside them.

    If the live nodes are too few for any plan, it is made for `full_shares`: following that as far
    as room allows leaves a way to finish once the other nodes are back, with the files `aside`.
    The campaigns `yielding` would stand aside for one that they keep out. With `halted`, the
    fixed order begins with a task that is blocked, and another order is sought. With
    `unheard_bytes`, all copies are known but at most so many, on nodes that have not been heard.
    No task of the campaigns that are `sick` is then put first.
    """
    running = demand

    def including(joiners: list[Want]) -> Demand:
        chosen = {want.campaign for want in joiners}
        wants = running.wants + [want for want in waiting if want.campaign in chosen]
        return replace(running, wants=list({want.campaign: want for want in wants}.values()))

    demand = including([])
    plan, need_bytes = _trial(including(waiting), prove) if waiting else (None, None)
    joiners = waiting if plan else []
    left_out = {} if plan else {want.campaign: need_bytes for want in waiting}
    if not plan and len(waiting) > 1:
        plan, joiners, left_out = _let_some_in(
            demand, waiting, lambda wants: _trial(including(wants), prove)
        )
    plan, sure_turns = plan or prove(demand), 0
    if not (plan.certified or joiners) and sum(full_shares) > sum(demand.shares):
        plan = prove(replace(demand, shares=full_shares, leaving=np.r_[demand.leaving, aside]))
        if unheard_bytes:
            sure = with_sure_first(plan, demand.shares, unheard_bytes, sick, prove)
            plan, sure_turns = sure or (plan, 0)
            halted = None  # no other order can be proven
    if halted is not None:
        plan = with_blocked_last(plan, halted, prove) or plan
    drain = not (plan.certified or plan.fallback) and len(demand.leaving) > 0
    return Proposal(
        plan,
        [want.campaign for want in joiners],
        frozenset({want.campaign for want in waiting} - {want.campaign for want in joiners}),
        {campaign: need for campaign, need in left_out.items() if need is not None},
        drain or None in left_out.values(),
        {
            want.campaign: in_the_way(including(joiners), want, yielding, prove)
            for want in waiting
            if yielding and want.campaign in left_out
        },
        _apart(including(waiting)),
        sure_turns,
    )


def _let_some_in(
    demand: Demand, waiting: list[Want], trial: Callable[[list[Want]], _Trial]
) -> tuple[Proof | None, list[Want], dict[int, int | None]]:
    """Take the waiting campaigns in order, each if it fits. Return the plan, the campaigns that it
    includes, and what each of the others that was tried would need.

    A trial costs a whole proof. So ever more are tried together while they fit, and once a few
    requests have not fitted, only much smaller requests are tried.
    """
    plan, joiners, left_out = None, list[Want](), dict[int, int | None]()
    refused, rest, count = list[tuple[int, int]](), waiting, 1
    sizes = {want.campaign: _request_bytes(demand, want) for want in waiting}
    while rest:
        larger, need_bytes = trial(joiners + rest[:count])
        if larger:
            plan, joiners, rest, count = larger, joiners + rest[:count], rest[count:], 2 * count
        elif min(count, len(rest)) > 1:
            count = 1
        else:
            left_out[rest[0].campaign], rest, its = need_bytes, rest[1:], sizes[rest[0].campaign]
            refused += [its] if its else []
            if len(refused) >= MAX_REFUSED:
                least = np.min(refused, axis=0)
                rest = [it for it in rest if (2 * np.array(sizes[it.campaign] or -1) < least).any()]
    return plan, joiners, left_out


def _request_bytes(demand: Demand, want: Want) -> tuple[int, int] | None:
    """Return what a small campaign has yet to read: in all, and for its largest task."""
    if len(inputs := want.tasks.inputs) > SweepLimits().request_inputs:
        return None
    sizes = demand.size[inputs] * repeated(want.open, np.diff(want.tasks.offsets))
    if sizes.sum() > REQUEST * sum(demand.shares):
        return None
    sizes *= ~np.isin(inputs, demand.on_disk, kind="table")
    return int(sizes.sum()), int(np.add.reduceat(sizes, want.tasks.offsets[:-1]).max())


def _apart(demand: Demand) -> frozenset[int]:
    singles = [want for want in demand.wants if not want.joined]
    if len(singles) in (0, len(demand.wants)):
        return frozenset()
    joined = np.zeros(len(demand.size), np.bool_)
    for want in demand.wants:
        if want.joined:
            joined[want.tasks.inputs[repeated(want.open, np.diff(want.tasks.offsets))]] = True
    return frozenset(w.campaign for w in singles if not joined[w.tasks.inputs[w.open]].any())


def in_the_way(
    demand: Demand, want: Want, yielding: frozenset[int], prove: Prover = proof.prove
) -> frozenset[int]:
    """The fewest of these running campaigns that must give up their claims for one that waits to
    come in. None, if that would not help, or if it is enough that the others' files leave.
    """
    own = {each.campaign: each for each in demand.wants}
    pinned = {
        campaign: np.intersect1d(demand.on_disk, its.tasks.inputs_of(np.flatnonzero(its.open)))
        for campaign, its in own.items()
        if campaign in yielding and campaign != want.campaign
    }
    empty = demand.emptied()

    def fits_without(gone: frozenset[int]) -> bool:
        wants = [its for its in (own | {want.campaign: want}).values() if its.campaign not in gone]
        staying = [files for campaign, files in pinned.items() if campaign not in gone]
        on_disk = np.unique(np.concatenate([empty.on_disk, *staying]))
        return _trial(replace(empty, wants=wants, on_disk=on_disk), prove)[0] is not None

    gone = frozenset(pinned)
    if not (gone and fits_without(gone)):
        return frozenset()
    for campaign in pinned:
        if fits_without(gone - {campaign}):
            gone -= {campaign}
    return gone


def _trial(demand: Demand, prove: Prover) -> _Trial:
    """A plan that lets all in. Failing that, the room that they need, unless a drain would do."""
    demand = replace(demand, past=[])
    empty = demand.emptied()
    from_empty = cache(lambda: find_fallback(empty, Joins(empty)) if has_joins(empty) else None)
    # The review of one that is alone has found it a way.
    if sum(want.joined for want in demand.wants) == 1 or from_empty() or not has_joins(empty):
        plan = prove(demand)
        splits = _splits(plan.fallback)
        if plan.joins_proven and (splits == len(demand.splits) or splits >= _splits(from_empty())):
            return plan, None
        if plan.largest_bytes > max(demand.shares):
            return None, 0
    return None, shortfall(empty)


def _splits(fallback: Fallback | None) -> int:
    return len(fallback.splits) if fallback and fallback.fixed else 0


def refusal(name: str, demand: Demand, file_name: Callable[[int], str]) -> CarouselError | None:
    found = misfit(name, demand, file_name)
    return TooLarge(found.reason) if found else None


def _fits_whole(demand: Demand, sizes: Ints) -> bool:
    """Whether files of these sizes fit all at once, so that any order of their tasks does."""
    gaps = (gap_bytes(sizes.max(keepdims=True), split)[0] - sum(split) for split in demand.splits)
    return bool(sizes.sum() + max(gaps) <= 0)


def _fits_in_any_order(demand: Demand, task_bytes: int, largest: Ints) -> bool:
    """Whether all files that several tasks read fit at once, beside the largest task."""
    inputs = demand.wants[0].tasks.inputs
    if len(demand.on_disk) or len(demand.leaving) or len(demand.wants) > 1:
        return False
    numbers, files = dense_ids(inputs)
    readers = np.zeros(len(files), np.int32)
    np.add.at(readers, numbers, np.int32(1))
    need_bytes = int(demand.size[files[readers > 1]].sum()) + task_bytes + demand.promised_bytes
    return all(need_bytes + gap_bytes(largest, split)[0] <= sum(split) for split in demand.splits)


def fits_at_once(demand: Demand) -> bool:
    """Say whether all of a campaign's inputs fit the buffer together, which spares it a review."""
    sizes = demand.size[demand.wants[0].tasks.inputs]
    return bool(len(sizes) and sizes.max() <= max(demand.shares) and _fits_whole(demand, sizes))


def misfit(name: str, demand: Demand, file_name: Callable[[int], str]) -> Misfit | None:
    """Why a campaign's open tasks could not finish even with the whole buffer to themselves."""
    want, total_bytes = demand.wants[0], sum(demand.shares)
    largest = (demand.size[want.tasks.inputs[part]].max() for part in parts(want.tasks.count))
    if not want.joined and max(largest, default=0) <= max(demand.shares):
        return None
    tasks, sizes = want.tasks, demand.size[want.tasks.inputs]
    if not want.open.all():
        sizes *= repeated(want.open, np.diff(tasks.offsets))
    task_bytes = np.add.reduceat(sizes, tasks.offsets[:-1]) if want.joined else sizes
    task = int(task_bytes.argmax())
    if task_bytes[task] > total_bytes:
        files = tasks.inputs[tasks.offsets[task] : tasks.offsets[task + 1]]
        what, cure = file_name(int(files[demand.size[files].argmax()])), "leave it out"
        if len(files) > 1:
            what, cure = f"{what} and {len(files) - 1:,} more", "give it fewer inputs"
        return Misfit(
            f"task {tasks.names[task]} of {name} ({what}) reads {size(task_bytes[task])}, and the "
            f"whole buffer is {size(total_bytes)}: {cure}, or raise the cap with `carousel cap`",
            task,
        )
    if sizes.max() > max(demand.shares):
        return Misfit(
            f"{name} reads {file_name(int(tasks.inputs[sizes.argmax()]))}, which is "
            f"{size(sizes.max())}, and no storage node's share of the buffer is more than "
            f"{size(max(demand.shares))}",
            int(np.searchsorted(tasks.offsets, sizes.argmax(), "right")) - 1,
        )
    if not want.joined or _fits_whole(demand, sizes):
        return None
    if _fits_in_any_order(demand, int(task_bytes[task]), sizes.max(keepdims=True)):
        return None
    if (need_bytes := shortfall(demand)) is None:
        return None
    return Misfit(
        f"{name} cannot be proven to fit the buffer of {size(total_bytes)}: in the best order "
        f"found, its tasks keep {size(least_buffer_bytes(demand))} on disk at once, and need "
        f"{size(need_bytes)} allowing for gaps on {len(demand.shares)} nodes. Split it "
        "into campaigns whose tasks share fewer files, or raise the cap with `carousel cap`",
        None,
    )
