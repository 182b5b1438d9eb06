"""How much room each storage node has in the buffer, and which node gets the next copy."""

import math

from carousel.core.buffer.pacing import Pacing
from carousel.core.buffer.store import Store
from carousel.core.buffer.table import Index
from carousel.core.context import Context
from carousel.protocol.listing import bytes_of

ROOMY_FRACTION = 1 / 8  # of the buffer: large gaps are scarce if those that fit any file have less


class Room:
    def __init__(self, context: Context) -> None:
        self._context = context
        self.stores: list[Store] = []
        self.index = Index()
        self.used_bytes = 0
        self.room_bytes = 0  # on the nodes that can take copies now
        self.shares: tuple[int, ...] = ()  # what plans may count on
        self.packing = False
        self._largest_bytes = 0  # of the files that are still to be read
        self._files_travel = False  # some are so large that their way to a node takes time
        self.pacing = Pacing()
        self._most_bytes = math.inf  # under the operator's limit, on the books of all nodes
        self._most_with_mirrors = math.inf  # they leave an absent node its part of that limit
        self._open: list[Store] = []
        self._turn = 0
        self._seen: object = None
        self.mirrored: dict[int, list[tuple[str, int]]] = {}  # by copy: each node and copy to read
        self.promoting: set[int] = set()  # lost files whose mirrors spare a read from tape
        self.stood_in_for: set[int] = set()  # files of which only mirrors are within reach

    @property
    def free_bytes(self) -> int:
        free_bytes = sum([max(store.room_bytes - store.used_bytes, 0) for store in self._open])
        return int(max(min(free_bytes, self._most_bytes - self.used_bytes), 0))

    @property
    def largest_gap_bytes(self) -> int:
        return max([store.room_bytes - store.used_bytes for store in self._open], default=0)

    def store(self, node: int) -> Store:
        for new in self._context.nodes[len(self.stores) :]:
            self.stores.append(Store(new, self.index))
        return self.stores[node]

    def measure(self) -> bool:
        """Follow the nodes' shares and the operator's limit. Say whether anything has changed."""
        nodes, limit = self._context.nodes, self._context.catalog.site.buffer_limit_bytes
        aside = [store.aside for store in self.stores] if limit is not None else []
        rooms = [(n.usable_bytes, n.target_bytes, n.given_up) for n in nodes]
        absent_bytes = sum([it.spare_mirror_bytes for it in self.stores if it.node.given_up])
        seen = (limit, rooms, list(map(len, aside)), absent_bytes)
        if seen == self._seen:
            return False
        self._seen = seen
        aside_bytes = sum(map(bytes_of, aside)) + absent_bytes
        self._most_bytes = math.inf if limit is None else limit - aside_bytes
        good = [node for node in nodes if not node.given_up and node.target_bytes]
        self.shares = under_limit([node.target_bytes for node in good], limit)
        self._most_with_mirrors = self._most_bytes
        if limit is not None:
            absent = [node.facts.share_bytes for node in nodes if node.given_up]
            parts = under_limit([node.target_bytes for node in good] + absent, limit)
            self._most_with_mirrors = min(self._most_bytes, limit - sum(parts[len(good) :]))
        self._open = []
        for node, share_bytes in zip(good, self.shares, strict=True):
            store = self.store(node.facts.id)
            store.resize(min(share_bytes, node.usable_bytes))
            if store.room_bytes:
                self._open.append(store)
        self.room_bytes = sum(store.room_bytes for store in self._open)
        return True

    @property
    def held_bytes(self) -> int:
        return sum([store.held_bytes for store in self.stores])

    @property
    def left_bytes(self) -> float:
        """What the operator's limit leaves for further mirrors."""
        spare = [store.spare_mirror_bytes for store in self.stores if not store.node.given_up]
        return self._most_with_mirrors - self.used_bytes - sum(spare)

    def book_mirrors(self, store: Store, kept_bytes: int, spare_bytes: int) -> None:
        self._charge(store, kept_bytes - store.kept_bytes)
        store.note_mirrors(kept_bytes, spare_bytes)

    def offer_mirrors(
        self, mirrored: dict[int, list[tuple[str, int]]], kept: set[int], promoting: set[int]
    ) -> None:
        self.mirrored, self.stood_in_for, self.promoting = mirrored, kept, promoting

    def mirrors_for(self, copy: int, turn: int) -> tuple[tuple[str, int], ...]:
        """Return two sources of a staged copy's bytes, so that turns spread over all of them."""
        if not (sources := self.mirrored.get(copy)):
            return ()
        return sources[turn % len(sources)], sources[(turn + 1) % len(sources)]

    def pack(self, packing: bool) -> None:
        """Put each copy on the fullest node that has room, which keeps the largest gaps whole."""
        self.packing = packing

    def expect(self, largest_bytes: int) -> None:
        self._largest_bytes = largest_bytes

    def note_travel(self) -> None:
        self._files_travel = True

    def _must_pack(self) -> bool:
        """Packing sends several files down one link at once. If that slows them, it waits until
        large gaps are really scarce.
        """
        if not (self.packing and self._files_travel):
            return self.packing
        gaps = [store.room_bytes - store.used_bytes for store in self._open]
        roomy_bytes = sum([gap for gap in gaps if gap >= self._largest_bytes])
        roomy_bytes -= max(gaps)  # which the next copy may break
        return roomy_bytes < ROOMY_FRACTION * self.room_bytes

    def shun(self, store: Store) -> None:
        """Place nothing on a node that refuses copies, until `forgive`."""
        if store in self._open:
            self._open.remove(store)

    def forgive(self, store: Store) -> None:
        self._seen = None

    def _charge(self, store: Store, size_bytes: int) -> None:
        store.used_bytes += size_bytes
        self.used_bytes += size_bytes

    def _choose(self, size: int) -> Store | None:
        """Choose the emptier of the next two nodes, which spreads the bytes and the traffic."""
        stores = self._open
        if not stores or self.used_bytes + size > self._most_bytes:
            return None
        due = self.pacing.due(stores)
        self._turn = turn = (self._turn + 1) % len(due)
        store, other = due[turn], due[turn - 1]
        if self._must_pack():
            store = min(
                stores, key=lambda s: ((left := s.room_bytes - s.used_bytes - size) < 0, left)
            )
        elif other.used_bytes * store.room_bytes < store.used_bytes * other.room_bytes:
            store = other
        mirror_bytes = store.spare_mirror_bytes
        if mirror_bytes and store.used_bytes + mirror_bytes + size > store.room_bytes:
            store = max(stores, key=lambda s: s.room_bytes - s.used_bytes - s.spare_mirror_bytes)
        if store.used_bytes + size > store.room_bytes:
            store = max(stores, key=lambda store: store.room_bytes - store.used_bytes)
            if store.used_bytes + size > store.room_bytes:
                return None
        self.pacing.note(store, size, len(stores))
        return store


def under_limit(shares: list[int], limit_bytes: int | None) -> tuple[int, ...]:
    """An operator's limit shrinks every node's share alike."""
    total_bytes = sum(shares)
    if limit_bytes is None or limit_bytes >= total_bytes:
        return tuple(shares)
    return tuple(share * limit_bytes // total_bytes for share in shares)
