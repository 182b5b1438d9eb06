"""Outputs on disk: a row each in SQLite, with the bytes in the row or, if large, in a file.

Everything here blocks. A `Shelf` is one connection, for one thread, and only one of them writes.

A large output's file passes through `pending/` both ways: it is there, fsynced, before its row
is added, and back there before its row is deleted. So a restart settles only that small folder.
"""

import contextlib
import hashlib
import itertools
import os
import sqlite3
from collections.abc import Sequence
from pathlib import Path
from typing import Any, NamedTuple

import msgspec

from carousel import files, streams
from carousel.errors import CarouselError, Conflict
from carousel.protocol.storage import OutputKey
from carousel.storage import disk

ROW_BYTES = 64  # what an output takes on disk beside its own bytes
FOLDERS = 256
PAGE_BYTES = 1024  # a commit writes every page that it touches, and most hold only a row or two
CACHE_KIB = 16 * 1024
WAL_LIMIT_BYTES = 16 << 20

# Attempts are numbered in the order in which they start, so inserts touch only the last pages.
_SCHEMA = f"""
BEGIN;
CREATE TABLE IF NOT EXISTS outputs (
    attempt INTEGER PRIMARY KEY, campaign INTEGER NOT NULL, task INTEGER NOT NULL,
    size INTEGER NOT NULL, sha256 BLOB NOT NULL, data BLOB);
CREATE TABLE IF NOT EXISTS state (id INTEGER PRIMARY KEY, used_bytes INTEGER, scrubbed INTEGER);
INSERT OR IGNORE INTO state VALUES (0, 0, -1);
CREATE TRIGGER IF NOT EXISTS added AFTER INSERT ON outputs
    BEGIN UPDATE state SET used_bytes = used_bytes + new.size + {ROW_BYTES}; END;
CREATE TRIGGER IF NOT EXISTS removed AFTER DELETE ON outputs
    BEGIN UPDATE state SET used_bytes = used_bytes - old.size - {ROW_BYTES}; END;
CREATE TABLE IF NOT EXISTS paced (campaign INTEGER PRIMARY KEY, bytes INTEGER);
CREATE TRIGGER IF NOT EXISTS paced_added AFTER INSERT ON outputs
    BEGIN UPDATE paced SET bytes = bytes + new.size WHERE campaign = new.campaign; END;
CREATE TRIGGER IF NOT EXISTS paced_removed AFTER DELETE ON outputs
    BEGIN UPDATE paced SET bytes = max(bytes - old.size, 0) WHERE campaign = old.campaign; END;
COMMIT;
"""


class Output(NamedTuple):
    attempt: int
    campaign: int
    task: int
    size: int
    sha256: bytes
    data: bytes | None  # none: it is in a file

    @property
    def key(self) -> OutputKey:
        return OutputKey(self.campaign, self.task, self.attempt)

    def check_same(self, key: OutputKey, sha256: bytes) -> None:
        if self.key != key or self.sha256 != sha256:
            raise Conflict(f"attempt {key.attempt} has stored a different output already")


class Layout:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.database = folder / "outputs.sqlite"
        self.pending = folder / "pending"

    def file(self, attempt: int) -> Path:
        return self.folder / "large" / f"{attempt % FOLDERS:02x}" / str(attempt)

    def is_there(self, output: Output) -> bool:
        """As much of `is_good` as is quick."""
        if output.data is not None:
            return self.is_good(output)
        try:
            return self.file(output.attempt).stat().st_size == output.size
        except FileNotFoundError:
            return False

    def is_good(self, output: Output) -> bool:
        if output.data is not None:
            return hashlib.sha256(output.data).digest() == output.sha256
        try:
            return streams.sha256_of(self.file(output.attempt)) == output.sha256
        except OSError as error:
            if not disk.is_damage(error):
                raise
            return False


