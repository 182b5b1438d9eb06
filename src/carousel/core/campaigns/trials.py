"""What `approve`, `amend` and `cancel` do to a production on trial: see catalog/trials.py."""

from collections.abc import Callable
from functools import partial
from itertools import count

import numpy as np
from numpy.typing import NDArray

from carousel.common import units
from carousel.core.campaigns.intake import Intake
from carousel.core.campaigns.redo import Redos
from carousel.core.catalog import records as r
from carousel.core.catalog import standing, trials
from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.claims import left_undone
from carousel.core.catalog.records import Phase, TaskState
from carousel.core.catalog.state import Catalog
from carousel.core.context import Context, Scheduling
from carousel.core.outputs.delivery.redirect import change_destination
from carousel.core.recall.campaign_admission import has_claims
from carousel.errors import Conflict
from carousel.protocol.commands import TRIAL_RERUN, DestinationChange, Redo


def check_approval(catalog: Catalog, head: Campaign, *, anyway: bool) -> None:
    """Raise Conflict unless the production may be approved now."""
    for root in trials.production(head):
        if any(member.facts.half_redone for member in root.family):
            raise Conflict(f"the trial of {root.name} is about to run again: approve it after that")
        if standing.under_review(catalog, root):
            raise Conflict(f"the outputs of {root.name} are being reviewed: try again in a moment")
    if not anyway and (found := trials.shortcomings(head)):
        raise Conflict(
            f"{'; '.join(found)}. `carousel trial {head.name}` waits for the trial and shows its "
            "failures. To approve it as it is, give --anyway"
        )


def approval(context: Context, head: Campaign) -> tuple[list[r.Record], NDArray[np.int32]]:
    """Return the records of an approval, and the tasks that must then be retried.

    A head with no claims is let in again like a new campaign, which is quick at any size. One that
    has claims must keep them, so its other tasks are retried, in a record that lists them all.
    """
    if has_claims(head) or not head.facts.counts[TaskState.DEFERRED]:
        tasks = np.flatnonzero(head.state == int(TaskState.DEFERRED)).astype(np.int32)
        return [r.Approved(context.now, head.id)], tasks
    queued: list[r.Record] = [r.PhaseChanged(context.now, head.id, Phase.QUEUED, context.next_id)]
    return [*queued * head.active, r.Approved(context.now, head.id, opens=True)], r.unpack(b"")


def withhold_for_good(now: float, cancelled: Campaign) -> list[r.Record]:
    """Return the records that keep a cancelled campaign's unapproved outputs from delivery."""
    if not cancelled.on_trial or cancelled is not cancelled.root:
        return []
    roots, removal = trials.production(cancelled), DestinationChange(remove=True)
    return [it for root in roots for it in change_destination(now, root, removal)[1]]


def reruns(catalog: Catalog, redos: Redos, root: Campaign, keeps: int) -> list[Redo]:
    """Return the redos by which the trial runs again with the revision that it `keeps`.

    That of a withdrawn revision takes up the tasks that a cancelled one has left undone.
    """
    earlier = {n for it in root.family for n in it.revisions if n not in it.facts.withdrawn}
    tried_keys = root.versions.keys(root, trials.tried_rows(root))
    for member, _, _ in root.versions.locate(tried_keys[left_undone(root, tried_keys)]):
        earlier.add(member.facts.declared.redone_revision or keeps)
    taken = {it.name for it in redos.unfinished()} | {it.name for it in root.facts.redone_as}
    names = (f"{root.name[:48]}{TRIAL_RERUN}{n}" for n in count(2))
    free = (it for it in names if it not in taken and it not in catalog.campaign_ids)
    return [
        Redo(campaign=root.name, name=next(free), revision=n) for n in sorted(earlier - {keeps})
    ]


def run_again(
    context: Context,
    scheduler: Scheduling,
    intake: Intake,
    redos: Redos,
    root: Campaign,
    then: Callable[[], None],
) -> None:
    """Withdraw the earlier revisions in the amendment's own append, and retry the failed tasks.

    The caller has reviewed the `reruns`, and finishes them. `then` waits for the retries' claims.
    """
    for redo in reruns(context.catalog, redos, root, root.revision):
        redos.withdraw(redo)
        if redo not in redos.unfinished():  # the revision has no output
            redos.spare(context.now, redo, 0)
    live = (it for it in root.family if it.facts.phase != Phase.CANCELLED)
    waiting = {member: failed for member in live if len(failed := _failed_tasks(member))}

    def bound(member: Campaign) -> None:
        del waiting[member]
        if not waiting:
            then()

    if not waiting:
        then()
    for member, failed in list(waiting.items()):
        scheduler.retry(
            member, failed, partial(intake.when_claims_bind, member, partial(bound, member))
        )


def in_words(root: Campaign, records: list[r.Record]) -> str:
    """Say what `run_again` does after an amendment with these records."""
    if any(isinstance(it, r.Amended) and it.command for it in records):
        return "; its trial runs again"
    failed = sum(len(_failed_tasks(member)) for member in root.family)
    return f"; its trial runs {units.count(failed, 'failed task')} again" * bool(failed)


def _failed_tasks(member: Campaign) -> NDArray[np.int32]:
    rows = np.sort(trials.tried_rows(member))
    has_failed = np.isin(member.state[rows], (TaskState.HELD, TaskState.DEFERRED))
    return np.asarray(rows[has_failed & ~member.follows(rows)], np.int32)
