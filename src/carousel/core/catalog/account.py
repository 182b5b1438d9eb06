"""One account of a campaign and its redos, in which each task is counted once."""

from collections.abc import Iterable
from typing import Any

from carousel.core.catalog import doubts, standing
from carousel.core.catalog.campaign import Campaign, Flawed, Step
from carousel.core.catalog.records import Flaw, Phase, TaskState
from carousel.core.catalog.state import Catalog
from carousel.core.catalog.succession import (
    dropped_out,
    forgotten_redo,
    required_patterns,
)
from carousel.protocol.alarms import Alarm
from carousel.protocol.status import CampaignStatus

REDO_PATIENCE_S = 120  # from a redo's first step to its second, which takes seconds at any size
_UNFINISHED = ("open", "held", "unreadable", "deferred", "abandoned")
_SUMMED = (
    "committed", "ready", "running", "failures", "delivered", "outputs_lost", "outputs_degraded",
    "outputs_out_of_reach", "outputs_unspread", "outputs_deleted", "undelivered", "uncollected",
    "committed_input_bytes", "output_bytes", "buffer_bytes", "tasks_per_s", "collects_stopped",
    "outdated", "doubtful",
)  # fmt: skip


def with_kin(catalog: Catalog, campaigns: Iterable[int]) -> dict[int, None]:
    """Return these ids in order, with those of all campaigns whose rows theirs depend on."""
    roots: dict[int, Campaign] = {}
    for number in campaigns:
        root = catalog.campaigns[number].root
        roots[root.id] = root
        while root.step:
            root = root.step.parent
            roots[root.id] = root
    return dict.fromkeys(sorted(member.id for root in roots.values() for member in root.family))


def own_figures(catalog: Catalog, campaign: Campaign, owed: int) -> dict[str, Any]:
    """Return the fields of a campaign's row that the catalog gives, without its redos' figures.

    Superseded and withdrawn outputs count nowhere. Its destination is `owed` so many outputs.
    """
    facts, counts, root = campaign.facts, campaign.facts.counts, campaign.root
    void = facts.flaws.get(Flaw.WITHDRAWN, Flawed())
    output_bytes = facts.output_bytes - facts.superseded_output_bytes
    output_bytes -= _withdrawn_bytes(campaign, void, output_bytes)
    input_bytes = facts.committed_input_bytes - facts.superseded_input_bytes - void.input_bytes
    delivered = _delivered(campaign)
    if root.facts.redo_forgotten or campaign.manifests_unread:
        owed, delivered = owed + (delivered if campaign.destination else 0), 0
    is_open = bool(facts.declared.patterns) and not campaign.ended
    never_let_in = 0 if is_open else campaign.listed - campaign.tasks.count
    done = sum(counts[TaskState.COMMITTED :])
    return {
        "name": campaign.name,
        "owner": catalog.owner_of(campaign),
        "group": catalog.group_of(campaign) or None,
        "priority": facts.priority,
        "revision": campaign.revision,
        "tasks": campaign.tasks.count + never_let_in,
        "committed": counts[TaskState.COMMITTED] - void.outputs,
        "open": counts[TaskState.OPEN] + never_let_in,
        "held": counts[TaskState.HELD],
        "unreadable": counts[TaskState.UNREADABLE],
        "deferred": counts[TaskState.DEFERRED],
        "abandoned": counts[TaskState.ABANDONED],
        "superseded": counts[TaskState.SUPERSEDED] + void.outputs,
        "outdated": standing.count(campaign, Flaw.OUTDATED),
        "doubtful": standing.count(campaign, Flaw.DOUBTFUL),
        "skipped": facts.declared.skipped,
        "failures": facts.failures,
        "delivered": delivered,
        "undelivered": owed,
        "collects_stopped": facts.collects_stopped,
        "outputs_deleted": facts.deleted,
        "input_bytes": facts.input_bytes,
        "committed_input_bytes": input_bytes,
        "output_bytes": output_bytes,
        "mean_task_s": facts.committed_seconds / done if done else None,
        "submitted_at": facts.declared.at,
        "deadline": campaign.spec.deadline,
        "takes_in": is_open and facts.growing,
        "waiting": campaign.waiting_tasks if is_open else 0,
        "supplies": root.supplies.name if root.supplies else None,
        "redoes": None if campaign is root else root.name,
    }


