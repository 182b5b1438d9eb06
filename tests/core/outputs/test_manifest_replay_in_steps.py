"""A step forms its tasks anew after a restore, and finds forgotten files at their plain paths."""

import numpy as np
import pytest

from carousel.core.outputs.delivery.manager import OWN_PATHS
from carousel.protocol import commands as c
from tests.support.deliveries import OWN, URL, Restorable


def formed_anew(**destination) -> tuple[Restorable, dict[str, int]]:
    """Give the site, and the files that were at the destination before the restore."""
    site = Restorable(settle=False, path=OWN)
    site.step("step", "reco", destination=c.Destination(url=URL, **destination))
    saved = site.back_up()
    site.settle()
    assert site.given("step")[0] == ["reco/t0/out"]
    forgotten = dict(site.place.files)
    site.nodes.farm.scripts["reco"].seconds = np.array([90.0, 20, 20, 20]).data
    site.restore(saved)
    site.settle()
    assert site.given("step")[-1] == ["reco/t0/out"]
    return site, forgotten


def is_complete(site: Restorable) -> bool:
    return site.status("step").ending == "complete" and site.place.standing() == site.winners()


@pytest.mark.parametrize("drop", [True, False])
def test_a_step_with_plain_paths_ends_by_itself_and_the_forgotten_files_stay(drop):
    site, forgotten = formed_anew(drop=drop)
    assert is_complete(site) and forgotten.items() <= site.place.files.items()
    assert site.place.standing() == set(site.place.files.values()) - set(forgotten.values())
    assert "not by a glob" in site.catalog.campaign("step").facts.decisions[-1].what


def test_a_step_whose_paths_have_ids_ends_by_itself():
    assert is_complete(formed_anew(path=OWN_PATHS)[0])


def test_an_output_that_went_aside_can_be_collected():
    site, forgotten = formed_anew()
    site.redo("step", [0])
    site.settle()
    assert site.collect("step").tasks == 1
    assert set(site.place.files.values()) == site.winners() | set(forgotten.values())


def test_a_forgotten_step_that_is_submitted_again_ends_by_itself():
    site = Restorable(path=OWN)
    saved = site.back_up()
    for _ in range(2):
        site.restore(saved)
        site.step("step", "reco", destination=c.Destination(url=URL))
        site.settle()
    assert site.status("step").ending == "complete"
    sent = [it for order in site.orders_of("DeliverOutputs") for it in order.delivery_items]
    assert [bool(it.detour) for it in sent if it.campaign == "step"] == [False] * 4 + [True] * 4
