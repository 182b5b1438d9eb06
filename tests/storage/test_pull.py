"""A node fetches copies from HTTP servers that behave as sites' do, and worse."""

import asyncio
import contextlib
import errno
import os
import random
from urllib.parse import quote

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from carousel.common import pages
from carousel.config import CommandsConfig, LibraryConfig
from carousel.errors import Conflict, Corrupt, Unavailable
from carousel.net import transfer_pool
from carousel.net.ports import free_port
from carousel.protocol.storage import Delete
from carousel.storage import pull
from carousel.tape.simulator import server as tape_server
from carousel.transfer import channel, ranges, wire
from carousel.transfer.client import Source
from carousel.transfer.wire import SourceBroke
from tests.support import doors
from tests.support.sites import make_site, until
from tests.support.sources import source
from tests.support.storage import input_of, read_of, rig_of

DATA = random.Random(5).randbytes(300_000)


@pytest.fixture
async def rig(tmp_path):
    async with rig_of(make_site(tmp_path / "cluster", storage=2, tls=True)) as rig:
        yield rig


@pytest.mark.parametrize(("given", "asked"), doors.UNQUOTED)
async def test_what_no_request_can_carry_of_a_redirect_is_quoted(rig, given, asked):
    async with doors.door(given, DATA) as (url, seen):
        await rig.tape.pull(read_of(1, DATA), source(f"{url}/raw/f"))
    assert seen == [b"/raw/f", asked]


@pytest.mark.parametrize(("name", "given", "asked"), doors.PERCENTS)
async def test_a_redirect_that_unquotes_a_name_leads_to_no_other_file(rig, name, given, asked):
    async with doors.door(given, DATA) as (url, seen):
        await rig.tape.pull(read_of(1, DATA), source(url + quote(name)))
    assert seen[1:] == [asked]


async def test_the_token_goes_to_no_other_host_and_no_error_names_a_redirect(rig):
    seen, door, pool = [], free_port(), free_port()
    onward = {
        "/a": "/b",
        "/b": f"http://127.0.0.1:{pool}/c?key=secret",
        "/gone": "/d?key=secret",
        "/loop": "/loop",
        "/odd": "file:///secret",
    }

    async def answer(request):
        seen.append((request.path, "Authorization" in request.headers))
        if request.path in onward:
            return web.Response(
                status=307, text="moved", headers={"Location": onward[request.path]}
            )
        return web.Response(body=DATA, status=200 if request.path == "/c" else 503)

    def fetch(path):
        url = f"http://127.0.0.1:{door}{path}"
        return rig.tape.pull(read_of(1, DATA), source(url, Authorization="Bearer x"))

    async with RawTestServer(answer, port=door), RawTestServer(answer, port=pool):
        for path, status in [("/gone", 503), ("/loop", 0), ("/odd", 0)]:
            with pytest.raises(SourceBroke) as broke:
                await fetch(path)
            assert (broke.value.status, broke.value.admitted) == (status, False)
            assert "secret" not in str(broke.value)
        seen.clear()
        await fetch("/a")
    assert seen == [("/a", True), ("/b", True), ("/c", False)]
    assert await rig.worker.fetch(input_of(1, DATA)) == DATA


async def test_a_connection_is_kept_and_one_that_was_closed_meanwhile_costs_nothing(rig):
    transports = []

    async def answer(request):
        transports.append(request.transport)
        return web.Response(body=DATA)

    async with RawTestServer(answer, port=free_port()) as site:
        for copy in range(4):
            await rig.tape.pull(read_of(copy, DATA), source(str(site.make_url("/"))))
            if copy == 2:
                transports[-1].abort()
    assert len(set(transports)) < 4 and transports[3] is not transports[2]


async def test_a_wrong_length_is_refused_before_a_byte_is_written(rig):
    async def answer(request):
        return web.Response(body=DATA + b"!")

    async with RawTestServer(answer, port=free_port()) as site:
        with pytest.raises(Corrupt, match="300001 bytes"):
            await rig.tape.pull(read_of(1, DATA), source(str(site.make_url("/"))))
    assert not rig.events("begin")


@pytest.fixture
async def kept(rig):
    """Gives a call that has copy 1 pulled on a kept connection, whose server gives that answer."""
    answers, transports = [], set()

    async def answer(request):
        transports.add(request.transport)
        return await answers.pop()(request) if answers else web.Response(body=DATA)

    async def pull_with(its_answer):
        answers.append(its_answer)
        await rig.tape.pull(read_of(1, DATA), source(str(site.make_url("/"))))

    async with RawTestServer(answer, port=free_port()) as site:
        await rig.tape.pull(read_of(0, DATA), source(str(site.make_url("/"))))
        yield pull_with
    assert len(transports) == 1


