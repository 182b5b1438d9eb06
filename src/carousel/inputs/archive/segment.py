"""One change of the inventory, as a sheet: its names, its other columns, and its keys."""

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
import polars as pl
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from carousel.core.catalog.texts import decoded
from carousel.core.plan.demand import distinct
from carousel.inputs import values
from carousel.inputs.archive import keys
from carousel.inputs.archive.sheets import LINE_BYTES, Block, Derived, Draft, Sheet, Words, block

FORMAT = 1  # in the name of each sheet. Raise it with any change, and all are made anew
BLOCK_NAMES = 64  # are compressed together
PAGE_FILES = 64  # a key of a folder, dataset or cartridge stands for so many files from its id on
ZONE_FILES = 4_096  # for each so many, the footer has the least and the greatest name
PART_ROWS = 2**18  # are worked on at a time
FEW_NAMES = 256  # are quicker to cut out one by one
NAMES, OTHERS = range(2)  # the two runs of keys
LABELS = {"dataset": keys.DATASET, "cartridge": keys.CARTRIDGE, "second_cartridge": keys.CARTRIDGE}


class _Column(msgspec.Struct):
    """Each value is stored as its excess over `base`, in as few bytes as the column needs."""

    line: int
    width: int  # 0 if all are the same
    base: int
    nullable: bool  # then `base` itself stands for null
    labels: list[str] | None  # for a column of text, whose values are places in this list


class Meta(keys.Keyed):
    count: int
    columns: dict[str, _Column]
    zones: list[tuple[str, str]]


