"""Both ends of the streams that carry the small files of a batch of tasks.

Each stream costs the node two transfers, however many files it has. A client that meets any trouble
moves the files one by one, and only that way finds out what is wrong with a file or a node.
"""

import asyncio
import contextlib
import hashlib
from collections.abc import Awaitable, Callable, Iterator, Sequence
from io import FileIO

from carousel.common import streams
from carousel.errors import BadInput, CarouselError, Unavailable
from carousel.net import steps
from carousel.net.steps import Outcome, Step
from carousel.protocol.worker import Input
from carousel.storage.buffer import Buffer
from carousel.storage.outputs import Outputs
from carousel.transfer import wire
from carousel.transfer.batcher import Done
from carousel.transfer.call import Call
from carousel.transfer.pipe import framed

MOST_RECEIVED_BYTES = 256 << 20  # that a node holds in memory for all such streams together

Run = Callable[..., Awaitable[Outcome]]  # takes steps on the stream's connection

_GO_AHEAD = steps.send(framed(wire.Reply()))


def download(call: Call, inputs: Sequence[Input], paths: Sequence[str]) -> Iterator[bool]:
    """Fetch inputs of one node into new files, and yield whether each has come and is sound."""
    call.tell(wire.GetCopies([wanted.copy for wanted in inputs]))
    for wanted, path in zip(inputs, paths, strict=True):
        if (reply := call.pipe.receive(wire.Reply)).error:
            yield False
            continue
        with FileIO(path, "x") as file:
            call.pipe.receive_file(reply.size, streams.FileSink(file, summed := streams.Adler32()))
        yield (reply.size, reply.adler32) == (wanted.size, summed.value)


def upload(calls: Sequence[Call], heads: list[wire.PutOutput], body: bytes) -> None:
    """Send outputs to several nodes. The next reply of each call is the receipt for all outputs."""
    for call in calls:
        call.tell(wire.PutOutputs(heads))
    # All hold room before any gets a byte: a lone copy would keep others waiting.
    for call in calls:
        call.reply()
    for call in calls:
        call.pipe.send_bytes(body)


class BatchServer:
    """The node's end."""

    def __init__(self, buffer: Buffer, outputs: Outputs) -> None:
        self._buffer, self._outputs = buffer, outputs
        self._received_bytes = 0

    async def send_copies(self, run: Run, request: wire.GetCopies) -> None:
        """Send a reply and the bytes of each copy, or a refusal in their place."""
        transfer: list[Step] = []
        for copy in request.copies:
            try:
                await self._buffer.look_at(copy)
                path, entry = self._buffer.locate(copy)
            except CarouselError as error:
                transfer.append(steps.send(framed(wire.refusal(error))))
                continue
            head = framed(wire.Reply(size=entry.size, adler32=entry.adler32))
            transfer += steps.open_file(path, entry.size), steps.send_file(head, 0, entry.size)
        while (sent := await run(*transfer)).error:
            if transfer[sent.steps_done][0] != steps.OPEN:
                raise Unavailable("the storage node could not read the file to its end")
            refusal = wire.refusal(Unavailable("the copy cannot be opened: ask for it alone"))
            transfer[: sent.steps_done + 2] = [steps.send(framed(refusal))]

    async def store(self, run: Run, request: wire.PutOutputs) -> None:
        """Return once all the outputs are stored. After an error, any of them may be."""
        if (size_bytes := sum([x.size for x in request.outputs])) > wire.MAX_BATCH_BYTES:
            raise BadInput(f"a batch of outputs has at most {wire.MAX_BATCH_BYTES} bytes")
        if self._received_bytes + size_bytes > MOST_RECEIVED_BYTES:
            raise Unavailable("the storage node's disk is not keeping up")
        self._received_bytes += size_bytes
        try:
            for put in request.outputs:
                self._outputs.hold(put.key, put.size)
            body = memoryview(bytearray(size_bytes))
            await run(_GO_AHEAD, steps.fill(body))
            await self._write(run, request.outputs, body)
        finally:
            self._received_bytes -= size_bytes
            for put in request.outputs:
                self._outputs.hold(put.key, None)

    async def _write(self, run: Run, puts: list[wire.PutOutput], body: memoryview) -> None:
        verdicts: asyncio.Queue[CarouselError | None] = asyncio.Queue()
        transfer: list[Step] = []
        commits: list[tuple[Callable[[bool, Done], None], bool]] = []
        with contextlib.ExitStack() as drafts:
            for put in puts:
                data, body = body[: put.size], body[put.size :]
                if put.size <= wire.SMALL_BYTES:
                    self._outputs.put(
                        put.key, put.sha256, bytes(data), verdicts.put_nowait, new=True
                    )
                    continue
                drafting = self._outputs.drafting(put.key, put.size, put.sha256, new=True)
                draft, commit = drafts.enter_context(drafting)
                transfer += steps.create(draft, put.size), steps.pour(data, put.size), steps.sync()
                commits.append((commit, hashlib.sha256(data).digest() == put.sha256))
            if transfer and (error := (await run(*transfer)).error):
                raise error
            for commit, is_sound in commits:
                commit(is_sound, verdicts.put_nowait)
            for refusal in [await verdicts.get() for _ in puts]:
                if refusal:
                    raise refusal
