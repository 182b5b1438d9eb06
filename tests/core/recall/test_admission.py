"""What is read, when, and who waits for whom."""

import itertools

import pytest

from carousel.errors import Conflict, TooLarge
from carousel.protocol.commands import HoldCartridge, Limit
from tests.support.node_faults import with_grace
from tests.support.scheduler import FILE_BYTES, READ_S, Site, each, groups, inventory, tidy

TWO_POOLS = {"grid": (3, 4), "partner": (2, 4)}


def test_overlapping_campaigns_read_each_file_once_and_keep_the_drives_streaming():
    site = Site(tidy(400))
    site.submit("all", each(range(400)))
    site.submit("pairs", groups(range(100, 300), 2))
    site.finish()
    assert set(site.reads.values()) == {1} and len(site.mounts) == 20
    assert site.ends["all"] < 1.03 * (400 * READ_S + 20 * 38) / 2


def test_a_late_campaign_joins_the_sweep_and_wraps_round():
    site = Site(tidy(400))
    site.submit("first", each(range(400)))
    site.until(lambda: len(site.reads) >= 200)
    site.submit("late", each(range(400)))
    site.finish("first")
    assert sum(site.reads.values()) < 460
    site.finish()
    assert sum(site.reads.values()) <= 600


def test_a_higher_priority_goes_ahead_of_the_sweep():
    site = Site(tidy(400))
    site.submit("all", each(range(400)))
    site.submit("urgent", each(range(0, 400, 10)), priority=1)
    site.finish()
    assert site.ends["urgent"] < site.ends["all"] / 3


def test_a_higher_priority_with_several_inputs_goes_ahead_too():
    site = Site(tidy(400), shares=(40, 40, 40))
    site.submit("all", groups(range(400), 4))
    site.submit("urgent", groups(range(320, 400), 2), priority=1)
    site.finish()
    assert site.ends["urgent"] < site.ends["all"] / 2


@pytest.mark.parametrize("width", [1, 4])
def test_a_stalled_campaign_delays_only_the_tasks_that_share_its_files(width):
    site = Site(inventory([file % 20 for file in range(800)]), (40, 40, 40), pools=TWO_POOLS)
    site.set_pool("partner", up=False)
    site.submit("stalled", groups(range(400), width), pools=["partner"])
    site.submit("twin", groups(range(400), width), pools=["grid"])
    site.wait(3_000)
    site.submit("other", groups(range(400, 800), width), pools=["grid"])
    site.finish("other")
    site.wait(500)
    why = site.status("twin").why
    assert (why.blockers, why.commands) == (["stalled"], ["carousel suspend stalled"])
    assert site.status("stalled").why.limit == "slots"
    site.set_pool("partner", up=True)
    site.finish()
    assert set(site.reads.values()) == {1}


def test_a_small_campaign_whose_files_are_kept_out_for_a_larger_one_is_told_who_is_stalled():
    site = Site(tidy(800, 50), (40, 40, 40), pools=TWO_POOLS)
    site.set_pool("partner", up=False)
    site.submit("stalled", each(range(400)), pools=["partner"])
    site.submit("twin", each(range(400)), pools=["grid"])
    site.wait(3_000)
    for offset in range(44, 49):  # these may take the room that small campaigns have
        site.submit(f"early{offset}", each(range(offset, 400, 50)), pools=["grid"])
    site.wait(3_000)
    site.submit("small", each(range(49, 400, 50)), pools=["grid"])
    site.wait(3_000)
    why = site.status("small").why
    assert (why.blockers, why.commands[0]) == (["stalled"], "carousel suspend stalled")
    assert why.commands[1:] == ["carousel amend stalled --keep-for started"]


@pytest.mark.parametrize("head_start_s", [0, 2_000])
def test_tasks_that_wait_for_a_stalled_campaign_do_not_fill_the_buffer(head_start_s):
    """Every other task of `chain` is free to run, but would leave files for its neighbours."""
    site = Site(tidy(1_200, 50), (40, 40, 40), pools=TWO_POOLS)
    site.set_pool("partner", up=False)
    site.submit("stalled", each(range(1, 800, 4)), pools=["partner"])
    site.wait(head_start_s)
    chain = [[file, file + 1, file + 2] for file in range(0, 700, 2)]
    apart = [[file, file + 1] for file in range(702, 800, 4)]
    site.submit("chain", chain + apart, pools=["grid"])
    site.wait(10_000)
    assert site.used_bytes <= site.cap_bytes * 5 / 8
    assert site.catalog.campaign("chain").state[len(chain) :].all(), "these are linked to nothing"
    assert site.status("chain").why.commands == ["carousel suspend stalled"]
    began_s = site.now
    site.submit("other", groups(range(800, 1_200), 4), pools=["grid"])
    site.finish("other")
    assert site.now - began_s < 1.5 * 400 * READ_S / 2
    site.set_pool("partner", up=True)
    site.finish()
    assert set(site.reads.values()) == {1}


