"""A step is held if one of its patterns has matched nothing by the end of its parent."""

import pytest

from carousel.core.steps import matches
from tests.support.expected_failures import known, need
from tests.support.productions import Works

DROP = "carousel amend total '--drop-pattern=cm*'"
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
def test_a_misspelt_pattern_holds_the_step_until_it_is_dropped(reading):
    site = production(["data*", "cm*"], reading)
    site.finish("reco")
    for _ in range(2):
        site.wait(200)
        row = site.status("total")
        assert (row.state, row.why.commands[0], site.status("plot").state) == ("held", DROP, "held")
        assert not (row.committed and "group_by" in reading)
        site.restart()
    site.wait(200)
    site.amend("total", drop_patterns=["cm*"])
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


@known("a step's tasks run before it is known that each pattern matches")
@pytest.mark.parametrize("reading", [{}, {"with_raw": True}])
def test_no_result_is_committed_without_the_files_of_a_misspelt_pattern(reading):
    site = production(["data*", "cm*"], reading)
    site.finish("reco")
    site.wait(200)
    need(site.status("total").state == "held")
    assert not site.status("total").committed


def test_a_step_of_an_earlier_release_goes_on():
    site = production(["data*", "cm*"], {"group_by": "all"})
    site.catalog.campaign("total").facts.declared.strict_inputs = False
    site.restart()
    site.settle()
    assert list(map(len, site.given("total"))) == [6]
