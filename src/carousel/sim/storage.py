"""A storage node in virtual time: its share of the buffer, and the names of its outputs."""

from collections.abc import Mapping

from carousel.locality import prefetch
from carousel.protocol import listing
from carousel.protocol.base import Message
from carousel.protocol.room import CopiesSynced, Mirrors, PromoteMirror, SyncCopies, TakeCopy
from carousel.protocol.storage import (
    Barrier,
    BarrierPassed,
    CheckOutputs,
    CollectOutputs,
    Copy,
    CopyOutputs,
    Delete,
    ListOutputs,
    OutputKey,
    OutputListing,
    OutputsChecked,
    OutputsCopied,
    OutputsLost,
    OutputSpace,
    Removed,
    Restarting,
    SaveHolds,
    SetShare,
    Staged,
    StorageHello,
)
from carousel.protocol.tape import Read
from carousel.protocol.worker import Receipt
from carousel.sim.mirrors import NodeMirrors
from carousel.sim.wire import Node, Reason, Wire

OUTPUT_LIMIT_BYTES = 2**60  # scenarios say nothing of outputs, so only a fault fills the area


class StorageObserver:
    """Is told what the storage nodes really do. This one keeps nothing."""

    def admitted(self, node: "StorageNode", copy: Copy, now: float) -> None:
        """A copy counts against the cap from now on."""

    def promoted(self, node: "StorageNode", copy: Copy, now: float) -> None:
        """A mirror is an ordinary copy from now on."""
        self.admitted(node, copy, now)

    def overflowed(self, node: "StorageNode", copy: int) -> None:
        """A node has refused a copy because its share is full."""

    def deleted(self, copy: Copy, reason: Reason, whole: bool) -> None:
        """A node is about to unlink a copy on a leader's order."""

    def collected(self, node: "StorageNode", attempt: int) -> None:
        """A node is about to remove an output on a leader's order."""

    def removed(self, copy: Copy, now: float, reason: Reason) -> None:
        """A copy is gone from its disk."""


