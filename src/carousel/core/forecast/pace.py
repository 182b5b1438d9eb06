"""How long a plan takes, without playing it task by task.

The plan's mounts are dealt to the drives, which says when each task could start. That timeline is
cut into stretches of one buffer's worth, within which the buffer evens things out, and a stretch
is drawn out if its tasks need longer of a pool, or of the buffer, than tape does.
"""

from collections import deque
from collections.abc import Iterator, Mapping
from dataclasses import dataclass
from heapq import heapreplace
from itertools import chain

import numpy as np
import polars as pl
from numpy.typing import NDArray

from carousel.core.plan.demand import Demand, Flags, Ints, Want, run_starts, sorting_order
from carousel.core.plan.planner import Plan
from carousel.core.recall.orders import START_SHARE
from carousel.core.recall.routes import LAST_ROUNDS
from carousel.core.recall.visits import FEW_READS
from carousel.protocol.status import Limiter
from carousel.protocol.tape import Timing
from carousel.protocol.travel import travel_s

Floats = NDArray[np.float64]

FILLER_SHARE = 1 / 2  # of the drives: the most that go on with the sweep beside urgent work
MAX_STRETCHES = 10_000
PART_FILES = 2**18  # whose reads are timed at once, which bounds the memory
CRAMPED_SHARE = 1 / 3  # of the buffer, held by running tasks and by inputs that wait for others


@dataclass(frozen=True, slots=True)
class Load:
    """A campaign's call on the workers."""

    want: Want
    pools: frozenset[str]
    task_s: float  # 0 if unknown


@dataclass(frozen=True, slots=True)
class Pace:
    finish_s: dict[int, float]  # by campaign
    limit: Limiter  # what sets the pace for most of the time
    cramped: bool  # drives will wait for room in ways that this model leaves out


def open_inputs(want: Want) -> Ints:
    if len(want.tasks.inputs) == want.tasks.count:
        return want.tasks.inputs[want.open]
    return want.tasks.inputs[np.repeat(want.open, np.diff(want.tasks.offsets))]


def pace(plan: Plan, loads: list[Load], timing: Timing, slots: Mapping[str, int]) -> Pace:
    demand = plan.demand
    buffer_bytes = max(sum(demand.shares), 1)
    staged_s = _staged_s(plan, timing)
    end_s = max(float(staged_s.max()), 1e-9)
    fill_s = buffer_bytes / (demand.drives * timing.drive_bytes_per_s)
    count = int(np.clip(end_s / fill_s, 1, MAX_STRETCHES))
    stretch = np.minimum(staged_s * (count / end_s), count - 1).astype(np.int32)

    last_s, work_s = [], []
    stay_s = np.zeros(len(demand.size), np.float32)
    for load in loads:
        tasks, is_open, inputs = load.want.tasks, load.want.open, open_inputs(load.want)
        stay_s[inputs] = np.maximum(stay_s[inputs], load.task_s)
        last_s.append(float(staged_s[inputs].max(initial=0)))
        ready = np.maximum.reduceat(stretch[tasks.inputs], tasks.offsets[:-1])[is_open]
        work_s.append(np.bincount(ready, minlength=count).astype(np.float64) * load.task_s)

    running_byte_s = float(np.sum(demand.size * stay_s))
    stay_s[plan.files] += _on_order_s(plan, timing)
    needs_s: dict[Limiter, Floats] = {
        "drives": np.full(count, end_s / count),
        "slots": _slot_s(loads, work_s, slots),
        "buffer": np.bincount(stretch, demand.size * stay_s, count) / np.float64(buffer_bytes),
    }
    if urgent_s := _urgent_s(loads, last_s):
        _share_drives(needs_s, np.arange(count) + 0.5 < urgent_s * count / end_s)
    table = np.array(list(needs_s.values()))
    length_s = table.max(axis=0)
    edges_s = np.r_[0, np.cumsum(length_s)]
    drawn_out_s = np.interp(last_s, np.linspace(0, end_s, count + 1), edges_s).tolist()
    finish_s = {
        # With all its inputs on disk already, a campaign still needs its turn in the slots.
        load.want.campaign: max(last, float(_slot_s([load], [work], slots).sum())) + load.task_s
        for load, last, work in zip(loads, drawn_out_s, work_s, strict=True)
    }
    limit = list(needs_s)[np.bincount(table.argmax(axis=0), length_s).argmax()]
    used_share = (
        running_byte_s / edges_s[-1] + (plan.fallback.need_bytes if plan.fallback else 0)
    ) / buffer_bytes
    return Pace(finish_s, limit, bool(used_share > CRAMPED_SHARE))


def _on_order_s(plan: Plan, timing: Timing) -> Floats:
    """A file has its room from when its read is ordered, which is a few reads before it is due."""
    demand = plan.demand
    size = demand.size[plan.files]
    start_bytes = START_SHARE * sum(demand.shares) / demand.drives
    ahead_bytes: Floats = np.clip(start_bytes, size, FEW_READS * size)
    return ahead_bytes / timing.drive_bytes_per_s


def _urgent_s(loads: list[Load], last_s: list[float]) -> float:
    """Until when the drives read for campaigns that outrank some other."""
    lowest = min(load.want.priority for load in loads)
    pairs = zip(loads, last_s, strict=True)
    return max([last for load, last in pairs if load.want.priority > lowest], default=0)


