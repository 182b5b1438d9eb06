"""How the leader answers many who ask for its status."""

import asyncio
import itertools
from unittest.mock import AsyncMock, Mock

from carousel.coordinator.watch import Watch


async def test_those_who_ask_together_share_an_answer_and_nobody_gets_an_older_one():
    watch, leader, answers = Watch(Mock(), "c1", Mock()), Mock(), itertools.count()
    watch._count_buffer = watch._forecast = AsyncMock()
    watch._status = lambda _: next(answers)

    assert await asyncio.gather(*(watch.status(leader) for _ in range(50))) == [0] * 50
    assert await watch.status(leader) == 1
    assert await asyncio.gather(watch.status(leader), watch.status(Mock())) == [2, 3]
