"""What a request would cost on a large site, worked out from its own files alone.

It is played by itself, after the stops that would go first. The running campaigns' ends are those
that `status` gives.
"""

import math
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from carousel.core.catalog.bulk import TaskBatch
from carousel.core.catalog.records import TaskState
from carousel.core.context import Context
from carousel.core.forecast import doubts, proposal
from carousel.core.forecast.forecaster import Forecaster
from carousel.core.parts import Parts
from carousel.core.plan.demand import Demand, Ints, distinct
from carousel.core.recall.requests import toll_s
from carousel.core.tasks.readers import WIDE_READERS
from carousel.errors import Conflict
from carousel.protocol.commands import CampaignSpec
from carousel.protocol.forecast import Forecast, Neighbour

LARGE_SITE_FILES = 2**19  # on a smaller one, everything is played, which takes under a second


class _Rival(NamedTuple):
    name: str
    shared: Ints  # places among the request's files
    finish_s: float | None
    holds_on: bool  # it is stalled, and does not stand aside
    doubt: str


@dataclass(frozen=True, slots=True)
class Excerpt:
    """A site as far as one request touches it. Its files are numbered from 0."""

    picture: proposal.Picture
    tasks: TaskBatch
    rivals: list[_Rival]
    wait_s: float  # for the first drive
    doubt: str


def suits(context: Context, tasks: TaskBatch) -> bool:
    """Say whether this would be a request, on a site that is too large to be played."""
    files, seats = context.catalog.files, context.settings.seats
    if len(files) <= LARGE_SITE_FILES or len(tasks.inputs) > seats.request_inputs:
        return False
    room_bytes = min(
        context.settings.cap_bytes, context.catalog.site.buffer_limit_bytes or math.inf
    )
    return files.bytes_of(distinct(tasks.inputs)) <= seats.request_fraction * room_bytes


def of_cluster(
    context: Context, of: Parts, forecaster: Forecaster, spec: CampaignSpec, tasks: TaskBatch
) -> Excerpt:
    """Call this on the leader's loop, and `forecast` beside it."""
    catalog, files = context.catalog, distinct(tasks.inputs)
    if spec.name in catalog.campaign_ids and not catalog.campaign(spec.name).ended:
        raise Conflict(f"{spec.name} is running already: `carousel status` has its forecast")
    timing, shares, drives = proposal.means(context, of)
    columns = (
        catalog.files.size[files],
        catalog.files.cartridge[files],
        catalog.files.position[files],
    )
    on_disk = np.flatnonzero(of.buffer.counted[files]).astype(np.int32)
    names, sources = catalog.files.names, of.admission.requests.sources(behind_stops=True)

    def seconds(places: Ints) -> tuple[Ints, Ints]:
        return catalog.files.seconds(files[places])

    picture = proposal.Picture(
        at=context.now,
        timing=timing,
        slots=of.slots,
        demand=Demand(
            [], *columns, shares, drives, on_disk=on_disk, names=catalog.files.cartridge_names
        ),
        file_name=lambda place: names[files[place]],
        no_drives=not of.drives,
        tape_factor=forecaster.measures.tape_factor,
        fleet=forecaster.measures.fleet(),
        crew=forecaster.measures.crew(),
        closed=of.admission.closed,
        seconds=seconds if catalog.files.has_seconds else None,
        sources=(sources, seconds) if sources else None,
    )
    mounts = len(distinct(columns[1][~of.buffer.counted[files]]))
    # The lines take turns, so each may have as many stops before this one's last.
    before = sum([min(count, mounts) for count in of.admission.requests.stops.counts.values()])
    busy = bool(mounts) and len(of.visits.open) >= drives
    wait_s = toll_s(timing) * (before / drives + 1 / 2) * busy
    rivals = _rivals(context, of, forecaster, files)
    return Excerpt(picture, tasks.among(files), rivals, wait_s, doubts.about_requests(of))


def _rivals(context: Context, of: Parts, forecaster: Forecaster, files: Ints) -> list[_Rival]:
    """Return the campaigns that have a seat, or have yet to read some of these files."""
    queues, shared = of.queues, dict.fromkeys(of.queues.swept, files[:0])
    for number, its, tasks in queues.readers.of(files, WIDE_READERS) if queues.readers else ():
        if number in queues.live:
            shared[number] = its[queues.all[number].campaign.state[tasks] == TaskState.OPEN]
    rivals = []
    for number, its in sorted(shared.items()):
        queue, end_at = queues.all[number], forecaster.end_at(number)
        finish_s = None if end_at is None or queue.stalled else end_at - context.now
        holds_on = queue.stalled and of.yielding.left_s(queue) is None
        if queue.open_tasks:
            places, doubt = files.searchsorted(distinct(its)), forecaster.doubt(number)
            rivals.append(_Rival(queue.campaign.name, places, finish_s, holds_on, doubt))
    return rivals


def forecast(site: Excerpt, spec: CampaignSpec) -> Forecast:
    alone, demand = proposal.forecast(site.picture, spec, site.tasks), site.picture.demand
    claimed, timing = np.zeros(len(demand.size), np.bool_), site.picture.timing
    for rival in site.rivals:
        claimed[rival.shared] = True
    shared_bytes = int(demand.size[claimed].sum())
    drive_s = (alone.cartridges + alone.tranches) * toll_s(timing)
    drive_s += (alone.input_bytes - shared_bytes) / timing.drive_bytes_per_s
    neighbours = [
        Neighbour(
            name=rival.name,
            shared_bytes=int(demand.size[rival.shared].sum()),
            finish_s=rival.finish_s,
            delay_s=0 if alone.refusal else drive_s / demand.drives,
            unknown=rival.doubt,
        )
        for rival in site.rivals
        if rival.finish_s is not None
    ]
    return replace(
        alone,
        shared_bytes=shared_bytes,
        finish_s=None if alone.finish_s is None else alone.finish_s + site.wait_s,
        neighbours=neighbours,
        waits_for=[rival.name for rival in site.rivals if rival.holds_on and len(rival.shared)],
        assumptions=[*alone.assumptions, "as a small campaign, it gets slots when it needs them"],
        unknown=alone.unknown or site.doubt,
    )
