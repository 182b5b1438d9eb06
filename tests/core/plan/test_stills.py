"""A plan sees the tasks as they were when it was begun."""

from types import SimpleNamespace

import numpy as np

from carousel.core.catalog.records import TaskState
from carousel.core.plan import parts
from carousel.core.plan.stills import Stills


def test_what_changes_before_the_unpacking_is_not_seen(monkeypatch):
    monkeypatch.setattr(parts, "PART_FILES", 10)
    states = [TaskState.OPEN] * 10 + [TaskState.COMMITTED] * 12 + [*TaskState] * 3
    campaign = SimpleNamespace(id=0, tasks=None, facts=SimpleNamespace(priority=0))
    campaign.state = np.array(states, np.uint8)
    want = (stills := Stills()).want(campaign, any_held=True)
    campaign.state[:] = TaskState.ABANDONED
    stills.unpacked(None)
    held = TaskState.HELD, TaskState.UNREADABLE
    assert want.open.tolist() == [it in (TaskState.OPEN, *held) for it in states]
    assert want.held.tolist() == [it in held for it in states]
