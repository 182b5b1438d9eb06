"""The copies on the storage nodes. A copy's room is set aside when its read is ordered, and is
given back only when its node says that the bytes are gone.
"""

import math
from collections.abc import Iterable
from enum import Enum, auto
from typing import TYPE_CHECKING, Literal

import numpy as np

from carousel.core.context import Context, LiveNode
from carousel.core.scheduler.demand import Ints
from carousel.protocol import storage

if TYPE_CHECKING:
    from carousel.core.scheduler.visits import Visit

Reason = Literal["released", "lost"]
MAX_DELETES_PER_MESSAGE = 20_000
NEVER = math.inf  # when a copy was staged, if it was given up while not known to be whole


class State(Enum):
    ORDERED = auto()
    STAGED = auto()
    DELETING = auto()


ORDERED, STAGED, DELETING = State.ORDERED, State.STAGED, State.DELETING


class Copy:
    __slots__ = ("file", "id", "since", "size", "staged_at", "state", "store", "visit")

    def __init__(self, number: int, file: int, size: int, store: "Store", now: float) -> None:
        self.id, self.file, self.size, self.store = number, file, size, store
        self.state = ORDERED
        self.since = now  # when it was ordered or found, or its delete was sent
        self.staged_at: float | None = None  # unknown for a copy that was found whole
        self.visit: Visit | None = None  # until its read is accounted for


class Store:
    """One node's part of the buffer."""

    __slots__ = (
        "abandoned",
        "copies",
        "name",
        "node",
        "released",
        "room_bytes",
        "spare",
        "unbooked",
        "used_bytes",
    )

    def __init__(self, node: LiveNode) -> None:
        self.node, self.name = node, node.facts.name
        self.copies: dict[int, Copy] = {}
        self.used_bytes = 0
        self.room_bytes = 0
        self.released: list[int] = []  # this and the next two are deletes yet to be sent
        self.spare: list[int] = []
        self.abandoned: list[int] = []  # on their way, so the node keeps any that is whole
        self.unbooked: list[int] = []  # copies that it may have, until its next hello


