"""The inventory: which files the archive holds, and where on tape."""

from pathlib import Path
from typing import NamedTuple

import numpy as np
import polars as pl
import pyarrow as pa
from numpy.typing import NDArray

from carousel.errors import BadInput, Conflict, NotFound
from carousel.inputs import cta, layout, unplaced, values
from carousel.inputs.libraries import Shelving, names_libraries, shelved
from carousel.inputs.lookup import ABSENT, repeated, rows_of
from carousel.inputs.source import Row, Source, quoted, shown
from carousel.inputs.tables import FILE_NAMES, Columns, read_table
from carousel.protocol.base import NO_CHECKSUM
from carousel.protocol.tape import TRANCHE, qualified

MAX_FILES = 2**31 - 1  # a file's id is an int32

SCHEMA = pa.schema(
    {
        "file": pa.large_string(),
        "cartridge": pa.string(),  # in a listing, this and any position are null if not known
        "position": pa.int64(),
        "size": pa.int64(),
        "dataset": pa.string(),  # empty for none
        "adler32": pa.int64(),
        "second_cartridge": pa.string(),  # null for none
        "second_position": pa.int64(),  # -1 for none
    }
)
# An estimated offset depends on what else was listed, so only the order tells one place from
# another. A table has these columns, after the others, only if some file has a value there.
ORDERS = ("order", "second_order")
WITH_ORDERS = pa.schema([*SCHEMA, *(pa.field(name, pa.int64()) for name in ORDERS)])
# A listing's last column: a file's lowest `copy`, up to 3, if it has a copy over 2 and no first.
SPARE = "spare"
_ALL_SECONDS = 1  # in that column instead: the file has two copies in a listing of second copies
_STATED_BASES: dict[str, values.Base] = {"adler32_hex": 16, "adler32_decimal": 10}
_OFFSET_BITS = 41  # of an order that stands for SECTION+OFFSET: a section may have 2 TB
_TOTAL = r"(?i)^\W*(?:grand |sub-?)?(?:totals?|totale|totaal|sum|summe|(?:ins)?gesamt)\W*$"
_ESTIMATED = {b"carousel.positions": b"estimated"}
_REWRITTEN = {b"carousel.content": b"rewritten"}
_LIBRARIES_NAMED = {b"carousel.libraries": b"named"}

COLUMNS = Columns(
    {
        "file": FILE_NAMES,
        "cartridge": ("cartridge", "vid", "volume", "tape", "label"),
        "size": ("size", "bytes", "sizeb", "sizebytes", "filesize", "sizeinbytes"),
        "position": ("position", "offset", "positionbytes", "offsetbytes"),
        "order": ("order", "fseq", "seq", "sequence"),
        "dataset": ("dataset",),
        "adler32": ("adler32", "adler", "adler32checksum", "checksumadler32"),
        "adler32_hex": ("adler32hex",),
        "adler32_decimal": ("adler32decimal", "adler32dec"),
        "checksum": ("checksum",),  # this and the next are of any kind
        "cksum": ("cksum", "chksum", "csum", "checksumvalue", "filechecksum"),
        "checksum_type": (
            *("checksumtype", "checksumalgorithm", "checksumalgo", "checksumname", "cksumtype"),
            *("csumtype", "algorithm", "algo", "hashtype"),
        ),
        "unit": ("unit", "units", "sizeunit", "sizeunits"),
        "copy": ("copy", "copynb"),
        "library": ("library",),
        "second_library": ("secondlibrary",),
        "second_cartridge": ("secondcartridge",),
        "second_position": ("secondposition",),
        "second_order": ("secondorder",),
        unplaced.ESTIMATED: ("positionestimated",),
    },
    required=("file", "size"),
    unchecked=("dataset",),
)
# Read only from a table that leaves out some position.
_TIMES = Columns(
    {
        "file": FILE_NAMES,
        "size": COLUMNS.headings["size"],
        "modified": ("modified", "mtime", "lastmodified", "modificationtime", "modtime"),
    },
    required=("file", "size"),
)


def read(path: Path, paths: Path | None = None, shelving: Shelving | None = None) -> pa.Table:
    """Read a table, or CTA's listing (or a folder of them) with `paths`, its table of paths."""
    source, cells = _cells(path, paths)
    is_named = names_libraries(cells, shelving := shelving or Shelving())
    cells = shelved(source, cells, shelving)
    table = _from_cells(path, source, cells, shelving.second)
    if is_named and table["position"].null_count:
        return table.replace_schema_metadata((table.schema.metadata or {}) | _LIBRARIES_NAMED)
    return table


