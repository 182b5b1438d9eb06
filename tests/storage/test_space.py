"""Disks and output areas that take no more, for a while or for want of room."""

import asyncio
import errno
import hashlib
import itertools
import os
import shutil
import sqlite3
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest

from carousel.common import files
from carousel.core.catalog import records as r
from carousel.core.outputs.room import ways_to_tidy
from carousel.errors import NoRoom, TooLarge, Unavailable
from carousel.net import epoch
from carousel.protocol import storage as m
from carousel.protocol.base import first_id
from carousel.protocol.commands import ChangeCampaign, ChangeNode
from carousel.protocol.storage import OutputKey
from carousel.storage import outputs
from carousel.storage.output_index import ROW_BYTES, OutputIndex
from carousel.transfer.wire import SMALL_BYTES
from tests.support.sites import fake_leader, make_site, running, until
from tests.support.storage import Rig, read_of, rig_of
from tests.support.stored_outputs import cluster

__all__ = ["cluster"]

LARGE = bytes(SMALL_BYTES + 1)
KEY = OutputKey(0, 1, 1)


def refuse(number: int):
    def call(*args, **more):
        raise OSError(number, os.strerror(number))

    return call


async def pour(sink) -> int:
    sink(LARGE)
    return len(LARGE)


async def test_an_output_that_a_read_only_disk_refuses_keeps_no_room(tmp_path, monkeypatch):
    area = outputs.Outputs(tmp_path / "outputs", 2 * len(LARGE), lambda _: None)
    sha256 = hashlib.sha256(LARGE).digest()
    with monkeypatch.context() as spell:
        spell.setattr(outputs, "FileIO", refuse(errno.EROFS))
        spell.setattr(Path, "unlink", refuse(errno.EROFS))
        with pytest.raises(Unavailable):
            await area.receive(KEY, len(LARGE), sha256, pour)
    await area.receive(KEY, len(LARGE), sha256, pour)
    await area.close()


@pytest.mark.parametrize("number", [errno.ENOSPC, errno.EROFS], ids=["full", "read-only"])
async def test_a_node_that_cannot_make_a_file_follows_a_new_leader(site, monkeypatch, number):
    path = site.data("s1") / "epoch"
    async with fake_leader(site) as leader:
        rig = Rig(site, leader)
        await rig.start("s1")
    try:
        with monkeypatch.context() as spell:
            spell.setattr(files, "replacing", refuse(number))
            if number == errno.EROFS:
                spell.setattr(os, "fdatasync", refuse(number))
                spell.setattr(epoch, "write", refuse(number))
            async with fake_leader(site, epoch=12) as rig.leader:
                await until(lambda: rig.peer("s1") or rig.tasks["s1"].done())
                await rig.barrier()
                assert epoch.read(path) == (12 if number == errno.ENOSPC else 1)
                spell.undo()
                await until(lambda: epoch.read(path) == 12)
    finally:
        await rig.close()


async def test_small_outputs_are_deleted_from_a_disk_with_no_block_left(site, monkeypatch):
    ballast, remove = site.data("s1") / "outputs.ballast", OutputIndex.remove
    full = sqlite3.OperationalError("database or disk is full")
    full.sqlite_errorcode = sqlite3.SQLITE_FULL

    def needs_room(shelf, attempts):
        if ballast.exists() or len(attempts) > 10:
            raise full
        remove(shelf, attempts)

    keys = [OutputKey(0, n, n) for n in range(30)]
    async with rig_of(site) as rig:
        rig.announce(["s1", "s2"])
        await asyncio.gather(*(rig.worker.store(key, "out", b"small") for key in keys))
        assert ballast.stat().st_size
        monkeypatch.setattr(shutil, "disk_usage", lambda _: SimpleNamespace(free=0))
        await until(lambda: sum(space.full for space in rig.leader.of(m.OutputSpace)) >= 3)
        monkeypatch.setattr(OutputIndex, "remove", needs_room)
        rig.send(m.CollectOutputs(keys))
        assert len((await rig.ask(lambda t: m.CheckOutputs(t, keys, deep=True))).missing) == 30


