"""Groups file ids into tasks: by count and size, or as a task table says."""

import numpy as np
import polars as pl
import pyarrow as pa
from numpy.typing import NDArray

from carousel.inputs import values
from carousel.inputs.lookup import ABSENT, rows_of
from carousel.inputs.selection import Rules
from carousel.inputs.source import Source, shown
from carousel.protocol.commands import MAX_INPUTS_PER_TASK

Ids = NDArray[np.int32]
Offsets = NDArray[np.int64]


def by_rules(
    rules: Rules, ids: Ids, inventory: pa.Table, room: int, breaks: NDArray[np.bool_] | None
) -> Offsets:
    """Where each task begins, as one does at each of `breaks`. Tasks never mix two datasets."""
    most = rules.files_per_task or (room if rules.bytes_per_task else 1)
    if most == 1 or not len(ids):
        return np.arange(len(ids) + 1)
    stops = np.minimum(np.arange(len(ids)) + most, len(ids))  # of a task that began at each file
    if rules.kind == "datasets":
        runs = values.look(pl.Series(inventory["dataset"]).gather(ids)).rle_id().to_numpy()
        np.minimum(stops, np.cumsum(np.bincount(runs))[runs], out=stops)
    if breaks is not None:
        runs = np.cumsum(breaks)
        np.minimum(stops, np.cumsum(np.bincount(runs))[runs], out=stops)
    if rules.bytes_per_task:
        sizes = inventory["size"].take(ids).to_numpy()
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
