"""Whom the drives and the slots work for, and who may hold how much of the buffer."""

import subprocess
import sys
from pathlib import Path

import pytest

from carousel.core.scheduler import Scheduler
from carousel.protocol.commands import HoldCartridge
from carousel.sim import scenario, world
from carousel.sim.scenario import Event
from tests.support.scheduler import FILE_BYTES, READ_S, Site, each, groups, inventory, tidy

SITES = Path(__file__).parents[3] / "bench" / "sites.py"
TWO_POOLS = {"grid": (3, 4), "partner": (1, 4)}


def pass_s(files, drives=2):
    """For cartridges of 20 files."""
    return (files * READ_S + files / 20 * 38) / drives


def test_a_campaign_that_its_pool_holds_back_is_fed_from_the_start():
    site = Site(tidy(2_000), (40, 40, 40), pools=TWO_POOLS)
    site.offer("main", each(range(1_600)), pools=["grid"])
    site.submit("slow", each(range(1_600, 2_000)), seconds=110, pools=["partner"])
    site.finish()
    assert max(site.ends.values()) < 1.05 * pass_s(2_000)


def test_a_higher_priority_that_needs_every_slot_does_not_leave_the_drives_idle():
    site = Site(tidy(2_000), (60, 60, 60), pools={"grid": (5, 8)})
    site.offer("heavy", each(range(600)), seconds=500, priority=1)
    site.submit("light", each(range(600, 2_000)), seconds=10)
    site.finish()
    assert site.ends["heavy"] < 1.2 * 600 * 500 / 40 and site.ends["light"] < 1.05 * pass_s(2_000)


def test_a_small_request_does_not_wait_for_the_pass():
    site = Site(tidy(2_000))
    site.submit("pass", each(range(2_000)))
    site.wait(1_000)
    site.submit("request", each(range(3, 2_000, 400)))
    site.finish()
    assert site.ends["request"] < 1_600 and site.ends["pass"] < 1.04 * pass_s(2_000)


@pytest.mark.timeout(900)  # the simulation takes three CPU-minutes
def test_urgent_requests_do_not_wait_behind_a_pass_with_much_read_files(tmp_path):
    subprocess.run([sys.executable, SITES, tmp_path / "site", "--seed=1"], check=True)
    site = scenario.load(tmp_path / "site")
    endings = world.simulate(site, Scheduler).summary.campaigns
    waits_s = [
        e.end_s - c.start_s for c, e in zip(site.campaigns, endings, strict=True) if c.priority
    ]
    assert len(waits_s) == 4 and max(waits_s) < 1.5 * 86_400


def test_campaigns_of_equal_priority_on_one_pool_all_advance():
    site = Site(tidy(900), (60, 60, 60), pools={"grid": (3, 4)})
    for number in range(3):
        site.offer(f"c{number}", each(range(300 * number, 300 * number + 300)), seconds=200)
    site.wait(5_000)
    done = [site.status(f"c{number}").committed for number in range(3)]
    assert min(done) > sum(done) / 5


def test_a_deadline_that_can_be_met_is_met_and_costs_the_others_only_its_work():
    site = Site(tidy(2_000))
    site.offer("short", each(range(800)))
    site.submit("due", each(range(800, 2_000)), deadline=1.1 * pass_s(1_200))
    site.finish()
    assert site.ends["due"] < 1.1 * pass_s(1_200) and site.ends["short"] < 1.03 * pass_s(2_000)


def test_a_deadline_that_cannot_be_met_changes_nothing():
    site = Site(tidy(2_000))
    site.offer("short", each(range(400)))
    site.submit("due", each(range(400, 2_000)), deadline=0.5 * pass_s(1_600))
    site.finish()
    assert site.ends["short"] < 1.2 * pass_s(400)


def test_files_shared_with_a_stalled_campaign_are_read_if_they_all_fit():
    site = Site(tidy(1_600), (40, 40, 40), pools=TWO_POOLS)
    site.set_pool("partner", up=False)
    site.submit("stalled", each([*range(0, 800, 40), *range(800, 1_600)]), pools=["partner"])
    site.wait(2_000)
    site.submit("healthy", each(range(800)), pools=["grid"])
    site.finish("healthy")
    assert site.ends["healthy"] - 2_000 < 1.1 * pass_s(800)


