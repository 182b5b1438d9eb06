"""A change of a destination's settings forgets nothing of what stands at that place."""

import pytest

from carousel.core.catalog import records as r
from carousel.protocol import commands as c
from tests.support.deliveries import OWN, URL, Restorable, as_before_manifests, destroy_holders
from tests.support.places import Place

LACKING = ("outputs_lost", "outputs_not_found", "outputs_stranded")


def amend(site, **change):
    site.command(c.Amend(campaign="reco", destination=c.DestinationChange(**change)))
    site.wait(200)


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


def alarms(site) -> list[str]:
    return [it.kind for it in site.engine.outputs.alarms() if it.kind in LACKING]


@pytest.mark.parametrize("first", ["loss", "change"])
def test_after_a_move_it_is_not_found_until_its_owner_copies_the_files(first):
    site = Restorable()
    left, site.place = site.place, Place()
    if first == "loss":
        destroy_holders(site)
    site.down = True
    amend(site, url="s3://other")
    if first == "change":
        destroy_holders(site)
    site.down = False
    site.wait(200)
    row = site.status("reco")
    assert (site.engine.outputs.lost(0), row.ending) == (0, "incomplete")
    assert row.undelivered and alarms(site) == ["outputs_not_found"]
    site.place.files |= left.files
    site.command(c.ChangeTasks(campaign="reco", verb="retry"))
    site.wait(200)
    assert site.status("reco").ending == "complete" and not alarms(site)


def replaced_by_an_old_release() -> tuple[Restorable, object]:
    """Give the site, and a backup from before the redo that has removed the first task's file."""
    site = Restorable(drop=True, replace_superseded=True)
    as_before_manifests(site)
    saved = site.back_up()
    site.redo("reco", [0])
    site.settle()
    del site.place.files["reco/t0/out"]
    site.down = True
    as_before_manifests(site)
    return site, saved


def accept(site, saved) -> None:
    site.restore(saved)
    site.engine.context.record(r.RedoForgotten(site.now, 0))  # as a witness would tell
    site.down = False
    site.wait(200)
    site.command(c.AcceptRestore(campaign="reco"))
    site.wait(200)


@pytest.mark.parametrize("upgraded", [True, False])
def test_what_an_old_release_delivered_is_not_lost_for_being_moved_on(upgraded):
    site, saved = replaced_by_an_old_release()
    site.down = not upgraded
    site.wait(200)
    assert site.status("reco").ending == "complete" and not site.engine.outputs.alarms()
    site.place.files.clear()
    accept(site, saved)
    row = site.status("reco")
    assert (row.delivered, row.ending) == (3 * upgraded, "incomplete")
    assert alarms(site) == ["outputs_not_found"]


def test_nor_does_what_it_replaced_count_as_delivered_after_a_change_of_path():
    site = Restorable(drop=True)
    amend(site, path=OWN)
    as_before_manifests(site)
    del site.place.files["reco/t0/out"]
    accept(site, site.back_up())
    assert (site.status("reco").delivered, alarms(site)) == (3, ["outputs_not_found"])


@pytest.mark.parametrize("old", [True, False])
def test_only_an_old_releases_outputs_are_looked_for_at_an_earlier_place(old):
    site = Restorable(drop=True)
    if old:
        as_before_manifests(site)
    amend(site, url="s3://other")
    site.place, site.orders = Place(), []
    site.place.deliver = lambda _, delivery_item, answer: answer.elsewhere.append(
        delivery_item.key.attempt
    )
    accept(site, site.back_up())
    sought = [
        list(it.elsewhere)
        for sent in site.orders_of("DeliverOutputs")
        for it in sent.delivery_items
    ]
    assert sought == [[URL]] * 4 * old and site.status("reco").ending == "complete"
    assert not site.place.standing()


def test_dropped_outputs_can_be_collected_after_a_trip_with_no_destination():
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
