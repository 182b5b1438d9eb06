"""Paths with `{dataset}`, and the holders that an order names, in virtual time."""

import pytest

from carousel.core.catalog.datasets import Datasets
from carousel.core.outputs.delivery import delivery_items
from carousel.protocol import commands as c
from carousel.protocol.delivery import DeliverOutputs, RemoveFiles
from tests.support.deliveries import Restorable


@pytest.mark.parametrize("twice", [False, True])
def test_collect_removes_the_delivered_paths_after_a_dataset_is_renamed(monkeypatch, twice):
    site = Restorable(path="{dataset}/{output_id}/{file}")
    if twice:
        monkeypatch.setattr(Datasets, "take", lambda _, files: ["second"] * len(files))
        site.command(c.Amend(campaign="reco", destination=c.DestinationChange(drop=True)))
        site.wait(200)
    monkeypatch.setattr(Datasets, "take", lambda _, files: ["renamed"] * len(files))
    for task in range(2):
        site.redo("reco", [task], f"fix-{task}")
        site.settle()
        site.holds = lambda order, task=task: task and isinstance(order, RemoveFiles)
        site.collect()
    site.holds = lambda order: False
    site.restart()
    site.wait(200)
    assert set(site.place.files.values()) == site.winners() == site.place.standing()
    assert site.status("reco").ending == "complete"


def test_a_holder_that_has_handed_its_copy_over_is_still_named():
    """Its move may be on its way, and at a redirector only those that are named are ousted."""
    site = Restorable(settle=False)
    site.holds = lambda order: isinstance(order, DeliverOutputs)
    site.until(lambda: site.status("reco").committed == 4)
    campaign, nodes = site.catalog.campaign("reco"), site.catalog.site.nodes
    name = nodes[number := campaign.holder_at[0]].name
    site.command(c.ChangeNode(node=name, verb="drain"))
    site.until(lambda: number not in campaign.holders[0])
    assert name in delivery_items.holders(site.catalog, campaign, 0)
