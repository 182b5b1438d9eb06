"""The finish times in `status` and `plan`, against what then happens."""

import numpy as np
import pytest
from msgspec.structs import replace

from carousel.core.catalog.bulk import FileBatch, TaskBatch
from carousel.core.forecast import forecaster, proposal
from carousel.core.status import picture_for
from carousel.protocol.commands import CampaignSpec, HoldCartridge
from tests.support.expected_failures import known
from tests.support.scheduler import Site, each, groups, task_table, tidy


def errors(site, every_s):
    """Of each campaign's forecasts from 5% on, as shares of its duration."""
    told = {campaign.name: [] for campaign in site.catalog.campaigns}
    while any(campaign.unfinished for campaign in site.catalog.campaigns):
        site.wait(every_s)
        for row in site.status().campaigns:
            if 0.05 * row.tasks <= row.committed < row.tasks:
                told[row.name].append(row.forecast_at)
    began = {row.name: row.submitted_at for row in site.status().campaigns}
    return {
        name: (np.array(times) - site.ends[name]) / (site.ends[name] - began[name])
        for name, times in told.items()
    }


def spread(mean_s, count, seed):
    return mean_s * np.random.default_rng(seed).lognormal(0, 0.2, count)


@pytest.mark.parametrize("seconds", [10, 300], ids=["drives", "slots"])
@pytest.mark.parametrize("priority", [0, 1])
def test_competing_campaigns_are_forecast_within_a_tenth_and_steadily(seconds, priority):
    site = Site(tidy(2_400), shares=(60, 60, 60), drives=3)
    for name, files, rank in (("big", range(1_600), 0), ("small", range(1_600, 2_400), priority)):
        times = spread(seconds, len(files), rank)
        site.submit(name, each(files), seconds=times, priority=rank, estimate_s=seconds)
    for found in errors(site, max(300, 5 * seconds)).values():
        assert len(found) > 5 and np.abs(found).max() < 0.1 and np.abs(np.diff(found)).max() < 0.06


def test_more_equal_campaigns_than_slots_all_advance_and_end_as_forecast():
    site = Site(tidy(20), pools={"grid": (1, 2)})
    for n in range(10):
        site.submit(f"c{n}", each(range(20)), seconds=100, estimate_s=100)
    site.wait(3_000)
    rows = site.status().campaigns
    assert min(row.committed for row in rows) >= 4
    site.finish()
    assert [row.forecast_at for row in rows] == pytest.approx(
        [site.ends[row.name] for row in rows], rel=0.1
    )


def test_plan_foresees_an_urgent_request_as_status_then_does():
    site = Site(tidy(2_000), shares=(60, 60, 60), drives=3)
    site.submit("pass", each(range(2_000)), estimate_s=20)
    site.wait(1_000)
    tasks, picture = each(range(1_000, 2_000, 4)), picture_for(site.engine, "now")
    spec = CampaignSpec(name="now", command=["true"], priority=1, estimate_s=20)
    planned = proposal.forecast(picture, spec, TaskBatch(task_table(tasks)))
    before, (neighbour,) = site.status("pass").forecast_at, planned.neighbours
    assert neighbour.finish_s == pytest.approx(before - site.now, rel=0.02)
    site.submit("now", tasks, priority=1, estimate_s=20)
    assert site.status("now").forecast_at - planned.at == pytest.approx(planned.finish_s, rel=0.05)
    site.finish()
    assert planned.finish_s == pytest.approx(site.ends["now"] - planned.at, rel=0.1)


