"""When `wait` gives up on a campaign whose tasks all fail, in a simulated site's time."""

from types import SimpleNamespace

import pytest

from carousel.client import waiting
from carousel.protocol.worker import Ended, Report
from tests.support.failing_pilots import fail_at_once
from tests.support.scheduler import FOR_GOOD, Site, each, tidy

PATIENCE_S = 30


def with_bad_files(count: int, failure_s: float = 1) -> Site:
    site = Site(tidy(40, 40), shares=(60, 60, 60), pools={"grid": (1, 4)})
    seconds = [failure_s] * count + [60] * (40 - count)
    fails = dict.fromkeys(range(count), FOR_GOOD)
    site.submit("reco", each(range(40)), seconds, fails, retries=0)
    site.tell("reco", "pause")
    site.wait(1_000)
    site.tell("reco", "resume")
    site.until(lambda: site.status("reco").why.limit == "breaker")
    return site


@pytest.fixture
def wait(monkeypatch):
    async def until_settled(site: Site, outage_s: float = 0):
        gaps_s = [1, outage_s]

        async def ask(_):
            site.wait(gaps_s.pop(0) if gaps_s else 1)
            return [site.status("reco")]

        monkeypatch.setattr(waiting, "time", SimpleNamespace(monotonic=lambda: site.now))
        monkeypatch.setattr(waiting, "POLLS", waiting.Backoff(0, 0))
        (row,) = await waiting.Wait(ask, ask, bool, list, PATIENCE_S).until_settled(["reco"])
        return row

    return until_settled


async def test_it_does_not_while_a_sound_probe_runs(wait):
    row = await wait(with_bad_files(12))
    assert (row.ending, row.committed) == ("held", 28)


async def test_an_outage_does_not_count_as_time_in_which_tasks_failed(wait):
    site = with_bad_files(40)
    site.wait(100)
    back_at = site.now + 100
    await wait(site, outage_s=100)
    assert site.now - back_at == pytest.approx(PATIENCE_S, abs=5)


@pytest.mark.parametrize("failure_s", [1, 200])
async def test_it_gives_up_on_a_bad_release_soon_after_the_first_probe(wait, failure_s):
    site = with_bad_files(40, failure_s)
    began = site.now
    assert (await wait(site)).why.limit == "breaker"
    assert site.now - began < 2 * failure_s + PATIENCE_S + 5


async def test_it_outlasts_a_glitch_though_the_first_sound_task_is_long(wait):
    site = with_bad_files(40)
    site.wait(5)
    script = site.nodes.farm.scripts["reco"]
    script.fails, script.seconds = [0] * 40, [60] * 40
    assert (await wait(site)).ending == "complete"


def test_a_new_leader_with_no_worker_does_not_say_that_tasks_are_failing():
    site = with_bad_files(40)
    site.set_pool("grid", up=False)
    site.fail_over()
    site.wait(100)
    assert "no worker" in site.status("reco").why.message


async def test_it_gives_up_though_one_host_only_ever_hands_the_probes_back(wait):
    site = Site(tidy(40, 40), shares=(60, 60, 60), pools={"grid": (3, 2)})
    site.submit("earlier", each(range(40)), seconds=100)
    site.finish()
    worker = site.nodes.workers[2]

    def hand_back(it, _):
        worker.send(
            Report(ended=[Ended(it.attempt, it.campaign, it.task, it.revision, 1, "input")])
        )

    worker._start = hand_back
    site.submit("reco", each(range(40)), 1, dict.fromkeys(range(40), FOR_GOOD))
    site.until(lambda: site.status("reco").why.limit == "breaker")
    site.until(lambda: not site.status("reco").why.promising, within_s=300)
    assert (await wait(site)).why.limit == "breaker"


def test_a_busy_host_is_not_awaited_once_its_slots_have_gone_to_an_urgent_production():
    site = Site(tidy(400), shares=(200, 200, 200), pools={"grid": (1, 2), "spare": (2, 2)})
    site.submit("urgent", each(range(20, 400)), 50, pools=["grid"], priority=100)
    site.wait(400)
    site.submit("reco", each(range(20)), 1, dict.fromkeys(range(20), FOR_GOOD))
    site.until(lambda: site.status("reco").why.limit == "breaker")
    site.until(lambda: not site.status("reco").why.promising, within_s=300)


async def test_it_outlasts_bad_hosts_while_the_only_good_one_is_busy(wait):
    site = Site(tidy(400), shares=(200, 200, 200), pools={"grid": (1, 2), "spare": (2, 2)})
    site.submit("production", each(range(20, 70)), 50, pools=["grid"], priority=100)
    site.wait(400)
    for worker in site.nodes.workers[1:]:
        fail_at_once(worker, campaign=1)
    site.submit("reco", each(range(20)), 1)
    assert (await wait(site)).ending == "complete"
