"""Orders the tries of files that keep failing, on so few drives that other reads hardly notice."""

from collections.abc import Callable

from carousel.core.buffer.copies import Buffer
from carousel.core.buffer.store import ORDERED
from carousel.core.context import Context
from carousel.core.recall.media import Media
from carousel.core.recall.visits import Visit, Visits
from carousel.protocol.tape import Read

DRIVES_PER_RETRY = 8

Admit = Callable[[Visit, list[int]], list[Read]]  # sets room aside for the first of these files


class Retries:
    def __init__(
        self,
        context: Context,
        buffer: Buffer,
        visits: Visits,
        media: Media,
    ) -> None:
        self._context, self._buffer, self._visits = context, buffer, visits
        self._media, self._failing = media, media.failing

    def are_due(self, drives: int) -> bool:
        """Whether a try is due, and may begin. One that has brought a file is an ordinary visit."""
        if not (self._failing.due and drives):
            return False
        visits, limit = self._visits.open.values(), self._context.catalog.site.drive_limit
        trying = sum([visit.is_retry and not visit.read_files for visit in visits])
        within_limit = limit is None or len(visits) < limit
        return within_limit and trying < max(drives // DRIVES_PER_RETRY, 1)

    def order(self, drives: int, admit: Admit) -> None:
        """A cartridge that is being read waits until that visit has ended."""
        busy = {visit.cartridge for visit in self._visits.open.values()}
        for cartridge in [cartridge for cartridge in self._failing.due if cartridge not in busy]:
            if not self.are_due(drives):
                break
            self._try(cartridge, admit)
        self._failing.record_changes()
        if self._failing.shrunk:
            self._context.wake(self._context.now)

    def _try(self, cartridge: int, admit: Admit) -> None:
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
        if reads := [] if held else admit(visit, files):
            self._visits.order(visit, reads)
            files = [read.file for read in reads]
        elif not held:
            self._media.let_through(files, place)
        self._failing.tried(cartridge, files, ordered=not held)
