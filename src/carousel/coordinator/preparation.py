"""From what a client sends to what the core takes. All of it is slow, and runs under `Offload`."""

from pathlib import Path

import numpy as np
import polars as pl
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
from numpy.typing import NDArray

from carousel.coordinator import tables
from carousel.coordinator.offload import THREAD_LIMIT_ROWS
from carousel.core.catalog.records import Patterns
from carousel.errors import NotFound, TooLarge
from carousel.inputs import inventory, lookup, resolve, sample, selection
from carousel.protocol.api import InventoryRequest, Submission
from carousel.protocol.sizes import require_small
from carousel.units import count as count_of

MAX_SCANNED_NAMES = 10  # each takes a pass over the column; more are found by their hashes


def compare_inventory(
    known: list[Path], upload: Path, request: InventoryRequest, paths: list[Path]
) -> None:
    """Write each part of `inventory.Changes` that has any files."""
    held, offered = tables.inventory(known, inventory.WITH_ORDERS), tables.read_upload(upload)
    if request.verb == "retire":
        changes = inventory.retire(held, offered)
    else:
        changes = inventory.compare(held, offered, request.verb == "correct", request.unchanged)
    for table, path in zip(changes, paths, strict=True):
        if len(table):
            tables.write(table, path)


def resolve_tasks(
    known: list[Path], upload: Path, submission: Submission, tasks: Path, unknown: Path, left: Path
) -> tuple[int, str]:
    """Write the tasks if they may run, any unknown inputs, and the tasks left out for them. Return
    the count of the inputs and the news.
    """
    held = tables.inventory(known, inventory.SCHEMA)
    resolved = resolve.resolve_parts(tables.upload_parts(upload), held, submission.skip_unknown)
    if len(resolved.tasks):
        count = submission.sample
        tables.write(sample.sample(resolved.tasks, held, count) if count else resolved.tasks, tasks)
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
    return selection.field_names(tables.upload_columns(upload))


def patterns(upload: Path) -> Patterns | None:
    """If the upload is the selection of an open campaign, whose patterns go into the log."""
    if not selection.unpack(next(tables.upload_parts(upload, 1)))[0].open:
        return None
    if tables.upload_weight(upload, THREAD_LIMIT_ROWS) > THREAD_LIMIT_ROWS:
        raise TooLarge("an open campaign's patterns may take 1 MiB at most")
    if found := selection.patterns_of(tables.read_upload(upload)):
        require_small(found, "an open campaign's patterns")
    return found


def rows_named(paths: list[Path], column: str, names: list[str]) -> NDArray[np.int32]:
    """For each name, its row or ABSENT."""
    chunks = [chunk for path in paths for chunk in tables.read(path)[column].chunks]
    known = pa.chunked_array(chunks, pa.large_string())
    if len(names) <= MAX_SCANNED_NAMES:
        return np.array([pc.index(known, name).as_py() for name in names], np.int32)
    return lookup.rows_of(pl.Series(names, dtype=pl.String), pl.Series(known))


def find(paths: list[Path], column: str, names: list[str], where: str) -> NDArray[np.int32]:
    """The rows that have these names."""
    rows = rows_named(paths, column, names)
    if lookup.ABSENT in rows:
        raise NotFound(f"{where} has no {column} named {names[int(rows.argmin())]!r}")
    return rows


def file_name(paths: list[Path], file: int) -> str:
    name: str = pa.concat_tables(map(tables.read, paths))["file"][file].as_py()
    return name
