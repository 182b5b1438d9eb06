"""Where a row came from, so that every refusal names the file, the line and the cause."""

import ast
import os
import re
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import polars as pl

from carousel.errors import BadInput

MAX_SHOWN_CHARACTERS = 200
_QUOTED = re.compile(r"""(?<!\w)(?:'(?:[^'\\]|\\.)*'|"(?:[^"\\]|\\.)*")""")

Row = dict[str, Any]


@dataclass(frozen=True)
class Source:
    """A file whose rows are numbered in a column called `line`."""

    name: str
    unit: str = "line"  # Parquet has rows, and JSON has entries
    parts: tuple[tuple[str, int], ...] = ()  # for a folder: its files, and the rows of each

    def place(self, line: int) -> str:
        for name, rows in self.parts:
            if line <= rows:
                return f"{name}, {self.unit} {line}"
            line -= rows
        return f"{self.name}, {self.unit} {line}"

    def error(self, line: int, cause: str) -> BadInput:
        return BadInput(f"{self.place(line)}: {cause}")

    def refuse(self, frame: pl.DataFrame, wrong: pl.Expr, cause: Callable[[Row], str]) -> None:
        """Raise for the earliest row where `wrong` holds, if there is one."""
        found = frame.filter(wrong)
        if found.height:
            row = found.sort("line").row(0, named=True)
            more = f" ({found.height - 1:,} more like it)" if found.height > 1 else ""
            raise self.error(row["line"], cause(row) + more)


def shown(value: object) -> str:
    """A user's value, quoted, escaped and cut short for a message."""
    text = str(value)
    return repr(text[:MAX_SHOWN_CHARACTERS]) + ("..." if len(text) > MAX_SHOWN_CHARACTERS else "")


def quoted(message: str) -> list[str]:
    """The values that `shown` put into a message."""
    return [ast.literal_eval(text) for text in _QUOTED.findall(message)]


@contextmanager
def reading(path: Path) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        cause = os.strerror(error.errno) if error.errno else error  # Arrow's own is long-winded
        raise BadInput(f"{path}: cannot be read: {cause}") from error
    except UnicodeDecodeError as error:
        line = error.object.count(b"\n", 0, error.start) + 1
        raise not_utf8(Source(str(path)), line) from error


def not_utf8(source: Source, line: int) -> BadInput:
    return source.error(line, "this is not UTF-8 text; save the file as UTF-8")
