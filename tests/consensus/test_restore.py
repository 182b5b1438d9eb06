"""A restore among other logs: which one wins, and what the report may claim."""

import os
import resource
import shutil
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from carousel.config import Site
from carousel.consensus import backup, gate
from carousel.consensus import restore as restoring
from carousel.errors import Unavailable
from carousel.protocol.base import first_id
from carousel.site import init
from tests.support.logs import Rig, carousel, needs_etcd, started


async def restart(cluster: Rig) -> None:
    await cluster.kill(*cluster.keepers)
    cluster.start(*cluster.coordinators)
    await cluster.settled()


@contextmanager
def out_of_sight(cluster: Rig, *names: str) -> Iterator[None]:
    for name in names:
        cluster.site.data(name).rename(cluster.site.folder / name)
    yield
    for name in names:
        (cluster.site.folder / name).rename(cluster.site.data(name))


async def restore_unheard(cluster: Rig, path: Path) -> None:
    """Restore as 0.4.0 would while the witnesses were down."""
    await cluster.stop(*cluster.witnesses)
    with out_of_sight(cluster, "c2", "c3", *cluster.witnesses):
        await carousel(cluster.site, "restore", path, "--name", "c1", "--yes")
    cluster.start(*cluster.witnesses)


@needs_etcd
@pytest.mark.parametrize("others", ["here", "on other hosts", "in other bundles"])
async def test_a_restore_that_the_others_could_miss_is_refused(tmp_path, monkeypatch, others):
    monkeypatch.setattr(restoring, "STARTING_S", 0)
    path = tmp_path / "backup.tar"
    async with started(tmp_path) as cluster:
        site, config = cluster.site, cluster.site.cluster
        await carousel(site, "backup", path)
        await cluster.kill(*cluster.coordinators, "s2", "s3")
        hidden = ["s2", "s3"] + ["c2", "c3"] * (others != "here")
        if others == "on other hosts":
            far = [replace(node, host="127.0.0.2") for node in config.coordinator[1:]]
            site = init.save(
                site.folder, replace(config, coordinator=[config.coordinator[0], *far])
            )
        if others == "in other bundles":
            site = Site(shutil.copytree(site.folder, tmp_path / "c1", ignore=lambda *_: hidden))
        before = (seed := site.data("c1") / "consensus" / "seed").exists() and seed.read_bytes()
        with out_of_sight(cluster, *hidden), pytest.raises(Unavailable, match="s2, s3"):
            await restoring.restore(site, "c1", site.data("c1"), path)
        assert (seed.exists() and seed.read_bytes()) == before
        init.save(cluster.site.folder, config)
        with out_of_sight(cluster, "s3"):
            await carousel(cluster.site, "restore", path, "--yes")
        cluster.start("c2", "c3", "s2", "s3")
        await cluster.all_wait_for("c1: the witnesses know of a restore")


@needs_etcd
async def test_a_restore_waits_for_witnesses_that_are_starting(tmp_path, monkeypatch) -> None:
    async def start_it(site, name, ask) -> bool:
        if name in stopped:
            stopped.remove(name)
            cluster.start(name)
        return False

    async with started(tmp_path) as cluster:
        await carousel(cluster.site, "backup", path := tmp_path / "backup.tar")
        await cluster.kill(*cluster.coordinators, *(stopped := [*cluster.witnesses]))
        monkeypatch.setattr(restoring, "tell_stopped", start_it)
        assert (await restoring.restore(cluster.site, "c1", cluster.site.data("c1"), path)).exact


@needs_etcd
@pytest.mark.parametrize("overtaken", [True, False])
async def test_a_restore_that_no_witness_heard_of_holds_unless_it_is_overtaken(
    tmp_path: Path, overtaken: bool
) -> None:
    path = tmp_path / "backup.tar"
    async with started(tmp_path) as cluster:
        await carousel(cluster.site, "backup", path)
        await cluster.write(3)
        await cluster.settled()
        await cluster.kill(*cluster.coordinators)
        await restore_unheard(cluster, path)
        if overtaken:
            cluster.start("c2", "c3")
            await cluster.write(5)
            await cluster.kill("c2", "c3")
        else:
            del cluster.acknowledged[-4:]
        cluster.start("c1")
        await cluster.all_wait_for("a majority")
        cluster.start("c2", "c3")
        await cluster.settled()
        await restart(cluster)
        assert (b"restored" in (await cluster.leader()).catalog) != overtaken


