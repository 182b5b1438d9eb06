"""From a demand to a plan: an index of what is to be read, and the proof that it can all be done.

A plan fixes no schedule. It says where each file is, who wants it, and which tasks it starts, so
that the drives can be steered from minute to minute. Making one is slow and pure, and runs beside
the event loop.
"""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from carousel.core.plan.certificate import fit_by_turn, gap_bytes
from carousel.core.plan.demand import (
    Demand,
    Flags,
    Floats,
    Ints,
    Masks,
    ranks,
    sorting_order,
)
from carousel.core.plan.guard import Fallback, find_fallback
from carousel.core.plan.joins import Joins, has_joins
from carousel.core.plan.layout import Layout, spread
from carousel.core.plan.lists import task_lists
from carousel.core.plan.lots import parts, sort_into_lots
from carousel.core.plan.proof import Proof, prove_joins
from carousel.core.plan.repeats import repeated

PLAIN, LEAD, MINOR = range(3)  # what a file is to the tasks with several inputs
NEVER = 2**31 - 1  # the turn of a file that is not to be read in passing


@dataclass(frozen=True, slots=True)
class Kinds:
    """Files are of one kind if the policy treats them alike. Each table has a row for each kind,
    and a column for each of the demand's campaigns.
    """

    role: NDArray[np.uint8]
    again: Flags  # it has been read before, for a campaign that is still running
    readers: Flags
    alone: Flags  # those with a task that reads nothing else
    partners: Flags  # the readers of the other inputs of the tasks that the file leads
    linked: Flags  # the readers of anything that a chain of shared inputs links to it


@dataclass(frozen=True, slots=True)
class Readership:
    """File `f` has the tasks `tasks[first[f]:first[f + 1]]`."""

    first: Ints
    tasks: Ints


@dataclass(frozen=True, slots=True)
class Starts:
    """The open tasks with several inputs, and what starts them."""

    campaign: Ints
    task: Ints
    offsets: Ints  # task `t` reads `inputs[offsets[t]:offsets[t + 1]]`
    inputs: Ints
    leads: Flags  # for each of `inputs`
    able: Flags  # by task: it is not held, and needs nothing from a closed cartridge
    triggers: Readership  # the tasks that each file counts towards starting
    awaited: Ints  # by task: how many of its triggers it takes
    stride: Ints  # by task: for how many a trigger counts if a visit has come upon it
    waiters: Readership  # the tasks that each file does not lead, and so must wait for
    readers: Ints  # by file: how many of the able tasks read it
    turn: Ints  # by file: the rank of the cartridge at which it is first needed
    listed: dict[int, Ints]  # by campaign: the tasks to start in this order, wherever they lie
    whole_bytes: Floats  # by cartridge: the room needed if every drive reads such a one whole
    gap_bytes: int  # the most that gaps on the nodes can cost one of the files
    largest_bytes: dict[int, int]  # by campaign: of its tasks that are able


@dataclass(frozen=True, slots=True)
class Plan(Proof):
    """A *lot* is the files of one kind on one cartridge. Lots are in order of cartridge."""

    files: Ints  # all that are claimed, by cartridge
    first_file: Ints  # by cartridge, and one more: where its `files` begin
    lot: Ints  # by file id, or -1
    first_lot: Ints
    lot_cartridge: Ints
    lot_kind: Ints
    lot_bytes: Floats  # an empty file counts as a byte, so that it is not overlooked
    kinds: Kinds
    rank: Ints  # by cartridge: its place in the sweep
    starts: Starts | None
    largest_task_bytes: int


