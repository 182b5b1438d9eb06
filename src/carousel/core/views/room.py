"""Work that waits for room in the buffer, or that no longer fits it: the figures and the cures."""

import shlex
from collections.abc import Iterator
from itertools import islice

from carousel.core.catalog.records import Phase
from carousel.core.context import Context
from carousel.core.peers import shares as splitting
from carousel.core.tasks.attempts import TaskQueue
from carousel.core.views.behind import Behind, claims_of, listed
from carousel.core.views.observed import Observed
from carousel.protocol.alarms import Alarm
from carousel.protocol.status import Why
from carousel.units import count, size

MAX_NAMED = 3
GOOD_PART_FRACTION = 1 / 8  # of the buffer: less that stands idle explains no wait for room


def alarms(context: Context, of: Observed) -> Iterator[Alarm]:
    choice, progress = of.replanner.choice, of.admission.progress
    for campaign in choice.too_large | choice.too_large_now:
        queue = of.queues.all[campaign]
        if why := too_large(context, of, queue):
            yield Alarm("campaign_too_large", queue.campaign.name, why.message, tuple(why.commands))
    if progress and not progress.plan.fits(of.buffer.shares) and progress.state.any():
        why = too_small(context, of)
        yield Alarm("buffer_too_small", "", why.message, tuple(why.commands))
    for name, targets in of.mover.stuck():
        message = (
            f"storage node {name} cannot finish draining, since its much-read files fail to be "
            f"copied to {', '.join(targets[:MAX_NAMED])}: look at the logs and disks there"
        )
        yield Alarm("drain_stuck", name, message, (f"carousel node drain {name} --undo",))


def too_large(context: Context, of: Observed, queue: TaskQueue) -> Why | None:
    """It was accepted, but files have grown or the buffer has shrunk since."""
    choice, campaign = of.replanner.choice, queue.campaign
    found = choice.too_large.get(queue.id) or choice.too_large_now.get(queue.id)
    if not found or campaign.ended or campaign.facts.phase == Phase.SUSPENDED:
        return None
    commands, name = _ways_to_nodes(context), campaign.name
    if queue.id not in choice.too_large:  # which is judged with no limit
        commands = ways_past_limit(context) + commands
        message = f"{name} waits for the part of the buffer that is out of use. Without that, "
        return Why(limit="buffer", message=message + found.reason, commands=commands, blocked=True)
    if found.task is not None and found.task < campaign.tasks.count:
        commands.append(shlex.join(["carousel", "abandon", name, campaign.tasks.names[found.task]]))
    else:
        commands.append(f"carousel cancel {name}")
    message = f"{name} no longer fits: {found.reason}"
    return Why(limit="buffer", message=message, commands=commands, blocked=True)


def stranded(context: Context, of: Observed, queue: TaskQueue) -> Why | None:
    """It stands still, and cannot finish in what absent nodes leave of the cap."""
    out = splitting.outage(context.settings, context.catalog, context.nodes)
    if not (out and out_of_use(context)) or queue.runs or queue.ready_tasks():
        return None
    found = of.replanner.choice.stranded.get(queue.id)
    if not found and out.room_bytes:
        return None
    message = out_of_use(context) + (f". Without that, {found.reason}" if found else "")
    names, commands = list(out.kept), _ways_to_more(context)
    return Why(limit="buffer", message=message, blockers=names, commands=commands, blocked=True)


def kept_idle(of: Observed, queue: TaskQueue, need_bytes: float | None = None) -> Behind | None:
    """It stands still, and campaigns that free no room leave it less than it needs. If its need is
    not known, they keep a good part of the buffer.
    """
    if queue.at_work:
        return None
    idle, room_bytes = of.figures.ranking.idle_bytes, of.buffer.room_bytes
    if not (holders := list(islice((it for it in idle if it is not queue), MAX_NAMED))):
        return None
    idle_bytes = min(of.figures.ranking.all_idle_bytes - idle.get(queue, 0), of.buffer.used_bytes)
    message = (
        f"{size(idle_bytes)} of the buffer's {size(room_bytes)} stands idle for {listed(holders)}"
    )
    if need_bytes is None:
        found = claims_of(holders, "buffer", f"it gets no room, since {message}", sure=False)
        return found if idle_bytes > GOOD_PART_FRACTION * room_bytes else None
    if not room_bytes - idle_bytes < need_bytes <= room_bytes:
        return None
    sure = need_bytes - of.holdups.charge_bytes(queue) > room_bytes - idle[holders[0]]
    message = f"it needs {size(need_bytes)} at once, and {message}"
    return claims_of(holders[:1] if sure else holders, "buffer", message, sure=sure)