def test_a_request_whose_file_lies_at_the_end_of_a_mounted_cartridge_waits_for_it():
    site = Site(tidy(2_400, 400), shares=(60, 60, 60), drives=3)
    site.submit("pass", each(range(2_400)), estimate_s=20)
    site.wait(300)
    mounted = {file // 400 for file in site.reads}
    idle = next(cartridge for cartridge in range(6) if cartridge not in mounted)
    files = [*range(400 * idle, 400 * idle + 40), 400 * min(mounted) + 300]
    began_s = site.now
    site.submit("now", each(files), priority=1, estimate_s=20)
    site.until(lambda: site.catalog.campaign("now").unfinished < 38)
    forecast_at = site.status("now").forecast_at
    site.finish("now")
    assert forecast_at - began_s == pytest.approx(site.ends["now"] - began_s, rel=0.05)


def test_long_tasks_that_fill_the_buffer_leave_the_larger_campaign_its_reserve():
    site = Site(tidy(4_000), shares=(40, 40, 40), drives=3, pools={"grid": (20, 10)})
    site.submit("pass", each(range(3_200)), seconds=spread(100, 3_200, 1), estimate_s=100)
    times = spread(1_000, 800, 2)
    site.submit("long", each(range(3_200, 4_000)), seconds=times, priority=1, estimate_s=1_000)
    assert np.abs(errors(site, 1_000)["long"]).max() < 0.1


def test_a_rival_with_no_run_time_does_not_matter_where_slots_abound():
    site = Site(tidy(1_200), shares=(60, 60, 60), pools={"grid": (20, 10)})
    site.submit("known", each(range(600)))
    site.wait(500)
    site.submit("unknown", each(range(600, 1_200)), seconds=5_000, priority=-1)
    site.wait(100)
    assert site.status("known").forecast_at and site.status("unknown").no_forecast


def test_why_names_the_campaign_that_has_the_drives():
    site = Site(tidy(2_000))
    site.submit("pass", each(range(1_000)))
    site.submit("now", each(range(1_000, 2_000)), priority=1)
    site.wait(1_000)
    why = site.status("pass").why
    assert (why.limit, why.blockers) == ("drives", ["now"]) and "0% of the reading" in why.message


def test_a_library_that_is_slower_than_its_timing_says_is_allowed_for():
    site = Site(tidy(2_000))
    visits = site.engine.scheduler.visits
    rate = 2 * visits.timing.drive_bytes_per_s
    visits.timing = visits.libraries.main.timing = replace(visits.timing, drive_bytes_per_s=rate)
    site.submit("all", each(range(2_000)))
    assert np.abs(errors(site, 1_000)["all"]).max() < 0.1


def test_what_waits_for_a_person_has_no_forecast_though_it_still_advances():
    site = Site(tidy(800))
    site.submit("reco", each(range(800)))
    site.submit("twin", each(range(400, 800)), estimate_s=20)
    site.wait(200)
    site.tell("twin", "pause")
    assert "shares files with twin" in site.status("reco").no_forecast
    site.tell("twin", "resume")
    site.command(HoldCartridge(cartridge="T39"))
    assert "T39" in site.status("reco").no_forecast and site.status("reco").forecast_at is None


def urgent_behind_half_read_tasks():
    site = Site(tidy(2_400, 40), (120,), 4)
    scattered = np.random.default_rng(1).permutation(2_400).tolist()
    site.submit("pass", groups(scattered, 3), estimate_s=20)
    site.submit("urgent", groups(range(0, 2_400, 6), 2), priority=1, estimate_s=20)
    return site


def test_an_urgent_campaign_that_half_read_tasks_hold_back_is_not_forecast_early():
    assert np.median(errors(urgent_behind_half_read_tasks(), 1_000)["urgent"]) > -0.1


def in_range(site, name, every_s):
    """Return the part of a campaign's forecasts whose ranges hold its end. Bound their error and
    their width, by the campaign's time from the first look.
    """
    began_s, rows = site.now, []
    while site.catalog.campaign(name).unfinished:
        rows.append(site.status(name))
        site.wait(every_s)
    end_s, (first, last) = site.ends[name], np.transpose([row.forecast_range for row in rows])
    assert np.median([abs(row.forecast_at - end_s) for row in rows]) < (end_s - began_s) / 4
    assert (last - first).max() < 3 * (end_s - began_s)
    return np.mean((first <= end_s) & (end_s <= last))


def test_an_urgent_campaign_that_half_read_tasks_hold_back_ends_in_its_range():
    site = urgent_behind_half_read_tasks()
    site.wait(1_000)
    assert in_range(site, "urgent", 1_000) >= 0.9


def test_a_request_beside_such_tasks_ends_in_its_range():
    site = Site(tidy(2_400, 40), (120,), 4)
    site.submit("pass", groups(range(2_400), 3), estimate_s=20)
    site.wait(500)
    site.submit("look", each([2_399]), estimate_s=20, deadline=site.now + 5_000)
    site.submit("late", each([2_398]), estimate_s=20, deadline=site.now + 5)
    assert site.status("late").is_late(site.now) and not site.status("look").is_late(site.now)
    assert in_range(site, "look", 20) >= 0.9


@pytest.mark.parametrize(("others_s", "tasks", "own_s"), [(3_000, 2, 20), (100, 8, 500)])
def test_a_request_that_needs_slots_which_others_hold_ends_in_its_range(others_s, tasks, own_s):
    site = Site(tidy(600), shares=(1_000,), pools={"grid": (1, 4)})
    site.submit("pass", each(range(400)), seconds=others_s, estimate_s=others_s)
    site.wait(600)
    site.submit("look", each(range(500, 500 + tasks)), seconds=own_s, estimate_s=own_s)
    assert in_range(site, "look", 200) >= 0.9


def test_one_that_needs_few_of_many_slots_which_soon_fall_free_has():
    site = Site(tidy(600), shares=(1_000,), pools={"grid": (2, 8)})
    site.submit("pass", each(range(400)), seconds=200, estimate_s=200)
    site.wait(600)
    site.submit("look", each([500]), estimate_s=20)
    assert site.status("pass").ready and site.status("look").forecast_at


@known("journal/bugs/r18-forecasts-are-early.md")
def test_a_campaign_of_a_few_run_times_is_not_forecast_early_if_its_last_task_is_slow():
    site = Site(tidy(48, 48), shares=(60,))
    site.submit("short", each(range(48)), seconds=[500] * 47 + [1_900], estimate_s=500)
    assert errors(site, 500)["short"].min() > -0.25


def test_a_look_that_stands_for_a_while_learns_of_new_cartridges(monkeypatch):
    monkeypatch.setattr(forecaster, "RIVALS_PER_LOOK_S", 0.001)  # as in a crowd
    site = Site(tidy(400).slice(0, 200))
    site.submit("old", each(range(200)))
    site.wait(300)
    assert site.status("old").forecast_at
    site.engine.add_files(site.now, 0, ("more", FileBatch(tidy(400).slice(200))))
    site.submit("new", each([*range(200), 399]))
    site.wait(200)
    assert site.status("new").forecast_at
