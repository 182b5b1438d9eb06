"""A group's tasks wait once its outputs fill its part of the output area."""

import numpy as np
import pytest
from msgspec.structs import replace

from carousel.common.units import parse_size
from carousel.core.catalog import records as r
from carousel.core.outputs import group_room
from carousel.core.outputs.deletion import ways_to_room
from carousel.protocol.commands import Destination, IssueToken, RevokeToken, SetGroup
from carousel.protocol.storage import ROW_BYTES
from carousel.protocol.worker import OutputFile, Result
from carousel.sim import workers
from tests.support.deliveries import URL, Delivering
from tests.support.expected_failures import known
from tests.support.productions import Works
from tests.support.scheduler import FOR_GOOD, Site, each, tidy

OUTPUT_BYTES = 1 + ROW_BYTES


def limited(outputs, files=40, **site):
    """Return a site whose group `students` may keep so many outputs."""
    site = Works(files, **site)
    site.command(SetGroup(name="students", output_bytes=outputs * OUTPUT_BYTES))
    return site


def needs(reading, outputs):
    """Return how many of so many outputs one task of a step reads."""
    return outputs if "group_by" in reading else reading.get("files_per_task", 1)


def raise_as_advised(site, *names):
    """Check that these are held, under a new leader too, and run the command that they give."""
    for _ in range(2):
        site.wait(2_000)
        rows = [site.status(name) for name in names]
        assert [row.state for row in rows] == ["held"] * len(rows)
        (command,) = {it for row in rows for it in row.why.commands if "group set" in it}
        site.restart()
    assert command.startswith("carousel group set students --outputs ")
    site.command(SetGroup(name="students", output_bytes=(limit := parse_size(command.split()[-1]))))
    return limit / OUTPUT_BYTES


def settle_within(site, outputs):
    """Run to the end, and check that the group keeps no more than it may, and is never held."""

    def has_ended():
        names = [it.name for it in site.catalog.campaigns]
        assert sum(len(site.kept(name)) for name in names) <= outputs + 1
        assert "held" not in {row.state for row in site.status().campaigns}
        return all(it.ended for it in site.catalog.campaigns)

    site.until(has_ended, 50_000)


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
    # Some room is left for a step, unless the outputs go whether a step reads them or not.
    assert site.status("reco").committed == (3 if step or "intermediate" in passing else 5)


def test_those_that_a_cancelled_step_leaves_stop_the_group_until_another_reads_them():
    site = Works(40)
    site.command(SetGroup(name="students", output_bytes=5 * OUTPUT_BYTES))
    site.head("reco", group="students", intermediate=True)
    site.step("merge", "reco")
    site.until(lambda: site.status("merge").committed)
    site.tell("merge", "pause")
    site.wait(5_000)
    site.tell("merge", "cancel")
    made = site.status("reco").committed
    site.wait(5_000)
    assert site.status("reco").committed == made and len(site.kept("reco")) <= 5
    assert "submit the step" in site.status("reco").why.message
    site.step("again", "reco")
    site.finish("reco")
    assert made < site.status("reco").committed == 40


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
    site = limited(30, files=20)
    site.head("reco", group="students", intermediate=True)
    site.step("merge", "reco", {"group_by": "all"}, seconds=10_000, group="students")
    site.wait(5_000)
    site.tell("merge", "cancel")
    site.command(SetGroup(name="students", output_bytes=5 * OUTPUT_BYTES))
    site.head("reco2", group="students", intermediate=True)
    site.step("merge2", "reco2", reading, group="students")
    site.wait(2_000)
    site.fail_over()
    site.wait(2_000)
    second = site.status("reco2")
    assert (second.committed, len(site.kept("reco"))) == (0, 20)
    assert second.why.blocked and "outputs reco " in second.why.commands[1]
    assert "may keep" in second.why.message
    site.command(SetGroup(name="students", output_bytes=42 * OUTPUT_BYTES))
    site.until(lambda: site.status("merge2").ending == "complete")


def test_a_step_of_outputs_that_fill_its_groups_room_is_held_with_the_limit_that_it_needs():
    site = limited(5, files=5)
    site.head("reco", group="students")
    site.finish("reco")
    site.step("skim", "reco", group="students", intermediate=True)
    site.step("sum", "skim", {"group_by": "all"}, group="students")
    raise_as_advised(site, "skim", "sum")
    site.settle()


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
    site.command(SetGroup(name="students", output_bytes=(needs(reading, 40) + 3) * OUTPUT_BYTES))
    site.settle()
    assert len(site.kept("reco")) == 2


@pytest.mark.parametrize("reading", [{}, {"files_per_task": 10}, {"with_raw": True}])
def test_nor_do_they_if_they_come_first(reading):
    site = with_a_log(1, reading, step_s=1)
    site.command(SetGroup(name="students", output_bytes=(needs(reading, 40) + 5) * OUTPUT_BYTES))
    site.makes["reco"] = lambda key: ["x.root", *["log"] * (key < 4)]
    site.settle()
    assert site.kept("reco") == [0, 1, 2, 3]


def test_a_suspended_sum_does_not_let_a_group_pass_its_limit():
    site = with_a_log(100, {"group_by": "all"})
    site.tell("skim", "suspend")
    site.wait(5_000)
    assert len(site.kept("reco")) <= 6 and "too little for reco" in site.status("reco").why.message
    site.tell("skim", "resume")
    raise_as_advised(site, "reco", "skim")
    site.settle()