async def test_staged_files_leave_room_on_the_disk_and_never_stop_dispatch(tmp_path, monkeypatch):
    site, size = make_site(tmp_path / "cluster", storage=2, output_bytes=10**6), 20 << 20

    def disk_usage(folder):
        """Each node has a disk of its own."""
        staged = sum(path.stat().st_size for path in folder.parent.glob("buffer/*"))
        return SimpleNamespace(free=(260 << 20) - staged, total=10**12)

    monkeypatch.setattr(shutil, "disk_usage", disk_usage)
    data = bytes(size)
    async with rig_of(site) as rig:
        with pytest.raises(NoRoom, match="disk is too full"):
            for copy in range(1, 9):
                await rig.tape.deliver(read_of(copy, data), data)
        assert len(rig.buffer_files()) >= 5
        await rig.stop("s1")
        rig.leader.heard.clear()
        await rig.start("s1")
        assert not any(space.full for space in rig.leader.of(m.OutputSpace))


@pytest.mark.parametrize("data", [LARGE, bytes(1_000)], ids=["large", "small"])
async def test_outputs_that_wait_for_room_do_not_keep_each_other_out(tmp_path, data):
    each_bytes, keys = len(data) + ROW_BYTES, [OutputKey(0, n, n) for n in range(1, 5)]
    site = make_site(tmp_path / "cluster", storage=3, output_bytes=each_bytes)
    async with rig_of(site) as rig:
        rig.announce(["s1", "s2"])
        await rig.worker.store(first := OutputKey(0, 0, 0), "out", data)
        short_of_room = set()
        rig.worker.on_short_of_room.append(lambda key, _: short_of_room.add(key))
        stores = [asyncio.create_task(rig.worker.store(key, "out", data)) for key in keys]
        await until(lambda: short_of_room)
        rig.announce()
        short_of_room.clear()
        await until(lambda: short_of_room == set(keys))
        assert await rig.listing("s3") == []
        rig.leader.broadcast(m.CollectOutputs([first]))
        for store in asyncio.as_completed(stores, timeout=60):
            await store
            done = [key for key, task in zip(keys, stores, strict=True) if task.done()]
            rig.leader.broadcast(m.CollectOutputs(done))


async def test_an_output_that_has_waited_for_room_says_when_it_has_some(tmp_path):
    site = make_site(tmp_path / "cluster", storage=2, output_bytes=len(LARGE) + ROW_BYTES)
    async with rig_of(site) as rig:
        await rig.worker.store(first := OutputKey(0, 0, 0), "out", LARGE)
        told = []
        rig.worker.on_short_of_room.append(lambda _, size: told.append(size))
        store = asyncio.create_task(rig.worker.store(OutputKey(0, 1, 1), "out", LARGE))
        await until(lambda: told)
        rig.leader.broadcast(m.CollectOutputs([first]))
        await store
        assert (told[0], told[-1]) == (len(LARGE), None)


async def test_an_output_with_one_copy_says_when_it_has_room_for_the_second(tmp_path, monkeypatch):
    site = make_site(tmp_path / "cluster", storage=2, output_bytes=10 * len(LARGE))
    check_room, drafting, full = outputs.Outputs._check_room, outputs.Outputs.drafting, []
    uploads = itertools.count()

    def breaks_off_once(area, key, *rest, new):
        if next(uploads):
            return drafting(area, key, *rest, new=new)
        area.hold(key, None)
        full.append(area)
        raise Unavailable("the upload broke off")

    def has_room(area, key, size):
        if area in full:
            raise NoRoom("another output has taken it")
        check_room(area, key, size)

    monkeypatch.setattr(outputs.Outputs, "drafting", breaks_off_once)
    monkeypatch.setattr(outputs.Outputs, "_check_room", has_room)
    async with rig_of(site) as rig:
        told = []
        rig.worker.on_short_of_room.append(lambda _, size: told.append(size))
        store = asyncio.create_task(rig.worker.store(KEY, "out", LARGE))
        await until(lambda: told)
        assert await rig.listing("s1") + await rig.listing("s2") == [KEY.attempt]
        full.clear()
        assert {receipt.node for receipt in (await store).receipts} == {"s1", "s2"}
        assert (told[0], told[-1]) == (len(LARGE), None)


