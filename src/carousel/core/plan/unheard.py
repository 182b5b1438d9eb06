"""What may be read while the work needs a node whose copies are not known. Slow and pure.

Some fixed order fits beside those copies, but nothing says which. Tasks that share no file with the
rest can go first in every one of them, and leave each later turn as it was. If all their files fit
at once beside a node that is full, that order still holds, however far they get.
"""

from dataclasses import replace
from typing import NamedTuple

import numpy as np

from carousel.core.catalog.records import pack
from carousel.core.plan.blocked import blocked_tasks
from carousel.core.plan.certificate import Split, gap_bytes
from carousel.core.plan.demand import Demand, Flags, Want, sums
from carousel.core.plan.joins import Joins
from carousel.core.plan.proof import Proof, Prover


class Sure(NamedTuple):
    plan: Proof
    turns: int  # only so many of its fixed order may be read for


def with_sure_first(
    plan: Proof, live: Split, unheard_bytes: int, halted: frozenset[int], prove: Prover
) -> Sure | None:
    """`plan` is for all nodes. Those that have not been heard hold at most `unheard_bytes`."""
    if not plan.fallback:
        return None
    demand, joins = plan.demand, Joins(plan.demand)
    blocked = Joins(replace(demand, last=blocked_tasks(demand, halted))).put_last()
    if not (first := _sure_tasks(demand, joins, live, unheard_bytes, blocked)).any():
        return None
    wants, last = list[Want](), dict[int, bytes]()
    for want in demand.wants:
        its = joins.campaign == want.campaign
        later = joins.task_id[its & ~first]
        held = np.zeros_like(want.open) if want.held is None else want.held.copy()
        held[later] = True
        wants.append(replace(want, held=held))
        if len(later):
            last[want.campaign] = pack(later) if first[its].any() else b""
    if (first != joins.put_last()).all():
        last = demand.last
    plan, turns = prove(replace(demand, wants=wants, last=last)), int(first.sum())
    proof = plan.fallback
    return Sure(plan, turns) if proof and proof.fixed and proof.turn[first].max() < turns else None


def _sure_tasks(
    demand: Demand, joins: Joins, live: Split, unheard_bytes: int, blocked: Flags
) -> Flags:
    """Whole chains, the smallest first. If some tasks are first already, the order that fits may
    rest on that, so it is those or none. A chain with a `blocked` task would keep its room.
    """
    chain = joins.chains(joins.wanted)
    count, chain_of_file = int(chain.max()) + 1, np.zeros(len(joins.files), np.int32)
    chain_of_file[joins.inputs] = chain[joins.task]
    new_bytes = sums(chain_of_file, joins.size * (joins.wanted & ~joins.maybe_on_disk), count)
    largest_bytes = np.zeros(count, np.int64)
    np.maximum.at(largest_bytes, chain_of_file, joins.size * joins.wanted)
    room_bytes = min(sum(live), min(map(sum, demand.splits)) - unheard_bytes)
    room_bytes -= int(joins.size[joins.wanted & joins.maybe_on_disk].sum())

    last = joins.put_last()
    settled = last.any() and not last.all()
    order = np.unique(chain[~last]) if settled else np.argsort(new_bytes + largest_bytes)
    order = order[~np.isin(order, chain[blocked])]
    sizes = np.maximum.accumulate(largest_bytes[order])
    gaps_bytes = np.max([gap_bytes(sizes, split) for split in (live, *demand.splits)], axis=0)
    first: Flags = np.isin(chain, order[np.cumsum(new_bytes[order]) + gaps_bytes <= room_bytes])
    return first & bool(not settled or (first != last).all())
