"""Plans, checked by following them on paper."""

import itertools
from random import Random

import numpy as np
import pytest

from carousel.core.catalog.bulk import FileBatch, TaskBatch
from carousel.core.plan.certificate import gap_bytes
from carousel.core.plan.demand import Demand, Want
from carousel.core.plan.planner import least_buffer_bytes, make_plan, shortfall
from tests.scheduler.rig import FILE_BYTES, each, groups, inventory, task_table, tidy


def demand(table, campaigns, shares, **more):
    files = FileBatch(table)
    wants = [
        Want(number, TaskBatch(task_table(tasks)), np.ones(len(tasks), bool))
        for number, tasks in enumerate(campaigns)
    ]
    shares = tuple(int(share * FILE_BYTES) for share in shares)
    return Demand(wants, files.size, files.first.cartridge, files.first.position, shares, **more)


def can_follow(plan, tasks, rng):
    """Read the joined files in order onto any nodes with room, running each task when it can."""
    size, free = plan.demand.size.tolist(), list(plan.demand.shares)
    waiting, where = [set(task) for task in tasks if len(task) > 1], {}
    for file in plan.files[plan.joined[plan.files]].tolist():
        nodes = [node for node, room in enumerate(free) if room >= size[file]]
        if not nodes:
            return False
        where[file] = rng.choice([rng.choice(nodes), max(nodes, key=free.__getitem__)])
        free[where[file]] -= size[file]
        waiting = [task for task in waiting if not task <= where.keys()]
        for done in where.keys() - set().union(*waiting):
            free[where.pop(done)] += size[done]
    return not waiting


def striped(files, stripe, per_cartridge):
    return [file // (stripe * per_cartridge) * stripe + file % stripe for file in range(files)]


def test_a_certified_plan_can_be_followed_however_its_files_are_placed():
    certified = 0
    for seed in range(300):
        rng = Random(seed)
        count = rng.randint(6, 40)
        sizes = [round(FILE_BYTES * rng.lognormvariate(0, 0.5)) for _ in range(count)]
        table = inventory([rng.randrange(5) for _ in range(count)], sizes)
        campaigns = [
            [sorted({*task, rng.choice([0, 1, task[0]])}) for task in groups(range(count), width)]
            for width in rng.sample(range(1, 6), 2)
        ]
        nodes = rng.randint(1, 4)
        shares = [rng.uniform(6, 24) / nodes for _ in range(nodes)]
        plan = make_plan(demand(table, campaigns, shares))
        assert sorted(plan.files.tolist()) == list(range(count)), seed
        if plan.certified:
            certified += 1
            tasks = campaigns[0] + campaigns[1]
            assert all(can_follow(plan, tasks, rng) for _ in range(5)), seed
    assert 100 < certified < 290


def test_the_gap_is_the_most_that_can_be_free_while_a_file_fits_nowhere():
    for shares in [(10,), (10, 10, 10), (3, 7, 12)]:
        for size in range(1, max(shares) + 1):
            frees = itertools.product(*(range(share + 1) for share in shares))
            worst = max(sum(free) for free in frees if max(free) < size)
            assert size + gap_bytes(np.array([size]), shares)[0] == worst + 1


def test_overlapping_campaigns_share_one_mount_of_each_cartridge():
    plan = make_plan(demand(tidy(200), [each(range(200)), each(range(50, 120))], [5]))
    assert sorted(plan.cartridge.tolist()) == list(range(10))
    assert plan.certified and plan.pinned_bytes == 0


def test_what_only_a_later_campaign_wants_comes_last():
    plan = make_plan(demand(tidy(200), [each(range(100, 200)), each(range(200))], [5]))
    assert sorted(plan.cartridge[:5].tolist()) == [5, 6, 7, 8, 9]


def test_striped_cartridges_are_taken_together_whatever_their_names():
    names = Random(1).sample(range(40), 40)
    table = inventory([names[cartridge] for cartridge in striped(800, 4, 20)])
    plan = make_plan(demand(table, [groups(range(800), 4)], [400]))
    assert len(plan.cartridge) == 40
    assert plan.pinned_bytes <= 80 * FILE_BYTES


def test_spare_room_saves_the_mounts_that_strays_cost():
    rng, cartridges = Random(2), striped(2_000, 2, 25)
    for file in rng.sample(range(2_000), 150):
        cartridges[file] = rng.randrange(80)
    table, tasks = inventory(cartridges), groups(range(2_000), 5)
    roomy, cramped = (make_plan(demand(table, [tasks], [room])) for room in (600, 40))
    assert roomy.certified and cramped.certified
    assert len(roomy.cartridge) < 180 < len(cramped.cartridge)
    assert can_follow(cramped, tasks, rng)


def test_a_cartridge_larger_than_the_buffer_is_still_read_in_one_mount():
    plan = make_plan(demand(tidy(300, 100), [groups(range(300), 2)], [10]))
    assert plan.certified and len(plan.cartridge) == 3


def test_a_chain_of_overlapping_tasks_fits_in_whatever_order_it_is_listed():
    rng = Random(3)
    tasks = rng.sample([[file, file + 1] for file in range(299)], 299)
    table = inventory([rng.randrange(10) for _ in range(300)])
    plan = make_plan(demand(table, [tasks], [6]))
    assert plan.certified and can_follow(plan, tasks, rng)


def test_a_hot_file_costs_only_its_own_size():
    tasks = [[0, file] for file in range(1, 200)]
    assert least_buffer_bytes(demand(tidy(200), [tasks], [100])) == 2 * FILE_BYTES


@pytest.mark.parametrize(("room", "fits"), [(9.9, False), (10, True)])
def test_all_pairs_need_all_their_files_at_once(room, fits):
    tasks = [list(pair) for pair in itertools.combinations(range(10), 2)]
    asked = demand(tidy(10), [tasks], [room])
    assert make_plan(asked).certified == fits
    assert shortfall(asked) == (None if fits else 10 * FILE_BYTES)


def test_files_on_disk_count_until_their_last_task():
    tasks = groups(range(40), 2)
    halves = np.arange(0, 20, 2, dtype=np.int32)
    assert not make_plan(demand(tidy(40), [tasks], [10.5], on_disk=halves)).certified
    assert make_plan(demand(tidy(40), [tasks], [11], on_disk=halves)).certified


def test_a_hundred_campaigns_each_have_a_bit_of_their_own():
    asked = demand(tidy(100), [each([file]) for file in range(100)], [5])
    plan = make_plan(asked)
    for file, gate in zip(plan.files.tolist(), plan.gates, strict=True):
        assert int.from_bytes(gate.tobytes(), "little") == asked.bits[file]


def test_a_large_joined_campaign_keeps_its_sweep_when_it_comes_after_a_small_one():
    rng = Random(4)
    table = inventory(striped(4_000, 4, 25))
    small = [task for task in groups(range(4_000), 5) if rng.random() < 0.25]
    plan = make_plan(demand(table, [small, groups(range(4_000), 8)], [400], drives=2))
    assert len(plan.cartridge) <= 200