class Buffer:
    def __init__(self, context: Context) -> None:
        self._context, self._files = context, context.catalog.files
        self.stores: list[Store] = []
        self.by_file: dict[int, Copy] = {}  # the one copy of each file that counts, oldest first
        self.servable = np.zeros(0, np.bool_)  # by file: staged, on a node within reach
        self.servable_at = self.servable.data
        self.used_bytes = 0
        self.room_bytes = 0  # on the nodes that can take copies now
        self.shares: tuple[int, ...] = ()  # what plans may count on
        self.deleting: dict[int, Copy] = {}
        self.lost: list[Copy] = []  # this and the next wait for the visits to take them
        self.unwanted: list[Copy] = []  # ordered, and no longer claimed
        # Put each copy on the fullest node that has room, which keeps the largest gaps whole.
        self.packing = False
        self._open: list[Store] = []
        self._turn = 0
        self._seen: object = None
        self._deletes_due = False
        self.fit_inventory()

    @property
    def free_bytes(self) -> int:
        return sum([max(store.room_bytes - store.used_bytes, 0) for store in self._open])

    def files(self) -> Ints:
        return np.fromiter(self.by_file, np.int32, len(self.by_file))

    def leaving(self) -> Ints:
        """The files of copies that are being deleted, and that a new leader could yet keep."""
        files = [
            copy.file
            for copy in self.deleting.values()
            if copy.id >= copy.store.node.facts.copy_floor and 0 <= copy.file < len(self.servable)
        ]
        return np.array(files, np.int32)

    def fit_inventory(self) -> None:
        servable = np.zeros(len(self._files), np.bool_)
        servable[np.flatnonzero(self.servable)] = True
        self.servable, self.servable_at = servable, servable.data

    def store(self, node: int) -> Store:
        self.stores += map(Store, self._context.nodes[len(self.stores) :])
        return self.stores[node]

    def measure(self) -> bool:
        """Follow the nodes' shares and the operator's limit. Say whether anything has changed."""
        nodes, limit = self._context.nodes, self._context.catalog.site.buffer_limit_bytes
        seen = (limit, [(n.usable_bytes, n.target_bytes, n.facts.standing) for n in nodes])
        if seen == self._seen:
            return False
        self._seen = seen
        good = [node for node in nodes if node.facts.standing == "good" and node.target_bytes]
        self.shares = under_limit([node.target_bytes for node in good], limit)
        self._open = []
        for node, share_bytes in zip(good, self.shares, strict=True):
            store = self.store(node.facts.id)
            store.room_bytes = min(share_bytes, node.usable_bytes)
            if store.room_bytes:
                self._open.append(store)
        self.room_bytes = sum(store.room_bytes for store in self._open)
        return True

    def shun(self, store: Store) -> None:
        """Place nothing on a node that refuses copies, until `forgive`."""
        if store in self._open:
            self._open.remove(store)

    def forgive(self) -> None:
        self._seen = None

    def reserve(self, file: int, size: int) -> Copy | None:
        """On the emptier of the next two nodes, which spreads both the bytes and the traffic."""
        stores = self._open
        if not stores:
            return None
        self._turn = turn = (self._turn + 1) % len(stores)
        store, other = stores[turn], stores[turn - 1]
        if self.packing:
            store = min(
                stores, key=lambda s: ((left := s.room_bytes - s.used_bytes - size) < 0, left)
            )
        elif other.used_bytes * store.room_bytes < store.used_bytes * other.room_bytes:
            store = other
        if store.used_bytes + size > store.room_bytes:
            store = max(stores, key=lambda store: store.room_bytes - store.used_bytes)
            if store.used_bytes + size > store.room_bytes:
                return None
        context = self._context
        number = context.next_id
        context.next_id += 1
        self.by_file[file] = store.copies[number] = copy = Copy(
            number, file, size, store, context.now
        )
        store.used_bytes += size
        self.used_bytes += size
        return copy

    def adopt(
        self, store: Store, number: int, file: int, size: int, *, whole: bool = False
    ) -> Copy:
        """Count a copy that another leader ordered, and delete it unless it is of use."""
        store.copies[number] = copy = Copy(number, file, size, store, self._context.now)
        store.used_bytes += size
        self.used_bytes += size
        known = 0 <= file < len(self.servable_at) and self._files.size.item(file) == size
        valid = known and number >= max(store.node.facts.copy_floor, self._files.floor.item(file))
        if valid and whole and file in self.by_file and not self.servable_at[file]:
            self.give_up(self.by_file[file])  # it is only ordered, or its node is away
        if valid and file not in self.by_file:
            self.by_file[file] = copy
        else:
            copy.staged_at = None if whole else NEVER
            self._delete(copy, "lost")
        return copy

    def staged(self, store: Store, rows: list[storage.Copy]) -> list[Copy]:
        """Return the copies that have arrived. Those that nobody claims are on their way out."""
        arrived, copies, claims = [], store.copies, self._files.claims.data
        for row in rows:
            copy = copies.get(row.copy)
            if copy is not None and copy.staged_at == NEVER:  # it came whole after all
                self.removed(store, [copy.id])
                copy = None
            if copy is None:
                copy = self.adopt(store, row.copy, row.file, row.size, whole=True)
            elif copy.state is ORDERED:
                copy.staged_at = self._context.now
            if copy.state is not DELETING:
                copy.state = STAGED
                arrived.append(copy)
                if claims[copy.file]:
                    self.servable_at[copy.file] = True
                else:
                    self._delete(copy, "released")
        return arrived

    def removed(self, store: Store, numbers: Iterable[int]) -> None:
        freed_bytes, copies, deleting = 0, store.copies, self.deleting
        for number in numbers:
            copy = copies.pop(number, None)
            if copy:
                freed_bytes += copy.size
                if copy.state is DELETING:
                    del deleting[number]
                else:
                    self._disown(copy)
                    self.lost.append(copy)
        store.used_bytes -= freed_bytes
        self.used_bytes -= freed_bytes

    def unbook(self, copy: Copy) -> None:
        """Stop counting on a copy whose node is away, without deleting it."""
        copy.store.unbooked.append(copy.id)
        self.removed(copy.store, [copy.id])

    def release(self, files: Iterable[int]) -> None:
        """The last claim on these files has ended. A read that has begun is left to finish. A copy
        on a node out of reach is left until it is back: a new claim would wait for the delete.
        """
        by_file, servable = self.by_file, self.servable_at
        for file in files:
            copy = by_file.get(file)
            if copy is not None:
                if servable[file]:
                    self._delete(copy, "released")
                elif copy.state is ORDERED:
                    self.unwanted.append(copy)

    def give_up(self, copy: Copy) -> None:
        """Stop counting on a copy. Its room comes back when its node has answered."""
        if copy.state is ORDERED:
            copy.staged_at = NEVER
        if copy.state is not DELETING:
            self._delete(copy, "lost")
            self.lost.append(copy)

    def give_up_outdated(self) -> None:
        """Copies from before their file was corrected, wherever they are, must never be served."""
        floor = self._files.floor.data
        for copy in [copy for copy in self.by_file.values() if copy.id < floor[copy.file]]:
            self.give_up(copy)

    def doomed(self) -> list[Copy]:
        """The copies of claimed files that may be whole, and whose deletes have no answer yet."""
        known, claims = len(self._files), self._files.claims.data
        return [
            copy
            for copy in self.deleting.values()
            if 0 <= copy.file < known and claims[copy.file] and copy.staged_at != NEVER
        ]

    def hello(self, store: Store, hello: storage.StorageHello) -> list[Copy]:
        """Square the books with a node's listing, and return the copies that it has staged."""
        whole = {row.copy for row in hello.staged}
        listed = whole | {row.copy for row in hello.arriving}
        store.released.clear()
        store.spare.clear()
        store.abandoned.clear()
        store.unbooked.clear()
        for copy in list(store.copies.values()):
            if copy.staged_at == NEVER:  # a delete was valid only on the old connection
                if copy.id not in whole:
                    store.abandoned.append(copy.id)
            elif copy.state is DELETING:
                spare = copy.file in self.by_file or not self._unclaimed(copy.file)
                (store.spare if spare else store.released).append(copy.id)
            elif copy.id not in listed and (copy.state is STAGED or copy.visit is None):
                copy.staged_at = NEVER  # so that it is kept if an old disk brings it back
                self.give_up(copy)
        self._deletes_due = True
        for row in hello.arriving:
            if row.copy not in store.copies:
                self.adopt(store, row.copy, row.file, row.size)
        return self.staged(store, hello.staged)

    def away(self, store: Store) -> None:
        for copy in store.copies.values():
            if copy.state is STAGED:
                self.servable_at[copy.file] = False

    def back(self, store: Store) -> list[Copy]:
        """Undo `away` for a node that has kept its connection, and return its staged copies."""
        whole = [copy for copy in store.copies.values() if copy.state is STAGED]
        return self.staged(store, [storage.Copy(copy.id, copy.file, copy.size) for copy in whole])

    def write_off(self, store: Store) -> None:
        self.removed(store, list(store.copies))

    def send_deletes(self) -> None:
        if not self._deletes_due:
            return
        self._deletes_due = False
        for store in self.stores:
            if store.released:
                self._send(store, store.released, "released")
            if store.spare:
                self._send(store, store.spare, "lost")
            if store.abandoned:
                self._send(store, store.abandoned, "lost", unless_whole=True)

    def _send(
        self, store: Store, numbers: list[int], reason: Reason, unless_whole: bool = False
    ) -> None:
        if store.node.peer is not None:
            for first in range(0, len(numbers), MAX_DELETES_PER_MESSAGE):
                batch = numbers[first : first + MAX_DELETES_PER_MESSAGE]
                order = storage.Delete(batch, reason, unless_whole=unless_whole)
                self._context.send(store.node.peer, order)
        numbers.clear()

    def _unclaimed(self, file: int) -> bool:
        return 0 <= file < len(self._files) and not self._files.claims[file]

    def _delete(self, copy: Copy, reason: Reason) -> None:
        self._disown(copy)
        copy.since = self._context.now
        self.deleting[copy.id] = copy
        if reason == "released":
            copy.store.released.append(copy.id)
        else:
            (copy.store.abandoned if copy.staged_at == NEVER else copy.store.spare).append(copy.id)
        self._deletes_due = True

    def _disown(self, copy: Copy) -> None:
        copy.state = DELETING
        if self.by_file.get(copy.file) is copy:
            del self.by_file[copy.file]
            self.servable_at[copy.file] = False


def under_limit(shares: list[int], limit_bytes: int | None) -> tuple[int, ...]:
    """An operator's limit shrinks every node's share alike."""
    total_bytes = sum(shares)
    if limit_bytes is None or limit_bytes >= total_bytes:
        return tuple(shares)
    return tuple(share * limit_bytes // total_bytes for share in shares)
