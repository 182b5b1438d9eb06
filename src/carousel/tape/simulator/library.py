"""The simulated library as the leader's tape service. It has no call that writes to a cartridge."""

import asyncio
from collections import Counter
from collections.abc import Iterable
from pathlib import Path

import msgspec

from carousel.common.eventlog import EventLog
from carousel.config import LibraryConfig
from carousel.errors import Corrupt
from carousel.protocol.base import NO_CHECKSUM
from carousel.protocol.tape import Drive, Read, ReadFailure, Recall, TapeHello, TapeReport
from carousel.tape.backend import Send, hello_of, wait_until
from carousel.tape.copy_sender import CopySender
from carousel.tape.simulator.cartridge import CHUNK_BYTES, Extent
from carousel.tape.simulator.library_disk import LibraryDisk
from carousel.tape.simulator.machine import Machine, damage, timing_of
from carousel.tape.simulator.server import Servers
from carousel.transfer.wire import SMALL_BYTES, SourceBroke

# A drive runs this far ahead of its receivers, and then waits for them. A CTA tape server likewise
# sends ten files at a time.
DRIVE_BUFFER_BYTES = 32 * CHUNK_BYTES
LEAST_BUFFER_FILES, MOST_BUFFER_FILES = 10, 2_048
SHUN_S, SHUN_FILES = 30.0, 100  # a server that has failed counts as that busy, for that long
_NOWHERE = Extent("", 0, 0, 0, 0, NO_CHECKSUM)  # on a cartridge whose mount will fail


class _Transfer(msgspec.Struct, gc=False):
    """A read, from its order until its node has answered."""

    read: Read
    visit: int
    cartridge: str
    extent: Extent
    drive: int = -1
    task: asyncio.Task[None] | None = None


class _Backlog(msgspec.Struct):
    files: int = 0
    bytes: int = 0
    held: bool = False

    def is_full(self) -> bool:
        return self.files > (
            LEAST_BUFFER_FILES if self.bytes > DRIVE_BUFFER_BYTES else MOST_BUFFER_FILES
        )


