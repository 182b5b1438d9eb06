"""Keeps outputs that wait for a step from taking the room that the step needs for its own, and
those that wait for a destination from taking the room of other campaigns.

The leader paces their campaign by the sizes that it has seen. Only a node sees a size before the
bytes are stored, so the bound is kept here.
"""

from collections import Counter

from carousel.errors import NoRoom
from carousel.protocol.storage import FREE_AGAIN_FRACTION, ROW_BYTES, PaceOutputs

UNDELIVERED_FRACTION = 0.6  # a little more than that at which the leader starts no more tasks


class Pacing:
    def __init__(self) -> None:
        self._families: dict[int, list[int]] = {}  # by each of its campaigns
        self._share = 1.0
        self._undelivered: set[int] = set()
        self.stored: dict[int, int] = {}  # bytes by campaign, since it was first paced
        self.arriving: Counter[int] = Counter()  # bytes by campaign, paced or not

    def follow(self, order: PaceOutputs) -> None:
        self._families = {campaign: family for family in order.families for campaign in family}
        self._share, self._undelivered = order.share, set(order.undelivered)

    def check(self, campaign: int, size: int, used_bytes: int, limit_bytes: int) -> None:
        """One output is always let in, so that even the largest can pass."""
        if campaign in self._undelivered:
            stored_bytes = self.stored.get(campaign, 0)
            own_bytes = stored_bytes + self.arriving[campaign]
            left_bytes = FREE_AGAIN_FRACTION * limit_bytes - (used_bytes - stored_bytes)
            if own_bytes and own_bytes + size + ROW_BYTES > UNDELIVERED_FRACTION * left_bytes:
                raise NoRoom("outputs that wait for their destination fill their part of the area")
        if not (family := self._families.get(campaign)):
            return
        own_bytes = sum([self.stored.get(c, 0) + self.arriving[c] for c in family])
        others_bytes = used_bytes - sum([self.stored.get(c, 0) for c in self._families])
        if own_bytes and own_bytes + size > self._share * (limit_bytes - others_bytes):
            raise NoRoom("outputs that wait for a step fill their part of the output area")