def test_a_queued_campaign_names_the_stalled_one_that_is_in_its_way():
    site = Site(tidy(64), shares=(12,), pools=TWO_POOLS)
    site.set_pool("partner", up=False)
    site.submit("rows", groups(range(64), 8), pools=["partner"])
    site.submit("columns", [list(range(column, 64, 8)) for column in range(8)], pools=["grid"])
    site.wait(1_000)
    assert site.status("columns").why.commands == ["carousel suspend rows"]
    site.tell("rows", "suspend")
    site.finish("columns")


def test_twenty_stalled_campaigns_leave_room_for_a_healthy_one():
    site = Site(tidy(2_400), (40, 40, 40), pools=TWO_POOLS)
    site.set_pool("partner", up=False)
    for number in range(20):
        site.submit(f"s{number}", each(range(100 * number, 100 * number + 100)), pools=["partner"])
        site.wait(400)
    began_s = site.now
    site.submit("healthy", each(range(2_000, 2_400)), pools=["grid"])
    site.finish("healthy")
    assert site.now - began_s < 1.1 * (400 * READ_S + 20 * 38) / 2


def test_a_campaign_that_may_step_aside_does_so_and_comes_back_behind_the_others():
    site = Site(tidy(600), pools=TWO_POOLS)
    site.submit("guest", each(range(600)), pools=["partner"], may_step_aside=True)
    site.submit("host", each(range(600)), pools=["grid"])
    site.wait(300)
    site.set_pool("partner", up=False)
    site.wait(1_200)
    assert site.status("guest").state == "aside"
    site.set_pool("partner", up=True)
    site.finish()
    assert site.ends["host"] < 1.15 * (600 * READ_S + 30 * 38) / 2 < site.ends["guest"]


def test_a_campaign_that_is_only_slow_steps_aside_too():
    site = Site(tidy(600), pools={"grid": (3, 4), "partner": (1, 1)})
    site.submit("slow", each(range(600)), seconds=100, pools=["partner"], may_step_aside=True)
    site.submit("quick", each(range(600)), pools=["grid"])
    site.finish()
    assert site.ends["quick"] < site.ends["slow"] / 4


def test_when_slots_set_the_pace_cartridges_are_not_mounted_again_and_again():
    site = Site(tidy(400, 100), pools={"grid": (1, 4)})
    site.submit("all", each(range(400)), seconds=25)
    site.finish()
    assert len(site.mounts) == 4
    assert site.ends["all"] < 1.03 * 400 * 25 / 4


def test_refusals_give_the_numbers():
    site = Site(inventory([0] * 31, [FILE_BYTES] * 30 + [9 * FILE_BYTES]), shares=(8, 8))
    pairs = [list(pair) for pair in itertools.combinations(range(30), 2)]
    refusals = {
        "task t0 of wide (/raw/0 and 19 more) reads 20": site.submit("wide", [list(range(20))]),
        "/raw/30, which is 9": site.submit("large", each([30])),
        "keep 30": site.submit("pairs", pairs),
    }
    for words, refusal in refusals.items():
        assert isinstance(refusal, TooLarge) and words in str(refusal)
    assert not site.catalog.campaigns


def test_a_late_campaign_that_would_trap_a_full_buffer_waits_for_it_to_drain():
    site = Site(tidy(400), shares=(30,), pools={"grid": (7, 4)})
    site.submit("first", each(range(400)), seconds=400)
    site.until(lambda: site.used_bytes > 0.9 * site.cap_bytes)
    apart = [[file, *range(400 - 9 * file - 9, 400 - 9 * file)] for file in range(40)]
    on_disk = {copy.file for copy in site.nodes.storage["s1"].staged.values()}
    apart = [[file, *task[1:]] for file, task in zip(sorted(on_disk), apart, strict=False)]
    assert "queued" in site.submit("late", [sorted(set(task)) for task in apart]).message
    site.until(lambda: site.status("late").state == "running", within_s=1_000)
    site.finish()


