"""What keeps coordinators waiting, or should. The known issues describe each."""

from pathlib import Path

import pytest

from tests.support.logs import needs_etcd, started

known = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")


@known
@needs_etcd
async def test_three_witnesses_outlast_a_blackout_with_two_losses(tmp_path: Path) -> None:
    async with started(tmp_path) as cluster:
        await cluster.kill(*cluster.coordinators, *cluster.witnesses)
        cluster.start("c1", "c2", "s1", "s2")
        stuck = "nothing else can show"
        await cluster.until(lambda: not (why := cluster.waiting()["c1"]) or stuck in why)
        assert cluster.waiting()["c1"] is None


@known
@needs_etcd
async def test_three_racks_outlast_a_blackout_that_one_does_not_survive(tmp_path: Path) -> None:
    async with started(tmp_path, storage=5, racks=[*"aabcc"]) as cluster:
        await cluster.kill(*cluster.coordinators, *cluster.witnesses)
        cluster.start("c2", "c3", "s3", "s4", "s5")
        stuck = "nothing else can show"
        await cluster.until(lambda: not (why := cluster.waiting()["c2"]) or stuck in why)
        assert cluster.waiting()["c2"] is None