def answering(body=DATA, length=None, pause=None, **head):
    async def answer(request):
        response = web.StreamResponse(**head)
        response.content_length = length
        await response.prepare(request)
        await response.write(body)
        if pause:
            await pause()
        if length and length > len(body):
            request.transport.close()
        return response

    return answer


@pytest.mark.parametrize(
    ("answer", "error"),
    [
        (answering(DATA, len(DATA)), None),
        (answering(DATA), None),
        (answering(b"moved", 5, status=307, headers={"Location": "/b"}), None),
        (answering(DATA[::-1], len(DATA)), Corrupt),
        (answering(DATA + b"!", len(DATA) + 1), Corrupt),
        (answering(DATA[:-1], len(DATA)), SourceBroke),
        (answering(DATA, len(DATA), status=503), SourceBroke),
    ],
    ids=["plain", "chunked", "redirected", "garbled", "long", "cut", "refused"],
)
async def test_on_a_kept_connection_only_a_whole_copy_is_staged(rig, kept, answer, error):
    with pytest.raises(error) if error else contextlib.nullcontext():
        await kept(answer)
    staged = [0] if error else [0, 1]
    assert (await rig.barrier()).buffer_bytes == len(staged) * len(DATA)
    assert rig.staged() == staged
    assert [(it.suffix, it.read_bytes()) for it in rig.buffer_files()] == [(".ok", DATA)] * len(
        staged
    )


async def test_a_delete_ends_a_pull_that_is_writing_from_a_kept_connection(rig, kept):
    go = asyncio.Event()
    pulling = asyncio.create_task(kept(answering(DATA[:9], len(DATA), go.wait)))
    await until(lambda: len(rig.buffer_files()) == 2)
    rig.send(Delete([1]))
    assert (await rig.barrier()).buffer_bytes == len(DATA) and len(rig.buffer_files()) == 1
    go.set()
    with pytest.raises(Conflict):
        await pulling


async def test_a_copy_whose_fsync_fails_is_served_and_stays_new(rig, kept, monkeypatch):
    def fail(_):
        raise OSError(errno.EIO, "Input/output error")

    with monkeypatch.context() as spell:
        spell.setattr(transfer_pool, "NATIVE", False)
        spell.setattr(os, "fsync", fail)
        await kept(answering(DATA, len(DATA)))
    assert sorted(it.suffix for it in rig.buffer_files()) == [".new", ".ok"]
    assert await rig.worker.fetch(input_of(1, DATA)) == DATA


async def test_a_source_that_falls_silent_gives_its_room_back(rig, monkeypatch):
    async def stalling():
        yield DATA[:1_000]
        await asyncio.Future()

    monkeypatch.setattr(pull, "SILENCE_S", 2)
    with pytest.raises(SourceBroke, match="broke off"):
        await rig.tape.deliver(read_of(1, DATA), stalling())
    await until(rig.removed)
    assert (await rig.barrier()).buffer_bytes == 0


async def test_a_server_that_is_not_trusted_is_not_read_from(rig):
    async with (
        tape_server.servers(rig.site, LibraryConfig()) as one,
        tape_server.servers(rig.site, LibraryConfig()) as other,
    ):
        for trust in (other.trust(), wire.trust(b"")):
            with pytest.raises(SourceBroke, match="certificate"):
                await rig.tape.pull(read_of(1, DATA), Source(f"{one.urls[0]}/T/f", {}, trust))


async def test_a_node_reads_a_mount_only_within_its_own_root(tmp_path, rig):
    (root := tmp_path / "root").mkdir()
    for name, body in {"root/f": DATA, "root/short": DATA[1:], "outside": DATA}.items():
        (tmp_path / name).write_bytes(body)
    (root / "link").symlink_to(tmp_path / "outside")
    with pytest.raises(SourceBroke, match="no `root`"):
        await rig.tape.pull(read_of(1, DATA), source(f"file://{root}/f"))
    tape = CommandsConfig(root=str(root), stage_command=["x"], poll_command=["x"], staged_bytes=1)
    async with rig_of(make_site(tmp_path / "mounted", tape=tape)) as ours:
        for name, cause in [("link", "leads out"), ("../outside", "leads out"), ("no", "No such")]:
            with pytest.raises(SourceBroke, match=cause) as broke:
                await ours.tape.pull(read_of(1, DATA), source(f"file://{root}/{name}"))
            assert not broke.value.admitted
        with pytest.raises(Corrupt):
            await ours.tape.pull(read_of(1, DATA), source(f"file://{root}/short"))
        await ours.tape.pull(read_of(1, DATA), source(f"file://{root}/f"))
        assert await ours.worker.fetch(input_of(1, DATA)) == DATA