def add_parent(campaign: Campaign, step: Step, row: CampaignStatus, parent: CampaignStatus) -> None:
    """Count each task of a step once, though a redo has given it a further row."""
    repeated = step.count - step.keys
    row.tasks, row.abandoned = step.keys - step.dissolved, row.abandoned - step.dissolved
    row.superseded, row.redone = row.superseded - repeated, repeated
    if step.raw and repeated:
        row.input_bytes -= campaign.facts.superseded_input_bytes
    row.reads, row.forming = parent.name, campaign.facts.growing and not campaign.ended
    if is_final(step.parent) and not campaign.is_sample:
        missing = parent.tasks - parent.committed + parent.inputs_missing
        missing += (dropped := 0 if campaign.facts.growing else len(dropped_out(campaign)))
        row.left_out = parent.left_out
        if row.state == "done" and required_patterns(campaign) and not step.raw:
            row.left_out += max(parent.committed - step.read - dropped, 0)
        # A step that was cancelled has not formed all its tasks, or would not for a later output.
        row.inputs_missing = max(missing, int(bool(parent.reads) and parent.state == "cancelled"))


def add_redos(row: CampaignStatus, redos: list[CampaignStatus], *, gives_up: bool) -> None:
    """Make a root's row the account of its family. A redo's row stays its own.

    With `gives_up`, the root was cancelled, and its own tasks must not seem to be under way.
    """
    if gives_up:
        row.abandoned = sum(getattr(row, state) for state in _UNFINISHED)
        row.open = row.held = row.unreadable = row.deferred = 0
    row.redos, row.redone = [redo.name for redo in redos], row.superseded
    for redo in redos:
        row.delivers |= redo.delivers
        for field in _SUMMED + (() if redo.state == "cancelled" else _UNFINISHED):
            setattr(row, field, getattr(row, field) + getattr(redo, field))
    row.superseded = row.tasks - row.committed - sum(getattr(row, s) for s in _UNFINISHED)


def without_output(root: Campaign) -> int:
    """Return how many tasks cancelled redos have left with no valid output."""
    if not any(redo.left_undone for redo in root.family[1:]):
        return 0
    counted = 0
    for member in root.family:
        first = TaskState.COMMITTED if member.left_undone and member is not root else 0
        counted += sum(member.facts.counts[first : TaskState.SUPERSEDED])
    return root.tasks.count - counted


def redo_forgotten(campaign: Campaign) -> Alarm | None:
    """Why its outputs are not listed, if that is so."""
    root = forgotten_redo(campaign)
    return unaccepted(root) if root else None


def unaccepted(root: Campaign) -> Alarm:
    message = f"a restore has forgotten the latest decisions, so {root.name} and its steps are held"
    if root.facts.redo_forgotten:
        message += ". It has also forgotten a redo that may have superseded outputs"
    message += ". Give each command since the backup again, in its first order, and then accept"
    return Alarm("restore_unaccepted", root.name, message, (f"carousel accept {root.name}",))


def _withdrawn_bytes(campaign: Campaign, void: Flawed, standing_bytes: int) -> int:
    """Only the ledger has their sizes, unless it is a step. They go by the mean until counted."""
    if campaign.step or not void.outputs:
        return void.output_bytes
    if (counted := campaign.facts.withdrawn_bytes) is not None:
        return counted
    return standing_bytes * void.outputs // campaign.facts.counts[TaskState.COMMITTED]


def _delivered(campaign: Campaign) -> int:
    """How many of its outputs have been delivered, and are neither superseded nor withdrawn."""
    facts = campaign.facts
    if not (facts.delivered and facts.counts[TaskState.COMMITTED]):
        return 0
    is_redone = facts.counts[TaskState.SUPERSEDED] or Flaw.WITHDRAWN in facts.flaws
    return campaign.delivered_and_valid if is_redone else facts.delivered


def is_final(root: Campaign) -> bool:
    """Whether it will make no other outputs unless its owner acts. Deliveries do not count."""
    while not any(not it.ended or it.facts.half_redone or doubts.alarm(it) for it in root.family):
        if not root.step or root.facts.phase == Phase.CANCELLED or root.is_sample:
            return True
        root = root.step.parent
    return False
