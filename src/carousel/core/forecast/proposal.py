"""What a campaign would cost before it is submitted. The work goes by its size, not the site's."""

import math
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from copy import copy
from dataclasses import dataclass, replace
from functools import partial
from itertools import product
from typing import Any

import numpy as np

from carousel.common.units import duration
from carousel.core.blocks.look import Look
from carousel.core.buffer.room import under_limit
from carousel.core.catalog.bulk import FileBatch, TaskBatch, among
from carousel.core.catalog.records import TaskState
from carousel.core.forecast.forecaster import Forecaster, part_on
from carousel.core.forecast.model import USUAL_SPREAD, End, Floats, Site, Work
from carousel.core.forecast.tape_times import Tape
from carousel.core.forecast.worker_kinds import UNKNOWN, Places, WorkerKinds
from carousel.core.plan.demand import Demand, Flags, Ints, Want, distinct
from carousel.core.plan.proof import least_buffer_bytes, prove
from carousel.core.plan.proposals import refusal
from carousel.core.tasks.readers import WIDE_READERS
from carousel.errors import BadInput, Conflict, Unavailable
from carousel.protocol.commands import CampaignSpec, is_external
from carousel.protocol.forecast import Forecast, Neighbour
from carousel.protocol.tape import Timing, count_places
from carousel.protocol.worker import LEASE_POOL, Resources, lease_pool

UNKNOWN_MOUNTS = (
    "files with no known cartridge lie together if they were written together. "
    "The site may need many more mounts, and so more time"
)
# Of the buffer: if inputs that wait for others need more, drives wait.
SHORT_OF_ROOM_FRACTION = 1 / 3
BUSY_MOUNTS = 2  # the wait for a busy drive, which has reads on order and must rewind
PART_FILES, MAX_SAMPLED, MAX_RECOVERING = 2**20, 512, 16

Sharers = Callable[[Ints], Iterator[tuple[str, Ints]]]


@dataclass(frozen=True, slots=True)
class Picture:
    """A site at one moment. A thread may read it."""

    at: float
    site: Site
    tape: Tape
    demand: Demand  # its wants are the running campaigns with several inputs a task
    file_name: Callable[[int], str]
    left_bytes: Floats  # by cartridge: what the campaigns have yet to read
    sharers: Sequence[Sharers] = ()  # each names campaigns, with those of some files that they need
    no_drives: bool = False  # all are down or lent out, and `tape` counts them all
    stalled: frozenset[str] = frozenset()  # running campaigns that keep their claims, and stand
    recovering: Sequence[Work] = ()  # of the first few of those, should they go on now
    worker_kinds: WorkerKinds | None = None  # unless only the pools' slots are known
    closed: frozenset[int] = frozenset()  # cartridges that cannot be mounted
    seconds: Callable[[Ints], tuple[Ints, Ints]] | None = None  # if any file has a second copy
    idle_bytes: float = 0  # of the buffer: kept until somebody acts

    def work(self, spec: CampaignSpec, tasks: float) -> Work:
        """Return the work of a proposed campaign, without its reads."""
        slots = self.site.slots
        for pool in sorted(set(spec.pools) - set(slots)):
            raise BadInput(f"there is no pool named {pool!r}; the pools are {', '.join(slots)}")
        pools = frozenset(spec.pools or [it for it in slots if not it.startswith(LEASE_POOL)])
        pools = frozenset([lease_pool(spec.name)]) if is_external(spec.command) else pools
        at_once, width = self.places_of(spec, pools)
        at_once = min(at_once, spec.max_running or math.inf, max(tasks, 1))
        return Work(spec.name, spec.priority, pools, at_once, tasks, spec.estimate_s or 0, width)

    def places_of(self, spec: CampaignSpec, pools: frozenset[str]) -> Places:
        if self.worker_kinds:
            return self.worker_kinds.places(pools, _needs(spec))
        return Places(sum(self.site.slots.get(pool, 0) for pool in pools) or math.inf)

    def with_campaign(self, spec: CampaignSpec, tasks: TaskBatch) -> "Picture":
        new, wants = _Newcomer(self, spec, tasks), self.demand.wants
        want = Want(len(wants), tasks, np.ones(tasks.count, np.bool_), spec.priority)
        sharer = partial(_among, {spec.name: new.files})
        demand = replace(self.demand, wants=[*wants, want] if want.joined else wants)
        more = np.bincount(new.cartridge, new.size * ~new.claimed, len(self.left_bytes))
        picture = replace(self, site=new.site, demand=demand, left_bytes=self.left_bytes + more)
        return replace(picture, sharers=[*self.sharers, sharer])


