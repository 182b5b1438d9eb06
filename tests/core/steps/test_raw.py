"""A step with `with_raw` shares its parent's pass over tape, and follows the parent's tasks."""

import pytest

from carousel.core.campaigns.signer import Signature
from carousel.core.catalog import snapshot
from carousel.core.catalog.records import OwnerChanged, Phase, TasksChanged, TaskState
from carousel.core.sweep_limits import SweepLimits
from carousel.errors import BadInput, TooLarge
from carousel.protocol.commands import Limit, SetGroup
from tests.support.changing_sites import correct
from tests.support.productions import Works
from tests.support.restores import restore
from tests.support.scheduler import FOR_GOOD, each, groups, tidy

FILES = 60
RAW = {"with_raw": True}
SHAPES = pytest.mark.parametrize("tasks", [each(range(FILES)), groups(range(FILES), 2)])


def production(tasks=None, reading=RAW, seconds=60, **parent):
    """The buffer holds a fifth of the files."""
    table = tidy(FILES).append_column("dataset", [[f"d{file // 4}" for file in range(FILES)]])
    site = Works(table=table, shares=(4, 4, 4))
    site.head("calib", tasks, **parent)
    site.answer = site.step("reco", "calib", reading, seconds)
    return site


def ends_whole(site, tasks):
    site.settle()
    wanted = [[*(f"/raw/{f}" for f in its), f"calib/t{n}/out"] for n, its in enumerate(tasks)]
    assert sorted(site.given("reco")) == sorted(wanted)
    row = site.status("reco")
    assert (row.state, row.committed_input_bytes) == ("done", row.input_bytes)
    assert not site.used_bytes


@SHAPES
@pytest.mark.parametrize("intermediate", [False, True])
def test_each_file_is_read_once_through_a_restart(tasks, intermediate):
    site = production(tasks, intermediate=intermediate)
    site.until(lambda: site.status("reco").committed > 5)
    site.restart()
    ends_whole(site, tasks)
    assert site.reads.total() == FILES
    assert len(site.kept("calib")) == (0 if intermediate else len(tasks))


@SHAPES
def test_a_restored_catalog_reads_again_what_it_has_forgotten(tasks):
    site = production(tasks)
    site.until(lambda: site.status("reco").committed > 5)
    backup = snapshot.take(site.catalog, whole=True)
    site.until(lambda: site.status("reco").committed > 15)
    site.restart(backup)
    restore(site)
    ends_whole(site, tasks)


def test_a_task_gets_a_whole_dataset_and_a_third_step_gets_it_too():
    site = production(reading=RAW | {"group_by": "dataset"})
    site.step("again", "reco", RAW)
    site.settle()
    files = [f"/raw/{file}" for file in range(4)]
    assert site.given("reco")[0] == files + [f"calib/t{n}/out" for n in range(4)]
    assert site.given("again")[0] == [*files, "reco/0/out"]
    assert site.reads.total() == FILES


def test_a_group_that_is_larger_than_the_buffer_is_refused():
    site = production(reading=RAW | {"group_by": "all"})
    assert isinstance(site.answer, TooLarge)
    assert "reads 60 kB, and the whole buffer is 12 kB" in str(site.answer)


def test_a_parent_that_reads_no_tape_is_refused():
    site = production(reading={})
    with pytest.raises(BadInput, match="needs a parent that reads tape"):
        site.step("third", "reco", RAW)


@SHAPES
def test_a_late_step_reads_again_only_what_was_released(tasks):
    site = Works(FILES, shares=(8, 8, 8))
    site.head("calib", tasks)
    site.until(lambda: site.status("calib").committed >= 10)
    site.step("reco", "calib", RAW)
    released = site.status("calib").committed * len(tasks[0])
    ends_whole(site, tasks)
    assert site.reads.total() == FILES + released


@SHAPES
@pytest.mark.parametrize("paused", ["calib", "reco"])
def test_neither_yields_to_the_other_while_one_is_paused(tasks, paused):
    site = production(tasks)
    site.command(Limit(yield_after_s=60))
    site.tell(paused, "pause")
    site.wait(5_000)
    assert {campaign.facts.phase for campaign in site.catalog.campaigns} == {Phase.ACTIVE}
    assert paused in site.status("reco" if paused == "calib" else "calib").why.blockers
    site.tell(paused, "resume")
    ends_whole(site, tasks)
    assert site.reads.total() == FILES


