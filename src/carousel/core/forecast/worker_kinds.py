"""How many of a campaign's tasks the workers can run at once."""

import math
from collections import defaultdict
from collections.abc import Collection, Iterable
from copy import copy
from typing import NamedTuple

from carousel.core.tasks.attempts import Worker
from carousel.protocol.worker import Resources


class Places(NamedTuple):
    tasks: float  # that can run at once
    width: float = 1  # slots that each keeps others out of, by its cores or memory


UNKNOWN = Places(math.inf)


class WorkerKinds:
    """The workers that take new tasks, by kind. A thread may read it."""

    def __init__(self, workers: Iterable[Worker], drained: Collection[str]) -> None:
        alike = defaultdict[tuple[str, int, Resources], list[Worker]](list)
        for worker in workers:
            if not (worker.leaving or worker.host.name in drained):
                alike[worker.pool.name, worker.slots, worker.resources].append(worker)
        self._kinds = [(copy(its[0]), len(its)) for its in alike.values()]

    def places(self, pools: Collection[str], needs: Resources) -> Places:
        able = [(it, n) for it, n in self._kinds if it.pool.name in pools and it.has(needs)]
        tasks = sum([n * worker.fitting(needs) for worker, n in able])
        return Places(tasks, sum([n * it.slots for it, n in able]) / tasks) if tasks else UNKNOWN
