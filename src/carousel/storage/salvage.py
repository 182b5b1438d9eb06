"""What a node does with a database that seems damaged, while nothing else has it open.

SQLite reports a read that fails as damage, so no report proves anything. A database that stays
damaged is set aside, and its outputs are taken over as they can be read. Nothing is ever given up:
the folder has a list of the attempts that may still be in it, and the node keeps asking for those.
A large output's file needs no row to be taken over, since the leader can tell whose it is.
"""

import asyncio
import bisect
import contextlib
import itertools
import logging
import sqlite3
import time
from collections.abc import Callable, Iterator
from enum import Enum, auto
from functools import partial
from pathlib import Path
from typing import Any

import msgspec

from carousel.common import files, streams, waits
from carousel.errors import CarouselError, NoRoom
from carousel.protocol.base import Message
from carousel.protocol.storage import OutputKey, OutputsFound
from carousel.storage import leaves, output_index
from carousel.storage.output_index import MAX_ATTEMPT, Layout, Output, OutputIndex
from carousel.storage.outputs import PAGE, Outputs
from carousel.storage.scrub import DISK_FRACTION, SECOND_LOOK

log = logging.getLogger(__name__)

ASIDE = "outputs.damaged"
UNREAD, UNREAD_PAGES = "unread.json", "unread-pages.json"  # the gaps of a folder that was set aside
BATCH = 1_000
_EXACT = "SELECT campaign, task, size FROM outputs WHERE attempt = ?"

Gap = tuple[int, int]  # the attempts, or the pages, above the first number, up to the second
Finds = Iterator[tuple[Gap, Output | None]]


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


async def salvage(outputs: Outputs) -> bool:
    """Take over all that can be read now. Say whether nothing but damage has kept any back."""
    is_done = True
    for folder in await waits.in_thread(partial(folders_aside, outputs.layout)):
        try:
            old = Layout(folder)
            if gaps := await _close_gaps(old, UNREAD, partial(_read, old), outputs):
                await _close_gaps(old, UNREAD_PAGES, partial(_read_leaves, old, gaps), outputs)
        except (OSError, sqlite3.DatabaseError, CarouselError) as error:
            log.warning("cannot take outputs over yet", extra={"from": folder, "cause": str(error)})
            is_done = False
    return is_done


async def salvage_for_ever(
    outputs: Outputs, searched: asyncio.Event, send: Callable[[Message], None]
) -> None:
    """Take in the files that have no row, and set `searched`. Then keep asking for what is left,
    for as long as its folder is there.
    """
    pause_s, own_in_doubt = 0.0, True
    while True:
        began, found = time.monotonic(), list[OutputKey]()
        is_done = await salvage(outputs)
        asides = await waits.in_thread(partial(folders_aside, outputs.layout))
        sources = [*[outputs.layout] * own_in_doubt, *map(Layout, asides)]
        own_in_doubt = not all([await _take_nameless(outputs, it, found) for it in sources])
        if found and searched.is_set():
            send(OutputsFound(found[:BATCH]))
        outputs.set_salvaging(own_in_doubt or not is_done)
        searched.set()
        took_s = time.monotonic() - began
        await asyncio.sleep(max(pause_s := SECOND_LOOK.following(pause_s), took_s / DISK_FRACTION))


async def _take_nameless(outputs: Outputs, source: Layout, found: list[OutputKey]) -> bool:
    """Add to `found` each of its files that had no row. Say whether that met no error."""
    before, errors = len(found), list[Exception]()
    for number in await waits.in_thread(source.folders_in_use):
        try:
            attempts = await waits.in_thread(partial(source.attempts_in, number))
            attempts = await outputs.read(partial(OutputIndex.lacking, attempts=attempts))
            for start in range(0, len(attempts), PAGE):
                if source is not outputs.layout:
                    _check_room(outputs)
                some = attempts[start : start + PAGE]
                take = partial(OutputIndex.take_nameless, attempts=some, source=source)
                keys, failures = await outputs.write(take)
                found += keys
                errors += failures
        except (OSError, CarouselError) as error:
            errors.append(error)
    if count := len(found) - before:
        log.warning("took in %d files that had no row, from %s", count, source.folder)
    if errors:
        log.warning("cannot take in all files that have no row", extra={"cause": str(errors[0])})
    return not errors


def _check_room(outputs: Outputs, copied_bytes: int = 0) -> None:
    if outputs.used_bytes >= outputs.limit_bytes:
        raise NoRoom("the output area is full")
    if copied_bytes and not outputs.fits_on_disk(copied_bytes):
        raise NoRoom("the disk is full")


