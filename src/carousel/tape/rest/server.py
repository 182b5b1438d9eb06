"""The simulated site's HTTP front, on loopback: the Tape REST API, and WebDAV's reads."""

import asyncio
import contextlib
import hmac
import ssl
from collections.abc import AsyncIterator
from http import HTTPStatus
from pathlib import Path
from typing import Any, TypeVar
from xml.sax.saxutils import escape

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from carousel.common.eventlog import EventLog
from carousel.config import LibraryConfig
from carousel.errors import BadInput, CarouselError, NotFound, TooFast
from carousel.net import accept_queue, http
from carousel.storage.access.credentials import read_token
from carousel.tape.gateway.door import canonical
from carousel.tape.logs import SITE_LOG
from carousel.tape.rest import schema
from carousel.tape.rest.dialects import Dialect
from carousel.tape.rest.site import NO_SUCH_FILE, TapeSite
from carousel.tape.simulator.cartridge import Extent
from carousel.tape.simulator.machine import chunks_of

T = TypeVar("T")

HOST = "127.0.0.1"
SITE_NAME = "simulated"
MAX_ARCHIVE_INFO_PATHS = 10_000
_PROPERTIES = """<?xml version="1.0" encoding="utf-8"?>
<d:multistatus xmlns:d="DAV:"><d:response><d:href>{href}</d:href><d:propstat>
<d:prop><d:getcontentlength>{length}</d:getcontentlength><d:resourcetype/></d:prop>
<d:status>HTTP/1.1 200 OK</d:status>
</d:propstat></d:response></d:multistatus>
"""


def read_library(path: Path) -> LibraryConfig:
    try:
        return msgspec.toml.decode(path.read_text("utf-8-sig"), type=LibraryConfig)
    except (OSError, msgspec.DecodeError, UnicodeDecodeError) as error:
        raise BadInput(f"{path}: {error}") from None


async def run(
    config: LibraryConfig,
    folder: Path,
    dialect: Dialect,
    port: int,
    cache_bytes: int,
    token_file: Path,
    journal: Path | None,
) -> None:
    read_token(token_file)
    if config.mount_age_s is None:
        others_s = config.others_mount_s or dialect.others_mount_s
        config = msgspec.structs.replace(
            config, mount_age_s=dialect.mount_age_s, others_mount_s=others_s
        )
    with contextlib.closing(EventLog(journal, SITE_LOG)) as events:
        site = TapeSite(config, folder, events, dialect, cache_bytes)
        async with serve(site, port, token_file):
            await asyncio.Future()


@contextlib.asynccontextmanager
async def serve(
    site: TapeSite, port: int, token_file: Path | None, tls: ssl.SSLContext | None = None
) -> AsyncIterator[None]:
    """With no `token_file`, it is for `tls` to ask for a certificate."""
    runner = web.AppRunner(
        _Front(site, token_file).application(),
        access_log=None,
        shutdown_timeout=http.SHUTDOWN_TIMEOUT_S,
    )
    await runner.setup()
    following = asyncio.create_task(site.follow_conditions())
    try:
        try:
            await web.TCPSite(
                runner, HOST, port, ssl_context=tls, backlog=accept_queue.BACKLOG
            ).start()
        except OSError as error:
            raise BadInput(f"cannot listen on {HOST}:{port}: {error.strerror}") from None
        yield
    finally:
        following.cancel()
        await runner.cleanup()
        site.close()


def _json(body: object, status: int = 200, content_type: str = "application/json") -> web.Response:
    return web.Response(body=msgspec.json.encode(body), status=status, content_type=content_type)


async def _body(request: web.Request, kind: type[T]) -> T:
    try:
        return msgspec.json.decode(await request.read(), type=kind)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise BadInput(str(error)) from None


