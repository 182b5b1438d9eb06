"""A fixed order whose first task cannot run keeps its room from all others. Slow and pure."""

from dataclasses import replace

import numpy as np

from carousel.core.catalog.records import pack
from carousel.core.plan.demand import Demand
from carousel.core.plan.planner import Plan, make_plan


def with_blocked_last(plan: Plan, halted: frozenset[int]) -> Plan | None:
    """A plan as well proven as this one, which begins with a task that can run. The `halted`
    campaigns can run none.
    """
    if not plan.fallback or (last := _blocked(plan.demand, halted)) == plan.demand.last:
        return None
    other = make_plan(replace(plan.demand, last=last))
    proof = other.fallback
    if not (proof and proof.fixed and len(proof.splits) >= len(plan.fallback.splits)):
        return None
    first = proof.campaign[0], proof.task[0]
    return None if first == (plan.fallback.campaign[0], plan.fallback.task[0]) else other


def _blocked(demand: Demand, halted: frozenset[int]) -> dict[int, bytes]:
    shut = np.isin(demand.cartridge, list(demand.closed))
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
