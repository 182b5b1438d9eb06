"""One account of a campaign and its redos, in which each task is counted once."""

from collections.abc import Iterable

import numpy as np
from msgspec.structs import replace

from carousel.core.catalog import doubts
from carousel.core.catalog.campaign import Campaign, Step
from carousel.core.catalog.deliveries import unmatched_routes
from carousel.core.catalog.records import Phase, TaskState
from carousel.core.catalog.state import Catalog
from carousel.core.catalog.steps import Ints
from carousel.core.catalog.succession import (
    DELIVERED,
    forgotten_redo,
    withdrawn,
)
from carousel.protocol.alarms import Alarm
from carousel.protocol.status import CampaignStatus, Status, Why
from carousel.units import count

REDO_PATIENCE_S = 120  # from a redo's first step to its second, which takes seconds at any size
_UNFINISHED = ("open", "held", "unreadable", "deferred", "abandoned")
_SUMMED = (
    "committed", "ready", "running", "failures", "delivered", "outputs_lost", "outputs_degraded",
    "outputs_out_of_reach", "outputs_unspread", "outputs_deleted", "undelivered", "uncollected",
    "committed_input_bytes", "output_bytes", "buffer_bytes", "tasks_per_s", "collects_stopped",
)  # fmt: skip


def with_kin(catalog: Catalog, campaigns: Iterable[int]) -> dict[int, None]:
    """Return these ids in order, with those of all campaigns whose rows `fold` needs for them."""
    roots: dict[int, Campaign] = {}
    for number in campaigns:
        root = catalog.campaigns[number].root
        roots[root.id] = root
        while root.step:
            root = root.step.parent
            roots[root.id] = root
    return dict.fromkeys(sorted(member.id for root in roots.values() for member in root.family))


def fold(catalog: Catalog, status: Status) -> None:
    """Turn each campaign's own figures into its account.

    Superseded outputs count nowhere. A redo's row stays its own, and is part of its root's too.
    """
    rows = {catalog.campaign_ids[row.name]: row for row in status.campaigns}
    campaigns = [catalog.campaigns[number] for number in rows]
    alarms: list[Alarm] = []
    for campaign, row in zip(campaigns, rows.values(), strict=True):
        facts = campaign.facts
        row.output_bytes -= facts.superseded_output_bytes
        row.committed_input_bytes -= facts.superseded_input_bytes
        row.outputs_deleted = facts.deleted
        void = len(rows_void := withdrawn(campaign))
        if void:
            row.output_bytes -= _withdrawn_bytes(campaign, rows_void, row.output_bytes)
            row.committed_input_bytes -= catalog.input_bytes_of(campaign, rows_void)
        row.delivered = _delivered(campaign, rows_void)
        if campaign.root.facts.redo_forgotten or campaign.manifests_unread:
            row.undelivered += row.delivered * bool(campaign.destination)
            row.delivered = 0
        row.committed, row.superseded = row.committed - void, row.superseded + void
        if facts.declared.patterns and not campaign.ended:
            _show_growth(campaign, row)
        elif never_let_in := campaign.listed - campaign.tasks.count:  # it was cancelled
            row.tasks, row.open = row.tasks + never_let_in, row.open + never_let_in
        for revision, since in facts.half_redone.items():
            if status.at > since + REDO_PATIENCE_S:
                alarms.append(_hold_for_redo(campaign, row, revision))
            elif row.ended:
                message = f"revision {revision} was withdrawn, and its redo is being worked out"
                row.keep_open("queued", Why(limit="none", message=message))
        if alarm := doubts.alarm(campaign):
            alarms.append(alarm)
            if row.ended:
                _hold(row, alarm)
        if facts.spared_floor and campaign.spec.intermediate:
            alarms.append(_outputs_spared(campaign.name))
        if campaign.root.supplies:
            row.supplies = campaign.root.supplies.name
        if campaign is not campaign.root:
            row.redoes = campaign.root.name
    for campaign in campaigns:  # a parent comes before its steps
        if step := campaign.step:
            _fold_step(step, rows[campaign.id], rows[step.parent.id], campaign)
            _await_sequel(catalog, campaign, rows[campaign.id])
        elif campaign is campaign.root and len(campaign.family) > 1:
            _fold_family(campaign, rows[campaign.id], [rows[m.id] for m in campaign.family[1:]])
    for campaign, row in zip(campaigns, rows.values(), strict=True):
        if alarm := redo_forgotten(campaign):
            alarms += [alarm] * (alarm.subject == campaign.name)
            reading = any(it.manifests_unread for it in campaign.family)  # `resume` follows that
            if row.state in ("done", "cancelled", "delivering", "held", "idle") and not reading:
                _hold(row, alarm)
        if not row.ended and row.forecast_at is None:
            row.no_forecast = _no_forecast(row)
        if row.delivered and campaign is campaign.root:
            _show_unmatched_routes(campaign, row)
    status.add_alarms(alarms)


