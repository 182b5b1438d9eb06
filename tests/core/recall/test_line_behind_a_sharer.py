"""A paused campaign keeps an input of the line's first task on tape."""

import random

import pytest

from carousel.core.recall.steering import steering
from checker import archive, judge
from tests.support.expected_failures import known
from tests.support.scheduler import Site, each, inventory

STILL_S = 8_000
SHAPES = ["several", "shared", "single"]


def draw_tasks(draw, shape, files):
    count = draw.randrange(files // 5, files // 2)
    first = draw.randrange(1, files - count - 3)
    numbers = range(first, first + count)
    if shape == "several":
        return [list(range(it, it + draw.randint(2, 3))) for it in numbers[::2]]
    return [[it, archive.SHARED_FILE] for it in numbers] if shape == "shared" else each(numbers)


def at_rest(seed):
    """Return a site on which all work has stopped, and its tasks left that nothing links to the
    paused campaign.
    """
    draw = random.Random(seed)
    files, per_cartridge = draw.choice([80, 120, 200]), draw.choice([10, 20])
    sizes = [draw.choice([1000] * 25 + [draw.choice([1000, 3000, 5000])]) for _ in range(files)]
    table = inventory([file // per_cartridge for file in range(files)], [1000, *sizes[1:]])
    site = Site(table, (draw.choice([8, 10, 14]),) * draw.choice([3, 4]), draw.choice([2, 4]))
    others = {}
    for number in range(draw.randint(3, 5)):
        shape = SHAPES[number] if number < len(SHAPES) else draw.choice(SHAPES)
        others[f"{shape}{number}"] = draw_tasks(draw, shape, files)
    paused = each(range(3, files, draw.choice([3, 5, 7])))
    for name, tasks in (others | {"paused": paused}).items():
        site.submit(name, tasks)
    site.wait(draw.choice([1, 60, 200]))
    site.tell("paused", "pause")
    others["beside"], runs = each(range(1, files)), None
    site.submit("beside", others["beside"])
    while runs != (runs := len(site.runs)):
        site.wait(STILL_S)
    left = [
        inputs
        for name, tasks in others.items()
        for inputs, state in zip(tasks, site.catalog.campaign(name).state, strict=True)
        if not state
    ]
    return site, list(filter(judge.linked(paused, left).isdisjoint, left))


@pytest.mark.parametrize("seed", [7, 38], ids=["half full", "nearly full"])
def test_the_line_gives_way_to_an_order_that_a_new_leader_finds_too(seed):
    site, unlinked = at_rest(seed)
    assert not unlinked
    assert site.catalog.site.put_last
    site.fail_over()
    site.tell("paused", "resume")
    site.finish()


def test_sweeps_pass_the_tasks_that_wait_for_the_line_and_why_names_the_sharer():
    site, unlinked = at_rest(35)
    assert not unlinked
    for name in ("several0", "shared1", "single2", "beside"):
        why = site.status(name).why
        assert why.blockers == ["paused"]
        assert "carousel suspend paused" in why.commands


def test_a_first_task_that_fits_on_no_node_is_not_planned_for_again_and_again(monkeypatch):
    site, _ = at_rest(19)
    plans, prove = [], steering.prove
    monkeypatch.setattr(steering, "prove", lambda demand: plans.append(demand) or prove(demand))
    site.wait(100)
    assert len(plans) <= 1


UNLINKED = known("beside a paused campaign's half-read sharers, an unlinked task can wait")


@pytest.mark.parametrize("seed", [99, pytest.param(128, marks=UNLINKED)])
def test_no_unlinked_task_waits(seed):
    assert not at_rest(seed)[1]
