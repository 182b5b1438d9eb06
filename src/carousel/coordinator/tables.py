"""Tables as blobs: Arrow files, which are checked whenever they are opened."""

from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from itertools import islice
from pathlib import Path

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from carousel.consensus import checked
from carousel.core.catalog import bulk
from carousel.errors import BadInput, NotFound, TooLarge
from carousel.inputs import other_cells
from carousel.inputs.archive.segment import Segment
from carousel.inputs.values import MAX_FILE_NAME_BYTES
from carousel.protocol.api import MAX_ROWS, UPLOAD_GONE

UPLOAD_PART_ROWS = 2**20
MAX_UPLOAD_COLUMNS = 16
MAX_FOOTER_BYTES = 8 * 2**20  # some 10,000 row groups
ROW_BYTES = 200  # of an ordinary row of an upload, unpacked
FEW_ROWS = 1_000  # are read at once, and without Arrow's threads
UNPACKED_BYTES = 2**28  # at a time, of text that has yet to be measured
MAPPED_BYTES = 2**16  # smaller files are read: a process may have only some 65,000 mappings


def write(table: pa.Table, path: Path, compression: str | None = None) -> None:
    """The same rows always give the same bytes, which is how a repeated submission is known."""
    table = table.replace_schema_metadata().combine_chunks()
    options = pa.ipc.IpcWriteOptions(compression=compression)
    with (
        pa.OSFile(str(path), "wb") as sink,
        pa.ipc.new_file(sink, table.schema, options=options) as writer,
    ):
        writer.write_table(table)


def read(path: Path) -> pa.Table:
    """For the length of one job. A map shows whatever the disk gives later, so keep none."""
    if not path.exists() or path.stat().st_size < MAPPED_BYTES:
        return _in_memory(path)
    checked.check(path)
    return pa.ipc.open_file(pa.memory_map(str(path))).read_all()


def _in_memory(path: Path) -> pa.Table:
    return pa.ipc.open_file(checked.read(path)).read_all()


class MappedTasks(bulk.TaskBatch):
    """It is held in memory, and goes to a bulk process as its path, to be mapped there."""

    def __init__(self, path: Path, table: pa.Table | None = None) -> None:
        super().__init__(_in_memory(path) if table is None else table)
        self._path = path

    def __reduce__(self) -> tuple[Callable[[Path], "MappedTasks"], tuple[Path]]:
        return _mapped, (self._path,)


def _mapped(path: Path) -> MappedTasks:
    return MappedTasks(path, read(path))


def load_files(path: Path, index: Segment | None = None) -> bulk.FileBatch:
    """Read a change of the inventory. With its `index`, the columns of text are taken from that."""
    data, texts = checked.read(path), {} if index is None else index.encoded()
    unread = [] if index is None else ["file", *texts]
    columns = pa.ipc.open_file(data).schema.names
    wanted = [place for place, name in enumerate(columns) if name not in unread]
    table = pa.ipc.open_file(data, options=pa.ipc.IpcReadOptions(included_fields=wanted)).read_all()
    for name, column in texts.items():
        table = table.append_column(name, column)
    return bulk.FileBatch(table, index)


@contextmanager
def _upload(path: Path, dictionaries: list[str] | None = None) -> Iterator[pq.ParquetFile]:
    try:
        with pq.ParquetFile(path, read_dictionary=dictionaries, pre_buffer=False) as file:
            yield file
    except FileNotFoundError:
        raise NotFound(UPLOAD_GONE) from None
    except (pa.ArrowException, OSError, UnicodeDecodeError) as error:
        raise BadInput(f"the upload is not a Parquet file that can be read: {error}") from None


def _require_small_footer(path: Path) -> None:
    """A Parquet file ends with the size of its footer, which is parsed whole at each opening."""
    with path.open("rb") as file:
        file.seek(max(path.stat().st_size - 8, 0))
        size_bytes, magic = int.from_bytes(file.read(4), "little"), file.read()
    if magic == b"PAR1" and size_bytes > MAX_FOOTER_BYTES:
        raise TooLarge(
            f"the upload's Parquet footer has {size_bytes:,} bytes, and the limit is "
            f"{MAX_FOOTER_BYTES >> 20} MiB: write it with larger row groups"
        )


def upload_rows(path: Path) -> int:
    """Every upload is asked this as it arrives, so it refuses one that is too large to open."""
    _require_small_footer(path)
    with _upload(path) as file:
        return _rows(file)


def _rows(file: pq.ParquetFile) -> int:
    rows: int = file.metadata.num_rows
    if rows > MAX_ROWS:
        raise TooLarge(f"the upload has {rows:,} rows; the limit is {MAX_ROWS:,}")
    return rows


def upload_schema(path: Path) -> pa.Schema:
    with _upload(path) as file:
        return file.schema_arrow


