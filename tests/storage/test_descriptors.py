"""A node limits its callers' connections, and survives a lack of descriptors."""

import asyncio
import contextlib
import errno
import gc
import os
import resource
import socket

import pytest

from carousel.common import files
from carousel.errors import Unavailable
from carousel.net import descriptors, http, renewal
from carousel.net.line import Line
from carousel.net.security import for_storage
from carousel.protocol import storage as m
from carousel.protocol.room import CopiesSynced, SyncCopies
from carousel.site.local import CAROUSEL
from carousel.storage import buffer, meter, open_channels, salvage
from carousel.storage.destinations.drafts import Drafts
from carousel.transfer import channel, probe, wire
from carousel.transfer.survey import survey_of_bytes
from tests.support.sites import make_site, until
from tests.support.storage import input_of, read_of, rig_of

LARGE = os.urandom(300_000)
LIMIT = 256  # open files, for a node in a process of its own


@pytest.fixture
async def rig(tmp_path, monkeypatch):
    monkeypatch.setattr(descriptors, "RETRY_S", 0.01)
    async with rig_of(make_site(tmp_path / "cluster", storage=2, tls=True)) as rig:
        yield rig


@pytest.fixture
async def dial(rig):
    """Give a call that opens a channel to s1, as a pilot does, or as another role."""
    async with contextlib.AsyncExitStack() as stack:

        async def close(each: channel.Channel) -> None:
            each.close("is no longer wanted")
            await asyncio.wait([each.task])

        def open_one(role="worker") -> channel.Channel:
            new = channel.Channel(sessions[role], "s1", rig.site.url(rig.site.storage("s1")))
            stack.push_async_callback(close, new)
            return new

        sessions = {
            role: await stack.enter_async_context(http.session(rig.site, for_storage(role)))
            for role in ("worker", "node")
        }
        yield open_one


@pytest.fixture
async def pid(rig):
    """Move s1 into a process of its own, with a low limit."""
    await rig.stop("s1")
    await until(lambda: rig.peer("s1") is None)
    command = *CAROUSEL, "storage", "s1", "--cluster", rig.site.folder
    process = await asyncio.create_subprocess_exec(*command)
    try:
        await until(lambda: rig.peer("s1"))
        resource.prlimit(process.pid, resource.RLIMIT_NOFILE, (LIMIT, LIMIT))
        rig.send(m.SetShare(10**9))
        await rig.barrier()
        yield process.pid
    finally:
        with contextlib.suppress(ProcessLookupError):
            process.kill()
        await process.wait()


def lacking(monkeypatch, owner, name: str, times: int = 3) -> list[None]:
    """Make the next calls fail for want of a descriptor, and return the failures still to come."""
    real, left = getattr(owner, name), [None] * times

    def call(*arguments, **options):
        if left:
            left.pop()
            raise OSError(errno.EMFILE, os.strerror(errno.EMFILE))
        return real(*arguments, **options)

    monkeypatch.setattr(owner, name, call)
    return left


async def test_an_idle_channel_closes_and_that_is_not_held_against_the_node(rig, monkeypatch):
    monkeypatch.setattr(channel, "TICK_S", 10**6)
    worker, worries = rig.worker, []
    monkeypatch.setattr(worker.node_health, "worry", worries.append)
    await worker._ask("s1", wire.Ping())
    first = worker._channels["s1"]
    for _ in range(channel.IDLE_TICKS + 1):
        assert not first.closed
        first._timer.cancel()
        first._tick()
    assert first.closed and worker.reachable("s1") and not worker._is_unreached("s1")
    await worker._ask("s1", wire.Ping())
    assert not worries


async def test_at_its_limit_a_node_closes_the_channel_that_has_been_idle_longest(dial, monkeypatch):
    monkeypatch.setattr(open_channels, "MAX_CHANNELS", 2)
    await (tape := dial("node")).ask(wire.Ping())
    await (busy := dial()).ask(wire.Ping())
    await (idle := dial()).ask(wire.Ping())
    await busy.ask(wire.Ping())
    await dial().ask(wire.Ping())
    await until(lambda: idle.closed)
    assert idle.closed_as_idle and idle.failed_at < 0
    await asyncio.gather(tape.ask(wire.Ping()), busy.ask(wire.Ping()))