def test_small_files_shared_with_a_stalled_campaign_hold_up_nothing():
    sizes = [FILE_BYTES] * 1_600 + [FILE_BYTES // 100] * 200
    table = inventory([file // 20 for file in range(1_600)] + [80] * 200, sizes)
    site = Site(table, (40, 40, 40), pools=TWO_POOLS)
    site.set_pool("partner", up=False)
    site.submit("stalled", [[800 + f, 1_600 + f // 4] for f in range(800)], pools=["partner"])
    site.wait(2_000)
    site.submit("healthy", [[f, 1_600 + f // 4] for f in range(800)], pools=["grid"])
    site.finish("healthy")
    assert site.ends["healthy"] - 2_000 < 1.1 * pass_s(800)


def test_campaigns_that_fall_sick_one_after_another_leave_a_healthy_one_its_pace():
    """Each has the slots to run a fifth of the buffer at once, and then loses them."""
    names = [f"g{number}" for number in range(12)]
    events = [
        Event(kind="campaign_broken", campaign=name, from_s=600 * n + 300, to_s=10**6)
        for n, name in enumerate(names)
    ]
    pools = {"grid": (3, 4)} | dict.fromkeys(names, (4, 6))
    site = Site(tidy(3_600), (40, 40, 40), pools=pools, events=events)
    site.submit("main", each(range(2_400)), pools=["grid"])
    for number, name in enumerate(names):
        files = range(2_400 + 100 * number, 2_500 + 100 * number)
        site.submit(name, each(files), seconds=200, pools=[name], priority=1)
        site.wait(600)
    site.finish("main")
    assert site.ends["main"] < 1.1 * pass_s(sum(site.reads.values()))


def test_arrivals_abandon_no_task_that_is_half_read():
    table = inventory([file // 400 * 4 + file % 4 for file in range(2_400)])
    site = Site(table, (60, 60, 60), drives=4, pools={"grid": (5, 8)})
    site.submit("merge", groups(range(2_400), 8))
    for number in range(12):
        site.wait(300)
        site.submit(f"r{number}", each(range(200 * number + 3, 200 * number + 13)), priority=1)
    site.finish()
    assert site.ends["merge"] < 1.25 * 2_400 * READ_S / 4


def test_a_later_pass_leaves_its_second_reads_until_the_first_has_ended():
    table = inventory([file // 400 * 4 + file % 4 for file in range(2_400)])
    site = Site(table, (60, 60, 60), drives=4, pools={"grid": (5, 8)})
    site.submit("first", groups(range(2_400), 8))
    site.until(lambda: len(site.reads) > 1_500)
    site.submit("second", groups(range(2_400), 5))
    site.finish()
    assert site.ends["first"] < 1.15 * 2_400 * READ_S / 4


def test_a_site_with_two_slots_keeps_them_busy():
    site = Site(tidy(400, 100), pools={"grid": (1, 2)})
    site.submit("all", each(range(400)), seconds=100)
    site.finish()
    assert site.ends["all"] < 1.02 * 400 * 100 / 2


def test_a_short_campaign_on_a_full_pool_ends_early_and_the_long_one_advances_meanwhile():
    site = Site(tidy(1_200), (60, 60, 60), pools={"grid": (3, 4)})
    site.offer("long", each(range(1_000)), seconds=600)
    site.submit("short", each(range(1_000, 1_200)), seconds=100)
    site.finish("short")
    assert site.ends["short"] < 2 * 200 * 100 / 12 and site.status("long").committed


def test_a_campaign_keeps_its_rank_for_slots_while_its_rival_only_waits_for_tape():
    site = Site(tidy(400, 200))
    site.command(HoldCartridge(cartridge="T0"))
    site.submit("low", each(range(200)))
    site.submit("high", each(range(200, 400)), priority=1)
    site.wait(1_000)
    queues = site.engine.scheduler.queues.all
    assert queues[1].rank_weight == 16 * queues[0].rank_weight


def test_a_campaign_that_stands_aside_returns_once_the_others_need_no_more_tape():
    events = [Event(kind="campaign_broken", campaign="bad", from_s=0, to_s=2_500)]
    site = Site(tidy(400), events=events)
    site.offer("bad", each(range(400)), may_step_aside=True)
    site.submit("good", each(range(400)), seconds=[20] * 399 + [20_000])
    site.until(lambda: site.status("good").committed == 399)
    site.wait(200)
    assert site.status("bad").committed


def test_a_short_campaign_with_a_pool_of_its_own_does_not_hurry_to_leave_it_idle():
    site = Site(tidy(1_000), (60, 60, 60), 4, TWO_POOLS)
    site.offer("long", each(range(900)), seconds=200, pools=["grid"])
    site.submit("short", each(range(900, 1_000)), seconds=200, pools=["grid", "partner"])
    site.wait(2_000)
    long, short = site.engine.scheduler.queues.all.values()
    assert short.open_tasks and short.slot_weight == long.slot_weight
