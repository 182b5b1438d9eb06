"""Makes a task of each folder of the inventory that a pattern matches."""

import re
from collections.abc import Iterator
from os.path import commonprefix
from typing import NamedTuple

import polars as pl
import pyarrow as pa

from carousel.errors import BadInput
from carousel.inputs import companions, matching, values
from carousel.inputs.archive import Archive, Spans
from carousel.inputs.lookup import ABSENT
from carousel.inputs.selection import Rules
from carousel.inputs.source import Source, shown
from carousel.protocol import patterns
from carousel.protocol.commands import MAX_INPUTS_PER_TASK
from carousel.protocol.folders import MAX_FILES, MAX_NAMES_BYTES
from carousel.protocol.template import NAME_LIMIT_BYTES, SUBFOLDERS_BYTES

_FOLDER, _NAME = pl.col("folder"), pl.col("name")
_PARENT = r"(?s)^(.+)/"


class Found(NamedTuple):
    tasks: pa.Table  # for TaskBatch: the folders that lack nothing, with the shared files last
    lacking: pl.DataFrame  # each other `folder` or pattern, with its `line` and an unknown `name`


def find(rules: Rules, source: Source, rows: pl.DataFrame, archive: Archive, skip: bool) -> Found:
    """Return the tasks in the order of their names, or `as_named`. Unless it may `skip` a folder
    that has a retired file, that is an error.
    """
    rows = rows.with_columns(_NAME.str.strip_suffix("/")).with_row_index("row")
    starts = values.look(rows["name"].str.extract(r"^([^*?\[]*)").unique()).to_list()
    if len(starts) > matching.MAX_WILDCARD_PATTERNS:
        starts = [commonprefix(starts)]  # noqa: RUF071
    near = Spans.joined([archive.starting_with(start) for start in starts])
    parents = pl.concat(part.select("parent").unique() for part in _files(archive, near)).unique()
    homes = _homes(source, rows, parents)
    files = pl.concat(
        part.join(homes.unique("parent"), "parent").select("id", "name", "folder", "line")
        for part in _files(archive, near)
    )
    files = files.sort("folder", _NAME.str.count_matches("/"), "name")
    is_listed = pl.Series(archive.is_listed(files["id"].to_numpy()))
    files, retired = files.filter(is_listed), files.filter(~is_listed)
    _refuse_unfit(source, files)
    tasks = files.group_by("folder", maintain_order=True).agg("id", pl.col("line").first())
    if rules.as_named and rows["name"].is_in(tasks["folder"].implode()).all():
        named = rows.select(folder="name").unique(maintain_order=True)
        tasks = named.join(tasks, "folder", maintain_order="left")
    retired = retired.join(tasks, "folder", "semi")
    for pattern in rules.optional_files:
        retired = retired.filter(~_NAME.str.contains(patterns.regex(pattern)))
    source.refuse(
        retired,
        pl.lit(not skip),
        lambda row: (
            f"the folder {shown(row['folder'])} lacks {shown(row['name'])}, which is retired. Put "
            "that in `optional_files` if the folder is whole without it, or submit with "
            "--skip-unknown to leave the folder out"
        ),
    )
    unmatched = rows.join(homes.join(tasks, "folder", "semi"), "row", "anti")
    lacking = [unmatched.with_columns(_NAME + "/", folder=_NAME), retired]
    tasks = _with_shared(rules, tasks, archive, lacking)
    left = pl.concat(it.select("folder", "name", pl.col("line").cast(pl.Int64)) for it in lacking)
    tasks = tasks.filter(~_FOLDER.is_in(left["folder"].implode())).select(task="folder", files="id")
    return Found(tasks.to_arrow(compat_level=pl.CompatLevel.oldest()), left)


def first_gain(archive: Archive, folders: pa.Array, last_listed: int) -> str:
    """Name one of these folders that has a file after the id `last_listed`, if any has."""
    names = pl.Series("folder", folders)
    start = commonprefix(list(values.look(names.sort().gather([0, -1]))))  # noqa: RUF071
    near = archive.starting_with(re.split(r"[^!-~]", start)[0])
    later = near.stops > last_listed + 1
    for part in _files(archive, Spans(near.starts[later].clip(last_listed + 1), near.stops[later])):
        above = part.filter(archive.is_listed(part["id"].to_numpy())).select("name", "parent")
        while len(above := above.drop_nulls().unique("parent")):
            for name, folder in above.filter(pl.col("parent").is_in(names.implode()))[:1].rows():
                return f"the folder {shown(folder)} has gained {shown(name)}"
            above = above.with_columns(pl.col("parent").str.extract(_PARENT))
    return ""


