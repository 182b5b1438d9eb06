"""Tasks with more inputs than a table may give: those that read folders."""

import numpy as np
import pytest

from carousel.core.portions import Portions
from carousel.core.recall.steering.books import Books
from carousel.core.recall.steering.room import Room
from tests.support.scheduler import Site, groups, inventory

WIDTH = 40


@pytest.fixture(autouse=True)
def small_folders(monkeypatch):
    for module in ("recall.steering.folder_room", "recall.steering.books", "catalog.state"):
        monkeypatch.setattr(f"carousel.core.{module}.MAX_INPUTS_PER_TASK", 4)
    monkeypatch.setattr("tests.support.scheduler.Portions", lambda: Portions(pairs=WIDTH))


def calls_in_each_step(site, monkeypatch, owner, method):
    counts, step, called = [0], site._step, getattr(owner, method)

    def counted(*arguments, **keys):
        counts[-1] += 1
        return called(*arguments, **keys)

    monkeypatch.setattr(owner, method, counted)
    monkeypatch.setattr(site, "_step", lambda: (counts.append(0), step()))
    return counts


def test_a_step_opens_one_folder_and_the_drives_still_work_side_by_side(monkeypatch):
    site = Site(inventory([n // WIDTH for n in range(6 * WIDTH)]), shares=(999,) * 3, drives=6)
    opened = calls_in_each_step(site, monkeypatch, Books, "open")
    site.submit("reco", groups(range(6 * WIDTH), WIDTH))
    site.finish("reco")
    assert max(opened) == 1
    assert len(site.mounts) == 6 and max(start for _, start, _ in site.mounts) < 5


def test_a_new_leader_weighs_a_half_read_folder_once(monkeypatch):
    site = Site(inventory([0] * WIDTH), shares=(WIDTH,) * 3)
    weighed = calls_in_each_step(site, monkeypatch, Books, "weight")
    site.submit("reco", [list(range(WIDTH))])
    site.until(lambda: len(site.read_order) > 3)
    site.fail_over()
    site.finish("reco")
    assert max(weighed) <= 2


@pytest.mark.parametrize("seed", range(8))
def test_overlapping_folders_pass_through_a_small_buffer(monkeypatch, seed):
    """The rig derives all counts anew as it goes, and checks the cap."""
    draw, files = np.random.default_rng(seed), 6 * WIDTH
    cartridges = (np.arange(files) // 30 + (draw.random(files) < 0.1) * 3).tolist()
    site = Site(inventory(cartridges), shares=(WIDTH + 3 * seed,) * 3)
    asked = calls_in_each_step(site, monkeypatch, Room, "refusal")
    site.submit("quick", groups(range(files), WIDTH))
    site.submit("slow", groups(range(files), WIDTH // (1 + seed % 2)), seconds=2_000)
    site.wait(draw.integers(100, 1_500))
    site.fail_over()
    site.finish("quick", "slow")
    site.wait(60)
    assert not site.used_bytes and max(asked) < WIDTH
