"""Finds the patterns of a step that match nothing in all its parent's outputs.

Nothing is stored. Once the parent has ended, its outputs are searched for the patterns that this
leader has not seen matched. The first batch mostly settles it.
"""

import numpy as np

from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.records import TaskState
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
        self._cursor: int | None = None  # the search's next key; None until the parent has ended
        self._reading = self.searching = False
        self.configure()

    def configure(self) -> None:
        """A step in which no pattern matches ends with no task, so one pattern needs no search."""
        campaign, patterns = self._campaign, set(self._selection.reading.files)
        is_checked = campaign.facts.declared.strict_inputs and not campaign.is_sample
        self._unmatched = Unmatched(sorted(patterns) if is_checked and len(patterns) > 1 else ())
        self._all, self._cursor = len(patterns), None

    @property
    def in_doubt(self) -> bool:
        return bool(self._unmatched.patterns)

    @property
    def unmatched(self) -> list[str]:
        """Return the patterns that are known to match nothing, if some other pattern matches."""
        is_known = self._cursor is not None and not self.searching
        patterns = self._unmatched.patterns
        return list(patterns) if is_known and len(patterns) < self._all else []

    def note(self, commit: Commit) -> None:
        if self.in_doubt and (chosen := self._selection.of(commit)):
            self._unmatched.strike_off(one.file.name for one in chosen)
            self._unmatched.strike_off(commit.tree.empty_folders)

    def advance(self, parent: Campaign, *, parent_has_ended: bool) -> None:
        if not (parent_has_ended and self.in_doubt) or self._campaign.ended:
            self._cursor, self.searching = None, False
            return
        self._cursor, count = self._cursor or 0, parent.versions.count
        if self._cursor < count and not self._reading:
            self._cursor = self._search(parent, self._cursor)
        self.searching = self.in_doubt and self._cursor < count

    def _search(self, parent: Campaign, first: int) -> int:
        """Look at a batch of outputs, and return the first key that has not been looked at."""
        end = min(first + BATCH_OUTPUTS, parent.versions.count)
        keys = np.arange(first, end, dtype=np.int32)
        keys = keys[parent.versions.states(keys) == TaskState.COMMITTED]
        known, files = self._listings.known, 0
        for place, key in enumerate(keys.tolist()):
            if key not in known and self.in_doubt:
                self._reading = True
                self._listings.look_up(keys[place:], self._read)
                return int(key)
            if files > BATCH_FILES or not self.in_doubt:
                end = key
                break
            self.note(known[key])
            files += known[key].weight
        self._context.wake(self._context.now)
        return end

    def _read(self) -> None:
        self._reading = False
