"""The alarms that can be read off the scheduler's state."""

from collections.abc import Iterator
from typing import get_args

from carousel.core.context import Context
from carousel.core.views import libraries, peers, room
from carousel.core.views.observed import Observed
from carousel.core.views.why import overdue
from carousel.protocol.alarms import Alarm, CampaignAlarmKind
from carousel.protocol.status import CampaignStatus, Status
from carousel.units import duration

SAYS_WHY_IT_STALLS = (
    "campaign_failing", "tasks_overdue", "tasks_outlast_workers", "tasks_restarting",
    "outputs_cramped", "campaign_too_large",
)  # fmt: skip


def alarms(context: Context, of: Observed, status: Status) -> list[Alarm]:
    """Causes first. Then each campaign that has stalled, unless one of those says it already."""
    causes = [*_of_nodes(context, of, status), *_of_work(context, of, status)]
    nodes = {
        a.subject
        for a in causes
        if a.kind in ("storage_awaited", "storage_away", "node_out_of_reach")
    }
    told = {a.subject for a in causes if _says_why_it_stalls(context, of, a)}
    tape_told = any(a.kind in ("tape_down", "tape_trouble") for a in causes)
    for row in status.campaigns:
        why = row.why
        known = (
            row.name in told
            or (why.limit == "drives" and tape_told)
            or (why.limit == "buffer" and not why.blocked and nodes.intersection(why.blockers))
        )
        if row.stalled_s is not None and not known:
            causes.append(stall_alarm(row))
    return causes


def _says_why_it_stalls(context: Context, of: Observed, alarm: Alarm) -> bool:
    if alarm.kind == "tasks_outlast_workers":  # which does not say that no worker is left
        return bool(of.queues.all[context.catalog.campaign_ids[alarm.subject]].slots)
    return alarm.kind in SAYS_WHY_IT_STALLS


def stall_alarm(row: CampaignStatus) -> Alarm:
    since = "" if row.stalled_s is None else f" for {duration(row.stalled_s)}"
    message = f"{row.name} has not advanced{since}: {row.why.message}"
    commands = row.why.commands or [f"carousel failures {row.name}", "carousel status --all"]
    return Alarm("campaign_stalled", row.name, message, tuple(commands))


def unlisted_stalls(status: Status) -> Iterator[Alarm]:
    """Yield an alarm for each campaign that stands still under an alarm about something else."""
    kinds = get_args(CampaignAlarmKind)
    named = {a.subject for a in status.alarm_details if a.kind in kinds}
    said = (*SAYS_WHY_IT_STALLS, "campaign_stalled")
    told = {a.subject for a in status.alarm_details if a.kind in said}
    for row in status.campaigns:
        if row.stalled_s is not None:
            if told.isdisjoint([row.name, *row.redos]):
                yield stall_alarm(row)
        elif row.ending == "held" and row.reads and not row.ailing and row.name not in named:
            yield stall_alarm(row)  # for what only its parent's account shows


def _of_nodes(context: Context, of: Observed, status: Status) -> Iterator[Alarm]:
    for library in of.libraries:
        yield from library.obstacles.alarms()
        outage = libraries.outage(context, of, library)
        if not outage or library.obstacles.outage or (library.out and library.usable_drives):
            continue
        waiting = (library in libraries.outages(context, of, it) for it in of.queues.live.values())
        if (library.peer is None and library.name in context.presences.on_duty) or any(waiting):
            subject = library.name * (not library.alone)
            yield Alarm("tape_down", subject, outage.message, tuple(outage.commands))
    awaited = {alarm.subject: alarm for alarm in _long_waits(context)}
    yield from awaited.values()
    pools = of.workforce.pools.values()
    staying = [w.presence for pool in pools for w in pool.workers.values() if not w.leaving]
    yield from (alarm for alarm in peers.alarms(context, staying) if alarm.subject not in awaited)
    if (lag_s := status.buffer.release_lag_s) > context.durations.release_alarm_s:
        message = f"a delete has had no answer for {duration(lag_s)}"
        yield Alarm("release_lag", "", message, ("carousel status --all",))


def _of_work(context: Context, of: Observed, status: Status) -> Iterator[Alarm]:
    yield from context.alarms.values()
    yield from of.blame.retries.alarms()
    yield from of.yielding.alarms()
    yield from room.alarms(context, of)
    found = of.queues.troubled.keys() | {queue.id for queue in of.figures.ranking.by_runs}
    for queue in filter(None, map(of.queues.running.get, sorted(found))):
        if queue.failing and not (queue.outlasting and queue.outlasted):
            name = queue.campaign.name
            message = f"every task of {name} is failing"
            yield Alarm("campaign_failing", name, message, (f"carousel failures {name}",))
        if hung := of.figures.stalls.hung(queue):
            name, why = queue.campaign.name, overdue(context, of, queue, hung)
            yield Alarm("tasks_overdue", name, f"{name}: {why.message}", tuple(why.commands))
    for row in status.campaigns:
        if row.why.limit == "outputs":
            helps = tuple(row.why.commands)
            yield Alarm("outputs_cramped", row.name, f"{row.name}: {row.why.message}", helps)
    yield from of.media.alarms()


def _long_waits(context: Context) -> Iterator[Alarm]:
    before = context.now - context.durations.barrier_alarm_s
    for node in context.nodes:
        whats = dict.fromkeys(wait.what for wait in node.waits.values() if wait.since < before)
        if whats:
            wait = "waits" if len(whats) == 1 else "wait"
            message = f"{', '.join(whats)} {wait} for {peers.absence(context, node)}"
            yield Alarm("storage_awaited", node.facts.name, message)
