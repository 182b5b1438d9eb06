"""The index of bundles' members: Parquet files that stay on disk, and are scanned when asked.

A member's name is its bundle's, a slash, and its own. The latest file that has a bundle counts.
"""

from collections.abc import Sequence
from pathlib import Path

import numpy as np
import polars as pl
import pyarrow as pa
from msgspec.structs import replace

from carousel.core.catalog.bulk import FIELD
from carousel.errors import BadInput, Conflict
from carousel.inputs import selection, values
from carousel.inputs.archive import Archive
from carousel.inputs.lookup import ABSENT
from carousel.inputs.source import Source, shown
from carousel.protocol import members, patterns
from carousel.protocol.arity import Arity
from carousel.protocol.base import NO_CHECKSUM
from carousel.protocol.commands import MAX_INPUTS_PER_TASK

# What a client uploads. `offset` and `stored` give a range of the bundle, and `form` what it holds.
SCHEMA = pl.Schema(
    dict.fromkeys(("bundle", "name", "form", "checksum"), pl.String())
    | dict.fromkeys(("offset", "stored", "size"), pl.Int64())
)
FORMS = ("plain", "deflated", "tar")
MAX_PATTERNS = 100  # with wildcards
ROWS_PER_GROUP = 16_384
_CHECKSUM = r"^(sha256:[0-9a-f]{64}|md5:[0-9a-f]{32})$"
_BAD_NAME = r"(^|/)\.{0,2}(/|$)|[\x00-\x1f\x7f]"
_LAST_CHARACTER = "\U0010ffff"


def has_fit_name() -> pl.Expr:
    """Say whether a row's member stays inside its bundle's folder, and can be a file's name."""
    length = pl.col("bundle").str.len_bytes() + pl.col("name").str.len_bytes()
    return ~pl.col("name").str.contains(_BAD_NAME) & (length < values.MAX_FILE_NAME_BYTES)


def write_index(archive: Archive, offered: pa.Table, path: Path) -> tuple[int, int]:
    """Check an upload, and write it as a part of the index. Count its members and its bundles."""
    rows = pl.DataFrame(offered)
    if (
        dict(rows.schema) != dict(SCHEMA)
        or not rows.height
        or rows.null_count().sum_horizontal()[0]
    ):
        raise BadInput(f"an index of members has full columns {', '.join(SCHEMA)}, and some rows")
    is_fit = (
        has_fit_name() & pl.col("form").is_in(FORMS) & pl.col("checksum").str.contains(_CHECKSUM)
    )
    is_fit &= pl.all_horizontal(pl.col("offset", "stored", "size").is_between(0, values.MAX_NUMBER))
    for row in rows.filter(~is_fit).head(1).to_dicts():
        raise BadInput(f"the index's entry for {shown(row['name'])} is not valid")
    bundles = _as_now(archive, rows["bundle"].unique())
    for name in bundles.filter(pl.col("size_now").is_null())["bundle"].head(1):
        raise BadInput(f"the bundle {shown(name)} is not in the inventory: add or scan it first")
    rows = rows.join(bundles, "bundle").rename(
        {"size_now": "bundle_size", "adler32_now": "bundle_adler32"}
    )
    for row in (
        rows.filter(
            pl.col("offset") + pl.col("size") * (pl.col("form") != "deflated")
            > pl.col("bundle_size")
        )
        .head(1)
        .to_dicts()
    ):
        raise BadInput(
            f"the index puts {shown(row['name'])} past the end of {shown(row['bundle'])}: "
            "it is another file's index"
        )
    rows = rows.with_columns(file=pl.concat_str("bundle", "name", separator="/")).drop("name")
    rows = rows.sort("file", "offset").unique("file", keep="last", maintain_order=True)
    rows.write_parquet(path, row_group_size=ROWS_PER_GROUP)
    return rows.height, bundles.height


def find(
    archive: Archive, index: Sequence[Path], names: pl.Series
) -> tuple[pl.DataFrame, pl.Series]:
    """Return the members that these names or patterns match, and those that match nothing."""
    if not index:
        return pl.DataFrame(schema={"file": pl.String}), names
    file = pl.col("file")
    whole = _latest(
        index,
        file.is_between(pl.lit(names.min()), pl.lit(names.max())) & file.is_in(names.implode()),
    )
    names = names.filter(~names.is_in(whole["file"].implode()))
    wild = names.filter(names.str.contains(patterns.MAYBE_WILD)).unique().to_list()
    if len(wild) > MAX_PATTERNS:
        raise BadInput(f"{len(wild):,} patterns of members, but the limit is {MAX_PATTERNS}")
    found = pl.concat([whole, *(_latest(index, _matching(it)) for it in wild)]).unique("file")
    rows = _unchanged(archive, found)
    used = [it for it in wild if rows["file"].str.contains(patterns.regex(it)).any()]
    retired = whole["file"].filter(~whole["file"].is_in(rows["file"].implode()))
    return rows.sort("bundle", "file"), pl.concat([names.filter(~names.is_in(used)), retired])


