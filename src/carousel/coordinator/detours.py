"""Callers that reach the leader only through a follower: both ends of their way."""

import time
from typing import NoReturn

import aiohttp
from aiohttp import web

from carousel.common.units import count
from carousel.common.waits import first
from carousel.coordinator.leader import Leader
from carousel.core.peers.presence import Kind
from carousel.errors import Unavailable
from carousel.net import wire
from carousel.net.forward import forward
from carousel.net.relay import Relay
from carousel.protocol.alarms import Alarm
from carousel.protocol.storage import StorageHello
from carousel.protocol.tape import TapeHello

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


def alarm(name: str, leader: Leader, client_at: float) -> Alarm | None:
    """Name those who cannot reach the leader `name`. A client last took a detour at `client_at`."""
    hellos, missing = leader.hub.detoured(), leader.engine.context.presences.missing(name)
    hosts = sorted({each.host for each in missing if each.kind is Kind.WORKER})
    nodes = sorted({hello.name for hello in hellos if isinstance(hello, StorageHello)})
    who = [
        f"{count(len(names), kind)} ({', '.join(names[:MAX_NAMED])})"
        for kind, names in (("worker", hosts), ("storage node", nodes))
        if names
    ]
    who += ["the tape service"] * any(isinstance(hello, TapeHello) for hello in hellos)
    who += ["clients"] * (time.monotonic() < client_at + REMEMBERED_S)
    if not who:
        return None
    message = f"the leader {name} is reached only through a follower by {', '.join(who)}"
    return Alarm("leader_out_of_reach", name, message)
