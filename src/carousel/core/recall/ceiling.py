"""The ceiling on stakes, which keeps part of the buffer for tasks that are under way.

The guard alone would let stakes take all the room but one task's. Work would then go on, at a crawl
and for weeks. So near the ceiling nothing may add to them but the tasks next in the guard's order.
"""

import math

from carousel.core.plan.progress import UNREAD, Progress

CEILING_FRACTION = 0.6  # of the room that the guard grants, and sick campaigns leave
# Of the buffer. Requests and overtaking tasks may pass the ceiling by so much, so that they get
# what the sweep frees. The tasks next in the guard's order often take half of it.
PAST_FRACTION = 1 / 8
# Of the buffer. The ceiling spares a campaign whose own stakes are less, and so many may overtake.
SMALL_FRACTION = 1 / 16


class Ceiling:
    """Stakes on the files of the `campaigns` may grow by `left_bytes`."""

    def __init__(
        self,
        progress: Progress,
        campaigns: frozenset[int] = frozenset(),
        left_bytes: float = math.inf,
    ) -> None:
        self._progress, self.campaigns, self.left_bytes = progress, campaigns, left_bytes
        self._kinds = progress.plan.kinds.readers @ progress.flags(campaigns)

    def covers(self, file: int) -> bool:
        """Say whether the file is unread, and one of the campaigns claims it."""
        progress = self._progress
        unread = self.campaigns and progress.has(file) and progress.state_at[file] == UNREAD
        return bool(unread and self._kinds[progress.kind_of(file)])

    def refuses(self, file: int) -> bool:
        return self.left_bytes <= 0 and self.covers(file)

    def allows(self, added_bytes: int) -> bool:
        """Say whether a task may add so much. It gets half of what is left, so that the last room
        goes to the tasks that add least.
        """
        return 2 * added_bytes <= max(self.left_bytes, 0)

    def count(self, added_bytes: int) -> None:
        self.left_bytes -= added_bytes
