"""Delimited text, plain lists and Parquet, as frames whose rows know their line."""

import csv
import difflib
import io
import re
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from itertools import islice
from pathlib import Path

import numpy as np
import polars as pl
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet

from carousel.errors import BadInput
from carousel.inputs.source import Source, not_utf8, reading, shown

MAX_LINES_ABOVE_HEADER = 50
MAX_LINE_BYTES = 1 << 20
SEPARATORS = ",;\t|"
SHORT_LIST_BYTES = 2**16
_CLEAN_LIST = re.compile(rb"(?:[!$-~]++\n)*+[!$-~]*+")  # no blank, quote or comment
# Splits nothing in a real list, so that each line is one cell.
_NO_SEPARATOR = "\x1f"

_OPEN_QUOTE = "a quote opens here and does not close on the same line"

_BLANKS = " \t\ufeff\u00a0"
TRIMMED = f"^[{_BLANKS}]|[{_BLANKS}]$"  # a cell that would not be read as it stands
OTHER = "column "
# What a row under the header may say of each column, if it changes nothing.
_PLAIN_UNIT = r"(?i)^[\[(]?(?:[-\u2013\u2014=:]+|b|bytes?|hex|text)[\])]?$"

_NUMBER = re.compile(r"\d[\d\s.,_'\u2019]*(?:[eE]\+?\d+|[kKMGT]?i?B)?")
# The rules that psql and mysql draw, and the count with which psql ends a table.
_RULE = re.compile(r"\+?-+(?:\+-+)*\+?")
_ROW_COUNT = re.compile(r"\((\d+) rows?\)")

FILE_NAMES = ("file", "path", "lfn", "filename", "filepath", "name")


@dataclass(frozen=True)
class Columns:
    """The columns wanted from a table, each with the headings that it may have, best first."""

    headings: Mapping[str, Sequence[str]]
    required: Sequence[str]
    keep_others: bool = False  # each under its heading, after OTHER
    looked_up: Sequence[str] = ()  # those in which a later check shows that a cell was cut
    unchecked: Sequence[str] = ()  # those in which any text would pass later checks

    def chosen(self, cells: Sequence[str]) -> dict[str, int]:
        found = self.find(cells)
        others = [place for place in range(len(cells)) if place not in found.values()]
        return found | {f"{OTHER}{p + 1} ({shown(cells[p])})": p for p in others * self.keep_others}

    def find(self, cells: Sequence[str]) -> dict[str, int]:
        bare = [plain(cell) for cell in cells]
        found = {
            column: [bare.index(heading) for heading in headings if heading in bare]
            for column, headings in self.headings.items()
        }
        return {column: places[0] for column, places in found.items() if places}

    def fault(self, cells: Sequence[str]) -> str | None:
        """Why these cells will not do as the header."""
        found, bare = self.find(cells), [plain(cell) for cell in cells]
        if missing := [column for column in self.required if column not in found]:
            return (
                f"the header has no column {shown(missing[0])}; it needs "
                f"{', '.join(self.required)}, and has {shown(', '.join(cells))}"
            )
        for column, place in found.items():
            if bare.count(bare[place]) > 1:
                return f"two columns are called {shown(cells[place])}"
            rivals = [cell for cell in cells if plain(cell) in self.headings[column]]
            if len(rivals) > 1 and bare[place] != plain(column):
                return f"{shown(rivals[0])} or {shown(rivals[1])}? Call the right one {column!r}"
        # Other columns are ignored, but a misspelt one would lose its checksums without a word.
        # A placeholder's may be no column at all, and is refused later if it had to be one.
        absent = {plain(x): x for x in self.headings if x not in found and not x.startswith("{")}
        for place, cell in enumerate(bare):
            close = difflib.get_close_matches(cell, absent, n=1, cutoff=0.85)
            if close and place not in found.values():
                return f"unknown column {shown(cells[place])}; did you mean {absent[close[0]]!r}?"
        return None


