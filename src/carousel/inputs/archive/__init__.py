"""The inventory behind its index, so that a question costs only what it asks for.

It has a segment for each change of the inventory. A coordinator derives them from its blobs, and
keeps them on its own disk. journal/inventory-index.md has the design.
"""

from collections.abc import Iterator, Sequence
from copy import copy
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import polars as pl
import pyarrow as pa
from numpy.typing import NDArray

from carousel.core.catalog.texts import ABSENT, Texts, by_part
from carousel.core.plan.demand import distinct, spans
from carousel.inputs import values
from carousel.inputs.archive import keys
from carousel.inputs.archive.segment import LABELS, NAMES, OTHERS, PAGE_FILES, ZONE_FILES, Segment
from carousel.inputs.inventory import WITH_ORDERS

Ids = NDArray[np.int32]

PART_FILES = 2**20  # are looked at together
MOST_MERGED = {NAMES: 2**25, OTHERS: 2**22}  # keys in a run. Each name is looked up in every run
NAME_COST = 16  # reading a name, against reading a number
FEW_ZONES = 16  # are not worth narrowing down
_ZONES = {"least": pl.String, "greatest": pl.String, "start": pl.Int64}


class Overrun(Exception):
    """The question would read more than was allowed."""


class Spans(NamedTuple):
    """Ranges of files' ids, which may overlap."""

    starts: NDArray[Any]
    stops: NDArray[Any]

    @classmethod
    def joined(cls, several: Sequence["Spans"]) -> "Spans":
        none = cls(np.zeros(0, np.int64), np.zeros(0, np.int64))
        return cls(*map(np.concatenate, zip(none, *several, strict=True)))


