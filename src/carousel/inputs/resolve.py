"""Turns a selection into tasks over an inventory. The same two always give the same tables."""

import unicodedata
from collections.abc import Iterable, Iterator
from itertools import chain
from typing import NamedTuple

import numpy as np
import polars as pl
import pyarrow as pa
from numpy.typing import NDArray

from carousel.core.catalog.bulk import FIELD
from carousel.core.catalog.records import Patterns
from carousel.errors import BadInput
from carousel.inputs import companions, grouping, matching, other_cells, values
from carousel.inputs.companions import Companions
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
    draft = _Draft(rules, source, inventory)
    if rules.kind in ("patterns", "datasets"):
        rows = pl.concat(frames)
        ids, known = _expand(rules, source, rows, inventory)
        missing = rows.filter(~known)
    else:
        ids, rows, missing = _look_up(source, _matched(rules, source, frames, inventory), inventory)
    if rules.kind == "tasks":
        draft.from_table(rows, ids, missing)
    else:
        draft.from_files(ids[ids != ABSENT], missing)
    del rows, ids
    unknown = draft.unknown()
    if len(unknown) and not skip_unknown:
        return Resolved(TASKS_SCHEMA.empty_table(), unknown)
    if not len(draft.names):
        cause = describe_unknown(unknown, advise=False) if len(unknown) else source.name
        raise BadInput(f"{cause}; no task is left to run")
    if rules.open:  # what it lacks now is not given up, but awaited
        return Resolved(draft.tasks(), unknown)
    return Resolved(draft.tasks(), unknown, draft.skipped())


def further(patterns: Patterns, inventory: pa.Table, tasks: pa.Table) -> Resolved:
    """The tasks that an open campaign has yet to list. A file waits for its shared inputs."""
    rules = Rules(
        kind="datasets" if patterns.of == "datasets" else "patterns",
        source="[inputs]",
        shared_place="[inputs]",
        files_per_task=patterns.files_per_task,
        bytes_per_task=patterns.bytes_per_task,
        shared=patterns.shared,
    )
    source, rows = Source(rules.source), pl.DataFrame({"name": patterns.names, "line": 1})
    untaken = np.ones(len(inventory), np.bool_)
    for chunk in tasks["files"].chunks:
        untaken[chunk.flatten().to_numpy()] = False
    ids = _expand(rules, source, rows, inventory, untaken)[0]
    if not len(ids):
        return Resolved(TASKS_SCHEMA.empty_table(), UNKNOWN_SCHEMA.empty_table())
    draft = _Draft(rules, source, inventory)
    draft.from_files(ids, rows.clear())
    draft.names += len(tasks)
    return Resolved(draft.tasks(), draft.unknown())


