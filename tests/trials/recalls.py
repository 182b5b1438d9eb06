"""Whether each read was needed, and had room.

An order is judged as it is given, by what its leader had been told and how long it had waited. The
verdict falls when the disks show the harm: two copies of one file, or a node that refuses a read.
"""

from collections import Counter, defaultdict
from dataclasses import dataclass, field

from carousel.core.catalog import records as r
from carousel.core.interface import Ready
from carousel.protocol.base import Message
from carousel.protocol.listing import staged_in
from carousel.protocol.room import Mirrors, MirrorsHeld, TakeCopy
from carousel.protocol.storage import Copy, Delete, Directory, SetShare, Staged, StorageHello
from carousel.protocol.tape import Read, Recall, TapeReport
from carousel.sim.storage import StorageNode
from tests.trials.books import Books

BRIEF_FAULT_S = 10  # a node that is out of use for less has no file read again
FIRST_HELLO_S = 1.5  # likewise, for one that a new leader has yet to hear
RELAPSE_S = 3  # one that fails again so soon has not been back
FLAP_S = 8  # likewise, if it is for complaints


@dataclass(slots=True)
class _Order:
    read: Read
    share_bytes: int  # that its leader had given the node
    rivals: set[int]  # the earlier copies of its file, on which its leader should have counted
    unseen: set[int]  # copies that an old disk had brought back, unknown to its leader


@dataclass(slots=True)
class _Absence:
    seconds: float = 0  # before `since`
    since: float = 0
    lasts: bool = False
    in_use: bool = False


@dataclass(slots=True)
class _View:
    """What one leader knows."""

    absences: defaultdict[str, _Absence]
    silent: dict[str, bool] = field(default_factory=dict)  # as in its latest directory
    greeted: dict[int, str] = field(default_factory=dict)  # by connection
    shares: Counter[str] = field(default_factory=Counter)
    seen: set[int] = field(default_factory=set)  # copies, since an old disk last brought them back
    deleted: set[int] = field(default_factory=set)  # by it, with no listing since
    failed: set[int] = field(default_factory=set)  # reads, with no word since that they came whole
    file_floors: dict[int, int] = field(default_factory=dict)  # its own, durable or not
    mirrors: dict[str, list[TakeCopy]] = field(default_factory=dict)  # by node: whole, and wanted