class StorageNode(Node):
    """Without `keeps_outputs` it gives receipts and remembers nothing, and leaves questions about
    outputs unanswered. Where no disk fails they would cost a fifth of the run and change nothing.
    """

    def __init__(
        self,
        wire: Wire,
        observer: StorageObserver,
        name: str,
        most_bytes: int,
        neighbours: Mapping[str, "StorageNode"],
        keeps_outputs: bool,
    ) -> None:
        super().__init__(wire)
        self._observer = observer
        self.name, self.most_bytes, self._neighbours = name, most_bytes, neighbours
        self.receipt = Receipt(name, 1)
        self.rack = ""
        self.reachable = True  # by the tape service, the workers and the other storage nodes
        self.share_bytes = self.used_bytes = self._output_bytes = self._read_floor = 0
        self._spared: set[int] = set()
        self.staged: dict[int, Copy] = {}
        self.arriving: dict[int, Copy] = {}
        self.mirrors: NodeMirrors | None = None  # a node with none is ordered none
        self.output_limit_bytes = OUTPUT_LIMIT_BYTES
        self.keeps_outputs = keeps_outputs
        self.outputs: dict[int, OutputKey] = {}  # by attempt
        self.holds: dict[int, bytes] = {}
        self.page_copies = listing.PAGE_COPIES
        self._refused: set[int] = set()
        self._untold: list[Copy] = []
        self._has_missed = False
        self._rotten: list[OutputKey] = []  # since this start, whose receipts are still valid

    @property
    def incarnation(self) -> int:
        return self.receipt.incarnation

    def greet(self, now: float) -> None:
        self._untold = []
        hello = StorageHello(
            self.name,
            f"sim://{self.name}",
            self.incarnation,
            self.most_bytes,
            self.share_bytes,
            b"",
            list(self.arriving.values()),
            self._output_bytes,
            self.output_limit_bytes,
            rack=self.rack,
            holds=self.holds,
            has_all_outputs=not (self._rotten or self._has_missed),
        )
        pages = listing.paged(hello, listing.pack_listed(self.staged.values()), self.page_copies)
        for message in (hello, *pages):
            self.send(message)
        if missing := [key for key in self._rotten if key.attempt not in self.outputs]:
            self.send(OutputsLost(missing))
        if self.mirrors:
            self.mirrors.tell()

    def hold_mirrors(self) -> None:
        self.mirrors = NodeMirrors(self, self._neighbours)
        self.mirrors.tell()

    def serves(self, copy: int) -> bool:
        is_mirror = self.mirrors is not None and copy in self.mirrors.whole
        return self.reachable and (is_mirror or copy in self.staged)

    def _is_void(self, copy: int) -> bool:
        return copy < self._read_floor and copy not in self._spared

    def admit(self, read: Read, now: float) -> bool:
        """The first byte of a read has come."""
        number, used_bytes = read.copy, self.used_bytes + read.size
        known = number in self.staged or number in self.arriving or number in self._refused
        if known or not self.reachable or self._is_void(number):
            return False
        if used_bytes + (self.mirrors.kept_bytes if self.mirrors else 0) > self.share_bytes:
            self._observer.overflowed(self, number)
            return False
        self.used_bytes = used_bytes
        if self.mirrors and self.mirrors.whole:
            self.mirrors.yield_room()
        copy = self.arriving[number] = Copy(number, read.file, read.size, read.floor)
        self._observer.admitted(self, copy, now)
        return True

    def complete(self, copy: int) -> bool:
        """The last byte has come. False if the copy was dropped on the way."""
        arrived = self.arriving.pop(copy, None)
        if arrived is not None:
            self.staged[copy] = arrived
            self._untold.append(arrived)
        return arrived is not None

    def flush(self) -> None:
        if self._untold:
            self.send(Staged(self._untold))
            self._untold = []

    def lose(self, copies: list[int], now: float) -> None:
        """Transfers broke, or copies proved corrupt."""
        present = [copy for copy in copies if copy in self.staged or copy in self.arriving]
        if present:
            self._delete(present, "lost", now, ordered=False)

    def wipe(self, now: float) -> None:
        """The disk has lost every copy."""
        self.lose([*self.staged, *self.arriving], now)
        if self.mirrors:
            self.mirrors.wipe()

    def receive(self, message: Message, now: float) -> None:
        if isinstance(message, Delete):
            copies = message.copies
            if message.unless_whole:
                copies = [copy for copy in copies if copy not in self.staged]
            self._delete(copies, message.reason, now, ordered=True)
        elif isinstance(message, SetShare):
            self.share_bytes = min(message.share_bytes, self.most_bytes)
            if message.read_floor != self._read_floor:
                self._read_floor, self._spared = message.read_floor, set(message.spared)
            self.lose([*filter(self._is_void, self.arriving)], now)
            if self.mirrors:
                self.mirrors.yield_room()
        elif isinstance(message, Barrier):
            self.flush()
            self.send(BarrierPassed(message.token, self.used_bytes))
        elif isinstance(message, TakeCopy):
            self._take(message, now)
        elif isinstance(message, Mirrors) and self.mirrors:
            self.mirrors.follow(message)
        elif isinstance(message, PromoteMirror) and self.mirrors:
            if message.copy in self.mirrors.whole:
                self._observer.promoted(self, copy := self.mirrors.promote(message.copy), now)
                self.send(Staged([copy]))
                self.mirrors.tell()
        elif isinstance(message, SyncCopies):
            self.send(CopiesSynced([copy for copy in message.copies if copy in self.staged]))
        elif self.keeps_outputs:
            self._serve_outputs(message)

    def _take(self, order: TakeCopy, now: float) -> None:
        source = self._neighbours[order.source]
        read = Read(order.copy, order.file, order.size, order.adler32, self.name, "", order.edition)
        if source.reachable and order.source_copy in source.staged and self.admit(read, now):
            self.complete(order.copy)
            self.flush()
        else:
            self._delete([order.copy], "lost", now, ordered=False)

    def _serve_outputs(self, message: Message) -> None:
        if isinstance(message, ListOutputs):
            only = message.campaigns
            held = (a for a, key in self.outputs.items() if not only or key.campaign in only)
            attempts = sorted(a for a in held if a > message.after_attempt)[: message.limit]
            keys = [self.outputs[attempt] for attempt in attempts]
            campaigns, tasks = [key.campaign for key in keys], [key.task for key in keys]
            self.send(OutputListing(message.token, campaigns, tasks, attempts))
        elif isinstance(message, CheckOutputs):
            missing = [key.attempt for key in message.keys if key.attempt not in self.outputs]
            self._has_missed |= bool(missing)
            self.send(OutputsChecked(message.token, missing))
        elif isinstance(message, CollectOutputs):
            for key in message.keys:
                if key.attempt in self.outputs:
                    self._observer.collected(self, key.attempt)
                    del self.outputs[key.attempt]
        elif isinstance(message, SaveHolds):
            holds = (self.holds | message.holds).items()
            self.holds = {number: it for number, it in holds if number not in message.ended}
            self.send(OutputsChecked(message.token, []))
        elif isinstance(message, CopyOutputs):
            self._copy_outputs(message)

    def _delete(self, copies: list[int], reason: Reason, now: float, ordered: bool) -> None:
        self.flush()
        prefetch.entries(self.staged, copies)
        for number in copies:
            whole = self.staged.pop(number, None)
            copy = whole or self.arriving.pop(number, None)
            if whole is None:
                self._refused.add(number)
            if copy is not None:
                if ordered:
                    self._observer.deleted(copy, reason, whole is not None)
                self.used_bytes -= copy.size
                self._observer.removed(copy, now, reason)
        self.send(Removed(copies))

    def _copy_outputs(self, order: CopyOutputs) -> None:
        source = self._neighbours[order.source]
        answer = OutputsCopied(source.name, [], [], [], order.token)
        for key in order.keys:
            if key.attempt in self.outputs:
                answer.stored.append(key)
            elif not (source.reachable and self.reachable):
                answer.failed.append(key)
            elif key.attempt in source.outputs:
                self.outputs[key.attempt] = key
                answer.stored.append(key)
            else:
                answer.absent.append(key)
        self.send(answer)

    def report_rotten(self, key: OutputKey) -> None:
        self._rotten.append(key)
        self.send(OutputsLost([key]))

    def set_full(self, full: bool) -> None:
        self._output_bytes = self.output_limit_bytes * full
        self.send(OutputSpace(self._output_bytes, self.output_limit_bytes, full))

    def stop(self, now: float) -> None:
        """In good order."""
        self.send(Restarting())
        self.kill(now)

    def kill(self, now: float) -> None:
        """The process dies. Its partial files stay on disk until it starts again."""
        self.disconnect()
        self.alive = self.reachable = False

    def restart(self, now: float) -> None:
        self.lose(list(self.arriving), now)
        if mirrors := self.mirrors:  # it lists them as ordinary copies
            for number in list(mirrors.whole):
                self._observer.promoted(self, mirrors.promote(number), now)
            mirrors.wipe()
        self.alive = self.reachable = True
        self.receipt = Receipt(self.name, self.incarnation + 1)
        self.share_bytes = 0
        self._refused.clear()
        self._rotten.clear()
        self._has_missed = False
