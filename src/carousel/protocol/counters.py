"""Reads the numbers that a task reports, such as its events, and adds them up with no rounding.

A result carries them as one JSON object with no spaces, in which each number keeps its digits.
"""

import decimal
import json
import re
from collections.abc import Iterable, Iterator
from decimal import Decimal
from functools import reduce

from carousel.errors import BadInput

MAX_COUNTERS = 100  # of one task
MAX_FILE_BYTES = 1 << 20
MAX_DIGITS = 400  # of a number, on either side of its point: any double fits
ENTRY = r'"([^"]+)":([^,}]+)'  # finds a name and its number in a result

Number = int | Decimal
_EXACT = decimal.Context(prec=decimal.MAX_PREC, Emin=decimal.MIN_EMIN, Emax=decimal.MAX_EMAX)
NAME = re.compile(r"[^\W\d][\w./+-]{0,63}")
NUMBER = re.compile(r"[+-]?(?:\d+\.?\d*|\.\d+)(?:[eE][+-]?\d{1,3})?", re.ASCII)
_SEPARATOR = re.compile(r"[=:\s]")


def add(*numbers: Number) -> Number:
    """Return the exact sum, as an int if it is whole."""
    total = reduce(_EXACT.add, numbers, Decimal())
    return int(total) if total == total.to_integral_value() else total


def from_file(data: bytes) -> str:
    """Encode a task's file, which has lines of `NAME NUMBER` or one JSON object."""
    if len(data) > MAX_FILE_BYTES:
        raise BadInput(f"it has over {MAX_FILE_BYTES:,} bytes: write totals, not a line an event")
    if not (text := data.decode("utf-8-sig", "replace").strip()).startswith("{"):
        return encode(_pairs(text))
    try:
        return encode(json.loads(text, object_pairs_hook=list, parse_float=str, parse_int=str))
    except (ValueError, RecursionError) as error:
        raise BadInput(f"it is not one JSON object: {error}") from None


def _pairs(text: str) -> Iterator[tuple[str, str]]:
    for line in filter(None, map(str.strip, text.splitlines())):
        name = _SEPARATOR.split(line, 1)[0]
        number = line[len(name) :].lstrip()
        yield name, number[number.startswith(("=", ":")) :].lstrip()


def encode(pairs: Iterable[tuple[object, object]]) -> str:
    """Encode names and numbers for a result. Those of one name are added. Raises BadInput."""
    sums: dict[str, Number] = {}
    for name, text in (map(str, pair) for pair in pairs):
        if not NAME.fullmatch(name):
            raise BadInput(f"{name[:80]!r} is no name of up to 64 letters, digits and _./+-")
        fits = len(text) <= MAX_DIGITS and NUMBER.fullmatch(text)
        if not fits or abs(Decimal(text).adjusted()) > MAX_DIGITS:
            raise BadInput(f"{name} has {text[:80]!r}, which is not a number such as 12 or 0.5")
        sums[name] = add(sums.get(name, 0), Decimal(text))
        if len(sums) > MAX_COUNTERS:
            raise BadInput(f"a task may have {MAX_COUNTERS} counters at most")
    return "{" + ",".join(f'"{name}":{sums[name]}' for name in sums) + "}" if sums else ""