class OutputIndex:
    """Each call is as few statements as can be: every step of one waits for the interpreter."""

    def __init__(self, layout: Layout) -> None:
        self._layout = layout
        files.make_folder(layout.pending)
        self._db = sqlite3.connect(layout.database, isolation_level=None, check_same_thread=False)
        for pragma in (
            f"page_size = {PAGE_BYTES}",
            f"wal_autocheckpoint = {WAL_LIMIT_BYTES // PAGE_BYTES // 2}",
            "auto_vacuum = FULL",
            "journal_mode = WAL",
            "synchronous = FULL",
            f"cache_size = -{CACHE_KIB}",
            f"journal_size_limit = {WAL_LIMIT_BYTES}",
        ):
            self._db.execute(f"PRAGMA {pragma}")

    def close(self) -> None:
        self._db.close()

    def recover(self) -> None:
        self._db.executescript(_SCHEMA)
        # A process that was killed may have left rows that are written and not yet fsynced.
        self._db.execute("PRAGMA wal_checkpoint(FULL)")
        for path in self._layout.pending.iterdir():
            if path.name.isdigit() and self.get(int(path.name)):
                self._place(int(path.name))
            else:
                path.unlink()
        files.sync(self._layout.folder)

    def usage(self) -> tuple[int, dict[int, int]]:
        """The bytes of all outputs, and those of each campaign that is paced."""
        used_bytes, paced = self._db.execute(
            "SELECT used_bytes, (SELECT json_group_object(campaign, bytes) FROM paced) FROM state"
        ).fetchone()
        return used_bytes, msgspec.json.decode(paced, type=dict[int, int])

    def count_apart(self, campaigns: Sequence[int], anew: Sequence[int]) -> None:
        """Count the bytes of these campaigns from now on, and of some of them from nothing."""
        self._db.execute(
            "DELETE FROM paced WHERE campaign NOT IN (SELECT value FROM json_each(?))",
            (_json([campaign for campaign in campaigns if campaign not in anew]),),
        )
        self._db.execute(
            "INSERT OR IGNORE INTO paced SELECT value, 0 FROM json_each(?)", (_json(campaigns),)
        )

    def get(self, attempt: int) -> Output | None:
        rows = self._db.execute("SELECT * FROM outputs WHERE attempt = ?", (attempt,)).fetchall()
        return Output(*rows[0]) if rows else None

    def get_many(self, attempts: Sequence[int]) -> list[Output]:
        query = "SELECT * FROM outputs WHERE attempt IN (SELECT value FROM json_each(?))"
        return [Output(*row) for row in self._db.execute(query, (_json(attempts),))]

    def add_small(self, outputs: Sequence[Output]) -> list[CarouselError | None]:
        """One fsync for all. Storing an output again mends its copy, if that has gone bad."""
        if self._insert(outputs) == len(outputs):
            return [None] * len(outputs)
        held = {row.attempt: row for row in self.get_many([new.attempt for new in outputs])}
        verdicts: list[CarouselError | None] = []
        for new in outputs:
            old = held[new.attempt]
            try:
                if old != new and self._layout.is_good(old):
                    old.check_same(new.key, new.sha256)
                elif old != new:
                    self.remove([old.attempt])
                    self._insert([new])
                verdicts.append(None)
            except Conflict as error:
                verdicts.append(error)
        return verdicts

    def add_large(self, output: Output, draft: Path) -> None:
        """`draft` is in `pending/`, checked and fsynced. It replaces an equal output's file."""
        if old := self.get(output.attempt):
            old.check_same(output.key, output.sha256)
        draft.replace(self._layout.pending / str(output.attempt))
        files.sync(self._layout.pending)
        self._insert([output])
        self._place(output.attempt)

    def remove(self, attempts: Sequence[int]) -> None:
        among = "attempt IN (SELECT value FROM json_each(?))"
        (large,) = self._lists(
            f"SELECT json_group_array(attempt) FROM outputs WHERE {among} AND data IS NULL",
            _json(attempts),
        )
        for attempt in large:
            with contextlib.suppress(FileNotFoundError):
                self._layout.file(attempt).replace(self._layout.pending / str(attempt))
        if large:
            files.sync(self._layout.pending)
        self._db.execute(f"DELETE FROM outputs WHERE {among}", (_json(attempts),))
        for attempt in large:
            (self._layout.pending / str(attempt)).unlink(missing_ok=True)

    def collect(self, keys: Sequence[OutputKey]) -> None:
        """Remove the outputs that match in campaign and task too."""
        (attempts,) = self._lists(
            "SELECT json_group_array(attempt) FROM json_each(?) CROSS JOIN outputs"
            " ON attempt = json_extract(value, '$[2]') AND campaign = json_extract(value, '$[0]')"
            " AND task = json_extract(value, '$[1]')",
            _json(keys),
        )
        if attempts:
            self.remove(attempts)

    def listing(self, after_attempt: int, limit: int) -> list[list[int]]:
        """Campaigns, tasks and attempts."""
        return self._lists(
            "SELECT json_group_array(campaign), json_group_array(task), json_group_array(attempt)"
            " FROM (SELECT * FROM outputs WHERE attempt > ? ORDER BY attempt LIMIT ?)",
            after_attempt,
            limit,
        )

    def missing(self, attempts: Sequence[int]) -> list[int]:
        """Those with no row, or with a row and no file."""
        no_row, large = self._lists(
            "SELECT json_group_array(value) FILTER (WHERE attempt IS NULL),"
            " json_group_array(value) FILTER (WHERE attempt IS NOT NULL AND data IS NULL)"
            " FROM json_each(?) LEFT JOIN outputs ON attempt = value",
            _json(attempts),
        )
        return no_row + [attempt for attempt in large if not self._layout.file(attempt).exists()]

    def page(self, after_attempt: int, limit: int) -> list[Output]:
        query = "SELECT * FROM outputs WHERE attempt > ? ORDER BY attempt LIMIT ?"
        return [Output(*row) for row in self._db.execute(query, (after_attempt, limit))]

    def scrubbed(self) -> int:
        return int(self._db.execute("SELECT scrubbed FROM state").fetchone()[0])

    def set_scrubbed(self, attempt: int) -> None:
        self._db.execute("UPDATE state SET scrubbed = ?", (attempt,))

    def _lists(self, query: str, *values: Any) -> list[list[int]]:
        (row,) = self._db.execute(query, values).fetchall()
        return [msgspec.json.decode(column, type=list[int]) for column in row]

    def _insert(self, outputs: Sequence[Output]) -> int:
        rows = ",".join(["(?,?,?,?,?,?)"] * len(outputs))
        values = list(itertools.chain.from_iterable(outputs))
        return self._db.execute(f"INSERT OR IGNORE INTO outputs VALUES {rows}", values).rowcount

    def _place(self, attempt: int) -> None:
        path = self._layout.file(attempt)
        files.make_folder(path.parent)
        os.replace(self._layout.pending / str(attempt), path)
        files.sync(path.parent)


def _json(values: Sequence[object]) -> str:
    return msgspec.json.encode(values).decode()
