"""Remembers which campaigns have changed, so that nobody has to look through all of them."""

from collections.abc import Iterable
from itertools import takewhile


class Changes:
    """A reader keeps the `count` of its last look, and asks what has changed since."""

    def __init__(self) -> None:
        self.count = 0
        self.saved = 0  # the count at the latest snapshot
        self._counts: dict[int, int] = {}  # at each campaign's latest change, in that order

    def note(self, campaigns: Iterable[int]) -> None:
        self.count += 1
        for campaign in campaigns:
            self._counts.pop(campaign, None)
            self._counts[campaign] = self.count

    def since(self, count: int) -> list[int]:
        """Return the ids of the campaigns that have been made or changed, lowest first."""
        later = takewhile(lambda pair: pair[1] > count, reversed(self._counts.items()))
        return sorted(campaign for campaign, _ in later)
