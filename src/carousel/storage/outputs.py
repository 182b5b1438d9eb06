"""The output area: write-once, checked, fsynced before any receipt, and within its own limit.

A node never removes a copy by its own judgement: a read may fail for a while, and the copy may be
the last. It reports a bad one, and keeps it until the leader has it collected.
"""

import asyncio
import contextlib
import hashlib
import itertools
import logging
import math
import os
import shutil
import sqlite3
import time
from collections import OrderedDict
from collections.abc import AsyncIterator, Callable, Iterator, Sequence
from functools import partial
from io import FileIO
from pathlib import Path
from typing import TypeVar

from carousel.common import streams, waits
from carousel.common.threads import Threads
from carousel.errors import (
    BadInput,
    CarouselError,
    Corrupt,
    NoRoom,
    NotFound,
    TooLarge,
    Unavailable,
)
from carousel.protocol.base import Message
from carousel.protocol.storage import (
    FREE_AGAIN_FRACTION,
    FULL_FRACTION,
    NAMELESS,
    ROW_BYTES,
    OutputKey,
    OutputsFound,
    OutputsLost,
    OutputSpace,
    PaceOutputs,
    RowsLost,
)
from carousel.storage import output_index, wal
from carousel.storage.collector import Collector
from carousel.storage.output_index import BALLAST_BYTES, Layout, Output, OutputIndex
from carousel.storage.pacing import Pacing
from carousel.transfer import disk
from carousel.transfer.batcher import Batcher, Done
from carousel.transfer.wire import SMALL_BYTES

log = logging.getLogger(__name__)

T = TypeVar("T")

KEPT_FREE_BYTES = 32 << 20  # of the disk, for the node to start and to delete. No output takes them
KEPT_FREE_FILES = 64  # likewise
HOLD_S = 60.0
SHORT_OF_ROOM_S = 10.0  # from a refusal for want of room
MAX_LOSSES_TOLD = 10_000  # to a new leader, whose check finds the rest
REPORT_S = 1.0
UNREADABLE_S = 600.0  # what gives read errors for so long is taken to have a bad sector

PAGE = 256  # of outputs held in memory to be checked


class Damaged(Exception):
    """The database seems damaged, or has been swapped, so the node has to examine it."""


