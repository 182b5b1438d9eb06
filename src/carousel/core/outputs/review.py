"""Brings the stored flaws of campaigns under review up to date: see catalog/standing.py.

It keeps nothing that a new leader needs. That one begins each review again, and records only the
pages that still differ.
"""

from collections.abc import Iterator

import numpy as np

from carousel.core.catalog import records as r
from carousel.core.catalog import standing
from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.records import TaskState
from carousel.core.context import Context

PAGES_PER_TURN = 8
CAMPAIGN_PAIRS = 16  # what a page costs of the allowance, however small it is


class Reviews:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._under_way: dict[int, tuple[int, Iterator[None]]] = {}  # by root, with its edition

    def advance(self) -> None:
        """A cause that changes during a review has it begin again."""
        context, due = self._context, self._context.catalog.site.under_review
        campaigns = context.catalog.campaigns
        while found := next((it for it in due.items() if not campaigns[it[0]].set_aside_by), None):
            number, edition = found
            if self._under_way.get(number, (0,))[0] != edition:
                work = self._review(campaigns[number])
                self._under_way[number] = edition, context.allowance.in_turns(work)
            for _ in self._under_way[number][1]:
                context.wake(context.now)
                return
            del self._under_way[number]
            context.record(r.ReviewEnded(context.now, number))

    def _review(self, root: Campaign) -> Iterator[float]:
        context, most = self._context, self._context.settings.portions.files
        for member in standing.makers_first(root):
            first = 0
            while first < member.tasks.count:
                end, pairs = _page(member, first, most)
                yield CAMPAIGN_PAIRS + context.allowance.whole * pairs / (PAGES_PER_TURN * most)
                self._review_page(member, first, end)
                first = end

    def _review_page(self, member: Campaign, first: int, end: int) -> None:
        context, new = self._context, np.zeros(end - first, np.uint8)
        made = np.flatnonzero(member.state[first:end] == TaskState.COMMITTED)
        new[made] = standing.derive(context.catalog, member, first + made)
        if len(at := np.flatnonzero(new != standing.flaws(member, slice(first, end)))):
            change = first + int(at[0]), new[at[0] : at[-1] + 1].tobytes()
            context.record(r.OutputsReviewed(context.now, member.id, *change))


def _page(member: Campaign, first: int, most: int) -> tuple[int, int]:
    """Return the end of the rows from `first` on that have about so many inputs, and how many."""
    rows = slice(first, min(first + most, member.tasks.count))
    if step := member.step:
        keys = step.key.values[rows]
        inputs = np.cumsum(step.starts.values[keys + 1] - step.starts.values[keys])
    else:
        offsets = member.tasks.offsets[first : rows.stop + 1]
        inputs = offsets[1:] - offsets[0]
    count = max(int(inputs.searchsorted(most, "right")), 1)
    return first + count, int(inputs[count - 1])
