"""The calls that the gateway makes to a site. None of them writes or deletes a file.

A call that the site certainly did not carry out is repeated until it works. After a failure that
leaves doubt, only calls that are safe to repeat are; stage and release raise `ReplyLost`.

The leader orders nothing while the site is `down`, so no other call may come to show that it works.
A call that keeps failing therefore makes its own control: a poll of a request that never was.
"""

import asyncio
import contextlib
import itertools
import logging
import random
import time
import uuid
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from datetime import timedelta
from pathlib import Path
from typing import Literal, NamedTuple, TypeVar
from urllib.parse import quote

import aiohttp
import msgspec
from yarl import URL

from carousel.backoff import Backoff
from carousel.config import Listener, RestConfig
from carousel.errors import BadInput, CarouselError, Forbidden, TooFast, TooLarge, Unavailable
from carousel.net import http
from carousel.protocol.tape import ObstacleKind
from carousel.storage.client import Source, SourceBroke
from carousel.storage.pull import SILENCE_S, WANT_DIGEST, adler32_in, target_of
from carousel.tape.rest import schema
from carousel.tape.rest.credentials import Credentials

T = TypeVar("T")
log = logging.getLogger(__name__)

CALL_TIMEOUT = aiohttp.ClientTimeout(total=300, sock_connect=30)
COPY_TIMEOUT = aiohttp.ClientTimeout(sock_connect=30, sock_read=SILENCE_S)
# Less than servers keep an idle connection: a POST on one that is closing is a lost reply.
KEEPALIVE_S = 4
PAUSES = Backoff(1 / 8, 5)  # in polls
FORBIDDEN_TRIES = 12  # at a stage; then the 403 may be about its one file, which must stop no other
LONGEST_RETRY_AFTER_S = 3_600
WARN_EVERY_S = 30
_DENIED = (401, 403)
_TOO_MANY_FILES = (403, 413)  # an older dCache answers with the first
_SCHEMES = {"https": "https", "davs": "https", "http": "http", "dav": "http"}


class ReplyLost(Exception):
    """The site may or may not have done it."""


class Refused(Exception):
    """The site did not do it, and would not if asked again."""

    def __init__(self, status: int, detail: str) -> None:
        super().__init__(detail)
        self.status = status


class GaveWay(Refused):
    """The call kept failing while the site answered others."""


class Head(NamedTuple):
    status: int  # 0 without an answer
    size: int | None = None


class _NotDone(Exception):
    def __init__(self, cause: CarouselError, retry_after_s: float = 0) -> None:
        super().__init__(str(cause))
        self.cause, self.retry_after_s = cause, retry_after_s


