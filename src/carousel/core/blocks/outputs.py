"""Finds the blocks of a campaign that the gate stops, or whose outputs find no room."""

from carousel.core.blocks import group_limit, kinds
from carousel.core.blocks.block import Block
from carousel.core.blocks.look import Look
from carousel.core.blocks.steps import keeps_outputs, makers, readers_of
from carousel.core.catalog.claims import consumers, live_readers, passes_through
from carousel.core.catalog.records import TaskState
from carousel.core.outputs import deletion
from carousel.core.outputs.room import ways_to_tidy
from carousel.core.peers.shortage import shortage, ways_around
from carousel.core.tasks.attempts import StartLimit, TaskQueue


def by_gate(look: Look, queue: TaskQueue) -> Block | None:
    """Return the block for the first limit that keeps the campaign's ready tasks from starting."""
    if not queue.ready_tasks():
        return None
    closed_by = look.gate.closed_by(queue)
    if StartLimit.GROUP in closed_by and (block := group_limit.by_steps(look, queue)):
        return block
    return next(filter(None, (_by_limit(look, queue, limit) for limit in closed_by)), None)


def _by_limit(look: Look, queue: TaskQueue, limit: StartLimit) -> Block | None:
    name, root, context = queue.campaign.name, queue.campaign.root, look.context
    match limit:
        case StartLimit.SUPPLIER:
            supplier = look.of.step_manager.awaited_suppliers[root]
            others = makers(look, supplier)
            return kinds.STEPS_SUPPLIER(
                name, others, sure=False, supplier=supplier.name, blockers=[]
            )
        case StartLimit.DESTINATION:
            return undelivered(queue)
        case StartLimit.REDO:
            return kinds.REDO_PENDING(name, sure=False, what="a redo")
        case StartLimit.STEPS:
            return _by_steps(look, queue)
        case StartLimit.NODES if any(node.output_full for node in context.nodes):
            return kinds.NODES_FULL(name, shortage=shortage(context), cures=_ways_to_room(look))
        case StartLimit.NODES:
            return kinds.NODES_AWAY(name, shortage=shortage(context), cures=ways_around(context))
        case StartLimit.GROUP:
            return by_group(look, queue)
        case StartLimit.MAX_RUNNING:
            return kinds.MAX_RUNNING(name, tasks=queue.load, most=queue.max_running)
        case StartLimit.NEW_LEADER if queue.slots:
            return kinds.NEW_LEADER(name)
    return None  # the phase and the breaker block a campaign whether or not it has ready tasks


def undelivered(queue: TaskQueue) -> Block:
    place = queue.campaign.destination
    urls = " and ".join(place.urls) if place else "its destination"
    return kinds.UNDELIVERED(
        queue.campaign.name,
        urls=urls,
        archives=bool(place and place.tape_urls),
        on_trial=queue.campaign.on_trial,
    )


def _by_steps(look: Look, queue: TaskQueue) -> Block:
    name, root, production = queue.campaign.name, queue.campaign.root, look.of.step_manager
    if queue.runs and not any(root.facts.counts[TaskState.COMMITTED :]):
        return kinds.FIRST_OUTPUTS(name)
    readers, (leftovers, example) = readers_of(look, root), production.leftovers(root)
    if leftovers and not queue.runs and all(production.readers[it.id].starved for it in readers):
        return kinds.LEFTOVERS(name, root=root.name, outputs=leftovers, example=example)
    onlookers = [it.name for it, _ in live_readers(root) if it.id in root.facts.onlookers]
    if not root.spec.intermediate or consumers(root, root.facts.onlookers):
        onlookers = []
    if onlookers or not readers:
        return kinds.NO_STEP(name, sure=not queue.runs, root=root.name, onlookers=onlookers)
    return kinds.STEPS(name, readers, is_idle=not queue.runs)


def by_group(look: Look, queue: TaskQueue) -> Block:
    """Return the block of a campaign whose group has filled its part of the output area."""
    if held := group_limit.too_small(look, queue):
        return held
    campaign, room, group_of = queue.campaign, look.of.group_room, look.catalog.group_of
    group = group_of(campaign)
    who = f"the group {group} keeps" if group else "the campaigns with no group keep"
    largest, sure = room.largest(group), not queue.runs
    cures = deletion.ways_to_room(largest)
    if passes_through(campaign.root) and room.room_to_start(campaign) > 0:
        kept_bytes = room.passing[group]
        return kinds.GROUP_PASSING(
            campaign.name, sure=sure, who=who, kept_bytes=kept_bytes, cures=cures
        )
    kept_bytes, most_bytes = room.kept_by_group()[group], room.limits_bytes()[group]
    by_quota = room.quota(group) == most_bytes
    steps = (step for root in largest for step in root.readers if not step.ended)
    return kinds.GROUP_OUTPUTS(
        campaign.name,
        sure=sure,
        who=who,
        group=by_quota and group,
        kept_bytes=kept_bytes,
        most_bytes=most_bytes,
        for_steps=by_quota and kept_bytes < most_bytes and bool(room.producing(group)),
        for_others=not by_quota,
        steps=[step.name for step in steps if group_of(step) != group],
        cures=cures,
    )


def by_short_of_room(look: Look, queue: TaskQueue) -> Block | None:
    """Return a block if attempts wait for room to store, which sick steps may be keeping."""
    campaign = queue.campaign
    short_of_room = [run for run in queue.short_of_room if run in queue.runs.get(run.task, ())]
    if not short_of_room:
        return None
    run = max(short_of_room, key=queue.short_of_room.__getitem__)
    readers = readers_of(look, campaign.root) if passes_through(campaign.root) else []
    return kinds.SHORT_OF_ROOM(
        campaign.name,
        readers if any(keeps_outputs(it) or it.stalled for it in readers) else [],
        task=campaign.tasks.names[run.task],
        size_bytes=queue.short_of_room[run],
        host=run.worker.host.name,
        more=len(short_of_room) - 1 or None,
        drops=bool(campaign.destination and campaign.destination.drop),
        to_retry=[it.campaign.name for it in readers if keeps_outputs(it)],
        cures=_ways_to_room(look),
    )


def _ways_to_room(look: Look) -> list[str]:
    return ways_to_tidy(look.context) + deletion.ways_to_room(deletion.candidates(look.catalog))
