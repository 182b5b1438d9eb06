"""Hints that a loop is about to use these objects. They change nothing but its speed.

Each attempt and each copy has left the processor's caches by the time that it is next needed, and
the interpreter would wait for them one by one. journal/leader-throughput.md has the gain.
Without a C compiler at installation, the hints do nothing.
"""

from typing import TYPE_CHECKING, Any, TypeVar

K = TypeVar("K")  # an int, or an object that is equal only to itself

LEAST_BATCH = 8  # a smaller one is not worth a list made for the purpose
GOOD_BATCH = 32  # about so many loads can be under way at once


def entries(tables: dict[K, Any] | list[dict[K, Any]], keys: list[K], /) -> None:
    """The values of these keys, with their fields: in one dictionary, or each in its own."""


def objects(items: list[Any], /) -> None:
    """These objects and their fields."""


def rows(numbers: list[int], /, *columns: Any) -> None:
    """These rows of each array or memoryview. Any number is harmless."""


def scattered(numbers: list[int], table: Any, place: Any, address: Any, row_bytes: int, /) -> None:
    """For each n, row `place[n]` of the array at `address[table[n]]`. Tables are `uint16`, and
    places `int32`.
    """


NATIVE = False
if not TYPE_CHECKING:
    try:
        from carousel.locality._prefetch import entries, objects, rows, scattered  # noqa: F401

        NATIVE = True
    except ImportError:
        pass