def out_of_use(context: Context) -> str:
    """What absent nodes keep of the cap, if anything."""
    out = splitting.outage(context.settings, context.catalog, context.nodes)
    cap_bytes = context.settings.cap_bytes
    if not out or out.room_bytes == cap_bytes:
        return ""
    names = ", ".join(list(out.kept)[:MAX_NAMED]) + ", ..." * (len(out.kept) > MAX_NAMED)
    restored = context.catalog.site.learned_bytes is not None
    return (
        f"{size(cap_bytes - out.room_bytes)} of the cap of {size(cap_bytes)} is out of use until "
        f"{names} {'is' if len(out.kept) == 1 else 'are'} back or declared destroyed"
    ) + ", since the restored catalog does not know who holds it" * restored


def ways_to_absent_room(context: Context) -> list[str]:
    out = splitting.outage(context.settings, context.catalog, context.nodes)
    names = list(out.kept)[:MAX_NAMED] if out and out_of_use(context) else []
    return [f"carousel {verb} {name}" for verb in ("storage", "node destroyed") for name in names]


def too_small(context: Context, of: Observed, asking: TaskQueue | None = None) -> Why:
    """The running campaigns have no proof that they can finish."""
    shares, progress = of.buffer.shares, of.admission.progress
    message = (
        f"the live buffer of {size(sum(shares))}, on {count(len(shares), 'node')}, is too small "
        "for the campaigns that are running"
    )
    if progress and (need_bytes := progress.plan.largest_bytes) > max(shares, default=0):
        message += f": they have yet to read a file of {size(need_bytes)}"
    elif progress and (proof := progress.plan.fallback):
        need_bytes = proof.need_bytes + proof.early_bytes
        message += f": they need {size(need_bytes)}"
    else:
        need_bytes = of.buffer.used_bytes
        message += f": no order of their tasks fits beside the {size(need_bytes)} on disk"
    culprits = _to_suspend(of)
    suspend = [f"carousel suspend {queue.campaign.name}" for queue in culprits]
    others = [queue.campaign.name for queue in culprits if queue is not asking]
    cap_suffices = need_bytes <= context.settings.cap_bytes
    commands = ways_past_limit(context) * cap_suffices + _ways_to_nodes(context) + suspend
    return Why(limit="buffer", message=message, blockers=others, commands=commands)


def _to_suspend(of: Observed) -> list[TaskQueue]:
    """Those that do not fit by themselves, then those whose half-read tasks hold the most."""
    choice, held = of.replanner.choice, of.figures.staged_by_campaign()
    misfits = choice.too_large | choice.stranded
    suspects = [q for q in of.queues.live.values() if q.id in misfits or not q.single]
    sure = [queue for queue in suspects if queue.id in misfits or held.get(queue.id)]
    ranked = sorted(sure or suspects, key=lambda q: (q.id not in misfits, -held.get(q.id, 0)))
    return ranked[:MAX_NAMED]


def for_a_plan(of: Observed, queue: TaskQueue) -> Behind:
    """Of a campaign that is queued, or has nothing left but tasks that are."""
    idle = [it for it in of.figures.ranking.idle_bytes if it.id in of.admission.budgets.soft]
    idle = [it for it in idle if it is not queue and of.holdups.stands(it)]
    message = f"; part of the buffer stands idle for {listed(idle)}" * bool(idle)
    return claims_of(idle, "buffer", _queued_until(of, queue) + message, sure=False)


def _queued_until(of: Observed, queue: TaskQueue) -> str:
    what = "it is" if queue.campaign.facts.phase == Phase.QUEUED else "its remaining tasks are"
    message, room = f"{what} queued until ", size(sum(of.buffer.shares))
    if need_bytes := of.replanner.crowded_out.get(queue.id):
        return message + (
            f"the running campaigns have gone further: together they need {size(need_bytes)} of "
            f"buffer, and there is {room}"
        )
    return message + (
        f"there is a plan in which all can finish; {size(of.buffer.used_bytes)} of {room} is in use"
    )


def ways_past_limit(context: Context) -> list[str]:
    limit_bytes = context.catalog.site.buffer_limit_bytes
    binds = limit_bytes is not None and limit_bytes < context.settings.cap_bytes
    return ["carousel limit --lift"] * binds


def _ways_to_more(context: Context) -> list[str]:
    return ways_past_limit(context) + _ways_to_nodes(context)


def _ways_to_nodes(context: Context) -> list[str]:
    site = context.catalog.site
    draining = [node.name for node in site.nodes if node.draining and node.standing != "destroyed"]
    undo = [f"carousel node drain {name} --undo" for name in draining[:MAX_NAMED]]
    return undo + ways_to_absent_room(context)
