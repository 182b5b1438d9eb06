"""A restore names the redos that it loses, also when the coordinators' disks are gone."""

from pathlib import Path

import pytest

from carousel.coordinator import batches
from carousel.core.catalog import records as r
from carousel.protocol.commands import CampaignSpec
from tests.consensus.rig import Rig, needs_etcd, started
from tests.consensus.test_recovery import carousel


def declared(name: str, parent: int | None) -> r.Declared:
    return r.Declared(0, CampaignSpec(name=name, command=["true"]), "", parent=parent)


async def record(cluster: Rig, *records: r.Record) -> None:
    leader, batch = await cluster.leader(), batches.Batch(list(records))
    (entry,) = batches.to_entries(batch, batches.encode(batch), len(leader.catalog))
    entry.blobs = []
    await leader.term.append(entry)
    leader.catalog.append(entry.data)


@pytest.mark.parametrize("size", [1, pytest.param(3, marks=needs_etcd)])
async def test_a_restore_names_the_redos_since_the_backup(tmp_path: Path, size: int) -> None:
    path = tmp_path / "backup.tar"
    async with started(tmp_path, size) as cluster:
        await record(cluster, declared("saved", 0))
        await carousel(cluster.site, "backup", path)
        await record(cluster, declared("plain", None), declared("mended", 0))
        await record(cluster, r.StepRedone(0, 1, "step-mended", None, 1))
        await cluster.kill(*cluster.coordinators)
        cluster.start(*cluster.coordinators)
        await cluster.settled()
        await cluster.kill(*cluster.coordinators)
        for name in cluster.coordinators:
            cluster.wipe(name)
        report = await carousel(cluster.site, "restore", path, "--dry-run")
        assert report["forgotten_redos"] == ["mended", "step-mended"]
