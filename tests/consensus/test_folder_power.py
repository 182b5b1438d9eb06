"""The log, its bulk files and the witnesses' marks through power cuts."""

import os
from pathlib import Path

from carousel.consensus import witness
from carousel.consensus.peers import Phase
from tests.support.disks import Disks
from tests.support.logs import Rig, lose_entries, needs_etcd, started


def cut(disks: Disks, cluster: Rig, *names: str) -> None:
    disks.cut(*map(cluster.site.data, names))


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
        cut(disks, cluster, "c1")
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
        cut(disks, cluster, *cluster.coordinators, *cluster.witnesses)
        cluster.start(*cluster.coordinators, *cluster.witnesses)
        await cluster.settled()
        for keeper in cluster.keepers.values():
            assert keeper.log.blobs.path(blob).read_bytes() == b"a task list"


@needs_etcd
async def test_witnesses_that_lost_power_still_stop_a_stale_majority(tmp_path, disks) -> None:
    async with started(tmp_path) as cluster:
        keeps, stale = await lose_entries(cluster, "rolled back")
        await cluster.stop(*cluster.witnesses)
        cut(disks, cluster, *cluster.witnesses)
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
