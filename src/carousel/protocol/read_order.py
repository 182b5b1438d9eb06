"""The order in which one visit reads its files. journal/serpentine-order.md has the measurements.

On serpentine tape this is an asymmetric travelling salesman's problem. Files that lie close
together are joined into runs first, which leaves a few thousand at most, however many files
there are.
"""

import numpy as np
import numpy.typing as npt

from carousel.protocol.tape import Serpentine, Timing
from carousel.protocol.travel import BANDS, read_s, travel_s

Floats = npt.NDArray[np.float64]
Ints = npt.NDArray[np.intp]

BLOCK_RUNS = 400  # at most are ordered together, so the time grows only in step with the runs
JOIN_S = 9  # files form a run if the move between them takes no longer. Another wrap takes 11
LEAST_GAIN = 0.01  # of a visit's time. For less, the order of position stays
HOPEFUL = 1.05  # times the shortest first tour: a longer one is not improved
TRIES = 3  # exchanges that a pass examines, for each run
ROUNDING = 1e-6  # of the longest move


def read_order(
    timing: Timing, positions: npt.ArrayLike, sizes: npt.ArrayLike, head: float = 0
) -> Ints:
    """Return the indices of these files, in the order in which to ask for them.

    A site that reorders is asked by position, since it knows the wraps and we may only guess.
    """
    if timing.reorders:
        return np.argsort(np.asarray(positions), kind="stable")
    return quickest_order(timing, positions, sizes, head)


def quickest_order(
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
    ends = np.minimum(starts + lengths, np.append(starts[1:], np.inf))  # estimates may overlap
    ahead = int(np.searchsorted(starts, head))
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
    apart = np.append(True, gaps_s > JOIN_S / tape.time_scale)
    apart[ahead : ahead + 1] = True
    firsts = np.flatnonzero(apart)
    counts = np.diff(firsts, append=len(starts))
    run_starts, run_ends = starts[firsts], ends[firsts + counts - 1]
    blocks, tours = _blocks(tape, run_starts, head), []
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


def _blocks(tape: Serpentine, starts: Floats, head: float) -> list[Ints]:
    """Divide the runs into sets that are ordered one after another, from the head's band on."""
    if len(starts) <= BLOCK_RUNS:
        return [np.arange(len(starts))]
    band_bytes = tape.wrap_bytes * tape.wraps / BANDS
    bands = (starts // band_bytes - head // band_bytes) % BANDS
    each = (np.flatnonzero(bands == band) for band in range(BANDS))
    return [
        block
        for its in each
        if len(its)
        for block in np.array_split(its, -(-len(its) // BLOCK_RUNS))
    ]


def _tour(cost: Floats, laps: Floats) -> Ints:
    """Return a short tour from stop 0. `cost[i, j]` is the move from stop i to stop j.

    One lap out and home suits small files, and an assignment suits all others.
    """
    tours = np.argsort(laps, kind="stable"), _assigned(cost)
    most_s = HOPEFUL * min(_length_s(cost, tour) for tour in tours)
    improved = (_improved(cost, tour) for tour in tours if _length_s(cost, tour) <= most_s)
    return min(improved, key=lambda tour: _length_s(cost, tour))


def _length_s(cost: Floats, tour: Ints) -> float:
    return float(cost[tour, np.roll(tour, -1)].sum())


def _assigned(cost: Floats) -> Ints:
    """Give each stop its successor at the least cost in all, and join the cycles that result."""
    from scipy.optimize import linear_sum_assignment  # slow to import

    stops = np.arange(len(cost))
    after: Ints = linear_sum_assignment(np.where(stops[:, None] == stops, np.inf, cost))[1]
    cycles = _cycles(after)
    while len(cycles) > 1:
        cycles.sort(key=len, reverse=True)
        smallest, now = cycles.pop(), cost[stops, after]
        change = cost[smallest][:, after] + cost[:, after[smallest]].T - now - now[smallest, None]
        change[:, smallest] = np.inf
        row, other = divmod(int(change.argmin()), len(cost))
        after[smallest[row]], after[other] = after[other], after[smallest[row]]
        next(cycle for cycle in cycles if other in cycle).extend(smallest)
    return np.array(_cycles(after)[0])


def _cycles(after: Ints) -> list[list[int]]:
    """Return the cycles of a permutation, each in its order. The first begins with 0."""
    left, cycles = dict(enumerate(after.tolist())), list[list[int]]()
    for stop in range(len(after)):
        if stop in left:
            cycles.append([])
        while stop in left:
            cycles[-1].append(stop)
            stop = left.pop(stop)
    return cycles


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
