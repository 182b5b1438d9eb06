"""The visits and reads that have been ordered from the libraries."""

from collections.abc import Callable, Iterable, Iterator
from functools import partial
from itertools import chain

from carousel.core.buffer import rot
from carousel.core.buffer.copies import Buffer
from carousel.core.buffer.store import ORDERED, Copy, Store
from carousel.core.buffer.validity import NO_FILE
from carousel.core.context import Context
from carousel.core.interface import Peer
from carousel.core.plan.demand import Ints
from carousel.core.recall.failing import mount_cost_s
from carousel.core.recall.libraries import Library
from carousel.core.recall.media import Media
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
    qualified,
)

FEW_READS = 3  # a visit keeps so many on order, if it has the room
LINGER_MOUNTS = 2  # a visit with no room keeps its drive for about what coming back would cost


class Visit:
    """One mount of one cartridge."""

    def __init__(self, number: int, cartridge: int, library: Library, now: float) -> None:
        self.id, self.cartridge, self.library, self.since = number, cartridge, library, now
        self.more = False  # further reads may follow
        self.pending: dict[int, Copy] = {}  # ordered and not yet staged
        self.pending_bytes = 0
        self.travelling: set[Copy] = set()  # of those, the ones that tape says are on their way
        self.travelling_bytes = 0
        self.low_bytes = 0.0  # with less than this on order it is hungry
        self.read_files = self.read_bytes = 0
        self.last_file = -1
        self.mounted = False
        self.ended = False
        self.failed: set[int] = set()  # files that it could not read, which get another mount
        self.is_retry = False  # of files that keep failing
        self.withdrawn = False  # its reads have been asked back
        self.group: str | None = None  # whose share of the drives it uses

    def want_more(self, low_bytes: float) -> None:
        self.low_bytes = low_bytes


