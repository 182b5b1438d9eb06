"""Outputs on disk: a row each in SQLite, with the bytes in the row or, if large, in a file.

Everything here blocks. An `OutputIndex` is one connection, for one thread at a time, and only one
of them writes.

A large output's file is in `pending/`, fsynced, before its row is added, and in its place before
its receipt. It is unlinked before its row is deleted. So a restart settles only that small folder,
in which no file has a receipt. A file in its place that has no row has outlived a database. It gets
a nameless row, which takes room and is listed, until the leader says whose it is.
"""

import contextlib
import hashlib
import itertools
import logging
import os
import sqlite3
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from typing import Any, NamedTuple

import msgspec

from carousel.common import files, streams
from carousel.errors import CarouselError, Conflict
from carousel.net import descriptors
from carousel.protocol.storage import NAMELESS, ROW_BYTES, OutputKey
from carousel.storage import filing
from carousel.transfer import disk

log = logging.getLogger(__name__)

FOLDERS = 256
PAGE_BYTES = 1024  # a commit writes every page that it touches, and a bad sector takes a whole page
CACHE_KIB = 16 * 1024
# SQLite deletes nothing on a full disk until it has copied its log, so the ballast must cover that.
BALLAST_BYTES = 16 << 20
WAL_LIMIT_BYTES = BALLAST_BYTES // 2
TRANSACTION_BYTES = WAL_LIMIT_BYTES // 2  # of new outputs
CHECKPOINT_BYTES = 1 << 20  # all receipts wait while SQLite copies so much of its log
BALLAST_STEP_BYTES = 256 << 10
ROWS_ON_FULL_DISK = 4
MAX_ATTEMPT = 2**63 - 1
WRITE_VERSION_AT, LAST_WRITE_VERSION = 18, b"\2"  # in the header of SQLite's file

# Attempts are numbered in the order in which they start, so inserts touch only the last pages.
_SCHEMA = f"""
BEGIN;
CREATE TABLE IF NOT EXISTS outputs (
    attempt INTEGER PRIMARY KEY, campaign INTEGER NOT NULL, task INTEGER NOT NULL,
    size INTEGER NOT NULL, sha256 BLOB NOT NULL, data BLOB);
CREATE INDEX IF NOT EXISTS by_campaign ON outputs (campaign);
CREATE TABLE IF NOT EXISTS state (id INTEGER PRIMARY KEY, used_bytes INTEGER, scrubbed INTEGER);
INSERT OR IGNORE INTO state VALUES (0, 0, -1);
CREATE TRIGGER IF NOT EXISTS added AFTER INSERT ON outputs
    BEGIN UPDATE state SET used_bytes = used_bytes + new.size + {ROW_BYTES}; END;
CREATE TRIGGER IF NOT EXISTS removed AFTER DELETE ON outputs
    BEGIN UPDATE state SET used_bytes = used_bytes - old.size - {ROW_BYTES}; END;
CREATE TABLE IF NOT EXISTS paced (campaign INTEGER PRIMARY KEY, bytes INTEGER);
CREATE TABLE IF NOT EXISTS paced_since (restored_floor INTEGER PRIMARY KEY);
CREATE TRIGGER IF NOT EXISTS paced_added AFTER INSERT ON outputs
    BEGIN UPDATE paced SET bytes = bytes + new.size WHERE campaign = new.campaign; END;
CREATE TRIGGER IF NOT EXISTS paced_removed AFTER DELETE ON outputs
    BEGIN UPDATE paced SET bytes = max(bytes - old.size, 0) WHERE campaign = old.campaign; END;
COMMIT;
"""
_SHAPES = {(int, int, int, int, bytes, last) for last in (bytes, type(None))}
_BY_KEY = (
    "outputs ON attempt = json_extract(value, '$[2]') AND campaign = json_extract(value, '$[0]')"
    " AND task = json_extract(value, '$[1]')"
)
_SIGNS_OF_DAMAGE = (sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB, sqlite3.SQLITE_ERROR)
_FAILED_READS = (sqlite3.SQLITE_IOERR_READ, sqlite3.SQLITE_IOERR_CORRUPTFS)


