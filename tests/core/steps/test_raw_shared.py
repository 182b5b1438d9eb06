"""A step's raw files never take the room that its shared files need."""

import numpy as np
import pytest

from carousel.protocol.commands import HoldCartridge, Redo
from tests.support.changing_sites import correct
from tests.support.productions import Works
from tests.support.scheduler import FILE_BYTES, each, groups, inventory

FILES = 40
TABLE = inventory(
    [n // 20 for n in range(FILES + 2)], [FILE_BYTES] * (FILES + 1) + [3 * FILE_BYTES]
)
SHARED = FILES + 1
READING = {"with_raw": True, "shared": [f"/raw/{SHARED}"]}
SHAPES = pytest.mark.parametrize("tasks", [each(range(FILES)), groups(range(FILES), 2)])


def ends(site):
    site.settle()
    assert site.status("reco").state == "done" and not site.used_bytes
    assert all(paths[-1].endswith(f"raw/{SHARED}") for paths in site.given("reco"))


@SHAPES
def test_a_shared_file_that_comes_late_gets_room(tasks):
    site = Works(table=TABLE, shares=(4, 4, 4))
    site.command(HoldCartridge(cartridge="T2"))
    site.head("calib", tasks)
    answer = site.step("reco", "calib", READING)
    assert "queued, with no claims until reco.shared has ended" in answer.message
    site.wait(300)
    site.restart()
    site.wait(20)
    assert site.status().campaigns[1].why.blockers == ["reco.shared"]
    site.command(HoldCartridge(cartridge="T2", held=False))
    ends(site)


@SHAPES
def test_the_parent_waits_for_the_supplier_so_that_each_file_is_read_once(tasks):
    site = Works(table=TABLE, shares=(10, 10, 10), drives=3)
    site.head("calib", tasks, seconds=1)
    site.step("reco", "calib", READING)
    ends(site)
    assert site.reads.total() == FILES + 1


def test_the_parent_does_not_wait_for_ever():
    site = Works(table=TABLE, shares=(40, 40, 40))
    site.command(HoldCartridge(cartridge="T2"))
    site.head("calib", each(range(FILES)))
    site.step("reco", "calib", READING)
    site.wait(500)
    assert "it waits for reco.shared" in site.status("calib").why.message
    site.finish("calib")
    site.tell("reco.shared", "abandon", [0])
    assert site.status("reco").state == "held"


@SHAPES
def test_a_corrected_shared_file_gets_room_and_stops_no_stranger(tasks):
    site = Works(table=TABLE, shares=(6, 6, 6))
    site.head("calib", tasks)
    site.step("reco", "calib", READING, 60)
    site.step("third", "reco", {"with_raw": True}, 60)
    site.until(lambda: site.status("reco").committed > 3)
    site.blobs = {}
    correct(site, TABLE, [SHARED], 6 * FILE_BYTES)
    site.wait(1_000)
    site.head("other", [[FILES]])
    site.finish("other")
    redos, redo = site.engine.redos, Redo(campaign="reco.shared", name="fix", tasks=["0"])
    parts = redos.select(redo, {site.catalog.campaign_ids[redo.campaign]: np.array([0])})
    assert "the tasks of reco and third give up their claims" in redos.claims_withdrawn(redo, parts)
    site.redo("reco.shared", [0])
    ends(site)


def redo_beside_staged_files(tasks):
    site = Works(table=TABLE, shares=(40, 40, 40))
    site.head("calib", tasks)
    site.step("reco", "calib", READING)
    site.tell("reco", "pause")
    site.finish("calib")
    site.command(HoldCartridge(cartridge="T2"))
    site.redo("reco.shared", [0])
    site.tell("reco", "resume")
    site.restart()
    return site


@SHAPES
def test_a_step_keeps_its_claims_through_a_redo_of_a_shared_file_that_has_room(tasks):
    site = redo_beside_staged_files(tasks)
    site.wait(1_000)
    site.command(HoldCartridge(cartridge="T2", held=False))
    ends(site)
    assert site.reads.total() == FILES + 2


def test_it_does_not_keep_them_for_ever():
    site = redo_beside_staged_files(each(range(FILES)))
    site.wait(2_000)
    assert not site.used_bytes
    site.command(HoldCartridge(cartridge="T2", held=False))
    ends(site)


def test_the_parent_does_not_wait_for_a_shared_file_that_is_read_at_its_own_pace():
    site = Works(table=TABLE, shares=(7, 7, 7), drives=1)
    site.head("calib", each(range(FILES)), seconds=1)
    site.head("other", each(range(FILES)), seconds=1)
    site.step("reco", "calib", {"with_raw": True, "shared": [f"/raw/{FILES - 1}"]})
    site.command(HoldCartridge(cartridge="T1"))
    site.wait(300)
    site.command(HoldCartridge(cartridge="T1", held=False))
    site.wait(900)
    assert site.status("calib").committed
    site.settle()


def test_the_parent_does_not_wait_for_a_shared_file_that_a_third_campaign_reads():
    site = Works(table=TABLE, shares=(12, 12, 12))
    site.command(HoldCartridge(cartridge="T2"))
    site.head("calib", each(range(FILES)))
    site.head("pairs", [[0, SHARED]])
    site.step("reco", "calib", READING)
    site.wait(500)
    assert site.status("calib").committed