class Recalls:
    def __init__(self, books: Books, storage: dict[str, StorageNode]) -> None:
        self._books, self._storage = books, storage
        self.batch_s = 0.0  # a directory tells of a change up to this long after it
        self._views: dict[int, _View] = {}
        self._orders: dict[int, _Order] = {}
        self._copies: defaultdict[int, set[int]] = defaultdict(set)  # by file: on order or on disk
        self._returned: set[int] = set()  # by an old disk

    def heard(self, epoch: int, peer: int, message: Message) -> None:
        view = self._view(epoch)
        if isinstance(message, StorageHello):
            overtaken = any(n == message.name and p > peer for p, n in view.greeted.items())
            view.greeted[peer] = message.name
            view.mirrors.pop(message.name, None)
            whole = set() if overtaken else set(staged_in(message)["copy"].tolist())
            view.seen |= whole
            view.deleted -= whole
            view.failed -= whole
        elif isinstance(message, Staged):
            view.failed -= {copy.copy for copy in message.copies}
            view.seen |= {copy.copy for copy in message.copies}
        elif isinstance(message, MirrorsHeld) and peer in view.greeted:
            view.mirrors[view.greeted[peer]] = message.held
        elif isinstance(message, TapeReport):
            view.failed |= {failure.copy for failure in message.failed} - view.seen

    def decided(self, epoch: int, ready: Ready, now: float) -> None:
        view, messages = self._view(epoch), ready.eager + ready.sends
        for record in ready.records:
            if isinstance(record, r.FilesCorrected):
                view.file_floors |= dict.fromkeys(self._books.corrected[record.blob], record.floor)
        for peer, message in messages:
            if isinstance(message, Directory):
                self._note_absences(view, message, now)
            elif isinstance(message, SetShare):
                view.shares[view.greeted[peer]] = message.share_bytes
            elif isinstance(message, Delete):
                (view.failed if message.unless_whole else view.deleted).update(message.copies)
            elif isinstance(message, TakeCopy):
                self._note_move(view, view.greeted[peer], message)
            elif isinstance(message, Mirrors):
                self._note_mirrors(view, view.greeted[peer], message.wanted)
        for _, message in messages:
            for read in message.reads if isinstance(message, Recall) else ():
                earlier = self._copies[read.file]
                rivals = {copy for copy in earlier if not self._given_up(view, copy, now)}
                rivals |= self._mirrors_in_reach(view, read)
                share_bytes = view.shares[read.node]
                self._orders[read.copy] = _Order(
                    read, share_bytes, rivals, self._returned - view.seen
                )
                earlier.add(read.copy)

    def _note_move(self, view: _View, node: str, move: TakeCopy) -> None:
        """It is no read from tape, and nothing counts on it until it is whole."""
        read = Read(move.copy, move.file, move.size, move.adler32, node, "", move.edition)
        self._orders[move.copy] = _Order(read, view.shares[node], set(), self._returned - view.seen)
        view.failed.add(move.copy)

    def _note_mirrors(self, view: _View, node: str, wanted: list[TakeCopy]) -> None:
        view.mirrors[node] = [it for it in view.mirrors.get(node, ()) if it in wanted]
        for mirror in wanted:
            if mirror.copy not in self._orders:
                self._note_move(view, node, mirror)

    def _mirrors_in_reach(self, view: _View, read: Read) -> set[int]:
        """Return the whole mirrors that this leader could have promoted in place of the read."""
        held = (its for node, its in view.mirrors.items() if not view.silent.get(node, True))
        return {
            it.copy
            for its in held
            for it in its
            if (it.file, it.edition) == (read.file, read.floor)
        }

    def admitted(self, copy: Copy) -> list[int]:
        """Return the other copies on disk, of which this one or that one was needless."""
        self._copies[copy.file].add(copy.copy)
        orders = self._orders
        return [
            other
            for other in filter(self._on_disk, self._copies[copy.file])
            if other in orders[copy.copy].rivals or copy.copy in orders[other].rivals
        ]

    def resurrected(self, copy: Copy, was_gone: bool) -> None:
        self._copies[copy.file].add(copy.copy)
        if was_gone:
            self._returned.add(copy.copy)
            for view in self._views.values():
                view.seen.discard(copy.copy)
            for order in self._orders.values():
                order.rivals.discard(copy.copy)
                order.unseen.add(copy.copy)

    def had_room(self, node: StorageNode, copy: int) -> bool:
        """Of a read that was refused: but for a share that has shrunk since, or an old disk."""
        order = self._orders[copy]
        unseen_bytes = sum(c.size for c in node.staged.values() if c.copy in order.unseen)
        return node.used_bytes - unseen_bytes + order.read.size <= order.share_bytes

    def _view(self, epoch: int) -> _View:
        if epoch not in self._views:
            absences = {name: _Absence(s) for name, s in self._books.absent_s.items()}
            self._views[epoch] = _View(defaultdict(_Absence, absences))
        return self._views[epoch]

    def _on_disk(self, copy: int) -> bool:
        node = self._storage[self._orders[copy].read.node]
        return copy in node.staged or (copy in node.arriving and node.alive)

    def _note_absences(self, view: _View, directory: Directory, now: float) -> None:
        view.silent = {node.name: node.silent for node in directory.nodes}
        for node in directory.nodes:
            absence = view.absences[node.name]
            lasts = node.silent or node.name not in view.greeted.values()
            if (lasts, node.accepting) == (absence.lasts, absence.in_use):
                continue
            if absence.lasts:
                absence.seconds += now - absence.since + self.batch_s
            elif absence.in_use:
                back_s = now - absence.since - self.batch_s
                absence.seconds *= back_s <= (FLAP_S if node.doubted else RELAPSE_S)
            absence.since, absence.lasts, absence.in_use = now, lasts, node.accepting

    def _given_up(self, view: _View, copy: int, now: float) -> bool:
        """Whether this leader may do without the copy."""
        read, books = self._orders[copy].read, self._books
        floor = max(books.file_floors.get(read.file, 0), view.file_floors.get(read.file, 0))
        if copy < max(floor, books.destroyed_floors[read.node]):
            return True
        if copy in view.deleted or copy in view.failed:
            return True
        if copy in self._returned and copy not in view.seen:
            return True
        if read.node not in view.silent:  # it is written off
            return True
        absence = view.absences[read.node]
        absent_s = absence.seconds + now - absence.since + self.batch_s
        patience_s = BRIEF_FAULT_S if read.node in view.greeted.values() else FIRST_HELLO_S
        return view.silent[read.node] and absent_s >= patience_s
