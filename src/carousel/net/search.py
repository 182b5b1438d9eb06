"""Finding the leader among the coordinators."""

import asyncio
import logging
import random
import time
from collections.abc import Callable
from typing import NamedTuple

import aiohttp
import msgspec
from msgspec.structs import replace

from carousel import protocol
from carousel.common import waits
from carousel.config import Site
from carousel.errors import CarouselError, Forbidden, Unavailable, VersionMismatch
from carousel.net import fair_clock, http, wire
from carousel.protocol.relay import Coordinators

log = logging.getLogger(__name__)

PROBE_TIMEOUT_S = 3  # not as aiohttp's `total`: see journal/bugs/client-call-hangs.md
# The pause between probes stays short for as long as a failover takes, and then grows.
QUICK_PAUSE_S = 0.3
QUICK_PROBES = 30
SLOW_PAUSE_S = 1.0
WATCH_PAUSE_S = 3.0  # between probes of a follower, so that a cut is soon known
MISSES = 2  # of those probes in a row, and a coordinator is out of reach
MAX_ADDRESSES = 16
# For so long a follower must hear a leader that does not answer here, before it is the way there.
DETOUR_AFTER_S = 1.0
SILENT_DETOUR_AFTER_S = 0.2  # if a link to that leader has been silent for a while already
HOMING_PAUSE_S, HOMING_PROBES = 1.0, 3  # a detour is left after so many answers in a row


def jittered(seconds: float) -> float:
    return seconds * random.uniform(0.5, 1.5)


def read_welcome(site: Site, url: str, data: bytes | str, least_epoch: int) -> wire.Welcome:
    """Raises unless the leader may be obeyed."""
    try:
        welcome = msgspec.json.decode(data, type=wire.Welcome)
    except msgspec.DecodeError:
        raise Unavailable(f"{url} does not answer as a coordinator does") from None
    if welcome.protocol != protocol.VERSION:
        raise VersionMismatch(
            f"{url} speaks protocol {welcome.protocol} and this node {protocol.VERSION}: "
            "upgrade the older"
        )
    if welcome.cluster != site.cluster.id:
        raise Forbidden(f"{url} belongs to cluster {welcome.cluster}, not {site.cluster.id}")
    if welcome.epoch < least_epoch:
        raise Unavailable(f"{url} leads epoch {welcome.epoch}, and we need {least_epoch} or later")
    return welcome


def addresses(site: Site) -> Coordinators:
    return Coordinators({node.name: (node.host, node.port) for node in site.cluster.coordinator})


def take_up_addresses(site: Site, news: Coordinators) -> None:
    """The whole process shares the one Site, and so learns them."""
    known = {node.name: node for node in site.cluster.coordinator}
    like = site.cluster.coordinator[0]  # for etcd's ports, which only coordinators use
    told = [
        replace(known.get(name, like), name=name, host=host, port=port)
        for name, (host, port) in news.addresses.items()
    ]
    if changed := [node for node in told if node != known.get(node.name)]:
        site.learn(changed)


class _Answer(NamedTuple):
    error: CarouselError | None  # None from a leader
    hint: str | None = None  # the leader's URL
    hears: int = -1  # the epoch of the leader that this follower hears


