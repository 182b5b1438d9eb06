"""Whom the drives and the slots should work for, from what each campaign has left to do.

Drives go by weight, and the shortest campaign weighs most: that ends the most campaigns soonest,
and costs the last one nothing. The exception is a campaign that its slots hold back. Time that its
pool stands idle is lost for good, so it is fed first once it could be the last to end.

All of this is pure and on plain numbers, so that the forecast can reason as the scheduler does.
"""

import math
from collections.abc import Mapping, Sequence
from dataclasses import dataclass

# The weight of a step of priority. It is not endless, so that a campaign which needs every slot
# leaves a few to the one that keeps the drives busy.
PRIORITY_FACTOR = 16.0
MAX_RANK = 64  # steps of priority that are told apart, so that weights stay finite
# A campaign is critical once its slots need this much of the time that the drives do. It is less
# than all of it, since run times are only estimates.
CRITICAL_FRACTION = 2 / 3
CRITICAL_SIZE = 1 / 32  # of all the work: a critical campaign weighs as much as one this short
# A pool sets the pace once it needs this many times what the drives do, counting a last task that
# takes so many times the mean.
POOL_BOUND_FACTOR, STRAGGLE_RUNS = 1.2, 4
# The end is near once a pool's longest tasks could run only so many more times in a row. Those
# then go first, since short ones can fill the slots while the last of them end.
TAIL_RUNS = 16
DEADLINE_MARGIN = 2  # a campaign goes first while its deadline is within so many times its work
# A favoured campaign gets visits that read only its own files, which costs the others a second
# mount of those cartridges. The shorter it is, the more it gains. So its share of the work, times
# the share of the drives' time that those mounts take, may be this much.
FAVOUR_PRICE = 3e-4
BACKLOG_FRACTION = 1 / 2  # of the room that running tasks leave: the pool for all backlogs
# Times what is left of the pool. Past the first, no new visit reads for the campaign. Visits that
# are under way go on until the second, so that a busy campaign does not cost mounts.
SOFT_FACTOR, HARD_FACTOR = 1 / 2, 2
FLOOR_FRACTION = 1 / 8  # of the rest of the room: running campaigns split it when the pool is spent
FED_FRACTION = 1 / 4  # of the soft limit: such a backlog keeps a campaign's slots busy


@dataclass(frozen=True, slots=True)
class Load:
    """What one campaign has left to do."""

    priority: int
    pools: frozenset[str]
    drive_s: float  # of one drive, for its unread files and their mounts
    sweep_s: float  # the same, with all else that its visits read
    unread_fraction: float  # of the bytes that its unfinished tasks read
    slot_s: float  # of one slot; 0 while no run time is known
    buffer_s: float  # the least that it takes if its running tasks have the whole buffer
    run_s: float  # of one task
    slots: float  # that can take its tasks now
    usual_slots: float  # over its life so far
    deadline_s: float = math.inf  # from now
    favoured: bool = False


def step_load(
    priority: int, pools: frozenset[str], slot_s: float, run_s: float, slots: float, left_s: float
) -> Load:
    """A step needs neither drives nor the buffer. `left_s` is the time until its deadline."""
    return Load(priority, pools, 0, 0, 0, slot_s, 0, run_s, slots, slots, left_s)


@dataclass(frozen=True, slots=True)
class Allotment:
    drive_weight: float
    slot_worth: float  # its weight for slots, beside others of its rank
    appetite: float  # the drives that its slots can keep up with
    urgent: bool  # it outranks another campaign, by priority or by deadline
    critical: bool
    favoured: bool

    @property
    def express(self) -> bool:
        """Whether it goes its own way, instead of riding with the campaigns around it."""
        return self.urgent or self.critical or self.favoured

    @property
    def enough(self) -> float:
        """Drives. A visit leaves nothing out for it if whole cartridges can feed it so well."""
        return math.inf if self.urgent or self.favoured else 1.5 * self.appetite

    def served(self, drives: float) -> float:
        """How well it would be served with so many drives."""
        return drives / self.drive_weight


@dataclass(frozen=True, slots=True)
class Supply:
    """How a campaign is being fed."""

    inflow: float  # in drives
    fullness: float  # its backlog, in parts of what keeps its slots busy
    crowded: bool  # past its soft limit
    riders_fed: bool  # most of its files go to a campaign that has enough too
    empty: bool = False  # nothing of it is on disk, and no drive feeds it