def _matching(pattern: str) -> pl.Expr:
    """The range lets the scan skip the row groups that cannot match."""
    file, start = pl.col("file"), patterns.literal_start(pattern)
    return (
        (file >= start)
        & (file < start + _LAST_CHARACTER)
        & file.str.contains(patterns.regex(pattern))
    )


def _latest(index: Sequence[Path], is_wanted: pl.Expr) -> pl.DataFrame:
    """Return the wanted rows, but for those of bundles that a later part has again."""
    parts = pl.concat(
        pl.scan_parquet(it, glob=False).with_columns(part=n) for n, it in enumerate(index)
    )
    rows = parts.filter(is_wanted).collect(engine="streaming")
    if len(index) > 1 and rows.height:
        bundle, bundles = pl.col("bundle"), rows["bundle"].unique()
        near = bundle.is_between(pl.lit(bundles.min()), pl.lit(bundles.max()))
        theirs = parts.filter(near, bundle.is_in(bundles.implode()))
        last = theirs.group_by("bundle").agg(pl.col("part").max()).collect(engine="streaming")
        rows = rows.join(last, ["bundle", "part"], "semi")
    return rows


def _as_now(archive: Archive, bundles: pl.Series) -> pl.DataFrame:
    """Return each bundle's size and checksum in the inventory, or nulls if it is not there."""
    ids = archive.ids_of(bundles)
    known = bundles.filter(ids != ABSENT).to_frame("bundle")
    facts = {f"{it}_now": archive.column(it, ids[ids != ABSENT]) for it in ("size", "adler32")}
    return bundles.to_frame("bundle").join(known.with_columns(**facts), "bundle", "left")


def _unchanged(archive: Archive, rows: pl.DataFrame) -> pl.DataFrame:
    """Leave out the members of retired bundles. Raise if a bundle has changed since its index."""
    rows = rows.join(_as_now(archive, rows["bundle"].unique()), "bundle").drop_nulls("size_now")
    then, now = pl.col("bundle_adler32"), pl.col("adler32_now")
    changed = (pl.col("bundle_size") != pl.col("size_now")) | (
        (then != now) & (then != NO_CHECKSUM)
    )
    for name in rows.filter(changed)["bundle"].head(1):
        raise Conflict(
            f"the bundle {shown(name)} has changed since it was indexed, so its members are not "
            "known: give `carousel inventory index` for it"
        )
    return rows


def as_tasks(
    archive: Archive, index: Sequence[Path], chosen: pa.Table
) -> tuple[pa.Table, pl.DataFrame]:
    """Turn a selection of members into a task table of their bundles, and each task's cell.

    A task ends where the bundle changes, so that no task joins two cartridges.
    """
    rules, source, asked = selection.unpack(chosen)
    rows, unknown = find(archive, index, asked["name"])
    _refuse_unknown(source, asked, unknown)
    most = min(rules.files_per_task or 1, MAX_INPUTS_PER_TASK - len(rules.shared))
    starts = pl.int_range(pl.len()).over("bundle") % most == 0
    lines = rows.select(
        "bundle", task=starts.cum_sum() - 1, line=pl.concat_str(members.COLUMNS, separator=" ")
    )
    tasks = lines.group_by("task", maintain_order=True).agg(
        name=pl.col("bundle").first(), cell=pl.col("line").str.join("\n"), count=pl.len()
    )
    as_table = replace(rules, kind="tasks", files_per_task=None, by_dataset=False)
    table = selection.pack(as_table, tasks.select("task", "name", line=asked["line"][0]))
    return table, tasks.select("cell", "count", task=pl.col("task").cast(pl.String))


def _refuse_unknown(source: Source, asked: pl.DataFrame, unknown: pl.Series) -> None:
    source.refuse(
        asked,
        pl.col("name").is_in(unknown.implode()),
        lambda row: (
            f"no member of an indexed bundle matches {shown(row['name'])}. A member's name begins "
            "with its bundle's, as `carousel ls BUNDLE/` shows. `carousel inventory index` indexes "
            "bundles"
        ),
    )


def with_cells(
    tasks: pa.Table, cells: pl.DataFrame, arity: Arity, is_grouped: bool
) -> tuple[pa.Table, Arity]:
    """Give resolved tasks their members. A command must name each member as an input."""
    own = pl.DataFrame(tasks.select(["task"])).join(cells, "task", "left", maintain_order="left")
    counts = own["count"].to_numpy()
    fewest, most = int(np.min(counts)), max(int(np.max(counts)), 1 + is_grouped)
    column = own["cell"].to_arrow().cast(pa.large_string())
    counted = replace(arity, fewest=fewest, most=most, by_rule=is_grouped)
    return tasks.append_column(FIELD + members.FIELD, column), counted


def names_in(cells: pa.Array) -> pl.Series:
    """Return the list of the members' names in each of these cells."""
    name = pl.element().str.extract(rf"^(?:\S+ ){{{len(members.COLUMNS) - 1}}}(.*)$")
    return pl.Series(cells).str.split("\n").list.eval(name)
