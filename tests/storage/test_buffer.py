"""The buffer area, through a real node's sockets."""

import asyncio
import contextlib
import errno
import random
import select
import socket
import threading
import tracemalloc

import msgspec
import pytest
import uvloop

from carousel import protocol
from carousel.common import files, streams
from carousel.common.eventlog import EventLog
from carousel.common.streams import CHUNK_BYTES
from carousel.errors import (
    Conflict,
    Corrupt,
    Forbidden,
    NoRoom,
    NotFound,
    Unavailable,
    VersionMismatch,
)
from carousel.net import security
from carousel.protocol import storage as m
from carousel.protocol.base import NO_CHECKSUM
from carousel.storage import buffer, node, stream_server
from carousel.transfer import pipe, wire
from carousel.transfer.wire import SMALL_BYTES, SourceBroke
from tests.support.sites import make_site, until
from tests.support.sizes import LARGE, SMALL, both_sizes
from tests.support.sources import source
from tests.support.storage import flip, input_of, read_of, rig_of


@pytest.fixture
async def rig(tmp_path):
    async with rig_of(make_site(tmp_path / "cluster", storage=2)) as rig:
        yield rig


class Held:
    """A stream that stops half-way until it is let go."""

    def __init__(self, data: bytes) -> None:
        self._data = data
        self.go = asyncio.Event()

    async def __aiter__(self):
        half = len(self._data) // 2
        yield self._data[:half]
        await self.go.wait()
        yield self._data[half:]


async def begin(rig, copy: int) -> tuple[Held, asyncio.Task]:
    held = Held(LARGE)
    task = asyncio.create_task(rig.tape.deliver(read_of(copy, LARGE), held))
    await until(lambda: any(path.name.startswith(f"{copy}-") for path in rig.buffer_files()))
    return held, task


@pytest.mark.parametrize("size", [0, 1, SMALL_BYTES, SMALL_BYTES + 1, len(LARGE)])
async def test_a_copy_is_staged_served_and_deleted(rig, tmp_path, size):
    data = LARGE[:size]
    await rig.tape.deliver(read_of(1, data), data)
    assert await rig.worker.fetch(input_of(1, data)) == data
    await rig.worker.fetch_to(input_of(1, data), tmp_path / "input")
    assert (tmp_path / "input").read_bytes() == data
    assert (await rig.barrier()).buffer_bytes == size
    assert rig.staged() == [1]

    rig.send(m.Delete([1], "released", 7))
    assert (await rig.barrier()).buffer_bytes == 0
    assert rig.removed() == [1] and not rig.buffer_files()
    assert [row[2:] for row in rig.events("removed")] == [[1, 101, size, "released", 7]]
    with pytest.raises(NotFound):
        await rig.worker.fetch(input_of(1, data))


async def test_transfers_work_over_tls(tmp_path):
    async with rig_of(make_site(tmp_path / "cluster", storage=2, tls=True)) as rig:
        for copy, data in enumerate([SMALL, LARGE]):
            await rig.tape.deliver(read_of(copy, data), data)
            assert await rig.worker.fetch(input_of(copy, data)) == data
            stored = await rig.worker.store(m.OutputKey(0, 0, copy), "out", data)
            assert len(stored.receipts) == 2


def test_a_crowd_gets_in_within_a_few_turns_of_a_busy_loop(tmp_path):
    async def turns_to_answer(crowd: int) -> int:
        site = make_site(tmp_path / "cluster", storage=2)
        address = site.storage("s1").host, site.storage("s1").port
        answers, turns = select.poll(), 0
        async with rig_of(site), contextlib.AsyncExitStack() as stack:
            for _ in range(crowd):
                caller = stack.enter_context(socket.create_connection(address))
                caller.sendall(b"GET / HTTP/1.0\r\n\r\n")
                answers.register(caller, select.POLLIN)
            while len(answers.poll(1)) < crowd:
                turns += 1
                await asyncio.sleep(0)
        return turns

    assert uvloop.run(turns_to_answer(200)) < 50  # a node's own loop: asyncio's accepts otherwise


async def test_thousands_of_small_copies_at_once(rig):
    contents = [random.Random(n).randbytes(n % 3_000) for n in range(3_000)]
    await asyncio.gather(*(rig.tape.deliver(read_of(n, d), d) for n, d in enumerate(contents)))
    fetches = (rig.worker.fetch(input_of(n, data)) for n, data in enumerate(contents))
    assert await asyncio.gather(*fetches) == contents
    await rig.barrier()
    assert sorted(rig.staged()) == list(range(3_000))
    assert len(rig.leader.of(m.Staged)) < 100


