"""What ends one leader's term must not end every next one.

A failed term can append nothing, so its coordinator remembers the campaign, and tells the others
when they poll it. A leader that knows of two such terms begins by setting that campaign aside.
"""

import time
from collections import defaultdict
from collections.abc import Iterable

from carousel.coordinator import subjects, troubles
from carousel.core.catalog import records as r
from carousel.core.catalog.state import Catalog
from carousel.protocol.base import first_id
from carousel.protocol.status import FailedTerm

FAILURES = 2  # a new term cures any fault that lay only in the last one's soft state
REMEMBERED_S = 3_600
MAX_CAUSE_CHARACTERS = 300


class FailedTerms:
    def __init__(self) -> None:
        self._at: dict[FailedTerm, float] = {}

    def own(self) -> list[FailedTerm]:
        self._at = {it: at for it, at in self._at.items() if time.monotonic() < at + REMEMBERED_S}
        return list(self._at)

    def note(self, catalog: Catalog, epoch: int, bug: Exception) -> bool:
        """Say whether a campaign was its subject."""
        if not (root := subjects.of_error(catalog, bug)):
            return False
        cause = troubles.report(root.name, bug)[:MAX_CAUSE_CHARACTERS]
        if aside := root.set_aside_by:  # so the work began further up
            root = aside.step.parent if aside.step else None
        if root:
            self._at[FailedTerm(epoch=epoch, campaign=root.name, cause=cause)] = time.monotonic()
        return True

    def records(self, catalog: Catalog, epoch: int, others: Iterable[FailedTerm]) -> list[r.Record]:
        """Return those with which this term begins. No failure counts towards two of them."""
        by_campaign = defaultdict[int, list[FailedTerm]](list)
        for it in sorted({*self.own(), *others}, key=lambda it: it.epoch):
            is_spent = first_id(it.epoch) < catalog.site.set_aside_floor
            if it.campaign in catalog.campaign_ids and not is_spent:
                by_campaign[catalog.campaign_ids[it.campaign]].append(it)
        return [
            r.SetAside(time.time(), number, its[-1].cause, first_id(epoch))
            for number, its in by_campaign.items()
            if len(its) >= FAILURES
        ]
