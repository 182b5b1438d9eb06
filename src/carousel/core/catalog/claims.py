"""Steps' claims on outputs. Like those on staged files, they follow from the tasks' states."""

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
        read, tasks, counts = step.readers_of(keys)
        if reader.facts.growing:
            wanted |= ~read & ~np.asarray((passed or {}).get(reader.id, False))
        wanted[read] |= any_in_runs(reader.versions.states(tasks) < TaskState.ABANDONED, counts)
    return wanted


def consumed(root: Campaign, keys: Ints) -> NDArray[np.bool_]:
    """Which of these outputs some step, other than a sample, has read and committed."""
    done = np.zeros(len(keys), np.bool_)
    for reader, step in live_readers(root):
        if reader.spec.outputs_of and not reader.spec.outputs_of.sample:
            read, tasks, counts = step.readers_of(keys)
            done[read] |= ~any_in_runs(reader.versions.states(tasks) != TaskState.COMMITTED, counts)
    return done


def live_readers(root: Campaign) -> list[tuple[Campaign, Step]]:
    return [(c, c.step) for c in root.readers if c.step and c.facts.phase != Phase.CANCELLED]


def gone(catalog: Catalog, root: Campaign, keys: Ints) -> NDArray[np.bool_]:
    """Which of these committed tasks have no copy of their output left, nor hope of one."""
    nodes = catalog.site.nodes
    exists = np.array([*(node.standing != "destroyed" for node in nodes), False])
    found = np.zeros(len(keys), np.bool_)
    for member, at, rows in root.versions.locate(keys):
        holders, dropped = member.holders[rows], member.flags[rows] & np.uint8(TaskFlag.DROPPED) > 0
        kept = (exists[holders[:, 0]] | exists[holders[:, 1]]) & ~dropped
        found[at] = (member.state[rows] == TaskState.COMMITTED) & ~kept
    return found
