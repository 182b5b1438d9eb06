"""Runs those tasks of a queued redo that a step with `with_raw` waits for.

The step's task holds its files until its parent's task has run again, and the redo may not fit
until those files have gone. But the parent's task reads no other file, and ends first. So it needs
no room, no read and no turn in any proof: it *rides* on the step's task, whose claims all stay.

The redo's other tasks are deferred until it is let in, which makes its early tasks ordinary tasks.
An early task that nothing waits for any more goes back to them. A step's own repeated tasks ride
likewise, on a later step's.
"""

from collections.abc import Collection

import numpy as np

from carousel.core.catalog import records as r
from carousel.core.catalog.campaign import LAST_CLAIMING, Campaign
from carousel.core.catalog.records import Cause, Phase, TaskFlag, TaskState
from carousel.core.catalog.ties import head_of
from carousel.core.context import Context
from carousel.core.plan.demand import Flags, Ints
from carousel.core.recall.campaign_admission import CampaignAdmission
from carousel.core.steps.raw import ENTERING, prospects
from carousel.core.tasks.attempts import TaskQueue


class EarlyRedoTasks:
    def __init__(
        self, context: Context, admissions: CampaignAdmission, kept_out: Collection[Campaign]
    ) -> None:
        self._context, self._admissions, self._kept_out = context, admissions, kept_out
        self._reviewed: dict[int, set[int]] = {}  # by production: those whose early tasks are right

    def changed(self, campaign: Campaign) -> None:
        """Tasks of this campaign may have begun or ceased to wait, or to be waited for."""
        if (production := head_of(campaign).id) in self._reviewed:
            del self._reviewed[production]
            self._context.wake(self._context.now)

    def review(self, queue: TaskQueue) -> None:
        """Bring the early tasks of a redo or a step into line with the tasks that wait for it."""
        campaign, admissions = queue.campaign, self._admissions
        if not (queue.id in admissions.in_part or admissions.has_turned_away(queue)):
            return
        production = head_of(campaign).id
        if queue.id in self._reviewed.get(production, ()) or not admissions.is_indexed(queue):
            return
        early_tasks = np.flatnonzero(campaign.rides())
        self._queue_again(campaign, early_tasks[~_awaited(campaign, early_tasks)])
        waiting = self._waiting(campaign)
        if (awaited := _awaited(campaign, waiting)).any():
            self._start(queue, waiting[awaited], waiting[~awaited])
        self._reviewed.setdefault(production, set()).add(queue.id)

    def _waiting(self, campaign: Campaign) -> Ints:
        """Return the rows that a redo has added, and that have yet to be let in."""
        waiting = campaign.follows() & (campaign.state == TaskState.DEFERRED)
        if campaign is not campaign.root and campaign.facts.phase == Phase.QUEUED:
            return np.flatnonzero(waiting | (campaign.state <= LAST_CLAIMING))
        rows = np.flatnonzero(waiting & campaign.active)
        if len(rows) and (step := campaign.step):
            theirs = prospects(step, step.key.values[rows], self._kept_out)
            return np.asarray(rows[theirs <= ENTERING])
        return rows

    def _start(self, queue: TaskQueue, early_tasks: Ints, others: Ints) -> None:
        context, campaign = self._context, queue.campaign
        self._admissions.note_early_tasks(queue)
        context.record(r.OutputsFlagged(context.now, queue.id, r.pack(early_tasks), TaskFlag.RIDES))
        if len(deferred := early_tasks[campaign.state[early_tasks] == TaskState.DEFERRED]):
            why = "a step that holds their files waits for them"
            context.set_tasks(queue.id, deferred, TaskState.OPEN, why, Cause.PARENT)
        if not campaign.active:
            self._queue_again(campaign, others[campaign.state[others] <= LAST_CLAIMING])
            context.set_phase(queue.id, Phase.ACTIVE)

    def _queue_again(self, campaign: Campaign, rows: Ints) -> None:
        if len(rows):
            why = "they are queued for room"
            self._context.set_tasks(campaign.id, rows, TaskState.DEFERRED, why, Cause.PARENT)


def _awaited(campaign: Campaign, rows: Ints) -> Flags:
    """Say for which of these tasks some later step's task waits, with claims of its own."""
    keys, found = campaign.root.versions.keys(campaign, rows), np.zeros(len(rows), np.bool_)
    for reader in campaign.root.readers if len(rows) else ():
        if (step := reader.step) and step.raw and reader.active:
            is_read, readers, _ = step.readers_of(keys)
            theirs = step.row.values[readers]
            state, rides = reader.state[theirs], reader.rides(theirs)
            waits = state <= LAST_CLAIMING
            queued = rides | (reader.follows(theirs) & (state == TaskState.DEFERRED))
            waits[queued] = _awaited(reader, theirs[queued])
            found[is_read] |= waits
    return found
