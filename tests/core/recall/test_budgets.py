"""Random small sites on which all campaigns but one fall sick, and leaders change."""

from functools import partial
from random import Random

import pytest

from carousel.core.catalog.records import TaskState
from carousel.protocol.commands import HoldCartridge
from tests.support.expected_failures import need
from tests.support.scheduler import FILE_BYTES, FOR_GOOD, Site, each, groups, inventory, tidy

FILES = 40  # of each campaign


def make_sick(site, draw, number):
    """Returns the cure."""
    name, trouble = f"c{number}", draw.choice(["pause", "pool", "hold"])
    if trouble == "pause":
        site.tell(name, "pause")
        return partial(site.tell, name, "resume")
    if trouble == "pool":
        site.set_pool(f"p{number}", up=False)
        return partial(site.set_pool, f"p{number}", up=True)
    files = site.catalog.files
    cartridge = files.cartridge_names[files.cartridge[number * FILES]]
    site.command(HoldCartridge(cartridge=cartridge))
    return partial(site.command, HoldCartridge(cartridge=cartridge, held=False))


def sick_site(draw):
    count, cap, nodes = draw.randint(2, 4), draw.randint(20, 60), draw.choice([1, 2, 3])
    sizes = [draw.choice([1_000, 1_000, 500, 2_000]) for _ in range(count * FILES)]
    per_cartridge = draw.choice([10, 20, 40])
    table = inventory([file // per_cartridge for file in range(count * FILES)], sizes)
    pools = {f"p{number}": (1, 4) for number in range(count)}
    site = Site(table, [cap / nodes] * nodes, pools=pools, planning_s=draw.choice([0, 1, 20]))
    if draw.random() < 0.7:
        for node in site.nodes.storage.values():
            node.most_bytes = site.cap_bytes if node.most_bytes else 0
        site.fail_over()
    healthy, cures = draw.randrange(count), []
    for number in range(count):
        width = draw.choice([1, 2, 2, 5, cap // 4, cap // 3])
        tasks = groups(range(number * FILES, (number + 1) * FILES), width)
        answer = site.submit(f"c{number}", tasks, draw.choice([5, 50]), pools=[f"p{number}"])
        if not isinstance(answer, Exception):
            site.wait(draw.choice([0, 0, 50, 200]))
            cures += [make_sick(site, draw, number)] if number != healthy else []
    for _ in range(draw.randint(0, 3)):
        site.wait(draw.uniform(0, 400))
        site.fail_over()
    return site, f"c{healthy}", cures


@pytest.mark.parametrize("seed", range(20))
def test_every_leader_can_finish_whichever_tasks_were_put_last(seed):
    site, _, cures = sick_site(draw := Random(seed))
    draw.shuffle(cures)
    for cure in cures:
        cure()
        site.wait(draw.uniform(0, 300))
        if draw.random() < 0.5:
            site.fail_over()
    site.finish()
    assert set(site.reads.values()) == {1}


def test_a_campaign_over_its_window_whose_debt_the_guard_refuses_is_rescued():
    site, healthy, _ = sick_site(Random(53))
    site.until(lambda: not site.catalog.campaign(healthy).unfinished, within_s=8_000)


@pytest.mark.parametrize("seed", [6, 29, 45, 105, 151, 228, 330, 346])
def test_a_healthy_campaign_finishes_though_sick_ones_hold_half_the_buffer(seed):
    site, healthy, _ = sick_site(Random(seed))
    site.until(lambda: not site.catalog.campaign(healthy).unfinished, within_s=8_000)


@pytest.mark.parametrize(("sick_s", "width"), [(0, 28), (1_000, 20), (1_000, 12)])
def test_the_room_for_a_task_that_cannot_run_is_not_kept_from_others(sick_s, width):
    site = Site(tidy(600), shares=(30,), pools={"a": (3, 4), "b": (3, 4)})
    site.submit("sick", each(range(60)), seconds=10**6, pools=["a"])
    site.wait(sick_s)
    site.tell("sick", "pause")
    site.submit("wide", groups(range(200, 500), width), pools=["b"])
    site.submit("well", each(range(60, 80)), pools=["b"])
    site.until(lambda: site.fates["well", "committed"] == 20, within_s=3_000)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/sick-hold-half.md")
def test_a_newcomer_runs_whose_task_is_larger_than_the_room_that_the_sick_have_left():
    site = Site(tidy(100), shares=(30,))
    site.submit("sick", each(range(60)), seconds=10**6)
    site.wait(1_000)
    site.tell("sick", "pause")
    site.submit("wide", groups(range(60, 100), 20))
    site.until(lambda: 60 in site.reads and 79 in site.reads, within_s=8_000)


def test_a_sharer_with_nothing_else_to_read_fills_two_thirds_for_a_paused_campaign():
    site = Site(tidy(1_000), (120,))
    site.submit("paused", each(range(600)))
    site.tell("paused", "pause")
    site.submit("sharer", each(range(600)))
    site.wait(5_000)
    assert 80 <= site.status("sharer").committed <= 88
    assert site.status("sharer").why.commands == [
        f"carousel {it} paused" for it in ("suspend", "resume")
    ]
    site.submit("new", each(range(600, 1_000)))
    site.until(lambda: "new" in site.ends, within_s=2_700)  # it takes 2,400 s on an empty site
    site.tell("paused", "resume")
    site.finish()
    assert set(site.reads.values()) == {1}


def test_files_that_a_new_split_leaves_on_other_nodes_take_nothing_from_a_newcomers_window():
    sizes = [20_000 if file == 600 else 1_000 for file in range(1_000)]
    site = Site(inventory([file // 20 for file in range(1_000)], sizes), (30,) * 4)
    for node in site.nodes.storage.values():
        node.most_bytes = site.cap_bytes if node.most_bytes else 0
    site.fail_over()
    site.submit("paused", each(range(600)))
    site.tell("paused", "pause")
    site.submit("sharer", each(range(600)))
    site.wait(5_000)
    site.submit("new", each(range(600, 1_000)))
    ends_by, buffer = site.now + 3_200, site.engine.scheduler.buffer
    site.until(lambda: max(buffer.shares) > 30 * FILE_BYTES or site.reads[600])
    need(not site.reads[600] and site.fates["new", "committed"] < 200)
    site.until(lambda: site.fates["new", "committed"] == 400, within_s=ends_by - site.now)


def test_the_last_eighth_that_held_tasks_leave_lets_a_stranger_finish():
    site = Site(tidy(1_100), (30,))
    site.submit("flawed", each(range(1_000)), 1, dict.fromkeys(range(7, 1_000, 20), FOR_GOOD))
    site.submit("sharer", each(range(1_000)), 1)
    counts = site.catalog.campaign("flawed").facts.counts
    site.until(lambda: counts[TaskState.HELD] >= 26, within_s=20_000)  # seven eighths of 30
    site.wait(2_000)
    site.submit("new", groups(range(1_000, 1_100), 2), 1)
    site.until(lambda: site.fates["new", "committed"] == 50, within_s=2_000)
