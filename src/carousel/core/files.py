"""The inventory, as columns indexed by file id."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from carousel.core.bulk import NO_CARTRIDGE, FileBatch, Places, Texts

MAX_FILES = 2**31 - 1
SUM_ROWS = 2**16  # at a time: touching fresh memory for millions would stall the loop


def _extended(column: NDArray[Any], count: int) -> NDArray[Any]:
    """A longer view, with zeros in the new rows. Spare rows take no memory until they are used."""
    store = column.base
    if not isinstance(store, np.ndarray) or len(store) < count:
        store = np.zeros(count + count // 4, column.dtype)
        store[: len(column)] = column
    return store[:count]


class Files:
    """Adding files replaces every array here, so take views of them anew after a FilesAdded."""

    def __init__(self) -> None:
        self.names = Texts()
        self.size: NDArray[np.int64] = np.zeros(0, np.int64)
        self.adler32: NDArray[np.int64] = np.zeros(0, np.int64)
        self.cartridge: NDArray[np.int32] = np.zeros(0, np.int32)
        self.position: NDArray[np.int64] = np.zeros(0, np.int64)
        self._second_cartridge: NDArray[np.int32] = np.zeros(0, np.int32)  # plus one; 0: none
        self._second_position: NDArray[np.int64] = np.zeros(0, np.int64)
        # How many tasks claim each file. It follows from the tasks' states and from nothing else.
        self.claims: NDArray[np.int32] = np.zeros(0, np.int32)
        self.claims_at = self.claims.data
        self.cartridge_names: list[str] = []
        self.cartridge_ids: dict[str, int] = {}
        self.total_bytes = self.largest_bytes = 0

    def __len__(self) -> int:
        return len(self.size)

    def bytes_of(self, files: NDArray[np.int32]) -> int:
        starts = range(0, len(files), SUM_ROWS)
        return sum(int(self.size.take(files[at : at + SUM_ROWS]).sum()) for at in starts)

    def second_copy(self, file: int) -> tuple[int, int] | None:
        """The cartridge and position of a file's second copy on tape."""
        cartridge = int(self._second_cartridge[file]) - 1
        return None if cartridge == NO_CARTRIDGE else (cartridge, int(self._second_position[file]))

    def add(self, batch: FileBatch) -> None:
        rows = slice(len(self), len(self) + len(batch.size))
        self.size = _extended(self.size, rows.stop)
        self.adler32 = _extended(self.adler32, rows.stop)
        self.cartridge = _extended(self.cartridge, rows.stop)
        self.position = _extended(self.position, rows.stop)
        self._second_cartridge = _extended(self._second_cartridge, rows.stop)
        self._second_position = _extended(self._second_position, rows.stop)
        self.claims = _extended(self.claims, rows.stop)
        self.claims_at = self.claims.data
        self.names.extend(batch.names)
        self.size[rows] = batch.size
        self.total_bytes += int(batch.size.sum())
        self.largest_bytes = int(batch.size.max(initial=self.largest_bytes))
        self._place(rows, batch)

    def move(self, batch: FileBatch) -> None:
        if batch.ids is None:
            raise ValueError("moved files need an `id` column")
        self._second_cartridge[batch.ids] = 0
        self._place(batch.ids, batch)

    def _place(self, rows: slice | NDArray[Any], batch: FileBatch) -> None:
        self.adler32[rows] = batch.adler32
        self.cartridge[rows] = self._numbered(batch.first)
        self.position[rows] = batch.first.position
        if batch.second:
            self._second_cartridge[rows] = self._numbered(batch.second) + 1
            self._second_position[rows] = batch.second.position

    def _numbered(self, places: Places) -> NDArray[np.int32]:
        for name in places.names:
            if name not in self.cartridge_ids:
                self.cartridge_ids[name] = len(self.cartridge_names)
                self.cartridge_names.append(name)
        ids = [*(self.cartridge_ids[name] for name in places.names), NO_CARTRIDGE]
        return np.array(ids, np.int32)[places.cartridge]
