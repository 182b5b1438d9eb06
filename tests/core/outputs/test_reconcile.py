"""A campaign's end has the nodes list its own outputs, and no others."""

from carousel.core.catalog.bulk import TaskBatch
from carousel.core.outputs import reconcile, verdicts
from carousel.protocol.commands import CampaignSpec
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
