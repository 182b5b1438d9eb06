"""The library as the leader sees it: its drives, and the visits and reads ordered from it."""

from collections.abc import Callable, Iterator
from functools import partial
from itertools import chain

from carousel.core.buffer.copies import Buffer
from carousel.core.buffer.store import ORDERED, Copy, Store
from carousel.core.context import Context
from carousel.core.interface import Peer
from carousel.core.peers.node import LiveNode
from carousel.core.plan.demand import Ints
from carousel.core.plan.fairness import Lane
from carousel.core.recall.failing import mount_cost_s
from carousel.core.recall.media import Media
from carousel.core.recall.obstacles import Obstacles
from carousel.locality import prefetch
from carousel.protocol.listing import among
from carousel.protocol.tape import (
    Drive,
    Read,
    ReadFailure,
    Recall,
    TakeBack,
    TapeHello,
    TapeReport,
    Timing,
)

FEW_READS = 3  # a visit keeps so many on order, if it has the room
LINGER_MOUNTS = 2  # a visit with no room keeps its drive for about what coming back would cost


class Visit:
    """One mount of one cartridge."""

    def __init__(self, number: int, cartridge: int, now: float) -> None:
        self.id, self.cartridge, self.since = number, cartridge, now
        self.more = False  # further reads may follow
        self.pending: dict[int, Copy] = {}  # ordered and not yet staged
        self.pending_bytes = 0
        self.low_bytes = 0.0  # with less than this on order it is hungry
        self.read_files = self.read_bytes = 0
        self.last_file = -1
        self.mounted = False
        self.ended = False
        self.failed: set[int] = set()  # files that it could not read, which get another mount
        self.is_retry = False  # of files that keep failing
        self.withdrawn = False  # its reads have been asked back
        self.lane: Lane | None = None  # whose share of the drives it uses
        self.on_errand = False  # it reads for requests, and the sweep leaves it alone

    def serve(self, lane: Lane | None, *, on_errand: bool = False) -> None:
        self.lane, self.on_errand = lane, on_errand
        self.more |= on_errand

    def want_more(self, low_bytes: float) -> None:
        self.low_bytes = low_bytes


