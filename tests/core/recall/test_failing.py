"""A file that fails is never given up: its tasks are held, and freed when it comes."""

import itertools

import pytest

from carousel.core.catalog.records import TaskState
from carousel.core.recall.steering.orders import Orders
from tests.support.scheduler import Site, each, groups, inventory, tidy

DAY_S, MOUNT_S = 86_400, 35


def counts(site):
    return site.catalog.campaigns[0].facts.counts


def spoiled(site, files, tasks, **spec):
    site.nodes.tape.bad_files = set(files)
    site.submit("all", tasks, **spec)
    site.until(lambda: not counts(site)[TaskState.OPEN])
    return site


def alarms(site):
    return {alarm.subject: alarm.message for alarm in site.status().alarm_details}


def mounts_of(site, cartridge):
    return [start_s for name, start_s, _ in site.mounts if name == cartridge]


def test_a_file_is_tried_at_growing_intervals_of_up_to_a_day():
    site = spoiled(Site(tidy(40)), [5], each(range(40)))
    assert site.reads[5] == 3 and site.status("all").unreadable == 1
    assert "/raw/5 cannot be read from T0: the checksum is wrong" in alarms(site)["files"]
    site.wait(6 * DAY_S)
    pauses = [later - at for at, later in itertools.pairwise(mounts_of(site, "T0")[2:])]
    assert pauses[:12] == sorted(pauses[:12]) and pauses[0] < 4 * MOUNT_S
    assert all(DAY_S <= pause < DAY_S + 4 * MOUNT_S for pause in pauses[11:]) and pauses[11:]
    site.nodes.tape.bad_files.clear()
    site.finish()
    assert not alarms(site)


def test_the_owner_is_told_only_once_a_hold_has_lasted():
    site = spoiled(Site(tidy(20)), [5], each(range(20)))
    held_at = site.now
    assert (site.status("all").state, site.status("all").ending) == ("running", None)
    site.until(lambda: site.status("all").ending == "held")
    assert 126 * MOUNT_S < site.now - held_at < 150 * MOUNT_S


def test_a_new_leader_keeps_the_holds_and_the_intervals():
    site = spoiled(Site(tidy(20)), [5], each(range(20)))
    site.wait(3 * DAY_S)
    reads = site.reads[5]
    for _ in range(10):
        site.fail_over()
        assert site.status("all").state == "held"
        site.wait(600)
        assert (site.status("all").unreadable, site.status("all").state) == (1, "held")
    assert site.reads[5] <= reads + 1
    site.nodes.tape.bad_files.clear()
    site.finish()


def test_tasks_that_an_earlier_release_held_for_good_are_tried_again():
    site = Site(tidy(20))
    site.nodes.tape.drives.outage(0, 0, 100), site.nodes.tape.drives.outage(1, 0, 100)
    site.submit("all", groups(range(20), 2))
    site.engine.context.set_tasks(0, [3, 4], TaskState.UNREADABLE, "it cannot be read")
    site.fail_over()
    site.finish()


def test_a_task_is_freed_only_when_all_its_inputs_have_come():
    site = spoiled(Site(tidy(40)), [5, 25], [[5, 25], [6, 26]])
    site.nodes.tape.bad_files = {25}
    site.wait(DAY_S)
    assert site.status("all").unreadable == 1 and 5 in site.engine.scheduler.buffer.by_file
    site.nodes.tape.bad_files.clear()
    site.finish()


def test_one_file_that_heals_is_found_among_many_that_do_not():
    site = spoiled(Site(tidy(20)), range(20), each(range(20)))
    site.nodes.tape.bad_files.remove(17)
    site.until(lambda: site.status("all").committed == 1, within_s=30 * DAY_S)
    site.wait(3_600)
    assert site.status("all").unreadable == 19


@pytest.mark.parametrize("mended", ["T0", "SPARE"])
def test_both_copies_are_tried(mended):
    site = Site(inventory([0] * 10, seconds=["SPARE"] * 10))
    site.nodes.tape.drives.unreadable |= {"T0", "SPARE"}
    site.submit("all", each(range(10)))
    site.until(lambda: site.status("all").state == "held")
    site.nodes.tape.drives.unreadable.remove(mended)
    site.finish()


