"""Relays, workers that only listen, and connections that can be stopped."""

import asyncio
from contextlib import AsyncExitStack, asynccontextmanager

import msgspec

from carousel.net import http, wire
from carousel.net.hub import LINK_ROLES, not_leader
from carousel.net.link import LeaderLink
from carousel.net.ports import free_port
from carousel.net.relay import Relay
from carousel.net.relaying_hub import RelayingHub
from carousel.protocol.worker import Resources, WorkerHello
from carousel.site import init
from tests.support.sites import fake_leader, running


class Listener:
    """A worker that records what it hears."""

    def __init__(self, site, name):
        self.heard = []
        self.link = LeaderLink(site, "worker", lambda: self.hello(name), self.heard.append)

    def hello(self, name):
        number = self.link.connection
        return WorkerHello(name, name, "default", 1, Resources(), [], connection=number)


@asynccontextmanager
async def workers(site, count, first=0):
    team = [Listener(site, f"w{first + number}") for number in range(count)]
    async with AsyncExitStack() as stack:
        for worker in team:
            await stack.enter_async_context(running(worker.link.run()))
        yield team


def relaying_leader(site, epoch=1, name="c1"):
    return fake_leader(site, epoch, name, RelayingHub)


@asynccontextmanager
async def relay(site, name="c2"):
    """A follower that relays workers."""
    carrier = Relay(site)

    async def handle(request):
        is_worker = request[http.ROLE] == "worker"
        return await carrier.handle(request) if is_worker else not_leader(site, None)

    app = http.application(site, lambda _: LINK_ROLES)
    app.router.add_get(wire.PATH, handle)
    async with http.serve(app, site, site.coordinator(name)), running(carrier.run()):
        yield carrier


def moved(site, folder, **ports):
    """The same cluster, as seen by a node that has other ports for some coordinators."""
    members = [
        msgspec.structs.replace(node, port=ports.get(node.name, node.port))
        for node in site.cluster.coordinator
    ]
    folder.mkdir()
    (folder / "secrets").symlink_to(site.secrets)
    return init.save(folder, msgspec.structs.replace(site.cluster, coordinator=members))


def cut_off(site, folder, *names):
    """The same cluster, as seen by a node that cannot reach these coordinators."""
    return moved(site, folder, **{name: free_port() for name in names})


@asynccontextmanager
async def valve(port):
    """A proxy that can stop passing bytes without closing anything, as a paused process does."""
    is_open, pumps = asyncio.Event(), []
    is_open.set()

    async def pump(reader, writer):
        try:
            while data := await reader.read(65_536):
                await is_open.wait()
                writer.write(data)
        finally:
            writer.close()

    async def accept(reader, writer):
        far_reader, far_writer = await asyncio.open_connection("127.0.0.1", port)
        pumps.extend(map(asyncio.create_task, (pump(reader, far_writer), pump(far_reader, writer))))

    front = free_port()
    server = await asyncio.start_server(accept, "127.0.0.1", front)
    try:
        yield front, is_open
    finally:
        server.close()
        for task in pumps:
            task.cancel()
        await asyncio.gather(*pumps, return_exceptions=True)
