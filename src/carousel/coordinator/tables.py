"""Tables as blobs: Arrow files, which are mapped rather than read."""

from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from carousel.core.catalog import bulk
from carousel.errors import BadInput, TooLarge
from carousel.protocol.api import MAX_ROWS

UPLOAD_PART_ROWS = 2**20


def write(table: pa.Table, path: Path, compression: str | None = None) -> None:
    """The same rows always give the same bytes, which is how a repeated submission is known."""
    table = table.replace_schema_metadata().combine_chunks()
    options = pa.ipc.IpcWriteOptions(compression=compression)
    with pa.ipc.new_file(str(path), table.schema, options=options) as writer:
        writer.write_table(table)


def read(path: Path) -> pa.Table:
    return pa.ipc.open_file(pa.memory_map(str(path))).read_all()


class MappedTasks(bulk.TaskBatch):
    """It goes to a bulk process as its path, to be mapped there too."""

    def __init__(self, path: Path) -> None:
        super().__init__(read(path))
        self._path = path

    def __reduce__(self) -> tuple[type["MappedTasks"], tuple[Path]]:
        return MappedTasks, (self._path,)


def load_files(path: Path) -> bulk.FileBatch:
    """The catalog keeps only names and datasets. With a mapping of their own, the rest can go."""
    batch = bulk.FileBatch(read(path))
    batch.names, batch.datasets = read(path).select(["file", "dataset"]).columns
    return batch


def load(path: Path) -> bulk.Bulk:
    return MappedTasks(path) if "files" in read(path).column_names else load_files(path)


def inventory(paths: list[Path], schema: pa.Schema) -> pa.Table:
    """The inventory as it stands after these changes. If any file is retired, a column says so."""
    tables = [read(path) for path in paths]
    moves = [table for table in tables if "id" in table.column_names]
    added = [table for table in tables if "id" not in table.column_names]
    whole = pa.concat_tables(added) if added else schema.empty_table()
    if not moves:
        return whole
    moved = pa.concat_tables(moves, promote_options="default")
    rows = np.arange(len(whole))
    np.maximum.at(rows, moved["id"].to_numpy(), len(whole) + np.arange(len(moved)))
    latest = pa.concat_tables([whole, moved.select(schema.names)]).take(rows)
    if "retired" not in moved.column_names:
        return latest
    retired = np.r_[np.zeros(len(whole), np.bool_), moved["retired"].fill_null(False)][rows]
    return latest.append_column("retired", pa.array(retired)) if retired.any() else latest


@contextmanager
def _upload(path: Path) -> Iterator[pq.ParquetFile]:
    try:
        with pq.ParquetFile(path) as file:
            yield file
    except (pa.ArrowException, OSError) as error:
        raise BadInput(f"the upload is not a Parquet file that can be read: {error}") from None


def upload_rows(path: Path) -> int:
    with _upload(path) as file:
        rows: int = file.metadata.num_rows
    if rows > MAX_ROWS:
        raise TooLarge(f"the upload has {rows:,} rows; the limit is {MAX_ROWS:,}")
    return rows


def read_upload(path: Path) -> pa.Table:
    with _upload(path) as file:
        return file.read()


def upload_parts(path: Path) -> Iterator[pa.Table]:
    """There is at least one."""
    with _upload(path) as file:
        if not file.metadata.num_rows:
            yield file.read()
        for batch in file.iter_batches(UPLOAD_PART_ROWS):
            yield pa.Table.from_batches([batch], file.schema_arrow)
