"""Starting tasks out of turn, for a campaign that the tasks of lighter ones keep out.

Tasks with several inputs take what the guard grants as they fall due, and one campaign may always
have one due. Another then gets nothing, whatever its weight and its reserve. Once that has lasted,
a batch of its tasks goes first. What they leave on disk for other tasks could clog the buffer, so a
batch goes only if that is little. Room is booked as for any task, and every read asks the guard.
"""

import math
from dataclasses import dataclass

from carousel.core.plan.planner import PLAIN
from carousel.core.plan.progress import UNREAD, Progress
from carousel.core.recall.budgets import Account, Budgets
from carousel.core.recall.filters import Filters
from carousel.core.recall.outlook import Outlook
from carousel.core.recall.starter import MAX_AT_ONCE, Starter

PATIENCE_FRACTION = 1 / 4  # of the buffer: a campaign is kept out once so much is booked without it
LANE_FRACTION = 1 / 4  # of the buffer: each that overtakes has its part of this, or its reserve
MAX_LOTS = 32  # in a batch of tasks with one input


@dataclass(slots=True)
class Batch:
    tasks: list[int]  # the next is last
    stakes_bytes: int  # the most that they leave on disk
    single: bool = False  # they have one input each, and are given by that file


@dataclass(frozen=True, slots=True)
class _Singles:
    """This starts a task with one input, by making its file a debt."""

    progress: Progress

    def unread_bytes(self, file: int) -> int:
        progress = self.progress
        return progress.plan.demand.size.item(file) if progress.state_at[file] == UNREAD else 0

    def start_now(self, file: int, filters: Filters) -> bool:
        passes = bool(filters.open_visit[self.progress.kind_of(file)])
        if passes and self.progress.state_at[file] == UNREAD:
            self.progress.owe(file, self.unread_bytes(file))
        return passes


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
        reading = {c: a for c, a in accounts if c in allotments and a.unread}
        served = [
            c for c, a in reading.items() if not (a.starved or a.queue.stalled or a.queue.single)
        ]
        lightest = min([allotments[c].drive_weight for c in served], default=math.inf)
        loads = self._outlook.loads
        lowest = min([loads[c].priority for c in served], default=math.inf)
        self.batches = {
            c: batch for c, batch in self.batches.items() if batch.tasks and c in reading
        }
        self._since = {
            campaign: self._since.get(campaign, booked_bytes)
            for campaign, account in reading.items()
            if account.starved and account.reserve
            if allotments[campaign].drive_weight > lightest or loads[campaign].priority > lowest
        }
        for campaign, since_bytes in self._since.items():
            waited = booked_bytes - since_bytes > PATIENCE_FRACTION * buffer_bytes
            if waited and campaign not in self.batches:
                self._since[campaign] = booked_bytes
                taken_bytes = sum([batch.stakes_bytes for batch in self.batches.values()])
                most_bytes = max(stakes_bytes - taken_bytes, 0)
                batch = self._next_batch(starter, reading[campaign], most_bytes)
                if batch.tasks and batch.stakes_bytes <= most_bytes:
                    self.batches[campaign] = batch
        self._lane_bytes = LANE_FRACTION * buffer_bytes / max(len(self.batches), 1)

    def _next_batch(self, starter: Starter, account: Account, most_bytes: float) -> Batch:
        """Of tasks with one input, only those wait whose files joined tasks read too."""
        if not account.queue.single:
            tasks, left_bytes = starter.next_in_turn(account.queue.id)
            if len(tasks):
                return Batch(tasks[::-1].tolist(), left_bytes)
        progress, plan, files = self._progress, self._progress.plan, list[int]()
        if account.unread > most_bytes:
            return Batch(files, 0)
        lots = progress.lots_of(progress.column[account.queue.id])
        lots = lots[(progress.unread[lots] > 0) & (plan.kinds.role[plan.lot_kind[lots]] != PLAIN)]
        for lot in lots[:MAX_LOTS].tolist():
            shelf = progress.shelf(plan.lot_cartridge.item(lot))
            its = shelf[(plan.lot[shelf] == lot) & (progress.state[shelf] == UNREAD)]
            files += its[: MAX_AT_ONCE - len(files)].tolist()
        return Batch(files[::-1], int(plan.demand.size[files].sum()), single=True)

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
            its = _Singles(progress) if batch.single else starter
            while batch.tasks and campaign not in budgets.soft:
                cost_bytes = its.unread_bytes(batch.tasks[-1])
                if cost_bytes > budgets.short_of_bytes(campaign, progress, self._lane_bytes):
                    break
                if cost_bytes > min(headroom_bytes, budgets.room_bytes(campaign, progress)):
                    if 2 * cost_bytes <= coming_bytes:
                        self.kept_bytes = max(self.kept_bytes, cost_bytes)
                    break
                if its.start_now(batch.tasks.pop(), filters):
                    headroom_bytes -= cost_bytes
                else:
                    batch.tasks.clear()  # the rest might leave more than was reckoned
