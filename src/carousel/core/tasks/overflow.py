"""The ready tasks that are far from the head of their queue, at 20 bytes each."""

import struct
from collections import deque
from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from carousel.core.plan.demand import Ints

Entry = tuple[float, int, int]  # since when a task is ready, the task, and its input bytes
ENTRY = np.dtype([("since", "f8"), ("task", "i4"), ("size", "i8")])
_ROW = struct.Struct("=diq")  # the same
MAX_UNPACKED = 1_024


class Overflow:
    """A queue of entries, first in and first out."""

    def __init__(self) -> None:
        self.count = 0
        self._packed: deque[NDArray[np.void]] = deque()
        self._latest = bytearray()

    def __iter__(self) -> Iterator[Entry]:
        for entries in self._packed:
            yield from entries.tolist()
        yield from _ROW.iter_unpack(bytes(self._latest))

    def append(self, entry: Entry) -> None:
        self._latest += _ROW.pack(*entry)
        self.count += 1
        if len(self._latest) == MAX_UNPACKED * _ROW.size:
            self._pack()

    def extend(self, since: float, tasks: Ints, sizes: Ints) -> None:
        self._pack()
        self._packed.append(entries := np.empty(len(tasks), ENTRY))
        entries["since"], entries["task"], entries["size"] = since, tasks, sizes
        self.count += len(tasks)

    def pop(self, most: int) -> list[Entry]:
        """Take out some of the first entries, and at least one."""
        if not self._packed:
            self._pack()
        entries = self._packed.popleft()
        if len(entries) > most:
            self._packed.appendleft(entries[most:])
        self.count -= min(len(entries), most)
        return list(_ROW.iter_unpack(entries[:most].tobytes()))

    def take_out(self, by_task: NDArray[np.uint8]) -> NDArray[np.void]:
        """Remove and return the entries of the tasks for which this column is not zero."""
        self._pack()
        parts, self._packed, taken = self._packed, deque(), [np.zeros(0, ENTRY)]
        for entries in parts:
            if (chosen := by_task.take(entries["task"]) != 0).any():
                taken.append(entries.compress(chosen))
                entries = entries.compress(~chosen)
            if len(entries):
                self._packed.append(entries)
        self.count -= sum(map(len, taken))
        return np.concatenate([entries.view(np.uint8) for entries in taken]).view(ENTRY)

    def _pack(self) -> None:
        if self._latest:
            self._packed.append(np.frombuffer(self._latest, ENTRY))
            self._latest = bytearray()
