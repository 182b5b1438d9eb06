"""A census gives each campaign just what a look at every worker would."""

import math
import random
from types import SimpleNamespace

import pytest

from carousel.core.tasks.attempts import Host, Pool, Worker
from carousel.core.tasks.capacity import Census
from carousel.protocol.worker import Resources, WorkerHello


@pytest.mark.parametrize("seed", range(20))
def test_it_agrees_with_what_each_worker_suits(seed):
    rng, now = random.Random(seed), 1_000
    hosts, pools = [Host(f"h{n}") for n in range(8)], [Pool("a"), Pool("b")]
    for host in hosts:
        host.barred = dict.fromkeys(rng.sample(range(30), 3), math.inf)

    def resources():
        return Resources(rng.choice([0, 2, 8]), rng.choice([0, 4, 4, 16, 16]), 0)

    workers = []
    for number in range(rng.randrange(25)):
        hello = WorkerHello(f"w{number}", "", "", rng.randint(1, 9), resources(), [])
        presence = SimpleNamespace(since=now - rng.choice([0, 5, 900]))
        workers.append(Worker(hello, rng.choice(hosts), rng.choice(pools), presence))
        workers[-1].deadline = now + rng.choice([-1, 0, 30, 100, 150, 3_600, math.inf])
    census = Census(workers, hosts, now)
    for number in range(30):
        times, needs = SimpleNamespace(typical_s=rng.choice([None, 20, 100, 5e3])), resources()
        names = frozenset(rng.choice(["a", "b", "ab"]))
        queue = SimpleNamespace(id=number, pools=names, needs=needs, has_needs=True, times=times)
        able = [w for w in workers if w.pool.name in names and w.suits(queue, now)]
        memories = [w.resources.memory_bytes for w in able]
        assert census.capacity(queue) == (
            sum(w.slots for w in able),
            len({w.host for w in able}),
            max(memories, default=0) * all(memories),
        )
