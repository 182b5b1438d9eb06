"""A step forms its tasks anew after a restore, and finds forgotten files at their plain paths."""

import numpy as np
import pytest

from carousel.core.outputs.delivery import OWN_PATHS
from carousel.protocol import commands as c
from tests.support.deliveries import OWN, URL, Restorable

PLAIN = [f"step/{task}/out" for task in range(4)]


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


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/forgotten-file-holds-its-path.md"
)
def test_a_step_with_plain_paths_ends_by_itself():
    assert is_complete(formed_anew()[0])


def test_a_step_whose_paths_have_ids_ends_by_itself():
    assert is_complete(formed_anew(path=OWN_PATHS)[0])


@pytest.mark.parametrize("drop", [True, False])
def test_a_forgotten_file_stays_and_never_counts_as_the_new_tasks_output(drop):
    site, forgotten = formed_anew(drop=drop)
    assert forgotten.items() <= site.place.files.items()
    assert site.place.standing().isdisjoint(forgotten.values())
    assert site.place.standing() <= set(site.place.files.values())
    assert site.status("step").delivered == len(site.place.standing()) - 4  # those of `reco`
    assert site.kept("step") == [0, 1, 2, 3]


@pytest.mark.parametrize("drop", [True, False])
@pytest.mark.parametrize("way_out", ["amend", "move"])
def test_either_way_out_ends_the_step(way_out, drop):
    site, _ = formed_anew(drop=drop)
    if way_out == "amend":
        site.command(c.Amend(campaign="step", destination=c.DestinationChange(path=OWN_PATHS)))
    else:
        for path in PLAIN:
            del site.place.files[path]
    site.wait(200)
    assert is_complete(site)
