"""The buffer area: staged inputs, one file a copy, never more than the node's share.

A copy is charged whole from before its first byte until after its unlink. It has an `Entry` while
something is happening to it, and for a while after. The others are in a `CopyTable`.
"""

import asyncio
import contextlib
import logging
import math
import os
import time
import zlib
from collections import OrderedDict
from collections.abc import Callable, Coroutine, Iterable
from functools import partial
from io import FileIO
from pathlib import Path

import numpy as np

from carousel.common import files, streams, waits
from carousel.common.eventlog import EventLog
from carousel.common.threads import Threads
from carousel.errors import CarouselError, Conflict, Corrupt, NoRoom, NotFound, Unavailable
from carousel.net import descriptors
from carousel.protocol.base import NO_CHECKSUM, Message
from carousel.protocol.listing import Rows, among, joined, pack_listed, without, without_editions
from carousel.protocol.room import CopiesSynced
from carousel.protocol.storage import Copy, CopyListing, ListCopies, NewsPace, Removed, Staged
from carousel.storage import old_copies
from carousel.storage.copy_files import (
    Lapsed,
    adler32_of,
    confirm,
    differences,
    free,
    tree_bytes,
)
from carousel.storage.copy_table import (
    NEW,
    OK,
    RECORD,
    CopyTable,
    Records,
    as_rows,
    name_of,
    numbers_in,
    read_names,
)
from carousel.storage.entry import Arrival, Entry, check, entry_of, rename
from carousel.storage.footprint import MAX_BLOCK_BYTES, Footprint
from carousel.storage.parting import Parting
from carousel.storage.removals import Removals
from carousel.transfer import disk
from carousel.transfer.batcher import Batcher, Done
from carousel.transfer.wire import SMALL_BYTES

log = logging.getLogger(__name__)

MAX_TOMBSTONES = 200_000
DISK_THREADS = 4
SYNCS_AT_ONCE = 64
UNREADABLE_S = 30.0  # a copy that gives read errors for so long is given up, and recalled again
BATCHED_UNLINK_BYTES = 4 << 20  # a larger copy takes long enough to be worth a thread's waking
UNLINK_RETRY_S = 1.0
UNLINK_RETRY_MOST = 30  # times that
MAX_IDLE_ENTRIES = 2**14  # then they go into the table
# A power cut tears the newest copies. So many are checked before the node serves.
CHECKED_AT_START = 4_096
CHECKED_AT_ONCE = 256
SURVEY_PAGE_COPIES = 2**18


_Job = tuple[Entry, bytes | None]  # write these bytes, or else unlink


class MakingRoom(Unavailable):
    """Mirrors are being deleted for this copy, so it is worth offering again soon."""


