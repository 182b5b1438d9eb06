"""Says which failure domains can take no outputs, and what an operator can do about it."""

from carousel.core.context import Context
from carousel.core.peers import domains
from carousel.protocol.storage import OUTPUT_COPIES

MAX_NAMED = 5


def shortage(context: Context) -> str:
    """Explain why outputs have nowhere to go, given that fewer than two domains take them."""
    level, _ = domains.draw(context.catalog.site.nodes)
    if level == "storage node":
        return "fewer than two storage nodes have room for outputs"
    serving = {node.domain for node in context.nodes if node.writable}
    lacking = [
        f"{node.facts.name} in {node.domain} is {'full' if node.up else 'away'}"
        for node in context.nodes
        if node.domain not in serving and domains.is_staying(node.facts)
    ]
    named = ", ".join(lacking[:MAX_NAMED]) + ", and more" * (len(lacking) > MAX_NAMED)
    return f"fewer than two {level}s have a storage node with room for outputs ({named})"


def ways_around(context: Context) -> list[str]:
    """Return the drains that would let the one domain that takes outputs have both copies."""
    serving = [node for node in context.nodes if node.writable]
    if len(serving) < OUTPUT_COPIES:
        return []
    staying = [node for node in context.nodes if domains.is_staying(node.facts)]
    others = [node for node in staying if node.domain != serving[0].domain]
    if any(node.up for node in others):
        return []
    return sorted(f"carousel node drain {node.facts.name}" for node in others)
