"""The copies on the storage nodes. A copy's room is set aside when its read is ordered, and is
given back only when its node says that the bytes are gone.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Container
from enum import IntEnum, auto

import msgspec
import numpy as np

from carousel.core.context import Context
from carousel.core.interface import Peer
from carousel.core.peers.node import LiveNode
from carousel.core.plan.demand import Ints
from carousel.locality import prefetch
from carousel.protocol import storage
from carousel.protocol.room import CopiesSynced, SyncCopies

SHARED_CLAIMS = 8  # a file with so many tasks still to read it is worth a worker's cache
MAX_DELETES_PER_MESSAGE = 20_000


class State(IntEnum):
    ORDERED = auto()
    STAGED = auto()
    DELETING = auto()  # marked for deletion, whether or not the delete has been sent
    GONE = auto()
    MOVING = auto()  # from another node, whose copy counts until this one is whole


ORDERED, STAGED, DELETING, GONE, MOVING = State
_UNAWAITED = DELETING, MOVING  # no task waits for such a copy to come
MOVES = {
    ORDERED: (STAGED, DELETING, GONE),
    STAGED: (DELETING, GONE),
    DELETING: (ORDERED, STAGED, GONE),  # it may be kept, or waited for, after all
    GONE: (),
    MOVING: (DELETING, GONE),  # once whole, it is booked anew like any copy that turns up
}


class Verdict(IntEnum):
    """On a copy that was marked for deletion."""

    KEEP = auto()
    RELEASED = auto()  # no task claims its file
    LOST = auto()  # it is a spare, is out of date, or leaves the buffer no way to finish
    ABANDONED = auto()  # its read was given up, so the node keeps it if it has come whole after all


class Copy:
    __slots__ = (
        "file", "gave_way", "id", "since", "size", "staged_at", "state", "store", "synced", "whole",
    )  # fmt: skip

    def __init__(self, number: int, file: int, size: int, store: "Store", now: float) -> None:
        self.id, self.file, self.size, self.store = number, file, size, store
        self.state = ORDERED
        self.whole = False  # as its node last told
        self.synced: bool | None = None  # None until its node is asked to fsync it
        self.gave_way = False  # to another copy while it was ordered, so it may have come unheard
        self.since = now  # when it was ordered, found or marked for deletion
        self.staged_at: float | None = None  # unknown for a copy that was found whole

    @property
    def in_use(self) -> bool:
        return self.state is ORDERED or self.state is STAGED


class Store:
    """One node's part of the buffer."""

    __slots__ = ("aside", "copies", "marked", "name", "node", "room_bytes", "used_bytes")

    def __init__(self, node: LiveNode) -> None:
        self.node, self.name = node, node.facts.name
        self.copies: dict[int, Copy] = {}
        self.used_bytes = 0
        self.room_bytes = 0
        self.marked: dict[int, Copy] = {}  # for deletion, with no delete on this connection yet
        self.aside: dict[int, storage.Copy] = {}  # its whole copies while it is down, off the books


