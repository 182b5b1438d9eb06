"""Inputs that many tasks read, fetched once."""

import asyncio
from collections import OrderedDict
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager
from dataclasses import dataclass, field
from typing import Generic, TypeVar

from carousel.protocol.worker import Input

T = TypeVar("T")
_Key = tuple[int, str, int, int]


def _key(wanted: Input) -> _Key:
    """Name an input's bytes. Its file does not: the archive may have others at the next read, and
    a restore may hand its id out anew.
    """
    return wanted.file, wanted.path, wanted.edition, wanted.copy


@dataclass(slots=True)
class _Entry(Generic[T]):
    size: int
    keys: list[_Key]  # its own, and those of later copies with the same bytes
    users: int = 0
    value: T | None = None
    loading: asyncio.Lock = field(default_factory=asyncio.Lock)


class Cache(Generic[T]):
    """The least recently used go first, never while in use."""

    def __init__(self, limit_bytes: int, evict: Callable[[T], None]) -> None:
        self._limit_bytes, self._evict = limit_bytes, evict
        self._entries: OrderedDict[_Key, _Entry[T]] = OrderedDict()
        self._by_key: dict[_Key, _Entry[T]] = {}
        self._latest: dict[tuple[int, str, int], _Entry[T]] = {}  # by its key without the copy
        self.size_bytes = 0

    def has(self, wanted: Input) -> bool:
        entry = self._by_key.get(_key(wanted))
        return entry is not None and entry.value is not None

    def of_another_copy(self, wanted: Input) -> T | None:
        """If the input is unknown here, return what is cached of another copy of its file."""
        entry = self._latest.get((key := _key(wanted))[:3])
        is_other = entry and key not in self._by_key and entry.size == wanted.size
        return entry.value if entry and is_other else None

    def accept(self, wanted: Input, value: T) -> None:
        """Let what `of_another_copy` has returned stand for this input too."""
        if self.of_another_copy(wanted) == value:
            entry = self._by_key[_key(wanted)] = self._latest[_key(wanted)[:3]]
            entry.keys.append(_key(wanted))

    @asynccontextmanager
    async def hold(
        self, wanted: Input, load: Callable[[], Awaitable[T]]
    ) -> AsyncIterator[T | None]:
        """Yields None for a file that is not shared or has no room: fetch that one yourself."""
        file = _key(wanted)
        entry = self._by_key.get(file)
        if entry is None:
            if not wanted.shared or not self._make_room(wanted.size):
                yield None
                return
            entry = self._entries[file] = _Entry(wanted.size, [file])
            self._by_key[file] = self._latest[file[:3]] = entry
            self.size_bytes += wanted.size
        self._entries.move_to_end(file := entry.keys[0])
        entry.users += 1
        try:
            # If the first user fails or is cancelled, the next one loads the file.
            async with entry.loading:
                if entry.value is None:
                    entry.value = await load()
            yield entry.value
        finally:
            entry.users -= 1
            if entry.value is None and not entry.users:
                self._drop(file)

    def reject(self, wanted: Input, value: T) -> None:
        """For one who holds it, and finds it gone or changed. The next user loads it again."""
        entry = self._by_key[_key(wanted)]
        if entry.value == value:
            entry.value = None
            self._evict(value)

    def _make_room(self, size: int) -> bool:
        excess, victims = self.size_bytes + size - self._limit_bytes, []
        for file, entry in self._entries.items():
            if excess <= 0:
                break
            if not entry.users:
                victims.append(file)
                excess -= entry.size
        if excess > 0:
            return False
        for file in victims:
            self._drop(file)
        return True

    def _drop(self, file: _Key) -> None:
        entry = self._entries.pop(file)
        for key in entry.keys:
            del self._by_key[key]
        if self._latest.get(file[:3]) is entry:
            del self._latest[file[:3]]
        self.size_bytes -= entry.size
        if entry.value is not None:
            self._evict(entry.value)
