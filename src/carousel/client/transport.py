"""Gets a request to whichever coordinator leads. Every request of the API is safe to repeat."""

import asyncio
import itertools
import logging
import math
import secrets
import time
from collections.abc import Awaitable, Callable, Collection, Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any, NamedTuple, TypeVar

import aiohttp
import msgspec

from carousel.common.backoff import Backoff
from carousel.common.waits import first
from carousel.config import Site
from carousel.errors import CarouselError, TooFast, Unavailable
from carousel.net import acks, http, wire
from carousel.net.search import jittered, take_up_addresses
from carousel.net.security import Credential
from carousel.protocol.relay import Coordinators
from carousel.protocol.status import CoordinatorStatus

log = logging.getLogger(__name__)

T = TypeVar("T")
Attempt = Callable[[str], Awaitable[T]]  # given the leader's URL

MEMBER_TIMEOUT_S = 3
# A request may rightly take minutes, so what ends the wait for it is a new leader, or none.
NO_TIMEOUT = aiohttp.ClientTimeout(sock_connect=http.CONNECT_TIMEOUT_S)
WATCH_S = 1.0
QUIET_S = 5  # a failover is over sooner, and not worth a word
MAX_OUTAGES = 5  # in one call, each with all its patience: the call itself may be what fails
RETRY_S = 0.2
SLOWING = Backoff(RETRY_S, 3)  # the pauses after one `TooFast` and the next
DETOUR_AFTER_S = 1.5  # past TCP's second try at a connection
DETOUR_KEPT_S = 10
LEADER_KEPT_S = 60  # a search tells where the coordinators are now, which a stream does not
HEAD_START_S = 0.1  # in a new client's first search, for the leader that this process found last
FRESH_S = 1  # for so long after a search, a new client of this process makes none

_last_found: dict[Path, str] = {}  # the leader's name, by the cluster's folder
_found_at: dict[Path, float] = {}


class _Answer(NamedTuple):
    said: CoordinatorStatus | CarouselError
    hint: str | None = None  # the URL that it gives for the leader
    hears: bool = False  # it is a follower that hears the leader now


class _Down(Unavailable):
    """No coordinator is even listening."""


class NoLeader(Unavailable):
    answering: Collection[str] = ()  # the URLs of those that say themselves that they do not lead
    awaited_nodes: Collection[Collection[str]] = ()  # by each of those that waits for absent nodes


def copies() -> Iterator[str]:
    """The header for each try of one call. By it the leader knows a copy that arrives late."""
    call = secrets.token_hex(12)
    return (f"{call}.{number}" for number in itertools.count(1))


