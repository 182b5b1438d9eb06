"""Serpentine tape and a site's mount rules, in the drives' model."""

import numpy as np
import pytest

from carousel.config import LibraryConfig
from carousel.protocol.read_order import read_order
from carousel.protocol.tape import Read, Recall
from carousel.protocol.travel import travel_s, visit_s
from carousel.tape.drives import Drives
from carousel.tape.simulator.machine import timing_of

GB = 10**9
LTO7 = LibraryConfig(wraps=112, cartridge_bytes=6_000 * GB)
WRAP_BYTES = 6_000 * GB / 112


class Mounts:
    def __init__(self, **keys):
        self.began = {}
        self.drives = Drives(timing_of(LibraryConfig(**keys)), keys.get("drives", 4), self)

    def recall(self, now, visit, files, size=100 * GB):
        reads = [Read(now + n, n, size, 0, "s1") for n in range(files)]
        self.drives.recall(now, Recall(visit, f"T{visit}", reads, True, 0), [0] * files)

    def mount_began(self, drive, cartridge, start_s):
        self.began[cartridge] = start_s

    def read_began(self, *_):
        return True

    def read_ended(self, *_):
        pass

    mount_ended = read_ended


@pytest.mark.parametrize(
    ("head", "target", "seconds"),
    [
        (0.1, 0.1, 0),
        (0.1, 0.3, 4.29 + 0.2 * 104.3),
        (0.3, 0.1, 4.29 + 0.2 * 104.3 + 11.32),
        (0.1, 2.1, 4.29 + 6.69),
        (0.1, 1.9, 4.29 + 6.69 + 5.22),
        (0.1, 110.9, 4.29 + 6.69 + 3.2 - 6.04 + 0.8 * 104.3),
        (0.51, 0.49, 4.29 + 11.32 - 6.04 + 0.02 * 104.3),
        (0.48, 0.52, 4.29),
    ],
)
def test_a_locate_on_serpentine_tape_costs_what_cta_says(head, target, seconds):
    head, target = head * WRAP_BYTES, target * WRAP_BYTES
    assert travel_s(timing_of(LTO7), head, target) == pytest.approx(seconds)
    scaled = travel_s(timing_of(LTO7, 10, 1_000), head / 1_000, target / 1_000)
    assert scaled == pytest.approx(seconds / 10)


@pytest.mark.parametrize("config", [LibraryConfig(), LTO7])
def test_arrays_are_timed_as_single_moves_are(config):
    heads, targets = np.random.default_rng(1).integers(0, 300 * GB, (2, 200))
    timing = timing_of(config)
    singly = [
        travel_s(timing, *pair) for pair in zip(heads.tolist(), targets.tolist(), strict=True)
    ]
    assert travel_s(timing, heads, targets, np.minimum) == pytest.approx(singly)


def test_a_cartridge_is_mounted_for_enough_bytes_or_files_or_an_old_request():
    site = Mounts(mount_age_s=3_600)
    site.recall(0, 1, 4)
    site.recall(10, 2, 5)
    site.recall(20, 3, 10_000, size=1)
    site.recall(30, 4, 4)
    site.recall(40, 4, 1)
    site.drives.advance(10**6)
    assert site.began == {"T2": 10, "T3": 20, "T4": 40, "T1": 3_600}


def test_others_take_a_drive_only_when_nothing_of_ours_may_be_mounted():
    site = Mounts(drives=1, others_mount_s=1_000)
    site.recall(1, 1, 1)
    site.recall(2, 2, 1)
    site.recall(2_500, 3, 1)
    site.drives.advance(10**6)
    visit_s = site.began["T2"] - site.began["T1"]
    assert visit_s < 500
    assert site.began == pytest.approx(
        {"T1": 1_000, "T2": 1_000 + visit_s, "T3": 2_000 + 2 * visit_s}
    )


def played_s(positions, **keys):
    """Return when the drive is free after one visit that reads files of 1 GB at these places."""
    site = Mounts(drives=1, **keys)
    site.mount_ended = lambda drive, cartridge, start_s, end_s: site.began.update(end=end_s)
    reads = [Read(n, n, GB, 0, "s1") for n in range(len(positions))]
    site.drives.recall(0, Recall(1, "T1", reads, True, 0), positions)
    site.drives.advance(10**6)
    return site.began["end"]


def test_a_visit_takes_its_price_in_the_order_given_or_in_the_sites_own():
    positions, sizes = np.random.default_rng(1).choice(18_000, 60, replace=False) * GB, [GB] * 60
    timing = timing_of(LibraryConfig(drive="LTO-9"))
    given_s = played_s(positions.tolist(), drive="LTO-9")
    own_s = played_s(positions.tolist(), drive="LTO-9", reorders=True)
    assert given_s == pytest.approx(visit_s(timing, positions, sizes))
    best = positions[read_order(timing, positions, sizes)]
    assert own_s == pytest.approx(visit_s(timing, best, sizes))
    assert own_s < given_s / 2


def test_each_file_costs_time_beside_its_bytes():
    positions = [n * GB for n in range(100)]
    assert played_s(positions, file_s=0.5) == pytest.approx(played_s(positions) + 50)
