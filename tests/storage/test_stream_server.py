"""Requests that come on a connection of their own."""

import asyncio
import hashlib
import os
import threading
from pathlib import Path

import pytest

from carousel.errors import Conflict, Corrupt, Forbidden, NotFound
from carousel.protocol.storage import OutputKey
from carousel.storage import stream_server
from carousel.storage.output_index import OutputIndex
from carousel.transfer import wire
from carousel.transfer.batcher import Batcher
from carousel.transfer.survey import survey_of_bytes
from tests.support.sites import make_site, until
from tests.support.sizes import LARGE, SMALL, both_sizes
from tests.support.storage import read_of, rig_of

MEDIUM = LARGE[: 2 * wire.SMALL_BYTES]


@pytest.fixture
async def rig(tmp_path):
    async with rig_of(make_site(tmp_path / "cluster", storage=2, tls=True)) as rig:
        yield rig


def put(rig, attempt: int, data: bytes) -> asyncio.Task:
    request = survey_of_bytes("out", data).request(OutputKey(0, attempt, attempt))

    def work(call):
        return call.ask(request) if len(data) <= wire.SMALL_BYTES else call.upload(request, data)

    return asyncio.create_task(rig.worker._stream("s1", work))


def hold_commits(monkeypatch, name: str) -> tuple[threading.Event, list[int]]:
    go, batches, add = threading.Event(), [], getattr(OutputIndex, name)

    def held(index, rows):
        batches.append(len(rows))
        go.wait(30)
        return add(index, rows)

    monkeypatch.setattr(OutputIndex, name, held)
    return go, batches


@pytest.fixture
def at_disk(monkeypatch) -> list:
    """It grows with each output that has all come."""
    come, add = [], Batcher.add
    monkeypatch.setattr(Batcher, "add", lambda *a: come.append(1) or add(*a))
    return come


@pytest.mark.parametrize(("data", "add"), [(SMALL, "add_small"), (MEDIUM, "add_large")], ids=len)
async def test_no_receipt_comes_before_the_commit_and_waiting_outputs_share_one(
    rig, monkeypatch, at_disk, data, add
):
    go, batches = hold_commits(monkeypatch, add)
    puts = [put(rig, attempt, data) for attempt in range(20)]
    await until(lambda: len(at_disk) == 20 and batches)
    assert await rig.listing("s1") == [] and not any(each.done() for each in puts)
    go.set()
    await asyncio.gather(*puts)
    assert await rig.listing("s1") == list(range(20)) and len(batches) < sum(batches) == 20


async def test_of_two_outputs_of_one_attempt_in_one_commit_only_one_stands(
    rig, monkeypatch, at_disk
):
    go, batches = hold_commits(monkeypatch, "add_large")
    first = put(rig, 0, MEDIUM)
    await until(lambda: batches)
    bodies = [MEDIUM, MEDIUM[::-1]]
    rivals, other = [put(rig, 1, body) for body in bodies], put(rig, 2, MEDIUM)
    await until(lambda: len(at_disk) == 4)
    await rig.listing("s1")
    go.set()
    await asyncio.gather(first, other)
    ends = [type(end) for end in await asyncio.gather(*rivals, return_exceptions=True)]
    assert set(ends) == {wire.Reply, Conflict}
    stands = [piece async for piece in rig.operator.read_output(OutputKey(0, 1, 1), "s1")]
    assert b"".join(stands) == bodies[ends.index(wire.Reply)]


async def test_a_client_gets_signs_of_life_while_the_disk_is_slow(tmp_path, monkeypatch):
    monkeypatch.setattr(stream_server, "SIGN_OF_LIFE_S", 0.001)
    go, _ = hold_commits(monkeypatch, "add_small")
    request = wire.PutOutput(OutputKey(0, 1, 1), len(SMALL), hashlib.sha256(SMALL).digest(), SMALL)

    def work(call):
        call.tell(request)
        signs = [call.pipe.receive(wire.Reply).busy for _ in range(3)]
        go.set()
        return signs, call.reply().incarnation

    async with rig_of(make_site(tmp_path / "cluster", storage=2, tls=True)) as rig:
        assert await rig.worker._stream("s1", work) == ([True] * 3, rig.hello().incarnation)


async def test_a_small_output_that_is_not_as_declared_is_refused(rig):
    sha256 = hashlib.sha256(SMALL).digest()
    for size, data in [(len(SMALL) + 1, SMALL), (len(SMALL), SMALL[::-1])]:
        with pytest.raises(Corrupt):
            await rig.worker._request("s1", wire.PutOutput(OutputKey(0, 1, 1), size, sha256, data))
    assert await rig.listing("s1") == []


async def test_every_request_on_a_connection_is_vetted(rig):
    def work(call):
        call.ask(hold := wire.HoldRoom(OutputKey(0, 1, 1), 1))
        call._token = "wrong"
        call.ask(hold)

    with pytest.raises(Forbidden):
        await rig.worker._stream("s1", work)


async def test_an_idle_connection_gives_its_thread_back_and_stays_open(rig, monkeypatch):
    monkeypatch.setattr("carousel.net.line.LONGEST_TICK_S", 0.01)
    left, attend = [], stream_server.StreamServer._attend

    async def attend_and_tell(*arguments):
        left.append(await attend(*arguments))

    monkeypatch.setattr(stream_server.StreamServer, "_attend", attend_and_tell)
    async with rig.worker._call("s1") as call:
        for count in (1, 2):
            await call.run(lambda: call.ask(wire.HoldRoom(OutputKey(0, 1, 1), 1)))
            await until(lambda count=count: left == [None] * count)


@both_sizes
async def test_a_worker_is_told_where_a_staged_copy_lies(rig, data):
    await rig.tape.deliver(read := read_of(1, data), data)
    found = await rig.worker._request("s1", wire.FindCopy(1))
    assert Path(os.fsdecode(found.path)).read_bytes() == data and found.adler32 == read.adler32
    with pytest.raises(NotFound):
        await rig.worker._request("s1", wire.FindCopy(2))
    with pytest.raises(Forbidden):
        await rig.operator._request("s1", wire.FindCopy(1))