def _hold(row: CampaignStatus, alarm: Alarm) -> None:
    why = Why(limit="owner", message=alarm.message, commands=[*alarm.commands], blocked=True)
    row.keep_open("held", why)


def _show_unmatched_routes(root: Campaign, row: CampaignStatus) -> None:
    if not (patterns := unmatched_routes(root)):
        return
    was_complete, row.unmatched_routes = row.ending == "complete", patterns
    message = f"no delivered file matches {' or '.join(map(repr, patterns[:5]))} in its routes"
    if was_complete:
        message += ", so files may be in the wrong place. Correct each pattern, or remove it"
        commands = [f"carousel amend {root.name} --routes FILE"]
        row.why = Why(limit="owner", message=message, commands=commands)
    else:
        row.why = replace(row.why, message=f"{row.why.message}; so far, {message}")


def _no_forecast(row: CampaignStatus) -> str:
    """What it waits for is the reason, if there is no other."""
    return row.no_forecast or row.why.message


def _await_sequel(catalog: Catalog, step: Campaign, row: CampaignStatus) -> None:
    """A step is not held for inputs that the redo of its shared files is about to have remade."""
    owing = (catalog.campaign(name).root.supplies for name in catalog.site.sequels_owed)
    if row.state == "held" and step in owing:
        message = "the redo of its shared files is being worked out"
        row.keep_open("queued", Why(limit="none", message=message))


def redo_forgotten(campaign: Campaign) -> Alarm | None:
    """Why its outputs are neither listed nor delivered, if that is so."""
    if not (root := forgotten_redo(campaign)):
        return None
    message = (
        f"a restore has forgotten a redo that may have superseded outputs of {root.name}. They are "
        "held back, with all that is made from them. `resume` calls them good, so first give each "
        "forgotten redo again"
    )
    return Alarm("redo_unfinished", root.name, message, (f"carousel resume {root.name}",))


def _outputs_spared(name: str) -> Alarm:
    message = (
        f"a restore may have forgotten a step of {name}, or a decision to keep its intermediate "
        "outputs, so those from before it stay. Give any such again; `resume` then lets them go"
    )
    ways_out = f"carousel amend {name} --no-intermediate", f"carousel resume {name}"
    return Alarm("outputs_spared", name, message, ways_out)


def _withdrawn_bytes(campaign: Campaign, void: Ints, standing_bytes: int) -> int:
    """Only the ledger has their sizes, unless it is a step. They go by the mean until counted."""
    if campaign.step:
        return int(campaign.step.output_bytes.values[void].sum())
    if (counted := campaign.facts.withdrawn_bytes) is not None:
        return counted
    return standing_bytes * len(void) // campaign.facts.counts[TaskState.COMMITTED]


def _delivered(campaign: Campaign, void: Ints) -> int:
    """How many of its outputs that stand have been delivered."""
    facts, flags = campaign.facts, campaign.flags
    if not (facts.delivered and facts.counts[TaskState.COMMITTED]):
        return 0
    delivered = (
        campaign.delivered_and_valid if facts.counts[TaskState.SUPERSEDED] else facts.delivered
    )
    return delivered - int(np.count_nonzero(flags[void] & DELIVERED))


def is_final(root: Campaign) -> bool:
    """Whether it will make no other outputs unless its owner acts. Deliveries do not count."""
    if any(not it.ended or it.facts.half_redone or doubts.alarm(it) for it in root.family):
        return False
    follows = root.step and root.facts.phase != Phase.CANCELLED and not _is_sample(root)
    return is_final(root.step.parent) if root.step and follows else True


def _is_sample(step: Campaign) -> bool:
    return bool(step.spec.outputs_of and step.spec.outputs_of.sample)


def _show_growth(campaign: Campaign, row: CampaignStatus) -> None:
    row.takes_in, row.waiting = campaign.facts.growing, campaign.waiting_tasks
    more = f"{count(row.waiting, 'task')} for new files must wait for room in the buffer"
    if row.state != "done":
        row.why = replace(row.why, message=row.why.message + f"; {more}" * bool(row.waiting))
    elif campaign.facts.phase == Phase.SUSPENDED:
        commands = [f"carousel resume {row.name}"]
        row.state, row.why = "suspended", Why(limit="owner", message="suspended", commands=commands)
    elif row.waiting:
        row.state, row.why = "queued", replace(row.why, message=f"{more}: {row.why.message}")
    else:
        message, commands = "it is open, and waits for new files", [f"carousel close {row.name}"]
        row.state, row.why = "idle", Why(limit="none", message=message, commands=commands)