class Visits:
    def __init__(self, context: Context, buffer: Buffer, media: Media) -> None:
        self._context, self._buffer, self._media = context, buffer, media
        self._files = context.catalog.files
        self.libraries = media.libraries
        self.trusted = False  # some library can be asked, and no read is missing from the books
        self.timing: Timing | None = None  # of the average drive
        self.drive_count = self.hellos = 0
        self.open: dict[int, Visit] = {}
        self.open_in = {library: dict[int, Visit]() for library in self.libraries}
        self.feeding_in = {library: dict[int, Visit]() for library in self.libraries}
        self.visit_of: dict[Copy, Visit] = {}  # until each read is accounted for
        self.feeding: dict[int, Visit] = {}  # of the open ones, those that may get more reads
        self.hungry: dict[int, Visit] = {}  # of those, the ones to look at
        self.changed = False  # so that a new visit might be possible
        # A read that rests on a record which is then lost could leave the next leader no room. Once
        # set this stays, since an order that did not wait would overtake those that do.
        self.wait_for_log = False
        self.mounts = 0
        self.on_arrival: Callable[[list[Copy]], None] = lambda copies: None
        self._draining: dict[int, Visit] = {}  # ended, with reads not yet accounted for

    def new(self, cartridge: int) -> Visit:
        """Return a visit that is open once its first reads are ordered."""
        context = self._context
        return Visit(context.new_id(), cartridge, self.libraries.of(cartridge), context.now)

    def hello(self, peer: Peer, hello: TapeHello) -> None:
        library, now = self.libraries.named[hello.library], self._context.now
        library.peer, library.timing = peer, hello.timing
        self._set_trusted(library, False)
        library.obstacles.report(hello.obstacles)
        library.drives.clear()
        self._note_drives(library, hello.drives)
        self.drive_count = sum([len(each.drives) for each in self.libraries])
        self.timing, self.hellos = self.libraries.typical_timing(), self.hellos + 1
        self._media.failing.follow(self.timing or hello.timing)
        known = self._end_all(library)
        mounted = {drive.visit for drive in hello.drives}
        for row in hello.visits:
            cartridge = self._files.cartridge_ids.get(qualified(library.name, row.cartridge), -1)
            visit = known.get(row.visit) or Visit(row.visit, cartridge, library, now)
            self._revive(visit)
            visit.mounted = row.visit in mounted
            if cartridge >= 0 and not row.last:
                self.feeding[visit.id] = self.feeding_in[library][visit.id] = visit
            for read in row.reads:
                self._adopt(visit, read)
        listed = {read.copy for row in hello.visits for read in row.reads}
        unlisted = [c for v in known.values() for c in v.pending.values() if c.id not in listed]
        self._ask_nodes(library, partial(self._trust, library, peer, unlisted))

    def write_off(self, library: Library) -> None:
        """Give up all that was ordered from a library, once the nodes refuse its copies."""
        void = [c for visit in self._end_all(library).values() for c in visit.pending.values()]
        library.take_back += [copy.id for copy in void]

        def refused() -> None:
            self._abandon([copy for copy in void if copy.store.node.up])
            library.known = self.changed = True
            self._set_trusted(library, library.trusted)

        self._ask_nodes(library, refused)

    def spare_the_others(self, relieved: str) -> None:
        """Exempt the other libraries' reads from the floor that one library's relief has set."""
        spared = {node.facts.id: list[int]() for node in self._context.nodes}
        for copy, visit in self.visit_of.items():
            if visit.library.name != relieved and copy.id >= self._floor(visit.library):
                spared[copy.store.node.facts.id].append(copy.id)
        for node in self._context.nodes:
            node.spare(spared[node.facts.id])

    def _floor(self, library: Library) -> int:
        relief = self._context.catalog.site.reliefs.get(library.name)
        return relief.floor if relief and not library.alone else 0

    def _end_all(self, library: Library) -> dict[int, Visit]:
        """End the library's visits, and return all that were unsettled."""
        known = {n: v for n, v in (self._draining | self.open).items() if v.library is library}
        for visit in list(self.open_in[library].values()):
            self._end(visit)
        return known

    def _ask_nodes(self, library: Library, then: Callable[[], None]) -> None:
        """A read that has just finished is in no hello, but its node reports it before it passes
        the barrier. Ordering any sooner could recall a file twice. A node that is suspect keeps its
        reads on the books, until it is back or down.
        """
        nodes = [n.facts.id for n in self._context.nodes if n.up or not n.presence.heard]
        library.unasked = [n for n in self._context.nodes if n.away and n.presence.heard]
        self._context.barrier(then, nodes=nodes)

    def _set_trusted(self, library: Library, trusted: bool) -> None:
        library.trusted, library.known = trusted, trusted or library.known
        all_known = all(each.known for each in self.libraries)
        self.trusted = all_known and any(each.trusted for each in self.libraries)

    def gone(self, peer: Peer) -> None:
        if library := self.libraries.at(peer):
            library.peer, library.lost_at = None, self._context.now
            self._set_trusted(library, False)
            library.obstacles.report([])
            for visit in () if library.alone else list(self.feeding_in[library].values()):
                self._stop_feeding(visit)

    def report(self, peer: Peer, report: TapeReport) -> None:
        if not (library := self.libraries.at(peer)):
            return
        if report.obstacles is not None:
            library.obstacles.report(report.obstacles)
        for failure in report.failed:
            self._failed(library, failure)
        for file in report.travelling:
            self._travels(file)
        library.mounts += len(report.mounted)
        for number in report.mounted:
            self._mounted(number)
        for number in report.ended:
            if visit := self.open.get(number):
                self._end(visit)
                if not visit.read_files and library.obstacles.reported:
                    library.obstacles.rest(visit.cartridge, self._context.now - visit.since)
        self._note_drives(library, report.drives)
        for drive in report.drives:  # a visit that ended and began again within one report
            if drive.visit in self._draining and drive.state in ("mounting", "reading"):
                self._revive(self._draining[drive.visit])

    def arrived(self, copies: list[Copy]) -> None:
        if copies:
            self._credit(copies)
            self._media.arrived(copies)
            self.on_arrival(copies)
        prefetch.entries(self.visit_of, copies)
        for copy in copies:
            visit = self.visit_of.get(copy)
            if visit is not None:
                visit.library.read_bytes += copy.size
                visit.library.read_files += 1
                if not visit.read_files:
                    self._media.worked(visit.cartridge)
                    visit.library.obstacles.worked(visit.cartridge)
                    self.changed |= visit.is_retry
                visit.read_bytes += copy.size
                visit.read_files += 1
                self.settle(copy, visit)

    def _credit(self, copies: list[Copy]) -> None:
        """Tell the libraries which have given these copies, or may have, that they work."""
        givers: Iterable[Library] = self.libraries
        if self.libraries.several:
            givers = {visit.library for visit in map(self.visit_of.get, copies) if visit}
        for library in givers:
            library.last_file_at = self._context.now
            library.obstacles.arrived(copy.file for copy in copies)

    def found(self, files: Ints) -> None:
        """Of these staged files, which no visit was reading, some may have been failing."""
        media = self._media
        setbacks = (library.obstacles.setbacks for library in self.libraries)
        troubled = chain(*setbacks, media.faults, media.failing.files().tolist())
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
        if copy in visit.travelling:
            visit.travelling.remove(copy)
            visit.travelling_bytes -= copy.size
        if visit.ended:
            if not visit.pending:
                self._draining.pop(visit.id, None)
        elif visit.more and (
            visit.pending_bytes < visit.low_bytes or len(visit.pending) < FEW_READS
        ):
            self.hungry[visit.id] = visit

    def order(self, visit: Visit, reads: list[Read]) -> None:
        """Send a visit's next reads. With none left to order, it gives up its drive after them."""
        library, last = visit.library, not visit.more
        if library.peer is None or (timing := library.timing) is None:
            return
        if visit.id not in self.open and not visit.is_retry:
            library.obstacles.visit_begun(mount_cost_s(timing))
        self.open[visit.id] = self.open_in[library][visit.id] = visit
        self.feeding[visit.id] = self.feeding_in[library][visit.id] = visit
        if last:
            self._stop_feeding(visit)
        linger_s = LINGER_MOUNTS * (timing.mount_s + timing.unmount_s)
        label = library.label(visit.cartridge)
        reads = rot.with_first_sums(self._context.catalog, reads)
        self._send(library.peer, Recall(visit.id, label, reads, last, linger_s))

    def close(self, visit: Visit) -> None:
        if visit.id in self.feeding:
            visit.more = False
            self.order(visit, [])

    def withdraw(self, visit: Visit) -> None:
        visit.library.take_back += visit.pending
        visit.withdrawn = True
        self.close(visit)

    def feed_later(self, visit: Visit) -> None:
        self.hungry[visit.id] = visit

    def divert_from(self, store: Store) -> None:
        """A drive would wait at the first read for a node that is out of reach."""
        self.spare(store)
        for visit in self.open.values():
            visit.library.take_back += [c.id for c in visit.pending.values() if c.store is store]

    def divert_soon_from(self, store: Store) -> None:
        """Reads that are taken back need another mount. A silent node gets that long to wake."""
        if timing := self.timing:
            when = self._context.now + timing.mount_s + timing.unmount_s
            self._context.timers.set(when, self.divert_from, store)

    def divert_unless_back(self, store: Store) -> None:
        """A node whose link has ended may only be changing its route to the leader."""
        when = self._context.now + self._context.durations.reconnect_s
        self._context.timers.set(when, self._divert_if_away, store)

    def _divert_if_away(self, store: Store) -> None:
        if not store.node.up:
            self.divert_from(store)

    def spare(self, store: Store) -> None:
        """A silent node has woken, and keeps its reads."""
        self._context.timers.cancel(self.divert_from, store)

    def take_back(self, copy: Copy) -> None:
        visit = self.visit_of.get(copy)
        for library in [visit.library] if visit else self.libraries:
            library.take_back.append(copy.id)

    def send_take_backs(self) -> None:
        for library in self.libraries:
            if library.take_back:
                if library.peer is not None:
                    self._send(library.peer, TakeBack(library.take_back))
                library.take_back = []

    def on_order(self, library: Library) -> Iterator[Copy]:
        return chain.from_iterable(
            v.pending.values() for v in self.unsettled() if v.library is library
        )

    def awaits(self, library: Library) -> bool:
        """Whether the library has visits that are open, or reads that are not accounted for."""
        draining = (visit.library is library for visit in self._draining.values())
        return bool(self.open_in[library]) or any(draining)

    @property
    def all_known(self) -> bool:
        """Whether no read of an earlier leader can have ended unheard, on a node that is away."""
        return self.trusted and not any(node.away for it in self.libraries for node in it.unasked)

    @property
    def reading(self) -> bool:
        return bool(self.open or self._draining)

    @property
    def read_bytes(self) -> int:
        return sum([library.read_bytes for library in self.libraries])

    @property
    def read_files(self) -> int:
        return sum([library.read_files for library in self.libraries])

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
        ended = (visit for visit in self._draining.values() if not visit.library.out)
        return chain.from_iterable(visit.pending.values() for visit in ended)

    def _note_drives(self, library: Library, drives: list[Drive]) -> None:
        if drives:
            library.drives.update({drive.drive: (self._context.now, drive) for drive in drives})
            library.drives_up = sum([drive.state != "down" for _, drive in library.drives.values()])
            self.changed = True

    def _adopt(self, visit: Visit, read: Read) -> None:
        node = self._context.catalog.node_ids.get(read.node)
        void = read.copy < self._floor(visit.library)
        if void or node is None or self._context.nodes[node].facts.standing != "good":
            visit.library.take_back.append(read.copy)
            return
        store = self._buffer.store(node)
        # One that its node has just removed is still pending, and must not be counted again.
        copy = self._buffer.by_file.find(store, read.copy, read.file) or visit.pending.get(
            read.copy
        )
        # A read from before a restore may be for an entry that this catalog has never had.
        file = NO_FILE if read.copy < self._context.catalog.site.restored_floor else read.file
        copy = copy or self._buffer.adopt(store, read.copy, file, read.size)
        if not copy.in_use or not self._files.claims[copy.file]:
            visit.library.take_back.append(copy.id)
        if copy.in_use:
            visit.last_file = copy.file
        if copy.state is ORDERED and copy not in self.visit_of:
            self.expect(copy, visit)

    def _trust(self, library: Library, peer: Peer, unlisted: list[Copy]) -> None:
        if peer == library.peer:
            self._abandon([copy for copy in unlisted if copy.store.node.up])
            self._set_trusted(library, True)
            self.changed = True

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

    def _travels(self, file: int) -> None:
        """The file's drive has one read less to do, however long the file now takes to arrive."""
        copy = self._buffer.by_file.get(file)
        if copy and (visit := self.visit_of.get(copy)) and copy not in visit.travelling:
            self._buffer.note_travel()
            visit.travelling.add(copy)
            visit.travelling_bytes += copy.size
            if visit.more:
                self.hungry[visit.id] = visit

    def _failed(self, library: Library, failure: ReadFailure) -> None:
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
        if (place := self._media.failed(failure)) and library.timing:
            file, cartridge = place
            faults = self._media.faults.get(file, 0)
            library.obstacles.failed(failure, file, cartridge, mount_cost_s(library.timing), faults)
            for other in self.feeding.values() if failure.of_the_file else ():
                if other.cartridge == cartridge:
                    other.failed.add(file)

    def rested(self) -> None:
        self.changed = True

    def _stop_feeding(self, visit: Visit) -> None:
        visit.more = False
        self.feeding.pop(visit.id, None)
        self.feeding_in[visit.library].pop(visit.id, None)
        self.hungry.pop(visit.id, None)
        self.changed = True

    def _end(self, visit: Visit) -> None:
        self._stop_feeding(visit)
        del self.open[visit.id], self.open_in[visit.library][visit.id]
        visit.ended = True
        if visit.pending:
            self._draining[visit.id] = visit
            self._later(self._ask_for_strays, visit)

    def _revive(self, visit: Visit) -> None:
        self._draining.pop(visit.id, None)
        self.open[visit.id] = self.open_in[visit.library][visit.id] = visit
        visit.ended = False

    def _later(self, then: Callable[[Visit], None], visit: Visit) -> None:
        """Long enough for the visit's last reads to reach their nodes, however slow the copy."""
        context, timing = self._context, visit.library.timing
        pause_s = context.durations.stray_read_s
        if timing:
            pause_s += 2 * (timing.mount_s + visit.pending_bytes / timing.drive_bytes_per_s)
        context.timers.set(context.now + pause_s, then, visit)

    def _ask_for_strays(self, visit: Visit) -> None:
        """A node can lose a copy in a restart before it has told anyone. Nothing else finds it."""
        if not visit.ended:
            return
        if strays := self._unexplained(visit):
            visit.library.take_back += [copy.id for copy in strays]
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
        explained = visit.library.obstacles.copies
        return [copy for copy in visit.pending.values() if copy.id not in explained]