class Malformed(sqlite3.DatabaseError):
    """Damage that SQLite does not notice: it reads a zeroed sector as rows of NULLs."""

    sqlite_errorcode = sqlite3.SQLITE_CORRUPT

    def __init__(self, message: str = "a row has the wrong shape") -> None:
        super().__init__(message)


class _Connection(sqlite3.Connection):
    """SQLite quotes a damaged schema in its error, and Python then fails to decode that."""

    def execute(self, sql: str, values: Any = (), /) -> sqlite3.Cursor:
        try:
            return super().execute(sql, values)
        except UnicodeDecodeError as error:
            raise Malformed(error.object.decode(errors="replace")) from None

    def executescript(self, script: str, /) -> sqlite3.Cursor:
        try:
            return super().executescript(script)
        except UnicodeDecodeError as error:
            raise Malformed(error.object.decode(errors="replace")) from None


def is_damage(error: sqlite3.DatabaseError) -> bool:
    """Whether it may be. A read that fails once gives the same errors."""
    code = getattr(error, "sqlite_errorcode", 0)
    return code & 0xFF in _SIGNS_OF_DAMAGE or code in _FAILED_READS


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


def parse(row: tuple[Any, ...]) -> Output:
    if tuple(map(type, row)) not in _SHAPES:
        raise Malformed
    return Output(*row)


class Layout:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.database = folder / "outputs.sqlite"
        self.wal = folder / "outputs.sqlite-wal"
        self.pending = folder / "pending"
        self._large = [folder / "large" / f"{number:02x}" for number in range(FOLDERS)]
        self._ballast = folder.with_suffix(".ballast")

    def check_header(self) -> None:
        """SQLite takes damage to this byte for a later format, and only refuses to write. Closing
        the file drops SQLite's locks, so nothing may have it open.
        """
        with contextlib.suppress(OSError), self.database.open("rb") as file:
            if os.pread(file.fileno(), 1, WRITE_VERSION_AT) > LAST_WRITE_VERSION:
                raise Malformed("its header has an unknown version")

    def keep_ballast(self) -> None:
        """A file to give up on a full disk, where SQLite can neither open nor delete without."""
        used_bytes = sum(path.stat().st_size for path in self.folder.glob("outputs.sqlite*"))
        size_bytes = min(used_bytes - used_bytes % -BALLAST_STEP_BYTES, BALLAST_BYTES)
        if not self._ballast.exists() or self._ballast.stat().st_size < size_bytes:
            with self._ballast.open("ab") as file:
                os.posix_fallocate(file.fileno(), 0, size_bytes)

    def drop_ballast(self) -> None:
        with contextlib.suppress(OSError):
            self._ballast.unlink()

    def file(self, attempt: int) -> Path:
        return self.folder_of(attempt) / str(attempt)

    def folder_of(self, attempt: int) -> Path:
        return self._large[attempt % FOLDERS]

    def folders_in_use(self) -> list[int]:
        """The numbers of all the `FOLDERS` but those that are known not to exist."""
        try:
            names = set(os.listdir(self._large[0].parent))
        except OSError as error:
            return [] if isinstance(error, FileNotFoundError) else list(range(FOLDERS))
        return [number for number, folder in enumerate(self._large) if folder.name in names]

    def attempts_in(self, number: int) -> list[int]:
        """Those that have a file in one of the `FOLDERS`."""
        names = os.listdir(self._large[number])
        return sorted({int(name) for name in names if name.isdecimal() and int(name) < MAX_ATTEMPT})

    def is_there(self, output: Output) -> bool:
        """As much of `is_good` as is quick."""
        if output.data is not None:
            return self.is_good(output)
        return self.has_file(output.attempt, output.size)

    def has_file(self, attempt: int, size: int) -> bool:
        try:
            return self.file(attempt).stat().st_size == size
        except OSError as error:
            if disk.is_shortage(error):
                raise
            return False

    def is_good(self, output: Output) -> bool:
        """A file is read from the disk. Raises OSError if it may be there, and cannot be read."""
        if output.data is not None:
            digest = hashlib.sha256(output.data).digest()
            return (len(output.data), digest) == (output.size, output.sha256)
        path = self.file(output.attempt)
        try:
            whole = path.stat().st_size == output.size
            return whole and streams.read_back(path, flushed=True)[0] == output.sha256
        except FileNotFoundError:
            return False

    def free(self, attempts: Sequence[int]) -> set[int]:
        """Unlink these files durably, and return those that stay. Raises OSError only for want of a
        descriptor, and may then have unlinked some.
        """
        stuck, by_folder = set(), dict[Path, list[int]]()
        for attempt in attempts:
            by_folder.setdefault(self.file(attempt).parent, []).append(attempt)
        for folder, its in by_folder.items():
            for attempt in its:
                try:
                    self.file(attempt).unlink(missing_ok=True)
                except OSError as error:
                    log.error("an output cannot be unlinked, and keeps its room: %s", error)
                    stuck.add(attempt)
            try:
                files.sync(folder)
            except OSError as error:
                if descriptors.are_lacking(error):
                    raise
                stuck.update(() if isinstance(error, FileNotFoundError) else its)
        return stuck


