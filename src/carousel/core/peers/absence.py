"""Names the peers that are out of reach, for `why` and the alarms."""

import math
from collections.abc import Iterable

from carousel.common.units import count, duration
from carousel.core.context import Context
from carousel.core.peers.node import LiveNode
from carousel.core.peers.presence import Kind, Presence
from carousel.protocol.tape import TAPE

MAX_NAMED = 5


def absence(context: Context, node: LiveNode) -> str:
    name, presence = node.facts.name, node.presence
    if presence.silent and presence.peer is not None:
        return f"storage node {name}, which has fallen silent"
    if presence.peer is not None:
        callers = named(presence.faulted_by)
        return f"storage node {name}" + f", which is too slow for {callers}, or cut off" * bool(
            callers
        )
    if presence.expires_at == math.inf:
        return (
            f"storage node {name}, which is away like most of the others "
            f"(`carousel node write-off {name}` goes on without it)"
        )
    left = duration(max(presence.expires_at - context.now, 0))
    return f"storage node {name}, which is written off in {left} unless it returns"


def named(callers: Iterable[Presence]) -> str:
    callers = list(callers)
    parts = []
    for kind, words, unit in (
        (Kind.WORKER, "the workers on ", "host"),
        (Kind.STORAGE, "", "storage node"),
    ):
        if hosts := sorted({each.host for each in callers if each.kind is kind}):
            names = ", ".join(hosts[:MAX_NAMED]) + ", ..." * (len(hosts) > MAX_NAMED)
            parts.append(f"{words}{count(len(hosts), unit)} ({names})")
    services = [each.name for each in callers if each.kind is Kind.TAPE]
    parts += ["the tape service" + f" {name}" * (name != TAPE) for name in services]
    return " and ".join(parts)