@both_sizes
@pytest.mark.parametrize("fault", ["short", "long", "flipped"])
async def test_a_bad_read_is_refused_and_frees_its_space_once(rig, data, fault):
    bad = {"short": data[:-1], "long": data + b"x", "flipped": b"\0" + data[1:]}[fault]
    with pytest.raises(Corrupt):
        await rig.tape.deliver(read_of(1, data), bad)
    assert (await rig.barrier()).buffer_bytes == 0
    assert (rig.staged(), rig.removed(), rig.buffer_files()) == ([], [1], [])
    assert [row[5] for row in rig.events("removed")] == ["corrupt"]


@both_sizes
async def test_a_copy_without_a_checksum_gets_one_and_is_removed_when_it_rots(rig, data):
    read = read_of(1, data)
    read.adler32 = NO_CHECKSUM
    await rig.tape.deliver(read, data)
    await until(lambda: data is SMALL or rig.buffer_files()[0].suffix == ".ok")
    flip(rig.buffer_files()[0])
    with pytest.raises(Corrupt):
        await rig.worker.fetch(input_of(1, data))
    assert (await rig.barrier()).buffer_bytes == 0
    assert rig.removed() == [1]


@both_sizes
async def test_a_copy_that_vanished_is_reported(rig, data):
    await rig.tape.deliver(read_of(1, data), data)
    await until(lambda: data is SMALL or rig.buffer_files()[0].suffix == ".ok")
    rig.buffer_files()[0].unlink()
    with pytest.raises(Corrupt):
        await rig.worker.fetch(input_of(1, data))
    assert (await rig.barrier()).buffer_bytes == 0 and rig.removed() == [1]


async def test_a_fetcher_that_is_wrong_does_not_cost_the_copy(rig):
    await rig.tape.deliver(read_of(1, SMALL), SMALL)
    with pytest.raises(Unavailable):
        await rig.worker.fetch(input_of(1, SMALL + b"x"))
    assert await rig.worker.fetch(input_of(1, SMALL)) == SMALL


async def test_an_arriving_copy_counts_whole_against_the_share(rig):
    rig.send(m.SetShare(len(LARGE) + len(SMALL)))
    await rig.barrier()
    held, arriving = await begin(rig, 1)
    await rig.tape.deliver(read_of(2, SMALL), SMALL)
    for data in (b"x", LARGE):
        with pytest.raises(NoRoom):
            await rig.tape.deliver(read_of(3, data), data)
    held.go.set()
    await arriving
    assert (await rig.barrier()).buffer_bytes == len(LARGE) + len(SMALL)


async def test_no_share_raises_the_nodes_own_limit(tmp_path):
    async with rig_of(make_site(tmp_path / "c", cap_bytes=3_000, buffer_bytes=1_500)) as rig:
        await rig.tape.deliver(read_of(1, SMALL), SMALL)
        with pytest.raises(NoRoom):
            await rig.tape.deliver(read_of(2, SMALL), SMALL)


async def test_the_delete_of_a_given_up_read_spares_a_whole_copy(rig):
    await rig.tape.deliver(read_of(3, SMALL), SMALL)
    held, arriving = await begin(rig, 1)
    rig.send(m.Delete([1, 2, 3], "lost", unless_whole=True))
    assert (await rig.barrier()).buffer_bytes == len(SMALL)
    assert sorted(rig.removed()) == [1, 2] and len(rig.buffer_files()) == 1
    held.go.set()
    with pytest.raises(Conflict):
        await arriving


async def test_a_delete_ends_an_arriving_copy_and_bars_a_late_one(rig):
    held, arriving = await begin(rig, 1)
    rig.send(m.Delete([1, 2]))
    assert (await rig.barrier()).buffer_bytes == 0
    assert sorted(rig.removed()) == [1, 2] and not rig.buffer_files()
    held.go.set()
    with pytest.raises(Conflict):
        await arriving
    with pytest.raises(Conflict):
        await rig.tape.deliver(read_of(2, SMALL), SMALL)
    assert not rig.staged()


@both_sizes
async def test_a_repeated_delivery_is_staged_and_charged_once(rig, data):
    for _ in range(2):
        await rig.tape.deliver(read_of(1, data), data)
    assert (await rig.barrier()).buffer_bytes == len(data)
    assert rig.staged() == [1]