def _files(archive: Archive, among: Spans) -> Iterator[pl.DataFrame]:
    """Yield the `id`, `name` and `parent` of these files, in at least one part."""
    yield pl.DataFrame(schema={"id": pl.Int32, "name": pl.String, "parent": pl.String})
    for ids in archive.parts(among):
        part = pl.DataFrame({"id": pl.Series(ids, dtype=pl.Int32), "name": archive.names(ids)})
        yield part.with_columns(parent=_NAME.str.extract(_PARENT))


def _homes(source: Source, rows: pl.DataFrame, parents: pl.DataFrame) -> pl.DataFrame:
    """Return for each `parent` and each `row` the outermost `folder` above it that the row matches.
    A folder's whole name is no pattern.
    """
    levels = [parents.drop_nulls().with_columns(folder="parent")]
    while len(levels[-1]):
        levels.append(levels[-1].with_columns(_FOLDER.str.extract(_PARENT)).drop_nulls())
    above = pl.concat(reversed(levels))
    found, looks = (
        [above.join(rows, left_on="folder", right_on="name")],
        values.look(above["folder"]),
    )
    is_whole = rows["row"].is_in(found[0]["row"].implode()).to_numpy()
    for row, pattern in matching.wild_rows(source, rows, is_whole).items():
        outermost = above.filter(looks.str.contains(patterns.regex(pattern)))
        outermost = outermost.unique("parent", keep="first")
        found.append(outermost.join(rows.slice(row, 1).drop("name"), how="cross"))
    homes = pl.concat(found, how="diagonal")
    source.refuse(
        homes.with_columns(outer=_FOLDER.min().over("parent")).sort("line", "folder"),
        pl.col("outer") != _FOLDER,
        lambda row: (
            f"the folder {shown(row['folder'])} lies in {shown(row['outer'])}, so two tasks would "
            "read its files. Name only one of the two"
        ),
    )
    return homes


def _refuse_unfit(source: Source, files: pl.DataFrame) -> None:
    """Refuse a folder that is over a limit, or that no disk could hold as a tree."""
    inner = _NAME.str.strip_prefix(_FOLDER)
    parts = inner.str.split("/").list.eval(pl.element().str.len_bytes())
    names, above = files["name"].implode(), files.select("folder", "line", "name")
    while len(above := above.with_columns(_NAME.str.extract(_PARENT)).drop_nulls().unique()):
        source.refuse(
            above,
            _NAME.is_in(names) & (_NAME.str.len_bytes() > _FOLDER.str.len_bytes()),
            lambda row: f"{shown(row['name'])} is both a file and a folder. Retire one of the two",
        )
    source.refuse(
        files,
        inner.str.contains(r"/\.{0,2}(/|$)")
        | (inner.str.len_bytes() > SUBFOLDERS_BYTES)
        | (parts.list.max() > NAME_LIMIT_BYTES),
        lambda row: (
            f"{shown(row['name'])} cannot be a file in the folder {shown(row['folder'])}: its name "
            "is too long, or has a part that is empty, `.` or `..`. Retire it, and put it in "
            "`optional_files`"
        ),
    )
    sizes = files.group_by("folder", "line").agg(
        files=pl.len(), bytes=_NAME.str.len_bytes().cast(pl.Int64).sum()
    )
    source.refuse(
        sizes.sort("folder"),
        (pl.col("files") > MAX_FILES)
        | (pl.col("bytes") > MAX_NAMES_BYTES)
        | (_FOLDER.str.len_bytes() > values.MAX_LABEL_BYTES),
        lambda row: (
            f"the folder {shown(row['folder'])} has {row['files']:,} files, with {row['bytes']:,} "
            f"bytes of names. The limits are {MAX_FILES:,} files, {MAX_NAMES_BYTES:,} bytes, and "
            f"{values.MAX_LABEL_BYTES} bytes for its own name. Name other folders, or use `files`"
        ),
    )


def _with_shared(
    rules: Rules, tasks: pl.DataFrame, archive: Archive, lacking: list[pl.DataFrame]
) -> pl.DataFrame:
    """Append the shared files to each task's `id`, and add the unknown ones to `lacking`."""
    if len(rules.shared) >= MAX_INPUTS_PER_TASK:
        raise BadInput(f"{rules.shared_place}: at most {MAX_INPUTS_PER_TASK - 1} files are shared")
    columns = []
    for entry in dict.fromkeys(rules.shared):
        its = tasks.select("folder", "line", name=companions.name(entry, _FOLDER))
        columns.append(ids := pl.Series(matching.by_path(its["name"], archive), dtype=pl.Int32))
        lacking.append(its.filter(ids == ABSENT))
    whole = tasks.with_columns(pl.concat_list("id", *map(pl.lit, columns)))
    twice = pl.col("id").list.n_unique() < pl.col("id").list.len()
    for folder in whole.filter(twice & ~pl.col("id").list.contains(ABSENT))["folder"][:1]:
        raise BadInput(
            f"{rules.shared_place}: the task {shown(folder)} would get a file twice. A shared file "
            "must lie outside the folder, and be named once"
        )
    return whole