class Transport:
    def __init__(self, site: Site, role: Credential, patience_s: float) -> None:
        self._session = http.session(site, role, tcp=acks.IMPATIENT)
        self._site = site
        self.patience_s = patience_s
        self._leader: str | None = None
        self._leader_until = math.inf  # a detour is given up now and then, for the direct way
        self.has_answered = False
        self._guess: str | None = None  # the leader's URL, for the first try of the first request
        if time.monotonic() < _found_at.get(site.folder, -math.inf) + FRESH_S:
            self._guess = self._members.get(_last_found[site.folder])

    @property
    def _members(self) -> dict[str, str]:
        return self._site.coordinator_urls()

    async def close(self) -> None:
        await self._session.close()

    def never_up(self, error: CarouselError) -> bool:
        """Whether the cluster is simply not running, rather than in trouble."""
        return isinstance(error, _Down) and not self.has_answered

    async def with_leader(self, attempt: Attempt[T]) -> T:
        """Try again through a failover, until there has been no leader for `patience_s`."""
        since, warned, outages, slowed_s = None, False, 0, SLOWING.first_s
        guess, self._guess = self._guess, None
        if guess:
            with suppress(Unavailable, TooFast):
                result = await self._watched(attempt, guess)
                self._leader, self._leader_until = guess, time.monotonic() + LEADER_KEPT_S
                self.has_answered = True
                return result
        while True:
            sent_at = math.inf
            url = self._leader if time.monotonic() < self._leader_until else None
            try:
                if url is None:
                    url = self._leader = await self._find_leader()
                    kept_s = DETOUR_KEPT_S if url.endswith(wire.THROUGH) else LEADER_KEPT_S
                    self._leader_until = time.monotonic() + kept_s
                sent_at = time.monotonic()
                result, self.has_answered = await self._watched(attempt, url), True
                return result
            except (Unavailable, TooFast) as error:
                if isinstance(error, TooFast):  # a search would only add to the requests
                    pause_s, slowed_s = slowed_s, SLOWING.following(slowed_s)
                else:
                    pause_s, self._leader = RETRY_S, None
                # A leader had it for a while, so this is another outage.
                if since is None or (
                    time.monotonic() > sent_at + QUIET_S and outages < MAX_OUTAGES
                ):
                    since, outages = time.monotonic(), outages + 1
                waited_s = time.monotonic() - since
                if self.never_up(error) or waited_s >= self.patience_s:
                    raise
                if waited_s > QUIET_S and not warned:
                    warned = True
                    log.warning("Trying for up to %g s, since %s", self.patience_s, error)
            await asyncio.sleep(jittered(pause_s))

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
                if told := response.headers.get(wire.ADDRESSES_HEADER):
                    take_up_addresses(self._site, _decode(url, told.encode(), Coordinators))
                return await read(response)
        except http.UNREACHABLE as error:
            raise http.explain(url.partition("/v1/")[0], error) from error

    async def json(self, method: str, url: str, kind: type[T], **options: Any) -> T:
        options.setdefault("headers", {"Accept-Encoding": "gzip"})
        data = await self.request(method, url, aiohttp.ClientResponse.read, **options)
        return _decode(url, data, kind)

    def others(self) -> list[str]:
        """The coordinators, but for the one that is known to lead."""
        return [name for name, url in self._members.items() if url != self._leader]

    async def answers(self, name: str) -> bool:
        said = (await self._member(self._members[name])).said
        return not isinstance(getattr(said, "__cause__", None), http.UNREACHABLE)

    async def _member(self, url: str) -> _Answer:
        async def read(response: aiohttp.ClientResponse) -> _Answer:
            found = _decode(url, await response.read(), CoordinatorStatus)
            self.has_answered = True
            headers = response.headers
            return _Answer(found, headers.get(wire.LEADER_HEADER), wire.HEARS_HEADER in headers)

        try:  # aiohttp's own `total` swallows a cancellation that comes as it runs out
            async with asyncio.timeout(MEMBER_TIMEOUT_S):
                return await self.request("GET", f"{url}/v1/member", read)
        except TimeoutError as cause:
            (late := http.explain(url, cause)).__cause__ = cause
            return _Answer(late)
        except CarouselError as error:
            return _Answer(error)
        finally:
            # If the call has swallowed a cancellation, whoever sent that would wait for ever.
            if (task := asyncio.current_task()) and task.cancelling():
                raise asyncio.CancelledError

    async def _find_leader(self) -> str:
        """While one hangs, the others are asked again: they may be electing its successor.

        A follower that hears a leader which does not answer here is the way to that leader.
        """
        answers: dict[str, CoordinatorStatus | CarouselError] = {}
        hearing_since: dict[str, float] = {}
        likely = None if self.has_answered else _last_found.get(self._site.folder)

        async def poll(name: str) -> str:
            if likely not in (None, name):  # which mostly spares the others a TLS handshake
                await asyncio.sleep(HEAD_START_S)
            while True:
                url = self._members[name]
                answer, hint, hears = await self._member(url)
                if isinstance(answer, CoordinatorStatus) and answer.role == "leader":
                    _last_found[self._site.folder] = name
                    _found_at[self._site.folder] = time.monotonic()
                    return url
                if hint and hint not in self._members.values():  # moved since cluster.toml was read
                    moved = (await self._member(hint)).said
                    if isinstance(moved, CoordinatorStatus) and moved.role == "leader":
                        return hint
                answers[name], now = answer, time.monotonic()
                reached = (n for n, said in answers.items() if isinstance(said, CoordinatorStatus))
                if not hears or hint in map(self._members.get, reached):
                    hearing_since.pop(name, None)
                elif now - hearing_since.setdefault(name, now) >= DETOUR_AFTER_S:
                    return url + wire.THROUGH
                if len(answers) == len(self._members) and not hearing_since:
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

    async def _still_leads(self, url: str) -> str:
        said = (await self._member(url)).said
        if not (isinstance(said, CoordinatorStatus) and said.role == "leader"):
            await asyncio.Future()
        return url

    async def _find_other(self, url: str) -> str:
        """A request is not taken off a detour that works, only because the direct way does too."""
        await asyncio.sleep(DETOUR_AFTER_S * url.endswith(wire.THROUGH))
        return await self._find_leader()

    async def _until_deposed(self, url: str) -> CarouselError:
        seen_at = time.monotonic()
        while True:
            await asyncio.sleep(WATCH_S)
            try:
                if await first(self._still_leads(url), self._find_other(url)) != url:
                    return Unavailable(f"{url} no longer leads")
                seen_at = time.monotonic()
            except TooFast:  # which says nothing of who leads
                await asyncio.sleep(SLOWING.last_s)
            except CarouselError as error:
                stood_down = isinstance(error, NoLeader) and url in error.answering
                if stood_down or time.monotonic() - seen_at > self.patience_s:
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
    error = NoLeader("no coordinator leads\n  " + "\n  ".join(lines))
    members = [answer for answer in answers.values() if isinstance(answer, CoordinatorStatus)]
    error.answering = [urls[member.name] for member in members]
    error.awaited_nodes = [member.awaited_nodes for member in members if member.awaited_nodes]
    return error
