"""Failure domains: the groups of storage nodes that may not hold both copies of one output.

`racks` draws them. A node that is away or full still counts, so an outage never weakens the rule.
"""

from collections.abc import Collection, Iterable, Sequence
from urllib.parse import urlsplit

from carousel.core.catalog.node import Node
from carousel.core.peers import racks
from carousel.core.peers.node import LiveNode
from carousel.protocol.storage import OUTPUT_COPIES


def host_of(node: Node) -> str:
    """It is empty for a node that is known only by name, as after a restore."""
    return urlsplit(node.url).hostname or ""


def racks_of(nodes: Sequence[Node]) -> list[str]:
    return racks.of(_places(nodes))


def is_staying(node: Node) -> bool:
    """Say whether outputs belong on the node, once it is in reach and has room."""
    in_service = node.standing != "destroyed" and not node.draining
    return in_service and node.takes_outputs and bool(node.url)


def draw(nodes: Sequence[Node], leaving: Collection[int] = ()) -> tuple[racks.Level, list[str]]:
    """Return what kind of thing a domain is, and each node's domain, once `leaving` are drained."""
    return racks.domains(_places(nodes, leaving))


def of_disks(nodes: Sequence[Node]) -> list[str]:
    """Return each node's domain, where every disk counts, whether or not outputs belong on it."""
    return racks.domains([it._replace(counts=bool(it.host or it.rack)) for it in _places(nodes)])[1]


def _places(nodes: Sequence[Node], leaving: Collection[int] = ()) -> list[racks.Place]:
    return [
        racks.Place(it.name, host_of(it), it.rack, is_staying(it) and it.id not in leaving)
        for it in nodes
    ]


def are_enough(nodes: Iterable[LiveNode]) -> bool:
    """Say whether these nodes could hold an output's copies between them."""
    return len({node.domain for node in nodes}) >= OUTPUT_COPIES
