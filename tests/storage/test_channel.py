"""Large transfers over TLS."""

import asyncio
import contextlib
import os
import random
from collections.abc import AsyncIterator, Callable
from unittest.mock import AsyncMock

import msgspec
import pytest

from carousel.common import streams
from carousel.errors import Conflict, Corrupt, NoRoom, Unavailable
from carousel.protocol import storage as m
from carousel.transfer import pipe, wire
from tests.support.sites import make_site, until
from tests.support.storage import input_of, read_of, rig_of

DATA = random.Random(3).randbytes(5_000_001)
KEY = m.OutputKey(0, 0, 1)
Meddler = Callable[[int, bytes], bytes]  # given where in its stream a stretch of bytes begins


@pytest.fixture
async def rig(tmp_path):
    async with rig_of(make_site(tmp_path / "cluster", storage=2, tls=True)) as rig:
        yield rig


@contextlib.asynccontextmanager
async def relayed(rig, meddle: Meddler = lambda _, data: data):
    """All that the tape service and the worker exchange with s1 takes this way."""
    node, dice = rig.site.storage("s1"), random.Random(4)

    async def copy(reader, writer) -> None:
        at = 0
        with contextlib.closing(writer), contextlib.suppress(ConnectionError):
            while data := await reader.read(dice.choice([1, 5, 1_000, 16_406, 60_000])):
                writer.write(meddle(at, data))
                await writer.drain()
                at += len(data)

    async def carry(reader, writer) -> None:
        far_reader, far_writer = await asyncio.open_connection(node.host, node.port)
        await asyncio.gather(copy(reader, far_writer), copy(far_reader, writer))

    async with await asyncio.start_server(carry, node.host) as relay:
        url = f"https://{node.host}:{relay.sockets[0].getsockname()[1]}"
        for client in (rig.tape, rig.worker):
            client.update(m.Directory([m.Address("s1", url, 0, True)]))
        yield


async def unevenly(data: bytes) -> AsyncIterator[bytes]:
    dice = random.Random(len(data))
    while data:
        size = dice.choice([1, 70_000, 1_234_567, 5_000_000])
        yield data[:size]
        data = data[size:]


@pytest.mark.parametrize("size", [131_072, 2**20 + 1, len(DATA)])
async def test_streams_side_by_side_arrive_whole_however_they_are_cut(rig, size):
    async def there_and_back(copy: int) -> None:
        data = DATA[-size:][::-1] if copy else DATA[:size]
        await rig.tape.deliver(read_of(copy, data), unevenly(data))
        assert await rig.worker.fetch(input_of(copy, data)) == data

    async with relayed(rig):
        await asyncio.gather(*map(there_and_back, range(2)))


async def test_a_byte_altered_on_the_way_breaks_the_transfer_and_costs_no_copy(rig):
    def alter(at: int, data: bytes) -> bytes:
        return bytes([data[0] ^ 1]) + data[1:] if at <= 10**6 < at + len(data) else data

    await rig.tape.deliver(read_of(1, DATA), DATA)
    async with relayed(rig, alter):
        put = wire.PutOutput(KEY, len(DATA), bytes(32))
        with pytest.raises(Unavailable):
            await rig.worker._stream("s1", lambda call: call.upload(put, DATA))
        with pytest.raises(Unavailable, match="broke"):
            await rig.worker.fetch(input_of(1, DATA))
    await rig.barrier()
    assert (rig.staged(), rig.removed()) == ([1], [])


async def begin(rig, copy: int, go: asyncio.Event) -> asyncio.Task:
    async def halves() -> AsyncIterator[bytes]:
        yield DATA[: len(DATA) // 2]
        await go.wait()
        yield DATA[len(DATA) // 2 :]

    task = asyncio.create_task(rig.tape.deliver(read_of(copy, DATA), halves()))
    await until(lambda: any(path.name.startswith(f"{copy}-") for path in rig.buffer_files()))
    return task


async def test_the_sender_hears_why_its_copy_was_ended(rig):
    go = asyncio.Event()
    deleted = await begin(rig, 1, go)
    rig.send(m.Delete([1]))
    await rig.barrier()
    go.set()
    with pytest.raises(Conflict):
        await deleted
    with pytest.raises(Corrupt, match="more than"):
        await rig.tape.deliver(read_of(2, DATA[:100_000]), DATA)
    with pytest.raises(NoRoom):
        await rig.tape.deliver(msgspec.structs.replace(read_of(3, DATA), size=10**10), DATA)
    await until(lambda: not rig.buffer_files())


async def test_a_connection_is_used_again_unless_its_node_has_restarted(rig, monkeypatch):
    await rig.tape.deliver(read_of(1, DATA), DATA)
    monkeypatch.setattr(pipe.Pipe, "dial", dial := AsyncMock(wraps=pipe.Pipe.dial))
    for _ in range(3):
        assert await rig.worker.fetch(input_of(1, DATA)) == DATA
    assert dial.call_count == 1
    await rig.stop("s1")
    await rig.start("s1")
    assert await rig.worker.fetch(input_of(1, DATA)) == DATA
    assert dial.call_count == 2


async def test_a_fetch_that_was_given_up_leaves_no_bytes_for_the_next(rig):
    def full(_):
        raise OSError("the disk is full")

    other = DATA[::-1]
    for copy, data in enumerate((DATA, other)):
        await rig.tape.deliver(read_of(copy, data), data)
    with pytest.raises(OSError, match="full"):
        await rig.worker.fetch_into(input_of(0, DATA), full)
    assert await rig.worker.fetch(input_of(1, other)) == other


def test_a_writer_leaves_little_for_an_fsync_to_wait_for(tmp_path, monkeypatch):
    synced = [0]
    monkeypatch.setattr(streams, "MAX_DIRTY_BYTES", 250)
    monkeypatch.setattr(streams, "CHUNK_BYTES", 100)
    monkeypatch.setattr(os, "fdatasync", lambda file: synced.append(file.tell()))
    with (tmp_path / "copy").open("xb", buffering=0) as file:
        write = streams.PacedSink(file, streams.Adler32())
        for start in range(0, 1_000, 50):
            write(DATA[start : start + 50])
            assert file.tell() - synced[-1] < 250
    assert (tmp_path / "copy").read_bytes() == DATA[:1_000]


@pytest.mark.parametrize("before_bytes", [10, 2 * len(DATA)])
async def test_a_fetch_leaves_nothing_of_the_file_that_it_writes_over(rig, tmp_path, before_bytes):
    await rig.tape.deliver(read_of(1, DATA), DATA)
    (tmp_path / "input").write_bytes(b"x" * before_bytes)
    await rig.worker.fetch_to(input_of(1, DATA), tmp_path / "input")
    assert (tmp_path / "input").read_bytes() == DATA