async def test_a_request_that_crosses_the_nodes_word_to_close_is_answered(dial, monkeypatch):
    monkeypatch.setattr(open_channels, "MAX_CHANNELS", 1)
    await (first := dial()).ask(wire.Ping())
    close, replies = open_channels.OpenChannels._close_an_idle_one, []

    def crossing(channels) -> None:
        replies.append(first.ask(wire.Ping()))
        close(channels)

    monkeypatch.setattr(open_channels.OpenChannels, "_close_an_idle_one", crossing)
    await dial().ask(wire.Ping())
    await replies.pop()
    assert not first.closed


async def test_a_node_hangs_up_on_an_idle_caller_that_does_not_close(dial, monkeypatch):
    monkeypatch.setattr(open_channels, "MAX_CHANNELS", 1)
    monkeypatch.setattr(open_channels, "HANG_UP_S", 0.01)
    monkeypatch.setattr(channel.Channel, "_close_as_idle", lambda _: None)
    await (deaf := dial()).ask(wire.Ping())
    await dial().ask(wire.Ping())
    await until(lambda: deaf.closed)


async def test_a_channel_that_awaits_a_reply_keeps_its_place(dial, monkeypatch):
    monkeypatch.setattr(open_channels, "MAX_CHANNELS", 1)
    writes = []
    monkeypatch.setattr(probe.Answerer, "after_a_write", lambda _, done: writes.append(done))
    reply = dial().ask(wire.Probe(b""))
    await until(lambda: writes)
    with pytest.raises(Unavailable, match="503"):
        await dial().ask(wire.Ping())
    await dial("node").ask(wire.Ping())
    writes.pop()(None)
    await reply


async def test_a_closed_channels_memory_is_freed_with_no_search_for_cycles(dial):
    def count() -> int:
        return sum(type(each) is http.WebSocket for each in gc.get_objects())

    gc.collect()
    gc.disable()
    try:
        before = count()
        await (pilot := dial()).ask(wire.Ping())
        assert count() == before + 1
        pilot.close("is no longer wanted")
        await until(lambda: count() == before)
    finally:
        gc.enable()


async def test_the_meter_looks_only_at_active_channels(dial, monkeypatch):
    for _ in range(5):
        await dial().ask(wire.Ping())
    later, seen = open_channels.time.monotonic() + 2 * open_channels.ACTIVE_S, set()
    monkeypatch.setattr(open_channels, "time", type("Clock", (), {"monotonic": lambda: later}))
    monkeypatch.setattr(meter, "_bytes_of", lambda connection: seen.add(connection.fileno()) or 0)
    await dial().ask(wire.IsBusy())
    assert len(seen) == 1


