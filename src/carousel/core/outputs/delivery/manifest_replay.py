"""Brings a restored catalog up to date with the manifests that were written after its backup."""

from collections import defaultdict

import numpy as np

from carousel.core.catalog import records as r
from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.records import TaskFlag
from carousel.core.catalog.state import COMMITTED
from carousel.core.context import Context
from carousel.core.outputs.delivery.listings import record_listed
from carousel.core.outputs.delivery.owed import flagged
from carousel.core.outputs.replicas.needs import Tasks
from carousel.protocol.delivery import Entry

_STANDING = ("delivered", "reinstated")
_RETRACTING = ("superseded", "forgotten", "outdated")


def take_in(
    context: Context, root: Campaign, members: list[Campaign], entries: list[Entry]
) -> list[Entry]:
    """Record what these entries say of the outputs of `members`, which deliver there now. Return
    those that call an output standing whose commit the catalog does not have.
    """
    family = {member.name: member for member in root.family}
    known: defaultdict[Campaign, list[Entry]] = defaultdict(list)
    unknown: dict[str, Entry] = {}
    for entry in entries:
        if (member := family.get(entry.campaign)) and is_known(member, entry):
            known[member].append(entry)
        else:
            unknown[entry.output_id] = entry
    for member, its in known.items():
        if (member.state[_tasks(its, "superseded", "collected")] == COMMITTED).any():
            context.record(r.RedoForgotten(context.now, root.id))
        if member in members:
            _flag(context, member, its)
    return [entry for entry in unknown.values() if entry.event in _STANDING]


def _flag(context: Context, member: Campaign, entries: list[Entry]) -> None:
    lasts = list({entry.task_id: entry for entry in entries}.values())
    doomed = _tasks(entries, "collected")
    if member.facts.collects_unreplaced and not flagged(member, doomed, TaskFlag.DOOMED).all():
        context.record(r.CollectGiven(context.now, member.id, False))  # that was another `collect`
    record_listed(context, member, entries)
    for kind, tasks, flags in (
        (r.OutputsUnflagged, _tasks(lasts, *_STANDING), TaskFlag.RETRACTED),
        (r.OutputsFlagged, _tasks(lasts, *_RETRACTING), TaskFlag.RETRACTED),
        (r.OutputsFlagged, doomed, TaskFlag.RETRACTED | TaskFlag.DOOMED),
    ):
        if len(tasks):
            context.record(kind(context.now, member.id, r.pack(tasks), flags))
    _undeliver(context, member, doomed[member.state[doomed] == COMMITTED])


def _tasks(entries: list[Entry], *events: str) -> Tasks:
    return np.unique(np.array([it.task_id for it in entries if it.event in events], np.int64))


def is_known(member: Campaign, entry: Entry) -> bool:
    """Tell whether the entry is about an output that this campaign has committed."""
    row = entry.task_id
    made = 0 <= row < member.tasks.count and member.state_at[row] >= COMMITTED
    return made and member.attempt_at[row] == entry.attempt


def _undeliver(context: Context, member: Campaign, tasks: Tasks) -> None:
    """Record that the files of these standing outputs are gone, or may go at any moment."""
    delivered = tasks[flagged(member, tasks, TaskFlag.DELIVERED)]
    if len(dropped := delivered[flagged(member, delivered, TaskFlag.DROPPED)]):
        context.record(r.DropsUndone(context.now, member.id, r.pack(dropped)))
    if len(tasks):
        context.record(r.DeliveriesUndone(context.now, member.id, r.pack(tasks)))
