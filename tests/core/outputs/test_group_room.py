"""A group's tasks wait once its outputs fill its part of the output area."""

import numpy as np
import pytest
from msgspec.structs import replace

from carousel.core.catalog import records as r
from carousel.core.outputs import group_room
from carousel.core.outputs.deletion import ways_to_room
from carousel.protocol.commands import Destination, IssueToken, RevokeToken, SetGroup
from carousel.protocol.storage import ROW_BYTES
from carousel.protocol.worker import Result
from carousel.sim import workers
from tests.support.expected_failures import known
from tests.support.productions import Works
from tests.support.scheduler import FOR_GOOD, Site, each, tidy

OUTPUT_BYTES = 1 + ROW_BYTES


def test_a_group_stops_at_its_limit_and_goes_on_as_it_deletes():
    site = Site(tidy(60), (200, 200), 1, {"grid": (2, 4)})
    site.command(SetGroup(name="students", output_bytes=20 * OUTPUT_BYTES))
    site.submit("skim", each(range(50)), group="students")
    site.submit("reco", each(range(60)))
    site.finish("reco")
    site.fail_over()
    site.wait(1_000)
    skim = site.status("skim")
    assert (skim.committed, skim.failures, skim.why.limit) == (20, 0, "outputs")
    assert "group students" in skim.why.message and "outputs skim" in skim.why.commands[0]
    done = np.flatnonzero(site.catalog.campaign("skim").state == r.TaskState.COMMITTED)
    site.engine.context.record(r.OutputsDeleted(site.now, 0, r.pack(done[:15])))
    site.wait(1_000)
    assert site.status("skim").committed == 35
    site.command(SetGroup(name="students", unset=["output_bytes"]))
    site.finish()


def test_a_finished_campaigns_outputs_follow_its_owner_to_another_group():
    site = Site(tidy(10), (200, 200), 1)
    for name in ("old", "new"):
        site.command(SetGroup(name=name))
    site.join("ann", "old")
    site.submit_as("ann", "skim", each(range(10)))
    site.finish()
    site.fail_over()
    site.command(RevokeToken(name="ann"))
    site.command(IssueToken(name="ann", role="owner", sha256="another", group="new"))
    assert +site.engine.scheduler.group_room.kept_by_group() == {"new": 10 * OUTPUT_BYTES}


@pytest.mark.parametrize("every", [1, 2])
def test_intermediate_outputs_that_no_step_reads_leave_room_for_other_groups(monkeypatch, every):
    monkeypatch.setattr(group_room, "capacity_bytes", lambda _: 40 * OUTPUT_BYTES)
    site = Site(tidy(10), (200, 200), 1)
    site.command(SetGroup(name="students"))
    for number in range(50):
        site.submit(f"skim{number}", each([0]), group="students", intermediate=not number % every)
        site.wait(500)
    assert 20 < sum(row.committed for row in site.status().campaigns) < 34
    assert "room is left for other groups" in site.status("skim48").why.message


UNDECIDED = known("the stopped campaign keeps its claims, which fill the buffer")


@pytest.mark.parametrize(
    ("first", "after_s"), [(300, None), (0, 100), pytest.param(0, None, marks=UNDECIDED)]
)
def test_a_group_at_its_limit_does_not_stop_another_by_filling_the_buffer(first, after_s):
    site = Site(tidy(600), (30, 30), 2, {"grid": (2, 4)})
    site.command(SetGroup(name="students", output_bytes=20 * OUTPUT_BYTES, yield_after_s=after_s))
    site.submit("skim", each(range(300)), group="students")
    site.wait(5_000)
    site.submit("reco", each(range(first, first + 300)))
    site.finish("reco")
    skim = site.status("skim")
    assert (skim.state, skim.why.limit) == ("running" if first else "aside", "outputs")
    site.command(SetGroup(name="students", unset=["output_bytes"]))
    site.finish()


def test_why_names_the_campaign_at_its_groups_limit_and_the_cures():
    site = Site(tidy(300), (30, 30), 2, {"grid": (2, 4)})
    site.command(SetGroup(name="students", output_bytes=20 * OUTPUT_BYTES))
    site.submit("skim", each(range(300)), group="students")
    site.submit("reco", each(range(300)))
    site.wait(5_000)
    why = site.status("reco").why
    assert why.commands == ["carousel suspend skim"] and "--yield-after" in why.message


