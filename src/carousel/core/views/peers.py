"""What is found against each peer, in words: who is out of whose reach."""

import math
from collections.abc import Iterable, Iterator

from carousel.core.context import Context
from carousel.core.peers.node import LiveNode
from carousel.core.peers.presence import UP, Kind, Presence
from carousel.protocol.alarms import Alarm
from carousel.units import count, duration

MAX_NAMED = 5


def absence(context: Context, node: LiveNode) -> str:
    name, presence = node.facts.name, node.presence
    if presence.silent and presence.peer is not None:
        return f"storage node {name}, which has fallen silent"
    if presence.peer is not None:
        callers = _named(presence.faulted_by)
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


def alarms(context: Context, workers: Iterable[Presence]) -> Iterator[Alarm]:
    """`workers` are those that have not said that they are leaving."""
    before, of = context.now - context.durations.peer_alarm_s, context.presences.of
    for node in context.nodes:
        if alarm := _of_node(context, node, before):
            yield alarm
    callers = [*of[Kind.TAPE].values(), *workers]
    if cut_off := [each for each in callers if each.cut_off and each.complaining_since < before]:
        message = f"most storage nodes are too slow for {_named(cut_off)}, or cut off"
        yield Alarm("node_out_of_reach", "callers", message, ("carousel status --all",))
    lost = [each for each in callers if each.unheard_since < before]
    if lost := [each for each in lost if each.kind is Kind.WORKER or each.peer is not None]:
        message = f"the leader hears nothing from {_named(lost)}"
        yield Alarm("node_out_of_reach", "leader", message, ("carousel status --all",))


def _of_node(context: Context, node: LiveNode, before: float) -> Alarm | None:
    name, presence = node.facts.name, node.presence
    if node.facts.standing == "written_off":
        message = f"storage node {name} is written off: start it again, unless its disk is lost"
        helps = (f"carousel storage {name}", f"carousel node destroyed {name}")
        return Alarm("storage_away", name, message, helps)
    lasting = presence.state is not UP and min(presence.since, presence.absent_from) < before
    if node.away and lasting and not presence.answers:
        message = f"the leader hears nothing from {absence(context, node)}"
        return Alarm("storage_away", name, message, (f"carousel storage {name}",))
    if presence.answers and any(each.complaining_since < before for each in presence.faulted_by):
        message = absence(context, node).replace(", which", "", 1)
        message += "; the cluster carries on without it" * node.away
        return Alarm("node_out_of_reach", name, message, ("carousel status --all",))
    return None


def _named(callers: Iterable[Presence]) -> str:
    callers = list(callers)
    hosts = sorted({each.host for each in callers if each.kind is Kind.WORKER})
    names = ", ".join(hosts[:MAX_NAMED]) + ", ..." * (len(hosts) > MAX_NAMED)
    parts = [f"the workers on {count(len(hosts), 'host')} ({names})"] * bool(hosts)
    return " and ".join(parts + [each.host for each in callers if each.kind is Kind.TAPE])
