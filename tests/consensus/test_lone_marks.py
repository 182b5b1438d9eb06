"""A single coordinator on an old copy of its folder, and the witnesses that tell it."""

import asyncio
import shutil
from pathlib import Path

import pytest
from msgspec.structs import replace

from carousel.consensus import frames
from carousel.consensus.interface import Entry
from carousel.consensus.witness import Ask, Witness
from carousel.net import ports
from carousel.site import init
from tests.support.logs import OLD, Rig, answering, carousel, rig, serve_old_copy, started


async def leave_old_copy(cluster: Rig) -> None:
    await cluster.stop("c1")
    cluster.copy_disk("c1")
    cluster.start("c1")
    await cluster.write(5)
    await cluster.stop("c1")
    cluster.roll_back("c1")


async def test_it_begins_no_term_until_half_of_the_witnesses_have_answered(tmp_path: Path) -> None:
    async with started(tmp_path, 1) as cluster:
        await cluster.stop("s3")
        await leave_old_copy(cluster)
        await cluster.stop("s1", "s2")
        cluster.start("c1", "s3")
        await cluster.all_wait_for("2 of the witnesses (s1, s2 not answering)")
        cluster.start("s1")
        await cluster.all_wait_for(OLD)


async def test_it_waits_for_the_last_witness_if_another_may_have_gone_back_with_it(tmp_path):
    async with started(tmp_path, 1) as cluster:
        await cluster.stop("s3")
        for name in "c1", "s1":  # as when they share a machine
            cluster.copy_disk(name)
        await cluster.write(3)
        await cluster.stop_all()
        for name in "c1", "s1":
            cluster.roll_back(name)
        cluster.start("c1", "s1", "s3")
        await cluster.until(lambda: cluster.keepers["c1"].term or "s2: " in str(cluster.waiting()))
        assert str(cluster.waiting()["c1"]).startswith("the witnesses s2: ")
        cluster.start("s2")
        await cluster.all_wait_for(OLD)


@pytest.mark.parametrize("made_by", ["init", "restore", "a change of witnesses"])
async def test_a_copy_of_a_folder_that_has_yet_to_start_waits_for_it_too(tmp_path, made_by):
    path = tmp_path / "backup.tar"
    async with rig(tmp_path, 1, storage=4) as cluster:

        def name_witnesses(*names: str) -> None:
            init.save(cluster.site.folder, replace(cluster.site.cluster, witnesses=[*names]))

        name_witnesses(*(["s4"] if "change" in made_by else ["s1", "s2", "s3"]))
        cluster.start(*(nodes := ["s1", "s2", "s3", "s4"]))
        await answering(cluster, nodes)
        if made_by != "init":
            cluster.start("c1")
            await cluster.write(1)
            await carousel(cluster.site, "backup", path)
            await cluster.stop("c1")
        if made_by == "restore":
            await carousel(cluster.site, "restore", path, "--yes")
        name_witnesses("s1", "s2", "s3")
        for name in "c1", "s1":
            cluster.copy_disk(name)
        cluster.start("c1")
        await cluster.leader()
        await cluster.stop("s3")
        cluster.wipe("s3")  # as if it had gone before the first mark
        await cluster.write(3)
        await cluster.stop("c1", "s1", "s2")
        for name in "c1", "s1":
            cluster.roll_back(name)
        cluster.start("c1", "s1", "s3")
        await cluster.until(lambda: cluster.keepers["c1"].term or "s2: " in str(cluster.waiting()))
        assert not cluster.keepers["c1"].term
        cluster.start("s2")
        await cluster.all_wait_for(OLD)


@pytest.mark.parametrize("restored", [False, True])
@pytest.mark.parametrize("cure", ["an empty disk", "gone_witnesses"])
async def test_it_gets_over_a_power_cut_that_destroys_a_witness(tmp_path, cure, restored) -> None:
    async with started(tmp_path, 1) as cluster:
        await carousel(cluster.site, "backup", path := tmp_path / "backup.tar")
        await cluster.stop_all()
        cluster.wipe("s2")
        if restored:
            await carousel(cluster.site, "restore", path, "--yes")
        cluster.start("c1", "s1", "s3")
        await cluster.all_wait_for("the witnesses s2: ")
        if cure == "an empty disk":
            cluster.start("s2")
        else:
            await cluster.stop("c1")
            fewer = replace(cluster.site.cluster, witnesses=["s1", "s3"], gone_witnesses=["s2"])
            init.save(cluster.site.folder, fewer)
            cluster.start("c1")
        await cluster.settled()


async def test_a_fork_that_has_grown_longer_is_still_an_old_copy(tmp_path: Path) -> None:
    async with started(tmp_path, 1) as cluster:
        await serve_old_copy(cluster, lost=5)
        await cluster.write(20)
        await cluster.stop("c1")
        cluster.start("c1", "s3")
        await cluster.all_wait_for("has seen another entry 6")


async def test_a_longer_log_from_before_a_restore_is_an_old_copy(tmp_path: Path) -> None:
    path = tmp_path / "backup.tar"
    async with started(tmp_path, 1) as cluster:
        await carousel(cluster.site, "backup", path)
        await cluster.write(20)
        await cluster.stop("c1")
        cluster.copy_disk("c1")
        await carousel(cluster.site, "restore", path, "--yes")
        cluster.start("c1")
        await cluster.write(1)
        await cluster.stop("c1")
        cluster.roll_back("c1")
        cluster.start("c1")
        await cluster.all_wait_for("has been restored")


