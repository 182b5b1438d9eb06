"""The output area, through real nodes' sockets."""

import asyncio
import hashlib
import random
import shutil
import sqlite3
import threading
import zlib
from types import SimpleNamespace

import msgspec
import pytest

from carousel.errors import Conflict, Corrupt, Forbidden, NoRoom, NotFound, TooLarge
from carousel.protocol import storage as m
from carousel.protocol.storage import OutputKey
from carousel.protocol.worker import Input, OutputPart
from carousel.storage import outputs, scrub
from carousel.storage.output_index import ROW_BYTES, Layout, OutputIndex
from carousel.transfer import channel, pipe
from carousel.transfer.survey import survey
from carousel.transfer.wire import SMALL_BYTES
from tests.support.output_bytes import KEY, LARGE, SMALL
from tests.support.sites import make_site, paused_node, running, until
from tests.support.storage import rig_of, spoil_output

both_sizes = pytest.mark.parametrize("data", [SMALL, LARGE], ids=["small", "large"])


@pytest.fixture
async def rig(site):
    async with rig_of(site) as rig:
        rig.announce(["s1", "s2"])
        yield rig


async def read(rig, name: str, key: OutputKey = KEY) -> bytes:
    return b"".join([chunk async for chunk in rig.operator.read_output(key, name)])


def holders(stored) -> list[str]:
    return sorted(receipt.node for receipt in stored.receipts)


def lost(rig) -> list[OutputKey]:
    """Each once, since a node repeats its report."""
    keys = {key.attempt: key for report in rig.leader.of(m.OutputsLost) for key in report.keys}
    return [keys[attempt] for attempt in sorted(keys)]


def layout(rig, name: str = "s1") -> Layout:
    return Layout(rig.site.data(name) / "outputs")


@pytest.mark.parametrize("size", [0, SMALL_BYTES, SMALL_BYTES + 1, len(LARGE)])
async def test_an_output_is_stored_twice_and_outlives_a_restart(rig, size):
    data = LARGE[:size]
    stored = await rig.worker.store(KEY, "out", data)
    assert (stored.size, stored.sha256) == (size, hashlib.sha256(data).digest())
    assert {(r.node, r.incarnation) for r in stored.receipts} == {
        (name, rig.hello(name).incarnation) for name in ("s1", "s2")
    }
    await rig.stop("s1")
    await rig.start("s1")
    assert rig.hello().output_bytes == size + ROW_BYTES
    assert await read(rig, "s1") == await read(rig, "s2") == data
    with pytest.raises(NotFound):
        await read(rig, "s3")
    with pytest.raises(Forbidden):
        await rig.worker.peek_output(KEY, "s1")


@both_sizes
async def test_several_files_come_back_as_they_went_in(rig, tmp_path, data):
    contents = {"a": data, "empty": b"", "deep/b": SMALL}
    (tmp_path / "out/deep").mkdir(parents=True)
    for name, content in contents.items():
        (tmp_path / "out" / name).write_bytes(content)
    stored = await rig.worker.store_files(KEY, tmp_path / "out", list(contents))
    assert [f.sha256 for f in stored.files] == [
        hashlib.sha256(content).digest() for content in contents.values()
    ]
    files = [(tmp_path / "back" / file.name, file.size) for file in stored.files]
    spoil_output(rig.site, "s1", KEY.attempt)
    with pytest.raises(Corrupt):
        await rig.operator.save_output(KEY, ["s1"], stored.sha256, files)
    assert not [path for path in (tmp_path / "back").rglob("*") if path.is_file()]
    assert await until(lambda: lost(rig)) == [KEY]

    await rig.operator.save_output(KEY, ["s1", "s3", "s2"], stored.sha256, files)
    assert [path.read_bytes() for path, _ in files] == list(contents.values())


@both_sizes
async def test_an_output_is_written_once(rig, data):
    for _ in range(2):
        await rig.worker.store(KEY, "out", data)
    with pytest.raises(Conflict):
        await rig.worker.store(KEY, "out", data[::-1])
    assert await read(rig, "s1") == data
    await rig.stop("s1")
    await rig.start("s1")
    assert rig.hello().output_bytes == len(data) + ROW_BYTES


