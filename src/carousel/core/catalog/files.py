"""The inventory, as columns indexed by file id."""

from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from copy import copy
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import ArrayLike, NDArray

from carousel.core.catalog.bulk import (
    LARGE_ROWS,
    NO_CARTRIDGE,
    FileBatch,
    Places,
    TaskBatch,
    among,
    extended,
)
from carousel.core.catalog.datasets import Datasets
from carousel.core.catalog.texts import Texts
from carousel.protocol.tape import cartridges_text, count_places, is_tranche

PART_ROWS = 2**16  # at a time: a thread gives up the interpreter lock in between
FILLING_THREADS = 4
TALLIED_FRACTION = (
    1 / 4
)  # of the files: a list with fewer inputs is not worth a count for each file


def parts_of(files: NDArray[np.int32]) -> Iterator[NDArray[np.int32]]:
    return (files[at : at + PART_ROWS] for at in range(0, len(files), PART_ROWS))


def count_into(counts: NDArray[np.int32], files: NDArray[np.int32]) -> None:
    for part in parts_of(files):
        np.add.at(counts, part, np.int32(1))


def _fill(column: NDArray[Any], rows: slice | NDArray[Any], values: NDArray[Any]) -> None:
    """Set these rows. Many new ones go by threads, since fresh pages cost more than the copying."""
    if isinstance(rows, slice) and len(values) > LARGE_ROWS:
        parts = (np.array_split(it, FILLING_THREADS) for it in (column[rows], values))
        with ThreadPoolExecutor(FILLING_THREADS) as pool:
            list(pool.map(np.copyto, *parts))
    else:
        column[rows] = values


def _copied(column: NDArray[Any]) -> NDArray[Any]:
    """Return a copy that has room to grow."""
    other = extended(np.zeros(0, column.dtype), len(column))
    other[:] = column
    return other


class Entries(NamedTuple):
    """Some files, as they were listed."""

    ids: NDArray[np.int32]
    size: NDArray[np.int64]
    cartridge: NDArray[np.int32]
    position: NDArray[np.int64]


