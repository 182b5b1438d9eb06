"""Copies that are bad, or only seem so, under the real core on real storage nodes."""

import contextlib
import errno
import os
import shutil
import sqlite3
from pathlib import Path

import pytest

from carousel.common import streams
from carousel.errors import CarouselError, Corrupt
from carousel.protocol.commands import ChangeNode
from carousel.storage import outputs
from carousel.storage.output_index import PAGE_BYTES, Layout, OutputIndex
from tests.support.sites import until
from tests.support.storage import fail_to_send_files, spoil_output
from tests.support.stored_outputs import TASKS, cluster

__all__ = ["cluster"]

LARGE = (0, 10, 20)
TABLE_LEAF = b"\x0d"


def layout(cluster, name: str) -> Layout:
    return Layout(cluster.site.data(name) / "outputs")


def aside(cluster, name: str) -> list[Path]:
    return sorted(cluster.site.data(name).glob("outputs.damaged*"))


def fail(number: int):
    raise OSError(number, os.strerror(number))


async def try_to_read(cluster, task: int, name: str) -> None:
    with contextlib.suppress(CarouselError):
        async for _ in cluster.operator.read_output(cluster.key(task), name):
            pass


async def restarted(cluster, name: str, incarnation: int) -> None:
    await until(lambda: cluster.live(name).facts.incarnation != incarnation)
    await until(lambda: cluster.live(name).peer is not None)


@pytest.mark.parametrize("long", [False, True], ids=["short", "long"])
async def test_a_read_error_that_passes_loses_no_copy(cluster, monkeypatch, long):
    await cluster.commit(LARGE)
    with monkeypatch.context() as trip:
        trip.setattr(streams, "read_back", lambda *_, **__: fail(errno.EIO))
        fail_to_send_files(trip)
        for task in LARGE:
            for name in ("s1", "s2"):
                await try_to_read(cluster, task, name)
        await until(lambda: cluster.outputs.degraded(0) == len(LARGE))
        await until(lambda: cluster.outputs._repair.failures >= len(LARGE))
        assert not cluster.outputs.lost(0)
        if long:
            trip.setattr(outputs, "UNREADABLE_S", 0)
            await until(lambda: cluster.outputs.lost(0) == len(LARGE))
            await cluster.settled()
    await until(lambda: not cluster.outputs.lost(0))
    await cluster.healthy(LARGE)


async def test_a_bad_copy_goes_once_two_others_are_known_and_the_last_one_never(cluster):
    await cluster.commit([0, 10])
    await cluster.settled()
    for task, name in ((0, "s1"), (10, "s1"), (10, "s2")):
        spoil_output(cluster.site, name, cluster.key(task).attempt)
    cluster.command(ChangeNode(node="s1", verb="drain"))  # so that no copy is mended there
    await try_to_read(cluster, 0, "s1")
    await until(lambda: cluster.outputs.lost(0) == 1 and not cluster.outputs.degraded(0))
    await until(lambda: 0 not in cluster.on_disk("s1"))
    assert all(layout(cluster, n).file(cluster.key(10).attempt).exists() for n in ("s1", "s2"))


async def test_a_file_that_can_be_neither_read_nor_removed_is_replaced(cluster, monkeypatch):
    await cluster.commit(LARGE)
    bad = layout(cluster, "s1").file(cluster.key(10).attempt)

    def damaged(real):
        def call(*args, **more):
            return fail(errno.EBADMSG) if bad in args else real(*args, **more)

        return call

    for name in ("stat", "open", "replace", "unlink"):
        monkeypatch.setattr(Path, name, damaged(getattr(Path, name)))
    monkeypatch.setattr(os, "replace", damaged(os.replace))
    cluster.hub.drop(cluster.live("s1").peer)
    await until(lambda: len(cluster.holders(10)) == 2 and "s1" not in cluster.holders(10))
    await cluster.healthy(LARGE)


async def test_files_that_vanish_under_a_running_node_are_missed_within_seconds(cluster):
    await cluster.commit(LARGE)
    await cluster.settled()
    shutil.rmtree(layout(cluster, "s1").folder / "large")
    files = lambda: list(cluster.site.folder.glob("data/*/outputs/large/*/*"))  # noqa: E731
    assert len(files()) == len(LARGE)
    await until(lambda: len(files()) == 2 * len(LARGE))
    await cluster.healthy(LARGE)