def read_table(path: Path, columns: Columns) -> tuple[Source, pl.DataFrame]:
    """The wanted columns that the file has, and `line`. Text gives strings, null where empty."""
    with reading(path):
        if path.suffix.lower() in (".parquet", ".pq"):
            source, frame = Source(str(path), "row"), _read_parquet(path, columns)
        else:
            source = Source(str(path))
            frame = _read_delimited(path, source, columns)
    if not frame.height:
        raise BadInput(f"{path}: the table has no rows")
    return source, frame


def read_lines(path: Path) -> tuple[Source, pl.DataFrame]:
    """`text` and `line` for each line that is neither blank nor a comment."""
    source = Source(str(path))
    with reading(path):
        if clean := _clean_lines(path):
            lines = np.arange(1, len(clean) + 1, dtype=np.uint32)
            return source, pl.DataFrame({"line": lines, "text": pl.Series(clean, dtype=pl.String)})
        empty = not _head(path)
        frame = None if empty else _parse(path, source, _NO_SEPARATOR, width=1, skip=0)
    if frame is not None:
        text = pl.col("0")
        frame = frame.filter(~text.str.starts_with("#")).select("line", text=text)
    if frame is None or not frame.height:
        raise BadInput(f"{path}: the list is empty")
    return source, frame


def _clean_lines(path: Path) -> list[str]:
    """Return a short list's lines if none needs any cleaning. The parser takes 40 times as long."""
    data = path.read_bytes() if 0 < path.stat().st_size <= SHORT_LIST_BYTES else b""
    return data.decode().splitlines() if _CLEAN_LIST.fullmatch(data) else []


def plain(heading: str) -> str:
    """Reduce a heading to what counts in it: its letters and digits, in lower case."""
    return re.sub(r"[\W_]", "", heading.lower())


def _read_parquet(path: Path, columns: Columns) -> pl.DataFrame:
    try:
        with path.open("rb") as stream:
            names = pyarrow.parquet.read_schema(stream).names
        if fault := columns.fault(names):
            raise BadInput(f"{path}: {fault}")
        wanted = {column: pl.nth(place) for column, place in columns.chosen(names).items()}
        rows = pl.scan_parquet(path.absolute(), glob=False).select(**wanted)
        return rows.with_row_index("line", offset=1).collect()
    except (pa.ArrowException, pl.exceptions.PolarsError) as error:
        raise BadInput(f"{path}: this is not a whole Parquet file: {error}") from error


def _head(path: Path) -> list[str]:
    with pa.input_stream(path) as stream:
        start = stream.read(MAX_LINE_BYTES)
    lines = b"\n".join(start.splitlines()[: MAX_LINES_ABOVE_HEADER + 1])
    if start.startswith(b"PK\3\4"):
        raise BadInput(f"{path}: this is a workbook or a ZIP archive; save the sheet as CSV")
    if b"\0" in lines:
        raise not_utf8(Source(str(path)), lines.count(b"\n", 0, lines.index(b"\0")) + 1)
    if len(lines) == MAX_LINE_BYTES:
        raise BadInput(f"{path}: the first {MAX_LINES_ABOVE_HEADER} lines are over 1 MiB long")
    text = io.StringIO(lines.decode("utf-8-sig"))
    return [line.rstrip("\n") for line in islice(text, MAX_LINES_ABOVE_HEADER + 1)]


def _cells(line: str, separator: str) -> list[str]:
    return next(csv.reader([line[: csv.field_size_limit()]], delimiter=separator), [])


def _find_header(head: list[str], source: Source, columns: Columns) -> tuple[int, str]:
    """The index of the header among the first lines, and its separator."""
    if not any(line.strip() for line in head):
        raise BadInput(f"{source.name}: the file is empty")

    def score(choice: tuple[int, str]) -> int:
        found = columns.find(_cells(head[choice[0]], choice[1]))
        return sum(column in found for column in columns.required)

    index, separator = max(((i, s) for i in range(len(head)) for s in SEPARATORS), key=score)
    header = _cells(head[index], separator)
    if fault := columns.fault(header):
        raise source.error(index + 1, fault)
    for line, text in enumerate(head[:index], start=1):
        if not text.startswith("#") and _could_be_a_row(text, columns.required):
            raise source.error(
                line,
                f"this looks like data, but the header is on line {index + 1}. If it is a title, "
                "put a '#' before it",
            )
    return index, separator


