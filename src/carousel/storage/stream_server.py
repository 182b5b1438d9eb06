"""The node's end of streams.

A connection in use has a thread, which reads each request and serves the common ones from start to
end: copies out, and outputs in. It leaves to the event loop whatever is rare, has to wait its turn
or meets trouble, and gives the connection back when it falls idle.
"""

import asyncio
import hmac
import math
import os
import threading
from collections.abc import Coroutine
from contextlib import suppress
from functools import partial
from io import FileIO
from socket import SHUT_WR
from typing import Any, NoReturn, TypeVar

from carousel.errors import CarouselError, Corrupt, NotFound, Unavailable
from carousel.storage import disk, probe, wire
from carousel.storage.buffer import Buffer
from carousel.storage.entry import Entry
from carousel.storage.meter import Meter
from carousel.storage.output_index import Output
from carousel.storage.outputs import Outputs
from carousel.storage.pipe import Pipe
from carousel.storage.vetting import MAX_ID, Vetting

T = TypeVar("T")

OPENING_S = 10.0
SIGN_OF_LIFE_S = 5.0
MAX_DOWNLOADS = 128  # at once; more wait their turn, and take no thread meanwhile
MAX_ATTENDED = 512  # connections; with more, no thread waits for its next request


class _CutShort(Exception):
    """The disk failed half-way through a download."""

    def __init__(self, request: wire.GetCopy | wire.GetOutput) -> None:
        self.request = request