def read_with_places(path: Path) -> pa.Table:
    """Read the inventory of a scenario, which stands for the tape itself."""
    files = read(path)
    if files["position"].null_count or files["second_position"].null_count:
        raise BadInput(
            f"{path}: a scenario needs every file's cartridge, and its position or order"
        )
    return files


def read_without_places(path: Path) -> pa.Table:
    """Read a table as if it had no cartridges and no positions."""
    source, cells = _cells(path, None)
    return _from_cells(path, source, cells.select("^(line|file|size|dataset|adler32)$"))


def of_scan(found: pl.DataFrame, library: str) -> pa.Table:
    """Make a listing of distinct files, each with its size, modified, adler32 and dataset."""
    nowhere = {"position": None, "second_cartridge": None, "second_position": -1}
    stem, order = qualified(library, TRANCHE), unplaced.write_order(Source("the scan"), found)
    return _to_arrow(found.with_columns(**nowhere, cartridge=pl.lit(stem), order=order))


def _from_cells(path: Path, source: Source, cells: pl.DataFrame, seconds: bool = False) -> pa.Table:
    """Make a listing, perhaps of `seconds`. It empties `cells`, to save their memory."""
    ordinal = "position" not in cells.columns and "order" in cells.columns
    copies = _copies(source, cells, "order" if ordinal else "position")
    if not ordinal and "order" in cells.columns:
        _refuse_contrary_order(source, copies.head(cells.height), cells["order"])
    rough = _estimated_lines(source, cells)
    for column in cells.columns:
        cells.drop_in_place(column)
    _refuse_totals(source, copies)
    copies = layout.without_repeats(source, copies)

    def cause(row: Row) -> str:
        hint = "" if ordinal else "; if positions only give an order, call the column 'order'"
        return f"{_overlap(row)} ({source.place(row['line_before'])}){hint}"

    exact = copies.join(rough, "line", "anti", maintain_order="left") if rough.height else copies
    source.refuse(layout.clashes(exact, ordinal), pl.lit(True), cause)
    if ordinal:
        copies = copies.with_columns(layout.offsets_from_order(copies), order="at")
    if copies["at"].has_nulls():
        copies = _with_write_order(path, source, copies)
    if rough.height:
        marked = pl.col("line").is_in(rough["line"].implode()) & pl.col("at").is_not_null()
        order = pl.when(marked).then(pl.lit(unplaced.ROUGH, pl.Int64))
        copies = copies.with_columns(order=pl.coalesce("^order$", order))
    files = layout.one_row_a_file(copies)
    lowest = files["copy"].fill_null(1).clip(upper_bound=3).cast(pl.Int8)
    spare = (lowest > 2) | ((lowest == 2) & files.select(unplaced.has_two_copies("")).to_series())
    if seconds:
        spare = files.select(unplaced.has_two_copies("")).to_series()
        lowest = pl.repeat(_ALL_SECONDS, files.height, dtype=pl.Int8, eager=True)
        files = files.with_columns(
            pl.when(spare).then(f"second_{it}").otherwise(it).alias(f"second_{it}")
            for it in unplaced.PLACE
            if it in files.columns
        )
    table = _to_arrow(files)
    if spare.any():
        table = table.append_column(SPARE, (lowest * spare.cast(pl.Int8)).to_arrow())
    return table.replace_schema_metadata(_ESTIMATED) if ordinal or rough.height else table


def _estimated_lines(source: Source, cells: pl.DataFrame) -> pl.DataFrame:
    """Return each `line` that says that its positions are estimates, as `inventory list` does."""
    if unplaced.ESTIMATED not in cells.columns:
        return pl.DataFrame()
    return cells.select("line").filter(
        values.whole(source, cells, unplaced.ESTIMATED, optional=True) > 0
    )


def _refuse_totals(source: Source, copies: pl.DataFrame) -> None:
    """Refuse a row with no folder and no position that is called a total, or adds up all others."""
    if not copies["at"].has_nulls():
        return
    bare = pl.col("at").is_null() & ~pl.col("file").str.contains("/", literal=True)
    size = pl.col("size").cast(pl.Int128)
    adds_up = (2 * size == size.sum()) & ((size > 0).sum() > 2) & (bare.sum() == 1)
    source.refuse(
        copies,
        bare & (pl.col("file").str.contains(_TOTAL) | adds_up),
        lambda row: (
            f"{shown(row['file'])} looks like a total of other rows. Delete the row or, if it is "
            "a file, put a / before its name"
        ),
    )