class Visits:
    def __init__(self, context: Context, buffer: Buffer, media: Media) -> None:
        self._context, self._buffer, self._media = context, buffer, media
        self._files = context.catalog.files
        self.obstacles = Obstacles(context, self._rested)
        self.peer: Peer | None = None
        self.trusted = False  # every read of an earlier connection is accounted for
        self.timing: Timing | None = None
        self.drives: dict[int, tuple[float, Drive]] = {}  # with when it was described
        self.drives_up = 0
        self.open: dict[int, Visit] = {}
        self.visit_of: dict[Copy, Visit] = {}  # until each read is accounted for
        self.feeding: dict[int, Visit] = {}  # of the open ones, those that may get more reads
        self.hungry: dict[int, Visit] = {}  # of those, the ones to look at
        self.changed = False  # so that a new visit might be possible
        # A read that rests on a record which is then lost could leave the next leader no room. Once
        # set this stays, since an order that did not wait would overtake those that do.
        self.wait_for_log = False
        self.read_bytes = self.read_files = self.mounts = 0
        self._draining: dict[int, Visit] = {}  # ended, with reads not yet accounted for
        self._take_back: list[int] = []
        self._unasked: list[LiveNode] = []  # suspect as the tape service said hello

    def hello(self, peer: Peer, hello: TapeHello) -> None:
        self.peer, self.timing, self.trusted = peer, hello.timing, False
        self._media.failing.follow(hello.timing)
        self.obstacles.report(hello.obstacles)
        self.drives.clear()
        self._note_drives(hello.drives)
        known = self._draining | self.open
        for visit in list(self.open.values()):
            self._end(visit)
        mounted = {drive.visit for drive in hello.drives}
        for row in hello.visits:
            cartridge = self._files.cartridge_ids.get(row.cartridge, -1)
            visit = known.get(row.visit) or Visit(row.visit, cartridge, self._context.now)
            self._revive(visit)
            visit.mounted = row.visit in mounted
            if cartridge >= 0:
                self.feeding[visit.id] = visit
            for read in row.reads:
                self._adopt(visit, read)
        listed = {read.copy for row in hello.visits for read in row.reads}
        unlisted = [c for v in known.values() for c in v.pending.values() if c.id not in listed]
        # A read that has just finished is in neither hello, but its node reports it before it
        # passes the barrier. Ordering any sooner could recall a file twice.
        # One that is suspect keeps its reads on the books, until it is back or down.
        nodes = [n.facts.id for n in self._context.nodes if n.up or not n.presence.heard]
        self._unasked = [n for n in self._context.nodes if n.away and n.presence.heard]
        self._context.barrier(partial(self._trust, peer, unlisted), nodes=nodes)

    def gone(self, peer: Peer) -> None:
        if peer == self.peer:
            self.peer, self.trusted = None, False
            self.obstacles.report([])

    def report(self, peer: Peer, report: TapeReport) -> None:
        if peer != self.peer:
            return
        if report.obstacles is not None:
            self.obstacles.report(report.obstacles)
        for failure in report.failed:
            self._failed(failure)
        for number in report.mounted:
            self._mounted(number)
        for number in report.ended:
            if visit := self.open.get(number):
                self._end(visit)
                if not visit.read_files and self.obstacles.reported:
                    self.obstacles.rest(visit.cartridge, self._context.now - visit.since)
        self._note_drives(report.drives)
        for drive in report.drives:  # a visit that ended and began again within one report
            if drive.visit in self._draining and drive.state in ("mounting", "reading"):
                self._revive(self._draining[drive.visit])

    def arrived(self, copies: list[Copy]) -> None:
        if copies:
            self.obstacles.arrived(copy.file for copy in copies)
            self._media.arrived(copies)
        prefetch.entries(self.visit_of, copies)
        for copy in copies:
            visit = self.visit_of.get(copy)
            if visit is not None:
                self.read_bytes += copy.size
                self.read_files += 1
                if not visit.read_files:
                    self._media.worked(visit.cartridge)
                    self.obstacles.worked(visit.cartridge)
                    self.changed |= visit.is_retry
                visit.read_bytes += copy.size
                visit.read_files += 1
                self.settle(copy, visit)

    def found(self, files: Ints) -> None:
        """Of these staged files, which no visit was reading, some may have been failing."""
        media = self._media
        troubled = chain(self.obstacles.setbacks, media.faults, media.failing.files().tolist())
        copies = map(self._buffer.by_file.get, files[among(files, troubled)].tolist())
        self.arrived([copy for copy in copies if copy and copy.state is not ORDERED])

    def expect(self, copy: Copy, visit: Visit) -> None:
        self.visit_of[copy], visit.pending[copy.id] = visit, copy
        visit.pending_bytes += copy.size

    def being_read(self, copy: Copy) -> bool:
        return copy in self.visit_of and not self.visit_of[copy].ended

    def settle(self, copy: Copy, visit: Visit) -> None:
        """The read is over, one way or another."""
        del self.visit_of[copy]
        del visit.pending[copy.id]
        visit.pending_bytes -= copy.size
        if visit.ended:
            if not visit.pending:
                self._draining.pop(visit.id, None)
        elif visit.more and (
            visit.pending_bytes < visit.low_bytes or len(visit.pending) < FEW_READS
        ):
            self.hungry[visit.id] = visit

    def order(self, visit: Visit, reads: list[Read]) -> None:
        """Send a visit's next reads. With none left to order, it gives up its drive after them."""
        if self.peer is None or self.timing is None:
            return
        last = not visit.more
        if visit.id not in self.open and not visit.is_retry:
            self.obstacles.visit_begun(mount_cost_s(self.timing))
        self.open[visit.id] = self.feeding[visit.id] = visit
        if last:
            self._stop_feeding(visit)
        linger_s = LINGER_MOUNTS * (self.timing.mount_s + self.timing.unmount_s)
        name = self._files.cartridge_names[visit.cartridge]
        self._send(self.peer, Recall(visit.id, name, reads, last, linger_s))

    def close(self, visit: Visit) -> None:
        if visit.id in self.feeding:
            visit.more = False
            self.order(visit, [])

    def withdraw(self, visit: Visit) -> None:
        self._take_back += visit.pending
        visit.withdrawn = True
        self.close(visit)

    def feed_later(self, visit: Visit) -> None:
        self.hungry[visit.id] = visit

    def divert_from(self, store: Store) -> None:
        """A drive would wait at the first read for a node that is out of reach."""
        self.spare(store)
        for visit in self.open.values():
            self._take_back += [copy.id for copy in visit.pending.values() if copy.store is store]

    def divert_soon_from(self, store: Store) -> None:
        """Reads that are taken back need another mount. A silent node gets that long to wake."""
        if timing := self.timing:
            when = self._context.now + timing.mount_s + timing.unmount_s
            self._context.timers.set(when, self.divert_from, store)

    def spare(self, store: Store) -> None:
        """A silent node has woken, and keeps its reads."""
        self._context.timers.cancel(self.divert_from, store)

    def take_back(self, copy: Copy) -> None:
        self._take_back.append(copy.id)

    def send_take_backs(self) -> None:
        if self._take_back:
            if self.peer is not None:
                self._send(self.peer, TakeBack(self._take_back))
            self._take_back = []

    @property
    def all_known(self) -> bool:
        """Whether no read of an earlier leader can have ended unheard, on a node that is away."""
        return self.trusted and not any(node.away for node in self._unasked)

    @property
    def reading(self) -> bool:
        return bool(self.open or self._draining)

    @property
    def pending_bytes(self) -> int:
        return sum(visit.pending_bytes for visit in self.unsettled())

    def unsettled(self) -> list[Visit]:
        """Those that are open, or have reads that are not yet accounted for."""
        return list((self.open | self._draining).values())

    def _send(self, peer: Peer, order: Recall | TakeBack) -> None:
        (self._context.send if self.wait_for_log else self._context.send_eager)(peer, order)

    def strays(self) -> Iterator[Copy]:
        """Those whose visit has ended, and of which no node has spoken yet."""
        return chain.from_iterable(visit.pending.values() for visit in self._draining.values())

    def _note_drives(self, drives: list[Drive]) -> None:
        if drives:
            self.drives.update({drive.drive: (self._context.now, drive) for drive in drives})
            self.drives_up = sum([drive.state != "down" for _, drive in self.drives.values()])
            self.changed = True

    def _adopt(self, visit: Visit, read: Read) -> None:
        node = self._context.catalog.node_ids.get(read.node)
        if node is None or self._context.nodes[node].facts.standing != "good":
            self._take_back.append(read.copy)
            return
        store = self._buffer.store(node)
        # One that its node has just removed is still pending, and must not be counted again.
        copy = self._buffer.by_file.find(store, read.copy, read.file) or visit.pending.get(
            read.copy
        )
        copy = copy or self._buffer.adopt(store, read.copy, read.file, read.size)
        if not copy.in_use or not self._files.claims[copy.file]:
            self._take_back.append(copy.id)
        if copy.in_use:
            visit.last_file = copy.file
        if copy.state is ORDERED and copy not in self.visit_of:
            self.expect(copy, visit)

    def _trust(self, peer: Peer, unlisted: list[Copy]) -> None:
        if peer == self.peer:
            self._abandon([copy for copy in unlisted if copy.store.node.up])
            self.trusted = self.changed = True

    def _abandon(self, copies: list[Copy]) -> None:
        for copy in copies:
            if copy.state is ORDERED:
                self._buffer.give_up(copy)

    def _mounted(self, number: int) -> None:
        self.mounts += 1
        if number in self._draining:  # more reads were on their way when it ended
            self._revive(self._draining[number])
        if visit := self.open.get(number):
            visit.mounted = True
            if visit.more:
                self.hungry[number] = visit

    def _failed(self, failure: ReadFailure) -> None:
        visits = chain(self.open.values(), self._draining.values())
        visit = next((visit for visit in visits if failure.copy in visit.pending), None)
        copy = visit.pending[failure.copy] if visit else None
        if copy and copy.state is ORDERED:
            self._buffer.give_up(copy)
            if failure.cause == "node":
                context = self._context
                self._buffer.shun(copy.store)
                pause_s = context.durations.refusal_pause_s
                context.timers.set(context.now + pause_s, self._buffer.forgive, copy.store)
        if copy and visit:
            self._media.note(copy.id, copy.file, visit.cartridge, visit.id)
        if (place := self._media.failed(failure)) and self.timing:
            file, cartridge = place
            faults = self._media.faults.get(file, 0)
            self.obstacles.failed(failure, file, cartridge, mount_cost_s(self.timing), faults)
            for other in self.feeding.values() if failure.of_the_file else ():
                if other.cartridge == cartridge:
                    other.failed.add(file)

    def _rested(self) -> None:
        self.changed = True

    def _stop_feeding(self, visit: Visit) -> None:
        visit.more = False
        self.feeding.pop(visit.id, None)
        self.hungry.pop(visit.id, None)
        self.changed = True

    def _end(self, visit: Visit) -> None:
        self._stop_feeding(visit)
        del self.open[visit.id]
        visit.ended = True
        if visit.pending:
            self._draining[visit.id] = visit
            self._later(self._ask_for_strays, visit)

    def _revive(self, visit: Visit) -> None:
        self._draining.pop(visit.id, None)
        self.open[visit.id], visit.ended = visit, False

    def _later(self, then: Callable[[Visit], None], visit: Visit) -> None:
        """Long enough for the visit's last reads to reach their nodes, however slow the copy."""
        context, timing = self._context, self.timing
        pause_s = context.durations.stray_read_s
        if timing:
            pause_s += 2 * (timing.mount_s + visit.pending_bytes / timing.drive_bytes_per_s)
        context.timers.set(context.now + pause_s, then, visit)

    def _ask_for_strays(self, visit: Visit) -> None:
        """A node can lose a copy in a restart before it has told anyone. Nothing else finds it."""
        if not visit.ended:
            return
        if strays := self._unexplained(visit):
            self._take_back += [copy.id for copy in strays]
            self._later(self._fence_strays, visit)
        elif visit.pending:
            self._later(self._ask_for_strays, visit)

    def _fence_strays(self, visit: Visit) -> None:
        if strays := self._unexplained(visit):
            nodes = {copy.store.node.facts.id for copy in strays}
            drop = partial(self._drop_strays, visit)
            self._context.barrier(drop, "a read that may be lost", nodes)
        else:
            self._drop_strays(visit)

    def _drop_strays(self, visit: Visit) -> None:
        if visit.ended and self.trusted:
            self._abandon(self._unexplained(visit))
        if visit.ended and any(copy.state is ORDERED for copy in visit.pending.values()):
            self._later(self._ask_for_strays, visit)

    def _unexplained(self, visit: Visit) -> list[Copy]:
        return [copy for copy in visit.pending.values() if copy.id not in self.obstacles.copies]
