"""Sizes and durations as people type them. A bad one raises ValueError."""

import re
from collections.abc import Mapping
from decimal import Decimal

_BYTES = {"b": 1}
for _power, _prefix in enumerate("kmgtp", start=1):
    _BYTES |= {f"{_prefix}b": 1000**_power, f"{_prefix}ib": 1024**_power}

_SECONDS = {
    name: seconds
    for seconds, names in {
        1: "s sec second seconds",
        60: "m min minute minutes",
        3_600: "h hour hours",
        86_400: "d day days",
        604_800: "w week weeks",
    }.items()
    for name in names.split()
}
_QUANTITY = re.compile(r"\s*([0-9]{1,20}(?:\.[0-9]{1,20})?)\s*([A-Za-z]+)\s*")


def size_bytes(text: str) -> int:
    """`10 GB` is decimal, and `10 GiB` binary."""
    return int(_quantity(text, _BYTES, 'a size with a unit, such as "500 MB" or "2 GiB"'))


def duration_s(text: str) -> float:
    return float(_quantity(text, _SECONDS, 'a time with a unit, such as "90 s", "30 min" or "2 h"'))


def _quantity(text: str, units: Mapping[str, int], wanted: str) -> Decimal:
    match = _QUANTITY.fullmatch(text)
    if match is None or match[2].lower() not in units:
        raise ValueError(f"{text!r} is not {wanted}")
    return Decimal(match[1]) * units[match[2].lower()]
