"""Finds the blocks of a campaign that waits for tape, or for room in the buffer."""

from collections.abc import Sequence
from typing import Any

from carousel.common.units import size
from carousel.core.blocks import attempts, kinds, libraries
from carousel.core.blocks.block import MAX_BLOCKERS, Block, Kind
from carousel.core.blocks.look import Look
from carousel.core.catalog.records import Phase
from carousel.core.context import Context
from carousel.core.peers import shares
from carousel.core.peers.absence import absence
from carousel.core.peers.node import LiveNode
from carousel.core.recall.report import Cause, Obstacle
from carousel.core.tasks.attempts import NOT_STARTED, TaskQueue
from carousel.protocol.tape import is_tranche

MAX_NAMED = 3
MAX_TIMED = 512  # open tasks, of a campaign that is in its last round
HELD_UP_FRACTION = 1 / 2  # of the drives' time: reads and mounts should explain more


def by_barrier(look: Look, queue: TaskQueue) -> Block | None:
    if queue.campaign.facts.settled or not queue.campaign.active:
        return None
    return _for_nodes(look, kinds.BARRIER, queue, [it for it in look.context.nodes if it.waits])


def by_absent_nodes(look: Look, queue: TaskQueue) -> Block | None:
    if queue.runs or queue.ready_tasks():
        return None
    nodes = [look.context.nodes[node] for node in queue.awaited]
    away = _for_nodes(look, kinds.INPUTS_AWAY, queue, [it for it in nodes if it.away])
    return away or _stranded(look, queue)


def _for_nodes(look: Look, kind: Kind, queue: TaskQueue, nodes: list[LiveNode]) -> Block | None:
    words = "; and ".join(absence(look.context, node) for node in nodes[:MAX_BLOCKERS])
    names = [node.facts.name for node in nodes]
    return kind(queue.campaign.name, nodes=words, blockers=names) if nodes else None


def misfit(look: Look, queue: TaskQueue) -> Block | None:
    """Return a block if the campaign does not fit, and absent nodes are not the cause."""
    found = look.misfit_of.get(queue)
    if not found or queue.runs or (found.cause is Cause.OUT_OF_USE and out_of_use(look.context)):
        return None
    return of_misfit(look, found)


def _stranded(look: Look, queue: TaskQueue) -> Block | None:
    """Return a block if the campaign cannot finish in what absent nodes leave of the cap."""
    context, found = look.context, look.misfit_of.get(queue)
    out = shares.outage(context.settings, context.catalog, context.nodes)
    if not (out and out_of_use(context)) or (out.room_bytes and not found):
        return None
    figures = _ways_to_more(context)
    figures["blockers"] = list(out.kept)
    return kinds.OUT_OF_USE(queue.campaign.name, detail=found and found.detail, **figures)


def of_misfit(look: Look, found: Obstacle) -> Block:
    figures, buffer = _ways_to_more(look.context), look.of.buffer
    if found.cause is Cause.GRIDLOCK:
        need_bytes = found.need_bytes or buffer.used_bytes
        figures["is_limited"] &= need_bytes <= look.context.settings.cap_bytes
        figures["need_bytes" if found.need_bytes else "used_bytes"] = need_bytes
        names, room_bytes = [it.campaign.name for it in found.campaigns], sum(buffer.shares)
        return kinds.GRIDLOCK(
            "", blockers=names, room_bytes=room_bytes, nodes=len(buffer.shares), **figures
        )
    campaign = found.campaigns[0].campaign
    if found.cause is Cause.OUT_OF_USE:
        return kinds.OUT_OF_USE(campaign.name, detail=found.detail, **figures)
    task = None
    if found.task is not None and found.task < campaign.tasks.count:
        task = campaign.tasks.names[found.task]
    return kinds.TOO_LARGE(
        campaign.name, detail=found.detail, task=task, is_whole=not task, **figures
    )


def out_of_use(context: Context) -> str:
    """Return a clause on what absent nodes keep of the cap, if they keep anything."""
    out = shares.outage(context.settings, context.catalog, context.nodes)
    cap_bytes = context.settings.cap_bytes
    if not out or out.room_bytes == cap_bytes:
        return ""
    names = ", ".join(list(out.kept)[:MAX_NAMED]) + (", ..." if len(out.kept) > MAX_NAMED else "")
    clause = (
        f"{size(cap_bytes - out.room_bytes)} of the cap of {size(cap_bytes)} is out of use until "
        f"{names} {'is' if len(out.kept) == 1 else 'are'} back or declared destroyed"
    )
    if context.catalog.site.learned_bytes is not None:
        clause += ", since the restored catalog does not know who holds it"
    return clause