async def test_a_restore_that_is_left_aside_is_dropped(tmp_path: Path) -> None:
    path, aside = tmp_path / "backup.tar", tmp_path / "aside"
    async with started(tmp_path, 1) as cluster:
        await carousel(cluster.site, "backup", path)
        await cluster.stop("c1")
        await carousel(cluster.site, "restore", path, "--data", aside, "--yes")
        cluster.start("c1")
        await cluster.settled()
        await cluster.stop("c1")
        cluster.wipe("c1")
        aside.rename(cluster.site.data("c1"))
        cluster.start("c1")
        await cluster.all_wait_for(OLD)


async def test_an_entry_is_marked_before_it_is_acknowledged(tmp_path: Path) -> None:
    async with started(tmp_path, 1) as cluster:
        for _ in range(5):
            head = (await cluster.write(1)).term.head
            folders = [cluster.site.data(name) / "witness" for name in cluster.witnesses]
            witnesses = [Witness(folder, cluster.site.cluster.id) for folder in folders]
            assert [(await one.answer(Ask())).mark for one in witnesses].count(head) >= 2


async def test_it_acknowledges_nothing_that_a_start_could_miss(tmp_path: Path) -> None:
    async with started(tmp_path, 1) as cluster:
        await cluster.stop("s1", "s2")
        cluster.copy_disk("c1")
        writing = asyncio.create_task(cluster.write(1))
        await cluster.until(lambda: writing.done() or cluster.waiting()["c1"])
        assert not writing.done() and "start s1, s2" in cluster.waiting()["c1"]
        await carousel(cluster.site, "backup", tmp_path / "backup.tar")
        cluster.start("s2")
        await writing
        await cluster.stop("c1", "s3")
        cluster.roll_back("c1")
        cluster.start("c1", "s1")
        await cluster.all_wait_for(OLD)


async def test_it_gives_a_backup_while_it_waits_for_its_witnesses(tmp_path: Path) -> None:
    async with started(tmp_path, 1) as cluster:
        await cluster.stop("c1", "s1", "s2")
        cluster.start("c1")
        await cluster.all_wait_for("2 of the witnesses")
        assert (await carousel(cluster.site, "backup", tmp_path / "backup.tar"))["sequence"] == 1


async def test_it_follows_witnesses_to_new_addresses(tmp_path: Path) -> None:
    async with started(tmp_path, 1) as cluster:
        await cluster.stop(*cluster.witnesses)
        moved = [replace(node, port=ports.free_port()) for node in cluster.site.cluster.storage]
        cluster.site = init.save(cluster.site.folder, replace(cluster.site.cluster, storage=moved))
        cluster.start(*cluster.witnesses)
        writing = asyncio.create_task(cluster.write(1))
        await cluster.until(writing.done)
        await writing


async def test_it_starts_only_with_both_of_two_witnesses(tmp_path: Path) -> None:
    async with started(tmp_path, 1, storage=2) as cluster:
        await cluster.stop("s1")
        cluster.copy_disk("c1")
        await cluster.write(1)
        await cluster.stop("c1")
        cluster.roll_back("c1")
        await cluster.stop("s2")
        cluster.start("c1", "s1")
        await cluster.all_wait_for("2 of the witnesses (s2 not answering)")
        cluster.start("s2")
        await cluster.all_wait_for(OLD)


async def test_it_runs_no_etcd_whatever_the_file_says(tmp_path: Path) -> None:
    async with rig(tmp_path, 1) as cluster:
        init.save(cluster.site.folder, replace(cluster.site.cluster, consensus="etcd"))
        cluster.start("c1", *cluster.witnesses)
        await cluster.settled()
        assert not list(cluster.site.data("c1").rglob("*.wal"))


@pytest.mark.parametrize("torn", [slice(0), slice(20), slice(500), slice(-9), slice(500, None)])
async def test_it_returns_at_16_mb_whatever_its_log(tmp_path, monkeypatch, torn) -> None:
    usage = shutil.disk_usage(tmp_path)

    def leave_free(free_bytes: int) -> None:
        monkeypatch.setattr(shutil, "disk_usage", lambda _: usage._replace(free=free_bytes))

    async with started(tmp_path, 1) as cluster:
        leader, folder = await cluster.leader(), cluster.site.data("c1") / "consensus"
        for _ in range(8):
            await leader.append(bytes(10**6))
        head = leader.term.head
        await cluster.stop("c1")
        link = frames.encode_link(head.digest, Entry(head.sequence + 1, bytes(1_000)))
        head = replace(head, sequence=head.sequence + 1, digest=frames.digest_of(link))
        with max((folder / "live").iterdir()).open("ab") as file:
            file.write((link + frames.encode_head(head))[torn])
        leave_free(15 * 10**6)
        cluster.start("c1")
        await cluster.all_wait_for("it needs 16 MB free")
        leave_free(17 * 10**6)
        for checkpoints in (False, True):
            leader = await cluster.write(2)
            if checkpoints:
                await leader.checkpoint()
            await cluster.write(2)
            await cluster.stop("c1")
            cluster.start("c1")
            await cluster.settled()
        kept = [*folder.glob("seed"), *folder.glob("live/*")]
        assert sum(path.stat().st_size for path in kept) < 10**6