class Library(Machine):
    """A file leaves once its read has ended and is in the log, while the drive goes on. As at a
    site, the storage node fetches it from a tape server, unless it is small enough for a batch.
    """

    def __init__(
        self,
        config: LibraryConfig,
        folder: Path,
        events: EventLog,
        copy_sender: CopySender,
        servers: Servers,
        send: Send,
        tasks: asyncio.TaskGroup,
        disk: LibraryDisk | None = None,
    ) -> None:
        super().__init__(config, folder, events)
        self._copy_sender, self._send, self._tasks = copy_sender, send, tasks
        self._servers, self._disk = servers, disk
        self._transfers: dict[int, _Transfer] = {}
        self._load: Counter[str] = Counter()  # files on their way, by server
        self._backlogs = [_Backlog() for _ in range(config.drives)]

    def hello(self) -> TapeHello:
        self.settle()
        return hello_of(
            timing_of(self.config, self.config.time_scale, self.config.size_scale),
            self._scaled(self.drives.drives(self.now())),
            {visit.visit: (visit.cartridge, visit.last) for visit in self.drives.visits()},
            ((t.visit, t.cartridge, t.read) for t in self._transfers.values()),
            self._send,
        )

    def recall(self, order: Recall) -> None:
        cartridge = self.load(order.cartridge)
        now, found = self.now(), []
        for read in order.reads:
            extent = cartridge.find(read.path) if cartridge else _NOWHERE
            if extent is None or (cartridge and extent.length != read.size):
                detail = f"cartridge {order.cartridge} has no {read.path!r} of {read.size} bytes"
                self.drives.fail(now, order.visit, ReadFailure(read.copy, "missing", detail))
            elif read.copy not in self._transfers:
                if read.adler32 == NO_CHECKSUM:
                    read.adler32 = extent.adler32
                transfer = _Transfer(read, order.visit, order.cartridge, extent)
                self._transfers[read.copy] = transfer
                if self._disk and self._disk.has(read, extent):
                    transfer.task = self._tasks.create_task(self._deliver(transfer))
                else:
                    found.append(transfer)
        # A last order with no file to read must still make a visit, which then ends.
        last = order.last and bool(found or not order.reads)
        linger_s = 0 if order.last else order.linger_s * self.config.time_scale
        self.drives.recall(
            now,
            Recall(order.visit, order.cartridge, [t.read for t in found], last, linger_s),
            [t.extent.position for t in found],
            [t.extent.size for t in found],
        )
        self.settle()

    def take_back(self, copies: Iterable[int]) -> None:
        """A read that has begun is let be, unless it holds up its drive for a silent node."""
        now, copies = self.now(), list(copies)
        self.drives.take_back(now, copies)
        for transfer in filter(None, map(self._transfers.get, copies)):
            read, drive = transfer.read, transfer.drive
            if read.node in self._copy_sender.silent and drive >= 0 and self._backlogs[drive].held:
                detail = f"storage node {read.node} has fallen silent"
                self.drives.fail(now, transfer.visit, ReadFailure(read.copy, "node", detail))
        self.settle()

    async def run(self) -> None:
        await self.follow_conditions()

    async def stop(self) -> None:
        self.take_back(self._transfers)
        await wait_until(lambda: not self._transfers)
        now = self.now()
        for copy, transfer in list(self._transfers.items()):
            self.drives.fail(now, transfer.visit, ReadFailure(copy, "drive", "the library stopped"))
        self.settle()
        self.wind_down()

    def read_began(self, drive: int, read: Read, start_s: float, end_s: float) -> bool:
        if self._copy_sender.is_down(read.node):
            return False
        transfer, backlog = self._transfers[read.copy], self._backlogs[drive]
        transfer.drive = drive
        backlog.files += 1
        backlog.bytes += read.size
        if backlog.is_full():
            backlog.held = True
            self.drives.hold(drive)
        return True

    def read_ended(
        self, drive: int, read: Read, start_s: float, end_s: float, aborted: bool
    ) -> None:
        self.events.add("read", drive, read.copy, read.file, start_s, end_s, aborted)
        if not aborted:
            transfer = self._transfers[read.copy]
            transfer.task = self._tasks.create_task(self._deliver(transfer))

    def reported(self, report: TapeReport) -> None:
        for failure in report.failed:
            transfer = self._transfers.pop(failure.copy, None)
            if transfer and transfer.drive >= 0:
                self.events.add("undelivered", failure.copy)
                if transfer.task:
                    transfer.task.cancel()
                self._relieve(transfer)
        self._scaled(report.drives)
        self._send(report)

    def _scaled(self, drives: list[Drive]) -> list[Drive]:
        for drive in drives:
            drive.since_s /= self.config.time_scale
        return drives

    async def _deliver(self, transfer: _Transfer) -> None:
        how = self.next_damage() if transfer.drive >= 0 else None
        failure = await self._hand_over(transfer, how)
        if failure and failure.cause == "drive":  # a server hangs up if its cartridge fails, too
            try:
                await asyncio.to_thread(transfer.extent.read_through)
            except Corrupt as error:
                failure = ReadFailure(failure.copy, "media", str(error))
        if failure:
            transfer.task = None
            self.drives.fail(self.now(), transfer.visit, failure)
            self.settle()
        else:
            del self._transfers[transfer.read.copy]
            if transfer.drive >= 0 and self._relieve(transfer):
                self.settle()

    async def _hand_over(self, transfer: _Transfer, how: str | None) -> ReadFailure | None:
        read, broke, statuses = transfer.read, "", set()
        if self._disk:
            return await self._disk.hand_over(read, transfer.extent, how, transfer.drive >= 0)
        if read.size <= SMALL_BYTES:
            try:
                return await self._copy_sender.deliver(read, damage(transfer.extent.read(), how))
            except Corrupt as error:
                return ReadFailure(read.copy, "media", str(error))
        for server in sorted(self._servers.urls, key=self._load.__getitem__):
            source = self._servers.source(server, transfer.cartridge, read.path, how)
            self._load[server] += 1
            try:
                return await self._copy_sender.deliver(read, source)
            except SourceBroke as error:
                broke = broke or str(error)
                statuses.add(error.status)
                # With nothing to do, a server that is down would draw every file.
                self._load[server] += SHUN_FILES
                asyncio.get_running_loop().call_later(
                    SHUN_S, self._load.subtract, {server: SHUN_FILES}
                )
            finally:
                self._load[server] -= 1
        # If every server answers and none can find the file, ordering it again will not help.
        return ReadFailure(read.copy, "media" if statuses == {404} else "drive", broke)

    def _relieve(self, transfer: _Transfer) -> bool:
        """Take a file out of the drive's buffer. True if that has set the drive going again."""
        backlog = self._backlogs[transfer.drive]
        backlog.bytes -= transfer.read.size
        backlog.files -= 1
        if not backlog.held or backlog.is_full():
            return False
        backlog.held = False
        self.drives.resume(self.now(), transfer.drive)
        return True