class Segment:
    """New files, or with a column `id` the new facts of known ones, whose names it leaves out."""

    def __init__(self, load: Callable[[], pa.Table], path: Path | None = None) -> None:
        self.sheet = Derived(path, Meta, partial(_make, load))
        meta = self.sheet.meta
        self._count, self.changes = meta.count, "id" in meta.columns
        self._labels: dict[str, pa.Array] = {}

    def __len__(self) -> int:
        return self._count

    def run(self, number: int, first_id: int) -> keys.Run:
        return keys.Run(self.sheet, number, self.sheet.meta.keys[number].count, first_id)

    def labels(self, column: str) -> pa.Array:
        """Return the distinct texts in a column."""
        if column not in self._labels:
            stored = self.sheet.meta.columns.get(column)
            self._labels[column] = pa.array((stored and stored.labels) or [], pa.large_string())
        return self._labels[column]

    def take(self, rows: NDArray[Any], /) -> pa.Array:
        """Return these rows' names."""
        numbers = distinct(rows // BLOCK_NAMES)
        blocks = self.sheet.use(lambda sheet: sheet.blocks(numbers))
        places = numbers.searchsorted(rows // BLOCK_NAMES)
        if len(rows) <= FEW_NAMES:
            names = [data.split(b"\0") for data in blocks]
            pairs = zip(places.tolist(), (rows % BLOCK_NAMES).tolist(), strict=True)
            return pa.array([names[place][row] for place, row in pairs], pa.large_string())
        data = b"".join(blocks)
        ends = np.flatnonzero(np.frombuffer(data, np.uint8) == 0)
        both = _cut(pa.py_buffer(data), np.r_[0, ends + 1], ends)
        return both.take(2 * (places * BLOCK_NAMES + rows % BLOCK_NAMES))

    def column(self, name: str, rows: NDArray[Any]) -> pa.Array:
        """Return these rows of another column. One that the change did not have is null."""
        if (stored := self.sheet.meta.columns.get(name)) is None:
            return pa.nulls(len(rows))
        excess = self.sheet.use(partial(_excess, stored, rows))
        nulls = excess == 0 if stored.nullable else None
        numbers = pa.array(
            np.add(excess, stored.base, dtype=np.int64, casting="unsafe"), mask=nulls
        )
        return numbers if stored.labels is None else self.labels(name).take(numbers)

    def encoded(self) -> dict[str, pa.Array]:
        """Return its whole columns of text that have no null, as `dictionary_encode` made them."""
        found = {}
        for name, stored in self.sheet.meta.columns.items():
            if stored.labels and not stored.nullable:
                places = self.sheet.use(partial(_whole, stored, self._count))
                found[name] = pa.DictionaryArray.from_arrays(places, self.labels(name))
        return found


def _whole(column: _Column, count: int, sheet: Sheet[Meta]) -> NDArray[np.int32]:
    if not column.width:
        return np.zeros(count, np.int32)
    lines = sheet.lines(column.line + np.arange(-(-count * column.width // LINE_BYTES)))
    return lines.ravel().view(f"u{column.width}")[:count].astype(np.int32)


def _excess(column: _Column, rows: NDArray[Any], sheet: Sheet[Meta]) -> NDArray[Any]:
    if not (column.width and len(rows)):
        return np.zeros(len(rows), np.uint8)
    each = LINE_BYTES // column.width
    low, high = rows.min() // each, rows.max() // each
    if high - low < len(rows):
        lines, places = np.arange(low, high + 1), rows - low * each
    else:
        lines, places = rows // each, np.arange(len(rows)) * each + rows % each
    return np.asarray(sheet.lines(lines + column.line).view(f"u{column.width}").take(places))


def _cut(data: pa.Buffer, offsets: NDArray[Any], cuts: NDArray[Any]) -> pa.Array:
    """Cut each string in two, without copying them."""
    both = np.empty(2 * len(cuts) + 1, np.int64)
    both[::2], both[1::2] = offsets, cuts
    return pa.LargeStringArray.from_buffers(2 * len(cuts), pa.py_buffer(both), data)


def _buffers(names: pa.Array) -> tuple[pa.Buffer, NDArray[Any]]:
    _, offsets, data = names.buffers()
    return data, np.frombuffer(offsets, np.int64, len(names) + 1, 8 * names.offset)


def folders_and_last_parts(names: pl.Series) -> tuple[pl.Series, pl.Series]:
    """Cut each name after its last slash."""
    data, offsets = _buffers(names.to_arrow(compat_level=pl.CompatLevel.oldest()))
    slashes = np.r_[-1, np.flatnonzero(np.frombuffer(data, np.uint8) == ord("/"))]
    cuts = np.maximum(slashes[slashes.searchsorted(offsets[1:]) - 1] + 1, offsets[:-1])
    both = pl.Series(_cut(data, offsets, cuts))
    return both.gather_every(2), both.gather_every(2, 1)


@dataclass
class _Part:
    """What some consecutive rows add to a sheet."""

    blocks: list[Block] = field(default_factory=list)
    names: list[Words] = field(default_factory=list)  # this and the next are keys
    others: list[Words] = field(default_factory=list)
    zones: list[tuple[str, str]] = field(default_factory=list)


def _make(load: Callable[[], pa.Table]) -> list[Any]:
    table, draft, whole = load(), Draft(), _Part()
    with ThreadPoolExecutor(keys.THREADS) as pool:
        for part in pool.map(partial(_part, table), range(0, len(table), PART_ROWS)):
            draft.add_blocks(part.blocks)
            whole.names += part.names
            whole.others += part.others
            whole.zones += part.zones
    none = np.zeros(0, np.uint64)
    stored = [keys.store(draft, np.concatenate([none, *x])) for x in (whole.names, whole.others)]
    names = [name for name in table.column_names if name != "file"]
    columns = {name: _add_column(draft, table[name]) for name in names}
    return draft.pieces(Meta(stored, len(table), columns, whole.zones))


def _part(table: pa.Table, start: int) -> _Part:
    rows, part = table.slice(start, PART_ROWS), _Part()
    if "id" in rows.column_names:
        ids = rows["id"].to_numpy().astype(np.uint64)
    else:
        ids = np.arange(start, start + len(rows), dtype=np.uint64)
        names, part.blocks = _in_blocks(rows["file"])
        looks = values.look(names)
        folders, last_parts = folders_and_last_parts(names)
        folders = folders if looks is names else folders_and_last_parts(looks)[0]
        part.names.append(keys.hashes(names, keys.NAME) | ids)
        part.others.append(keys.hashes(last_parts, keys.LAST_PART) | ids)
        part.others += _folder_keys(_pages(folders, ids))
        part.zones = _zones(looks)
    for column in LABELS.keys() & rows.column_names:
        pages = _pages(pl.Series(rows[column]).cast(pl.String), ids)
        texts = values.look(pages["text"]) if column == "dataset" else pages["text"]
        part.others.append(keys.hashes(texts, LABELS[column]) | pages["page"].to_numpy())
    return part


def _in_blocks(column: pa.ChunkedArray) -> tuple[pl.Series, list[Block]]:
    """Return the names, and blocks with a zero after each. No name has a control character."""
    names = column.cast(pa.large_string()).combine_chunks()
    try:
        names.validate(full=True)
    except pa.ArrowInvalid:
        names = pa.array(decoded(names), pa.large_string())
    empty, zero = (pa.scalar(text, pa.large_string()) for text in ("", "\0"))
    data, offsets = _buffers(pc.binary_join_element_wise(names, empty, zero))
    view, starts = memoryview(data), offsets[:-1:BLOCK_NAMES].tolist()
    spans = zip(starts, [*starts[1:], offsets[-1]], strict=True)
    return pl.Series(names), [block(view[start:end]) for start, end in spans]


def _pages(texts: pl.Series, ids: Words) -> pl.DataFrame:
    """Return each text once for each page that has it."""
    pages = pl.DataFrame({"text": texts, "page": ids - ids % np.uint64(PAGE_FILES)})
    text, page = pl.col("text"), pl.col("page")
    new = text.ne_missing(text.shift()) | page.ne_missing(page.shift())
    return pages.filter(new & text.is_not_null()).unique()


def _folder_keys(pages: pl.DataFrame) -> list[Words]:
    """Return the keys of these folders, and of all above them."""
    found = []
    while (pages := pages.filter(~pl.col("text").is_in(["", "/"]))).height:
        found.append(keys.hashes(pages["text"], keys.FOLDER) | pages["page"].to_numpy())
        above = folders_and_last_parts(pages["text"].str.strip_suffix("/"))[0]
        pages = pages.with_columns(text=above).unique()
    return found


def _zones(names: pl.Series) -> list[tuple[str, str]]:
    zones = (names.slice(start, ZONE_FILES) for start in range(0, len(names), ZONE_FILES))
    return [(str(zone.min()), str(zone.max())) for zone in zones]


def _add_column(draft: Draft, column: pa.ChunkedArray) -> _Column:
    labels = None
    if pa.types.is_string(column.type) or pa.types.is_large_string(column.type):
        encoded = column.dictionary_encode().combine_chunks()
        column, labels = encoded.indices, decoded(encoded.dictionary)
    column, nullable = column.cast(pa.int64()), column.null_count > 0
    base = (pc.min(column).as_py() or 0) - nullable
    excess = (column.fill_null(base).to_numpy() - base).view(np.uint64)
    if not (most := excess.max(initial=0)):
        return _Column(0, 0, base, nullable, labels)
    narrow = excess.astype(np.min_scalar_type(most))
    return _Column(draft.add_lines(narrow), narrow.itemsize, base, nullable, labels)
