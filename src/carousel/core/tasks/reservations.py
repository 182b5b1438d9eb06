"""Reserves the next free slot on one of some workers, for a task or for a campaign's probe.

No attempt goes to wait on such a worker, so its next slot does come free. Dispatch then serves the
reservation first. Whoever made a reservation renews it in each round, as workers come and go.
"""

from collections.abc import Callable

from carousel.core.tasks.attempts import Reservation, TaskQueue, Worker

Key = tuple[TaskQueue, int | None]  # None stands for any ready task


class Reservations:
    def __init__(self, list_again: Callable[[Worker], None]) -> None:
        self._list_again = list_again
        self.by_worker: dict[Worker, dict[Key, None]] = {}  # the oldest first

    def reserve(self, queue: TaskQueue, task: int | None, wanted: list[Worker], now: float) -> None:
        """Make or change a reservation. With no workers, end it."""
        key, old = (queue, task), queue.reserved.pop(task, None) or Reservation(now, [])
        if wanted := [] if is_void(queue, task) else wanted:
            queue.reserved[task] = Reservation(old.since, wanted)
        for worker in wanted:
            self.by_worker.setdefault(worker, {})[key] = None
            self._mark(worker, is_reserved=True)
        for worker in [worker for worker in old.workers if worker not in wanted]:
            del self.by_worker[worker][key]
            if not self.by_worker[worker]:
                del self.by_worker[worker]
                self._mark(worker, is_reserved=False)

    def end(self, queue: TaskQueue, task: int | None) -> None:
        self.reserve(queue, task, [], 0)

    def end_the_void(self) -> None:
        for key in dict.fromkeys(key for keys in self.by_worker.values() for key in keys):
            if is_void(*key):
                self.end(*key)

    def _mark(self, worker: Worker, *, is_reserved: bool) -> None:
        if worker.is_reserved != is_reserved:
            worker.is_reserved = is_reserved
            worker.widen(worker.extra)
            self._list_again(worker)


def is_void(queue: TaskQueue, task: int | None) -> bool:
    """Return whether a reservation has nothing left that could use it."""
    if not (queue.live and queue.campaign.may_run):
        return True
    if task is None:
        return not (queue.breaker.tripped and queue.ready_tasks())
    waits = task in queue.parked or task in queue.resting
    return not waits or queue.breaker.tripped or task in queue.runs
