"""A production that was submitted with `--first`."""

import pytest

from carousel.core.catalog import records as r
from carousel.core.catalog import snapshot
from carousel.errors import Conflict
from carousel.protocol import commands as c
from carousel.protocol.base import first_id
from carousel.protocol.paths import paths_of
from tests.support.deliveries import OWN, URL, Delivering
from tests.support.scheduler import FOR_GOOD, groups

FILES, FIRST = 12, (1, 4)


def tried(first=FIRST, path=OWN, **head):
    return Delivering(settle=False, tasks=FILES, head={"first": first, **head}, path=path)


def approve(site, **how):
    return site.command(c.Approve(campaign="reco", reason="seen", **how))


def refusal(site, **how):
    answer = approve(site, **how)
    assert isinstance(answer, Conflict)
    return str(answer)


def with_a_failed_task():
    site = tried(fails={4: FOR_GOOD}, retries=0)
    site.wait(1_000)
    site.nodes.farm.scripts["reco"].fails[4] = 0
    return site


def finish_the_redo(site):
    (redo,) = site.engine.redos.unfinished()
    site.give_redo(redo)
    site.wait(1_000)


@pytest.mark.parametrize("width", [1, 2])
def test_no_other_task_is_claimed_or_read_and_nothing_is_delivered_until_approval(width):
    site = tried(tasks=groups(range(FILES), width))
    site.step("raw", "reco", {"with_raw": True})
    assert site.catalog.files.claims.nonzero()[0].tolist() == [
        file for task in FIRST for file in range(task * width, (task + 1) * width)
    ]
    site.wait(1_000)
    site.restart()
    for name in ("reco", "raw"):
        assert not site.tell(name, "retry").changed and not site.tell(name, "retry", [2]).changed
    site.tell("reco", "suspend")
    site.tell("reco", "resume")
    site.wait(100_000)
    assert (site.reads.total(), site.orders) == (2 * width, [])
    for row in site.status().campaigns:
        assert (row.committed, row.ending, row.why.limit) == (2, "held", "approval")
    approve(site)
    assert not site.engine.scheduler.queues.all[0].suspect.any()
    site.restart()
    site.settle()
    assert site.reads.total() == FILES and site.status("reco").delivered == FILES // width
    assert [row.ending for row in site.status().campaigns] == ["complete"] * 2


def test_a_trial_of_all_tasks_waits_for_approval_too():
    site = tried(first=range(FILES))
    site.step("sum", "reco", {"group_by": "all"})
    site.wait(1_000)
    site.restart()
    site.wait(1_000)
    assert [(it.committed, it.ending) for it in site.status().campaigns] == [
        (FILES, "held"),
        (1, "held"),
    ]
    assert not site.orders and approve(site).changed
    site.settle()
    assert [row.ending for row in site.status().campaigns] == ["complete"] * 2


def test_a_step_with_a_limit_tries_a_short_task_and_one_without_runs_no_partial_group():
    site = tried()
    site.step("pairs", "reco", {"files_per_task": 5})
    site.step("again", "pairs", {"files_per_task": 5})
    site.step("sum", "reco", {"group_by": "all"})
    site.wait(1_000)
    assert [row.committed for row in site.status().campaigns] == [2, 1, 1, 0]
    assert "sum has committed no task" in refusal(site)
    approve(site, anyway=True)
    site.settle()
    assert [len(paths) for paths in site.given("sum")] == [FILES]


def test_amend_runs_the_trial_again_and_bars_approval_meanwhile():
    site = with_a_failed_task()
    site.step("merge", "reco")
    site.wait(1_000)
    assert site.status("reco").held == 1 and "approval" in site.status("reco").why.message
    assert "its trial runs again" in site.amend("reco", env={"RELEASE": "2"}).message
    site.restart()
    assert site.status("reco").ending is None and site.status("merge").ending is None
    assert "about to run again" in refusal(site, anyway=True)
    finish_the_redo(site)
    reco, redo = site.catalog.campaign("reco").family
    assert not reco.made_by(1).any() and (reco.made_by(2).sum(), redo.made_by(2).sum()) == (1, 1)
    assert (site.status("merge").redone, site.status("merge").committed) == (1, 2)
    assert not site.orders and approve(site).tasks == FILES - 2
    site.settle()
    assert site.status("reco").delivered == FILES