def test_another_owner_s_paused_step_yields_to_its_parent():
    site = Works(FILES, shares=(4, 4, 4))
    site.command(Limit(yield_after_s=60))
    site.head("calib")
    site.step("reco", "calib", RAW)
    site.engine.context.record(OwnerChanged(site.now, 1, "ann"))
    site.tell("reco", "pause")
    site.finish("calib")
    assert site.status("reco").state == "aside"


@pytest.mark.parametrize("paused", ["calib", "reco"])
@pytest.mark.parametrize("width", [1, 2])
def test_a_paused_production_does_not_stop_a_stranger(paused, width):
    site = production(groups(range(40), width))
    site.tell(paused, "pause")
    site.wait(2_000)
    site.head("stranger", groups(range(40, FILES), width))
    site.finish("stranger")
    assert site.status("stranger").committed == 20 // width


@SHAPES
@pytest.mark.parametrize("name", ["calib", "reco"])
def test_suspending_either_frees_the_buffer(tasks, name):
    site = production(tasks)
    site.until(lambda: site.status("reco").committed > 5)
    site.tell(name, "suspend")
    site.wait(5_000)
    assert not site.used_bytes
    site.restart()
    site.tell(name, "resume")
    ends_whole(site, tasks)


@SHAPES
@pytest.mark.parametrize(("cancelled", "abandoned"), [("calib", True), ("reco", False)])
def test_the_other_ends_when_one_is_cancelled(tasks, cancelled, abandoned):
    site = production(tasks)
    site.until(lambda: site.status("reco").committed > 5)
    site.tell(cancelled, "cancel")
    site.settle()
    calib, reco = site.status("calib"), site.status("reco")
    assert (bool(reco.abandoned), site.used_bytes) == (abandoned, 0)
    assert calib.committed + reco.abandoned == len(tasks)


@SHAPES
def test_a_task_follows_its_parent_s_through_every_state(tasks):
    site = production(tasks, fails={3: FOR_GOOD})
    site.until(lambda: site.status("reco").state == "held")
    assert (site.status("reco").unreadable, site.status("reco").why.blockers) == (1, ["calib"])
    site.tell("calib", "abandon", [3])
    site.settle()
    assert (site.status("reco").abandoned, site.used_bytes) == (1, 0)
    site.restart()
    site.nodes.farm.scripts["calib"].fails[3] = 0
    site.tell("calib", "retry", [3])
    site.wait(10)
    ends_whole(site, tasks)


def test_a_failing_task_keeps_its_file():
    site = Works(6)
    site.head("calib")
    site.step("reco", "calib", RAW, fails={2: 4})
    site.until(lambda: site.status("reco").state == "held")
    site.tell("reco", "retry")
    ends_whole(site, each(range(6)))
    assert site.reads.total() == 6


def test_a_task_does_not_run_without_a_file_of_its_output():
    site = Works(6)
    site.makes["calib"] = lambda task: ["log" if task == 2 else "out"]
    site.head("calib")
    site.step("reco", "calib", RAW | {"files": ["out"]})
    site.until(lambda: site.status("reco").state == "held")
    assert "has no file that it reads" in site.status("reco").why.message
    del site.makes["calib"]
    site.redo("calib", [2])
    ends_whole(site, each(range(6)))


@SHAPES
@pytest.mark.parametrize("name", ["calib", "reco"])
@pytest.mark.parametrize("intermediate", [False, True])
def test_a_redo_is_one_more_pass_over_its_files(tasks, name, intermediate):
    site = production(tasks, intermediate=intermediate)
    site.settle()
    site.redo(name, list(range(20)))
    site.until(lambda: site.status("reco").committed > len(tasks) - 15)
    site.restart()
    ends_whole(site, tasks)
    assert site.reads.total() == FILES + 20 * len(tasks[0])


