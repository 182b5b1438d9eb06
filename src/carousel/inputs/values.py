"""Turns a column of cells into names, exact numbers or checksums, or refuses it."""

from typing import Literal

import polars as pl

from carousel.errors import BadInput
from carousel.inputs.source import Row, Source, shown
from carousel.protocol.base import NO_CHECKSUM

MAX_FILE_NAME_BYTES = 4_096
MAX_LABEL_BYTES = 255  # cartridges and tasks
MAX_DATASET_BYTES = 1_024
# A petabyte: beyond any cartridge, and exact as a float.
MAX_NUMBER = 10**15
FEW_CELLS = 1_000  # are checked more quickly one by one than by a query

# One comma or dot could be a decimal mark, so it takes two, in some number of the table, to show
# that they group digits.
_GROUPED = (
    r"^[0-9]{1,3}(?:(?:[ _'\u00a0\u202f\u2019][0-9]{3})+|(?:,[0-9]{3}){2,}|(?:\.[0-9]{3}){2,})$"
)
_ONCE_GROUPED = r"^[1-9][0-9]{0,2}[.,][0-9]{3}$"
# Joiners do show between the letters of some scripts, and in emoji.
_UNSEEN = r"[\p{Cf}--\u200c\u200d]|(^|[ -~])\p{Cf}+|\p{Cf}+([ -~]|$)"
ODD = r"[^ -~]|  |^ | $"  # only such a name can differ from its `look`
_NUMBER_COLUMNS = ("size", "position", "second_position")
NO_CHECKSUM_WORDS = ["", "-", "-1", "none", "(none)", "null", "na", "n/a", "nan"]
Base = Literal[10, 16]
_HEX_PREFIX = r"^(?:(?:adler-?32|ad)\s*[:= ]\s*)?(?:0x)?"


def text(
    source: Source, frame: pl.DataFrame, column: str, max_bytes: int, optional: bool = False
) -> pl.Series:
    kind = frame.schema[column]
    if not (kind.is_integer() or kind in (pl.String, pl.Categorical, pl.Enum, pl.Null)):
        raise BadInput(f"{source.name}: column {column!r} must hold text, not {kind}")
    if kind == pl.String and frame.height <= FEW_CELLS and _plainly_good(frame[column], max_bytes):
        return frame[column]
    cell = pl.col(column)
    frame = frame.select("line", cell.cast(pl.String))
    if not optional:
        source.refuse(frame, cell.is_null() | (cell == ""), lambda _: f"{column} is empty")
    source.refuse(
        frame,
        cell.str.len_bytes() > max_bytes,
        lambda row: f"{column} {shown(row[column])} is longer than {max_bytes:,} bytes",
    )
    source.refuse(
        frame,
        cell.str.contains(r"[\x00-\x1f\x7f]"),
        lambda row: f"{column} {shown(row[column])} has a control character",
    )
    return frame[column]


def _plainly_good(cells: pl.Series, max_bytes: int) -> bool:
    texts = cells.to_list()
    if not all(texts):
        return False
    return "".join(texts).isprintable() and all(len(it.encode()) <= max_bytes for it in texts)


def look(names: pl.Series) -> pl.Series:
    """The same text for names that a reader cannot tell apart: by their spaces, by characters that
    do not show, or by how their accents are encoded.
    """
    odd = names.str.contains(ODD).fill_null(False)
    if not odd.any():
        return names
    plain = names.filter(odd).str.normalize("NFC").str.replace_all(_UNSEEN, "${1}${2}")
    plain = plain.str.replace_all(r"\s+", " ").str.strip_chars()
    return names.clone().scatter(odd.arg_true(), plain)


