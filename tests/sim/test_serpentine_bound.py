"""The referee's bounds on serpentine tape, against brute force with the drives' own costs."""

from itertools import permutations

import numpy as np
import polars as pl
import pytest
from scipy.sparse.csgraph import csgraph_from_dense, floyd_warshall

from bench.referee import Referee, Serpentine
from carousel.protocol import tape
from carousel.protocol.travel import travel_s
from tests.support.clusters import Shell
from tests.support.workloads import workload

WRAPS, WRAP_BYTES = 12, 2**36
READING_S = [3, 60, 104.3, 160]  # for one wrap: quicker than a locate, and slower


def tapes(reading_s):
    rate = WRAP_BYTES / reading_s
    timing = tape.Timing(rate, 0, 0, 0, 1, tape.Serpentine(WRAPS, WRAP_BYTES))
    return timing, Serpentine(WRAPS, WRAP_BYTES, rate)


def quickest_s(timing, places):
    """Return the quickest way between each two of the places, through any of the others and
    through points at and around the ends and the middle of every wrap.
    """
    parts = [0, 1e-6, 0.25, 0.44, 0.5 - 1e-6, 0.5, 0.5 + 1e-6, 0.56, 1 - 1e-6]
    points = np.append(places, np.add.outer(range(WRAPS), parts) * WRAP_BYTES)
    direct_s = travel_s(timing, points[:, None], points, np.minimum)
    return floyd_warshall(csgraph_from_dense(direct_s, np.inf))[: len(places), : len(places)]


def awkward_places(rng, count, wraps=WRAPS):
    """Return sorted places, of which half are near an end or the middle of the tape."""
    near = rng.choice([0, 0.5], count) + rng.normal(0, 0.04, count)
    parts = np.where(rng.random(count) < 0.5, near % 1, rng.random(count))
    return np.sort(np.floor((rng.integers(wraps, size=count) + parts) * WRAP_BYTES))


@pytest.mark.parametrize("reading_s", READING_S)
def test_no_way_between_two_places_is_quicker_than_the_bound(reading_s):
    timing, bounds = tapes(reading_s)
    places = np.append(0, awkward_places(np.random.default_rng(1), 300))
    best_s, bound_s = quickest_s(timing, places), bounds.move_s(places[:, None], places)
    assert (bound_s <= best_s + 1e-9).all()
    assert reading_s < 104 or (best_s - bound_s).mean() < 2.5


@pytest.mark.parametrize("reading_s", READING_S)
@pytest.mark.parametrize("effort", [0, 1e9])
def test_no_order_of_a_visit_is_quicker_than_the_bound(reading_s, effort):
    timing, bounds = tapes(reading_s)
    rng, shares = np.random.default_rng(2), []
    for _ in range(40):
        count = int(rng.integers(1, 8))
        starts = awkward_places(rng, count, rng.choice([1, 3, WRAPS]))
        room = np.diff(starts, append=starts[-1] + WRAP_BYTES)
        ends = starts + np.minimum(room, rng.choice([0, 1e8, 3e9, 4e10], count))
        cost = quickest_s(timing, np.r_[0, ends, 0, starts])[: count + 1, count + 1 :]
        tours = np.array([(0, *order) for order in permutations(range(1, count + 1))])
        best_s = cost[tours, np.roll(tours, -1, axis=1)].sum(axis=1).min()
        shares.append(bounds.visit_s(starts, ends, effort) / best_s)
    assert max(shares) <= 1 + 1e-9
    assert not effort or reading_s < 104 or np.mean(shares) > 0.9


def test_a_head_on_the_middle_of_a_wrap_may_still_gain_by_crossing_it():
    timing, bounds = tapes(160)
    heads = (np.arange(WRAPS) + 0.5) * WRAP_BYTES
    targets = heads + WRAP_BYTES / 8
    assert (bounds.move_s(heads, targets) <= travel_s(timing, heads, targets, np.minimum)).all()


def test_an_empty_file_at_the_start_of_another_adds_nothing_to_the_bound(tmp_path):
    folder = workload(tmp_path, "sparse", cap_tb=400, files=2_000, cartridges=2)
    spec = folder / "scenario.toml"
    wound = "[library]\nwraps = 112\ncartridge_bytes = 6_700_000_000_000"
    spec.write_text(spec.read_text().replace("[library]", wound))
    Shell(tmp_path)("simulate", folder, "--trace", tmp_path / "trace")
    referee = Referee(folder, tmp_path / "trace")
    names, files, inputs = list(referee.campaigns), referee.files, referee.inputs
    plain_s = referee.drive_seconds(names)[0]
    twin = pl.col("id") + files.height
    referee.files = pl.concat([files, files.with_columns(twin, pl.col("size") * 0)])
    referee.inputs = pl.concat([inputs, inputs.with_columns(twin)])
    assert referee.drive_seconds(names)[0] == pytest.approx(plain_s, rel=1e-3)  # a search differs


def test_the_referee_passes_a_simulated_run_and_refuses_it_with_linear_moves(tmp_path):
    folder = workload(tmp_path, "sparse", cap_tb=400, files=40_000, cartridges=24)
    spec, shell = folder / "scenario.toml", Shell(tmp_path)
    shell("simulate", folder, "--trace", tmp_path / "linear")
    wound = "[library]\nwraps = 112\ncartridge_bytes = 6_700_000_000_000\nfile_s = 0.5"
    spec.write_text(spec.read_text().replace("[library]", wound))
    shell("simulate", folder, "--trace", tmp_path / "wound")
    verdict = Referee(folder, tmp_path / "wound").verdict()
    assert verdict["violations"] == {}
    assert 0 < verdict["efficiency"] < 1
    found = Referee(folder, tmp_path / "linear").verdict()["violations"]
    assert {"read before the head could be there", "read faster than the drive"} <= set(found)
