"""Chooses where to read the files that are in two libraries, so that the last library ends soonest.

Files move a cartridge at a time, in the order of the inventory. A choice that is made again thus
differs from the last only at its edge, and cartridges that were written together stay together.
"""

from collections.abc import Callable
from dataclasses import dataclass, replace
from typing import NamedTuple

import numpy as np

from carousel.core.catalog.files import Entries
from carousel.core.plan.demand import Demand, Flags, Floats, Ints, Want, dense_ids
from carousel.core.plan.repeats import repeated

MAX_ROUNDS = 32  # over all pairs of libraries; a chain of ten settles in fewer
SMALL_FRACTION = 1 / 16  # of all inputs: a smaller campaign is served first, so it chooses first

Seconds = Callable[[Ints], tuple[Ints, Ints]]  # see `Files.seconds`


@dataclass(frozen=True, slots=True)
class Sources:
    """The first two are by cartridge, and the others by library."""

    library: Ints
    closed: Flags
    bytes_per_s: Floats  # of one drive
    toll_s: Floats
    drives: Floats
    delay_s: Floats  # before it reads anything new

    def drive_s(self, by_cartridge: Floats) -> Floats:
        """Return what it takes to read so many bytes from each cartridge."""
        rate, toll_s = self.bytes_per_s[self.library], self.toll_s[self.library]
        return (by_cartridge / rate + toll_s * (by_cartridge > 0)) * ~self.closed


class _Side(NamedTuple):
    """What one library of a pair has to do, for each number of pieces that go to the second."""

    library: int
    load_s: Floats
    longest_s: Floats  # of a cartridge, which only one drive can read


def choose(sources: Sources, first: Ints, second: Ints, size: Ints, load_s: Floats) -> Flags:
    """Return which files to read from their second cartridges. Add the work to `load_s`."""
    library, closed, count = sources.library, sources.closed, len(sources.library)
    seconds = has_choice(sources, first, second) & closed[first]
    free, size = has_choice(sources, first, second) & ~seconds, np.maximum(size, 1)
    fixed = np.bincount(np.where(seconds, second, first), size * ~free, count).astype(float)
    load_s += np.bincount(library, sources.drive_s(fixed), len(load_s))
    if not free.any():
        return seconds
    # A piece is the files that share both their cartridges.
    piece, keys = dense_ids(second[free].astype(np.int64) * count + first[free])
    (there, here), piece_bytes = np.divmod(keys, count), np.bincount(piece, size[free])

    def side(cartridges: Ints, its: Ints) -> _Side:
        free_bytes, on = np.bincount(cartridges, piece_bytes, count), cartridges[its]
        whole_s = sources.drive_s(fixed + free_bytes)
        cost_s = (whole_s - sources.drive_s(fixed))[on] * piece_bytes[its] / free_bytes[on]
        longest_s = np.maximum.accumulate(np.r_[0, whole_s[on]])
        return _Side(int(library[on[0]]), np.cumsum(np.r_[0, cost_s]), longest_s)

    pair = library[here] * len(load_s) + library[there]
    pieces, sides = [np.flatnonzero(pair == each) for each in np.unique(pair)], []
    for its in pieces:
        number, left_s, longest_s = side(here, its[::-1])
        sides.append((_Side(number, left_s[::-1], longest_s[::-1]), side(there, its)))
        load_s[number] += left_s[-1]
    moves = np.zeros(len(keys), np.bool_)
    for its, cut in zip(pieces, _cuts(sources, sides, load_s), strict=True):
        moves[its[:cut]] = True
    seconds[free] = moves[piece]
    return seconds


def has_choice(sources: Sources, first: Ints, second: Ints) -> Flags:
    known = (second >= 0) & (second < len(sources.library))
    second = second * known
    elsewhere: Flags = sources.library[second] != sources.library[first]
    return known & elsewhere & ~sources.closed[second]


def _cuts(sources: Sources, pairs: list[tuple[_Side, _Side]], load_s: Floats) -> list[int]:
    """Even out each pair in turn, until none gains. Return how many pieces each has moved."""
    cuts = [0] * len(pairs)
    for _ in range(MAX_ROUNDS):
        before = cuts.copy()
        for number, sides in enumerate(pairs):
            loads_s = [load_s[it.library] + it.load_s - it.load_s[cuts[number]] for it in sides]
            ends_s = [
                np.maximum(its_s / sources.drives[it.library], it.longest_s)
                + sources.delay_s[it.library] * (its_s > sources.toll_s[it.library] / 2)
                for it, its_s in zip(sides, loads_s, strict=True)
            ]
            cuts[number] = int(np.lexsort((sum(loads_s), np.maximum(*ends_s)))[0])
            for it, its_s in zip(sides, loads_s, strict=True):
                load_s[it.library] = its_s[cuts[number]]
        if cuts == before:
            break
    return cuts


def sourced(demand: Demand, joiners: list[Want], sources: Sources, seconds: Seconds) -> Demand:
    """Return the demand with each claimed file at the place from which it is to be read."""
    cartridge, position = demand.cartridge.copy(), demand.position.copy()
    settled, load_s = np.zeros(len(cartridge), np.bool_), np.zeros(len(sources.drives))
    unread = ~settled
    unread[demand.on_disk] = False  # those get a place too, since they may be lost
    for wants in tiers([*demand.wants, *joiners]):
        wanted = wanted_files(wants, len(cartridge))
        files = np.flatnonzero(wanted & ~settled).astype(np.int32)
        settled |= wanted
        first, (second, second_position) = cartridge[files], seconds(files)
        moved = choose(sources, first, second, demand.size[files] * unread[files], load_s)
        cartridge[files[moved]], position[files[moved]] = second[moved], second_position[moved]
    files = np.flatnonzero(cartridge != demand.cartridge).astype(np.int32)
    listed = Entries(files, *(it[files] for it in (demand.size, demand.cartridge, demand.position)))
    replaced = (*demand.replaced, listed)
    return replace(
        demand,
        cartridge=cartridge,
        position=position,
        replaced=replaced,
    )


def wanted_files(wants: list[Want], count: int) -> Flags:
    """Return which of so many files the open tasks read."""
    wanted = np.zeros(count, np.bool_)
    for want in wants:
        tasks = want.tasks.head(len(want.open))
        wanted[tasks.inputs[repeated(want.open, np.diff(tasks.offsets))]] = True
    return wanted


def tiers(wants: list[Want]) -> list[list[Want]]:
    """Group the campaigns that will be read at about the same time, the earliest first."""
    small = SMALL_FRACTION * sum(len(want.tasks.inputs) for want in wants)
    tiers: dict[tuple[int, bool], list[Want]] = {}
    for want in wants:
        tiers.setdefault((-want.priority, len(want.tasks.inputs) >= small), []).append(want)
    return [tiers[key] for key in sorted(tiers)]
