"""Scenarios with several libraries, and what the referee makes of them."""

import pytest
from polars import col

from bench import libraries
from bench.referee import DAY, Referee
from carousel.errors import BadInput
from carousel.sim import scenario, world
from carousel.sim.policies import POLICIES
from tests.support.rehearsals import FILE_BYTES, with_east, write_scenario


def play(folder):
    world.simulate(scenario.load(folder), POLICIES["carousel"], folder / "trace")
    return folder


@pytest.fixture(scope="module")
def played(tmp_path_factory):
    return play(with_east(write_scenario(tmp_path_factory.mktemp("libraries") / "s")))


@pytest.fixture
def judge(played):
    return Referee(played, played / "trace")


@pytest.mark.parametrize(("name", "by_file"), [("helix", False), ("joined", True)])
def test_workloads_over_three_libraries_pass_the_referee_in_miniature(tmp_path, name, by_file):
    libraries.write(name, tmp_path, 4_000, 100, seed=1, outages=True, by_file=by_file)
    verdict = Referee(play(tmp_path), tmp_path / "trace").verdict()
    assert verdict["violations"] == {} and 0.5 < verdict["efficiency"] <= 1


def test_the_bound_lets_both_libraries_share_the_doubled_files(judge):
    assert judge.verdict()["violations"] == {}
    lost_bytes = 600 * 1.2e9  # in east's outage
    streaming_s = (600 * FILE_BYTES + lost_bytes) / 2.4e9
    assert judge.bound(["reco"]) == pytest.approx(streaming_s, rel=0.03)
    assert judge.bound(["reco"]) < judge.score()["days"] * DAY


def test_a_cartridge_cannot_be_mounted_in_another_library(judge):
    judge.mounts = judge.mounts.with_columns(col("drive").replace({0: 5, 5: 0}))
    assert "mount in another library's drive" in judge.verdict()["violations"]


@pytest.mark.parametrize(
    ("key", "value", "violation"),
    [("drive_bytes_per_s", 3e8, "faster than the drive"), ("mount_s", 90, "before the head")],
)
def test_each_library_is_held_to_its_own_costs(judge, key, value, violation):
    judge.libraries["east"][key] = value
    assert violation in " ".join(judge.verdict()["violations"])


def test_a_second_copy_is_read_only_where_it_lies(judge):
    listed = judge.seconds
    judge.seconds = listed.with_columns(position=50 * FILE_BYTES - col("position"))
    assert "read before the head could be there" in judge.verdict()["violations"]
    judge.seconds = listed.clear()
    assert "read from a cartridge that is not mounted" in judge.verdict()["violations"]


def test_an_outage_binds_the_library_that_it_names(judge):
    judge.events("drives_down")[0]["to_s"] += 500
    assert "read on a drive that is down" in judge.verdict()["violations"]


def test_an_event_in_an_unknown_library_is_refused(tmp_path):
    path = with_east(write_scenario(tmp_path / "s")) / "scenario.toml"
    path.write_text(path.read_text().replace('library = "east"', 'library = "west"'))
    with pytest.raises(BadInput, match="unknown library 'west'"):
        scenario.load(path.parent)
