"""Waiting for campaigns to end, through any outage of a cluster that is running."""

import asyncio
import difflib
import time
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass, field

from carousel.backoff import Backoff
from carousel.errors import NotFound, Unavailable
from carousel.protocol.status import CampaignStatus, Status

POLLS = Backoff(0.1, 1.0, factor=1.02)


@dataclass
class Wait:
    ask: Callable[[], Awaitable[Status]]
    never_up: Callable[[Unavailable], bool]
    watch: Callable[[list[CampaignStatus] | Unavailable], object]
    breaker_patience_s: float
    _failing_since: dict[str, float] = field(default_factory=dict)

    async def until_settled(self, names: Sequence[str]) -> list[CampaignStatus]:
        status, pause_s = await self._status(), POLLS.first_s
        names = names or _unfinished(status)
        while True:
            self.watch(latest := _with_roots(status, names))
            if not [campaign for campaign in latest if not self._settled(campaign)]:
                return latest
            await asyncio.sleep(pause_s)
            status, pause_s = await self._status(), POLLS.following(pause_s)

    async def _status(self) -> Status:
        while True:
            try:
                return await self.ask()
            except Unavailable as outage:
                if self.never_up(outage):
                    raise
                self.watch(outage)
            await asyncio.sleep(POLLS.last_s)

    def _settled(self, campaign: CampaignStatus) -> bool:
        if campaign.why.limit == "breaker":
            since = self._failing_since.setdefault(campaign.name, time.monotonic())
            return time.monotonic() - since >= self.breaker_patience_s
        self._failing_since.pop(campaign.name, None)
        return campaign.ending is not None


def named(status: Status, name: str) -> CampaignStatus:
    campaigns = {campaign.name: campaign for campaign in status.campaigns}
    if name not in campaigns:
        hint = "".join(f"; is it {n}?" for n in difflib.get_close_matches(name, campaigns, n=1))
        raise NotFound(f"there is no campaign named {name!r}{hint}")
    return campaigns[name]


def _with_roots(status: Status, names: Sequence[str]) -> list[CampaignStatus]:
    """Only its root can tell what became of the tasks that a later redo took over from a redo."""
    asked = [named(status, name) for name in names]
    roots = dict.fromkeys(c.redoes for c in asked if c.redoes and c.superseded)
    return asked + [named(status, root) for root in roots if root not in names]


def _unfinished(status: Status) -> list[str]:
    """Or, if all have ended, the latest: a quick campaign may end before anyone waits for it."""
    if not status.campaigns:
        raise NotFound("there is no campaign to wait for: `carousel submit` one")
    return [c.name for c in status.campaigns if not c.ended] or _latest(status)


def _latest(status: Status) -> list[str]:
    """A supplier stands for its step, and a redo for its root and the steps that it reached."""
    latest = head = max(status.campaigns, key=lambda campaign: campaign.submitted_at)
    while whole := head.redoes or head.supplies:
        head = named(status, whole)
    names = [head.name]
    for step in status.campaigns if latest.redoes else ():  # a parent comes before its steps
        if step.reads in names and (step.finished_at or 0) >= latest.submitted_at:
            names.append(step.name)
    return names
