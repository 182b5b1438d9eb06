"""What a campaign would cost before it is submitted, from the scheduler's own planner."""

from collections.abc import Callable, Mapping
from dataclasses import dataclass, field, replace

import numpy as np

from carousel.core.buffer.copies import under_limit
from carousel.core.catalog.bulk import TaskBatch
from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.records import Phase, TaskState
from carousel.core.engine import Engine
from carousel.core.forecast.pace import Load, Pace, open_inputs, pace
from carousel.core.plan.demand import Demand, Flags, Want
from carousel.core.plan.planner import least_buffer_bytes, make_plan
from carousel.core.plan.proposals import refusal
from carousel.core.scheduler import Scheduler
from carousel.errors import BadInput, Conflict, Unavailable
from carousel.protocol.commands import CampaignSpec
from carousel.protocol.forecast import Forecast, Neighbour
from carousel.protocol.tape import Timing


@dataclass(frozen=True, slots=True)
class Picture:
    """A site at one moment. It shares no column that commits change, so a thread may read it."""

    at: float
    timing: Timing
    slots: Mapping[str, int]  # by pool
    demand: Demand  # with no wants: they come from `running`
    file_name: Callable[[int], str]
    running: dict[str, Load] = field(default_factory=dict)
    no_drives: bool = False  # all are down or lent out, and `demand` counts them all
    stalled: frozenset[str] = frozenset()  # running campaigns that hold on and go nowhere

    def with_campaign(self, spec: CampaignSpec, tasks: TaskBatch) -> "Picture":
        if spec.name in self.running:
            raise Conflict(f"{spec.name} is running already: `carousel status` has its forecast")
        for pool in sorted(set(spec.pools) - set(self.slots)):
            raise BadInput(
                f"there is no pool named {pool!r}; the pools are {', '.join(self.slots)}"
            )
        number = 1 + max((load.want.campaign for load in self.running.values()), default=-1)
        want = Want(number, tasks, np.ones(tasks.count, np.bool_), spec.priority)
        load = Load(want, frozenset(spec.pools or self.slots), spec.estimate_s or 0)
        return replace(self, running=self.running | {spec.name: load})


def of_cluster(engine: Engine[Scheduler]) -> Picture:
    """Call this on the leader's loop, and `forecast` beside it."""
    context, scheduler = engine.context, engine.scheduler
    catalog, status, timing = context.catalog, scheduler.status(), scheduler.timing
    drives = scheduler.drives or len(status.tape.drives)
    shares = [node.target_bytes for node in context.nodes if node.target_bytes]
    if timing is None or not drives or not shares:
        raise Unavailable(
            "the tape service and a storage node must have joined before a cluster can forecast: "
            "see `carousel status`, or plan against a file with --inventory"
        )
    slots = dict.fromkeys(context.settings.pools, 0) | {p.name: p.slots for p in status.pools}
    on_disk = scheduler.staged(np.arange(len(catalog.files), dtype=np.int32))
    files, limited = catalog.files, under_limit(shares, catalog.site.buffer_limit_bytes)
    demand = Demand(
        [], files.size, files.cartridge, files.position, limited, drives, on_disk=on_disk
    )
    running = {
        campaign.name: _load(campaign, slots)
        for campaign in catalog.campaigns
        if campaign.facts.counts[TaskState.OPEN]
        and campaign.facts.phase not in (Phase.SUSPENDED, Phase.CANCELLED)
    }
    stalled = frozenset(
        queue.campaign.name
        for queue in scheduler.queues.live.values()
        if queue.stalled and not queue.campaign.spec.may_step_aside
    )
    name_of = files.names.__getitem__
    return Picture(
        context.now, timing, slots, demand, name_of, running, not scheduler.drives, stalled
    )


def _load(campaign: Campaign, slots: Mapping[str, int]) -> Load:
    """Run times that have been seen take over from the owner's estimate."""
    facts = campaign.facts
    want = Want(campaign.id, campaign.tasks, campaign.state == int(TaskState.OPEN), facts.priority)
    done = facts.counts[TaskState.COMMITTED] + facts.counts[TaskState.SUPERSEDED]
    task_s = facts.committed_seconds / done if done else campaign.spec.estimate_s or 0
    return Load(want, frozenset(campaign.spec.pools or slots), task_s)