def _ways_to_more(context: Context) -> dict[str, Any]:
    """Return the figures for the commands that would make the buffer larger."""
    site, unused = context.catalog.site, out_of_use(context)
    out = shares.outage(context.settings, context.catalog, context.nodes)
    limit_bytes = site.buffer_limit_bytes
    return {
        "is_limited": limit_bytes is not None and limit_bytes < context.settings.cap_bytes,
        "draining": [it.name for it in site.nodes if it.draining and it.standing != "destroyed"],
        "absent": list(out.kept)[:MAX_NAMED] if out and unused else [],
        "unused": unused,
    }


def by_tape(look: Look, queue: TaskQueue) -> Block:
    """Return the block of a campaign that lacks nothing but files."""
    name, of = queue.campaign.name, look.of
    if queue.ready_tasks() + len(queue.runs) >= queue.open_tasks:
        is_short = queue.id in of.queues.waiting and queue.load >= queue.slots
        is_short = is_short and not _ends_as_soon(look, queue)
        return attempts.slots(look, queue) if is_short else kinds.LAST_TASKS(name, reads_tape=True)
    if stopped := libraries.total_outage(look, queue) or libraries.held_cartridges(look, queue):
        return stopped
    block = by_obstacles(look, queue)
    if block.kind in _OF_SHARERS or block.kind is kinds.SLOTS:
        return block
    if look.cartridges_left(queue) == set() and not of.visits.reading and queue.at_work:
        return kinds.LAST_TASKS(name, reads_tape=True)
    if block.kind.limit != "drives" and (pinned := libraries.pinned_for_held(look, queue)):
        return pinned
    return libraries.trouble(look, queue) or block