class Archive:
    """The inventory at one moment. It never changes, and any thread or process may read it."""

    def __init__(self, folder: Path | None = None) -> None:
        self._folder = folder  # for merged runs of keys
        self._added: list[Segment] = []
        self._changes: list[Segment] = []
        self._firsts = np.zeros(1, np.int64)  # of the rows of each segment: added ones, then others
        self._names = Texts()
        self._runs: dict[int, tuple[keys.Run, ...]] = {NAMES: (), OTHERS: ()}
        # The files that have changed, in rising order, each with its latest row among `_changes`.
        self._changed, self._changed_at = np.zeros(0, np.int32), np.zeros(0, np.int64)
        self._retired = np.zeros(0, np.int32)
        self._labels = {column: pl.Series(dtype=pl.String) for column in LABELS}
        self._zones = pl.DataFrame(schema=_ZONES)
        self._allowance: int | None = None

    @classmethod
    def of(cls, *changes: pa.Table) -> "Archive":
        """Index these tables in memory."""
        return cls().plus([Segment(partial(pa.Table.slice, table)) for table in changes])

    def __len__(self) -> int:
        return len(self._names)

    def plus(self, segments: Sequence[Segment]) -> "Archive":
        """Return the inventory after these changes."""
        new, added = copy(self), [segment for segment in segments if not segment.changes]
        changes = [segment for segment in segments if segment.changes]
        new._added, new._changes = self._added + added, self._changes + changes
        new._firsts = np.cumsum([0, *map(len, new._added), *map(len, new._changes)])
        new._names = self._names + Texts(added)
        placed = list(zip(added, new._firsts[len(self._added) :].tolist(), strict=False))
        new._runs = {}
        for number, runs in self._runs.items():
            more = [segment.run(number, first) for segment, first in placed]
            more += [segment.run(number, 0) for segment in changes]
            new._runs[number] = keys.merged([*runs, *more], MOST_MERGED[number], self._folder)
        new._labels = {
            column: pl.concat([known, _labels(segments, column)], rechunk=True)
            for column, known in self._labels.items()
        }
        zones = [
            (*zone, first + number * ZONE_FILES)
            for segment, first in placed
            for number, zone in enumerate(segment.sheet.meta.zones)
        ]
        new._zones = self._zones.vstack(pl.DataFrame(zones, _ZONES, orient="row")).rechunk()
        if changes:
            new._take_in(changes, sum(map(len, self._changes)))
        return new

    def _take_in(self, changes: list[Segment], first_row: int) -> None:
        def whole(column: str) -> NDArray[Any]:
            parts = [its.column(column, np.arange(len(its))).cast(pa.int32()) for its in changes]
            return np.asarray(pa.concat_arrays(parts).fill_null(0))

        ids = np.concatenate([self._changed, whole("id")])
        rows = np.r_[self._changed_at, first_row + np.arange(len(ids) - len(self._changed))]
        retired = np.r_[~self.is_listed(self._changed), whole("retired") > 0]
        order = ids.argsort(kind="stable")
        latest = order[np.diff(ids[order], append=-1) != 0]
        self._changed, self._changed_at = ids[latest], rows[latest]
        self._retired = self._changed[retired[latest]]

    def allowing(self, names: int) -> "Archive":
        """Return the same, for one question that raises Overrun if it reads over so many names."""
        limited = copy(self)
        limited._allowance = names * NAME_COST
        return limited

    def spend(self, cost: int) -> None:
        """Count the reading or making of so many numbers against the allowance."""
        if self._allowance is not None:
            self._allowance -= cost
            if self._allowance < 0:
                raise Overrun

    def is_listed(self, ids: Ids) -> NDArray[np.bool_]:
        """Say which of these files are not retired."""
        return ~_among(self._retired, ids)[0]

    def names(self, ids: NDArray[Any]) -> pl.Series:
        self.spend(NAME_COST * len(ids))
        return pl.Series("file", self._names.array(ids))

    def column(self, name: str, ids: NDArray[Any]) -> pl.Series:
        """Return what the inventory now says of these files in one column."""
        if name == "file":
            return self.names(ids)
        self.spend(len(ids))
        rows, (changed, at) = ids.astype(np.int64), _among(self._changed, ids)
        if len(self._changed):
            rows[changed] = len(self) + self._changed_at[at[changed]]
        kind, segments = WITH_ORDERS.field(name).type, self._added + self._changes
        kind = pa.large_string() if kind == pa.string() else kind
        parts = list(by_part(self._firsts, rows))
        found = [segments[n].column(name, rows[at] - self._firsts[n]).cast(kind) for n, at in parts]
        cells = pl.Series(name, pa.chunked_array(found, kind))
        if len(parts) < 2:
            return cells
        order = np.concatenate([np.asarray(places) for _, places in parts])
        return cells.gather(order.argsort(kind="stable"))

    def take(self, ids: NDArray[Any], columns: Sequence[str]) -> pl.DataFrame:
        return pl.DataFrame([self.column(name, ids) for name in columns])

    def ids_of(self, names: pl.Series) -> Ids:
        """Return the id of the file with each name, or ABSENT. It may be retired."""
        ids = np.full(len(names), ABSENT, np.int32)
        for start in range(0, len(names), PART_FILES):
            part = names.slice(start, PART_FILES)
            asked, found = keys.find(self._runs[NAMES], part, keys.NAME)
            if len(found):
                same = (self.names(found) == part[asked]).to_numpy()
                ids[start + asked[same]] = found[same]
        return ids

    def rows_of(self, names: pl.Series) -> Ids:
        """Return the same as `ids_of`, but a retired file has no name to be found by."""
        ids = self.ids_of(names)
        ids[~self.is_listed(ids)] = ABSENT
        return ids

    def ending_in(self, last_parts: pl.Series) -> Ids:
        """Return some listed files, among them all with one of these after their last slash."""
        found = keys.find(self._runs[OTHERS], last_parts.unique(), keys.LAST_PART)[1]
        ids = distinct(found).astype(np.int32)
        return ids[self.is_listed(ids)]

    def labels(self, column: str) -> pl.Series:
        """Return the datasets, as they look, or the cartridges that any file has had."""
        return self._labels[column].unique()

    def labelled(self, column: str, labels: pl.Series) -> Spans:
        """Return some files, among them all that have one of these `labels`."""
        return self._pages(labels, LABELS[column])

    def starting_with(self, prefix: str) -> Spans:
        """Return some files, among them all whose names look as if they begin so."""
        least, greatest, starts = self._zones.get_columns()
        reach = (greatest >= prefix) & ((least <= prefix) | least.str.starts_with(prefix))
        zones = starts.filter(reach).to_numpy()
        folder = prefix[: prefix.rfind("/") + 1]
        if len(zones) <= FEW_ZONES or folder in ("", "/"):
            return Spans(zones, zones + ZONE_FILES)
        pages = self._pages(pl.Series([folder]), keys.FOLDER)
        zone = zones.searchsorted(pages.starts, "right") - 1
        inside = (zone >= 0) & (pages.starts < zones[zone] + ZONE_FILES)
        return Spans(pages.starts[inside], pages.stops[inside])

    def _pages(self, texts: pl.Series, kind: int) -> Spans:
        self.spend(len(texts) * len(self._runs[OTHERS]))
        starts = keys.find(self._runs[OTHERS], texts, kind)[1]
        return Spans(starts, starts + PAGE_FILES)

    def everything(self) -> Spans:
        return Spans(np.zeros(1, np.int64), np.array([len(self)]))

    def changed_since(self, earlier: "Version") -> Spans:
        """Return the files that have been added, or have changed, since then."""
        changed = self._changed[self._changed_at >= earlier.changed_rows].astype(np.int64)
        return Spans(np.r_[changed, earlier.files], np.r_[changed + 1, len(self)])

    @property
    def change_count(self) -> int:
        """The number of the catalog's records of the inventory that it has taken in."""
        return len(self._added) + len(self._changes)

    @property
    def version(self) -> "Version":
        return Version(len(self), int(self._firsts[-1]) - len(self))

    def parts(self, files: Spans) -> Iterator[Ids]:
        """Yield these files, each once and in rising order, in parts of bounded size."""
        order = files.starts.argsort()
        stops = np.maximum.accumulate(np.minimum(files.stops[order], len(self)))
        starts = np.maximum(files.starts[order], np.r_[0, stops[:-1]])
        counts = np.maximum(stops - starts, 0)
        ends = np.cumsum(counts)
        self.spend(total := int(counts.sum()))
        for done in range(0, total, PART_FILES):
            near = slice(ends.searchsorted(done, "right"), ends.searchsorted(done + PART_FILES) + 1)
            before = np.maximum(done - (ends[near] - counts[near]), 0)
            after = np.maximum(ends[near] - (done + PART_FILES), 0)
            yield spans(starts[near] + before, counts[near] - before - after).astype(np.int32)


class Version(NamedTuple):
    """How far an inventory had got."""

    files: int
    changed_rows: int


def _labels(segments: Sequence[Segment], column: str) -> pl.Series:
    labels = pl.Series(
        pa.chunked_array([its.labels(column) for its in segments], pa.large_string())
    )
    return (values.look(labels) if column == "dataset" else labels).unique()


def _among(known: Ids, ids: NDArray[Any]) -> tuple[NDArray[np.bool_], NDArray[Any]]:
    """Say which ids are among the known, which rise, and where."""
    if not len(known):
        return np.zeros(len(ids), np.bool_), ids
    at = known.searchsorted(ids.astype(np.int32, copy=False)).clip(max=len(known) - 1)
    return known[at] == ids, at
