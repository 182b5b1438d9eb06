"""Finds the patterns of a step that have matched nothing in its parent's outputs so far.

Such a pattern may be misspelt, so the step runs no task meanwhile. Nothing is stored: each leader
searches the outputs, and the first batch mostly settles it. See journal/whole-results.md.
"""

from collections.abc import Iterable

import numpy as np

from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.records import TaskState
from carousel.core.catalog.succession import required_patterns
from carousel.core.context import Context
from carousel.core.interface import Commit
from carousel.core.steps.listings import BATCH_FILES, BATCH_OUTPUTS, Listings
from carousel.core.steps.selection import Selection
from carousel.protocol.patterns import Unmatched


class Matches:
    def __init__(
        self, context: Context, campaign: Campaign, selection: Selection, listings: Listings
    ) -> None:
        self._context, self._campaign = context, campaign
        self._selection, self._listings = selection, listings
        self._reading = self.parent_has_ended = False
        self.configure()

    def configure(self) -> None:
        """A step in which no pattern matches ends with no task, so one pattern needs no search."""
        reading = self._selection.reading
        is_checked = self._campaign.facts.declared.strict_inputs and len(set(reading.files)) > 1
        self._unmatched = Unmatched(required_patterns(self._campaign) if is_checked else ())
        self._has_files = False  # some pattern has matched
        self._cursor: int | None = 0  # the search's next key. Later commits are noted as they come

    @property
    def searching(self) -> bool:
        return bool(self._unmatched.patterns) and self._cursor is not None

    @property
    def unmatched(self) -> list[str]:
        """Return the patterns that match no output so far, if some other pattern matches."""
        return list(self._unmatched.patterns) if self._has_files and self._cursor is None else []

    @property
    def in_doubt(self) -> bool:
        """Say whether a task would perhaps lack files that its owner means it to have."""
        return bool(self._unmatched.patterns) and (self._has_files or self._cursor is not None)

    def note(self, commits: Iterable[Commit]) -> None:
        for commit in commits if self._unmatched.patterns else ():
            if chosen := self._selection.of(commit):
                self._has_files = True
                self._unmatched.strike_off(one.file.name for one in chosen)
                self._unmatched.strike_off(commit.tree.empty_folders)

    def advance(self, parent: Campaign, *, parent_has_ended: bool) -> None:
        self.parent_has_ended = parent_has_ended
        if not self.searching or self._campaign.ended or self._reading:
            return
        first, count = self._cursor or 0, parent.versions.count
        end = self._search(parent, first) if first < count else count
        self._cursor = end if end < count else None

    def _search(self, parent: Campaign, first: int) -> int:
        """Look at a batch of outputs, and return the first key that has not been looked at."""
        end = min(first + BATCH_OUTPUTS, parent.versions.count)
        keys = np.arange(first, end, dtype=np.int32)
        keys = keys[parent.versions.states(keys) == TaskState.COMMITTED]
        known, files = self._listings.known, 0
        for place, key in enumerate(keys.tolist()):
            if key not in known and self.searching:
                self._reading = True
                self._listings.look_up(keys[place:], self._read)
                return int(key)
            if files > BATCH_FILES or not self.searching:
                end = key
                break
            self.note([known[key]])
            files += known[key].weight
        self._context.wake(self._context.now)
        return end

    def _read(self) -> None:
        self._reading = False
