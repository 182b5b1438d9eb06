"""What is asked of one redo, or of one trial, reaches no other."""

import pytest

from tests.support.live_step_redos import BY_DATASET, removed
from tests.support.live_steps import MERGE, RUNS, merged, parent, start, step
from tests.support.sites import eventually

HELD, INCOMPLETE = 3, 7


@pytest.fixture(scope="module")
def carousel(tmp_path_factory):
    yield from start(tmp_path_factory.mktemp("apart"), RUNS)


def test_an_amendment_of_a_redo_holds_for_its_own_redos_and_no_other(carousel):
    parent(carousel, "root", destination={"url": str(carousel.folder / "usual")})
    carousel("wait", "root")
    for task, name in enumerate(("fix-a", "fix-b")):
        carousel("redo", "root", "--name", name, "--task", task, "--yes")
    carousel("wait", "root")
    carousel("redo", "fix-a", "--name", "fix-c", "--task", 0, "--yes")
    carousel("amend", "fix-a", "--env", "CALIB=special", "--destination", "elsewhere")
    carousel("wait", "root")
    revisions = [carousel.client.campaign(f"fix-{x}").revision for x in "abc"]
    assert revisions == [2, 1, 2]
    assert {path.name for path in carousel.folder.glob("elsewhere/fix-*")} == {"fix-c"}


def test_a_finished_trial_of_a_step_does_not_widen_a_redo(carousel):
    parent(carousel, "wide", intermediate=True, discard_unread=True)
    carousel("wait", "wide")
    trial = carousel.campaign("tried", MERGE, {"outputs_of": "wide", **BY_DATASET})
    carousel("submit", trial, "--sample", 2)
    step(carousel, "narrow", "wide", files="*.txt")
    carousel("wait", "narrow")
    removed(carousel, "wide")
    before = merged(carousel, "narrow")
    carousel("redo", "wide", "--name", "one", "--task", 0, "--yes")
    carousel("wait", "wide", "narrow")
    assert [carousel.client.campaign(name).redone for name in ("wide", "narrow")] == [1, 1]
    assert merged(carousel, "narrow") == before
    sample = carousel.client.campaign("tried-sample-1")
    assert (sample.state, sample.committed, sample.superseded) == ("done", 1, 1)
    removed(carousel, "wide")


def test_a_trial_that_had_no_task_to_run_has_not_passed(carousel):
    file = carousel.campaign("broken", ["false"], {"files": ["/a/a0"]}, retries=0)
    carousel("submit", file, "--wait", status=HELD)
    trial = carousel.campaign("idle", ["false"], {"outputs_of": "broken"})
    carousel("submit", trial, "--sample", 2, status=INCOMPLETE)
    assert carousel.client.campaign("idle-sample-1").state == "cancelled"
    carousel("cancel", "broken", "--yes")


@pytest.mark.parametrize("tasks", [1, 8])
def test_a_failed_trial_is_cancelled_though_nobody_waits_for_it(carousel, tasks):
    file = carousel.campaign(f"left-{tasks}", ["false"], {"datasets": "*"})
    name = carousel.client.submit(carousel.folder / file, sample=tasks).name
    eventually(lambda: carousel.client.campaign(name).state == "cancelled")
    eventually(lambda: not carousel.staged())
