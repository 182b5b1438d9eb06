"""Shared inputs that depend on a task's own, such as `{input_dir}/calib.fits`."""

import re
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import polars as pl
from numpy.typing import NDArray

from carousel.core.plan.demand import distinct
from carousel.errors import BadInput
from carousel.inputs import matching
from carousel.inputs.archive import PART_FILES, Archive, segment
from carousel.inputs.lookup import ABSENT, rows_of
from carousel.inputs.source import shown
from carousel.inputs.values import MAX_FILE_NAME_BYTES

Ids = NDArray[np.int32]
Offsets = NDArray[np.int64]

PLACEHOLDER = re.compile(r"\{(input_dir|input_name|input_stem)\}")
MAX_PARENTS = 50  # each nests an expression, and some hundreds overflow the stack
MAX_PARTS = 3_000  # placeholders and `../` in all entries: each is a pass over the files
LEAST_PASS_COST = 50_000  # for `Archive.spend`: a pass takes a millisecond, however few they are
DENSE = 64  # with over one file in so many, a table by id is quicker than a search
_PARENT = r"(^|/)[^/]+/\.\./"


def depends(entry: str) -> bool:
    return bool(PLACEHOLDER.search(entry))


def of_each_file(entry: str) -> bool:
    """Or else all the files of a folder have the same one."""
    return bool(set(PLACEHOLDER.findall(entry)) - {"input_dir"})


def name(entry: str, own: pl.Expr) -> pl.Expr:
    if len(entry) > MAX_FILE_NAME_BYTES or entry.count("../") > MAX_PARENTS:
        raise BadInput(
            f"shared: {shown(entry)} has over {MAX_FILE_NAME_BYTES:,} characters, or `../` over "
            f"{MAX_PARENTS} times"
        )
    last = own.str.extract(r"([^/]*)$")
    parts = {
        "input_dir": own.str.extract(r"^(.*)/").fill_null("."),
        "input_name": last,
        "input_stem": last.str.replace(r"(.)\.[^.]+$", "$1"),
    }
    pieces = PLACEHOLDER.split(entry)
    filled = pl.concat_str(parts[x] if place % 2 else pl.lit(x) for place, x in enumerate(pieces))
    if not depends(entry):
        return pl.when(own.is_not_null()).then(filled)
    filled = filled.str.strip_prefix("./")
    for _ in range(entry.count("../")):
        filled = filled.str.replace(_PARENT, "$1")
    return filled


def _implied(tasks: Ids, own: Ids, found: Sequence[Ids]) -> NDArray[np.bool_]:
    pairs = tasks.astype(np.int64) << 32
    later = ~pl.Series(tasks).is_first_distinct().to_numpy()

    def by(rows: NDArray[np.bool_]) -> NDArray[np.bool_]:
        given = [(pairs + its)[rows & (its != own)] for its in found]
        return np.asarray(later & np.isin(pairs + own, np.concatenate(given)))

    def after(rows: NDArray[np.bool_]) -> NDArray[np.bool_]:
        givers = [np.flatnonzero(rows & (its != own)) for its in found]
        given = [pairs[at] + its[at] for at, its in zip(givers, found, strict=True)]
        frame = pl.DataFrame({"pair": np.concatenate(given), "row": np.concatenate(givers)})
        firsts = frame.group_by("pair").min()
        giver = pl.Series(pairs + own).replace_strict(*firsts, default=len(own))
        return np.asarray(giver.to_numpy() < np.arange(len(own)))

    wanted = by(np.ones(len(own), np.bool_))
    implied = by(~wanted)
    # Of files that imply each other, as `flat` and `flat.hdr` can, the first is the task's own.
    if (rest := wanted & ~implied).any():
        implied = implied | after(rest & ~after(rest))
    return implied