def whole(source: Source, frame: pl.DataFrame, column: str, optional: bool = False) -> pl.Series:
    """Exact, non-negative integers."""
    cells = frame[column]
    if cells.dtype.is_integer() or cells.dtype == pl.Null:
        numbers = cells.cast(pl.Int64, strict=False)
    elif cells.dtype in (pl.String, pl.Float64, pl.Decimal):
        numbers = _parse_whole(cells.cast(pl.String), frame)
    else:
        raise BadInput(f"{source.name}: column {column!r} must hold integers, not {cells.dtype}")

    def cause(row: Row) -> str:
        if row["cell"] is None:
            return f"{column} is empty"
        if row["number"] is not None:
            return f"{column} {shown(row['cell'])} is not between 0 and {MAX_NUMBER:,}"
        return (
            f"{column} {shown(row['cell'])} is not an exact whole number; "
            "give every digit, with no unit, exponent, separator or rounding"
        )

    wrong = ~pl.col("number").is_between(0, MAX_NUMBER).fill_null(False)
    if optional:
        wrong &= pl.col("cell").is_not_null()
    source.refuse(frame.select("line", cell=cells, number=numbers), wrong, cause)
    return numbers


def _parse_whole(cells: pl.Series, frame: pl.DataFrame) -> pl.Series:
    numbers = cells.cast(pl.Int64, strict=False)
    if numbers.null_count() == cells.null_count():
        return numbers
    cell = pl.lit(cells).str.replace(r"[.,]00?$", "")
    grouped = cell.str.contains(_GROUPED)
    beside = [frame[c] for c in _NUMBER_COLUMNS if frame.schema.get(c) == pl.String]
    for mark in ",.":
        twice = rf"^[0-9]{{1,3}}(?:[{mark}][0-9]{{3}}){{2}}"
        if any(column.str.contains(twice).any() for column in (cells, *beside)):
            grouped |= cell.str.contains(_ONCE_GROUPED) & cell.str.contains(mark, literal=True)
    digits = pl.when(grouped).then(cell.str.replace_all(r"[^0-9]", "")).otherwise(cell)
    return pl.select(digits.cast(pl.Int64, strict=False).alias(cells.name)).to_series()


def adler32(source: Source, frame: pl.DataFrame, base: Base | None = None) -> pl.Series:
    """Read the column `adler32` as integers, with NO_CHECKSUM for none.

    Where no `base` is stated, the cells themselves must show it.
    """
    cells = frame["adler32"]
    if cells.dtype == pl.Null or (cells.dtype.is_integer() and base != 16):
        numbers = cells.cast(pl.Int64, strict=False)
        given = cells.is_not_null() & numbers.ne_missing(NO_CHECKSUM)
    else:
        lower = text(source, frame, "adler32", MAX_LABEL_BYTES, optional=True).str.to_lowercase()
        given = ~lower.fill_null("").is_in(NO_CHECKSUM_WORDS)
        base = base or _evident_base(source, frame.select("line", cell=lower).filter(given))
        if base == 10:
            numbers = lower.cast(pl.Int64, strict=False)
        else:
            digits = lower.str.replace(_HEX_PREFIX, "").str.extract(r"^([0-9a-f]{1,8})$")
            numbers = digits.str.to_integer(base=16)
    form = "a number below 2**32" if base == 10 else "8 hex digits, such as 0a1b2c3d"
    checked = frame.select("line", cell=cells, given=given, number=numbers)
    source.refuse(
        checked,
        pl.col("given") & ~pl.col("number").is_between(0, 2**32 - 1).fill_null(False),
        lambda row: f"adler32 {shown(row['cell'])} is not {form}",
    )
    return checked.select(adler32=pl.when("given").then("number").otherwise(NO_CHECKSUM))["adler32"]


def _evident_base(source: Source, rows: pl.DataFrame) -> Base:
    """Only hex has letters or is padded to 8 digits, and only decimal has more than 8."""
    cells = rows["cell"]
    if not cells.str.contains(r"^[0-9]+$").all():
        return 16
    if cells.str.contains(r"^[0-9]{9}").any():
        return 10
    if not cells.str.contains(r"^0[0-9]{7}$").any():
        source.refuse(
            rows,
            ~pl.col("cell").str.contains(r"^0*[0-9]$"),
            lambda row: (
                f"adler32 {shown(row['cell'])} could be hex or decimal, and no other row shows "
                "which. Call its column 'adler32_hex' or 'adler32_decimal'"
            ),
        )
    return 16
