"""Keeps a campaign's history, and the facts that follow each decision about it."""

from msgspec.structs import replace

from carousel import units
from carousel.core.catalog import records as r
from carousel.core.catalog.campaign import PAGE_SHIFT, Campaign, Decision
from carousel.core.catalog.records import TaskState

MAX_DECISIONS = 200


def opened(campaign: Campaign, count: int) -> None:
    """A step has so many further rows."""
    campaign.fit_columns()
    campaign.facts.counts[TaskState.OPEN] += count
    campaign.facts.finished_at = None
    first, last = campaign.tasks.count - count, campaign.tasks.count - 1
    campaign.changed_pages.update(range(first >> PAGE_SHIFT, (last >> PAGE_SHIFT) + 1))


def changed(campaign: Campaign, record: r.TasksChanged, tasks: int) -> None:
    word = (record.cause if record.cause == r.Cause.DISSOLVED else record.state).name.lower()
    decided(campaign, record, f"{units.count(tasks, 'task')} {word}: {record.reason}")


def decided(campaign: Campaign, record: r.Record, what: str) -> None:
    facts = campaign.facts
    facts.decisions.append(Decision(record.at, what, not r.tasks_of(record)))
    del facts.decisions[1:-MAX_DECISIONS]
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
