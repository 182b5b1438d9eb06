"""Outages and faults for the simulated library, in a file beside its cartridges.

The library follows the file as it grows. Times are `time.time()` values.
"""

import time
from pathlib import Path
from typing import Literal

import msgspec

from carousel.errors import BadInput

FILE_NAME = "conditions.v1.jsonl"


class Outage(msgspec.Struct, tag=True):
    drives: list[int]
    from_s: float
    to_s: float
    abrupt: bool = False  # they die in mid-read, rather than finishing it


class BadReads(msgspec.Struct, tag=True):
    """The next `count` reads are damaged. A restart forgets what is left of them."""

    count: int
    how: Literal["short", "corrupt"]
    at_s: float = msgspec.field(default_factory=time.time)


class SiteTrouble(msgspec.Struct, tag=True):
    """Befalls the next `count` calls that it can, and only behind the REST API."""

    count: int
    how: Literal["busy", "lost_stage_reply", "lost_release_reply", "eviction"]
    at_s: float = msgspec.field(default_factory=time.time)


class Unreadable(msgspec.Struct, tag=True):
    cartridge: str
    to_s: float


Condition = Outage | BadReads | SiteTrouble | Unreadable


def add(folder: Path, condition: Condition) -> None:
    with (folder / FILE_NAME).open("ab") as file:
        file.write(msgspec.json.encode(condition) + b"\n")


class Follower:
    def __init__(self, folder: Path) -> None:
        self._path = folder / FILE_NAME
        self._read_bytes = 0
        self._decoder = msgspec.json.Decoder(Condition)

    def news(self) -> list[Condition]:
        """The whole lines added since the last call."""
        try:
            with self._path.open("rb") as file:
                file.seek(self._read_bytes)
                lines, newline, _ = file.read().rpartition(b"\n")
            self._read_bytes += len(lines + newline)
            return self._decoder.decode_lines(lines)
        except FileNotFoundError:
            return []
        except msgspec.DecodeError as error:
            raise BadInput(f"{self._path}: {error}") from None
