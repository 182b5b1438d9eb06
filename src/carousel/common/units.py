"""Sizes and durations, as people write and read them."""

import re
from datetime import UTC, datetime
from decimal import Decimal

from carousel.errors import BadInput

_LAST_MOMENT = 253_402_300_799  # the end of the year 9999
_PREFIXES = "kMGTPE"
_BYTES = {"b": 1, "byte": 1, "bytes": 1} | {
    f"{prefix.lower()}{suffix}": base**power
    for power, prefix in enumerate(_PREFIXES, 1)
    for suffix, base in (("b", 1_000), ("ib", 1_024), ("i", 1_024), ("", 1_024))
}
_SECONDS = {
    name: seconds
    for seconds, names in {
        1: "s sec secs second seconds",
        60: "m min mins minute minutes",
        3_600: "h hr hrs hour hours",
        86_400: "d day days",
        604_800: "w week weeks",
    }.items()
    for name in names.split()
}
_QUANTITY = re.compile(r"\s*([0-9]{1,20}(?:\.[0-9]{1,20})?)\s*([a-z]*)\s*")
# Slurm's and HTCondor's ways of writing a time: 02:00:00, 1-12:00:00 and 1+12:00:00.
_CLOCK = re.compile(r"\s*(?:([0-9]{1,9})[-+])?([0-9]{1,9}):([0-5][0-9]):([0-5][0-9])\s*")
_NEXT_PART = re.compile(r"(?<=[a-z])\s*(?=[0-9])")


def parse_size(text: str, bare: bool = True) -> int:
    """`10 GB` is decimal. `10 GiB` is binary, and so is `10G`, as it is to Slurm and to `df`.

    A `bare` number, where allowed, is in bytes.
    """
    return int(_parse(text, _BYTES, bare, 'a size with a unit, such as "500 MB" or "2 GiB"'))


def parse_duration(text: str, *, bare: bool = True) -> float:
    """In seconds, as is a number with no unit if that may be `bare`."""
    if clock := _CLOCK.fullmatch(text):
        days, hours, minutes, seconds = (int(part or 0) for part in clock.groups())
        return float(((days * 24 + hours) * 60 + minutes) * 60 + seconds)
    parts = _NEXT_PART.split(text.lower())
    try:
        return float(
            sum(_parse(part, _SECONDS, bare and len(parts) == 1, "a time") for part in parts)
        )
    except BadInput:
        wanted = 'a time with a unit, such as "90 s" or "1h30m", or as HOURS:MINUTES:SECONDS'
        raise BadInput(f"{text!r} is not {wanted}") from None


def parse_percent(text: str) -> float:
    """Return the fraction of a whole that a text such as `10%` names."""
    match = _QUANTITY.fullmatch(text.strip().removesuffix("%"))
    if not (match and "%" in text and not match[2] and 0 < Decimal(match[1]) <= 100):
        raise BadInput(f'{text!r} is not a percentage above 0 and up to 100, such as "10%"')
    return float(Decimal(match[1]) / 100)


def percent(fraction: float) -> str:
    return f"{round(100 * fraction, 2):g}%"


def _parse(text: str, units: dict[str, int], bare: bool, wanted: str) -> Decimal:
    match = _QUANTITY.fullmatch(text.lower())
    if not match or not (match[2] in units or (bare and not match[2])):
        raise BadInput(f"{text!r} is not {wanted}")
    return Decimal(match[1]) * units.get(match[2], 1)


def size(size_bytes: float) -> str:
    """In decimal units, as tape is sold."""
    unit = ""
    for prefix in _PREFIXES:
        if abs(size_bytes) < 999.5:
            break
        size_bytes, unit = size_bytes / 1_000, prefix
    return f"{size_bytes:.3g} {unit}B"


def count(number: int, noun: str) -> str:
    return f"{number:,} {noun}{'' if number == 1 else 's'}"


def duration(seconds: float) -> str:
    for unit, length_s in (("days", 86_400), ("h", 3_600), ("min", 60)):
        if seconds >= 2 * length_s:
            return f"{seconds / length_s:.1f} {unit}"
    return f"{seconds:.2g} s" if seconds < 10 else f"{seconds:.0f} s"


def moment(at: float) -> str:
    """A Unix time, in UTC."""
    return f"{datetime.fromtimestamp(min(at, _LAST_MOMENT), UTC):%Y-%m-%d %H:%M:%S}Z"


def spelled_out(text: str, keeping: str = "") -> str:
    """Spell out control characters, so that a user's text can neither drive a terminal nor pass
    for a line of ours.
    """
    return "".join(it if it.isprintable() or it in keeping else ascii(it)[1:-1] for it in text)