@both_sizes
async def test_storing_again_renews_receipts_and_mends_or_replaces_copies(rig, data):
    first = await rig.worker.store(KEY, "out", data)
    await rig.stop("s1", "s2")
    spoil_output(rig.site, "s1", KEY.attempt)
    await rig.start("s1")
    rig.announce()
    second = await rig.worker.store(KEY, "out", data, first.receipts)
    assert holders(second) == ["s1", "s3"]
    assert rig.hello().incarnation in [receipt.incarnation for receipt in second.receipts]
    assert await read(rig, "s1") == await read(rig, "s3") == data


async def test_no_receipt_comes_before_the_fsync_and_waiting_outputs_share_one(rig, monkeypatch):
    go, batches, add = threading.Event(), [], OutputIndex.add_small

    def held(shelf, rows):
        batches.append(len(rows))
        go.wait(30)
        return add(shelf, rows)

    monkeypatch.setattr(OutputIndex, "add_small", held)
    stores = [
        asyncio.create_task(rig.worker.store(OutputKey(0, n, n), "out", b"%d" % n))
        for n in range(3_000)
    ]
    await until(lambda: len(batches) == 2)
    assert await rig.listing("s1") == [] and not any(store.done() for store in stores)
    go.set()
    await asyncio.gather(*stores)
    assert await rig.listing("s1") == list(range(3_000))
    assert len(batches) < 30
    await rig.stop("s1")
    on_disk = [path for path in layout(rig).folder.rglob("*") if path.is_file()]
    assert len(on_disk) == 1 and on_disk[0].stat().st_size < 3_000 * (4 + ROW_BYTES) + 32_768


async def test_a_store_waits_until_there_are_two_nodes(rig):
    rig.announce(["s1"])
    store = asyncio.create_task(rig.worker.store(KEY, "out", SMALL))
    while not await rig.listing("s1"):
        pass
    assert not store.done()
    rig.announce(["s1", "s3"])
    assert holders(await store) == ["s1", "s3"]


async def test_a_node_that_accepts_connections_and_says_nothing_is_passed_over(rig, monkeypatch):
    monkeypatch.setattr(channel, "TICK_S", 0.05)
    await rig.stop("s2")
    writers = []
    config = rig.site.storage("s2")
    async with await asyncio.start_server(lambda _, w: writers.append(w), config.host, config.port):
        rig.announce(["s1", "s2"], accepting=("s3",))
        assert holders(await rig.worker.store(KEY, "out", SMALL)) == ["s1", "s3"]
        assert not rig.worker.reachable("s2")
        for writer in writers:
            writer.close()


async def test_a_full_area_keeps_a_reserve_and_never_passes_its_limit(tmp_path):
    limit = 20 * (len(SMALL) + ROW_BYTES)
    keys = [OutputKey(0, n, n) for n in range(21)]
    async with rig_of(make_site(tmp_path / "c", storage=2, output_bytes=limit)) as rig:
        with pytest.raises(TooLarge, match="output_bytes"):
            await rig.worker.store(KEY, "out", LARGE)
        for key in keys[:18]:
            await rig.worker.store(key, "out", SMALL)
        await until(lambda: [space for space in rig.leader.of(m.OutputSpace) if space.full])
        rig.announce([], accepting=("s1", "s2"))
        for key in keys[18:20]:
            await rig.worker.store(key, "out", SMALL)
        last = asyncio.create_task(rig.worker.store(keys[20], "out", SMALL))
        assert len(await rig.listing("s1")) == 20 and not last.done()

        rig.leader.heard.clear()
        rig.leader.broadcast(m.CollectOutputs(keys[:10]))
        await last
        assert await rig.listing("s1") == list(range(10, 21))
        await until(lambda: [space for space in rig.leader.of(m.OutputSpace) if not space.full])