async def test_a_disk_that_is_emptied_under_a_running_node_is_filled_again(cluster):
    await cluster.commit(range(1, 9))
    incarnation = cluster.live("s1").facts.incarnation
    cluster.wipe("s1")
    await restarted(cluster, "s1", incarnation)
    await cluster.healthy(range(1, 9))


@pytest.mark.parametrize("running", [False, True])
@pytest.mark.parametrize("change", ["task = task - 1", "campaign = 64"])
async def test_a_row_whose_key_is_damaged_is_not_counted(cluster, change, running):
    await cluster.commit(range(5))
    await cluster.write_off("s3")
    await cluster.write_off("s4")  # so that the copy has to go back to the same node
    await cluster.settled()
    with contextlib.closing(sqlite3.connect(layout(cluster, "s1").database)) as db, db:
        db.execute(f"UPDATE outputs SET {change} WHERE task = 4")
    moves = []
    cluster.context.observers.append(lambda record, _: moves.append(type(record).__name__))
    if running and change.startswith("task"):
        cluster.outputs._list_all()
    else:
        cluster.hub.drop(cluster.live("s1").peer)
    await until(lambda: "OutputsMoved" in moves)
    await cluster.healthy(range(5))


async def test_a_database_that_fails_to_be_read_for_a_while_is_kept(cluster, monkeypatch):
    await cluster.commit(range(TASKS))
    incarnations = {name: cluster.live(name).facts.incarnation for name in ("s1", "s2")}
    error = sqlite3.DatabaseError("database disk image is malformed")
    error.sqlite_errorcode = sqlite3.SQLITE_CORRUPT
    refusals, pieces_of = [], streams.pieces_of

    def unreadable(*args, **more):
        refusals.append(args)
        raise error

    def pieces(path, *more):
        return fail(errno.EIO) if "outputs.sqlite" in str(path) else pieces_of(path, *more)

    with monkeypatch.context() as trip:
        trip.setattr(OutputIndex, "get_many", unreadable)
        trip.setattr(sqlite3, "connect", unreadable)
        trip.setattr(streams, "pieces_of", pieces)
        for name in incarnations:
            await try_to_read(cluster, 1, name)
        await until(lambda: len(refusals) > 6 or aside(cluster, "s1"))
        await until(lambda: cluster.outputs.degraded(0) == TASKS)
    for name, incarnation in incarnations.items():
        assert not aside(cluster, name)
        await restarted(cluster, name, incarnation)
    await cluster.healthy(range(TASKS))


@pytest.mark.parametrize("half", [0, 1], ids=["noticed", "unnoticed"])
async def test_a_zeroed_sector_on_each_holder_loses_no_output_that_one_can_read(cluster, half):
    await cluster.commit(range(TASKS))
    await cluster.take_away("s1", "s2")
    for name, task in (("s1", 3), ("s2", 37)):
        database = layout(cluster, name).database
        data = bytearray(database.read_bytes())
        pages = [at for at in range(0, len(data), PAGE_BYTES) if data.startswith(TABLE_LEAF, at)]
        at = next(at for at in pages if b"%d," % task * 3 in data[at : at + PAGE_BYTES])
        at += half * PAGE_BYTES // 2
        data[at : at + PAGE_BYTES // 2] = bytes(PAGE_BYTES // 2)
        database.write_bytes(data)
        cluster.launch(name)
    await until(lambda: aside(cluster, "s1") and aside(cluster, "s2"))
    await cluster.start()
    await until(lambda: not cluster.outputs.degraded(0) and not cluster.outputs.lost(0))
    await cluster.healthy(range(TASKS))


async def test_a_database_that_is_damaged_twice_is_set_aside_twice(cluster):
    await cluster.commit(range(12))
    for count in (1, 2):
        await cluster.take_away("s1")
        layout(cluster, "s1").database.write_bytes(b"%d" % count * 5_000)
        await cluster.start("s1")
        await cluster.healthy(range(12))
    kept = [Layout(folder).database.read_bytes() for folder in aside(cluster, "s1")]
    assert kept == [b"1" * 5_000, b"2" * 5_000]


async def test_the_first_read_of_a_rotted_copy_has_it_made_again(cluster):
    await cluster.commit([0])
    await cluster.settled()
    spoil_output(cluster.site, "s1", cluster.key(0).attempt)
    with pytest.raises(Corrupt):
        [chunk async for chunk in cluster.operator.read_output(cluster.key(0), "s1")]
    await until(
        lambda: cluster.on_disk("s3") or cluster.on_disk("s4") or cluster.outputs.degraded(0)
    )
    await cluster.healthy([0])
