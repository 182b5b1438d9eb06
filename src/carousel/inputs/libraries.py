"""Puts a listing's cartridges in their libraries. The inventory names them LIBRARY:LABEL."""

from collections.abc import Collection
from typing import NamedTuple

import polars as pl

from carousel.errors import NotFound
from carousel.inputs.source import Source, shown
from carousel.protocol.tape import MAIN, TRANCHE, qualified


class Shelving(NamedTuple):
    """What is known of a listing beside its own columns."""

    known: Collection[str] = (MAIN,)  # the libraries that there are
    library: str | None = None  # of the rows that name none; by default `main`
    second: bool = False  # it lists second copies


def names_libraries(cells: pl.DataFrame, shelving: Shelving) -> bool:
    """Say whether no row is in `main` only because nothing says where it is."""
    places = pl.col("^(cartridge|library)$").cast(pl.String).replace("", None)
    named = pl.coalesce(places, pl.lit(shelving.library, pl.String)).is_not_null()
    return bool(cells.select(named.all()).item())


def shelved(source: Source, cells: pl.DataFrame, shelving: Shelving) -> pl.DataFrame:
    """Return the cells with each library's name before its cartridges' labels."""

    def unknown(name: str) -> str:
        return f"there is no library {shown(name)}, only {', '.join(shelving.known)}"

    if (default := shelving.library or MAIN) not in shelving.known:
        raise NotFound(unknown(default))
    if len(shelving.known) == 1:  # a site's listing may name its own robots
        return cells
    library, prefixes = pl.lit(default), {it: qualified(it, "") for it in shelving.known}
    cells = cells.with_columns(
        cartridge=pl.coalesce(
            pl.col("^cartridge$").cast(pl.String).replace("", None), pl.lit(TRANCHE)
        )
    )
    if "second_library" in cells.columns:
        given = pl.col("second_library").cast(pl.String) != ""
        label = pl.col("^second_cartridge$").cast(pl.String).replace("", None)
        cells = cells.with_columns(
            second_cartridge=pl.coalesce(label, pl.when(given).then(pl.lit(TRANCHE)))
        )
    for copy in (it for it in ("", "second_") if f"{it}cartridge" in cells.columns):
        if f"{copy}library" in cells.columns:
            library = pl.col(f"{copy}library").cast(pl.String).replace("", None).fill_null(library)
        source.refuse(
            cells.select("line", name=library),
            ~pl.col("name").is_in(list(prefixes)),
            lambda row: unknown(row["name"]),
        )
        label = pl.col(f"{copy}cartridge").cast(pl.String)
        named = pl.any_horizontal(label.str.starts_with(it) for it in prefixes.values() if it)
        prefix = (
            pl.when(named | (label == "")).then(pl.lit("")).otherwise(library.replace(prefixes))
        )
        cells = cells.with_columns((prefix + label).alias(f"{copy}cartridge"))
    return cells
