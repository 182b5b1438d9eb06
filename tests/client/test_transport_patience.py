"""How long a client goes on with one call."""

import asyncio
from contextlib import asynccontextmanager

import pytest

from carousel.client import transport
from carousel.errors import Unavailable


@pytest.mark.parametrize("failures", [3, 1_000])
async def test_each_failover_of_a_long_call_gets_the_whole_patience(site, monkeypatch, failures):
    async def attempt(url: str) -> str:
        tries.append(url)
        await asyncio.sleep(0.2)
        if len(tries) <= failures:
            raise Unavailable("the leader changed")
        return "done"

    tries = []
    monkeypatch.setattr(transport, "QUIET_S", 0.1)
    monkeypatch.setattr(transport, "WATCH_S", 600)
    monkeypatch.setattr(transport.Transport, "_find_leader", lambda _: asyncio.sleep(0, "c1"))
    async with impatient(site) as way:
        if failures == 3:
            assert await way.with_leader(attempt) == "done"
        else:
            with pytest.raises(Unavailable):
                await way.with_leader(attempt)
            assert len(tries) == transport.MAX_OUTAGES + 1


@asynccontextmanager
async def impatient(site):
    way = transport.Transport(site, "viewer", patience_s=0.15)
    try:
        yield way
    finally:
        await way.close()