def _with_write_order(path: Path, source: Source, copies: pl.DataFrame) -> pl.DataFrame:
    times = read_table(path, _TIMES)[1].select("line", modified=pl.coalesce("^modified$", None))
    vague = copies["at"].is_null()
    rows = copies.filter(vague).join(times, "line", "left", maintain_order="left")
    orders = copies.select(order=pl.coalesce("^order$", pl.col("at") * None)).to_series()
    return copies.with_columns(orders.scatter(vague.arg_true(), unplaced.write_order(source, rows)))


def _cells(path: Path, paths: Path | None) -> tuple[Source, pl.DataFrame]:
    if path.is_dir() or path.suffix.lower() in cta.SUFFIXES:
        return cta.read(path, paths)
    if paths is not None:
        raise BadInput(f"{path}: a list of paths goes only with CTA's listing (*.json)")
    source, cells = read_table(path, COLUMNS)
    return source, _with_hpss_orders(source, _as_labelled(source, _with_stated_base(source, cells)))


def _with_stated_base(source: Source, cells: pl.DataFrame) -> pl.DataFrame:
    """Turn a column whose heading gives the checksums' base into the column `adler32`."""
    for column, base in _STATED_BASES.items():
        if column in cells.columns and "adler32" not in cells.columns:
            stated = cells.select("line", adler32=column)
            sums = values.adler32(source, stated, base).replace(NO_CHECKSUM, None)
            cells = cells.with_columns(sums)
    return cells


def _with_hpss_orders(source: Source, cells: pl.DataFrame) -> pl.DataFrame:
    """Turn HPSS's places, SECTION+OFFSET, into an order. Such an offset counts from the start of
    its section, so the place is no byte offset on the tape, whatever its heading.
    """
    for column in ("position", "order"):
        if cells.schema.get(column) != pl.String or not cells[column].str.contains(r"\d\+").any():
            continue
        parts = cells[column].str.extract_groups(r"^(?<section>[0-9]+)(?:\+(?<offset>[0-9]+))?$")
        section, offset = (
            parts.struct[name].fill_null(absent).cast(pl.Int64, strict=False)
            for name, absent in (("section", ""), ("offset", "0"))
        )
        sound = (section < 2 ** (63 - _OFFSET_BITS)) & (offset < 2**_OFFSET_BITS)
        sound |= cells[column].is_null()
        source.refuse(
            cells.select("line", cell=column),
            ~pl.lit(sound).fill_null(False),
            lambda row: f"the place {shown(row['cell'])} is not a SECTION+OFFSET of HPSS",
        )
        cells = cells.drop(column).with_columns(order=section, within_order=offset)
    return cells


def _refuse_contrary_order(source: Source, copies: pl.DataFrame, orders: pl.Series) -> None:
    """A position is used in place of an order, so it must not put the files in another."""
    rows = copies.select(
        "line", "file", "cartridge", "at", order=orders.cast(pl.Int64, strict=False)
    )
    rows = rows.drop_nulls().sort("cartridge", "order", "at")
    rows = rows.with_columns(pl.all().shift().name.suffix("_before"))
    source.refuse(
        rows,
        (pl.col("cartridge") == pl.col("cartridge_before")) & (pl.col("at") < pl.col("at_before")),
        lambda row: (
            f"{shown(row['file'])} comes after {shown(row['file_before'])} "
            f"({source.place(row['line_before'])}) by its order, but before it by its position "
            "or offset. Delete the column that is wrong. If the offset counts from the start of "
            "an HPSS section, give the order as SECTION+OFFSET"
        ),
    )


