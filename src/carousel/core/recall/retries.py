"""Orders the tries of files that keep failing, on so few drives that other reads hardly notice."""

from carousel.core.buffer.copies import Buffer
from carousel.core.buffer.store import ORDERED
from carousel.core.context import Context
from carousel.core.recall.course import Course
from carousel.core.recall.media import Media
from carousel.core.recall.orders import Orders
from carousel.core.recall.visits import Visits

DRIVES_PER_RETRY = 8


class Retries:
    def __init__(
        self, context: Context, buffer: Buffer, visits: Visits, media: Media, orders: Orders
    ) -> None:
        self._context, self._buffer, self._visits = context, buffer, visits
        self._media, self._failing, self._orders = media, media.failing, orders

    def are_due(self, drives: int) -> bool:
        """Whether a try is due, and may begin. One that has brought a file is an ordinary visit."""
        if not (self._failing.due and drives):
            return False
        visits, limit = self._visits.open.values(), self._context.catalog.site.drive_limit
        trying = sum([visit.is_retry and not visit.read_files for visit in visits])
        within_limit = limit is None or len(visits) < limit
        return within_limit and trying < max(drives // DRIVES_PER_RETRY, 1)

    def order(self, course: Course, drives: int) -> None:
        """A cartridge that is being read waits until that visit has ended."""
        busy = {visit.cartridge for visit in self._visits.open.values()}
        for cartridge in [cartridge for cartridge in self._failing.due if cartridge not in busy]:
            if not (self._orders.allowance and self.are_due(drives)):
                break
            self._try(course, cartridge)
        self._failing.record_changes()
        if self._failing.shrunk:
            self._context.wake(self._context.now)

    def _try(self, course: Course, cartridge: int) -> None:
        context, on_disk = self._context, self._buffer.by_file
        copies = map(on_disk.get, self._failing.entries[cartridge].files)
        self._failing.remove([copy.file for copy in copies if copy and copy.state is not ORDERED])
        place, files = self._failing.next_try(cartridge)
        if not files:
            return
        visit = self._visits.new(place)
        if not visit.library.usable_drives:
            self._failing.tried(cartridge, files, ordered=False, counts=False)
            return
        visit.is_retry = True
        held = place in context.catalog.site.held_cartridges
        if reads := [] if held else self._orders.admit_failing(course, visit, files):
            self._visits.order(visit, reads)
            files = [read.file for read in reads]
        elif not held:
            self._media.let_through(files, place)
        self._failing.tried(cartridge, files, ordered=not held)