async def test_room_that_is_held_and_not_used_comes_back(tmp_path, monkeypatch):
    monkeypatch.setattr(outputs, "HOLD_S", 0.01)
    area = outputs.Outputs(tmp_path / "outputs", 2 * len(LARGE), lambda _: None)
    area.hold(KEY, len(LARGE))
    with pytest.raises(NoRoom):
        area.hold(other := OutputKey(0, 2, 2), len(LARGE))
    await asyncio.sleep(0.02)
    area.hold(other, len(LARGE))
    await area.close()


async def test_a_small_output_s_receipts_are_renewed_on_full_nodes(tmp_path):
    site = make_site(tmp_path / "cluster", storage=2, output_bytes=100 + ROW_BYTES)
    async with rig_of(site) as rig:
        stored = await rig.worker.store(KEY, "out", bytes(100))
        again = await asyncio.wait_for(
            rig.worker.store(KEY, "out", bytes(100), stored.receipts), 30
        )
    assert {receipt.node for receipt in again.receipts} == {"s1", "s2"}


async def test_a_node_says_that_it_has_refused_an_output(tmp_path):
    site = make_site(tmp_path / "cluster", storage=2, output_bytes=2 * len(LARGE))
    async with rig_of(site) as rig:
        await rig.worker.store(KEY, "out", LARGE)
        async with running(rig.worker.store(OutputKey(0, 2, 2), "out", LARGE)):
            await until(
                lambda: any(s.short_of_room and not s.full for s in rig.leader.of(m.OutputSpace))
            )


@pytest.mark.parametrize("how", ["suspended", "short_of_room"])
async def test_outputs_that_can_no_longer_win_go_though_no_node_is_full(cluster, how):
    await cluster.run_task(1)
    await cluster.settled()
    if how == "suspended":
        cluster.command(ChangeCampaign(campaign="reco", verb="suspend"))
    else:
        cluster.context.set_tasks(0, np.array([1]), r.TaskState.ABANDONED, "", r.Cause.OWNER)
        space = m.OutputSpace(0, 10**9, False, True)
        cluster.engine.receive(cluster.now, cluster.live("s1").peer, [space])
    await until(lambda: not cluster.on_disk("s1"))


async def test_an_output_that_only_draining_nodes_could_take_fails(cluster, monkeypatch):
    for name in ("s3", "s4"):
        cluster.command(ChangeNode(node=name, verb="drain"))
    roster = cluster.engine._roster
    await until(lambda: sum(node.accepting for node in roster.directory.nodes) == 2)
    cluster.worker.update(roster.directory)

    def too_large(*_):
        raise TooLarge("it exceeds the whole area")

    monkeypatch.setattr(outputs.Outputs, "_check_room", too_large)
    with pytest.raises(TooLarge):
        await asyncio.wait_for(cluster.worker.store(KEY, "out", LARGE), 30)


async def test_outputs_that_a_restore_has_forgotten_go_only_when_the_operator_says_so(cluster):
    await cluster.commit([0])
    await cluster.run_task(1)
    await cluster.run_task(2, campaign=7)
    await cluster.hub.close()
    cluster.catalog.apply(r.RestoredFromBackup(0, first_id(2)))
    cluster.lead()
    await cluster.start()
    await cluster.run_task(3)
    await cluster.settled()
    advice = ways_to_tidy(cluster.context)
    assert [each for each in advice if "tidy" in each] == [
        "carousel node tidy s1",
        "carousel node tidy s2",
    ]
    cluster.command(ChangeNode(node="s1", verb="tidy"))
    await until(lambda: cluster.on_disk("s1") == [0, 3])
    await cluster.healthy([0])
    assert cluster.on_disk("s2") == [0, 1, 2, 3]
