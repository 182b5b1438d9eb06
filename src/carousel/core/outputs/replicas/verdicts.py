"""What an output found on a storage node is to the catalog."""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from carousel.core.catalog.campaign import LAST_CLAIMING, Campaign
from carousel.core.catalog.state import COMMITTED, Catalog
from carousel.core.outputs.replicas.needs import Tasks, kept
from carousel.protocol.storage import NAMELESS, OutputKey, OutputListing

Column = Sequence[int] | NDArray[Any]


@dataclass(slots=True)
class Found:
    """Outputs of one campaign, whose tasks the catalog knows."""

    campaign: Campaign
    tasks: Tasks
    attempts: NDArray[np.int64]

    def winners(self) -> Tasks:
        """The tasks whose committed output this is, and which should be kept."""
        return np.unique(self.tasks[self.won() & kept(self.campaign, self.tasks)])

    def garbage(self, restored_floor: int, next_id: int) -> NDArray[np.bool_]:
        """Those that can never win, or were delivered and dropped, and that no `collect` holds.

        An attempt from `next_id` on is a later leader's, and this one knows nothing of its task.
        One from before a restore may have won in the part of the log that was lost.
        """
        judged = (restored_floor <= self.attempts) & (self.attempts < next_id)
        wanted = kept(self.campaign, self.tasks) | np.isin(self.tasks, self.campaign.held())
        return np.where(self.won(), ~wanted, judged & ~self.may_win())

    def may_win(self) -> NDArray[np.bool_]:
        """`Campaign.can_win`, for many."""
        campaign = self.campaign
        floors = np.maximum(campaign.attempt[self.tasks], campaign.facts.floor)
        above: NDArray[np.bool_] = self.attempts >= floors
        return above & (campaign.state[self.tasks] <= LAST_CLAIMING)

    def keys(self, chosen: NDArray[np.bool_]) -> list[OutputKey]:
        rows = zip(self.tasks[chosen].tolist(), self.attempts[chosen].tolist(), strict=True)
        return [OutputKey(self.campaign.id, task, attempt) for task, attempt in rows]

    def won(self) -> NDArray[np.bool_]:
        same: NDArray[np.bool_] = self.campaign.attempt[self.tasks] == self.attempts
        return same & (self.campaign.state[self.tasks] >= COMMITTED)


def by_campaign(
    catalog: Catalog, campaigns: Column, tasks: Column, attempts: Column
) -> Iterator[Found]:
    """Outputs of tasks that the catalog does not know are left out, and so are left alone."""
    ids, rows, numbers = (np.asarray(column, np.int64) for column in (campaigns, tasks, attempts))
    for number in np.unique(ids).tolist():
        if 0 <= number < len(catalog.campaigns):
            campaign = catalog.campaigns[number]
            known = (ids == number) & (rows >= 0) & (rows < campaign.tasks.count)
            yield Found(campaign, rows[known], numbers[known])


def forgotten(catalog: Catalog, page: OutputListing) -> list[OutputKey]:
    """Those from before the latest restore whose commits, if they had any, it has not kept."""
    floor = catalog.site.restored_floor
    if not page.attempts or page.attempts[0] >= floor:
        return []
    columns = page.campaigns, page.tasks, page.attempts
    won = {a for its in by_campaign(catalog, *columns) for a in its.attempts[its.won()].tolist()}
    keys = (key for key in map(OutputKey, *columns) if key.campaign != NAMELESS)
    return [key for key in keys if key.attempt < floor and key.attempt not in won]


def of_keys(catalog: Catalog, keys: Sequence[OutputKey]) -> Iterator[Found]:
    columns = [k.campaign for k in keys], [k.task for k in keys], [k.attempt for k in keys]
    return by_campaign(catalog, *columns)
