"""The gateway's durable record of what it may be holding at the site.

Each file of each request has a row, which is fsynced before the call that it announces:

    staging -> held -> releasing -> (no row)

A row found in `staging` or `releasing` after a crash, like one whose reply never came, stands for
a call that may or may not have happened. It is made again only where that can do no harm (see
`holds`). Otherwise the row stays, to be reported.
"""

import asyncio
import contextlib
import sqlite3
import time
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Literal, NamedTuple

from carousel.common import waits
from carousel.errors import Corrupt

FILE_NAME = "pins.sqlite"
MAX_DOUBTS = 100_000  # older ones are dropped at a start; their pins have long expired

Doubt = Literal["stage_reply_lost", "release_reply_lost", "release_refused", "request_lost"]
State = Literal["staging", "held", "releasing"] | Doubt

_OPEN = f"""
PRAGMA journal_mode = WAL;
PRAGMA synchronous = FULL;
CREATE TABLE IF NOT EXISTS pins (key INTEGER PRIMARY KEY, path, size, request, state, since_s);
UPDATE pins SET state = 'stage_reply_lost' WHERE state = 'staging';
UPDATE pins SET state = 'release_reply_lost' WHERE state = 'releasing';
DELETE FROM pins WHERE key IN (
    SELECT key FROM pins WHERE state != 'held' ORDER BY key DESC LIMIT -1 OFFSET {MAX_DOUBTS}
);
"""


class Pin(NamedTuple):
    key: int
    path: str
    size: int
    request: str  # empty until the site has answered
    state: State
    since_s: float
    floor: int = 0  # of the read for which it was requested


def pins(data: Path) -> list[Pin]:
    """What a gateway's data folder records, also while the gateway runs."""
    path = data / FILE_NAME
    if not path.exists():
        return []
    with _explained(path), contextlib.closing(sqlite3.connect(path)) as database:
        return [Pin(*row) for row in database.execute("SELECT * FROM pins ORDER BY key")]


class Record:
    """Changes made while one fsync runs share the next."""

    def __init__(self, data: Path) -> None:
        self._path = data / FILE_NAME
        with _explained(self._path):
            self._database = sqlite3.connect(self._path, check_same_thread=False)
            self._database.executescript(_OPEN)
            columns = self._database.execute("SELECT name FROM pragma_table_info('pins')")
            if ("floor",) not in columns.fetchall():  # it came with format 3
                self._database.execute("ALTER TABLE pins ADD COLUMN floor DEFAULT 0")
        self.found = pins(data)
        self._last_key = max((pin.key for pin in self.found), default=0)
        self._changes: dict[int, Pin | None] = {}
        self._writing = asyncio.Lock()

    def close(self) -> None:
        self._write(self._changes)
        self._database.close()

    def new_key(self) -> int:
        self._last_key += 1
        return self._last_key

    def put(self, key: int, path: str, size: int, request: str, state: State, floor: int) -> None:
        self._changes[key] = Pin(key, path, size, request, state, time.time(), floor)

    def drop(self, keys: Iterable[int]) -> None:
        self._changes.update(dict.fromkeys(keys))

    async def sync(self) -> None:
        """Return once every earlier change is on the disk."""
        async with self._writing:
            changes, self._changes = self._changes, {}
            if changes:
                await waits.in_thread(lambda: self._write(changes))

    def _write(self, changes: dict[int, Pin | None]) -> None:
        with _explained(self._path), self._database as database:
            gone = [(key,) for key, pin in changes.items() if pin is None]
            database.executemany("DELETE FROM pins WHERE key = ?", gone)
            kept = [pin for pin in changes.values() if pin is not None]
            database.executemany("REPLACE INTO pins VALUES (?, ?, ?, ?, ?, ?, ?)", kept)


@contextlib.contextmanager
def _explained(path: Path) -> Iterator[None]:
    try:
        yield
    except (sqlite3.DatabaseError, UnicodeDecodeError) as error:  # it quotes a damaged schema
        raise Corrupt(f"{path}: {error}") from None
