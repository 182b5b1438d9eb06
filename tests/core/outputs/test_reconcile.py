"""A campaign's end has the nodes list its own outputs, and no others."""

import contextlib
import sqlite3

from carousel.core.catalog.bulk import TaskBatch
from carousel.core.durations import Durations
from carousel.core.outputs.replicas import reconcile, verdicts
from carousel.protocol.commands import CampaignSpec
from carousel.protocol.storage import CheckOutputs
from carousel.storage import scrub
from carousel.storage.output_index import Layout, OutputIndex
from tests.support import stored_outputs
from tests.support.core import task_table
from tests.support.sites import until

cluster = stored_outputs.cluster


async def test_an_end_collects_the_campaigns_losers_and_lists_nothing_else(cluster, monkeypatch):
    monkeypatch.setattr(reconcile, "PAGE_OUTPUTS", 2)
    await cluster.commit(range(5))
    spec = CampaignSpec(name="small", command=["true"])
    cluster.engine.submit(cluster.now, 2, spec, "three", TaskBatch(task_table([[0]] * 3)))
    small = cluster.catalog.campaign("small")
    await until(lambda: small.facts.settled)
    await cluster.settled()
    listed, forgotten = set(), verdicts.forgotten

    def watched(catalog, page):
        listed.update(page.campaigns)
        return forgotten(catalog, page)

    monkeypatch.setattr(verdicts, "forgotten", watched)
    winners = [await cluster.run_task(task, campaign=small.id) for task in range(3)]
    await cluster.run_task(2, campaign=small.id)  # it is never offered
    cluster.offer(winners)
    await until(lambda: cluster.on_disk("s1") == [0, 0, 1, 1, 2, 2, 3, 4])
    await cluster.settled()
    assert listed == {small.id}


async def fail_over(cluster, monkeypatch) -> set[str]:
    """Return the nodes that the new leader asks for every output."""
    asked, find = set(), reconcile.Reconciler._find_missing
    monkeypatch.setattr(
        reconcile.Reconciler,
        "_find_missing",
        lambda self, node, *rest: asked.add(node.facts.name) or find(self, node, *rest),
    )
    await cluster.hub.close()
    cluster.lead()
    await cluster.start()
    await cluster.settled()
    return asked


async def test_a_failover_checks_no_node_that_is_known_to_have_its_outputs(cluster, monkeypatch):
    await cluster.commit(range(3))
    await cluster.settled()
    assert await fail_over(cluster, monkeypatch) == set()
    await cluster.healthy(range(3))


async def test_beside_a_crowd_a_new_leader_collects_losers_only_after_its_start(
    cluster, monkeypatch
):
    await cluster.commit(range(3))
    await cluster.run_task(2)  # it is never offered
    await cluster.settled()
    listed_at, forgotten = [], verdicts.forgotten
    monkeypatch.setattr(Durations, "chores_wait_s", lambda *_: 50 * stored_outputs.TICK_S)
    monkeypatch.setattr(
        verdicts, "forgotten", lambda *all: listed_at.append(cluster.now) or forgotten(*all)
    )
    await fail_over(cluster, monkeypatch)
    assert min(listed_at) >= cluster.context.started_at + 50 * stored_outputs.TICK_S
    await until(lambda: cluster.on_disk("s1") == [0, 1, 2])


def lose_a_row(cluster, task: int) -> None:
    """As damage to its page would. With a lower sum, s1 would see a roll-back and restart."""
    database = Layout(cluster.site.data("s1") / "outputs").database
    with contextlib.closing(sqlite3.connect(database)) as db, db:
        (used,) = db.execute("SELECT used_bytes FROM state")
        db.execute("DELETE FROM outputs WHERE attempt = ?", (cluster.key(task).attempt,))
        db.execute("UPDATE state SET used_bytes = ?", used)


async def test_a_node_finds_by_itself_that_it_has_lost_a_row(cluster, monkeypatch):
    monkeypatch.setattr(scrub, "PAGE", 2)
    await cluster.commit(range(5))
    await cluster.settled()
    lose_a_row(cluster, 1)
    await until(lambda: sum(1 in cluster.on_disk(name) for name in cluster.names) == 2)
    await cluster.healthy(range(5))


async def test_a_node_is_checked_if_its_word_of_a_loss_may_not_have_been_recorded(
    cluster, monkeypatch
):
    monkeypatch.setattr(OutputIndex, "count_rows", lambda *_, **__: False)
    await cluster.commit(range(3))
    await cluster.settled()
    lose_a_row(cluster, 1)
    incarnation = cluster.live("s1").facts.incarnation
    answers = []  # which the leader does not act on
    cluster.outputs.ask(cluster.live("s1"), -1, CheckOutputs(-1, [cluster.key(1)]), answers.append)
    await until(lambda: answers)
    assert await fail_over(cluster, monkeypatch) == {"s1"}
    await cluster.healthy(range(3))
    assert cluster.live("s1").facts.incarnation == incarnation


async def test_failovers_do_not_put_off_the_routine_check(cluster, monkeypatch):
    await cluster.settled()
    cluster.now += cluster.context.durations.routine_check_s
    assert await fail_over(cluster, monkeypatch) == set(cluster.names)
