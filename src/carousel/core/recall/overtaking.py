"""Starting tasks out of turn, for a campaign that the tasks of lighter ones keep out.

Tasks with several inputs take what the guard grants as they fall due, and one campaign may always
have one due. Another then gets nothing, whatever its weight and its reserve. Once that has lasted,
a batch of its tasks goes first. What they leave on disk for other tasks could clog the buffer, so a
batch goes only if that is little. Room is booked as for any task, and every read asks the guard.
"""

import math
from dataclasses import dataclass

from carousel.core.plan.progress import Progress
from carousel.core.recall.budgets import Budgets
from carousel.core.recall.filters import Filters
from carousel.core.recall.outlook import Outlook
from carousel.core.recall.starter import Starter

PATIENCE_FRACTION = 1 / 4  # of the buffer: a campaign is kept out once so much is booked without it
LANE_FRACTION = (
    1 / 4
)  # of the buffer, split among those that overtake: each may have it or its reserve


@dataclass(slots=True)
class Batch:
    tasks: list[int]  # the next is last
    stakes_bytes: int  # the most that they leave on disk


class Overtaking:
    def __init__(self, progress: Progress, budgets: Budgets, outlook: Outlook) -> None:
        self._progress, self._budgets, self._outlook = progress, budgets, outlook
        self._since: dict[int, int] = {}  # by campaign that has nothing: in `booked_bytes`
        self._lane_bytes = 0.0
        self.batches: dict[int, Batch] = {}  # by campaign
        self.kept_bytes = 0  # of what the guard grants: for a task that waits to overtake

    def review(self, starter: Starter, buffer_bytes: int, stakes_bytes: float) -> None:
        """Find who is kept out. All batches together may leave `stakes_bytes` on disk."""
        allotments, booked_bytes = self._outlook.allotments, self._progress.booked_bytes
        accounts = self._budgets.accounts.items()
        joined = {c: a for c, a in accounts if c in allotments and a.unread and not a.queue.single}
        served = [c for c, a in joined.items() if not (a.starved or a.queue.stalled)]
        lightest = min([allotments[c].drive_weight for c in served], default=math.inf)
        loads = self._outlook.loads
        lowest = min([loads[c].priority for c in served], default=math.inf)
        self.batches = {
            c: batch for c, batch in self.batches.items() if batch.tasks and c in joined
        }
        self._since = {
            campaign: self._since.get(campaign, booked_bytes)
            for campaign, account in joined.items()
            if account.starved and account.reserve
            if allotments[campaign].drive_weight > lightest or loads[campaign].priority > lowest
        }
        for campaign, since_bytes in self._since.items():
            waited = booked_bytes - since_bytes > PATIENCE_FRACTION * buffer_bytes
            if waited and campaign not in self.batches:
                self._since[campaign] = booked_bytes
                tasks, left_bytes = starter.next_in_turn(campaign)
                taken_bytes = sum([batch.stakes_bytes for batch in self.batches.values()])
                if len(tasks) and left_bytes <= max(stakes_bytes - taken_bytes, 0):
                    self.batches[campaign] = Batch(tasks[::-1].tolist(), left_bytes)
        self._lane_bytes = LANE_FRACTION * buffer_bytes / max(len(self.batches), 1)

    def start(
        self, starter: Starter, filters: Filters, headroom_bytes: float, coming_bytes: float
    ) -> None:
        """The guard is sure to grant `headroom_bytes` now, and about `coming_bytes` once the tasks
        that have started are done. If keeping room has stopped everything, that was wrong.
        """
        progress, budgets, self.kept_bytes = self._progress, self._budgets, 0
        if budgets.jammed:
            self.batches, self._since = {}, {}
        for campaign, batch in self.batches.items():
            while batch.tasks and campaign not in budgets.soft:
                cost_bytes = starter.unread_bytes(batch.tasks[-1])
                if cost_bytes > budgets.short_of_bytes(campaign, progress, self._lane_bytes):
                    break
                if cost_bytes > min(headroom_bytes, budgets.room_bytes(campaign, progress)):
                    if 2 * cost_bytes <= coming_bytes:
                        self.kept_bytes = max(self.kept_bytes, cost_bytes)
                    break
                if starter.start_now(batch.tasks.pop(), filters):
                    headroom_bytes -= cost_bytes
                else:
                    batch.tasks.clear()  # the rest might leave more than was reckoned
