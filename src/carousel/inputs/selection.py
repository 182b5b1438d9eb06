"""A selection: the inputs that a campaign asks for, before they are looked up in an inventory.

It is one table, so that it can be uploaded as Parquet. Its rules travel in the schema's metadata.
"""

from pathlib import Path
from typing import Annotated, Literal

import msgspec
import polars as pl
import pyarrow as pa

from carousel.errors import BadInput, VersionMismatch
from carousel.inputs import values
from carousel.inputs.source import Source
from carousel.inputs.tables import FILE_NAMES, Columns, read_table
from carousel.protocol.commands import MAX_INPUTS_PER_TASK, Strict

VERSION = 1
_VERSION_KEY, _RULES_KEY = b"carousel.selection.version", b"carousel.selection"

# What the column `name` holds: files' whole names, their last parts, patterns of whole names,
# patterns of datasets, or whole names beside a column `task`.
Kind = Literal["paths", "basenames", "patterns", "datasets", "tasks"]
FilesPerTask = Annotated[int, msgspec.Meta(ge=1, le=MAX_INPUTS_PER_TASK)]
BytesPerTask = Annotated[int, msgspec.Meta(ge=1, le=2**62)]
TASK_COLUMNS = Columns(
    {"task": ("task", "taskid", "taskname", "job"), "file": (*FILE_NAMES, "input")},
    required=("task", "file"),
)


class Rules(Strict, frozen=True, kw_only=True):
    kind: Kind
    source: str
    unit: str = "line"
    files_per_task: FilesPerTask | None = None
    bytes_per_task: BytesPerTask | None = None
    shared: list[str] = []  # inputs of every task
    shared_place: str = ""  # where the campaign names them


def pack(rules: Rules, rows: pl.DataFrame) -> pa.Table:
    """`rows` has `name` and `line`, and may have `task`, or a `size` and `adler32` to verify."""
    table = rows.to_arrow(compat_level=pl.CompatLevel.oldest())
    metadata = {_VERSION_KEY: str(VERSION).encode(), _RULES_KEY: msgspec.json.encode(rules)}
    return table.replace_schema_metadata(metadata)


def unpack(selection: pa.Table) -> tuple[Rules, Source, pl.DataFrame]:
    """An upload need not have come from `pack`, so this checks it all again."""
    metadata = selection.schema.metadata or {}
    if _RULES_KEY not in metadata:
        raise BadInput("the upload is not a selection of inputs: its metadata has no rules")
    if metadata.get(_VERSION_KEY) != str(VERSION).encode():
        raise VersionMismatch(f"this release reads only version {VERSION} of a selection")
    try:
        rules = msgspec.json.decode(metadata[_RULES_KEY], type=Rules)
    except msgspec.DecodeError as error:
        raise BadInput(f"the rules of the selection are wrong: {error}") from error
    needed = {"name", "line", "task"} if rules.kind == "tasks" else {"name", "line"}
    names = selection.column_names
    if not needed <= set(names) <= needed | {"size", "adler32"} or len(set(names)) < len(names):
        raise BadInput(f"the selection must have the columns {', '.join(sorted(needed))}")
    source, rows = Source(rules.source, rules.unit), pl.DataFrame(selection)
    if not rows.height or not rows.schema["line"].is_integer() or rows["line"].has_nulls():
        raise BadInput("the selection must have rows, each with a number in `line`")
    rows = rows.with_columns(values.text(source, rows, "name", values.MAX_FILE_NAME_BYTES))
    if "task" in names and (not rows.schema["task"].is_integer() or rows["task"].has_nulls()):
        rows = rows.with_columns(values.text(source, rows, "task", values.MAX_LABEL_BYTES))
    if "size" in names:
        rows = rows.with_columns(values.whole(source, rows, "size", optional=True))
    if "adler32" in names:
        rows = rows.with_columns(values.adler32(source, rows))
    return rules, source, rows


def read_task_table(path: Path) -> tuple[Source, pl.DataFrame]:
    """A row for each task and input. Other columns are ignored."""
    source, cells = read_table(path, TASK_COLUMNS)
    task = cells["task"]
    if not task.dtype.is_integer() or task.has_nulls():
        task = values.text(source, cells, "task", values.MAX_LABEL_BYTES)
    name = values.text(source, cells, "file", values.MAX_FILE_NAME_BYTES)
    return source, cells.select("line", name=name, task=task)


def from_task_table(path: Path) -> pa.Table:
    source, rows = read_task_table(path)
    return pack(Rules(kind="tasks", source=source.name, unit=source.unit), rows)