class Search:
    """Each coordinator is asked apart from the rest, so that one which hangs delays nothing.

    Probes are plain requests on kept connections: they cost a follower no TLS handshake.
    """

    def __init__(self, site: Site, session: aiohttp.ClientSession, may_detour: bool) -> None:
        self._site, self._session, self._may_detour = site, session, may_detour
        self._said: dict[str, str] = {}
        self._refusing: set[str] = set()
        self._was_accepted = False

    @property
    def urls(self) -> list[str]:
        return list(self._site.coordinator_urls().values())

    async def leader(self, least_epoch: int, silent: str | None = None) -> str:
        """The URL of a leader, or of a detour to one. `silent` is a URL that has stopped working.

        Raises only if most coordinators refuse this node for good.
        """
        found: asyncio.Future[str] = asyncio.get_running_loop().create_future()
        direct_epoch = least_epoch + bool(silent and not silent.endswith(wire.THROUGH))
        self._refusing.clear()
        pollers: dict[str, asyncio.Task[None]] = {}

        def ask(url: str | None) -> None:
            if url and url != silent and url not in pollers and len(pollers) < MAX_ADDRESSES:
                pollers[url] = asyncio.create_task(poll(url))

        async def poll(url: str) -> None:
            probes, heard_since = 0, None
            while not found.done():
                began = time.monotonic()
                # Not the first: there may be a leader, and giving up a probe closes its connection.
                wait = probes > 0 and heard_since is None
                error, hint, hears = await self._probe(url, direct_epoch, wait)
                if found.done():
                    return
                if error is None:
                    self.note(url, None)
                    return found.set_result(url)
                offers = self._may_detour and hears >= least_epoch and url + wire.THROUGH != silent
                heard_since = (heard_since or time.monotonic()) if offers else None
                due_s = SILENT_DETOUR_AFTER_S if hint == silent else DETOUR_AFTER_S
                if heard_since and time.monotonic() - heard_since >= due_s:
                    return found.set_result(url + wire.THROUGH)
                try:
                    self.note(url, error)
                except CarouselError:
                    return found.set_exception(error)
                for other in (hint, *self.urls):  # coordinators may have moved, or been added
                    ask(other)
                probes += 1
                pause_s = jittered(QUICK_PAUSE_S if probes < QUICK_PROBES else SLOW_PAUSE_S)
                await asyncio.sleep(max(0, began + pause_s - time.monotonic()))

        for url in self.urls:
            ask(url)
        try:
            return await found
        finally:
            for poller in pollers.values():
                poller.cancel()

    async def keep_warm(self, besides: str, tell: Callable[[list[str]], None]) -> None:
        """Keep a connection open to each follower. Otherwise the next leader would spend its
        first seconds on every node's TLS handshake. `tell` hears which ones do not answer.
        """
        missed: set[str] = set()

        async def watch(name: str) -> None:
            misses, due_at = 0, time.monotonic() + random.uniform(0, WATCH_PAUSE_S)
            while True:
                await asyncio.sleep(max(due_at - time.monotonic(), 0))
                began = time.monotonic()
                url = self._site.url(self._site.coordinator(name))
                misses = 0 if await self._reaches(url) else misses + 1
                due_at = began + jittered(WATCH_PAUSE_S)
                if (misses >= MISSES) != (name in missed):
                    missed.symmetric_difference_update([name])
                    tell(sorted(missed))

        members = zip(self._site.cluster.coordinator, self.urls, strict=True)
        await waits.together(watch(node.name) for node, url in members if url != besides)
        await asyncio.Future()  # there is no other

    async def way_home(self, url: str) -> str:
        """If the URL in use is a detour, return the leader's own once that works again."""
        if not url.endswith(wire.THROUGH):
            await asyncio.Future()
        while True:
            await asyncio.sleep(jittered(HOMING_PAUSE_S))
            leader = (await self._probe(url.removesuffix(wire.THROUGH), 0)).hint
            if leader and await self._answers_steadily(leader):
                return leader

    async def _reaches(self, url: str) -> bool:
        """Any answer will do."""
        try:
            async with (
                fair_clock.timeout(PROBE_TIMEOUT_S),
                self._session.get(url + wire.PATH) as response,
            ):
                await response.read()
        except http.UNREACHABLE:
            return False
        return True

    async def _answers_steadily(self, url: str) -> bool:
        for _ in range(HOMING_PROBES):
            if (await self._probe(url, 0)).error:
                return False
            await asyncio.sleep(jittered(HOMING_PAUSE_S))
        return True

    async def _probe(self, url: str, least_epoch: int, wait: bool = False) -> _Answer:
        hint, hears, path = None, -1, f"{wire.PATH}?{wire.WAIT}" if wait else wire.PATH
        try:
            async with asyncio.timeout(PROBE_TIMEOUT_S), self._session.get(url + path) as response:
                hint = response.headers.get(wire.LEADER_HEADER)
                hears = int(response.headers.get(wire.HEARS_HEADER, -1))
                await http.check(response)
                read_welcome(self._site, url, await response.read(), least_epoch)
        except CarouselError as error:
            return _Answer(error, hint, hears)
        except http.UNREACHABLE as error:
            return _Answer(http.explain(url, error))
        return _Answer(None)

    async def refusal(self, url: str) -> CarouselError | None:
        """Ask the coordinator why it takes no link from this node."""
        return (await self._probe(url, 0)).error

    def note(self, url: str, error: CarouselError | None) -> None:
        """Log how a call went. Raise its error if most coordinators refuse this node for good.

        A node that has once been accepted outwaits an expired certificate, with its work in hand.
        """
        if error and self._said.get(url) != str(error):
            self._said[url] = str(error)
            log.info("no leader here", extra={"url": url, "cause": str(error)})
        self._was_accepted |= error is None
        may_pass = self._was_accepted and isinstance(error, http.Untrusted)
        lasting = isinstance(error, Forbidden | VersionMismatch) and not may_pass
        (self._refusing.add if lasting else self._refusing.discard)(url)
        if error and 2 * len(self._refusing) > len(self.urls):
            raise error
