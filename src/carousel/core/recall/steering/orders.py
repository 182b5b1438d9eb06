"""Turns booked files into reads, a little before the drive gets to them."""

from carousel.core.buffer.copies import Buffer
from carousel.core.context import Context
from carousel.core.recall import mount_rule
from carousel.core.recall.failing import mount_cost_s
from carousel.core.recall.guarded import AHEAD_FRACTION, Guarded
from carousel.core.recall.media import Media
from carousel.core.recall.steering.books import Books
from carousel.core.recall.steering.needs import Need
from carousel.core.recall.steering.scale import Scale
from carousel.core.recall.visits import FEW_READS, Visit, Visits
from carousel.core.tasks.queues import TaskQueues
from carousel.protocol.tape import Read, Timing

START_FRACTION = 1 / 4  # of a campaign's window, for its least orders; twice that of what is free
RETRY_FRACTION = 1 / 32  # of the free room, for one try of a cartridge's failing files
SHORT_MOUNTS = 3  # a short order keeps a drive reading for so long, and so through a failover
COVER_S = 20  # a drive keeps reads for so long, beside its files that travel to their nodes,
TRANSIT_FRACTION = 2 / 3  # within this part of the room that orders have
MAX_READS_AHEAD = 10_000  # of one visit: as many as CTA wants for a mount
MAX_READS_ORDERED = 1_024  # in one step: a burst of orders, and then of arrivals, holds up commits


def short_order_bytes(timing: Timing) -> float:
    return SHORT_MOUNTS * mount_cost_s(timing) * timing.drive_bytes_per_s


