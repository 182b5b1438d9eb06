"""The site's size and pace, in which the rules state their limits."""

from carousel.core.durations import Durations
from carousel.core.recall.failing import mount_cost_s
from carousel.protocol.tape import Timing

MOUNTS_PER_HOUR = 30  # at 90 s to mount and 30 s to unmount. A faster library has shorter hours


class Scale:
    def __init__(self, durations: Durations) -> None:
        self._durations = durations
        self.cap_bytes = 0  # on the nodes that can take copies now
        self.measure(Timing(1, 90, 30, 0, 1), 1, 0)

    def measure(self, timing: Timing, drives: int, cap_bytes: int) -> None:
        self.timing, self.drives, self.cap_bytes = timing, max(drives, 1), max(cap_bytes, 1)
        self.bytes_per_s = timing.drive_bytes_per_s  # of one drive
        self.toll_s = 2 * mount_cost_s(timing)  # of a visit, with its winding
        self.toll_bytes = self.toll_s * self.bytes_per_s
        self.hour_s = MOUNTS_PER_HOUR * mount_cost_s(timing)
        self.day_s = 24 * self.hour_s
        self.tick_s = max(self.hour_s / 6, self._durations.idle_round_s)  # for housekeeping
        self.retry_s = max(self.hour_s / 120, self._durations.least_round_s / 2)

    def need_s(self, size_bytes: float, mounts: float) -> float:
        """Return how long these reads take on all drives."""
        return (size_bytes / self.bytes_per_s + self.toll_s * mounts) / self.drives
