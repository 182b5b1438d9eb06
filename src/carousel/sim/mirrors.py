"""A storage node's mirrors in virtual time, as `carousel.storage.mirrors` holds them."""

from collections.abc import Mapping
from typing import Protocol

from carousel.protocol.base import Message
from carousel.protocol.room import Mirrors, MirrorsHeld, TakeCopy
from carousel.protocol.storage import Copy


class Host(Protocol):
    reachable: bool
    share_bytes: int
    used_bytes: int  # without the mirrors
    staged: dict[int, Copy]

    def send(self, message: Message) -> None: ...


class NodeMirrors:
    """A mirror comes at once, as a moved copy does."""

    def __init__(self, node: Host, neighbours: Mapping[str, Host]) -> None:
        self._node, self._neighbours = node, neighbours
        self.whole: dict[int, TakeCopy] = {}  # by copy, as is the next
        self.coming: dict[int, TakeCopy] = {}
        self.kept: set[int] = set()
        self._spent: set[int] = set()

    @property
    def kept_bytes(self) -> int:
        return sum([self.whole[copy].size for copy in self.kept])

    def tell(self) -> None:
        self.kept &= self.whole.keys()
        held, coming = [*self.whole.values()], [*self.coming.values()]
        self._node.send(MirrorsHeld(held, coming, sorted(self.kept)))

    def follow(self, order: Mirrors) -> None:
        wanted, self.kept = {it.copy: it for it in order.wanted}, set(order.kept)
        self.whole = {copy: it for copy, it in self.whole.items() if copy in wanted}
        self.coming = {copy: it for copy, it in self.coming.items() if copy in wanted}
        for copy in sorted(wanted.keys() - self._spent):
            self.coming[copy] = wanted[copy]
            self._spent.add(copy)
            self.fetch(copy)
        self.tell()

    def fetch(self, copy: int) -> None:
        if order := self.coming.pop(copy, None):
            source = self._neighbours[order.source]
            can_come = source.reachable and self._node.reachable and order.size <= self._left_bytes
            if can_come and order.source_copy in source.staged:
                self.whole[copy] = order

    def promote(self, number: int) -> Copy:
        """Make a whole mirror an ordinary copy."""
        order, node = self.whole.pop(number), self._node
        copy = node.staged[number] = Copy(number, order.file, order.size, order.edition)
        node.used_bytes += order.size
        self.kept.discard(number)
        return copy

    def yield_room(self) -> None:
        while (spare := self.whole.keys() - self.kept) and self._left_bytes < 0:
            del self.whole[max(spare)]
            self.tell()

    def wipe(self) -> None:
        self.whole, self.coming, self.kept = {}, {}, set()

    @property
    def _left_bytes(self) -> int:
        held_bytes = sum([order.size for order in self.whole.values()])
        return self._node.share_bytes - self._node.used_bytes - held_bytes
