"""An output's two copies are in two failure domains, from its commit through every repair."""

from collections import Counter

import pytest
from msgspec.structs import replace

from carousel.core.catalog.node import Node
from carousel.core.outputs.replicas import repair
from carousel.core.outputs.room import capacity_bytes
from carousel.core.peers import domains
from carousel.core.peers.shortage import shortage, ways_around
from carousel.protocol import storage as m
from carousel.protocol.commands import ChangeNode
from carousel.site import init
from tests.support.sites import until
from tests.support.stored_outputs import TASKS, cluster, content

__all__ = ["cluster"]


def node(number: int, host: str, rack: str = "", **facts) -> Node:
    return Node(number, f"s{number}", url=f"https://{host}:{number}", rack=rack, **facts)


@pytest.mark.parametrize(
    ("nodes", "level", "drawn"),
    [
        ([node(1, "a"), node(2, "a")], "storage node", "s1 s2"),
        ([node(1, "a"), node(2, "A"), node(3, "b")], "host", "a a b"),
        ([node(1, "a", "x"), node(2, "b", "x"), node(3, "c")], "rack", "x x c"),
        ([node(1, "a", "x"), node(2, "a", "x"), node(3, "b", "x")], "host", "a a b"),
        ([node(1, "a"), node(2, "a"), node(3, "b", standing="written_off")], "host", "a a b"),
        ([node(1, "a"), node(2, "b", standing="destroyed")], "storage node", "s1 s2"),
        ([node(1, "a"), node(2, "b", draining=True)], "storage node", "s1 s2"),
        ([node(1, "a"), node(2, "b", takes_outputs=False)], "storage node", "s1 s2"),
        ([node(1, "a"), Node(2, "s2")], "storage node", "s1 s2"),
        ([node(1, "a"), node(2, "b"), node(3, "a", "x")], "rack", "x b x"),
        ([node(1, "a", "x"), node(2, "b", "y"), node(3, "a", "z")], "rack", "x y x"),
        ([node(1, "a", "x"), node(2, "b", "y"), node(3, "a", "y")], "host", "a b a"),
        ([node(1, "a", "x"), node(2, "a", "y")], "rack", "x y"),
    ],
)
def test_the_domains_are_the_largest_groups_of_which_there_are_two(nodes, level, drawn):
    assert domains.draw(nodes) == (level, drawn.split())


async def put_in_racks(cluster, racks: str) -> None:
    await cluster.take_away(*cluster.names)
    config = cluster.site.cluster
    storage = [replace(its, rack=rack) for its, rack in zip(config.storage, racks, strict=True)]
    cluster.site = init.save(cluster.site.folder, replace(config, storage=storage))
    await cluster.start(*cluster.names)
    await until(lambda: all(cluster.live(name).accepting for name in cluster.names))


def racks_of(cluster, task: int) -> set[str]:
    return {cluster.live(name).facts.rack for name in cluster.holders(task)}


async def spread(cluster, tasks) -> None:
    await until(lambda: all(len(racks_of(cluster, task)) == 2 for task in tasks))
    await cluster.healthy(tasks)


@pytest.mark.parametrize("size", [10, 100_000])
@pytest.mark.parametrize("earlier", [(), ("s1", "s2")], ids=["new", "stale"])
async def test_a_worker_stores_in_two_domains(cluster, size, earlier):
    data = content(0)[:size]
    addresses = [m.Address(n, cluster.live(n).facts.url, 0, True) for n in cluster.names]
    seen = Counter()
    for task in range(16):
        key, receipts = m.OutputKey(0, task, cluster.context.new_id()), []
        if earlier:
            cluster.worker.update(m.Directory(addresses[:2]))
            receipts = (await cluster.worker.store(key, "out", data)).receipts
        racked = [replace(a, domain=rack) for a, rack in zip(addresses, "aaab", strict=True)]
        cluster.worker.update(m.Directory(racked))
        stored = await cluster.worker.store(key, "out", data, receipts)
        seen.update(receipt.node for receipt in stored.receipts)
    assert seen["s4"] == 16 and not (earlier and seen["s3"])


