import math
from heapq import heappop, heappush
from random import Random

import pytest

from carousel.sim.calendar import PAGE_S, Calendar


@pytest.mark.parametrize("run_s", [PAGE_S / 100, PAGE_S, PAGE_S * 100])
def test_it_gives_the_order_of_a_heap_even_for_entries_added_on_the_way(run_s):
    rng, calendar, heap, ranks = Random(1), Calendar(), [], iter(range(10**6, 0, -1))

    def add(now):
        when_s, rank = now + run_s * rng.choice([0, 1, 30, rng.random()]), next(ranks)
        calendar.add(when_s, rank, (when_s, rank))
        heappush(heap, (when_s, rank))

    for step in range(400):
        now = step * run_s / 4
        for entry in calendar.due(now):
            assert entry == heappop(heap)
            if rng.random() < 0.5:
                add(entry[0])
        assert calendar.next_s == (heap[0][0] if heap else math.inf) > now
        for _ in range(rng.randrange(4) if step % 200 < 50 else 0):
            add(now)
        assert sorted(entry for _, _, entry in calendar) == sorted(heap)
