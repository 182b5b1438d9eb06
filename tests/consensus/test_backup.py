"""`carousel backup`, `restore` and `replace-coordinator`."""

import json
import tarfile
from pathlib import Path
from unittest.mock import ANY

import pytest

from carousel.common import files
from carousel.consensus import backup
from carousel.consensus.interface import ANY_CAMPAIGN, BACKUP_PATH, Restored
from carousel.errors import BadInput, Conflict, Corrupt, Forbidden, VersionMismatch
from carousel.net import http, ports
from tests.support.logs import Rig, carousel, needs_etcd, started
from tests.support.sites import make_site


async def back_up(cluster: Rig, path: Path) -> str:
    """Of a checkpoint, and of a later entry that names a blob, whose name is returned."""
    leader = await cluster.write(3)
    await leader.checkpoint()
    blob = await leader.publish(b"a task list")
    await leader.append(b"named", (blob,))
    assert (await carousel(cluster.site, "backup", path))["sequence"] == len(leader.catalog)
    return blob


@pytest.mark.parametrize("size", [1, pytest.param(3, marks=needs_etcd)])
@pytest.mark.parametrize("wiped", [False, True], ids=["old disks", "every disk lost"])
async def test_a_restore_goes_back_and_says_what_it_lost(tmp_path, size: int, wiped: bool) -> None:
    path = tmp_path / "backup.tar"
    async with started(tmp_path, size) as cluster:
        blob = await back_up(cluster, path)
        saved = list((await cluster.leader()).catalog)
        with pytest.raises(Conflict, match=r"stop"):
            await carousel(cluster.site, "restore", path, "--yes")
        await cluster.kill(*cluster.coordinators)
        cluster.start(*cluster.coordinators)
        epoch = (await cluster.write(7)).term.epoch
        await cluster.kill(*cluster.coordinators)
        if wiped:
            await cluster.stop(*cluster.witnesses)
            for name in (*cluster.coordinators, *cluster.witnesses):
                cluster.wipe(name)
            cluster.start(*cluster.witnesses)

        report = await carousel(cluster.site, "restore", path, "--yes")
        assert report["lost_entries"] == (0 if wiped else 7)
        assert report["exact"] == (not wiped)
        del cluster.acknowledged[-7:]
        cluster.start(*cluster.coordinators)
        await cluster.settled()
        leader = await cluster.leader()
        assert leader.term.epoch >= report["epoch"] > epoch
        for keeper in cluster.keepers.values():
            assert keeper.catalog[:-1] == [*saved, b"restored"]
            restored = Restored(len(saved) + 1, report["epoch"], keeps_shares=False, at=ANY)
            restored.holds = True
            restored.redone = [ANY_CAMPAIGN] * wiped  # nothing is left to tell of redos
            assert restored in keeper.taken
            assert keeper.log.blobs.path(blob).read_bytes() == b"a task list"


@needs_etcd
async def test_the_last_coordinators_disk_is_a_backup(tmp_path: Path) -> None:
    path = tmp_path / "backup.tar"
    async with started(tmp_path) as cluster:
        await cluster.kill(*cluster.coordinators)
        cluster.wipe("c1")
        cluster.wipe("c2")
        await carousel(cluster.site, "backup", path, "--from-disk", "c3")
        report = await carousel(cluster.site, "restore", path, "--name", "c3", "--yes")
        assert (report["lost_entries"], report["exact"]) == (0, True)
        cluster.start(*cluster.coordinators)
        await cluster.settled()
        taken = (await cluster.leader()).taken
        assert [item.lossless for item in taken if isinstance(item, Restored)] == [True]


async def test_a_bad_backup_is_refused_and_changes_nothing(tmp_path: Path) -> None:
    good, bad = tmp_path / "good.tar", tmp_path / "bad.tar"
    async with started(tmp_path, 1) as cluster:
        site = cluster.site
        await back_up(cluster, good)
        assert good.stat().st_mode & 0o077 == 0
        with pytest.raises(Conflict, match="exists"):
            await carousel(site, "backup", good)
        async with http.session(site, "node") as session:
            with pytest.raises(Forbidden):
                await http.check(await session.get(site.url(site.coordinator("c1")) + BACKUP_PATH))
        await cluster.write(2)
        await cluster.stop("c1")

        data = good.read_bytes()
        for damaged, error in (
            (data.replace(b"a task list", b"a task lost"), Corrupt),
            (data.replace(b"named", b"maned"), Corrupt),
            (data[: -5 * tarfile.BLOCKSIZE], BadInput),
            (b"not a tar file", BadInput),
            (data.replace(b'"format":%d' % files.FORMAT, b'"format":9'), VersionMismatch),
        ):
            bad.write_bytes(damaged)
            with pytest.raises(error, match=r"bad\.tar"):
                await carousel(site, "restore", bad, "--yes")
        with pytest.raises(Conflict, match="is of the cluster"):
            backup.read(make_site(tmp_path / "other"), good)
        with pytest.raises(BadInput, match="--yes"):
            await carousel(site, "restore", good)
        assert (await carousel(site, "restore", good, "--dry-run"))["lost_entries"] == 2
        cluster.start("c1")
        await cluster.settled()


@needs_etcd
async def test_a_coordinator_is_replaced_at_a_new_address(tmp_path: Path) -> None:
    async with started(tmp_path, tls=True) as cluster:
        with pytest.raises(BadInput, match="host name"):
            await carousel(cluster.site, "replace-coordinator", "c1", "--host", "a b")
        await cluster.kill("c1")
        cluster.wipe("c1")
        port = ports.free_port()
        await carousel(
            cluster.site, "replace-coordinator", "c1", "--host", "127.0.0.3", "--port", port
        )
        cluster.start("c1")
        await cluster.settled()
        for name in ("c2", "c3"):  # status, relays and hints at the leader all go by this
            assert cluster.keepers[name].site.coordinator("c1").port == port
        await cluster.kill("c2")
        await cluster.settled()
        members = await cluster.keepers["c3"].log.membership.store.gateway.members()
        assert len(members) == 3
        assert [f"https://127.0.0.3:{port + 2}"] in (one.peer_urls for one in members)


async def test_commands_that_only_read_leave_a_folder_to_its_release(tmp_path: Path) -> None:
    path = tmp_path / "backup.tar"
    async with started(tmp_path, 1) as cluster:
        await cluster.stop("c1")
        marker = cluster.site.data("c1") / "consensus" / files.MARKER_FILE
        marker.write_text(old := json.dumps(json.loads(marker.read_text()) | {"version": 1}))
        await carousel(cluster.site, "backup", path, "--from-disk", "c1")
        await carousel(cluster.site, "restore", path, "--dry-run")
        assert marker.read_text() == old
        await carousel(cluster.site, "restore", path, "--yes")
        assert json.loads(marker.read_text())["version"] == files.FORMAT
