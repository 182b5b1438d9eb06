"""Groups file ids into tasks: by count and size, or as a task table says."""

import numpy as np
import polars as pl
from numpy.typing import NDArray

from carousel.core.plan.demand import sorting_order
from carousel.inputs import values
from carousel.inputs.archive import PART_FILES, Archive
from carousel.inputs.lookup import ABSENT, rows_of
from carousel.inputs.selection import Rules
from carousel.inputs.source import Source, shown
from carousel.protocol.commands import MAX_INPUTS_PER_TASK

Ids = NDArray[np.int32]
Offsets = NDArray[np.int64]


def keeps_datasets_apart(rules: Rules) -> bool:
    return rules.kind == "datasets" or rules.by_dataset


def mixes_datasets(ids: Ids, offsets: Offsets, archive: Archive) -> bool:
    """Say whether the files of any task are of two datasets."""
    return not np.isin(np.cumsum(_dataset_runs(ids, archive)["len"].to_numpy()), offsets).all()


def by_rules(
    rules: Rules, ids: Ids, archive: Archive, room: int, breaks: NDArray[np.bool_] | None
) -> Offsets | None:
    """Where each task begins, as one does at each of `breaks`, or None if each file is a task.
    Under `keeps_datasets_apart`, a task also begins where the dataset changes.
    """
    most = rules.files_per_task or (room if rules.bytes_per_task else 1)
    if most == 1 or not len(ids):
        return None
    stops = np.minimum(np.arange(len(ids)) + most, len(ids))  # of a task that began at each file
    if keeps_datasets_apart(rules):
        counts = _dataset_runs(ids, archive)["len"].to_numpy()
        np.minimum(stops, np.cumsum(counts, dtype=np.int32).repeat(counts), out=stops)
    if breaks is not None:
        runs = np.cumsum(breaks)
        np.minimum(stops, np.cumsum(np.bincount(runs))[runs], out=stops)
    if rules.bytes_per_task:
        sizes = np.concatenate([archive.column("size", its).to_numpy() for its in _parts(ids)])
        ends = np.cumsum(sizes)
        full = np.searchsorted(ends, ends - sizes + rules.bytes_per_task, side="right")
        # A file larger than the limit is a task by itself.
        np.minimum(stops, np.maximum(full, np.arange(1, len(ids) + 1)), out=stops)
    begins = np.zeros(len(ids) + 1, dtype=np.bool_)
    marks, following, start = begins.data, stops.data, 0
    while start < len(stops):
        marks[start], start = True, following[start]
    begins[-1] = True
    return np.flatnonzero(begins)


def in_order_of_names(ids: Ids, archive: Archive, by_dataset: bool) -> Ids:
    """Sort files by name, or by dataset and name. Then few datasets' names are read at a time."""
    if not (by_dataset and len(ids)):
        return np.asarray(ids[archive.names(ids).arg_sort().to_numpy()])
    runs = _dataset_runs(ids, archive)
    ranks = runs["value"].rank("dense").to_numpy().astype(np.int32).repeat(runs["len"])
    order = sorting_order(ranks)
    ids, ranks = ids[order], ranks[order]
    cuts = np.unique(ranks.searchsorted(ranks[::PART_FILES]))[1:]
    for part, its in zip(np.split(ids, cuts), np.split(ranks, cuts), strict=True):
        keys = pl.DataFrame({"rank": its, "file": archive.names(part)})
        part[:] = part[keys.select(pl.arg_sort_by("rank", "file")).to_series().to_numpy()]
    return ids


def _parts(ids: Ids) -> list[Ids]:
    return np.split(ids, range(PART_FILES, len(ids), PART_FILES))


def _dataset_runs(ids: Ids, archive: Archive) -> pl.DataFrame:
    """Return the `len` and `value` of each run of files whose datasets look alike."""
    runs = pl.concat(archive.column("dataset", its).rle() for its in _parts(ids)).struct.unnest()
    runs = runs.with_columns(values.look(runs["value"]))
    alike = runs.group_by(run=pl.col("value").rle_id(), maintain_order=True)
    return alike.agg(pl.col("len").sum(), pl.col("value").first())


def by_table(
    source: Source, rows: pl.DataFrame, ids: Ids, shared: Ids
) -> tuple[NDArray[np.intp], Offsets, Ids]:
    """Each task's first row, in order; where its inputs begin; and the inputs, as listed. A task
    with an unknown input is left out.
    """
    task = rows["task"]
    first = first_rows(task)
    lacking = np.unique(first[ids == ABSENT])
    whole = ~np.isin(first, lacking)
    heads = np.flatnonzero(whole & (first == np.arange(len(first), dtype=np.int32)))
    kept = whole & ~np.isin(ids, shared)
    first, ids = first[kept], ids[kept]
    if (first[1:] < first[:-1]).any():
        ordered = pl.DataFrame({"first": first, "id": ids}).sort("first", maintain_order=True)
        first, ids = ordered["first"].to_numpy(), ordered["id"].to_numpy()
    if len(ids) > len(heads) or len(shared):
        once = _once(first.astype(np.int64) << 32 | ids)
        first, ids = first[once], ids[once]
    offsets = np.append(np.searchsorted(first, heads.astype(np.int32)), len(ids))
    crowded = heads[np.diff(offsets) + len(shared) > MAX_INPUTS_PER_TASK]
    source.refuse(
        rows[crowded],
        pl.lit(True),
        lambda row: f"task {shown(row['task'])} has over {MAX_INPUTS_PER_TASK:,} inputs",
    )
    return heads, offsets, ids


def before_marks(task: pl.Series, ids: Ids, marks: pl.Series) -> NDArray[np.int16]:
    """For each row, how many files its task lists before its first marked row, and at least one."""
    rows = pl.DataFrame({"task": task, "id": ids, "mark": marks})
    count = pl.col("id").filter(pl.col("mark").cum_sum() == 0).n_unique().over("task")
    return rows.select(count.clip(1, MAX_INPUTS_PER_TASK).cast(pl.Int16))[:, 0].to_numpy()


def first_rows(task: pl.Series) -> Ids:
    """For each row, the first row of its task."""
    if task.dtype.is_integer() and task.is_sorted():
        first = np.arange(len(task), dtype=np.int32)
        first[1:][(task[1:] == task[:-1]).to_numpy()] = 0
        return np.maximum.accumulate(first, out=first)
    return rows_of(task, task)


def _once(pairs: NDArray[np.int64]) -> NDArray[np.bool_]:
    ordered = pl.Series(pairs).sort().to_numpy()
    suspects = np.flatnonzero(np.isin(pairs, ordered[1:][ordered[1:] == ordered[:-1]]))
    once = np.ones(len(pairs), dtype=np.bool_)
    once[suspects] = pl.Series(pairs[suspects]).is_first_distinct().to_numpy()
    return once
