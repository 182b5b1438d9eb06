"""How long a client goes on with one call."""

import asyncio
from contextlib import asynccontextmanager

import msgspec
import pytest
from aiohttp import web

from carousel.client import transport
from carousel.client.waiting import Wait
from carousel.errors import TooFast, Unavailable
from carousel.net import http, wire
from carousel.protocol.relay import Coordinators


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


async def test_any_answer_can_tell_of_a_coordinator_that_has_moved(site):
    async def answer(_):
        told = msgspec.json.encode(Coordinators({"c1": ("127.0.0.9", 9)})).decode()
        return web.json_response(1, headers={wire.ADDRESSES_HEADER: told})

    app, node = web.Application(), site.coordinator("c1")
    app.add_routes([web.get("/v1/status", answer)])
    async with http.serve(app, site, node), impatient(site) as way:
        await way.json("GET", f"{site.url(node)}/v1/status", int)
    assert site.coordinator("c1").host == "127.0.0.9"


@asynccontextmanager
async def impatient(site):
    way = transport.Transport(site, "viewer", patience_s=0.15)
    try:
        yield way
    finally:
        await way.close()


async def test_too_fast_starts_no_search_and_ends_no_wait(site, monkeypatch):
    async def find(_):
        calls.append("search")
        return "c1"

    async def attempt(url):
        calls.append("poll")
        if calls.count("poll") < 4:
            raise TooFast("slow down")
        return []

    calls = []
    monkeypatch.setattr(transport, "WATCH_S", 600)
    monkeypatch.setattr(transport.Transport, "_find_leader", find)
    async with impatient(site) as way:
        asks = [lambda _: way.with_leader(attempt)] * 2
        await Wait(*asks, way.never_up, lambda _: None, 0).until_settled(["reco"])
    assert calls == ["search", *["poll"] * 4]
