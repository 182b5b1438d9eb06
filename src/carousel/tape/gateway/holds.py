"""Our holds on files at the site, from stage to release. Each is recorded, and counted against the
limit on staged bytes.

A hold that the site gives no news of is *parked*. The site is asked about it until it answers, also
after a restart, and it counts until then, or until its pin has run out.
"""

import asyncio
import contextlib
import itertools
import logging
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Sequence
from functools import partial

import msgspec

from carousel.common.backoff import Backoff
from carousel.config import GatewayConfig
from carousel.errors import TooLarge
from carousel.protocol.tape import Read
from carousel.tape.gateway.adapter import News, NotDone, Refused, ReplyLost
from carousel.tape.gateway.calls import Calls
from carousel.tape.gateway.record import Doubt, Record, State

log = logging.getLogger(__name__)

PAUSES = Backoff(1, 8)  # in polls, between two tries of a download or of an undoing
MAX_SILENT_POLLS = 10  # of one request, while the site answers others; its holds are then parked
PARKED_POLLS = 4  # between two questions about a parked hold


class Hold(msgspec.Struct, eq=False):
    key: int
    path: str
    size: int
    request: str = ""
    counted: bool = True  # against `staged_bytes`
    perhaps_released: bool = False
    releases: int = 0  # how often it has been due for one
    expires_s: float = 0  # by the wall clock, once it is parked
    floor: int = 0  # as in the read