def test_outputs_of_unknown_size_pass_the_limit_by_at_most_one(monkeypatch):
    def large(*fields, **named):
        return replace(Result(*fields, **named), size=10_000)

    monkeypatch.setattr(workers, "Result", large)
    site = Site(tidy(40), (200, 200), 2, {"grid": (2, 20)})
    site.command(SetGroup(name="students", output_bytes=25_000))
    site.set_pool("grid", up=False)
    site.submit("skim", each(range(40)), group="students")
    site.wait(1_000)
    site.set_pool("grid", up=True)
    site.wait(1_000)
    assert (site.status("skim").committed, site.status("skim").failures) == (3, 0)
    site.command(SetGroup(name="students", unset=["output_bytes"]))
    site.finish()


def test_lost_outputs_leave_their_groups_room_until_they_are_found():
    site = Site(tidy(60), (200, 200), 1, {"grid": (2, 4)})
    site.command(SetGroup(name="students", output_bytes=20 * OUTPUT_BYTES))
    site.submit("skim", each(range(50)), group="students")
    site.wait(5_000)
    skim = site.catalog.campaign("skim")
    lost = np.flatnonzero(skim.state == r.TaskState.COMMITTED)
    site.engine.context.record(r.OutputsGone(site.now, 0, r.pack(lost)))
    assert len(lost) == 20 and not ways_to_room([skim])
    assert not site.engine.scheduler.group_room.kept_by_group()["students"]
    site.wait(1_000)  # the nodes still have them
    assert site.engine.scheduler.group_room.kept_by_group()["students"] == 20 * OUTPUT_BYTES


@pytest.mark.parametrize("step", [None, "cancelled"])
@pytest.mark.parametrize(
    "passing", [{"intermediate": True}, {"destination": Destination(url="/dead", drop=True)}]
)
def test_outputs_that_no_step_will_remove_count_towards_the_limit(passing, step):
    site = Works(40)
    site.command(SetGroup(name="students", output_bytes=5 * OUTPUT_BYTES))
    site.head("reco", group="students", **passing)
    if step:
        site.step("merge", "reco")
        site.tell("merge", "cancel")
    site.wait(5_000)
    assert site.status("reco").committed == 5


def test_those_that_a_cancelled_step_leaves_stop_the_group_until_another_reads_them():
    site = Works(40)
    site.command(SetGroup(name="students", output_bytes=5 * OUTPUT_BYTES))
    site.head("reco", group="students", intermediate=True)
    site.step("merge", "reco")
    site.until(lambda: site.status("merge").committed)
    site.tell("merge", "pause")
    site.until(lambda: site.status("reco").committed >= 10)
    site.tell("merge", "cancel")
    made = site.status("reco").committed
    site.wait(5_000)
    assert site.status("reco").committed == made
    site.step("again", "reco")
    site.finish("reco")
    assert made < site.status("reco").committed == 40


@known("journal/bugs/cancelled-step-lifts-group-outputs.md")
def test_what_a_cancelled_sum_had_gathered_is_within_the_limit():
    site = Works(40)
    site.command(SetGroup(name="students", output_bytes=5 * OUTPUT_BYTES))
    site.head("reco", group="students", intermediate=True)
    site.step("merge", "reco", {"group_by": "all"}, seconds=10_000)
    site.wait(5_000)
    site.tell("merge", "cancel")
    assert len(site.kept("reco")) <= 6


@pytest.mark.parametrize("reading", [{"group_by": "all"}, {"with_raw": True}])
def test_a_group_that_a_cancelled_sum_left_past_its_limit_begins_no_further_production(reading):
    site = Works(20)
    site.command(SetGroup(name="students", output_bytes=5 * OUTPUT_BYTES))
    site.head("reco", group="students", intermediate=True)
    site.step("merge", "reco", {"group_by": "all"}, seconds=10_000, group="students")
    site.wait(5_000)
    site.tell("merge", "cancel")
    site.head("reco2", group="students", intermediate=True)
    site.step("merge2", "reco2", reading, group="students")
    site.wait(2_000)
    site.fail_over()
    site.wait(2_000)
    second = site.status("reco2")
    assert (second.committed, len(site.kept("reco"))) == (0, 20)
    assert second.why.blocked and "outputs reco " in second.why.commands[0]
    assert "may keep" in second.why.message
    site.command(SetGroup(name="students", output_bytes=40 * OUTPUT_BYTES))
    site.until(lambda: site.status("merge2").ending == "complete")


