"""Parses a campaign's `require`, and checks an attempt's counters against it with no rounding."""

import json
import math
import operator
import re
from collections.abc import Sequence
from decimal import Decimal
from fractions import Fraction
from functools import lru_cache
from itertools import pairwise

from carousel.errors import BadInput
from carousel.protocol.counters import NAME, NUMBER

_COMPARISONS = {
    "==": operator.eq, "!=": operator.ne, "<=": operator.le, ">=": operator.ge,
    "<": operator.lt, ">": operator.gt,
}  # fmt: skip
_COMPARISON = re.compile(f"({'|'.join(_COMPARISONS)})")
_SIGN = re.compile(r"\s([+-])\s")  # a counter's name may contain these two

Product = list[str | Fraction]  # of counters and numbers
Sum = list[Product]


@lru_cache(256)
def parse(rule: str) -> tuple[list[Sum], list[str]]:
    """Return the sides of a rule, and the comparison between each two. Raises BadInput."""
    parts = _COMPARISON.split(rule)
    sides = [_sum(rule, side) for side in parts[::2]]
    if len(sides) < 2 or not _names(sides):
        raise BadInput(
            f"require: {rule!r} compares no counter. Write a rule such as `events_out == "
            f"events_in`, with one of {' '.join(_COMPARISONS)}"
        )
    return sides, parts[1::2]


def _sum(rule: str, text: str) -> Sum:
    parts = ["+", *_SIGN.split(text.strip())]
    return [
        [Fraction(f"{sign}1"), *(_factor(rule, word.strip()) for word in term.split("*"))]
        for sign, term in zip(parts[::2], parts[1::2], strict=True)
    ]


def _factor(rule: str, word: str) -> str | Fraction:
    if NUMBER.fullmatch(word):
        return Fraction(word)
    if not NAME.fullmatch(word):
        raise BadInput(
            f"require: in {rule!r}, {word!r} is neither a counter nor a number. A rule may use + - "
            f"and * with spaces round them, and {' '.join(_COMPARISONS)}"
        )
    return word


def _names(sides: list[Sum]) -> list[str]:
    factors = (factor for side in sides for product in side for factor in product)
    return list(dict.fromkeys(it for it in factors if isinstance(it, str)))


def first_broken(rules: Sequence[str], encoded_counters: str) -> tuple[str, str] | None:
    """Return the cause of failure and its details, if the counters break a rule or lack a name."""
    if not rules:
        return None
    counters = json.loads(encoded_counters or "{}", parse_float=Decimal)
    for rule in rules:
        sides, comparisons = parse(rule)
        cause, names = f"require: {rule}", _names(sides)
        if lacking := [name for name in names if name not in counters]:
            written = ", ".join(counters) or "none"
            return cause, f"the task wrote no counter named {lacking[0]}. It wrote: {written}"
        values = [
            sum(math.prod(Fraction(counters.get(it, it)) for it in product) for product in side)
            for side in sides
        ]
        pairs = zip(comparisons, pairwise(values), strict=True)
        if not all(_COMPARISONS[comparison](*pair) for comparison, pair in pairs):
            found = ", ".join(f"{name} = {counters[name]}" for name in names)
            return cause, f"`{rule}` is false, with {found}"
    return None
