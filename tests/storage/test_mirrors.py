"""A node serves its mirrors like any copy, and gives them up when their room is needed."""

import asyncio
import os
import zlib

import pytest
from msgspec.structs import replace

from carousel.errors import NoRoom
from carousel.protocol import storage as m
from carousel.protocol.room import Mirrors, MirrorsHeld, PromoteMirror, TakeCopy
from carousel.protocol.worker import Input
from carousel.storage.buffer import Buffer
from carousel.transfer.client import StorageClient
from tests.support.sites import make_site, until
from tests.support.storage import read_of, rig_of

DATA = os.urandom(100_000)
MIRROR = TakeCopy(2, 101, len(DATA), zlib.adler32(DATA), "s1", 1)


@pytest.fixture
async def rig(tmp_path):
    """s1 has copy 1, and s2 a mirror of it."""
    async with rig_of(make_site(tmp_path / "cluster", storage=2)) as rig:
        await rig.tape.deliver(read_of(1, DATA), DATA)
        nodes = [m.Address(c.name, rig.site.url(c), 0, True) for c in rig.site.cluster.storage]
        rig.send(m.Directory(nodes), "s2")
        rig.send(Mirrors([MIRROR]), "s2")
        await until(lambda: held(rig) == [MIRROR])
        yield rig


def held(rig):
    return rig.leader.of(MirrorsHeld)[-1].held


@pytest.mark.parametrize("gone", ["s1", "s2"])
async def test_a_worker_reads_from_whichever_holder_is_left(rig, tmp_path, gone):
    await rig.stop(gone)
    wanted = Input(101, 1, "s1", len(DATA), True, mirrors=(("s2", 2),))
    await rig.worker.fetch_to(wanted, tmp_path / "input")
    assert (tmp_path / "input").read_bytes() == DATA


async def test_the_leader_hears_of_a_mirror_as_a_copy_only_once_it_is_promoted(rig):
    rig.leader.hub.drop(before := rig.peer("s2"))
    await until(lambda: rig.peer("s2") not in (None, before))
    await rig.barrier("s2")
    assert (rig.listed("s2"), rig.staged(), held(rig)) == ([], [1], [MIRROR])
    rig.send(PromoteMirror(2), "s2")
    rig.send(Mirrors([]), "s2")
    await rig.barrier("s2")
    assert rig.staged() == [1, 2] and not held(rig) and len(rig.buffer_files("s2")) == 1


async def test_a_mirror_makes_way_for_a_copy_before_that_begins(rig):
    rig.send(m.SetShare(len(DATA)), "s2")
    await rig.barrier("s2")
    await rig.tape.deliver(read_of(3, DATA, "s2"), DATA, patience_s=5)
    await rig.barrier("s2")
    (removed,), begun = rig.events("removed"), [row for row in rig.events("begin") if row[2] == 3]
    assert removed[2] == 2 and removed[1] <= begun[0][1] and not held(rig)
    rig.send(Mirrors([TakeCopy(4, 101, len(DATA), MIRROR.adler32, "s1", 1)]), "s2")
    await until(lambda: rig.events("refused"))
    assert [path.name[:2] for path in rig.buffer_files("s2")] == ["3-"]


async def test_a_copy_that_moves_takes_the_room_of_the_mirror_that_it_pushes_out(rig):
    rig.send(m.SetShare(len(DATA)), "s2")
    await rig.barrier("s2")
    await rig.tape.deliver(read_of(3, DATA), DATA)
    rig.send(TakeCopy(4, 103, len(DATA), MIRROR.adler32, "s1", 3), "s2")
    await until(lambda: any(row[2] == 4 for row in rig.events("staged")))
    assert not held(rig)


@pytest.mark.parametrize("order", [Mirrors([]), m.SetShare(1)], ids=["unwanted", "lower share"])
async def test_a_mirror_goes(rig, order):
    rig.send(order, "s2")
    assert (await rig.barrier("s2")).buffer_bytes == 0
    assert not rig.buffer_files("s2") and not held(rig)


async def test_a_reader_waits_for_a_mirror_that_is_coming(rig, tmp_path, monkeypatch):
    fetch_into, may_send = StorageClient.fetch_into, asyncio.Event()

    async def slowly(*arguments):
        await may_send.wait()
        await fetch_into(*arguments)

    monkeypatch.setattr(StorageClient, "fetch_into", slowly)
    rig.send(Mirrors([replace(MIRROR, copy=3)]), "s2")
    await rig.barrier("s2")
    fetch = rig.worker.fetch_to(Input(101, 3, "s2", len(DATA)), tmp_path / "input")
    assert not (await asyncio.wait([fetching := asyncio.create_task(fetch)], timeout=0.3))[0]
    may_send.set()
    assert await fetching == MIRROR.adler32


async def test_a_mirror_that_the_leader_keeps_makes_way_for_nothing(rig):
    rig.send(Mirrors([MIRROR], kept=[2]), "s2")
    rig.send(m.SetShare(1), "s2")
    await rig.barrier("s2")
    with pytest.raises(NoRoom):
        await rig.tape.deliver(read_of(3, DATA, "s2"), DATA)
    assert rig.leader.of(MirrorsHeld)[-1] == MirrorsHeld([MIRROR], [], [2])
    assert len(rig.buffer_files("s2")) == 1


@pytest.mark.parametrize("how", ["withdrawn", "silent"])
async def test_a_reader_leaves_a_mirror_that_never_comes(rig, tmp_path, monkeypatch, how):
    asked, coming_mirror = asyncio.Event(), Buffer.coming_mirror
    monkeypatch.setattr(StorageClient, "fetch_into", lambda *_: asyncio.Event().wait())
    monkeypatch.setattr(Buffer, "coming_mirror", lambda *x: asked.set() or coming_mirror(*x))
    rig.send(Mirrors([replace(MIRROR, copy=3)]), "s2")
    await rig.barrier("s2")
    wanted = Input(101, 1, "s1", len(DATA), True, mirrors=(("s2", 3),))
    fetching = asyncio.create_task(rig.worker.fetch_to(wanted, tmp_path / "input"))
    await asked.wait()
    if how == "withdrawn":
        monkeypatch.setattr(Buffer, "delete", lambda *_, **__: None)  # as on a disk that hangs
        rig.send(Mirrors([]), "s2")
    else:
        addresses = [m.Address(c.name, rig.site.url(c), 0, True) for c in rig.site.cluster.storage]
        rig.worker.update(m.Directory([addresses[0], replace(addresses[1], silent=True)]))
    assert await fetching == MIRROR.adler32


async def test_no_runner_is_sent_to_the_silent_node_of_a_mirrored_file(rig):
    wanted = Input(101, 1, "s1", len(DATA), True, mirrors=(("s2", 2),))
    assert await rig.worker.original_answers(wanted)
    addresses = [m.Address(c.name, rig.site.url(c), 0, True) for c in rig.site.cluster.storage]
    rig.worker.update(m.Directory([replace(addresses[0], silent=True), addresses[1]]))
    assert not await rig.worker.original_answers(wanted)