async def test_a_sender_that_fails_leaves_nothing_and_is_blamed(rig):
    async def dying():
        yield LARGE[:CHUNK_BYTES]
        await until(rig.buffer_files)
        raise OSError("the drive died")

    with pytest.raises(SourceBroke, match="broke off"):
        await rig.tape.deliver(read_of(1, LARGE), dying())
    await until(rig.removed)
    assert (await rig.barrier()).buffer_bytes == 0 and not rig.buffer_files()
    assert [row[5] for row in rig.events("removed")] == ["broken"]


async def test_a_slow_unlink_keeps_its_space_and_holds_a_new_connections_barrier(rig, monkeypatch):
    begun, go, free = threading.Event(), threading.Event(), buffer.free
    monkeypatch.setattr(buffer, "free", lambda path: begun.set() or (go.wait(30) and free(path)))
    rig.send(m.SetShare(len(LARGE)))
    await rig.tape.deliver(read_of(1, LARGE), LARGE)
    rig.send(m.Delete([1]))
    rig.send(m.Delete([1]))
    rig.send(m.Barrier(-1))
    await rig.listing("s1")
    await until(begun.is_set)  # a delete that has not got so far lapses with its connection
    old = rig.peer("s1")
    rig.leader.hub.drop(old)
    await until(lambda: rig.peer("s1") not in (old, None))
    assert (rig.listed(), rig.hello().arriving) == ([], [m.Copy(1, 101, len(LARGE), 0)])
    barrier = asyncio.create_task(rig.barrier())
    await rig.listing("s1")
    with pytest.raises(NoRoom):
        await rig.tape.deliver(read_of(2, SMALL), SMALL)
    assert not barrier.done() and not rig.removed()

    go.set()
    assert (await barrier).buffer_bytes == 0
    assert rig.removed() == [1]
    assert -1 not in [passed.token for passed in rig.leader.of(m.BarrierPassed)]


async def test_an_event_log_on_a_full_disk_stops_no_removal(rig, monkeypatch, caplog):
    go, do, write = threading.Event(), buffer.Buffer._do, EventLog._write

    def write_to_full_disk(log, rows):
        with open("/dev/full", "wb", buffering=0) as full, monkeypatch.context() as patch:
            patch.setattr(log, "_file", full)
            write(log, rows)

    await asyncio.gather(*(rig.tape.deliver(read_of(copy, SMALL), SMALL) for copy in (1, 2)))
    monkeypatch.setattr(buffer.Buffer, "_do", lambda *job: go.wait(30) and do(*job))
    for message in (m.Delete([1]), m.Barrier(-1), m.Delete([2])):
        rig.send(message)
    await rig.listing("s1")
    monkeypatch.setattr(EventLog, "_write", write_to_full_disk)
    go.set()
    assert (await rig.barrier()).buffer_bytes == 0
    assert rig.removed() == [1, 2] and "the event log is incomplete" in caplog.text


async def test_many_barriers_behind_many_unlinks_take_little_memory(rig, monkeypatch):
    go, do = threading.Event(), buffer.Buffer._do
    copies, tokens = list(range(1, 501)), list(range(-1_000, 0))
    await asyncio.gather(*(rig.tape.deliver(read_of(copy, SMALL), SMALL) for copy in copies))
    monkeypatch.setattr(buffer.Buffer, "_do", lambda *job: go.wait(30) and do(*job))
    rig.send(m.Delete(copies))
    await rig.listing("s1")
    tracemalloc.start()
    try:
        for token in tokens:
            rig.send(m.Barrier(token))
        await rig.listing("s1")
        _, peak_bytes = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
        go.set()
    assert (await rig.barrier()).buffer_bytes == 0
    assert [each.token for each in rig.leader.of(m.BarrierPassed) if each.token < 0] == tokens
    assert peak_bytes < 4_000 * len(tokens)


async def test_a_stalled_reader_keeps_no_blocks_of_a_deleted_copy(rig):
    await rig.tape.deliver(read_of(1, LARGE), LARGE)
    await until(lambda: rig.buffer_files()[0].suffix == ".ok")
    with rig.buffer_files()[0].open("rb") as reader:
        rig.send(m.Delete([1]))
        await rig.barrier()
        assert reader.read() == b""


