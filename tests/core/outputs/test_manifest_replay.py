"""After a restore, the manifests and tombstones are read before anything counts as delivered."""

import pytest

from carousel.errors import Conflict
from carousel.protocol import commands as c
from carousel.protocol.delivery import WriteManifest
from tests.support.deliveries import OWN, URL, Restorable

ACCEPT = c.AcceptRestore(campaign="reco")


def forgetting_a_redo(drop: bool, collect: bool) -> Restorable:
    site = Restorable(path=OWN, drop=drop)
    saved = site.back_up()
    site.redo("reco", [0])
    site.settle()
    if collect:
        site.collect()
    site.restore(saved)
    return site


def test_nothing_counts_as_delivered_while_the_manifests_cannot_be_read():
    site = Restorable()
    site.down = True
    site.restore(site.back_up())
    row = site.status("reco")
    assert (row.state, row.delivered, row.undelivered) == ("delivering", 0, 4)
    assert "no route" in row.why.message
    site.down = False
    site.wait(100)
    assert (site.status("reco").ending, site.status("reco").delivered) == ("complete", 4)


@pytest.mark.parametrize("drop", [True, False])
def test_the_manifests_alone_tell_of_a_forgotten_redo_and_acceptance_reinstates_its_outputs(drop):
    site = forgetting_a_redo(drop, collect=False)
    assert (site.status("reco").ending, site.status("reco").delivered) == ("held", 0)
    assert isinstance(site.command(c.Collect(campaign="reco")), Conflict)
    assert site.place.standing() == site.winners() - {site.ledger[0, 0].attempt}
    site.place.files.clear()  # their owner has moved them on, which makes none of them lost
    site.command(ACCEPT)
    site.wait(200)
    assert site.status("reco").ending == "complete" and site.place.standing() == site.winners()


@pytest.mark.parametrize("drop", [True, False])
def test_a_collected_output_never_counts_as_delivered_again(drop):
    site = forgetting_a_redo(drop, collect=True)
    site.command(ACCEPT)
    for _ in range(2):
        site.wait(500)
        row = site.status("reco")
        assert row.delivered == 3 and row.ending != "complete"
        assert site.ledger[0, 0].attempt not in site.place.files.values()
        site.restart()
    site.wait(100)
    assert (
        site.engine.outputs.lost(0) if drop else "takes a redo" in site.status("reco").why.message
    )
    site.redo("reco", [0], "again")
    site.settle()
    assert site.status("reco").ending == "complete" and site.place.standing() == site.winners()


def test_outputs_whose_commits_are_forgotten_no_longer_stand():
    site = Restorable(path=OWN, settle=False)
    saved = site.back_up()
    site.settle()
    site.restore(saved)
    site.settle()
    assert len(site.place.files) == 8 and site.place.standing() == site.winners()


def test_outputs_that_were_delivered_and_dropped_since_the_backup_are_not_lost():
    site = Restorable(settle=False, drop=True)
    site.down = True
    site.settle()
    saved, site.down = site.back_up(), False
    site.wait(200)
    site.place.files.clear()  # moved on
    site.restore(saved)
    site.wait(200)
    assert (site.status("reco").ending, site.status("reco").delivered) == ("complete", 4)


def test_only_the_manifests_since_the_backup_are_read():
    site = Restorable()
    site.restore(site.back_up())
    (reading,) = site.orders_of("ReadManifests")
    assert (reading.url, reading.after) == (URL, max(*site.place.manifests.values()))


def test_an_output_that_was_reinstated_with_no_answer_is_retracted_by_its_next_redo():
    site = forgetting_a_redo(drop=False, collect=False)
    site.holds = lambda order: isinstance(order, WriteManifest) and site.carry_out(order)
    site.command(ACCEPT)
    site.wait(5)
    site.redo("reco", [0], "again")
    site.holds = lambda order: False
    site.restart()
    site.settle()
    assert site.place.standing() == site.winners()


def test_so_is_one_that_an_earlier_restore_reinstated():
    site = Restorable()
    saved = site.back_up()
    for name in ("fix", "again"):
        site.redo("reco", [0], name)
        site.settle()
        site.restore(saved)
        site.command(ACCEPT)
        site.wait(200)
        assert site.place.standing() == site.winners()
    site.down = True
    site.restore(saved)
    site.redo("reco", [0], "last")
    site.down = False
    site.wait(200)
    site.command(ACCEPT)
    site.settle()
    assert site.place.standing() == site.winners()


def test_a_redo_that_was_given_during_a_hold_is_delivered_after_its_end():
    site = forgetting_a_redo(drop=False, collect=False)
    site.redo("reco", [0], "again")
    site.wait(1_000)
    assert site.status("again").committed == 0
    site.command(ACCEPT)
    site.settle()
    site.wait(20)
    assert site.status("again").delivered == 1


def is_manifest(order, intent=False) -> bool:
    return isinstance(order, WriteManifest) and order.intent == intent


@pytest.mark.parametrize("intent", [False, True])
def test_a_write_that_lands_after_the_reading_makes_no_forgotten_output_stand(intent):
    site = Restorable(path=OWN, settle=False)
    saved, site.holds = site.back_up(), lambda order: is_manifest(order, intent)
    site.settle()
    late, site.holds = next(filter(site.holds, site.orders)), lambda order: False
    for _ in range(2):
        site.restore(saved)
        site.carry_out(late)
        site.settle()
        assert site.place.standing() == site.winners()


def test_a_reader_whose_cursor_has_passed_an_intent_hears_what_it_says():
    site = Restorable(path=OWN)
    old = site.ledger[0, 0].attempt
    site.holds = is_manifest
    site.redo("reco", [0])
    site.wait(1)
    ((folder, intents),) = site.place.intents.items()
    (cursor,) = (number + 1 for number in intents)
    (written := site.place.manifests[folder])[cursor] = []  # by the next leader
    site.holds = lambda order: False
    site.restore(site.back_up())
    heard = [(it.event, it.attempt) for n in written if n > cursor for it in written[n]]
    assert ("superseded", old) in heard and not intents


def test_an_output_that_never_arrived_is_not_reinstated():
    site = Restorable(settle=False)
    site.place.files["reco/t0/out"] = -1  # in its way
    site.settle()
    sent = (it for order in site.orders_of("DeliverOutputs") for it in order.delivery_items)
    own = next(it.output_id for it in sent if it.task == "t0")
    site.place.files[f"redone/{own}/reco/t0/out"] = -1  # and in that of its detour
    saved = site.back_up()
    site.redo("reco", [0])
    site.settle()
    site.restore(saved)
    site.command(ACCEPT)
    site.wait(200)
    assert site.place.standing() == site.winners() - {site.ledger[0, 0].attempt}
    del site.place.files["reco/t0/out"]
    site.wait(200)
    assert site.place.standing() == site.winners()