def _among(needed: dict[str, Ints], files: Ints) -> Iterator[tuple[str, Ints]]:
    return ((name, files[among(files, its)]) for name, its in needed.items())


def _needed(picture: Picture, files: Ints) -> dict[str, Ints]:
    """Return by campaign those of these rising files that it has yet to read."""
    found = defaultdict[str, list[Ints]](list)
    for first, sharers in product(range(0, len(files), PART_FILES), picture.sharers):
        for name, its in sharers(files[first : first + PART_FILES]):
            found[name].append(distinct(its))
    return {name: np.concatenate(parts) for name, parts in found.items()}


def detached(picture: Picture, tasks: TaskBatch) -> Picture:
    """Return the picture in a form that pickles, for these tasks alone. A thread may call this."""
    return replace(picture, sharers=[partial(_among, _needed(picture, distinct(tasks.inputs)))])


def of_files(
    at: float, files: FileBatch, timing: Timing, drives: int, buffer_bytes: int | None, slots: int
) -> Picture:
    """Return a site with no campaign, one library and one pool. By default its buffer holds all."""
    first, total_bytes = files.first, int(files.size.sum())
    shares, cartridges = (buffer_bytes or total_bytes,), len(first.names)
    demand = Demand(
        [], files.size, first.cartridge, first.position, shares, drives, names=first.names
    )
    tape = Tape([timing], [drives], np.zeros(cartridges, np.int32), total_bytes / cartridges)
    site = Site([], np.zeros(1), {"any": slots}, shares[0])
    return Picture(at, site, tape, demand, files.names.__getitem__, np.zeros(cartridges))


def of_cluster(look: Look, forecaster: Forecaster, name: str) -> Picture:
    """Call this on the leader's loop, and `forecast` beside it."""
    of, catalog, files = look.of, look.catalog, look.catalog.files
    if name in catalog.campaign_ids and not catalog.campaign(name).ended:
        raise Conflict(f"{name} is running already: `carousel status` has its forecast")
    tape = forecaster.measures.tape()
    shares = [node.target_bytes for node in look.context.nodes if node.target_bytes]
    if not (tape and shares and (of.drives or of.visits.drive_count)):
        raise Unavailable(
            "the tape service and a storage node must have joined before a cluster can forecast: "
            "see `carousel status`, or plan against a file with --inventory"
        )
    live, readers, site = of.queues.live.copy(), copy(of.queues.readers), forecaster.site(look)
    stalled = [it for it in live.values() if it.standing and it.campaign.reads_tape]
    stalled = [it for it in stalled if of.yielding.left_s(it) is None]
    going = (catalog.campaign(it.name) for it in site.works if it.is_linked)
    linked = dict.fromkeys([*going, *(it.campaign for it in stalled if not it.single)])
    demand = Demand(
        [Want(it.id, it.tasks, it.state == int(TaskState.OPEN)) for it in linked],
        files.size,
        files.cartridge,
        files.position,
        under_limit(shares, catalog.site.buffer_limit_bytes),
        sum(tape.drives),
        on_disk=of.buffer.files(),
        names=files.cartridge_names,
    )

    def sharers(some: Ints) -> Iterator[tuple[str, Ints]]:
        for number, its, tasks in readers.of(some, WIDE_READERS) if readers else ():
            if queue := live.get(number):
                yield queue.campaign.name, its[queue.campaign.state[tasks] == TaskState.OPEN]

    idle_bytes = sum([it.pinned_bytes if it.stalled else it.held_bytes for it in stalled])
    return Picture(
        at=look.now,
        site=site,
        tape=tape,
        demand=demand,
        file_name=files.names.__getitem__,
        left_bytes=forecaster.left_bytes,
        sharers=[sharers],
        no_drives=not of.drives,
        stalled=frozenset(it.campaign.name for it in stalled if it.open_tasks),
        recovering=[forecaster.work(look, it) for it in stalled[:MAX_RECOVERING] if it.open_tasks],
        worker_kinds=forecaster.worker_kinds(),
        closed=frozenset(look.barred | of.libraries.out),
        seconds=files.seconds if files.has_seconds else None,
        idle_bytes=min(idle_bytes, of.buffer.used_bytes),
    )


