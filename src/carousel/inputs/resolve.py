"""Turns a selection into tasks over an inventory. The same two always give the same tables."""

import unicodedata
from collections.abc import Iterable, Iterator
from itertools import chain
from typing import NamedTuple

import numpy as np
import polars as pl
import pyarrow as pa
from numpy.typing import NDArray

from carousel.core.catalog.bulk import DATASET, FIELD, OWN, WAS_SHARED, TaskBatch
from carousel.core.catalog.records import Patterns
from carousel.core.plan.demand import distinct
from carousel.errors import BadInput
from carousel.inputs import companions, folders, grouping, matching, other_cells
from carousel.inputs.archive import PART_FILES, Archive, Spans, Version
from carousel.inputs.companions import Companions
from carousel.inputs.grouping import Ids
from carousel.inputs.lookup import ABSENT
from carousel.inputs.selection import Rules, more_inputs, unpack
from carousel.inputs.source import Source, shown
from carousel.protocol.arity import Arity, Folders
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
_NONE_UNKNOWN, _NONE_SKIPPED = UNKNOWN_SCHEMA.empty_table(), SKIPPED_SCHEMA.empty_table()
_UNKNOWN_SHOWN = 3
_UNKNOWN_ADVICE = (
    ". `carousel ls` shows the inventory's names, and `carousel inventory list` its datasets. "
    "Correct the inputs, add new files with `carousel inventory scan`, or submit with "
    "--skip-unknown"
)
_OF_THE_FILE = "name", "scope", "size", "adler32"  # columns of a selection


class Resolved(NamedTuple):
    tasks: pa.Table  # for TaskBatch; empty if there are unknown inputs that may not be skipped
    unknown: pa.Table  # every name or pattern that the inventory lacks, once
    # The tasks that are left out, since one never runs with only some of its inputs.
    skipped: pa.Table = _NONE_SKIPPED
    arity: Arity = Arity()
    unmixed: bool = False  # as in `Declared`


def resolve(selection: pa.Table, inventory: pa.Table, skip_unknown: bool) -> Resolved:
    """Resolve against a table in memory."""
    return in_full(resolve_parts(iter([selection]), Archive.of(inventory), skip_unknown))


def in_full(resolved: Resolved) -> Resolved:
    """Give each task its name, and a list of its files."""
    if "task" in resolved.tasks.column_names:
        return resolved
    tasks = TaskBatch(resolved.tasks)
    return resolved._replace(tasks=tasks.table(np.arange(tasks.count)))


def resolve_parts(parts: Iterator[pa.Table], archive: Archive, skip_unknown: bool) -> Resolved:
    """Of a list of whole names, only one part at a time is in memory."""
    rules, source, rows = unpack(next(parts))
    frames = chain([rows], (unpack(part)[2] for part in parts))
    if rules.kind == "members":
        raise BadInput(
            "no index of members is at hand. `carousel inventory index` makes one, and only a "
            "running cluster has it"
        )
    if rules.kind == "folders":
        return _of_folders(rules, source, pl.concat(frames), archive, skip_unknown)
    draft = _Draft(rules, source, archive)
    if rules.kind in ("patterns", "datasets"):
        rows = pl.concat(frames)
        ids, known = _expand(rules, source, rows, archive)
        ids = _as_named(rules, rows.filter(known), archive, ids)
        _refuse_named_companions(rules, rows["name"], archive)
        missing = rows.filter(~known)
    else:
        ids, rows, missing = _look_up(source, _matched(rules, source, frames, archive), archive)
        ids = ids if rules.kind == "tasks" else _first_mentions(ids[ids != ABSENT])
    if rules.kind == "tasks":
        draft.from_table(rows, ids, missing)
    else:
        draft.from_files(ids, missing)
    del rows, ids
    unknown = draft.unknown()
    if len(unknown) and not skip_unknown:
        return Resolved(TASKS_SCHEMA.empty_table(), unknown)
    if not draft.count:
        cause = describe_unknown(unknown, advise=False) if len(unknown) else source.name
        raise BadInput(f"{cause}; no task is left to run")
    # What an open campaign lacks now is not given up, but awaited.
    tasks, skipped = draft.tasks(), _NONE_SKIPPED if rules.open else draft.skipped()
    return Resolved(tasks, unknown, skipped, draft.arity(), draft.is_unmixed())


