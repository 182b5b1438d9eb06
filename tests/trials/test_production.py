"""Seeded trials of productions. `bench/trials.py 1 --steps --first SEED` runs one again."""

from collections import Counter
from functools import partial

import numpy as np
import pytest

from carousel.core.catalog.datasets import Datasets
from carousel.core.catalog.records import Phase, TaskFlag, TaskState
from carousel.core.durations import Durations
from carousel.core.outputs import retention
from carousel.core.steps import cascade
from carousel.core.steps.manager import StepManager
from carousel.core.steps.task_builder import StepTaskBuilder
from carousel.protocol.commands import Amend, DestinationChange
from tests.trials.checks import Violation
from tests.trials.production import ProductionTrial
from tests.trials.sites import URLS
from tests.trials.slow_plans import SlowPlanTrial
from tests.trials.whole_groups import GroupTrial

MAX_SEEDS = 100
FIRST_SEED = 37  # the search goes round from here, since the first seeds are slow and catch little
SMALL = ["split"]


@pytest.mark.parametrize("discards", [True, False])
@pytest.mark.parametrize("first", range(0, 30, 5))
def test_each_output_is_read_once_under_faults_and_redos(first, discards):
    trials = (ProductionTrial(seed, discards=discards) for seed in range(first, first + 5))
    seen = sum((trial.run() for trial in trials), Counter())
    assert seen["TasksFormed"] and seen["commits"]


@pytest.mark.parametrize("first", range(0, 30, 5))
def test_steps_get_their_raw_files_under_faults_and_redos(first):
    trials = (ProductionTrial(seed, raw_odds=0.8) for seed in range(first, first + 5))
    assert sum((trial.run() for trial in trials), Counter())["with raw files"]


@pytest.mark.parametrize("first", [30, 33])
def test_steps_with_raw_files_deliver_under_faults_and_redos(first):
    seeds = range(first, first + 3)
    seen = sum((ProductionTrial(n, raw_odds=0.8, delivered=True).run() for n in seeds), Counter())
    assert seen["with raw files"] and seen["deliveries"]


def test_a_redo_reaches_as_far_in_small_slices(monkeypatch):
    """The turns are far enough apart for faults to fall between them."""
    monkeypatch.setattr(cascade, "SLICE", 2)
    monkeypatch.setattr(Durations, "between_turns_s", property(lambda _: 2.0, lambda *_: None))
    assert sum(ProductionTrial(seed).run()["TasksRepeated"] for seed in range(30, 36))


def test_intermediate_outputs_never_fill_a_small_area():
    small = 0
    for seed in range(40):
        trial = ProductionTrial(seed, SMALL, [], redos=False)
        first = trial.site.campaigns[0].spec
        if first.intermediate and trial.limit_bytes == 150:
            trial.run()
            ((_, reading), *_) = trial.checker.steps_on(first.name)
            if not reading.files:  # or else some are never read, and stay
                small += 1
                assert trial.checker.peak_bytes[first.name] < trial.limit_bytes, f"seed {seed}"
    assert small


def a_redo_does_not_reach_the_steps(patch):
    patch.setattr(cascade, "supersede", lambda *_: ())


def running_tasks_keep_their_superseded_inputs(patch):
    patch.setattr(cascade, "void_attempts", lambda context, campaign, keys, reason: None)


def outputs_go_at_their_first_reader_s_commit(patch):
    patch.setattr(retention, "claimed", lambda root, keys, passed: np.zeros(len(keys), bool))


def datasets_are_not_told_apart(patch):
    patch.setattr(Datasets, "numbers", lambda datasets, rows: np.zeros(len(rows), int))


def a_new_leader_does_not_look_for_outputs(patch):
    def search(builder):
        builder._cursor, builder._search_again = None, False
        return np.zeros(0, np.int32)

    patch.setattr(StepTaskBuilder, "_search", search)


def short_tasks_are_never_formed(patch):
    patch.setattr(StepTaskBuilder, "flush", lambda builder: None)
    patch.setattr("tests.trials.trial.MAX_TURNS", 10_000)  # it would ask again in every one


BUGS = [
    (a_redo_does_not_reach_the_steps, [], {"made from an output that does not stand"}),
    (running_tasks_keep_their_superseded_inputs, [], {"made from an output that does not stand"}),
    (outputs_go_at_their_first_reader_s_commit, [], {"removed unread"}),
    (datasets_are_not_told_apart, [], {"datasets mixed"}),
    (a_new_leader_does_not_look_for_outputs, ["failover"], {"never read"}),
    (short_tasks_are_never_formed, [], {"gridlock", "livelock"}),
]


def broken_rule(seed, faults):
    try:
        ProductionTrial(seed, SMALL, faults).run()
    except Violation as violation:
        return violation.rule
    return None


@pytest.mark.parametrize(("plant", "faults", "rules"), BUGS, ids=[b[0].__name__ for b in BUGS])
def test_a_planted_bug_is_caught(monkeypatch, plant, faults, rules):
    with monkeypatch.context() as patch:
        plant(patch)
        seeds = np.roll(range(MAX_SEEDS), -FIRST_SEED).tolist()
        seed = next((s for s in seeds if broken_rule(s, faults) in rules), None)
    assert seed is not None
    assert broken_rule(seed, faults) is None, "the seed fails without the bug too"