def _as_labelled(source: Source, cells: pl.DataFrame) -> pl.DataFrame:
    """Heed the columns that say what another column means."""
    if "unit" in cells.columns:
        source.refuse(
            cells,
            pl.col("unit").cast(pl.String).str.contains(r"(?i)^(?:[kmgtp]i?b?|blocks?)$"),
            lambda row: f"the unit is {shown(row['unit'])}; give each size in bytes, exactly",
        )
    if "cksum" in cells.columns and "checksum" not in cells.columns:
        cells = cells.rename({"cksum": "checksum"})
    if "checksum" not in cells.columns:
        return cells
    foreign = pl.lit(False)
    if "checksum_type" in cells.columns:
        kind = pl.col("checksum_type").cast(pl.String)
        foreign = ~kind.str.contains(r"(?i)^(?:ad|adler[-_ ]?(?:32)?|none)$").fill_null(True)
    if "adler32" in cells.columns:
        checksum = pl.col("checksum").cast(pl.String)
        short = checksum.str.contains(r"(?i)^(?:ad(?:ler(?:32)?)?[=:])?(?:0x)?[0-9a-f]{1,10}$")
        source.refuse(
            cells,
            pl.col("adler32").is_null() & short & ~foreign,
            lambda row: (
                f"adler32 is empty, but the checksum is {shown(row['checksum'])}. If that is an "
                "Adler-32, move it there. If not, delete its column"
            ),
        )
        return cells
    _refuse_unstated_kind(source, cells)
    source.refuse(
        cells,
        pl.col("checksum").is_not_null() & foreign,
        lambda row: (
            f"the checksum's type is {shown(row['checksum_type'])}, and only Adler-32 can be "
            "checked. Empty that cell or delete the column, to check by size alone"
        ),
    )
    return cells.rename({"checksum": "adler32"})


def _refuse_unstated_kind(source: Source, cells: pl.DataFrame) -> None:
    """A CRC, such as cksum(1) prints, looks like an Adler-32, and would fail every recall."""
    checksum = pl.col("checksum").cast(pl.String).str.to_lowercase()
    stated = checksum.is_in(values.NO_CHECKSUM_WORDS) | checksum.str.contains(r"^ad(?:ler|[:= ])")
    if "checksum_type" in cells.columns:
        stated |= pl.col("checksum_type").is_not_null()
    source.refuse(
        cells,
        checksum.is_not_null() & ~stated,
        lambda row: (
            f"nothing says what kind of checksum {shown(row['checksum'])} is. If it is an "
            "Adler-32, call its column 'adler32'. If not, as with what `cksum` prints, delete "
            "the column, to check by size alone"
        ),
    )


def locate(path: Path, paths: Path | None, refusal: Conflict) -> Conflict:
    """`compare` sees no lines, but its refusals quote the files at fault: find the first listed."""
    source, cells = _cells(path, paths)
    for name in quoted(str(refusal)):
        found = cells.filter(pl.col("file").cast(pl.String) == name)
        if found.height:
            return Conflict(f"{source.place(found['line'][0])}: {refusal}")
    return Conflict(f"{path}: {refusal}")


def _copies(source: Source, cells: pl.DataFrame, place: str) -> pl.DataFrame:
    second = f"second_{place}"
    optional = ("cartridge", place, "dataset", "adler32", "copy", "second_cartridge", second)
    cells = cells.with_columns(**{name: None for name in optional if name not in cells.columns})
    dataset = values.text(source, cells, "dataset", values.MAX_DATASET_BYTES, optional=True)
    first = cells.select(
        "line",
        file=values.text(source, cells, "file", values.MAX_FILE_NAME_BYTES),
        **_place(source, cells, "cartridge", place),
        size=values.whole(source, cells, "size"),
        dataset=values.look(dataset.fill_null("")),
        adler32=values.adler32(source, cells),
        copy=values.whole(source, cells, "copy", optional=True),
    )
    if place == "order" and "within_order" in cells.columns:
        first = first.with_columns(pl.col("at") * 2**_OFFSET_BITS + cells["within_order"])
    labels = values.text(source, cells, "second_cartridge", values.MAX_LABEL_BYTES, optional=True)
    labels = values.look(labels)
    twice = labels.fill_null("") != ""
    source.refuse(
        cells.filter(~twice),
        pl.col(second).is_not_null() & (pl.col(second).cast(pl.String) != "-1"),
        lambda _: f"there is a {second}, but no second_cartridge",
    )
    if not twice.any():
        return first
    seconds = first.filter(twice).with_columns(
        **_place(source, cells.filter(twice), "second_cartridge", second),
        copy=pl.col("copy").fill_null(1) + 1,
    )
    return pl.concat([first, seconds], rechunk=True)


