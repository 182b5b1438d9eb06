"""What a node does with a database that seems damaged, while nothing else has it open.

SQLite reports a read that fails as damage, so one report proves nothing. A database that is really
damaged is set aside, and every output that can still be read from it is taken over.
"""

import bisect
import contextlib
import itertools
import logging
import sqlite3
from collections.abc import Iterator
from enum import Enum, auto
from pathlib import Path

from carousel import files, streams
from carousel.storage import output_index
from carousel.storage.output_index import Layout, Output, OutputIndex

log = logging.getLogger(__name__)

ASIDE = "outputs.damaged"
SALVAGED = "salvaged"  # a file, in a folder that has nothing more to give
BATCH = 1_000
TRIES = 6  # of a read, before what it asks for is left behind for good
MAX_ATTEMPT = 2**63 - 1


class Health(Enum):
    SOUND = auto()
    UNREADABLE = auto()  # for now, at least
    DAMAGED = auto()


def examine(layout: Layout) -> Health:
    """It is damaged only if it fails its check before and after the disk has given all of it."""
    if _is_sound(layout):
        return Health.SOUND
    if not _is_readable(layout):
        return Health.UNREADABLE
    return Health.SOUND if _is_sound(layout) else Health.DAMAGED


def set_aside(layout: Layout) -> Path:
    names = itertools.chain([ASIDE], (f"{ASIDE}.{n}" for n in itertools.count(2)))
    aside = next(path for name in names if not (path := layout.folder.with_name(name)).exists())
    files.move(layout.folder, aside)
    return aside


def folders_aside(layout: Layout) -> list[Path]:
    return sorted(layout.folder.parent.glob(f"{ASIDE}*"))


def salvage(layout: Layout, limit_bytes: int) -> None:
    """Whatever stops it, the next start goes on. The leader finds what it brings in a listing."""
    for folder in folders_aside(layout):
        try:
            if not (folder / SALVAGED).exists():
                _salvage(Layout(folder), layout, limit_bytes)
        except (OSError, sqlite3.DatabaseError) as error:
            log.warning("cannot take outputs over yet", extra={"from": folder, "cause": str(error)})


def _salvage(old: Layout, new: Layout, limit_bytes: int) -> None:
    readable, count = _is_readable(old), 0
    with contextlib.closing(OutputIndex(new)) as shelf:
        shelf.recover()
        outputs = filter(None, (_usable(old, row) for row in _rows(old)))
        while batch := list(itertools.islice(outputs, BATCH)):
            if shelf.usage()[0] >= limit_bytes:
                return
            shelf.take_over(batch, old)
            count += len(batch)
    log.warning("took over %d outputs from %s", count, old.folder)
    if readable and _is_readable(old):
        files.write_atomic(old.folder / SALVAGED, b"")


def _usable(old: Layout, row: tuple[object, ...]) -> Output | None:
    with contextlib.suppress(sqlite3.DatabaseError):
        output = output_index.parse(row)
        if any(old.is_there(output) for _ in range(TRIES)):
            return output
    return None


def _rows(layout: Layout) -> Iterator[tuple[object, ...]]:
    """All that can be reached. Each has a query of its own, since the next may be damaged."""
    if not layout.database.exists():
        return
    with contextlib.closing(output_index.connect(layout, "ro")) as db:

        def first(after: int) -> list[tuple[object, ...]] | None:
            query = "SELECT * FROM outputs WHERE attempt > ? ORDER BY attempt LIMIT 1"
            for _ in range(TRIES):
                try:
                    rows = db.execute(query, (after,)).fetchall()
                    return None if rows and rows[0][0] <= after else rows
                except sqlite3.DatabaseError as error:
                    if not output_index.is_damage(error):
                        raise
            return None

        after = -1
        while (rows := first(after)) != []:
            if rows:
                yield rows[0]
                after = int(str(rows[0][0]))
                continue
            ends = (min(after + 2**power, MAX_ATTEMPT - 1) for power in range(64))
            if (end := next((end for end in ends if first(end) is not None), None)) is None:
                return
            gap = range(after + 1, end + 1)
            after = gap[bisect.bisect_left(gap, True, key=lambda at: first(at) is not None)]


def _is_sound(layout: Layout) -> bool:
    try:
        layout.database.stat()
        layout.check_header()
        with contextlib.closing(output_index.connect(layout, "rw")) as db:
            return output_index.is_sound(db)
    except FileNotFoundError:
        return True  # nothing is left to be damaged
    except OSError:
        return False
    except sqlite3.DatabaseError as error:
        return not output_index.is_damage(error)


def _is_readable(layout: Layout) -> bool:
    try:
        for end in ("", "-wal"):
            with contextlib.suppress(FileNotFoundError):
                for _ in streams.pieces_of(f"{layout.database}{end}"):
                    pass
    except OSError:
        return False
    return True
