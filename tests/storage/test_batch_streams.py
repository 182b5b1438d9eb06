"""The streams that carry many small files."""

import asyncio
import hashlib
import threading

import pytest

from carousel.errors import BadInput, Corrupt, NoRoom, Unavailable
from carousel.net import steps, transfer_pool
from carousel.protocol.storage import OutputKey
from carousel.protocol.worker import Input
from carousel.storage import batch_streams
from carousel.storage.output_index import OutputIndex
from carousel.storage.outputs import Outputs
from carousel.transfer import wire
from tests.support.sites import make_site, until
from tests.support.sizes import LARGE
from tests.support.storage import read_of, rig_of

BODIES = [LARGE[:size] for size in (5, 100_000, 0, wire.SMALL_BYTES, 300_000)]


@pytest.fixture(params=[True, False], ids=["native", "in Python"])
async def rig(tmp_path, request, monkeypatch):
    monkeypatch.setattr(transfer_pool, "NATIVE", transfer_pool.NATIVE and request.param)
    async with rig_of(make_site(tmp_path / "cluster", storage=2, tls=True)) as rig:
        yield rig


async def put(rig, bodies, sent=None, first=0):
    heads = [
        wire.PutOutput(OutputKey(0, n, n), len(data), hashlib.sha256(data).digest())
        for n, data in enumerate(bodies, first)
    ]

    def work(call):
        batch_streams.upload([call], heads, b"".join(sent or bodies))
        return call.reply()

    return await rig.worker._stream("s1", work)


@pytest.mark.parametrize("add", ["add_small", "add_large"])
async def test_the_receipt_comes_once_every_output_is_stored(rig, monkeypatch, add):
    go, held, real = threading.Event(), [], getattr(OutputIndex, add)
    monkeypatch.setattr(OutputIndex, add, lambda *a: held.append(1) or (go.wait(30) and real(*a)))
    storing = asyncio.create_task(put(rig, BODIES))
    await until(lambda: held)
    assert not (await asyncio.wait([storing], timeout=0.05))[0]
    go.set()
    await storing
    assert await rig.listing("s1") == list(range(len(BODIES)))


@pytest.mark.parametrize("place", [0, 1])
async def test_a_damaged_output_is_refused_and_not_kept(rig, place):
    sent = [*BODIES]
    sent[place] = bytes(len(sent[place]))
    with pytest.raises(Corrupt):
        await put(rig, BODIES, sent)
    assert place not in await rig.listing("s1")
    await put(rig, BODIES)


async def test_a_batch_that_lacks_room_stores_nothing_and_holds_none(rig, monkeypatch):
    areas = []
    fits = lambda area, size: areas.append(area) or size < 300_000  # noqa: E731
    monkeypatch.setattr(Outputs, "fits_on_disk", fits)
    with pytest.raises(NoRoom):
        await put(rig, BODIES)
    assert await rig.listing("s1") == []
    assert areas[0]._reserved_bytes == 0


async def test_a_batch_past_the_limits_is_refused(rig):
    for bodies, first in (([bytes(wire.MAX_BATCH_BYTES), b"."], 0), ([b"."] * 33, 0), ([b"."], -1)):
        with pytest.raises(BadInput):
            await put(rig, bodies, first=first)


async def test_a_copy_that_is_absent_or_damaged_spoils_no_other(rig, tmp_path):
    data = LARGE[:100_000]
    for copy in range(1, 7):
        await rig.tape.deliver(read_of(copy, data), data)
    await until(lambda: len(list(tmp_path.rglob("*.ok"))) == 6)
    files = {int(path.name.partition("-")[0]): path for path in tmp_path.rglob("*.ok")}
    files[2].unlink()
    files[3].write_bytes(data[:9])
    files[5].write_bytes(bytes(len(data)))
    inputs = [Input(copy, copy, "s1", len(data)) for copy in (1, 2, 3, 4, 99, 5, 6)]
    paths = [tmp_path / f"in{wanted.copy}" for wanted in inputs]
    came = await rig.worker._stream("s1", lambda x: [*batch_streams.download(x, inputs, paths)])
    assert came == [True, False, False, True, False, False, True]
    assert {path.read_bytes() for path, has in zip(paths, came, strict=True) if has} == {data}


async def test_no_refusal_is_taken_for_the_end_of_a_copy_that_shrinks(rig, tmp_path, monkeypatch):
    data, opens = LARGE[:100_000], steps.open_file
    await rig.tape.deliver(read_of(1, data), data)
    (await until(lambda: list(tmp_path.rglob("*.ok"))))[0].write_bytes(data[:-9])
    monkeypatch.setattr(steps, "open_file", lambda path, _: opens(path))  # it shrinks after that
    inputs, paths = [Input(1, 1, "s1", len(data))], [tmp_path / "in"]
    with pytest.raises(Unavailable):
        await rig.worker._stream("s1", lambda x: [*batch_streams.download(x, inputs, paths)])
    assert data.startswith(paths[0].read_bytes())
