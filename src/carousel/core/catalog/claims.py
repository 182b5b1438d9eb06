"""Steps' claims on outputs. Like those on staged files, they follow from the tasks' states."""

from collections.abc import Collection
from typing import Any

import numpy as np
from numpy.typing import NDArray

from carousel.core.catalog.campaign import Campaign, Step
from carousel.core.catalog.records import Phase, TaskFlag, TaskState
from carousel.core.catalog.state import Catalog
from carousel.core.catalog.steps import Ints, any_in_runs


def claimed(root: Campaign, keys: Ints, passed: dict[int, Ints] | None = None) -> Any:
    """Which of these outputs some step has yet to read. `passed` says, by step, which of them are
    known to have no file for it.
    """
    wanted = np.full(len(keys), bool(root.supplies and not root.supplies.ended))
    for reader, step in live_readers(root):
        wanted |= claimed_by(reader, step, keys, (passed or {}).get(reader.id, False))
    return wanted


def claimed_by(
    reader: Campaign, step: Step, keys: Ints, passed: Ints | bool, given_up: Ints | None = None
) -> NDArray[np.bool_]:
    """A task that was abandoned only with its parent's may come back, and so keeps its claims.
    `given_up` are rows of the step that are to count as abandoned by its owner.
    """
    read, tasks, counts = step.readers_of(keys)
    wanted: NDArray[np.bool_] = ~read & ~np.asarray(passed) & reader.facts.growing
    rows = step.row.values[tasks]
    unfinished = (reader.state[rows] < TaskState.ABANDONED) | reader.follows(rows)
    if given_up is not None:
        unfinished &= ~np.isin(rows, given_up)
    wanted[read] = any_in_runs(unfinished, counts)
    return wanted


def consumers(root: Campaign, onlookers: Collection[int]) -> list[tuple[Campaign, Step]]:
    """The steps whose reading lets its intermediate outputs go."""
    return [
        (reader, step)
        for reader, step in live_readers(root)
        if reader.id not in onlookers
        and not (reader.spec.outputs_of and reader.spec.outputs_of.sample)
    ]


def consumed_by(reader: Campaign, step: Step, keys: Ints) -> NDArray[np.bool_]:
    """Which of these outputs the step has read and committed."""
    read, tasks, counts = step.readers_of(keys)
    read[read] = ~any_in_runs(reader.versions.states(tasks) != TaskState.COMMITTED, counts)
    return read


def live_readers(root: Campaign) -> list[tuple[Campaign, Step]]:
    return [(c, c.step) for c in root.readers if c.step and c.facts.phase != Phase.CANCELLED]


def unreadable(catalog: Catalog, member: Campaign, rows: Ints | slice) -> NDArray[np.bool_]:
    """Which of these tasks have a valid output that should be on the nodes, and none in reach."""
    good = np.array([*(node.standing == "good" for node in catalog.site.nodes), False])
    holders, dropped = member.holders[rows], member.flags[rows] & np.uint8(TaskFlag.DROPPED) > 0
    accounted = good[holders[:, 0]] | good[holders[:, 1]] | dropped
    return np.asarray((member.state[rows] == TaskState.COMMITTED) & ~accounted)


def gone(root: Campaign, keys: Ints) -> NDArray[np.bool_]:
    """Which of these committed tasks have no copy of their output left, nor hope of one."""
    found = np.zeros(len(keys), np.bool_)
    for member, at, rows in root.versions.locate(keys):
        absent = member.is_gone(rows) | (member.flags[rows] & int(TaskFlag.DROPPED) > 0)
        found[at] = (member.state[rows] == TaskState.COMMITTED) & absent
    return found


def left_undone(root: Campaign, keys: Ints) -> NDArray[np.bool_]:
    """Say which of these tasks a cancelled redo has left for another to take up."""
    cannot_commit = root.versions.states(keys) == TaskState.ABANDONED
    return np.asarray(cannot_commit & ~root.versions.given_up(keys))


def lacking(root: Campaign, keys: Ints) -> NDArray[np.bool_]:
    """Say which of these outputs are not there, and will come only if a redo makes them again."""
    cancelled = any(redo.left_undone for redo in root.family[1:])
    return gone(root, keys) | (cancelled and left_undone(root, keys))


def unfinished_supplier(campaign: Campaign) -> Campaign | None:
    """Return the supplier of a step with `with_raw`, if that has yet to copy some shared file.

    The step has no claims meanwhile, since its files could take the room that the copy needs.
    """
    if not (campaign.step and campaign.step.raw and (supplier := campaign.step.supplier)):
        return None
    states = supplier.versions.states(np.arange(supplier.tasks.count))
    return supplier if (states != TaskState.COMMITTED).any() else None


def passes_through(root: Campaign) -> bool:
    """Whether its outputs are removed by a step's progress."""
    drops = any(member.destination and member.destination.drop for member in root.family)
    return root.spec.intermediate or (drops and bool(root.readers))


def priority_for_slots(campaign: Campaign) -> int:
    """A step that paces a campaign ranks at least as high, or a lesser one could stop them both."""
    step, own = campaign.step, campaign.facts.priority
    paced = step.parent.family if step and passes_through(step.parent) else []
    return max([own, *(priority_for_slots(member) for member in paced if not member.ended)])