def forecast(before: Picture, spec: CampaignSpec, tasks: TaskBatch) -> Forecast:
    after, size = before.with_campaign(spec, tasks), before.demand.size
    load = after.running[spec.name]
    wanted = _files_of(load.want, len(size))
    alone = replace(before.demand, wants=[load.want], on_disk=before.demand.on_disk[:0])
    least_bytes = least_buffer_bytes(alone)
    old = _pace(before)[0] if before.running else None
    together, certified = _pace(after)
    refused = refusal(spec.name, alone, before.file_name)
    new = None if refused else together
    claimed, neighbours = np.zeros(len(size), np.bool_), []
    for name, other in before.running.items():
        shared = _files_of(other.want, len(size)) & wanted
        claimed |= shared
        number = other.want.campaign
        finish_s = old.finish_s[number] if old else 0
        delay_s = max(0, new.finish_s[number] - finish_s) if new else 0
        neighbours.append(
            Neighbour(
                name=name, shared_bytes=int(size[shared].sum()), finish_s=finish_s, delay_s=delay_s
            )
        )
    inflow = before.demand.drives * before.timing.drive_bytes_per_s
    wanted_bytes = int(size[wanted].sum())
    in_flight_bytes = before.demand.drives * wanted_bytes / np.count_nonzero(wanted)
    return Forecast(
        name=spec.name,
        at=before.at,
        tasks=tasks.count,
        files=int(np.count_nonzero(wanted)),
        input_bytes=wanted_bytes,
        cartridges=int(np.count_nonzero(np.bincount(before.demand.cartridge[wanted]))),
        shared_bytes=int(size[claimed].sum()),
        least_buffer_bytes=least_bytes,
        streaming_buffer_bytes=min(
            wanted_bytes, least_bytes + int(in_flight_bytes + inflow * load.task_s)
        ),
        buffer_bytes=sum(alone.shares),
        refusal=str(refused) if refused else None,
        finish_s=new.finish_s[load.want.campaign] if new else None,
        limit=new.limit if new else "buffer",
        deadline=spec.deadline,
        neighbours=neighbours,
        waits_for=[n.name for n in neighbours if n.shared_bytes and n.name in before.stalled],
        assumptions=_assumptions(after, spec.name, new, certified),
        unknown=_unknown(after, spec.name),
    )


def _files_of(want: Want, count: int) -> Flags:
    files = np.zeros(count, np.bool_)
    files[open_inputs(want)] = True
    return files


def _pace(picture: Picture) -> tuple[Pace, bool]:
    """Also whether the campaigns are proven to fit in the buffer together."""
    loads = list(picture.running.values())
    plan = make_plan(replace(picture.demand, wants=[load.want for load in loads]))
    return pace(plan, loads, picture.timing, picture.slots), plan.certified


def _unknown(picture: Picture, name: str) -> str:
    load = picture.running[name]
    if picture.no_drives:
        return "no drive is in service"
    if not load.task_s:
        return f"{name} gives no estimate"
    if not sum(picture.slots[pool] for pool in load.pools):
        return "no slot is known"
    rivals = [n for n, o in picture.running.items() if o.pools & load.pools and not o.task_s]
    return f"the run time of {', '.join(rivals)} is not known" * bool(rivals)


def _assumptions(picture: Picture, name: str, new: Pace | None, certified: bool) -> list[str]:
    load, found = picture.running[name], []
    if not load.task_s:
        found.append(f'tasks take no time, since {name} gives no estimate = "1 h" or the like')
    elif not sum(picture.slots[pool] for pool in load.pools):
        found.append("there will be slots enough, since none is known")
    if picture.no_drives:
        found.append("every drive comes back now, though all are down or lent out")
    if new and not certified:
        found.append("it starts now, though it would be queued until others have made room")
    if new and new.cramped:
        found.append("a tight buffer is used perfectly, so the real finish will be later")
    if any(other.want.priority < load.want.priority for other in picture.running.values()):
        found.append(
            "slots run short evenly, if at all; in bursts they would leave it fewer drives"
        )
    return found