async def _close_gaps(
    old: Layout, name: str, read: Callable[[list[Gap]], Finds], outputs: Outputs
) -> list[Gap]:
    """Read the gaps that this file lists until that gains nothing, and return what is left."""
    gaps = await waits.in_thread(partial(_gaps, old.folder / name))
    while gaps and gaps != (left := await _take_over(old, name, gaps, read(gaps), outputs)):
        gaps = left
    return gaps


def _gaps(path: Path) -> list[Gap]:
    try:
        return msgspec.json.decode(path.read_bytes(), type=list[Gap])
    except (FileNotFoundError, msgspec.DecodeError):
        return [(-1, MAX_ATTEMPT)]


async def _take_over(
    old: Layout, name: str, gaps: list[Gap], finds: Finds, outputs: Outputs
) -> list[Gap]:
    """Take what one reading of the gaps finds. Save and return what is left of them."""
    left, count = list[Gap](), 0

    async def save(unread: list[Gap]) -> list[Gap]:
        if count:
            log.warning("took over %d outputs from %s", count, old.folder)
        if (unread := list(dict.fromkeys(unread))) != gaps:
            listed = msgspec.json.encode(unread)
            await waits.in_thread(partial(files.write_atomic, old.folder / name, listed))
        return unread

    while batch := await waits.in_thread(lambda: list(itertools.islice(finds, BATCH))):
        found = [output for _, output in batch if output]
        try:
            if found:
                _check_room(outputs, sum(len(output.data or b"") for output in found))
            taken = await outputs.take_over(found, old)
        except CarouselError:
            (reached, _), _ = batch[0]
            await save(left + [(max(at, reached), last) for at, last in gaps if last > reached])
            raise
        left += [gap for gap, output in batch if not (output and output.key in taken)]
        count += len(taken)
    return await save(left)


def _read(old: Layout, gaps: list[Gap]) -> Finds:
    """Yield each part of the gaps that is not known to be empty, with its output if that is usable.
    Each row has a query of its own, since the next may be damaged.
    """
    try:
        old.database.stat()
    except FileNotFoundError:
        return
    with contextlib.closing(output_index.connect(old, "ro")) as db:
        for after, last in gaps:
            while after < last and (row := _first(db, after)) != ():
                if row is None:
                    yield (after, after := _end_of_damage(db, after, last)), None
                elif (after := row[0]) <= last:
                    yield (after - 1, after), _usable(old, row)


def _read_leaves(old: Layout, attempts: list[Gap], gaps: list[Gap]) -> Finds:
    """Like `_read`, for gaps of pages. It looks only for attempts that SQLite has not given."""

    def is_wanted(attempt: int) -> bool:
        following = bisect.bisect_left(attempts, (attempt,))
        return following > 0 and attempt <= attempts[following - 1][1]

    with leaves.Pages() as pages:
        pages.open(old)
        for after, last in gaps:
            for number in range(max(after, 0) + 1, min(last, pages.count) + 1):
                try:
                    rows = pages.rows(number, is_wanted)
                except OSError:
                    yield (number - 1, number), None
                    continue
                for output in filter(None, map(partial(_usable, old), rows)):
                    yield (number - 1, number), output


def _first(db: sqlite3.Connection, after: int) -> tuple[Any, ...] | None:
    """Return the row that follows an attempt: an empty one at the end, and None at a failure."""
    query = "SELECT * FROM outputs WHERE attempt > ? ORDER BY attempt LIMIT 1"
    try:
        row = db.execute(query, (after,)).fetchone() or ()
        # An attempt that damage has raised would hide all below it. It is not where it belongs.
        if row and row[0] > after + 1 and db.execute(_EXACT, row[:1]).fetchone() != row[1:4]:
            return None
    except sqlite3.DatabaseError:
        return None
    return None if row and row[0] <= after else row


def _end_of_damage(db: sqlite3.Connection, after: int, last: int) -> int:
    """Find the next attempt that can be read on from, by doubling the step and then bisecting."""

    def works(at: int) -> bool:
        return at == last or _first(db, at) is not None

    end = next(filter(works, (min(after + 2**power, last) for power in range(64))))
    return after + 1 + bisect.bisect_left(range(after + 1, end), True, key=works)


def _usable(old: Layout, row: tuple[Any, ...]) -> Output | None:
    with contextlib.suppress(sqlite3.DatabaseError):
        if old.is_there(output := output_index.parse(row)):
            return output
    return None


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