class StreamServer:
    def __init__(
        self,
        buffer: Buffer,
        outputs: Outputs,
        probes: probe.Answerer,
        vetting: Vetting,
        meter: Meter,
        receipt: wire.Reply,
    ) -> None:
        self._buffer, self._outputs, self._probes = buffer, outputs, probes
        self._vetting, self._meter, self._receipt = vetting, meter, receipt
        self._downloads = asyncio.Semaphore(MAX_DOWNLOADS)
        self._attended: set[Pipe] = set()  # connections with a thread
        self._carrying: set[Pipe] = set()  # with a request that has no last reply yet
        self._sending: set[Pipe] = set()
        self._at_disk: dict[Pipe, threading.Lock] = {}  # whose thread waits for an fsync

    @property
    def busy(self) -> bool:
        return bool(self._carrying)

    async def carry(self, pipe: Pipe) -> bool:
        """Serve a connection's streams until it falls idle. True if the last ended well."""
        with suppress(Unavailable, TimeoutError):
            try:
                async with asyncio.timeout(OPENING_S):
                    opening = await pipe.run(lambda: pipe.receive(wire.Opening))
                await self._carry(pipe, self._vetting.request_in(opening))
                return True
            except CarouselError as error:
                await _reply(pipe, wire.refusal(error))
            finally:
                self._carrying.discard(pipe)
            await pipe.linger()
        return False

    async def give_signs_of_life(self) -> None:
        """Keep clients waiting for as long as the disk takes over their outputs."""

        def give(pipe: Pipe, turn: threading.Lock) -> None:
            if turn.acquire(blocking=False):
                with suppress(Unavailable):
                    pipe.send(wire.Reply(busy=True))
                turn.release()

        while True:
            await asyncio.sleep(SIGN_OF_LIFE_S)
            for waiting in self._at_disk.copy().items():
                threading.Thread(target=give, args=waiting, daemon=True).start()

    async def _carry(self, pipe: Pipe, first: wire.StreamRequest) -> None:
        self._carrying.add(pipe)
        try:
            if request := await pipe.run(partial(self._attend, pipe, first)):
                if isinstance(request, wire.Lap):  # which is no work of the node's
                    await self._lap(pipe, request.size)
                else:
                    with self._meter.counting(pipe.line.connection):
                        await self._serve_on_loop(pipe, request)
        except _CutShort as cut:
            await self._doubt(cut.request)

    def _attend(self, pipe: Pipe, request: wire.StreamRequest) -> wire.StreamRequest | None:
        """Serve requests on this thread while they keep coming. Return any that needs the loop."""
        self._attended.add(pipe)
        try:
            with self._meter.counting(pipe.line.connection):
                while self._serve_at_once(pipe, request):
                    self._carrying.discard(pipe)
                    if len(self._attended) > MAX_ATTENDED:
                        return None
                    if not (opening := pipe.receive_soon(wire.Opening)):
                        return None
                    self._carrying.add(pipe)
                    request = self._vetting.request_in(opening)
            return request
        finally:
            self._attended.discard(pipe)

    def _serve_at_once(self, pipe: Pipe, request: wire.StreamRequest) -> bool:
        if isinstance(request, wire.PutOutput):
            self._store(pipe, request)
        elif isinstance(request, wire.GetCopy):
            crowded = len(self._sending) >= MAX_DOWNLOADS or self._downloads.locked()
            if crowded or not (found := self._buffer.try_reading(request.copy)):
                return False
            self._send_copy(pipe, request, *found)
        elif isinstance(request, wire.FindCopy):
            if not (found := self._buffer.try_reading(request.copy)):
                return False
            pipe.send(_whereabouts(*found))
        elif isinstance(request, wire.HoldRoom):
            self._outputs.hold(request.key, request.size)
            pipe.send(self._receipt)
        else:
            return False
        return True

    async def _serve_on_loop(self, pipe: Pipe, request: wire.StreamRequest) -> None:
        match request:
            case wire.FindCopy(copy):
                await _reply(pipe, _whereabouts(*self._buffer.reading(copy)))
            case wire.CheckCopy(copy):
                await _busy(pipe, self._buffer.recheck(copy))
                await _reply(pipe, self._receipt)
            case wire.CheckOutput(key, sha256):
                (await _busy(pipe, self._outputs.verify(key))).check_same(key, sha256)
                await _reply(pipe, self._receipt)
            case wire.GetCopy() | wire.GetOutput():
                await self._turn(pipe)
                try:
                    await self._download(pipe, request)
                finally:
                    self._downloads.release()

    def _store(self, pipe: Pipe, put: wire.PutOutput) -> None:
        if put.size <= wire.SMALL_BYTES:
            if len(put.data) != put.size:
                raise Corrupt(f"the request has {len(put.data)} of the {put.size} bytes declared")
            self._await_disk(pipe, partial(self._outputs.put_now, put.key, put.sha256, put.data))
        else:
            with self._outputs.drafting(put.key, put.size, put.sha256, new=True) as (sink, commit):
                pipe.send(wire.Reply())  # there is room, so the bytes may come
                self._await_disk(pipe, partial(commit, pipe.receive_pieces(put.size, sink)))
        pipe.send(self._receipt)

    def _await_disk(self, pipe: Pipe, work: partial[None]) -> None:
        turn = self._at_disk[pipe] = threading.Lock()
        try:
            work()
        finally:
            del self._at_disk[pipe]
            turn.acquire()  # for good, so that no sign of life follows the last reply

    def _send_copy(self, pipe: Pipe, request: wire.GetCopy, file: FileIO, entry: Entry) -> None:
        self._send(pipe, request, file, head := wire.Reply(size=entry.size, adler32=entry.adler32))
        if head.size == entry.size:
            entry.unreadable_since = math.inf

    def _send(
        self, pipe: Pipe, request: wire.GetCopy | wire.GetOutput, file: FileIO, head: wire.Reply
    ) -> None:
        offset = min(request.offset, head.size)
        head.size = min(head.size - offset, MAX_ID if request.size is None else request.size)
        self._sending.add(pipe)
        try:
            with suppress(OSError), file:
                if pipe.send_file(file, head.size, offset, head):
                    return
        except Unavailable:
            pipe.line.shut()
            raise
        finally:
            self._sending.discard(pipe)
        pipe.line.shut(SHUT_WR)  # or a reply could pass for the rest of a short file
        raise _CutShort(request)

    async def _doubt(self, request: wire.GetCopy | wire.GetOutput) -> NoReturn:
        """If the disk fails again, the copy is bad, or may be."""
        if isinstance(request, wire.GetCopy):
            await self._buffer.recheck(request.copy)
        else:
            await self._outputs.verify(request.key)
        raise Unavailable("the storage node could not read the file to its end")

    async def _lap(self, pipe: Pipe, size_bytes: int) -> None:
        def run() -> None:
            pipe.send(self._receipt)
            pipe.receive_file(size_bytes, len)
            pipe.send_filler(size_bytes)

        written: asyncio.Queue[CarouselError | None] = asyncio.Queue()
        self._probes.after_a_write(written.put_nowait)
        if error := await _busy(pipe, written.get()):
            raise error
        await pipe.run(run)

    async def _turn(self, pipe: Pipe) -> None:
        if not self._downloads.locked():
            await self._downloads.acquire()
            return
        turn = asyncio.create_task(self._downloads.acquire())
        try:
            await _busy(pipe, turn)
        except (Unavailable, asyncio.CancelledError):
            if turn.done() and not turn.cancelled():
                self._downloads.release()
            raise

    async def _download(self, pipe: Pipe, request: wire.GetCopy | wire.GetOutput) -> None:
        if isinstance(request, wire.GetCopy):
            file, entry = self._buffer.reading(request.copy)
            send = partial(self._send_copy, pipe, request, file, entry)
        else:
            file, head = await self._open_output(request)
            send = partial(self._send, pipe, request, file, head)
        with file:
            await pipe.run(send)

    async def _open_output(self, request: wire.GetOutput) -> tuple[FileIO, wire.Reply]:
        output = if_asked_for(request, await self._outputs.get(key := request.key))
        if isinstance(output, CarouselError):
            raise output
        try:
            file = FileIO(self._outputs.layout.file(output.attempt))
        except FileNotFoundError:
            raise NotFound(f"this node has no large output of attempt {key.attempt}") from None
        except OSError as error:
            raise disk.failure(error) from None
        return file, wire.Reply(size=output.size, sha256=output.sha256)


async def _reply(pipe: Pipe, reply: wire.Reply) -> None:
    await pipe.run(lambda: pipe.send(reply))


async def _busy(pipe: Pipe, work: Coroutine[Any, Any, T] | asyncio.Task[T]) -> T:
    """Keep the client waiting for as long as the disk takes."""
    task = asyncio.ensure_future(work)
    try:
        while not (await asyncio.wait([task], timeout=SIGN_OF_LIFE_S))[0]:
            await _reply(pipe, wire.Reply(busy=True))
        return task.result()
    finally:
        if task.cancel():
            await asyncio.wait([task])


def if_asked_for(request: wire.GetOutput, output: Output) -> Output | CarouselError:
    """Return the output, or the refusal for a request that has another checksum."""
    if request.sha256 and not hmac.compare_digest(request.sha256, output.sha256):
        return NotFound(f"this node has no such output of attempt {request.key.attempt}")
    return output


def _whereabouts(file: FileIO, entry: Entry) -> wire.Reply:
    with file:
        return wire.Reply(size=entry.size, adler32=entry.adler32, path=os.fsencode(str(file.name)))