@both_sizes
async def test_collection_needs_the_whole_key(rig, data):
    await rig.worker.store(KEY, "out", data)
    check = lambda token: m.CheckOutputs(token, [KEY], deep=True)  # noqa: E731
    rig.send(m.CollectOutputs([OutputKey(1, 5, 7), OutputKey(0, 6, 7)]))
    assert (await rig.ask(check)).missing == []
    rig.send(m.CollectOutputs([KEY]))
    assert (await rig.ask(check)).missing == [KEY.attempt]
    assert not layout(rig).file(KEY.attempt).exists() and not any(layout(rig).pending.iterdir())


@both_sizes
async def test_a_node_copies_from_another_and_says_what_it_could_not(rig, data):
    bad, unknown = OutputKey(0, 1, 8), OutputKey(0, 2, 9)
    for key in (KEY, bad):
        await rig.worker.store(key, "out", data)
    spoil_output(rig.site, "s1", bad.attempt)
    answer = await rig.ask(lambda token: m.CopyOutputs([KEY, bad, unknown], "s1", token), "s3")
    assert answer.stored == [KEY] and unknown in answer.absent
    assert await rig.listing("s3") == [KEY.attempt] and await read(rig, "s3") == data
    assert await until(lambda: lost(rig)) == [bad]

    await rig.stop("s2")
    answer = await rig.ask(lambda token: m.CopyOutputs([KEY, bad], "s2", token), "s3")
    assert (answer.stored, answer.absent, answer.failed) == ([KEY], [], [bad])


async def test_the_scrub_finds_rot_and_missing_files(rig, monkeypatch):
    contents = [SMALL, SMALL, LARGE, LARGE, LARGE]
    for n, data in enumerate(contents):
        await rig.worker.store(OutputKey(0, n, n), "out", data)
    await rig.stop("s1")
    spoil_output(rig.site, "s1", 1)
    spoil_output(rig.site, "s1", 2)
    layout(rig).file(3).unlink()
    monkeypatch.setattr(scrub, "SCRUB_REST_S", 0.2)
    await rig.start("s1")
    keys = [OutputKey(0, n, n) for n in range(len(contents))]
    await until(lambda: lost(rig) == keys[1:4])
    assert (await rig.ask(lambda token: m.CheckOutputs(token, keys))).missing == [1, 2, 3]


async def test_a_crash_on_either_side_of_a_large_outputs_row_is_settled_at_the_start(rig):
    await rig.worker.store(KEY, "out", LARGE)
    await rig.stop("s1")
    pending = layout(rig).pending
    layout(rig).file(KEY.attempt).rename(pending / str(KEY.attempt))
    (pending / "8").write_bytes(LARGE)
    (pending / "9.draft").write_bytes(SMALL)
    await rig.start("s1")
    assert await read(rig, "s1") == LARGE
    assert await rig.listing("s1") == [KEY.attempt] and not any(pending.iterdir())


async def test_a_node_whose_disk_hangs_is_passed_over_though_it_still_answers(rig, monkeypatch):
    monkeypatch.setattr(channel, "TICK_S", 0.02)
    monkeypatch.setattr(channel, "SILENT_TICKS", 10**9)
    go, add = threading.Event(), OutputIndex.add_small

    def hanging(shelf, rows):
        if shelf._layout.folder == layout(rig, "s2").folder:
            go.wait(30)
        return add(shelf, rows)

    monkeypatch.setattr(OutputIndex, "add_small", hanging)
    rig.announce(["s1", "s2"], accepting=("s3",))
    assert holders(await rig.worker.store(KEY, "out", SMALL)) == ["s1", "s3"]
    go.set()


@both_sizes
async def test_an_output_on_its_way_to_a_node_that_falls_silent_goes_to_another(
    rig, data, monkeypatch
):
    monkeypatch.setattr(channel, "TICK_S", 10**6)
    monkeypatch.setattr(pipe, "TICK_S", 10**6)
    with paused_node() as (url, listener):
        s1, s3 = m.Address("s1", "", 0, True), m.Address("s3", "", 0, True)
        rig.worker.update(m.Directory([s1, m.Address("s2", url, 0, True)]))
        storing = asyncio.create_task(rig.worker.store(KEY, "out", data))
        with (await asyncio.get_running_loop().sock_accept(listener))[0]:
            rig.worker.update(m.Directory([s1, m.Address("s2", url, 0, False, silent=True), s3]))
            await until(storing.done)
    assert holders(storing.result()) == ["s1", "s3"]


