"""Cluster folders, a stand-in for the leader, and waiting on conditions."""

import asyncio
import socket
import time
from collections.abc import AsyncIterator, Callable, Coroutine, Iterator
from contextlib import asynccontextmanager, contextmanager, suppress
from pathlib import Path
from typing import Any, TypeVar

from msgspec.structs import replace

from carousel.config import Site
from carousel.net import http, wire
from carousel.net.hub import LINK_ROLES, Hub
from carousel.protocol.base import Message
from carousel.site import init

T = TypeVar("T")
PATIENCE_S = 30


def make_site(folder: Path, **options: Any) -> Site:
    """One coordinator and three storage nodes on free ports, unless `options` say otherwise."""
    return init.create(
        folder, **{"cap_bytes": 10**9, "coordinators": 1, "free_ports": True} | options
    )


def without_witnesses(site: Site) -> Site:
    """For a coordinator whose storage nodes are played, or never started."""
    return init.save(site.folder, replace(site.cluster, witnesses=[]))


async def until(condition: Callable[[], T], timeout_s: float = PATIENCE_S) -> T:
    """The first true value of `condition`."""
    async with asyncio.timeout(timeout_s):
        while not (value := condition()):
            await asyncio.sleep(0.005)
    return value


def eventually(condition: Callable[[], T], timeout_s: float = PATIENCE_S) -> T:
    """`until`, for tests without an event loop."""
    deadline = time.monotonic() + timeout_s
    while not (value := condition()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"not true within {timeout_s} s")
        time.sleep(0.05)
    return value


@asynccontextmanager
async def running(main: Coroutine[Any, Any, T]) -> AsyncIterator[asyncio.Task[T]]:
    """Run `main` beside the block. If it fails, so does the test."""
    task = asyncio.create_task(main)
    try:
        yield task
    finally:
        task.cancel()
        with suppress(asyncio.CancelledError):
            await task


@contextmanager
def paused_node() -> Iterator[tuple[str, socket.socket]]:
    """The URL and the socket of a listener that takes connections and never answers."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.setblocking(False)
        yield f"http://127.0.0.1:{listener.getsockname()[1]}", listener


class FakeLeader:
    """A real Hub that only records what it hears."""

    def __init__(self, site: Site, epoch: int, kind: type[Hub] = Hub) -> None:
        self.hub = kind(site, epoch, self._received, self._gone)
        self.heard: list[tuple[int, Message]] = []
        self.peers: dict[int, Message] = {}  # the hello of each that is connected

    def _received(self, peer: int, messages: list[Message]) -> None:
        self.peers.setdefault(peer, messages[0])
        self.heard += [(peer, message) for message in messages]

    def _gone(self, peer: int) -> None:
        del self.peers[peer]

    def of(self, kind: type[T]) -> list[T]:
        return [message for _, message in self.heard if isinstance(message, kind)]

    def broadcast(self, message: Message) -> None:
        for peer in self.peers:
            self.hub.send(peer, message)


@asynccontextmanager
async def fake_leader(
    site: Site, epoch: int = 1, name: str = "c1", kind: type[Hub] = Hub
) -> AsyncIterator[FakeLeader]:
    leader = FakeLeader(site, epoch, kind)
    app = http.application(site, lambda request: LINK_ROLES)
    app.router.add_get(wire.PATH, leader.hub.handle)
    async with http.serve(app, site, site.coordinator(name)):
        try:
            yield leader
        finally:
            await leader.hub.close()
