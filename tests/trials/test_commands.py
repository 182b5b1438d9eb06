"""Seeded trials of commands that come to several changes."""

from collections import Counter

import pytest

from carousel.coordinator import reductions, superseding
from carousel.core.campaigns import reach
from carousel.core.campaigns.redo import Redos
from tests.trials.checks import Violation
from tests.trials.commands import CommandTrial


def trials(seeds, folder):
    return sum((CommandTrial(seed, folder).run() for seed in seeds), Counter())


@pytest.mark.parametrize("first", range(0, 60, 20))
def test_a_command_is_checked_as_a_whole(tmp_path, first):
    seen = trials(range(first, first + 20), tmp_path)
    assert seen["Forbidden"] and seen["Conflict"] and seen["repeats"] and seen["superseded"]


def rights_go_by_the_name(patch):
    patch.setattr(reach, "require_own", lambda *_: None)


def a_trials_redo_has_no_review(patch):
    async def review(leading, order):
        if ".trial-" not in order.redo.name:
            await reviewed(leading, order)

    reviewed = superseding._review
    patch.setattr(superseding, "_review", review)


def the_dry_run_leaves_out_the_steps(patch):
    patch.setattr(Redos, "_elsewhere", lambda *_: "")


def cancel_leaves_out_the_rounds(patch):
    patch.setattr(reductions, "_not_read_by_others", lambda steps: steps[-1:])


@pytest.mark.parametrize(
    ("plant", "rule"),
    [
        (rights_go_by_the_name, "another owner's outputs"),
        (a_trials_redo_has_no_review, "false dry run"),
        (the_dry_run_leaves_out_the_steps, "false dry run"),
        (cancel_leaves_out_the_rounds, "a cancelled step runs"),
    ],
)
def test_a_planted_bug_is_caught(tmp_path, monkeypatch, plant, rule):
    plant(monkeypatch)
    with pytest.raises(Violation, match=rule):
        trials(range(60), tmp_path)
