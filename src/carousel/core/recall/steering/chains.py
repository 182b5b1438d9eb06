"""What a campaign whose tasks leave files on disk for later ones needs, in the line's order."""

from dataclasses import dataclass

import numpy as np

from carousel.core.catalog.bulk import among
from carousel.core.plan.certificate import overlap
from carousel.core.plan.demand import Ints, Want, dense_ids, distinct, sums
from carousel.core.plan.proof import Proof


@dataclass(frozen=True, slots=True)
class Chain:
    """A campaign whose tasks share inputs with each other, and few with the line's others."""

    files: Ints  # sorted
    due: Ints  # for each of those, the place in the order of its first task
    needs: Ints  # by place: the bytes that are needed across it
    widths: Ints  # by place: the most of those from there on

    def width_from(self, place: int) -> int:
        return self.widths.item(place) if place < len(self.widths) else 0

    def own(self, files: Ints) -> Ints:
        return np.asarray(files[among(files, self.files)])

    def peak_from(self, place: int, booked: Ints, sizes: Ints) -> int:
        """Return the most that it has on disk from this place on, if it books in order from now.

        A file that is `booked` early adds to the need until it is due, and is then part of it.
        """
        due = self.due[self.files.searchsorted(booked)]
        if not (is_early := due > place).any():
            return self.width_from(place)
        ends = distinct(due[is_early])
        due_bytes = sums(ends.searchsorted(due[is_early]), sizes[is_early], len(ends))
        needs = np.maximum.reduceat(self.needs[: ends[-1]], np.r_[place, ends[:-1]])
        return max(int((needs + due_bytes[::-1].cumsum()[::-1]).max()), self.width_from(ends[-1]))


def find_chains(plan: Proof, orders: dict[int, tuple[Ints, Ints]]) -> dict[int, Chain]:
    """Return them by campaign. This is slow and pure."""
    demand, found = plan.demand, dict[int, Chain]()
    wants = [want for want in demand.wants if want.campaign in orders]
    places = [_places(want, orders[want.campaign][0]) for want in wants]
    numbered = [
        dense_ids(want.tasks.inputs[its >= 0]) for want, its in zip(wants, places, strict=True)
    ]
    owners = np.zeros(len(demand.size), np.int16)
    for _, files in numbered:
        owners[files] += 1
    for want, its, (numbers, files) in zip(wants, places, numbered, strict=True):
        sizes = demand.size[files]
        if len(files) < len(numbers) and 2 * sizes[owners[files] > 1].sum() <= sizes.sum():
            found[want.campaign] = _chain(files, sizes, its[its >= 0], numbers)
    return found


def _places(want: Want, order: Ints) -> Ints:
    """Return for each input the place of its task in the order, or -1."""
    places = np.full(want.tasks.count, -1, np.int32)
    places[order] = np.arange(len(order))
    return places.repeat(np.diff(want.tasks.offsets))


def _chain(files: Ints, sizes: Ints, places: Ints, numbers: Ints) -> Chain:
    """The task at each of `places` reads the file with that one of `numbers`."""
    count = int(places.max()) + 1
    since, until = np.full(len(sizes), count, np.int32), np.zeros(len(sizes), np.int32)
    np.minimum.at(since, numbers, places)
    np.maximum.at(until, numbers, places)
    needs = overlap(since, until, sizes, count)
    return Chain(files.astype(np.int32), since, needs, np.maximum.accumulate(needs[::-1])[::-1])
