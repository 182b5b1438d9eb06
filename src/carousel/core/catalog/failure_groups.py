"""A campaign's failures, counted by cause, host and cartridge."""

import heapq

from carousel.core.catalog.campaign import Campaign, FailureGroup

MAX_FAILURE_GROUPS = 100  # of each kind, for each campaign; the least recent go under OTHERS
MAX_BAD_INPUTS = 10_000  # likewise, of that kind: each is for its owner to mend
OTHERS = "(others)"


def add(campaign: Campaign, kind: str, key: str, more: FailureGroup) -> None:
    groups = campaign.facts.failure_groups.setdefault(kind, {})
    most = MAX_BAD_INPUTS if kind == "input" else MAX_FAILURE_GROUPS
    if key not in groups and len(groups) - (OTHERS in groups) >= most:
        by_age = ((groups[its].at, its) for its in groups if its != OTHERS)
        for _, its in heapq.nsmallest(most // MAX_FAILURE_GROUPS, by_age):
            oldest = groups.pop(its)
            oldest.count += groups[OTHERS].count if OTHERS in groups else 0
            groups[OTHERS] = oldest
    more.count += groups[key].count if key in groups else 0
    groups[key] = more
