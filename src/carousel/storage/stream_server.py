"""The node's end of streams.

Each request is judged on the event loop, and whatever blocks is a transfer (net/transfer_pool.py).
A connection in use has a thread that waits for its next request, until it falls idle.
"""

import asyncio
import hmac
import math
import os
from collections.abc import Coroutine
from contextlib import suppress
from functools import partial
from io import FileIO
from pathlib import Path
from socket import SHUT_WR
from typing import Any, NoReturn, TypeVar

from carousel.common import waits
from carousel.common.streams import sha256_of
from carousel.errors import CarouselError, Corrupt, NotFound, Unavailable
from carousel.net import steps
from carousel.net.line import Broken
from carousel.net.open_data import TrustedNetworks
from carousel.net.security import PERSONAL_PREFIX
from carousel.net.steps import Outcome, Step
from carousel.net.transfer_pool import TransferPool
from carousel.storage.batch_streams import BatchServer
from carousel.storage.buffer import Buffer
from carousel.storage.download_turns import DownloadTurns
from carousel.storage.meter import Meter
from carousel.storage.output_index import Output
from carousel.storage.outputs import Outputs
from carousel.storage.vetting import MAX_ID, Vetting
from carousel.transfer import disk, probe, wire
from carousel.transfer.pipe import Pipe, framed, message_in, space_for_a_frame

T = TypeVar("T")
Get = wire.GetCopy | wire.GetOutput

OPENING_S = 10.0
SIGN_OF_LIFE_S = 5.0
MAX_ATTENDED = 512  # connections; with more, no thread waits for its next request

_SIGN_OF_LIFE = steps.send(framed(wire.Reply(busy=True)))


class _Verdict:
    """What the disk will say of a write. `news` ends when it has spoken, or at a `nudge`."""

    __slots__ = ("error", "is_in", "news")

    def __init__(self, news: asyncio.Future[None]) -> None:
        self.news, self.is_in = news, False
        self.error: CarouselError | None = None

    def give(self, error: CarouselError | None) -> None:
        self.error, self.is_in = error, True
        self.nudge()

    def nudge(self) -> None:
        if not self.news.done():
            self.news.set_result(None)


