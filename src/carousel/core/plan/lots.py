"""Trade spare buffer for mounts.

A lot is what one turn needs from one cartridge. Reading a lot during the cartridge's previous
visit saves a mount, and costs its bytes for as long as it is early. The cheapest such merges are
made first, until the room for them is used up.
"""

import numpy as np

from carousel.core.plan.certificate import overlap
from carousel.core.plan.demand import Flags, Ints, run_starts, sorting_order, sums

FIRST_SHARE = 1 / 4  # of the possible merges, tried in one round
LAST_SHARE = 1 / 16
MAX_ROUNDS = 80


class Lots:
    """In order of cartridge and then of turn. Lots on either side of `fence` never merge."""

    def __init__(self, cartridge: Ints, turn: Ints, size: Ints, fence: int) -> None:
        span = int(turn.max(initial=0)) + 1
        keys = cartridge.astype(np.int64) * span + turn
        order = sorting_order(keys)
        starts = run_starts(keys[order])
        keys, self.of_file = keys[order[starts]], np.empty(len(order), np.int32)
        self.of_file[order] = np.repeat(np.arange(len(keys)), np.diff(starts, append=len(order)))
        self.cartridge, self.turn = np.divmod(keys, span)
        self.size = sums(self.of_file, size, len(keys))
        turns, self._slot = np.unique(self.turn, return_inverse=True)
        volume = sums(self._slot, self.size, len(turns))
        self._slots = len(turns)
        self._clock = (np.cumsum(volume) - volume)[self._slot]  # bytes read before its turn
        self._side = 2 * self.cartridge + (self.turn >= fence)

    def apart(self) -> Flags:
        """Which lots lead a visit, if none is merged."""
        return np.ones(len(self.size), np.bool_)

    def peaks(self, need_bytes: Ints) -> Ints:
        """From the need at each read with no lot merged, the most needed from each turn on."""
        reads = np.bincount(self._slot[self.of_file])
        by_turn = np.maximum.reduceat(need_bytes, np.cumsum(reads) - reads)
        return np.maximum.accumulate(by_turn[::-1])[::-1]

    def merged(self, room_bytes: Ints, visit_bytes: Ints, chained_turns: int) -> Flags:
        """Which lots lead a visit. The limits are by turn: on what is early, and on one visit."""
        leads, share = self.apart(), FIRST_SHARE
        full = room_bytes <= 0
        self._loose = np.r_[True, np.diff(self.turn) > chained_turns]
        for _ in range(MAX_ROUNDS):
            chosen, earlier = self._cheapest(np.flatnonzero(leads), share, full, visit_bytes)
            if not len(chosen):
                break
            leads[chosen] = False
            over = self._early_bytes(leads) > room_bytes
            if over.any():
                leads[chosen[self._spans(over, earlier, chosen)]] = True
                if share > LAST_SHARE:
                    share /= 2
                else:
                    full, share = full | over, FIRST_SHARE
        return leads

    def _cheapest(
        self, first: Ints, share: float, full: Flags, visit_bytes: Ints
    ) -> tuple[Ints, Ints]:
        """The visits to merge, and those that they would join, by their first lots."""
        size = np.add.reduceat(self.size, first)
        earlier, later = first[:-1], first[1:]
        cost = size[1:] * np.diff(self._clock[first]).astype(np.float64)
        allowed = (np.diff(self._side[first]) == 0) & self._loose[later]
        allowed &= size[1:] + size[:-1] <= visit_bytes[self._slot[earlier]]
        allowed &= ~self._spans(full, earlier, later)
        if not allowed.any():
            return first[:0], first[:0]
        cheap = allowed & (cost <= np.quantile(cost[allowed], share))
        # A merge changes the cost of its neighbours, so take every other one of a run.
        place = np.arange(len(cheap))
        cheap &= (place - np.maximum.accumulate(np.where(cheap, -1, place))) % 2 == 1
        return later[cheap], earlier[cheap]

    def _spans(self, turns: Flags, earlier: Ints, later: Ints) -> Flags:
        """For each pair of lots, whether one of `turns` lies from the one to the other."""
        before = np.r_[0, np.cumsum(turns)]
        spans: Flags = before[self._slot[later] + 1] > before[self._slot[earlier]]
        return spans

    def _early_bytes(self, leads: Flags) -> Ints:
        read_at = self._slot[leads][np.cumsum(leads) - 1][~leads]
        return overlap(read_at, self._slot[~leads], self.size[~leads], self._slots)
