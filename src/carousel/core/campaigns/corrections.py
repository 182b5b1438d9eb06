"""Inventory entries that were wrong: their content is replaced, or they are retired.

A plan's certificate rests on the files' sizes, and a running attempt on their bytes. So the tasks
that claim such a file first give up their claims, which voids their attempts. If the file has a new
content, they are then let in again as after a `retry`. A file that only gains a checksum loses its
copies, which were not checked against it, and its tasks keep their claims.

If very many open tasks of a campaign read the file, the campaign as a whole gives up its claims and
is queued again. That takes one small record, where a list of the tasks would stop the leader.
"""

from collections.abc import Callable
from functools import partial
from math import inf
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from carousel.common.units import count, size
from carousel.core.campaigns.intake import Intake
from carousel.core.campaigns.outdated import OutdatedOutputs, corrected_inputs
from carousel.core.catalog import records as r
from carousel.core.catalog.bulk import FileBatch
from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.records import TaskState
from carousel.core.context import Context, Scheduling
from carousel.core.peers.shares import targets
from carousel.core.steps import cascade
from carousel.errors import NoRoom
from carousel.protocol.commands import Outcome

Tasks = NDArray[np.int32]

LISTED_PORTIONS = 4  # of a campaign's open tasks, the most that give up their claims one by one


class _Readers(NamedTuple):
    """One campaign's tasks that read any of the files."""

    campaign: Campaign
    listed: Tasks  # the unfinished ones, except for those that are
    unlisted: int  # open, if the whole campaign is to be queued again
    committed: int

    @property
    def unfinished(self) -> int:
        return len(self.listed) + self.unlisted


