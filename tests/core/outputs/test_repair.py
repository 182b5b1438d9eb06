"""Repairs and drains, when a node of an order changes or falls sick half-way."""

import asyncio
import re
import threading

import pytest
from msgspec.structs import replace

from carousel.core.catalog import records as r
from carousel.errors import NoRoom, Unavailable
from carousel.protocol import storage as m
from carousel.protocol.commands import ChangeNode
from carousel.storage import node
from carousel.storage.output_index import OutputIndex
from carousel.storage.outputs import Outputs
from carousel.transfer.client import StorageClient
from carousel.transfer.wire import SMALL_BYTES
from tests.support.sites import until
from tests.support.storage import rig_of, spoil_output
from tests.support.stored_outputs import DURATIONS, GRACE_S, TASKS, WORKER, cluster

__all__ = ["cluster"]

LARGE = bytes(SMALL_BYTES + 1)


def withhold(cluster, kind: type) -> list:
    """The first message of this kind from a node goes to the list, with its peer."""
    held, receive = [], cluster.engine.receive

    def filtered(now, peer, messages):
        if not held:
            held.extend([(peer, each) for each in messages if isinstance(each, kind)][:1])
            messages = [each for each in messages if (peer, each) not in held]
        if messages:
            receive(now, peer, messages)

    cluster.engine.receive = filtered
    return held


async def noted(cluster) -> None:
    """Until the leader has noted that the nodes have come, which would undo `give_up`."""
    due = cluster.now + DURATIONS.absence_note_s
    await until(lambda: cluster.now > due)


def give_up(cluster, name: str) -> None:
    """As for a node that keeps its connection, and has failed its callers for the grace."""
    cluster.context.record(r.Absent(cluster.now, cluster.live(name).facts.id, GRACE_S))


async def test_a_target_that_is_drained_and_undrained_in_mid_order_keeps_its_copies(cluster):
    await cluster.commit(range(5))
    await cluster.settled()
    held = withhold(cluster, m.OutputsCopied)
    cluster.command(ChangeNode(node="s1", verb="drain"))
    ((peer, answer),) = await until(lambda: held)
    target = cluster.context.node_at[peer].facts.name
    cluster.command(ChangeNode(node=target, verb="drain"))
    await cluster.settled()
    cluster.command(ChangeNode(node=target, verb="undrain"))
    cluster.engine.receive(cluster.now, peer, [answer])
    await cluster.drained("s1")
    await cluster.healthy(range(5))


async def test_a_drained_node_s_copy_saves_an_output_whose_holders_then_fail(cluster):
    await cluster.commit([0])
    cluster.command(ChangeNode(node="s1", verb="drain"))
    await cluster.drained("s1")
    await cluster.settled()
    for name in (holders := cluster.holders(0)):
        spoil_output(cluster.site, name, cluster.key(0).attempt)
    await cluster.take_away(holders[1])
    cluster.wipe(holders[1])
    await cluster.start(holders[1])
    await cluster.healthy([0])


@pytest.mark.parametrize("sick", ["target", "source", "neither"])
async def test_an_order_that_is_never_answered_stops_no_repair(cluster, sick):
    await cluster.commit(range(5))
    await cluster.settled()
    held = withhold(cluster, m.OutputsCopied)
    cluster.command(ChangeNode(node="s1", verb="drain"))
    ((peer, _),) = await until(lambda: held)
    if sick == "neither":
        cluster.now += 2 * DURATIONS.repair_order_s
    else:
        silent = peer if sick == "target" else cluster.live("s2").peer
        cluster.engine.receive(cluster.now, silent, [m.Silence()])
    await cluster.drained("s1")


async def test_a_disk_that_hangs_in_a_drain_stops_neither_that_nor_a_repair(cluster, monkeypatch):
    has_hung, is_mended, insert = threading.Event(), threading.Event(), OutputIndex._insert

    def hang_on_s3(index, outputs):
        if outputs and index._layout.folder.parent.name == "s3":
            has_hung.set()
            is_mended.wait()
        return insert(index, outputs)

    await cluster.commit(range(TASKS))
    await cluster.write_off("s4")
    monkeypatch.setattr(OutputIndex, "_insert", hang_on_s3)
    try:
        cluster.command(ChangeNode(node="s1", verb="drain"))
        await until(has_hung.is_set)
        cluster.engine.receive(cluster.now, WORKER, [m.Complaints(["s3"])])
        await cluster.start("s4")
        await cluster.drained("s1")
        await cluster.take_away("s2")
        cluster.wipe("s2")
        await cluster.start("s2")
        await until(lambda: cluster.on_disk("s2") == cluster.on_disk("s4") == list(range(TASKS)))
        await until(lambda: not cluster.outputs.degraded(0))
        assert cluster.live("s3").away and cluster.live("s3").peer is not None
    finally:
        is_mended.set()


async def test_a_source_that_stalls_ends_the_order(site, monkeypatch):
    keys, reads = [m.OutputKey(0, n, n) for n in range(20)], []

    async def stalling(client, key, source):
        reads.append(key)
        await asyncio.sleep(0.05)
        raise Unavailable("silent")
        yield

    async with rig_of(site) as rig:
        rig.announce(["s1", "s2"])
        for key in keys:
            await rig.worker.store(key, "out", LARGE)
        monkeypatch.setattr(StorageClient, "read_output", stalling)
        monkeypatch.setattr(node, "SLOW_FAILURE_S", 0.01, raising=False)
        answer = await rig.ask(lambda token: m.CopyOutputs(keys, "s1", token), "s3")
    assert set(answer.failed) == set(keys) and len(reads) <= node.LARGE_COPIES_AT_ONCE


