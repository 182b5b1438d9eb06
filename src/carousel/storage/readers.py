"""Who may read outputs and staged files: the operator, and the holders of valid named tokens.

They show a stand-in for their token, which is good for nothing else.
"""

import math
import time
from collections.abc import Iterable

from carousel.config import Site
from carousel.errors import Forbidden, Unavailable
from carousel.net import renewal, security
from carousel.net.security import Identity

# A node that is cut off would not hear of a revocation. This is long enough for a failover.
LAPSE_S = 60


def _stand_ins(digests: Iterable[str]) -> frozenset[str]:
    return frozenset(security.digest(security.fetch_token(digest)) for digest in digests)


class Readers:
    def __init__(self, site: Site) -> None:
        self._roles = renewal.Roles(site)
        self._digests = self._getters = frozenset[str]()
        self._lapse_at = -math.inf

    def update(self, digests: list[str], getters: list[str]) -> None:
        self._getters = _stand_ins(getters)
        self._digests, self._lapse_at = _stand_ins(digests), math.inf

    def cut_off(self) -> None:
        self._lapse_at = min(self._lapse_at, time.monotonic() + LAPSE_S)

    def identify(self, token: str) -> Identity:
        """On a storage node, reading is all that an operator may do."""
        digest = security.digest(token)
        if digest in _stand_ins(self._roles.digests("operator")):
            return Identity("operator")
        if time.monotonic() > self._lapse_at:
            raise Unavailable("the storage node has not heard from a leader whose tokens are valid")
        if digest not in self._digests:
            raise Forbidden("the token has been revoked, or is not one of this cluster's")
        return Identity("operator" if digest in self._getters else "reader", digest)
