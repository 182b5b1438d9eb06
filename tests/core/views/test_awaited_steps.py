"""When `wait` ends for campaigns with steps, redos, later sweeps and destinations."""

import pytest

from carousel.client.waiting import behind_held
from carousel.protocol.worker import Report, ShortOfRoom
from tests.support.deliveries import Delivering
from tests.support.productions import Works
from tests.support.scheduler import FOR_GOOD, each

BY_INPUT, ALL = {"group_by": "input"}, dict.fromkeys(range(150), FOR_GOOD)


def with_little_room_for_outputs(site):
    for node in site.nodes.storage.values():
        node.output_limit_bytes = 30
        node.set_full(False)
    return site


def test_it_ends_if_one_of_two_steps_fails_and_so_stops_the_parent_and_the_other():
    site = with_little_room_for_outputs(Works(100))
    site.head("reco", intermediate=True)
    site.step("typo", "reco", BY_INPUT, fails=ALL)
    site.step("sound", "reco", BY_INPUT)
    site.wait(1_500)
    rows = site.status().campaigns
    assert not behind_held(rows) and behind_held(rows, ["typo"]) == {"reco", "typo", "sound"}
    assert behind_held(rows, ["stranger"]) == {"stranger"}


def test_it_ends_behind_a_failing_redo_that_was_not_named():
    site = Works(150)
    site.head("reco")
    site.settle()
    site.redo("reco", range(150), fails=ALL)
    site.head("sharer")
    site.wait(3_000)
    rows = [site.status(name) for name in ("reco", "sharer")]
    assert behind_held(rows, ["reco"]) == {"reco", "sharer"}


def test_a_raw_step_with_a_hopeless_task_is_not_held_before_its_parents_later_sweep():
    site = Works(700)
    site.makes["reco"] = lambda key: ["none" if key == 5 else "out"]
    site.head("production", each(range(100, 700)), priority=-1)
    site.head("reco", each(range(8)), fails={1: FOR_GOOD}, retries=0, out_of_retries="defer")
    site.step("skim", "reco", {"with_raw": True, "files": ["out"]})
    site.wait(700)
    assert site.status("reco").deferred and not site.status("skim").ending
    site.nodes.farm.scripts["reco"].fails = [0] * 8
    site.tell("production", "cancel")
    site.until(lambda: site.status("skim").ending)
    assert site.status("skim").committed == 7


def test_a_held_task_does_not_end_it_before_the_deliveries():
    site = Delivering(tasks=8)
    site.down = True
    spec = site.catalog.campaign("reco").spec
    site.head("other", fails={1: FOR_GOOD}, retries=0, destination=spec.destination)
    site.wait(600)
    assert site.status("other").held and not site.status("other").ending
    site.down = False
    site.until(lambda: site.status("other").ending == "held")
    assert site.status("other").delivered == 7


def test_it_ends_if_a_steps_held_tasks_leave_the_parents_attempts_no_room_to_store():
    site = Works(8)
    site.head("reco", seconds=[20] * 6 + [10**6] * 2, intermediate=True)
    site.step("skim", "reco", BY_INPUT, fails={1: FOR_GOOD}, retries=0)
    site.wait(1_000)
    assert not site.status("reco").ending
    for worker in site.nodes.workers:
        worker.send(Report(short_of_room=[ShortOfRoom(attempt, 1) for attempt in worker.running]))
    site.wait(200)
    assert [row.ending for row in site.status().campaigns] == ["held", "held"]
    assert "carousel retry skim" in site.status("reco").why.commands


def test_it_ends_if_outputs_with_files_in_their_way_fill_their_part_of_the_area():
    site = Delivering(settle=False, tasks=100, drop=True, path="{task}/{file}")
    names = with_little_room_for_outputs(site).catalog.campaign("reco").tasks.names
    site.place.files |= {f"{names[task]}/out": -1 for task in range(100)}
    site.head("sharer")
    site.wait(2_500)
    assert site.status("reco").open and site.status("reco").ending == "held"
    assert site.status("sharer").open and behind_held(site.status().campaigns) == {"reco", "sharer"}


@pytest.mark.parametrize("sickness", ["paused", "held tasks"])
def test_a_later_sweep_does_not_wait_for_a_stranger_that_a_sharer_has_stopped(sickness):
    site, old = Works(408), each(range(8, 408))
    site.head("stranger", old)
    site.head("sharer", old, fails=dict.fromkeys(range(2, 400, 3), FOR_GOOD), retries=0)
    if sickness == "paused":
        site.tell("sharer", "pause")
    site.head("reco", each(range(8)), fails={1: FOR_GOOD}, retries=0, out_of_retries="defer")
    site.until(lambda: site.status("reco").deferred)
    site.nodes.farm.scripts["reco"].fails = [0] * 8
    site.wait(4_000)
    assert site.status("reco").ending == "complete"


def test_attempts_that_queue_behind_those_that_cannot_store_are_no_progress():
    site = Works(20, pools={"grid": (1, 1)})
    site.head("reco", seconds=[20] + [10**6] * 19)
    site.wait(500)
    (worker,) = site.nodes.workers
    worker.send(Report(short_of_room=[ShortOfRoom(attempt, 1) for attempt in worker.running]))
    site.wait(200)
    assert site.status("reco").stalled_s


def test_a_parents_held_task_does_not_end_it_before_the_steps_deliveries():
    site = Delivering(tasks=8)
    site.holds, destination = lambda _: True, site.catalog.campaign("reco").spec.destination
    site.head("other", fails={1: FOR_GOOD}, retries=0)
    site.step("skim", "other", BY_INPUT, destination=destination)
    site.until(lambda: site.status("skim").state == "held")
    assert site.status("skim").undelivered and not site.status("skim").ending


def test_a_campaign_that_was_held_back_for_its_destination_is_not_held_once_all_has_arrived():
    site = Delivering(settle=False, tasks=100, drop=True)
    with_little_room_for_outputs(site).down = True
    site.wait(600)
    production = site.engine.scheduler.step_manager
    assert production.holds_back(site.catalog.campaign("reco"))
    production._stop = lambda *_: None  # it hears of the deliveries a step later
    site.down = False
    site.until(lambda: not site.status("reco").undelivered)
    assert site.status("reco").open and not site.status("reco").ending