def _place(source: Source, cells: pl.DataFrame, cartridge: str, at: str) -> dict[str, pl.Series]:
    """Read one copy's `cartridge` and `at` from the columns of these names."""
    labels = values.text(source, cells, cartridge, values.MAX_LABEL_BYTES, optional=True)
    place = {
        "cartridge": unplaced.unnumbered(values.look(labels)),
        "at": values.whole(source, cells, at, optional=True),
    }
    source.refuse(
        cells.select("line", **place),
        pl.col("cartridge").str.ends_with(TRANCHE) & pl.col("at").is_not_null(),
        lambda _: (
            f"the {at} has no {cartridge} beside it. Give that in a column {cartridge!r}, or "
            "leave out both"
        ),
    )
    return place


def _overlap(row: Row) -> str:
    return (
        f"{shown(row['file'])} at {row['at']:,} on cartridge {shown(row['cartridge'])} overlaps "
        f"{shown(row['file_before'])}, {row['size_before']:,} bytes at {row['at_before']:,}"
    )


def _to_arrow(files: pl.DataFrame) -> pa.Table:
    """It empties `files`, so that only one column at a time is in memory twice."""
    rows, columns = 2**31 // values.MAX_DATASET_BYTES - 1, []  # what fits 32-bit offsets
    orders = [x for x in ORDERS if x in files.columns and files[x].null_count() < files.height]
    schema = pa.schema(map(WITH_ORDERS.field, [*SCHEMA.names, *orders]))
    for field in schema:
        column = files.drop_in_place(field.name)
        pieces = (column.slice(start, rows) for start in range(0, len(column), rows))
        arrays = [piece.to_arrow().cast(field.type) for piece in pieces]
        columns.append(pa.chunked_array(arrays, field.type))
    return pa.table(columns, schema=schema)


def _frame(table: pa.Table) -> pl.DataFrame:
    """With every column of `WITH_ORDERS`."""
    files = pl.DataFrame(table.select([x for x in WITH_ORDERS.names if x in table.column_names]))
    absent = {name: pl.lit(None, pl.Int64) for name in ORDERS if name not in files.columns}
    return files.with_columns(**absent).select(WITH_ORDERS.names)


class Changes(NamedTuple):
    """Known files come with their `id`."""

    added: pa.Table
    moved: pa.Table  # the same content
    # Another content, or retired, with the column `retired`. Also those that have gained a
    # checksum, which their staged copies were not checked against: see the column `gained`.
    # That column also marks a retired file that returns with its content.
    corrected: pa.Table


def listed(known: pa.Table) -> NDArray[np.bool_]:
    """Which files are not retired."""
    if "retired" not in known.column_names:
        return np.ones(len(known), np.bool_)
    return ~np.asarray(known["retired"], np.bool_)


def retire(known: pa.Table, offered: pa.Table) -> Changes:
    """`offered` has the files' names."""
    if offered.column_names != ["file"] or not len(offered):
        raise BadInput("the files to retire must come as a table with the one column `file`")
    source, rows = Source("the files to retire", "row"), pl.DataFrame(offered)
    names = values.text(source, rows.with_row_index("line", 1), "file", values.MAX_FILE_NAME_BYTES)
    ids = rows_of(names, pl.Series(known["file"]))
    if ABSENT in ids:
        raise NotFound(f"the inventory has no file named {shown(names[int(ids.argmin())])}")
    ids = np.unique(ids[listed(known)[ids]])
    files = _frame(known.take(ids)).with_columns(id=ids)
    return Changes(SCHEMA.empty_table(), SCHEMA.empty_table(), _with_ids(files, retired=True))


def _with_ids(files: pl.DataFrame, retired: bool | None = None) -> pa.Table:
    table = _to_arrow(files).add_column(0, "id", files["id"].to_arrow())
    if retired is None:
        return table
    table = table.append_column("retired", pa.array(np.full(len(table), retired)))
    if "gained" in files.columns and files["gained"].any():
        table = table.append_column("gained", files["gained"].to_arrow())
    return table