@SHAPES
@pytest.mark.parametrize("slow", ["reco", "third"])
def test_a_redo_of_the_parent_keeps_the_files_that_wait_for_the_step(tasks, slow):
    site = production(tasks)
    if slow == "third":
        site.step("third", "reco", RAW)
    site.tell(slow, "pause")
    site.wait(2_000)
    site.redo("calib", site.kept("calib"))
    site.tell(slow, "resume")
    ends_whole(site, tasks)
    assert site.reads.total() == FILES


def redo_that_does_not_fit(slow="reco", **redo):
    """Each task shares two of its three files with the next, and the buffer holds four."""
    site = Works(16, shares=(2, 1, 1))
    site.head("calib", tasks := [[n, n + 1, n + 2] for n in range(14)])
    site.step("reco", "calib", RAW, 200 if slow == "reco" else 5)
    if slow == "third":
        site.step("third", "reco", RAW, 200)
    site.until(lambda: len(site.kept(slow)) == 6)
    site.tell(slow, "pause")
    site.wait(500)
    site.held = staged(site)
    site.answer = site.redo("calib", site.kept("calib"), **redo)
    return site, tasks


def staged(site):
    return {copy for node in site.nodes.storage.values() for copy in node.staged}


@pytest.mark.parametrize("slow", ["reco", "third"])
def test_a_redo_that_does_not_fit_beside_the_step_s_claims_withdraws_none(slow):
    site, tasks = redo_that_does_not_fit(slow)
    assert "queued, with no claims" in site.answer.message
    site.wait(5)
    site.restart()
    site.wait(1_000)
    assert site.held and site.held <= staged(site)
    assert 0 < site.catalog.campaign("fix").facts.counts[TaskState.COMMITTED] < 4
    site.tell(slow, "resume")
    ends_whole(site, tasks)
    changes = [it for batch in site.batches for it in batch if isinstance(it, TasksChanged)]
    deferred = {it.campaign for it in changes if it.state == TaskState.DEFERRED}
    assert deferred == {site.catalog.campaign("fix").id}  # before it had any claims


def test_a_paused_step_that_keeps_a_redo_out_is_named_and_may_yield():
    site, tasks = redo_that_does_not_fit()
    site.wait(2_000)
    assert site.status().campaigns[2].why.blockers == ["reco"]
    site.command(Limit(yield_after_s=60))
    site.finish("fix")
    site.tell("reco", "resume")
    ends_whole(site, tasks)


def test_resume_says_at_once_that_a_paused_step_keeps_a_redo_out():
    site, tasks = redo_that_does_not_fit()
    site.wait(500)
    site.tell("fix", "suspend")
    asked_at = site.now
    assert "is queued" in site.tell("fix", "resume").message
    assert site.now < asked_at + 5
    site.tell("reco", "resume")
    ends_whole(site, tasks)


def test_early_tasks_keep_no_file_once_the_step_has_given_it_up():
    site, tasks = redo_that_does_not_fit(seconds=300)
    site.command(Limit(drives=0))
    assert site.catalog.campaign("fix").rides().any()
    site.tell("reco", "suspend")
    assert not site.catalog.campaign("fix").rides().any()
    site.command(Limit(lift=True))
    site.tell("reco", "resume")
    ends_whole(site, tasks)


def test_a_early_task_that_is_held_can_be_retried_by_name():
    site, tasks = redo_that_does_not_fit(fails=dict.fromkeys(range(14), FOR_GOOD))
    fix = site.catalog.campaign("fix")
    site.until(lambda: not fix.facts.counts[TaskState.OPEN])
    assert site.held <= staged(site)
    site.nodes.farm.scripts["fix"].fails = [0] * 14
    assert site.tell("fix", "retry", fix.rides().nonzero()[0].tolist()).changed
    site.tell("reco", "resume")
    ends_whole(site, tasks)


def test_a_step_follows_its_parent_though_nothing_else_wakes_the_leader():
    site = production()
    site.wait(100)
    scheduler, context = site.engine.scheduler, site.engine.context
    send_take_backs, last = scheduler.visits.send_take_backs, [FILES - 1]

    def defer_late_in_the_step():
        scheduler.visits.send_take_backs = send_take_backs
        context.set_tasks(0, last, TaskState.DEFERRED, "out of retries")

    scheduler.visits.send_take_backs = defer_late_in_the_step
    assert site.engine.step(site.now).wake_at <= site.now
    site.engine.step(site.now)
    assert site.catalog.campaign("reco").state[last] == TaskState.DEFERRED


