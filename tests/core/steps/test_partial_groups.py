"""A part of a group never passes for the whole, and takes no whole result's place."""

import asyncio

import pytest

from carousel.cli import views
from carousel.coordinator.steps import remainder
from carousel.protocol import commands as c
from tests.support.deliveries import OWN, URL, Moving
from tests.support.expected_failures import known
from tests.support.productions import Works
from tests.support.scheduler import FOR_GOOD

SUM = {"files": ["a.root"], "group_by": "all"}


def renamed(*chain: dict) -> Works:
    """A redo of task 0 has given its file another name. The last of the steps is `total`."""
    site, names = Works(), ["reco", *(f"round{n}" for n in range(1, len(chain))), "total"]
    site.makes |= dict.fromkeys(names, lambda _: ["a.root"])
    site.head("reco")
    for name, parent, reading in zip(names[1:], names, chain, strict=False):
        site.step(name, parent, reading)
    site.settle()
    site.makes["reco"] = lambda _: ["b.root"]
    site.redo("reco", [0])
    return site


@pytest.mark.parametrize("restart", [False, True])
@pytest.mark.parametrize("rounds", [0, 2])
def test_a_sum_waits_while_an_input_has_lost_its_file_and_is_whole_once_that_is_back(
    rounds, restart
):
    site = renamed(*[SUM | {"files_per_task": 2}] * rounds, SUM)
    for _ in range(40):
        site.wait(10)
        if restart:
            site.restart()
    site.wait(500)
    row = site.status("total")
    assert (row.committed, row.deferred, row.ending) == (0, 1, "held")
    assert "finds no file any more in 1 output" in row.why.message
    site.makes["reco"] = lambda _: ["a.root"]
    site.redo("reco", [0], "again")
    site.settle()
    assert len(site.read_by("round1" if rounds else "total")) == 6
    assert (site.status("total").committed, site.status("total").ending) == (1, "complete")


def test_the_remainder_names_such_an_input_until_the_pattern_is_optional():
    (site := renamed({"files": ["a.root"], "files_per_task": 6})).settle()
    total = site.catalog.campaign("total")
    for _ in "before", "after":
        assert asyncio.run(remainder(site.catalog, total)).nonzero()[0].tolist() == [0]
        assert not site.status("total").left_out
        assert (site.status("total").inputs_missing, site.status("total").ending) == (
            1,
            "incomplete",
        )
        site.restart()
        total = site.catalog.campaign("total")
    site.amend("total", optional_files=["a.root"])
    assert not asyncio.run(remainder(site.catalog, total)).any()
    assert site.status("total").ending == "complete"


@pytest.mark.parametrize("cancelled", ["reco", "round1"])
def test_after_a_cancel_the_sum_of_a_part_is_made_only_if_its_owner_asks(cancelled):
    site = Works()
    site.head("reco", retries=0, fails={5: FOR_GOOD})
    site.step("round1", "reco", {"files_per_task": 2})
    site.step("total", "round1", {"group_by": "all"})
    site.until(lambda: site.status("round1").committed == 2)
    site.tell(cancelled, "cancel")
    site.wait(1_000)
    row = site.status("total")
    assert (row.committed, row.deferred, row.ending) == (0, 1, "held")
    assert f"{cancelled} was cancelled" in row.why.message
    site.tell("total", "retry")
    site.wait(1_000)
    assert (site.status("total").committed, site.status("total").ending) == (1, "incomplete")


def test_collect_leaves_a_result_whose_inputs_have_no_file_for_its_step_any_more():
    site = Moving(path=OWN, settle=False)
    there = c.Destination(url=f"{URL}-sums", path=OWN, drop=True)
    site.step("total", "reco", {"files": ["out"], "group_by": "all"}, destination=there)
    site.settle()
    old = dict(site.places[there.url].files)
    site.redo("reco", range(4))
    site.makes["reco"] = lambda _: ["renamed"]
    Works._shape(site, "fix")
    site.settle()
    assert len(old) == 1 and not site.status("total").committed
    assert not site.collect("total").tasks and site.places[there.url].files == old
    site.collect("total", unreplaced=True)
    assert not site.places[there.url].files


def one_output_lacks_the_file() -> Works:
    site = Works()
    site.makes["reco"] = lambda task: ["a.root" if task else "error.txt"]
    site.head("reco")
    site.step("pairs", "reco", {"files": ["a.root"], "files_per_task": 2})
    site.step("total", "pairs", {"group_by": "all"})
    site.wait(2_000)
    return site


@pytest.mark.parametrize("cure", ["redo", "optional"])
def test_an_output_that_never_had_the_file_is_counted_down_the_chain(cure):
    site = one_output_lacks_the_file()
    for _ in "before", "after":
        assert [site.status(it).left_out for it in ("reco", "pairs", "total")] == [0, 1, 1]
        assert "left out 1 output in which" in views.ending(site.status("total"))
        site.restart()
    if cure == "optional":
        site.amend("pairs", optional_files=["a.root"])
    else:
        site.makes["reco"] = lambda _: ["a.root"]
        site.redo("reco", [0, 1])
        site.settle()
    for _ in "before", "after":
        assert (site.status("total").left_out, site.status("total").ending) == (0, "complete")
        site.restart()


@known("journal/bugs/output-with-no-file-is-left-out.md")
def test_a_sum_that_lacks_such_an_output_is_not_complete():
    assert one_output_lacks_the_file().status("total").ending != "complete"
