"""Callers that reach the leader only through a follower: both ends of their way."""

import time
from typing import NoReturn

import aiohttp
from aiohttp import web

from carousel.errors import Unavailable
from carousel.net import wire
from carousel.net.forward import forward
from carousel.net.relay import Relay
from carousel.protocol.alarms import Alarm
from carousel.protocol.base import Message
from carousel.protocol.storage import StorageHello
from carousel.protocol.worker import WorkerHello
from carousel.units import count
from carousel.waits import first

REMEMBERED_S = 10  # a client's request
MAX_NAMED = 5


async def pass_on(
    session: aiohttp.ClientSession, request: web.Request, me: str, leader: str | None, relay: Relay
) -> web.StreamResponse:
    """For as long as this follower has the leader itself."""

    async def unlinked() -> NoReturn:
        await relay.unlinked()
        raise Unavailable(f"{me} has lost the leader")

    if leader is None or relay.hears is None or wire.THROUGH_HEADER in request.headers:
        raise Unavailable(f"{me} does not hear a leader")
    return await first(forward(session, request, leader, {wire.THROUGH_HEADER: me}), unlinked())


def alarm(leader: str, hellos: list[Message], client_at: float) -> Alarm | None:
    """`hellos` opened the links that take a detour, and a client last did so at `client_at`."""
    hosts = sorted({hello.host for hello in hellos if isinstance(hello, WorkerHello)})
    nodes = sorted({hello.name for hello in hellos if isinstance(hello, StorageHello)})
    who = [
        f"{count(len(names), kind)} ({', '.join(names[:MAX_NAMED])})"
        for kind, names in (("worker", hosts), ("storage node", nodes))
        if names
    ]
    who += ["the tape service"] * any(not isinstance(h, WorkerHello | StorageHello) for h in hellos)
    who += ["clients"] * (time.monotonic() < client_at + REMEMBERED_S)
    if not who:
        return None
    message = f"the leader {leader} is reached only through a follower by {', '.join(who)}"
    return Alarm("leader_out_of_reach", leader, message)
