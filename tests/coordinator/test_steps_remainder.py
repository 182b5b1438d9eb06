"""A step's remainder has the tasks whose outputs are lost, and not those that are only away."""

import numpy as np
import pytest

from carousel.coordinator import steps
from carousel.coordinator.manifest import Books
from carousel.core.catalog import records as r
from carousel.protocol.arity import Arity
from tests.support.expected_failures import known
from tests.support.productions import Works


def two_steps():
    site = Works(4)
    site.head("reco")
    site.step("merge", "reco")
    site.settle()
    return site, site.catalog.campaign("merge")


async def test_it_lacks_outputs_that_are_out_of_reach():
    site, merge = two_steps()
    for node in site.catalog.site.nodes:
        node.standing = "written_off"
    assert not (await steps.remainder(site.catalog, merge)).any()


@pytest.mark.parametrize("delivered", [False, True])
async def test_it_has_one_that_no_node_has_unless_that_was_delivered(delivered):
    site, merge = two_steps()
    merge.flags[0] |= np.uint16(r.TaskFlag.DELIVERED * delivered)
    merge.holders[0] = -1
    site.catalog.apply(r.OutputsGone(site.now, merge.id, r.pack([0])))
    assert (await steps.remainder(site.catalog, merge)).sum() == (not delivered)


@known("journal/bugs/remainder-keeps-the-old-calibration.md")
def test_uneven_tasks_of_an_earlier_release_have_their_shared_file_marked():
    (site := Works(4)).head("reco", [[0, 1, 3], [2, 3]])
    (reco := site.catalog.campaign("reco")).facts.declared.arity = Arity(1, 2, followed=True)
    assert Books.of(site.catalog, reco, set()).own_inputs.tolist() == [2, 1]
