"""Applies the records that supersede, delete or move a campaign's outputs."""

from collections.abc import Callable

import numpy as np

from carousel.common import units
from carousel.core.catalog import history
from carousel.core.catalog import records as r
from carousel.core.catalog.campaign import NO_NODE, Campaign
from carousel.core.catalog.files import parts_of
from carousel.core.catalog.records import TaskFlag, TaskState
from carousel.core.catalog.steps import Ints

COMMITTED = int(TaskState.COMMITTED)


def supersede(
    campaign: Campaign, record: r.TasksChanged, input_bytes_of: Callable[[Campaign, Ints], int]
) -> None:
    """It ends no claim. All of a campaign's tasks may come at once, so it goes by parts."""
    facts, tasks = campaign.facts, r.unpack(record.tasks)
    if any((campaign.state.take(part) < COMMITTED).any() for part in parts_of(tasks)):
        raise ValueError(f"tasks of {campaign.name} cannot become SUPERSEDED")
    for part in parts_of(tasks):
        valid = int(np.count_nonzero(campaign.state.take(part) == COMMITTED))
        facts.counts[COMMITTED] -= valid
        facts.counts[TaskState.SUPERSEDED] += valid
        campaign.state[part] = TaskState.SUPERSEDED
        campaign.flags[part] &= ~np.uint16(TaskFlag.RETRACTED)  # it may have been reinstated
        campaign.touch(part)
        facts.superseded_input_bytes += input_bytes_of(campaign, part)
        deleted = campaign.flags.take(part) & np.uint8(TaskFlag.DELETED)
        facts.deleted -= int(np.count_nonzero(deleted))
    facts.superseded_output_bytes += record.output_bytes
    facts.withdrawn_bytes = None
    facts.half_redone = {
        n: at
        for n, at in facts.half_redone.items()
        if facts.counts[COMMITTED] and campaign.made_by(n).any()
    }
    facts.redoing = {n: redo for n, redo in facts.redoing.items() if n in facts.half_redone}
    history.changed(campaign, record, len(tasks))


def delete(campaign: Campaign, record: r.OutputsDeleted) -> None:
    tasks = r.unpack(record.tasks)
    campaign.flags[tasks] |= np.uint8(TaskFlag.DROPPED | TaskFlag.DELETED)
    campaign.facts.deleted += int(np.count_nonzero(campaign.state[tasks] == COMMITTED))
    campaign.touch(tasks)
    if not record.intermediate:
        history.decided(
            campaign, record, f"{units.count(len(tasks), 'output')} deleted by the owner"
        )


def move(campaign: Campaign, record: r.OutputsMoved) -> None:
    tasks = r.unpack(record.tasks)
    holders = r.unpack(record.holders).reshape(-1, 2)
    if campaign.destinations:
        _note_lost_holders(campaign, tasks, holders)
    campaign.holders[tasks] = holders
    campaign.unmark_found(tasks)
    campaign.touch(tasks)


def mark_gone(campaign: Campaign, record: r.OutputsGone) -> None:
    """Should a destroyed holder come back after all, its copies are found as spares."""
    nowhere = r.pack(np.full((len(tasks := r.unpack(record.tasks)), 2), NO_NODE))
    move(campaign, r.OutputsMoved(record.at, record.campaign, record.tasks, nowhere))
    campaign.mark_gone(tasks)


def _note_lost_holders(campaign: Campaign, tasks: Ints, new: Ints) -> None:
    """Even one that hands its copy over in good order may still have a write on its way."""
    old, noted = campaign.holders[tasks], campaign.facts.lost_holders
    lost = (old != NO_NODE) & (old != new)
    lost[campaign.flags[tasks] & np.uint8(TaskFlag.DELIVERED) > 0] = False
    nodes, attempts = old[lost], campaign.attempt[tasks[lost.nonzero()[0]]]
    for node in np.unique(nodes).tolist():
        noted[node] = max(noted.get(node, 0), int(attempts[nodes == node].max()))