def _could_be_a_row(text: str, required: Sequence[str]) -> bool:
    """Whether a line has as many cells as a row needs, with a number among them if it needs a size.
    A row of another export may have other columns and another separator.
    """
    for separator in SEPARATORS:
        cells = [cell for raw in _cells(text, separator) if (cell := raw.strip(_BLANKS))]
        sized = "size" not in required or any(map(_NUMBER.fullmatch, cells))
        if len(cells) >= len(required) and sized:
            return True
    return False


def _read_delimited(path: Path, source: Source, columns: Columns) -> pl.DataFrame:
    head = _head(path)
    index, separator = _find_header(head, source, columns)
    header = _cells(head[index], separator)
    frame = _parse(path, source, separator, len(header), skip=index + 1)
    places = columns.find(header)
    frame = _without_headers(source, frame, header, [places[name] for name in columns.required])
    for column, place in places.items():
        may_be_cut = place == len(header) - 1 and column not in columns.looked_up
        if may_be_cut and _looks_cut(frame[str(place)], column in columns.unchecked):
            _refuse_open_end(path, source, frame.select("line", cell=str(place)), column, separator)
    remark = pl.col("0").str.starts_with("#").fill_null(False)
    frame = frame.filter(~(remark & pl.all_horizontal(pl.exclude("0", "line").is_null())))
    source.refuse(
        frame,
        remark,
        lambda row: f"{shown(row['0'])} may be a comment or data; delete the line or the '#'",
    )
    frame = frame.select("line", **{c: str(place) for c, place in columns.chosen(header).items()})
    return _without_units(source, frame, list(places))


def _without_headers(
    source: Source, frame: pl.DataFrame, header: list[str], required: list[int]
) -> pl.DataFrame:
    """Joining files with `cat` repeats the header, and any byte-order mark with it."""
    lowered = (
        pl.col(str(p)).str.to_lowercase().eq_missing(header[p].strip().lower()) for p in required
    )
    again = pl.all_horizontal(lowered)
    for *cells, line in frame.filter(again).iter_rows():
        if [plain(cell or "") for cell in cells] != list(map(plain, header)):
            raise source.error(line, "this header has other columns than the first: split the file")
    return frame.filter(~again)


def _looks_cut(cells: pl.Series, unchecked: bool) -> bool:
    """Say whether a column's last cell could be the start of a longer one, to go by the others.

    If it is `unchecked` later, it is in doubt unless an earlier row has it too.
    """
    if len(cells) < 2:
        return False
    if (last := cells[-1]) is None:
        return cells.null_count() == 1 and len(cells) > 2
    longer = cells.filter(cells.str.len_chars() > len(last))
    is_new = (cells == last).sum() == 1
    if is_new and unchecked:
        return True
    return bool(len(longer) if is_new or last.isdigit() else longer.str.starts_with(last).any())


def _refuse_open_end(
    path: Path, source: Source, cells: pl.DataFrame, column: str, separator: str
) -> None:
    """Refuse a file that ends with its last cell. One that is compressed has a check of its own."""
    last = cells["cell"][-1] or ""
    ending = (last or separator).encode()
    with path.open("rb") as file:
        file.seek(max(0, path.stat().st_size - len(ending)))
        if file.read() == ending:
            raise source.error(
                cells["line"][-1],
                f"the last line has no end, so {column} {shown(last)} may have been cut short. "
                "If the file is whole, end the line",
            )


