"""What a campaign would cost before it is submitted: the scheduler's planner, and then a replay."""

import math
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field, replace
from itertools import islice

import numpy as np

from carousel.core.buffer.room import under_limit
from carousel.core.catalog.bulk import TaskBatch
from carousel.core.catalog.records import Phase, TaskState
from carousel.core.context import Context
from carousel.core.forecast import doubts, lengths, replay
from carousel.core.forecast.crew import UNKNOWN, Crew, Places
from carousel.core.forecast.measures import MAX_EXAMINED, Measures
from carousel.core.forecast.scene import Fleet, OpenVisit, Scene, Work
from carousel.core.parts import Parts
from carousel.core.plan.demand import Demand, Flags, Want
from carousel.core.plan.planner import MINOR, Plan, least_buffer_bytes, make_plan
from carousel.core.plan.progress import Progress
from carousel.core.plan.proposals import refusal
from carousel.core.plan.sources import Seconds, Sources, sourced
from carousel.core.plan.survey import Survey
from carousel.errors import BadInput, Conflict, Unavailable
from carousel.protocol.commands import CampaignSpec, is_external
from carousel.protocol.forecast import Forecast, Neighbour
from carousel.protocol.tape import Timing, count_places
from carousel.protocol.worker import LEASE_POOL, Resources, lease_pool
from carousel.units import duration

UNKNOWN_MOUNTS = (
    "files with no known cartridge lie together if they were written together. "
    "The site may need many more mounts, and so more time"
)
CRAMPED_FRACTION = (
    1 / 3
)  # of the buffer: if inputs that wait for others need more, drives will wait


