"""What the output areas have room for. The core knows no output's size, and goes by the mean."""

import numpy as np

from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.state import COMMITTED
from carousel.core.context import Context
from carousel.core.outputs.needs import kept, pages
from carousel.core.peers.node import LiveNode
from carousel.errors import Conflict
from carousel.protocol.storage import FREE_AGAIN_FRACTION, OUTPUT_COPIES, ROW_BYTES
from carousel.units import size

# Of the room that other outputs leave. The rest is for running attempts, and for other campaigns.
UNDELIVERED_SHARE = 0.5


def mean_bytes(campaign: Campaign) -> float:
    made = sum(campaign.facts.counts[COMMITTED:])
    return campaign.facts.output_bytes / max(1, made) + ROW_BYTES


def capacity_bytes(nodes: list[LiveNode]) -> float:
    """The second copy of an output is on another node, however large the largest is."""
    limits = sorted([node.output_limit_bytes for node in nodes])
    return min(sum(limits) / OUTPUT_COPIES, sum(limits[:-1]))


def fills_its_part(context: Context, waiting_bytes: float) -> bool:
    """Whether so much that waits for a destination is all that one campaign may have."""
    nodes = [node for node in context.nodes if node.accepting]
    used_bytes = sum([node.output_bytes for node in nodes]) / OUTPUT_COPIES
    left_bytes = FREE_AGAIN_FRACTION * capacity_bytes(nodes) - max(used_bytes - waiting_bytes, 0)
    return waiting_bytes > max(UNDELIVERED_SHARE * left_bytes, 0)


def ways_to_tidy(context: Context) -> list[str]:
    names = [context.nodes[node].facts.name for node, its in context.forgotten.items() if its]
    return [f"carousel node tidy {name}" for name in sorted(names)]


def review_drain(context: Context, node: LiveNode) -> None:
    """A drain that fills the other nodes never ends, and stops all dispatch even once undone."""
    good = [each for each in context.nodes if each.facts.standing == "good"]
    leaving = [each for each in good if each is node or each.facts.draining]
    staying = [each for each in good if each not in leaving]
    if not all(each.output_limit_bytes for each in staying):  # this leader has yet to hear of it
        return
    rooms = [max(FREE_AGAIN_FRACTION * n.output_limit_bytes - n.output_bytes, 0) for n in staying]
    room_bytes, moving_bytes = int(sum(rooms)), sum(each.output_bytes for each in leaving)
    if moving_bytes > room_bytes:  # with their spares, which do not move
        held_bytes = _held_bytes(context, [each.facts.id for each in leaving])
        moving_bytes = min(moving_bytes, held_bytes)
    if moving_bytes > room_bytes:
        raise Conflict(
            f"about {size(moving_bytes)} of outputs would have to move, and the other nodes have "
            f"room for {size(room_bytes)}: add a node, or delete outputs, before draining "
            f"{node.facts.name}"
        )


def _held_bytes(context: Context, nodes: list[int]) -> int:
    total_bytes = 0.0
    for campaign in context.catalog.campaigns:
        for page in pages(campaign):
            holders = campaign.holders[page][kept(campaign, page)]
            total_bytes += np.count_nonzero(np.isin(holders, nodes)) * mean_bytes(campaign)
    return int(total_bytes)