class Buffer:
    def __init__(self, context: Context) -> None:
        self._context, self._files = context, context.catalog.files
        self.stores: list[Store] = []
        self.by_file: dict[int, Copy] = {}  # the one copy of each file that counts, oldest first
        self.servable = np.zeros(0, np.bool_)  # by file: workers can get at it
        self.servable_at = self.servable.data
        self.counted = np.zeros(0, np.bool_)  # by file: it is in `by_file`
        self._counted_at = self.counted.data
        self.used_bytes = 0
        self.room_bytes = 0  # on the nodes that can take copies now
        self.shares: tuple[int, ...] = ()  # what plans may count on
        self.deleting: dict[int, Copy] = {}
        self.lost: list[Copy] = []  # this and the next wait for the visits to take them
        self.unwanted: list[Copy] = []  # ordered, and no longer claimed
        self.packing = False
        self._most_bytes = math.inf  # under the operator's limit, on the books of all nodes
        self._open: list[Store] = []
        self._turn = 0
        self._seen: object = None
        self._deletes_due = False
        self._evicted: set[int] = set()  # in this step
        self._spares: dict[int, Copy] = {}  # their deletes have been sent, and have no answer
        self._node_went = False  # since those were last looked at
        self.fit_inventory()

    @property
    def free_bytes(self) -> int:
        free_bytes = sum([max(store.room_bytes - store.used_bytes, 0) for store in self._open])
        return int(max(min(free_bytes, self._most_bytes - self.used_bytes), 0))

    def files(self) -> Ints:
        """In rising order, in which a large buffer is many times quicker to list and to look up."""
        return np.flatnonzero(self.counted).astype(np.int32)

    def files_oldest_first(self) -> Ints:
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
        self.counted = np.zeros(len(self._files), np.bool_)
        self.counted[self.files_oldest_first()] = True
        self._counted_at = self.counted.data

    def store(self, node: int) -> Store:
        self.stores += map(Store, self._context.nodes[len(self.stores) :])
        return self.stores[node]

    def measure(self) -> bool:
        """Follow the nodes' shares and the operator's limit. Say whether anything has changed."""
        nodes, limit = self._context.nodes, self._context.catalog.site.buffer_limit_bytes
        aside = [store.aside for store in self.stores] if limit is not None else []
        rooms = [(n.usable_bytes, n.target_bytes, n.given_up) for n in nodes]
        seen = (limit, rooms, list(map(len, aside)))
        if seen == self._seen:
            return False
        self._seen = seen
        aside_bytes = sum([row.size for rows in aside for row in rows.values()])
        self._most_bytes = math.inf if limit is None else limit - aside_bytes
        good = [node for node in nodes if not node.given_up and node.target_bytes]
        self.shares = under_limit([node.target_bytes for node in good], limit)
        self._open = []
        for node, share_bytes in zip(good, self.shares, strict=True):
            store = self.store(node.facts.id)
            store.room_bytes = min(share_bytes, node.usable_bytes)
            if store.room_bytes:
                self._open.append(store)
        self.room_bytes = sum(store.room_bytes for store in self._open)
        return True

    def pack(self, packing: bool) -> None:
        """Put each copy on the fullest node that has room, which keeps the largest gaps whole."""
        self.packing = packing

    def forget_losses(self) -> None:
        """`lost` and `unwanted` have been accounted for."""
        self.lost, self.unwanted = [], []

    def shun(self, store: Store) -> None:
        """Place nothing on a node that refuses copies, until `forgive`."""
        if store in self._open:
            self._open.remove(store)

    def forgive(self, store: Store) -> None:
        self._seen = None

    def reserve(self, file: int, size: int) -> Copy | None:
        """On the emptier of the next two nodes, which spreads both the bytes and the traffic."""
        stores = self._open
        if not stores or self.used_bytes + size > self._most_bytes:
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
        self._counted_at[file] = True
        store.used_bytes += size
        self.used_bytes += size
        return copy

    def reserve_second(self, old: Copy, failures: Counter[Store]) -> Copy | None:
        """Room for another copy: of the nodes that stay, on the emptiest that has failed least."""
        stores = [store for store in self._open if store.node.up and not store.node.departing]
        stores = [store for store in stores if store.used_bytes + old.size <= store.room_bytes]
        if not stores or self.used_bytes + old.size > self._most_bytes:
            return None
        store = min(
            stores, key=lambda store: (failures[store], store.used_bytes - store.room_bytes)
        )
        copy = Copy(self._context.new_id(), old.file, old.size, store, self._context.now)
        copy.state, store.copies[copy.id] = MOVING, copy
        store.used_bytes += old.size
        self.used_bytes += old.size
        return copy

    def give_up_second(self, copy: Copy) -> None:
        if copy.state is MOVING:
            self._move(copy, DELETING)

    def adopt(
        self, store: Store, number: int, file: int, size: int, *, whole: bool = False
    ) -> Copy:
        """Count a copy that another leader ordered, and delete it unless it is of use."""
        store.copies[number] = copy = Copy(number, file, size, store, self._context.now)
        store.used_bytes += size
        self.used_bytes += size
        copy.whole, valid = whole, self._is_valid(copy)
        valid &= not store.node.given_up
        if valid and whole and store.node.up and (rival := self.by_file.get(file)):
            moves = rival.store.node.departing and not store.node.departing
            if moves or not self._serves(file):
                self._displace(rival)
        if valid and file not in self.by_file:
            self.by_file[file], self._counted_at[file] = copy, True
        else:
            self._move(copy, DELETING)
        return copy

    def staged(self, store: Store, rows: list[storage.Copy]) -> list[Copy]:
        """Return the copies that have arrived. Those that nobody claims are on their way out."""
        if store.node.given_up:
            self._put_aside(store, rows)
            return []
        arrived, copies, claims = [], store.copies, self._files.claims.data
        up = store.node.up
        if len(rows) >= prefetch.LEAST_BATCH:
            prefetch.rows([row.file for row in rows], claims, self.servable_at)
            prefetch.entries(copies, [row.copy for row in rows])
        for row in rows:
            copy = copies.get(row.copy)
            if copy is not None and copy.state in _UNAWAITED and not copy.whole:  # it is now
                self.removed(store, [copy.id])
                copy = None
            if copy is None:
                copy = self.adopt(store, row.copy, row.file, row.size, whole=True)
            elif copy.state is ORDERED:
                copy.whole, copy.staged_at = True, self._context.now
            if copy.state is ORDERED:
                self._move(copy, STAGED)
            if copy.state is STAGED:
                arrived.append(copy)
                if claims[copy.file]:
                    self.servable_at[copy.file] |= up
                else:
                    self._move(copy, DELETING)
        return arrived

    def synced(self, store: Store, answer: CopiesSynced) -> None:
        for number in answer.copies:
            if copy := store.copies.get(number):
                copy.synced = self._deletes_due = True
        for number in answer.refused:
            if not (copy := store.copies.get(number)):
                continue
            copy.synced = None  # to be asked again, if a spare comes later
            spares = (spare for s in self.stores if s.node.up for spare in s.marked.values())
            if any(
                spare.file == copy.file and spare.whole and self._is_valid(spare)
                for spare in spares
                if spare is not copy
            ):
                self.evict(copy)

    def removed(self, store: Store, numbers: list[int]) -> None:
        freed_bytes, copies = 0, store.copies
        prefetch.entries(copies, numbers)
        for number in numbers:
            if store.aside:
                store.aside.pop(number, None)
            copy = copies.pop(number, None)
            if copy:
                freed_bytes += copy.size
                if copy.in_use:
                    self.lost.append(copy)
                self._move(copy, GONE)
        store.used_bytes -= freed_bytes
        self.used_bytes -= freed_bytes

    def set_aside(self, store: Store) -> None:
        """Carry on without the copies of a node that is down. None is deleted for that."""
        copies = list(store.copies.values())
        for copy in copies:
            if copy.state is ORDERED:
                self.give_up(copy)
        whole = [storage.Copy(copy.id, copy.file, copy.size) for copy in copies if copy.whole]
        self._put_aside(store, whole)
        self._tidy_later(store)

    def _put_aside(self, store: Store, whole: list[storage.Copy]) -> None:
        """Those whose deletes have been sent stay on the books, until they are answered."""
        for row in whole:
            copy = store.copies.get(row.copy)
            if not (copy and copy.whole and copy.state is DELETING and copy.id not in store.marked):
                self.removed(store, [row.copy])
                store.aside[row.copy] = row

    def _tidy_later(self, store: Store) -> None:
        context = self._context
        context.timers.set(context.now + context.durations.garbage_check_s, self._tidy, store)

    def _tidy(self, store: Store) -> None:
        """A node that is down for others may still hear the leader, and then promise 4 holds."""
        node, claims = store.node, self._files.claims_at
        if not node.away:
            return
        self._tidy_later(store)
        if node.peer is None or not node.presence.answers:
            return
        for row in list(store.aside.values()):
            if 0 <= row.file < len(self.servable_at) and not claims[row.file]:
                self.adopt(store, *msgspec.structs.astuple(store.aside.pop(row.copy)), whole=True)
        unclaimed = [c for c in store.marked.values() if self._verdict(c) is Verdict.RELEASED]
        if unclaimed:
            numbers = [store.marked.pop(copy.id).id for copy in unclaimed]
            self._send(node.peer, numbers, Verdict.RELEASED)

    def release(self, files: list[int]) -> None:
        """The last claim on these files has ended. A read that has begun is left to finish. A copy
        on a node out of reach is left until it is back: a new claim would wait for the delete.
        """
        by_file, servable = self.by_file, self.servable_at
        prefetch.rows(files, servable, self._counted_at)
        prefetch.entries(by_file, files)
        for file in files:
            copy = by_file.get(file)
            if copy is not None:
                if servable[file]:
                    self._move(copy, DELETING)
                elif copy.state is ORDERED:
                    self.unwanted.append(copy)

    def give_up(self, copy: Copy) -> None:
        """Stop counting on a copy. Its room comes back when its node has answered."""
        if copy.in_use:
            self._move(copy, DELETING)
            self.lost.append(copy)

    def evict(self, copy: Copy) -> None:
        """Give up a copy that is in the way, or unsound. The finding holds for this step only."""
        self._evicted.add(copy.id)
        self.give_up(copy)

    def give_up_outdated(self) -> None:
        """Copies from before their file was corrected, wherever they are, must never be served."""
        floor = self._files.floor.data
        for copy in [copy for copy in self.by_file.values() if copy.id < floor[copy.file]]:
            self.give_up(copy)

    def doomed(self) -> list[Copy]:
        """The whole copies of claimed files whose deletes were sent, and have no answer yet."""
        known, claims = len(self._files), self._files.claims.data
        sent = (copy for copy in self.deleting.values() if copy.id not in copy.store.marked)
        return [
            copy for copy in sent if copy.whole and 0 <= copy.file < known and claims[copy.file]
        ]

    def hello(
        self, store: Store, hello: storage.StorageHello, expected: Container[Copy]
    ) -> list[Copy]:
        """Square the books with a node's listing, and return the copies that it has staged.
        `expected` are those whose reads are not yet accounted for.
        """
        whole = {row.copy for row in hello.staged}
        listed = whole | {row.copy for row in hello.arriving}
        store.aside.clear()
        for copy in list(store.copies.values()):
            copy.whole &= copy.id in whole
            copy.synced = None  # the question, or its answer, may have been lost
            if copy.state is DELETING:  # a delete was valid only on the old connection
                store.marked[copy.id] = copy
            elif copy.id not in listed and (copy.state is STAGED or copy not in expected):
                self.give_up(copy)
        for row in hello.arriving:
            if row.copy not in store.copies:
                self.adopt(store, row.copy, row.file, row.size)
        return self._resume(store, hello.staged)

    def away(self, store: Store) -> None:
        """The readers of a hot file go on meanwhile, from the workers' caches."""
        claims, self._node_went = self._files.claims_at, True
        self._deletes_due = True  # a spare may be waiting for this node's fsync
        for copy in store.copies.values():
            if copy.state is STAGED and claims[copy.file] < SHARED_CLAIMS:
                self.servable_at[copy.file] = False
            elif copy.state is MOVING:
                self._move(copy, DELETING)

    def heated(self) -> list[Copy]:
        """After new claims: return the copies that have become hot while their nodes were away."""
        claims, stores = self._files.claims_at, (s for s in self.stores if s.node.away)
        staged = (c for store in stores for c in store.copies.values() if c.state is STAGED)
        hot = [
            c for c in staged if claims[c.file] >= SHARED_CLAIMS and not self.servable_at[c.file]
        ]
        for copy in hot:
            self.servable_at[copy.file] = True
        return hot

    def back(self, store: Store) -> list[Copy]:
        """Undo `away` and `set_aside`, and return the copies that this makes servable."""
        aside, store.aside = store.aside, {}
        whole = [
            storage.Copy(copy.id, copy.file, copy.size)
            for copy in store.copies.values()
            if copy.state is STAGED and not self.servable_at[copy.file]
        ]
        return self._resume(store, [*whole, *aside.values()])

    def write_off(self, store: Store) -> None:
        self.removed(store, [*store.copies, *store.aside])

    def count_on_spares(self) -> list[Copy]:
        """Before any read is ordered: a marked copy may by now be the only one of a claimed file.
        If its node is briefly away, the file waits for it. Return those that are within reach.
        """
        kept = []
        if self._spares and (self.lost or self._node_went):
            self._call_deletes_back()
        for store in self.stores:
            node = store.node
            if store.marked and not node.given_up and (self.lost or not node.up):
                for copy in list(store.marked.values()):
                    if copy.file in self.by_file:
                        continue
                    if self._verdict(copy) is Verdict.KEEP:
                        kept.append(self._reprieve(copy))
                    elif copy.gave_way and not node.up:
                        self._await(copy)
        return [copy for copy in kept if copy.store.node.up]

    def _call_deletes_back(self) -> None:
        """Of spares whose other copy has failed. A delete ends with the connection that bore it."""
        self._node_went = False
        for copy in [c for c in self._spares.values() if self._verdict(c) is Verdict.KEEP]:
            del self._spares[copy.id]
            if copy.id not in copy.store.marked and copy.store.node.peer is not None:
                self._context.hang_up(copy.store.node.peer)

    def write_off_deletes(self, store: Store) -> None:
        """Nothing waits for them any more. The node's next hello says which copies have stayed."""
        for copy in store.copies.values():
            copy.whole &= copy.state is not DELETING or copy.id in store.marked

    def send_deletes(self) -> list[Copy]:
        """Judge the marked copies on the nodes within reach. Return those that are kept."""
        kept: list[Copy] = []
        while self._deletes_due:
            self._deletes_due = False
            for store in self.stores:
                if store.marked and store.node.peer is not None and store.node.up:
                    kept += self._send_deletes(store, store.node.peer)
        self._evicted.clear()
        return kept

    def _verdict(self, copy: Copy) -> Verdict:
        """The one authority for deleting a staged copy. It goes by what is so now, whatever was
        so when the copy was marked.
        """
        file = copy.file
        if not copy.whole:
            return Verdict.ABANDONED
        if 0 <= file < len(self.servable_at) and not self._files.claims_at[file]:
            return Verdict.RELEASED
        if not self._is_valid(copy) or self._serves(file) or copy.id in self._evicted:
            return Verdict.LOST
        return Verdict.KEEP

    def _serves(self, file: int) -> bool:
        """Whether the file is staged on a node that is up."""
        return bool(self.servable_at[file]) and self.by_file[file].store.node.up

    def _is_valid(self, copy: Copy) -> bool:
        """Whether it has the bytes that the inventory now means by its file."""
        files, file = self._files, copy.file
        if not 0 <= file < len(self.servable_at) or files.size.item(file) != copy.size:
            return False
        return copy.id >= max(copy.store.node.facts.copy_floor, int(files.floor[file]))

    def _send_deletes(self, store: Store, peer: Peer) -> list[Copy]:
        marked, store.marked = store.marked, {}
        numbers: defaultdict[Verdict, list[int]] = defaultdict(list)
        kept, unsynced = [], []
        for copy in marked.values():
            verdict = self._verdict(copy)
            if verdict is Verdict.KEEP:
                kept.append(self._reprieve(copy))
            elif verdict is Verdict.LOST and (other := self._unsynced_stand_in(copy)):
                store.marked[copy.id] = copy
                unsynced.append(other)
            else:
                numbers[verdict].append(copy.id)
                if verdict is Verdict.LOST and copy.id not in self._evicted:
                    self._spares[copy.id] = copy
        for verdict, its in numbers.items():
            self._send(peer, its, verdict)
        self._ask_to_sync(unsynced)
        return kept

    def _unsynced_stand_in(self, copy: Copy) -> Copy | None:
        """A spare stays until the copy that it goes for would outlive a power cut."""
        if copy.id in self._evicted or not self._is_valid(copy):
            return None
        other = self.by_file.get(copy.file)
        return other if other and not other.synced else None

    def _ask_to_sync(self, copies: list[Copy]) -> None:
        numbers: defaultdict[Peer, list[int]] = defaultdict(list)
        for copy in copies:
            if copy.synced is None and (peer := copy.store.node.peer) is not None:
                copy.synced = False
                numbers[peer].append(copy.id)
        for peer, its in numbers.items():
            self._context.send(peer, SyncCopies(its))

    def _send(self, peer: Peer, numbers: list[int], verdict: Verdict) -> None:
        for first in range(0, len(numbers), MAX_DELETES_PER_MESSAGE):
            order = storage.Delete(
                numbers[first : first + MAX_DELETES_PER_MESSAGE],
                "released" if verdict is Verdict.RELEASED else "lost",
                unless_whole=verdict is Verdict.ABANDONED,
            )
            self._context.send(peer, order)

    def _resume(self, store: Store, whole: list[storage.Copy]) -> list[Copy]:
        """A node is back. What it may keep counts at once, so that no read is ordered for it."""
        self._deletes_due = True
        staged = self.staged(store, whole)
        if not store.node.up:
            return staged
        for copy in [c for c in store.copies.values() if c.gave_way and c.state is ORDERED]:
            self.give_up(copy)  # it has not come, and no visit looks after it
        marked = list(store.marked.values())
        return staged + [self._reprieve(c) for c in marked if self._verdict(c) is Verdict.KEEP]

    def _displace(self, copy: Copy) -> None:
        """It is only ordered, or its node is away or departs, and a whole copy takes its place."""
        ordered = copy.state is ORDERED
        self.give_up(copy)
        copy.gave_way = ordered

    def _await(self, copy: Copy) -> None:
        """Count again on a read that gave way, until its node is back or down."""
        if self._is_valid(copy) and self._files.claims_at[copy.file]:
            self._move(copy, ORDERED)
            self.by_file[copy.file], self._counted_at[copy.file] = copy, True

    def _reprieve(self, copy: Copy) -> Copy:
        if rival := self.by_file.get(copy.file):
            self._displace(rival)
        self._move(copy, STAGED)
        self.by_file[copy.file], self.servable_at[copy.file] = copy, copy.store.node.up
        self._counted_at[copy.file] = True
        return copy

    def _move(self, copy: Copy, to: State) -> None:
        """The only place where a copy changes its state."""
        was, copy.state = copy.state, to
        if to not in MOVES[was]:
            raise ValueError(f"copy {copy.id} is {was.name}, and cannot become {to.name}")
        copy.gave_way &= to is ORDERED
        if was is DELETING:
            del self.deleting[copy.id]
            if self._spares:
                self._spares.pop(copy.id, None)
            if copy.store.marked:
                copy.store.marked.pop(copy.id, None)
        elif to is not STAGED and self.by_file.get(copy.file) is copy:
            del self.by_file[copy.file]
            self.servable_at[copy.file] = self._counted_at[copy.file] = False
        if to is DELETING:
            copy.since = self._context.now
            self.deleting[copy.id] = copy.store.marked[copy.id] = copy
            self._deletes_due = True


def under_limit(shares: list[int], limit_bytes: int | None) -> tuple[int, ...]:
    """An operator's limit shrinks every node's share alike."""
    total_bytes = sum(shares)
    if limit_bytes is None or limit_bytes >= total_bytes:
        return tuple(shares)
    return tuple(share * limit_bytes // total_bytes for share in shares)
