"""Brings the tasks of `in_place` campaigns to workers on the machines that have their inputs.

It is only a preference: no slot stays idle for it, and no campaign gets more or fewer slots.
"""

import ipaddress
from collections.abc import Collection
from functools import lru_cache
from itertools import islice
from urllib.parse import urlsplit

from carousel.core.buffer.copies import Buffer
from carousel.core.tasks.attempts import Pool, TaskQueue, Worker

LOOK_AHEAD = 128  # ready tasks of a campaign, among which one may overtake


@lru_cache(4_096)
def machine_of(host: str) -> str:
    """Return the name under which a worker's and a node's hosts match: it has no domain."""
    try:
        return str(ipaddress.ip_address(host))
    except ValueError:
        return host.partition(".")[0].lower()


@lru_cache(4_096)
def _machine_at(url: str) -> str:
    return machine_of(urlsplit(url).hostname or "")


class Nearness:
    def __init__(self, buffer: Buffer) -> None:
        self._buffer = buffer
        self._shared: set[str] = set()  # machines with a storage node and a worker of the pool

    def look_at(self, pool: Pool, queues: list[TaskQueue]) -> None:
        """Call this before giving these campaigns' tasks to the pool's workers."""
        self._shared = set()
        if any(queue.campaign.spec.in_place for queue in queues):
            machines = (_machine_at(store.node.facts.url) for store in self._buffer.stores)
            self._shared = {machine for machine in machines if machine in pool.machines}

    def first_turns(
        self, pool: Pool, queues: list[TaskQueue], workers: Collection[Worker]
    ) -> list[Worker]:
        """Return those of `workers` that stand beside the next tasks' inputs, the last first."""
        machines = {
            self._machine_with(queue, task): None
            for queue in (queues if self._shared else ())
            if queue.campaign.spec.in_place
            for _, task, _ in islice(queue.ready, min(LOOK_AHEAD, len(workers)))
        }
        near = (worker for machine in machines for worker in pool.machines.get(machine, ()))
        return [worker for worker in near if worker in workers][::-1]

    def bring_forward(self, queue: TaskQueue, worker: Worker, now: float) -> bool:
        """Put a task whose input is on the worker's machine first in line, if there is one.

        It must have waited half as long as the first, so no task's wait is more than doubled.
        """
        if not (self._shared and queue.campaign.spec.in_place):
            return False
        if (machine := machine_of(worker.host.name)) in self._shared:
            latest = (queue.ready[0][0] + now) / 2
            for place, (since, task, _) in enumerate(islice(queue.ready, LOOK_AHEAD)):
                if since > latest:
                    break
                if self._machine_with(queue, task) == machine:
                    queue.put_first(place)
                    return True
        return False

    def _machine_with(self, queue: TaskQueue, task: int) -> str:
        """Return the machine that has the task's first input, if any has."""
        for file in queue.campaign.inputs(task)[:1]:
            if self._buffer.servable_at[file]:
                store = self._buffer.stores[self._buffer.index.holder_at[file] - 1]
                return _machine_at(store.node.facts.url)
        return ""
