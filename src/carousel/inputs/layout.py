"""Tape copies: one row for each place where a file lies, with `cartridge` and `at`."""

import polars as pl

from carousel.inputs import unplaced
from carousel.inputs.lookup import repeated
from carousel.inputs.source import Row, Source, shown
from carousel.protocol.base import NO_CHECKSUM

# Keeps estimates sane when an order counts blocks rather than files.
LARGE_CARTRIDGE_BYTES = 20 * 10**12
# What cannot change about a file, and the value that stands for not known.
FIXED = {"size": -1, "adler32": NO_CHECKSUM, "dataset": ""}


def shown_fact(column: str, value: object) -> str:
    return f"{value:08x}" if column == "adler32" else shown(value)


def without_repeats(source: Source, copies: pl.DataFrame) -> pl.DataFrame:
    """Drop rows that only repeat a copy, and refuse rows that contradict another."""
    again = copies.with_row_index("row").filter(repeated(copies["file"]))
    for column, absent in FIXED.items():
        _refuse_change(source, again.filter(pl.col(column) != absent), column, "file")
    _refuse_change(source, again.drop_nulls("at"), "at", "file", "cartridge")
    _refuse_change(source, again.drop_nulls("copy"), "cartridge", "file", "copy")
    if not again.height:
        return copies
    # What one row of a file leaves out, another may give.
    filled = again.select(
        pl.col("adler32", "dataset").max().over("file"),
        pl.col("at").max().over("file", "cartridge"),
    )
    copies = copies.with_columns(
        copies[column].scatter(again["row"], filled[column]) for column in filled.columns
    )
    repeat = ~pl.struct("file", "cartridge").is_first_distinct()
    spare = again.filter(repeat | unplaced.says_nothing_new())["row"]
    return copies.filter(~pl.int_range(pl.len(), dtype=pl.UInt32).is_in(spare.implode()))


def _refuse_change(source: Source, rows: pl.DataFrame, column: str, *keys: str) -> None:
    def cause(row: Row) -> str:
        here, there = shown_fact(column, row[column]), shown_fact(column, row["first"])
        what = "position" if column == "at" else column
        return (
            f"{shown(row['file'])} has {what} {here} here, "
            f"but {there} at {source.place(row['first_line'])}"
        )

    rows = rows.with_columns(
        first=pl.col(column).first().over(keys), first_line=pl.col("line").first().over(keys)
    )
    source.refuse(rows, pl.col(column) != pl.col("first"), cause)


def _along_tape(copies: pl.DataFrame) -> pl.DataFrame:
    tape = pl.col("cartridge").cast(pl.Categorical).to_physical()
    return copies.select("at", "size", tape=tape).with_row_index("row").sort("tape", "at", "size")


def clashes(copies: pl.DataFrame, ordinal: bool) -> pl.DataFrame:
    """Copies that begin inside the one before them, whose columns follow as `*_before`."""
    length = 1 if ordinal else pl.col("size").shift()
    inside = (pl.col("tape").diff() == 0) & (pl.col("at") < pl.col("at").shift() + length)
    pairs = _along_tape(copies).with_columns(before=pl.col("row").shift()).filter(inside)
    before = copies[pairs["before"]].select(pl.all().name.suffix("_before"))
    return copies[pairs["row"]].hstack(before)


def offsets_from_order(copies: pl.DataFrame) -> pl.Series:
    """Estimated byte offsets: the sizes of earlier files, and the mean size for each one unlisted.

    Allowing for unlisted files puts a later listing of a cartridge's tail after its head.
    """
    at, size = pl.col("at"), pl.col("size")
    unlisted = (at - at.shift().fill_null(0) - 1).clip(0)
    guess = pl.min_horizontal(size.mean().cast(pl.Int64), LARGE_CARTRIDGE_BYTES // (at.max() + 1))
    offset = ((unlisted * guess + size).cum_sum() - size).over("tape")
    return _along_tape(copies).select("row", at=offset).sort("row")["at"]


def one_row_a_file(copies: pl.DataFrame) -> pl.DataFrame:
    """A file's lowest-numbered copy is its first, the next its second; any others are left out.

    A file listed only as a later copy gets that place as both, so that listings of its two
    cartridges can be added in either order.
    """
    copies = copies.with_row_index("row")
    several = repeated(copies["file"])
    later = pl.col("copy") > 1
    place = pl.col("^(cartridge|at|order)$")
    single = copies.filter(~several).with_columns(pl.when(later).then(place).name.prefix("second_"))
    ranked = copies.filter(several).sort(pl.col("copy").fill_null(1), "row")
    paired = ranked.with_columns(
        pl.col("row").min().over("file"), place.shift(-1).over("file").name.prefix("second_")
    ).filter(pl.col("file").is_first_distinct())
    files = pl.concat([single, paired]).sort("row") if paired.height else single
    second = pl.when(pl.col("second_cartridge").is_null()).then(-1).otherwise("second_at")
    return files.with_columns(position="at", second_position=second)
