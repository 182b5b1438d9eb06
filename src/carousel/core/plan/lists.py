"""The campaigns whose tasks start in the order of a list, and not where the drives find them.

Starting a task where a drive meets one of its inputs works while tasks lie on a few cartridges
each, and share files with their neighbours there. Otherwise the started tasks soon lie all over the
archive, and each mount pays only a few of their debts.
"""

import numpy as np

from carousel.core.plan.certificate import overlap
from carousel.core.plan.demand import Flags, Ints, middles, ranks
from carousel.core.plan.guard import Fallback
from carousel.core.plan.joins import Joins
from carousel.core.plan.layout import Layout

# Of the spare room: the most that an order may leave on disk for later tasks, counting a few tasks
# besides. It is also about what is owed at any time.
LEFT_FRACTION, FEW_TASKS = 1 / 2, 2
STRAY_FRACTION = 1 / 5  # of a campaign's bytes: with more in minor files, a list may save mounts


def task_lists(joins: Joins, layout: Layout, fallback: Fallback) -> dict[int, Ints]:
    """By campaign. A list has the other listed campaigns' tasks too, where inputs link them."""
    room_bytes = LEFT_FRACTION * fallback.least_spare_bytes
    campaigns: list[int] = np.unique(joins.campaign).tolist()
    listed = _leaving_too_much(joins, layout, campaigns, room_bytes)
    for campaign in set(campaigns) - listed:
        tasks = joins.campaign == campaign
        errands = _errands(joins, layout, tasks)
        if errands and _best_order(joins, layout, fallback, tasks, room_bytes)[0] < errands:
            listed.add(campaign)
    if not listed:
        return {}
    tasks = np.isin(joins.campaign, list(listed))
    order = _best_order(joins, layout, fallback, tasks, room_bytes)[1]
    clusters = joins.cluster[order]
    return {
        campaign: order[np.isin(clusters, joins.cluster[joins.campaign == campaign], kind="table")]
        for campaign in sorted(listed)
    }


def _leaving_too_much(
    joins: Joins, layout: Layout, campaigns: list[int], room_bytes: float
) -> set[int]:
    """A file that leads a task starts it at once, so only the others are left waiting."""
    since, until = joins.earliest(layout.turn), np.full(len(joins.files), -1, np.int32)
    np.maximum.at(until, joins.inputs[~layout.leads], layout.turn[joins.task[~layout.leads]])
    task_bytes = np.add.reduceat(joins.size[joins.inputs], joins.starts)

    def too_much(tasks: Flags) -> bool:
        left_bytes = _left_bytes(joins, tasks, since, until)
        return bool(left_bytes + FEW_TASKS * task_bytes[tasks].mean() > room_bytes)

    if not too_much(np.ones(len(joins.counts), np.bool_)):
        return set()
    return {c for c in campaigns if too_much(joins.campaign == c)} or set(campaigns)


def _left_bytes(joins: Joins, tasks: Flags, since: Ints, until: Ints) -> int:
    """The most that inputs of these tasks take at once, while they wait from turn to turn."""
    left = np.zeros(len(joins.files), np.bool_)
    left[joins.inputs[tasks[joins.task]]] = True
    left &= since < until
    held = overlap(since[left], until[left], joins.size[left], int(until.max()) + 2)
    return int(held.max())


def _errands(joins: Joins, layout: Layout, tasks: Flags) -> int:
    """The pairs of a home and a cartridge with minor inputs of its tasks, if those are many."""
    edges = tasks[joins.task]
    minor, its = edges & ~layout.leads, np.zeros((2, len(joins.files)), np.bool_)
    its[0, joins.inputs[edges]] = its[1, joins.inputs[minor]] = True
    if joins.size[its[1]].sum() <= STRAY_FRACTION * joins.size[its[0]].sum():
        return 0
    home = layout.home[joins.task[minor]].astype(np.int64)
    return len(np.unique(home * len(layout.rank) + joins.cartridge[joins.inputs[minor]]))


def _best_order(
    joins: Joins, layout: Layout, fallback: Fallback, tasks: Flags, room_bytes: float
) -> tuple[int, Ints]:
    """Its mounts and its tasks. The guard's will do, or any that leaves little on disk."""
    middle = middles(joins.task, layout.rank[joins.cartridge[joins.inputs]], len(joins.counts))
    turns = [fallback.turn]
    for turn in (np.arange(len(middle), dtype=np.int32), ranks(np.argsort(middle, kind="stable"))):
        if _left_bytes(joins, tasks, joins.earliest(turn), joins.latest(turn)) <= room_bytes / 2:
            turns.append(turn)
    its = np.unique(joins.inputs[tasks[joins.task]])

    def mounts(turn: Ints) -> int:
        files = its[np.argsort(joins.earliest(turn)[its], kind="stable")]
        batch = np.cumsum(joins.size[files]) // max(int(room_bytes), 1)
        return len(np.unique(batch * len(layout.rank) + joins.cartridge[files]))

    least, turn = min(((mounts(turn), turn) for turn in turns), key=lambda pair: pair[0])
    order = np.argsort(turn)
    return least, order[tasks[order]]