@needs_etcd
async def test_a_restore_that_knew_nothing_of_a_later_log_waits_for_a_decision(tmp_path) -> None:
    path = tmp_path / "backup.tar"
    async with started(tmp_path) as cluster:
        await carousel(cluster.site, "backup", path)
        await restart(cluster)
        await cluster.kill(*cluster.coordinators)
        cluster.wipe("c1")
        await restore_unheard(cluster, path)
        cluster.start("c1")
        await cluster.all_wait_for("a majority")
        cluster.start("c2", "c3")
        await cluster.all_wait_for("restore again while the storage nodes run")
        await cluster.stop("c1", "c2", "c3")
        report = await carousel(cluster.site, "restore", path, "--name", "c1", "--yes")
        assert (report["lost_entries"], report["exact"]) == (1, True)
        del cluster.acknowledged[-1:]
        await restart(cluster)
        assert b"restored" in (await cluster.leader()).catalog


@needs_etcd
async def test_a_restored_coordinator_that_is_slow_is_not_passed_over(tmp_path, monkeypatch):
    path, tries, secure = tmp_path / "backup.tar", [], gate.Gate._secure

    async def slow(self):
        tries.append(self._name)
        if self._name == "c1" and len(tries) < 20:
            raise Unavailable("its bulk files to spread")
        return await secure(self)

    async with started(tmp_path) as cluster:
        await carousel(cluster.site, "backup", path)
        await cluster.kill(*cluster.coordinators)
        await carousel(cluster.site, "restore", path, "--name", "c1", "--yes")
        monkeypatch.setattr(gate.Gate, "_secure", slow)
        monkeypatch.setattr(gate, "TURN_S", 0, raising=False)
        cluster.start("c1")
        await cluster.all_wait_for("a majority")
        cluster.start("c2", "c3")
        await cluster.settled()
        assert b"restored" in (await cluster.leader()).catalog


@needs_etcd
@pytest.mark.parametrize("dropped", [False, True])
async def test_the_others_wait_for_a_restore_that_the_witnesses_know_of(tmp_path, dropped) -> None:
    path = tmp_path / "backup.tar"
    async with started(tmp_path) as cluster:
        await carousel(cluster.site, "backup", path)
        await cluster.kill(*cluster.coordinators)
        await carousel(cluster.site, "restore", path, "--name", "c1", "--yes")
        await cluster.stop(*cluster.witnesses)
        cluster.start("c2", "c3", *cluster.witnesses)
        await cluster.all_wait_for("c1: the witnesses know of a restore")
        if dropped:
            cluster.wipe("c1")
        cluster.start("c1")
        await cluster.settled()
        assert (b"restored" in (await cluster.leader()).catalog) != dropped
        await cluster.kill(*cluster.coordinators)
        cluster.start("c2", "c3")
        await cluster.settled()


@needs_etcd
async def test_a_restore_tells_the_stopped_witnesses_on_its_machine(tmp_path) -> None:
    path = tmp_path / "backup.tar"
    async with started(tmp_path) as cluster:
        await carousel(cluster.site, "backup", path)
        await cluster.kill(*cluster.coordinators, *cluster.witnesses)
        await carousel(cluster.site, "restore", path, "--name", "c1", "--yes")
        cluster.start("c2", "c3", *cluster.witnesses)
        await cluster.until(lambda: "a restore" in (cluster.waiting()["c2"] or "a restore"))
        assert cluster.waiting()["c2"]
        cluster.start("c1")
        await cluster.settled()
        assert b"restored" in (await cluster.leader()).catalog