def _of_folders(
    rules: Rules, source: Source, rows: pl.DataFrame, archive: Archive, skip_unknown: bool
) -> Resolved:
    tasks, lacking = folders.find(rules, source, rows, archive, skip_unknown)
    folder = pl.col("folder")
    lacking = lacking.with_columns(
        source=pl.lit(source.name), task=folder, inputs=pl.concat_list(folder + "/")
    )
    unknown, skipped = (
        lacking.unique(key, keep="first", maintain_order=True).select(it.names).to_arrow().cast(it)
        for key, it in (("name", UNKNOWN_SCHEMA), ("task", SKIPPED_SCHEMA))
    )
    if len(unknown) and not skip_unknown:
        return Resolved(TASKS_SCHEMA.empty_table(), unknown)
    if not len(tasks):
        raise BadInput(f"{describe_unknown(unknown, advise=False)}; no task is left to run")
    read = Folders(len(set(rules.shared)), archive.change_count)
    arity = Arity(followed=bool(rules.shared), folders=read)
    return Resolved(tasks.cast(TASKS_SCHEMA), unknown, skipped, arity, unmixed=True)


def further(
    patterns: Patterns, archive: Archive, taken: Ids, since: Version | None = None
) -> Resolved:
    """The tasks that an open campaign has yet to list. A file waits for its shared inputs.

    `taken` are its tasks' inputs. It has them for all files that were due at the version `since`.
    """
    rules = Rules(
        kind="datasets" if patterns.of == "datasets" else "patterns",
        source="[inputs]",
        shared_place="[inputs]",
        files_per_task=patterns.files_per_task,
        bytes_per_task=patterns.bytes_per_task,
        shared=patterns.shared,
        by_dataset=patterns.by_dataset,
    )
    source, rows = Source(rules.source), pl.DataFrame({"name": patterns.names, "line": 1})
    ids = _expand(rules, source, rows, archive, since and archive.changed_since(since))[0]
    ids = _ordered(rules, _without(ids, taken), archive)
    if not len(ids):
        return Resolved(TASKS_SCHEMA.empty_table(), _NONE_UNKNOWN)
    draft = _Draft(rules, source, archive)
    draft.from_files(ids, rows.clear())
    return Resolved(draft.tasks(), draft.unknown())


_OTHER_SHARED = (
    f"the column {WAS_SHARED} marks this as a shared file of the earlier campaign, and `shared` "
    "does not name it, so it would pass for an input of the task's own. Delete the rows of the old "
    "shared files, or add it to `shared`"
)


