"""A storage node as this leader sees it. Every part reads this, and only the roster writes."""

import math
from collections.abc import Callable, Collection
from dataclasses import dataclass, field

from carousel.core.catalog.state import Node
from carousel.core.interface import Peer


@dataclass(slots=True)
class Wait:
    """Something that waits for storage nodes to pass a barrier."""

    what: str  # for operators
    since: float
    nodes: Collection[int] | None  # None for all
    then: Callable[[], None]


@dataclass(slots=True, eq=False)
class LiveNode:
    facts: Node
    peer: Peer | None = None
    last_peer: Peer = -1
    granted_bytes: int = 0  # the share that the node is known to have in force
    usable_bytes: int = 0  # what may be placed on it: 0 while it is out of reach or draining
    target_bytes: int = 0  # the share that it is heading for, whether or not it is here
    output_bytes: int = 0
    output_limit_bytes: int = 0
    output_full: bool = False
    # It has passed a barrier in this term, so no earlier leader's delete can still take effect.
    fenced: bool = False
    waits: dict[int, Wait] = field(default_factory=dict)  # by the token of a barrier that it owes
    away_since: float = 0.0
    write_off_at: float = math.inf  # never while it is here, or while most nodes are away
    # Since when it has sent nothing. Its connection may yet live, so no grace runs for this.
    silent_since: float | None = None

    @property
    def away(self) -> bool:
        return self.peer is None and self.facts.standing == "good"

    @property
    def out_of_reach(self) -> bool:
        """Away, or silent."""
        return self.facts.standing == "good" and (self.peer is None or self.silent)

    @property
    def silent(self) -> bool:
        return self.silent_since is not None

    @property
    def accepting(self) -> bool:
        return self.peer is not None and self.silent_since is None and not self.facts.draining

    @property
    def writable(self) -> bool:
        return self.accepting and not self.output_full
