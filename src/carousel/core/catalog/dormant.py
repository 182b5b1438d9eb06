"""Small campaigns that have finished for good, kept in little memory.

A *dormant* campaign has its facts, its task list as the log had it, and its packed columns. The
rest of a `Campaign` is derived from those whenever it is asked for. The object and its columns stay
where they were, so it is read and changed like any other, and stays dormant.
"""

from collections.abc import Callable
from functools import cached_property, lru_cache
from typing import Any

from carousel.core.catalog import columns
from carousel.core.catalog.bulk import EnclosedTasks, TaskBatch
from carousel.core.catalog.campaign import Campaign, Facts, Versions
from carousel.core.catalog.records import Phase, TaskState

_KEPT = "id", "facts", "spec", "name", "tasks", "packed", "root", "family", "readers", "supplies"
_parsed = lru_cache(maxsize=256)(EnclosedTasks)


def may_be_dormant(facts: Facts) -> bool:
    """Say whether the campaign is small, and none of its tasks can ever run again."""
    finished = facts.phase == Phase.CANCELLED or not any(facts.counts[: TaskState.COMMITTED])
    return finished and columns.are_packed(facts.declared, sum(facts.counts))


def _derived(read: Callable[[Any], object]) -> Any:
    return property(read)


class DormantTasks(TaskBatch):
    """An enclosed task list, which is parsed when more than its length is wanted."""

    offsets = _derived(lambda self: _parsed(self.enclosed).offsets)

    def __init__(self, facts: Facts) -> None:
        self.enclosed, self.count = facts.declared.enclosed, sum(facts.counts)

    def __getattr__(self, name: str) -> Any:
        return getattr(_parsed(self.enclosed), name)

    def __getstate__(self) -> dict[str, Any]:
        return _parsed(self.enclosed).__getstate__()

    def __reduce__(self) -> tuple[Any, ...]:
        return EnclosedTasks, (self.enclosed,)


class Dormant(Campaign):
    step = waiting = None
    reads_tape = True
    state = _derived(lambda self: columns.view(self.packed, "state"))
    failures = _derived(lambda self: columns.view(self.packed, "failures"))
    flags = _derived(lambda self: columns.view(self.packed, "flags"))
    attempt = _derived(lambda self: columns.view(self.packed, "attempt"))
    holders = _derived(lambda self: columns.view(self.packed, "holders"))
    state_at = _derived(lambda self: self.state.data)
    attempt_at = _derived(lambda self: self.attempt.data)
    holder_at = _derived(lambda self: self.holders.reshape(-1).data)
    single = _derived(lambda self: self.tasks.single)
    _input_at = _derived(lambda self: self.tasks.inputs.data)
    _offset_at = _derived(lambda self: self.tasks.offsets.data)
    revisions = _derived(lambda self: self.facts.revisions)
    changed_pages = _derived(lambda self: set())  # packed columns are stored with the facts

    def __init__(self, id: int, facts: Facts, tasks: TaskBatch) -> None:
        self._identify(id, facts, tasks)

    @cached_property
    def versions(self) -> Versions:  # type: ignore[override]
        return Versions(self)


def make_dormant(campaign: Campaign) -> None:
    """Make the campaign dormant if it may be. Threads may go on reading it meanwhile."""
    if type(campaign) is Campaign and campaign.packed and may_be_dormant(facts := campaign.facts):
        kept = {key: getattr(campaign, key) for key in _KEPT}
        if facts.declared.enclosed:
            kept["tasks"] = DormantTasks(facts)
        campaign.__class__ = Dormant
        campaign.__dict__ = kept