@dataclass(frozen=True, slots=True)
class Picture:
    """A site at one moment. It shares no column that commits change, so a thread may read it."""

    at: float
    timing: Timing
    slots: Mapping[str, float]  # by pool
    demand: Demand  # with no wants: they come from `running`
    file_name: Callable[[int], str]
    running: dict[str, tuple[Want, Work]] = field(default_factory=dict)
    no_drives: bool = False  # all are down or lent out, and `demand` counts them all
    stalled: frozenset[str] = frozenset()  # running campaigns that hold on and go nowhere
    visits: Sequence[OpenVisit] = ()
    tape_factor: float = 1
    steps: Mapping[int, Work] = field(default_factory=dict)  # they read no tape, but take slots
    fleet: Fleet | None = None
    sources: tuple[Sources, Seconds] | None = None  # if files may be in two libraries
    crew: Crew | None = None  # unless only `slots` are known
    closed: frozenset[int] = frozenset()  # cartridges that cannot be mounted
    seconds: Seconds | None = None  # if any file has a second copy
    idle_bytes: float = 0  # of the buffer: kept until somebody acts

    def plan(self) -> Plan:
        demand = replace(self.demand, wants=[want for want, _ in self.running.values()])
        return make_plan(sourced(demand, [], *self.sources) if self.sources else demand)

    @property
    def next_number(self) -> int:
        return 1 + max([-1, *self.steps, *(want.campaign for want, _ in self.running.values())])

    def doubt_about(self, end: replay.End | None) -> str:
        if not (end and end.doubt):
            return ""
        names = {want.campaign: name for name, (want, _) in self.running.items()}
        return end.doubt.words.format(names[end.doubt.campaign])

    def pools_of(self, spec: CampaignSpec) -> frozenset[str]:
        """Of a campaign that is proposed."""
        if spec.name in self.running:
            raise Conflict(f"{spec.name} is running already: `carousel status` has its forecast")
        for pool in sorted(set(spec.pools) - set(self.slots)):
            raise BadInput(
                f"there is no pool named {pool!r}; the pools are {', '.join(self.slots)}"
            )
        if is_external(spec.command):
            return frozenset([lease_pool(spec.name)])
        return frozenset(spec.pools or [x for x in self.slots if not x.startswith(LEASE_POOL)])

    def places_of(self, spec: CampaignSpec, pools: frozenset[str]) -> Places:
        """Return how many of a proposed campaign's tasks the workers could run at once."""
        if self.crew:
            return self.crew.places(pools, _needs(spec))
        return Places(sum(self.slots.get(pool, 0) for pool in pools) or math.inf)

    def closed_to(self, wanted: Flags) -> str:
        """Name a closed cartridge that has the only copy within reach of one of these files."""
        if not self.closed:
            return ""
        demand, closed = self.demand, list(self.closed)
        lacking = wanted & np.isin(demand.cartridge, closed, kind="table")
        lacking[demand.on_disk] = False
        files = np.flatnonzero(lacking).astype(np.int32)
        if self.seconds and len(files):
            files = files[np.isin(self.seconds(files)[0], [-1, *closed])]
        return demand.names[demand.cartridge[files[0]]] if len(files) else ""

    def with_campaign(self, spec: CampaignSpec, tasks: TaskBatch) -> "Picture":
        want = Want(self.next_number, tasks, np.ones(tasks.count, np.bool_), spec.priority)
        pools, run_s = self.pools_of(spec), spec.estimate_s or 0
        size, staged = self.demand.size, np.zeros(len(self.demand.size), np.bool_)
        staged[self.demand.on_disk] = True
        for visit in self.visits:
            staged[visit.ordered] = False
        ready = int(np.logical_and.reduceat(staged[tasks.inputs], tasks.offsets[:-1]).sum())
        some = np.arange(0, tasks.count, tasks.count // MAX_EXAMINED + 1)
        sizes = lengths.sizes_of(tasks, some, size)
        at_once, width = self.places_of(spec, pools)
        work = Work(
            priority=spec.priority,
            pools=pools,
            slots=min(at_once, spec.max_running or math.inf),
            width=width,
            lengths=lengths.guess(run_s, float(sizes.mean())),
            size=sizes,
            task_bytes=int(size[_files_of(want, len(size))].sum()) / max(tasks.count, 1),
            unready=tasks.count - ready,
            ready=ready,
            deadline_s=math.inf if spec.deadline is None else spec.deadline - self.at,
        )
        return replace(self, running=self.running | {spec.name: (want, work)})


def _needs(spec: CampaignSpec) -> Resources:
    return Resources(spec.cores, spec.memory_bytes, spec.scratch_bytes, spec.gpus)


def means(context: Context, of: Parts) -> tuple[Timing, tuple[int, ...], int]:
    """Return the library's timing, the nodes' shares and the number of drives."""
    drives = of.drives or of.visits.drive_count
    shares = [node.target_bytes for node in context.nodes if node.target_bytes]
    if of.timing is None or not drives or not shares:
        raise Unavailable(
            "the tape service and a storage node must have joined before a cluster can forecast: "
            "see `carousel status`, or plan against a file with --inventory"
        )
    return of.timing, under_limit(shares, context.catalog.site.buffer_limit_bytes), drives


def of_cluster(context: Context, of: Parts, measures: Measures) -> Picture:
    """Call this on the leader's loop, and `forecast` beside it."""
    (timing, limited, drives), files = means(context, of), context.catalog.files
    demand = Demand(
        [],
        files.size,
        files.cartridge,
        files.position,
        limited,
        drives,
        on_disk=of.buffer.files(),
        names=files.cartridge_names,
    )
    running, stalled = {}, set()
    first = islice(of.queues.on_tape, context.settings.seats.singles)  # of the requests
    for queue in map(of.queues.all.__getitem__, sorted(of.queues.seats.union(first))):
        campaign, facts = queue.campaign, queue.campaign.facts
        if queue.open_tasks and facts.phase not in (Phase.SUSPENDED, Phase.CANCELLED):
            is_open = campaign.state == int(TaskState.OPEN)
            want = Want(campaign.id, campaign.tasks, is_open, facts.priority)
            running[campaign.name] = want, measures.work(queue)
            stands = queue.stalled or queue.id in of.admission.budgets.standing
            if queue.live and stands and context.catalog.patience_s(campaign) is None:
                stalled.add(campaign.name)
    lasting = (it for it in of.queues.swept.values() if of.yielding.left_s(it) is None)
    standing = filter(of.holdups.stands, lasting)
    return Picture(
        at=context.now,
        timing=timing,
        slots=of.slots,
        demand=demand,
        file_name=files.names.__getitem__,
        running=running,
        no_drives=not of.drives,
        stalled=frozenset(stalled),
        visits=measures.visits(),
        tape_factor=measures.tape_factor,
        fleet=measures.fleet(),
        crew=measures.crew(),
        closed=of.admission.closed,
        seconds=files.seconds if files.has_seconds else None,
        idle_bytes=min(sum(map(of.holdups.idle_bytes, standing)), of.buffer.used_bytes),
        sources=(it, files.seconds) if (it := of.admission.requests.sources()) else None,
        steps={
            queue.id: measures.work(queue)
            for queue in of.queues.running.values()
            if not (queue.campaign.reads_tape or queue.stalled)
            if queue.open_tasks or queue.forming
        },
    )


def forecast(before: Picture, spec: CampaignSpec, tasks: TaskBatch) -> Forecast:
    after, size = before.with_campaign(spec, tasks), before.demand.size
    want, work = after.running[spec.name]
    wanted = _files_of(want, len(size))
    alone = replace(before.demand, wants=[want], on_disk=before.demand.on_disk[:0])
    least_bytes, refused = least_buffer_bytes(alone), refusal(spec.name, alone, before.file_name)
    claimed, shared_bytes = np.zeros(len(size), np.bool_), {}
    for name, (other, _) in before.running.items():
        shared = _files_of(other, len(size)) & wanted
        claimed |= shared
        shared_bytes[name] = int(size[shared].sum())
    waits_for = [name for name in before.running if name in before.stalled and shared_bytes[name]]
    others = [name for name in before.running if name not in before.stalled or name in waits_for]
    plan = after.plan()
    old = _ends(after, plan, others)
    new = old if refused else _ends(after, plan, [*others, spec.name])
    end, wanted_bytes = new.get(spec.name), int(size[wanted].sum())
    inflow = before.demand.drives * before.timing.drive_bytes_per_s
    in_flight_bytes = before.demand.drives * wanted_bytes / np.count_nonzero(wanted)
    places = np.flatnonzero(np.bincount(plan.demand.cartridge[wanted])).tolist()
    real, tranches = count_places([before.demand.names[place] for place in places])
    return Forecast(
        name=spec.name,
        at=before.at,
        tasks=tasks.count,
        files=int(np.count_nonzero(wanted)),
        input_bytes=wanted_bytes,
        cartridges=real,
        tranches=tranches,
        shared_bytes=int(size[claimed].sum()),
        least_buffer_bytes=least_bytes,
        streaming_buffer_bytes=min(
            wanted_bytes, least_bytes + int(in_flight_bytes + inflow * work.run_s)
        ),
        buffer_bytes=sum(alone.shares),
        refusal=str(refused) if refused else None,
        finish_s=end.after_s if end else None,
        limit=end.limit if end else "buffer",
        deadline=spec.deadline,
        neighbours=[
            Neighbour(
                name=name,
                shared_bytes=shared_bytes[name],
                finish_s=old[name].after_s,
                delay_s=max(new[name].after_s - old[name].after_s, 0),
                unknown=after.doubt_about(old[name]) or after.doubt_about(new[name]),
            )
            for name in others
            if name in old and name in new
        ],
        waits_for=waits_for,
        assumptions=assumptions(after, work, spec)
        + [UNKNOWN_MOUNTS] * bool(tranches)
        + ([] if refused else _about_the_buffer(after, plan, least_bytes)),
        unknown=unknown(after, spec, work, others)
        or ("" if refused else _out_of_reach(before, plan, wanted, least_bytes))
        or after.doubt_about(end),
    )


def _files_of(want: Want, count: int) -> Flags:
    files, is_open = np.zeros(count, np.bool_), want.open
    if want.joined:
        is_open = np.repeat(is_open, np.diff(want.tasks.offsets))
    files[want.tasks.inputs[is_open]] = True
    return files


def _ends(picture: Picture, plan: Plan, names: list[str]) -> dict[str, replay.End]:
    found = ends(picture, plan, names) if names else {}
    numbers = {name: picture.running[name][0].campaign for name in names}
    return {name: found[number] for name, number in numbers.items() if number in found}


def ends(picture: Picture, plan: Plan, names: list[str]) -> dict[int, replay.End]:
    """Of these campaigns and of every step, by number."""
    works = {picture.running[name][0].campaign: picture.running[name][1] for name in names}
    if not (works or picture.steps):
        return {}
    progress = Progress(plan)
    scene = Scene(
        progress=progress,
        survey=Survey(progress, picture.timing),
        works={**works, **picture.steps},
        timing=picture.timing,
        drives=plan.demand.drives,
        room_bytes=sum(plan.demand.shares),
        pools=picture.slots,
        visits=[_rerouted(v, progress) for v in picture.visits if v.cartridge < len(plan.rank)],
        tape_factor=picture.tape_factor,
        fleet=picture.fleet,
    )
    return doubts.ends(scene).by_campaign


def _rerouted(visit: OpenVisit, progress: Progress) -> OpenVisit:
    """An open visit goes on with the files of a new plan."""
    plan = progress.plan
    if plan.demand.doubled is not None:  # the new plan may have turned to other copies
        ordered, ahead = (
            it[plan.demand.cartridge[it] == visit.cartridge] for it in (visit.ordered, visit.ahead)
        )
        visit = replace(visit, ordered=ordered, ahead=ahead)
    if visit.head is None or not 0 <= visit.cartridge < len(plan.rank):
        return visit
    files = progress.shelf(visit.cartridge)
    files = files[(plan.demand.position[files] >= visit.head) & (progress.state[files] > 0)]
    kind = plan.lot_kind[plan.lot[files]]
    passing = (plan.kinds.role[kind] != MINOR) & ~plan.kinds.again[kind]
    return replace(visit, ahead=files[passing | np.isin(files, visit.ahead)])


def unknown(picture: Picture, spec: CampaignSpec, work: Work, others: list[str]) -> str:
    if picture.no_drives and _waits_for_tape(picture, spec.name, work):
        return "no drive is in service"
    if not work.run_s:
        return f"{spec.name} gives no estimate"
    if picture.places_of(spec, work.pools) == UNKNOWN:
        has_workers = any(picture.slots.get(pool) for pool in work.pools)
        return "no worker can take its tasks" if has_workers else "no slot is known"
    works = {other: picture.running[other][1] for other in others}
    rivals = [other for other, its in works.items() if its.pools & work.pools and not its.run_s]
    return f"the run time of {', '.join(rivals)} is not known" * bool(rivals)


def _out_of_reach(picture: Picture, plan: Plan, wanted: Flags, least_bytes: int) -> str:
    """Say why some of a campaign's files cannot be staged as things stand."""
    if cartridge := picture.closed_to(wanted):
        return f"it needs {cartridge}, which cannot be mounted now"
    demand = picture.demand
    staged_bytes = demand.size[demand.on_disk[wanted[demand.on_disk]]].sum()
    if least_bytes - staged_bytes > sum(demand.shares) - picture.idle_bytes:
        return "campaigns that cannot run keep the room that it needs"
    is_queued = plan.demand.wants[-1].joined and not plan.certified
    return "it would be queued until others have made room" * bool(is_queued)


def _waits_for_tape(picture: Picture, name: str, work: Work) -> bool:
    return name in picture.running or work.parent is not None


def assumptions(picture: Picture, work: Work, spec: CampaignSpec) -> list[str]:
    name, found = spec.name, []
    if not work.run_s:
        found.append(f'tasks take no time, since {name} gives no estimate = "1 h" or the like')
    elif picture.places_of(spec, work.pools) == UNKNOWN:
        found.append("there will be slots enough, since none is known")
    elif not picture.crew and _needs(spec) != Resources():
        found.append("each slot has the cores and memory for one task")
    if not _waits_for_tape(picture, name, work):
        return found
    if picture.no_drives:
        found.append("every drive comes back now, though all are down or lent out")
    if (rule := picture.timing.mount_rule) and rule.age_s:
        wait = duration(rule.age_s)
        found.append(f"the site mounts at once, though its rules can delay a small visit by {wait}")
    return found


def _about_the_buffer(picture: Picture, plan: Plan, least_bytes: int) -> list[str]:
    found = []
    if not plan.certified:
        found.append("it starts now, though it would be queued until others have made room")
    if least_bytes > CRAMPED_FRACTION * sum(picture.demand.shares):
        found.append("a tight buffer is used perfectly, so the real finish will be later")
    return found
