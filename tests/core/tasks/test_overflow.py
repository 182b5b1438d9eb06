"""The overflow behaves like a plain queue."""

from collections import deque
from random import Random

import numpy as np

from carousel.core.tasks import overflow


def test_it_keeps_the_order_of_a_plain_queue(monkeypatch):
    monkeypatch.setattr(overflow, "MAX_UNPACKED", 4)
    rng, packed, plain = Random(1), overflow.Overflow(), deque()
    for now in range(2_000):
        tasks = np.array(rng.sample(range(50), rng.randint(1, 3)))
        match rng.choice(["append", "append", "extend", "pop", "take out"]):
            case "append":
                packed.append(entry := (now, rng.randrange(50), 2**40))
                plain.append(entry)
            case "extend":
                packed.extend(now, tasks, 2 * tasks)
                plain += [(now, task, 2 * task) for task in tasks.tolist()]
            case "pop" if plain:
                assert 1 <= len(popped := packed.pop(3)) <= 3
                assert popped == [plain.popleft() for _ in popped]
            case "take out":
                chosen = np.isin(np.arange(50), tasks).astype(np.uint8)
                assert packed.take_out(chosen).tolist() == [e for e in plain if chosen[e[1]]]
                plain = deque(entry for entry in plain if not chosen[entry[1]])
        assert (list(packed), packed.count) == (list(plain), len(plain))