def _without_units(source: Source, frame: pl.DataFrame, wanted: list[str]) -> pl.DataFrame:
    """A row under the header with no name and no number gives the columns' units, or is a rule."""
    cells = pl.col(wanted)
    units = frame.head(1).filter(
        pl.col("file").str.contains(r"^\W+$").fill_null(True),
        ~pl.any_horizontal(pl.exclude("line").str.contains(r"\d|\w[./]\w\w").fill_null(False)),
    )
    source.refuse(
        units,
        ~pl.all_horizontal(cells.str.contains(_PLAIN_UNIT).fill_null(True)),
        lambda _: "file is empty. If this is a row of units, delete it, and give sizes in bytes",
    )
    return frame.slice(units.height)


def _parse(path: Path, source: Source, separator: str, width: int, skip: int) -> pl.DataFrame:
    """Cells in columns "0", "1", ..., trimmed, without the blank rows."""
    names = [str(place) for place in range(width)]
    passed_over: list[int] = []
    ragged: list[BadInput] = []
    counts: dict[int, int] = {}  # by line: how many rows psql says that it has printed

    def on_ragged(row: pyarrow.csv.InvalidRow) -> str:
        if re.search(r"[\r\n]", row.text.rstrip("\r\n")):
            ragged.append(source.error(row.number, _OPEN_QUOTE))
            return "error"
        text = row.text.strip()
        if count := _ROW_COUNT.fullmatch(text):
            counts[row.number] = int(count[1])
        blank = not text.strip(f' \t"\ufeff{separator}')
        if blank or count or text.startswith("#") or _RULE.fullmatch(text):
            passed_over.append(row.number)
            return "skip"
        cause = f"{row.actual_columns} cells where {width} are expected: {shown(row.text)}"
        ragged.append(source.error(row.number, cause))
        return "error"

    try:
        table = pyarrow.csv.read_csv(
            path,
            # Only a single thread can number the ragged rows.
            pyarrow.csv.ReadOptions(
                use_threads=False, block_size=MAX_LINE_BYTES, skip_rows=skip, column_names=names
            ),
            pyarrow.csv.ParseOptions(
                delimiter=separator,
                quote_char='"' if width > 1 else False,
                newlines_in_values=True,
                ignore_empty_lines=False,
                invalid_row_handler=on_ragged,
            ),
            pyarrow.csv.ConvertOptions(column_types=dict.fromkeys(names, pa.large_string())),
        )
    except pa.ArrowInvalid as error:
        raise (ragged[0] if ragged else _explain(source, str(error))) from error
    lines = np.arange(1, table.num_rows + len(passed_over) + 1, dtype=np.uint32) + skip
    lines = np.delete(lines, np.array(passed_over, dtype=np.int64) - skip - 1)
    frame = pl.DataFrame(table).with_columns(line=lines)
    cells = pl.col(names)
    # A stray quote swallows the lines after it, so no cell may span lines.
    source.refuse(
        frame,
        pl.any_horizontal(cells.str.contains(r"[\r\n]")),
        lambda _: _OPEN_QUOTE,
    )
    if width > 1:
        # The parser takes a quote that follows ", " as part of the value.
        frame = frame.with_columns(cells.str.replace(r'^ +"([^"]*)" *$', "$1"))
    trimmed = cells.str.strip_chars(_BLANKS).replace("", None)
    frame = frame.with_columns(trimmed).filter(pl.any_horizontal(cells.is_not_null()))
    for line, count in counts.items():
        if (above := frame["line"].search_sorted(line)) < count:
            raise source.error(line, f"it counts {count:,} rows, but only {above:,} are above it")
    return frame


def _explain(source: Source, message: str) -> BadInput:
    if match := re.search(r"Row #(\d+).*invalid UTF8", message):
        return not_utf8(source, int(match[1]))
    if "straddl" in message:
        return BadInput(f"{source.name}: a quote never closes, or a line is over 1 MiB long")
    if "Could not skip" in message or "Empty CSV" in message:
        return BadInput(f"{source.name}: the table has no rows")
    return BadInput(f"{source.name}: {message}")
