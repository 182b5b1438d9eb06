"""An open campaign grows while it and others run, through failovers and in a tight buffer."""

import random
from dataclasses import replace

import numpy as np
import pytest

from carousel.core.catalog import snapshot
from carousel.core.catalog.bulk import FileBatch
from carousel.core.catalog.records import TaskState
from carousel.errors import TooLarge
from carousel.protocol.commands import ChangeCampaign, Limit
from tests.support.changing_sites import Growing
from tests.support.scheduler import FILE_BYTES, Site, each, groups, inventory, tidy


@pytest.mark.parametrize("seed", range(60))
def test_every_added_task_commits(seed):
    draw, files = random.Random(seed), 120
    table = inventory([draw.randrange(6) for _ in range(files)])
    site = Site(table, shares=(draw.choice([6, 9, 20]),) * 3, planning_s=draw.choice([0, 40]))
    shapes = [each(range(files)), groups(range(files), 3), [[f, f + 1, 0] for f in range(1, 119)]]
    tasks = [[files - 1]] * (seed % 2) + draw.choice(shapes)
    growing = Growing(site, tasks, 1, seconds=draw.choice([5, 100]))
    site.submit("other", draw.choice([each(range(files)), groups(range(files), 2)]))
    calm = seed % 3 == 0
    for count in sorted({*draw.sample(range(2, len(tasks)), 5), len(tasks)}):
        while (growing.campaign.waiting or growing.campaign.tasks).count < count:
            growing.extend(count)
            site.wait(draw.choice([1, 50, 400]))
            if not calm and draw.random() < 0.3:
                site.fail_over()
            if not calm and draw.random() < 0.2:
                site.tell("open", "suspend")
                site.wait(draw.choice([1, 100]))
                site._ask(site.engine.command, ChangeCampaign(campaign="open", verb="resume"))
            site.wait(site.planning_s + 1)
        assert np.array_equal(site.catalog.files.claims, site.catalog.derive_claims())
    growing.finish()
    for campaign in site.catalog.campaigns:
        assert (campaign.state == TaskState.COMMITTED).all()
        assert campaign.facts.input_bytes == campaign.facts.committed_input_bytes
    assert growing.campaign.tasks.count == len(tasks)


def test_the_files_of_added_tasks_are_kept_for_them():
    site = Site(tidy(20))
    growing = Growing(site, each(range(20)), 1)
    site.tell("open", "pause")
    assert site._answer(growing.extend(20)).message == "open takes in 19 more tasks"
    site.submit("other", each(range(20)))
    site.finish("other")
    assert site.used_bytes == 20 * FILE_BYTES
    site.tell("open", "resume")
    growing.finish()
    assert set(site.reads.values()) == {1}


def test_an_attempt_that_a_deposed_leader_began_for_an_unrecorded_task_cannot_win():
    site = Site(tidy(20))
    growing = Growing(site, each(range(20)), 1)
    attempt = site.engine.context.new_id()
    site.fail_over()
    site._answer(growing.extend(20))
    assert not growing.campaign.can_win(19, attempt)


def test_a_task_that_can_never_fit_is_refused_and_changes_nothing():
    site = Site(tidy(80))
    growing = Growing(site, [[0], list(range(1, 80))], 1)
    assert isinstance(site._answer(growing.extend(2)), TooLarge)
    growing.finish()
    assert growing.campaign.tasks.count == 1


def test_parts_that_fit_only_one_by_one_are_refused_and_not_left_to_wait():
    site = Site(tidy(40), shares=(12,))
    pairs = [[a, b] for a in range(20) for b in range(20, 40)]
    growing = Growing(site, pairs, 1)
    site.tell("open", "suspend")
    answers = [site._answer(growing.extend(count)) for count in range(5, len(pairs), 5)[:60]]
    assert isinstance(answers[-1], TooLarge)
    site.tell("open", "resume")
    growing.finish()


def test_a_checkpoint_holds_the_list_as_it_was_and_the_tasks_that_wait():
    site = Site(table := tidy(30))
    growing = Growing(site, groups(range(30), 2), 5)
    site.until(lambda: not growing.campaign.unfinished)
    _, early_pages = snapshot.take(site.catalog, whole=True)
    site._answer(growing.extend(10))
    site.tell("open", "suspend")
    assert site._answer(growing.extend(12)).message.endswith("once it runs")
    taken = snapshot.Snapshot(site.catalog, whole=True)
    before = growing.campaign.state.tolist()
    site.tell("open", "resume")
    growing.finish()
    load = (growing.lists | {"inventory": FileBatch(table)}).__getitem__
    facts, later_pages = taken.everything()
    for pages in (later_pages, early_pages):
        (restored,) = snapshot.restore(facts, pages.items(), load).campaigns
        assert (restored.state.tolist(), restored.waiting_tasks) == (before, 2)
        assert restored.facts.growing


def test_a_plan_that_is_overtaken_starts_none_of_the_tasks_that_it_was_to_let_in():
    site = Site(tidy(400, 200), (60,), planning_s=700)
    merges = [[398, 399], *(list(range(stream, 195, 5)) for stream in range(5))]
    growing = Growing(site, merges, 1)
    site.wait(3_000)
    site.command(Limit(drives=0))
    site.submit("quick", each(range(195)), seconds=200)
    site.wait(3_000)
    growing.extend(len(merges))
    site.until(lambda: growing.campaign.waiting)
    site.command(Limit(lift=True))
    for _ in range(20):
        site.wait(100)
        for want in site.engine.scheduler.steering.plan.demand.wants:
            assert want.tasks.count <= site.catalog.campaigns[want.campaign].tasks.count
    growing.finish()


@pytest.mark.parametrize("width", [1, 2])
def test_a_campaign_that_is_cancelled_as_it_takes_in_tasks_keeps_its_books(width):
    site = Site(tidy(40), planning_s=40)
    usual = site.nodes.settings(0)  # With these settings, even a short list is indexed in a job.
    site.nodes.settings = lambda _: replace(
        usual, sweep_places=replace(usual.sweep_places, request_inputs=0)
    )
    site.fail_over()
    growing = Growing(site, groups(range(40), width), 4)
    site.wait(1_000)
    growing.extend(10)
    site.until(lambda: growing.campaign.waiting)
    site.tell("open", "cancel")
    for _ in range(2):
        while site.catalog.sealing.advance():
            pass
        site.wait(200)
    campaign = growing.campaign
    assert len(campaign.state) == campaign.tasks.count == sum(campaign.facts.counts)
