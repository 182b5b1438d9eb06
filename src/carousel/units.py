"""Sizes and durations, as people write and read them."""

import re
from decimal import Decimal

from carousel.errors import BadInput

_PREFIXES = "kMGTPE"
_BYTES = {"": 1, "b": 1} | {
    f"{prefix.lower()}{suffix}": base**power
    for power, prefix in enumerate(_PREFIXES, 1)
    for suffix, base in (("", 1_000), ("b", 1_000), ("ib", 1_024))
}
_SECONDS = {"": 1, "s": 1, "m": 60, "min": 60, "h": 3_600, "d": 86_400}
_QUANTITY = re.compile(r"\s*([0-9][0-9_]*(?:\.[0-9]+)?)\s*([a-z]*)\s*")


def parse_size(text: str) -> int:
    return int(_parse(text, _BYTES, "a size, such as 500MB, 1.5TB or 4GiB"))


def parse_duration(text: str) -> float:
    return float(_parse(text, _SECONDS, "a duration, such as 90s, 15m, 2h or 3d"))


def _parse(text: str, units: dict[str, int], expected: str) -> Decimal:
    match = _QUANTITY.fullmatch(text.lower())
    if not match or match[2] not in units:
        raise BadInput(f"{text!r} is not {expected}")
    return Decimal(match[1]) * units[match[2]]


def size(size_bytes: float) -> str:
    """In decimal units, as tape is sold."""
    unit = ""
    for prefix in _PREFIXES:
        if abs(size_bytes) < 999.5:
            break
        size_bytes, unit = size_bytes / 1_000, prefix
    return f"{size_bytes:.3g} {unit}B"


def duration(seconds: float) -> str:
    for unit, length_s in (("days", 86_400), ("h", 3_600), ("min", 60)):
        if seconds >= 2 * length_s:
            return f"{seconds / length_s:.1f} {unit}"
    return f"{seconds:.2g} s" if seconds < 10 else f"{seconds:.0f} s"
