"""A run of bad files that fills a campaign's budget is told from a bad release."""

import pytest

from carousel.core.catalog.records import TaskState
from carousel.protocol.commands import HoldCartridge
from tests.support.scheduler import FILE_BYTES, FOR_GOOD, Site, each, groups, tidy


def bad(count):
    return dict.fromkeys(range(count), FOR_GOOD)


def test_sound_tasks_run_though_bad_files_fill_the_buffer():
    site = Site(tidy(100, 100), shares=(7, 7, 7))
    site.submit("reco", each(range(100)), fails=bad(30), retries=1, out_of_retries="defer")
    site.until(lambda: site.fates["reco", "committed"] == 70, within_s=10_000)


@pytest.mark.parametrize("width", [1, 2])
@pytest.mark.parametrize("leaders", [1, 3])
def test_they_run_beside_another_campaign_and_under_new_leaders(width, leaders):
    site = Site(tidy(3_000, 300), shares=(20, 20, 20))
    tasks = groups(range(300), width)
    spoilt = len(tasks) // 3
    site.submit("reco", tasks, fails=bad(spoilt), retries=1, out_of_retries="defer")
    site.submit("other", each(range(300, 3_000)))
    for _ in range(leaders - 1):
        site.wait(700)
        site.fail_over()
    site.until(lambda: site.fates["reco", "committed"] == len(tasks) - spoilt, within_s=30_000)
    site.finish("other")


def test_a_campaign_that_holds_its_failures_comes_to_name_them():
    site = Site(tidy(100, 100), shares=(7, 7, 7))
    site.submit("reco", each(range(100)), fails=bad(30), retries=1)
    site.wait(10_000)
    assert site.status("reco").held >= 8


def test_a_bad_release_takes_little_more_room_however_many_leaders_probe_it():
    site = Site(tidy(400), shares=(20, 20, 20))
    site.submit("reco", each(range(380)), fails=bad(380))
    for _ in range(12):
        site.wait(3_000)
        site.fail_over()
    status = site.status("reco")
    assert (status.open, set(site.reads.values())) == (380, {1})
    assert site.used_bytes <= 58 * FILE_BYTES
    site.submit("other", each(range(380, 400)))
    site.finish("other")


def test_no_probe_is_read_from_a_cartridge_on_hold():
    site = Site(tidy(100, 50), shares=(7, 7, 7))
    site.command(HoldCartridge(cartridge="T1"))
    site.submit("reco", each(range(100)), fails=bad(100))
    site.wait(10_000)
    assert max(site.reads) < 50


def test_more_bad_files_do_not_take_the_room_while_the_first_use_their_retries():
    site = Site(tidy(100, 100), shares=(7, 7, 7))
    site.submit("reco", each(range(100)), fails=bad(50), retries=6, out_of_retries="defer")
    site.until(lambda: site.fates["reco", "committed"] == 50, within_s=30_000)


def test_an_outage_that_a_probe_from_elsewhere_ends_uses_no_retry():
    site = Site(tidy(100, 100), shares=(7, 7, 7))
    site.submit("reco", each(range(100)), fails=bad(100), retries=0)
    site.until(lambda: max(site.reads, default=0) > 50)
    site.nodes.farm.scripts["reco"].fails = [0] * 100
    site.finish()
    assert site.status("reco").committed == 100


@pytest.mark.parametrize("spoilt", [30, 100])
def test_the_status_tells_of_probing_until_a_probe_succeeds_or_none_is_left(spoilt):
    site = Site(tidy(100, 100), shares=(7, 7, 7))
    site.submit("reco", each(range(100)), fails=bad(spoilt), retries=1, out_of_retries="defer")
    site.until(lambda: site.status("reco").why.probing, within_s=10_000)
    site.until(lambda: not site.status("reco").why.probing, within_s=10_000)
    assert bool(site.status("reco").committed) == (spoilt < 100)


@pytest.mark.parametrize("spoilt", [24, 41])
def test_one_run_of_bad_files_hides_no_sound_task_though_only_two_probe_reads_have_room(spoilt):
    site = Site(tidy(72, 72), shares=(7, 7, 7), drives=1, pools={"grid": (2, 4)})
    fails = dict.fromkeys(range(30, 30 + spoilt), FOR_GOOD)
    seconds = [1 if task in fails else 300 for task in range(72)]
    site.submit("reco", each(range(72)), seconds, fails, retries=1, out_of_retries="defer")
    site.until(lambda: site.catalog.campaign("reco").state[71] == TaskState.COMMITTED, 5_000)


@pytest.mark.parametrize("share", [20, 2_000], ids=["swept", "a request"])
def test_it_tells_of_probing_while_the_next_files_wait_for_tape(share):
    site = Site(tidy(20, 10), shares=(share,) * 3, drives=1)
    site.command(HoldCartridge(cartridge="T1"))
    site.submit("reco", each(range(20)), fails=bad(10), seconds=1)
    site.wait(1_000)
    why = site.status("reco").why
    assert (why.limit, why.probing) == ("breaker", True)


@pytest.mark.parametrize("share", [3, 7, 20, 5_000])
@pytest.mark.parametrize("width", [1, 2])
def test_the_probing_of_a_bad_release_ends_whatever_the_room(share, width):
    site = Site(tidy(100), shares=(share,) * 3)
    site.submit("reco", groups(range(100), width), fails=bad(100), seconds=1)
    site.wait(3_000)
    assert not site.status("reco").why.probing
