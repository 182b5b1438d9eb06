"""A selection: the inputs that a campaign asks for, before they are looked up in an inventory.

It is one table, so that it can be uploaded as Parquet. Its rules travel in the schema's metadata.
"""

import re
from pathlib import Path
from typing import Annotated, Literal

import msgspec
import polars as pl
import pyarrow as pa

from carousel.core.catalog.records import Patterns
from carousel.errors import BadInput, VersionMismatch
from carousel.inputs import values
from carousel.inputs.source import Source, shown
from carousel.inputs.tables import FILE_NAMES, OTHER, Columns, read_table
from carousel.protocol.commands import MAX_INPUTS_PER_TASK, Strict

VERSION = 1
_OPTIONAL = {"scope", "size", "adler32"}
_VERSION_KEY, _RULES_KEY = b"carousel.selection.version", b"carousel.selection"

# What the column `name` holds: files' whole names, their last parts, patterns of whole names,
# patterns of datasets, or whole names beside a column `task`.
Kind = Literal["paths", "basenames", "patterns", "datasets", "tasks"]
FilesPerTask = Annotated[int, msgspec.Meta(ge=1, le=MAX_INPUTS_PER_TASK)]
BytesPerTask = Annotated[int, msgspec.Meta(ge=1, le=2**62)]
TASK_COLUMNS = Columns(
    {"task": ("task", "taskid", "taskname", "job"), "file": (*FILE_NAMES, "input")},
    required=("task", "file"),
    keep_others=True,
)
MAX_CELLS_TRIED = 1_000  # of each other column of a task table, to see whether it names files
_INPUT_HEADING = re.compile(r"(?i)\('(?:file|input|lfn)[ _]?\d+'\)$")


class Cell(Strict, frozen=True, kw_only=True):
    column: str
    line: int
    text: str


class Rules(Strict, frozen=True, kw_only=True):
    kind: Kind
    source: str
    unit: str = "line"
    files_per_task: FilesPerTask | None = None
    bytes_per_task: BytesPerTask | None = None
    shared: list[str] = []  # inputs of every task
    shared_place: str = ""  # where the campaign names them
    open: bool = False  # the patterns also take files that are added later
    others: list[Cell] = []  # from the columns of a task table that are not read


def pack(rules: Rules, rows: pl.DataFrame) -> pa.Table:
    """`rows` has `name` and `line`, and may have `task`, or a `scope`, `size` and `adler32`."""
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
    if rules.open and rules.kind not in ("patterns", "datasets"):
        raise BadInput("only a campaign of `datasets` or `files` can be open")
    needed = {"name", "line", "task"} if rules.kind == "tasks" else {"name", "line"}
    names = selection.column_names
    if not needed <= set(names) <= needed | _OPTIONAL or len(set(names)) < len(names):
        raise BadInput(f"the selection must have the columns {', '.join(sorted(needed))}")
    source, rows = Source(rules.source, rules.unit), pl.DataFrame(selection)
    if not rows.height or not rows.schema["line"].is_integer() or rows["line"].has_nulls():
        raise BadInput("the selection must have rows, each with a number in `line`")
    rows = rows.with_columns(values.text(source, rows, "name", values.MAX_FILE_NAME_BYTES))
    if "task" in names and (not rows.schema["task"].is_integer() or rows["task"].has_nulls()):
        rows = rows.with_columns(values.text(source, rows, "task", values.MAX_LABEL_BYTES))
    if "scope" in names:
        rows = rows.with_columns(values.text(source, rows, "scope", values.MAX_LABEL_BYTES))
    if "size" in names:
        rows = rows.with_columns(values.whole(source, rows, "size", optional=True))
    if "adler32" in names:
        rows = rows.with_columns(values.adler32(source, rows))
    return rules, source, rows


def patterns_of(selection: pa.Table) -> Patterns | None:
    """What the catalog keeps of the selection of an open campaign."""
    rules, _, rows = unpack(selection)
    if not rules.open:
        return None
    of: Literal["datasets", "files"] = "datasets" if rules.kind == "datasets" else "files"
    names = rows["name"].to_list()
    return Patterns(of, names, rules.files_per_task, rules.bytes_per_task, rules.shared)


def read_task_table(path: Path) -> tuple[Source, pl.DataFrame, list[Cell]]:
    """A row for each task and input, and some cells of the other columns."""
    source, cells = read_table(path, TASK_COLUMNS)
    task = cells["task"]
    if not task.dtype.is_integer() or task.has_nulls():
        task = values.text(source, cells, "task", values.MAX_LABEL_BYTES)
        _refuse_lookalikes(source, cells.select("line", task=task))
    name = values.text(source, cells, "file", values.MAX_FILE_NAME_BYTES)
    others = [
        cell
        for column in cells.columns
        if column.startswith(OTHER)
        for cell in _other_cells(
            source, cells.select("line", text=cells[column], name=name), column
        )
    ]
    return source, cells.select("line", name=name, task=task), others


def _refuse_lookalikes(source: Source, rows: pl.DataFrame) -> None:
    """They would split a task in two, and each would commit with some of the inputs."""
    look = values.look(rows["task"])
    odd = look.filter(look != rows["task"]).implode()
    rows = rows.with_columns(look=look).filter(pl.col("look").is_in(odd))
    source.refuse(
        rows.with_columns(first=pl.col("task").first().over("look")),
        pl.col("task") != pl.col("first"),
        lambda row: f"the tasks {row['task']!a} and {row['first']!a} look alike, but differ",
    )


def _other_cells(source: Source, rows: pl.DataFrame, column: str) -> list[Cell]:
    """Refuse a column that plainly has inputs. Whether any other does, only the inventory tells."""
    if isinstance(rows.schema["text"], pl.List):
        rows = rows.explode("text")
    if rows.schema["text"] not in (pl.String, pl.Categorical, pl.Enum):
        return []
    text, name = pl.col("text").cast(pl.String), pl.col("name")
    rows = rows.with_columns(text).filter(
        text != name, text.cast(pl.Float64, strict=False).is_null()
    )
    rows = rows.gather_every(rows.height // MAX_CELLS_TRIED + 1).unique("text", maintain_order=True)
    top = r"^(/[^/]+/).*\.\w+$"
    source.refuse(
        rows,
        (text.str.extract(top) == name.str.extract(top)) | bool(_INPUT_HEADING.search(column)),
        lambda row: more_inputs(column, row["text"]),
    )
    rows = rows.filter(text.str.len_bytes() <= values.MAX_FILE_NAME_BYTES)
    return [Cell(column=column, line=x, text=y) for x, y in rows.select("line", "text").rows()]


def more_inputs(column: str, text: str) -> str:
    return (
        f"{column} has {shown(text)}, which looks like an input, but only the column 'file' is "
        "read. Give each input of a task a row of its own, or delete the column"
    )


def from_task_table(path: Path) -> pa.Table:
    source, rows, others = read_task_table(path)
    return pack(Rules(kind="tasks", source=source.name, unit=source.unit, others=others), rows)
