"""Seeded trials of approvals. `bench/trials.py 1 --approvals --first SEED` runs one again."""

from collections import Counter

import pytest

from carousel.core.campaigns import trials
from carousel.core.campaigns.preemption import Preemption
from carousel.core.outputs.delivery.queue import DeliveryQueue
from tests.trials.approvals import ApprovalTrial
from tests.trials.checks import Violation


@pytest.mark.parametrize("first", range(0, 12, 4))
def test_a_production_waits_for_approval_under_faults(first):
    seen = sum((ApprovalTrial(seed).run() for seed in range(first, first + 4)), Counter())
    assert seen["Approved"] and seen["trials at rest"] and seen["approved after amend"]
    assert not seen["trials stuck"], "`carousel trial` ends there, but `wait` does not"


def test_wait_ends_on_the_seed_whose_step_once_filled_the_output_area():
    seen = ApprovalTrial(40).run()
    assert seen["trials at rest"] and not seen["trials stuck"]


def the_bulk_gets_a_later_sweep(patch):
    def consider(self, queue):
        if not queue.open_tasks:
            self._admissions.sweep_again(queue)

    patch.setattr(Preemption, "_consider_later_sweep", consider)


def delivery_queues_do_not_wait(patch):
    patch.setattr(
        DeliveryQueue, "_withheld", property(lambda _: False, lambda *_: None), raising=False
    )


def amend_runs_no_trial(patch):
    patch.setattr(trials, "reruns", lambda *_: [])


@pytest.mark.parametrize(
    ("plant", "rule"),
    [
        (the_bulk_gets_a_later_sweep, "claim before approval"),
        (delivery_queues_do_not_wait, "delivered before approval"),
        (amend_runs_no_trial, "an amended release was approved"),
    ],
)
def test_a_planted_bug_is_caught(monkeypatch, plant, rule):
    plant(monkeypatch)
    with pytest.raises(Violation, match=rule):
        for seed in range(12):
            ApprovalTrial(seed).run()