def compare(
    known: pa.Table,
    offered: pa.Table,
    correct: bool = False,
    unchanged: bool = False,
    differing: NDArray[np.bool_] | None = None,
) -> Changes:
    """A file may move, or gain a checksum, a dataset or a second copy. Only to `correct` may it
    change otherwise. One that was retired comes back as it is offered.

    An entry with no checksum may move or gain one only on the word that its file is `unchanged`.
    `differing` says for each known file whether a scan has found it changed.
    """
    estimated = is_estimated(offered)
    offer = _checked(offered)
    held = _frame(known)
    ids = pl.Series("id", rows_of(offer["file"], held["file"]))
    new = offer.filter(ids == ABSENT)
    offer = offer.with_columns(ids).filter(ids != ABSENT)
    both = offer.hstack(held.select(pl.exclude("file").name.prefix("old_"))[offer["id"]])
    both = both.with_columns(lone=pl.col("second_cartridge").is_null())
    both = both.with_columns(values.look(both["old_dataset"]))
    is_named = _LIBRARIES_NAMED.items() <= (offered.schema.metadata or {}).items()
    is_stated = _REWRITTEN.items() <= (offered.schema.metadata or {}).items()
    stays = listed(known)
    other = ~stays[both["id"].to_numpy()]
    if SPARE in offered.column_names:
        lowest = pl.Series(offered[SPARE]).filter(ids != ABSENT).fill_null(0)
        both = _without_spares(both, lowest.set(pl.Series(other), 0))
    both = unplaced.with_known_places(
        both.with_columns(retired=pl.Series(other)), correct, is_named
    )
    found = differing is not None and pl.Series(differing[both["id"].to_numpy()])
    both = both.with_columns(differing=found)
    if correct:
        other |= both.select(_rewritten(pl.col("differing") | is_stated)).to_series().to_numpy()
    dataset = pl.when(pl.col("dataset") != "").then("dataset").otherwise("old_dataset")
    corrected = _with_known_orders(both.filter(other)).with_columns(dataset)
    corrected = corrected.select("id", *WITH_ORDERS.names, gained=_returns_unchanged())
    both = _matched(both.filter(~other) if corrected.height else both)
    moved = _moves(_with_known_orders(both), correct)
    if not (correct or unchanged):
        _refuse_unproven(both.filter(pl.col("old_adler32") == NO_CHECKSUM))
    del offered, offer, both
    if not estimated:
        stays[moved["id"]] = stays[corrected["id"]] = False
        arriving = pl.concat(part.select(WITH_ORDERS.names) for part in (new, moved, corrected))
        _refuse_overlaps(held.filter(stays), arriving)
    corrected, moved = (
        pl.concat([corrected, moved.filter("gained")]),
        moved.filter(~moved["gained"]),
    )
    return Changes(_to_arrow(new), _with_ids(moved), _with_ids(corrected, retired=False))


def _without_spares(both: pl.DataFrame, lowest: pl.Series) -> pl.DataFrame:
    """Keep copies after the second from displacing others, unless they show another content.

    A row of such copies alone gets the places of its entry. One that begins with copy 2 tells only
    of that, if its entry has a first copy elsewhere, and that second or none. So does any row of a
    listing of second copies, unless it begins with its entry's first.
    """
    summed = pl.min_horizontal("adler32", "old_adler32") != NO_CHECKSUM
    same = pl.col("size") == pl.col("old_size")
    same &= ~summed | (pl.col("adler32") == pl.col("old_adler32"))
    second = pl.col("cartridge")
    is_second = (pl.col("old_second_cartridge").fill_null(second) == second) & (lowest == 2)
    has_first = pl.col("old_cartridge").ne_missing(pl.col("old_second_cartridge"))
    is_second |= has_first & (lowest == _ALL_SECONDS)
    is_second &= pl.col("old_cartridge") != second
    both = both.with_columns(unplaced.take("second_", "", same & is_second))
    same &= lowest > 2
    return both.with_columns(
        column for copy in unplaced.COPIES for column in unplaced.take(copy, f"old_{copy}", same)
    )


def _matched(both: pl.DataFrame) -> pl.DataFrame:
    """Make a row with one place tell of the copy that its entry has on that cartridge, or else in
    that library. So it cannot take the other copy away.
    """
    to_first, to_second = (unplaced.nearness("", old) for old in ("old_", "old_second_"))
    is_second = pl.col("second_cartridge").is_null() & ((to_second > to_first) | (to_second == 2))
    is_first = pl.col("second_cartridge") == pl.col("cartridge")
    is_its_only = pl.col("old_second_cartridge").is_null() & _same_place("", "old_")
    is_first &= is_its_only | (unplaced.has_two_copies("old_") & (to_first > to_second))
    both = both.with_columns(is_first=is_first, lone=pl.col("lone") & ~is_second.fill_null(False))
    both = both.with_columns(unplaced.take("second_", "", is_second))
    return both.with_columns(unplaced.take("second_", "old_second_", pl.col("is_first")))


