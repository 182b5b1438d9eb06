"""Keeps a campaign's history, and the facts that follow each decision about it."""

import numpy as np
from msgspec.structs import replace

from carousel.common import units
from carousel.core.catalog import mentions
from carousel.core.catalog import records as r
from carousel.core.catalog.campaign import PAGE_SHIFT, Campaign, Decision
from carousel.core.catalog.records import TaskState
from carousel.protocol import excuses

MAX_DECISIONS = 200


def opened(campaign: Campaign, count: int) -> None:
    """A step has so many further rows."""
    campaign.fit_columns()
    campaign.facts.counts[TaskState.DEFERRED if campaign.reads_tape else TaskState.OPEN] += count
    if campaign.reads_tape:
        campaign.state[-count:], campaign.flags[-count:] = TaskState.DEFERRED, r.TaskFlag.FOLLOWS
    campaign.facts.finished_at = None
    first, last = campaign.tasks.count - count, campaign.tasks.count - 1
    campaign.changed_pages.update(range(first >> PAGE_SHIFT, (last >> PAGE_SHIFT) + 1))


def note_cause(campaign: Campaign, record: r.TasksChanged) -> None:
    """Mark the tasks that follow a parent's. One that yields goes on doing so."""
    tasks, flag = r.unpack(record.tasks), np.uint16(r.TaskFlag.FOLLOWS)
    campaign.flags[tasks] &= ~np.uint16(r.TaskFlag.RETRIED)
    if record.cause == r.Cause.PARENT and record.state != TaskState.OPEN:
        campaign.flags[tasks] |= flag
    elif record.cause != r.Cause.YIELDED:
        campaign.flags[tasks] &= ~flag
    if campaign.reads_tape and record.state >= TaskState.DEFERRED:
        campaign.flags[tasks] &= ~np.uint16(r.TaskFlag.RIDES)


def changed(campaign: Campaign, record: r.TasksChanged, tasks: int) -> None:
    word = (record.cause if record.cause == r.Cause.DISSOLVED else record.state).name.lower()
    decided(campaign, record, f"{units.count(tasks, 'task')} {word}: {record.reason}")


def may_have_come_back(root: Campaign) -> bool:
    """Say whether it, or a campaign above it, may ever have redone or abandoned a task."""
    decisions, step = root.facts.decisions, root.step
    if len(root.family) > 1 or root.facts.counts[TaskState.SUPERSEDED]:
        return True
    if len(decisions) > MAX_DECISIONS or any(" abandoned: " in it.what for it in decisions):
        return True
    return bool(step and may_have_come_back(step.parent))


def decided(campaign: Campaign, record: r.Record, what: str) -> None:
    facts = campaign.facts
    facts.decisions.append(Decision(record.at, what, not mentions.tasks_of(record)))
    del facts.decisions[1:-MAX_DECISIONS]
    if isinstance(record, r.TasksChanged | r.PhaseChanged | r.Paused):
        facts.on_hold = None
    if campaign.ended or not (facts.phase == r.Phase.ASIDE or facts.counts[TaskState.DEFERRED]):
        facts.yielded = None
    elif facts.yielded:
        facts.yielded = replace(facts.yielded, whole=facts.phase == r.Phase.ASIDE)
    facts.finished_at = (facts.finished_at or record.at) if campaign.ended else None


def note_claims(campaign: Campaign, record: r.LaterSweep | r.Yielded) -> None:
    if isinstance(record, r.Yielded):
        campaign.facts.yielded = record
    else:
        campaign.facts.swept = record.spent


def note_hold(campaign: Campaign, record: r.CampaignHeld | r.CampaignReleased) -> None:
    is_held = isinstance(record, r.CampaignHeld)
    decided(campaign, record, "held, since held tasks keep all its room" if is_held else "released")
    campaign.facts.on_hold = record if isinstance(record, r.CampaignHeld) else None


def note_usual(campaign: Campaign, record: r.UsualChanged) -> None:
    """Replay a list of format 4. The outputs from before it was shortened are in doubt."""
    before, usual = campaign.facts.usual.get(record.revision), record.usual
    campaign.facts.usual[record.revision] = usual
    allowed = before.counts if before and before.in_force else {}
    if usual.in_force and usual.counts != allowed:
        what = f"usual failures of revision {record.revision}: {excuses.listed(usual.counts)}"
        if dropped := {name: n for name, n in allowed.items() if n > usual.counts.get(name, 0)}:
            what += f"; tasks that committed before now may have had {excuses.listed(dropped)}"
            if len(tasks := np.flatnonzero(campaign.made_by(record.revision))):
                campaign.facts.doubts.append((r.pack(tasks), dropped))
        decided(campaign, record, what)