async def test_a_restart_keeps_whole_copies_and_removes_torn_and_partial_ones(rig):
    for copy, data in enumerate([SMALL, SMALL, SMALL, LARGE, LARGE, LARGE]):
        await rig.tape.deliver(read_of(copy, data), data)
    await until(lambda: [path.suffix for path in rig.buffer_files()[3:]] == [".ok"] * 3)
    before = rig.hello().incarnation
    await rig.stop("s1")
    paths = rig.buffer_files()
    paths[1].write_bytes(b"")
    paths[2].write_bytes(bytes(len(SMALL)))
    flip(paths[4].rename(paths[4].with_suffix(".new")))
    paths[5].rename(paths[5].with_suffix(".part")).write_bytes(LARGE[:-1])
    (paths[0].parent / "stray").write_bytes(bytes(5))

    await rig.start("s1", share_bytes=None)
    hello = rig.hello()
    assert sorted(rig.listed()) == [0, 3]
    assert hello.incarnation != before and hello.share_bytes == 0
    assert (await rig.barrier()).buffer_bytes == len(SMALL) + len(LARGE) + 5
    reasons = {row[2]: row[5] for row in rig.events("removed")}
    assert reasons == {1: "torn", 2: "torn", 4: "torn", 5: "broken"}
    assert await rig.worker.fetch(input_of(3, LARGE)) == LARGE
    with pytest.raises(Unavailable, match="share"):
        await rig.tape.deliver(read_of(9, SMALL), SMALL)


async def test_a_graceful_stop_finishes_transfers_and_patient_callers_ride_it_out(rig):
    held, arriving = await begin(rig, 1)
    stopping = asyncio.create_task(rig.stop("s1"))
    with pytest.raises(Unavailable, match="stopping"):
        while True:
            await rig.tape.deliver(read_of(2, SMALL), SMALL)
    late = asyncio.create_task(rig.tape.deliver(read_of(3, LARGE), LARGE, 60))
    fetch = asyncio.create_task(rig.worker.fetch(input_of(1, LARGE), 60))
    held.go.set()
    await arriving
    await stopping
    await until(lambda: 1 in rig.staged())

    await rig.start("s1")
    await late
    assert await fetch == LARGE
    assert not rig.events("removed")


@both_sizes
async def test_each_token_does_only_its_own_job(rig, data):
    with pytest.raises(Forbidden):
        await rig.worker.deliver(read_of(1, SMALL), SMALL)
    with pytest.raises(Forbidden):
        await rig.worker.pull(read_of(1, data), source(rig.site.url(rig.site.storage("s2"))))
    await rig.tape.deliver(read_of(1, data), data)
    assert await rig.operator.fetch(input_of(1, data)) == data  # for `get`
    with pytest.raises(Forbidden):
        await rig.operator.deliver(read_of(2, SMALL), SMALL)
    with pytest.raises(Forbidden):
        await rig.operator.find(input_of(1, data))


async def test_a_folder_serves_one_node_and_one_format(rig, monkeypatch):
    site = rig.site
    with pytest.raises(Conflict, match="in use"):
        await node.run(site, "s1", site.data("s1"))
    await rig.stop("s1")
    with pytest.raises(Conflict, match="folder of its own"):
        await node.run(site, "s2", site.data("s1"))
    monkeypatch.setattr("carousel.common.files.FORMAT", 1)
    with pytest.raises(VersionMismatch):
        await node.run(site, "s1", site.data("s1"))


async def test_a_slow_source_is_waited_for_and_a_silent_sender_is_not(rig, monkeypatch):
    held, slow = await begin(rig, 1)
    monkeypatch.setattr(pipe, "TICK_S", 0.02)
    async with rig.worker._call("s1") as silent:
        await silent.run(lambda: silent.ask(wire.PutOutput(m.OutputKey(0, 0, 1), 10**6, bytes(32))))
        await until(lambda: not silent.pipe.line.is_quiet())
    held.go.set()
    await slow
    assert (await rig.barrier()).buffer_bytes == len(LARGE)
    assert rig.staged() == [1]


async def test_downloads_past_the_limit_wait_their_turn(tmp_path, monkeypatch):
    monkeypatch.setattr("carousel.storage.download_turns.MAX_DOWNLOADS", 2)
    monkeypatch.setattr(stream_server, "SIGN_OF_LIFE_S", 0.001)
    async with rig_of(make_site(tmp_path / "cluster", storage=2)) as rig:
        await rig.tape.deliver(read_of(1, LARGE), LARGE)
        fetches = [asyncio.create_task(rig.worker.fetch(input_of(1, LARGE))) for _ in range(12)]
        await asyncio.wait(fetches, return_when=asyncio.FIRST_COMPLETED)
        for fetch in fetches[::2]:
            fetch.cancel()
        assert await asyncio.gather(*fetches[1::2]) == [LARGE] * 6
        assert await rig.worker.fetch(input_of(1, LARGE)) == LARGE


