"""Brings a restored catalog up to date with the manifests that were written after its backup."""

from collections import defaultdict

import numpy as np

from carousel.core.catalog import records as r
from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.records import TaskFlag
from carousel.core.catalog.state import COMMITTED
from carousel.core.context import Context
from carousel.core.outputs.needs import Tasks
from carousel.core.outputs.owed import flagged
from carousel.protocol.delivery import Entry

_FLAGS = {
    "delivered": TaskFlag.LISTED,
    "superseded": TaskFlag.RETRACTED,
    "forgotten": TaskFlag.RETRACTED,
    "collected": TaskFlag.RETRACTED | TaskFlag.DOOMED,
}


def take_in(
    context: Context, root: Campaign, members: list[Campaign], entries: list[Entry]
) -> list[Entry]:
    """Record what these entries say of the outputs of `members`, which deliver there now. Return
    those that call an output standing whose commit the catalog does not have.
    """
    family = {member.name: member for member in root.family}
    rows: defaultdict[tuple[Campaign, str], set[int]] = defaultdict(set)
    unknown: dict[str, Entry] = {}
    for entry in entries:
        if not ((member := family.get(entry.campaign)) and _is_known(member, entry)):
            unknown[entry.output_id] = entry
        elif entry.event in _FLAGS and (member in members or entry.event != "delivered"):
            rows[member, entry.event].add(entry.task_id)
    for (member, event), its in rows.items():
        tasks = np.array(sorted(its))
        standing = tasks[member.state[tasks] == COMMITTED]
        if event in ("superseded", "collected") and len(standing):
            context.record(r.RedoForgotten(context.now, root.id))
        if member in members:
            context.record(r.OutputsFlagged(context.now, member.id, r.pack(tasks), _FLAGS[event]))
            if event == "collected":
                undeliver(context, member, standing)
    return [entry for entry in unknown.values() if entry.event in ("delivered", "reinstated")]


def _is_known(member: Campaign, entry: Entry) -> bool:
    row = entry.task_id
    made = 0 <= row < member.tasks.count and member.state_at[row] >= COMMITTED
    return made and member.attempt_at[row] == entry.attempt


def undeliver(context: Context, member: Campaign, tasks: Tasks) -> None:
    """Record that the files of these standing outputs are gone, or may go at any moment."""
    delivered = tasks[flagged(member, tasks, TaskFlag.DELIVERED)]
    if len(dropped := delivered[flagged(member, delivered, TaskFlag.DROPPED)]):
        context.record(r.DropsUndone(context.now, member.id, r.pack(dropped)))
    if len(tasks):
        context.record(r.DeliveriesUndone(context.now, member.id, r.pack(tasks)))