@pytest.mark.parametrize("seed", range(4, 8))
def test_no_parent_outruns_its_step_though_plans_are_slow(seed):
    assert SlowPlanTrial(seed).run()["commits"]


def test_a_group_whose_task_is_never_formed_again_is_caught(monkeypatch):
    with monkeypatch.context() as patch, pytest.raises(Violation, match="group split"):
        patch.setattr(StepTaskBuilder, "_weigh", lambda _, spans, __: dict.fromkeys(spans, False))
        for seed in range(MAX_SEEDS):
            GroupTrial(seed).run()
    assert GroupTrial(seed).run()["whole groups"]


def test_a_parent_that_outruns_its_step_is_caught(monkeypatch):
    monkeypatch.setattr(StepManager, "behind", lambda _: [])
    with pytest.raises(Violation, match="step outrun"):
        for seed in range(4, MAX_SEEDS):
            SlowPlanTrial(seed).run()


def test_a_finished_campaign_does_not_keep_the_others_from_being_seen_to_be_jammed():
    """It has a spent entry in its queue, and their next files are larger than their budgets."""
    assert ProductionTrial(36851224).run()["commits"]


def test_reads_that_were_lost_are_asked_for_again_if_the_tape_service_was_away_the_first_time():
    assert ProductionTrial(38200898).run()["commits"]


def test_the_owner_redoes_what_a_cancelled_redo_left_and_no_task_that_was_abandoned():
    """A redo that names both kinds is refused, and the step's last task would wait for ever."""
    trial, left = ProductionTrial(91100195), []

    def redo_as_advised(command):
        if command.startswith("carousel redo c0 ") and "--task" in command:
            assert TaskState.ABANDONED in trial.checker.family("c0")[0].states
            left.append(trial.checker.left_by_cancelled_redos("c0"))
        ProductionTrial.redo_as_advised(trial, command)

    def redo(command, keys):  # `--missing-inputs` would take them up too
        if command.missing_inputs and trial.checker.left_by_cancelled_redos("c0"):
            redo_as_advised("carousel redo c0 --name NEW --task TASK")
        else:
            ProductionTrial._redo(trial, command, keys)

    trial.redo_as_advised, trial._redo = redo_as_advised, redo
    trial.run()
    if not left:  # no step has waited for those tasks, so the owner has had no cause
        trial.redo_as_advised("carousel redo c0 --name NEW --task TASK")
        trial.go_on()
    _, *redos = trial.checker.family("c0")
    assert any(redo.phase == Phase.CANCELLED and TaskState.OPEN in redo.states for redo in redos)
    assert left[0] and not trial.checker.left_by_cancelled_redos("c0")


def with_stranded_outputs(*later):
    """An intermediate campaign loses a destination that was never up, and is changed `later`."""
    trial = ProductionTrial(12, ["delivered", "split"], [], redos=False)
    name, span_s = trial.site.campaigns[0].spec.name, trial.site.span_s
    down = trial.council.destinations.down
    down |= {(url, node) for url in URLS for node in trial.nodes.storage}
    for tenths, change in enumerate([DestinationChange(remove=True), *later], 7):
        amend = Amend(campaign=name, destination=change)
        trial.clock.at(tenths * span_s / 10, partial(trial.owners.command, trial.council, amend))
    trial.clock.at(0.75 * span_s, down.clear)
    return trial


def test_outputs_that_were_owed_to_a_removed_destination_may_stay():
    trial = with_stranded_outputs()
    trial.run()
    standing = trial.checker.standing(trial.site.campaigns[0].spec.name)
    assert any(map(trial.checker.holders, standing.values()))


def test_but_not_once_they_are_delivered_after_all(monkeypatch):
    def free_unless_ever_kept(member, rows, *rest):
        found = retained(member, rows, *rest)
        found.undelivered[retention.flagged(member, rows, TaskFlag.KEPT)] = True
        return found

    anew, retained = DestinationChange(url=URLS[0]), retention._retained
    assert with_stranded_outputs(anew).run()["deliveries"]
    monkeypatch.setattr(retention, "_retained", free_unless_ever_kept)
    with pytest.raises(Violation, match="intermediates kept"):
        with_stranded_outputs(anew).run()


def test_delivered_outputs_must_stay_too_if_their_destination_is_removed(monkeypatch):
    def run():
        trial = ProductionTrial(12, ["delivered", "split"], [], redos=False)
        name, change = trial.site.campaigns[0].spec.name, DestinationChange(remove=True)
        remove = partial(
            trial.owners.command, trial.council, Amend(campaign=name, destination=change)
        )
        trial.clock.at(trial.site.span_s / 10, remove)
        return trial.run()

    def free_if_delivered(catalog, member, rows, *more, rule=retention.may_go_unasked, **named):
        free = retention.against_command(catalog, member, rows, False).free
        delivered = retention.flagged(member, rows, TaskFlag.DELIVERED)
        return rule(catalog, member, rows, *more, **named) | (free & delivered)

    assert run()["deliveries"]
    monkeypatch.setattr("carousel.core.steps.intermediates.may_go_unasked", free_if_delivered)
    with pytest.raises(Violation, match="removed with no destination"):
        run()