class SiteClient:
    """Create it inside the event loop. Unless `patient`, any failure is raised at once."""

    def __init__(self, config: RestConfig, folder: Path, patient: bool = True) -> None:
        self._config, self._patient = config, patient
        self._root = _checked_url(config.url, "[tape] url")
        self._credentials = Credentials(config, folder)
        self._session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(limit=0, keepalive_timeout=KEEPALIVE_S),
            cookie_jar=aiohttp.DummyCookieJar(),
            skip_auto_headers=("Accept-Encoding",),
            auto_decompress=False,
            requote_redirect_url=False,  # it may be signed
            middlewares=[_made_sendable],
        )
        self._warned_at = -float("inf")
        self.down = False  # calls have been failing for a while, and not because the site is busy
        self.troubles: dict[object, tuple[ObstacleKind, str]] = {}  # of the calls that wait
        self.changed = asyncio.Event()  # set when either changes
        self._answers = 0
        self._forbidden: set[str] = set()  # paths whose stage has had those tries
        self.site_name = ""
        self.base = URL()

    async def aclose(self) -> None:
        await self._session.close()

    def path_of(self, name: str) -> str:
        """The site's path for a file of the inventory."""
        return schema.canonical(f"{self._root.path}/{name}")

    async def discover(self) -> None:
        url = self._root.with_path(schema.DISCOVERY_PATH)
        try:
            found = await self._call("GET", url, None, schema.Discovery)
        except Refused as refusal:
            raise BadInput(f"{self._root} offers no Tape REST API: {refusal}") from None
        uris = [entry.uri for entry in found.endpoints if entry.version == schema.VERSION]
        if not uris:
            raise BadInput(f"{url} lists no endpoint of version {schema.VERSION}")
        self.site_name, self.base = found.sitename, _checked_url(uris[0], f"the endpoint in {url}")

    async def stage(self, paths: Sequence[str]) -> str:
        """Returns the request's id. Raises TooLarge if the site wants fewer files at once."""
        lifetime = timedelta(seconds=self._config.disk_lifetime_s)
        activity = self._config.activity
        metadata = {self.site_name: {"activity": activity}} if activity else None
        body = schema.Stage([schema.StageFile(path, lifetime, metadata) for path in paths])
        url, many = self.base / "stage", len(paths) > 1
        final = _TOO_MANY_FILES if many else (403,)
        waits = 0 if many or paths[0] in self._forbidden else FORBIDDEN_TRIES
        try:
            accepted = await self._call("POST", url, body, schema.Accepted, False, final, waits)
        except Refused as refusal:
            if refusal.status in final and many:
                raise TooLarge(str(refusal)) from None
            if refusal.status in final:
                self._forbidden.update(paths)
            raise
        self._forbidden.difference_update(paths)
        if not accepted.request_id.strip("."):
            raise ReplyLost(f"the site gave {accepted.request_id!r} as a request's id")
        return accepted.request_id

    async def poll(self, request: str) -> dict[str, schema.FileStatus] | None:
        """By path. Empty if the site does not know the request, or lists no file of it yet. None
        if the site works, but has trouble with this request.
        """
        url = self._url("stage", request)
        try:
            status = await self._call("GET", url, None, schema.Status, gives_way="to any")
        except Refused as refusal:
            log.warning("no news of request %s: %s", request, refusal)
            return {} if refusal.status == 404 else None
        return {schema.canonical(file.path): file for file in status.files}

    async def shuns(self, request: str, paths: list[str]) -> bool:
        """Whether the site fails this request alone: it answers other polls, and with our
        credentials it knows some of these files.
        """
        if not await self.answers_poll(str(uuid.uuid4())):
            return False
        url = self.base / "archiveinfo"
        try:
            data = await self._try("POST", url, schema.Paths(paths), is_control=True)
            known = any(info.locality for info in _decode(data, list[schema.ArchiveInfo], url))
        except (Refused, ReplyLost, _NotDone):
            return False
        return known and not await self.answers_poll(request)

    async def cancel(self, request: str, paths: list[str]) -> bool:
        """False if it is worth asking again later."""
        url = self._url("stage", request).joinpath("cancel", encoded=True)
        try:
            await self._call("POST", url, schema.Paths(paths), schema.Body, gives_way="to any")
        except Refused as refusal:  # the poll that follows shows where each file stands
            return not isinstance(refusal, GaveWay)
        return True

    async def release(self, request: str, paths: list[str]) -> None:
        """A page that is not the API's, as during maintenance, is no reply."""
        url, body = self._url("release", request), schema.Paths(paths)
        await self._call(
            "POST", url, body, object, repeatable=False, hopeless=lambda: self.shuns(request, paths)
        )

    async def forget(self, request: str) -> None:
        """Delete a request that holds nothing any more."""
        url = self._url("stage", request)
        with contextlib.suppress(Refused):
            await self._call("DELETE", url, None, schema.Body, gives_way="to any", matters=False)

    async def locate(self, paths: list[str]) -> dict[str, schema.ArchiveInfo]:
        """With neither a locality nor an error where the site will not say."""
        url, body = self.base / "archiveinfo", schema.Paths(list(dict.fromkeys(paths)))
        try:
            answers = await self._call(
                "POST", url, body, list[schema.ArchiveInfo], gives_way="to work"
            )
        except Refused:
            answers = []
        found = {schema.canonical(answer.path): answer for answer in answers}
        return {path: found.get(path) or schema.ArchiveInfo(path) for path in paths}

    async def head(self, path: str) -> Head:
        """What the site's WebDAV door says of a file, which need not be staged."""
        try:
            async with self._session.head(
                self._root.with_path(path),
                headers=self._credentials.headers(),
                ssl=self._credentials.context(),
                timeout=CALL_TIMEOUT,
                allow_redirects=True,
            ) as response:
                return Head(response.status, response.content_length if response.ok else None)
        except (*http.UNREACHABLE, BadInput):
            return Head(0)

    async def serves_any_name(self, beside: str) -> bool:
        """A door that is closed for maintenance, or wants a login, has one page for every name."""
        return await self.serves(f"{beside}.{uuid.uuid4()}")

    async def serves(self, path: str) -> bool:
        """Whether a download begins."""
        try:
            async with self.download(path):
                return True
        except SourceBroke:
            return False

    async def denies(self, path: str) -> bool:
        """Whether a download does not begin, unless the site says that it is busy or broken."""
        try:
            async with self.download(path):
                return False
        except SourceBroke as error:
            return error.status != 429 and (error.status or 0) < 500

    @contextlib.asynccontextmanager
    async def download(self, path: str) -> AsyncIterator[tuple[AsyncIterator[bytes], int]]:
        """A file's bytes, and the site's adler32 for it. Both steps raise SourceBroke."""
        url = self._root.with_path(path)
        try:
            response = await self._session.get(
                url,
                headers=self._credentials.headers() | WANT_DIGEST,
                ssl=self._credentials.context(),
                timeout=COPY_TIMEOUT,
            )
        except BadInput as error:
            raise SourceBroke(str(error)) from None
        except http.UNREACHABLE as error:
            # The error may name the address of a redirect, which can carry a secret.
            raise SourceBroke(f"GET {url} failed: {type(error).__name__}") from None
        async with response:
            if response.status != 200:
                detail = f"GET {url} answered {response.status} {response.reason}"
                raise SourceBroke(detail, response.status)
            yield _chunks(response, url), adler32_in(response.headers.getall("Digest", []))

    def source(self, path: str) -> Source:
        """Where and how a storage node fetches a file. Raises SourceBroke."""
        try:
            headers, trust = self._credentials.headers(), self._credentials.trust()
        except BadInput as error:
            raise SourceBroke(str(error)) from None
        return Source(str(self._root.with_path(path)), headers, trust)

    def _url(self, resource: str, request: str) -> URL:
        return (self.base / resource).joinpath(quote(request, safe=""), encoded=True)

    async def _call(
        self,
        method: str,
        url: URL,
        body: schema.Body | None,
        kind: type[T],
        repeatable: bool = True,
        final: Sequence[int] = (),
        final_after: int = 0,
        gives_way: Literal["to work", "to any"] | None = None,
        hopeless: Callable[[], Awaitable[bool]] | None = None,
        matters: bool = True,
    ) -> T:
        """If `kind` is `Body`, any answer is ignored, and `object` takes any JSON or nothing. A
        status in `final` is waited out only for the first `final_after` tries.

        A call that keeps failing raises Refused if it `gives_way` and others are answered, of
        which its control is one only for "to any"; or if it has become `hopeless`. One that no
        read waits for, and so never `matters`, is no trouble to report.
        """
        poll_s = self._config.poll_s / self._config.time_scale
        call, polls, tries = object(), PAUSES.first_s, itertools.count()
        try:
            while True:
                answers, ends = self._answers, final if next(tries) >= final_after else ()
                try:
                    data = await self._try_surely(method, url, body, ends)
                    empty = kind is schema.Body or (kind is object and not data.strip())
                    return _decode(b"{}" if empty else data, kind, url)
                except ReplyLost as lost:
                    if not repeatable:
                        raise
                    failure = _NotDone(Unavailable(str(lost)))
                except Refused as refusal:
                    if self.base or not self._patient:
                        raise
                    why = f"{refusal}; if that lasts, check the url in [tape]"
                    failure = _NotDone(Unavailable(why))  # discovery, perhaps in an outage
                except _NotDone as not_done:
                    failure = not_done
                if not self._patient:
                    raise failure.cause
                lasts = polls >= 1 and not isinstance(failure.cause, TooFast)
                controlled = lasts and bool(gives_way or hopeless)
                alone = controlled and await self.answers_poll(str(uuid.uuid4()))
                if alone and gives_way == "to any":
                    raise GaveWay(failure.cause.http_status, str(failure))
                if alone and hopeless and polls >= PAUSES.last_s and await hopeless():
                    raise GaveWay(failure.cause.http_status, str(failure))
                if matters:
                    self._note(call, failure.cause, polls, alone)
                pause_s = polls * poll_s * random.uniform(0.5, 1)
                await asyncio.sleep(max(failure.retry_after_s, pause_s))
                if gives_way and lasts and self._answers > answers:
                    raise GaveWay(failure.cause.http_status, str(failure))
                polls = PAUSES.following(polls)
        finally:
            if self.troubles.pop(call, None):
                self._set_down(self.down and bool(self.troubles))
                self.changed.set()

    async def answers_poll(self, request: str) -> bool:
        """At one try. That it does not know the request is an answer too."""
        url = self._url("stage", request)
        try:
            _decode(await self._try("GET", url, None, is_control=True), schema.Status, url)
        except Refused as refusal:
            return refusal.status == 404
        except (ReplyLost, _NotDone):
            return False
        return True

    def _note(self, call: object, cause: CarouselError, polls: float, alone: bool) -> None:
        """A call has failed, perhaps `alone`, and will pause for so many polls."""
        if time.monotonic() > self._warned_at + WARN_EVERY_S:
            self._warned_at = time.monotonic()
            log.warning("waiting for the site: %s", cause)
        kind: ObstacleKind = "unreachable"
        if isinstance(cause, TooFast):
            kind = "busy"
        elif isinstance(cause, Forbidden | BadInput):
            kind = "credentials"
        if polls >= (PAUSES.last_s if kind == "busy" else 1):
            self.troubles[call] = (kind, str(cause))
            self._set_down(self.down or (kind != "busy" and not alone))
            self.changed.set()

    async def _try_surely(
        self, method: str, url: URL, body: schema.Body | None, final: Sequence[int]
    ) -> bytes:
        """While its bulk service is down, dCache answers 400 to every call about a request. So a
        400 stands only if it comes again after the site has disowned a request that never was.
        """
        try:
            return await self._try(method, url, body, final)
        except Refused as refusal:
            if refusal.status != 400 or not self.site_name:
                raise
            try:
                await self._try("GET", self._url("stage", str(uuid.uuid4())), None)
            except (Refused, ReplyLost) as control:
                if isinstance(control, ReplyLost) or control.status == 400:
                    raise _NotDone(Unavailable(str(refusal))) from None
        return await self._try(method, url, body, final)

    def _set_down(self, down: bool) -> None:
        if down != self.down:
            self.down = down
            self.changed.set()

    async def _try(
        self,
        method: str,
        url: URL,
        body: schema.Body | None,
        final: Sequence[int] = (),
        is_control: bool = False,
    ) -> bytes:
        try:
            headers, context = self._credentials.headers(), self._credentials.context()
        except BadInput as error:  # perhaps in the middle of being renewed
            raise _NotDone(error) from None
        try:
            async with self._session.request(
                method,
                url,
                data=None if body is None else msgspec.json.encode(body),
                headers=headers | ({} if body is None else {"Content-Type": "application/json"}),
                ssl=context,
                timeout=CALL_TIMEOUT,
                allow_redirects=method == "GET",
            ) as response:
                data = await response.read()
        except (aiohttp.ClientConnectorError, aiohttp.ConnectionTimeoutError) as error:
            raise _NotDone(http.explain(str(url.origin()), error)) from None
        except http.UNREACHABLE as error:
            raise ReplyLost(f"{method} {url} got no answer: {type(error).__name__}") from None
        if response.status < 300 or response.status in (404, 429):
            self._answers += not is_control
            self._set_down(False)
        if response.status < 300:
            return data
        detail = f"{method} {url} answered {response.status} {_why(data)}"
        raise (
            Refused(response.status, detail)
            if response.status in final
            else _failure(response, detail)
        )


