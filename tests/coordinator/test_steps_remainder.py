"""A step's remainder has the tasks whose outputs are lost, and not those that are only away."""

import numpy as np
import pytest
from msgspec.structs import replace

from carousel.coordinator import steps
from carousel.coordinator.manifest import Books, own_inputs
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


@pytest.mark.parametrize(
    ("inputs", "arity", "shared", "own"),
    [
        ([[0, 1, 8, 9], [2, 8, 9]], Arity(1, 2), None, [2, 1]),
        ([[0, 1, 2, 9], [3, 4, 9]], Arity(2, 3), None, [3, 2]),
        ([[0, 1, 2, 9], [3, 4, 9]], Arity(1, 1_000), ["/cal"], [3, 2]),
        pytest.param(
            *([[0, 1, 2, 10, 11, 12], [3, 4, 13, 14], [5, 15]], Arity(1, 3), None, [3, 2, 1]),
            marks=known("journal/bugs/remainder-keeps-the-old-calibration.md"),
        ),
    ],
    ids=["table", "groups", "open", "a shared file for each file"],
)
def test_uneven_tasks_of_an_earlier_release_have_their_shared_files_marked(
    inputs, arity, shared, own
):
    (site := Works(16)).head("reco", inputs)
    declared = (reco := site.catalog.campaign("reco")).facts.declared
    declared.arity = replace(arity, followed=True)
    declared.patterns = shared and r.Patterns("files", ["*"], None, None, shared, False)
    books = Books.of(site.catalog, reco, set())
    assert own_inputs(books, reco.tasks, np.arange(len(own))).tolist() == own
