"""The campaigns that must have budget before a joined file is read.

A file that is read for one task stays for all the others. So a campaign that is over budget must
also keep out the files that would only wait for its own.
"""

import numpy as np
from scipy.sparse import coo_array
from scipy.sparse.csgraph import connected_components

from carousel.core.plan.demand import JOINED, Demand, Flags, Ints, Masks, meets, sums
from carousel.core.plan.joins import Joins

# Of the buffer: what other campaigns' tasks may pin while they wait for stalled ones.
WAITING_SHARE = 1 / 8


def widen(demand: Demand, joins: Joins, masks: Masks, single: Flags) -> tuple[Masks, int]:
    """Turn each joined file's claimants into its gates. Return whom each task may wait for, and
    how much of what stalled campaigns have on disk is also read by tasks that wait for them.
    """
    own = masks[joins.files]
    to_read = ~joins.hot & ~joins.on_disk
    shared = own * to_read[:, None]
    task_masks: Masks = np.bitwise_or.reduceat(shared[joins.inputs], joins.starts)
    del shared
    gates = _common_gates(joins, own, task_masks, single)
    stalled = demand.mask(want for want in demand.wants if want.stalled)
    idle_bytes = 0
    if stalled.any():
        idle = joins.on_disk & meets(own, stalled)
        waiting = _waiting(joins, task_masks, stalled)
        pinned_bytes = joins.size[waiting & joins.on_disk & ~idle].sum()
        pins = joins.size * (waiting & to_read & ~meets(gates, stalled))
        of_task, of_file = _groups(joins, to_read)
        group_bytes = sums(of_file, pins, len(of_task) + len(of_file))
        shut = _beyond(group_bytes, WAITING_SHARE * sum(demand.shares) - pinned_bytes)
        group_masks = np.zeros((len(shut), len(stalled)), np.uint8)
        np.bitwise_or.at(group_masks, of_task, (task_masks & stalled) * shut[of_task, None])
        gates |= group_masks[of_file]
        task_masks |= group_masks[of_task]
        idle_bytes = int(joins.size[idle & _waiting(joins, task_masks, stalled)].sum())
    masks[joins.files] = gates
    return task_masks, idle_bytes


def _waiting(joins: Joins, task_masks: Masks, stalled: Masks) -> Flags:
    """The inputs of the tasks that wait for these campaigns."""
    waiting = np.zeros(len(joins.files), np.bool_)
    waiting[joins.inputs[meets(task_masks, stalled)[joins.task]]] = True
    return waiting


def _common_gates(joins: Joins, own: Masks, task_masks: Masks, single: Flags) -> Masks:
    """A file waits for the campaigns that would hold up every one of its tasks.

    A hot file waits for none: it is a sliver of any budget, and everything else waits for it.
    """
    of_task = task_masks[joins.task]
    plain = single[joins.files] | ~joins.wanted
    plain[joins.inputs[(own[joins.inputs] == of_task).all(axis=1)]] = True
    gates = np.where(plain[:, None], own, np.uint8(255))
    wider = ~plain[joins.inputs]
    np.bitwise_and.at(gates, joins.inputs[wider], of_task[wider])
    gates[joins.hot & joins.wanted] = 0
    gates[joins.wanted, 0] |= JOINED
    return gates


def _groups(joins: Joins, to_read: Flags) -> tuple[Ints, Ints]:
    """Of each task and of each file, where tasks are linked by the files still to be read."""
    links, tasks = to_read[joins.inputs], len(joins.counts)
    edges = joins.task[links], tasks + joins.inputs[links]
    graph = coo_array((np.ones(len(edges[0]), np.bool_), edges), (tasks + len(to_read),) * 2)
    group = connected_components(graph, directed=False)[1]
    return group[:tasks], group[tasks:]


def _beyond(cost_bytes: Ints, allowed_bytes: float) -> Flags:
    """Those left over when the cheapest are taken first."""
    order, beyond = np.argsort(cost_bytes, kind="stable"), np.empty(len(cost_bytes), np.bool_)
    beyond[order] = np.cumsum(cost_bytes[order]) > max(allowed_bytes, 0)
    return beyond
