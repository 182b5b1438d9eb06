"""A copy, its states, and one node's part of the buffer. Only `copies.py` changes them."""

import math
from collections.abc import Iterator, Mapping
from enum import IntEnum, auto

import numpy as np

from carousel.core.buffer.table import UNKNOWN_S, Index, Table
from carousel.core.peers.node import LiveNode
from carousel.core.plan.demand import Ints
from carousel.protocol.listing import NO_ROWS

NO_FILES: Ints = np.zeros(0, np.int32)


class State(IntEnum):
    ORDERED = auto()
    STAGED = auto()
    DELETING = auto()  # marked for deletion, whether or not the delete has been sent
    GONE = auto()
    MOVING = auto()  # from another node, whose copy counts until this one is whole


ORDERED, STAGED, DELETING, GONE, MOVING = State
MOVES = {
    ORDERED: (STAGED, DELETING, GONE),
    STAGED: (DELETING, GONE),
    DELETING: (ORDERED, STAGED, GONE),  # it may be kept, or waited for, after all
    GONE: (),
    MOVING: (DELETING, GONE),  # once whole, it is booked anew like any copy that turns up
}


class Copy:
    __slots__ = (
        "file", "gave_way", "id", "read_s", "since", "size", "state", "store", "synced", "whole",
    )  # fmt: skip

    def __init__(
        self,
        number: int,
        file: int,
        size: int,
        store: "Store",
        since: float,
        read_s: float | None = None,
    ) -> None:
        """With `read_s`, it is a staged copy from its node's table."""
        self.id, self.file, self.size, self.store = number, file, size, store
        self.state = ORDERED if read_s is None else STAGED
        self.whole = read_s is not None  # as its node last told
        self.synced: bool | None = None  # None until its node is asked to fsync it
        self.gave_way = False  # to another copy while it was ordered, so it may have come unheard
        self.since = since  # when it was ordered, found or marked for deletion
        self.read_s = UNKNOWN_S if read_s is None else read_s  # from then until it was staged

    @property
    def in_use(self) -> bool:
        return self.state is ORDERED or self.state is STAGED


class Store:
    """One node's part of the buffer."""

    def __init__(self, node: LiveNode, index: Index) -> None:
        self.node, self.name = node, node.facts.name
        self.table = Table(node.facts.id, index)
        # The copies that are not staged, and those few in the table that something waits for.
        self.copies: dict[int, Copy] = {}
        self.used_bytes = 0
        self.room_bytes = 0
        self.kept_bytes = 0  # of `used_bytes`: mirrors that stand in for copies out of reach
        self.spare_mirror_bytes = 0  # the other mirrors, as last heard. Their room counts as free
        self.marked: dict[int, Copy] = {}  # for deletion, with no delete on this connection yet
        self.deleting = 0  # how many of its copies are
        self.aside = NO_ROWS  # its whole copies while it is down, off the books
        self.listed = NO_ROWS  # those that it has brought, which have yet to be taken in
        # The rest is for deleting many. `surplus` is on the books, and seemed spare or invalid.
        self.surplus = NO_ROWS
        self.unclaimed = NO_FILES  # in the table, as it was last searched
        self.unsearched = False  # there may be more of those
        self.untidy_since = self.tidied_at = -math.inf

    @property
    def untidy(self) -> bool:
        """Whether some of its copies may be waiting for their turn to be deleted."""
        return self.unsearched or bool(len(self.unclaimed) or len(self.surplus))

    @property
    def held_bytes(self) -> int:
        """With the spare mirrors, but for those whose room has just been booked."""
        left_bytes = 0 if self.node.given_up else max(self.room_bytes - self.used_bytes, 0)
        return self.used_bytes + min(self.spare_mirror_bytes, left_bytes)

    def resize(self, room_bytes: int) -> None:
        self.room_bytes = room_bytes

    def note_mirrors(self, kept_bytes: int, spare_bytes: int) -> None:
        self.kept_bytes, self.spare_mirror_bytes = kept_bytes, spare_bytes

    def count(self) -> int:
        """How many copies it has on the books."""
        staged = sum([copy.state is STAGED for copy in self.copies.values()])
        return self.table.count + len(self.copies) - staged + len(self.surplus)


class ByFile(Mapping[int, Copy]):
    """The one copy of each file that counts. The object of a staged one is made on demand, and
    tells how things stood at that time.
    """

    def __init__(self, stores: list[Store], ordered: dict[int, Copy], index: Index) -> None:
        self._stores, self._ordered, self._index = stores, ordered, index

    def __contains__(self, file: object) -> bool:
        holder = self._index.holder_at
        staged = isinstance(file, int) and 0 <= file < len(holder) and holder[file]
        return bool(staged) or file in self._ordered

    def __getitem__(self, file: int) -> Copy:
        holder = self._index.holder_at
        if 0 <= file < len(holder) and holder[file]:
            return _staged_copy(self._stores[holder[file] - 1], file)
        return self._ordered[file]

    def __len__(self) -> int:
        return len(self._ordered) + sum([store.table.count for store in self._stores])

    def __iter__(self) -> Iterator[int]:
        for store in self._stores:
            yield from store.table.files().tolist()
        yield from self._ordered

    def find(self, store: Store, number: int, file: int) -> Copy | None:
        """Return a copy that is on the books, unless it is surplus."""
        copy = store.copies.get(number)
        if copy is None and file in self:
            copy = self[file]
        return copy if copy and copy.id == number and copy.store is store else None

    def oldest(self) -> Copy | None:
        files = [store.table.oldest_file() for store in self._stores]
        files.append(next(iter(self._ordered), None))
        copies = (self[file] for file in files if file is not None)
        return min(copies, key=lambda copy: copy.since, default=None)

    def staged_files(self, portion: int) -> Iterator[Ints]:
        """Yield the files that are staged now, in portions, roughly the oldest first."""
        tables = [store.table for store in self._stores]
        columns, parts = [table.files() for table in tables], -(-len(self) // portion)
        if parts == 1:
            numbers = np.concatenate([table.column("copy") for table in tables])
            return iter([np.concatenate(columns)[np.argsort(numbers)]])
        return (np.sort(_part_of_each(columns, n, parts)) for n in range(parts))


def _part_of_each(columns: list[Ints], part: int, parts: int) -> Ints:
    return np.concatenate(
        [c[len(c) * part // parts : len(c) * (part + 1) // parts] for c in columns]
    )


def _staged_copy(store: Store, file: int) -> Copy:
    number, _, size, since, read_s = store.table.get(file)
    return store.copies.get(number) or Copy(number, file, size, store, since, read_s)
