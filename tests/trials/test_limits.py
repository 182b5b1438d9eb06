"""Limits, leases and groups hold across leaders whose clocks differ."""

import math

import pytest

from carousel.core.outputs.group_room import GroupRoom
from carousel.core.recall.group_limit import GroupCampaignLimit
from carousel.core.tasks.workforce import Workforce
from tests.trials.checks import Violation
from tests.trials.clocks import with_skewed_clocks
from tests.trials.limits import LimitTrial
from tests.trials.whole_groups import GroupTrial


def plain(seed: int) -> LimitTrial:
    return with_skewed_clocks(LimitTrial(seed, ["late"], []))


@pytest.mark.parametrize("seed", [4, 9, 20])
def test_limits_and_leases_hold_through_failovers(seed):
    assert plain(seed).run()["commits"]


@pytest.mark.parametrize("seed", [1, 12])
def test_they_hold_beside_other_faults(seed):
    assert with_skewed_clocks(LimitTrial(seed)).run()["commits"]


@pytest.mark.parametrize("seed", [0, 1])
def test_a_group_keeps_one_task_under_wrong_clocks(seed):
    trial = with_skewed_clocks(GroupTrial(seed))
    trial.faults = ["failover", "no_majority"]
    assert trial.run()["commits"]


@pytest.mark.parametrize(
    ("rule", "owner", "method", "answer"),
    [
        ("over max_running", Workforce, "_grace_ends_at", -math.inf),
        ("lent twice", Workforce, "_grace_ends_at", -math.inf),
        ("over a group's campaigns", GroupCampaignLimit, "holds", False),
        ("over a group's outputs", GroupRoom, "quota_left", math.inf),
    ],
)
def test_a_planted_bug_is_caught(monkeypatch, rule, owner, method, answer):
    def breaks_the_rule(seed: int) -> bool:
        try:
            plain(seed).run()
        except Violation as violation:
            return violation.rule == rule
        return False

    monkeypatch.setattr(owner, method, lambda *_: answer)
    if owner is GroupRoom:  # dispatch alone nearly always keeps to the limit
        monkeypatch.setattr(owner, "_left_of", lambda *_: None)
    assert any(map(breaks_the_rule, range(40)))
