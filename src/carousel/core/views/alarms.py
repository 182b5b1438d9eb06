"""The alarms that can be read off the scheduler's state, and off the campaigns' blocks."""

from collections.abc import Iterator

from carousel.common.units import duration
from carousel.core.blocks import attempts, endings, libraries, reads
from carousel.core.blocks.look import Look
from carousel.core.blocks.waits import Wait
from carousel.core.catalog import account, doubts, set_aside
from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.records import Phase
from carousel.core.catalog.ties import download_of
from carousel.core.context import Context
from carousel.core.peers.absence import absence
from carousel.core.recall.report import Cause
from carousel.core.tasks.attempts import TaskQueue
from carousel.core.views import peers
from carousel.protocol.alarms import Alarm
from carousel.protocol.status import Status, Why

MAX_NAMED = 3
_OF_NODES = ("storage_awaited", "storage_away", "node_out_of_reach")
SAYS_WHY_IT_STALLS = (
    "campaign_failing", "tasks_overdue", "tasks_outlast_workers", "tasks_restarting",
    "outputs_cramped", "campaign_too_large", "restore_unaccepted", "campaign_set_aside",
)  # fmt: skip


def alarms(look: Look, waits: dict[TaskQueue, Wait], status: Status) -> list[Alarm]:
    """Causes first. Then each campaign that has stalled, unless one of those says it already."""
    causes = [*_of_nodes(look, status), *_of_work(look), *_of_room(look)]
    for queue, wait in waits.items():
        causes += _of_catalog(queue.campaign, look.now)
        if wait.block.kind.limit == "outputs":
            name, why = queue.campaign.name, wait.why()
            causes.append(
                Alarm("outputs_cramped", name, f"{name}: {why.message}", (*why.commands,))
            )
    nodes = {it.subject for it in causes if it.kind in _OF_NODES}
    told = {it.subject for it in causes if _says_why_it_stalls(look, it)}
    tape_told = any(it.kind in ("tape_down", "tape_trouble") for it in causes)
    for queue, wait in waits.items():
        name, block = queue.campaign.name, wait.block
        if not wait.stalled or name in told or (block.kind.limit == "drives" and tape_told):
            continue
        if block.needs_person or block.kind.limit != "buffer" or nodes.isdisjoint(block.blockers):
            causes.append(_stall_alarm(name, look.stalls.still_s(queue), wait.why()))
    return causes


def _says_why_it_stalls(look: Look, alarm: Alarm) -> bool:
    if alarm.kind == "tasks_outlast_workers":  # which does not say that no worker is left
        return bool(look.queues[look.catalog.campaign_ids[alarm.subject]].slots)
    return alarm.kind in SAYS_WHY_IT_STALLS


def _stall_alarm(name: str, still_s: float, why: Why) -> Alarm:
    message = f"{name} has not advanced for {duration(still_s)}: {why.message}"
    commands = why.commands or [f"carousel failures {name}", "carousel status --all"]
    return Alarm("campaign_stalled", name, message, tuple(commands))


def unlisted_stalls(status: Status) -> Iterator[Alarm]:
    """Yield an alarm for each campaign that stands still under an alarm about something else."""
    said = (*SAYS_WHY_IT_STALLS, "campaign_stalled")
    told = {alarm.subject for alarm in status.alarm_details if alarm.kind in said}
    for row in status.campaigns:
        if row.stalled_s is not None and told.isdisjoint([row.name, *row.redos]):
            yield _stall_alarm(row.name, row.stalled_s, row.why)


def _of_catalog(campaign: Campaign, now: float) -> Iterator[Alarm]:
    halves = endings.half_redone(campaign, now)
    yield from (block.alarm() for block in halves if block.needs_person)
    if alarm := doubts.alarm(campaign):
        yield alarm
    if campaign.awaits_acceptance:
        yield account.unaccepted(campaign)
    if campaign.facts.set_aside:
        yield set_aside.alarm(campaign)


def _of_nodes(look: Look, status: Status) -> Iterator[Alarm]:
    context, of = look.context, look.of
    for library in of.libraries:
        yield from library.obstacles.alarms()
        outage = libraries.outage(look, library)
        if not outage or library.obstacles.outage or (library.out and library.usable_drives):
            continue
        waiting = (library in libraries.outages(look, it) for it in of.queues.live.values())
        if (library.peer is None and library.name in context.presences.on_duty) or any(waiting):
            yield outage.alarm()
    awaited = {alarm.subject: alarm for alarm in _long_waits(context)}
    yield from awaited.values()
    # A person's client is no worker of the site's.
    pools = (it for it in of.workforce.pools.values() if not download_of(look.catalog, it.name))
    staying = [w.presence for pool in pools for w in pool.workers.values() if not w.leaving]
    yield from (alarm for alarm in peers.alarms(context, staying) if alarm.subject not in awaited)
    if (lag_s := status.buffer.release_lag_s) > context.durations.release_alarm_s:
        message = f"a delete has had no answer for {duration(lag_s)}"
        yield Alarm("release_lag", "", message, ("carousel status --all",))


def _of_work(look: Look) -> Iterator[Alarm]:
    of = look.of
    yield from look.context.alarms.values()
    yield from of.blame.retries.alarms()
    yield from of.yielding.alarms()
    found = of.queues.troubled.keys() | {queue.id for queue in look.with_runs}
    for queue in filter(None, map(of.queues.running.get, sorted(found))):
        name = queue.campaign.name
        if queue.failing and not (queue.outlasting and queue.outlasted):
            message = f"every task of {name} is failing"
            yield Alarm("campaign_failing", name, message, (f"carousel failures {name}",))
        if hung := look.stalls.hung(queue):
            yield attempts.overdue(look, queue, hung).alarm(f"{name}: ")
    yield from of.media.alarms()


def _of_room(look: Look) -> Iterator[Alarm]:
    for misfit in look.misfits:
        if misfit.cause is not Cause.GRIDLOCK:
            campaign = misfit.campaigns[0].campaign
            awaits_nodes = misfit.cause is Cause.OUT_OF_USE and reads.out_of_use(look.context)
            if awaits_nodes or campaign.ended or campaign.facts.phase == Phase.SUSPENDED:
                continue
        yield reads.of_misfit(look, misfit).alarm()
    for name, targets in look.of.mover.stuck():
        message = (
            f"storage node {name} cannot finish draining, since its much-read files fail to be "
            f"copied to {', '.join(targets[:MAX_NAMED])}: look at the logs and disks there"
        )
        yield Alarm("drain_stuck", name, message, (f"carousel node drain {name} --undo",))


def _long_waits(context: Context) -> Iterator[Alarm]:
    before = context.now - context.durations.barrier_alarm_s
    for node in context.nodes:
        whats = dict.fromkeys(wait.what for wait in node.waits.values() if wait.since < before)
        if whats:
            wait = "waits" if len(whats) == 1 else "wait"
            message = f"{', '.join(whats)} {wait} for {absence(context, node)}"
            start = () if node.presence.answers else (f"carousel storage {node.facts.name}",)
            yield Alarm("storage_awaited", node.facts.name, message, start)