class _Draft:
    """Tasks with their own inputs, and the inputs of those that must be left out."""

    def __init__(self, rules: Rules, source: Source, archive: Archive) -> None:
        self._rules, self._source, self._archive = rules, source, archive
        self._fixed = _shared_ids(rules, archive)
        self._companions: Companions | None = None
        self._left_out: list[pl.DataFrame] = []
        self._offsets: grouping.Offsets | None = None  # while each task has one input of its own
        self._own: NDArray[np.int16] | None = None  # by task, if a remainder's marks say so
        self._task_names: pl.Series | None = None  # unless they are numbered
        self._fields: list[pl.Series] = []  # the columns that are placeholders, and any datasets
        self._datasets: pl.DataFrame | None = None  # a table's, by task, if any task is left out

    @property
    def count(self) -> int:
        return len(self._ids) if self._offsets is None else len(self._offsets) - 1

    def from_files(self, ids: Ids, missing: pl.DataFrame) -> None:
        """`ids` are distinct."""
        rules, breaks = self._rules, None
        if len(missing):
            self._leave_out(missing.with_columns(task="skipped:" + pl.col("name")), known=False)
        ids = ids[~np.isin(ids, self._fixed)] if len(self._fixed) else ids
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
        self._ids, self._offsets = ids, grouping.by_rules(rules, ids, self._archive, room, breaks)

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
        if WAS_SHARED in rows.columns and self._rules.shared:
            others = rows.filter((owned | absent) & ~implied)
            self._source.refuse(others, pl.col(WAS_SHARED), lambda _: _OTHER_SHARED)
        if found:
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
        self._task_names = rows["task"].gather(heads)
        if WAS_SHARED in rows.columns and not self._rules.shared:
            self._own = grouping.before_marks(rows["task"], ids, rows[WAS_SHARED])[heads]
        kept_columns = (x for x in rows.columns if x.startswith(FIELD) or x == DATASET)
        self._fields = [rows[x].gather(heads) for x in kept_columns]
        for column in {DATASET, FIELD + DATASET} & {*rows.columns}:
            if any(map(len, self._left_out)):
                given = rows.select(pl.col("task").cast(pl.String), pl.col(column).alias(DATASET))
                self._datasets = given.unique("task")

    def arity(self) -> Arity:
        rules = self._rules
        if self._offsets is None:
            return Arity(followed=bool(rules.shared))
        counts, by_rule = np.diff(self._offsets), rules.kind != "tasks"
        fewest, most = int(counts.min()), max(int(counts.max()), 1 + by_rule)
        if rules.open:
            fewest, most = 1, rules.files_per_task or MAX_INPUTS_PER_TASK
        return Arity(fewest, most, by_rule, followed=bool(rules.shared))

    def is_unmixed(self) -> bool:
        """Without shared files the task list itself tells, so then this does not look."""
        rules = self._rules
        if self._offsets is None or grouping.keeps_datasets_apart(rules):
            return True
        if rules.open or not (rules.shared and len(self._ids)):
            return False
        return not grouping.mixes_datasets(self._ids, self._offsets, self._archive)

    def tasks(self) -> pa.Table:
        ids, fixed, count = self._ids, self._fixed, self.count
        if self._offsets is None and not self._rules.shared:
            return pa.table({"files": ids})
        self._archive.spend(count * len(self._rules.shared))
        offsets = np.arange(count + 1) if self._offsets is None else self._offsets
        own = self._own
        if self._rules.shared and self._offsets is not None:
            own = np.diff(offsets).astype(np.int16)
        if self._companions and count:
            self._refuse(np.diff(offsets) == 0, "has no input of its own")
            offsets, ids = self._companions.append(offsets, ids)
            crowded = np.diff(offsets) > MAX_INPUTS_PER_TASK
            self._refuse(crowded, f"would have over {MAX_INPUTS_PER_TASK:,} inputs")
        elif len(fixed):
            ids = np.insert(ids, np.repeat(offsets[1:], len(fixed)), np.tile(fixed, count))
            offsets = offsets + np.arange(len(offsets)) * len(fixed)
        table = pa.table({"files": pa.LargeListArray.from_arrays(offsets, ids)})
        if self._task_names is not None:
            table = table.add_column(0, "task", self._task_names.to_arrow().cast(pa.large_string()))
        for cells in self._fields:
            table = table.append_column(cells.name, cells.to_arrow().cast(pa.large_string()))
        return table if own is None else table.append_column(OWN, pa.array(own))

    def unknown(self) -> pa.Table:
        if not self._left_out:
            return _NONE_UNKNOWN
        rows = pl.concat(self._left_out).filter(~pl.col("known"))
        rows = rows.unique("name", keep="first", maintain_order=True)
        return rows.select(UNKNOWN_SCHEMA.names).to_arrow().cast(UNKNOWN_SCHEMA)

    def skipped(self) -> pa.Table:
        if not any(map(len, self._left_out)):
            return _NONE_SKIPPED
        rows = pl.concat(self._left_out).sort("listed_at", maintain_order=True)
        unknown = pl.col("name", "source", "line").filter(~pl.col("known")).first()
        own = pl.col("name").filter("own")
        count = pl.col("name").filter("own", pl.col(WAS_SHARED).cum_sum() == 0).n_unique()
        tasks = rows.group_by("task", maintain_order=True).agg(unknown, inputs=own, count=count)
        inputs = pl.col("inputs")
        shared = [inputs.list.eval(companions.name(x, pl.element())) for x in self._rules.shared]
        inputs = pl.concat_list(inputs, *shared).list.unique(maintain_order=True)
        table = tasks.with_columns(inputs).select(SKIPPED_SCHEMA.names).to_arrow()
        table = table.cast(SKIPPED_SCHEMA)
        if self._rules.shared or self._own is not None:
            table = table.append_column(OWN, tasks["count"].clip(1).to_arrow())
        if self._datasets is None:
            return table
        given = tasks.select("task").join(self._datasets, "task", "left", maintain_order="left")
        return table.append_column(DATASET, given[DATASET].to_arrow().cast(pa.large_string()))

    def _find_companions(self, own: Ids) -> Companions | None:
        if any(map(companions.depends, self._rules.shared)):
            self._companions = Companions(self._rules.shared, own, self._archive)
        return self._companions

    def _names(self, ids: Ids) -> pl.Series:
        return self._archive.names(ids).alias("")

    def _leave_out(self, rows: pl.DataFrame, known: bool) -> None:
        line, source = pl.col("line").cast(pl.Int64), pl.lit(self._source.name)
        texts = pl.col("task", "name").cast(pl.String)
        marks = pl.col(WAS_SHARED) if WAS_SHARED in rows.columns else pl.lit(False)
        rows = rows.select(texts, line, marks.alias(WAS_SHARED), listed_at=line)
        self._left_out.append(rows.with_columns(source=source, known=known, own=True))

    def _leave_out_for(self, shared: pl.DataFrame) -> None:
        """These unknown inputs were named by the campaign's key `shared`."""
        self._leave_out(shared, known=False)
        source, _, line = self._rules.shared_place.rpartition(", line ")
        line_number = pl.lit(int(line) if line.isdecimal() else 1, pl.Int64)
        place = {"source": pl.lit(source or line), "line": line_number}
        self._left_out[-1] = self._left_out[-1].with_columns(own=False, **place)

    def _refuse(self, tasks: NDArray[np.bool_], cause: str) -> None:
        for task in np.flatnonzero(tasks)[:1].tolist():
            name = task if self._task_names is None else self._task_names[task]
            raise BadInput(f"{self._rules.shared_place}: task {shown(name)} {cause}")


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
    return text + _UNKNOWN_ADVICE * advise