async def test_a_stream_needs_a_token_and_the_same_protocol(rig):
    async def refusal(version: int, token: str) -> str:
        config = rig.site.storage("s1")
        line = await pipe.Pipe.dial(config.host, config.port, None, "s1")
        request = msgspec.Raw(wire.encode(wire.GetCopy(1)))
        await line.run(lambda: line.send(wire.Opening(version, token, request)))
        reply = await line.run(lambda: line.receive(wire.Reply))
        line.close()
        return reply.error

    token = security.token(rig.site, "worker")
    assert await refusal(protocol.VERSION, token) == NotFound.code
    assert await refusal(protocol.VERSION, "wrong") == Forbidden.code
    assert await refusal(protocol.VERSION, security.token(rig.site, "viewer")) == Forbidden.code
    assert await refusal(protocol.VERSION + 1, token) == VersionMismatch.code


async def test_a_stalled_disk_holds_up_no_fetch_and_a_delete_follows_its_write(rig, monkeypatch):
    await rig.tape.deliver(read_of(1, SMALL), SMALL)
    go, write = threading.Event(), streams.write_new
    monkeypatch.setattr(streams, "write_new", lambda *what: go.wait(30) and write(*what))
    arriving = asyncio.create_task(rig.tape.deliver(read_of(2, SMALL), SMALL))
    await until(lambda: len(rig.events("begin")) == 2)
    rig.send(m.Delete([2]))
    await rig.listing("s1")
    assert await rig.worker.fetch(input_of(1, SMALL)) == SMALL and not rig.removed()
    go.set()
    with pytest.raises(Conflict):
        await arriving
    assert (await rig.barrier()).buffer_bytes == len(SMALL)
    assert (rig.staged(), rig.removed(), len(rig.buffer_files())) == ([1], [2], 1)


async def test_the_delete_of_a_given_up_read_spares_a_small_copy_in_mid_write(rig, monkeypatch):
    go, write = threading.Event(), streams.write_new
    monkeypatch.setattr(streams, "write_new", lambda *what: write(*what) or go.wait(30))
    arriving = asyncio.create_task(rig.tape.deliver(read_of(1, SMALL), SMALL))
    await until(rig.buffer_files)
    rig.send(m.Delete([1], "lost", unless_whole=True))
    await rig.listing("s1")
    go.set()
    await arriving
    await rig.barrier()
    assert (rig.staged(), rig.removed()) == ([1], [])


async def test_a_full_disk_is_no_room_and_leaks_no_space(rig, monkeypatch):
    def full(file, data):
        raise OSError(errno.ENOSPC, "No space left on device")

    monkeypatch.setattr(streams, "write_all", full)
    for copy, data in enumerate([SMALL, LARGE]):
        with pytest.raises(NoRoom):
            await rig.tape.deliver(read_of(copy, data), data)
    assert (await rig.barrier()).buffer_bytes == 0
    assert sorted(rig.removed()) == [0, 1] and not rig.buffer_files()


async def test_a_whole_copy_is_kept_though_a_power_cut_has_undone_its_rename(rig):
    held, arriving = await begin(rig, 1)
    (first_name,) = rig.buffer_files()
    held.go.set()
    await arriving
    await rig.stop("s1")
    (path,) = rig.buffer_files()
    path.rename(first_name)
    await rig.start("s1")
    assert list(rig.listed()) == [1]
    assert await rig.worker.fetch(input_of(1, LARGE)) == LARGE
    await until(lambda: rig.buffer_files()[0].suffix == ".ok")


@pytest.mark.parametrize("has_checksum", [True, False])
async def test_only_a_name_that_alone_has_the_checksum_is_fsynced(rig, monkeypatch, has_checksum):
    durable_names = []

    def sync(path):
        durable_names.extend(it.suffix for it in (path.iterdir() if path.name == "buffer" else ()))

    monkeypatch.setattr(files, "sync", sync)
    read = read_of(1, LARGE)
    if not has_checksum:
        read = msgspec.structs.replace(read, adler32=NO_CHECKSUM)
    await rig.tape.deliver(read, LARGE)
    assert len(durable_names) == (not has_checksum) and ".part" not in durable_names
