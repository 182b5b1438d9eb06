"""Why requests with several inputs a task cannot gridlock the buffer.

Such a request starts only once room is *booked* for all its files at once. Nobody else may use that
room, so it can always finish, and its files then leave. Those that the sweep's joined tasks read
too would stay, so the guard counts them as on disk from the booking on. A new leader finds the same
bookings in the catalog. A request for which the guard has no room, or whose room is lost with a
node, takes a seat in the sweep instead, and is proven with the rest.
"""

import numpy as np

from carousel.core.buffer.copies import Buffer
from carousel.core.catalog.campaign import LAST_CLAIMING, Campaign
from carousel.core.catalog.files import Files
from carousel.core.plan.demand import Ints, distinct
from carousel.core.tasks.queues import TaskQueues


def has_claims(campaign: Campaign) -> bool:
    return campaign.active and any(campaign.facts.counts[: LAST_CLAIMING + 1])


def booked_inputs(request: Campaign) -> Ints:
    """Return the files, with repeats, that need its booking. Those of riders have another's."""
    if not has_claims(request):
        return np.zeros(0, np.int32)
    own = np.flatnonzero(~request.rides()) if request.root.readers else None
    return request.claimed_inputs(own)


class Booking:
    def __init__(self, files: Files, buffer: Buffer, queues: TaskQueues) -> None:
        self._files, self._buffer, self._queues = files, buffer, queues
        self._unread_bytes = 0  # at least what the booked requests have yet to order
        self._largest_bytes = 0  # of those files

    @property
    def kept_bytes(self) -> int:
        """The free room that only booked requests may take."""
        return self._unread_bytes + self._gap_bytes(self._largest_bytes)

    def cost_bytes(self, files: Ints) -> int:
        """Return by how much booking these distinct files would raise `kept_bytes`."""
        sizes = self._files.size[files[~self._buffer.counted[files]]]
        wider_bytes = max(int(sizes.max(initial=0)) - self._largest_bytes, 0)
        return int(sizes.sum()) + self._gap_bytes(wider_bytes)

    def add(self, files: Ints) -> None:
        """Keep room for these distinct files, which are newly booked or have been lost."""
        sizes = self._files.size[files[~self._buffer.counted[files]]]
        self._unread_bytes += int(sizes.sum())
        self._largest_bytes = int(sizes.max(initial=self._largest_bytes))

    def ordered(self, size: int) -> None:
        self._unread_bytes = max(self._unread_bytes - size, 0)
        self._largest_bytes *= bool(self._unread_bytes)

    def recount(self) -> None:
        """Give up the room of files that have come by other means, or are no longer claimed."""
        self._unread_bytes = self._largest_bytes = 0
        self.add(self.unread())

    def unread(self) -> Ints:
        """Return the booked files that are neither on disk nor on order."""
        parts = [booked_inputs(queue.campaign) for queue in self._queues.booked.values()]
        files = distinct(np.concatenate([np.zeros(0, np.int32), *parts]))
        return files[~self._buffer.counted[files]]

    def _gap_bytes(self, size: int) -> int:
        """Return the most room, beyond its own size, that is free while a file fits on no node."""
        return max(len(self._buffer.shares) - 1, 0) * size
