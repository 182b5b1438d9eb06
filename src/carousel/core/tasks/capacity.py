"""Counts the slots and the hosts that would take each campaign's tasks.

There may be thousands of campaigns and of workers, so no campaign goes through the workers. Those
that suit the same kinds of worker share a table, and each looks its own run time up in that.
"""

import math
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterable
from typing import NamedTuple

from carousel.core.tasks.attempts import Host, TaskQueue, Worker
from carousel.protocol.worker import Resources

_Kind = tuple[str, Resources]  # a worker's pool, and what it has


class Capacity(NamedTuple):
    slots: int
    hosts: int
    most_memory_bytes: int  # of any of the workers; 0 if one has no limit


class _Table:
    """The running totals over some workers, from the one with most time left to that with least."""

    def __init__(self, workers: Iterable[Worker], now: float) -> None:
        rows = sorted(((-w.longest_task_s(now), w) for w in workers), key=lambda row: row[0])
        self._negated_s = [negated_s for negated_s, _ in rows]
        self._totals: list[tuple[int, int, float]] = [(0, 0, 0)]
        slots, hosts, most_bytes = 0, set(), 0.0
        for _, worker in rows:
            slots += worker.slots
            hosts.add(worker.host)
            if (memory_bytes := worker.resources.memory_bytes or math.inf) > most_bytes:
                most_bytes = memory_bytes
            self._totals.append((slots, len(hosts), most_bytes))

    def lasting(self, seconds: float) -> Capacity:
        slots, hosts, most_bytes = self._totals[bisect_right(self._negated_s, -seconds)]
        return Capacity(slots, hosts, int(most_bytes) if most_bytes < math.inf else 0)


class Census:
    """The workers at one moment. It follows the same rule as `Worker.suits`."""

    def __init__(self, workers: Iterable[Worker], hosts: Iterable[Host], now: float) -> None:
        self._now = now
        self._of_kind: defaultdict[_Kind, list[Worker]] = defaultdict(list)
        for worker in workers:
            self._of_kind[worker.pool.name, worker.resources].append(worker)
        self._in_pool: defaultdict[str, list[_Kind]] = defaultdict(list)
        for kind in self._of_kind:
            self._in_pool[kind[0]].append(kind)
        self._barred: defaultdict[int, set[Host]] = defaultdict(set)  # by campaign
        for host in hosts:
            for campaign in host.barred:
                self._barred[campaign].add(host)
        self._kinds: dict[tuple[frozenset[str], Resources], tuple[_Kind, ...]] = {}
        self._tables: dict[tuple[tuple[_Kind, ...], frozenset[Host]], _Table] = {}

    def capacity(self, queue: TaskQueue) -> Capacity:
        if (wish := (queue.pools, queue.needs)) not in self._kinds:
            self._kinds[wish] = tuple(
                kind
                for pool in sorted(queue.pools)
                for kind in self._in_pool.get(pool, ())
                if self._of_kind[kind][0].has(queue.needs)
            )
        kinds, barred = key = self._kinds[wish], frozenset(self._barred.get(queue.id, ()))
        if key not in self._tables:
            able = (w for kind in kinds for w in self._of_kind[kind] if w.host not in barred)
            self._tables[key] = _Table(able, self._now)
        return self._tables[key].lasting(queue.times.typical_s or 0)