def test_campaigns_that_fit_only_apart_run_one_after_the_other():
    site = Site(tidy(64), shares=(12,))
    site.submit("rows", groups(range(64), 8))
    columns = [list(range(column, 64, 8)) for column in range(8)]
    assert "queued" in site.submit("columns", columns).message
    site.finish()


def test_a_slow_planner_loses_no_file_that_went_while_it_worked():
    site = Site(tidy(200), planning_s=45)
    site.submit("first", each(range(200)))
    for number in range(4):
        site.wait(100)
        site.submit(f"late{number}", groups(range(200), number + 1))
    site.finish()


def test_a_limit_lends_drives_and_shrinks_the_buffer():
    site = Site(tidy(400), drives=4, pools={"grid": (10, 4)})
    site.submit("all", each(range(400)), seconds=100)
    site.wait(200)
    site.command(Limit(drives=1, buffer_bytes=9 * FILE_BYTES))
    site.wait(200)
    for _ in range(20):
        site.wait(37)
        busy = [d for d in site.status().tape.drives if d.state in ("mounting", "reading")]
        assert len(busy) <= 1 and site.used_bytes <= 9 * FILE_BYTES
    site.command(Limit(lift=True))
    site.finish()
    assert set(site.reads.values()) == {1}


def test_a_limit_in_which_the_campaigns_could_not_finish_is_refused():
    site = Site(tidy(400), shares=(60,))
    site.submit("wide", groups(range(400), 20))
    assert isinstance(site.command(Limit(buffer_bytes=10 * FILE_BYTES)), Conflict)


def test_a_limit_below_the_task_of_a_promised_request_is_refused():
    site = Site(tidy(400), shares=(5_000,))
    site.command(HoldCartridge(cartridge="T0"))
    site.submit("sum", [list(range(30))])
    assert not site.engine.scheduler.queues.sweep_places
    assert isinstance(site.command(Limit(buffer_bytes=20 * FILE_BYTES)), Conflict)


@pytest.mark.parametrize(("width", "files"), [(1, 1), (20, 10)])
def test_a_new_leader_that_awaits_a_node_refuses_such_a_limit_too(width, files):
    site = with_grace(Site(tidy(400)), 10_000)
    site.submit("reco", groups(range(400), width), seconds=1_000)
    site.wait(100)
    site.nodes.storage["s3"].kill(site.now)
    site.fail_over()
    assert with_grace(site, 10_000).engine.scheduler.steering.plan is None
    assert isinstance(site.command(Limit(buffer_bytes=files * FILE_BYTES)), Conflict)


@pytest.mark.parametrize("width", [1, 2])
def test_a_held_cartridge_waits_and_everything_else_goes_on(width):
    site = Site(tidy(400))
    site.command(HoldCartridge(cartridge="T0", reason="worn"))
    site.submit("all", groups(range(400), width))
    site.wait(5_000)
    assert site.reads.keys() == set(range(20, 400))
    assert site.status("all").why.blockers == ["T0"]
    site.command(HoldCartridge(cartridge="T0", held=False))
    site.finish()


def test_cancelling_takes_back_reads_and_leaves_the_other_campaigns_their_files():
    site = Site(tidy(400))
    site.submit("gone", each(range(400)))
    site.submit("stays", each(range(0, 400, 4)))
    site.wait(200)
    site.tell("gone", "cancel")
    before = len(site.reads)
    site.finish()
    assert set(site.reads.values()) == {1}
    assert sum(file % 4 > 0 for file in site.read_order[before:]) <= 2


def test_striped_cartridges_larger_than_the_buffer_are_read_side_by_side():
    cartridges = [file // 400 * 2 + file % 2 for file in range(1_600)]
    site = Site(inventory(cartridges), shares=(50, 50, 50), drives=4)
    site.submit("all", groups(range(1_600), 4))
    site.finish()
    assert len(site.mounts) <= 12
    assert site.ends["all"] < 1.05 * 1_600 * READ_S / 4


@pytest.mark.parametrize("width", [9, 12])
def test_wide_tasks_that_keep_each_others_room_do_not_wait_for_a_slow_stranger(width):
    site = Site(tidy(480), (10, 10, 10))
    site.submit("slow", each(range(240, 480)), 150, max_running=1)
    site.submit("pairs", [[file, file + 80] for file in range(52, 132)])
    site.submit("wide", groups(range(60, 220), width))
    site.submit("single", each(range(18, 178)))
    site.finish("pairs", "wide", "single")
    assert site.now / 200 < site.fates["slow", "committed"] < 120