async def test_a_copy_that_goes_bad_before_its_order_ends_is_not_called_stored(site, monkeypatch):
    key, receive = m.OutputKey(0, 1, 1), Outputs.receive

    async def and_rot(outputs, *args):
        await receive(outputs, *args)
        spoil_output(site, "s3", key.attempt)
        await outputs.check([await outputs.get(key)])

    async with rig_of(site) as rig:
        rig.announce(["s1", "s2"])
        await rig.worker.store(key, "out", LARGE)
        monkeypatch.setattr(Outputs, "receive", and_rot)
        answer = await rig.ask(lambda token: m.CopyOutputs([key], "s1", token), "s3")
    assert (answer.stored, answer.failed) == ([], [key])


async def test_a_receipt_from_a_node_that_is_given_up_is_stale(cluster):
    result = await cluster.run_task(1)
    await cluster.settled()
    await noted(cluster)
    give_up(cluster, "s1")
    cluster.offer([result, await cluster.run_task(2, on=("s2", "s3"))])
    await until(lambda: cluster.campaign.state[2] == r.TaskState.COMMITTED)
    assert cluster.campaign.state[1] != r.TaskState.COMMITTED


async def test_outputs_on_two_nodes_that_are_given_up_and_readable_are_copied_off(cluster):
    await cluster.commit(range(11))
    await cluster.settled()
    await noted(cluster)
    give_up(cluster, "s1")
    give_up(cluster, "s2")
    assert (cluster.outputs.lost(0), cluster.outputs.degraded(0)) == (0, 11)
    await until(lambda: all(cluster.holders(task) == ["s3", "s4"] for task in range(11)))
    await cluster.healthy(range(11))


async def test_outputs_count_as_degraded_when_most_nodes_fall_silent(cluster):
    await cluster.commit(range(5))
    await cluster.settled()
    for name in ("s1", "s2", "s3"):
        cluster.engine.receive(cluster.now, cluster.live(name).peer, [m.Silence()])
    assert cluster.outputs.degraded(0) == 5


async def test_outputs_are_stored_while_an_unlink_hangs(site, monkeypatch):
    old, new = m.OutputKey(0, 1, 1), m.OutputKey(1, 1, 2)
    entered, go, unlink = threading.Event(), threading.Event(), node.Path.unlink

    def hanging(path, **more):
        if path.name == str(old.attempt):
            entered.set()
            go.wait(60)
        unlink(path, **more)

    async with rig_of(site) as rig:
        rig.announce(["s1", "s2"])
        await rig.worker.store(old, "out", LARGE)
        monkeypatch.setattr(node.Path, "unlink", hanging)
        rig.send(m.CollectOutputs([old]))
        try:
            await until(entered.is_set)
            await asyncio.wait_for(rig.worker.store(new, "out", b"small"), 20)
            again = asyncio.create_task(rig.ask(lambda t: m.CopyOutputs([old], "s1", t)))
            await rig.barrier()
        finally:
            go.set()
        assert (await again).absent == [old] and await rig.listing("s1") == [new.attempt]


async def test_large_outputs_are_freed_though_their_rows_cannot_be_deleted(site, monkeypatch):
    key, opened = m.OutputKey(0, 1, 1), OutputIndex.__init__
    shelves = []
    monkeypatch.setattr(OutputIndex, "__init__", lambda *a: (opened(*a), shelves.append(a[0]))[0])
    async with rig_of(site) as rig:
        await rig.worker.store(key, "out", LARGE)
        for cold_store in shelves:
            cold_store._db.execute("PRAGMA query_only = 1")
        rig.leader.broadcast(m.CollectOutputs([key]))
        await until(lambda: not list(site.folder.glob(f"data/*/outputs/**/{key.attempt}")))


async def test_an_output_on_a_node_that_is_given_up_counts_as_degraded_once(cluster):
    await cluster.commit(range(5))
    await cluster.settled()
    cluster.engine.receive(cluster.now, cluster.live("s1").peer, [m.Silence()])
    give_up(cluster, "s1")
    assert cluster.outputs.degraded(0) == 5


@pytest.mark.parametrize("trouble", [Unavailable("it is cut off"), NoRoom("it has no room")])
async def test_a_neighbour_takes_the_copies_that_the_other_rack_cannot(
    cluster, monkeypatch, trouble
):
    config, put = cluster.site.cluster, Outputs.put
    await cluster.take_away(*cluster.names)
    storage = [replace(its, rack=rack) for its, rack in zip(config.storage, "aabb", strict=True)]
    cluster.site.cluster = replace(config, storage=storage)
    await cluster.start(*cluster.names)
    await cluster.commit(tasks := range(1, 6), on=("s1", "s3"))

    def refuse_on_s4(outputs, *args):
        if outputs.layout.folder.parent.name == "s4":
            raise trouble
        put(outputs, *args)

    with monkeypatch.context() as trip:
        trip.setattr(Outputs, "put", refuse_on_s4)
        await cluster.write_off("s3")
        await until(lambda: all(cluster.holders(task) == ["s1", "s2"] for task in tasks))
        told = f"copying from s[12] to s4 has failed: {trouble}"
        await until(lambda: any(re.search(told, it.message) for it in cluster.outputs.alarms()))
    await until(lambda: all("s4" in cluster.holders(task) for task in tasks))
    await cluster.healthy(tasks)