def test_an_intermediate_step_still_reads_the_outputs_that_fill_its_groups_room():
    site = Works(5)
    site.command(SetGroup(name="students", output_bytes=5 * OUTPUT_BYTES))
    site.head("reco", group="students")
    site.finish("reco")
    site.step("skim", "reco", group="students", intermediate=True)
    site.step("sum", "skim", {"group_by": "all"}, group="students")
    site.until(lambda: site.status("skim").committed == 5)  # so they can be deleted


def with_a_log(every, reading=None, step_s=200, **spec):
    """Each so many outputs have a file that the step does not read."""
    site = Works(40)
    site.command(SetGroup(name="students", output_bytes=5 * OUTPUT_BYTES))
    site.makes["reco"] = lambda key: ["x.root", *["log"] * (key % every == 0)]
    site.head("reco", group="students", intermediate=True, **spec)
    site.step("skim", "reco", {"files": ["*.root"], **(reading or {})}, seconds=step_s)
    return site


@pytest.mark.parametrize("fail_over", [False, True])
def test_outputs_that_stay_for_an_unread_file_count_towards_the_limit(fail_over):
    site = with_a_log(1)
    for _ in range(4):
        site.wait(2_000)
        if fail_over:
            site.restart()
    site.wait(100)
    why = site.status("reco").why
    assert len(site.kept("reco")) <= 6
    assert why.blocked and "'log'" in why.message and "--discard-unread" in why.commands[0]
    made = site.status("reco").committed
    site.engine.context.record(r.OutputsDeleted(site.now, 0, r.pack(site.kept("reco"))))
    site.until(lambda: site.status("reco").committed > made)
    site.amend("reco", discard_unread=True)
    site.settle()
    assert not site.kept("reco")


@pytest.mark.parametrize("reading", [{}, {"files_per_task": 10}, {"group_by": "all"}])
def test_a_few_such_outputs_stop_no_production(reading):
    site = with_a_log(20, reading)
    site.settle()
    assert len(site.kept("reco")) == 2


@pytest.mark.parametrize("reading", [{}, {"files_per_task": 10}, {"with_raw": True}])
def test_nor_do_they_if_they_come_first(reading):
    site = with_a_log(1, reading, step_s=1)
    site.makes["reco"] = lambda key: ["x.root", *["log"] * (key < 4)]
    site.settle()
    assert site.kept("reco") == [0, 1, 2, 3]


def test_a_suspended_sum_does_not_let_a_group_pass_its_limit():
    site = with_a_log(100, {"group_by": "all"})
    site.tell("skim", "suspend")
    site.wait(5_000)
    assert len(site.kept("reco")) <= 6 and "it waits for skim" in site.status("reco").why.message
    site.tell("skim", "resume")
    site.settle()


@known("journal/bugs/unread-file-lifts-group-outputs.md")
def test_outputs_that_waited_for_a_sum_and_then_stay_are_within_the_limit():
    site = with_a_log(1, {"group_by": "all"})
    site.wait(5_000)
    assert len(site.kept("reco")) <= 6


@known("journal/bugs/unread-file-lifts-group-outputs.md")
def test_read_outputs_that_a_dead_destination_lacks_count_towards_the_limit():
    site = with_a_log(100, destination=Destination(url="/dead"))
    site.wait(5_000)
    assert len(site.kept("reco")) <= 6


def test_a_failing_step_does_not_let_a_group_pass_its_limit():
    site = Works(40)
    site.command(SetGroup(name="students", output_bytes=5 * OUTPUT_BYTES))
    site.head("reco", group="students", intermediate=True)
    site.step("merge", "reco", fails=dict.fromkeys(range(40), FOR_GOOD))
    site.wait(5_000)
    reco = site.status("reco")
    assert reco.committed == 5 and "it waits for merge" in reco.why.message


@pytest.mark.parametrize(
    "reading", [{}, {"files_per_task": 8}, {"group_by": "all"}, {"with_raw": True}]
)
def test_a_sound_production_ends_under_a_limit_that_holds_only_its_results(reading):
    site = Works(16)
    site.command(SetGroup(name="students", output_bytes=2 * OUTPUT_BYTES))
    site.head("reco", group="students", intermediate=True)
    site.step("skim", "reco", reading, seconds=500, group="students", intermediate=True)
    site.step("sum", "skim", {"group_by": "all"}, group="students")
    site.finish("reco")
    site.until(lambda: site.status("sum").ending == "complete")
