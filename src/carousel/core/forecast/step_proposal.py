"""What a step would cost before it is submitted. It reads no tape, and takes slots."""

import math
from dataclasses import dataclass, replace

from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.records import TaskState
from carousel.core.forecast import proposal
from carousel.core.forecast.model import End, Work
from carousel.core.forecast.proposal import Picture
from carousel.core.steps.selection import Selection
from carousel.protocol.commands import CampaignSpec, Reading
from carousel.protocol.forecast import Forecast


@dataclass(frozen=True, slots=True)
class Supply:
    """The outputs of a step's parent."""

    campaign: str  # the one that makes those to come
    made: int
    to_come: float
    files_each: float | None = None  # that the step would read; None while there is no output
    bytes_each: float | None = None


def supply_of(parent: Campaign, picture: Picture) -> Supply:
    """Call this on the leader's loop."""
    made = sum([member.facts.counts[TaskState.COMMITTED] for member in parent.family])
    maker = max(parent.family, key=lambda member: member.unfinished)
    to_come = sum([member.unfinished for member in parent.family])
    if work := picture.site.named(parent.name):
        to_come = max(to_come, round(work.tasks))
    return Supply(maker.name, made, to_come)


def work_of(picture: Picture, spec: CampaignSpec, reading: Reading, supply: Supply) -> Work:
    tasks = math.ceil(round((supply.made + supply.to_come) * _tasks_each(reading, supply), 6))
    work, parent = picture.work(spec, tasks), picture.site.named(supply.campaign)
    if not (parent and supply.to_come):
        return work
    return replace(work, last_s=picture.site.end(parent).after_s + work.run_s)


def forecast(before: Picture, spec: CampaignSpec, reading: Reading, supply: Supply) -> Forecast:
    work, outputs = work_of(before, spec, reading, supply), supply.made + supply.to_come
    after, waits = before.site.plus(work), bool(supply.to_come)
    end = after.end(work) if work.tasks else End("none", 0, 0, 0)
    if waits and end.after_s <= work.last_s:
        end = end._replace(limit="parent")
    is_stalled = supply.campaign in before.stalled
    unknown = proposal.unknown(before, work, spec, reads_tape=waits)
    if waits and not (is_stalled or before.site.named(supply.campaign)):
        unknown = f"{reading.campaign} is not running"
    return Forecast(
        name=spec.name,
        at=before.at,
        reads=reading.campaign,
        tasks=round(work.tasks),
        files=round(outputs * (1 if supply.files_each is None else supply.files_each)),
        input_bytes=round(outputs * (supply.bytes_each or 0)),
        cartridges=0,
        shared_bytes=0,
        least_buffer_bytes=0,
        streaming_buffer_bytes=0,
        refusal=None,
        buffer_bytes=sum(before.demand.shares),
        **proposal.times_of(end),
        deadline=spec.deadline,
        neighbours=proposal.neighbours(before.site, after, {}),
        waits_for=[supply.campaign] if is_stalled else [],
        assumptions=proposal.assumptions(before, work, spec, reads_tape=waits)
        + _guesses(reading, supply),
        unknown=unknown,
    )


def _tasks_each(reading: Reading, supply: Supply) -> float:
    """For each output. Outputs stay whole where they fit a task, and are cut up otherwise."""
    selection = Selection(reading)
    files = 1 if supply.files_each is None else supply.files_each
    if not files:
        return 0
    fraction = max(files / selection.most_files, (supply.bytes_each or 0) / selection.most_bytes)
    return (
        1 / math.floor(1 / fraction) if fraction <= 1 else min(math.ceil(fraction), max(files, 1))
    )


def _guesses(reading: Reading, supply: Supply) -> list[str]:
    if supply.files_each is not None:
        return []
    small = "small " * bool(reading.bytes_per_task)
    return [f"each output has one {small}file for it, since {reading.campaign} has none yet"]