class Holds:
    def __init__(
        self,
        config: GatewayConfig,
        calls: Calls,
        record: Record,
        freed: Callable[[], None],
        tasks: asyncio.TaskGroup,
    ) -> None:
        self._calls, self._site, self._record = calls, calls.site, record
        self._freed, self._tasks = freed, tasks
        self._poll_s = config.poll_s / config.time_scale
        self._lifetime_s = config.disk_lifetime_s / config.time_scale
        self.inherited: list[Hold] = []  # from before a restart
        self.free_bytes = config.staged_bytes
        self.unreleased: dict[Hold, str] = {}  # the site has refused that, for this reason
        self._open = Counter[str]()  # holds, by request
        self._parked: dict[str, list[Hold]] = {}  # by request
        self._silent = Counter[str]()  # by request: polls in a row that gave no news
        self._undoing = 0
        self._releasing: set[Hold] = set()
        self._due: list[Hold] = []
        self._emptied: list[str] = []
        self._work = asyncio.Event()
        for pin in (pin for pin in record.found if pin.request):
            hold = Hold(*pin[:4], True, pin.state == "release_reply_lost", floor=pin.floor)
            hold.expires_s = pin.since_s + self._lifetime_s
            self.free_bytes -= hold.size
            self._open[hold.request] += 1
            held = pin.state == "held"
            (self.inherited if held else self._parked.setdefault(hold.request, [])).append(hold)
        self._expire()
        if doubts := sum(pin.state != "held" for pin in record.found):
            log.warning("%d files may be pinned at the site: see `carousel library pins`", doubts)

    @property
    def settled(self) -> bool:
        return not (self._releasing or self._undoing)

    @property
    def stuck(self) -> dict[Hold, str]:
        """The counted holds that the site has failed to give up, and how."""
        parked = (hold for holds in self._parked.values() for hold in holds if hold.counted)
        return {hold: f"no news of request {hold.request}" for hold in parked} | self.unreleased

    async def run(self) -> None:
        """Release in batches, and delete the requests that are done with."""
        self._tasks.create_task(self._watch_parked())
        while True:
            await self._work.wait()
            await asyncio.sleep(self._poll_s / 4)
            self._work.clear()
            due, self._due, emptied, self._emptied = self._due, [], self._emptied, []
            await self._note(due, "releasing")
            for request, holds in by_request(due).items():
                self._tasks.create_task(self._release(request, holds))
            for request in emptied:
                self._tasks.create_task(self._forget(request))

    async def stage(self, files: Sequence[tuple[str, Read]]) -> list[Hold]:
        """Request files (path, read) that fit in `free_bytes`. It raises what the adapter does,
        but waits while the call is not done.
        """
        holds = [Hold(self._record.new_key(), path, it.size, floor=it.floor) for path, it in files]
        self.free_bytes -= sum(hold.size for hold in holds)
        await self._note(holds, "staging")
        try:
            attempt = partial(self._site.stage, _paths(holds))
            request = await self._calls.make(attempt, repeatable=False)
        except (Refused, TooLarge):
            self.drop(holds)
            raise
        except ReplyLost as lost:
            self._doubt(holds, "stage_reply_lost", lost)
            raise
        for hold in holds:
            hold.request = request
        self._open[request] += len(holds)
        await self._note(holds, "held")
        return holds

    async def poll(self, request: str, holds: list[Hold]) -> dict[str, News]:
        """Raises `Refused` if the site works, but gives no news of this request."""
        try:
            attempt = partial(self._site.poll, request, _paths(holds))
            news = await self._calls.make(attempt, gives_way=True)
        except Refused as refusal:
            log.warning("no news of request %s: %s", request, refusal)
            self._silent[request] += 1
            raise
        del self._silent[request]
        return news

    async def cancel(self, request: str, holds: list[Hold]) -> dict[str, News] | None:
        """Returns None without news, or while the site may still stage some of them."""
        failure = ""
        try:
            attempt = partial(self._site.cancel, request, _paths(holds))
            await self._calls.make(attempt, gives_way=True)
        except Refused as refusal:  # the poll shows where each file stands
            failure = f"its cancel fails: {refusal}"
        try:
            news = await self.poll(request, holds)
        except Refused:
            return None
        if failure and any(it.state == "waiting" for it in news.values()):
            self.unreleased |= {hold: failure for hold in holds if hold.counted}
            return None
        return news

    def park_if_silent(self, request: str, holds: list[Hold]) -> bool:
        if self._silent[request] < MAX_SILENT_POLLS:
            return False
        del self._silent[request]
        self._park(holds, "request_lost", f"the site keeps failing request {request}")
        return True

    def abandon(self, holds: Iterable[Hold]) -> None:
        """Undo holds that no read needs, once the site says where they stand."""
        for request, its in by_request(holds).items():
            self._undoing += 1
            self._tasks.create_task(self._undo(request, its))

    def let_go(self, hold: Hold, news: News) -> None:
        if news.state == "unlisted":
            self._doubt([hold], "request_lost", f"request {hold.request} does not list it")
        elif news.pinned:
            self.release(hold)
        else:
            self.drop([hold])

    def release(self, hold: Hold) -> None:
        hold.releases += 1
        self._releasing.add(hold)
        self._due.append(hold)
        self._work.set()

    def drop(self, holds: Sequence[Hold]) -> None:
        """Forget holds that hold nothing at the site."""
        self._record.drop(hold.key for hold in holds)
        self._close(holds)

    async def _undo(self, request: str, holds: list[Hold]) -> None:
        expires_s = time.time() + self._lifetime_s
        for tries in itertools.count():
            news = await self.cancel(request, holds)
            self._undoing -= 1
            if news:
                for hold in holds:
                    self.let_go(hold, news[hold.path])
            if news or self.park_if_silent(request, holds):
                return
            if time.time() >= expires_s:  # or files that never come would stop all others
                self._uncount(holds)
            await asyncio.sleep(PAUSES.after(tries) * self._poll_s)
            self._undoing += 1

    async def _release(self, request: str, holds: list[Hold]) -> None:
        """A failed release is halved, ever less often: one file, or their number, may be why."""
        try:
            attempt = partial(self._site.release, request, _paths(holds))
            await self._calls.make(attempt, repeatable=False, gives_way=True)
            self.drop(holds)
        except (Refused, ReplyLost) as failure:
            self.unreleased |= {hold: str(failure) for hold in holds if hold.counted}
            is_time = any(hold.releases.bit_count() == 1 for hold in holds)
            # A hold is due again after a lost reply only if a second release is harmless.
            is_safe = isinstance(failure, Refused) or all(it.perhaps_released for it in holds)
            if is_time and is_safe and (half := len(holds) // 2):
                await self._release(request, holds[:half])
                await self._release(request, holds[half:])
                return
            if isinstance(failure, Refused):
                self._park(holds, "release_refused", failure)
            else:
                for hold in holds:
                    hold.perhaps_released = True
                self._park(holds, "release_reply_lost", failure)
        self._releasing.difference_update(holds)

    async def _forget(self, request: str) -> None:
        del self._silent[request]
        with contextlib.suppress(Refused):
            attempt = partial(self._site.forget, request)
            await self._calls.make(attempt, gives_way=True, matters=False)

    async def _watch_parked(self) -> None:
        while True:
            for request in list(self._parked):
                with contextlib.suppress(NotDone, ReplyLost, Refused):
                    holds = list(self._parked[request])
                    self._unpark(holds, await self._site.poll(request, _paths(holds)))
            await asyncio.sleep(PARKED_POLLS * self._poll_s)
            self._expire()

    def _unpark(self, holds: list[Hold], news: dict[str, News]) -> None:
        """A pin that is only a count is never released twice: that could take another user's."""
        request = holds[0].request
        if later := self._parked.pop(request)[len(holds) :]:
            self._parked[request] = later
        self.abandon([hold for hold in holds if not hold.perhaps_released])
        for hold in holds:
            its = news[hold.path]
            unknowable = its.state == "unlisted" or (its.pinned and not its.named)
            if hold.perhaps_released and unknowable:
                self._close([hold])
            elif hold.perhaps_released:
                self.let_go(hold, its)

    def _park(self, holds: Sequence[Hold], state: Doubt, cause: object) -> None:
        self._note_doubt(holds, state, cause)
        for hold in holds:
            hold.expires_s = hold.expires_s or time.time() + self._lifetime_s
        self._parked.setdefault(holds[0].request, []).extend(holds)
        self._work.set()

    def _expire(self) -> None:
        parked, now_s = itertools.chain(*self._parked.values()), time.time()
        if expired := [hold for hold in parked if hold.counted and hold.expires_s <= now_s]:
            self._uncount(expired)

    def _doubt(self, holds: Sequence[Hold], state: Doubt, cause: object) -> None:
        """Leave on record holds that may hold something, which no call can safely undo."""
        self._note_doubt(holds, state, cause)
        self._close(holds)

    async def _note(self, holds: Iterable[Hold], state: State) -> None:
        for hold in holds:
            self._record.put(hold.key, hold.path, hold.size, hold.request, state, hold.floor)
        await self._record.sync()

    def _note_doubt(self, holds: Sequence[Hold], state: Doubt, cause: object) -> None:
        log.warning(
            "%d files may stay pinned at the site, such as %s: %s", len(holds), holds[0].path, cause
        )
        for hold in holds:
            self._record.put(hold.key, hold.path, hold.size, hold.request, state, hold.floor)

    def _close(self, holds: Sequence[Hold]) -> None:
        for request in (hold.request for hold in holds if hold.request):
            self._open[request] -= 1
            if not self._open[request]:
                del self._open[request]
                self._emptied.append(request)
        self._work.set()
        self._uncount(holds)

    def _uncount(self, holds: Sequence[Hold]) -> None:
        for hold in holds:
            self.free_bytes += hold.size * hold.counted
            hold.counted = False
            self.unreleased.pop(hold, None)
        self._freed()


def by_request(holds: Iterable[Hold]) -> dict[str, list[Hold]]:
    """Requests come in the order of their first hold."""
    groups: dict[str, list[Hold]] = defaultdict(list)
    for hold in holds:
        groups[hold.request].append(hold)
    return groups


def _paths(holds: Iterable[Hold]) -> list[str]:
    return [hold.path for hold in holds]
