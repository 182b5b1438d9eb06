"""A fixed order whose first task cannot run keeps its room from all others. Slow and pure."""

from collections.abc import Iterator
from dataclasses import replace

import numpy as np

from carousel.core.catalog.records import pack
from carousel.core.plan.demand import Demand, Ints, Want
from carousel.core.plan.guard import find_fallback
from carousel.core.plan.joins import Joins, has_joins
from carousel.core.plan.proof import Proof, Prover

MAX_TRIED_ALONE = 4  # each takes a search of the fixed orders
# A new order may be wider than this part of the buffer, or than so many old ones, but not both.
WIDE_FRACTION, WIDER = 1 / 2, 8


def with_blocked_last(plan: Proof, halted: frozenset[int], prove: Prover) -> Proof | None:
    """A plan as well proven as this one, which begins with a task that can run. The `halted`
    campaigns can run none.
    """
    if not (old := plan.fallback):
        return None
    blocked = blocked_tasks(plan.demand, halted)
    marked = Joins(replace(plan.demand, last=blocked)) if plan.demand.sharers else None
    if marked and not marked.put_last()[old.turn.argmin()]:
        return None  # a hot file links it to the sharer, and two such orders could take turns
    for last in _choices(plan.demand, halted, blocked):
        if last == plan.demand.last:
            continue
        demand = replace(plan.demand, last=last)
        joins = Joins(demand)
        proof = find_fallback(demand, joins)
        if not (proof and proof.fixed and len(proof.splits) >= len(old.splits)):
            continue
        if proof.need_bytes > max(WIDE_FRACTION * sum(proof.splits[0]), WIDER * old.need_bytes):
            continue  # it would stay in force, and fill the buffer long after the block has ended
        if not joins.put_last()[proof.turn.argmin()] and (
            (proof.campaign[0], proof.task[0]) != (old.campaign[0], old.task[0])
        ):
            return prove(demand)
    return None


def _choices(
    demand: Demand, halted: frozenset[int], blocked: dict[int, bytes]
) -> Iterator[dict[int, bytes]]:
    """One campaign that has no room beside the blocked tasks' files must not hold up another that
    has. So a few are then tried first by themselves, those with the smallest tasks.
    """
    yield blocked
    joined = [want for want in demand.wants if want.joined]
    able = [want for want in joined if want.campaign not in halted]

    def largest_bytes(want: Want) -> int:
        sizes = np.add.reduceat(demand.size[want.tasks.inputs], want.tasks.offsets[:-1])
        return int(sizes.max(initial=0, where=want.open))

    for first in sorted(able, key=largest_bytes)[:MAX_TRIED_ALONE] if len(able) > 1 else ():
        yield blocked | {want.campaign: b"" for want in joined if want is not first}


def blocked_tasks(demand: Demand, halted: frozenset[int]) -> dict[int, bytes]:
    """The tasks with several inputs that cannot run now, in the form of `Demand.last`."""
    shut = np.isin(demand.cartridge, list(demand.closed))
    shut[_kept_on_tape(demand)] = True
    shut[demand.on_disk] = False
    found = {}
    for want in [want for want in demand.wants if want.joined]:
        blocked = np.logical_or.reduceat(shut[want.tasks.inputs], want.tasks.offsets[:-1])
        if want.held is not None:
            blocked |= want.held
        if want.campaign in halted:
            found[want.campaign] = b""
        elif len(tasks := np.flatnonzero(blocked & want.open)):
            found[want.campaign] = pack(tasks)
    return found


def _kept_on_tape(demand: Demand) -> Ints:
    """Return the unread inputs of the tasks that a chain of unread files links to a sick sharer.

    A hot file links nothing.
    """
    if not (demand.sharers and has_joins(demand)):
        return demand.on_disk[:0]
    joins, is_shared = Joins(demand), np.zeros(len(demand.size), np.bool_)
    for want in demand.sharers:
        is_shared[want.tasks.inputs_of(np.flatnonzero(want.open))] = True
    is_kept, linking = is_shared[joins.files] & ~joins.on_disk, ~(joins.on_disk | joins.hot)
    chains = joins.chains(linking)[joins.task]  # by input
    is_linked = np.isin(chains, chains[is_kept[joins.inputs]]) & linking[joins.inputs]
    is_kept[joins.inputs[is_linked]] = True
    return joins.files[is_kept]