class Outputs:
    def __init__(self, folder: Path, limit_bytes: int, send: Callable[[Message], None]) -> None:
        self.layout = Layout(folder)
        self.limit_bytes = limit_bytes
        self.used_bytes = 0
        self._send = send
        self._loop = asyncio.get_running_loop()
        self._reserved_bytes = 0
        self.pacing = Pacing()
        self._holds: OrderedDict[OutputKey, tuple[int, float]] = OrderedDict()  # size, and end
        self._full = self._disk_full = False
        self._disk_bytes = math.inf  # the outputs' bytes, and the free ones, when last measured
        self._free_files = math.inf  # less one for each large output that has begun since
        self._short_of_room_until = 0.0
        self._salvaging = False
        self._told: OutputSpace | None = None
        self._small = Batcher[Output](lambda rows: self.write(lambda shelf: shelf.add_small(rows)))
        self._large = Batcher[tuple[Output, str]](
            lambda drafts: self.write(lambda shelf: shelf.add_large(drafts))
        )
        self._draft_numbers = itertools.count(time.time_ns())
        self._collector = Collector(self.layout, self.write)
        self.bad: dict[int, OutputKey] = {}  # by attempt: copies that failed their last reading
        self.has_missed = False  # a leader has been told of a bad or missing output
        self._unreadable_since: dict[int, float] = {}  # by attempt: it gave an error then
        self._damage: Damaged | None = None
        self._broken = asyncio.Event()
        # One thread writes. Another reads, so that no listing holds up a receipt.
        self._write_thread = Threads(1, "write").started()
        self._read_thread = Threads(1, "read").started()
        if folder.is_dir() and shutil.disk_usage(folder).free < BALLAST_BYTES:
            self.layout.drop_ballast()
        wal.fold_if_short_of_room(self.layout)
        try:
            self.layout.check_header()
            with contextlib.ExitStack() as on_failure:
                self._writer = on_failure.enter_context(
                    contextlib.closing(OutputIndex(self.layout))
                )
                self._writer.recover()
                self.used_bytes, self.pacing.stored = self._writer.usage()
                # To close it would drop SQLite's locks, so it stays open as long as the database.
                self._file = on_failure.enter_context(FileIO(self.layout.database))
                self._seen = os.fstat(self._file.fileno())
                self._reader = OutputIndex(self.layout)
                on_failure.pop_all()
        except sqlite3.DatabaseError as error:
            failure = self._failure(error)
            if shutil.disk_usage(folder).free < BALLAST_BYTES:  # SQLite may say only "I/O error"
                failure = NoRoom(f"{failure}. Its disk has next to no room: free some")
            raise self._damage or failure from None

    async def close(self) -> None:
        self._collector.close()
        await self._small.idle()
        await self._large.idle()
        await self._loop.run_in_executor(self._read_thread, self._reader.close)
        await self._loop.run_in_executor(self._write_thread, self._writer.close)
        self._file.close()
        self._read_thread.shutdown()
        self._write_thread.shutdown()

    @property
    def busy(self) -> bool:
        return self._small.busy or self._large.busy

    def tell_losses(self) -> None:
        """To a new leader, which may yet be offered their receipts."""
        if keys := list(itertools.islice(reversed(self.bad.values()), MAX_LOSSES_TOLD)):
            self._tell_lost(keys)

    def tell_of_missing_rows(self) -> None:
        log.error("the outputs' database has lost rows, so the leader looks for each output")
        self.has_missed = True
        self._send(RowsLost())

    def _tell_lost(self, keys: list[OutputKey]) -> None:
        self.has_missed = True
        self._send(OutputsLost(keys, [key.attempt for key in keys if self._may_recover(key)]))

    def _may_recover(self, key: OutputKey) -> bool:
        since = self._unreadable_since.get(key.attempt)
        return since is not None and time.monotonic() < since + UNREADABLE_S

    def _fault(self, key: OutputKey) -> CarouselError:
        if self._may_recover(key):
            return Unavailable(f"the output of attempt {key.attempt} cannot be read just now")
        return _corrupt(key)

    def _forget_fault(self, attempt: int) -> None:
        self.bad.pop(attempt, None)
        self._unreadable_since.pop(attempt, None)

    def space(self) -> OutputSpace:
        short_of_room = time.monotonic() < self._short_of_room_until
        return OutputSpace(
            self.used_bytes, self.limit_bytes, self._full, short_of_room, self._salvaging
        )

    def set_salvaging(self, salvaging: bool) -> None:
        """The leader hears at once, and so before any listing that leaves such outputs out."""
        if salvaging != self._salvaging:
            self._salvaging = salvaging
            self.tell_space()

    def set_disk(self, room_bytes: int, free_files: float, full: bool) -> None:
        self._disk_bytes, self._free_files, self._disk_full = room_bytes, free_files, full
        self._judge_space()

    def fits_on_disk(self, size: int) -> bool:
        if size > SMALL_BYTES and self._free_files <= KEPT_FREE_FILES:
            return False
        return self.used_bytes + self._reserved_bytes + size <= self._disk_bytes - KEPT_FREE_BYTES

    def tell_space(self) -> OutputSpace:
        self._told = self.space()
        self._send(self._told)
        return self._told

    def pace(self, order: PaceOutputs) -> asyncio.Future[None]:
        self.pacing.follow(order)
        campaigns = [campaign for family in order.families for campaign in family]
        campaigns += order.undelivered
        return self.write(
            lambda shelf: shelf.count_apart(campaigns, order.excused, order.restored_floor)
        )

    def hold(self, key: OutputKey, size: int | None) -> None:
        """A worker gets room on both its nodes before it stores on either. Or else every area could
        fill with first copies, each of which waits for the room that another has.
        """
        self._end_hold(key)
        if size is not None:
            self._admit(key, size, new=True)
            self._holds[key] = size, time.monotonic() + HOLD_S

    def _end_hold(self, key: OutputKey) -> int | None:
        if key not in self._holds:
            return None
        size, _ = self._holds.pop(key)
        self._reserve(key, -size - ROW_BYTES)
        return size

    def _admit(self, key: OutputKey, size: int, new: bool) -> None:
        """Only a worker's output is `new`, and is paced: a repair adds nothing to its campaign."""
        holds = self._holds
        while holds and holds[oldest := next(iter(holds))][1] <= time.monotonic():
            self._end_hold(oldest)
        if self._end_hold(key) != size:
            try:
                self._check_room(key, size)
                if new:
                    self.pacing.check(key.campaign, size, self.used_bytes, self.limit_bytes)
                if not self.fits_on_disk(size):
                    raise NoRoom(f"the storage node's disk has no room for {size} more bytes")
            except NoRoom:
                self._short_of_room_until = time.monotonic() + SHORT_OF_ROOM_S
                raise
        self._reserve(key, size + ROW_BYTES)

    def _reserve(self, key: OutputKey, more_bytes: int) -> None:
        self._reserved_bytes += more_bytes
        self.pacing.arriving[key.campaign] += more_bytes

    def _check_room(self, key: OutputKey, size: int) -> None:
        if size + ROW_BYTES > self.limit_bytes:
            raise TooLarge(
                f"an output of {size} bytes exceeds a storage node's whole output area of "
                f"{self.limit_bytes}: raise output_bytes in cluster.toml"
            )
        fits = self.used_bytes + self._reserved_bytes + size + ROW_BYTES <= self.limit_bytes
        if not fits and key.attempt not in self.bad:  # whose room it takes over
            raise NoRoom(f"the output area of {self.limit_bytes} bytes has no room for {size} more")

    def put(
        self, key: OutputKey, sha256: bytes, data: bytes, done: Done, *, new: bool = False
    ) -> None:
        """Store a small output, with all the others that arrive during the previous fsync."""
        output = _small_output(key, sha256, data)
        self._small.check_room()
        self._admit(key, len(data), new)

        def ended(error: CarouselError | None) -> None:
            self._reserve(key, -len(data) - ROW_BYTES)
            if error is None:
                self._forget_fault(key.attempt)
            done(error)

        self._small.add(output, len(data), ended)

    async def put_one(self, key: OutputKey, sha256: bytes, data: bytes) -> None:
        verdict: asyncio.Queue[CarouselError | None] = asyncio.Queue(1)
        self.put(key, sha256, data, verdict.put_nowait)
        if refusal := await verdict.get():
            raise refusal

    async def receive(
        self, key: OutputKey, size: int, sha256: bytes, source: streams.Source
    ) -> None:
        """Store a large output that comes from another node."""
        verdict: asyncio.Queue[CarouselError | None] = asyncio.Queue(1)
        digest = hashlib.sha256()
        with self.drafting(key, size, sha256, new=False) as (draft, commit):
            with FileIO(draft, "x+") as file:
                got_bytes = await source(streams.PacedSink(file, digest, size))
                await waits.in_thread(partial(os.fsync, file.fileno()))
            commit((got_bytes, digest.digest()) == (size, sha256), verdict.put_nowait)
            if refusal := await verdict.get():
                raise refusal

    @contextlib.contextmanager
    def drafting(
        self, key: OutputKey, size: int, sha256: bytes, *, new: bool
    ) -> Iterator[tuple[str, Callable[[bool, Done], None]]]:
        """Set room aside for a large output. Gives a path at which to write and fsync it, and a
        call that is told whether what came has the right size and checksum, and begins to store it.
        """
        if size <= SMALL_BYTES:
            raise BadInput(f"an output of up to {SMALL_BYTES} bytes must come with its request")
        draft = f"{self.layout.pending}/{key.attempt}.{next(self._draft_numbers)}"

        def commit(is_sound: bool, done: Done) -> None:
            if not is_sound:
                raise _corrupt(key)
            output = Output(key.attempt, key.campaign, key.task, size, sha256, None)
            self._large.add((output, draft), 0, done)

        self._admit(key, size, new)
        self._free_files -= 1
        try:
            yield draft, commit
            self._forget_fault(key.attempt)
        except BaseException as error:
            with contextlib.suppress(OSError):  # it has moved, or the next start removes it
                os.unlink(draft)
            raise disk.failure(error) if isinstance(error, OSError) else error from None
        finally:
            self._reserve(key, -size - ROW_BYTES)

    async def take_over(self, found: Sequence[Output], old: Layout) -> set[OutputKey]:
        """Add outputs from a folder that was set aside, and return those that are now here."""
        taken = await self.write(lambda shelf: shelf.take_over(found, old)) if found else set()
        if taken:
            self._send(OutputsFound(list(taken)))
        return taken

    async def get_many(self, keys: Sequence[OutputKey]) -> list[Output | CarouselError]:
        """A small output is checked here; a large one only has to be there."""

        def look(shelf: OutputIndex) -> tuple[dict[OutputKey, Output], list[Output]]:
            rows = shelf.get_many([key.attempt for key in keys])
            return {row.key: row for row in rows}, [r for r in rows if not self.layout.is_there(r)]

        try:
            found, suspects = await self.read(look)
            bad = {output.key for output in await self.check(suspects)}
        except CarouselError as error:
            return [error] * len(keys)
        return [self._fault(key) if key in bad else found.get(key) or _absent(key) for key in keys]

    async def get(self, key: OutputKey) -> Output:
        (found,) = await self.get_many([key])
        if isinstance(found, CarouselError):
            raise found
        return found

    async def missing(self, keys: Sequence[OutputKey], deep: bool) -> list[int]:
        """A deep look comes after all earlier orders, so it never vouches for a doomed copy."""
        attempts = await self._missing(keys, deep)
        self.has_missed |= bool(attempts)
        return attempts

    async def _missing(self, keys: Sequence[OutputKey], deep: bool) -> list[int]:
        if not deep:
            absent, large, sizes = await self.read(lambda shelf: shelf.missing(keys))
            known = {*absent, *(key.attempt for key in keys if key.attempt in self.bad)}
            unknown = [pair for pair in zip(large, sizes, strict=True) if pair[0] not in known]
            return sorted(known.union(await self.look_for(unknown)))
        await self._collector.settle(keys)
        good = set()
        async for page in self._pages([key.attempt for key in keys]):
            good |= {row.key for row in page} - {row.key for row in await self.check(page)}
        return [key.attempt for key in keys if key not in good]

    async def look_for(self, sizes: Sequence[tuple[int, int]]) -> list[int]:
        """Of these attempts, each with the size of its file, report and return those without it."""
        if not sizes:
            return []
        try:
            unseen = await asyncio.to_thread(
                lambda: [a for a, size in sizes if not self.layout.has_file(a, size)]
            )
        except OSError as error:
            raise disk.failure(error) from None
        rows = await self._rows(unseen)
        good = {row.attempt for row in rows} - {row.attempt for row in await self.check(rows)}
        return [attempt for attempt in unseen if attempt not in good]

    async def look_again(self) -> None:
        """Read the bad copies once more, and tell the leader how each has turned out."""
        attempts = list(self.bad)
        for start in range(0, len(attempts), PAGE):
            page = await self._rows(some := attempts[start : start + PAGE])
            for attempt in set(some) - {row.attempt for row in page}:
                self._forget_fault(attempt)
            await self.check(page)

    async def verify(self, key: OutputKey) -> Output:
        """Read an output through, after all earlier orders. A bad one is reported."""
        await self._collector.settle([key])
        if not (found := [row for row in await self._rows([key.attempt]) if row.key == key]):
            raise _absent(key)
        if await self.check(found):
            raise self._fault(key)
        return found[0]

    async def collect(self, keys: Sequence[OutputKey]) -> None:
        await self._collector.collect(keys)

    async def drop_caches(self) -> None:
        """Have rows come from the disk again, and not from the kernel's memory or SQLite's."""
        await self.read(lambda _: self._drop_kernel_cache())
        await self.read(OutputIndex.drop_cache)
        await self.write(OutputIndex.drop_cache)

    def _drop_kernel_cache(self) -> None:
        streams.drop_cache(self._file.fileno())
        with contextlib.suppress(FileNotFoundError), FileIO(self.layout.wal) as file:
            streams.drop_cache(file.fileno())

    async def _pages(self, attempts: Sequence[int]) -> AsyncIterator[list[Output]]:
        """Yield these rows after all earlier writes, with their bytes as the disk has them."""
        cached = True
        for start in range(0, len(attempts), PAGE):
            get = partial(OutputIndex.get_many, attempts=attempts[start : start + PAGE])
            page = await self.write(get)
            if cached and any(row.data is not None for row in page):
                await self.drop_caches()
                cached, page = False, await self.write(get)
            yield page

    async def _rows(self, attempts: Sequence[int]) -> list[Output]:
        return [row async for page in self._pages(attempts) for row in page]

    async def read(self, work: Callable[[OutputIndex], T]) -> T:
        try:
            return await self._loop.run_in_executor(self._read_thread, work, self._reader)
        except (sqlite3.DatabaseError, OSError) as error:
            raise self._failure(error) from None

    def write(self, work: Callable[[OutputIndex], T]) -> asyncio.Future[T]:
        """Takes its turn from this call, not from when it is awaited."""
        return asyncio.shield(self._loop.run_in_executor(self._write_thread, self._write_now, work))

    def _write_now(self, work: Callable[[OutputIndex], T]) -> T:
        try:
            outcome = work(self._writer)
            self.used_bytes, self.pacing.stored = self._writer.usage()
        except (sqlite3.DatabaseError, OSError) as error:
            raise self._failure(error) from None
        if self._is_full() != self._full:
            self._loop.call_soon_threadsafe(self._judge_space)
        return outcome

    async def watch(self) -> None:
        """Keep the leader told of the space. Raises if the database turns out to be damaged."""
        while not self._damage:
            self._look_at_disk()
            if self._told != self.space():
                self.tell_space()
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(REPORT_S):
                    await self._broken.wait()
        raise self._damage

    def _look_at_disk(self) -> None:
        """An open database outlasts its file, and hides that the disk was emptied or swapped."""
        try:
            then, now = self._seen, self.layout.database.stat()
            # A clock that is set back takes both times with it.
            put_back = now.st_mtime_ns < then.st_mtime_ns and now.st_ctime_ns >= then.st_ctime_ns
            same, self._seen = os.path.samestat(then, now) and not put_back, now
        except OSError as error:  # any other fails the callers' probes too
            same = not isinstance(error, FileNotFoundError)
        if not same:
            self._note_damage(f"{self.layout.database} was removed or replaced")

    def _note_damage(self, damage: str) -> None:
        self._damage = self._damage or Damaged(damage)
        self._loop.call_soon_threadsafe(self._broken.set)

    async def check(self, outputs: Sequence[Output]) -> list[Output]:
        """Read these through, and return those that are bad or gone. The leader hears of the bad
        ones, and of those that were and are good now.
        """
        suspects, good = list[Output](), list[Output]()
        for output in outputs:
            (good if await self._is_good(output) else suspects).append(output)
        if found := [self.bad.pop(each.attempt) for each in good if each.attempt in self.bad]:
            log.warning("%d outputs can be read again", len(found))
            self._send(OutputsFound(found))
        return await self._report(suspects)

    async def _is_good(self, output: Output) -> bool:
        if output.campaign == NAMELESS and output.data is None:
            return True  # for all that is known. Nothing counts on it
        if output.data is not None:
            return self.layout.is_good(output)
        try:
            good = await asyncio.to_thread(self.layout.is_good, output)
        except OSError as error:
            if disk.is_shortage(error):
                raise disk.failure(error) from None
            self._unreadable_since.setdefault(output.attempt, time.monotonic())
            return False
        self._unreadable_since.pop(output.attempt, None)
        return good

    async def _report(self, suspects: list[Output]) -> list[Output]:
        """Look again after all earlier writes: they may have been collected or stored anew."""
        if not suspects:
            return []
        doomed = self._collector.doomed
        rows = await self._rows([each.attempt for each in suspects if each.key not in doomed])
        good = {r.attempt for r in rows if r.attempt not in self.bad and await self._is_good(r)}
        lost = [row.key for row in rows if row.attempt not in good and row.key not in doomed]
        if new := [key.attempt for key in lost if key.attempt not in self.bad]:
            log.error("outputs are corrupt, missing or unreadable", extra={"attempts": new})
        if lost:
            self.bad.update((key.attempt, key) for key in lost)
            self._tell_lost(lost)
        return [suspect for suspect in suspects if suspect.attempt not in good]

    def _is_full(self) -> bool:
        fraction = FREE_AGAIN_FRACTION if self._full else FULL_FRACTION
        return self._disk_full or self.used_bytes >= fraction * self.limit_bytes

    def _judge_space(self) -> None:
        while self._is_full() != self._full:  # a thread may store more in between
            self._full = not self._full
            self.tell_space()

    def _failure(self, error: sqlite3.DatabaseError | OSError) -> CarouselError:
        if isinstance(error, OSError):
            return disk.failure(error)
        code = getattr(error, "sqlite_errorcode", 0) & 0xFF
        if code == sqlite3.SQLITE_FULL:
            return NoRoom("the storage node's disk is full")
        if not output_index.is_damage(error):
            return Unavailable(f"{self.layout.database}: {error}")
        damage = f"{self.layout.database} seems damaged ({error})"
        self._note_damage(damage)
        return Unavailable(damage)


def _small_output(key: OutputKey, sha256: bytes, data: bytes) -> Output:
    if len(data) > SMALL_BYTES:
        raise TooLarge(f"an output of more than {SMALL_BYTES} bytes must be streamed")
    if hashlib.sha256(data).digest() != sha256:
        raise _corrupt(key)
    return Output(key.attempt, key.campaign, key.task, len(data), sha256, data)


def _absent(key: OutputKey) -> NotFound:
    return NotFound(f"this node has no output of attempt {key.attempt}")


def _corrupt(key: OutputKey) -> Corrupt:
    return Corrupt(f"the output of attempt {key.attempt} is unreadable or fails its checksum")
