"""Work that waits for room in the buffer, or that no longer fits it: the figures and the cures."""

import shlex
from collections.abc import Iterator

from carousel.core.catalog.records import Phase
from carousel.core.context import Context
from carousel.core.tasks.attempts import TaskQueue
from carousel.core.views.observed import Observed
from carousel.protocol.alarms import Alarm
from carousel.protocol.status import Why
from carousel.units import count, size

MAX_NAMED = 3


def alarms(context: Context, of: Observed) -> Iterator[Alarm]:
    choice, progress = of.replanner.choice, of.admission.progress
    for campaign in choice.too_large | choice.too_large_now:
        queue = of.queues.all[campaign]
        if why := too_large(context, of, queue):
            yield Alarm("campaign_too_large", queue.campaign.name, why.message, tuple(why.commands))
    if progress and not progress.plan.fits(of.buffer.shares) and progress.state.any():
        joined = [queue for queue in of.queues.live.values() if not queue.single]
        why = too_small(context, of, joined[-MAX_NAMED:])
        yield Alarm("buffer_too_small", "", why.message, tuple(why.commands))


def too_large(context: Context, of: Observed, queue: TaskQueue) -> Why | None:
    """It was accepted, but files have grown or the buffer has shrunk since."""
    choice, campaign = of.replanner.choice, queue.campaign
    found = choice.too_large.get(queue.id) or choice.too_large_now.get(queue.id)
    if not found or campaign.ended or campaign.facts.phase == Phase.SUSPENDED:
        return None
    commands, name = _ways_to_more(context), campaign.name
    if queue.id not in choice.too_large:
        message = f"{name} waits for the part of the buffer that is out of use. Without that, "
        return Why(limit="buffer", message=message + found.reason, commands=commands, blocked=True)
    if found.task is not None and found.task < campaign.tasks.count:
        commands.append(shlex.join(["carousel", "abandon", name, campaign.tasks.names[found.task]]))
    else:
        commands.append(f"carousel cancel {name}")
    message = f"{name} no longer fits: {found.reason}"
    return Why(limit="buffer", message=message, commands=commands, blocked=True)


def too_small(context: Context, of: Observed, to_suspend: list[TaskQueue]) -> Why:
    """The running campaigns have no proof that they can finish."""
    shares, progress = of.buffer.shares, of.admission.progress
    message = (
        f"the live buffer of {size(sum(shares))}, on {count(len(shares), 'node')}, is too small "
        "for the campaigns that are running"
    )
    if progress and (largest_bytes := progress.plan.largest_bytes) > max(shares, default=0):
        message += f": they have yet to read a file of {size(largest_bytes)}"
    elif progress and (proof := progress.plan.fallback):
        message += f": they need {size(proof.need_bytes + proof.early_bytes)}"
    else:
        message += f": no order of their tasks fits beside the {size(of.buffer.used_bytes)} on disk"
    suspend = [f"carousel suspend {queue.campaign.name}" for queue in to_suspend]
    return Why(limit="buffer", message=message, commands=_ways_to_more(context) + suspend)


def waiting(of: Observed, queue: TaskQueue) -> str:
    """Of a campaign that is queued, or has nothing left but tasks that are."""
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


def _ways_to_more(context: Context) -> list[str]:
    site = context.catalog.site
    draining = [node.name for node in site.nodes if node.draining and node.standing != "destroyed"]
    lift = ["carousel limit --lift"] * (site.buffer_limit_bytes is not None)
    return lift + [f"carousel node drain {name} --undo" for name in draining[:MAX_NAMED]]
