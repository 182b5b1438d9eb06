"""Write a trace, as bench/FORMAT.md describes it, a few rows at a time."""

import json
from collections.abc import Mapping
from contextlib import ExitStack
from pathlib import Path
from typing import Any, Literal, Self

import pyarrow as pa
import pyarrow.parquet as pq

from carousel.errors import BadInput

TableName = Literal["mounts", "reads", "attempts", "removals", "active"]

RUN_FILE = "run.json"

_TEXT, _TIME, _NUMBER = pa.large_string(), pa.float64(), pa.int64()
_SPAN = {"start_s": _TIME, "end_s": _TIME}
_COLUMNS: dict[TableName, dict[str, pa.DataType]] = {
    "mounts": {"drive": _NUMBER, "cartridge": _TEXT, **_SPAN, "aborted": pa.bool_()},
    "reads": {"drive": _NUMBER, "file": _TEXT, **_SPAN, "aborted": pa.bool_(), "copy": _NUMBER},
    "attempts": {
        "campaign": _TEXT,
        "task": _TEXT,
        "pool": _TEXT,
        **_SPAN,
        "outcome": _TEXT,
        "committed_s": _TIME,
    },
    "removals": {"file": _TEXT, "at_s": _TIME, "reason": _TEXT, "copy": _NUMBER},
    "active": {"campaign": _TEXT, "from_s": _TIME, "to_s": _TIME},
}
# A dictionary of any other column would be built at great cost, and then thrown away.
_FEW_VALUES = ["campaign", "cartridge", "drive", "outcome", "pool", "reason"]


class TraceWriter:
    """A context manager. `run.json` is written last, so a run that broke off leaves none."""

    def __init__(self, folder: Path, time_scale: float | None = None, faults: bool = False) -> None:
        self._folder = folder
        self._run = {"time_scale": time_scale} | ({"faults": True} if faults else {})
        self._files = ExitStack()
        try:
            folder.mkdir(parents=True, exist_ok=True)
            (folder / RUN_FILE).unlink(missing_ok=True)
            self._writers = {name: self._open(name) for name in _COLUMNS}
        except OSError as error:
            self._files.close()
            raise BadInput(f"cannot write a trace in {folder}: {error}") from None

    def _open(self, name: TableName) -> pq.ParquetWriter:
        path, schema = self._folder / f"{name}.parquet", pa.schema(_COLUMNS[name])
        writer = pq.ParquetWriter(path, schema, use_dictionary=_FEW_VALUES)
        return self._files.enter_context(writer)

    def add(self, name: TableName, columns: Mapping[str, Any]) -> None:
        """Append rows, given as lists or arrays. An optional column that is left out is null."""
        given, schema = pa.table(dict(columns)), self._writers[name].schema
        for field in schema:
            if field.name not in columns:
                given = given.append_column(field, pa.nulls(len(given), field.type))
        self._writers[name].write_table(given.select(schema.names).cast(schema))

    def __enter__(self) -> Self:
        return self

    def __exit__(self, error_type: type[BaseException] | None, *_: object) -> None:
        self._files.close()
        if error_type is None:
            (self._folder / RUN_FILE).write_text(json.dumps(self._run) + "\n")