class _Newcomer:
    def __init__(self, picture: Picture, spec: CampaignSpec, tasks: TaskBatch) -> None:
        demand, self._picture = picture.demand, picture
        self.files = files = distinct(tasks.inputs)
        self.size, self.staged = demand.size[files], np.isin(files, demand.on_disk)
        self.claimed, self.shared_bytes = np.zeros(len(files), np.bool_), dict[str, int]()
        for name, its in _needed(picture, files).items():
            self.claimed[places := files.searchsorted(its)] = True
            self.shared_bytes[name] = int(self.size[places].sum())
        self.cartridge, self.position = self._copies()
        (tape_s, reading_s), size_bytes = self._times(~self.staged), int(self.size.sum())
        first_s = (
            picture.tape.mount_s()
            + size_bytes / tasks.count / picture.tape.timings[0].drive_bytes_per_s
        )
        is_busy = reading_s and picture.site.tape_s.max() > picture.tape.mount_s()
        wait_s = BUSY_MOUNTS * picture.tape.mount_s() if is_busy else 0
        shared_bytes = int(self.size[self.claimed & ~self.staged].sum())
        self.work = replace(
            picture.work(spec, tasks.count),
            spread=min(math.hypot(USUAL_SPREAD, _spread_of_sizes(tasks, demand.size)), 1),
            task_bytes=size_bytes / tasks.count,
            tape_s=tape_s,
            reading_s=reading_s + wait_s,
            first_s=0 if self.staged.any() else first_s + wait_s,
            is_linked=not tasks.single and size_bytes > sum(demand.shares),
            swept=part_on(distinct(self.cartridge[~self.staged]), picture.left_bytes, shared_bytes),
            shared={
                it.name: min(self.shared_bytes.get(it.name, 0) / (it.tasks * it.task_bytes + 1), 1)
                for it in picture.site.works
                if size_bytes > sum(demand.shares)
            },
        )
        self.before = picture.site
        for work in picture.recovering:  # the newcomer waits for them, and then runs beside them
            if self.shared_bytes.get(work.name) and not self.before.named(work.name):
                self.before = self.before.plus(work)
        self.site = self.before.plus(self.work, self._times(~(self.staged | self.claimed))[0])

    def _copies(self) -> tuple[Ints, Ints]:
        """Return where its files would be read. Two libraries share those that both have."""
        picture, tape = self._picture, self._picture.tape
        first, position = picture.demand.cartridge[self.files], picture.demand.position[self.files]
        if not picture.seconds:
            return first, position
        (second, there), closed = picture.seconds(self.files), list(picture.closed)
        drives = np.array(tape.drives)
        here, other = tape.library_of[first], tape.library_of[second]
        its_turn = (here != other) & (first % (drives[here] + drives[other]) >= drives[here])
        moves = (its_turn | np.isin(first, closed)) & ~np.isin(second, [-1, *closed])
        return np.where(moves, second, first), np.where(moves, there, position)

    def _times(self, chosen: Flags) -> tuple[Floats, float]:
        cartridge, position, size = self.cartridge[chosen], self.position[chosen], self.size[chosen]
        files = np.bincount(cartridge)
        start, end, used = np.full(len(files), np.inf), np.zeros(len(files)), np.flatnonzero(files)
        np.minimum.at(start, cartridge, position.astype(np.float64))
        np.maximum.at(end, cartridge, (position + size).astype(np.float64))
        size_bytes, runs = (
            np.asarray(it[used], np.float64) for it in (np.bincount(cartridge, size), files)
        )
        return self._picture.tape.times(used, size_bytes, runs, (start[used], end[used]))


