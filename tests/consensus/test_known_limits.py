"""What the witnesses cannot tell. The README's known issues describe each."""

from pathlib import Path

import pytest

from tests.consensus.rig import needs_etcd, started

known = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")


@known
async def test_a_single_coordinator_notices_a_roll_back_of_unmarked_entries(tmp_path: Path) -> None:
    async with started(tmp_path, 1) as cluster:
        await cluster.stop(*cluster.witnesses)
        cluster.copy_disk("c1")
        await cluster.write(1)
        await cluster.stop("c1")
        cluster.roll_back("c1")
        cluster.start("c1", *cluster.witnesses)
        await cluster.until(
            lambda: cluster.keepers["c1"].term or "folder" in str(cluster.waiting())
        )
        assert not cluster.keepers["c1"].term


@known
@needs_etcd
async def test_three_witnesses_outlast_a_blackout_with_two_losses(tmp_path: Path) -> None:
    async with started(tmp_path) as cluster:
        await cluster.kill(*cluster.coordinators, *cluster.witnesses)
        cluster.start("c1", "c2", "s1", "s2")
        stuck = "nothing else can show"
        await cluster.until(lambda: not (why := cluster.waiting()["c1"]) or stuck in why)
        assert cluster.waiting()["c1"] is None
