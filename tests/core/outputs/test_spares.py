"""Third copies give their room back when a node is full, and never at the cost of the other two."""

from collections import Counter

import pytest

from carousel.core.outputs.replicas import spares
from carousel.protocol import storage as m
from tests.support.sites import until
from tests.support.storage import spoil_output
from tests.support.stored_outputs import TASKS, cluster

__all__ = ["cluster"]


def copies(cluster) -> Counter:
    return Counter(task for name in cluster.names for task in cluster.on_disk(name))


async def long_reboot(cluster) -> None:
    """Then s2 and s3 hold all, and s1 has a spare of each."""
    await cluster.write_off("s4")
    await cluster.commit(range(TASKS))
    await cluster.write_off("s1")
    await cluster.healthy(range(TASKS))
    await cluster.start("s1")
    await until(lambda: cluster.live("s1").accepting)
    await cluster.settled()
    assert set(copies(cluster).values()) == {3}


def fill(cluster, *names: str) -> None:
    """The nodes' own reports are not heard from now on."""
    receive = cluster.engine.receive
    for name in names:
        receive(cluster.now, cluster.live(name).peer, [m.OutputSpace(10**6, 10**6, True)])
    cluster.engine.receive = lambda now, peer, messages: receive(
        now, peer, [each for each in messages if not isinstance(each, m.OutputSpace)]
    )


@pytest.mark.parametrize("full", [["s1"], ["s2"], ["s2", "s3"]], ids=" ".join)
async def test_full_nodes_give_up_the_copies_that_a_third_has(cluster, full):
    await long_reboot(cluster)
    fill(cluster, *full)
    await until(lambda: set(copies(cluster).values()) == {2})
    await cluster.healthy(range(TASKS))
    left = [len(cluster.on_disk(name)) for name in full]
    assert sum(left) == TASKS * (len(full) - 1) and max(left) < 0.75 * TASKS


@pytest.mark.parametrize("rotten", ["s1", "s3"], ids=["the spare", "the other holder"])
async def test_a_copy_stays_unless_two_others_are_good(cluster, rotten):
    await long_reboot(cluster)
    for task in 0, 1:
        spoil_output(cluster.site, rotten, cluster.key(task).attempt)
    good_ones, send = {"s1", "s2", "s3"} - {rotten}, cluster.hub.send

    def watched(peer, message):
        if isinstance(message, m.CollectOutputs) and peer == cluster.live("s2").peer:
            taken.update(key.task for key in message.keys)
        send(peer, message)

    taken, cluster.hub.send = set(), watched
    fill(cluster, "s2")
    await until(lambda: taken)
    assert not taken & {0, 1}
    await until(lambda: len(cluster.on_disk("s2")) <= 2)
    await cluster.healthy(range(TASKS))
    assert all(copies(cluster)[task] >= len(good_ones) for task in range(TASKS))


async def test_nothing_goes_if_a_node_is_lost_while_the_copies_are_read(cluster, monkeypatch):
    await long_reboot(cluster)
    answered, kept_back = spares.Spares.answered, []
    monkeypatch.setattr(spares.Spares, "answered", lambda *both: kept_back.append(both))
    fill(cluster, "s2")
    await until(lambda: len(kept_back) == 2)
    await cluster.take_away("s3")
    for both in kept_back:
        answered(*both)
    await until(lambda: not cluster.outputs._spares._batch)
    assert all(cluster.holders(task) == ["s2", "s3"] for task in range(TASKS))
    assert cluster.on_disk("s2") == list(range(TASKS))
