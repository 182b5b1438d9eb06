"""Which followers this client cannot reach. The leader cannot know, so `status` adds that here."""

import asyncio
import math
import time
from collections.abc import Awaitable, Callable, Iterable

from carousel.common.waits import first
from carousel.net import fair_clock
from carousel.protocol.alarms import unreached
from carousel.protocol.status import Status

PATIENCE_S = 2.0
TRIES_S = (0, 0.5, 1.0)  # side by side, since TCP waits a second for one lost packet
REACHED_KEPT_S = 5
MISSED_KEPT_FACTOR = 3  # of the time that it took to find out


class Reach:
    def __init__(self, answers: Callable[[str], Awaitable[bool]]) -> None:
        self._answers = answers
        self._missed: set[str] = set()
        self._known_until: dict[str, float] = {}

    async def added_to(self, asking: Awaitable[Status], coordinators: Iterable[str]) -> Status:
        """They are tried meanwhile, so that a failover and this wait do not add up."""
        due = (n for n in coordinators if time.monotonic() > self._known_until.get(n, -math.inf))
        tries = {name: asyncio.create_task(self._try(name)) for name in due}
        try:
            status = await asking
            followers = [row.name for row in status.coordinators if row.role == "follower"]
            await asyncio.gather(*(tries[name] for name in followers if name in tries))
        finally:
            for each in tries.values():
                each.cancel()
            await asyncio.gather(*tries.values(), return_exceptions=True)
        missed = self._missed.intersection(followers)
        alarms = [unreached(name, "this client") for name in sorted(missed)]
        status.alarms += [alarm.text for alarm in alarms]
        status.alarm_details += alarms
        return status

    async def _try(self, name: str) -> None:
        async def after(pause_s: float) -> bool:
            await asyncio.sleep(pause_s)
            return await self._answers(name)

        began = time.monotonic()
        try:
            async with fair_clock.timeout(PATIENCE_S):
                reached = await first(*map(after, TRIES_S))
        except TimeoutError:
            reached = False
        (self._missed.discard if reached else self._missed.add)(name)
        now = time.monotonic()
        kept_s = REACHED_KEPT_S if reached else MISSED_KEPT_FACTOR * min(now - began, PATIENCE_S)
        self._known_until[name] = now + kept_s
