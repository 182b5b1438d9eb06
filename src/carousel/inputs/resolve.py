"""Turns a selection into tasks over an inventory. The same two always give the same tables."""

import unicodedata
from collections.abc import Iterable, Iterator
from itertools import chain
from typing import NamedTuple

import numpy as np
import polars as pl
import pyarrow as pa
from numpy.typing import NDArray

from carousel.errors import BadInput
from carousel.inputs import grouping, matching, values
from carousel.inputs.grouping import Ids
from carousel.inputs.inventory import listed
from carousel.inputs.lookup import ABSENT, Index
from carousel.inputs.selection import Rules, more_inputs, unpack
from carousel.inputs.source import Source, shown
from carousel.protocol.base import NO_CHECKSUM
from carousel.protocol.commands import MAX_INPUTS_PER_TASK

TASKS_SCHEMA = pa.schema({"task": pa.large_string(), "files": pa.large_list(pa.int32())})
UNKNOWN_SCHEMA = pa.schema(
    {"name": pa.large_string(), "source": pa.large_string(), "line": pa.int64()}
)
# The first unknown input of each, and all that it would have read.
SKIPPED_SCHEMA = pa.schema(
    [*UNKNOWN_SCHEMA, ("task", pa.large_string()), ("inputs", pa.large_list(pa.large_string()))]
)
_UNKNOWN_SHOWN = 3


class Resolved(NamedTuple):
    tasks: pa.Table  # empty if there are unknown inputs that may not be skipped
    unknown: pa.Table  # every name or pattern that the inventory lacks, once
    # The tasks that are left out, since one never runs with only some of its inputs.
    skipped: pa.Table = SKIPPED_SCHEMA.empty_table()


def resolve(selection: pa.Table, inventory: pa.Table, skip_unknown: bool) -> Resolved:
    return resolve_parts(iter([selection]), inventory, skip_unknown)


def resolve_parts(parts: Iterator[pa.Table], inventory: pa.Table, skip_unknown: bool) -> Resolved:
    """Of a list of whole names, only one part at a time is in memory."""
    rules, source, rows = unpack(next(parts))
    frames = chain([rows], (unpack(part)[2] for part in parts))
    shared = _shared_ids(rules, inventory)
    if rules.kind in ("patterns", "datasets"):
        rows = pl.concat(frames)
        ids, known = _expand(rules, source, rows, inventory)
        missing = rows.filter(~known)
    else:
        ids, rows, missing = _look_up(source, _matched(rules, source, frames, inventory), inventory)
    lacking, missing = missing, missing.unique("name", keep="first", maintain_order=True)
    unknown = missing.select("name", source=pl.lit(source.name), line="line").to_arrow()
    unknown = unknown.cast(UNKNOWN_SCHEMA)
    if missing.height and not skip_unknown:
        return Resolved(TASKS_SCHEMA.empty_table(), unknown)
    if rules.kind == "tasks":
        skipped = _skipped(rules, _inputs_of_skipped(rows, ids, lacking, inventory))
        heads, offsets, ids = grouping.by_table(source, rows, ids, shared)
        names = rows["task"].gather(heads)
    else:
        alone = missing.with_columns(task="skipped:" + pl.col("name"), known=False)
        skipped = _skipped(rules, alone)
        ids = _first_mentions(ids[(ids != ABSENT) & ~np.isin(ids, shared)])
        offsets = grouping.by_rules(rules, ids, inventory, room=MAX_INPUTS_PER_TASK - len(shared))
        names = pl.int_range(len(offsets) - 1, eager=True)
    if not len(names):
        cause = describe_unknown(unknown, advise=False) if missing.height else source.name
        raise BadInput(f"{cause}; no task is left to run")
    if len(shared):
        ids = np.insert(ids, np.repeat(offsets[1:], len(shared)), np.tile(shared, len(names)))
        offsets = offsets + np.arange(len(offsets)) * len(shared)
    del rows
    columns = [
        names.to_arrow().cast(pa.large_string()),
        pa.LargeListArray.from_arrays(offsets, ids),
    ]
    return Resolved(pa.table(columns, schema=TASKS_SCHEMA), unknown, skipped)


def _inputs_of_skipped(
    rows: pl.DataFrame, ids: Ids, lacking: pl.DataFrame, inventory: pa.Table
) -> pl.DataFrame:
    beside = rows["task"].is_in(lacking["task"].implode()).to_numpy() & (ids != ABSENT)
    names = pl.Series(inventory["file"].take(ids[beside]), dtype=pl.String)
    parts = (
        rows.filter(beside).with_columns(name=names, known=True),
        lacking.with_columns(known=False),
    )
    return pl.concat([part.select("line", "task", "name", "known") for part in parts]).sort("line")


def _skipped(rules: Rules, rows: pl.DataFrame) -> pa.Table:
    unknown = pl.col("name", "line").filter(~pl.col("known")).first()
    tasks = rows.group_by("task", maintain_order=True).agg(unknown, inputs="name")
    inputs = pl.concat_list("inputs", *map(pl.lit, rules.shared)).list.unique(maintain_order=True)
    tasks = tasks.with_columns(
        pl.col("task").cast(pl.String), source=pl.lit(rules.source), inputs=inputs
    )
    return tasks.select(SKIPPED_SCHEMA.names).to_arrow().cast(SKIPPED_SCHEMA)