class Files:
    """Adding files replaces every array here, so take views of them anew after a FilesAdded."""

    def __init__(self) -> None:
        self.names, self.datasets = Texts(), Datasets()
        self.size: NDArray[np.int64] = np.zeros(0, np.int64)
        self.adler32: NDArray[np.int64] = np.zeros(0, np.int64)
        self.cartridge: NDArray[np.int32] = np.zeros(0, np.int32)
        self.position: NDArray[np.int64] = np.zeros(0, np.int64)
        self._second_cartridge: NDArray[np.int32] = np.zeros(0, np.int32)  # plus one; 0: none
        self._second_position: NDArray[np.int64] = np.zeros(0, np.int64)
        # Copies numbered below this were not checked against the entry as it is now.
        self.floor: NDArray[np.int64] = np.zeros(0, np.int64)
        # Attempts numbered below this had a content that has since been corrected.
        self.corrected: NDArray[np.int64] = np.zeros(0, np.int64)
        self.retired: NDArray[np.int32] = np.zeros(0, np.int32)  # ids, in rising order
        self._before_retiring: dict[int, int] = {}  # by id, any `corrected` that was not 0 then
        # How many tasks claim each file. It follows from the tasks' states and from nothing else.
        self.claims: NDArray[np.int32] = np.zeros(0, np.int32)
        self.claims_at = self.claims.data
        self.cartridge_names: list[str] = []
        self.cartridge_ids: dict[str, int] = {}
        self.tranches = 0  # how many of those names are tranches'
        self.total_bytes = self.largest_bytes = 0
        self.replaced: tuple[Entries, ...] = ()  # by each move or correction, the oldest first
        self.has_seconds = False  # some file has had a second copy
        self._planned_on = False
        self._prepared: tuple[FileBatch, Files] | None = None

    def __len__(self) -> int:
        return len(self.size)

    def keep_still_for_plans(self) -> None:
        """From now on, a change replaces `size` and `cartridge`, which a plan may be reading."""
        self._planned_on = True

    def bytes_of(self, files: NDArray[np.int32]) -> int:
        return sum(int(self.size.take(part).sum()) for part in parts_of(files))

    def tally(self, tasks: TaskBatch) -> None:
        """Make beforehand, on a thread, the passes over a task list that would stall the loop."""
        tasks.input_bytes = self.bytes_of(tasks.inputs)
        if len(tasks.inputs) > TALLIED_FRACTION * len(self):
            readers = np.zeros(int(tasks.inputs.max()) + 1, np.int32)
            count_into(readers, tasks.inputs)
            tasks.readers = readers.astype(np.uint8) if readers.max() < 2**8 else readers

    def entries(self, files: ArrayLike) -> Entries:
        ids = np.asarray(files, np.int32)
        return Entries(ids, self.size[ids], self.cartridge[ids], self.position[ids])

    def places_text(self, cartridges: Iterable[int]) -> str:
        """Say how many cartridges these are, as far as that is known."""
        return cartridges_text(*count_places([self.cartridge_names[it] for it in cartridges]))

    def second_copy(self, file: int) -> tuple[int, int] | None:
        """The cartridge and position of a file's second copy on tape."""
        cartridge = int(self._second_cartridge[file]) - 1
        return None if cartridge == NO_CARTRIDGE else (cartridge, int(self._second_position[file]))

    def seconds(self, files: NDArray[Any]) -> tuple[NDArray[np.int32], NDArray[np.int64]]:
        """Return the cartridges of the files' second copies, or NO_CARTRIDGE, and the positions."""
        return self._second_cartridge[files] - np.int32(1), self._second_position[files]

    def with_second_on(self, cartridge: int) -> NDArray[np.intp]:
        return np.flatnonzero(self._second_cartridge == cartridge + 1)

    def prepare(self, batch: FileBatch) -> "Files":
        """The slow part of `add`, which a thread may do beforehand: nobody can see its effect.

        It writes into spare rows, or into new arrays. Only `claims` may change meanwhile.
        """
        grown, rows = copy(self), slice(len(self), len(self) + len(batch.size))
        names = [*batch.first.names, *(batch.second.names if batch.second else ())]
        if not all(name in self.cartridge_ids for name in names):
            grown.cartridge_names = self.cartridge_names.copy()
            grown.cartridge_ids = self.cartridge_ids.copy()
        grown.size = extended(self.size, rows.stop)
        grown.adler32 = extended(self.adler32, rows.stop)
        grown.cartridge = extended(self.cartridge, rows.stop)
        grown.position = extended(self.position, rows.stop)
        grown._second_cartridge = extended(self._second_cartridge, rows.stop)
        grown._second_position = extended(self._second_position, rows.stop)
        grown.floor = extended(self.floor, rows.stop)
        grown.corrected = extended(self.corrected, rows.stop)
        _fill(grown.size, rows, batch.size)
        grown.total_bytes += int(batch.size.sum())
        grown.largest_bytes = int(batch.size.max(initial=self.largest_bytes))
        grown._place(rows, batch)
        grown._prepared, self._prepared = None, (batch, grown)
        return grown

    def add(self, batch: FileBatch, floor: int = 0) -> None:
        ready = self._prepared
        grown = ready[1] if ready and ready[0] is batch else self.prepare(batch)
        vars(self).update(vars(grown))
        if floor:  # or the column's pages stay untouched
            self.floor[len(self) - len(batch.size) :] = floor
        self.set_claims(self.claims)
        self.names += batch.names
        self.datasets.extend(batch.datasets)

    def set_claims(self, claims: NDArray[np.int32]) -> None:
        """Files past the end of these have none."""
        self.claims = extended(claims, len(self))
        self.claims_at = self.claims.data

    def move(self, batch: FileBatch) -> None:
        if batch.ids is None:
            raise ValueError("moved files need an `id` column")
        self._prepared = None
        self.replaced += (self.entries(batch.ids),)
        if self._planned_on:
            self.cartridge = _copied(self.cartridge)
        self._place(batch.ids, batch)
        self.datasets = self.datasets.renamed(batch.ids, batch.datasets)

    def changed_at(self, files: NDArray[Any]) -> NDArray[np.int64]:
        """Return these files' `corrected`, apart from a retirement, which changes no byte."""
        floors, gone = self.corrected[files], among(files, self.retired)
        distinct, places = np.unique(files[gone], return_inverse=True)
        before = [self._before_retiring.get(it, 0) for it in distinct.tolist()]
        floors[gone] = np.array(before, np.int64)[places]
        return np.asarray(floors)

    def _note_editions(self, batch: FileBatch, ids: NDArray[np.int32], floor: int) -> None:
        """A retired file that returns with its content has the edition that it had before."""
        if batch.retired:
            marked = ids[self.corrected[ids] != 0]
            self._before_retiring.update(
                zip(marked.tolist(), self.corrected[marked].tolist(), strict=True)
            )
        else:
            back = np.intersect1d(ids, self.retired)
            self.corrected[back] = [self._before_retiring.pop(it, 0) for it in back.tolist()]
        self.corrected[ids[batch.rewritten]] = floor

    def correct(self, batch: FileBatch, floor: int) -> None:
        self.move(batch)
        ids = np.asarray(batch.ids)
        old = self.size[np.setdiff1d(ids, self.retired)]
        if self._planned_on and (self.size[ids] != batch.size).any():
            self.size = _copied(self.size)
        self.size[ids], self.floor[ids] = batch.size, floor
        self._note_editions(batch, ids, floor)
        self.retired = (np.union1d if batch.retired else np.setdiff1d)(self.retired, ids)
        new = batch.size[: 0 if batch.retired else None]
        self.total_bytes += int(new.sum()) - int(old.sum())
        if old.max(initial=0) < self.largest_bytes or new.max(initial=0) >= self.largest_bytes:
            self.largest_bytes = int(new.max(initial=self.largest_bytes))
        else:
            self.largest_bytes = self._largest_up_to(self.largest_bytes)

    def _largest_up_to(self, most_bytes: int) -> int:
        """Return the size of the largest listed file, which is known to be at most this."""
        largest_bytes = 0
        for start in range(0, len(self), PART_ROWS):
            sizes = self.size[start : start + PART_ROWS].copy()
            retired = self.retired[slice(*self.retired.searchsorted([start, start + PART_ROWS]))]
            sizes[retired - start] = 0
            if (largest_bytes := int(sizes.max(initial=largest_bytes))) == most_bytes:
                break
        return largest_bytes

    def _place(self, rows: slice | NDArray[Any], batch: FileBatch) -> None:
        _fill(self.adler32, rows, batch.adler32)
        _fill(self.cartridge, rows, self._numbered(batch.first))
        _fill(self.position, rows, batch.first.position)
        if batch.second:
            self.has_seconds = True
            _fill(self._second_cartridge, rows, self._numbered(batch.second) + 1)
            _fill(self._second_position, rows, batch.second.position)
        elif self._second_cartridge[rows].any():  # writing zeros over zeros would take memory
            self._second_cartridge[rows] = 0

    def _numbered(self, places: Places) -> NDArray[np.int32]:
        for name in places.names:
            if name not in self.cartridge_ids:
                self.cartridge_ids[name] = len(self.cartridge_names)
                self.cartridge_names.append(name)
                self.tranches += is_tranche(name)
        ids = [*(self.cartridge_ids[name] for name in places.names), NO_CARTRIDGE]
        return np.array(ids, np.int32)[places.cartridge]
