"""A TOML file that can say on which line a key is."""

import datetime as dt
import difflib
import os
import re
import tomllib
import unicodedata
from collections.abc import Collection, Iterable, Mapping
from pathlib import Path
from typing import Any, TypeVar

import msgspec

from carousel.errors import BadInput, TooLarge
from carousel.inputs.source import reading, shown

MAX_DOCUMENT_BYTES = 1 << 20
_MAX_LINES_TRIED = 20
_ODD_NUMBER = re.compile(
    r"(?<=[\s=,\[])(?:\+\d+|-0|0[xob]\w+|[+-]?\d+_[\d_]+)(?=\s*(?:[,\]}#]|$))", re.M
)

Keys = tuple[str | int, ...]  # a number picks one of an array of tables
T = TypeVar("T")


def _dotted(keys: Keys) -> str:
    return "".join(f".{key}" if isinstance(key, str) else f"[{key}]" for key in keys)[1:]


def _syntax_hint(text: str, error: Exception) -> str:
    """Name a likely cause: text without quotes, or a word processor's spaces, quotes or dashes."""
    for line, column in re.findall(r"at line (\d+), column (\d+)", str(error)):
        for character in text.split("\n")[int(line) - 1][int(column) - 1 :]:
            if not character.isascii() and not character.isalnum():
                name = unicodedata.name(character, "unnamed character").lower()
                return f"; the line has a {name} (U+{ord(character):04X}): type it again in ASCII"
    return '; text needs quotes, as in key = "text"' * str(error).startswith("Invalid value")


class Document:
    def __init__(self, path: Path) -> None:
        self.path = path
        if not os.path.exists(path) and os.path.isfile(meant := f"{path}.toml"):
            raise BadInput(f"there is no file {path}; did you mean {meant}?")
        with reading(path):
            if path.stat().st_size > MAX_DOCUMENT_BYTES:
                raise TooLarge(f"{path}: over 1 MiB; put a long list in a file of its own")
            text = path.read_text(encoding="utf-8-sig")
        try:
            self.data = tomllib.loads(text)
        except (ValueError, RecursionError) as error:
            hint = _syntax_hint(text, error)
            raise BadInput(f"{path}: not valid TOML: {error}{hint}") from error
        self._lines = text.split("\n")

    def spelt_plainly(self) -> dict[str, Any]:
        """The data, with a float for each whole number that is not written as its plain digits."""
        return tomllib.loads(_ODD_NUMBER.sub("0.5", "\n".join(self._lines)))

    def line(self, keys: Keys) -> int:
        """tomllib keeps no positions, so find the last mention before which the key is unset."""
        if not keys:
            return 1
        word = next(key for key in reversed(keys) if isinstance(key, str))
        mention = re.compile(rf"^[^#]*(?<![\w-]){re.escape(word)}[\"']?\s*[=.\]]")
        mentions = [index for index, text in enumerate(self._lines) if mention.match(text)]
        most = _MAX_LINES_TRIED + sum(key for key in keys if isinstance(key, int))
        for index in reversed(mentions[:most]):
            try:
                before: Any = tomllib.loads("\n".join(self._lines[:index]))
            except tomllib.TOMLDecodeError:
                continue
            for key in keys:
                before = dict(enumerate(before)) if isinstance(before, list) else before
                before = before.get(key) if isinstance(before, dict) else None
            if before is None:
                return index + 1
        return self.line(keys[:-1])

    def place(self, keys: Keys) -> str:
        return f"{self.path}, line {self.line(keys)}" if keys else str(self.path)

    def error(self, keys: Keys, cause: str) -> BadInput:
        return BadInput(f"{self.place(keys)}: {cause}")

    def refuse_unknown(self, keys: Keys, table: Mapping[str, Any], known: Collection[str]) -> None:
        for key in table:
            if key not in known:
                close = difflib.get_close_matches(key.lower(), known, n=1)
                hint = f"did you mean {close[0]!r}?" if close else f"known: {', '.join(known)}"
                section = f" in [{_dotted(keys)}]" if keys else ""
                raise self.error((*keys, key), f"unknown key {shown(key)}{section}; {hint}")

    def convert(
        self,
        keys: Keys,
        table: Mapping[str, Any],
        kind: type[T],
        written: Mapping[str, str] | None = None,
    ) -> T:
        """`written` gives the key in the file for each field that was renamed on the way."""
        try:
            return msgspec.convert(table, kind)
        except msgspec.ValidationError as error:
            raise self.invalid(error, keys, written) from error

    def invalid(
        self,
        error: msgspec.ValidationError,
        keys: Keys = (),
        written: Mapping[str, str] | None = None,
    ) -> BadInput:
        """msgspec's complaint about the table at `keys`, at the line of the key that it means."""
        cause, _, where = str(error).partition(" - at `$")
        for key, index in re.findall(r"\.(\w+)|\[(\d+)]", where):
            keys += ((written or {}).get(key, key) if key else int(index),)
        unknown = re.findall(r"unknown field `(.+)`", cause)
        cause = cause.replace("Object missing required field", "missing key")
        cause = cause.replace("Object contains unknown field", "unknown field")
        name = f"{_dotted(keys)}: " if keys else ""
        return self.error((*keys, *unknown), name + cause.replace(" | null", ""))


class Dictionary(Document):
    """A program's dict in place of a file. Its paths start from the working folder."""

    def __init__(self, data: Mapping[str, Any]) -> None:
        self.path = Path("campaign")
        self.data = self._as_in_toml((), data)

    def spelt_plainly(self) -> dict[str, Any]:
        return self.data

    def place(self, keys: Keys) -> str:
        return f"{self.path}{''.join(f'[{key!r}]' for key in keys)}"

    def _as_in_toml(self, keys: Keys, value: Any) -> Any:
        """Return a copy with the types that a file would give. A key with None is left out."""
        value = value.tolist() if hasattr(value, "tolist") else value  # NumPy's and pandas's
        if isinstance(value, Mapping):
            given = ((str(key), x) for key, x in value.items() if x is not None)
            return {key: self._as_in_toml((*keys, key), x) for key, x in given}
        if isinstance(value, str | int | float | dt.date):
            return value
        if isinstance(value, os.PathLike):
            return os.fsdecode(value)
        if isinstance(value, dt.timedelta):
            return f"{value.total_seconds():f} s"
        if isinstance(value, Iterable) and not isinstance(value, bytes):
            items = sorted(value, key=str) if isinstance(value, set | frozenset) else value
            return [self._as_in_toml((*keys, place), x) for place, x in enumerate(items)]
        raise self.error(keys, f"a campaign cannot hold a {type(value).__name__}")