def connect(layout: Layout, mode: str) -> sqlite3.Connection:
    uri = f"{layout.database.absolute().as_uri()}?mode={mode}"
    db = sqlite3.connect(
        uri, uri=True, isolation_level=None, check_same_thread=False, factory=_Connection
    )
    db.text_factory = lambda text: text.decode(errors="replace")  # damage can make text of a blob
    return db


def is_sound(db: sqlite3.Connection) -> bool:
    """It reads the whole database, but for the outputs' own bytes."""
    odd = " OR ".join(f"typeof({name}) != 'integer'" for name in ("campaign", "task", "size"))
    odd += " OR typeof(sha256) != 'blob' OR typeof(data) NOT IN ('blob', 'null')"
    queries = {
        "PRAGMA integrity_check(1)": "ok",
        f"SELECT count(*) FROM outputs WHERE {odd}": 0,
        "SELECT count(*) FROM paced WHERE typeof(bytes) != 'integer'": 0,
        "SELECT typeof(used_bytes) || typeof(scrubbed) FROM state": "integer" * 2,
    }
    return all(db.execute(query).fetchall() == [(due,)] for query, due in queries.items())


class OutputIndex:
    """Each call is as few statements as can be: every step of one waits for the interpreter."""

    def __init__(self, layout: Layout) -> None:
        self._layout = layout
        # What the writer knows to be in the database: so many bytes, and this attempt, if any.
        self._used_bytes, self._latest = 0, -1
        # The rows up to this attempt have been counted, and those above it should take so much.
        self._counted, self._uncounted_bytes = MAX_ATTEMPT, 0
        # The paced campaigns' bytes, and how many rows this connection had changed by then.
        self._paced: dict[int, int] = {}
        self._paced_at = -1
        files.make_folder(layout.pending)
        self._db = connect(layout, "rwc")
        try:
            if self._db.execute("PRAGMA page_count").fetchall() == [(0,)]:
                self._db.execute(f"PRAGMA page_size = {PAGE_BYTES}")
                self._db.execute("PRAGMA auto_vacuum = FULL")  # a write, so it needs room
            for pragma in (
                f"wal_autocheckpoint = {CHECKPOINT_BYTES // PAGE_BYTES}",
                "journal_mode = WAL",
                "synchronous = FULL",
                f"cache_size = -{CACHE_KIB}",
                f"journal_size_limit = {WAL_LIMIT_BYTES}",
            ):
                self._db.execute(f"PRAGMA {pragma}")
        except sqlite3.DatabaseError:
            self.close()
            raise

    def close(self) -> None:
        self._db.close()

    def recover(self) -> None:
        self._db.executescript(_SCHEMA)
        # A process that was killed may have left rows that are written and not yet fsynced.
        self._db.execute("PRAGMA wal_checkpoint(FULL)")
        ((self._used_bytes,),) = self._lists("SELECT json_array((SELECT used_bytes FROM state))")
        self._latest = self._highest()
        for path in self._layout.pending.iterdir():
            try:
                if path.name.isdigit() and self.get(int(path.name)):
                    for _, error in self._place([int(path.name)]):
                        raise error
                else:
                    path.unlink()
            except OSError as trouble:
                log.error("a pending output cannot be settled: %s", trouble)
        files.sync(self._layout.folder)

    def usage(self) -> tuple[int, dict[int, int]]:
        """The bytes of all outputs, and those of each campaign that is paced. Ask the writer."""
        if self._paced_at != self._db.total_changes:
            campaigns, sizes = self._lists(
                "SELECT json_group_array(campaign), json_group_array(bytes) FROM paced"
            )
            self._paced = dict(zip(campaigns, sizes, strict=True))
            self._paced_at = self._db.total_changes
        return self._used_bytes, self._paced

    def check_current(self) -> None:
        """Raise if the files no longer hold what the writer has put there."""
        self.drop_cache()
        found = self._lists(
            "SELECT json_array((SELECT used_bytes FROM state),"
            " ifnull((SELECT attempt FROM outputs WHERE attempt = ?), -1))",
            self._latest,
        )
        if found != [[self._used_bytes, self._latest]]:
            raise Malformed("it lacks its latest changes")

    def drop_cache(self) -> None:
        self._db.execute("PRAGMA shrink_memory")

    def count_apart(self, campaigns: Sequence[int], anew: Sequence[int], floor: int) -> None:
        """Count the bytes of these campaigns from now on, and of some of them from nothing. No
        count outlives a restore, whose `floor` this is: it has outputs that no step will read.
        """
        if self._lists("SELECT json_group_array(restored_floor) FROM paced_since") != [[floor]]:
            self._db.execute("DELETE FROM paced")
            self._db.execute("DELETE FROM paced_since")
            self._db.execute("INSERT INTO paced_since VALUES (?)", (floor,))
        self._db.execute(
            "DELETE FROM paced WHERE campaign NOT IN (SELECT value FROM json_each(?))",
            (_json([campaign for campaign in campaigns if campaign not in anew]),),
        )
        self._db.execute(
            "INSERT OR IGNORE INTO paced SELECT value, 0 FROM json_each(?)", (_json(campaigns),)
        )

    def get(self, attempt: int) -> Output | None:
        rows = self._db.execute("SELECT * FROM outputs WHERE attempt = ?", (attempt,)).fetchall()
        return parse(rows[0]) if rows else None

    def get_many(self, attempts: Sequence[int]) -> list[Output]:
        query = "SELECT * FROM outputs WHERE attempt IN (SELECT value FROM json_each(?))"
        return [parse(row) for row in self._db.execute(query, (_json(attempts),))]

    def lacking(self, attempts: Sequence[int]) -> list[int]:
        """Those that have no row."""
        return self._lists(
            "SELECT json_group_array(value) FROM json_each(?)"
            " WHERE NOT EXISTS (SELECT 1 FROM outputs WHERE attempt = value)",
            _json(attempts),
        )[0]

    def add_small(self, outputs: Sequence[Output]) -> list[CarouselError | None]:
        """One fsync for all. Storing an output again mends its copy, if that has gone bad."""
        if self._insert(outputs) == len(outputs):
            return [None] * len(outputs)
        held = {row.attempt: row for row in self.get_many([new.attempt for new in outputs])}
        verdicts: list[CarouselError | None] = []
        for new in outputs:
            if (old := held.get(new.attempt)) is None:
                raise Malformed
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

    def add_large(self, drafts: Sequence[tuple[Output, str]]) -> list[CarouselError | None]:
        """Add outputs, each from a file in `pending/` that is checked and fsynced. They share the
        other fsyncs. Each replaces an equal or a bad copy.
        """
        attempts = [output.attempt for output, _ in drafts]
        if len(set(attempts)) < len(attempts):
            return [verdict for draft in drafts for verdict in self.add_large([draft])]
        held = {row.attempt: row for row in self.get_many(attempts)}
        errors, pending = dict[int, CarouselError](), dict[int, Output]()
        for output, _ in drafts:
            with _noting(errors, output.attempt):
                if (old := held.get(output.attempt)) and old != output:
                    if self._layout.is_good(old):
                        old.check_same(output.key, output.sha256)
                    self.remove([old.attempt])
                pending[output.attempt] = output
        try:
            moves = [(path, self._pending(o.attempt)) for o, path in drafts if o.attempt in pending]
            outcomes = zip(pending, filing.move_all(moves), strict=True)
            errors |= {attempt: disk.failure(error) for attempt, error in outcomes if error}
            if added := [attempt for attempt in pending if attempt not in errors]:
                self._insert([pending[attempt] for attempt in added])
            unplaced = {attempt: disk.failure(error) for attempt, error in self._place(added)}
            errors |= unplaced
            new = unplaced.keys() - held.keys()
            if bare := [each for each in new if not os.path.lexists(self._layout.file(each))]:
                self.remove(bare)  # or a row that never had a receipt would pass for a lost output
            pending = {attempt: pending[attempt] for attempt in pending.keys() & errors}
        finally:
            for attempt in pending:
                with contextlib.suppress(OSError):
                    os.unlink(self._pending(attempt))
        return list(map(errors.get, attempts))

    def take_over(self, outputs: Sequence[Output], old: Layout) -> set[OutputKey]:
        """Add outputs from a folder that was set aside, and return those that are now here. Rows
        come first, so that it can be done again.
        """
        self._insert(outputs)
        moved, errors = set(), dict[int, CarouselError]()
        for attempt in (output.attempt for output in outputs if output.data is None):
            with _noting(errors, attempt):
                if not (path := self._layout.file(attempt)).exists():
                    files.make_folder(path.parent)
                    old.file(attempt).replace(path)
                    moved.add(path.parent)
        for folder in moved:
            files.sync(folder)
        return {output.key for output in outputs if output.attempt not in errors}

    def take_nameless(
        self, attempts: Sequence[int], source: Layout
    ) -> tuple[list[OutputKey], list[CarouselError]]:
        """Add those of these files that have no row, from this folder or one that was set aside."""
        rows, errors = list[Output](), dict[int, CarouselError]()
        for attempt in self.lacking(attempts):
            path = self._layout.file(attempt)
            with _noting(errors, attempt):
                if source.file(attempt).is_file():
                    size = source.file(attempt).stat().st_size
                    if source is not self._layout:
                        files.make_folder(path.parent)
                        source.file(attempt).replace(path)
                    rows.append(Output(attempt, NAMELESS, NAMELESS, size, bytes(32), None))
        for folder in {self._layout.folder_of(row.attempt) for row in rows}:
            files.sync(folder)
        self._insert(rows)
        return [row.key for row in rows], list(errors.values())

    def name(self, keys: Sequence[OutputKey], sha256s: Sequence[bytes]) -> None:
        """Give nameless rows their keys, and the sums that their files must have."""
        rows = [(k.campaign, k.task, its, k.attempt) for k, its in zip(keys, sha256s, strict=True)]
        with self._db:
            self._db.execute("BEGIN")
            self._db.executemany(
                "UPDATE outputs SET campaign = ?, task = ?, sha256 = ?"
                f" WHERE attempt = ? AND campaign = {NAMELESS}",
                rows,
            )

    def rename(self, key: OutputKey, sha256: bytes) -> None:
        """Mend the campaign and the task of a row, which no checksum covers."""
        self._db.execute(
            "UPDATE outputs SET campaign = ?, task = ? WHERE attempt = ? AND sha256 = ?",
            (key.campaign, key.task, key.attempt, sha256),
        )

    def remove(self, attempts: Sequence[int]) -> None:
        """Files are better freed beforehand, on another thread."""
        among = "attempt IN (SELECT value FROM json_each(?))"
        held, sizes, large = self._lists(
            "SELECT json_group_array(attempt), json_group_array(size),"
            f" json_group_array(attempt) FILTER (WHERE data IS NULL) FROM outputs WHERE {among}",
            _json(attempts),
        )
        stuck = self._layout.free([a for a in large if os.path.lexists(self._layout.file(a))])
        freed = {a: size for a, size in zip(held, sizes, strict=True) if a not in stuck}
        self._db.execute(f"DELETE FROM outputs WHERE {among}", (_json(list(freed)),))
        self._account(freed.items(), -1)
        if self._latest in freed:
            self._latest = self._highest()

    def remove_on_full_disk(self, attempts: Sequence[int]) -> None:
        """Each small transaction uses the log's blocks again, and makes the database shorter."""
        self._layout.drop_ballast()
        for start in range(0, len(attempts), ROWS_ON_FULL_DISK):
            self._db.execute("PRAGMA wal_checkpoint(RESTART)")
            self.remove(attempts[start : start + ROWS_ON_FULL_DISK])
        self._db.execute("PRAGMA wal_checkpoint(RESTART)")

    def matching(self, keys: Sequence[OutputKey]) -> list[list[int]]:
        """The attempts that match in campaign and task too, and the large ones among them."""
        return self._lists(
            "SELECT json_group_array(attempt),"
            " json_group_array(attempt) FILTER (WHERE data IS NULL)"
            f" FROM json_each(?) CROSS JOIN {_BY_KEY}",
            _json(keys),
        )

    def listing(
        self, after_attempt: int, limit: int, campaigns: list[int] | None = None
    ) -> list[list[int]]:
        """Return the campaigns, tasks and attempts of its outputs, or of these campaigns' alone."""
        among = ", ".join(f"{number:d}" for number in campaigns or ())
        rows = f"INDEXED BY by_campaign WHERE campaign IN ({among}) AND" if among else "WHERE"
        return self._lists(
            "SELECT json_group_array(campaign), json_group_array(task), json_group_array(attempt)"
            f" FROM (SELECT * FROM outputs {rows} attempt > ? ORDER BY attempt LIMIT ?)",
            after_attempt,
            limit,
        )

    def missing(self, keys: Sequence[OutputKey]) -> list[list[int]]:
        """The attempts with no row of that key; and those with a file, and their sizes."""
        large = "FILTER (WHERE attempt IS NOT NULL AND data IS NULL)"
        return self._lists(
            "SELECT json_group_array(json_extract(value, '$[2]')) FILTER (WHERE attempt IS NULL),"
            f" json_group_array(attempt) {large}, json_group_array(size) {large}"
            f" FROM json_each(?) LEFT JOIN {_BY_KEY}",
            _json(keys),
        )

    def sizes(self, after_attempt: int, limit: int) -> list[list[int]]:
        """A page of attempts; and those among them with a file, and their sizes."""
        return self._lists(
            "SELECT json_group_array(attempt), json_group_array(attempt) FILTER (WHERE large),"
            " json_group_array(size) FILTER (WHERE large)"
            " FROM (SELECT attempt, size, typeof(data) = 'null' AS large FROM outputs"
            " WHERE attempt > ? ORDER BY attempt LIMIT ?)",
            after_attempt,
            limit,
        )

    def count_rows(self, after: int, through: int) -> bool:
        """Go on with a count of the rows that began after -1, and ends at MAX_ATTEMPT. Say whether
        it has ended, and found other rows than the writer has put here. Ask the writer.
        """
        if after < 0:
            self._uncounted_bytes = self._used_bytes
        ((found_bytes,),) = self._lists(
            f"SELECT json_array(ifnull(sum(size + {ROW_BYTES}), 0)) FROM outputs"
            " WHERE attempt > ? AND attempt <= ?",
            after,
            through,
        )
        self._counted, self._uncounted_bytes = through, self._uncounted_bytes - found_bytes
        if through < MAX_ATTEMPT or not self._uncounted_bytes:
            return False
        self.check_current()  # a roll-back has its own remedy
        self._db.execute("UPDATE state SET used_bytes = used_bytes - ?", (self._uncounted_bytes,))
        self._used_bytes -= self._uncounted_bytes
        return True

    def page(self, below_attempt: int, limit: int) -> list[Output]:
        """The newest first."""
        query = "SELECT * FROM outputs WHERE attempt < ? ORDER BY attempt DESC LIMIT ?"
        return [parse(row) for row in self._db.execute(query, (below_attempt, limit))]

    def scrubbed(self) -> int:
        return self._lists("SELECT json_array((SELECT scrubbed FROM state))")[0][0]

    def set_scrubbed(self, attempt: int) -> None:
        self._db.execute("UPDATE state SET scrubbed = ?", (attempt,))

    def _lists(self, query: str, *values: Any) -> list[list[int]]:
        (row,) = self._db.execute(query, values).fetchall()
        try:
            return [msgspec.json.decode(column, type=list[int]) for column in row]
        except msgspec.DecodeError:
            raise Malformed from None

    def _account(self, sizes: Iterable[tuple[int, int]], sign: int) -> None:
        for attempt, size in sizes:
            self._used_bytes += (more_bytes := sign * (size + ROW_BYTES))
            self._uncounted_bytes += more_bytes * (attempt > self._counted)

    def _highest(self) -> int:
        return self._lists("SELECT json_array(ifnull(max(attempt), -1)) FROM outputs")[0][0]

    def _insert(self, outputs: Sequence[Output]) -> int:
        """Add those whose attempts have no row, and return how many that is."""
        added = 0
        for some in _transactions(outputs):
            try:
                added += self._insert_new(some)
            except sqlite3.IntegrityError:
                first = {output.attempt: output for output in reversed(some)}
                added += self._insert_new([first[a] for a in self.lacking(sorted(first))])
        return added

    def _insert_new(self, outputs: Sequence[Output]) -> int:
        if outputs:
            rows = ",".join(["(?,?,?,?,?,?)"] * len(outputs))
            values = list(itertools.chain.from_iterable(outputs))
            is_known = self._paced_at == self._db.total_changes
            self._db.execute(f"INSERT INTO outputs VALUES {rows}", values)
            self._account([(output.attempt, output.size) for output in outputs], 1)
            self._latest = outputs[-1].attempt
            if is_known and not any(output.campaign in self._paced for output in outputs):
                self._paced_at = self._db.total_changes  # spares a query
        return len(outputs)

    def _pending(self, attempt: int) -> str:
        return f"{self._layout.pending}/{attempt}"

    def _place(self, attempts: list[int]) -> list[tuple[int, OSError]]:
        """Move these files out of `pending/` durably, and return those that have failed."""
        moves = [(self._pending(a), f"{self._layout.folder_of(a)}/{a}") for a in attempts]
        failed = []
        for attempt, error in zip(attempts, filing.move_all(moves), strict=True):
            try:
                if isinstance(error, FileNotFoundError):
                    files.make_folder(self._layout.folder_of(attempt))
                    files.move(Path(self._pending(attempt)), self._layout.file(attempt))
                elif error:
                    failed.append((attempt, error))
            except OSError as again:
                failed.append((attempt, again))
        return failed


def _transactions(outputs: Sequence[Output]) -> Iterator[Sequence[Output]]:
    start = size_bytes = 0
    for end, output in enumerate(outputs):
        if size_bytes >= TRANSACTION_BYTES:
            yield outputs[start:end]
            start, size_bytes = end, 0
        size_bytes += len(output.data or b"")
    yield outputs[start:]


@contextlib.contextmanager
def _noting(errors: dict[int, CarouselError], attempt: int) -> Iterator[None]:
    """Keep one output's trouble from the others of its batch."""
    try:
        yield
    except Conflict as error:
        errors[attempt] = error
    except OSError as error:
        errors[attempt] = disk.failure(error)


def _json(values: Sequence[object]) -> str:
    return msgspec.json.encode(values).decode()
