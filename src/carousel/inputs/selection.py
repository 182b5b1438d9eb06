"""A selection: the inputs that a campaign asks for, before they are looked up in an inventory.

It is one table, so that it can be uploaded as Parquet. Its rules travel in the schema's metadata.
"""

import re
from collections.abc import Sequence
from dataclasses import replace
from pathlib import Path
from typing import Literal

import msgspec
import polars as pl
import pyarrow as pa

from carousel.core.catalog.bulk import DATASET, FIELD, WAS_SHARED
from carousel.core.catalog.records import Patterns
from carousel.errors import BadInput, VersionMismatch
from carousel.inputs import other_cells, values
from carousel.inputs.source import Source, shown
from carousel.inputs.tables import FILE_NAMES, OTHER, Columns, plain, read_table
from carousel.protocol.braces import Scope
from carousel.protocol.commands import BytesPerTask, FilesPerTask, Strict

VERSION = 1
MAX_FIELDS = 10  # columns that are placeholders
_OPTIONAL = {"scope", "size", "adler32"}
_VERSION_KEY, _RULES_KEY = b"carousel.selection.version", b"carousel.selection"

# What the column `name` holds: files' whole names, their last parts, patterns of whole names,
# patterns of datasets, whole names beside a column `task`, or patterns of members or folders.
Kind = Literal["paths", "basenames", "patterns", "datasets", "tasks", "members", "folders"]
TASK_COLUMNS = Columns(
    {"task": ("task", "taskid", "taskname", "job"), "file": (*FILE_NAMES, "input")},
    required=("task", "file"),
    keep_others=True,
    looked_up=("file",),
)
_INPUT_HEADING = re.compile(r"(?i)\('(?:file|input|lfn)[ _]?\d+'\)$")


class Rules(Strict, frozen=True, kw_only=True):
    kind: Kind
    source: str
    unit: str = "line"
    files_per_task: FilesPerTask | None = None
    bytes_per_task: BytesPerTask | None = None
    shared: list[str] = []  # inputs of every task
    shared_place: str = ""  # where the campaign names them
    optional_files: list[str] = []  # patterns of retired files without which a folder is whole
    open: bool = False  # the patterns also take files that are added later
    by_dataset: bool = False  # a task ends where the dataset changes, as it does for `datasets`
    as_named: bool = False  # tasks keep the order of whole names, or else go by name


def pack(rules: Rules, rows: pl.DataFrame) -> pa.Table:
    """`rows` has `name` and `line`, and may have a `scope`, `size` and `adler32`. A task table has
    `task`, and may have `other_cells`, DATASET, WAS_SHARED, and columns FIELD + a placeholder.
    """
    return with_rules(rows.to_arrow(compat_level=pl.CompatLevel.oldest()), rules)


def with_rules(table: pa.Table, rules: Rules) -> pa.Table:
    metadata = {_VERSION_KEY: str(VERSION).encode(), _RULES_KEY: msgspec.json.encode(rules)}
    return table.replace_schema_metadata(metadata)


def rules_of(selection: pa.Table | pa.Schema) -> Rules:
    metadata = getattr(selection, "schema", selection).metadata or {}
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
    return rules


