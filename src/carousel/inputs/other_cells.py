"""The texts in a task table's other columns, which must not name a file.

However many columns they come from, they travel in two: for each row, a list of its texts and a
list of their headings.
"""

import polars as pl
import pyarrow as pa

from carousel.errors import BadInput
from carousel.inputs.values import MAX_FILE_NAME_BYTES

COLUMNS = {"other_headings": "heading", "other_texts": "text"}
TYPE = pa.large_list(pa.large_string())


def attach(rows: pl.DataFrame, cells: pl.DataFrame) -> pl.DataFrame:
    """`cells` has `line`, `heading` and `text`. They replace any that `rows` has."""
    rows = rows.drop(COLUMNS, strict=False)
    cells = cells.filter(pl.col("text").str.len_bytes() <= MAX_FILE_NAME_BYTES)
    if not cells.height:
        return rows
    return rows.join(cells.group_by("line").agg(**COLUMNS), "line", "left", maintain_order="left")


def of(rows: pl.DataFrame) -> pl.DataFrame:
    """The cells that were attached."""
    if not any(column in rows.columns for column in COLUMNS):
        return rows.select("line", heading=pl.lit(""), text=pl.lit("")).clear()
    try:
        return rows.select("line", *COLUMNS).explode(*COLUMNS).rename(COLUMNS).drop_nulls()
    except (pl.exceptions.ColumnNotFoundError, pl.exceptions.ShapeError) as error:
        raise BadInput("the selection must have a heading for each of its other texts") from error