def upload_weight(path: Path, most_rows: int) -> int:
    """Its rows, or as many ordinary ones as take the same memory. Past `most_rows` it is rough.

    Parquet stores a repeated name once, so a file's size says little of that.
    """
    with _upload(path) as file:
        rows = _rows(file)
        _require_plain(file.schema_arrow)
        groups = map(file.metadata.row_group, range(file.metadata.num_row_groups))
        chunks = [group.column(n) for group in groups for n in range(group.num_columns)]
        texts = [column.path for column in file.schema if column.physical_type == "BYTE_ARRAY"]
    counts = Counter[str]()  # a list has several values in a row
    for chunk in chunks:
        counts[chunk.path_in_schema] += chunk.num_values
    stored_bytes = sum(chunk.total_uncompressed_size for chunk in chunks)
    weight = max(rows, *counts.values(), stored_bytes // ROW_BYTES)
    if weight * stored_bytes <= most_rows * ROW_BYTES // 10:  # if each row repeated all of it
        return weight
    if any("DELTA" in name for chunk in chunks for name in chunk.encodings):
        return max(weight, most_rows + 1)  # it cannot be read as dictionaries
    with _upload(path, texts) as file:
        if weight <= most_rows:
            return max(weight, sum(map(_text_bytes, file.iter_batches(columns=texts))) // ROW_BYTES)
        for group in range(file.metadata.num_row_groups):
            if file.metadata.row_group(group).total_byte_size <= most_rows * ROW_BYTES:
                _measure_dictionaries(file, group, texts)
    return weight


def _measure_dictionaries(file: pq.ParquetFile, group: int, columns: list[str]) -> None:
    """Refuse a huge repeated cell. A row group's first row brings its dictionaries."""
    for batch in islice(file.iter_batches(1, [group], columns), 1):
        _text_bytes(batch)


def _text_bytes(batch: pa.RecordBatch) -> int:
    size_bytes = 0
    for name, cells in zip(batch.column_names, batch.columns, strict=True):
        column = cells.flatten() if pa.types.is_large_list(cells.type) else cells
        if not pa.types.is_dictionary(column.type):
            continue  # decimals
        lengths = pc.binary_length(column.dictionary)
        _require_short(name, lengths)
        size_bytes += pc.sum(lengths.take(column.indices)).as_py() or 0
    return size_bytes


def _require_short(column: str, lengths: pa.Array) -> None:
    if (pc.max(lengths).as_py() or 0) > MAX_FILE_NAME_BYTES:
        raise BadInput(
            f"the upload's column {column!r} has a cell that is longer than "
            f"{MAX_FILE_NAME_BYTES:,} bytes"
        )


def _measure_cells(path: Path, file: pq.ParquetFile) -> None:
    """Refuse a huge cell before it is unpacked for many rows. Each may be as long as all that is
    stored for its column, so delta-encoded text is unpacked a few cells at a time.
    """
    for number in range(file.metadata.num_row_groups):
        group = file.metadata.row_group(number)
        for chunk in map(group.column, range(group.num_columns)):
            if chunk.physical_type != "BYTE_ARRAY":
                continue
            name = chunk.path_in_schema
            cells = max(UNPACKED_BYTES // max(chunk.total_uncompressed_size, 1), 1)
            if "DELTA_BYTE_ARRAY" not in chunk.encodings:
                if chunk.has_dictionary_page and chunk.num_values > cells:
                    with _upload(path, [name]) as coded:
                        _measure_dictionaries(coded, number, [name])
                continue
            if chunk.num_values - group.num_rows > cells:  # one row might have them all
                raise BadInput(f"write the upload's lists, {name!r}, without delta encoding")
            for batch in file.iter_batches(cells, [number], [name], use_threads=False):
                column = batch.column(0)
                texts = column.flatten() if pa.types.is_large_list(column.type) else column
                _require_short(name, pc.binary_length(texts.cast(pa.large_binary())))


def _require_plain(schema: pa.Schema) -> None:
    if len(schema) > MAX_UPLOAD_COLUMNS:
        raise BadInput(f"an upload may have {MAX_UPLOAD_COLUMNS} columns at most")
    plain = pa.string(), pa.large_string(), pa.string_view(), pa.float64(), pa.null()
    for field in schema:
        if field.name in other_cells.COLUMNS and field.type == other_cells.TYPE:
            continue
        kind = field.type.value_type if pa.types.is_dictionary(field.type) else field.type
        if not (kind in plain or pa.types.is_integer(kind) or pa.types.is_decimal128(kind)):
            raise BadInput(f"the upload's column {field.name!r} has {kind}, not text or numbers")


def _checked(table: pa.Table) -> pa.Table:
    """Arrow reads text without decoding it, and Polars trusts that it has."""
    for name, column in zip(table.column_names, table.columns, strict=True):
        try:
            column.validate(full=True)
        except pa.ArrowInvalid as error:
            raise BadInput(f"the upload's column {name!r} is not valid UTF-8: {error}") from None
    return table


def read_upload(path: Path) -> pa.Table:
    with _upload(path) as file:
        _measure_cells(path, file)
        return _checked(file.read())


def upload_parts(path: Path, rows: int | None = None) -> Iterator[pa.Table]:
    """There is at least one."""
    with _upload(path) as file:
        _measure_cells(path, file)
        if file.metadata.num_rows <= min(rows or UPLOAD_PART_ROWS, FEW_ROWS):
            yield _checked(file.read(use_threads=False))
            return
        for batch in file.iter_batches(rows or UPLOAD_PART_ROWS):
            yield _checked(pa.Table.from_batches([batch], file.schema_arrow))
