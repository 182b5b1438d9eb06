"""A campaign's manifest and remainder as files, written a batch at a time."""

import shutil
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import TypeVar

import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq

from carousel.common import files
from carousel.core.catalog.bulk import DATASET, FIELD, OWN, WAS_SHARED
from carousel.errors import BadInput
from carousel.inputs.listings import as_line
from carousel.inputs.tables import TRIMMED

BATCH_ROWS = 100_000
FORMATS = (".csv", ".parquet")
LINES = ".jsonl"  # of the manifests at a destination
LIST_FORMATS = (*FORMATS, ".txt")
_FORMULA = r"^([=+\-@\t\r])"  # what a spreadsheet would run
_NUMBER = r"^-[0-9]*\.?[0-9]+([eE][+-]?[0-9]+)?$"  # which it only reads
_PLACE = "place in its task"  # no kept column has such a name

Frame = TypeVar("Frame", pl.DataFrame, pl.LazyFrame)


def require_known_format(path: Path, formats: tuple[str, ...] = FORMATS) -> None:
    if path.suffix.lower() not in formats:
        raise BadInput(f"{path}: the name must end in {' or '.join(formats)}")
    if not path.parent.is_dir():
        raise BadInput(f"{path}: there is no folder {path.parent}")


def write_manifest(manifest: Path, path: Path) -> None:
    if _is_csv(path):
        _write_csv(map(_flattened, _batches(manifest)), path)
        return
    with manifest.open("rb") as source, files.replacing(path) as file:
        shutil.copyfileobj(source, file)


def write_inventory(rows: Path, path: Path) -> int:
    """A checksum is written as `as_hex` does, so that `inventory correct` reads it back."""
    table, count = pl.scan_parquet(rows, glob=False), int(pq.read_metadata(rows).num_rows)
    if path.suffix.lower() == ".txt":
        write_list(table, path)
        return count
    with files.replacing(path) as file:
        if _is_csv(path):
            if "file" in table.collect_schema():
                _fit_for_csv(table)
            table = table.with_columns(pl.col(pl.String).str.replace(_FORMULA, "'$1"))
            checksum = pl.col("^adler32$")
            nibbles = (checksum // 16**place % 16 for place in reversed(range(8)))
            digits = (x.replace_strict(dict(enumerate("0123456789abcdef"))) for x in nibbles)
            if "adler32" in table.collect_schema():
                written = pl.concat_str(digits).str.replace(r"^([1-9][0-9]{7})$", "0x$1")
                table = table.with_columns(pl.when(checksum >= 0).then(written))
            table.sink_csv(file)
        else:
            with rows.open("rb") as source:
                shutil.copyfileobj(source, file)
    return count


def write_list(names: pl.LazyFrame, path: Path) -> None:
    """The first column, as a campaign's `list`."""
    with files.replacing(path) as file:
        names.select(as_line(pl.first())).sink_csv(file, include_header=False, quote_style="never")


def write_remainder(manifest: Path, skipped: pa.Table | None, path: Path) -> int:
    """The manifest's part `left`, and the skipped tasks, with any table's kept columns."""
    listed = pq.read_schema(manifest).names
    given = {it: it.removeprefix(FIELD) for it in listed if it == DATASET or it.startswith(FIELD)}
    tasks, own = 0, [OWN] * (OWN in listed)
    columns = ["task", "file", *given.values(), *[WAS_SHARED] * len(own)]
    empty = pl.DataFrame(schema=dict.fromkeys(columns, pl.String))

    def parts() -> Iterator[pl.DataFrame]:
        nonlocal tasks
        yield empty  # an empty remainder still has its header
        for left in _batches(manifest, ["task", "inputs", *given, *own]):
            tasks += left.height
            yield _row_for_each_input(left.rename(given))
        if skipped is not None:
            names = pl.DataFrame(skipped)
            tasks += names.height
            if "inputs" in names.columns:
                yield _row_for_each_input(names)
            else:  # stored with no more than the unknown names
                yield names.select(task="skipped:" + pl.col("name"), file="name")

    # An earlier release kept no dataset for a skipped task, whose cell then stays empty.
    filled = (pl.concat([empty, part], how="diagonal_relaxed") for part in parts())
    alike = (part.select(empty.columns) for part in filled)
    if _is_csv(path):
        _write_csv(map(_fit_for_csv, alike), path)
        return tasks
    with files.replacing(path) as file, pq.ParquetWriter(file, empty.to_arrow().schema) as writer:
        for part in alike:
            writer.write_table(part.to_arrow())
    return tasks


def _row_for_each_input(tasks: pl.DataFrame) -> pl.DataFrame:
    rows = tasks.with_columns(pl.int_ranges(pl.col("inputs").list.len()).alias(_PLACE))
    rows = rows.explode("inputs", _PLACE).rename({"inputs": "file"})
    if OWN not in rows.columns:
        return rows
    mark = pl.when(pl.col(_PLACE) >= pl.col(OWN)).then(pl.lit("yes"))
    return rows.with_columns(mark.alias(WAS_SHARED))


def _is_csv(path: Path) -> bool:
    return path.suffix.lower() == ".csv"


def _batches(manifest: Path, columns: list[str] | None = None) -> Iterator[pl.DataFrame]:
    with pq.ParquetFile(manifest) as parquet:
        yield from map(pl.DataFrame, parquet.iter_batches(BATCH_ROWS, columns=columns))


def _write_csv(parts: Iterable[pl.DataFrame], path: Path) -> None:
    with files.replacing(path) as file:
        for number, part in enumerate(parts):
            part.write_csv(file, include_header=number == 0)


def _flattened(batch: pl.DataFrame) -> pl.DataFrame:
    """Lists become JSON, times become UTC, and a name that looks like a formula gets a quote."""
    lists = [name for name, kind in batch.schema.items() if isinstance(kind, pl.List)]
    as_json = [
        pl.when(pl.col(name).is_not_null()).then(
            pl.struct(name).struct.json_encode().str.slice(len(f'{{"{name}":')).str.head(-1)
        )
        for name in lists
    ]
    at = (pl.col("committed_at") * 1_000).cast(pl.Int64).cast(pl.Datetime("ms"))
    batch = batch.with_columns(pl.col(pl.String).str.replace(_FORMULA, "'$1"))
    return batch.with_columns(*as_json, at.dt.strftime("%Y-%m-%dT%H:%M:%S%.3fZ"))


def _fit_for_csv(table: Frame) -> Frame:
    """It is read back, so its names cannot be given a quote as the manifest's are."""
    for odd, fate in (
        (_FORMULA, "a spreadsheet would take {!r} for a formula"),
        (TRIMMED, "{!r} would be read back without the spaces round it"),
    ):
        texts = pl.col(pl.String)
        unfit = pl.coalesce(
            pl.when(texts.str.contains(odd) & ~texts.str.contains(_NUMBER)).then(texts)
        )
        for (name,) in table.lazy().select(unfit).drop_nulls().head(1).collect().rows():
            raise BadInput(f"{fate.format(name)}: write the table as .parquet")
    return table