def _rewritten(is_stated: pl.Expr) -> pl.Expr:
    """In a correction, only equal checksums show that a file has its old content, if it is at a new
    place or `is_stated` to be written anew. Nothing shows that what was read earlier had a checksum
    that is given only now.
    """

    def differs(column: str) -> pl.Expr:
        return pl.col(column) != pl.col(f"old_{column}")

    summed = pl.col("adler32") != NO_CHECKSUM
    unproven = _elsewhere("") | _second_has_moved() | is_stated
    return differs("size") | pl.when(summed).then(differs("adler32")).otherwise(unproven)


def _returns_unchanged() -> pl.Expr:
    """A retired file that returns with its checksum has its content, unless it is `differing`."""
    same = (pl.col(it) == pl.col(f"old_{it}") for it in ("size", "adler32"))
    is_summed = pl.col("adler32") != NO_CHECKSUM
    return pl.all_horizontal("retired", is_summed, ~pl.col("differing"), *same)


def _second_has_moved() -> pl.Expr:
    seconds = pl.col("second_cartridge", "old_second_cartridge").is_not_null()
    return pl.all_horizontal(seconds) & _elsewhere("second_")


def _refuse_unproven(both: pl.DataFrame) -> None:
    """Without a checksum, a repack and a rewrite at the same size read alike in a listing."""

    def has_first(prefix: str) -> pl.Expr:
        return pl.col(f"{prefix}cartridge").ne_missing(pl.col(f"{prefix}second_cartridge"))

    guessed = both.filter("lone", pl.col("second_cartridge").is_not_null())["file"]
    if len(guessed):
        raise Conflict(
            f"{shown(guessed[0])} is in another library already, and its entry has no checksum to "
            "show that this is the same file. If it is, add it with --second-copies"
        )
    moves = (has_first("") & has_first("old_") & _elsewhere("")) | _second_has_moved()
    doubts = both.filter(moves | (pl.col("adler32") != NO_CHECKSUM)).select("file", moves=moves)
    if doubts.height:
        file, moved = doubts.row(0)
        more = f" ({doubts.height - 1:,} more like it)" if doubts.height > 1 else ""
        raise Conflict(
            f"{shown(file)} {'is at a new place' if moved else 'gains a checksum'}{more}, and its "
            "entry has no checksum to show that its content is the same. If it is, as after a "
            "repack, add it with --unchanged. If it may have been written anew, use "
            "`carousel inventory correct`, which lists the outputs of the old content as outdated"
        )


def _elsewhere(copy: str) -> pl.Expr:
    """Say whether an offered copy is at neither place of its entry, as far as those are known."""
    return ~pl.any_horizontal(
        _same_place(copy, old) | (unplaced.is_guessed(old) & unplaced.covers(old, copy))
        for old in ("old_", "old_second_")
    )


def _same_place(one: str, other: str) -> pl.Expr:
    """Each is the prefix of a copy's columns. Offsets count unless both have an order."""

    def same(column: str) -> pl.Expr:
        return pl.col(one + column) == pl.col(other + column)

    ordered = pl.min_horizontal(f"{one}order", f"{other}order") != unplaced.ROUGH
    there = pl.when(ordered).then(same("order")).fill_null(same("position"))
    return (same("cartridge") & there).fill_null(False)


def with_guesses(files: pa.Table, guesser: unplaced.Guesser) -> pa.Table:
    """Fill in the places that a table leaves out. It may have further columns."""
    if not (files["position"].null_count or files["second_position"].null_count):
        return files
    table = _to_arrow(guesser.placed(_frame(files)))
    for name in set(files.column_names).difference(WITH_ORDERS.names):
        table = table.add_column(0 if name == "id" else table.num_columns, name, files[name])
    return table


def as_rewritten(offered: pa.Table) -> pa.Table:
    """Add the operator's word that these files were written anew."""
    return offered.replace_schema_metadata((offered.schema.metadata or {}) | _REWRITTEN)


def is_estimated(offered: pa.Table) -> bool:
    """Say whether its positions are estimates. Those of two listings may harmlessly overlap."""
    return _ESTIMATED.items() <= (offered.schema.metadata or {}).items()


def require_columns(offered: pa.Table) -> None:
    names = [*SCHEMA.names, *(name for name in ORDERS if name in offered.column_names)]
    spare = [pa.field(SPARE, pa.int8())] * (SPARE in offered.column_names)
    if not offered.schema.equals(pa.schema([*map(WITH_ORDERS.field, names), *spare])):
        wanted = ", ".join(f"{field.name} {field.type}" for field in SCHEMA)
        raise BadInput(f"an uploaded inventory must have exactly these columns: {wanted}")


