"""Who takes an open campaign's new files in has the news of it."""

import asyncio
from contextlib import nullcontext
from types import SimpleNamespace
from unittest import mock

from carousel.coordinator import growth
from tests.support.sites import running, until


async def test_the_routine_look_leaves_new_files_to_the_call_that_is_adding_them(monkeypatch):
    monkeypatch.setattr(growth, "LOOK_EVERY_S", 0)
    leader = SimpleNamespace(alone=lambda _: nullcontext())
    leading = SimpleNamespace(leader=leader, inventory_lock=asyncio.Lock())
    monkeypatch.setattr(growth, "catch_up", mock.AsyncMock())
    await leading.inventory_lock.acquire()
    async with running(growth.follow(leading)):
        for _ in range(20):
            await asyncio.sleep(0)
        growth.catch_up.assert_not_called()
        leading.inventory_lock.release()
        await until(lambda: growth.catch_up.called)