def _fold_step(step: Step, row: CampaignStatus, parent: CampaignStatus, campaign: Campaign) -> None:
    """A task that was redone has a further row, and a step can get no further than its parent."""
    repeated = step.count - step.keys
    row.tasks, row.superseded, row.redone = step.keys, row.superseded - repeated, repeated
    row.tasks, row.abandoned = row.tasks - step.dissolved, row.abandoned - step.dissolved
    if step.raw and repeated:
        row.input_bytes -= campaign.facts.superseded_input_bytes
    row.reads, row.forming = parent.name, campaign.facts.growing and not campaign.ended
    if is_final(step.parent) and not _is_sample(campaign):
        missing = parent.tasks - parent.committed + parent.inputs_missing
        # A step that was cancelled has not formed all its tasks, or would not for a later output.
        row.inputs_missing = max(missing, int(bool(parent.reads) and parent.state == "cancelled"))
    elif row.state == "done" and not is_final(campaign):
        message = f"it goes at the pace of {parent.name}, whose outputs it reads"
        row.keep_open("running", Why(limit="parent", message=message, blockers=[parent.name]))
    starved = row.why.limit == "parent" and not (row.ready or row.running)
    theirs = parent.pending or parent.state
    if parent.ended and parent.superseded and not parent.reads:  # a cancelled redo has left some
        theirs = "held"
    if starved and theirs in ("held", "idle"):
        message = f"it waits for {parent.name}, where {parent.why.message}"
        row.state, row.why = theirs, replace(parent.why, message=message, blockers=[parent.name])
    elif starved and parent.why.blocked:
        message = f"it waits for {parent.name}, where {parent.why.message}"
        row.why = replace(parent.why, message=message, blockers=[parent.name])
    elif row.state == "done" and (row.inputs_missing or not row.tasks):
        message = f"{count(row.inputs_missing, 'task')} before it ended with no output"
        if parent.reads and parent.state == "cancelled":
            message = f"{parent.name}, whose outputs it reads, was cancelled"
        elif not row.inputs_missing:
            message = f"no output of {parent.name} had a file that matches its patterns"
        row.why = Why(limit="none", message=message, commands=[f"carousel outputs {parent.name}"])
    if campaign.facts.growing and row.forecast_at is not None:
        row.forecast_at = parent.forecast_at and max(
            row.forecast_at, parent.forecast_at + (row.mean_task_s or 0)
        )
        row.no_forecast = "" if row.forecast_at else f"the end of {parent.name} is not known"


def _hold_for_redo(campaign: Campaign, row: CampaignStatus, revision: int) -> Alarm:
    """A redo was refused, or lost its leader and its caller, between its two steps."""
    message = f"revision {revision} of {row.name} was withdrawn, but its outputs were never redone"
    command = f"carousel redo {campaign.root.name} --name NEW --revision {revision}"
    if row.ended:
        row.keep_open("held", Why(limit="owner", message=message, commands=[command], blocked=True))
    return Alarm("redo_unfinished", row.name, message, (command,))


def _fold_family(root: Campaign, row: CampaignStatus, redos: list[CampaignStatus]) -> None:
    going = [member for member in (row, *redos) if not member.ended]
    lead = min(going, key=_behind, default=row)
    if row.state == "cancelled" and lead is not row:  # its own tasks must not seem to be under way
        given_up = sum(getattr(row, state) for state in _UNFINISHED)
        row.open = row.held = row.unreadable = row.deferred = 0
        row.abandoned = given_up
    row.redos, row.redone = [redo.name for redo in redos], row.superseded
    for redo in redos:
        row.delivers |= redo.delivers
        for field in _SUMMED + _UNFINISHED * (redo.state != "cancelled"):
            setattr(row, field, getattr(row, field) + getattr(redo, field))
    row.superseded = row.tasks - row.committed - sum(getattr(row, s) for s in _UNFINISHED)
    if going:
        _follow(row, going, lead)
        return
    row.finished_at = max(member.finished_at or 0 for member in (row, *redos))
    if row.superseded:
        row.why = _left_without_output(root, row)


def _behind(member: CampaignStatus) -> tuple[bool, bool, bool]:
    state = member.pending or member.state
    return state == "idle", state == "held", bool(member.pending)


def _follow(row: CampaignStatus, going: list[CampaignStatus], lead: CampaignStatus) -> None:
    """The family is as far as its unfinished members: `held` only once all of them are."""
    unknown = next((member for member in (lead, *going) if member.forecast_at is None), None)
    if unknown:
        whose = f"in its redo {unknown.name}, " * (unknown is not row)
        row.forecast_at, row.no_forecast = None, whose + _no_forecast(unknown)
    else:
        row.forecast_at = max(member.forecast_at or 0 for member in going)
    row.finished_at = None
    if lead is not row:
        why = lead.why
        message = f"in its redo {lead.name}, {why.message}"
        row.state, row.pending = lead.pending or lead.state, None
        row.why = replace(why, message=message)
        row.stalled_s = lead.stalled_s


def _left_without_output(root: Campaign, row: CampaignStatus) -> Why:
    revisions = {
        member.facts.declared.redone_revision for member in root.family[1:] if member.left_undone
    }
    again = [
        f"carousel redo {root.name} --name NEW "
        + ("--task TASK" if revision is None else f"--revision {revision}")
        for revision in sorted(revisions, key=lambda revision: revision or 0)
    ]
    message = f"a cancelled redo has left {count(row.superseded, 'task')} with no valid output"
    return Why(limit="owner", message=message, commands=again, blocked=True)
