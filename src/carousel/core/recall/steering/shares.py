"""The parties' shares of the drives."""

import math
from collections import Counter, defaultdict

from carousel.core.context import Context
from carousel.core.recall.steering.needs import Party, Standing
from carousel.core.recall.steering.scale import Scale
from carousel.core.tasks.attempts import TaskQueue

HEAVY_HOURS = 3  # of all drives: the need of a heavy party, and the most arrears
LEAST_SHARE = 1e-6
FORGOTTEN_USE = 1e-4  # a party with no campaign and less use is forgotten


class Shares:
    def __init__(self, context: Context, scale: Scale) -> None:
        self._context, self._scale = context, scale
        self._parties: dict[tuple[object, ...], Party] = {}
        self._updated_at = context.now
        self._pooled_s = defaultdict[str, float](float)  # by group: its needs of 1 to 3 hours

    def party_of(self, queue: TaskQueue) -> Party:
        return self.party(queue.parties[1])

    def party(self, key: tuple[object, ...]) -> Party:
        """`key` is a group and an owner."""
        if key not in self._parties:
            self._parties[key] = Party(str(key[0]))
            self.divide()
        return self._parties[key]

    def need_s(self) -> float:
        return sum([party.need_s for party in self._parties.values()])

    def divide(self) -> None:
        """Groups that have no share of their own split the rest equally."""
        listed = self._context.catalog.site.groups.shares
        owners = Counter(party.group for party in self._parties.values())
        rest = (1 - math.fsum(listed.values())) / max(len(owners.keys() - listed.keys()), 1)
        for party in self._parties.values():
            party.share = max(listed.get(party.group, rest) / owners[party.group], LEAST_SHARE)

    def tick(self) -> None:
        """A party's arrears grow while the others hold more drives than its share leaves them.
        Drives are kept for it only if the last day as a whole has given it less than its share.
        """
        scale, parties = self._scale, self._parties
        elapsed_s = min(self._context.now - self._updated_at, scale.day_s)
        self._updated_at, most_s = self._context.now, HEAVY_HOURS * scale.hour_s
        busy = sum([party.drives for party in parties.values()])
        self._pooled_s.clear()
        for party in parties.values():
            self._pooled_s[party.group] += party.need_s * (scale.hour_s <= party.need_s < most_s)
        for key, party in list(parties.items()):
            party.use += (party.drives / scale.drives - party.use) * elapsed_s / scale.day_s
            short = party.share - 1 + (busy - party.drives) / scale.drives
            arrears_s = max(0, min(party.arrears_s + short * elapsed_s, most_s))
            party.arrears_s = arrears_s if party.need_s > scale.hour_s / 3600 else 0
            if party.arrears_s == most_s and party.use < party.share:
                party.kept = max(1, int(party.share * scale.drives))
            elif party.arrears_s < most_s / 2:
                party.kept = 0
            self.update(party)
            if not (party.campaigns or party.lent_bytes or party.use > FORGOTTEN_USE):
                del parties[key]
        self.divide()

    def update(self, party: Party) -> None:
        scale = self._scale
        use = (party.use + party.drives / scale.drives * scale.tick_s / scale.day_s) / party.share
        pooled_s = self._pooled_s[party.group] * (party.need_s >= scale.hour_s)
        if party.drives < party.kept:
            party.standing = Standing.IN_ARREARS, use
        elif max(party.need_s, pooled_s) >= HEAVY_HOURS * scale.hour_s:
            party.standing = Standing.HEAVY, use
        else:
            party.standing = Standing.LIGHT, 0
