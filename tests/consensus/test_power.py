"""Power cuts: all that a node has written, but not fsynced, is gone."""

import os
import shutil
import stat
from collections.abc import Iterator
from pathlib import Path

import pytest

from carousel.consensus import witness
from carousel.consensus.peers import Phase
from tests.consensus.rig import Rig, needs_etcd, started
from tests.consensus.test_gate import lose_entries


class Disks:
    """Remembers each file's bytes and each folder's entries as of its last fsync in this process.

    etcd's own files are written by another, and so do not survive.
    """

    def __init__(self) -> None:
        self.synced: dict[int, bytes | dict[str, tuple[int, bool]]] = {}  # by inode
        self.pinned: dict[int, int] = {}  # open, so that no inode's number is used again

    def sync(self, file) -> None:
        path = Path(f"/proc/self/fd/{file if isinstance(file, int) else file.fileno()}")
        inode, is_folder = self._pin(path)
        if not is_folder:
            self.synced[inode] = path.read_bytes()
            return
        entries = {}
        for entry in path.iterdir():
            try:
                entries[entry.name] = self._pin(entry)
            except FileNotFoundError:
                continue
        self.synced[inode] = entries

    def cut(self, cluster: Rig, *names: str) -> None:
        """Of nodes that are down."""
        for folder in map(cluster.site.data, names):
            inode = folder.stat().st_ino
            shutil.rmtree(folder)
            self._restore(folder, inode, True)

    def _restore(self, path: Path, inode: int, is_folder: bool) -> None:
        if not is_folder:
            path.write_bytes(self.synced.get(inode, b""))
            return
        path.mkdir()
        for name, entry in self.synced.get(inode, {}).items():
            self._restore(path / name, *entry)

    def _pin(self, path: Path) -> tuple[int, bool]:
        descriptor = os.open(path, os.O_PATH)
        found = os.fstat(descriptor)
        if self.pinned.setdefault(found.st_ino, descriptor) != descriptor:
            os.close(descriptor)
        return found.st_ino, stat.S_ISDIR(found.st_mode)


@pytest.fixture
def disks(monkeypatch) -> Iterator[Disks]:
    disks = Disks()
    for call in ("fsync", "fdatasync"):
        monkeypatch.setattr(os, call, disks.sync)
    yield disks
    for descriptor in disks.pinned.values():
        os.close(descriptor)


async def write_with_blobs(cluster: Rig) -> str:
    leader = await cluster.write(3)
    await leader.checkpoint()
    blob = await leader.publish(b"a task list")
    await leader.append(b"named", (blob,))
    await cluster.settled()
    return blob


async def test_a_single_coordinator_keeps_all_that_it_acknowledged(tmp_path, disks) -> None:
    async with started(tmp_path, 1) as cluster:
        blob = await write_with_blobs(cluster)
        await cluster.kill("c1")
        disks.cut(cluster, "c1")
        cluster.start("c1")
        await cluster.settled()
        assert cluster.keepers["c1"].log.blobs.path(blob).read_bytes() == b"a task list"


@needs_etcd
async def test_a_second_cut_at_the_gate_loses_nothing(tmp_path: Path, disks) -> None:
    """By then each has deleted etcd's folder, and its own copy of the log is the only one."""
    async with started(tmp_path) as cluster:
        blob = await write_with_blobs(cluster)
        await cluster.kill(*cluster.coordinators, *cluster.witnesses)
        cluster.start(*cluster.coordinators)
        gates = [keeper.log.membership.gate for keeper in cluster.keepers.values()]
        await cluster.until(lambda: all(gate.standing.phase == Phase.GATE for gate in gates))
        await cluster.kill(*cluster.coordinators)
        disks.cut(cluster, *cluster.coordinators, *cluster.witnesses)
        cluster.start(*cluster.coordinators, *cluster.witnesses)
        await cluster.settled()
        for keeper in cluster.keepers.values():
            assert keeper.log.blobs.path(blob).read_bytes() == b"a task list"


@needs_etcd
async def test_witnesses_that_lost_power_still_stop_a_stale_majority(tmp_path, disks) -> None:
    async with started(tmp_path) as cluster:
        keeps, stale = await lose_entries(cluster, "rolled back")
        await cluster.stop(*cluster.witnesses)
        disks.cut(cluster, *cluster.witnesses)
        cluster.start(*cluster.witnesses, *stale)
        await cluster.all_wait_for("whose log reaches entry 21")
        cluster.start(*keeps)
        await cluster.settled()


async def test_a_witness_killed_before_its_fsync_tells_only_what_is_durable(
    tmp_path: Path, disks, monkeypatch
) -> None:
    with monkeypatch.context() as killed:
        killed.setattr(os, "fdatasync", lambda _: None)
        await witness.Witness(tmp_path, "cluster").answer(witness.Ask(seal=7))
    said = await witness.Witness(tmp_path, "cluster").answer(witness.Ask(seal=7))
    mark = tmp_path / "mark"
    assert said.sealed == 7
    assert disks.synced[mark.stat().st_ino] == mark.read_bytes()
