"""Repeats the calls that a site has not carried out, and knows whether the site is down.

The leader orders nothing while the site is down, so no other call may come to show that it works. A
call that keeps failing therefore pings the site.
"""

import asyncio
import logging
import math
import random
import time
from collections.abc import Awaitable, Callable
from typing import TypeVar

from carousel.common.backoff import Backoff
from carousel.errors import BadInput, CarouselError, Forbidden, TooFast, Unavailable
from carousel.protocol.tape import ObstacleKind
from carousel.tape.gateway.adapter import Adapter, NotDone, Refused, ReplyLost

T = TypeVar("T")
log = logging.getLogger(__name__)

PAUSES = Backoff(1 / 8, 5)  # in polls
WARN_EVERY_S = 30


class GaveWay(Refused):
    """The call kept failing while the site answered others."""


class Calls:
    def __init__(self, site: Adapter, poll_s: float) -> None:
        self.site, self._poll_s = site, poll_s
        self.down = False  # calls have been failing for a while, and not because the site is busy
        self.troubles: dict[object, tuple[ObstacleKind, str]] = {}  # of the calls that wait
        self.changed = asyncio.Event()  # set when either changes
        self._answers = 0
        self._warned_at = -math.inf

    async def connect(self) -> None:
        async def attempt() -> None:
            try:
                await self.site.connect()
            except Refused as refusal:  # a site in an outage may answer anything
                why = f"{refusal}; if that lasts, check the url in [tape]"
                raise NotDone(Unavailable(why)) from None

        await self.make(attempt)

    async def works(self, attempt: Callable[[], Awaitable[object]]) -> bool:
        """Make one try of a call, and say whether the site carried it out."""
        try:
            await attempt()
        except (NotDone, ReplyLost, Refused):
            return False
        self._set_down(False)
        return True

    async def make(
        self,
        attempt: Callable[[], Awaitable[T]],
        *,
        repeatable: bool = True,
        gives_way: bool = False,
        matters: bool = True,
    ) -> T:
        """Try a call until it works. One that is not `repeatable` raises `ReplyLost`.

        One that `gives_way` raises `GaveWay` if it keeps failing while the site answers others. No
        read waits for a call that never `matters`, and its trouble is not reported.
        """
        call, polls = object(), PAUSES.first_s
        try:
            while True:
                answers = self._answers
                try:
                    result = await attempt()
                except ReplyLost as lost:
                    if not repeatable:
                        raise
                    failure = NotDone(Unavailable(str(lost)))
                except NotDone as not_done:
                    failure = not_done
                else:
                    self._answers += 1
                    self._set_down(False)
                    return result
                lasts = polls >= 1 and not isinstance(failure.cause, TooFast)
                if lasts and gives_way and await self.works(self.site.ping):
                    raise GaveWay(str(failure))
                if matters:
                    self._note(call, failure.cause, polls)
                pause_s = polls * self._poll_s * random.uniform(0.5, 1)
                await asyncio.sleep(max(failure.retry_after_s, pause_s))
                if gives_way and lasts and self._answers > answers:
                    raise GaveWay(str(failure))
                polls = PAUSES.following(polls)
        finally:
            if self.troubles.pop(call, None):
                self._set_down(self.down and bool(self.troubles))
                self.changed.set()

    def _note(self, call: object, cause: CarouselError, polls: float) -> None:
        """A call has failed, and will pause for so many polls."""
        if time.monotonic() > self._warned_at + WARN_EVERY_S:
            self._warned_at = time.monotonic()
            log.warning("waiting for the site: %s", cause)
        kind: ObstacleKind = "unreachable"
        if isinstance(cause, TooFast):
            kind = "busy"
            self._set_down(False)
        elif isinstance(cause, Forbidden | BadInput):
            kind = "credentials"
        if polls >= (PAUSES.last_s if kind == "busy" else 1):
            self.troubles[call] = (kind, str(cause))
            self._set_down(self.down or kind != "busy")
            self.changed.set()

    def _set_down(self, down: bool) -> None:
        if down != self.down:
            self.down = down
            self.changed.set()