def _ends_as_soon(look: Look, queue: TaskQueue) -> bool:
    """Return whether the attempts that workers already have will outlast the tasks that wait."""
    times = queue.times
    if not times.samples or queue.open_tasks > MAX_TIMED:
        return False
    started, longest_s, took_s = list[float](), 0.0, sorted(times.samples)
    # The slowest of n attempts takes about as long as the slowest n-th of the earlier ones.
    slowest_s = took_s[-1 - (len(took_s) - 1) // (len(queue.runs) + 1)]
    further_s = max(slowest_s - times.mean_s, 0)
    for run in (its[-1] for its in queue.runs.values()):
        left_s = times.mean_for(run.input_bytes)
        if run.started != NOT_STARTED:
            started.append(left_s := max(run.started + left_s - look.now, 0))
        longest_s = max(longest_s, left_s + further_s)
    waiting = queue.open_tasks - len(started)
    return 0 < waiting <= len(started) and sorted(started)[waiting - 1] + times.mean_s < longest_s


def by_obstacles(look: Look, queue: TaskQueue) -> Block:
    """Return the recall scheduler's own answer as a block."""
    if not queue.live and (stranded := _stranded(look, queue)):
        return stranded
    if not (obstacles := look.recall.obstacles(queue)):
        if not look.recall.is_reading_for(queue):
            return kinds.UNEXPLAINED(queue.campaign.name)
        obstacles = [Obstacle(Cause.DRIVES)]
    first, *further = (_of_obstacle(look, queue, it) for it in obstacles)
    for it in further:
        if it.kind in _OF_SHARERS:
            it = kinds.BACKLOGS(queue.campaign.name, it.waits_for)
        first.besides(it)
    return first


def _of_obstacle(look: Look, queue: TaskQueue, found: Obstacle) -> Block:
    name, buffer, others = queue.campaign.name, look.of.buffer, found.campaigns
    figures: dict[str, Any] = {
        "sure": found.total,
        "detail": found.detail,
        "cures": list(found.commands),
        "need_bytes": found.need_bytes or None,
        "used_bytes": buffer.used_bytes,
        "room_bytes": buffer.room_bytes,
        "is_let_in": queue.live and not look.recall.is_queued(queue),
    }
    if not figures["is_let_in"]:
        is_whole = queue.campaign.facts.phase != Phase.ACTIVE
        figures["who"] = "it is" if is_whole else "some of its work is"
    match found.cause:
        case Cause.SLOTS:
            return attempts.slots(look, queue)
        case Cause.DRIVES:
            return _of_drives(look, queue, found)
        case Cause.SHARER | Cause.PINS:
            return _of_sharers(look, queue, found, figures)
        case Cause.ROOM if found.idle_bytes:
            figures |= {"idle_bytes": found.idle_bytes, "is_vague": not found.need_bytes}
            return blaming(kinds.ROOM_IDLE, queue, others, **figures)
        case Cause.ROOM:
            figures["to_suspend"] = [it.campaign.name for it in others if _stands(look, it)]
            return kinds.ROOM(name, others, **figures, **_ways_to_more(look.context))
        case Cause.SHARED_LIMIT:
            return kinds.SHARED_LIMIT(name, blockers=[it.campaign.name for it in others], **figures)
        case Cause.TURN:
            return blaming(
                kinds.BEHIND_OTHERS if found.total else kinds.TURN, queue, others, **figures
            )
        case Cause.LIBRARY if outage := libraries.part_outage(look, queue):
            return outage
        case Cause.TOO_LARGE | Cause.OUT_OF_USE | Cause.GRIDLOCK:
            block = of_misfit(look, found)
            block.figures["name"] = name
            return block
    is_counted = buffer.room_bytes and not buffer.taking_in
    return (kinds.UNDECIDED if is_counted else kinds.UNCOUNTED)(name, detail=found.detail)


def blaming(kind: Kind, queue: TaskQueue, others: Sequence[TaskQueue], **figures: Any) -> Block:
    """Return a block that the others' claims cause, with the commands that would withdraw them."""
    to_defer = [it.campaign.name for it in others if it.held_bytes > it.backlog_bytes]
    to_suspend = [it.campaign.name for it in others if it.held_bytes <= it.backlog_bytes]
    return kind(queue.campaign.name, others, to_defer=to_defer, to_suspend=to_suspend, **figures)


def _stands(look: Look, queue: TaskQueue) -> bool:
    """Return whether most of what a campaign keeps would stay, however many slots it got."""
    return queue.standing or not (queue.runs or look.gate.allowance(queue))


def _of_sharers(look: Look, queue: TaskQueue, found: Obstacle, figures: dict[str, Any]) -> Block:
    if standing := [it for it in found.campaigns if _stands(look, it)]:
        return blaming(kinds.SHARER_STANDS, queue, standing, **figures)
    if pausing := [
        it for it in found.campaigns if it.resting and it.resting_bytes > it.ready_bytes
    ]:
        return blaming(kinds.SHARER_RETRIES, queue, pausing, **figures)
    others = found.campaigns[:MAX_NAMED]
    if found.cause is Cause.PINS or not any(it.at_work for it in others):
        return blaming(kinds.SHARER_PINS, queue, others, **figures)
    pools = sorted({pool for it in others for pool in it.pools})
    blockers = pools + [it.campaign.name for it in others]
    return kinds.SHARER_SLOW(
        queue.campaign.name, others, pools=pools, start=pools, blockers=blockers, **figures
    )


def _of_drives(look: Look, queue: TaskQueue, found: Obstacle) -> Block:
    of, files, name = look.of, look.catalog.files, queue.campaign.name
    left = (files.tranches and look.cartridges_left(queue)) or ()
    by_site = any(is_tranche(files.cartridge_names[it]) for it in left)
    if found.detail:
        return kinds.OWN_READS(name, detail=found.detail, by_site=by_site)
    needed = libraries.needed(look, queue)
    at_work = 1 if files.tranches else of.figures.drives_at_work()
    return kinds.DRIVES(
        name,
        blockers=[it.campaign.name for it in found.campaigns],
        share=found.share if found.campaigns else None,
        is_alone=not found.campaigns,
        drives=min(sum([it.usable_drives for it in needed]), of.drives),
        libraries=of.libraries.several and [it.name for it in needed],
        by_site=by_site,
        at_work=at_work < HELD_UP_FRACTION and at_work,
        is_limited=look.catalog.site.drive_limit is not None,
        **attempts.outranked(queue, found.campaigns),
    )


_OF_SHARERS = (kinds.SHARER_STANDS, kinds.SHARER_RETRIES, kinds.SHARER_PINS, kinds.SHARER_SLOW)