async def test_an_area_that_fills_and_empties_between_two_reports_is_not_left_half_full(tmp_path):
    told, keys = [], [OutputKey(0, n, n) for n in range(10)]
    area = outputs.Outputs(tmp_path, len(keys) * (len(SMALL) + ROW_BYTES), told.append)
    async with running(area.watch()):
        await until(lambda: told)
        await asyncio.gather(
            *(area.put_one(k, hashlib.sha256(SMALL).digest(), SMALL) for k in keys)
        )
        await area.collect(keys[:2])
        await area.collect(keys[2:])
        assert any(space.full for space in told)
        await until(lambda: told[-1] == area.space())
    await area.close()


@pytest.mark.parametrize("sizes", [(10, 0, 20), (10, 3_000_000, 20)], ids=["small", "large"])
async def test_each_file_of_an_output_is_an_input_from_any_good_copy(rig, tmp_path, sizes):
    contents = {f"f{n}": random.Random(n).randbytes(size) for n, size in enumerate(sizes)}
    for name, data in contents.items():
        (tmp_path / name).write_bytes(data)
    stored = await rig.worker.store_files(KEY, tmp_path, list(contents))
    nodes, offset = [receipt.node for receipt in stored.receipts], 0
    spoil_output(rig.site, nodes[0], KEY.attempt)
    for file in stored.files:
        part = OutputPart(*msgspec.structs.astuple(KEY), offset, file.sha256, nodes, stored.sha256)
        source = Input(-1, -1, nodes[0], file.size, part=part)
        adler32 = await rig.worker.fetch_to(source, tmp_path / "got")
        assert adler32 == zlib.adler32(contents[file.name])
        assert (tmp_path / "got").read_bytes() == contents[file.name]
        offset += file.size
    check = lambda token: m.CheckOutputs(token, [KEY])  # noqa: E731
    assert (await rig.ask(check, nodes[0])).missing == [KEY.attempt]
    part.sha256 = bytes(32)
    with pytest.raises(Corrupt):
        await rig.worker.fetch(source)
    assert (await rig.ask(check, nodes[1])).missing == []
    part.output_sha256 = bytes(32)
    with pytest.raises(NotFound):
        await rig.worker.fetch(source)


async def test_a_node_that_cannot_start_on_a_full_disk_says_so(tmp_path, monkeypatch):
    def fails(_):
        raise sqlite3.OperationalError("disk I/O error")

    monkeypatch.setattr(shutil, "disk_usage", lambda _: SimpleNamespace(free=0))
    monkeypatch.setattr(OutputIndex, "recover", fails)
    with pytest.raises(NoRoom, match="free some"):
        outputs.Outputs(tmp_path, 1_000, print)


async def test_a_large_output_whose_worker_has_miscalculated_its_sum_is_refused(rig, tmp_path):
    (tmp_path / "out").write_bytes(LARGE)
    wrong = survey(tmp_path, ["out"])._replace(sha256=bytes(32))
    with pytest.raises(Corrupt):
        await rig.worker.store_files(KEY, tmp_path, ["out"], known=wrong)
    assert await rig.listing("s1") == await rig.listing("s2") == await rig.listing("s3") == []


@pytest.mark.parametrize("size_bytes", [100_000, 9_000_000])
async def test_a_large_output_that_changes_after_it_was_hashed_is_refused(
    rig, tmp_path, size_bytes
):
    before, after = (mark + bytes(size_bytes) for mark in (b"\1\0\1", b"\0\2\0"))
    assert zlib.adler32(before) == zlib.adler32(after)
    (path := tmp_path / "out").write_bytes(before)
    hashed = survey(tmp_path, ["out"])
    path.write_bytes(after)
    with pytest.raises(Corrupt):
        await rig.worker.store_files(KEY, tmp_path, ["out"], known=hashed)
    assert await rig.listing("s1") == await rig.listing("s2") == await rig.listing("s3") == []