def unpack(selection: pa.Table) -> tuple[Rules, Source, pl.DataFrame]:
    """An upload need not have come from `pack`, so this checks it all again."""
    rules = rules_of(selection)
    needed = {"name", "line", "task"} if rules.kind == "tasks" else {"name", "line"}
    names = selection.column_names
    others = {it.name for it in selection.schema if it.type == other_cells.TYPE}
    others &= other_cells.COLUMNS.keys()
    fields = [FIELD + name for name in field_names(names)]
    others |= set([*fields, DATASET, WAS_SHARED] if rules.kind == "tasks" else ())
    if not needed <= set(names) <= needed | _OPTIONAL | others or len(set(names)) < len(names):
        raise BadInput(f"the selection must have the columns {', '.join(sorted(needed))}")
    source = Source(rules.source, rules.unit)
    rows = pl.DataFrame([pl.Series(name, selection[name]) for name in names])  # with no threads
    if not rows.height or not rows.schema["line"].is_integer() or rows["line"].has_nulls():
        raise BadInput("the selection must have rows, each with a number in `line`")
    checked = values.text(source, rows, "name", values.MAX_FILE_NAME_BYTES)
    rows.replace_column(names.index("name"), checked)
    if "task" in names and (not rows.schema["task"].is_integer() or rows["task"].has_nulls()):
        rows = rows.with_columns(values.text(source, rows, "task", values.MAX_LABEL_BYTES))
    for field in fields:
        rows = rows.with_columns(values.text(source, rows, field, values.MAX_LABEL_BYTES))
    if DATASET in names:
        cells = values.text(source, rows, DATASET, values.MAX_DATASET_BYTES, optional=True)
        rows = rows.with_columns(cells.fill_null(""))
    if WAS_SHARED in names:
        rows = rows.with_columns(pl.col(WAS_SHARED).is_not_null())
    if "scope" in names:
        rows = rows.with_columns(values.text(source, rows, "scope", values.MAX_LABEL_BYTES))
    if "size" in names:
        rows = rows.with_columns(values.whole(source, rows, "size", optional=True))
    if "adler32" in names:
        rows = rows.with_columns(values.adler32(source, rows))
    return rules, source, rows


def field_names(columns: Sequence[str]) -> tuple[str, ...]:
    """Give the placeholders that a selection with these columns has."""
    names = tuple(column.removeprefix(FIELD) for column in columns if column.startswith(FIELD))
    if len(names) > MAX_FIELDS:
        raise BadInput(f"at most {MAX_FIELDS} columns of a task table can be placeholders")
    built_in = Scope(columns=("dataset",))
    for name in names:
        if not name.isidentifier() or name in built_in.names or built_in.is_path(name):
            raise BadInput(
                f"the column {shown(name)} cannot be a placeholder: give it another name"
            )
    return names


def patterns_of(selection: pa.Table) -> Patterns | None:
    """What the catalog keeps of the selection of an open campaign."""
    rules, _, rows = unpack(selection)
    if not rules.open:
        return None
    of: Literal["datasets", "files"] = "datasets" if rules.kind == "datasets" else "files"
    names = rows["name"].to_list()
    limits = rules.files_per_task, rules.bytes_per_task
    return Patterns(of, names, *limits, rules.shared, rules.by_dataset)


def read_task_table(path: Path, wanted: Sequence[str] = ()) -> tuple[Source, pl.DataFrame]:
    """A row for each task and input, with those `wanted` columns that the table has as fields, any
    column of datasets, a remainder's marks, and the texts in the other columns.
    """
    keys = {f"{{{name}}}": name for name in (*wanted, DATASET, WAS_SHARED)}
    headings = {**TASK_COLUMNS.headings, **{key: (plain(name),) for key, name in keys.items()}}
    columns = replace(TASK_COLUMNS, headings=headings, unchecked=list(keys))
    source, cells = read_table(path, columns)
    task = cells["task"]
    if not task.dtype.is_integer() or task.has_nulls():
        task = values.text(source, cells, "task", values.MAX_LABEL_BYTES)
        _refuse_lookalikes(source, cells.select("line", task=task))
    name = values.text(source, cells, "file", values.MAX_FILE_NAME_BYTES)
    rows = cells.select("line", name=name, task=task)
    rows = rows.with_columns(
        _field(source, cells.with_columns(task=task), key).alias(FIELD + name)
        for key, name in keys.items()
        if key in cells.columns and name in wanted
    )
    if DATASET not in wanted and (key := f"{{{DATASET}}}") in cells.columns:
        rows = _with_datasets(rows, _cell_texts(source, cells, key, values.MAX_DATASET_BYTES))
    if (key := f"{{{WAS_SHARED}}}") in cells.columns:
        marks = _cell_texts(source, cells, key, values.MAX_LABEL_BYTES)
        rows = rows.with_columns(marks.alias(WAS_SHARED))
    others = [
        texts
        for column in cells.columns
        if column.startswith(OTHER)
        and (texts := _other_texts(source, rows.with_columns(text=cells[column]), column))
        is not None
    ]
    return source, other_cells.attach(rows, pl.concat(others)) if others else rows


