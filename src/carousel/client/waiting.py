"""Waiting for campaigns to end, through any outage of a cluster that is running."""

import asyncio
import time
from collections.abc import Awaitable, Callable, Collection, Sequence
from dataclasses import dataclass, field

from carousel.common.backoff import Backoff
from carousel.errors import NotFound, TooFast, Unavailable
from carousel.protocol.status import PAGE_CAMPAIGNS, CampaignQuery, CampaignStatus

POLLS = Backoff(0.1, 1.0, factor=1.02)
MAX_GAP_S = 3  # between two answers: any more was an outage, and says nothing of the tasks
MAX_PROBED_TASKS = 64  # probes thin out, so they would never get through many more

Ask = Callable[[CampaignQuery], Awaitable[list[CampaignStatus]]]


def has_hope(status: CampaignStatus, thorough: bool = True) -> bool:
    """Say whether a probe may yet close its breaker. A `thorough` caller waits for slow probes too,
    if the campaign has had a success and those can try all its tasks.
    """
    why, are_few = status.why, status.ready <= MAX_PROBED_TASKS
    may_try_all = thorough and status.committed > 0 and why.untried and are_few
    return why.probing or why.promising or may_try_all


@dataclass
class Wait:
    all_of: Ask
    page_of: Ask
    never_up: Callable[[Unavailable], bool]
    watch: Callable[[list[CampaignStatus] | Unavailable], object]
    breaker_patience_s: float
    awaits_probes: bool = True
    is_trial: bool = False
    # By campaign: for how long it has been seen to fail, and when it last was.
    _failing: dict[str, tuple[float, float]] = field(default_factory=dict)

    async def until_settled(self, names: Sequence[str]) -> list[CampaignStatus]:
        """Each poll asks about them all. If they are very many, only the first and last polls do,
        and the others about the first that are unsettled.
        """
        asked = dict.fromkeys(names or await self._unfinished())
        latest = {row.name: row for row in await self._with_roots(list(asked))}
        pause_s, whole = POLLS.first_s, True
        while True:
            self.watch(list(latest.values()))
            settled = {name for name, row in latest.items() if self._settled(row)}
            failing = {name for name in settled if latest[name].ending is None}
            settled |= behind_held(latest.values(), failing)
            settled |= behind_a_stuck_trial(latest.values()) if self.is_trial else set()
            unsettled = [name for name in latest if name not in settled]
            if whole and not unsettled:
                return list(latest.values())
            await asyncio.sleep(pause_s)
            pause_s = POLLS.following(pause_s)
            if whole := len(asked) <= PAGE_CAMPAIGNS or not unsettled:
                latest = {row.name: row for row in await self._with_roots(list(asked))}
            else:
                latest |= {r.name: r for r in await self._with_roots(unsettled[:PAGE_CAMPAIGNS])}

    async def _with_roots(self, names: list[str]) -> list[CampaignStatus]:
        """Only its root can tell what became of tasks that a later redo took from a redo."""
        rows = await self._ask(self.all_of, CampaignQuery(names=names))
        roots = dict.fromkeys(c.redoes for c in rows if c.redoes and c.superseded)
        more = [root for root in roots if root not in names]
        return rows + (await self._ask(self.all_of, CampaignQuery(names=more)) if more else [])

    async def _unfinished(self) -> list[str]:
        """Name the unfinished or, if none is, the latest: it may end before anyone waits."""
        if rows := await self._ask(self.all_of, CampaignQuery(state="unfinished")):
            return [row.name for row in rows]
        if not (rows := await self._ask(self.page_of, CampaignQuery(sort="newest", limit=1))):
            raise NotFound("there is no campaign to wait for: `carousel submit` one")
        return await self._stood_for(rows[0])

    async def _stood_for(self, latest: CampaignStatus) -> list[str]:
        """A supplier stands for its step, and a redo for its root and the steps that it reached."""
        head = latest
        while whole := head.redoes or head.supplies:
            (head,) = await self._ask(self.page_of, CampaignQuery(names=[whole]))
        names = [head.name]
        # A parent comes before its steps.
        for step in await self._ask(self.all_of, CampaignQuery()) if latest.redoes else ():
            if step.reads in names and (step.finished_at or 0) >= latest.submitted_at:
                names.append(step.name)
        return names

    async def _ask(self, ask: Ask, query: CampaignQuery) -> list[CampaignStatus]:
        while True:
            try:
                return await ask(query)
            except Unavailable as outage:
                if self.never_up(outage):
                    raise
                self.watch(outage)
            except TooFast as refusal:
                self.watch(Unavailable(str(refusal)))
            await asyncio.sleep(POLLS.last_s)

    def _settled(self, campaign: CampaignStatus) -> bool:
        if campaign.why.limit == "breaker":
            now = time.monotonic()
            seen_s, then = self._failing.get(campaign.name, (0, now))
            is_promising = self.awaits_probes and campaign.why.promising
            seen_s = 0 if is_promising else seen_s + min(now - then, MAX_GAP_S)
            self._failing[campaign.name] = seen_s, now
            return seen_s >= self.breaker_patience_s
        self._failing.pop(campaign.name, None)
        return campaign.ending is not None


def behind_a_stuck_trial(rows: Collection[CampaignStatus]) -> set[str]:
    """Name the campaigns that have stalled, if another is held for more than approval. They might
    yet creep on, but the trial cannot end, so its report is due.
    """
    is_stuck = any(row.ending == "held" and row.why.limit != "approval" for row in rows)
    return {row.name for row in rows if is_stuck and row.stalled_s is not None}


def behind_held(rows: Collection[CampaignStatus], failing: Collection[str] = ()) -> set[str]:
    """Name the campaigns that are held or `failing`, or that stand still for nothing but such."""
    found = {*failing, *(row.name for row in rows if row.ending == "held")}
    redos = {redo for row in rows if row.name in found for redo in row.redos}
    causes = found | (redos - {row.name for row in rows})
    stalled = (row for row in rows if row.stalled_s is not None and row.why.causes)
    return found | {row.name for row in stalled if causes.issuperset(row.why.causes)}
