"""Cuts long columns into parts, so that work on them needs little memory."""

from collections.abc import Iterator

PART_FILES = 2**19


def parts(count: int) -> Iterator[slice]:
    return (slice(start, min(start + PART_FILES, count)) for start in range(0, count, PART_FILES))
