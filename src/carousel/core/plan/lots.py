"""Sorts the claimed files into lots. It goes by parts, and by runs of files that are alike, so
that it needs little memory beside its result.
"""

from collections.abc import Iterator
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from carousel.core.plan.demand import (
    Demand,
    Flags,
    Floats,
    Ints,
    dense_ids,
    run_starts,
    sorting_order,
    spans,
)

PART_FILES = 2**19
LONG_RUN = 256  # files: runs that are this long on average are handled one by one

Traits = list[NDArray[np.uint8]]  # columns by file. Files that agree in all are of one kind


class Lots(NamedTuple):
    """As in `Plan`."""

    files: Ints
    first_file: Ints
    lot: Ints
    lot_cartridge: Ints
    lot_kind: Ints
    lot_bytes: Floats
    example: Ints  # by kind: one of its files
    largest_bytes: int  # of the files that are not on disk
    largest_claimed_bytes: int


def parts(count: int) -> Iterator[slice]:
    return (slice(start, min(start + PART_FILES, count)) for start in range(0, count, PART_FILES))


def sort_into_lots(demand: Demand, claimed: Flags, traits: Traits) -> Lots:
    """Each part numbers its own lots first. An example of each then finds the common number."""
    lot, on_disk = np.empty(len(claimed), np.int32), np.sort(demand.on_disk)
    examples, totals = [np.zeros(0, np.int64)], [np.zeros((2, 0))]
    largest_bytes = largest_claimed_bytes = known = 0
    for part in parts(len(claimed)):
        columns = [claimed[part], demand.cartridge[part], *(its[part] for its in traits)]
        starts = _starts(columns)
        counts, live = np.diff(starts, append=part.stop - part.start), claimed[part][starts]
        firsts, numbers = starts[live] + part.start, np.full(len(starts), -1, np.int32)
        if len(firsts):
            own, example = _numbered(firsts, [*traits, demand.cartridge])
            numbers[live], size = own + known, demand.size[part]
            some_empty = not size.all()
            run_bytes = np.add.reduceat(np.maximum(size, 1) if some_empty else size, starts)
            totals.append(np.array([np.bincount(own, x[live]) for x in (run_bytes, counts)]))
            examples.append(example)
            known += len(example)
            most = int(np.maximum.reduceat(size, starts)[live].max())
            largest_claimed_bytes = max(largest_claimed_bytes, most)
            if most > largest_bytes:
                to_read = claimed[part].copy()
                here = slice(*on_disk.searchsorted([part.start, part.stop]))
                to_read[on_disk[here] - part.start] = False
                largest_bytes = int(size.max(initial=largest_bytes, where=to_read))
        lot[part] = numbers.repeat(counts)
    example, (lot_bytes, lot_files) = np.concatenate(examples), np.concatenate(totals, axis=1)
    kind, of_kind = _numbered(example, traits)
    kinds, cartridge = max(len(of_kind), 1), demand.cartridge[example]
    common, keys = dense_ids(cartridge.astype(np.int64) * kinds + kind)
    lot_cartridge, lot_kind = np.divmod(keys, kinds)
    each = np.bincount(cartridge, lot_files, demand.cartridges).astype(np.int64)
    first_file = np.r_[0, np.cumsum(each)]
    return Lots(
        _shelve(lot, common, cartridge, first_file),
        first_file,
        lot,
        lot_cartridge,
        lot_kind,
        np.bincount(common, lot_bytes, len(keys)).astype(np.float64),
        of_kind,
        largest_bytes,
        largest_claimed_bytes,
    )


def _starts(columns: list[NDArray[Any]]) -> Ints:
    """Return where each run of rows begins that agree in every column."""
    differs = np.zeros(len(columns[0]), np.bool_)
    differs[0] = True
    for column in columns:
        differs[1:] |= column[1:] != column[:-1]
    return np.flatnonzero(differs)


def _numbered(files: Ints, columns: list[NDArray[Any]]) -> tuple[Ints, Ints]:
    """Number the files by their values in these columns. Return that, and a file of each number."""
    number, count = np.zeros(len(files), np.int32), 0
    for column in columns:
        values = column[files]
        number, keys = dense_ids(
            number.astype(np.int64) * (int(values.max(initial=0)) + 1) + values
        )
        count = len(keys)
    example = np.empty(count, np.int64)
    example[number] = files
    return number, example


def _shelve(lot: Ints, common: Ints, cartridge: Ints, first_file: Ints) -> Ints:
    """Return the files by cartridge, and give `lot` the common numbers in place of the parts'."""
    files, free = np.empty(first_file[-1], np.int32), first_file[:-1].copy()
    common = np.append(common, np.int32(-1))
    for part in parts(len(lot)):
        starts = run_starts(lot[part])
        own, counts = lot[part][starts], np.diff(starts, append=part.stop - part.start)
        lot[part] = common[own].repeat(counts)
        live = np.flatnonzero(own >= 0)
        if not len(live):
            continue
        live = live[sorting_order(cartridge[own[live]])]
        starts, counts, homes = starts[live] + part.start, counts[live], cartridge[own[live]]
        firsts = run_starts(homes)
        homes, each = homes[firsts], np.add.reduceat(counts, firsts)
        if len(starts) * LONG_RUN < each.sum():
            at = np.cumsum(counts) - counts
            at += (free[homes] - at[firsts]).repeat(np.diff(firsts, append=len(starts)))
            for to, start, count in zip(at.tolist(), starts.tolist(), counts.tolist(), strict=True):
                files[to : to + count] = np.arange(start, start + count, dtype=np.int32)
        else:
            files[spans(free[homes], each)] = spans(starts, counts)
        free[homes] += each
    return files
