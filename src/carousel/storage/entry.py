"""What a node knows of one copy in its buffer, and how a copy that arrives becomes a file."""

import asyncio
import contextlib
import logging
import math
import os
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from io import FileIO
from pathlib import Path
from typing import Literal

from carousel.common import files, streams, waits
from carousel.common.eventlog import EventLog
from carousel.errors import Corrupt
from carousel.net import steps
from carousel.net.line import Line
from carousel.net.transfer_pool import TransferPool
from carousel.protocol.base import NO_CHECKSUM
from carousel.protocol.room import TakeCopy
from carousel.protocol.storage import Copy
from carousel.storage.copy_table import SUFFIXES, Record, stem_of
from carousel.transfer.wire import SMALL_BYTES, PullCopy, PutCopy

log = logging.getLogger(__name__)


@dataclass(slots=True)
class Entry:
    copy: int
    file: int
    size: int
    edition: int  # negative if the copy is from before editions, and its name has none
    adler32: int = 0
    suffix: str = "part"
    state: Literal["arriving", "staged", "leaving"] = "arriving"
    reason: str = "broken"  # for the event log, once it is gone
    sequence: int = 0  # likewise
    unlinked_at: float = 0
    unreadable_since: float = math.inf
    unwritten: bool = False  # it was admitted, and has never been staged
    unchecked: bool = False  # it is from before the start, and may be torn
    unsyncable: bool = False  # an fsync has failed, so the success of another would prove nothing
    settling: asyncio.Task[None] | None = None  # one fsync at a time, since only one may fail
    batched: bool = False  # it is small, and is written and unlinked with others
    begun: bool = True  # until then it has only its room, which it may give back with no news
    stop: Callable[[], None] | None = None  # hastens the end of the transfer that writes it
    # For a staged copy that a leader has ordered away: whether that order still holds.
    order_holds: Callable[[], bool] | None = None

    @property
    def name(self) -> str:
        return f"{self.stem}.{self.suffix}"

    def name_with(self, adler32: int, suffix: str) -> str:
        return f"{stem_of(self.copy, self.file, self.size, self.edition, adler32)}.{suffix}"

    @property
    def stem(self) -> str:
        return stem_of(self.copy, self.file, self.size, self.edition, self.adler32)

    @property
    def listed(self) -> Copy:
        return Copy(self.copy, self.file, self.size, self.edition)

    @property
    def idle(self) -> bool:
        """Whether a record says all that is known of it."""
        troubled = self.unsyncable or self.unreadable_since < math.inf
        return self.state == "staged" and not (troubled or self.settling)

    @property
    def record(self) -> Record:
        suffix = SUFFIXES.index(self.suffix)
        return self.copy, self.file, self.size, self.edition, self.adler32, suffix, self.unchecked


def copy_of(order: PutCopy | PullCopy | TakeCopy) -> Copy:
    return Copy(order.copy, order.file, order.size, order.edition)


def entry_of(record: Record) -> Entry:
    copy, file, size, edition, adler32, suffix, unchecked = record
    entry = Entry(copy, file, size, edition, adler32, SUFFIXES[suffix], "staged")
    entry.unchecked, entry.batched = unchecked, size <= SMALL_BYTES
    return entry


def check(entry: Entry, size: int, adler32: int, wanted_adler32: int) -> None:
    """Raise Corrupt unless what was read is the copy that was ordered."""
    if size != entry.size:
        problem = f"has {size} bytes, not {entry.size}"
    elif wanted_adler32 not in (adler32, NO_CHECKSUM):
        problem = f"has adler32 {adler32:08x}, not {wanted_adler32:08x}"
    else:
        return
    entry.reason = "corrupt"
    raise Corrupt(f"what was read {problem}")


def rename(entry: Entry, prefix: str, adler32: int, suffix: str) -> None:
    os.rename(prefix + entry.name, prefix + entry.name_with(adler32, suffix))
    entry.adler32, entry.suffix = adler32, suffix