def describe_unknown(unknown: pa.Table, advise: bool = True) -> str:
    first, *others = unknown.slice(0, _UNKNOWN_SHOWN).to_pylist()
    text = (
        f"{first['source']}, line {first['line']}: {shown(first['name'])} is not in the inventory"
    )
    if not unicodedata.is_normalized("NFC", first["name"]):
        text += " (its accents are separate characters, as macOS writes them)"
    if others:
        examples = ", ".join(f"{shown(row['name'])} (line {row['line']})" for row in others)
        if unknown.num_rows - 1 > len(others):
            examples = f"{unknown.num_rows - 1:,} more, such as {examples}"
        text += f", nor {'is' if unknown.num_rows == 2 else 'are'} {examples}"
    return text + ". Correct the inputs, or submit with --skip-unknown" * advise


def _strings(inventory: pa.Table, column: str) -> pl.Series:
    """A retired file has no name to be found by."""
    texts = pl.Series(inventory[column]).cast(pl.String)
    if column == "dataset":
        return values.look(texts)
    return (
        texts.set(pl.Series(~listed(inventory)), "")
        if "retired" in inventory.column_names
        else texts
    )


def _shared_ids(rules: Rules, inventory: pa.Table) -> Ids:
    """These are never skipped, since every task needs them."""
    if not rules.shared:
        return np.empty(0, dtype=np.int32)
    if len(rules.shared) + (rules.files_per_task or 1) > MAX_INPUTS_PER_TASK:
        cause = f"with the shared files, a task would have over {MAX_INPUTS_PER_TASK:,} inputs"
        raise BadInput(f"{rules.shared_place}: {cause}")
    ids = matching.by_path(pl.Series(rules.shared), Index(_strings(inventory, "file")))
    if ABSENT in ids:
        name = rules.shared[int(ids.argmin())]
        raise BadInput(f"{rules.shared_place}: shared file {shown(name)} is not in the inventory")
    return _first_mentions(ids)


def _matched(
    rules: Rules, source: Source, frames: Iterable[pl.DataFrame], inventory: pa.Table
) -> Iterator[tuple[pl.DataFrame, Ids]]:
    files = _strings(inventory, "file")
    if rules.kind == "basenames":
        rows = pl.concat(frames)
        yield rows, matching.by_basename(source, rows, files, inventory)
    else:
        index = Index(files)
        others = pl.Series([cell.text for cell in rules.others], dtype=pl.String)
        for place in np.flatnonzero(matching.by_path(others, index) != ABSENT)[:1]:
            cell = rules.others[place]
            raise source.error(cell.line, more_inputs(cell.column, cell.text))
        yield from ((rows, matching.by_path(rows["name"], index)) for rows in frames)


def _look_up(
    source: Source, matched: Iterable[tuple[pl.DataFrame, Ids]], inventory: pa.Table
) -> tuple[Ids, pl.DataFrame, pl.DataFrame]:
    """Each row's file, the rows with only their line and task, and the rows that name no file."""
    found, kept, missing = [], [], []
    doubts: dict[str, list[pl.DataFrame]] = {}
    for rows, ids in matched:
        found.append(ids)
        kept.append(rows.drop("name", "scope", "size", "adler32", strict=False))
        whole = pl.concat_str(pl.col("^scope$"), "name", separator=":").alias("name")
        missing.append(rows.filter(ids == ABSENT).with_columns(whole))
        for column in filter(rows.columns.__contains__, ("size", "adler32")):
            held = pl.Series("held", inventory[column].take(ids[ids != ABSENT]))
            both = rows.filter(ids != ABSENT).with_columns(held)
            listed, known = pl.col(column), pl.col("held")
            differs = (listed != known) & (listed != NO_CHECKSUM) & (known != NO_CHECKSUM)
            doubts.setdefault(column, []).append(both.filter(differs))
    for column, frames in doubts.items():
        _verify(source, pl.concat(frames), column)
    return np.concatenate(found), pl.concat(kept), pl.concat(missing)


def _verify(source: Source, rows: pl.DataFrame, column: str) -> None:
    """A listing that disagrees with the inventory is naming some other file."""
    form = "08x" if column == "adler32" else ","
    source.refuse(
        rows,
        pl.lit(True),
        lambda row: (
            f"{shown(row['name'])} has {column} {row[column]:{form}} here, "
            f"but {row['held']:{form}} in the inventory"
        ),
    )


def _expand(
    rules: Rules, source: Source, rows: pl.DataFrame, inventory: pa.Table
) -> tuple[Ids, NDArray[np.bool_]]:
    """The files that patterns match, and which patterns match any."""
    if rules.kind == "datasets":
        datasets = _strings(inventory, "dataset")
        distinct = datasets.filter(listed(inventory)).unique()
        patterns = rows.with_columns(values.look(rows["name"]))
        matched, used = matching.by_pattern(source, patterns, distinct)
        chosen = datasets.is_in(distinct.filter(matched).implode()).to_numpy()
    else:
        chosen, used = matching.by_pattern(source, rows, _strings(inventory, "file"))
    chosen = chosen & listed(inventory)
    ids = np.flatnonzero(chosen).astype(np.int32)
    if rules.bytes_per_task or (rules.files_per_task or 1) > 1:
        # By name rather than by place, so that a repack does not regroup a repeated submission.
        keys = ["dataset", "file"] if rules.kind == "datasets" else ["file"]
        names = pl.DataFrame({key: _strings(inventory, key).filter(chosen) for key in keys})
        ids = ids[names.select(pl.arg_sort_by(keys)).to_series().to_numpy()]
    return ids, used


def _first_mentions(ids: Ids) -> Ids:
    if not len(ids) or np.bincount(ids).max() == 1:
        return ids
    return pl.Series(ids).unique(maintain_order=True).to_numpy()
