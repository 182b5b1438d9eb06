"""Large transfers over TLS, through a relay that cuts the bytes up, pauses, or alters them."""

import asyncio
import contextlib
import random
from collections.abc import AsyncIterator, Callable

import pytest

from carousel.errors import Unavailable
from carousel.protocol import storage as m
from carousel.storage import pipe
from tests.storage.rig import input_of, read_of, rig_of
from tests.support.sites import make_site, until

DATA = random.Random(3).randbytes(2 * pipe.RECEIVE_BYTES + 4_097)
Meddler = Callable[[int, bytes], bytes]  # given where in its stream a stretch of bytes begins


@pytest.fixture
async def rig(tmp_path):
    async with rig_of(make_site(tmp_path / "cluster", storage=2, tls=True)) as rig:
        yield rig


@contextlib.asynccontextmanager
async def relayed(rig, meddle: Meddler = lambda _, data: data, pause_s: float = 0):
    """All that the tape service and the worker exchange with s1 takes this way."""
    node, dice = rig.site.storage("s1"), random.Random(4)

    async def copy(reader, writer) -> None:
        at = 0
        with contextlib.closing(writer), contextlib.suppress(ConnectionError):
            while data := await reader.read(dice.choice([1, 5, 1_000, 16_406, 60_000])):
                writer.write(meddle(at, data))
                await writer.drain()
                await asyncio.sleep(pause_s if at < 10**6 <= at + len(data) else 0)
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


@pytest.mark.parametrize(
    "size", [131_072, pipe.RECEIVE_BYTES - 1, pipe.RECEIVE_BYTES, pipe.RECEIVE_BYTES + 1, len(DATA)]
)
async def test_streams_side_by_side_arrive_whole_however_they_are_cut(rig, size):
    async def there_and_back(copy: int) -> None:
        data = DATA[-size:][::-1] if copy else DATA[:size]
        await rig.tape.deliver(read_of(copy, data), unevenly(data))
        assert await rig.worker.fetch(input_of(copy, data)) == data

    async with relayed(rig):
        await asyncio.gather(*map(there_and_back, range(2)))


async def test_a_link_that_pauses_inside_a_piece_is_waited_for(rig):
    async with relayed(rig, pause_s=2.2):
        await rig.tape.deliver(read_of(1, DATA), DATA)
    assert rig.buffer_files()[0].read_bytes() == DATA


async def test_a_byte_altered_on_the_way_breaks_the_transfer_and_costs_no_copy(rig):
    def alter(at: int, data: bytes) -> bytes:
        return bytes([data[0] ^ 1]) + data[1:] if at <= 10**6 < at + len(data) else data

    await rig.tape.deliver(read_of(1, DATA), DATA)
    async with relayed(rig, alter):
        with pytest.raises(Unavailable):
            await rig.tape.deliver(read_of(2, DATA), DATA)
        with pytest.raises(Unavailable, match="broke"):
            await rig.worker.fetch(input_of(1, DATA))
    await until(rig.removed)
    assert (rig.staged(), rig.removed()) == ([1], [2])