class Companions:
    """For each of the `own` files, the file that each entry of `shared` stands for."""

    def __init__(self, shared: Sequence[str], own: Ids, archive: Archive) -> None:
        self._shared, self._archive, self._own = shared, archive, distinct(own)
        parts = sum(len(PLACEHOLDER.findall(entry)) + entry.count("../") for entry in shared)
        if parts > MAX_PARTS:
            raise BadInput(
                f"shared: its entries have {parts:,} placeholders and `../` in all, and the limit "
                f"is {MAX_PARTS:,}"
            )
        archive.spend((parts + len(shared)) * max(len(self._own), LEAST_PASS_COST))
        self._table = np.zeros((len(shared), len(self._own)), np.int32)
        if len(starts := range(0, len(self._own), PART_FILES)) > 1:
            with ThreadPoolExecutor(matching.THREADS) as pool:
                list(pool.map(self._look_up, starts))
        elif starts:
            self._look_up(0)

    def _look_up(self, start: int) -> None:
        """Fill in a part of the table. Of a folder's files in a row, the first speaks for all."""
        part = slice(start, start + PART_FILES)
        names = self._archive.names(self._own[part])
        folders = segment.folders_and_last_parts(names)[0].rle().struct["len"].to_numpy()
        for found, entry in zip(self._table, self._shared, strict=True):
            own, counts = names, None
            if not of_each_file(entry):
                counts = folders.astype(np.int64) if depends(entry) else np.array([len(names)])
                own = names.gather(counts.cumsum() - counts)
            its = own.to_frame("own").select(name(entry, pl.col("own")))[:, 0]
            ids = matching.by_path(its, self._archive)
            found[part] = ids if counts is None else ids.repeat(counts)

    def _found(self, own: Ids) -> Ids:
        """Return a row for each entry, with the file that it stands for beside each of these."""
        if len(own) * DENSE > len(self._archive):
            places = np.zeros(len(self._archive), np.int32)
            places[self._own] = np.arange(len(self._own), dtype=np.int32)
            return self._table[:, places[own]]
        return self._table[:, self._own.searchsorted(own)]

    def are_companions(self, own: Ids) -> NDArray[np.bool_]:
        """Which of these files are themselves a shared input of any."""
        return np.isin(own, self._found(own))

    def implied(self, tasks: Ids, own: Ids) -> NDArray[np.bool_]:
        """Which of these rows have a file that their task gets anyway, for another of its rows.
        A task's first row never has.
        """
        return _implied(tasks, own, list(self._found(own)))

    def implied_by_name(self, tasks: Ids, names: pl.Series) -> NDArray[np.bool_]:
        """The same, where the inventory lacks some of the files."""
        own, paths = names.to_frame("own"), matching.paths(names)
        given = (own.select(name(entry, pl.col("own")))[:, 0] for entry in self._shared)
        found = [rows_of(matching.paths(its), paths) for its in given]
        return _implied(tasks, rows_of(paths, paths), found)

    def lacking(self, own: Ids) -> pl.DataFrame:
        """`row` in `own` and `name`, for each companion that the inventory lacks."""
        parts = []
        for found, entry in zip(self._found(own), self._shared, strict=True):
            rows = np.flatnonzero(found == ABSENT)
            frame = pl.DataFrame({"row": rows, "own": self._archive.names(own[rows])})
            parts.append(frame.select("row", name=name(entry, pl.col("own"))))
        return pl.concat(parts).sort("row", maintain_order=True)

    def changes(self, own: Ids) -> NDArray[np.bool_]:
        """Where a file's folder has other companions than that of the file before it."""
        changed = np.zeros(len(own), np.bool_)
        for found, entry in zip(self._found(own), self._shared, strict=True):
            if not of_each_file(entry):
                changed[1:] |= found[1:] != found[:-1]
        return changed

    def append(self, offsets: Offsets, own: Ids) -> tuple[Offsets, Ids]:
        """Give each task its companions after its own files, entry by entry, and each only once."""
        tasks = len(offsets) - 1
        if tasks == len(own):
            rows = np.column_stack([own, *self._found(own)])
            first = np.ones(rows.shape, np.bool_)
            for column in range(1, rows.shape[1]):
                first[:, column] = (rows[:, :column] != rows[:, column, None]).all(axis=1)
            return np.r_[0, np.cumsum(first.sum(axis=1))], rows[first]
        task = np.repeat(np.arange(tasks, dtype=np.int32), np.diff(offsets))
        parts = [pl.DataFrame({"task": task, "file": own})]
        for file in self._found(own):
            new = np.r_[True, (file[1:] != file[:-1]) | (task[1:] != task[:-1])]
            parts.append(pl.DataFrame({"task": task[new], "file": file[new]}))
        pair = pl.col("task").cast(pl.Int64) * 2**32 + pl.col("file")
        pairs = pl.concat(parts).sort("task", maintain_order=True).filter(pair.is_first_distinct())
        starts = np.searchsorted(pairs["task"].to_numpy(), np.arange(tasks + 1, dtype=np.int32))
        return starts, pairs["file"].to_numpy()
