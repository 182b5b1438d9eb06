"""A step whose parent's outputs come out otherwise when they are made again."""

from collections import Counter
from itertools import islice

import numpy as np
import pytest

from carousel.client.answers import ending
from carousel.core.steps import cascade
from tests.support.productions import Works
from tests.support.scheduler import FOR_GOOD


def once(names, tasks=range(6)):
    return Counter(f"reco/t{task}/{name}" for task in tasks for name in names)


def run_first(files, reading=None, **spec):
    site = Works()
    site.makes["reco"] = lambda _: files
    site.head("reco", **spec)
    site.step("skim", "reco", reading)
    site.settle()
    return site


@pytest.mark.parametrize("restart", [False, True])
@pytest.mark.parametrize("before", [["east"], ["east", "west"]])
def test_further_files_get_tasks_of_their_own(before, restart):
    site = run_first(before, intermediate=True)
    site.makes["reco"] = lambda _: ["east", "west", "north"]
    site.redo("reco", range(6))
    site.until(lambda: site.status("skim").committed > 3)
    if restart:
        site.restart()
    site.settle()
    assert site.read_by("skim") == once(["east", "west", "north"])
    assert set(map(len, site.given("skim"))) == {1}
    row = site.status("skim")
    assert (row.tasks, row.committed, row.abandoned, row.input_bytes) == (18, 18, 0, 18)
    assert ending(row) == "complete" and site.kept("reco") == []


def test_a_later_redo_reaches_the_tasks_that_were_formed_anew():
    site = run_first(["east"])
    site.makes["reco"] = lambda _: ["east", "west"]
    site.redo("reco", [0, 1])
    site.settle()
    site.restart()
    site.redo("reco", [1, 2], "again")
    assert site.status("skim").committed == 5
    site.settle()
    assert site.read_by("skim") == once(["east", "west"], range(3)) + once(["east"], range(3, 6))


def test_fewer_files_get_through_the_whole_chain():
    site = run_first(["result", "stray"])
    site.step("merge", "skim", {"files_per_task": 100})
    site.settle()
    site.makes["reco"] = lambda _: ["result"]
    site.redo("reco", range(6))
    site.settle()
    assert site.read_by("skim") == once(["result"])
    assert list(map(len, site.given("merge"))) == [6]
    assert ending(site.status("skim")) == ending(site.status("merge")) == "complete"


def test_an_output_that_now_has_no_file_for_the_step_stays():
    site = run_first(["a.root"], {"files": ["*.root"], "files_per_task": 6}, intermediate=True)
    site.makes["reco"] = lambda task: ["a.root" if task else "a.root.gz"]
    site.redo("reco", [0])
    site.settle()
    assert site.read_by("skim") == once(["a.root"], range(1, 6))
    assert site.kept("reco") == [0]


def test_a_step_ends_without_what_a_redo_gave_up_and_takes_it_in_after_a_retry():
    site = run_first(["out"], {"files_per_task": 6}, retries=0)
    site.redo("reco", [0], fails={0: FOR_GOOD})
    site.wait(200)
    site.tell("fix", "abandon", [0])
    site.settle()
    assert site.read_by("skim") == once(["out"], range(1, 6))
    assert ending(site.status("skim")) == "incomplete"
    site.nodes.farm.scripts["fix"].fails = [0]
    site.tell("fix", "retry", [0])
    site.settle()
    assert site.read_by("skim") == once(["out"]) and ending(site.status("skim")) == "complete"


def test_a_task_that_its_outputs_still_suit_keeps_its_name():
    site = run_first(["a"], {"files_per_task": 4})
    site.redo("reco", range(6))
    site.settle()
    assert site.catalog.campaign("skim").step.keys == 2 and site.read_by("skim") == once("a")


def test_a_step_counts_the_sizes_of_the_inputs_that_were_made_again():
    site = run_first(["a"], {"files_per_task": 100})
    site.makes["reco"] = lambda _: ["a", "b"]
    site.redo("reco", range(6))
    site.settle()
    for _ in "before", "after":
        row = site.status("skim")
        assert row.input_bytes == row.committed_input_bytes == site.read_by("skim").total() == 12
        site.restart()
    site.makes["reco"] = lambda _: ["a"]
    site.redo("reco", range(6), "again")
    site.settle()
    assert site.status("skim").input_bytes == site.status("skim").committed_input_bytes == 6


def test_a_dissolved_task_cannot_be_retried():
    site = run_first(["east"])
    site.makes["reco"] = lambda _: ["east", "west"]
    site.redo("reco", range(6))
    site.settle()
    assert not site.tell("skim", "retry", list(range(6, 12))).changed
    site.settle()
    assert site.read_by("skim") == once(["east", "west"])


def test_a_search_takes_no_more_slices_than_a_few_for_each_step_of_a_chain():
    site = Works(2)
    site.head("step0")
    for n in range(1, 9):
        site.step(f"step{n}", f"step{n - 1}")
    site.settle()
    head = site.catalog.campaign("step0")
    search = cascade.reach(site.engine.context, [(head, np.arange(2))], {}, head)
    assert len(list(islice(search, 1_000))) <= 2 * 9
