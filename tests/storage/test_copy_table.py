"""A node with many staged copies keeps them in columns, and checks most of them after its start."""

import asyncio
import zlib

import numpy as np
import pytest

from carousel.errors import Conflict
from carousel.protocol import storage as m
from carousel.protocol.listing import ROW
from carousel.protocol.room import CopiesSynced, SyncCopies
from carousel.storage import buffer
from carousel.storage.copy_table import name_of, read_names
from tests.support.sites import make_site, until
from tests.support.storage import flip, input_of, read_of, rig_of

DATA, COPIES = b"small" * 20, 30


@pytest.fixture
async def rig(tmp_path, monkeypatch):
    for name in ("MAX_IDLE_ENTRIES", "CHECKED_AT_START", "CHECKED_AT_ONCE", "SURVEY_PAGE_COPIES"):
        monkeypatch.setattr(buffer, name, 4)
    async with rig_of(make_site(tmp_path / "cluster", storage=2)) as rig:
        for copy in range(COPIES):
            await rig.tape.deliver(read_of(copy, DATA), DATA)
        yield rig


def path_of(rig, copy):
    return rig.site.data("s1") / "buffer" / f"{copy}-{copy + 100}-100-{zlib.adler32(DATA)}-0.new"


def test_only_names_that_the_node_would_write_are_copies(tmp_path):
    ours = ["0-0-0-0.part", "5-1-2-4294967295.ok", f"{2**63 - 1}-7-{2**62}-1.leaving"]
    others = ["05-1-2-3.ok", "1-2-3.ok", "1-2-3-4.old", f"1-{2**31}-3-4.new", f"{2**63}-2-3-4.ok"]
    for name in (*ours, *others, "٣-2-3-4.ok"):
        (tmp_path / name).touch()
    records, strays = read_names(tmp_path)
    assert list(map(name_of, records.tolist())) == ours
    assert set(strays) == {*others, "٣-2-3-4.ok"}


@pytest.mark.parametrize("restart", [False, True])
async def test_copies_in_the_table_are_served_and_deleted_like_any(rig, restart):
    if restart:
        await rig.stop("s1")
        await rig.start("s1")
        assert sorted(rig.listed()) == list(range(COPIES))
    await rig.tape.deliver(read_of(1, DATA), DATA)
    for copy in range(COPIES):
        assert await rig.worker.fetch(input_of(copy, DATA)) == DATA
    rig.send(m.Delete(list(range(0, COPIES, 2))))
    assert (await rig.barrier()).buffer_bytes == len(DATA) * COPIES // 2
    assert set(rig.buffer_files()) == {path_of(rig, copy) for copy in range(1, COPIES, 2)}
    with pytest.raises(Conflict):
        await rig.tape.deliver(read_of(0, DATA), DATA)


async def test_the_newest_torn_copies_are_never_listed_and_older_ones_go_soon(rig):
    await rig.stop("s1")
    path_of(rig, 0).write_bytes(b"")
    flip(path_of(rig, 1))
    flip(path_of(rig, COPIES - 1))
    await rig.start("s1")
    assert COPIES - 1 not in rig.listed()
    await until(lambda: len(rig.buffer_files()) == COPIES - 3)
    assert (await rig.barrier()).buffer_bytes == len(DATA) * (COPIES - 3)
    assert set(rig.listed()) - set(rig.removed()) == set(range(2, COPIES - 1))


async def test_a_torn_copy_that_is_not_checked_yet_never_stands_in_for_a_spare(rig, monkeypatch):
    monkeypatch.setattr(buffer.Buffer, "_check_all", lambda *_: asyncio.sleep(0))
    await rig.stop("s1")
    flip(path_of(rig, 1))
    await rig.start("s1")
    rig.send(SyncCopies([1, 2]))
    (answer,) = await until(lambda: rig.leader.of(CopiesSynced))
    assert answer.copies == [2]
    await until(lambda: 1 in rig.removed())


async def test_a_survey_comes_in_pages_and_finds_what_is_odd(rig):
    path_of(rig, 3).unlink()
    path_of(rig, 5).write_bytes(DATA[1:])
    path_of(rig, 99).write_bytes(DATA)
    pages = [await rig.ask(m.ListCopies)]
    while pages[-1].more:
        last = int(np.frombuffer(pages[-1].copies, ROW)["copy"][-1])
        pages.append(await rig.ask(lambda token, last=last: m.ListCopies(token, last)))
    listed = np.frombuffer(b"".join(page.copies for page in pages), ROW)["copy"].tolist()
    assert listed == [copy for copy in range(COPIES) if copy not in (3, 5)] and len(pages) == 7
    assert (sorted(pages[0].damaged), pages[0].strays) == ([3, 5], [ascii(path_of(rig, 99).name)])
