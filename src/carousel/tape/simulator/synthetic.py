"""Cartridges for a scenario's inventory, scaled down, with bytes that a checker can derive."""

import zlib
from collections.abc import Iterator
from pathlib import Path

import polars as pl
import pyarrow as pa

from carousel.tape.simulator import cartridge, recipe


def build(folder: Path, inventory: pa.Table, size_scale: int, recipes: bool = False) -> pa.Table:
    """Write the cartridges, and return the inventory as the cluster sees it, in the same order.

    Sizes are rounded up, so that what fits under a scaled cap also fits under the true one.
    With `recipes`, the cartridges hold no bytes.
    """
    shelf = cartridge.Shelf(folder)
    folder.mkdir(parents=True, exist_ok=True)
    files = pl.DataFrame(inventory).with_columns(length=-(-pl.col("size") // size_scale))
    rows = files.select("cartridge", "position").with_row_index().sort("cartridge", "position")
    starts, adler32s = [], []
    for label, on_tape in rows.group_by("cartridge", maintain_order=True).agg("index").iter_rows():
        part = files[on_tape]
        columns = (part[name].to_list() for name in ("file", "position", "size", "length"))
        index = cartridge.Index(*columns)
        index.adler32s = list(map(recipe.adler32, index.names, index.lengths)) if recipes else []
        header = cartridge.RECIPE_HEADER if recipes else cartridge.HEADER
        cartridge.write(shelf.path(label), index, () if recipes else _fill(index), header)
        adler32s.append(pl.Series([f"{value:08x}" for value in index.adler32s], dtype=pl.String))
        gap = pl.col("position") - (pl.col("position") + pl.col("size")).shift(fill_value=0)
        start = (gap // size_scale + pl.col("length").shift(fill_value=0)).cum_sum()
        starts.append(part.select(start).to_series())
    back = rows["index"].arg_sort()
    scaled = files.with_columns(
        size="length", position=pl.concat(starts)[back], adler32=pl.concat(adler32s)[back]
    )
    return scaled.drop("length").to_arrow()


def _fill(index: cartridge.Index) -> Iterator[bytes]:
    for name, length in zip(index.names, index.lengths, strict=True):
        adler32 = zlib.adler32(b"")
        for piece in recipe.pieces(name, length):
            adler32 = zlib.adler32(piece, adler32)
            yield piece
        index.adler32s.append(adler32)
