"""The files of a parent's outputs. The catalog does not keep them, so they come from commits as
those happen, or else from the ledger.
"""

from collections.abc import Callable
from functools import partial

import numpy as np

from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.steps import Ints
from carousel.core.context import Context
from carousel.core.interface import Commit, Lookup

BATCH_OUTPUTS = 2_500  # for one step of the core, and for one look in the ledger
MAX_KNOWN = 200_000  # past it, the oldest are forgotten, and looked up again if need be
RETRY_S = 10.0


class Listings:
    def __init__(self, context: Context, parent: Campaign) -> None:
        self._context, self._parent = context, parent
        self.known: dict[int, Commit] = {}  # by key; only valid outputs
        self.trouble = ""  # why the ledger could not be read
        self._generation = 0

    def forget(self) -> None:
        """Some outputs were superseded, so an answer that is on its way may be out of date."""
        self.known.clear()
        self._generation += 1

    def trim(self) -> None:
        if len(self.known) > MAX_KNOWN:
            self.known = dict(list(self.known.items())[-MAX_KNOWN // 2 :])

    def look_up(self, keys: Ints, then: Callable[[], None]) -> None:
        """They must have valid outputs. By the call of `then`, most likely all are known."""
        members = list(self._parent.versions.locate(keys))
        left, generation, context = len(members), self._generation, self._context

        def answered(member: Campaign, commits: list[Commit] | str) -> None:
            nonlocal left
            left -= 1
            self.trouble = commits if isinstance(commits, str) else ""
            if not isinstance(commits, str) and generation == self._generation:
                rows = np.array([commit.task for commit in commits], np.int32)
                its = self._parent.versions.keys(member, rows).tolist()
                self.known.update(zip(its, commits, strict=True))
            if not left:
                context.timers.set(context.now + RETRY_S * bool(self.trouble), then)

        for member, _, rows in members:
            lookup = Lookup(member.id, np.sort(rows), partial(answered, member), superseded=False)
            context.ready.lookups.append(lookup)
