"""What the output areas have room for. The core knows no output's size, and goes by the mean."""

from collections import Counter, defaultdict

import numpy as np
from numpy.typing import NDArray

from carousel.common.units import size
from carousel.core.context import Context
from carousel.core.outputs.replicas.needs import kept, pages
from carousel.core.peers import domains
from carousel.core.peers.node import LiveNode
from carousel.errors import Conflict
from carousel.protocol.storage import FREE_AGAIN_FRACTION, OUTPUT_COPIES

# Of the room that other outputs leave. The rest is for running attempts, and for other campaigns.
UNDELIVERED_FRACTION = 0.5


def capacity_bytes(nodes: list[LiveNode]) -> float:
    """The second copy of an output is in another domain, however large the largest is."""
    by_domain: Counter[str] = Counter()
    for node in nodes:
        by_domain[node.domain] += node.output_limit_bytes
    limits = sorted(by_domain.values())
    return min(sum(limits) / OUTPUT_COPIES, sum(limits[:-1]))


def fills_its_part(context: Context, waiting_bytes: float, share: float) -> bool:
    """Whether so much that waits for a destination is all that one campaign may have."""
    nodes = [node for node in context.nodes if node.accepting]
    used_bytes = sum([node.output_bytes for node in nodes]) / OUTPUT_COPIES
    left_bytes = FREE_AGAIN_FRACTION * capacity_bytes(nodes) - max(used_bytes - waiting_bytes, 0)
    return waiting_bytes > max(share * left_bytes, 0)


def ways_to_tidy(context: Context) -> list[str]:
    names = [context.nodes[node].facts.name for node, its in context.forgotten.items() if its]
    return [f"carousel node tidy {name}" for name in sorted(names)]


def review_drain(context: Context, node: LiveNode) -> None:
    """A drain that fills the other nodes never ends, and stops all dispatch even once undone.

    A node that this leader has yet to hear counts as having no room. Absent nodes are drained one
    by one, so a drain also passes if there is room for the outputs of them all.
    """
    good = [each for each in context.nodes if each.facts.standing == "good"]
    staying = [each for each in good if each is not node and not each.facts.draining]
    if not (shortfall := _shortfall(context, good, staying)):
        return
    present = [each for each in staying if each.up]
    if len(present) >= OUTPUT_COPIES and not _shortfall(context, good, present):
        return
    if unheard := [each.facts.name for each in staying if not each.presence.heard]:
        raise Conflict(
            f"the leader has yet to hear from {', '.join(unheard)}, so it cannot tell "
            f"whether the outputs of {node.facts.name} would fit: ask again once it has"
        )
    need, room = map(size, shortfall)
    raise Conflict(
        f"about {need} of outputs would have to move to nodes that have room for {room}: "
        f"add a node, or delete outputs, before draining {node.facts.name}"
    )


def _shortfall(
    context: Context, good: list[LiveNode], staying: list[LiveNode]
) -> tuple[int, int] | None:
    """Give the bytes that would not fit if only these nodes stayed, and the room for them."""
    leaving = [each for each in good if each not in staying]
    _, drawn = domains.draw(context.catalog.site.nodes, [each.facts.id for each in leaving])
    rooms, members = defaultdict[str, float](float), defaultdict[str, list[int]](list)
    for each in staying:
        free_bytes = FREE_AGAIN_FRACTION * each.output_limit_bytes - each.output_bytes
        rooms[drawn[each.facts.id]] += max(free_bytes, 0)
        members[drawn[each.facts.id]].append(each.facts.id)
    all_bytes = sum(rooms.values())
    most_bytes = sum(each.output_bytes if each.output_limit_bytes else np.inf for each in leaving)
    if most_bytes <= all_bytes - max(rooms.values(), default=0):
        return None
    # Spares do not move, and no domain takes an output of which it has, or gets, the other copy.
    beside = _moving_bytes(context, [each.facts.id for each in leaving])
    twice_bytes = sum(beside[each.facts.id] for each in leaving) / OUTPUT_COPIES
    needs = [(beside.sum(), all_bytes)]
    needs += [
        (beside[members[name]].sum() + twice_bytes, all_bytes - its) for name, its in rooms.items()
    ]
    for need_bytes, room_bytes in needs:
        if (need_bytes := min(need_bytes, most_bytes)) > room_bytes:
            return int(need_bytes), int(room_bytes)
    return None


def _moving_bytes(context: Context, leaving: list[int]) -> NDArray[np.float64]:
    """Of the copies on these nodes, by the id of the node with the other. The last is NO_NODE's."""
    beside = np.zeros(len(context.nodes) + 1)
    pairs, sizes = context.catalog.sealing.output_bytes.items()
    moving = np.isin(pairs, leaving)
    np.add.at(beside, pairs[:, ::-1][moving], sizes[moving.nonzero()[0]])
    for campaign in context.catalog.unsealed():
        for page in pages(campaign):
            holders = campaign.holders[page][kept(campaign, page)]
            others = holders[:, ::-1][np.isin(holders, leaving)] % len(beside)
            beside += np.bincount(others, minlength=len(beside)) * campaign.mean_output_bytes
    return beside
