"""Knows roughly how every campaign stands, so that `status` can count and page without a pass.

A campaign's full figures take some hundred times as long as a glance at its facts. So the census
glances at those that a record has changed, and takes over the state of each row that is worked out.
Nothing here affects a decision.
"""

import heapq
from collections import Counter
from collections.abc import Callable, Iterable, Sequence
from itertools import compress, islice
from typing import Any

from carousel.core.catalog import account, doubts
from carousel.core.catalog.campaign import Campaign, with_all_made_from
from carousel.core.catalog.claims import unfinished_supplier
from carousel.core.catalog.records import Phase, TaskState
from carousel.core.catalog.state import Catalog
from carousel.core.outputs.deletion import scope
from carousel.protocol import patterns
from carousel.protocol.status import ENDED, CampaignQuery, CampaignState, CampaignStatus

PHASES: dict[Phase, CampaignState] = {
    Phase.QUEUED: "queued",
    Phase.ASIDE: "aside",
    Phase.SUSPENDED: "suspended",
}


def state_by_phase(campaign: Campaign) -> CampaignState:
    """Return the state of an unfinished campaign whose block gives none."""
    facts = campaign.facts
    if campaign.ended:
        return "running"  # a step whose parent may yet make further outputs
    if facts.paused and (
        campaign.active or (facts.phase == Phase.QUEUED and unfinished_supplier(campaign))
    ):
        return "paused"
    if campaign.active and campaign.waiting_tasks and not campaign.unfinished:
        return "queued"
    return PHASES.get(facts.phase, "running")


class Census:
    def __init__(self, catalog: Catalog, is_delivering: Callable[[Campaign], bool]) -> None:
        self._catalog, self._is_delivering = catalog, is_delivering
        self._seen = catalog.changes.count
        # These have changed since their last glance.
        self._due = {campaign.id: None for campaign in catalog.unsealed()}
        self._states: list[CampaignState | None] = [
            ("cancelled" if it.label.cancelled else "done") if it.sealed else None
            for it in catalog.campaigns
        ]
        self.counts = Counter[CampaignState](filter(None, self._states))
        # The one that was examined longest ago comes first. Each has its rank by size.
        self.unfinished: dict[int, tuple[int, int]] = {}
        self.ended_names = {it.name for it in compress(catalog.campaigns, self._states)}

    def catch_up(self, most: int | None = None) -> bool:
        """Glance at the campaigns that have changed, or at `most` of them. Say if any are left."""
        changes, campaigns = self._catalog.changes, self._catalog.campaigns
        self._due |= dict.fromkeys(changes.since(self._seen))
        self._seen = changes.count
        self._states += [None] * (len(campaigns) - len(self._states))
        for number in list(islice(self._due, most)):
            del self._due[number]
            for campaign in with_all_made_from(campaigns[number]):
                self._set(campaign, self._glance(campaign))
        return bool(self._due)

    def examined(self, rows: Iterable[CampaignStatus]) -> None:
        for row in rows:
            campaign = self._catalog.campaign(row.name)
            self.unfinished.pop(campaign.id, None)
            self._set(campaign, row.pending or row.state)

    def select(self, query: CampaignQuery, troubled: Iterable[int]) -> tuple[list[int], int]:
        """Return the ids on the query's page, and how many campaigns match it.

        The most urgent of `troubled` come first.
        """
        catalog, end = self._catalog, query.offset + query.limit
        matching = self._matching(query)
        if query.sort != "urgent":
            key = _key(catalog, query.sort)
            ordered = sorted(matching, key=key) if key else matching
            page = ordered[::-1] if query.sort == "newest" else ordered
            return list(page[query.offset : end]), len(matching)
        wanted = matching if isinstance(matching, range) else set(matching)
        sizes: Iterable[tuple[int, int]] = self.unfinished.values()
        if wanted is not matching:
            sizes = (rank for rank in sizes if rank[1] in wanted)
        chosen = dict.fromkeys(number for number in troubled if number in wanted)
        chosen |= dict.fromkeys(number for _, number in heapq.nsmallest(end, sizes))
        chosen |= dict.fromkeys(islice((n for n in reversed(matching) if n not in chosen), end))
        return sorted(islice(chosen, query.offset, end)), len(matching)

    def _matching(self, query: CampaignQuery) -> Sequence[int]:
        """Return their ids in order."""
        catalog, campaigns = self._catalog, self._catalog.campaigns
        found: Sequence[int] = range(len(campaigns))
        if query.state == "unfinished":
            found = sorted(self.unfinished)
        elif query.state:
            states = ENDED if query.state == "ended" else (query.state,)
            found = [number for number in found if self._states[number] in states]
        if query.owner is not None:
            found = [n for n in found if catalog.owner_of(campaigns[n]) == query.owner]
        if query.group is not None:
            found = [n for n in found if catalog.group_of(campaigns[n]) == query.group]
        if patterns.has_wildcard(search := query.search):
            found = [n for n in found if patterns.matches(campaigns[n].name, search)]
        elif part := search.lower():
            found = [n for n in found if part in campaigns[n].name.lower()]
        return found

    def _set(self, campaign: Campaign, state: CampaignState) -> None:
        self._states += [None] * (campaign.id + 1 - len(self._states))
        if before := self._states[campaign.id]:
            self.counts[before] -= 1
        self._states[campaign.id] = state
        self.counts[state] += 1
        if state in ENDED:
            self.unfinished.pop(campaign.id, None)
            self.ended_names.add(campaign.name)
        else:
            self.unfinished[campaign.id] = -campaign.tasks.count, campaign.id
            self.ended_names.discard(campaign.name)

    def _glance(self, campaign: Campaign) -> CampaignState:
        """Like its account, a root is as far as its unfinished redos."""
        for member in campaign.family if campaign is campaign.root else [campaign]:
            if state := self._unfinished_state(member):
                return state
        return "cancelled" if campaign.facts.phase == Phase.CANCELLED else "done"

    def _unfinished_state(self, campaign: Campaign) -> CampaignState | None:
        facts = campaign.facts
        if campaign.held_by:
            return "held"
        if campaign.ended:
            if facts.half_redone or doubts.alarm(campaign):
                return "held"
            if self._is_delivering(campaign):
                return "delivering"
            return "running" if campaign.step and not account.is_final(campaign) else None
        state = state_by_phase(campaign)
        if state != "running" or (
            (facts.counts[TaskState.OPEN] or campaign.step) and not facts.on_hold
        ):
            return state
        return "held" if campaign.unfinished else "idle"


def _key(catalog: Catalog, sort: str) -> Callable[[int], Any] | None:
    campaigns = catalog.campaigns

    def progress(number: int) -> float:
        campaign = campaigns[number]
        redos = (it for it in scope(campaign)[1:] if not it.ended)
        done = sum(campaign.facts.counts[TaskState.COMMITTED :])
        return (done - sum(it.unfinished for it in redos)) / max(campaign.tasks.count, 1)

    keys: dict[str, Callable[[int], Any]] = {
        "name": lambda number: campaigns[number].name,
        "size": lambda number: -campaigns[number].facts.input_bytes,
        "priority": lambda number: -campaigns[number].facts.priority,
        "progress": progress,
        "failures": lambda number: -sum(it.facts.failures for it in scope(campaigns[number])),
    }
    return keys.get(sort)
