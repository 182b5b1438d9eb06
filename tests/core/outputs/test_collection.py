"""A redo's outputs get paths of their own, and only `collect` removes the old ones."""

import pytest

from carousel.core.catalog.records import OwnerChanged
from carousel.errors import Conflict
from carousel.protocol import commands as c
from carousel.protocol import delivery as m
from tests.support.deliveries import OWN, URL, Delivering

PLAIN = ["{campaign}/{task}/{file}", "{task}/{file}", "{task}/{revision}/{file}", "{attempt}"]


@pytest.mark.parametrize("path", [OWN, *PLAIN])
@pytest.mark.parametrize("redone", ["reco", "skim"])
def test_a_redo_only_adds_files_and_the_manifests_say_which_stand(path, redone):
    site = Delivering(path=f"reco/{path}")
    site.step("skim", "reco", destination=c.Destination(url=URL, path=f"skim/{path}"))
    for name in ("fix", "again"):
        site.settle()
        before = site.place.files.copy()
        site.redo(redone, [0, 2], name)
        site.settle()
        assert before.items() < site.place.files.items()
        assert site.place.standing() == site.winners() <= set(site.place.files.values())
    assert {row.ending for row in site.status().campaigns} == {"complete"}
    assert not site.orders_of("RemoveFiles")


def test_collect_leaves_a_tombstone_before_it_removes_and_outlasts_its_leader():
    site = Delivering(path=OWN)
    site.redo("reco", [0, 2])
    site.settle()
    assert site.collect(dry_run=True).tasks == 2 and len(site.place.files) == 6
    assert isinstance(site.collect(at_most=1), Conflict)
    site.holds = lambda order: isinstance(order, m.WriteManifest)
    site.collect()
    assert not site.orders_of("RemoveFiles") and site.status("reco").state == "delivering"
    site.holds = lambda order: False
    site.restart()
    site.wait(100)
    assert set(site.place.files.values()) == site.winners() and len(site.place.tombstones) == 2
    assert site.status("reco").ending == "complete" and not site.collect().changed


def test_a_plain_path_is_never_removed_but_a_redos_own_is():
    site = Delivering(path="{task}/{file}")
    for name in ("fix", "again"):
        site.redo("reco", [0], name)
        site.settle()
    assert "1 stay, since their paths have no {output_id}" in site.collect().message
    assert set(site.place.files.values()) == site.winners() | {site.ledger[0, 0].attempt}


def test_an_output_with_no_delivered_successor_stays_unless_its_owner_says_so():
    site = Delivering(path=OWN, drop=True)
    site.redo("reco", [0], seconds=10**6)
    assert "1 stay until their successors are delivered" in site.collect().message
    assert len(site.place.files) == 4 and len(site.place.standing()) == 3
    assert site.collect(unreplaced=True).tasks == 1 and len(site.place.files) == 3


def test_late_requests_make_no_superseded_output_stand_and_take_no_standing_one():
    site = Delivering(path=OWN)
    site.redo("reco", [0])
    site.settle()
    site.collect()
    site.redo("reco", [0], "again")
    site.settle()
    for order in reversed(site.orders):
        site.carry_out(order)
    assert site.place.standing() == site.winners() <= set(site.place.files.values())


def test_an_output_is_not_dropped_before_a_manifest_lists_it():
    site = Delivering(settle=False, drop=True)
    site.holds = lambda order: isinstance(order, m.WriteManifest)
    site.settle()
    assert len(site.place.files) == 4 and site.kept("reco") == [0, 1, 2, 3]
    site.holds = lambda order: False
    site.wait(1_000)
    assert site.kept("reco") == [] and site.place.standing() == site.winners()


def test_a_campaign_that_has_delivered_all_costs_a_step_nothing(monkeypatch):
    site = Delivering(drop=True)
    deliveries = site.engine.outputs.deliveries
    for part in (*deliveries._delivery_queues.values(), *deliveries._retractors.values()):
        monkeypatch.setattr(part, "advance", pytest.fail)
    monkeypatch.setattr(deliveries, "_review_backlog", pytest.fail)
    site.head("other")
    site.settle()


def test_neither_a_redo_nor_its_collect_takes_the_files_of_another_owners_step():
    site = Delivering(path=f"reco/{OWN}")
    site.step("skim", "reco", destination=c.Destination(url=URL, path=f"skim/{OWN}", drop=True))
    for number, owner in enumerate(("alice", "bob")):
        site.engine.context.record(OwnerChanged(site.now, number, owner))
    site.settle()
    before, setting = site.place.files.copy(), site.catalog.campaign("skim").destination
    site.redo("reco", [0, 1, 2, 3])
    site.settle()
    site.collect(unreplaced=True)
    gone = before.keys() - site.place.files.keys()
    assert gone == {path for path in before if "skim/" not in path} and 0 < len(gone) < len(before)
    assert site.catalog.campaign("skim").destination == setting