class _Draft:
    """Tasks with their own inputs, and the inputs of those that must be left out."""

    def __init__(self, rules: Rules, source: Source, inventory: pa.Table) -> None:
        self._rules, self._source, self._inventory = rules, source, inventory
        self._fixed = _shared_ids(rules, inventory)
        self._companions: Companions | None = None
        self._left_out: list[pl.DataFrame] = []
        self._fields: list[pl.Series] = []  # the columns that are placeholders

    def from_files(self, ids: Ids, missing: pl.DataFrame) -> None:
        rules, breaks = self._rules, None
        self._leave_out(missing.with_columns(task="skipped:" + pl.col("name")), known=False)
        ids = _first_mentions(ids[~np.isin(ids, self._fixed)])
        if found := self._find_companions(ids):
            ids = ids[~found.are_companions(ids)]
            lacking = found.lacking(ids)
            rows = lacking["row"].to_numpy()
            own = self._names(ids[rows]).to_frame("name")
            own = own.with_columns(task="skipped:" + pl.col("name"), line=0)
            self._leave_out(own, known=True)
            self._leave_out_for(own.with_columns(lacking["name"]))
            ids = np.delete(ids, rows)
            breaks = found.changes(ids)
        each = sum(map(companions.of_each_file, rules.shared))
        room = (MAX_INPUTS_PER_TASK - len(rules.shared) + each) // (1 + each)
        self._ids, self._offsets = ids, grouping.by_rules(rules, ids, self._inventory, room, breaks)
        self.names = pl.int_range(len(self._offsets) - 1, eager=True)

    def from_table(self, rows: pl.DataFrame, ids: Ids, missing: pl.DataFrame) -> None:
        absent, implied = ids == ABSENT, np.zeros(len(ids), np.bool_)
        owned = ~absent & ~np.isin(ids, self._fixed)
        if found := self._find_companions(ids[owned]):
            # A remainder lists the shared inputs too. They get their places from `shared`.
            tasks = grouping.first_rows(rows["task"])
            implied[owned] = found.implied(tasks[owned], ids[owned])
            if len(missing):
                near = owned & np.isin(tasks, tasks[absent])
                names = pl.concat([self._names(ids[near]), missing["name"].cast(pl.String)])
                names = names.gather(np.r_[np.flatnonzero(near), np.flatnonzero(absent)].argsort())
                implied[near | absent] = found.implied_by_name(tasks[near | absent], names)
            kept = absent | ~implied
            rows, ids, owned = rows.filter(kept), ids[kept], owned[kept]
        self._leave_out(missing, known=False)
        self._left_out[-1] = self._left_out[-1].with_columns(own=pl.Series(~implied[absent]))
        whole, own = ids, np.flatnonzero(owned)
        if found:
            lacking, whole = found.lacking(ids[own]), ids.copy()
            places = own[lacking["row"].to_numpy()]
            self._leave_out_for(rows[places].with_columns(lacking["name"]))
            whole[places] = ABSENT
        beside = rows["task"].is_in(rows["task"].filter(whole == ABSENT).implode()).to_numpy()
        beside = beside & (owned if found else ids != ABSENT)  # a fixed file has no companions
        self._leave_out(rows.filter(beside).with_columns(name=self._names(ids[beside])), known=True)
        heads, self._offsets, self._ids = grouping.by_table(self._source, rows, whole, self._fixed)
        self.names = rows["task"].gather(heads)
        self._fields = [rows[x].gather(heads) for x in rows.columns if x.startswith(FIELD)]

    def tasks(self) -> pa.Table:
        offsets, ids, fixed, count = self._offsets, self._ids, self._fixed, len(self.names)
        if self._companions and count:
            self._refuse(np.diff(offsets) == 0, "has no input of its own")
            offsets, ids = self._companions.append(offsets, ids)
            crowded = np.diff(offsets) > MAX_INPUTS_PER_TASK
            self._refuse(crowded, f"would have over {MAX_INPUTS_PER_TASK:,} inputs")
        elif len(fixed):
            ids = np.insert(ids, np.repeat(offsets[1:], len(fixed)), np.tile(fixed, count))
            offsets = offsets + np.arange(len(offsets)) * len(fixed)
        names = self.names.to_arrow().cast(pa.large_string())
        table = pa.table([names, pa.LargeListArray.from_arrays(offsets, ids)], schema=TASKS_SCHEMA)
        for cells in self._fields:
            table = table.append_column(cells.name, cells.to_arrow().cast(pa.large_string()))
        return table

    def unknown(self) -> pa.Table:
        rows = pl.concat(self._left_out).filter(~pl.col("known"))
        rows = rows.unique("name", keep="first", maintain_order=True)
        return rows.select(UNKNOWN_SCHEMA.names).to_arrow().cast(UNKNOWN_SCHEMA)

    def skipped(self) -> pa.Table:
        rows = pl.concat(self._left_out).sort("listed_at", maintain_order=True)
        unknown = pl.col("name", "source", "line").filter(~pl.col("known")).first()
        own = pl.col("name").filter("own")
        tasks = rows.group_by("task", maintain_order=True).agg(unknown, inputs=own)
        inputs = pl.col("inputs")
        shared = [inputs.list.eval(companions.name(x, pl.element())) for x in self._rules.shared]
        inputs = pl.concat_list(inputs, *shared).list.unique(maintain_order=True)
        tasks = tasks.with_columns(inputs).select(SKIPPED_SCHEMA.names)
        return tasks.to_arrow().cast(SKIPPED_SCHEMA)

    def _find_companions(self, own: Ids) -> Companions | None:
        if any(map(companions.depends, self._rules.shared)):
            files = _strings(self._inventory, "file")
            self._companions = Companions(self._rules.shared, own, files)
        return self._companions

    def _names(self, ids: Ids) -> pl.Series:
        return pl.Series(self._inventory["file"].take(ids) if len(ids) else [], dtype=pl.String)

    def _leave_out(self, rows: pl.DataFrame, known: bool) -> None:
        line, source = pl.col("line").cast(pl.Int64), pl.lit(self._source.name)
        texts = pl.col("task", "name").cast(pl.String)
        rows = rows.select(texts, line, listed_at=line)
        self._left_out.append(rows.with_columns(source=source, known=known, own=True))

    def _leave_out_for(self, shared: pl.DataFrame) -> None:
        """These unknown inputs were named by the campaign's key `shared`."""
        self._leave_out(shared, known=False)
        source, _, line = self._rules.shared_place.rpartition(", line ")
        line_number = pl.lit(int(line) if line.isdecimal() else 1, pl.Int64)
        place = {"source": pl.lit(source), "line": line_number}
        self._left_out[-1] = self._left_out[-1].with_columns(own=False, **place)

    def _refuse(self, tasks: NDArray[np.bool_], cause: str) -> None:
        for task in np.flatnonzero(tasks)[:1].tolist():
            raise BadInput(f"{self._rules.shared_place}: task {shown(self.names[task])} {cause}")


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
    """Those that are the same for all. They are never skipped, since every task needs them."""
    each = sum(map(companions.of_each_file, rules.shared))
    if len(rules.shared) - each + (rules.files_per_task or 1) * (1 + each) > MAX_INPUTS_PER_TASK:
        cause = f"with the shared files, a task would have over {MAX_INPUTS_PER_TASK:,} inputs"
        raise BadInput(f"{rules.shared_place}: {cause}")
    fixed = [entry for entry in rules.shared if not companions.depends(entry)]
    if not fixed:
        return np.empty(0, dtype=np.int32)
    ids = matching.by_path(pl.Series(fixed), Index(_strings(inventory, "file")))
    if ABSENT in ids:
        name = fixed[int(ids.argmin())]
        cause = f"shared file {shown(name)} is not in the inventory"
        hint = "; the placeholders are {input_dir}, {input_name} and {input_stem}" * ("{" in name)
        raise BadInput(f"{rules.shared_place}: {cause}{hint}")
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
        for rows in frames:
            cells = other_cells.of(rows)
            for place in np.flatnonzero(matching.by_path(cells["text"], index) != ABSENT)[:1]:
                line, heading, text = cells.row(int(place))
                raise source.error(line, more_inputs(heading, text))
            yield (
                rows.drop(other_cells.COLUMNS, strict=False),
                matching.by_path(rows["name"], index),
            )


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
    rules: Rules,
    source: Source,
    rows: pl.DataFrame,
    inventory: pa.Table,
    among: NDArray[np.bool_] | bool = True,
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
    chosen = chosen & listed(inventory) & among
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