@needs_etcd
async def test_the_count_is_exact_only_for_a_backup_of_the_same_log(tmp_path: Path) -> None:
    early, late, since = (tmp_path / f"{name}.tar" for name in ("early", "late", "since"))

    async def losses(path: Path) -> tuple[int, bool]:
        report = await carousel(cluster.site, "restore", path, "--dry-run")
        return report["lost_entries"], report["exact"]

    async with started(tmp_path) as cluster:
        await carousel(cluster.site, "backup", early)
        await cluster.write(20)
        await carousel(cluster.site, "backup", late)
        await cluster.kill(*cluster.coordinators)
        await carousel(cluster.site, "restore", early, "--yes")
        assert await losses(late) == (0, True)  # that restore has not been started
        del cluster.acknowledged[-20:]
        await restart(cluster)
        await carousel(cluster.site, "backup", since)
        await restart(cluster)
        await cluster.kill(*cluster.coordinators)
        for name in cluster.coordinators:
            cluster.wipe(name)
        assert await losses(late) == (0, False)
        assert await losses(since) == (1, True)


@needs_etcd
@pytest.mark.parametrize("named", [2, 4], ids=["the new ones were added later", "all are named"])
async def test_former_witnesses_vouch_for_nothing(tmp_path: Path, named: int) -> None:
    path = tmp_path / "backup.tar"
    async with started(tmp_path, storage=4) as cluster:
        folder, whole = cluster.site.folder, cluster.site.cluster
        for witnesses in (["s1", "s2"], ["s3", "s4"]):
            await cluster.kill(*cluster.coordinators)
            cluster.site = init.save(folder, replace(whole, witnesses=witnesses))
            await restart(cluster)
            if not path.exists():
                await carousel(cluster.site, "backup", path)
        epoch = (await cluster.leader()).term.epoch
        await cluster.kill(*cluster.coordinators)
        cluster.wipe("c1")
        saved = replace(whole, witnesses=["s1", "s2"], storage=whole.storage[:named])
        report = await carousel(init.save(folder, saved), "restore", path, "--dry-run")
        assert not report["exact"] and report["epoch"] > epoch


async def test_a_disk_that_lacks_a_bulk_file_is_a_backup_up_to_there(tmp_path: Path) -> None:
    path = tmp_path / "backup.tar"
    async with started(tmp_path, 1) as cluster:
        leader = await cluster.write(3)
        saved, blob = list(leader.catalog), await leader.publish(b"a task list")
        await leader.append(b"named", (blob,))
        await leader.append(b"later")
        await cluster.stop("c1")
        leader.log.blobs.path(blob).unlink()
        assert (await carousel(cluster.site, "backup", path, "--from-disk", "c1"))["sequence"] == 4
        assert (await carousel(cluster.site, "restore", path, "--yes"))["lost_entries"] == 2
        cluster.start("c1")
        assert (await cluster.leader()).catalog == [*saved, b"restored"]


async def test_a_backup_opens_one_bulk_file_at_a_time(tmp_path: Path) -> None:
    async with started(tmp_path, 1) as cluster:
        leader = await cluster.leader()
        await leader.append(b"named", tuple([await leader.publish(b"%d" % n) for n in range(150)]))
        await cluster.stop("c1")
        soft, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (len(os.listdir("/proc/self/fd")) + 100, hard))
        try:
            saved = await carousel(cluster.site, "backup", tmp_path / "b.tar", "--from-disk", "c1")
        finally:
            resource.setrlimit(resource.RLIMIT_NOFILE, (soft, hard))
        assert saved["sequence"] == 2


async def test_a_wrong_clock_does_not_use_up_the_epochs(tmp_path: Path, monkeypatch) -> None:
    path = tmp_path / "backup.tar"
    async with started(tmp_path, 1) as cluster:
        with monkeypatch.context() as patch:
            patch.setattr(backup, "time", SimpleNamespace(time=lambda: 0.0))
            await carousel(cluster.site, "backup", path)
        await cluster.stop("c1", *cluster.witnesses)
        epochs = [
            (await carousel(cluster.site, "restore", path, "--yes"))["epoch"] for _ in range(20)
        ]
        assert epochs == sorted({*epochs}) and first_id(epochs[-1] + 10**6) < 2**63
