"""The output area: write-once, checked, fsynced before any receipt, and within its own limit."""

import asyncio
import contextlib
import hashlib
import logging
import shutil
import sqlite3
import time
import uuid
from collections import deque
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from io import FileIO
from pathlib import Path
from typing import TypeVar

from carousel import files, streams, waits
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
from carousel.protocol.storage import OutputKey, OutputsLost, OutputSpace, PaceOutputs
from carousel.storage import disk
from carousel.storage.batcher import Batcher, Done
from carousel.storage.output_index import ROW_BYTES, Layout, Output, OutputIndex
from carousel.storage.pacing import Pacing
from carousel.storage.wire import SMALL_BYTES

log = logging.getLogger(__name__)

T = TypeVar("T")

# Dispatch stops at the first. What is left is for attempts that are running, and for repairs.
FULL_FRACTION = 0.9
FREE_AGAIN_FRACTION = 0.85
LEAST_FREE_DISK_BYTES = 256 << 20
MAX_LOSSES_KEPT = 10_000
REPORT_S = 1.0

PAGE = 256  # of outputs held in memory to be checked
SCRUB_OUTPUTS_PER_S = 2_000
SCRUB_BYTES_PER_S = 50e6
SCRUB_REST_S = 600.0  # before each pass


class Damaged(Exception):
    """The database can no longer be trusted, so the node has to start over."""


