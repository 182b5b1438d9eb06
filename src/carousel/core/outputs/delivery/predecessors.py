"""Lists a task's earlier outputs as superseded, in the manifest that lists its new output.

So two outputs of one task never stand at one place, even if the campaign that made the earlier
one has left that place, or its retraction worker is behind.
See journal/bugs/moved-redo-leaves-two-outputs-standing.md.
"""

from collections.abc import Iterator

import numpy as np

from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.records import TaskFlag, TaskState
from carousel.core.catalog.steps import NONE
from carousel.core.context import Context
from carousel.core.interface import Commit
from carousel.core.outputs.delivery import delivery_items
from carousel.core.outputs.delivery.owed import flagged
from carousel.core.outputs.delivery.routines import Routine, look_up
from carousel.core.outputs.replicas.needs import Tasks
from carousel.protocol.delivery import Entry
from carousel.protocol.location import place_of


class Predecessors:
    """Of one campaign's outputs, at its present place."""

    def __init__(self, context: Context, campaign: Campaign) -> None:
        self._context, self._campaign, self._place = context, campaign, campaign.place
        self._indexes: dict[Campaign, tuple[Tasks, Tasks]] = {}  # a redo's sorted keys, and rows

    def untold(self, tasks: list[int]) -> dict[Campaign, Tasks]:
        """Return the earlier outputs of these tasks that the manifests here may call standing."""
        found = {}
        for member, rows in self._earlier(np.array(tasks)):
            rows = rows[member.state[rows] == TaskState.SUPERSEDED]
            if len(rows := rows[~self._is_told(member, rows)]):
                found[member] = np.sort(rows)
        return found

    def entries(self, untold: dict[Campaign, Tasks]) -> Routine[list[Entry] | str]:
        """Return their entries, or the reason why the ledger cannot be read."""
        entries = []
        for member, rows in untold.items():
            commits: list[Commit] | str = yield look_up(self._context, member, rows)
            if isinstance(commits, str):
                return commits
            packed = delivery_items.delivery_items(self._context.catalog, member, commits)
            entries += [
                delivery_items.entry("superseded", delivery_item) for delivery_item in packed
            ]
        return entries

    def is_untold(self, entry: Entry) -> bool:
        member = self._context.catalog.campaign(entry.campaign)
        return not self._is_told(member, np.array([entry.task_id]))[0]

    def _is_told(self, member: Campaign, rows: Tasks) -> Tasks:
        return flagged(member, rows, TaskFlag.RETRACTED) & (member.place == self._place)

    def _earlier(self, rows: Tasks) -> Iterator[tuple[Campaign, Tasks]]:
        """Yield the same tasks' rows in each earlier campaign that has ever delivered here."""
        campaign, root = self._campaign, self._campaign.root
        if step := campaign.step:
            found = rows[:0]
            while len(rows := np.setdiff1d(step.previous.values[rows], [NONE])):
                found = np.union1d(found, rows)
            yield campaign, found
            return
        for member in root.family[: root.family.index(campaign)]:
            if any(place_of(there.url) == self._place for there in member.destinations):
                keys = root.versions.keys(campaign, rows)
                yield member, keys if member is root else self._rows_in(member, keys)

    def _rows_in(self, redo: Campaign, keys: Tasks) -> Tasks:
        if redo not in self._indexes:
            own = redo.root.versions.keys(redo, np.arange(redo.tasks.count))
            self._indexes[redo] = np.sort(own), np.argsort(own).astype(np.int32)
        own, rows = self._indexes[redo]
        places = np.searchsorted(own, keys).clip(max=len(own) - 1)
        return np.asarray(rows[places[own[places] == keys]])
