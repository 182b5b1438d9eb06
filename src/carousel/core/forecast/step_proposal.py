"""What a step would cost before it is submitted. It reads no tape, and takes slots."""

import math
from dataclasses import dataclass, replace

import numpy as np

from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.records import TaskState
from carousel.core.forecast import proposal
from carousel.core.forecast.lengths import Lengths
from carousel.core.forecast.proposal import Picture
from carousel.core.forecast.scene import Work
from carousel.core.steps.selection import Selection
from carousel.protocol.commands import CampaignSpec, Reading
from carousel.protocol.forecast import Forecast, Neighbour


@dataclass(frozen=True, slots=True)
class Supply:
    """The outputs of a step's parent."""

    campaign: int  # the one that makes those to come
    made: int
    to_come: float
    files_each: float | None = None  # that the step would read; None while there is no output
    bytes_each: float | None = None


def supply_of(parent: Campaign, picture: Picture) -> Supply:
    """Call this on the leader's loop."""
    made = sum([member.facts.counts[TaskState.COMMITTED] for member in parent.family])
    maker = max(parent.family, key=lambda member: member.unfinished)
    to_come = sum([member.unfinished for member in parent.family])
    if work := picture.steps.get(parent.id):
        to_come = max(to_come, work.unstarted)
    return Supply(maker.id, made, to_come)


def with_step(before: Picture, spec: CampaignSpec, reading: Reading, supply: Supply) -> Picture:
    """The step is the last of the new picture's."""
    outputs, each = supply.made + supply.to_come, _tasks_each(reading, supply)
    tasks = math.ceil(round(outputs * each, 6))
    ready = min(math.floor(supply.made * each), tasks) if supply.to_come else tasks
    pools, run_s = before.pools_of(spec), spec.estimate_s or 0
    number = max(before.next_number, supply.campaign + 1)
    at_once, width = before.places_of(spec, pools)
    work = Work(
        priority=spec.priority,
        pools=pools,
        slots=min(at_once, spec.max_running or math.inf),
        width=width,
        lengths=Lengths(run_s, power=0),
        size=np.ones(1),
        task_bytes=0,
        unready=tasks - ready,
        ready=ready,
        deadline_s=math.inf if spec.deadline is None else spec.deadline - before.at,
        parent=supply.campaign if supply.to_come else None,
    )
    return replace(before, steps={**before.steps, number: work})


def forecast(before: Picture, spec: CampaignSpec, reading: Reading, supply: Supply) -> Forecast:
    after, outputs = with_step(before, spec, reading, supply), supply.made + supply.to_come
    number, work = list(after.steps.items())[-1]
    others = {name: want.campaign for name, (want, _) in before.running.items()}
    stalled = [name for name in before.stalled if others[name] == supply.campaign]
    going = [name for name in others if name not in before.stalled or name in stalled]
    plan = before.plan()
    old, new = (proposal.ends(picture, plan, going) for picture in (before, after))
    idle = supply.to_come and supply.campaign not in {*others.values(), *before.steps}
    return Forecast(
        name=spec.name,
        at=before.at,
        reads=reading.campaign,
        tasks=work.unstarted,
        files=round(outputs * (1 if supply.files_each is None else supply.files_each)),
        input_bytes=round(outputs * (supply.bytes_each or 0)),
        cartridges=0,
        shared_bytes=0,
        least_buffer_bytes=0,
        streaming_buffer_bytes=0,
        refusal=None,
        buffer_bytes=sum(before.demand.shares),
        finish_s=new[number].after_s if number in new else 0,
        limit=new[number].limit if number in new else "none",
        deadline=spec.deadline,
        neighbours=[
            Neighbour(
                name=name,
                shared_bytes=0,
                finish_s=old[other].after_s,
                delay_s=max(new[other].after_s - old[other].after_s, 0),
                unknown=after.doubt_about(new[other]),
            )
            for name, other in others.items()
            if other in old and other in new
        ],
        waits_for=stalled,
        assumptions=proposal.assumptions(after, work, spec) + _guesses(reading, supply),
        unknown=f"{reading.campaign} is not running"
        if idle
        else proposal.unknown(after, spec, work, going) or after.doubt_about(new.get(number)),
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
