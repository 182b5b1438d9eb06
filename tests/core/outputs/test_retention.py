"""No standing order removes an output that could be the last of its task, or be wanted again."""

import numpy as np
import pytest

from carousel.core.catalog import records as r
from carousel.protocol import commands as c
from carousel.protocol.base import first_id
from tests.support.productions import Works


def superseded_on_the_nodes(site: Works, name: str) -> int:
    campaign = site.catalog.campaign(name)
    there = campaign.flags & r.TaskFlag.DROPPED == 0
    return np.count_nonzero(there & (campaign.state == r.TaskState.SUPERSEDED))


@pytest.mark.parametrize("name", ["reco", "skim"])
def test_a_superseded_intermediate_stays_until_it_has_a_successor(name):
    site = Works(4)
    site.head("reco", intermediate=True)
    if name == "skim":
        site.step("skim", "reco", intermediate=True)
    site.settle()
    site.redo("reco", [0], seconds=1_000)
    site.wait(500)
    assert superseded_on_the_nodes(site, name) == 1
    site.settle()
    assert superseded_on_the_nodes(site, name) == 0


def restored_and_read(lossless: bool, holds: bool = False) -> Works:
    site = Works(4)
    site.head("reco", intermediate=True)
    site.settle()
    floor = first_id(site.engine.context.epoch + 1)
    site.catalog.apply(r.RestoredFromBackup(site.now, floor, True, lossless, [], holds))
    site.restart()
    site.step("skim", "reco")
    site.wait(1_000)
    return site


def alarms(site: Works) -> list[str]:
    return [alarm.kind for alarm in site.status().alarm_details if alarm.subject == "reco"]


@pytest.mark.parametrize("holds", [True, False], ids=["now", "in a log of format 4"])
def test_intermediates_from_before_a_restore_stay_until_their_owner_has_spoken(holds):
    site = restored_and_read(lossless=False, holds=holds)
    assert (len(site.kept("reco")), alarms(site)) == (4, ["restore_unaccepted"])
    site.command(c.AcceptRestore(campaign="reco"))
    site.wait(1_000)
    assert (len(site.kept("reco")), alarms(site)) == (0, [])


def test_a_restore_that_has_lost_nothing_spares_none():
    site = restored_and_read(lossless=True)
    assert (len(site.kept("reco")), alarms(site)) == (0, [])
