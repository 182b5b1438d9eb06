"""Cuts a message's list of items, so that each part fits in a frame."""

from collections.abc import Callable, Iterable, Iterator
from typing import TypeVar

T = TypeVar("T")


def in_parts(items: Iterable[T], weigh: Callable[[T], int], most: int) -> Iterator[list[T]]:
    """In order. No part is empty, and none weighs over `most` unless it has a single item."""
    part: list[T] = []
    total = 0
    for item in items:
        weight = weigh(item)
        if part and total + weight > most:
            yield part
            part, total = [], 0
        part.append(item)
        total += weight
    if part:
        yield part