@dataclass(frozen=True, slots=True)
class _Crowd:
    """The campaigns that compete for some pools."""

    slot_s: float  # all but the last are of those that have no other pool
    most_slot_s: float  # and all of these: one that ends first must leave no pool of its own idle
    least_run_s: float
    most_run_s: float
    least_appetite: float


def allotments(loads: Sequence[Load], drives: int, drive_s: float) -> list[Allotment]:
    """`drive_s` is what one drive would need for all of them together."""
    levels, due = sorted({load.priority for load in loads}), _due(loads, drives)
    appetites, least_s = [_appetite(load) for load in loads], max(1e-6 * drive_s, 1e-9)
    by_pools: dict[frozenset[str], list[Load]] = {}
    for load in loads:
        by_pools.setdefault(load.pools, []).append(load)
    crowds = {pools: _crowd(pools, by_pools) for pools in by_pools}
    found = []
    for number, (load, appetite) in enumerate(zip(loads, appetites, strict=True)):
        crowd = crowds[load.pools]
        pool_s = crowd.slot_s / max(load.usual_slots, 1)
        needs_s = max(pool_s, load.buffer_s) + load.run_s
        critical = appetite < drives and needs_s > CRITICAL_FRACTION * drive_s / drives
        rank = levels.index(load.priority)
        size_s = load.drive_s if rank or load.favoured else load.sweep_s
        if critical:
            size_s = min(load.drive_s, CRITICAL_SIZE * drive_s)
        if number in due:
            rank, size_s = len(levels) + len(due) - due.index(number), 0
        worth = _slot_worth(load, crowd, drives, drive_s / drives) if load.slot_s else 1
        weights = _weight(rank) / max(size_s, least_s) ** 2, min(max(worth, 1), PRIORITY_FACTOR)
        found.append(Allotment(*weights, appetite, rank > 0, critical, load.favoured))
    return found


def slot_weights(
    loads: Mapping[int, Load], allotments: Mapping[int, Allotment], drives: int
) -> dict[int, tuple[float, float]]:
    """Each campaign's weight for slots, and the part of it that comes from its priority or its
    deadline. Steps are ranked too, though they have no share of the drives.
    """
    levels = sorted({load.priority for load in loads.values()})
    due, found = _due(list(loads.values()), drives), {}
    for number, (campaign, load) in enumerate(loads.items()):
        weight = _weight(levels.index(load.priority))
        if number in due:
            weight = _weight(len(levels) - 1) * _haste(load)
        worth = allotments[campaign].slot_worth if campaign in allotments else 1
        found[campaign] = weight * worth, weight
    return found


def is_hungry(allotment: Allotment, supply: Supply) -> bool:
    """With no backlog it wants twice its appetite, so that its slots fill; with enough, nothing."""
    if supply.crowded or supply.fullness >= 1 or (supply.riders_fed and not allotment.express):
        return False
    return supply.inflow < 2 * allotment.appetite * (1 - supply.fullness)


def precedence(load: Load, allotment: Allotment, supply: Supply) -> tuple[int, float]:
    """The next drive is offered in this order: to the hungry by weight, and then to the others.
    Of those, the longest comes first, since its cartridges are shared least and load slots least.
    Before any comes one whose run time is unknown, since it may prove to be critical.
    """
    if supply.empty and load.slots and not load.run_s:
        return 0, 0
    if is_hungry(allotment, supply):
        return 0, allotment.served(supply.inflow + 1)
    if supply.crowded or not load.slots:
        return 3 + (not load.slots), 0
    return (1, allotment.served(supply.inflow + 1)) if allotment.express else (2, -load.drive_s)


def goes_narrow(allotment: Allotment, supply: Supply) -> bool:
    """Whether its next visit may leave out other campaigns' files. When the readers that its own
    files bring along have enough, those other files are what keeps the drives busy.
    """
    return (
        is_hungry(allotment, supply)
        and allotment.express
        and (allotment.favoured or not supply.riders_fed)
    )


def wants_more(allotment: Allotment, supply: Supply) -> bool:
    """A backlog is no use beyond what a drive or two can bring, and costs mounts."""
    most = max(2 * allotment.appetite, 1)
    return not supply.crowded and (not supply.fullness or supply.inflow < most)


def is_pressing(allotment: Allotment, supply: Supply) -> bool:
    """Whether its slots run dry, so that it may take a drive from one that is well served."""
    return (
        goes_narrow(allotment, supply)
        and 2 * supply.fullness < 1
        and supply.inflow < allotment.appetite
    )


