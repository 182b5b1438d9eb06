"""The index of bundles' members: Parquet files that stay on disk, and are scanned when asked.

A member's name is its bundle's, a slash, and its own. The latest file that has a bundle counts.
A row with an empty name says that its bundle has no members.
"""

import re
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

import numpy as np
import polars as pl
import pyarrow as pa
from msgspec.structs import replace

from carousel.common.units import count
from carousel.core.catalog.bulk import FIELD
from carousel.errors import BadInput, Conflict
from carousel.inputs import companions, matching, selection, values
from carousel.inputs.archive import NAME_COST, Archive, Ids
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
_SPELT_VARIOUSLY = r"[^!-~]"  # from here on, names that look alike may sort far apart
_SUFFIXES = (".tar", ".zip")  # by which a bundle with no index is known, where a star ends its name


class Index(NamedTuple):
    parts: Sequence[Path]
    corrected: pl.DataFrame  # each corrected file's `id`, and its `Files.corrected` as `mark`

    def editions_of(self, ids: Ids) -> pl.Series:
        """Return each file's last correction, or 0."""
        files = pl.DataFrame({"id": pl.Series(ids, dtype=pl.Int32)})
        return files.join(self.corrected, "id", "left", maintain_order="left")["mark"].fill_null(0)


def has_fit_name() -> pl.Expr:
    """Say whether a row's member stays inside its bundle's folder, and can be a file's name."""
    length = pl.col("bundle").str.len_bytes() + pl.col("name").str.len_bytes()
    return ~pl.col("name").str.contains(_BAD_NAME) & (length < values.MAX_FILE_NAME_BYTES)


def no_members(bundle: str) -> pl.DataFrame:
    """Return the row that takes a bundle's earlier members out of the index."""
    return pl.DataFrame([(bundle, "", "plain", "", 0, 0, 0)], SCHEMA, orient="row")


def write_index(archive: Archive, index: Index, offered: pa.Table, path: Path) -> tuple[int, int]:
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
    is_member = pl.col("name") != ""
    for row in rows.filter(is_member & ~is_fit).head(1).to_dicts():
        raise BadInput(f"the index's entry for {shown(row['name'])} is not valid")
    facts = _as_now(archive, index, rows["bundle"].unique()).select(
        "bundle",
        pl.col("edition_now").alias(members.HEAD),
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
    archive: Archive, index: Index, names: pl.Series, retired: bool = False
) -> tuple[pl.DataFrame, pl.Series]:
    """Return the members that these names or patterns match, and those that match nothing.

    The members are those of the listed bundles, or else of the `retired` ones.
    """
    if not index.parts:
        return pl.DataFrame(schema={"file": pl.String}), names
    file = pl.col("file")
    whole = _latest(
        index,
        file.is_between(pl.lit(names.min()), pl.lit(names.max())) & file.is_in(names.implode()),
    )
    names = names.filter(~names.is_in(whole["file"].implode()))
    wild = names.filter(names.str.contains(patterns.MAYBE_WILD)).unique()
    if len(wild) > MAX_PATTERNS:
        raise BadInput(f"{len(wild):,} patterns of members, but the limit is {MAX_PATTERNS}")
    looks = dict(zip(wild, values.look(wild), strict=True))
    found = _of_bundles(archive, index, whole, retired)
    used = []
    for pattern, look in looks.items():  # one at a time, since they may all match the same members
        rows = _latest(index, _may_match(look))
        archive.spend(NAME_COST * rows.height)
        rows = rows.filter(values.look(rows["file"]).str.contains(patterns.regex(look)))
        if (rows := _of_bundles(archive, index, rows, retired)).height:
            used.append(pattern)
            found = pl.concat([found, rows.join(found, "file", "anti")])
    others = whole["file"].filter(~whole["file"].is_in(found["file"].implode()))
    return found.sort("bundle", "file"), pl.concat([names.filter(~names.is_in(used)), others])


def _of_bundles(archive: Archive, index: Index, rows: pl.DataFrame, retired: bool) -> pl.DataFrame:
    """Keep the members of the listed bundles, or else those of the `retired` ones."""
    bundles = rows["bundle"].unique()
    bundles = bundles.filter(archive.is_listed(archive.ids_of(bundles)) != retired)
    rows = rows.filter(pl.col("bundle").is_in(bundles.implode()))
    return rows if retired else _unchanged(archive, index, rows)


def _may_match(pattern: str) -> pl.Expr:
    """The range lets the scan skip row groups. An odd name may match only by how it looks."""
    file = pl.col("file")
    start = re.split(_SPELT_VARIOUSLY, patterns.literal_start(pattern))[0]
    matches = file.str.contains(patterns.regex(pattern)) | file.str.contains(values.ODD)
    return (file >= start) & (file < start + _LAST_CHARACTER) & matches


def _latest(index: Index, is_wanted: pl.Expr) -> pl.DataFrame:
    """Return the wanted members, but for those of bundles that a later part has again."""
    wanted = _parts(index).filter(is_wanted, ~pl.col("file").str.ends_with("/"))
    rows = wanted.collect(engine="streaming")
    if len(index.parts) > 1 and rows.height:
        rows = rows.join(_as_indexed(index, rows["bundle"].unique()), ["bundle", "part"], "semi")
    return rows


def _parts(index: Index) -> pl.LazyFrame:
    """A part of format 4 has no editions, so it holds only for bundles with no correction."""
    scans = (pl.scan_parquet(it, glob=False) for it in index.parts)
    edition = pl.coalesce(f"^{members.HEAD}$", pl.lit(0, pl.Int64)).alias(members.HEAD)
    return pl.concat(
        it.select(pl.exclude(members.HEAD), edition, part=n) for n, it in enumerate(scans)
    )