@pytest.mark.parametrize("end", ["given up", "deleted"])
async def test_a_pull_that_waits_for_its_answer_holds_nothing_up(rig, end):
    asked, go = asyncio.Event(), asyncio.Event()

    async def answer(request):
        asked.set()
        await go.wait()
        return web.Response(body=DATA)

    async with RawTestServer(answer, port=free_port()) as site:
        order = read_of(1, DATA), source(str(site.make_url("/")))
        waiting = asyncio.create_task(rig.tape.pull(*order))
        await asked.wait()
        assert (await rig.barrier()).buffer_bytes == len(DATA)
        waiting.cancel() if end == "given up" else rig.send(Delete([1]))
        while (await rig.barrier()).buffer_bytes:
            pass
        go.set()
        await asyncio.gather(waiting, return_exceptions=True)
        with pytest.raises(Conflict) if end == "deleted" else contextlib.nullcontext():
            await rig.tape.pull(*order)
    await rig.barrier()
    assert (rig.staged(), rig.removed()) == (([], [1]) if end == "deleted" else ([1], []))
    assert len(rig.buffer_files()) == len(rig.events("begin")) == len(rig.staged())


async def test_a_pull_may_take_any_time_while_its_node_answers_pings(rig, monkeypatch):
    go = asyncio.Event()

    async def late():
        await go.wait()
        yield DATA

    monkeypatch.setattr(channel, "TICK_S", 10**6)
    pulls = [asyncio.create_task(rig.tape.deliver(read_of(1, DATA), late()))]
    await until(rig.buffer_files)
    orders = rig.tape._pull_channels["s1"]
    for _ in range(2 * channel.STUCK_TICKS // channel.SILENT_TICKS):
        for _ in range(channel.SILENT_TICKS):
            orders._tick()
        await until(lambda: not orders._silent_ticks)
    assert not orders.closed
    for _ in range(channel.STUCK_TICKS + 1):
        orders._tick()
    with pytest.raises(Unavailable, match="stopped answering"):
        await pulls[0]
    go.set()


LONG_DATA = random.Random(6).randbytes(3 * pages.PAGE_BYTES + 12_345)


@pytest.fixture
async def in_ranges(rig, monkeypatch):
    """Gives a call that has copy 1 pulled in three ranges, with those answers by their places."""
    monkeypatch.setattr(ranges, "LEAST_RANGE_BYTES", pages.PAGE_BYTES)
    answers, asked = {}, []

    async def answer(request):
        asked.append(place := request.http_range.start // pages.PAGE_BYTES)
        sound = answering(part := LONG_DATA[request.http_range], len(part), status=206)
        return await answers.get(place, sound)(request)

    async def pull_with(its_answers):
        answers.update(its_answers)
        offered = source(str(site.make_url("/")))._replace(has_ranges=True)
        await rig.tape.pull(read_of(1, LONG_DATA), offered)
        return asked

    async with RawTestServer(answer, port=free_port()) as site:
        yield pull_with


@pytest.mark.parametrize("threads", [1, 8])
async def test_a_large_copy_comes_in_ranges_however_few_the_threads(
    rig, in_ranges, monkeypatch, threads
):
    monkeypatch.setattr(pull, "_threads", pull.Threads(threads))
    assert sorted(await in_ranges({})) == [0, 1, 2]
    assert await rig.worker.fetch(input_of(1, LONG_DATA)) == LONG_DATA


@pytest.mark.parametrize(
    ("answers", "error"),
    [
        ({0: answering(b"cut", pages.PAGE_BYTES, status=206)}, SourceBroke),
        ({1: answering(b"cut", pages.PAGE_BYTES, status=206)}, SourceBroke),
        ({2: answering(b"", 0, status=503)}, SourceBroke),
        ({1: answering(LONG_DATA, len(LONG_DATA))}, SourceBroke),
        ({2: answering(LONG_DATA, status=206)}, Corrupt),
        ({1: answering(LONG_DATA[: pages.PAGE_BYTES], pages.PAGE_BYTES, status=206)}, Corrupt),
    ],
)
async def test_one_bad_range_spends_the_copy_and_leaves_nothing(rig, in_ranges, answers, error):
    with pytest.raises(error) as raised:
        await in_ranges(answers)
    assert error is Corrupt or raised.value.admitted
    await until(lambda: rig.events("removed"))
    assert not rig.events("staged")


async def test_a_delete_ends_a_range_that_has_stalled(rig, in_ranges):
    stalled, over = asyncio.Event(), asyncio.Event()

    async def pause():
        stalled.set()
        await over.wait()

    stalling = answering(b"start", pages.PAGE_BYTES, pause, status=206)
    pulling = asyncio.create_task(in_ranges({1: stalling}))
    await stalled.wait()
    rig.send(Delete([1]))
    with pytest.raises(Conflict):
        await pulling
    over.set()
