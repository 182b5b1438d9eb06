"""A campaign's failures, counted by cause, host and cartridge."""

import heapq

import numpy as np
from numpy.typing import NDArray

from carousel.core.catalog.campaign import Campaign, FailureGroup
from carousel.core.catalog.records import Failure, TasksChanged, TaskState

MAX_FAILURE_GROUPS = 100  # of each kind, for each campaign; the least recent go under OTHERS
MAX_BAD_INPUTS = 10_000  # likewise, of that kind: each is for its owner to mend
MAX_TASKS_NOTED = 64  # of those that one input holds. The rest are taken to fare as these do
OTHERS = "(others)"


def add(campaign: Campaign, kind: str, key: str, more: FailureGroup) -> None:
    groups = campaign.facts.failure_groups.setdefault(kind, {})
    most = MAX_BAD_INPUTS if kind == "input" else MAX_FAILURE_GROUPS
    if key not in groups and len(groups) - (OTHERS in groups) >= most:
        by_age = ((groups[its].at, its) for its in groups if its != OTHERS)
        for _, its in heapq.nsmallest(most // MAX_FAILURE_GROUPS, by_age):
            oldest = groups.pop(its)
            oldest.count += groups[OTHERS].count if OTHERS in groups else 0
            groups[OTHERS] = oldest
    more.count += groups[key].count if key in groups else 0
    groups[key] = more


def add_input(campaign: Campaign, tasks: NDArray[np.int32], record: TasksChanged) -> None:
    """Note that these tasks are held for an input. One that was so before is not counted twice."""
    latest = Failure(campaign.id, int(tasks[0]), 0, 0, 0, "", record.reason, "")
    noted = tasks[:: -(-len(tasks) // MAX_TASKS_NOTED)].tolist()
    if earlier := campaign.facts.failure_groups.get("input", {}).get(record.reason):
        stayed = np.setdiff1d(_still_held(campaign, earlier), tasks, assume_unique=True).tolist()
        earlier.count, noted = _in_proportion(earlier, stayed), (stayed + noted)[:MAX_TASKS_NOTED]
    add(campaign, "input", record.reason, FailureGroup(len(tasks), latest, record.at, noted))


def held_by_input(campaign: Campaign) -> dict[str, int]:
    """Count the tasks that are held for an input now, each under its latest reason."""
    groups, seen = campaign.facts.failure_groups.get("input", {}), set[int]()
    held: dict[str, list[int]] = {}
    for key in sorted(groups.keys() - {OTHERS}, key=lambda key: (-groups[key].at, key)):
        held[key] = [task for task in _still_held(campaign, groups[key]) if task not in seen]
        seen.update(held[key])
    counts, unnoted = {}, campaign.facts.counts[TaskState.UNREADABLE] - len(seen)
    for key, tasks in held.items():
        more = min(_in_proportion(groups[key], tasks) - len(tasks), unnoted)
        counts[key], unnoted = len(tasks) + more, unnoted - more
    return counts | {OTHERS: unnoted}


def _still_held(campaign: Campaign, group: FailureGroup) -> list[int]:
    noted = group.tasks or [group.latest.task]  # earlier releases noted only that
    return [task for task in noted if campaign.state[task] == TaskState.UNREADABLE]


def _in_proportion(group: FailureGroup, tasks: list[int]) -> int:
    return group.count * len(tasks) // max(len(group.tasks), 1)
