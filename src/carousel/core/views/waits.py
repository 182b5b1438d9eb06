"""Why a request waits, and whom requests keep waiting."""

from itertools import islice

import numpy as np

from carousel.core.catalog.claims import passes_through
from carousel.core.context import Context
from carousel.core.forecast.requests import tape_s
from carousel.core.outputs.deletion import ways_to_room
from carousel.core.recall.entrance import unstarted_parent
from carousel.core.tasks.attempts import TaskQueue
from carousel.core.views import group_limit, room
from carousel.core.views.behind import Behind, Reason, listed, names
from carousel.core.views.observed import Observed
from carousel.core.views.rivals import MAX_RIVALS
from carousel.protocol.status import Why
from carousel.protocol.tape import cartridges_text, count_places
from carousel.units import count, duration, size


def for_entry(context: Context, of: Observed, queue: TaskQueue) -> Reason:
    """Say why a campaign has no claims yet."""
    if parent := unstarted_parent(queue.campaign):
        message = f"it is queued until {parent.name} starts"
        waiting = Why(limit="parent", message=message, blockers=[parent.name])
        return Behind(waiting, [of.queues.all[parent.id]])
    if of.entrance.turnstile.holds(queue):
        group = context.catalog.site.groups.by_name[context.catalog.group_of(queue.campaign)]
        limit = f"{group.name} may have {count(group.campaigns or 0, 'campaign')} under way"
        commands = [f"carousel group set {group.name} --campaigns N"]
        others = of.figures.ranking.under_way(group.name)
        message = f"it is queued, since {limit}"
        return Behind(
            Why(limit="campaign", message=message, blockers=names(others), commands=commands),
            others,
        )
    if of.entrance.lacks_a_seat(queue):
        others = [of.queues.all[number] for number in sorted(of.queues.seats)]
        message = f"it is queued until one of {count(len(others), 'large campaign')} has ended"
        return Behind(Why(limit="campaign", message=message), others)
    need_bytes = queue.task_bytes * queue.open_tasks
    if why := _for_its_owner(of, queue) or room.kept_idle(of, queue, need_bytes):
        return why
    holders = _holders(of, queue)
    return Why(
        limit="buffer",
        message="it is queued until the buffer has room for all its files at once",
        blockers=[other.campaign.name for other in holders],
        commands=_ways_to_free(of, holders),
    )


def for_its_group(context: Context, of: Observed, queue: TaskQueue) -> Why:
    """Say that a campaign's group has filled its part of the output area."""
    catalog, name = context.catalog, context.catalog.group_of(queue.campaign)
    kept_bytes, most_bytes = of.group_room.kept_by_group()[name], of.group_room.limits_bytes()[name]
    who = f"the group {name} keeps" if name else "the campaigns with no group keep"
    commands = ways_to_room(of.group_room.largest(name))
    root = queue.campaign.root
    if hold := group_limit.why_held(of, queue):
        return hold
    if passes_through(root) and of.group_room.room_to_start(queue.campaign) > 0:
        message = (
            f"{who} {size(of.group_room.passing[name])} of outputs that wait for steps, so it "
            "starts only once some have been read or deleted, and room is left for other groups"
        )
        return Why(limit="outputs", message=message, commands=commands, blocked=not queue.runs)
    message = f"{who} {size(kept_bytes)} of outputs, and may keep {size(most_bytes)}"
    if of.group_room.quota(name) == most_bytes:
        if kept_bytes < most_bytes and of.group_room.producing(name):
            message += ", of which the rest is left for its steps"
        commands.append(f"carousel group set {name} --outputs SIZE")
    else:
        message += ", so that room is left for other groups"
    message += ": no further task starts until some are deleted or dropped"
    readers = (step for root in of.group_room.largest(name) for step in root.readers)
    if steps := [it.name for it in readers if not it.ended and catalog.group_of(it) != name]:
        message += f". Some may be kept for other groups' steps: {', '.join(steps[:MAX_RIVALS])}"
    return Why(limit="outputs", message=message, commands=commands, blocked=not queue.runs)


def barred(of: Observed, queue: TaskQueue, left: set[int]) -> tuple[str, list[TaskQueue]] | None:
    """Return a reason and the culprits, if all that a campaign lacks would stay for others."""
    admission, requests = of.admission, of.admission.requests
    if queue.id in of.queues.requests:
        line = requests.line_of(queue)
        if not left or any((line, cartridge) not in of.errands.waiting for cartridge in left):
            return None
        files = requests.unread(queue)
    elif left or not (admission.progress and requests.barring):
        return None
    else:
        files = admission.progress.plan.demand.barred
    over = requests.barring | admission.budgets.hard | admission.clogged
    readers = of.queues.readers
    sharers = np.array([campaign for campaign, _, _ in readers.of(files, 1)] if readers else [])
    if queue.id not in sharers:
        return None
    culprits = [of.queues.all[c] for c in sharers.tolist() if c in over and c != queue.id]
    if not culprits:
        return None
    who = listed(culprits[:MAX_RIVALS])
    who += f" and {count(len(culprits) - MAX_RIVALS, 'other')}" * (len(culprits) > MAX_RIVALS)
    return f"its remaining files wait for {who}, which may hold no more of the buffer", culprits


def of_request(of: Observed, queue: TaskQueue, cartridges: list[str]) -> Reason:
    """Say what sets the pace of a request that has files to read on these cartridges."""
    requests = of.admission.requests
    line = requests.line_of(queue)
    if line in of.errands.cramped:
        if why := _for_its_owner(of, queue) or room.kept_idle(of, queue, queue.task_bytes):
            return why
        holders = _holders(of, queue)
        used = f"{size(of.buffer.used_bytes)} of {size(of.buffer.room_bytes)} is in use"
        whose = "its owner's requests hold their part of the buffer"
        return Why(
            limit="buffer",
            message=f"its reads wait for room: {used if requests.room_bytes(line) > 0 else whose}",
            blockers=[other.campaign.name for other in holders],
            commands=_ways_to_free(of, holders),
        )
    real, tranches = count_places(cartridges)
    message = f"it has {cartridges_text(real, tranches)} left to read"
    if tranches:
        return Why(limit="drives", message=f"{message}, which the site mounts in its own order")
    if not cartridges:
        message = "its last reads are on order"
    elif (others := sum(requests.stops.counts.values()) - real) > 0:
        message += f", and other requests wait for {count(others, 'mount')}"
    if wait_s := tape_s(of, queue):
        message += f": its files should be staged in about {duration(wait_s)}"
    return Why(limit="drives", message=message)


def _for_its_owner(of: Observed, queue: TaskQueue) -> Why | None:
    """Say so if a request gets no room until its owner frees some."""
    requests = of.admission.requests
    if not requests.is_laden(lane := requests.lane_of(queue)):
        return None
    stalled = names(of.queues.all[it] for it in requests.stalled_of(lane)[:MAX_RIVALS])
    return Why(
        limit="buffer",
        message="its owner's held and stalled requests keep all the room that one owner's may",
        blockers=stalled,
        commands=[f"carousel suspend {name}" for name in stalled],
        blocked=not queue.at_work,
    )


def _holders(of: Observed, queue: TaskQueue) -> list[TaskQueue]:
    """Return the campaigns that pin most of the buffer while their tasks do not run."""
    others = (other for other in of.figures.ranking.by_pinned_bytes if other is not queue)
    return list(islice(others, MAX_RIVALS))


def _ways_to_free(of: Observed, holders: list[TaskQueue]) -> list[str]:
    return [
        f"carousel suspend {other.campaign.name}" for other in holders if of.holdups.stands(other)
    ]
