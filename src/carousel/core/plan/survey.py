"""What each campaign's unread files cost on tape, counted once for a plan."""

import numpy as np

from carousel.core.plan.allotments import favours
from carousel.core.plan.demand import Floats
from carousel.core.plan.progress import Progress
from carousel.protocol.tape import Timing
from carousel.protocol.travel import travel_s

FAVOUR_FRACTION = 1 / 64  # of the drives' time: for all the mounts that favours cost
SAMPLED_FILES = 1_000


class Survey:
    """Its arrays are by column. `longest_s` is the most work that one drive has had before it,
    and favours have cost `spent_s` so far.
    """

    def __init__(
        self, progress: Progress, timing: Timing, longest_s: float = 0, spent_s: float = 0
    ) -> None:
        plan, left, self._rate = progress.plan, progress.left_bytes(), timing.drive_bytes_per_s
        sample = plan.files[:: len(plan.files) // SAMPLED_FILES + 1]
        there_s = travel_s(timing, 0, plan.demand.position[sample], np.minimum)
        # A visit's toll: the mount, and the way to a typical file and back.
        self.toll_s = (
            timing.mount_s + timing.unmount_s + 2 * float(there_s.sum()) / max(len(sample), 1)
        )
        self.toll_bytes = self.toll_s * self._rate
        self._all_s_per_byte = self._s_per_byte(left)
        all_s = float(left.sum()) * self._all_s_per_byte
        self.longest_s = max(longest_s, all_s)
        s_per_byte, own_s, mounts_s, dilution = [], [], [], []
        for campaign in progress.campaigns:
            its = progress.left_bytes(campaign)
            s_per_byte.append(self._s_per_byte(its))
            own_s.append(float(its.sum()) / self._rate)
            mounts_s.append(self.toll_s * np.count_nonzero((its > 0) & (its < left)))
            dilution.append(float(left[its > 0].sum() / max(its.sum(), 1)))
        self._own_s_per_byte = np.array(s_per_byte, np.float64)
        self.dilution = dilution  # the bytes on its cartridges, for each of its own
        self.short = [2 * its_s < all_s for its_s in own_s]
        self.favoured = favours(own_s, mounts_s, all_s, FAVOUR_FRACTION * self.longest_s - spent_s)

    def drive_s(self, unread_bytes: Floats) -> Floats:
        return unread_bytes * self._own_s_per_byte

    def all_s(self, unread_bytes: float) -> float:
        return unread_bytes * self._all_s_per_byte

    def _s_per_byte(self, by_cartridge: Floats) -> float:
        tolls_s = self.toll_s * np.count_nonzero(by_cartridge)
        return float(1 / self._rate + tolls_s / max(by_cartridge.sum(), 1))