def make_plan(demand: Demand) -> Plan:
    count, readers = demand.cartridges, _readers(demand)
    role, masks = np.zeros(len(demand.size), np.uint8), [readers] * 4
    rank, starts = ranks(np.argsort(spread(count, demand.names))), None
    joins = Joins(demand) if has_joins(demand) else None
    joined_files, gaps_bytes, fallback = prove_joins(demand, joins)
    if joins:
        layout = Layout(
            joins.counts, joins.inputs, joins.size, joins.cartridge, joins.on_disk, count
        )
        rank, starts = layout.rank, _starts(demand, joins, layout, fallback)
        role[starts.inputs] = MINOR
        role[starts.inputs[starts.leads]] = LEAD
        masks = [readers, _readers(demand, alone=True), *_neighbours(joins, starts, readers)]
    again, campaigns = _read_before(demand), len(demand.wants)
    traits = [role, again.view(np.uint8)] if starts else [again.view(np.uint8)]
    traits += [column for mask in (masks if starts else masks[:1]) for column in mask.T]
    lots = sort_into_lots(demand, _any(readers), traits)
    example = lots.example
    tables = [np.unpackbits(mask[example], 1, campaigns, "little").astype(bool) for mask in masks]
    task_bytes = max(lots.largest_claimed_bytes, 1)
    if starts:
        sizes = np.add.reduceat(demand.size[starts.inputs], starts.offsets[:-1])
        task_bytes = int(sizes.max(initial=task_bytes))
    return Plan(
        demand=demand,
        joined_files=joined_files,
        gap_bytes=gaps_bytes,
        files=lots.files,
        first_file=lots.first_file,
        lot=lots.lot,
        first_lot=np.searchsorted(lots.lot_cartridge, np.arange(count + 1)),
        lot_cartridge=lots.lot_cartridge,
        lot_kind=lots.lot_kind,
        lot_bytes=lots.lot_bytes,
        kinds=Kinds(role[example], again[example], *tables),
        rank=rank,
        starts=starts,
        fallback=fallback,
        largest_bytes=lots.largest_bytes,
        largest_task_bytes=task_bytes,
    )


def shortfall(demand: Demand) -> int | None:
    """The room needed, gaps included, if the demand is not sure of a plan whenever it is asked."""
    if not has_joins(demand):
        return None
    joins = Joins(demand)
    fallback = find_fallback(demand, joins)
    if fallback and fallback.splits == demand.splits:
        return None
    return _least_need_bytes(joins, demand.splits)


def least_buffer_bytes(demand: Demand) -> int:
    """What must be on disk at once in the most frugal order found, gaps on the nodes left out."""
    least_bytes = int(demand.size.max(initial=0, where=_any(_readers(demand))))
    if not has_joins(demand):
        return least_bytes
    joins = Joins(demand)
    return max(least_bytes, _least_need_bytes(joins, [(int(joins.size[joins.wanted].sum()),)]))


def _least_need_bytes(joins: Joins, splits: list[tuple[int, ...]]) -> int:
    return min(int(fit_by_turn(joins, turn, splits)[0].max()) for turn in joins.fixed_orders())