async def _made_sendable(
    request: aiohttp.ClientRequest, send: aiohttp.ClientHandlerType
) -> aiohttp.ClientResponse:
    request.url = URL(f"{request.url.origin()}{target_of(request.url, 'utf-8')}", encoded=True)
    return await send(request)


def _failure(response: aiohttp.ClientResponse, detail: str) -> Exception:
    if response.status in _DENIED:
        return _NotDone(Forbidden(f"{detail}; check the token or the certificate in [tape]"))
    if response.status == 429:
        after = response.headers.get("Retry-After", "")
        after_s = min(int(after), LONGEST_RETRY_AFTER_S) if after.isdecimal() else 0
        return _NotDone(TooFast(detail), after_s)
    return ReplyLost(detail) if response.status >= 500 else Refused(response.status, detail)


def _why(data: bytes) -> str:
    try:
        problem = msgspec.json.decode(data, type=schema.Problem)
    except (msgspec.DecodeError, UnicodeDecodeError):
        return "with no reason"
    return f"{problem.title}: {problem.detail}" if problem.detail else problem.title


def _decode(data: bytes, kind: type[T], url: URL) -> T:
    try:
        return msgspec.json.decode(data, type=kind, strict=False)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise ReplyLost(f"the answer of {url} makes no sense: {error}") from None


async def _chunks(response: aiohttp.ClientResponse, url: URL) -> AsyncIterator[bytes]:
    try:
        async for chunk, _ in response.content.iter_chunks():  # `iter_any` would copy them
            yield chunk
    except http.UNREACHABLE as error:
        raise SourceBroke(f"GET {url} broke off: {type(error).__name__}") from None


def _checked_url(text: str, what: str) -> URL:
    try:
        url = URL(text)
    except ValueError as error:
        raise BadInput(f"{what} is not a URL: {error}") from None
    if url.scheme not in _SCHEMES or not url.host or url.user or url.password or url.query:
        raise BadInput(f"{what} should look like https://host:port/path")
    on_loopback = Listener(name="site", host=url.host, port=url.port or 1).on_loopback
    if _SCHEMES[url.scheme] == "http" and not on_loopback:
        raise BadInput(f"{what} is {url}: off loopback it must be https")
    return url.with_scheme(_SCHEMES[url.scheme])
