"""Outputs that a restore has forgotten are kept for a later backup, and no drain moves them."""

import asyncio

from carousel.core.catalog.records import RestoredFromBackup
from carousel.protocol.base import first_id
from carousel.protocol.commands import ChangeNode
from tests.support.sites import until
from tests.support.stored_outputs import cluster

__all__ = ["cluster"]


async def test_a_node_with_forgotten_outputs_is_drained_only_once_it_is_tidied(cluster):
    await cluster.run_task(1)
    await cluster.hub.close()
    cluster.catalog.apply(RestoredFromBackup(0, first_id(2)))
    cluster.lead()
    await cluster.start()
    for name in "s1", "s3":
        cluster.command(ChangeNode(node=name, verb="drain"))
    await cluster.settled()
    await cluster.drained("s3")
    assert cluster.outputs.holds_outputs(cluster.live("s1").facts.id)
    assert [alarm.commands for alarm in cluster.outputs.alarms()] == [("carousel node tidy s1",)]
    cluster.command(ChangeNode(node="s1", verb="tidy"))
    await cluster.drained("s1")
    await until(lambda: not cluster.outputs.alarms())


async def test_a_node_with_the_last_copies_is_not_drained_while_a_backup_names_others(cluster):
    await cluster.commit(range(3))
    backup = cluster.campaign.holders.copy()
    for name in "s1", "s2":
        cluster.command(ChangeNode(node=name, verb="drain"))
    await cluster.drained("s1", "s2")
    await cluster.take_away("s1", "s2")
    await cluster.hub.close()
    cluster.campaign.holders[:] = backup
    for node in cluster.catalog.site.nodes:
        node.draining = False
    cluster.catalog.apply(RestoredFromBackup(0, first_id(2)))
    cluster.lead()
    await cluster.start()
    cluster.command(ChangeNode(node="s3", verb="drain"))
    s3 = cluster.live("s3").facts.id
    assert cluster.live("s3").facts.draining
    while s3 not in cluster.context.forgotten or cluster.outputs.unchecked():
        cluster.now += 0.01
        await asyncio.sleep(0.01)
    assert cluster.on_disk("s3") == [0, 1, 2]
    assert cluster.outputs.holds_outputs(s3)
    for name in "s1", "s2":
        cluster.command(ChangeNode(node=name, verb="write_off"))
    assert cluster.outputs.holds_outputs(s3)  # its spares have yet to be counted
    await until(lambda: "s3" in cluster.holders(0))
    assert cluster.outputs.holds_outputs(s3)