def favours(
    drive_s: Sequence[float], mounts_s: Sequence[float], all_s: float, spare_s: float
) -> list[bool]:
    """Who is favoured, the shortest first. `mounts_s` is what each would cost the others, and
    together they may cost `spare_s`.
    """
    favoured = [False] * len(drive_s)
    for number in sorted(range(len(drive_s)), key=drive_s.__getitem__):
        own_s, cost_s = drive_s[number], mounts_s[number]
        if cost_s * own_s <= FAVOUR_PRICE * all_s**2 and cost_s <= spare_s and 2 * own_s < all_s:
            favoured[number], spare_s = True, spare_s - cost_s
    return favoured


def backlog_limits(
    room_bytes: float, backlog_bytes: float, running: int, *, stalled: bool
) -> tuple[float, float]:
    """A campaign's soft and hard limits. `backlog_bytes` is that of all campaigns, of which so
    many are `running`, and `room_bytes` is what their running tasks leave.
    """
    left_bytes = BACKLOG_FRACTION * room_bytes - backlog_bytes
    floor_bytes = FLOOR_FRACTION * max(room_bytes - backlog_bytes, 0) / max(running, 1)
    least_bytes = -1 if stalled else floor_bytes
    return max(SOFT_FACTOR * left_bytes, least_bytes), max(
        HARD_FACTOR * left_bytes, 2 * least_bytes
    )


def _weight(rank: int) -> float:
    return PRIORITY_FACTOR ** min(rank, MAX_RANK)


def _crowd(pools: frozenset[str], by_pools: dict[frozenset[str], list[Load]]) -> _Crowd:
    inside = [x for its, loads in by_pools.items() if its <= pools for x in loads if x.run_s]
    rivals = [x for its, loads in by_pools.items() if its & pools for x in loads]
    return _Crowd(
        slot_s=sum([load.slot_s for load in inside]),
        most_slot_s=max([load.slot_s for load in by_pools[pools]]),
        least_run_s=min([load.run_s for load in inside], default=1),
        most_run_s=max([load.run_s for load in inside if load.unread_fraction], default=0),
        least_appetite=min(filter(None, map(_appetite, rivals)), default=math.inf),
    )


def _slot_worth(load: Load, crowd: _Crowd, drives: int, tape_s: float) -> float:
    """What a slot gains with this campaign, against the others on its pools."""
    pool_s = crowd.slot_s / max(load.usual_slots, 1)
    if pool_s + STRAGGLE_RUNS * crowd.most_run_s <= POOL_BOUND_FACTOR * tape_s:
        return _appetite(load) / min(drives, crowd.least_appetite)  # they keep more drives busy
    if pool_s < TAIL_RUNS * crowd.most_run_s:
        return load.run_s / crowd.least_run_s
    return crowd.most_slot_s / load.slot_s / 2  # the short end first, and near equals share alike


def _haste(load: Load) -> float:
    """A campaign with a deadline takes the more slots the less slack it has, and not all at once.
    The slack must allow for a last task that is long, or runs twice.
    """
    slack = 1 - (_alone_s(load) + 3 * load.run_s) / max(load.deadline_s, 1e-9)
    return 1 / max(slack, 0.01) ** 2


def _alone_s(load: Load) -> float:
    """How long its slots, or the room for its running tasks, make it take."""
    return max(load.slot_s / load.slots if load.slots else math.inf, load.buffer_s)


def _appetite(load: Load) -> float:
    if not load.slots:
        return 0
    alone_s = _alone_s(load) * load.unread_fraction
    return load.drive_s / alone_s if alone_s > 0 else math.inf


def _due(loads: Sequence[Load], drives: int) -> list[int]:
    """The campaigns that must go first to meet a deadline, the earliest first. One that could
    not meet its deadline even then is left out.
    """
    timed = sorted(
        (n for n, load in enumerate(loads) if load.deadline_s < math.inf and load.slots),
        key=lambda n: loads[n].deadline_s,
    )
    able, pressed, before_s = [], 0, 0.0
    for number in timed:
        load = loads[number]
        work_s = max(before_s + load.drive_s / drives, _alone_s(load))
        if work_s <= load.deadline_s:
            before_s += load.drive_s / drives
            able.append(number)
            if DEADLINE_MARGIN * (work_s + load.run_s) > load.deadline_s:
                pressed = len(able)
    return able[:pressed]
