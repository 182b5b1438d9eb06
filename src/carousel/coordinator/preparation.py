"""From what a client sends to what the core takes. All of it is slow, and runs under `Offload`."""

from pathlib import Path

import numpy as np
import polars as pl
import pyarrow.parquet as pq
from numpy.typing import NDArray

from carousel.coordinator import tables
from carousel.coordinator.offload import THREAD_LIMIT_ROWS
from carousel.core.catalog.bulk import TaskBatch
from carousel.core.catalog.records import Patterns
from carousel.errors import NotFound, TooLarge
from carousel.inputs import comparison, lookup, resolve, sample, selection
from carousel.inputs.archive import Archive
from carousel.protocol.api import InventoryRequest, Submission
from carousel.protocol.sizes import require_small
from carousel.units import count as count_of


def compare_inventory(
    archive: Archive, upload: Path, request: InventoryRequest, paths: list[Path]
) -> list[int]:
    """Write each part of `inventory.Changes` that has any files, and return how many each has."""
    offered = tables.read_upload(upload)
    if request.verb == "retire":
        changes = comparison.retire(archive, offered)
    else:
        changes = comparison.compare(archive, offered, request.verb == "correct", request.unchanged)
    for table, path in zip(changes, paths, strict=True):
        if len(table):
            tables.write(table, path, "zstd")
    return list(map(len, changes))


def resolve_tasks(
    archive: Archive, upload: Path, submission: Submission, tasks: Path, unknown: Path, left: Path
) -> tuple[int, str]:
    """Write the tasks if they may run, any unknown inputs, and the tasks left out for them. Return
    the count of the inputs and the news.
    """
    resolved = resolve.resolve_parts(tables.upload_parts(upload), archive, submission.skip_unknown)
    if len(resolved.tasks):
        count = submission.sample
        tables.write(
            sample.sample(resolved.tasks, archive, count) if count else resolved.tasks, tasks
        )
    if not len(resolved.unknown):
        return 0, ""
    pq.write_table(resolved.unknown, unknown)
    news = resolve.describe_unknown(resolved.unknown, advise=not submission.skip_unknown)
    if len(resolved.skipped):
        pq.write_table(resolved.skipped, left)
        news += f"; this leaves out {count_of(len(resolved.skipped), 'task')}"
    return len(resolved.unknown), news


def field_names(upload: Path) -> tuple[str, ...]:
    """Name the columns of a selection that are placeholders."""
    return selection.field_names(tables.upload_schema(upload).names)


def patterns(upload: Path) -> Patterns | None:
    """If the upload is the selection of an open campaign, whose patterns go into the log."""
    if not selection.rules_of(tables.upload_schema(upload)).open:
        return None
    if tables.upload_weight(upload, THREAD_LIMIT_ROWS) > THREAD_LIMIT_ROWS:
        raise TooLarge("an open campaign's patterns may take 1 MiB at most")
    if found := selection.patterns_of(tables.read_upload(upload)):
        require_small(found, "an open campaign's patterns")
    return found


def files_named(archive: Archive, names: list[str]) -> NDArray[np.int32]:
    ids = archive.ids_of(pl.Series(names, dtype=pl.String))
    return _all_found(ids, names, "the inventory has no file")


def tasks_named(tasks: TaskBatch, names: list[str], campaign: str) -> NDArray[np.int32]:
    return _all_found(tasks.rows_named(names), names, f"{campaign} has no task")


def _all_found(rows: NDArray[np.int32], names: list[str], lack: str) -> NDArray[np.int32]:
    if lookup.ABSENT in rows:
        raise NotFound(f"{lack} named {names[int(rows.argmin())]!r}")
    return rows