class Outputs:
    def __init__(self, folder: Path, limit_bytes: int, send: Callable[[Message], None]) -> None:
        self.layout = Layout(folder)
        self.limit_bytes = limit_bytes
        self.used_bytes = 0
        self._send = send
        self._loop = asyncio.get_running_loop()
        self._reserved_bytes = 0
        self.pacing = Pacing()
        self._full = self._disk_full = False
        self._told: OutputSpace | None = None
        self._small = Batcher[Output](lambda rows: self.write(lambda shelf: shelf.add_small(rows)))
        self._lost: deque[OutputKey] = deque(maxlen=MAX_LOSSES_KEPT)
        self._broken: asyncio.Future[Damaged] = self._loop.create_future()
        # One thread writes, in order. Another reads, so that no listing holds up a receipt.
        self._write_thread = ThreadPoolExecutor(1, "write")
        self._read_thread = ThreadPoolExecutor(1, "read")
        try:
            with contextlib.ExitStack() as on_failure:
                self._writer = on_failure.enter_context(
                    contextlib.closing(OutputIndex(self.layout))
                )
                self._writer.recover()
                self.used_bytes, self.pacing.stored = self._writer.usage()
                self._reader = OutputIndex(self.layout)
                on_failure.pop_all()
        except sqlite3.DatabaseError as error:
            failure = self._failure(error)
            raise self._broken.result() if self._broken.done() else failure from None

    async def close(self) -> None:
        await self._small.idle()
        await self._loop.run_in_executor(self._read_thread, self._reader.close)
        await self._loop.run_in_executor(self._write_thread, self._writer.close)
        self._read_thread.shutdown()
        self._write_thread.shutdown()

    @property
    def busy(self) -> bool:
        return self._small.busy

    @property
    def has_lost(self) -> bool:
        return bool(self._lost)

    async def losses(self) -> OutputsLost:
        """What this incarnation has lost, for a new leader: its receipts may still be offered."""
        keys = list(self._lost)
        missing = set(await self.missing([key.attempt for key in keys], deep=False))
        return OutputsLost([key for key in keys if key.attempt in missing])

    def space(self) -> OutputSpace:
        return OutputSpace(self.used_bytes, self.limit_bytes, self._full)

    def tell_space(self) -> OutputSpace:
        self._told = self.space()
        self._send(self._told)
        return self._told

    def pace(self, order: PaceOutputs) -> asyncio.Future[None]:
        self.pacing.follow(order)
        campaigns = [campaign for family in order.families for campaign in family]
        return self.write(lambda shelf: shelf.count_apart(campaigns, order.excused))

    def check_share(self, key: OutputKey, size: int) -> None:
        """For a worker's output. A repair adds nothing that was not allowed before."""
        self.pacing.check(key.campaign, size, self.used_bytes, self.limit_bytes)

    def _reserve(self, key: OutputKey, more_bytes: int) -> None:
        self._reserved_bytes += more_bytes
        self.pacing.arriving[key.campaign] += more_bytes

    def _check_room(self, size: int) -> None:
        if size + ROW_BYTES > self.limit_bytes:
            raise TooLarge(
                f"an output of {size} bytes exceeds a storage node's whole output area of "
                f"{self.limit_bytes}: raise output_bytes in cluster.toml"
            )
        if self.used_bytes + self._reserved_bytes + size + ROW_BYTES > self.limit_bytes:
            raise NoRoom(f"the output area of {self.limit_bytes} bytes has no room for {size} more")

    def put(self, key: OutputKey, sha256: bytes, data: bytes, done: Done) -> None:
        """Store a small output, with all the others that arrive during the previous fsync."""
        if len(data) > SMALL_BYTES:
            raise TooLarge(f"an output of more than {SMALL_BYTES} bytes must be streamed")
        if hashlib.sha256(data).digest() != sha256:
            raise _corrupt(key)
        self._small.check_room()
        self._check_room(len(data))
        self._reserve(key, len(data) + ROW_BYTES)

        def ended(error: CarouselError | None) -> None:
            self._reserve(key, -len(data) - ROW_BYTES)
            done(error)

        output = Output(key.attempt, key.campaign, key.task, len(data), sha256, data)
        self._small.add(output, len(data), ended)

    async def put_one(self, key: OutputKey, sha256: bytes, data: bytes) -> None:
        verdict: asyncio.Queue[CarouselError | None] = asyncio.Queue(1)
        self.put(key, sha256, data, verdict.put_nowait)
        if refusal := await verdict.get():
            raise refusal

    async def receive(
        self, key: OutputKey, size: int, sha256: bytes, source: streams.Source, *, new: bool = False
    ) -> None:
        """Store a large output."""
        if size <= SMALL_BYTES:
            raise BadInput(f"an output of up to {SMALL_BYTES} bytes must come in a batch")
        self._check_room(size)
        if new:
            self.check_share(key, size)
        self._reserve(key, size + ROW_BYTES)
        draft = self.layout.pending / f"{key.attempt}.{uuid.uuid4().hex}"
        digest = hashlib.sha256()
        try:
            with FileIO(draft, "x+") as file:
                got = await source(streams.PacedSink(file, digest, size))
            if got != size or digest.digest() != sha256:
                raise _corrupt(key)
            await waits.in_thread(lambda: files.sync(draft))
            output = Output(key.attempt, key.campaign, key.task, size, sha256, None)
            await waits.finish(self.write(lambda shelf: shelf.add_large(output, draft)))
        except OSError as error:
            raise disk.failure(error) from None
        finally:
            draft.unlink(missing_ok=True)
            self._reserve(key, -size - ROW_BYTES)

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
        return [_corrupt(key) if key in bad else found.get(key) or _absent(key) for key in keys]

    async def get(self, key: OutputKey) -> Output:
        (found,) = await self.get_many([key])
        if isinstance(found, CarouselError):
            raise found
        return found

    async def missing(self, attempts: Sequence[int], deep: bool) -> list[int]:
        """A deep look comes after all earlier writes, so it never vouches for a doomed copy."""
        if not deep:
            return await self.read(lambda shelf: shelf.missing(attempts))
        good = set()
        for start in range(0, len(attempts), PAGE):
            page = await self.write(partial(OutputIndex.get_many, attempts=attempts[start:][:PAGE]))
            good |= {row.attempt for row in page} - {row.attempt for row in await self.check(page)}
        return [attempt for attempt in attempts if attempt not in good]

    async def verify(self, key: OutputKey) -> Output:
        """Read an output through, after all earlier writes. A bad one is removed and reported."""
        output = await self.write(lambda shelf: shelf.get(key.attempt))
        if output is None or output.key != key:
            raise _absent(key)
        if not await self._is_good(output) and await self._discard(output):
            raise _corrupt(key)
        return output

    def collect(self, keys: Sequence[OutputKey]) -> asyncio.Future[None]:
        return self.write(lambda shelf: shelf.collect(keys))

    async def read(self, work: Callable[[OutputIndex], T]) -> T:
        try:
            return await self._loop.run_in_executor(self._read_thread, work, self._reader)
        except (sqlite3.DatabaseError, OSError) as error:
            raise self._failure(error) from None

    def write(self, work: Callable[[OutputIndex], T]) -> asyncio.Future[T]:
        """Takes its turn from this call, not from when it is awaited."""
        outcome: asyncio.Future[T] = self._loop.create_future()

        def ended(future: asyncio.Future[tuple[T, tuple[int, dict[int, int]]]]) -> None:
            error = future.exception()
            if error is None:
                self.used_bytes, self.pacing.stored = future.result()[1]
                self._judge_space()
            elif isinstance(error, sqlite3.DatabaseError | OSError):
                error = self._failure(error)
            if outcome.cancelled():
                return
            if error:
                outcome.set_exception(error)
            else:
                outcome.set_result(future.result()[0])

        self._loop.run_in_executor(
            self._write_thread, lambda: (work(self._writer), self._writer.usage())
        ).add_done_callback(ended)
        return outcome

    async def watch(self) -> None:
        """Keep the leader told of the space. Raises if the database turns out to be damaged."""
        while not self._broken.done():
            self._disk_full = shutil.disk_usage(self.layout.folder).free < LEAST_FREE_DISK_BYTES
            self._judge_space()
            if self._told != self.space():
                self.tell_space()
            await asyncio.wait([self._broken], timeout=REPORT_S)
        raise self._broken.result()

    async def scrub_for_ever(self) -> None:
        while True:
            try:
                if await self.read(OutputIndex.scrubbed) < 0:
                    await asyncio.sleep(SCRUB_REST_S)
                await self.scrub()
            except CarouselError as error:
                log.warning("the scrub stopped, and will go on later: %s", error)
                await asyncio.sleep(SCRUB_REST_S)

    async def scrub(self) -> None:
        """One slow pass over every output. A restart goes on from where the last one got."""
        after = await self.read(OutputIndex.scrubbed)
        saved_at = time.monotonic()
        while page := await self.read(partial(OutputIndex.page, after_attempt=after, limit=PAGE)):
            await self.check(page, SCRUB_BYTES_PER_S)
            await asyncio.sleep(len(page) / SCRUB_OUTPUTS_PER_S)
            after = page[-1].attempt
            if time.monotonic() > saved_at + SCRUB_REST_S / 10:
                await self.write(partial(OutputIndex.set_scrubbed, attempt=after))
                saved_at = time.monotonic()
        await self.write(lambda shelf: shelf.set_scrubbed(-1))

    async def check(self, outputs: Sequence[Output], bytes_per_s: float = 0) -> list[Output]:
        """Read these through, and return the bad ones, which are removed and reported."""
        bad = []
        for output in outputs:
            if not await self._is_good(output) and await self._discard(output):
                bad.append(output)
            if bytes_per_s and output.data is None:
                await asyncio.sleep(output.size / bytes_per_s)
        return bad

    async def _is_good(self, output: Output) -> bool:
        if output.data is not None:
            return self.layout.is_good(output)
        try:
            return await asyncio.to_thread(self.layout.is_good, output)
        except OSError as error:
            raise disk.failure(error) from None

    async def _discard(self, suspect: Output) -> bool:
        """Look again where no write can interfere: it may have been collected or stored anew."""

        def discard(shelf: OutputIndex) -> tuple[bool, bool]:
            output = shelf.get(suspect.attempt)
            if output is None or self.layout.is_good(output):
                return output is None, False
            shelf.remove([output.attempt])
            return True, True

        gone, removed = await self.write(discard)
        if removed:
            log.error("the output of attempt %d was corrupt, and is removed", suspect.attempt)
            self._lost.append(suspect.key)
            self._send(OutputsLost([suspect.key]))
        return gone

    def _judge_space(self) -> None:
        fraction = FREE_AGAIN_FRACTION if self._full else FULL_FRACTION
        full = self._disk_full or self.used_bytes >= fraction * self.limit_bytes
        if full != self._full:
            self._full = full
            self.tell_space()

    def _failure(self, error: sqlite3.DatabaseError | OSError) -> CarouselError:
        if isinstance(error, OSError):
            return disk.failure(error)
        code = getattr(error, "sqlite_errorcode", 0) & 0xFF
        if code == sqlite3.SQLITE_FULL:
            return NoRoom("the storage node's disk is full")
        if code not in (sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB):
            return Unavailable(f"{self.layout.database}: {error}")
        damage = f"{self.layout.database} is damaged ({error})"
        if not self._broken.done():
            self._broken.set_result(Damaged(damage))
        return Unavailable(damage)


def _absent(key: OutputKey) -> NotFound:
    return NotFound(f"this node has no output of attempt {key.attempt}")


def _corrupt(key: OutputKey) -> Corrupt:
    return Corrupt(f"the output of attempt {key.attempt} fails its checksum")
