"""Promise 2: one output a task."""

import pytest

from carousel.core.catalog import records as r
from carousel.protocol.base import first_id
from carousel.protocol.commands import Amend, ChangeCampaign, ChangeNode, ChangeTasks
from tests.support.core import GRACE_S, Harness


@pytest.fixture
def core() -> Harness:
    core = Harness()
    core.submit("reco", [[0], [1], [1, 2]])
    return core


def test_of_two_attempts_in_one_batch_the_first_wins(core):
    assert core.offer(core.result(0, 0), core.result(0, 0)) == ["accepted", "refused"]
    assert core.catalog.campaigns[0].facts.counts[r.TaskState.COMMITTED] == 1


def test_a_repeated_commit_gets_its_first_answer_from_a_later_leader_too(core):
    winner, loser = core.result(0, 1), core.result(0, 1)
    assert core.offer(winner, winner, loser) == ["accepted", "accepted", "refused"]
    successor = Harness(core.catalog, epoch=2)
    successor.join("s1", incarnation=2)
    assert successor.offer(loser, winner) == ["refused", "accepted"]
    assert successor.catalog.files.claims[1] == 1


@pytest.mark.parametrize(
    "receipts",
    [[("s1", 1)], [("s1", 1), ("s1", 1)], [("s1", 1), ("s2", 7)], [("s1", 1), ("stranger", 1)]],
)
def test_a_commit_needs_two_live_incarnations(core, receipts):
    assert core.offer(core.result(0, 0, receipts)) == ["stale"]
    assert core.catalog.files.claims[0] == 1


def test_a_receipt_ends_with_a_restart_a_write_off_or_a_drain(core):
    core.join("s2", incarnation=2)
    assert core.offer(core.result(0, 0)) == ["stale"]
    core.command(ChangeNode(node="s2", verb="drain"))
    assert core.offer(core.result(0, 0, [("s1", 1), ("s2", 2)])) == ["stale"]
    core.leave("s3")
    assert core.offer(core.result(0, 1, [("s1", 1), ("s3", 1)])) == ["accepted"]
    core.wait(GRACE_S)
    assert core.offer(core.result(0, 0, [("s1", 1), ("s3", 1)])) == ["stale"]


def test_an_attempt_from_before_a_suspension_never_wins(core):
    old = core.result(0, 0)
    core.command(ChangeCampaign(campaign="reco", verb="suspend"))
    core.command(ChangeCampaign(campaign="reco", verb="resume"))
    assert core.offer(old, core.result(0, 0)) == ["refused", "accepted"]


def test_deferring_a_task_voids_only_its_own_attempts(core):
    old, other = core.result(0, 0), core.result(0, 1)
    core.command(ChangeTasks(campaign="reco", verb="defer"), [0])
    core.command(ChangeTasks(campaign="reco", verb="retry"))
    assert core.offer(old, other, core.result(0, 0)) == ["refused", "accepted", "accepted"]


def test_work_under_records_that_never_became_durable_is_refused(core):
    phantom = core.result(0, 0, revision=2)
    assert core.offer(phantom, core.result(5, 0), core.result(0, 9)) == ["refused"] * 3
    core.command(Amend(campaign="reco", command=["other"]))
    assert core.offer(phantom, core.result(0, 0, revision=2)) == ["refused", "accepted"]


def test_after_a_restore_only_known_winners_stand(core):
    known, unknown = core.result(0, 0), core.result(0, 1)
    core.offer(known)
    core.catalog.apply(r.RestoredFromBackup(0, first_id(9)))
    restored = Harness(core.catalog, epoch=9)
    offers = known, unknown, restored.result(0, 1)
    assert restored.offer(*offers) == ["accepted", "refused", "accepted"]
