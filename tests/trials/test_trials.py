"""Seeded trials of the real core. A failure names its seed: see bench/trials.py to run it again."""

from collections import Counter

import pytest
from msgspec.structs import force_setattr

from carousel.core.recall.replanning import Replanner
from carousel.protocol import storage
from carousel.protocol.storage import Delete
from carousel.protocol.tape import ReadFailure
from carousel.sim.library import TapeService
from tests.trials.changing import ChangingTrial
from tests.trials.checks import Violation
from tests.trials.nemesis import FAULTS
from tests.trials.trial import Trial

SEEDS_A_TEST = 20


def reach(seeds, traits=None, faults=None) -> Counter:
    return sum((Trial(seed, traits, faults).run() for seed in seeds), Counter())


def batch(number: int) -> range:
    return range(number * SEEDS_A_TEST, (number + 1) * SEEDS_A_TEST)


@pytest.mark.parametrize("number", range(10))
def test_random_faults_break_no_promise_and_the_healed_site_finishes(number):
    assert reach(batch(number))["commits"]


@pytest.mark.parametrize("number", range(10, 12))
def test_each_campaign_on_a_random_site_finishes_or_is_truly_refused(number):
    assert reach(batch(number), faults=["cancel"])["commits"]


@pytest.mark.parametrize(
    ("traits", "reached"),
    [
        pytest.param(
            ["joins", "strays", "late", "tiny"], "queued for room", id="late joins, full buffer"
        ),
        pytest.param(
            ["joins", "hot", "stalls"], "half staged in a stall", id="stall with half the inputs"
        ),
        pytest.param(["joins", "split", "tiny"], "commits", id="buffer split over nodes"),
        pytest.param(["joins", "doomed", "tiny"], "HELD", id="tasks that fail for good"),
        pytest.param(["crowd", "late", "joins", "stalls"], "ASIDE", id="thirty late campaigns"),
        pytest.param(["delivered", "split"], "deliveries", id="outputs to deliver"),
    ],
)
def test_the_hard_kinds_of_site(traits, reached):
    """At least a few seeds, and then as many as it takes to meet the case."""
    seen = reach(range(4), traits, faults=[])
    assert seen[reached] or any(reach([seed], traits, [])[reached] for seed in range(4, 100))


@pytest.mark.parametrize("fault", FAULTS)
def test_each_fault_by_itself(fault):
    assert reach(range(2), ["joins", "split", "late", "delivered"], [fault])["commits"]


@pytest.mark.parametrize("leave", [True, False], ids=["as drawn", "none may step aside"])
def test_a_failover_repeats_no_read_and_no_run(leave):
    """Standing aside cancels a campaign's own attempts, with no fault too."""
    for seed in range(10):
        trial = Trial(seed, ["split"], ["failover"])
        specs = [declared.spec for declared in trial.site.campaigns]
        for spec in specs:
            force_setattr(spec, "may_step_aside", spec.may_step_aside and leave)
        seen = trial.run()
        may_repeat = {spec.name for spec in specs if spec.may_step_aside and seen["ASIDE"]}
        files = {file for c in trial.site.campaigns for inputs in c.inputs for file in inputs}
        assert seen["failover"]
        assert seen["runs"] == seen["commits"] or may_repeat, f"seed {seed}"
        assert trial.checker.repeating() <= may_repeat, f"seed {seed}"
        assert seen["reads"] == len(files) or len(trial.site.campaigns) > 1, f"seed {seed}"


def test_a_seed_repeats_exactly():
    first, second = Trial(3, faults=FAULTS), Trial(3, faults=FAULTS)
    assert (first.run(), first.clock.now) == (second.run(), second.clock.now)


def report_some_whole_reads_as_failed(patch):
    """As when a node stalls with the last bytes in its socket."""
    ended = TapeService.read_ended

    def read_ended(tape, drive, read, start_s, end_s, aborted):
        ended(tape, drive, read, start_s, end_s, aborted)
        if read.copy % 13 == 0 and read.copy in tape._storage[read.node].staged:
            tape._failures.append(ReadFailure(read.copy, "node", "timed out"))

    patch.setattr(TapeService, "read_ended", read_ended)


def test_a_copy_that_comes_whole_after_its_read_was_given_up_is_kept(monkeypatch):
    report_some_whole_reads_as_failed(monkeypatch)
    assert reach(batch(12))["commits"]
    monkeypatch.setattr(storage, "Delete", lambda copies, why, **_: Delete(copies, why))
    with pytest.raises(Violation, match="early delete"):
        reach(range(batch(12).start, batch(30).stop))  # as many as it takes to meet the case


@pytest.mark.parametrize("seed", [31016679, 31005184, 31010130, 31000566])
def test_a_waiting_campaign_comes_in_when_the_buffer_has_emptied_and_does_not_flap(seed):
    assert reach([seed])["commits"]


def test_a_lost_output_does_not_keep_the_spares_of_dropped_ones():
    assert reach([38001925])["deliveries"]


def test_a_read_that_gave_way_to_a_copy_since_lost_is_awaited_while_its_node_is_briefly_away():
    assert reach([50008398])["commits"]


def test_the_bytes_of_a_withdrawn_revision_count_nowhere_though_its_redo_was_refused():
    assert reach([77190058])["commits"]


def test_no_read_is_ordered_for_a_node_that_has_no_room_for_it():
    assert ChangingTrial(93200070).run()["commits"]


def test_a_file_whose_read_was_taken_back_from_a_node_that_shrank_is_read_after_all():
    assert ChangingTrial(95001433).run()["commits"]


@pytest.mark.parametrize("seed", range(4))
def test_files_that_fail_and_heal_need_no_owner_in_a_full_buffer(seed):
    assert reach([seed], ["joins", "tiny", "late"], ["bad_files", "tape_outage", "failover"])


def test_debts_that_no_read_has_paid_call_for_no_new_plan(monkeypatch):
    plans, start = [], Replanner._start

    def counted(replanner):
        plans.append(start(replanner))
        assert len(plans) < 200

    monkeypatch.setattr(Replanner, "_start", counted)
    Trial(17, ["hot", "split", "stalls"], ["node_turns"]).run()
