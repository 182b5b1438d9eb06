"""Waiting for the removals that were ordered earlier."""

import random
from functools import partial

import pytest

from carousel.storage.removals import Removals


@pytest.mark.parametrize("seed", range(20))
def test_each_waiter_is_called_in_order_as_soon_as_its_own_removals_have_ended(seed):
    draw, removals = random.Random(seed), Removals()
    under_way, awaited, called = set(), [], []
    for _ in range(300):
        copy, step = draw.randrange(6), draw.random()
        if step < 0.3:
            removals.begin(copy)
            under_way.add(copy)
        elif step < 0.8:
            removals.end(copy)
            for copies in (under_way, *awaited):
                copies.discard(copy)
        else:
            awaited.append(set(under_way))
            removals.after(partial(called.append, len(awaited) - 1))
        assert called == [number for number, copies in enumerate(awaited) if not copies]