class StreamServer:
    def __init__(
        self,
        buffer: Buffer,
        outputs: Outputs,
        probes: probe.Answerer,
        vetting: Vetting,
        meter: Meter,
        transfer_pool: TransferPool,
        receipt: wire.Reply,
        trusted: TrustedNetworks,
    ) -> None:
        self._trusted = trusted
        self._buffer, self._outputs, self._probes = buffer, outputs, probes
        self._vetting, self._meter, self._transfer_pool = vetting, meter, transfer_pool
        self._batches = BatchServer(buffer, outputs)
        self._loop = asyncio.get_running_loop()
        self._receipt = steps.send(framed(receipt))
        self._downloads = DownloadTurns()
        self._attended: set[Pipe] = set()  # connections with a thread
        self._carrying: set[Pipe] = set()  # with a request that has no last reply yet
        self._awaited: set[_Verdict] = set()

    @property
    def busy(self) -> bool:
        return bool(self._carrying)

    async def carry(self, pipe: Pipe) -> bool:
        """Serve a connection's streams until it falls idle. True if the last ended well."""
        with suppress(Unavailable, TimeoutError):
            try:
                await self._attend(pipe)
                return True
            except CarouselError as error:
                await self._run(pipe, steps.send(framed(wire.refusal(error))))
            finally:
                self._attended.discard(pipe)
                self._carrying.discard(pipe)
            await pipe.linger()
        return False

    async def give_signs_of_life(self) -> None:
        """Keep clients waiting for as long as the disk takes."""
        while True:
            await asyncio.sleep(SIGN_OF_LIFE_S)
            for verdict in self._awaited:
                verdict.nudge()

    async def _attend(self, pipe: Pipe) -> None:
        space = space_for_a_frame()
        listen = steps.frame(space, if_soon=True)
        person: str | None = None  # the latest request's token, if that is a person's

        async def next_after(*last: Step) -> wire.StreamRequest | None:
            nonlocal person
            self._carrying.discard(pipe)
            if not (last and (await self._run(pipe, *last)).size):
                return None
            self._carrying.add(pipe)
            pipe.line.may_open = (opening := message_in(space, wire.Opening)).may_open
            person = opening.token if opening.token.startswith(PERSONAL_PREFIX) else None
            return self._vetting.request_in(opening)

        async with asyncio.timeout(OPENING_S):
            request = await next_after(steps.frame(space))
        self._attended.add(pipe)
        with self._meter.counting(pipe.line.connection):
            while request and not isinstance(request, wire.Lap):
                last = [self._receipt] if await self._serve(pipe, request, person) else []
                pipe.line.open_with(b"")
                if len(self._attended) <= MAX_ATTENDED:
                    last.append(listen)
                request = await next_after(*last)
        if isinstance(request, wire.Lap):  # which is no work for the meter to count
            await self._lap(pipe, request.size)

    async def _run(self, pipe: Pipe, *transfer: Step) -> Outcome:
        """Run a transfer, and raise Unavailable if the connection breaks."""
        outcome = await self._transfer_pool.run(pipe.line, *transfer)
        if isinstance(outcome.error, Broken):
            if transfer[outcome.steps_done][0] in (steps.SEND, steps.SEND_FILE):
                pipe.line.shut()  # nothing may follow half a message
            raise pipe.broken(outcome.error)
        if outcome.error and transfer[outcome.steps_done][0] == steps.SEND_FILE:
            pipe.line.shut(SHUT_WR)  # or a reply could pass for the rest of a short file
        return outcome

    async def _serve(self, pipe: Pipe, request: wire.StreamRequest, person: str | None) -> bool:
        """Serve a request, and say whether a receipt is due."""
        if isinstance(request, wire.PutOutput):
            await self._store(pipe, request)
        elif isinstance(request, wire.PutOutputs):
            await self._batches.store(partial(self._run, pipe), request)
        elif isinstance(request, wire.GetCopies):
            await self._batches.send_copies(partial(self._run, pipe), request)
            return False
        elif isinstance(request, Get):
            await self._download(pipe, request, person)
            return False
        elif isinstance(request, wire.FindCopy):
            await self._find(pipe, request.copy)
            return False
        elif isinstance(request, wire.HoldRoom):
            self._outputs.hold(request.key, request.size)
        elif isinstance(request, wire.CheckCopy):
            await self._busy(pipe, self._buffer.recheck(request.copy))
        elif isinstance(request, wire.CheckOutput):
            output = await self._busy(pipe, self._outputs.verify(request.key))
            output.check_same(request.key, request.sha256)
        return True

    async def _store(self, pipe: Pipe, put: wire.PutOutput) -> None:
        verdict, size = _Verdict(self._loop.create_future()), put.size
        if size <= wire.SMALL_BYTES:
            if len(put.data) != size:
                raise Corrupt(f"the request has {len(put.data)} of the {size} bytes declared")
            self._outputs.put(put.key, put.sha256, put.data, verdict.give, new=True)
            return await self._await(pipe, verdict)
        with self._outputs.drafting(put.key, size, put.sha256, new=True) as (draft, commit):
            go_ahead = steps.send(framed(wire.Reply(open_key=self._open(pipe, size))))
            create, fill = steps.create(draft, size), steps.pieces(size)
            came = await self._run(pipe, create, go_ahead, fill, steps.sync())
            if came.error:
                raise came.error
            # No cheaper sum will do: the worker may have miscalculated the one that readers check.
            sha256 = await self._busy(pipe, waits.in_thread(partial(sha256_of, Path(draft))))
            commit((came.size, sha256) == (size, put.sha256), verdict.give)
            await self._await(pipe, verdict)

    def _open(self, pipe: Pipe, size_bytes: int) -> bytes:
        """Open the data channel for this request, if it suits, and return the key for the reply."""
        line = pipe.line
        key = self._trusted.key_for(line.connection, size_bytes) if line.may_open else b""
        line.open_with(key)
        return key

    async def _await(self, pipe: Pipe, verdict: _Verdict) -> None:
        """Give signs of life until the verdict is in, and raise its error."""
        self._awaited.add(verdict)
        try:
            await verdict.news
            while not verdict.is_in:
                verdict.news = self._loop.create_future()
                await self._run(pipe, _SIGN_OF_LIFE)
                await verdict.news
        finally:
            self._awaited.remove(verdict)
        if verdict.error:
            raise verdict.error

    async def _busy(self, pipe: Pipe, work: Coroutine[Any, Any, T] | asyncio.Task[T]) -> T:
        """Keep the client waiting for as long as the work takes."""
        task, verdict = asyncio.ensure_future(work), _Verdict(self._loop.create_future())
        task.add_done_callback(lambda _: verdict.give(None))
        try:
            await self._await(pipe, verdict)
            return task.result()
        finally:
            if task.cancel():
                await asyncio.wait([task])

    async def _find(self, pipe: Pipe, copy: int) -> None:
        await self._buffer.look_at(copy)
        path, entry = self._buffer.locate(copy)

        def tell(path: str) -> Step:
            found = wire.Reply(size=entry.size, adler32=entry.adler32, path=os.fsencode(path))
            return steps.send(framed(found))

        if (await self._run(pipe, steps.open_file(path, entry.size), tell(path))).error:
            with self._buffer.reading(copy) as file:
                await self._run(pipe, tell(str(file.name)))

    async def _download(self, pipe: Pipe, request: Get, person: str | None) -> None:
        if isinstance(request, wire.GetCopy) and (came := self._buffer.coming_mirror(request.copy)):
            await self._busy(pipe, came.wait())
        async with self._downloads.turn(person, partial(self._busy, pipe)):
            if isinstance(request, wire.GetCopy):
                sent = await self._send_copy(pipe, request)
            else:
                sent = await self._send_output(pipe, request)
        if sent.error:
            await self._doubt(request)

    async def _send_copy(self, pipe: Pipe, request: wire.GetCopy) -> Outcome:
        await self._buffer.look_at(request.copy)
        path, entry = self._buffer.locate(request.copy)
        key = self._open(pipe, entry.size)
        head = wire.Reply(size=entry.size, adler32=entry.adler32, open_key=key)
        send = _sending(request, head)
        sent = await self._run(pipe, steps.open_file(path, entry.size), send)
        if not sent.steps_done:  # it has been renamed or harmed, and the buffer finds out which
            with self._buffer.reading(request.copy) as file:
                sent = await self._run(pipe, steps.take_file(file.fileno()), send)
        if head.size == entry.size and not sent.error:
            entry.unreadable_since = math.inf
        return sent

    async def _send_output(self, pipe: Pipe, request: wire.GetOutput) -> Outcome:
        output = if_asked_for(request, await self._outputs.get(key := request.key))
        if isinstance(output, CarouselError):
            raise output
        try:
            file = FileIO(self._outputs.layout.file(output.attempt))
        except FileNotFoundError:
            raise NotFound(f"this node has no large output of attempt {key.attempt}") from None
        except OSError as error:
            raise disk.failure(error) from None
        with file:
            send = _sending(request, wire.Reply(size=output.size, sha256=output.sha256))
            return await self._run(pipe, steps.take_file(file.fileno()), send)

    async def _doubt(self, request: Get) -> NoReturn:
        """If the disk fails again, the copy is bad, or may be."""
        if isinstance(request, wire.GetCopy):
            await self._buffer.recheck(request.copy)
        else:
            await self._outputs.verify(request.key)
        raise Unavailable("the storage node could not read the file to its end")

    async def _lap(self, pipe: Pipe, size_bytes: int) -> None:
        def run() -> None:
            pipe.receive_file(size_bytes, len)
            pipe.send_filler(size_bytes)

        self._probes.after_a_write((written := _Verdict(self._loop.create_future())).give)
        await self._await(pipe, written)
        await self._run(pipe, self._receipt)
        await pipe.run(run)


def _sending(request: Get, head: wire.Reply) -> Step:
    """Return the step that sends the range that is asked for, and cut `head` down to it."""
    offset = min(request.offset, head.size)
    head.size = min(head.size - offset, MAX_ID if request.size is None else request.size)
    return steps.send_file(framed(head), offset, head.size)


def if_asked_for(request: wire.GetOutput, output: Output) -> Output | CarouselError:
    """Return the output, or the refusal for a request that has another checksum."""
    if request.sha256 and not hmac.compare_digest(request.sha256, output.sha256):
        return NotFound(f"this node has no such output of attempt {request.key.attempt}")
    return output
