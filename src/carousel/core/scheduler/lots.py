"""Trade spare buffer for mounts.

A lot is what one turn needs from one cartridge. Reading a lot during the cartridge's previous
visit saves a mount, and costs its bytes for as long as it is early. The cheapest such merges are
made first, until the room for them is used up.
"""

import numpy as np

from carousel.core.scheduler.certificate import overlap
from carousel.core.scheduler.demand import Flags, Ints, sums

FIRST_SHARE = 1 / 4  # of the possible merges, tried in one round
LAST_SHARE = 1 / 64


class Lots:
    """In order of cartridge and then of turn. Lots on either side of `fence` never merge."""

    def __init__(self, cartridge: Ints, turn: Ints, size: Ints, fence: int) -> None:
        span = int(turn.max(initial=0)) + 1
        keys, lot = np.unique(cartridge.astype(np.int64) * span + turn, return_inverse=True)
        self.of_file = lot.astype(np.int32)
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

    def merged(self, room_bytes: int, visit_bytes: int) -> Flags:
        """Which lots lead a visit, with at most `room_bytes` early at any time."""
        leads, share = self.apart(), FIRST_SHARE
        while share >= LAST_SHARE:
            chosen = self._cheapest(np.flatnonzero(leads), share, visit_bytes)
            if not len(chosen):
                break
            leads[chosen] = False
            if self._early_bytes(leads) > room_bytes:
                leads[chosen] = True
                share /= 2
        return leads

    def _cheapest(self, first: Ints, share: float, visit_bytes: int) -> Ints:
        size = np.add.reduceat(self.size, first)
        cost = size[1:] * np.diff(self._clock[first]).astype(np.float64)
        allowed = (np.diff(self._side[first]) == 0) & (size[1:] + size[:-1] <= visit_bytes)
        if not allowed.any():
            return first[:0]
        cheap = allowed & (cost <= np.quantile(cost[allowed], share))
        # A merge changes the cost of its neighbours, so take every other one of a run.
        place = np.arange(len(cheap))
        cheap &= (place - np.maximum.accumulate(np.where(cheap, -1, place))) % 2 == 1
        chosen: Ints = first[1:][cheap]
        return chosen

    def _early_bytes(self, leads: Flags) -> int:
        read_at = self._slot[leads][np.cumsum(leads) - 1][~leads]
        return int(overlap(read_at, self._slot[~leads], self.size[~leads], self._slots).max())
