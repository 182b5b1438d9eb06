"""Gets a request to whichever coordinator leads. Every request of the API is safe to repeat."""

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable, Collection
from typing import Any, TypeVar

import aiohttp
import msgspec

from carousel.config import Role, Site
from carousel.errors import CarouselError, TooFast, Unavailable
from carousel.net import http, wire
from carousel.net.search import jittered
from carousel.protocol.status import CoordinatorStatus
from carousel.waits import first

log = logging.getLogger(__name__)

T = TypeVar("T")
Attempt = Callable[[str], Awaitable[T]]  # given the leader's URL

MEMBER_TIMEOUT = aiohttp.ClientTimeout(total=3)
# A request may rightly take minutes, so what ends the wait for it is a new leader, or none.
NO_TIMEOUT = aiohttp.ClientTimeout(sock_connect=http.CONNECT_TIMEOUT_S)
WATCH_S = 1.0
QUIET_S = 5  # a failover is over sooner, and not worth a word
RETRY_S = 0.2


class _Down(Unavailable):
    """No coordinator is even listening."""


class _NoLeader(Unavailable):
    answering: Collection[str] = ()  # the URLs of those that say themselves that they do not lead


class Transport:
    def __init__(self, site: Site, role: Role, patience_s: float) -> None:
        self._session = http.session(site, role)
        self._members = {node.name: site.url(node) for node in site.cluster.coordinator}
        self._patience_s = patience_s
        self._leader: str | None = None
        self._has_answered = False

    async def close(self) -> None:
        await self._session.close()

    def never_up(self, error: CarouselError) -> bool:
        """Whether the cluster is simply not running, rather than in trouble."""
        return isinstance(error, _Down) and not self._has_answered

    async def with_leader(self, attempt: Attempt[T]) -> T:
        """Try again through a failover, until there has been no leader for `patience_s`."""
        since, warned = None, False
        while True:
            url = self._leader
            try:
                url = self._leader = url or await self._find_leader()
                return await self._watched(attempt, url)
            except (Unavailable, TooFast) as error:
                self._leader = None
                since = since or time.monotonic()
                waited_s = time.monotonic() - since
                if self.never_up(error) or waited_s >= self._patience_s:
                    raise
                if waited_s > QUIET_S and not warned:
                    warned = True
                    log.warning("Trying for up to %g s, since %s", self._patience_s, error)
            await asyncio.sleep(jittered(RETRY_S))

    async def request(
        self,
        method: str,
        url: str,
        read: Callable[[aiohttp.ClientResponse], Awaitable[T]],
        **options: Any,
    ) -> T:
        try:
            options.setdefault("timeout", NO_TIMEOUT)
            async with self._session.request(method, url, **options) as response:
                await http.check(response)
                return await read(response)
        except http.UNREACHABLE as error:
            raise http.explain(url.partition("/v1/")[0], error) from error

    async def json(self, method: str, url: str, kind: type[T], **options: Any) -> T:
        data = await self.request(method, url, aiohttp.ClientResponse.read, **options)
        return _decode(url, data, kind)

    async def _member(self, url: str) -> tuple[CoordinatorStatus | CarouselError, str | None]:
        """With the URL that it gives for the leader."""

        async def read(response: aiohttp.ClientResponse) -> tuple[CoordinatorStatus, str | None]:
            found = _decode(url, await response.read(), CoordinatorStatus)
            self._has_answered = True
            return found, response.headers.get(wire.LEADER_HEADER)

        try:
            return await self.request("GET", f"{url}/v1/member", read, timeout=MEMBER_TIMEOUT)
        except CarouselError as error:
            return error, None

    async def _find_leader(self) -> str:
        """While one hangs, the others are asked again: they may be electing its successor."""
        answers: dict[str, CoordinatorStatus | CarouselError] = {}

        async def poll(name: str) -> str:
            while True:
                answer, hint = await self._member(self._members[name])
                if isinstance(answer, CoordinatorStatus) and answer.role == "leader":
                    return self._members[name]
                if hint and hint not in self._members.values():  # moved since cluster.toml was read
                    moved, _ = await self._member(hint)
                    if isinstance(moved, CoordinatorStatus) and moved.role == "leader":
                        self._members[moved.name] = hint
                        return hint
                answers[name] = answer
                if len(answers) == len(self._members):
                    raise _no_leader(answers, self._members)
                await asyncio.sleep(jittered(RETRY_S))

        return await first(*map(poll, self._members))

    async def _watched(self, attempt: Attempt[T], url: str) -> T:
        """A paused or cut-off leader never answers, and never closes the connection either."""
        work = asyncio.ensure_future(attempt(url))
        watch = asyncio.create_task(self._until_deposed(url))
        try:
            await asyncio.wait([work, watch], return_when=asyncio.FIRST_COMPLETED)
            if not work.done():
                raise watch.result()
            return work.result()
        finally:
            work.cancel()
            watch.cancel()
            await asyncio.wait([work, watch])

    async def _until_deposed(self, url: str) -> CarouselError:
        seen_at = time.monotonic()
        while True:
            await asyncio.sleep(WATCH_S)
            try:
                if await self._find_leader() != url:
                    return Unavailable(f"{url} no longer leads")
                seen_at = time.monotonic()
            except CarouselError as error:
                stood_down = isinstance(error, _NoLeader) and url in error.answering
                if stood_down or time.monotonic() - seen_at > self._patience_s:
                    return error


def _decode(url: str, data: bytes, kind: type[T]) -> T:
    try:
        return msgspec.json.decode(data, type=kind)
    except msgspec.DecodeError as error:
        raise CarouselError(f"{url} gave an answer that cannot be read: {error}") from None


def _no_leader(
    answers: dict[str, CoordinatorStatus | CarouselError], urls: dict[str, str]
) -> CarouselError:
    failures = [answer for answer in answers.values() if isinstance(answer, CarouselError)]
    if len(failures) == len(answers):
        for failure in failures:
            if not isinstance(failure, Unavailable):
                return failure
        if all(isinstance(f.__cause__, aiohttp.ClientConnectorError) for f in failures):
            return _Down("no coordinator is running: start the cluster with `carousel up`")
    lines = [
        f"{name}: {answer}"
        if isinstance(answer, CarouselError)
        else f"{name}: waits for {answer.detail or 'a leader'}"
        for name, answer in sorted(answers.items())
    ]
    error = _NoLeader("no coordinator leads\n  " + "\n  ".join(lines))
    error.answering = [urls[a.name] for a in answers.values() if isinstance(a, CoordinatorStatus)]
    return error