def test_outputs_that_waited_for_a_sum_and_then_stay_are_within_the_limit():
    site = with_a_log(1, {"group_by": "all"})
    site.wait(5_000)
    assert len(site.kept("reco")) <= 6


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
    assert reco.committed == 4 and "it waits for merge" in reco.why.message
    assert "carousel retry merge" in reco.why.commands


READINGS = [{}, {"files_per_task": 8}, {"group_by": "all"}, {"with_raw": True}]


def three_stages(site, reading):
    site.head("reco", group="students", intermediate=True)
    site.step("skim", "reco", reading, seconds=500, group="students", intermediate=True)
    site.step("sum", "skim", {"group_by": "all"}, group="students")


def least_for_three_stages(reading):
    """Room for all that `sum` reads but one, the inputs of that one, and a byte to commit in."""
    return 16 // needs(reading, 16) + needs(reading, 16)


@pytest.mark.parametrize("reading", READINGS)
def test_a_production_ends_under_the_least_limit_that_holds_it(reading):
    site = limited(least := least_for_three_stages(reading), files=16)
    three_stages(site, reading)
    settle_within(site, least)


@pytest.mark.parametrize("reading", READINGS)
def test_a_production_that_cannot_fit_is_held_with_a_limit_under_which_it_ends(reading):
    site = limited(2, files=16)
    three_stages(site, reading)
    advised = raise_as_advised(site, "reco", "skim", "sum")
    assert advised <= least_for_three_stages(reading) + 8
    settle_within(site, advised)


def test_a_step_that_a_lowered_limit_stops_is_held_until_it_is_raised():
    site = limited(100)
    site.head("reco", group="students", intermediate=True)
    site.finish("reco")
    site.command(SetGroup(name="students", output_bytes=5 * OUTPUT_BYTES))
    site.step("skim", "reco", {"files_per_task": 10}, group="students")
    settle_within(site, raise_as_advised(site, "skim"))


def test_another_campaign_of_the_group_leaves_room_for_a_slow_step():
    site = limited(45)
    site.head("reco", group="students", intermediate=True)
    site.step("skim", "reco", {"files_per_task": 10}, seconds=3_000, group="students")
    site.tell("skim", "pause")
    site.wait(2_000)
    site.head("other", group="students")
    site.wait(2_000)
    site.tell("skim", "resume")
    settle_within(site, 45)


def test_first_results_of_unknown_size_leave_room_for_the_step():
    site = limited(15_000 // OUTPUT_BYTES, files=8, pools={"grid": (1, 4)})
    site.set_pool("grid", up=False)
    site.head("reco", group="students", intermediate=True)
    site.nodes.farm.scripts["reco"].files = lambda _: [OutputFile("out", 10_000, bytes(32))]
    site.step("skim", "reco", group="students")
    site.wait(1_000)
    site.set_pool("grid", up=True)
    site.settle()
    assert site.status("reco").output_bytes == 80_000 and site.status("skim").committed == 8


def test_two_sums_are_told_one_limit_under_which_both_end():
    site = limited(30, files=24)
    for reco, total in ("reco", "sum"), ("reco2", "sum2"):
        site.head(reco, group="students", intermediate=True)
        site.step(total, reco, {"group_by": "all"}, group="students")
    settle_within(site, raise_as_advised(site, "reco", "sum", "reco2", "sum2"))


@pytest.mark.parametrize("reading", READINGS)
def test_a_production_whose_outputs_all_stay_is_held_too(reading):
    site = limited(10, files=16)
    site.head("reco", group="students")
    site.step("sum", "reco", reading, group="students")
    settle_within(site, advised := raise_as_advised(site, "reco", "sum"))
    assert advised < 16 + 16 // needs(reading, 16) + 4


def test_a_step_that_its_own_group_stops_is_told_that_groups_limit():
    site = limited(5)
    site.command(SetGroup(name="others", output_bytes=5 * OUTPUT_BYTES))
    site.head("reco", group="others", intermediate=True)
    site.step("skim", "reco", group="students")
    site.wait(2_000)
    why = site.status("reco").why
    assert why.commands[0] == "carousel why skim"
    assert parse_size(why.commands[1].split()[-1]) > 35 * OUTPUT_BYTES
    raise_as_advised(site, "skim")
    site.settle()


def test_a_redo_is_told_a_limit_that_holds_its_outputs_in_any_order():
    site = limited(100)
    site.head(
        "reco", seconds=1_000 + 200 * (np.arange(40) % 4), group="students", intermediate=True
    )
    site.step("merge", "reco", {"files_per_task": 10}, group="students")
    site.settle()
    site.command(SetGroup(name="students", output_bytes=12 * OUTPUT_BYTES))
    site.redo("reco", range(40))
    assert raise_as_advised(site, "merge") > 4 + 40  # the superseded merges, and all inputs
    site.settle()


def test_the_limit_that_is_told_holds_all_that_a_destination_refuses():
    site = Delivering(tasks=16)
    site.place.files |= {it.replace("reco", "again"): -1 for it in site.place.files}
    site.command(SetGroup(name="students", output_bytes=5 * OUTPUT_BYTES))
    site.head("again", group="students", destination=Destination(url=URL, drop=True))
    site.step("skim", "again", {"files_per_task": 2}, group="students")
    raise_as_advised(site, "skim")
    site.until(lambda: site.status("skim").ending == "complete")
