"""A single coordinator's log is damaged on its disk."""

import builtins
import errno
import shutil
from pathlib import Path

import pytest

from carousel.consensus import backup, local, room
from carousel.errors import Unavailable
from tests.support.logs import Rig, carousel, started


def rot(cluster: Rig, text: bytes) -> Path:
    folder = cluster.site.data("c1") / "consensus"
    paths = *folder.glob("seed"), *folder.glob("live/*")
    (path,) = (it for it in paths if text in it.read_bytes())
    with path.open("r+b") as file:
        file.seek(path.read_bytes().index(text))
        file.write(bytes(len(text)))
    return path


async def test_the_entries_before_damage_to_the_seed_are_saved(tmp_path: Path) -> None:
    async with started(tmp_path, 1) as cluster:
        await cluster.write(9)
        await cluster.stop("c1")
        cluster.start("c1")
        await cluster.write(1)
        await cluster.stop("c1")
        rot(cluster, cluster.acknowledged[8])
        site, path = cluster.site, tmp_path / "rest.tar"
        manifest, left_out = await backup.copy_from_disk(site, "c1", site.data("c1"), path)
        assert (manifest.sequence, left_out) == (8, 3)
        assert (await carousel(site, "restore", path, "--yes"))["lost_entries"] == 3
        del cluster.acknowledged[8:]
        cluster.start("c1")
        await cluster.settled()


@pytest.mark.parametrize("finder", ["backup", "scrub", "stop"])
async def test_damage_is_mended_from_memory(tmp_path: Path, monkeypatch, finder: str) -> None:
    if finder == "scrub":
        monkeypatch.setattr(local, "SCRUB_S", 0.01, raising=False)
    async with started(tmp_path, 1) as cluster:
        await (await cluster.write(3)).checkpoint()
        await cluster.write(5)
        seed = rot(cluster, cluster.acknowledged[6]).parents[1] / "seed"
        if finder == "backup":
            assert (await carousel(cluster.site, "backup", tmp_path / "all.tar"))["sequence"] == 9
        if finder != "stop":
            await cluster.until(seed.exists)  # the checkpoint had removed it
        await cluster.write(2)
        await cluster.stop("c1")
        cluster.start("c1")
        await cluster.settled()


async def test_nothing_follows_damage_that_there_is_no_room_to_mend(tmp_path, monkeypatch) -> None:
    async with started(tmp_path, 1) as cluster:
        leader = await cluster.write(5)
        rot(cluster, cluster.acknowledged[2])
        usage = room.shutil.disk_usage(tmp_path)._replace(free=10**6)
        with monkeypatch.context() as patch:
            patch.setattr(room.shutil, "disk_usage", lambda _: usage)
            with pytest.raises(Unavailable):
                await backup.download(cluster.site, tmp_path / "all.tar")
            await cluster.all_wait_for("room on the disk")
            assert leader.term is None
        await cluster.settled()


async def test_a_read_only_disk_gives_a_backup(tmp_path: Path, monkeypatch) -> None:
    def read_only(path, mode="r", *more, real=builtins.open, **options):
        if str(path).startswith(str(data)) and mode.strip("rb"):
            raise OSError(errno.EROFS, "Read-only file system")
        return real(path, mode, *more, **options)

    async with started(tmp_path, 1) as cluster:
        await cluster.stop("c1")
        data = cluster.site.data("c1")
        monkeypatch.setattr(builtins, "open", read_only)
        monkeypatch.setattr("io.open", read_only)
        manifest, _ = await backup.copy_from_disk(cluster.site, "c1", data, tmp_path / "all.tar")
        assert manifest.sequence == 1


async def test_another_log_that_is_put_in_its_place_is_no_damage(tmp_path: Path) -> None:
    async with started(tmp_path, 1) as cluster:
        await cluster.write(3)
        await cluster.stop("c1")
        other = shutil.copytree(data := cluster.site.data("c1"), tmp_path / "other")
        cluster.start("c1")
        await cluster.write(1)
        data.rename(tmp_path / "aside")
        other.rename(data)
        seed = (data / "consensus/seed").read_bytes()
        await cluster.stop("c1")
        assert (data / "consensus/seed").read_bytes() == seed