@pytest.mark.parametrize("path", ["{campaign}/{task}/{file}", "{task}/{file}", "{file}"])
def test_outputs_of_a_second_trial_get_plain_paths_and_those_of_a_later_redo_do_not(path):
    def delivered():
        orders = site.orders_of("DeliverOutputs")
        return {paths_of(it, it.templates[0])[0] for order in orders for it in order.delivery_items}

    site = tried(path=path)
    site.makes = {name: lambda task, name=name: [f"{name}{task}"] for name in ("reco", "merge")}
    there = c.Destination(url=URL, path=f"merged/{path}")
    site.step("merge", "reco", destination=there)
    site.wait(1_000)
    site.amend("reco", env={"RELEASE": "2"})
    finish_the_redo(site)
    approve(site)
    site.restart()
    site.settle()
    assert (first := delivered()) == {
        it.format(campaign=name, task=f"{'t' * (name == 'reco')}{task}", file=f"{name}{task}")
        for name, it in (("reco", path), ("merge", there.path))
        for task in range(FILES)
    }
    site.redo("reco", [1])
    site.settle()
    assert len(delivered() - first) == 2


def test_approval_lists_no_task_unless_the_head_has_claims_which_it_then_keeps():
    site = tried()
    site.wait(1_000)
    approve(site)
    assert not any(isinstance(it, r.TasksChanged) for batch in site.batches for it in batch)
    site = with_a_failed_task()
    approve(site, anyway=True)
    assert not site.engine.scheduler.queues.all[0].suspect[5:].any()
    site.tell("reco", "retry")
    site.settle()
    assert site.reads.total() == site.status("reco").delivered == FILES


def test_more_memory_runs_only_the_failed_tasks_again():
    site = with_a_failed_task()
    assert "runs 1 failed task again" in site.amend("reco", memory_bytes=1).message
    site.wait(1_000)
    assert (site.status("reco").committed, site.status("reco").redone) == (2, 0)


def test_a_task_that_fails_and_is_deferred_begins_no_sweep_of_the_bulk():
    site = tried(fails={4: FOR_GOOD}, retries=0, out_of_retries="defer")
    site.wait(100_000)
    assert site.reads.total() == 2
    assert "1 task of the trial with no output" in refusal(site)


def test_a_cancelled_trial_delivers_nothing():
    site = tried()
    site.step("merge", "reco", destination=site.catalog.campaign("reco").destination)
    site.wait(1_000)
    assert "will not be delivered" in site.tell("reco", "cancel").message
    site.settle()
    assert not site.orders and all(row.ended for row in site.status().campaigns)


def test_a_restore_from_before_the_approval_waits_for_approval_again():
    site = tried()
    site.wait(1_000)
    saved = snapshot.take(site.catalog, whole=True)
    approve(site)
    site.wait(30)
    site.restart(saved)
    site.catalog.apply(r.RestoredFromBackup(site.now, first_id(5)))
    for _ in range(4):
        site.fail_over()
    site.wait(1_000)
    assert site.status("reco").why.limit == "approval" and site.status("reco").committed == 2
    approve(site)
    site.settle()
    assert site.status("reco").delivered == FILES


def test_a_redo_cannot_mend_the_trial_with_a_command_that_the_bulk_would_not_run():
    site = tried()
    site.wait(1_000)
    with pytest.raises(Conflict, match="carousel amend reco"):
        site.engine.redos.review(
            c.Redo(campaign="reco", name="fix", tasks=["1"], command=["new"]), [], []
        )
    for redo in {"tasks": ["1"]}, {"revision": 1, "command": ["new"]}:
        site.engine.redos.review(c.Redo(campaign="reco", name="fix", **redo), [], [])


def test_a_trial_whose_outputs_fill_their_part_of_the_area_is_held_and_leaves_the_rest():
    head = {"first": range(100), "seconds": 100}
    site = Delivering(settle=False, tasks=120, head=head, path=OWN, drop=True)
    for node in site.nodes.storage.values():
        node.output_limit_bytes = 40
        node.set_full(False)
    site.wait(10_000)
    assert site.catalog.campaign("reco") in site.engine.context.backed_up
    row = site.status("reco")
    assert row.state == "held" and row.why.commands[0].startswith("carousel approve reco --anyway")
    assert not any(node.output_full for node in site.engine.context.nodes)
