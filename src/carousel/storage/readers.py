"""The named tokens that may read outputs, as the leader last gave them."""

import math
import time

from carousel.errors import Forbidden, Unavailable
from carousel.net import security
from carousel.net.security import Identity

# A node that is cut off would not hear of a revocation. This is long enough for a failover.
LAPSE_S = 60


class Readers:
    def __init__(self) -> None:
        self._digests: frozenset[str] = frozenset()
        self._lapse_at = -math.inf

    def update(self, digests: list[str]) -> None:
        self._digests, self._lapse_at = frozenset(digests), math.inf

    def cut_off(self) -> None:
        self._lapse_at = min(self._lapse_at, time.monotonic() + LAPSE_S)

    def identify(self, token: str) -> Identity:
        """On a storage node, reading outputs is all that an operator may do."""
        if time.monotonic() > self._lapse_at:
            raise Unavailable("the storage node has not heard from a leader whose tokens are valid")
        digest = security.digest(token)
        if digest not in self._digests:
            raise Forbidden("the token has been revoked, or is not one of this cluster's")
        return Identity("operator", digest)
