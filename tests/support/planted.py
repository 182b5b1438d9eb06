"""Loops and errors to plant in a real coordinator."""

import asyncio
from contextlib import contextmanager

from carousel.coordinator import node, watchdog
from tests.support.sites import PATIENCE_S


@contextmanager
def impatient(monkeypatch, longest_s: float):
    """Shorten the limit only within planted work, so that no sound turn can ever meet it."""
    with monkeypatch.context() as patch:
        patch.setattr(watchdog.Watchdog, "_longest_s", longest_s)
        yield


def spins(monkeypatch):
    with impatient(monkeypatch, 0.05):
        while True:
            pass


def raises(_):
    raise ValueError("planted")


def terms_of(monkeypatch) -> list[node.Coordinator]:
    """Return a list that gains the coordinator whenever one begins to lead."""
    terms, lead = [], node.Coordinator._lead
    monkeypatch.setattr(
        node.Coordinator, "_lead", lambda it, term: terms.append(it) or lead(it, term)
    )
    return terms


async def alarms(client, kind: str) -> list[str]:
    return [it.subject for it in (await client.status()).alarm_details if it.kind == kind]


async def until_alarm(client, kind: str) -> list[str]:
    async with asyncio.timeout(PATIENCE_S):
        while not (subjects := await alarms(client, kind)):
            await asyncio.sleep(0.02)
    return subjects
