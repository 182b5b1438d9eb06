"""Nodes and clients learn of a new leader as soon as there is one."""

import asyncio
from contextlib import AsyncExitStack

import msgspec
from aiohttp import web
from msgspec.structs import replace

from carousel.client import AsyncClient, transport
from carousel.config import Site
from carousel.consensus.local import LocalLog
from carousel.coordinator import node
from carousel.errors import Unavailable
from carousel.net import http, ports, wire
from carousel.protocol.status import CoordinatorStatus
from tests.support.logs import needs_etcd, serve_witness
from tests.support.sites import PATIENCE_S, make_site, running, until, without_witnesses


async def test_a_few_probes_are_held_until_this_coordinator_leads(tmp_path, monkeypatch):
    site = without_witnesses(make_site(tmp_path / "cluster"))
    standing, elected, real = [], asyncio.Event(), LocalLog._with_room

    async def open_late(log, heard):
        standing.append(log)
        await elected.wait()
        return await real(log, heard)

    monkeypatch.setattr(LocalLog, "_with_room", open_late)
    monkeypatch.setattr(node, "MAX_WAITING_PROBES", 2)
    monkeypatch.setattr(node, "PROBE_WAIT_S", PATIENCE_S)
    monkeypatch.setattr(node.Relay, "run", lambda _: asyncio.Event().wait())  # it would take one
    url = f"{site.url(site.coordinator('c1'))}{wire.PATH}?{wire.WAIT}"
    async with (
        running(node.run(site, "c1", site.data("c1"))),
        http.session(site, "node") as session,
    ):

        async def probe():
            async with session.get(url) as response:
                return response.status

        await until(lambda: standing)
        probes = asyncio.as_completed([probe() for _ in range(3)])
        assert await next(probes) == Unavailable.http_status
        elected.set()
        assert [await answer for answer in probes] == [200, 200]


async def test_a_client_does_not_wait_out_a_paused_leader(tmp_path, monkeypatch):
    monkeypatch.setattr(transport, "MEMBER_TIMEOUT_S", None)
    site, resumed = make_site(tmp_path / "cluster", coordinators=3), asyncio.Event()
    roles = {"c1": [], "c2": ["follower"] * 3 + ["leader"], "c3": ["follower"] * 1_000}

    def serve(name):
        async def member(_):
            if not roles[name]:
                await resumed.wait()
                raise Unavailable("it was paused")
            status = CoordinatorStatus(name=name, role=roles[name].pop(0), sequence=0)
            return web.Response(body=msgspec.json.encode(status))

        app = http.application(site, lambda _: {"operator"})
        app.router.add_get("/v1/member", member)
        return http.serve(app, site, site.coordinator(name))

    async def where(url):
        return url

    async with AsyncExitStack() as stack, asyncio.timeout(PATIENCE_S):
        for name in roles:
            await stack.enter_async_context(serve(name))
        stack.callback(resumed.set)
        client = await stack.enter_async_context(AsyncClient(site))
        assert await client._transport.with_leader(where) == site.url(site.coordinator("c2"))


@needs_etcd
async def test_a_client_follows_a_leader_that_has_moved(tmp_path):
    site = make_site(tmp_path / "cluster", coordinators=3)
    async with AsyncExitStack() as stack:
        for name in site.cluster.witnesses:
            await stack.enter_async_context(running(serve_witness(site, name)))
        for name in ("c1", "c2", "c3"):
            await stack.enter_async_context(running(node.run(site, name, site.data(name))))
        client = await stack.enter_async_context(AsyncClient(site))
        await until(lambda: (site.data("c3") / "consensus/generation").exists())
        [leader] = [
            one.name for one in (await client.status()).coordinators if one.role == "leader"
        ]

        old = Site(site.folder)
        members = [
            replace(one, port=ports.free_port()) if one.name == leader else one
            for one in site.cluster.coordinator
        ]
        old.cluster = replace(site.cluster, coordinator=members)
        client = await stack.enter_async_context(AsyncClient(old))
        assert len((await client.status()).coordinators) == 3
