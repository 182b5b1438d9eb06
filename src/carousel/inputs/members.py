"""The index of bundles' members: Parquet files that stay on disk, and are scanned when asked.

A member's name is its bundle's, a slash, and its own. The latest file that has a bundle counts.
A row with an empty name says that its bundle has no members.
"""

from collections.abc import Iterator, Sequence
from pathlib import Path

import numpy as np
import polars as pl
import pyarrow as pa
from msgspec.structs import replace

from carousel.common.units import count
from carousel.core.catalog.bulk import FIELD
from carousel.errors import BadInput, Conflict
from carousel.inputs import matching, selection, values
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
_SUFFIXES = (".tar", ".zip")  # by which a bundle is known before it has an index


def has_fit_name() -> pl.Expr:
    """Say whether a row's member stays inside its bundle's folder, and can be a file's name."""
    length = pl.col("bundle").str.len_bytes() + pl.col("name").str.len_bytes()
    return ~pl.col("name").str.contains(_BAD_NAME) & (length < values.MAX_FILE_NAME_BYTES)


def no_members(bundle: str) -> pl.DataFrame:
    """Return the row that takes a bundle's earlier members out of the index."""
    return pl.DataFrame([(bundle, "", "plain", "", 0, 0, 0)], SCHEMA, orient="row")


def write_index(
    archive: Archive, offered: pa.Table, corrected: pl.DataFrame, path: Path
) -> tuple[int, int]:
    """Check an upload, and write it as a part of the index. Count its members and its bundles.

    `corrected` has each corrected file's `id`, and its `Files.corrected` as `mark`.
    """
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
    is_member = pl.col("name") != ""
    for row in rows.filter(is_member & ~is_fit).head(1).to_dicts():
        raise BadInput(f"the index's entry for {shown(row['name'])} is not valid")
    bundles = _as_now(archive, rows["bundle"].unique())
    bundles = bundles.with_columns(id=archive.ids_of(bundles["bundle"]))
    facts = bundles.join(corrected, "id", "left").select(
        "bundle",
        pl.col("mark").fill_null(0).alias(members.HEAD),
        bundle_size="size_now",
        bundle_adler32="adler32_now",
    )
    rows = rows.join(facts, "bundle")
    for name in rows.filter(is_member, pl.col("bundle_size").is_null())["bundle"].head(1):
        raise BadInput(f"the bundle {shown(name)} is not in the inventory: add or scan it first")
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
    filled = rows["bundle"].filter(~rows["file"].str.ends_with("/"))
    return len(filled), filled.n_unique()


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
    """Return the wanted members, but for those of bundles that a later part has again."""
    wanted = _parts(index).filter(is_wanted, ~pl.col("file").str.ends_with("/"))
    rows = wanted.collect(engine="streaming")
    if len(index) > 1 and rows.height:
        rows = rows.join(_as_indexed(index, rows["bundle"].unique()), ["bundle", "part"], "semi")
    return rows


def _parts(index: Sequence[Path]) -> pl.LazyFrame:
    return pl.concat(
        pl.scan_parquet(it, glob=False).with_columns(part=n) for n, it in enumerate(index)
    )


def _as_indexed(index: Sequence[Path], bundles: pl.Series) -> pl.DataFrame:
    """Return the latest part that has each of these bundles, with its size and checksum there."""
    bundle = pl.col("bundle")
    near = bundle.is_between(pl.lit(bundles.min()), pl.lit(bundles.max()))
    theirs = _parts(index).filter(near, bundle.is_in(bundles.implode()))
    each = theirs.group_by("bundle", "part").agg(pl.col("bundle_size", "bundle_adler32").max())
    return each.collect(engine="streaming").sort("part").unique("bundle", keep="last")


def unindexed_bundles(
    archive: Archive, index: Sequence[Path], names: pl.Series, found: pl.Series
) -> pl.Series:
    """Return the tar and zip files that these patterns lead into, and that have no index. Raise if
    such a file has changed since its index. The bundles in `found` have been checked already.
    """
    wild = names.filter(names.str.contains(patterns.MAYBE_WILD)).unique()
    leading = sorted({start for it in wild for start in _patterns_of_bundles(it)})
    reached = [np.zeros(0, np.int32)]
    for first in range(0, len(leading), MAX_PATTERNS):
        asked = pl.DataFrame({"name": leading[first : first + MAX_PATTERNS], "line": 1})
        reached.append(matching.by_name(Source("the patterns of members"), asked, archive)[0])
    ids = np.unique(np.concatenate(reached))
    bundles = archive.names(ids[archive.is_listed(ids)])
    if not len(bundles := bundles.filter(~bundles.is_in(found.implode()))):
        return bundles
    _unchanged(archive, indexed := _as_indexed(index, bundles))
    return bundles.filter(~bundles.is_in(indexed["bundle"].implode())).sort()


def refuse_unindexed(bundles: pl.Series, remedy: str) -> None:
    if len(bundles):
        raise BadInput(
            f"the patterns lead into {count(len(bundles), 'bundle')} with no index, such as "
            f"{shown(bundles[0])}, whose members would be missed. Have an operator give "
            f"`carousel inventory index`, or {remedy}"
        )


def _patterns_of_bundles(pattern: str) -> Iterator[str]:
    """Yield the starts of a pattern of members that may be the name of a tar or zip file."""
    ends = [place for place, character in enumerate(pattern) if character == "/"]
    ends.append(pattern.find("*", pattern.rfind("/") + 1) + 1)  # that star may span the slash
    for start in (pattern[:end] for end in ends):
        if start.endswith(_SUFFIXES):
            yield start
        elif start.endswith("*"):
            yield from (start + suffix for suffix in _SUFFIXES)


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
    archive: Archive, index: Sequence[Path], chosen: pa.Table, skip_unknown: bool
) -> tuple[pa.Table, pl.DataFrame]:
    """Turn a selection of members into a task table of their bundles, and each task's cell.

    A task ends where the bundle changes, so that no task joins two cartridges. A bundle with no
    index gets a task with an unknown input, which is then left out.
    """
    rules, source, asked = selection.unpack(chosen)
    rows, unknown = find(archive, index, asked["name"])
    _refuse_unknown(source, asked, unknown)
    unindexed = unindexed_bundles(archive, index, asked["name"], rows["bundle"].unique())
    if not skip_unknown:
        refuse_unindexed(unindexed, "narrow the patterns, or submit with --skip-unknown")
    most = min(rules.files_per_task or 1, MAX_INPUTS_PER_TASK - len(rules.shared))
    starts = pl.int_range(pl.len()).over("bundle") % most == 0
    rows = rows.with_columns(task=(starts.cum_sum() - 1).cast(pl.String))
    lines = pl.concat_str(members.COLUMNS, separator=" ").str.join("\n")
    tasks = rows.group_by("task", maintain_order=True).agg(
        name=pl.col("bundle").first(),
        cell=pl.col(members.HEAD).first().cast(pl.String) + "\n" + lines,
        count=pl.len(),
    )
    skipped = pl.DataFrame({"task": "skipped:" + unindexed, "name": unindexed + "/*"})
    listed = pl.concat([tasks.select("task", "name"), skipped]).with_columns(line=asked["line"][0])
    as_table = replace(rules, kind="tasks", files_per_task=None, by_dataset=False)
    return selection.pack(as_table, listed), tasks.select("cell", "count", "task")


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
    return pl.Series(cells).str.split("\n").list.slice(1).list.eval(name)
