"""The files of a parent's outputs. The catalog does not keep them, so they come from commits as
those happen, or else from the ledger.

An output may have thousands of files, so all work and memory here is bounded by files as well.
"""

from collections.abc import Callable
from functools import partial

import numpy as np
from numpy.typing import NDArray

from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.steps import Ints, any_in_runs
from carousel.core.context import Context
from carousel.core.interface import Commit, Lookup

# For one step of the core, and for one look in the ledger. The last output may pass the second.
BATCH_OUTPUTS, BATCH_FILES = 2_500, 20_000
# Past either, the oldest are forgotten, and looked up again if need be.
MAX_KNOWN, MAX_KNOWN_FILES = 200_000, 1_000_000
RETRY_S = 10.0


class Listings:
    def __init__(self, context: Context, parent: Campaign) -> None:
        self._context, self._parent = context, parent
        self.known: dict[int, Commit] = {}  # by key; only valid outputs
        self.trouble = ""  # why the ledger could not be read
        self._generation = 0
        self._files = 0  # no fewer than those that are known
        self._needed: list[int] = []  # keys of one task that takes many looks to know

    def learn(self, commits: dict[int, Commit]) -> None:
        self.known |= commits
        self._files += sum([commit.weight for commit in commits.values()])

    def forget(self) -> None:
        """Some outputs were superseded, so an answer that is on its way may be out of date."""
        self.known.clear()
        self._generation += 1

    def trim(self) -> None:
        if len(self.known) <= MAX_KNOWN and self._files <= MAX_KNOWN_FILES:
            return
        latest = list(self.known.items())[-MAX_KNOWN // 2 :]
        files = np.cumsum([0, *(commit.weight for _, commit in reversed(latest))])
        most = int(np.searchsorted(files, MAX_KNOWN_FILES // 2, side="right")) - 1
        needed = {key: self.known[key] for key in self._needed if key in self.known}
        self.known, self._files = needed | dict(latest[len(latest) - most :]), int(files[most])

    def at_hand(
        self,
        keys: Ints,
        counts: Ints,
        then: Callable[[], None],
        later: Callable[[], Ints] | None = None,
    ) -> NDArray[np.bool_] | None:
        """Of these runs of so many keys, some whose outputs are all known: a batch, and at least
        one. With None, the ledger is being asked for more, and `then` is called once it answers.

        A look costs the same for many outputs as for few, so it takes those wanted `later` too.
        """
        if not len(keys):
            return np.zeros(0, np.bool_)
        known, (distinct, from_end) = self.known, np.unique(keys[::-1], return_index=True)
        files = np.array([known[k].weight if k in known else -1 for k in distinct.tolist()])
        lacking, weights = distinct[files < 0], np.zeros(len(keys), np.int64)
        weights[len(keys) - 1 - from_end] = files.clip(0)  # so that an output's pieces go together
        whole, enough = ~any_in_runs(np.isin(keys, lacking), counts), weights.sum() >= BATCH_FILES
        if len(lacking) and not (enough and whole.any()):
            if enough:
                self._needed = keys[: counts[0]].tolist()
                lacking = np.intersect1d(lacking, self._needed)
            elif later:  # only higher keys, since a full answer leaves out the highest
                further = np.array([it for it in later().tolist() if it not in known], np.int32)
                lacking = np.r_[lacking, further[further > lacking[-1]]]
            self.look_up(lacking.astype(np.int32), then)
            return None
        weights = np.add.reduceat(weights, np.cumsum(counts) - counts) * whole
        return np.asarray(whole & (np.cumsum(weights) - weights < BATCH_FILES))

    def look_up(self, keys: Ints, then: Callable[[], None]) -> None:
        """They must have valid outputs. By the call of `then`, most likely a batch is known."""
        members = list(self._parent.versions.locate(keys))
        left, generation, context = len(members), self._generation, self._context

        def answered(member: Campaign, commits: list[Commit] | str) -> None:
            nonlocal left
            left -= 1
            self.trouble = commits if isinstance(commits, str) else ""
            if not isinstance(commits, str) and generation == self._generation:
                rows = np.array([commit.task for commit in commits], np.int32)
                its = self._parent.versions.keys(member, rows).tolist()
                self.learn(dict(zip(its, commits, strict=True)))
            if not left:
                context.timers.set(context.now + RETRY_S * bool(self.trouble), then)

        for member, _, rows in members:
            lookup = Lookup(member.id, np.sort(rows), partial(answered, member), BATCH_FILES)
            context.ready.lookups.append(lookup)
