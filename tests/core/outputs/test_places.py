"""What is known of one place, or was decided for it, holds for no other."""

import pytest

from carousel.core.catalog import records as r
from carousel.errors import Conflict
from carousel.protocol import commands as c
from carousel.protocol import delivery as m
from carousel.protocol.base import first_id
from tests.support.deliveries import OWN, URL, Follower, Moving, as_before_manifests
from tests.support.places import Place

OTHER = "s3://other"


def move(site: Moving, **change) -> str:
    message = site.amend(**change).message
    site.wait(200)
    return message


def redo_in_vain(site: Moving) -> None:
    site.redo("reco", [0, 1, 2, 3], seconds=10_000)
    site.command(c.ChangeCampaign(campaign="fix", verb="cancel"))
    site.wait(200)


@pytest.mark.parametrize("intent", [True, False], ids=["before the intent", "after it"])
def test_what_waited_for_a_manifest_during_an_outage_is_delivered_again(intent):
    site = Moving(path=OWN, drop=True, settle=False)
    site.holds = lambda order: isinstance(order, m.WriteManifest) and order.intent == intent
    site.settle()
    assert site.places[URL].files and len(site.kept("reco")) == 4
    site.dead, site.holds = {URL}, lambda _: False
    site.wait(1_000)
    site.dead, site.places[URL] = set(), Place()
    site.wait(200)
    assert set(site.places[URL].files.values()) == site.places[URL].standing() == site.winners()


@pytest.mark.parametrize("ended", [True, False])
def test_a_collect_holds_only_for_the_place_that_it_named(ended):
    site = Moving(path=OWN)
    move(site, url=OTHER, drop=True)
    redo_in_vain(site)
    site.dead = set() if ended else {OTHER}
    assert site.collect(unreplaced=True).tasks == 4
    assert ("`collect` stops" in move(site, url=URL)) != ended
    assert len(site.places[URL].files) == 4 and not site.places[URL].standing()
    assert site.collect(unreplaced=True).tasks == 4 and not site.places[URL].files
    site.dead = set()
    move(site, url=OTHER)
    assert site.collect(unreplaced=True).tasks == 4 * (not ended) and not site.places[OTHER].files


def test_dropped_outputs_can_be_collected_after_a_move_and_back():
    site = Moving(path=OWN, drop=True)
    site.amend(url=OTHER)
    move(site, url=URL)
    site.redo("reco", [0, 1])
    site.settle()
    assert site.collect().tasks == 2 and set(site.places[URL].files.values()) == site.winners()


def test_the_cursor_tells_of_a_redo_after_a_move_that_has_delivered_nothing():
    site = Moving(path=OWN, drop=True)
    move(site, url=OTHER)
    redo_in_vain(site)
    assert not Follower(site).standing()


def test_it_is_refused_if_there_is_no_place_to_tell_of_one():
    site = Moving(path=OWN)
    move(site, remove=True)
    assert len(Follower(site).standing()) == 4
    redo_in_vain(site)
    with pytest.raises(Conflict, match="no destination now"):
        Follower(site).standing()


@pytest.mark.parametrize("path", [OWN, "new/{campaign}/{task}/{file}"])
def test_outputs_from_before_manifests_are_listed_after_a_change_of_path(path):
    site = Moving(drop=True)
    as_before_manifests(site)
    move(site, path=path)
    site.redo("reco", [0])
    site.settle()
    place = site.places[URL]
    assert place.standing() == site.winners() and site.status("reco").ending == "complete"
    lines = (it for its in place.manifests.values() for entries in its.values() for it in entries)
    assert all(place.files[file.path] == it.attempt for it in lines for file in it.files)


def test_but_not_where_they_never_went():
    site = Moving(drop=True)
    as_before_manifests(site)
    move(site, url=OTHER)
    site.redo("reco", [0])
    site.settle()
    assert len(site.places[OTHER].standing()) == 1 and site.status("reco").ending == "complete"


def test_a_late_destination_counts_the_outputs_that_it_will_never_get():
    site = Moving()
    site.head("inner", intermediate=True)
    site.step("skim", "inner")
    site.settle()
    assert "never get the 4 outputs" in site.amend("inner", url=OTHER).message


def test_a_route_may_lead_to_the_destinations_own_folder():
    site = Moving(path=OWN)
    site.holds = lambda _: len(site.orders) > 100
    move(site, url="/out", routes=(c.Route(files=("*",), url="/out"),))
    assert site.places["/out"].standing() == site.winners()


def test_a_restore_by_a_release_with_no_manifests_leaves_none_to_read():
    site = Moving(drop=True)
    as_before_manifests(site)
    site.dead, floor = {URL}, first_id(site.engine.context.epoch + 1)
    site.catalog.apply(r.RestoredFromBackup(0, floor, True))
    site.restart()
    site.wait(200)
    assert site.status("reco").ending == "complete"


def test_one_redos_route_that_hangs_has_no_other_output_delivered_twice():
    site = Moving()
    site.holds = lambda order: order.url == "/away"
    site.redo("reco", [0], "fix")
    site.amend("fix", routes=(c.Route(files=("*",), url="/away"),))
    site.wait(100)
    site.redo("reco", [1], "other")
    site.wait(1_000)
    sent = [
        it.campaign for order in site.orders_of("DeliverOutputs") for it in order.delivery_items
    ]
    assert site.status("other").delivered == sent.count("other") == 1


def test_an_answer_from_before_an_outage_counts_for_nothing():
    site = Moving(path=OWN, drop=True, settle=False)
    site.holds = lambda order: isinstance(order, m.DeliverOutputs | m.WriteManifest)
    site.until(lambda: len(site.orders_of("DeliverOutputs")) > 1, 20_000)
    first, late = map(site.carry_out, site.orders_of("DeliverOutputs")[:2])
    site.engine.outputs.deliveries.answered(first)
    site.until(site.engine.outputs.deliveries.alarms, 100)
    site.holds, site.places[URL] = lambda _: False, Place()
    site.wait(30)
    site.engine.outputs.deliveries.answered(late)
    site.settle()
    assert set(site.places[URL].files.values()) == site.winners()


def test_what_waited_for_a_manifest_when_its_route_failed_is_delivered_again():
    site = Moving(path=OWN, drop=True, settle=False, routes=(c.Route(files=("*",), url=OTHER),))
    site.holds = lambda order: isinstance(order, m.DeliverOutputs)
    site.until(lambda: len(site.orders_of("DeliverOutputs")) > 1, 20_000)
    first, second = site.orders_of("DeliverOutputs")[:2]
    site.engine.outputs.deliveries.answered(site.carry_out(first))
    site.places[URL].files.clear()
    site.engine.outputs.deliveries.answered(m.OutputsDelivered(second.token, [], outage="route"))
    site.holds = lambda _: False
    site.settle()
    assert set(site.places[URL].files.values()) == site.winners()


def test_a_collect_begins_with_so_few_tombstones_that_a_full_folders_reserve_takes_them():
    """An intent whose manifest finds no room would stay, and keep the reserve for itself."""
    site = Moving(tasks=100, path=OWN)
    site.redo("reco", range(100))
    site.settle()
    site.orders.clear()
    site.collect()
    batches = [len(it.entries) for it in site.orders_of("WriteManifest") if it.intent]
    assert batches == [16, 32, 52]


@pytest.mark.parametrize("drop", [False, True])
def test_a_collect_gives_manifests_to_a_place_from_before_there_were_any(drop):
    site = Moving(drop=drop)
    as_before_manifests(site)
    assert "gets the manifests" in site.collect().message
    assert site.places[URL].standing() == site.winners() and not site.collect().changed
