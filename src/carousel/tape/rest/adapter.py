"""The WLCG Tape REST API, with WebDAV for the bytes, as the gateway's adapter."""

import contextlib
import uuid
from collections.abc import Sequence
from datetime import timedelta
from pathlib import Path
from typing import Literal, TypeVar
from urllib.parse import quote

import aiohttp
import msgspec
from yarl import URL

from carousel.config import RestConfig
from carousel.errors import BadInput, Forbidden, TooFast, TooLarge, Unavailable
from carousel.net import http
from carousel.storage import pull
from carousel.tape.gateway.adapter import Location, News, NotDone, Refused, ReplyLost
from carousel.tape.gateway.door import Door, canonical, checked_url
from carousel.tape.rest import schema

T = TypeVar("T")

CALL_TIMEOUT = aiohttp.ClientTimeout(total=300, sock_connect=30)
# dCache runs 100 requests at once for all its users, oldest first, and releases are among them.
DCACHE_BASE, DCACHE_OPEN_REQUESTS = "/api/v1/tape", 50
_DENIED = (401, 403)
_NO_REASON = "with no reason"


class _Answered(Refused):
    def __init__(self, status: int, detail: str) -> None:
        super().__init__(detail)
        self.status = status


class RestAdapter(Door):
    stages_empty_files = False

    def __init__(self, config: RestConfig, folder: Path) -> None:
        super().__init__(config, folder)
        self._config = config
        self._discovery, self._base = self._root.with_path(schema.DISCOVERY_PATH), URL()
        self.name = self.endpoint = ""
        self.open_requests: int | None = None

    async def connect(self) -> None:
        url = self._discovery
        try:
            found = _decode(await self._try("GET", url), schema.Discovery, url)
        except Refused as refusal:
            raise Refused(f"{self._root} offers no Tape REST API: {refusal}") from None
        uris = [entry.uri for entry in found.endpoints if entry.version == schema.VERSION]
        if not uris:
            raise BadInput(f"{url} lists no endpoint of version {schema.VERSION}")
        self._base = checked_url(uris[0], f"the endpoint in {url}")
        self.name, self.endpoint = found.sitename, str(self._base)
        if self._base.path.rstrip("/").endswith(DCACHE_BASE):
            self.open_requests = DCACHE_OPEN_REQUESTS

    async def ping(self) -> None:
        """Poll a request that never was. While its bulk service is down, dCache answers 400."""
        url = self._url("stage", str(uuid.uuid4()))
        try:
            if _decode(await self._try("GET", url), schema.Status, url) == schema.Status():
                raise ReplyLost(f"the answer of {url} is empty")
        except _Answered as refusal:
            if refusal.status == 400:
                raise NotDone(Unavailable(str(refusal))) from None
            if refusal.status != 404:
                raise

    async def stage(self, paths: Sequence[str]) -> str:
        """A 403 may be about one file, or from an older dCache about their number."""
        lifetime = timedelta(seconds=self._config.disk_lifetime_s)
        activity = self._config.activity
        metadata = {self.name: {"activity": activity}} if activity else None
        body = schema.Stage([schema.StageFile(path, lifetime, metadata) for path in paths])
        url = self._base / "stage"
        try:
            data = await self._call("POST", url, body, final=403)
        except _Answered as refusal:
            raise TooLarge(str(refusal)) if refusal.status == 413 else refusal from None
        request = _decode(data, schema.Accepted, url).request_id
        if not request.strip("."):
            raise ReplyLost(f"the site gave {request!r} as a request's id")
        return request

    async def poll(self, request: str, paths: Sequence[str]) -> dict[str, News]:
        files = await self._status(request)
        found = {path: schema.news(files.pop(path)) for path in set(paths) & files.keys()}
        if failed := [path for path in paths if path in found and found[path].state == "failed"]:
            await self._explain(failed, found)
            if not found[failed[0]].named:  # a refused token may have been renewed meanwhile
                again = {p: schema.news(it) for p, it in (await self._status(request)).items()}
                found |= {p: again[p] for p in failed if p in again and again[p].state != "failed"}
        if unlisted := [path for path in paths if path not in found]:
            # Some releases of dCache cut the names of failed files short.
            others = (f for f in files.values() if schema.news(f).state == "failed" and f.error)
            errors = (f"the site lists it nowhere, but says of {f.path}: {f.error}" for f in others)
            found |= dict.fromkeys(unlisted, News("unlisted", next(errors, "")))
        return found

    async def cancel(self, request: str, paths: Sequence[str]) -> None:
        url = self._url("stage", request).joinpath("cancel", encoded=True)
        await self._undo(url, request, paths)

    async def release(self, request: str, paths: Sequence[str]) -> None:
        await self._undo(self._url("release", request), request, paths)

    async def _undo(self, url: URL, request: str, paths: Sequence[str]) -> None:
        """A site answers with nothing, and so may a front that stands in for it. A ping tells."""
        try:
            data = await self._call("POST", url, schema.Paths(list(paths)))
        except _Answered as refusal:
            if schema.NOT_IN_REQUEST in str(refusal):
                return
            raise
        if data.strip():
            _decode(data, object, url)
        try:
            await self._confirm(request)
        except (NotDone, Refused) as failure:
            raise ReplyLost(f"POST {url} may not have reached the site: {failure}") from None

    async def _confirm(self, request: str) -> None:
        """Raise unless the site itself answers: a ping or, if it refuses those, a poll."""
        try:
            await self.ping()
        except Refused:
            if not await self._status(request):
                raise

    async def forget(self, request: str) -> None:
        await self._call("DELETE", self._url("stage", request))

    async def locate(self, paths: Sequence[str]) -> dict[str, Location]:
        url = self._base / "archiveinfo"
        data = await self._call("POST", url, schema.Paths(list(dict.fromkeys(paths))))
        infos = _decode(data, list[schema.ArchiveInfo], url)
        found = {canonical(info.path): Location(info.locality, info.error) for info in infos}
        return {path: found.get(path, Location()) for path in paths}

    async def _status(self, request: str) -> dict[str, schema.FileStatus]:
        """Its files by path, or none if the site does not know the request."""
        url = self._url("stage", request)
        try:
            status = _decode(await self._call("GET", url), schema.Status, url)
            if status == schema.Status():  # a front may answer so to anything
                await self.ping()
        except _Answered as refusal:
            if refusal.status != 404:
                raise
            return {}
        return {canonical(file.path): file for file in status.files}

    async def _explain(self, failed: list[str], news: dict[str, News]) -> None:
        """Add what `archiveinfo` says of files that have failed. dCache fails the stage of a
        file that has no tape copy by policy, though that file can be read.

        To a token that it refuses, an older EOS shows every file as failed, even one that is
        pinned. Such an answer is no news.
        """
        try:
            infos = await self.locate(failed)
        except (NotDone, ReplyLost, Refused):
            infos = {}
        unknown = not any(info.locality for info in infos.values())
        all_alike = len(failed) == len(news) and not news[failed[0]].named
        if unknown and all_alike and (await self._head(failed[0]))[0] in _DENIED:
            raise Refused(
                f"the site denies us {failed[0]} ({news[failed[0]].error}). "
                "Check the token and the url in [tape]"
            )
        for path, info in infos.items():
            bad = info.locality in ("LOST", "UNAVAILABLE")
            more = f"it is {info.locality}" if bad else None if info.locality else info.error
            error = "; ".join(dict.fromkeys(filter(None, [news[path].error, more])))
            state: Literal["on_disk", "failed"] = "on_disk" if info.on_disk else "failed"
            news[path] = news[path]._replace(state=state, error=error)

    def _url(self, resource: str, request: str) -> URL:
        return (self._base / resource).joinpath(quote(request, safe=""), encoded=True)

    async def _call(
        self, method: str, url: URL, body: schema.Body | None = None, final: int = 0
    ) -> bytes:
        """A 400 stands only if it comes again after a ping has shown that the site works."""
        try:
            return await self._try(method, url, body, final)
        except _Answered as refusal:
            if refusal.status != 400:
                raise
            try:
                with contextlib.suppress(Refused):
                    await self.ping()
            except (NotDone, ReplyLost):
                raise NotDone(Unavailable(str(refusal))) from None
        return await self._try(method, url, body, final)

    async def _try(
        self, method: str, url: URL, body: schema.Body | None = None, final: int = 0
    ) -> bytes:
        """Make one call. If it must be repeated, look whether the API has moved."""
        try:
            return await self._send(method, url, body, final)
        except (NotDone, ReplyLost) as failure:
            too_fast = isinstance(failure, NotDone) and isinstance(failure.cause, TooFast)
            if url != self._discovery and not too_fast:
                await self._is_offered(url)
            raise

    async def _send(self, method: str, url: URL, body: schema.Body | None, final: int) -> bytes:
        """The status `final` is a refusal, whatever it would mean for another call."""
        try:
            headers, context = await self._credentials.headers(), self._credentials.context()
        except BadInput as error:  # perhaps in the middle of being renewed
            raise NotDone(error) from None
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
            raise NotDone(http.explain(str(url.origin()), error)) from None
        except http.UNREACHABLE as error:
            raise ReplyLost(f"{method} {url} got no answer: {type(error).__name__}") from None
        if response.status < 300:
            return data
        if response.status == 401:
            self._credentials.refused()
        detail = f"{method} {url} answered {response.status} {_why(data)}"
        may_be_a_fronts = response.status == 404 and _why(data) == _NO_REASON
        if may_be_a_fronts and url != self._discovery and not await self._is_offered(url):
            raise NotDone(Unavailable(detail))
        raise _Answered(final, detail) if response.status == final else _failure(response, detail)

    async def _is_offered(self, url: URL) -> bool:
        """Look the API up again, and say whether the site offers it at this address."""
        try:
            await self.connect()
        except (NotDone, Refused, ReplyLost, BadInput):
            return False
        return str(url).startswith(str(self._base))


def _failure(response: aiohttp.ClientResponse, detail: str) -> Exception:
    if response.status in _DENIED:
        return NotDone(Forbidden(f"{detail}; check the token or the certificate in [tape]"))
    if response.status == 429:
        return NotDone(TooFast(detail), pull.retry_after_s(response.headers.get("Retry-After")))
    return ReplyLost(detail) if response.status >= 500 else _Answered(response.status, detail)


def _why(data: bytes) -> str:
    try:
        problem = msgspec.json.decode(data, type=schema.Problem)
    except (msgspec.DecodeError, UnicodeDecodeError):
        return _NO_REASON
    return ": ".join(filter(None, [problem.title, problem.detail])) or _NO_REASON


def _decode(data: bytes, kind: type[T], url: URL) -> T:
    try:
        return msgspec.json.decode(data, type=kind, strict=False)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise ReplyLost(f"the answer of {url} makes no sense: {error}") from None
