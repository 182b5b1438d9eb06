"""A step runs no task until each of its patterns has matched a file."""

import pytest

from carousel.core.steps import matches
from tests.support.productions import Works

CURE = "carousel amend total '--optional-files=cm*'"
READINGS = [{}, {"group_by": "all"}, {"with_raw": True}, {"with_raw": True, "group_by": "all"}]


def production(patterns, reading):
    """Only the third of six outputs has a file `mc`, and the last output comes late."""
    site = Works(6)
    site.makes["reco"] = lambda task: ["data", "mc"] if task == 2 else ["data"]
    site.head("reco", seconds=[10] * 5 + [2_000], estimate_s=2_000)
    site.step("total", "reco", reading | {"files": patterns})
    site.step("plot", "total")
    return site


@pytest.mark.parametrize("reading", READINGS)
def test_a_misspelt_pattern_holds_the_step_until_it_is_optional(reading):
    site = production(["data*", "cm*"], reading)
    site.finish("reco")
    for _ in range(2):
        site.wait(200)
        row = site.status("total")
        assert (row.state, row.why.commands[0], site.status("plot").state) == ("held", CURE, "held")
        assert not row.committed
        site.restart()
    site.wait(200)
    site.amend("total", optional_files=["cm*"])
    site.settle()
    assert sum(path.endswith("/data") for path in site.read_by("total").elements()) == 6


@pytest.mark.parametrize("reading", READINGS)
def test_a_new_leader_finds_a_match_that_only_the_last_one_saw(reading, monkeypatch):
    monkeypatch.setattr(matches, "BATCH_OUTPUTS", 2)
    site = production(["data*", "mc*"], reading)
    site.wait(1_000)
    site.restart()
    site.settle()
    assert site.read_by("total")["reco/t2/mc"] == 1


def test_a_redo_that_makes_the_missing_files_ends_the_hold():
    site = production(["data*", "cm*"], {"group_by": "all"})
    site.finish("reco")
    site.wait(200)
    site.makes["reco"] = lambda _: ["data", "cms"]
    site.redo("reco", [0])
    site.settle()
    assert list(map(len, site.given("total"))) == [7]


@pytest.mark.parametrize("reading", READINGS)
def test_a_redo_that_leaves_a_pattern_without_a_match_holds_the_step(reading):
    site = production(["data*", "mc*"], reading)
    site.settle()
    site.makes["reco"] = lambda _: ["data", "renamed"]
    site.redo("reco", [2])
    site.wait(5_000)
    row = site.status("total")
    assert row.state == "held" and "matches 'mc*'" in row.why.message


@pytest.mark.parametrize("reading", [*READINGS, {"sample": 2}, {"files_per_task": 2}])
def test_no_result_is_committed_without_the_files_of_a_misspelt_pattern(reading):
    site = production(["data*", "cm*"], reading)
    site.wait(1_000)
    row = site.status("total")
    assert not row.committed and row.state != "held" and "matches 'cm*'" in row.why.message
    site.finish("reco")
    site.wait(200)
    assert (site.status("total").state, site.status("total").committed) == ("held", 0)


@pytest.mark.parametrize("reading", [{}, {"with_raw": True}, {"files_per_task": 2}])
@pytest.mark.parametrize("optional", [[], ["never*"]])
def test_a_step_runs_from_the_first_match_of_a_rare_pattern(reading, optional):
    site = production(["data*", "mc*", *optional], reading | {"optional_files": optional})
    site.wait(1_000)
    assert site.status("reco").committed == 5 and site.status("total").committed >= 3
    site.settle()
    assert sorted(site.read_by("total").values()) == [1] * (7 + 6 * ("with_raw" in reading))


@pytest.mark.parametrize("reading", [{}, {"with_raw": True}])
def test_no_task_runs_again_after_a_redo_that_has_renamed_a_patterns_files(reading):
    site = production(["data*", "mc*"], reading)
    site.settle()
    site.makes["reco"] = lambda _: ["data", "renamed"]
    site.redo("reco", range(6), seconds=[10] * 5 + [2_000])
    site.wait(5_000)
    assert (site.status("total").state, site.status("total").committed) == ("held", 0)


@pytest.mark.parametrize("reading", [{}, {"files_per_task": 2}, {"with_raw": True}])
def test_a_step_whose_parent_has_no_room_to_reach_the_first_match_is_held(reading):
    site = Works(40, shares=(4, 4, 4) if "with_raw" in reading else (20, 20, 20))
    site.makes["reco"] = lambda task: ["data", "mc"] if task == 39 else ["data"]
    for node in () if "with_raw" in reading else site.nodes.storage.values():
        node.output_limit_bytes = 30
        node.set_full(False)
    site.wait(10)
    site.head("reco", intermediate=True)
    site.step("total", "reco", reading | {"files": ["data", "mc"]})
    for _ in range(2):
        site.wait(3_000)
        row = site.status("total")
        assert (row.state, row.committed, site.status("reco").state) == ("held", 0, "held")
        assert row.why.commands[0] == "carousel amend total --optional-files=mc"
        site.restart()
    site.amend("total", optional_files=["mc"])
    site.settle()
    assert sum(path.startswith("reco/") for path in site.read_by("total").elements()) == 41


def test_a_step_of_an_earlier_release_goes_on():
    site = production(["data*", "cm*"], {"group_by": "all"})
    site.catalog.campaign("total").facts.declared.strict_inputs = False
    site.restart()
    site.settle()
    assert list(map(len, site.given("total"))) == [6]
