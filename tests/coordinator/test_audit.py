"""What `audit` says of outputs, with the real core on real storage nodes."""

import asyncio
from types import SimpleNamespace

from carousel.coordinator import audit
from carousel.core.buffer.copies import Buffer
from carousel.protocol import storage as m
from tests.support.storage import spoil_output
from tests.support.stored_outputs import cluster

__all__ = ["cluster"]


async def problems(cluster) -> list[str]:
    leader = SimpleNamespace(
        feed=lambda work, *args: work(cluster.now, *args), confirm=lambda: asyncio.sleep(0)
    )
    cluster.engine.scheduler.buffer = Buffer(cluster.engine.context)
    leading = SimpleNamespace(engine=cluster.engine, catalog=cluster.catalog, leader=leader)
    return (await audit.audit(leading)).problems


async def test_outputs_that_are_gone_do_not_count_towards_the_limit_for_reading(cluster):
    await cluster.commit([1])
    await cluster.settled()
    cluster.campaign.facts.output_bytes += audit.DEEP_LIMIT_BYTES
    spoil_output(cluster.site, "s1", cluster.key(1).attempt)
    assert "s1 had no good copy of 1 output of reco" in await problems(cluster)


async def test_a_node_that_is_up_and_does_not_answer_is_a_problem(cluster, monkeypatch):
    await cluster.commit([1])
    await cluster.settled()
    mute, send = cluster.live("s1").peer, cluster.hub.send
    cluster.hub.send = lambda p, ask: (p == mute and type(ask) is m.CheckOutputs) or send(p, ask)
    monkeypatch.setattr(audit, "ANSWER_S", 1)
    assert any(line.startswith("s1 was not audited") for line in await problems(cluster))
