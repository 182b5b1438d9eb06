"""Attempts that wait on a worker take its next slot, and some campaigns get no such attempts."""

import pytest

from carousel.core.tasks.attempts import NOT_STARTED
from carousel.protocol.commands import HoldCartridge, SetGroup
from tests.support.scheduler import FOR_GOOD, Site, each, inventory, tidy


def busy_site():
    return Site(tidy(400), shares=(40, 40, 40), pools={"grid": (3, 1)})


def fill_the_slots(site):
    site.submit("bulk", each(range(20, 400)), seconds=[90 + task % 20 for task in range(380)])
    site.wait(500)


@pytest.mark.parametrize("priority", [0, 100])
def test_a_campaign_with_needs_gets_slots_beside_one_with_none(priority):
    fill_the_slots(site := busy_site())
    site.submit("needy", each(range(10)), priority=priority, memory_bytes=100)
    site.until(lambda: site.fates["needy", "committed"] == 10, within_s=2_000)


def test_a_failing_campaign_is_probed_beside_one_that_fills_the_slots():
    site = busy_site()
    site.submit("sick", each(range(20)), fails=dict.fromkeys(range(20), FOR_GOOD))
    site.wait(1_000)
    fill_the_slots(site)
    site.nodes.farm.scripts["sick"].fails = [0] * 20
    site.until(lambda: site.fates["sick", "committed"], within_s=2_000)


def lengthen_a_waiting_task(site, which):
    runs = [run for (run,) in site.engine.scheduler.queues.all[0].runs.values()]
    waiting = [run.task for run in runs if run.started == NOT_STARTED]
    site.nodes.farm.scripts["bulk"].seconds[waiting[which]] = 50_000


@pytest.mark.parametrize("which", range(3))
@pytest.mark.parametrize("files", [[0], [0, 19]], ids=["first task", "after its first has ended"])
def test_a_group_with_no_slot_does_not_wait_behind_one_long_task(files, which):
    site = Site(inventory([99, *(n // 20 for n in range(1, 400))]), (120,), pools={"grid": (3, 1)})
    site.command(SetGroup(name="calibration", share=0.9))
    fill_the_slots(site)
    site.command(HoldCartridge(cartridge="T0"))
    site.submit("flats", each(files), seconds=400, group="calibration")
    if len(files) > 1:
        site.until(lambda: any(run.script.name == "flats" for run in site.runs))
        site.command(HoldCartridge(cartridge="T0", held=False))
    site.until(lambda: site.reads[files[-1]])
    lengthen_a_waiting_task(site, which)
    site.until(lambda: site.fates["flats", "committed"] == len(files), within_s=1_500)


def test_a_group_with_no_slot_goes_before_the_attempts_that_already_wait_on_workers():
    site = Site(tidy(40), shares=(120,), pools={"grid": (3, 1)})
    site.command(SetGroup(name="calibration", share=0.01))
    site.submit("reco", each(range(39)), seconds=1_000)
    site.wait(400)
    site.submit("flats", each([39]), group="calibration")
    site.finish("flats")
    assert site.fates["reco", "committed"] <= 3