def _readers(demand: Demand, *, alone: bool = False) -> Masks:
    """For each file, the campaigns that want it, or those that want it as a task's only input."""
    masks = np.zeros((len(demand.size), len(demand.wants) // 8 + 1), np.uint8)
    for number, want in enumerate(demand.wants):
        is_open = want.open
        if want.joined:
            counts = np.diff(want.tasks.offsets)
            is_open = repeated(is_open & (counts == 1) if alone else is_open, counts)
        _mark(masks[:, number // 8], want.tasks.inputs, is_open, 1 << number % 8)
    return masks


def _any(masks: Masks) -> Flags:
    """`masks.any(axis=1)` takes ten times as long over such short rows."""
    found: Flags = masks[:, 0] != 0
    for column in masks.T[1:]:
        found |= column != 0
    return found


def _mark(column: NDArray[np.uint8], files: Ints, chosen: Flags, bit: int) -> None:
    """Set a bit for the chosen files. A part of them that is one range of ids is done at once."""
    for part in parts(len(files)):
        its, wanted = files[part], chosen[part]
        if not wanted.any():
            continue
        if its[-1] - its[0] == len(its) - 1 and (its[1:] > its[:-1]).all():
            column[its[0] : its[-1] + 1] |= wanted * np.uint8(bit)
        else:
            column[its[wanted]] |= np.uint8(bit)


def _read_before(demand: Demand) -> Flags:
    done = np.zeros(len(demand.size), np.uint8)
    for want in demand.wants:
        ended = repeated(~want.open, np.diff(want.tasks.offsets)) if want.joined else ~want.open
        _mark(done, want.tasks.inputs, ended, 1)
    return done.view(np.bool_)


def _starts(demand: Demand, joins: Joins, layout: Layout, fallback: Fallback | None) -> Starts:
    shut = np.isin(joins.cartridge, list(demand.closed)) | np.isin(joins.files, demand.barred)
    shut &= ~joins.on_disk
    able = ~(joins.held | np.logical_or.reduceat(shut[joins.inputs], joins.starts))
    listed = task_lists(joins, layout, fallback) if fallback else {}
    by_list = np.isin(joins.campaign, list(listed))
    found = (able & ~by_list)[joins.task]
    inputs, leads = joins.files[joins.inputs], layout.leads & found

    def count(edges: Flags) -> Ints:
        return np.bincount(inputs[edges], minlength=len(demand.size)).astype(np.int32)

    def readership(edges: Flags) -> Readership:
        first = np.zeros(len(demand.size) + 1, np.int32)
        np.cumsum(count(edges), out=first[1:])
        return Readership(first, joins.task[edges][sorting_order(inputs[edges])])

    turn = np.full(len(demand.size), NEVER, np.int32)
    turn[joins.files] = joins.earliest(np.where(able & ~by_list, layout.turn, np.int32(NEVER)))
    here_bytes, elsewhere_bytes = layout.entangled_bytes()
    awaited = np.add.reduceat(layout.awaits, joins.starts, dtype=np.int32)
    stride = np.maximum((np.add.reduceat(leads, joins.starts, dtype=np.int32) + 1) // 2, 1)
    largest = joins.size[joins.wanted].max(keepdims=True)
    return Starts(
        campaign=joins.campaign,
        task=joins.task_id,
        offsets=np.r_[joins.starts, len(inputs)],
        inputs=inputs,
        leads=leads,
        able=able,
        triggers=readership(leads | (layout.awaits & found)),
        waiters=readership(~leads & able[joins.task]),
        readers=count(able[joins.task]),
        awaited=np.where(awaited, awaited, stride),
        stride=stride,
        turn=turn,
        listed=listed,
        whole_bytes=demand.drives * here_bytes + elsewhere_bytes,
        gap_bytes=int(max(gap_bytes(largest, demand.shares)[0], largest[0])),
        largest_bytes=_largest_tasks(joins, able),
    )


def _largest_tasks(joins: Joins, able: Flags) -> dict[int, int]:
    most = np.zeros(int(joins.campaign.max()) + 1, np.int64)
    task_bytes = np.add.reduceat(joins.size[joins.inputs], joins.starts)
    np.maximum.at(most, joins.campaign, task_bytes * able)
    return {campaign: most.item(campaign) for campaign in np.flatnonzero(most).tolist()}


def _neighbours(joins: Joins, starts: Starts, readers: Masks) -> tuple[Masks, Masks]:
    """For each file, whom reading it may keep waiting: at one remove, and at any. A file that
    is on disk stays there whichever task runs, so it links none.
    """
    partners, linked = readers.copy(), readers.copy()
    to_read = (readers[joins.files] * ~joins.on_disk[:, None])[joins.inputs]
    of_task = np.bitwise_or.reduceat(to_read, joins.starts)
    np.bitwise_or.at(partners, starts.inputs[starts.leads], of_task[joins.task[starts.leads]])
    cold, chain = ~joins.hot[joins.inputs], joins.chains(~(joins.hot | joins.on_disk))
    of_chain = np.zeros((int(chain.max()) + 1, readers.shape[1]), np.uint8)
    of_task = np.bitwise_or.reduceat(to_read * cold[:, None], joins.starts)
    np.bitwise_or.at(of_chain, chain, of_task)
    linked[starts.inputs[cold]] |= of_chain[chain[joins.task[cold]]]
    return partners, linked | partners
