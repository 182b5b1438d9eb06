"""Our holds on files at the site, from stage to release: each is recorded, counted against the
limit on staged bytes, and released at most once.
"""

import asyncio
import logging
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Sequence

import msgspec

from carousel.errors import TooLarge
from carousel.tape.rest.client import GaveWay, Refused, ReplyLost, SiteClient
from carousel.tape.rest.record import Doubt, Record, State

log = logging.getLogger(__name__)


class Hold(msgspec.Struct, eq=False):
    key: int
    path: str
    size: int
    request: str = ""


class Holds:
    def __init__(
        self, client: SiteClient, record: Record, limit_bytes: int, freed: Callable[[], None]
    ) -> None:
        self._client, self._record, self._freed = client, record, freed
        self.inherited = [Hold(*pin[:4]) for pin in record.found if pin.state == "held"]
        self.free_bytes = limit_bytes - sum(hold.size for hold in self.inherited)
        self._open = Counter(hold.request for hold in self.inherited)
        self._releasing: set[Hold] = set()
        self._written_off: dict[str, list[Hold]] = {}  # by request
        self._due: list[Hold] = []
        self._emptied: list[str] = []
        self._work = asyncio.Event()
        if doubts := sum(pin.state != "held" for pin in record.found):
            log.warning("%d files may be pinned at the site: see `carousel library pins`", doubts)

    @property
    def settled(self) -> bool:
        return not self._releasing

    async def stage(self, files: Sequence[tuple[str, int]]) -> list[Hold]:
        """Request files (path, size) that fit in `free_bytes`. Raises what the client does."""
        holds = [Hold(self._record.new_key(), path, size) for path, size in files]
        self.free_bytes -= sum(hold.size for hold in holds)
        await self._note(holds, "staging")
        try:
            request = await self._client.stage([hold.path for hold in holds])
        except (Refused, TooLarge):
            self.drop(holds)
            raise
        except ReplyLost as lost:
            self.doubt(holds, "stage_reply_lost", lost)
            raise
        for hold in holds:
            hold.request = request
        self._open[request] += len(holds)
        await self._note(holds, "held")
        return holds

    def drop(self, holds: Sequence[Hold]) -> None:
        """These hold nothing at the site."""
        self._record.drop(hold.key for hold in holds)
        self._close(holds)

    def doubt(self, holds: Sequence[Hold], state: Doubt, cause: object) -> None:
        """These may hold something, which no call can safely undo. They stay on record."""
        self._note_doubt(holds, state, cause)
        self._close(holds)

    def write_off(self, holds: Sequence[Hold], state: Doubt, cause: object) -> None:
        """The site fails all calls about their request. They take no room until it is `revived`."""
        self._note_doubt(holds, state, cause)
        self._written_off.setdefault(holds[0].request, []).extend(holds)
        self.free_bytes += sum(hold.size for hold in holds)
        self._work.set()
        self._freed()

    async def revived(self) -> dict[str, list[Hold]]:
        """By request, those written off about which the site now answers. They count again."""
        found: list[Hold] = []
        for request in list(self._written_off):
            if await self._client.answers_poll(request):
                holds = self._written_off.pop(request, [])
                self.free_bytes -= sum(hold.size for hold in holds)
                found += holds
        if found:
            await self._note(found, "held")
        return by_request(found)

    def release(self, hold: Hold) -> None:
        self._releasing.add(hold)
        self._due.append(hold)
        self._work.set()

    async def run(self, gather_s: float, tasks: asyncio.TaskGroup) -> None:
        """Release in batches, and delete the requests that are done with."""
        while True:
            await self._work.wait()
            await asyncio.sleep(gather_s)
            self._work.clear()
            due, self._due, emptied, self._emptied = self._due, [], self._emptied, []
            await self._note(due, "releasing")
            for request, holds in by_request(due).items():
                tasks.create_task(self._release(request, holds))
            for request in emptied:
                tasks.create_task(self._client.forget(request))

    async def _release(self, request: str, holds: list[Hold]) -> None:
        try:
            await self._client.release(request, [hold.path for hold in holds])
            self.drop(holds)
        except ReplyLost as lost:
            self.doubt(holds, "release_reply_lost", lost)
        except GaveWay as refusal:
            self.write_off(holds, "release_refused", refusal)
        except Refused as refusal:
            self.doubt(holds, "release_refused", refusal)
        self._releasing.difference_update(holds)

    async def _note(self, holds: Iterable[Hold], state: State) -> None:
        for hold in holds:
            self._record.put(hold.key, hold.path, hold.size, hold.request, state)
        await self._record.sync()

    def _note_doubt(self, holds: Sequence[Hold], state: Doubt, cause: object) -> None:
        log.warning(
            "%d files may stay pinned at the site, such as %s: %s", len(holds), holds[0].path, cause
        )
        for hold in holds:
            self._record.put(hold.key, hold.path, hold.size, hold.request, state)

    def _close(self, holds: Sequence[Hold]) -> None:
        for hold in holds:
            self.free_bytes += hold.size
            if hold.request:
                self._open[hold.request] -= 1
                if not self._open[hold.request]:
                    del self._open[hold.request]
                    self._emptied.append(hold.request)
        self._work.set()
        self._freed()


def by_request(holds: Iterable[Hold]) -> dict[str, list[Hold]]:
    """Requests come in the order of their first hold."""
    groups: dict[str, list[Hold]] = defaultdict(list)
    for hold in holds:
        groups[hold.request].append(hold)
    return groups
