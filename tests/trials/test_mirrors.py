"""The trials again, on nodes that hold mirrors."""

from collections import Counter

import pytest

from tests.trials.changing import ChangingTrial
from tests.trials.mirrors import with_mirrors
from tests.trials.trial import Trial

TRAITS = ["hot", "split", "late"]


@pytest.mark.parametrize("kind", [Trial, ChangingTrial])
def test_mirrors_break_no_promise_when_nodes_and_leaders_fail(kind):
    faults = ["node_wipe", "node_restart", "node_outage", "node_rollback", "failover"]
    seen = sum((with_mirrors(kind(seed, TRAITS, faults)).run() for seed in range(5)), Counter())
    assert seen["mirrors promoted"] and seen["mirrors listed after a restart"]
    assert seen["mirrors kept"]
