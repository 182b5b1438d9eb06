"""The order in which one visit reads its files. journal/serpentine-order.md has the measurements.

On serpentine tape this is an asymmetric travelling salesman's problem. Files that lie close
together are joined into runs first, which leaves a few thousand at most, however many files
there are.
"""

import numpy as np
import numpy.typing as npt

from carousel.protocol.tape import Serpentine, Timing
from carousel.protocol.travel import LOCATE_S, OTHER_WRAP_S, read_s, travel_s

Floats = npt.NDArray[np.float64]
Ints = npt.NDArray[np.intp]

BLOCK_RUNS = 128  # are ordered together, so the time grows only in step with the runs
LEAST_GAIN = 0.01  # of a visit's time. For less, the order of position stays
TRIES = 3  # exchanges that a pass examines, for each run
ROUNDING = 1e-6  # of the longest move


def read_order(
    timing: Timing, positions: npt.ArrayLike, sizes: npt.ArrayLike, head: float = 0
) -> Ints:
    """Return the indices of these files, in the order that soonest frees the drive.

    The drive starts at `head`, and rewinds at the end. The order is never slower than that of
    position, and is that order for a dense pass from the start.
    """
    starts = np.asarray(positions, np.float64)
    files = np.argsort(starts, kind="stable")
    if len(files) < 2 or not (timing.serpentine or head):
        return files
    starts, lengths = starts[files], np.asarray(sizes, np.float64)[files]
    ends, ahead = starts + lengths, int(np.searchsorted(starts, head))
    if tape := timing.serpentine:
        order = _by_runs(timing, tape, starts, ends, head, ahead)
    else:
        order = np.roll(np.arange(len(files)), -ahead)
    plain_s = _moves_s(timing, starts, ends, head)
    gain_s = plain_s - _moves_s(timing, starts[order], ends[order], head)
    worth_s = LEAST_GAIN * (plain_s + read_s(timing, lengths.sum(), len(files))) * (not head)
    return files[order] if gain_s > worth_s else files


def _moves_s(timing: Timing, starts: Floats, ends: Floats, head: float) -> float:
    return float(travel_s(timing, np.append(head, ends), np.append(starts, 0), np.minimum).sum())


def _by_runs(
    timing: Timing, tape: Serpentine, starts: Floats, ends: Floats, head: float, ahead: int
) -> Ints:
    """Order files that are sorted by position. Those from `ahead` on lie past the head."""
    gaps_s = travel_s(timing, ends[:-1], starts[1:], np.minimum)
    apart = np.append(True, gaps_s > (LOCATE_S + OTHER_WRAP_S) / tape.time_scale)
    apart[ahead : ahead + 1] = True
    firsts = np.flatnonzero(apart)
    counts = np.diff(firsts, append=len(starts))
    run_starts, run_ends = starts[firsts], ends[firsts + counts - 1]
    turned = np.roll(np.arange(len(firsts)), -np.searchsorted(firsts, ahead))
    blocks, tours = np.array_split(turned, -(-len(turned) // BLOCK_RUNS)), []
    for block in blocks:
        heads, targets = np.append(head, run_ends[block]), np.append(0, run_starts[block])
        cost = travel_s(timing, heads[:, None], targets, np.minimum)
        cost[:, 0] *= block is blocks[-1]
        laps = targets / tape.wrap_bytes % 2
        tours.append(block[_tour(cost, laps)[1:] - 1])
        head = run_ends[tours[-1][-1]]
    runs = np.concatenate(tours)
    firsts, counts = firsts[runs], counts[runs]
    shifts: Ints = np.repeat(firsts + counts - np.cumsum(counts), counts)
    return np.arange(len(starts)) + shifts


def _tour(cost: Floats, laps: Floats) -> Ints:
    """Return a short tour from stop 0. `cost[i, j]` is the move from stop i to stop j."""
    return _improved(cost, np.argsort(laps, kind="stable"))


def _improved(cost: Floats, tour: Ints) -> Ints:
    """Swap two adjacent stretches of the tour, for as long as any such exchange shortens it."""
    count, least = len(tour), ROUNDING * cost.max()
    stops = np.arange(count)
    while count > 2:
        # extra[a, b]: what it adds to go from the a-th stop to the successor of the b-th.
        extra = cost[tour][:, np.roll(tour, -1)]
        extra -= extra.diagonal().copy()[:, None]
        hopeful = np.flatnonzero(extra < -least)
        if len(hopeful) > TRIES * count:
            hopeful = hopeful[np.argpartition(extra.flat[hopeful], TRIES * count)[: TRIES * count]]
        a, b = np.divmod(hopeful, count)
        closing = extra[b] + extra.T[a]
        after, before = stops > b[:, None], stops < a[:, None]
        closing[~np.where((a < b)[:, None], after | before, after & before)] = np.inf
        c = closing.argmin(axis=1)
        change = extra[a, b] + closing[np.arange(len(c)), c]
        good = np.flatnonzero(change < -least)
        if not len(good):
            break
        tour = _exchanged(tour, np.stack([a, b, c], 1)[good[np.argsort(change[good])]])
    return tour


def _exchanged(tour: Ints, exchanges: Ints) -> Ints:
    """Make each of these exchanges that the earlier ones have left possible."""
    places, used = list(range(len(tour))), set[int]()
    for cuts in exchanges.tolist():
        if used.isdisjoint(cuts):
            a, b, c = (places.index(cut) + 1 for cut in cuts)
            if (a < b) + (b < c) + (c < a) == 2:
                a, b, c = sorted((a, b, c))
                places[a:c] = places[b:c] + places[a:b]
                used.update(cuts)
    return tour[places]
