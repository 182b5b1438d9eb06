"""Failure domains: the groups of storage nodes that may not hold both copies of one output.

The domains are the racks. If all nodes stand in one rack they are the hosts, and on one host each
node is a domain. A node that is away or full still counts, so an outage never weakens the rule.
"""

from collections.abc import Collection, Iterable, Sequence
from typing import Literal
from urllib.parse import urlsplit

from carousel.core.catalog.node import Node
from carousel.core.peers.node import LiveNode
from carousel.protocol.storage import OUTPUT_COPIES

Level = Literal["rack", "host", "storage node"]


def host_of(node: Node) -> str:
    """It is empty for a node that is known only by name, as after a restore."""
    return urlsplit(node.url).hostname or ""


def rack_of(node: Node) -> str:
    return node.rack or host_of(node)


def is_staying(node: Node) -> bool:
    """Say whether outputs belong on the node, once it is in reach and has room."""
    in_service = node.standing != "destroyed" and not node.draining
    return in_service and node.takes_outputs and bool(node.url)


def draw(nodes: Sequence[Node], leaving: Collection[int] = ()) -> tuple[Level, list[str]]:
    """Return what kind of thing a domain is, and each node's domain, once `leaving` are drained."""
    staying = [node for node in nodes if is_staying(node) and node.id not in leaving]
    racks, hosts = {rack_of(node) for node in staying}, {host_of(node) for node in staying}
    if len(racks) >= OUTPUT_COPIES and any(node.rack for node in staying):
        return "rack", [rack_of(node) or node.name for node in nodes]
    if len(hosts) >= OUTPUT_COPIES:
        return "host", [host_of(node) or node.name for node in nodes]
    return "storage node", [node.name for node in nodes]


def are_enough(nodes: Iterable[LiveNode]) -> bool:
    """Say whether these nodes could hold an output's copies between them."""
    return len({node.domain for node in nodes}) >= OUTPUT_COPIES
