"""Holds the campaigns' queues by id, and spends nothing on campaigns that have finished."""

from collections.abc import Callable
from weakref import WeakValueDictionary

from carousel.core.tasks.attempts import TaskQueue


class QueueTable(dict[int, TaskQueue]):
    """Its items are the queues of campaigns that may yet run, but any campaign may be looked up.

    A finished one's queue is empty, and is made when it is asked for. It stays the same object for
    as long as anything holds it, such as an attempt that is still running.
    """

    def __init__(self, make: Callable[[int], TaskQueue]) -> None:
        super().__init__()
        self._make = make
        self._finished = WeakValueDictionary[int, TaskQueue]()

    def __missing__(self, campaign: int) -> TaskQueue:
        queue = self._finished.get(campaign)
        if queue is None:
            queue = self._finished[campaign] = self._make(campaign)
        return queue

    def let_go(self, campaign: int) -> None:
        self._finished[campaign] = self.pop(campaign)

    def existing(self) -> list[TaskQueue]:
        """Return the queues that are in memory now, whether or not they have finished."""
        return [*self.values(), *self._finished.values()]
