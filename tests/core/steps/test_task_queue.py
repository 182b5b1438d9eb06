"""Steps that have more to do than their window, their batches or the output area hold."""

import numpy as np
import pyarrow as pa
import pytest

from carousel.core.catalog import records as r
from carousel.core.catalog.bulk import FileBatch
from carousel.core.catalog.texts import Texts
from carousel.core.steps import listings, task_builder, task_queue
from tests.support.changing_sites import Growing
from tests.support.productions import Works
from tests.support.scheduler import FOR_GOOD, each, tidy


def small_area(files, **site):
    site = Works(files, **site)
    for node in site.nodes.storage.values():
        node.output_limit_bytes = 40  # so that 24 outputs may wait
    site.fail_over()
    return site


@pytest.mark.parametrize("files_per_task", [1, 3])
def test_a_backlog_of_outputs_with_many_files_is_taken_a_batch_of_files_at_a_time(
    monkeypatch, files_per_task
):
    monkeypatch.setattr(listings, "BATCH_FILES", 50, raising=False)
    monkeypatch.setattr(listings, "MAX_KNOWN_FILES", 100, raising=False)
    site = Works(40)
    site.makes["split"] = lambda _: [f"ccd{n}" for n in range(20)]
    site.head("split")
    site.settle()
    site.step("each", "split", {"files_per_task": files_per_task})
    site.until(lambda: site.status("each").committed > 100)
    site.restart()
    site.settle()
    formed = [x for batch in site.batches for x in batch if isinstance(x, r.TasksFormed)]
    assert max(len(r.unpack(x.counts)) for x in formed) <= 70 >= max(site.looked_up)
    assert list(site.read_by("each").values()) == [1] * 800


def test_a_task_runs_though_its_outputs_have_more_files_than_are_remembered(monkeypatch):
    monkeypatch.setattr(listings, "BATCH_FILES", 50, raising=False)
    monkeypatch.setattr(listings, "MAX_KNOWN_FILES", 100, raising=False)
    site = Works(40)
    site.makes["split"] = lambda _: [f"ccd{n}" for n in range(20)]
    site.head("split")
    site.settle()
    site.step("stack", "split", {"files": ["ccd7"], "files_per_task": 20})
    site.settle()
    assert list(map(len, site.given("stack"))) == [20, 20]


def test_a_late_step_looks_ahead_in_the_ledger(monkeypatch):
    monkeypatch.setattr(task_builder, "BATCH_OUTPUTS", 10)
    site = Works(100)
    site.head("reco")
    site.settle()
    site.looked_up.clear()
    site.step("merge", "reco", {"files_per_task": 5})
    site.settle()
    assert site.looked_up == [100]
    assert list(site.read_by("merge").values()) == [1] * 100


def test_the_names_of_a_steps_inputs_are_found_together(monkeypatch):
    site, calls, take = Works(100), [], Texts.take
    site.head("reco")
    site.settle()
    monkeypatch.setattr(Texts, "take", lambda *all: calls.append(0) or take(*all))
    site.step("merge", "reco", {"files_per_task": 5})
    site.settle()
    assert sorted(site.read_by("merge")) == sorted(f"reco/t{task}/out" for task in range(100))
    assert len(calls) < 10


def behind(monkeypatch):
    monkeypatch.setattr(task_queue, "WINDOW_FILES", 10)
    site = Works(100)
    site.head("reco", intermediate=True)
    site.step("merge", "reco")
    site.tell("merge", "pause")
    site.finish("reco")
    return site


def test_a_step_with_a_full_window_goes_on_after_a_suspension(monkeypatch):
    site = behind(monkeypatch)
    site.tell("merge", "suspend")
    site.tell("merge", "resume")
    site.settle()
    assert len(site.read_by("merge")) == 100


def test_a_step_with_a_full_window_goes_on_after_its_inputs_were_out_of_reach(monkeypatch):
    site = behind(monkeypatch)
    for node in site.nodes.storage.values():
        node.disconnect()
    site.tell("merge", "resume")
    site.wait(10)
    site.dial()
    site.settle()
    assert len(site.read_by("merge")) == 100


def test_a_redo_in_another_order_does_not_fill_the_output_area():
    site = small_area(120, shares=(100, 100, 100))
    site.head("reco", intermediate=True)
    site.step("merge", "reco", {"files_per_task": 4})
    site.settle()
    step = site.catalog.campaign("merge").step
    firsts = step.sources.values[step.starts.values[:-1]].tolist()
    site.redo("reco", range(120))
    site.tell("fix", "defer", firsts)  # so that no task of the step gets all its inputs
    most = 0
    for _ in range(100):
        site.wait(50)
        most = max(most, len(site.kept("reco")))
    site.settle()
    assert most <= 24 and list(site.read_by("merge").values()) == [1] * 120


def test_the_outputs_that_held_tasks_claim_pace_their_maker():
    site = small_area(120)
    site.head("reco", intermediate=True)
    site.step("merge", "reco", fails=dict.fromkeys(range(1, 120, 2), FOR_GOOD), retries=0)
    site.wait(10_000)
    assert site.status("merge").held and len(site.kept("reco")) <= 24


def test_an_open_parent_may_be_closed_while_its_step_is_far_behind(monkeypatch):
    monkeypatch.setattr(task_builder, "MAX_OPEN_TASKS", 1)
    site = Works(8)
    growing = Growing(site, each(range(8)), 3)
    site.finish("open")
    site.step("merge", "open", {"files_per_task": 2}, seconds=1_000)
    site.wait(10)
    site._answer(growing.extend(8))
    site.tell("open", "close")
    site.settle()
    assert len(site.read_by("merge")) == 8


@pytest.mark.parametrize("meanwhile", [False, True])
def test_tasks_go_by_the_datasets_that_files_have_been_given_since(meanwhile):
    table = tidy(6).append_column("dataset", pa.array(["old"] * 6))
    site = Works(table=table)
    site.head("reco", fails={5: FOR_GOOD}, retries=0)
    site.until(lambda: site.status("reco").held)
    if meanwhile:
        site.step("merge", "reco", {"files_per_task": 6})
        site.wait(100)
    named = table.set_column(table.num_columns - 1, "dataset", pa.array(["a", "b"] * 3))
    moved = ("named", FileBatch(named.append_column("id", [np.arange(6, dtype=np.int32)])))
    site._answer(site._ask(site.engine.add_files, None, moved))
    site.step("merge", "reco", {"files_per_task": 6})
    site.tell("reco", "abandon")
    site.settle()
    tasks = sorted([path.split("/")[1] for path in paths] for paths in site.given("merge"))
    assert tasks == [["t0", "t2", "t4"], ["t1", "t3"]]
