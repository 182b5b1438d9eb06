"""The order and the price of one visit."""

from itertools import permutations

import numpy as np
import pytest
from msgspec.structs import replace

from carousel.protocol.read_order import read_order
from carousel.protocol.tape import Serpentine, Timing
from carousel.protocol.travel import hop_s, read_s, scattered_s, toll_s, visit_s

GB, CAPACITY = 10**9, 18 * 10**12
LINEAR = Timing(400e6, 90, 20, 3, 190e9, file_s=0.05)
WOUND = Timing(400e6, 90, 20, 3, 190e9, Serpentine(280, CAPACITY / 280), file_s=0.05)


def scattered(count, size, seed=1):
    places = np.random.default_rng(seed).choice(CAPACITY // size, count, replace=False)
    return places * size, np.full(count, size)


def ordered_s(timing, positions, sizes, head=None):
    order = read_order(timing, positions, sizes, head or 0)
    assert sorted(order) == list(range(len(positions)))
    return visit_s(timing, positions[order], sizes[order], head)


@pytest.mark.parametrize("head", [None, 7.77e12])
@pytest.mark.parametrize("size", [GB // 10, 20 * GB])
def test_a_small_visit_is_near_the_best_of_all_orders(size, head):
    for seed in range(4):
        positions, sizes = scattered(5, size, seed)
        every = [visit_s(WOUND, order, sizes, head) for order in permutations(positions)]
        assert ordered_s(WOUND, positions, sizes, head) <= 1.01 * min(every)


@pytest.mark.parametrize(("count", "gain"), [(50, 2.1), (200, 2.4), (1_000, 1.8)])
def test_scattered_files_are_read_far_sooner_than_by_position(count, gain):
    positions, sizes = scattered(count, 2 * GB)
    assert visit_s(WOUND, np.sort(positions), sizes) > gain * ordered_s(WOUND, positions, sizes)


@pytest.mark.parametrize("timing", [LINEAR, WOUND])
def test_a_dense_pass_goes_by_position(timing):
    positions, sizes = scattered(8_000, 2 * GB)
    assert (np.diff(positions[read_order(timing, positions, sizes)]) > 0).all()


@pytest.mark.parametrize("timing", [LINEAR, WOUND])
def test_a_drive_that_is_under_way_reads_on_and_takes_earlier_files_on_its_way_home(timing):
    positions = np.array([0, 1, 9_030, 9_031]) * GB
    assert read_order(timing, positions, [GB] * 4, 9_030 * GB).tolist() == [2, 3, 0, 1]


@pytest.mark.parametrize("positions", [[], [5], [0, 0, 0], [9e12, 0, 9e12], [3e13, 1, 2e13]])
def test_every_file_is_ordered_once_though_files_coincide_or_lie_past_the_end(positions):
    for head in (0, 9e12, 4e13):
        order = read_order(WOUND, positions, [0] * len(positions), head)
        assert sorted(order) == list(range(len(positions)))


def test_a_dense_pass_goes_by_position_though_its_estimated_positions_overlap():
    order = read_order(WOUND, np.arange(500) * GB, np.full(500, 2 * GB))
    assert order.tolist() == list(range(500))


def test_a_site_that_orders_reads_itself_is_asked_by_position():
    positions, sizes = scattered(50, 2 * GB)
    order = read_order(replace(WOUND, reorders=True), positions, sizes)
    assert (np.diff(positions[order]) > 0).all()


def test_the_order_is_the_same_at_any_scale():
    positions, sizes = scattered(40, 2 * GB)
    small = Timing(400e6 / 64, 0, 0, 0, 1, Serpentine(280, CAPACITY / 280 / 1024, 16))
    wanted = read_order(WOUND, positions, sizes).tolist()
    assert read_order(small, positions / 1024, sizes / 1024).tolist() == wanted


@pytest.mark.parametrize("timing", [LINEAR, WOUND])
@pytest.mark.parametrize("count", [10, 100, 1_000, 8_000])
def test_both_estimates_are_within_a_tenth_of_the_price(timing, count):
    positions, sizes = scattered(count, 2 * GB)
    price_s, ends = ordered_s(timing, positions, sizes), np.sort(positions) + sizes
    hops_s = hop_s(timing, ends - sizes - np.append(0, ends[:-1]), np.minimum).sum()
    summed_s = toll_s(timing, count, ends[-1]) + hops_s + read_s(timing, sizes.sum(), count)
    assert summed_s == pytest.approx(price_s, rel=0.1)
    assert scattered_s(timing, count, sizes.sum(), CAPACITY) == pytest.approx(price_s, rel=0.1)