def test_a_third_step_gives_up_its_claims_when_the_first_one_s_redo_is_suspended():
    site = production(each(range(4)))
    site.step("third", "reco", RAW)
    site.tell("third", "pause")
    site.finish("reco")
    site.redo("calib", range(4), seconds=1_000)
    site.wait(100)
    assert site.used_bytes
    site.tell("fix", "suspend")
    site.wait(100)
    assert not site.used_bytes


def test_a_step_that_waits_for_its_own_reader_does_not_blame_its_parent():
    site = Works(FILES, shares=(4, 4, 4))
    for node in site.nodes.storage.values():
        node.output_limit_bytes = 10
    site.fail_over()
    site.head("calib", intermediate=True)
    site.step("reco", "calib", RAW, intermediate=True)
    site.wait(5_000)
    assert "submit the step that reads them" in site.status("reco").why.message
    site.step("merge", "reco")
    ends_whole(site, each(range(FILES)))


@pytest.fixture
def one_at_a_time():
    """All that is submitted is a member's of a group that may have one campaign under way."""
    site = Works(FILES, shares=(4, 4, 4))
    site.command(SetGroup(name="students", campaigns=1))
    site.join("ann", "students")
    with site.engine.signer.signing(Signature("ann", "submit", by_owner=True)):
        yield site


@SHAPES
def test_a_step_is_queued_with_its_parent_and_shares_its_turn(one_at_a_time, tasks):
    site = one_at_a_time
    site.head("first")
    site.head("calib", tasks)
    site.head("last", each([0]))
    assert "it is queued" in site.step("reco", "calib", RAW, 600).message
    assert site.status("reco").why.blockers == ["calib"]
    site.finish("calib")
    assert [site.status(name).state for name in ("reco", "last")] == ["running", "queued"]
    ends_whole(site, tasks)
    assert max(site.reads[file] for file in range(1, FILES)) == 2


def test_steps_of_an_ended_campaign_take_turns(one_at_a_time):
    site = one_at_a_time
    site.head("calib")
    site.settle()
    site.step("first", "calib", RAW)
    site.step("reco", "calib", RAW)
    assert "students may have 1 campaign" in site.status("reco").why.message
    ends_whole(site, each(range(FILES)))


@pytest.fixture
def one_place(monkeypatch):
    monkeypatch.setattr(SweepLimits, "most", property(lambda _: 1, lambda *_: None))
    monkeypatch.setattr("carousel.core.recall.steering.campaign_admission.MAX_IN_LINE", 1)


@pytest.mark.usefixtures("one_place")
def test_a_suspended_production_s_sweep_places_go_to_a_campaign_that_waits():
    site = production(tasks := groups(range(FILES), 2))
    assert "queued" in site.head("stranger", tasks).message
    for name in ("reco", "calib"):
        site.tell(name, "suspend")
    site.finish("stranger")


@pytest.mark.usefixtures("one_place")
def test_a_step_does_not_keep_its_parent_from_a_place():
    site = production(tasks := groups(range(FILES), 2))
    site.tell("calib", "suspend")
    site.restart()
    site.wait(100)
    site.tell("calib", "resume")
    ends_whole(site, tasks)


def test_the_submitter_hears_that_a_suspended_parent_leaves_the_step_no_claims():
    site = Works(FILES)
    site.head("calib")
    site.tell("calib", "suspend")
    assert "have no claims" in site.step("reco", "calib", RAW).message


def test_a_file_that_was_retired_after_the_parent_read_it_is_not_read():
    site = Works(table=(table := tidy(4)), shares=(400, 400, 400))
    site.head("calib")
    site.settle()
    site.blobs = {}
    correct(site, table, [1], retired=True)
    site.wait(100)
    site.step("reco", "calib", RAW)
    site.wait(1_000)
    assert "retired from the inventory" in site.status("reco").why.message
    assert site.reads.total() == 4 + 3