class Arrival:
    """A copy that has its room in the buffer. Any one thread may write it, or a range of it."""

    def __init__(self, entry: Entry, prefix: str, events: EventLog) -> None:
        self.entry, self._prefix, self._events = entry, prefix, events
        self._checksum, self._is_synced = streams.Adler32(), False

    @contextlib.contextmanager
    def begin(self, wanted_adler32: int, first_bytes: int = 0) -> Iterator[streams.FileSink]:
        """Give a sink for its bytes, or for the first so many."""
        entry = self._spend(wanted_adler32)
        with FileIO(self._prefix + entry.name, "x+") as file:
            try:
                yield streams.PacedSink(file, self._checksum, first_bytes or entry.size)
            except Corrupt:
                entry.reason = "corrupt"
                raise

    def write_range(self, part: range, pour: Callable[[streams.Sink], object]) -> int:
        """Have a later range written once the copy has begun, and return the range's adler32."""
        with FileIO(self._prefix + self.entry.name, "r+") as file:
            file.seek(part.start)
            pour(streams.PacedSink(file, checksum := streams.Adler32(), len(part)))
        return checksum.value

    def join(self, part: range, adler32: int) -> None:
        """Count the next range in the copy's checksum."""
        self._checksum.value = streams.joined_adler32(self._checksum.value, adler32, len(part))

    def sync(self, sink: streams.FileSink) -> None:
        try:
            os.fsync(sink.file.fileno())
            self._is_synced = True
        except OSError as error:
            self._distrust(error)

    def finish(self, got_bytes: int, wanted_adler32: int) -> None:
        adler32 = self._checksum.value
        check(self.entry, got_bytes, adler32, wanted_adler32)
        rename(self.entry, self._prefix, adler32, "ok" if self._is_synced else "new")

    def sync_name(self) -> None:
        """Fsync the name of a finished copy that was ordered with no checksum. Its first name has
        none, so a power cut that undid the rename would leave no proof that it is whole.
        """
        try:
            files.sync(Path(self._prefix))
        except OSError as error:
            log.warning("the name of copy %d could not be fsynced: %s", self.entry.copy, error)

    def pin(self, path: str, size: int, adler32: int, wanted_adler32: int) -> None:
        """Write the path of a file that has this size and checksum, in place of its bytes."""
        entry = self._spend(wanted_adler32)
        check(entry, size, adler32, wanted_adler32)
        entry.adler32 = adler32
        with FileIO(self._prefix + entry.name, "x") as file:
            streams.write_all(file, os.fsencode(path) + b"\0")
            os.fsync(file.fileno())
        rename(entry, self._prefix, adler32, "ok")
        if wanted_adler32 == NO_CHECKSUM:
            self.sync_name()

    async def pour(
        self, transfer_pool: TransferPool, line: Line, start: bytes, adler32: int
    ) -> None:
        """Do all of the above in one transfer. The bytes are `start`, and then the line's."""
        entry = self._spend(adler32)
        settled = entry.name_with(adler32, "ok")
        transfer = (
            steps.create(self._prefix + entry.name, entry.size),
            steps.pour(start, entry.size),
            steps.sync(),
            steps.rename(self._prefix + settled, adler32),
        )
        came = await transfer_pool.run(line, *transfer)
        if came.steps_done == len(transfer) or not came.error:
            entry.suffix = "ok"
            return
        failed = transfer[came.steps_done][0]
        if failed in (steps.SYNC, steps.RENAME):
            check(entry, entry.size, came.adler32, adler32)
        if failed != steps.SYNC:
            raise came.error
        self._distrust(came.error)
        await waits.in_thread(lambda: rename(entry, self._prefix, adler32, "new"))

    def _spend(self, wanted_adler32: int) -> Entry:
        """From now on the copy's number is spent, however it ends. Its name has the checksum from
        the start, so that a restart can tell whether it is whole.
        """
        entry = self.entry
        entry.begun, entry.adler32 = True, 0 if wanted_adler32 == NO_CHECKSUM else wanted_adler32
        self._events.add_at_once("begin", time.time(), entry.copy, entry.file, entry.size)
        return entry

    def _distrust(self, error: Exception) -> None:
        """The copy will be `new`, so both a fetcher and a restart will check it."""
        self.entry.unsyncable = True
        log.warning("copy %d could not be fsynced: %s", self.entry.copy, error)