def _as_indexed(index: Index, bundles: pl.Series) -> pl.DataFrame:
    """Return the latest part that has each of these bundles, with what it says of the bundle."""
    bundle, facts = pl.col("bundle"), pl.col("bundle_size", "bundle_adler32", members.HEAD)
    near = bundle.is_between(pl.lit(bundles.min()), pl.lit(bundles.max()))
    theirs = _parts(index).filter(near, bundle.is_in(bundles.implode()))
    each = theirs.group_by("bundle", "part").agg(facts.max())
    return each.collect(engine="streaming").sort("part").unique("bundle", keep="last")


def unindexed_bundles(
    archive: Archive, index: Index, names: pl.Series, found: pl.Series
) -> pl.Series:
    """Return the files that these patterns lead into, and that have no index. Raise if
    such a file has changed since its index. The bundles in `found` have been checked already.
    """
    wild = names.filter(names.str.contains(patterns.MAYBE_WILD)).unique()
    suffixes = {*_SUFFIXES, *found.str.extract(r"(\.[A-Za-z]+)$").drop_nulls().unique()}
    leading = sorted({start for it in wild for start in _patterns_of_bundles(it, suffixes)})
    reached = [np.zeros(0, np.int32)]
    for first in range(0, len(leading), MAX_PATTERNS):
        asked = pl.DataFrame({"name": leading[first : first + MAX_PATTERNS], "line": 1})
        reached.append(matching.by_name(Source("the patterns of members"), asked, archive)[0])
    ids = np.unique(np.concatenate(reached))
    bundles = archive.names(ids[archive.is_listed(ids)])
    if not len(bundles := bundles.filter(~bundles.is_in(found.implode()))):
        return bundles
    _unchanged(archive, index, indexed := _as_indexed(index, bundles))
    return bundles.filter(~bundles.is_in(indexed["bundle"].implode())).sort()


def refuse_unindexed(bundles: pl.Series, remedy: str) -> None:
    if len(bundles):
        raise BadInput(
            f"the patterns lead into {count(len(bundles), 'bundle')} with no index, such as "
            f"{shown(bundles[0])}, whose members would be missed. Have an operator give "
            f"`carousel inventory index`, or {remedy}"
        )


def _patterns_of_bundles(pattern: str, suffixes: set[str]) -> Iterator[str]:
    """Yield the starts of a pattern of members that may be the name of a bundle."""
    ends = [place for place, character in enumerate(pattern) if character == "/"]
    ends.append(pattern.find("*", pattern.rfind("/") + 1) + 1)  # that star may span the slash
    for start in filter(None, (pattern[:end] for end in ends)):
        yield from (start + it for it in (suffixes if start.endswith("*") else [""]))


def _as_now(archive: Archive, index: Index, bundles: pl.Series) -> pl.DataFrame:
    """Return each bundle's size, checksum and edition in the inventory, or nulls if it has none."""
    ids = archive.ids_of(bundles)
    known, ids = bundles.filter(ids != ABSENT).to_frame("bundle"), ids[ids != ABSENT]
    facts = {f"{it}_now": archive.column(it, ids) for it in ("size", "adler32")}
    known = known.with_columns(**facts, edition_now=index.editions_of(ids))
    return bundles.to_frame("bundle").join(known, "bundle", "left")


def _unchanged(archive: Archive, index: Index, rows: pl.DataFrame) -> pl.DataFrame:
    """Return the rows. Raise if a bundle has changed since its index."""
    rows = rows.join(_as_now(archive, index, rows["bundle"].unique()), "bundle")
    then, now = pl.col("bundle_adler32"), pl.col("adler32_now")
    changed = pl.col(members.HEAD) != pl.col("edition_now")
    changed |= pl.col("bundle_size") != pl.col("size_now")
    changed |= (then != now) & (then != NO_CHECKSUM)
    for name in rows.filter(changed)["bundle"].head(1):
        raise Conflict(
            f"the bundle {shown(name)} has changed since it was indexed, so its members are not "
            "known: give `carousel inventory index` for it"
        )
    return rows


def as_tasks(
    archive: Archive, index: Index, chosen: pa.Table, skip_unknown: bool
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
    _refuse_shared_by_bundle(index, rules, rows)
    most = min(rules.files_per_task or 1, MAX_INPUTS_PER_TASK - len(rules.shared))
    if rules.as_named and asked["name"].is_in(rows["file"].implode()).all():
        named = asked.select(file="name").unique(maintain_order=True)
        rows = named.join(rows, "file", maintain_order="left")
    starts = pl.int_range(pl.len()).over(pl.col("bundle").rle_id()) % most == 0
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


def _refuse_shared_by_bundle(index: Index, rules: selection.Rules, rows: pl.DataFrame) -> None:
    """The placeholders in `shared` go by the bundle. Refuse one that may mean a member's own."""
    for entry in filter(companions.depends, rules.shared):
        own = rows.select("file", meant=companions.name(entry, pl.col("file")))
        inside = _latest(index, pl.col("file").is_in(own["meant"].unique().implode()))
        for file, meant in own.filter(pl.col("meant").is_in(inside["file"].implode()))[:1].rows():
            raise BadInput(
                f"{rules.shared_place}: for {shown(file)}, {shown(entry)} would be the member "
                f"{shown(meant)}, but a shared file cannot lie in a bundle. Name that member in "
                "`members` too, or give the shared file's whole name"
            )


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
    return pl.Series(cells).str.split("\n").list.eval(name).list.drop_nulls()
