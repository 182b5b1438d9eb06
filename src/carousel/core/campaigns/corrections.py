"""Inventory entries that were wrong: their content is replaced, or they are retired.

A plan's certificate rests on the files' sizes, and a running attempt on their bytes. So the tasks
that claim such a file first give up their claims, which voids their attempts. If the file has a new
content, they are then let in again as after a `retry`. A file that only gains a checksum loses its
copies, which were not checked against it, and its tasks keep their claims.
"""

from collections.abc import Callable
from functools import partial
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


class _Readers(NamedTuple):
    """One campaign's tasks that read any of the files."""

    campaign: Campaign
    unfinished: Tasks
    committed: int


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

    def apply(self, blob: str, batch: FileBatch, then: Callable[[Outcome], None]) -> None:
        """Call `then` once the claims of the tasks that run again bind every node."""
        context, readers = self._context, self._readers(batch)
        outcome = self._review(batch, readers)
        affected = [(x.campaign, x.unfinished) for x in readers if len(x.unfinished)]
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
            return
        for campaign, tasks in affected:
            decided = partial(self._intake.when_claims_bind, campaign, partial(bound, campaign))
            self._scheduler.retry(campaign, tasks, decided)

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
        found, files = [], np.unique(_rewritten(batch)).astype(np.int32)
        for campaign, repeated, _ in self._context.catalog.reading(files):
            tasks = repeated[np.diff(repeated, prepend=-1) > 0]  # they come in order
            state = campaign.state[tasks]
            unfinished = tasks[(state <= TaskState.DEFERRED) & bool(campaign.unfinished)]
            committed = int(np.count_nonzero(state == TaskState.COMMITTED))
            found.append(_Readers(campaign, unfinished, 0 if campaign.is_download else committed))
        return found

    def _steps_sharing(self, batch: FileBatch) -> list[Campaign]:
        """Those that have any of the files as a shared one."""
        return [
            supplier.supplies
            for supplier in self._context.catalog.unsealed()
            if supplier.supplies and np.isin(supplier.tasks.inputs, _rewritten(batch)).any()
        ]

    def _review(self, batch: FileBatch, readers: list[_Readers]) -> Outcome:
        tasks = sum(len(x.unfinished) for x in readers)
        files, parts = len(_rewritten(batch)), []
        if gained := len(batch.size) - files:
            what = "gained a checksum or returned with one"
            parts.append(f"{count(gained, 'file')} {what}, so any staged are read again")
        if files:
            parts.append(f"{count(files, 'file')} {'retired' if batch.retired else 'corrected'}")
        if tasks:
            if not batch.retired:
                self._refuse_too_large(batch)
            fate = "abandoned" if batch.retired else "started anew"
            each = _by_campaign({x.campaign.name: len(x.unfinished) for x in readers})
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

    def _refuse_too_large(self, batch: FileBatch) -> None:
        settings, catalog = self._context.settings, self._context.catalog
        shares = targets(settings, catalog, with_draining=True).values()
        most_bytes = max([*shares, *settings.storage_nodes.values()], default=settings.cap_bytes)
        most_bytes = min(most_bytes, settings.cap_bytes)
        rows = np.arange(len(batch.size))[batch.rewritten]
        for row in rows[batch.size[rows] > most_bytes][:1].tolist():
            raise NoRoom(
                f"{batch.names[row]} would be {size(int(batch.size[row]))}, and no storage "
                f"node stages more than {size(most_bytes)}: abandon the tasks that read it first"
            )


def _rewritten(batch: FileBatch) -> NDArray[np.int32]:
    return np.asarray(batch.ids)[batch.rewritten]


def _by_campaign(counts: dict[str, int]) -> str:
    return ", ".join(f"{number:,} of {name}" for name, number in counts.items() if number)