def _shared_ids(rules: Rules, archive: Archive) -> Ids:
    """Those that are the same for all. They are never skipped, since every task needs them."""
    each = sum(map(companions.of_each_file, rules.shared))
    if len(rules.shared) - each + (rules.files_per_task or 1) * (1 + each) > MAX_INPUTS_PER_TASK:
        cause = f"with the shared files, a task would have over {MAX_INPUTS_PER_TASK:,} inputs"
        raise BadInput(f"{rules.shared_place}: {cause}")
    fixed = [entry for entry in rules.shared if not companions.depends(entry)]
    if not fixed:
        return np.empty(0, dtype=np.int32)
    ids = matching.by_path(pl.Series(fixed), archive)
    if ABSENT in ids:
        name = fixed[int(ids.argmin())]
        cause = f"shared file {shown(name)} is not in the inventory"
        hint = "; the placeholders are {input_dir}, {input_name} and {input_stem}" * ("{" in name)
        raise BadInput(f"{rules.shared_place}: {cause}{hint}")
    return _first_mentions(ids)


def _matched(
    rules: Rules, source: Source, frames: Iterable[pl.DataFrame], archive: Archive
) -> Iterator[tuple[pl.DataFrame, Ids]]:
    if rules.kind == "basenames":
        rows = pl.concat(frames)
        yield rows, matching.by_basename(source, rows, archive)
    else:
        for rows in frames:
            if other_cells.COLUMNS.keys() & rows.columns:
                cells, rows = other_cells.of(rows), rows.drop(other_cells.COLUMNS, strict=False)
                for place in np.flatnonzero(matching.by_path(cells["text"], archive) != ABSENT)[:1]:
                    line, heading, text = cells.row(int(place))
                    raise source.error(line, more_inputs(heading, text))
            yield rows, matching.by_path(rows["name"], archive)