def _cell_texts(source: Source, cells: pl.DataFrame, key: str, max_bytes: int) -> pl.Series:
    """Return a column as text, with null for an empty cell."""
    kind = cells.schema[key]
    if kind.is_numeric() or kind.is_temporal() or kind == pl.Boolean:
        cells = cells.with_columns(pl.col(key).cast(pl.String))
    return values.text(source, cells, key, max_bytes, optional=True).replace("", None)


def _with_datasets(rows: pl.DataFrame, cells: pl.Series) -> pl.DataFrame:
    """Give each row its task's dataset, or "" if the task has none or several.

    If a task's rows differ, those of shared files do not count: files that several tasks read, and
    that lead none.
    """
    if cells.null_count() == len(cells):
        return rows
    task = rows["task"]
    runs = task.filter(cells.ne_missing(cells.shift()) | task.ne_missing(task.shift()))
    if not cells.has_nulls() and runs.n_unique() == len(runs):  # the usual case, and much quicker
        return rows.with_columns(cells.alias(DATASET))

    def agreed(texts: pl.Expr) -> pl.Expr:
        filled = texts.drop_nulls()
        return pl.when(filled.n_unique().over("task") == 1).then(filled.first().over("task"))

    name, given = pl.col("name"), rows.with_columns(cell=cells)
    datasets = given.select(agreed(pl.col("cell"))).to_series()
    if datasets.has_nulls():
        leaders = name.filter(pl.col("task").is_first_distinct()).implode()
        own = given.with_columns(pl.when(name.is_unique() | name.is_in(leaders)).then("cell"))
        datasets = datasets.fill_null(own.select(agreed(pl.col("cell"))).to_series())
    return rows.with_columns(datasets.fill_null("").alias(DATASET))


def _field(source: Source, cells: pl.DataFrame, key: str) -> pl.Series:
    """Give each row its task's one value. Some rows of a task may leave the cell empty."""
    text = _cell_texts(source, cells, key, values.MAX_LABEL_BYTES)
    rows = cells.select("line", "task", text=text)
    rows = rows.with_columns(first=pl.col("text").drop_nulls().first().over("task"))
    source.refuse(
        rows, pl.col("first").is_null(), lambda row: f"task {shown(row['task'])} has no {key}"
    )
    source.refuse(
        rows,
        pl.col("text") != pl.col("first"),
        lambda row: (
            f"task {shown(row['task'])} has both {shown(row['first'])} and {shown(row['text'])} "
            f"for {key}"
        ),
    )
    return rows["first"]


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


def _other_texts(source: Source, rows: pl.DataFrame, column: str) -> pl.DataFrame | None:
    """Refuse a column that plainly has inputs. Whether any other does, only the inventory tells."""
    kind = rows.schema["text"]
    if (kind.inner if isinstance(kind, pl.List) else kind) not in (
        pl.String,
        pl.Categorical,
        pl.Enum,
    ):
        return None
    text, name = pl.col("text").cast(pl.String), pl.col("name")
    cells = rows.explode("text") if isinstance(kind, pl.List) else rows
    cells = cells.with_columns(text).filter(
        text != name, text.cast(pl.Float64, strict=False).is_null()
    )
    cells = cells.unique("text", keep="first", maintain_order=True)
    top = r"^(/[^/]+/).*\.\w+$"
    source.refuse(
        cells,
        (text.str.extract(top) == name.str.extract(top)) | bool(_INPUT_HEADING.search(column)),
        lambda row: more_inputs(column, row["text"]),
    )
    return cells.select("line", heading=pl.lit(column), text="text")


def more_inputs(column: str, text: str) -> str:
    return (
        f"{column} has {shown(text)}, which looks like an input, but only the column 'file' is "
        "read. Give each input of a task a row of its own, or delete the column"
    )


def from_task_table(path: Path) -> pa.Table:
    source, rows = read_task_table(path)
    return pack(Rules(kind="tasks", source=source.name, unit=source.unit), rows)