def _checked(offered: pa.Table) -> pl.DataFrame:
    """An upload need not have come from `read`."""
    require_columns(offered)
    source = Source("the uploaded inventory", "row")
    offer = _frame(offered).with_row_index("line", offset=1)
    copies = _copies(source, offer, "position").head(offer.height)
    offer = offer.with_columns(unplaced.unnumbered(offer["cartridge"]))
    source.refuse(
        offer.filter(repeated(offer["file"])),
        ~pl.col("file").is_first_distinct(),
        lambda row: f"{shown(row['file'])} is listed twice",
    )
    second = pl.col("second_cartridge") != ""
    return offer.drop("line").with_columns(
        copies["dataset"],
        copies["adler32"],
        pl.when(second).then(unplaced.unnumbered(offer["second_cartridge"].fill_null("-"))),
        pl.when(second).then("second_position").otherwise(-1),
        pl.when(second).then("second_order"),
    )


def _with_known_orders(both: pl.DataFrame) -> pl.DataFrame:
    """Give a known place its order if a row has only its offset, as from `inventory list`."""
    return both.with_columns(
        pl.when(
            pl.col(f"{copy}order").fill_null(unplaced.ROUGH) == unplaced.ROUGH,
            _same_place(copy, f"old_{copy}"),
            ~unplaced.is_guessed(f"old_{copy}"),
        )
        .then(f"old_{copy}order")
        .otherwise(f"{copy}order")
        .alias(f"{copy}order")
        for copy in unplaced.COPIES
    )


def _moves(both: pl.DataFrame, correct: bool) -> pl.DataFrame:
    facts, kept = WITH_ORDERS.names[1:], []
    for column, absent in layout.FIXED.items():
        now, old = pl.col(column), pl.col(f"old_{column}")
        clash = both.filter((now != old) & (now != absent) & (old != absent))
        if clash.height and not correct:
            file, *pair = clash.select("file", now, old).row(0)
            here, there = (layout.shown_fact(column, value) for value in pair)
            more = f" ({clash.height - 1:,} more like it)" if clash.height > 1 else ""
            raise Conflict(
                f"{shown(file)} is in the inventory with {column} {there}, not {here}{more}. "
                "If the listing is right, use `carousel inventory correct`"
            )
        kept.append(pl.when(now != absent).then(now).otherwise(old))
    only_second = pl.col("cartridge").eq_missing(pl.col("second_cartridge"))
    had_first = pl.col("old_cartridge").ne_missing(pl.col("old_second_cartridge"))
    no_second = pl.col("second_cartridge").is_null()
    for keep, columns in (
        (only_second & had_first, ("cartridge", "position", "order")),
        (no_second, ("second_cartridge", "second_position", "second_order")),
    ):
        kept += [pl.when(keep).then(f"old_{c}").otherwise(c).alias(c) for c in columns]
    changed = pl.any_horizontal(pl.col(c).ne_missing(pl.col(f"old_{c}")) for c in facts)
    gained = pl.col("adler32") != pl.col("old_adler32")
    return both.with_columns(kept).filter(changed).select("id", *WITH_ORDERS.names, gained=gained)


def _refuse_overlaps(staying: pl.DataFrame, arriving: pl.DataFrame) -> None:
    arriving, staying = _places(arriving).with_columns(offered=True), _places(staying)
    staying = staying.filter(pl.col("cartridge").is_in(arriving["cartridge"].unique().implode()))
    copies = pl.concat([arriving, staying.with_columns(offered=False)])
    found = layout.clashes(copies, ordinal=False).filter(
        pl.col("offered") | pl.col("offered_before")
    )
    if found.height:
        raise Conflict(
            f"{_overlap(found.row(0, named=True))}. After a repack, list the new places of "
            "a cartridge's old files before, or along with, the files that replace them, "
            "or retire those that are gone"
        )


def _places(files: pl.DataFrame) -> pl.DataFrame:
    seconds = files.filter(pl.col("second_cartridge") != pl.col("cartridge"))
    return pl.concat(
        rows.select("file", "size", cartridge=f"{copy}cartridge", at=f"{copy}position").filter(
            rows[f"{copy}order"].ne_missing(unplaced.GUESSED)
        )
        for rows, copy in zip((files, seconds), unplaced.COPIES, strict=True)
    )