class Corrections:
    def __init__(
        self, context: Context, scheduler: Scheduling, intake: Intake, outdated: OutdatedOutputs
    ) -> None:
        self._outdated = outdated
        self._context, self._scheduler, self._intake = context, scheduler, intake
        if any(isinstance(record, r.FilesCorrected) for record in context.catalog.site.inventory):
            context.timers.set(context.now, self._resume)

    def review(self, batch: FileBatch) -> Outcome:
        """What `apply` would do. Raises if it may not."""
        return self._review(batch, self._readers(batch))

    def require_room(self, batch: FileBatch) -> None:
        """Raise if `apply` would, with no search for readers unless a file is too large."""
        if self._too_large(batch):
            self.review(batch)

    def to_requeue(self, batch: FileBatch) -> list[Campaign]:
        """Return the campaigns that `apply` would queue again. Raises as `review` does."""
        self._review(batch, readers := self._readers(batch))
        return [it.campaign for it in readers if it.unlisted]

    def requeue(self, campaign: Campaign) -> None:
        """Call this in a turn of its own before `apply`, whose turn is then short."""
        if campaign.active and campaign.unfinished:
            self._context.set_phase(campaign.id, r.Phase.QUEUED)

    def apply(self, blob: str, batch: FileBatch, then: Callable[[Outcome], None]) -> Outcome:
        """Call `then` once the claims of the tasks that run again bind every node."""
        context, readers = self._context, self._readers(batch)
        outcome = self._review(batch, readers)
        for reader in readers:
            if reader.unlisted:
                self.requeue(reader.campaign)
        affected = [(x.campaign, x.listed) for x in readers if len(x.listed)]
        state = TaskState.ABANDONED if batch.retired else TaskState.DEFERRED
        reason = f"an input was {'retired' if batch.retired else 'corrected'} in the inventory"
        for campaign, tasks in affected:
            follows = batch.retired and campaign.step  # so it keeps the outputs that it was to read
            cause = r.Cause.PARENT if follows else r.Cause.OTHER
            context.set_tasks(campaign.id, tasks, state, reason, cause)
        for step in self._steps_sharing(batch):
            cascade.void_attempts(context, step, np.arange(step.versions.count), reason)
            if step.step and step.step.supplier and not batch.retired:
                self._outdated.mark(step.step.supplier)  # which may have no copy just now
        retired = np.asarray(batch.ids)[: None if batch.retired else 0]
        reported = self._outdated.reported_among(retired, [it.campaign for it in readers])
        context.catalog.attach(blob, batch)
        context.record(r.FilesCorrected(context.now, blob, context.next_id))
        self._outdated.note_scan(reported, reported[:0])  # retiring a changed file ends no alarm
        for reader in readers:
            if reader.committed and not batch.retired:
                self._outdated.mark(reader.campaign)
        waiting = set() if batch.retired else {campaign.id for campaign, _ in affected}

        def bound(campaign: Campaign) -> None:
            waiting.remove(campaign.id)
            if not waiting:
                then(outcome)

        if not waiting:
            then(outcome)
            return outcome
        for campaign, tasks in affected:
            decided = partial(self._intake.when_claims_bind, campaign, partial(bound, campaign))
            self._scheduler.retry(campaign, tasks, decided)
        return outcome

    def _resume(self) -> None:
        """An earlier leader may have ended before it let a correction's tasks in again."""
        catalog = self._context.catalog
        for campaign in catalog.unsealed():
            if campaign.facts.counts[TaskState.DEFERRED] and campaign.unfinished:
                tasks, files = corrected_inputs(catalog, campaign)
                # Deferring a task raises its floor, so these have not been deferred since.
                due = campaign.attempt[tasks] <= catalog.files.corrected[files]
                if len(tasks := tasks[due & (campaign.state[tasks] == TaskState.DEFERRED)]):
                    self._scheduler.retry(campaign, np.unique(tasks), lambda: None)

    def _readers(self, batch: FileBatch) -> list[_Readers]:
        catalog, files = self._context.catalog, np.unique(_rewritten(batch)).astype(np.int32)
        most = LISTED_PORTIONS * self._context.settings.portions.files
        campaigns = (catalog.campaigns[n] for n in catalog.sealing.may_read(files) if len(files))
        found = (_readers_of(it, files, inf if batch.retired else most) for it in campaigns)
        return list(filter(None, found))

    def _steps_sharing(self, batch: FileBatch) -> list[Campaign]:
        """Those that have any of the files as a shared one."""
        return [
            supplier.supplies
            for supplier in self._context.catalog.unsealed()
            if supplier.supplies and np.isin(supplier.tasks.inputs, _rewritten(batch)).any()
        ]

    def _review(self, batch: FileBatch, readers: list[_Readers]) -> Outcome:
        tasks = sum(x.unfinished for x in readers)
        files, parts = len(_rewritten(batch)), []
        if gained := len(batch.size) - files:
            what = "gained a checksum or returned with one"
            parts.append(f"{count(gained, 'file')} {what}, so any staged are read again")
        if files:
            parts.append(f"{count(files, 'file')} {'retired' if batch.retired else 'corrected'}")
        if tasks:
            if refusal := self._too_large(batch):
                raise refusal
            fate = "abandoned" if batch.retired else "started anew"
            each = _by_campaign({x.campaign.name: x.unfinished for x in readers})
            parts.append(f"{count(tasks, 'task')} {fate} ({each}), with any staged inputs given up")
        if outputs := sum(x.committed for x in readers):
            each = _by_campaign({x.campaign.name: x.committed for x in readers})
            parts.append(
                f"{count(outputs, 'output')} came from the old content ({each}): "
                "`carousel inventory outdated` lists them"
            )
        if names := [step.name for step in self._steps_sharing(batch) if not step.ended]:
            parts.append(f"steps that share a file run no task on its old copy: {', '.join(names)}")
        return Outcome(changed=True, message="; ".join(parts), tasks=tasks)

    def _too_large(self, batch: FileBatch) -> NoRoom | None:
        if batch.retired:
            return None
        settings, catalog = self._context.settings, self._context.catalog
        shares = targets(settings, catalog, with_draining=True).values()
        most_bytes = max([*shares, *settings.storage_nodes.values()], default=settings.cap_bytes)
        most_bytes = min(most_bytes, settings.cap_bytes)
        rows = np.arange(len(batch.size))[batch.rewritten]
        for row in rows[batch.size[rows] > most_bytes][:1].tolist():
            return NoRoom(
                f"{batch.names[row]} would be {size(int(batch.size[row]))}, and no storage "
                f"node stages more than {size(most_bytes)}: abandon the tasks that read it first"
            )
        return None


def _readers_of(campaign: Campaign, files: NDArray[np.int32], most: float) -> _Readers | None:
    """List no open task if there are more than `most`. With one input a task, the files are as
    many, so the list adds little.
    """
    most, last = inf if campaign.single else most, -1
    opened, others = [np.zeros(0, np.int32)], [np.zeros(0, np.int32)]
    open_tasks = committed = 0
    for repeated, _ in campaign.tasks.reading_in_parts(files):
        tasks, last = repeated[np.diff(repeated, prepend=np.int32(last)) > 0], repeated[-1]
        state = campaign.state[tasks]
        committed += int(np.count_nonzero(state == TaskState.COMMITTED))
        if campaign.unfinished:
            open_tasks += int(np.count_nonzero(is_open := state == TaskState.OPEN))
            others.append(tasks[~is_open & (state <= TaskState.DEFERRED)])
            if open_tasks <= most:
                opened.append(tasks[is_open])
    if last < 0:
        return None
    unlisted = open_tasks * (open_tasks > most)
    listed = np.concatenate(others) if unlisted else np.sort(np.concatenate(opened + others))
    return _Readers(campaign, listed, unlisted, 0 if campaign.is_download else committed)


def _rewritten(batch: FileBatch) -> NDArray[np.int32]:
    return np.asarray(batch.ids)[batch.rewritten]


def _by_campaign(counts: dict[str, int]) -> str:
    return ", ".join(f"{number:,} of {name}" for name, number in counts.items() if number)
