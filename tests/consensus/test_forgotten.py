"""A restore holds the campaigns whose redos it forgets, and all of them if nothing can tell."""

import asyncio
from pathlib import Path

import pytest
from msgspec.structs import replace

from carousel.consensus import forgotten
from carousel.consensus.interface import ANY_CAMPAIGN, Entry, Restored
from carousel.site import init
from tests.support.logs import Rig, answering, carousel, needs_etcd, started

REDONE = 7
sizes = pytest.mark.parametrize("size", [1, pytest.param(3, marks=needs_etcd)])


async def lose_a_redo(cluster: Rig) -> Path:
    """Return the backup. It leaves everything down, and the coordinators with no disks."""
    path, leader = cluster.site.folder / "backup.tar", await cluster.write(3)
    await carousel(cluster.site, "backup", path)
    await leader.term.append(Entry(len(leader.catalog) + 1, b"redo", redone=[REDONE]))
    await cluster.stop_all()
    for name in cluster.coordinators:
        cluster.wipe(name)
    return path


async def held(cluster: Rig) -> set[int]:
    cluster.start(*cluster.coordinators)
    taken = (await cluster.write(1)).taken
    return {number for item in taken if isinstance(item, Restored) for number in item.redone}


@sizes
async def test_witnesses_that_start_after_the_restore_tell_of_the_redo(tmp_path, size) -> None:
    async with started(tmp_path, size) as cluster:
        report = await carousel(cluster.site, "restore", await lose_a_redo(cluster), "--yes")
        cluster.start(*cluster.witnesses)
        assert await held(cluster) == {REDONE} and not report["redos_known"]


@sizes
async def test_all_are_held_if_nothing_can_tell_and_by_a_second_restore_too(tmp_path, size) -> None:
    async with started(tmp_path, size) as cluster:
        path = await lose_a_redo(cluster)
        for name in cluster.witnesses:
            cluster.wipe(name)
        cluster.start(*cluster.witnesses)
        await answering(cluster, cluster.witnesses)
        for _ in range(2):
            await carousel(cluster.site, "restore", path, "--yes")
            assert await held(cluster) == {ANY_CAMPAIGN}
            await cluster.stop(*cluster.coordinators)


async def test_witnesses_that_are_behind_the_backup_vouch_for_nothing(tmp_path) -> None:
    async with started(tmp_path, 1) as cluster:
        for name in cluster.witnesses:
            cluster.copy_disk(name)
        path = await lose_a_redo(cluster)
        for name in cluster.witnesses:
            cluster.roll_back(name)
        cluster.start(*cluster.witnesses)
        await answering(cluster, cluster.witnesses)
        report = await carousel(cluster.site, "restore", path, "--yes")
        assert not report["exact"] and await held(cluster) == {ANY_CAMPAIGN}


@sizes
@pytest.mark.parametrize("comes", [True, False])
async def test_a_restarted_witness_does_not_speak_for_a_late_one(
    tmp_path, monkeypatch, size, comes
) -> None:
    monkeypatch.setattr(forgotten, "LATE_S", 600 * comes, raising=False)
    path = tmp_path / "backup.tar"
    async with started(tmp_path, size) as cluster:
        await cluster.stop("s2")
        leader = await cluster.write(1)  # so that both others have the backup's last mark
        await carousel(cluster.site, "backup", path)
        await cluster.stop("s3")
        cluster.copy_disk("s1")
        cluster.start("s2")
        await leader.term.append(Entry(len(leader.catalog) + 1, b"redo", redone=[REDONE]))
        await cluster.stop_all()
        for name in cluster.coordinators:
            cluster.wipe(name)
        cluster.roll_back("s1")
        await carousel(cluster.site, "restore", path, "--yes")
        cluster.start("s1", "s3")
        if size == 1 and not comes:  # a single coordinator waits until it is called gone
            fewer = replace(cluster.site.cluster, witnesses=["s1", "s3"], gone_witnesses=["s2"])
            init.save(cluster.site.folder, fewer)
        holds = asyncio.create_task(held(cluster))
        if comes:
            await cluster.until(lambda: holds.done() or "witnesses s2" in str(cluster.waiting()))
            cluster.start("s2")
        assert await holds == {REDONE if comes else ANY_CAMPAIGN}
