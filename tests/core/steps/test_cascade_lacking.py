"""Inputs that are lost, found, left undone or never to come again."""

import numpy as np
import pytest

from carousel.core.catalog import records as r
from carousel.protocol.commands import Limit, Redo
from tests.support.changing_sites import correct
from tests.support.productions import Works
from tests.support.scheduler import FOR_GOOD, tidy

ALL, RAW = {"group_by": "all"}, {"with_raw": True}


def missing_inputs(site, name):
    return site.give_redo(Redo(campaign=name, name="remake", missing_inputs=True))


def delete(site, name, rows):
    number = site.catalog.campaign_ids[name]
    site.engine.context.record(r.OutputsDeleted(site.now, number, r.pack(rows)))


@pytest.mark.parametrize("reading", [{}, RAW])
def test_a_step_goes_on_when_its_lost_input_turns_up(reading):
    site = Works(2)
    site.head("calib")
    site.settle()
    holders = r.pack(site.catalog.campaign("calib").holders[:1])
    site.catalog.campaign("calib").mark_gone(np.array([0]))
    site.step("reco", "calib", reading)
    site.until(lambda: site.status("reco").state == "held")
    site.wait(100)
    site.engine.context.record(r.OutputsMoved(site.now, 0, r.pack([0]), holders))
    site.settle()
    assert site.status("reco").committed == 2


def with_a_sample(tasks):
    site = Works(4)
    site.head("reco")
    site.settle()
    site.step("skim", "reco", {"sample": tasks})
    site.step("plots", "skim")
    site.settle()
    return site


def test_a_step_on_a_sample_ends_after_a_redo():
    site = with_a_sample(2)
    site.redo("reco", range(4))
    site.settle()
    row = site.status("plots")
    assert (row.state, row.committed, row.inputs_missing) == ("done", 0, 2)


def test_a_sample_that_has_ended_with_fewer_tasks_than_it_asked_for_stays_ended():
    site = with_a_sample(20)
    site.redo("reco", [0], seconds=1_000)
    assert site.catalog.campaign("skim").ended
    site.redo("reco", [1], "fix2")
    site.settle()
    assert site.status("skim").committed == 2


def test_missing_inputs_are_remade_though_they_still_wait_for_their_group():
    site = Works(5)
    site.makes["reco"] = lambda task: ["log" if task == 3 else "out"]
    site.head("reco", fails={4: FOR_GOOD}, retries=0)
    site.until(lambda: site.status("reco").state == "held")
    delete(site, "reco", range(4))
    site.step("merge", "reco", ALL | {"files": ["out"]})
    site.wait(10)
    assert missing_inputs(site, "merge").tasks == 3
    site.tell("reco", "abandon")
    site.settle()
    assert len(site.read_by("merge")) == 3


AGAIN = {
    "the head's task": lambda site, name: site.redo("reco", [0], name),
    "the step's task": lambda site, name: site.redo("merge", [0], name),
    "revision": lambda site, name: site.give_redo(Redo(campaign="merge", name=name, revision=1)),
}


@pytest.mark.parametrize("how", [*AGAIN, "missing inputs"])
@pytest.mark.parametrize("shape", ["plain", "raw", "chain"])
def test_what_a_cancelled_redo_was_to_remake_is_taken_up(how, shape):
    site = Works(3)
    site.head("reco", intermediate=True)
    if shape == "chain":
        site.step("skim", "reco", intermediate=True)
    site.step("merge", "skim" if shape == "chain" else "reco", ALL | RAW if shape == "raw" else ALL)
    site.settle()
    AGAIN.get(how, AGAIN["revision"])(site, "fix")
    site.tell("fix", "cancel")
    site.wait(100)
    AGAIN.get(how, lambda site, _: missing_inputs(site, "merge"))(site, "fix2")
    site.settle()
    assert (site.status("reco").committed, site.status("merge").committed) == (3, 1)


@pytest.mark.parametrize("corrected", [False, True])
def test_a_cancelled_copying_is_taken_up_with_no_harm_to_good_outputs(corrected):
    site = Works(table=(table := tidy(3)))
    site.head("reco", [[0], [1]])
    site.step("skim", "reco", {"shared": ["/raw/2"]})
    site.settle()
    delete(site, "skim.shared", np.arange(1))
    site.command(Limit(drives=0))
    site.redo("skim.shared", [0], "copy")
    site.tell("copy", "cancel")
    if corrected:
        site.blobs = {}
        site._answer(correct(site, table, [2]))
    site.redo("skim.shared", [0], "copy2")
    assert site.status("skim").committed == (0 if corrected else 2)


def test_a_step_takes_its_supplier_along_to_another_pool():
    site = Works(2, pools={"grid": (1, 1), "farm": (1, 1)})
    site.head("reco", [[0]])
    site.step("skim", "reco", {"shared": ["/raw/1"]})
    site.amend("skim", pools=["farm"])
    assert site.catalog.campaign("skim.shared").spec.pools == ["farm"]
