"""A change of a destination's settings forgets nothing of what stands at that place."""

import pytest

from carousel.protocol import commands as c
from tests.support.deliveries import OWN, URL, Restorable


def amend(site, **change):
    site.command(c.Amend(campaign="reco", destination=c.DestinationChange(**change)))
    site.wait(200)


def destroy_holders(site) -> int:
    """Lose both copies of the first output, and give its attempt."""
    campaign = site.catalog.campaign("reco")
    names = [site.catalog.site.nodes[node].name for node in campaign.holders[0]]
    for name in names:
        site.nodes.storage[name].kill(site.now)
    site.wait(20)
    for name in names:
        site.command(c.ChangeNode(node=name, verb="destroyed"))
    site.wait(200)
    return campaign.attempt_at[0]


@pytest.mark.parametrize("change", [{"drop": True}, {"path": OWN}, {"url": f"{URL}/"}], ids=str)
@pytest.mark.parametrize("first", ["loss", "change"])
def test_a_delivered_output_is_not_lost_for_being_owed_to_the_same_place_again(change, first):
    site = Restorable()
    if first == "loss":
        attempt = destroy_holders(site)
        amend(site, **change)
    else:
        site.down = True
        amend(site, **change)
        attempt, site.down = destroy_holders(site), False
        site.wait(200)
    assert not site.engine.outputs.lost(0) and site.status("reco").delivered == 4
    assert attempt in site.place.standing()


def test_it_is_lost_to_another_place():
    site = Restorable()
    destroy_holders(site)
    amend(site, url="s3://other")
    assert site.engine.outputs.lost(0)


def test_dropped_outputs_can_be_collected_after_a_spell_with_no_destination():
    site = Restorable(path=OWN, drop=True)
    amend(site, remove=True)
    amend(site, url=URL)
    site.redo("reco", [0])
    site.settle()
    assert site.collect().tasks == 1 and set(site.place.files.values()) == site.winners()


@pytest.mark.parametrize("restored", [False, True])
@pytest.mark.parametrize(
    ("drop", "going", "words"),
    [(True, 0, "1 stay, since their paths have no"), (False, 1, "1 of them also have files at")],
)
def test_collect_counts_the_files_that_stay_under_an_earlier_path(drop, going, words, restored):
    site = Restorable(drop=drop, settle=False)
    site.down = True
    site.settle()
    saved, site.down = site.back_up(), False
    site.wait(200)
    if restored:
        site.restore(saved)
    amend(site, path=OWN)
    site.redo("reco", [0])
    site.settle()
    outcome = site.collect()
    assert outcome.tasks == going and words in outcome.message
    assert list(site.place.files.values()).count(site.ledger[0, 0].attempt) == 1