async def test_two_copies_in_one_rack_do_not_commit_even_while_the_other_is_written_off(cluster):
    await put_in_racks(cluster, "aabb")
    await cluster.write_off("s3", "s4")
    result = await cluster.run_task(0)
    cluster.offer([result])
    cluster.engine.step(cluster.now)
    assert not cluster.campaign.facts.output_bytes
    assert "two racks" in shortage(cluster.context) and "s3 in b is away" in shortage(
        cluster.context
    )
    assert ways_around(cluster.context) == ["carousel node drain s3", "carousel node drain s4"]
    for name in "s3", "s4":
        cluster.command(ChangeNode(node=name, verb="drain"))
    cluster.offer([result])
    await until(lambda: cluster.campaign.facts.output_bytes)


async def test_outputs_move_apart_when_racks_are_named_and_then_outlive_one(cluster):
    await cluster.commit(range(TASKS))
    await put_in_racks(cluster, "aabb")
    await spread(cluster, range(TASKS))
    assert cluster.on_disk("s1") == cluster.on_disk("s2") == list(range(TASKS))  # one is a spare
    await cluster.take_away("s1", "s2")
    for name in "s1", "s2":
        cluster.command(ChangeNode(node=name, verb="destroyed"))
    await until(lambda: all(cluster.holders(task) == ["s3", "s4"] for task in range(TASKS)))
    await cluster.healthy(range(TASKS))


async def test_a_repair_makes_do_with_one_rack_and_says_so_until_the_other_is_back(cluster):
    await put_in_racks(cluster, "aabb")
    await cluster.commit(range(9), on=("s1", "s3"))
    await cluster.write_off("s3", "s4")
    await until(lambda: cluster.outputs.unspread(0) == 9)
    (alarm,) = cluster.outputs.alarms()
    assert alarm.kind == "outputs_unspread" and "cannot move" in alarm.message
    await cluster.hub.close()
    cluster.lead()
    assert cluster.outputs.unspread(0) == 9
    await cluster.start("s3")
    await spread(cluster, range(9))


@pytest.mark.parametrize("how", ["drain", "loss"])
async def test_a_copy_that_replaces_another_goes_outside_the_rack_of_the_first(cluster, how):
    await put_in_racks(cluster, "aabb")
    for task in range(12):  # each is an order of its own, to a node drawn at random
        await cluster.commit([task], on=("s1", "s3"))
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(repair, "MAX_ORDER_OUTPUTS", 1)
        if how == "drain":
            cluster.command(ChangeNode(node="s3", verb="drain"))
        else:
            await cluster.write_off("s3")
        await until(lambda: all(cluster.holders(task) == ["s1", "s4"] for task in range(12)))
    assert cluster.on_disk("s2") == []


async def test_a_full_node_keeps_the_only_copy_in_its_rack(cluster):
    await cluster.commit(range(9))
    await put_in_racks(cluster, "aaab")
    await spread(cluster, range(9))
    cluster.engine.receive(cluster.now, cluster.live("s4").peer, [m.OutputSpace(9, 9, True)])
    await until(lambda: len(cluster.on_disk("s1") + cluster.on_disk("s2")) == 9)
    assert cluster.on_disk("s4") == list(range(9))
    await spread(cluster, range(9))


async def test_a_lost_copy_is_made_again_before_the_rest_of_a_long_move(cluster, monkeypatch):
    monkeypatch.setattr(repair, "MAX_ORDER_OUTPUTS", 1)
    await cluster.commit(range(TASKS - 1))
    await cluster.commit([TASKS - 1], on=("s1", "s4"))
    send, orders = cluster.hub.send, []

    def losing_a_copy(peer, message):
        if isinstance(message, m.CopyOutputs):
            if not orders:
                cluster.outputs.strike(cluster.live("s1").facts.id, [cluster.key(TASKS - 1)])
            orders.append(message.keys[0].task)
        send(peer, message)

    cluster.hub.send = losing_a_copy
    await put_in_racks(cluster, "aabb")
    await spread(cluster, range(TASKS))
    assert orders.index(TASKS - 1) < TASKS / 2


async def test_the_smaller_rack_limits_the_room(cluster):
    await put_in_racks(cluster, "aaab")
    assert capacity_bytes(cluster.context.nodes) == cluster.live("s4").output_limit_bytes
