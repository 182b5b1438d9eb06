"""`plan` allows for what a task needs, and promises no end to a campaign that cannot run."""

import pytest

from carousel.core.forecast import proposal
from carousel.core.status import newcomers_obstacle, picture_for
from carousel.protocol.commands import DrainWorker, HoldCartridge, SetGroup
from carousel.protocol.worker import Resources, WorkerHello
from tests.support.productions import Works
from tests.support.scheduler import FOR_GOOD, Site, each, groups, inventory, tidy


def plan(site, tasks, **spec):
    new = site.candidate("new", tasks, estimate_s=1_000, **spec)
    return proposal.forecast(picture_for(site.engine, "new"), new.record.spec, new.tasks)


def with_eight_cores(**site):
    site = Site(tidy(16), pools={"grid": (1, 8)}, **site)
    (worker,) = site.nodes.workers
    worker.kill(site.now)
    site.wait(100)
    worker.restart(site.now)
    site.dial()
    for _, message in site.nodes.wire.sent:
        if isinstance(message, WorkerHello):
            message.resources = Resources(cores=8, memory_bytes=8_000)
    site.wait(1)
    return site


@pytest.mark.parametrize(
    ("need", "at_once"),
    [({}, 8), ({"cores": 8}, 1), ({"memory_bytes": 3_000}, 2), ({"max_running": 1}, 1)],
)
def test_only_so_many_tasks_are_planned_at_once_as_can_run(need, at_once):
    answer = plan(with_eight_cores(), each(range(16)), **need)
    assert not answer.unknown and 1 <= answer.finish_s / (16_000 / at_once) < 1.5


def test_a_requests_end_allows_for_its_cores():
    site = with_eight_cores(shares=(1_000, 1_000, 1_000))
    site.submit("skim", each(range(16)), seconds=1_000, cores=8)
    site.wait(4_500)
    assert site.engine.scheduler.queues.requests
    forecast_at = site.status("skim").forecast_at
    site.finish()
    assert forecast_at == pytest.approx(site.ends["skim"], rel=0.1)


def test_no_end_is_promised_without_a_worker_that_can_take_the_tasks():
    site = with_eight_cores()
    assert "no worker" in plan(site, each(range(16)), gpus=1, max_running=2).unknown
    site.command(DrainWorker(host=site.nodes.workers[0].host))
    assert "no worker" in plan(site, each(range(16))).unknown


def test_no_end_is_promised_if_a_file_has_no_copy_but_on_held_cartridges():
    site = Site(inventory([0, 0, 1], seconds=[None, "T2", None]))
    site.command(HoldCartridge(cartridge="T0"))
    assert "T0" in plan(site, each(range(3))).unknown
    assert not plan(site, each([1, 2])).unknown
    site.command(HoldCartridge(cartridge="T2"))
    assert plan(site, each([1, 2])).unknown


def test_no_end_is_promised_if_a_paused_campaign_keeps_the_room():
    site = Site(tidy(300))
    site.submit("skim", each(range(200)), seconds=300, max_running=1)
    site.wait(1_000)
    site.tell("skim", "pause")
    assert "keep the room" in plan(site, groups(range(200, 296), 48)).unknown
    assert not plan(site, each(range(200, 296))).unknown


def test_a_new_step_would_wait_for_whatever_stops_its_parent():
    site = Works(100)
    site.head("reco")
    site.step("skim", "reco")
    parent = site.catalog.campaign("skim")
    assert not newcomers_obstacle(site.engine, parent, None)
    site.tell("reco", "pause")
    assert "reco, where it is paused" in newcomers_obstacle(site.engine, parent, None)


def test_a_new_campaign_would_wait_for_its_groups_turn():
    site = Site(tidy(100))
    site.command(SetGroup(name="students", campaigns=1))
    site.join("ann", "students")
    assert not newcomers_obstacle(site.engine, None, "ann")
    site.submit_as("ann", "first", each(range(100)))
    assert "queued" in newcomers_obstacle(site.engine, None, "ann")


def test_no_end_is_promised_to_a_campaign_that_would_be_queued_for_room():
    site = Site(tidy(64), shares=(12,))
    site.submit("rows", groups(range(64), 8), estimate_s=20)
    columns = [list(range(first, 64, 8)) for first in range(8)]
    assert "queued" in plan(site, columns).unknown


def test_no_end_is_promised_to_the_sharer_of_a_campaign_that_its_held_tasks_have_stopped():
    site, bad = Site(tidy(400)), dict.fromkeys(range(2, 400, 3), FOR_GOOD)
    site.submit("reco", each(range(400)), fails=bad, retries=0)
    site.wait(3_000)
    assert plan(site, each(range(400))).waits_for == ["reco"]
