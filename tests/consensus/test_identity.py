"""etcd's authority is renewed under coordinators that keep running."""

import pytest

from carousel.net import authorities, security
from carousel.site import credentials
from tests.support.logs import needs_etcd, rig


@needs_etcd
@pytest.mark.parametrize("overlap_s", [1_000, 0])
async def test_the_members_are_replaced_and_the_log_is_kept(tmp_path, monkeypatch, overlap_s):
    async with rig(tmp_path) as cluster:
        cluster.start(*cluster.witnesses, *cluster.coordinators)
        await cluster.settled()
        members = [keeper.log.membership for keeper in cluster.keepers.values()]
        generation = members[0].gate.standing.generation
        credentials.renew(cluster.site, "all", overlap_s)
        newest = authorities.read(security.etcd_files(cluster.site, "c1").authority)[0]
        await cluster.until(lambda: all(newest in one.process.trusted for one in members))
        await cluster.settled()
        if overlap_s:
            assert {one.gate.standing.generation for one in members} == {generation}  # so in turn
            assert not any(one.process.identity.is_accepted_by([newest]) for one in members)
            monkeypatch.setattr(security, "SKEW_S", 10 * overlap_s)
        await cluster.until(
            lambda: all(one.process.identity.is_accepted_by([newest]) for one in members)
        )
        await cluster.stop("c2")
        cluster.start("c2")
        await cluster.settled()