def _look_up(
    source: Source, matched: Iterable[tuple[pl.DataFrame, Ids]], archive: Archive
) -> tuple[Ids, pl.DataFrame, pl.DataFrame]:
    """Each row's file, the rows with only their line and task, and the rows that name no file."""
    found, kept, missing = [], [], []
    doubts: dict[str, list[pl.DataFrame]] = {}
    for rows, ids in matched:
        found.append(ids)
        kept.append(pl.DataFrame([it for it in rows if it.name not in _OF_THE_FILE]))
        whole = pl.concat_str(pl.col("^scope$"), "name", separator=":").alias("name")
        lacks = ABSENT in ids
        missing.append(rows.filter(ids == ABSENT).with_columns(whole) if lacks else rows.clear())
        for column in filter(rows.columns.__contains__, ("size", "adler32")):
            held = archive.column(column, ids[ids != ABSENT]).alias("held")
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
    rules: Rules, source: Source, rows: pl.DataFrame, archive: Archive, among: Spans | None = None
) -> tuple[Ids, NDArray[np.bool_]]:
    """The files that patterns match, in rising order, and which patterns match any."""
    if rules.kind == "datasets":
        return matching.by_label(source, rows, archive, "dataset", archive.is_listed, among)
    return matching.by_name(source, rows, archive, archive.is_listed, among)


def _as_named(rules: Rules, rows: pl.DataFrame, archive: Archive, ids: Ids) -> Ids:
    """Order the files that these rows match."""
    is_regrouped = _groups(rules) and rules.by_dataset
    if not (rules.as_named and rules.kind == "patterns" and len(ids)) or is_regrouped:
        return _ordered(rules, ids, archive)
    if ABSENT in (named := archive.rows_of(rows["name"])):
        return grouping.in_order_of_names(ids, archive, by_dataset=False)
    return _first_mentions(named)


def _refuse_named_companions(rules: Rules, names: pl.Series, archive: Archive) -> None:
    """Each whole name of a map must give a result, and another file's shared one gives none."""
    may_imply = rules.as_named and any(map(companions.depends, rules.shared))
    if may_imply and rules.kind == "patterns" and ABSENT not in (ids := archive.rows_of(names)):
        implied = companions.Companions(rules.shared, ids, archive).are_companions(ids)
        for name in map(shown, names.filter(implied).head(1)):
            raise BadInput(f"`files` has {name}, which is `shared`, and would give no result")


def _groups(rules: Rules) -> bool:
    return bool(rules.bytes_per_task) or (rules.files_per_task or 1) > 1


def _ordered(rules: Rules, ids: Ids, archive: Archive) -> Ids:
    """Files are grouped by name rather than by place, so that a repack does not regroup them."""
    if _groups(rules):
        return grouping.in_order_of_names(ids, archive, grouping.keeps_datasets_apart(rules))
    return ids


def _without(ids: Ids, taken: Ids) -> Ids:
    """Leave the taken files out of some that rise."""
    if not len(ids):
        return ids
    untaken = np.ones(int(ids[-1] - ids[0]) + 1, np.bool_)
    for start in range(0, len(taken), PART_FILES):
        part = taken[start : start + PART_FILES]
        if part.max() >= ids[0]:
            untaken[part[(ids[0] <= part) & (part <= ids[-1])] - ids[0]] = False
    return np.asarray(ids[untaken[ids - ids[0]]])


def _first_mentions(ids: Ids) -> Ids:
    if len(distinct(ids)) == len(ids):
        return ids
    return pl.Series(ids).unique(maintain_order=True).to_numpy()