async def test_more_idle_pilots_than_descriptors_leave_a_node_working(rig, pid, dial):
    for _ in range(LIMIT // 8 + 4):
        await asyncio.gather(*(dial().ask(wire.Ping()) for _ in range(8)))
    await rig.tape.deliver(read_of(1, LARGE), LARGE)
    assert await rig.worker.fetch(input_of(1, LARGE)) == LARGE


async def test_callers_never_take_the_descriptors_that_a_node_needs_for_its_files(rig, pid):
    await rig.tape.deliver(read_of(1, b"bytes"), b"bytes")
    assert await rig.worker.fetch(input_of(1, b"bytes")) == b"bytes"
    node = rig.site.storage("s1")
    with contextlib.ExitStack() as crowd:
        for _ in range(2 * LIMIT):  # each stalls in its handshake
            crowd.enter_context(socket.create_connection((node.host, node.port))).send(b"\x16")
        await until(lambda: len(os.listdir(f"/proc/{pid}/fd")) > LIMIT / 2)
        for _ in range(50):
            assert await rig.worker.fetch(input_of(1, b"bytes")) == b"bytes"
            assert len(os.listdir(f"/proc/{pid}/fd")) < 0.8 * LIMIT


async def test_a_node_with_no_descriptor_loses_nothing_and_takes_work_again(rig, pid):
    key, worker = m.OutputKey(0, 1, 1), rig.worker
    await rig.tape.deliver(read_of(1, b"bytes"), b"bytes")
    assert await worker.fetch(input_of(1, b"bytes")) == b"bytes"
    await worker.store(key, "out", LARGE)
    resource.prlimit(pid, resource.RLIMIT_NOFILE, (3, LIMIT))
    answers = asyncio.gather(
        rig.ask(m.ListCopies), rig.ask(lambda token: m.CheckOutputs(token, [key], deep=True))
    )
    rig.send(SyncCopies([1]))
    await rig.barrier()
    with pytest.raises(Unavailable, match="too many open files"):
        await worker.fetch(input_of(1, b"bytes"))
    resource.prlimit(pid, resource.RLIMIT_NOFILE, (LIMIT, LIMIT))
    listing, checked = await answers
    assert (listing.buffer_bytes, listing.damaged, checked.missing) == (5, [], [])
    assert await until(lambda: rig.leader.of(CopiesSynced)) == [CopiesSynced([1])]
    await rig.tape.deliver(read_of(2, LARGE), LARGE)
    assert await worker.fetch(input_of(2, LARGE)) == LARGE
    assert not rig.removed() and not rig.leader.of(m.OutputsLost)


@pytest.mark.parametrize(("owner", "name"), [(Drafts, "names"), (salvage, "folders_aside")])
async def test_a_chore_that_finds_no_descriptor_starts_again(rig, monkeypatch, owner, name):
    await rig.stop("s1")
    monkeypatch.setattr(salvage, "salvage", lambda _: asyncio.sleep(0, True))
    left = lacking(monkeypatch, owner, name)
    await rig.start("s1")
    await until(lambda: not left or rig.tasks["s1"].done())
    assert await rig.listing("s1") == [] and not rig.tasks["s1"].done()


async def test_a_copy_from_before_a_restart_is_not_refused_for_want_of_a_descriptor(
    rig, monkeypatch
):
    await rig.tape.deliver(read_of(1, b"bytes"), b"bytes")
    await rig.stop("s1")
    monkeypatch.setattr(buffer, "CHECKED_AT_START", 0)
    monkeypatch.setattr(buffer.Buffer, "_check_all", lambda *_: asyncio.sleep(0))
    await rig.start("s1")
    left = lacking(monkeypatch, buffer, "FileIO")
    rig.send(SyncCopies([1]))
    assert await until(lambda: rig.leader.of(CopiesSynced)) == [CopiesSynced([1])] and not left


async def test_a_delete_with_no_descriptor_still_frees_a_stalled_readers_blocks(rig, monkeypatch):
    await rig.tape.deliver(read_of(1, LARGE), LARGE)
    with rig.buffer_files()[0].open("rb") as reader:
        lacking(monkeypatch, buffer, "FileIO")
        rig.send(m.Delete([1]))
        await until(rig.removed)
        assert reader.read() == b"" and not rig.buffer_files()


async def test_a_store_that_finds_no_descriptor_leaves_no_output_to_be_called_bad(rig, monkeypatch):
    put = survey_of_bytes("out", LARGE).request(m.OutputKey(0, 1, 1))
    lacking(monkeypatch, files, "make_folder", times=1)
    with pytest.raises(Unavailable, match="too many open files"):
        await rig.worker._put("s1", put, LARGE, held=False)
    assert await rig.listing("s1") == []


async def test_a_pull_that_finds_no_descriptor_does_not_blame_its_source(rig, monkeypatch):
    lacking(monkeypatch, Line, "dial", times=1)
    with pytest.raises(Unavailable, match="too many open files"):
        await rig.tape.deliver(read_of(1, LARGE), LARGE)


def test_a_renewed_secret_is_taken_up_once_there_is_a_descriptor(tmp_path, monkeypatch):
    files.write_atomic(path := tmp_path / "token", b"old")
    current = renewal.Current([path], lambda: path.read_bytes())
    files.write_atomic(path, b"renewed")
    lacking(monkeypatch, type(path), "read_bytes", times=1)
    assert [current(now=True), current(now=True)] == [b"old", b"renewed"]


async def test_an_output_that_is_collected_with_no_descriptor_is_not_reported_lost(rig, pid):
    key = m.OutputKey(0, 1, 1)
    await rig.worker.store(key, "out", LARGE)
    (path,) = rig.site.data("s1").glob("outputs/large/*/1")
    resource.prlimit(pid, resource.RLIMIT_NOFILE, (3, LIMIT))
    rig.send(m.CollectOutputs([key]))
    await until(lambda: not path.exists())
    await rig.barrier()
    resource.prlimit(pid, resource.RLIMIT_NOFILE, (LIMIT, LIMIT))
    checked = await rig.ask(lambda token: m.CheckOutputs(token, [key], deep=True))
    assert checked.missing == [1] and not rig.leader.of(m.OutputsLost)