def _spread_of_sizes(tasks: TaskBatch, file_bytes: Ints) -> float:
    """Return the deviation of the logarithm of the tasks' input bytes."""
    some = np.arange(0, tasks.count, tasks.count // MAX_SAMPLED + 1)
    widths = tasks.offsets[some + 1] - tasks.offsets[some]
    sizes = np.add.reduceat(file_bytes[tasks.inputs_of(some)], np.cumsum(widths) - widths)
    return float(np.log(sizes + 1.0).std())


def forecast(before: Picture, spec: CampaignSpec, tasks: TaskBatch) -> Forecast:
    new, demand = _Newcomer(before, spec, tasks), before.demand
    files, work, size_bytes = new.files, new.work, int(new.size.sum())
    want = Want(0, tasks.among(files), np.ones(tasks.count, np.bool_))
    alone = Demand(
        [want],
        new.size,
        demand.cartridge[files],
        demand.position[files],
        demand.shares,
        demand.drives,
    )
    least_bytes = least_buffer_bytes(alone)
    refused = refusal(spec.name, alone, lambda place: before.file_name(files[place]))
    inflow = sum(
        it.drive_bytes_per_s * n
        for it, n in zip(before.tape.timings, before.tape.drives, strict=True)
    )
    streaming_bytes = least_bytes + int(
        demand.drives * size_bytes / len(files) + inflow * work.run_s
    )
    real, tranches = count_places([demand.names[it] for it in distinct(new.cartridge).tolist()])
    notes = assumptions(before, work, spec, reads_tape=True) + (
        [UNKNOWN_MOUNTS] if tranches else []
    )
    if not refused and least_bytes > SHORT_OF_ROOM_FRACTION * sum(demand.shares):
        notes.append("a tight buffer is used perfectly, so the real finish will be later")
    reason = unknown(before, work, spec, reads_tape=True)
    return Forecast(
        name=spec.name,
        at=before.at,
        tasks=tasks.count,
        files=len(files),
        input_bytes=size_bytes,
        cartridges=real,
        tranches=tranches,
        shared_bytes=int(new.size[new.claimed].sum()),
        least_buffer_bytes=least_bytes,
        streaming_buffer_bytes=min(size_bytes, streaming_bytes),
        buffer_bytes=sum(demand.shares),
        refusal=str(refused) if refused else None,
        **times_of(None if refused else new.site.end(work)),
        deadline=spec.deadline,
        neighbours=neighbours(new.before, new.before if refused else new.site, new.shared_bytes),
        waits_for=sorted(name for name in before.stalled if new.shared_bytes.get(name)),
        assumptions=notes,
        unknown=reason or ("" if refused else _out_of_reach(before, new, tasks, least_bytes)),
    )


def times_of(end: End | None) -> dict[str, Any]:
    if not end:
        return {"finish_s": None, "limit": "buffer"}
    return {
        "finish_s": end.after_s,
        "limit": end.limit,
        "earliest_s": end.earliest_s,
        "latest_s": end.latest_s,
    }


def neighbours(before: Site, after: Site, shared_bytes: dict[str, int]) -> list[Neighbour]:
    ends = ((it, before.end(it).after_s) for it in before.works if it.stands_for == 1)
    return [
        Neighbour(
            name=work.name,
            shared_bytes=shared_bytes.get(work.name, 0),
            finish_s=finish_s,
            delay_s=max(after.end(work).after_s - finish_s, 0),
            unknown="" if work.run_s else "its run time is not known",
        )
        for work, finish_s in ends
    ]


def unknown(picture: Picture, work: Work, spec: CampaignSpec, *, reads_tape: bool) -> str:
    if picture.no_drives and reads_tape:
        return "no drive is in service"
    if not work.run_s:
        return f"{spec.name} gives no estimate"
    if picture.places_of(spec, work.pools) == UNKNOWN:
        has_workers = any(picture.site.slots.get(pool) for pool in work.pools)
        return "no worker can take its tasks" if has_workers else "no slot is known"
    rivals = [it.name for it in picture.site.works if it.pools & work.pools and not it.run_s]
    return f"the run time of {', '.join(rivals)} is not known" if rivals else ""


def _out_of_reach(picture: Picture, new: _Newcomer, tasks: TaskBatch, least_bytes: int) -> str:
    """Return why some of a campaign's files cannot be staged as things stand."""
    demand, shut = picture.demand, np.isin(new.cartridge, list(picture.closed)) & ~new.staged
    if shut.any():
        return f"it needs {demand.names[new.cartridge[shut][0]]}, which cannot be mounted now"
    if least_bytes - new.size[new.staged].sum() > sum(demand.shares) - picture.idle_bytes:
        return "campaigns that cannot run keep the room that it needs"
    if not (new.work.is_linked and demand.wants):
        return ""
    want = Want(1 + max(it.campaign for it in demand.wants), tasks, np.ones(tasks.count, np.bool_))
    is_let_in = prove(replace(demand, wants=[*demand.wants, want])).certified
    return "" if is_let_in else "it would be queued until others have made room"


def assumptions(picture: Picture, work: Work, spec: CampaignSpec, *, reads_tape: bool) -> list[str]:
    found = []
    if not work.run_s:
        found.append(f'tasks take no time, since {spec.name} gives no estimate = "1 h" or the like')
    elif picture.places_of(spec, work.pools) == UNKNOWN:
        found.append("there will be slots enough, since none is known")
    elif not picture.worker_kinds and _needs(spec) != Resources():
        found.append("each slot has the cores and memory for one task")
    if reads_tape and picture.no_drives:
        found.append("every drive comes back now, though all are down or lent out")
    if reads_tape and (rule := picture.tape.timings[0].mount_rule) and rule.age_s:
        wait = duration(rule.age_s)
        found.append(f"the site mounts at once, though its rules can delay a small visit by {wait}")
    return found


def _needs(spec: CampaignSpec) -> Resources:
    return Resources(spec.cores, spec.memory_bytes, spec.scratch_bytes, spec.gpus)
