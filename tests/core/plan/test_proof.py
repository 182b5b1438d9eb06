"""Plans, checked on paper and by the mounts that they lead to."""

import itertools
from random import Random

import numpy as np
import pytest

from carousel.core.plan.certificate import gap_bytes
from carousel.core.plan.proof import least_buffer_bytes, prove, shortfall
from tests.support.scheduler import FILE_BYTES, Site, each, groups, inventory, tidy
from tests.support.tight_sites import demand


def can_follow(plan, campaigns, rng):
    """Run the joined tasks in the guard's order, placing their files on any nodes with room."""
    size, free, where = plan.demand.size.tolist(), list(plan.demand.shares), {}
    order = zip(plan.fallback.campaign.tolist(), plan.fallback.task.tolist(), strict=True)
    waiting = [campaigns[campaign][task] for campaign, task in order]
    while waiting:
        for file in set(waiting.pop(0)) - where.keys():
            nodes = [node for node, room in enumerate(free) if room >= size[file]]
            if not nodes:
                return False
            where[file] = rng.choice([rng.choice(nodes), max(nodes, key=free.__getitem__)])
            free[where[file]] -= size[file]
        for done in where.keys() - set().union(*waiting):
            free[where.pop(done)] += size[done]
    return True


def mounts(table, campaigns, room, drives=1):
    site = Site(table, (room,), drives, {"grid": (4, 10)})
    for number, tasks in enumerate(campaigns):
        site.offer(f"c{number}", tasks, seconds=5)
    site.wait(1)
    site.finish()
    assert set(site.reads.values()) == {1}
    return len(site.mounts)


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
        plan = prove(demand(table, campaigns, shares))
        if plan.certified and plan.fallback:
            certified += 1
            assert all(can_follow(plan, campaigns, rng) for _ in range(5)), seed
    assert 100 < certified < 290


def test_the_gap_is_the_most_that_can_be_free_while_a_file_fits_nowhere():
    for shares in [(10,), (10, 10, 10), (3, 7, 12)]:
        for size in range(1, max(shares) + 1):
            frees = itertools.product(*(range(share + 1) for share in shares))
            worst = max(sum(free) for free in frees if max(free) < size)
            assert size + gap_bytes(np.array([size]), shares)[0] == worst + 1


def test_overlapping_campaigns_share_one_mount_of_each_cartridge():
    assert mounts(tidy(200), [each(range(200)), each(range(10, 190, 2))], 20) == 10


def test_striped_cartridges_are_taken_together_whatever_their_names():
    names = Random(1).sample(range(40), 40)
    table = inventory([names[cartridge] for cartridge in striped(800, 4, 20)])
    assert mounts(table, [groups(range(800), 4)], 400) == 40


def test_spare_room_saves_the_mounts_that_strays_cost():
    rng, cartridges = Random(2), striped(2_000, 2, 25)
    for file in rng.sample(range(2_000), 150):
        cartridges[file] = rng.randrange(80)
    table, tasks = inventory(cartridges), groups(range(2_000), 5)
    assert mounts(table, [tasks], 600) < 180 < mounts(table, [tasks], 40)


def test_a_cartridge_larger_than_the_buffer_is_still_read_in_one_mount():
    assert mounts(tidy(300, 100), [groups(range(300), 2)], 10) == 3


def test_a_chain_of_overlapping_tasks_fits_in_whatever_order_it_is_listed():
    rng = Random(3)
    tasks = rng.sample([[file, file + 1] for file in range(299)], 299)
    table = inventory([rng.randrange(10) for _ in range(300)])
    plan = prove(demand(table, [tasks], [6]))
    assert plan.certified and can_follow(plan, [tasks], rng)


def test_files_that_each_night_shares_decide_the_order_however_the_tasks_are_listed():
    """Each exposure needs the calibrations from dusk and dawn, and names say nothing of time."""
    rng, nights, each_night = Random(5), 60, 40
    ids = rng.sample(range(nights * each_night + nights + 1), nights * each_night + nights + 1)
    flats, exposures = ids[: nights + 1], ids[nights + 1 :]
    tasks = [[f, *flats[n // each_night :][:2]] for n, f in enumerate(exposures)]
    rng.shuffle(tasks)
    assert least_buffer_bytes(demand(tidy(len(ids)), [tasks], [1_000])) <= 6 * FILE_BYTES


def test_a_hot_file_costs_only_its_own_size():
    tasks = [[0, file] for file in range(1, 200)]
    assert least_buffer_bytes(demand(tidy(200), [tasks], [100])) == 2 * FILE_BYTES


@pytest.mark.parametrize(("room", "fits"), [(9.9, False), (10, True)])
def test_all_pairs_need_all_their_files_at_once(room, fits):
    tasks = [list(pair) for pair in itertools.combinations(range(10), 2)]
    asked = demand(tidy(10), [tasks], [room])
    assert prove(asked).certified == fits
    assert shortfall(asked) == (None if fits else 10 * FILE_BYTES)


def test_files_on_disk_count_until_their_last_task():
    tasks = groups(range(40), 2)
    halves = np.arange(0, 20, 2, dtype=np.int32)
    assert not prove(demand(tidy(40), [tasks], [10.5], on_disk=halves)).certified
    assert prove(demand(tidy(40), [tasks], [11], on_disk=halves)).certified


def test_a_large_joined_campaign_keeps_its_sweep_when_it_comes_after_a_small_one():
    rng = Random(4)
    table = inventory(striped(4_000, 4, 25))
    small = [task for task in groups(range(4_000), 5) if rng.random() < 0.25]
    assert mounts(table, [small, groups(range(4_000), 8)], 400, drives=2) <= 200
