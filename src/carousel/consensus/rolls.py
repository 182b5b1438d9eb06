"""A roll is a blob that names other blobs, one to a line.

A record of the log can hold only so many names. One that names a roll, with `MARK` in front, needs
the roll and every blob on it.
"""

from collections.abc import Callable, Iterable

MARK = "@"


def encode(names: Iterable[str]) -> bytes:
    return "\n".join(sorted({*names})).encode()


def among(names: Iterable[str]) -> list[str]:
    """Return the blobs that are named as rolls."""
    return [name.removeprefix(MARK) for name in names if name.startswith(MARK)]


def unrolled(names: Iterable[str], read: Callable[[str], bytes]) -> list[str]:
    """Return every blob that these names stand for, once each. `read` gives a roll's bytes."""
    found: dict[str, None] = {}
    for name in names:
        found[blob := name.removeprefix(MARK)] = None
        if blob != name:
            found |= dict.fromkeys(read(blob).decode().split())
    return list(found)
