"""Who takes an open campaign's new files in has the news of it."""

import asyncio
from contextlib import nullcontext
from types import SimpleNamespace
from unittest import mock

import pytest

from carousel.coordinator import growth, inventory
from carousel.errors import Unavailable
from carousel.protocol.api import InventoryOutcome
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


def failing_to_look(monkeypatch, confirm):
    campaign = SimpleNamespace(id=0, name="reco")
    monkeypatch.setattr(growth, "_open_campaigns", lambda _: [campaign])
    monkeypatch.setattr(growth, "is_open", lambda _: True)
    monkeypatch.setattr(growth, "_look", mock.AsyncMock(side_effect=Unavailable("no answer")))
    leader = SimpleNamespace(now=lambda: 0, confirm=confirm)
    leading = SimpleNamespace(leader=leader, looks={}, engine=mock.Mock())
    return inventory._with_news(leading, InventoryOutcome(changed=True, message="1 file added"))


async def test_an_add_whose_leader_is_deposed_during_the_looks_is_left_to_the_next(monkeypatch):
    with pytest.raises(Unavailable):
        await failing_to_look(monkeypatch, mock.AsyncMock(side_effect=Unavailable("deposed")))


async def test_an_add_names_the_open_campaign_that_could_not_take_its_files_in(monkeypatch):
    outcome = await failing_to_look(monkeypatch, mock.AsyncMock())
    assert "reco cannot take in new files now" in outcome.message