class Buffer:
    is_on_own_disk = True

    def __init__(
        self, folder: Path, most_bytes: int, events: EventLog, send: Callable[[Message], None]
    ) -> None:
        self.most_bytes = most_bytes
        self.used_bytes = 0
        self.footprint = Footprint()
        self._arriving_bytes = 0
        self._read_floor = 0  # no copy with a lower number is admitted
        self._spared: frozenset[int] = frozenset()  # but for these
        self.removals = Removals()
        self.parting = Parting[Entry](self._try_to_rename, send, self._free_later)
        self._share_bytes: int | None = None  # none until the leader has spoken
        self.folder = folder
        self._prefix = f"{folder.absolute()}{os.sep}"
        self._events = events
        self.send = send
        self._loop = asyncio.get_running_loop()
        self._entries: dict[int, Entry] = {}
        self._table = CopyTable()
        self._pack_at = MAX_IDLE_ENTRIES  # entries
        self._syncs = 0  # under way; they count on their entries to stay
        self._tombstones: OrderedDict[int, None] = OrderedDict()
        # From their order until they are gone or promoted. An event is set when the wait is over.
        self._mirrors: dict[int, asyncio.Event] = {}
        self.kept_mirrors: set[int] = set()  # the leader has not let these yield their room
        self.on_mirror_ended: Callable[[int], None] = lambda _: None
        self._rechecks: dict[int, asyncio.Future[int]] = {}
        self._staged: list[Copy] = []  # these two are news that has not been sent yet
        self._removed: list[int] = []
        self._pace = NewsPace()
        self._chores: set[asyncio.Task[None]] = set()
        # Apart, so that a backlog of syncs never holds up a removal.
        self._syncers = Threads(DISK_THREADS, "sync").started()
        self._unlinkers = Threads(DISK_THREADS, "unlink").started()
        self._small_thread = Threads(1, "small").started()
        self._small = Batcher[_Job](partial(self._start_batch, self._small_thread))
        # Apart too: a cancel can release a million copies, which no new one should wait for.
        self._released = Batcher[_Job](partial(self._start_batch, self._unlinkers))

    @property
    def busy(self) -> bool:
        return self._small.busy

    @property
    def share_bytes(self) -> int:
        return self._share_bytes or 0

    @property
    def written_bytes(self) -> int:
        return self.used_bytes - self._arriving_bytes

    @property
    def arriving_paths(self) -> list[str]:
        large = (it for it in self._entries.values() if it.size > SMALL_BYTES)
        return [self._prefix + it.name for it in large if it.unwritten]

    def set_share(self, share_bytes: int) -> None:
        self._share_bytes = min(share_bytes, self.most_bytes)
        self._drop_mirrors(self.used_bytes - self._share_bytes)

    def expect_mirror(self, copy: int) -> bool:
        """Treat this copy as a mirror when it comes. Return False if its number is spent."""
        if is_new := not (self._entry(copy) or copy in self._tombstones):
            self._mirrors[copy] = asyncio.Event()
        return is_new

    def follow_mirrors(self, unwanted: list[int], kept: list[int]) -> None:
        self.kept_mirrors = self._mirrors.keys() & kept
        for copy in self._mirrors.keys() & unwanted:
            self._mirrors[copy].set()  # its readers must not wait for a disk that hangs
        self.delete(unwanted, "lost")

    def coming_mirror(self, copy: int) -> asyncio.Event | None:
        """If this copy is a mirror on its way, return what is set once it has come or failed."""
        event = self._mirrors.get(copy)
        return event if event and not event.is_set() else None

    def promote(self, copy: int) -> None:
        """Make a whole mirror an ordinary copy."""
        if copy in self._mirrors and self.is_staged(copy):
            self._staged.append(self._find(copy).listed)
            self.flush()
            self._end_mirror(copy)

    def is_staged(self, copy: int) -> bool:
        return (entry := self._entry(copy)) is not None and entry.state == "staged"

    def adler32_of(self, copy: int) -> int:
        return entry.adler32 if (entry := self._entry(copy)) else NO_CHECKSUM

    def _drop_mirrors(self, lacking_bytes: float) -> bool:
        """Delete mirrors to free so many bytes. Say whether any room is about to come free."""
        entries = [
            entry for entry in map(self._entry, self._mirrors.keys() - self.kept_mirrors) if entry
        ]
        for entry in sorted(entries, key=lambda entry: (entry.state != "leaving", -entry.copy)):
            if lacking_bytes > 0:
                lacking_bytes -= entry.size
                self.delete([entry.copy], "lost")
        return bool(entries)

    def _end_mirror(self, copy: int) -> None:
        self._mirrors.pop(copy).set()
        self.kept_mirrors.discard(copy)
        self.on_mirror_ended(copy)

    def set_read_floor(self, floor: int, spared: Iterable[int] = ()) -> None:
        """Transfers under way end too, since a new leader may know nothing of them."""
        if floor > self._read_floor:
            self._read_floor, self._spared = floor, frozenset(spared)
            self.delete([*filter(self._is_void, self._entries)], "lost", unless_whole=True)

    def _is_void(self, copy: int) -> bool:
        return copy < self._read_floor and copy not in self._spared

    async def open(self) -> None:
        """Count the disk again, and keep every copy but those that are provably not whole."""
        self.folder.mkdir(parents=True, exist_ok=True)
        self.footprint.block_bytes = min(os.statvfs(self.folder).f_frsize, MAX_BLOCK_BYTES)
        records, others = await waits.in_thread(partial(read_names, self.folder))
        old_copies.give_editions(records, self.folder.parent)
        for name in others:  # not ours to remove, but on the disk that the cap is about
            log.warning(
                "%s is not a staged copy, and counts against the share", self._prefix + name
            )
            self.used_bytes += tree_bytes(self.folder / name)
        for row in without_editions(records).tolist() if self._events.kept else ():
            self._events.add("found", time.time(), *row)
        suffix, twice = records["suffix"], np.flatnonzero(np.diff(records["copy"]) == 0)
        later = (suffix == OK) | ((suffix == NEW) & (records["size"] <= SMALL_BYTES))
        later[twice] = later[twice + 1] = later[max(len(later) - CHECKED_AT_START, 0) :] = False
        self._table.add(unchecked := records.compress(later))
        self.used_bytes += int(unchecked["size"].sum())
        self.footprint.count_all(unchecked["size"])
        found = list(map(entry_of, records.compress(~later).tolist()))
        verdicts = await waits.in_thread(lambda: list(self._syncers.map(self._whole, found)))
        for entry, whole in zip(found, verdicts, strict=True):
            if whole and entry.copy not in self._entries:
                entry.unchecked, self._entries[entry.copy] = False, entry
                self.used_bytes += entry.size
                self.footprint.count(entry.size)
                if entry.suffix in ("part", "leaving"):
                    self._try_to_rename(entry, "new")
                self._settle_later(entry)
            else:
                self._clear_away(entry)
        if len(unchecked):
            self._chore(self._check_all(unchecked))

    async def _check_all(self, records: Records) -> None:
        """The newest first, for half of the time. Whoever fetches one meanwhile checks it too."""

        def suspects(batch: Records) -> list[int]:
            entries = map(entry_of, batch.tolist())
            return [entry.copy for entry in entries if not self._seems_whole(entry)]

        for end in range(len(records), 0, -CHECKED_AT_ONCE):
            began, batch = time.monotonic(), records[max(end - CHECKED_AT_ONCE, 0) : end]
            for copy in await self._loop.run_in_executor(self._syncers, suspects, batch):
                if (entry := self._entry(copy)) and entry.state == "staged":
                    await self._check_again(entry)
            await asyncio.sleep(time.monotonic() - began)

    def _seems_whole(self, entry: Entry) -> bool:
        with contextlib.suppress(OSError):
            return self._whole(entry) and not entry.unsyncable
        return False

    async def _check_again(self, entry: Entry) -> None:
        """Check a copy from before the start, and remove it if it is torn."""

        async def check_once() -> None:
            with self.reading(entry.copy) as file:
                if entry.suffix == "new":
                    streams.drop_cache(file.fileno())
            if entry.suffix == "new":
                await self.recheck(entry.copy)
            entry.unchecked = False

        with contextlib.suppress(CarouselError, OSError):
            await descriptors.patiently(check_once)

    def _entry(self, copy: int) -> Entry | None:
        entry = self._entries.get(copy)
        if entry is None and (record := self._table.take(copy)):
            self._enter(entry := entry_of(record))
        return entry

    def _enter(self, entry: Entry) -> None:
        self._entries[entry.copy] = entry
        if len(self._entries) >= self._pack_at:
            self._pack_at += MAX_IDLE_ENTRIES
            self._loop.call_soon(self._pack)

    def _pack(self) -> None:
        """Move the idle entries into the table."""
        if not self._syncs and (idle := [e.record for e in self._entries.values() if e.idle]):
            self._table.add(np.array(idle, RECORD))
            self._entries = {copy: e for copy, e in self._entries.items() if not e.idle}
        self._pack_at = len(self._entries) + max(MAX_IDLE_ENTRIES, len(self._entries))

    def _clear_away(self, entry: Entry) -> None:
        try:
            os.unlink(self._path(entry))
        except OSError as error:
            log.error("a broken copy cannot be unlinked, and counts against the share: %s", error)
            self.used_bytes += entry.size
        else:
            self._note("removed", entry, "broken" if entry.suffix == "part" else "torn", 0)

    async def close(self) -> None:
        """Unlinks under way finish. Copies not yet fsynced are checked at the next start."""
        await self._small.idle()
        await self._released.idle()
        unlinked = asyncio.Event()
        self.removals.after(unlinked.set)
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(unlinked.wait(), UNLINK_RETRY_S)
        for chore in self._chores:
            chore.cancel()
        self._syncers.shutdown(wait=False, cancel_futures=True)
        self._unlinkers.shutdown(wait=False)
        self._small_thread.shutdown(wait=False)
        self.flush()

    def listing(self) -> tuple[Rows, list[Copy]]:
        """The staged copies, and the others. It replaces any news not yet sent."""
        self._staged, self._removed = [], []
        others = [e.listed for e in self._entries.values() if e.state != "staged" and e.begun]
        others = [row for row in others if row.copy not in self._mirrors]
        return self._staged_rows(self._table.records()), others

    def _staged_rows(self, records: Records) -> Rows:
        """Return these records of the table, and the staged copies that it lacks."""
        entries = (entry for entry in self._entries.values() if entry.state == "staged")
        rows = joined(as_rows(records), pack_listed(e.listed for e in entries))
        return without(rows, list(self._mirrors)) if self._mirrors else rows

    async def survey(self, ask: ListCopies) -> CopyListing:
        found, after = CopyListing(ask.token, b"", [], [], 0), ask.after_copy
        if after is None:
            await self._compare(found)
        after = -1 if after is None else after
        rows = self._staged_rows(self._table.after(after, SURVEY_PAGE_COPIES + 1))
        rows = rows[rows["copy"] > after]
        rows = rows.take(np.argsort(rows["copy"], kind="stable"))
        found.copies, found.more = (
            without_editions(rows[:SURVEY_PAGE_COPIES]).tobytes(),
            len(rows) > SURVEY_PAGE_COPIES,
        )
        return found

    async def _compare(self, found: CopyListing) -> None:
        """Copies come and go during the scan, so only what is odd in a second look counts."""
        self._pack()
        expected = self._table.records()
        compare = partial(differences, self.folder, expected, self._counted_bytes)
        missing, sizes = await waits.in_thread(compare)
        for copy in missing:
            self._entry(copy)
        for entry in list(self._entries.values()):
            if entry.state == "leaving":  # a thread may be renaming it
                sizes.pop(f"{entry.stem}.leaving", None)
                sizes.pop(f"{entry.stem}.new", None)
            if sizes.pop(entry.name, None) != entry.size and entry.state == "staged":
                try:
                    self._opened(entry).close()
                except Corrupt:
                    found.damaged.append(entry.copy)
        records = self._table.records()
        for record in records[among(records["copy"], numbers_in(sizes))].tolist():  # came meanwhile
            sizes.pop(name_of(record), None)
        arriving = {str(e.copy) for e in self._entries.values() if e.stop}  # threads rename these
        strays = {
            name: size
            for name, size in sizes.items()
            if name.partition("-")[0] not in arriving and os.path.lexists(self._prefix + name)
        }
        found.strays = [ascii(name) for name in strays]
        found.buffer_bytes = sum(strays.values()) + sum(e.size for e in self._entries.values())
        found.buffer_bytes += int(records["size"].sum())

    def flush(self) -> None:
        """Send the news, after the event log has it."""
        self._events.flush()
        if self._staged:
            self.send(Staged(self._staged))
        if self._removed:
            self.send(Removed(self._removed))
        self._staged, self._removed = [], []

    def put(self, copy: Copy, adler32: int, data: bytes, done: Done) -> None:
        """Stage a small copy. Only `sync` fsyncs it: checking it at a restart costs less."""
        self._small.check_room()
        entry = self._admit(
            Entry(copy.copy, copy.file, copy.size, copy.edition, zlib.adler32(data), "new")
        )
        if entry is None:
            return done(None)
        self._note("begin", entry)
        try:
            check(entry, len(data), entry.adler32, adler32)
        except Corrupt:
            self._gone(entry, time.time())
            raise

        def written(error: CarouselError | None) -> None:
            if entry.state == "leaving":
                error = _deleted(entry)
            elif error:
                self._remove(entry)
            else:
                self._stage(entry)
            done(error)

        entry.batched = True
        self._small.add((entry, data), copy.size, written)

    async def receive(self, copy: Copy, adler32: int, source: streams.Source) -> None:
        """Stage a stream. It is served at once, and fsynced behind the drive's back."""
        transfer = waits.Stopper()
        if not (arrival := self.expect(copy, transfer.stop)):
            return
        try:
            async with transfer.stoppable():
                with arrival.begin(adler32) as sink:
                    got_bytes = await source(sink)
            arrival.finish(got_bytes, adler32)
            if adler32 == NO_CHECKSUM:
                await waits.in_thread(arrival.sync_name)
        except (OSError, Corrupt) as error:
            raise self.arrived(arrival) or disk.operating(error) from None
        except BaseException:
            self.arrived(arrival)
            raise
        if refusal := self.arrived(arrival):
            raise refusal

    def expect(self, copy: Copy, stop: Callable[[], None]) -> Arrival | None:
        """Set room aside for a copy, unless it is staged already. The caller must call `arrived`,
        and soon if it is told to `stop`.
        """
        entry = self._admit(
            Entry(copy.copy, copy.file, copy.size, copy.edition, begun=False, stop=stop)
        )
        self._events.flush()  # a thread's rows are written at once
        return Arrival(entry, self._prefix, self._events) if entry else None

    def arrived(self, arrival: Arrival) -> Conflict | None:
        """Stage the copy if it is whole, or free its room. Returns an error if it was deleted."""
        entry = arrival.entry
        entry.stop = None
        if entry.state == "leaving":
            self._remove(entry)
            return _deleted(entry)
        if entry.suffix != "part":
            self._stage(entry)
            self._settle_later(entry)
        elif entry.begun:
            self._remove(entry)
        else:
            self._release(entry)
        return None

    async def sync(self, copies: list[int]) -> CopiesSynced:
        """Their bytes, and then their names. The leader keeps a spare of each until it hears. Only
        it knows whether that spare is still there, so one that cannot be fsynced is left to it.
        """
        self._syncs += 1
        try:
            return await self._sync(
                [e for c in copies if (e := self._entry(c)) and e.state == "staged"]
            )
        finally:
            self._syncs -= 1

    async def _sync(self, entries: list[Entry]) -> CopiesSynced:
        for first in range(0, len(entries), SYNCS_AT_ONCE):
            batch = [e for e in entries[first : first + SYNCS_AT_ONCE] if e.state == "staged"]
            await asyncio.gather(*(self._check_again(e) for e in batch if e.unchecked))
            batch = [e for e in batch if e.suffix == "new" and not e.unchecked]
            await asyncio.gather(*map(self._settling, batch))
        refused = [e for e in entries if e.state == "staged" and (e.suffix != "ok" or e.unchecked)]
        entries = [entry for entry in entries if entry.suffix == "ok" and not entry.unchecked]
        try:
            await self._fsync(lambda: self.folder)
        except OSError as error:
            log.error("%s cannot be fsynced: %s", self.folder, error)
            refused, entries = refused + entries, []
        synced = [entry.copy for entry in entries if entry.state == "staged"]
        return CopiesSynced(synced, [entry.copy for entry in refused])

    def get(self, copy: int) -> tuple[bytes, int]:
        """A small copy's bytes and their adler32."""
        entry = self._find(copy)
        if entry.size > SMALL_BYTES:
            raise Conflict(f"copy {copy} has {entry.size} bytes, and must be streamed")
        with self._opened(entry) as file:
            try:
                data, entry.unreadable_since = file.readall(), math.inf
            except OSError as error:
                raise self._unreadable(entry, error) from None
        return data, entry.adler32

    def locate(self, copy: int) -> tuple[str, Entry]:
        """Return a staged copy's present path, with no look at the disk."""
        entry = self._find(copy)
        return self._path(entry), entry

    async def look_at(self, copy: int) -> None:
        """Raise if a copy that is about to be served has gone in a way that no open would show."""

    def reading(self, copy: int) -> FileIO:
        """Open a staged copy, or remove it if it is damaged. The caller closes the file."""
        return self._opened(self._find(copy))

    async def recheck(self, copy: int) -> None:
        """A fetcher found this copy bad. If so, remove it and raise Corrupt."""
        entry = self._find(copy)
        if copy not in self._rechecks:
            future = self._loop.run_in_executor(None, adler32_of, self._opened(entry))
            future.add_done_callback(lambda _: self._rechecks.pop(copy))
            self._rechecks[copy] = future
        try:
            good = await asyncio.shield(self._rechecks[copy]) == entry.adler32
        except OSError as error:
            raise self._unreadable(self._find(copy), error) from None
        entry.unreadable_since = math.inf
        if not good:
            raise self._rot(self._find(copy))

    def _rot(self, entry: Entry) -> Corrupt:
        return self._condemn(entry, "fails its checksum")

    def delete(
        self,
        copies: list[int],
        reason: str,
        sequence: int = 0,
        unless_whole: bool = False,
        holds: Callable[[], bool] | None = None,
    ) -> None:
        """With `holds`, a staged copy goes in two steps. That is asked on another thread, after
        the leader's second word and just before the unlink. If not, the copy comes back.
        """
        for copy in copies:
            entry = self._entry(copy)
            if entry is None:
                self._bury(copy)
            elif unless_whole and (entry.state == "staged" or entry.batched):
                continue  # a batched copy has been checked, and its write will end in news
            elif entry.state != "leaving":
                entry.reason, entry.sequence = reason, sequence
                entry.order_holds = holds if entry.state == "staged" else None
                self._remove(entry)

    def _path(self, entry: Entry) -> str:
        return self._prefix + entry.name

    def _bytes_path(self, entry: Entry) -> str:
        return self._path(entry)

    @staticmethod
    def _counted_bytes(item: os.DirEntry[str]) -> int:
        return item.stat().st_size if item.is_file() else tree_bytes(Path(item))

    def _note(self, kind: str, entry: Entry, *more: object) -> None:
        self._events.add(kind, time.time(), entry.copy, entry.file, entry.size, *more)

    def _whole(self, entry: Entry) -> bool:
        path = self._path(entry)
        try:
            if os.stat(path).st_size != entry.size:
                return False
            if entry.suffix == "ok":
                return True
            with FileIO(path) as file:  # the last process may have seen its fsync fail
                streams.drop_cache(file.fileno())
            return streams.adler32_of(path) == entry.adler32
        except OSError as error:
            if not disk.is_damage(error):
                raise
            entry.unsyncable = True
            return not isinstance(error, FileNotFoundError)  # whoever fetches it checks it

    def _refusal(self, copy: int, size: int) -> CarouselError | None:
        if copy in self._entries and self._entries[copy].state == "arriving":
            return Unavailable(f"copy {copy} is arriving already")
        if copy in self._entries or copy in self._tombstones:
            return Conflict(f"copy {copy} has been removed already")
        if self._is_void(copy):
            return Conflict(f"copy {copy} comes from a tape service that has been relieved")
        if self._share_bytes is None:
            return Unavailable("the storage node has not been given its share yet")
        if self.used_bytes + size > self._share_bytes:
            return NoRoom(
                f"copy {copy} needs {size} bytes, and {self.used_bytes} of the node's share of "
                f"{self._share_bytes} are taken"
            )
        if not self.footprint.admits(self.used_bytes, size):
            return NoRoom(f"the storage node's disk is too full for {size} more staged bytes")
        return None

    def _admit(self, entry: Entry) -> Entry | None:
        """None if the copy is staged already."""
        if (known := self._entry(entry.copy)) and known.state == "staged":
            return None
        if refusal := self._refusal(entry.copy, entry.size):
            if isinstance(refusal, NoRoom) and entry.copy not in self._mirrors:
                over_bytes = self.used_bytes + entry.size - self.share_bytes
                if self._drop_mirrors(over_bytes if over_bytes > 0 else entry.size):
                    raise MakingRoom(f"the storage node is making room for copy {entry.copy}")
            self._note("refused", entry)
            raise refusal
        self._enter(entry)
        self.used_bytes += entry.size
        self.footprint.count(entry.size)
        self._arriving_bytes += entry.size
        entry.unwritten = True
        return entry

    def _try_to_rename(self, entry: Entry, suffix: str) -> None:
        with contextlib.suppress(OSError):  # its name is of no use on a disk that fails
            rename(entry, self._prefix, entry.adler32, suffix)

    def _stage(self, entry: Entry) -> None:
        self._arriving_bytes -= entry.size
        entry.state, entry.unwritten = "staged", False
        self._note("staged", entry)
        if entry.copy in self._mirrors:
            self._mirrors[entry.copy].set()
        else:
            self._flush_soon()
            self._staged.append(entry.listed)

    def _flush_soon(self) -> None:
        if not (self._staged or self._removed):
            self._loop.call_later(self._pace.book(self._loop.time()), self.flush)

    def _find(self, copy: int) -> Entry:
        entry = self._entry(copy)
        if entry is None or entry.state != "staged":
            raise NotFound("the input is not staged on this node")
        return entry

    def _opened(self, entry: Entry) -> FileIO:
        try:
            file = FileIO(self._bytes_path(entry))
        except OSError as error:
            if disk.is_damage(error):
                raise self._unreadable(entry, error) from None
            raise disk.failure(error) from None
        if os.fstat(file.fileno()).st_size != entry.size:
            file.close()
            raise self._condemn(entry, "has changed in size")
        return file

    def _unreadable(self, entry: Entry, error: OSError) -> CarouselError:
        """The error may pass, and the copy may be the only one of a file that is claimed."""
        if disk.is_shortage(error):
            return disk.failure(error)
        entry.unreadable_since = min(entry.unreadable_since, now := time.monotonic())
        if isinstance(error, FileNotFoundError) or now >= entry.unreadable_since + UNREADABLE_S:
            return self._condemn(entry, f"cannot be read: {error.strerror}")
        return Unavailable(f"the staged copy cannot be read just now: {error.strerror}")

    def _condemn(self, entry: Entry, problem: str) -> Corrupt:
        error = Corrupt(f"the staged copy {problem}, and was removed")
        log.warning("%s: %s", self._path(entry), error)
        entry.reason = "corrupt"
        self._remove(entry)
        return error

    def _settle_later(self, entry: Entry) -> None:
        if entry.size > SMALL_BYTES and entry.suffix == "new":
            self._settling(entry)

    def _settling(self, entry: Entry) -> asyncio.Task[None]:
        entry.settling = entry.settling or self._chore(self._settle(entry))
        return entry.settling

    def _chore(self, work: Coroutine[None, None, None]) -> asyncio.Task[None]:
        task = self._loop.create_task(work)
        self._chores.add(task)
        task.add_done_callback(self._chores.discard)
        return task

    async def _settle(self, entry: Entry) -> None:
        try:
            await self._fsync(lambda: Path(self._path(entry)))
            if entry.state == "staged" and not entry.unsyncable:
                rename(entry, self._prefix, entry.adler32, "ok")
        except OSError as error:
            # It stays `new`, so both a fetcher and a restart will check it.
            entry.unsyncable |= not isinstance(error, FileNotFoundError)
            if entry.state == "staged":
                log.warning("copy %d could not be fsynced: %s", entry.copy, error)
        finally:
            entry.settling = None

    async def _fsync(self, path: Callable[[], Path]) -> None:
        """Wait out a lack of descriptors, since no fsync has then been tried, or has failed."""
        run = self._loop.run_in_executor
        await descriptors.patiently(lambda: run(self._syncers, files.sync, path()))

    def _remove(self, entry: Entry) -> None:
        entry.state = "leaving"
        self.removals.begin(entry.copy)
        if entry.order_holds:
            self.parting.begin(entry)
        else:
            self._free_later(entry)

    def _free_later(self, entry: Entry) -> None:
        if entry.stop:
            entry.stop()  # `arrived` calls again
        elif entry.size <= BATCHED_UNLINK_BYTES:
            # One that was not staged must go after its own write, if that is to come.
            batcher = self._released if entry.order_holds else self._small
            batcher.add((entry, None), 0, partial(self._unlinked, entry))
        else:
            self._chore(self._unlink(entry))

    def _start_batch(
        self, threads: Threads, jobs: list[_Job]
    ) -> asyncio.Future[list[CarouselError | None]]:
        """Making a file can take a busy disk a second, which no fetch should wait for."""
        self._events.flush()
        return self._loop.run_in_executor(threads, lambda: list(map(self._do, jobs)))

    def _do(self, job: _Job) -> CarouselError | None:
        entry, data = job
        try:
            if data is not None:
                streams.write_new(self._path(entry), data)
            elif entry.batched:
                confirm(entry, self._path(entry))
                os.unlink(self._path(entry))
                entry.unlinked_at = time.time()
            else:
                entry.unlinked_at = self._confirm_and_free(entry)
        except OSError as error:
            return disk.failure(error)
        except Lapsed as lapse:
            return lapse
        return None

    def _unlinked(self, entry: Entry, error: CarouselError | None) -> None:
        if isinstance(error, Lapsed):
            self._keep(entry)
        elif error:
            self._chore(self._unlink(entry))
        else:
            self._gone(entry, entry.unlinked_at)

    async def _unlink(self, entry: Entry) -> None:
        """No barrier waits for one that fails. Its copy is never served, and keeps its room."""
        pause_s = UNLINK_RETRY_S
        while True:
            try:
                at = await self._loop.run_in_executor(
                    self._unlinkers, self._confirm_and_free, entry
                )
            except Lapsed:
                return self._keep(entry)
            except OSError as error:
                log.error("copy %d cannot be unlinked, and keeps its space: %s", entry.copy, error)
                self.removals.end(entry.copy)
                await asyncio.sleep(pause_s)
                pause_s = min(2 * pause_s, UNLINK_RETRY_MOST * UNLINK_RETRY_S)
            else:
                return self._gone(entry, at)

    def _confirm_and_free(self, entry: Entry) -> float:
        confirm(entry, self._path(entry))
        return free(self._path(entry))

    def _keep(self, entry: Entry) -> None:
        self.parting.undo(entry, partial(self._kept, entry))

    def _kept(self, entry: Entry) -> None:
        entry.state, entry.reason, entry.order_holds = "staged", "broken", None
        self._settle_later(entry)
        self._flush_soon()
        self._staged.append(entry.listed)
        self.removals.end(entry.copy)

    def _release(self, entry: Entry) -> None:
        del self._entries[entry.copy]
        self.used_bytes -= entry.size
        self.footprint.count(entry.size, -1)
        self._arriving_bytes -= entry.size * entry.unwritten

    def _gone(self, entry: Entry, at: float) -> None:
        self._release(entry)
        if entry.begun:
            self._events.add(
                "removed", at, entry.copy, entry.file, entry.size, entry.reason, entry.sequence
            )
        self._bury(entry.copy)
        self.removals.end(entry.copy)

    def _bury(self, copy: int) -> None:
        self._tombstones[copy] = None
        if len(self._tombstones) > MAX_TOMBSTONES:
            self._tombstones.popitem(last=False)
        if copy in self._mirrors:
            return self._end_mirror(copy)
        self._flush_soon()
        self._removed.append(copy)


def _deleted(entry: Entry) -> Conflict:
    return Conflict(f"copy {entry.copy} was deleted while it arrived")