class _Front:
    def __init__(self, site: TapeSite, token_file: Path | None) -> None:
        self._site, self._token_file = site, token_file

    def application(self) -> web.Application:
        app = web.Application(middlewares=[self._guard], client_max_size=http.MAX_BODY_BYTES)
        base = self._site.dialect.base
        app.add_routes(
            [
                web.get(schema.DISCOVERY_PATH, self._discovery),
                # gfal2 2.21 adds a slash to these two.
                *(web.post(f"{base}/stage{end}", self._stage) for end in ("", "/")),
                *(web.post(f"{base}/archiveinfo{end}", self._archive_info) for end in ("", "/")),
                web.get(base + "/stage/{id}", self._status),
                web.delete(base + "/stage/{id}", self._delete),
                web.post(base + "/stage/{id}/cancel", self._cancel),
                web.post(base + "/release/{id}", self._release),
                web.get("/{path:.*}", self._file),
                web.route("PROPFIND", "/{path:.*}", self._properties),
            ]
        )
        return app

    @web.middleware
    async def _guard(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        if self._token_file and request.path != schema.DISCOVERY_PATH:
            offered = request.headers.get("Authorization", "").encode(errors="replace")
            if not hmac.compare_digest(offered, f"Bearer {read_token(self._token_file)}".encode()):
                return self._problem(401, "the bearer token is missing or wrong")
        try:
            if request.method == "POST" and self._site.next_trouble("busy"):
                raise TooFast("try again later")
            return await handler(request)
        except CarouselError as error:
            return self._problem(error.http_status, str(error))

    def _problem(self, status: int, detail: str) -> web.Response:
        written = str(status) if self._site.dialect.status_is_text else status
        body = schema.Problem(written, HTTPStatus(status).phrase, detail)
        return _json(body, status, "application/problem+json")

    def _perhaps_lose_reply(self, request: web.Request, trouble: str) -> None:
        if self._site.next_trouble(trouble) and request.transport:
            request.transport.abort()

    async def _discovery(self, request: web.Request) -> web.Response:
        uri = str(request.url.with_path(self._site.dialect.base))
        return _json(schema.Discovery(SITE_NAME, [schema.Endpoint(uri, schema.VERSION)]))

    async def _stage(self, request: web.Request) -> web.Response:
        files = (await _body(request, schema.Stage)).files
        if self._site.dialect.strict_keys and len(await _body(request, dict[str, Any])) > 1:
            raise BadInput("a stage request has no key but `files`")
        name = self._site.stage(files)
        self._perhaps_lose_reply(request, "lost_stage_reply")
        response = _json(schema.Accepted(name), 201)
        response.headers["Location"] = str(request.url / name)
        return response

    async def _status(self, request: web.Request) -> web.Response:
        return _json(self._site.status(request.match_info["id"]))

    async def _delete(self, request: web.Request) -> web.Response:
        self._site.delete(request.match_info["id"])
        return web.Response()

    async def _cancel(self, request: web.Request) -> web.Response:
        self._site.cancel(request.match_info["id"], (await _body(request, schema.Paths)).paths)
        return web.Response()

    async def _release(self, request: web.Request) -> web.Response:
        self._site.release(request.match_info["id"], (await _body(request, schema.Paths)).paths)
        self._perhaps_lose_reply(request, "lost_release_reply")
        return web.Response()

    async def _archive_info(self, request: web.Request) -> web.Response:
        paths = (await _body(request, schema.Paths)).paths[:MAX_ARCHIVE_INFO_PATHS]
        return _json([self._site.locate(path) for path in paths])

    def _find(self, request: web.Request) -> Extent:
        found = self._site.namespace.find(canonical(request.path))
        if found is None:
            raise NotFound(NO_SUCH_FILE)
        return found[1]

    async def _properties(self, request: web.Request) -> web.Response:
        """On davs://, this is gfal2's only way to learn a size."""
        href, length = escape(request.rel_url.raw_path), self._find(request).length
        text = _PROPERTIES.format(href=href, length=length)
        return web.Response(text=text, status=207, content_type="application/xml")

    async def _file(self, request: web.Request) -> web.StreamResponse:
        path, extent = canonical(request.path), self._find(request)
        wants_bytes = request.method == "GET"
        if wants_bytes and self._site.next_trouble("eviction"):
            self._site.evict(path)
        if wants_bytes and extent.length and not self._site.download(path):
            return self._problem(503, "the file is on tape only: stage it first")
        response = web.StreamResponse()
        response.content_length = extent.length
        if "adler32" in request.headers.get("Want-Digest", "").lower():
            response.headers["Digest"] = f"adler32={extent.adler32:08x}"
        with contextlib.suppress(ConnectionError):
            await response.prepare(request)
            if wants_bytes:
                how = self._site.next_damage()
                async for chunk in chunks_of(extent, how):
                    await response.write(chunk)
                if how == "short":
                    response.force_close()
        return response