class Orders:
    def __init__(
        self,
        context: Context,
        parts: tuple[Buffer, TaskQueues, Visits, Media],
        books: Books,
        guarded: Guarded,
        scale: Scale,
    ) -> None:
        self._files, self._books, self._guarded = context.catalog.files, books, guarded
        (self._buffer, self._queues, self._visits, self._media), self._scale = parts, scale
        self._of_the_turn = context.allowance
        self.gapless: int | None = None  # a file for which there was room, but on no one node
        self.allowance = 0  # files that may yet be ordered in this step
        self._ahead_bytes = self._start_bytes = 0.0  # for the visit in hand

    def begin_step(self) -> None:
        self.allowance = MAX_READS_ORDERED

    def size_up(self, visit: Visit, need: Need, window_bytes: float, *, short: bool) -> None:
        """Set how much the visit keeps on order. That is `short` if it may soon be taken back."""
        scale, timing = self._scale, visit.library.timing or self._scale.timing
        keeps_up = need.counted_bytes and not need.backlog_bytes
        room_bytes = max(window_bytes, 2 * (window_bytes - need.opened_bytes) * bool(keeps_up))
        self._start_bytes = START_FRACTION * room_bytes / scale.drives
        if not visit.mounted:  # a smaller order would hold its room while it waits for its age
            self._start_bytes = max(self._start_bytes, self._due_bytes(timing))
        least_bytes = max(short_order_bytes(timing), mount_rule.least_order_bytes(timing))
        self._ahead_bytes = least_bytes = min(least_bytes, self._start_bytes)
        if timing.mount_rule or timing.orders_whole_visits or (visit.mounted and not short):
            ahead_bytes = AHEAD_FRACTION * min(self._books.free_bytes, window_bytes) / scale.drives
            self._ahead_bytes = max(ahead_bytes, least_bytes)
        transit_bytes = self._transit_bytes(visit, need, window_bytes, timing)
        low_bytes = max(self._ahead_bytes * 2 / 3, mount_rule.least_order_bytes(timing))
        self._start_bytes = max(self._start_bytes, transit_bytes)
        self._ahead_bytes = max(self._ahead_bytes, transit_bytes)
        visit.want_more(max(low_bytes, transit_bytes))

    def _transit_bytes(
        self, visit: Visit, need: Need, window_bytes: float, timing: Timing
    ) -> float:
        """Return the least order, given that a file stays on order until it has reached its node.

        The window leaves out what the campaign's sweeps have ordered for others.
        """
        if not visit.travelling:
            return 0
        room_bytes = window_bytes + max(self._visits.pending_bytes - need.opened_bytes, 0)
        wanted_bytes = visit.travelling_bytes + COVER_S * timing.drive_bytes_per_s
        return min(wanted_bytes, TRANSIT_FRACTION * room_bytes / self._scale.drives)

    def _due_bytes(self, timing: Timing) -> float:
        return min(mount_rule.least_order_bytes(timing), self._scale.cap_bytes / self._scale.drives)

    def may_fill_up(self, visit: Visit) -> bool:
        """Return whether a visit that waits for its age would be given further reads."""
        due_bytes = self._due_bytes(visit.library.timing or self._scale.timing)
        return visit.pending_bytes < due_bytes and len(visit.pending) < MAX_READS_AHEAD

    def has_enough(self, visit: Visit) -> bool:
        reads = len(visit.pending)
        if not self.allowance or reads >= MAX_READS_AHEAD:
            return True
        if visit.pending_bytes >= self._start_bytes:
            return reads > visit.mounted
        return reads >= FEW_READS and visit.pending_bytes >= self._ahead_bytes

    def wanted(self, visit: Visit) -> tuple[int, float]:
        """Return how many more reads the visit may take, and the bytes that it lacks."""
        most = min(self.allowance, MAX_READS_AHEAD - len(visit.pending))
        return most, min(self._start_bytes, self._ahead_bytes) - visit.pending_bytes

    def is_wanted(self, file: int, cartridge: int) -> bool:
        """Return whether a debt is still for an open task, and still to be read from there."""
        doubtful = self._queues.troubled and not self._queues.wanted(file)
        is_claimed = self._files.claims_at[file] and not doubtful
        return bool(is_claimed) and self._media.may_read(file, cartridge)

    def order(self, visit: Visit, file: int, reads: list[Read]) -> bool:
        """Set room aside and add the read to `reads`. False if the nodes or the guard lack room."""
        return bool(self.order_all(visit, [file], [self._books.claimants(file).owners], reads))

    def order_all(
        self, visit: Visit, files: list[int], owners: list[list[Need]], reads: list[Read]
    ) -> int:
        """Order these files, with their claimants, up to one that lacks room. Return how many."""
        guarded, guard, buffer, count = self._guarded, self._guarded.guard, self._buffer, len(reads)
        ordered, expect, listed = self._books.ordered, self._visits.expect, self._files
        sizes, checksums, floors = listed.size.data, listed.adler32.data, listed.floor.data
        for file, its in zip(files, owners, strict=True):
            size = sizes[file]
            if (guard and not guard.grant(file, size)) or (
                guarded.frozen and guarded.is_frozen(file)
            ):
                break
            if file in buffer.promoting:
                break
            if (copy := buffer.reserve(file, size)) is None:
                self.gapless = file if size <= buffer.free_bytes else self.gapless
                break
            if file == self.gapless:
                self.gapless = None
            if guard:
                guard.count(file, size)
            ordered(file, size, its)
            expect(copy, visit)
            reads.append(
                Read(copy.id, file, size, checksums[file], copy.store.name, "", floors[file])
            )
        if count := len(reads) - count:
            visit.last_file, self.allowance = files[count - 1], self.allowance - count
            self.allowance *= not self._of_the_turn.is_spent
        return count

    def order_failing(self, visit: Visit, files: list[int], spare_bytes: float) -> list[Read]:
        """Order a try of the first of these files, past all limits but the guard's and the lanes'.

        The lanes leave `spare_bytes`.
        """
        reads, most_bytes = list[Read](), RETRY_FRACTION * self._buffer.free_bytes
        for file in files:
            size_bytes = self._files.size.item(file)
            if not self.allowance or (reads and visit.pending_bytes + size_bytes > most_bytes):
                break
            if not self._books.is_booked(file) and visit.pending_bytes + size_bytes > spare_bytes:
                break
            if self._files.claims_at[file] and not self._buffer.counted_at[file]:
                self.order(visit, file, reads)
        return reads