def test_many_bad_files_cost_few_mounts_and_stop_no_others():
    good = range(0, 400, 40)
    site = spoiled(Site(tidy(400, 100)), set(range(400)) - set(good), each(range(400)))
    assert site.status("all").committed == len(good) and len(site.mounts) <= 4 * 10
    site.wait(2 * DAY_S)
    mounts = len(site.mounts)
    site.wait(10 * DAY_S)
    assert len(site.mounts) - mounts <= 4 * 10


def test_an_outage_slows_the_mounts_and_its_end_frees_every_task():
    site = Site(tidy(400, 4), drives=8)
    unreadable = site.nodes.tape.drives.unreadable
    unreadable |= {f"T{n}" for n in range(100)}
    site.submit("all", each(range(400)))
    site.wait(100 * MOUNT_S)
    assert len(site.mounts) < 100 and "all reads are slowed" in alarms(site)["failing"]
    site.wait(2 * DAY_S)
    assert site.status("all").unreadable == 400
    unreadable.clear()
    site.until(lambda: counts(site)[TaskState.COMMITTED])
    site.until(lambda: counts(site)[TaskState.COMMITTED] == 400, within_s=100 * 2 * MOUNT_S)


def test_healthy_cartridges_are_found_behind_many_bad_ones():
    site = Site(tidy(800, 4), drives=4)
    site.nodes.tape.drives.unreadable |= {f"T{n}" for n in range(180)}
    site.submit("all", each(range(800)))
    site.until(lambda: site.status("all").committed, within_s=50 * MOUNT_S)


def test_a_file_that_nobody_wants_any_more_is_left_alone():
    site = spoiled(Site(tidy(20)), [5], each(range(20)))
    site.tell("all", "abandon")
    site.wait(DAY_S)
    assert site.reads[5] == 3 and not site.catalog.site.failing and not alarms(site)


def test_a_task_that_fails_again_in_its_later_sweep_is_still_freed():
    site = spoiled(Site(tidy(20)), [5], each(range(20)), out_of_retries="defer")
    site.until(lambda: site.status("all").state == "held")
    site.nodes.tape.bad_files.clear()
    site.finish()


@pytest.mark.parametrize("whole_cartridge", [False, True])
def test_a_try_that_gets_no_room_takes_the_ordinary_way(monkeypatch, whole_cartridge):
    monkeypatch.setattr(Orders, "order_failing", lambda *_: [])
    site = Site(tidy(20))
    site.nodes.tape.drives.unreadable |= {"T0"} if whole_cartridge else set()
    spoiled(site, [5], groups(range(20), 2))
    site.wait(3 * DAY_S)
    assert site.status("all").state == "held" and 12 < len(site.mounts) < 20
    site.nodes.tape.bad_files.clear()
    site.nodes.tape.drives.unreadable.clear()
    site.finish()


def test_a_new_leader_shows_a_lasting_hold_at_once():
    site = spoiled(Site(tidy(20)), [5], each(range(20)))
    site.wait(DAY_S)
    site.fail_over()
    assert site.status("all").state == "held"


def test_a_new_leader_tells_a_lasting_hold_from_another_campaign_s_new_one():
    site = spoiled(Site(tidy(40)), [5, 35], each(range(20)))
    site.wait(DAY_S)
    site.submit("late", each(range(20, 40)))
    site.until(lambda: site.status("late").unreadable)
    site.fail_over()
    assert (site.status("all").state, site.status("late").state) == ("held", "running")


@pytest.mark.parametrize("fails_over", [False, True])
def test_the_first_file_after_an_outage_brings_the_tries_forward_once(fails_over):
    site = spoiled(Site(tidy(60)), [5], each([5]))
    site.wait(3 * DAY_S)
    for name, file, tries in [("second", 35, 1), ("third", 55, 0)]:
        reads = site.reads[5]
        if fails_over:
            site.fail_over()
        site.submit(name, each([file]))
        site.wait(20 * MOUNT_S)
        assert site.reads[5] == reads + tries


def test_the_next_try_does_not_wait_for_the_last_leaders_clock():
    site = spoiled(Site(tidy(20)), [5], each(range(20)))
    for stored in site.catalog.site.failing.values():
        stored.at, stored.due_at = stored.at + DAY_S, stored.due_at + DAY_S
    site.nodes.tape.bad_files.clear()
    site.fail_over()
    site.until(lambda: site.status("all").committed == 20, within_s=10 * MOUNT_S)