def _share_drives(needs_s: dict[Limiter, Floats], urgent: Flags) -> None:
    """While urgent files bring more work than the slots can do, some drives go on with the sweep:
    as many as it takes for the slots to keep up. Their part moves into the urgent stretches.
    """
    rest = {limit: float(need_s[~urgent].sum()) for limit, need_s in needs_s.items()}
    over_s = (needs_s["slots"] - needs_s["drives"])[urgent]
    ease = over_s / max(rest["drives"] - rest["slots"], 1e-9)
    most = FILLER_SHARE / (1 - FILLER_SHARE) * needs_s["drives"][urgent] / max(rest["drives"], 1e-9)
    moved = np.clip(ease, 0, most)  # in parts of the whole rest
    moved /= max(moved.sum(), 1)
    for limit, need_s in needs_s.items():
        need_s[urgent] += moved * rest[limit]
        need_s[~urgent] *= 1 - moved.sum()


def _staged_s(plan: Plan, timing: Timing) -> Floats:
    """When each file is on disk, by id, if no drive ever waits. 0 for those that are not read."""
    demand, (files, fixed) = plan.demand, _in_turn(plan)
    staged_s = np.zeros(len(demand.size))
    if not len(files):
        return staged_s
    first = run_starts(demand.cartridge[files])
    counts = np.diff(first, append=len(files))
    lengths_s, visit_bytes = np.zeros(len(first)), np.zeros(len(first), np.int64)
    for visits in np.split(np.arange(len(first)), run_starts(first // PART_FILES)[1:]):
        begin, sizes = first[visits[0]], counts[visits]
        part = files[begin : begin + sizes.sum()]
        visit_bytes[visits] = np.add.reduceat(demand.size[part], first[visits] - begin)
        ordered, into_visit_s, lengths_s[visits] = _visits_s(demand, timing, part, sizes)
        staged_s[ordered] = into_visit_s
    waits_s = []
    if rule := timing.mount_rule:  # later visits are queued ahead, but the first wait for their age
        small = (visit_bytes < rule.bytes) & (counts < rule.files)
        waits_s = (small[: demand.drives] * rule.age_s).tolist()
    free_s = sorted(waits_s + [0.0] * (demand.drives - len(waits_s)))
    start_s, ahead = np.zeros(len(first)), int(np.searchsorted(first, fixed))
    for turn in chain(range(ahead), _last_rounds(visit_bytes, ahead, len(free_s))):
        start_s[turn] = heapreplace(free_s, free_s[0] + float(lengths_s[turn]))
    np.add.at(staged_s, files, np.repeat(start_s, counts))
    return staged_s


def _visits_s(
    demand: Demand, timing: Timing, files: Ints, counts: Ints
) -> tuple[Ints, Floats, Floats]:
    """The files as they are read, how far into its visit each is, and the visits' lengths."""
    last = np.cumsum(counts) - 1
    first, visit = last + 1 - counts, np.repeat(np.arange(len(counts), dtype=np.int32), counts)
    # A plan may leave the order within a mount to the time of the mount.
    reads = pl.DataFrame({"visit": visit, "position": demand.position[files], "file": files})
    files = reads.sort("visit", "position")["file"].to_numpy()
    position, size = demand.position[files], demand.size[files]
    head = np.roll(position + size, 1)
    head[first] = 0
    own_s = travel_s(timing, head, position, np.minimum) + size / timing.drive_bytes_per_s
    own_s[first] += timing.mount_s
    elapsed_s = np.cumsum(own_s)
    elapsed_s -= (elapsed_s[first] - own_s[first])[visit]
    leave_s = travel_s(timing, position[last] + size[last], 0, np.minimum) + timing.unmount_s
    return files, elapsed_s, elapsed_s[last] + leave_s


def _in_turn(plan: Plan) -> tuple[Ints, int]:
    """The unread files in the order of the sweep. Those of a higher priority go ahead.

    Also how many must keep their turn: all up to the last that is joined or goes ahead.
    """
    wants = sorted(plan.demand.wants, key=lambda want: want.priority)
    files = plan.files[~np.isin(plan.files, plan.demand.on_disk, kind="table")]
    files = files[sorting_order(plan.rank[plan.demand.cartridge[files]])]
    fixed = plan.starts.readers > 0 if plan.starts else np.zeros(len(plan.lot), np.bool_)
    if wants[0].priority != wants[-1].priority:
        priority = np.zeros(len(fixed), np.int16)
        for want in wants:
            priority[open_inputs(want)] = want.priority
        files = files[np.argsort(-priority[files], kind="stable")]
        fixed = fixed | (priority > wants[0].priority)
    return files, int(np.flatnonzero(fixed[files]).max(initial=-1)) + 1


def _last_rounds(visit_bytes: Ints, first: int, drives: int) -> Iterator[int]:
    """The visits from `first` on, longest first near the end."""
    left = dict(enumerate(visit_bytes[first:].tolist(), first))
    in_order, by_length = deque(left), deque(sorted(left, key=lambda visit: -left[visit]))
    left_bytes = sum(left.values())
    while left:
        for queue in (in_order, by_length):
            while queue[0] not in left:
                queue.popleft()
        near_end = left_bytes <= LAST_ROUNDS * drives * left[by_length[0]]
        visit = by_length[0] if near_end else in_order[0]
        left_bytes -= left.pop(visit)
        yield visit


def _slot_s(loads: list[Load], work_s: list[Floats], slots: Mapping[str, int]) -> Floats:
    """Each set of pools must do the work of all campaigns that can run nowhere else."""
    longest_s = np.zeros(len(work_s[0]))
    for pools in {load.pools for load in loads} | {frozenset(slots)}:
        if count := sum(slots.get(pool, 0) for pool in pools):
            bound = [s for load, s in zip(loads, work_s, strict=True) if load.pools <= pools]
            longest_s = np.maximum(longest_s, sum(bound) / count)
    return longest_s
