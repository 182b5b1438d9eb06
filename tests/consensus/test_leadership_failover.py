"""Faults of real processes. `python -m bench.consensus failover` times them."""

import signal
import time
from pathlib import Path

import pytest

from tests.support import log_faults as faults
from tests.support.log_farm import farm
from tests.support.logs import needs_etcd

pytestmark = needs_etcd


@pytest.mark.parametrize(
    "kinds",
    [
        ("stop", "kill", "kill its member", "pause", "pause its member"),
        ("mute", "deaf", "cut from the witnesses"),
        ("cut off", "its member is mute", "its member is deaf"),
    ],
    ids=["signals", "partitions", "partitions of its member"],
)
async def test_another_leads_and_the_old_leader_adds_nothing(tmp_path: Path, kinds) -> None:
    async with farm(tmp_path, switched=kinds[0] in faults.PARTITIONS) as cluster:
        for kind in kinds:
            leader, epoch = await cluster.healthy()
            began = time.monotonic()
            undo = await (faults.SIGNALS | faults.PARTITIONS)[kind](cluster, leader)
            await cluster.commit_after(began, epoch)
            await undo()
        await cluster.healthy()
        assert len(cluster.logs) > len(kinds)
        assert cluster.violations() == []


async def test_a_stalled_loop_keeps_its_term_and_no_member_outlives_a_kill(tmp_path: Path) -> None:
    async with farm(tmp_path) as cluster:
        before = await cluster.healthy()
        cluster.send(signal.SIGUSR1, before[0])
        await cluster.until(lambda: cluster.stalls)
        assert await cluster.healthy() == before

        members = list(cluster.members.values())
        assert not any(map(faults.is_gone, members))
        await cluster.stop(*cluster.names)
        await cluster.until(lambda: all(map(faults.is_gone, members)))
