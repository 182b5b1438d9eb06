"""A storage node as this leader sees it. Every part reads this, and only the roster writes."""

import math
from collections.abc import Callable, Collection
from dataclasses import dataclass, field

from carousel.core.catalog.node import Node
from carousel.core.interface import Peer
from carousel.core.peers.presence import DOWN, EXPIRED, UP, Presence


@dataclass(slots=True)
class Wait:
    """Something that waits for storage nodes to pass a barrier."""

    what: str  # for operators
    since: float
    nodes: Collection[int] | None  # None for all
    then: Callable[[], None]
    fence: bool  # it waits for the nodes' deletes to be over, and not for their news


@dataclass(slots=True, eq=False)
class LiveNode:
    facts: Node
    presence: Presence
    domain: str = ""  # its failure domain, as `domains.draw` has it now
    rack: str = ""  # likewise, which may be that of another node on its host
    granted_bytes: int = 0  # the share that it has confirmed, or a lower one sent since
    read_floor: int = 0  # likewise
    spared: list[int] = field(default_factory=list)  # as in SetShare
    usable_bytes: int = 0  # what may be placed on it: 0 unless it is up, and not draining
    target_bytes: int = 0  # the share that it is heading for, whether or not it is here
    disk_bytes: float = math.inf  # what its disk has room to stage, if that is less than its share
    output_bytes: int = 0
    output_limit_bytes: int = 0
    output_full: bool = False
    output_short_of_room: bool = False
    salvaging: bool = False  # as in OutputSpace
    # No delete from an earlier connection is in doubt: it has passed a barrier since, or they have
    # been written off.
    fenced: bool = False
    predecessor: int | None = None  # the incarnation that a newer one last took over from
    twin_refused_at: float = -math.inf
    twin_url: str = ""  # of the process that was refused then
    waits: dict[int, Wait] = field(default_factory=dict)  # by the token of a barrier that it owes

    @property
    def peer(self) -> Peer | None:
        return self.presence.peer

    @property
    def up(self) -> bool:
        return self.presence.state is UP

    @property
    def away(self) -> bool:
        """Suspect or down, and not written off."""
        return UP < self.presence.state < EXPIRED

    @property
    def given_up(self) -> bool:
        """Down or written off: nothing counts on its copies or its share."""
        return self.presence.state >= DOWN

    @property
    def has_no_news(self) -> bool:
        """Nothing counts on it, or it has yet to say hello and has no share to hold a copy in."""
        has_share = self.facts.share_bytes > 0 or not self.facts.share_known
        return self.given_up or not (self.presence.heard or has_share)

    @property
    def departing(self) -> bool:
        return self.facts.draining or self.presence.restarting

    @property
    def accepting(self) -> bool:
        return self.presence.state is UP and not self.facts.draining

    @property
    def writable(self) -> bool:
        return self.accepting and not self.output_full

    def spare(self, copies: list[int]) -> None:
        self.spared = copies
