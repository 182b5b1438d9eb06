"""Finds out which outputs of a `collect` would be the last versions of their tasks."""

from collections.abc import Callable
from functools import partial

import numpy as np

from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.claims import unreadable
from carousel.core.catalog.records import TaskFlag
from carousel.core.catalog.state import COMMITTED
from carousel.core.catalog.succession import is_delivered
from carousel.core.context import Context, Sighting
from carousel.core.outputs.collection import succeeded
from carousel.core.outputs.lookout import LOOK_OUTPUTS
from carousel.core.outputs.needs import Tasks
from carousel.core.outputs.owed import Mask, flagged, owed

_ARRIVED = TaskFlag.DELIVERED | TaskFlag.LISTED | TaskFlag.ONCE_DELIVERED


class HeirSearch:
    """Has a node look for the successors of some superseded outputs, through any outage."""

    def __init__(
        self,
        context: Context,
        campaign: Campaign,
        tasks: Tasks,
        wanted: Callable[[], bool],
        then: Callable[[Tasks], None],
    ) -> None:
        """`then` hears which of the tasks must keep their files, if that is still `wanted`."""
        self._context, self._campaign, self._wanted, self._then = context, campaign, wanted, then
        self._tasks = tasks[flagged(campaign, tasks, _ARRIVED)]
        self._seen: dict[tuple[Campaign, int], bool] = {}  # by each successor that was looked for
        self._unsought: tuple[Campaign, Tasks] | None = None  # some of the others
        self.outage = ""  # that the last look met

    def advance(self) -> None:
        context, campaign, self._unsought = self._context, self._campaign, None
        if not self._wanted():
            return
        if campaign.facts.collects_unreplaced or not len(self._tasks):
            self._then(self._tasks[:0])
            return
        safe = succeeded(context.catalog, campaign, self._tasks, self._counts)
        if sought := self._unsought:
            context.look_for_files(*sought, partial(self._heard, *sought), anywhere=True)
        else:
            self._then(self._tasks[~safe])

    def _counts(self, heir: Campaign, rows: Tasks) -> Mask:
        """One counts if it was seen, or if the nodes have it and are to deliver it again."""
        rows, places = np.unique(rows, return_inverse=True)
        delivered = rows[(heir.state[rows] == COMMITTED) & is_delivered(heir, rows)]
        unsought = [row for row in delivered.tolist() if (heir, row) not in self._seen]
        if unsought and heir.destination:
            self._unsought = heir, np.array(unsought[:LOOK_OUTPUTS])
        seen = np.array([self._seen.get((heir, row), False) for row in rows.tolist()], np.bool_)
        due = owed(heir, rows) & ~unreadable(self._context.catalog, heir, rows)
        return np.asarray((seen | due)[places])

    def _heard(self, heir: Campaign, rows: Tasks, sighting: Sighting) -> None:
        self.outage = sighting.trouble
        if sighting.trouble:
            self._seen.clear()  # it may be long until the next look succeeds
        else:
            for row, seen in zip(rows.tolist(), sighting.seen.tolist(), strict=True):
                self._seen[heir, row] = seen
        self._context.timers.set(self._context.now, self.advance)
