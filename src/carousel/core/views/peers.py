"""What is found against each peer, in words: who is out of whose reach."""

from collections.abc import Iterable, Iterator

from carousel.common.units import size
from carousel.core.context import Context
from carousel.core.peers.absence import absence, named
from carousel.core.peers.node import LiveNode
from carousel.core.peers.presence import UP, Kind, Presence
from carousel.protocol.alarms import Alarm, unreached
from carousel.protocol.status import TapeServiceStatus
from carousel.protocol.tape import TAPE

HELPS = ("carousel status --all",)


def tape_services(context: Context) -> list[TapeServiceStatus]:
    return [
        TapeServiceStatus(
            name=each.name,
            state="away" if each.state is not UP else "standby" if each.standby else "on_duty",
            library=context.settings.tape_services.get(each.name, ""),
        )
        for each in context.presences.of[Kind.TAPE].values()
    ]


def alarms(context: Context, workers: Iterable[Presence]) -> Iterator[Alarm]:
    """`workers` are those that have not said that they are leaving."""
    before, of = context.now - context.durations.peer_alarm_s, context.presences.of
    for node in context.nodes:
        if alarm := _of_node(context, node, before):
            yield alarm
        if node.twin_refused_at > before:
            facts = node.facts
            message = (
                f"storage node {facts.name} runs twice. The older process, at {facts.url}, is "
                f"used, and the newer, at {node.twin_url}, is refused: stop it. To use the newer "
                "instead, stop the older, if its machine is not gone, and give "
                f"`carousel node destroyed {facts.name}`"
            )
            yield Alarm("node_runs_twice", facts.name, message, HELPS)
        if node.disk_bytes < (share_bytes := min(node.granted_bytes, node.target_bytes)):
            message = (
                f"the disk of storage node {node.facts.name} has room to stage "
                f"{size(node.disk_bytes)}, and its share of the cap is {size(share_bytes)}: "
                "free space on the disk of its data folder, which other programs' files may fill, "
                "or lower its buffer_bytes in cluster.toml"
            )
            yield Alarm("disk_too_small", node.facts.name, message, HELPS)
    library_of = context.settings.tape_services
    for library in context.presences.on_duty:
        services = [it for it in of[Kind.TAPE].values() if library_of.get(it.name) == library]
        yield from _of_tape(context, services, before)
    for name in [
        n for n, it in of[Kind.TAPE].items() if it.peer and n not in library_of and it.standby
    ]:
        message = (
            f"the leader does not know the tape service {name}: give every coordinator the new "
            "cluster.toml, and restart them in turn"
        )
        yield Alarm("node_out_of_reach", name, message, HELPS)
    workers, now, durations = list(workers), context.now, context.durations
    stuck = [w for w in workers if w.cut_off and w.complaining_since < before]
    if hung := [each for each in stuck if each.disk_hangs]:
        message = f"the scratch disk hangs for {named(hung)}"
        yield Alarm("node_out_of_reach", "scratch", message, HELPS)
    stuck += [w for w in workers if w.flaps(now, durations) and w.first_strike_at < before]
    if refused := [each for each in stuck if each.distrust]:
        yield Alarm("node_out_of_reach", "secrets", _distrust(refused), HELPS)
    if cut_off := [each for each in stuck if not (each.disk_hangs or each.distrust)]:
        message = f"most storage nodes are too slow for {named(cut_off)}, or cut off"
        yield Alarm("node_out_of_reach", "callers", message, HELPS)
    if lost := [each for each in workers if each.unheard_since < before]:
        message = f"the leader hears nothing from {named(lost)}"
        yield Alarm("node_out_of_reach", "leader", message, HELPS)


def _distrust(callers: list[Presence]) -> str:
    return (
        f"a token or certificate between most storage nodes and {named(callers)} has expired or "
        "is refused: see the log there, and after a renewal give it a new bundle"
    )


def of_follower(context: Context, name: str) -> Iterator[Alarm]:
    if callers := context.presences.missing(name):
        yield unreached(name, named(callers))


def _of_tape(context: Context, services: list[Presence], before: float) -> Iterator[Alarm]:
    """A lone service with no connection has `tape_down`."""
    relief = next((each for each in services if each.answers and not each.standby), None)
    for service in services:
        flaps = service.flaps(context.now, context.durations) and service.first_strike_at < before
        unheard_since = service.unheard_since if service.heard else service.since
        if flaps or (service.cut_off and service.complaining_since < before):
            message = f"most storage nodes are too slow for {named([service])}, or cut off"
            if service.disk_hangs:
                message = f"the disk of {named([service])} hangs"
            elif service.distrust:
                message = _distrust([service])
        elif unheard_since < before and (service.peer is not None or len(services) > 1):
            message = f"the leader hears nothing from {named([service])}"
        else:
            continue
        if relief and service.standby:
            message += f"; {relief.name} is on duty"
        start = "carousel tape" + f" {service.name}" * (service.name != TAPE)
        yield Alarm("node_out_of_reach", service.name, message, HELPS if service.peer else (start,))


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
    accused = any(each.complaining_since < before for each in presence.faulted_by)
    if accused and presence.answers and presence.restarted_at < before:
        message = absence(context, node).replace(", which", "", 1)
        message += "; the cluster carries on without it" * node.away
        return Alarm("node_out_of_reach", name, message, HELPS)
    if presence.flaps(context.now, context.durations) and presence.first_strike_at < before:
        message = (
            f"storage node {name} is too slow for {named(presence.struck_by)} whenever it has "
            f"work, and has been dropped {presence.strikes} times in a row"
        )
        return Alarm("node_out_of_reach", name, message, HELPS)
    return None
