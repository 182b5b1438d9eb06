"""A site's HTTPS door, from which staged files are fetched. Adapters build on it."""

import contextlib
import re
import uuid
from collections.abc import AsyncIterator
from http import HTTPStatus
from pathlib import Path
from urllib.parse import unquote

import aiohttp
from yarl import URL

from carousel.config import DoorConfig, Listener
from carousel.errors import BadInput, Forbidden, TooFast, Unavailable
from carousel.net import http
from carousel.storage import pull
from carousel.storage.access.credentials import Credentials
from carousel.tape.gateway import propfind
from carousel.tape.gateway.adapter import Download, NotDone, Page, Refused
from carousel.transfer.client import Source
from carousel.transfer.wire import SourceBroke

COPY_TIMEOUT = aiohttp.ClientTimeout(sock_connect=30, sock_read=pull.SILENCE_S)
# Less than servers keep an idle connection: a POST on one that is closing is a lost reply.
KEEPALIVE_S = 4
_SCHEMES = {"https": "https", "davs": "https", "http": "http", "dav": "http"}


class ListedElsewhere(Refused):
    """The door redirects a listing to another server, which may have only some of the files."""


class Door:
    """The part of an `Adapter` that concerns bytes and names. Create it inside the event loop."""

    _one_namespace = True  # so any server to which the door redirects may give a listing

    def __init__(self, config: DoorConfig, folder: Path) -> None:
        self._root, self._token_hosts = checked_url(config.url, "[tape] url"), config.token_hosts
        self._credentials = Credentials(config, folder)
        self._quotes_names: bool | None = None  # in its listings, once that is known
        self._serves_marks = False  # it has found a name with a `?`
        self._session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(limit=0, keepalive_timeout=KEEPALIVE_S),
            cookie_jar=aiohttp.DummyCookieJar(),
            skip_auto_headers=("Accept-Encoding",),
            auto_decompress=False,
            requote_redirect_url=False,  # it may be signed
            middlewares=[_made_sendable],
        )

    async def aclose(self) -> None:
        await self._session.close()
        await self._credentials.aclose()

    def path_of(self, name: str) -> str:
        return canonical(f"{self._root.path}/{name}")

    def warning(self) -> str | None:
        return self._credentials.warning()

    async def size(self, path: str) -> int | None:
        return (await self._head(path))[1]

    async def source(self, path: str) -> Source:
        try:
            headers, trust = await self._credentials.headers(), await self._credentials.trust()
        except BadInput as error:
            raise SourceBroke(str(error)) from None
        return Source(str(await self._url_of(path)), headers, trust, self._token_hosts)

    @contextlib.asynccontextmanager
    async def download(self, path: str, *, checksum: bool) -> AsyncIterator[Download]:
        url = await self._url_of(path)
        response = await self._read("GET", url, pull.WANT_DIGEST if checksum else {})
        if checksum and response.status == pull.NO_DIGESTS:
            response.release()
            response = await self._read("GET", url, {})
        async with response:
            if response.status != 200:
                hint = pull.token_hint(url, response.url, response.status, self._token_hosts)
                detail = f"GET {pull.shown(url)} answered {response.status} {response.reason}{hint}"
                after_s = pull.retry_after_s(response.headers.get("Retry-After"))
                raise SourceBroke(detail, response.status, False, after_s)
            yield _chunks(response, url), pull.adler32_in(response.headers.getall("Digest", []))

    async def listing(self, path: str, rest: str) -> AsyncIterator[Page]:
        async for page in self._propfind(path, propfind.Reader(path), depth=1):
            yield Page([], [], [], [])  # the site answers, even if a question below fails
            page = await self._respelt(path, page)
            doubtful = [name for name in propfind.names_in(page) if "?" in name]
            cut = {name for name in doubtful if await self._cuts(path, name)}
            yield propfind.without(page, cut, "the site takes its name to end at the `?`")

    async def _respelt(self, folder: str, page: Page) -> Page:
        """Unquote the names, if the site quotes them: XRootD 5 does not."""
        odd = [name for name in propfind.names_in(page) if unquote(name) != name]
        for name in odd:
            if self._quotes_names is None:
                await self._learn_spelling(folder, name)
        if self._quotes_names is not None:
            return propfind.unquoted(page) if odd and self._quotes_names else page
        why, plain = "the site does not find it by its name", map(propfind.plain, odd)
        fit = [it for it, its in zip(odd, plain, strict=True) if its.isprintable()]
        page.failed.extend((name, Refused(why)) for name in fit if "?" not in unquote(name))
        return propfind.without(page, set(odd), why)

    async def _learn_spelling(self, folder: str, name: str) -> None:
        """Only a name that the site finds proves anything. It may echo our own way of quoting."""
        if name in (as_listed := await self._echoes(folder, name)):
            self._quotes_names = False
        elif (found := await self._echoes(folder, unquote(name))) and (
            name in found or not as_listed
        ):
            self._quotes_names = True

    async def _cuts(self, folder: str, name: str) -> bool:
        """XRootD answers for what comes before a `?`, whatever follows it."""
        if not self._serves_marks and await self._echoes(folder, name):
            ignores_the_rest = await self._echoes(folder, name + uuid.uuid4().hex)
            self._serves_marks |= not ignores_the_rest
        return not self._serves_marks

    async def _echoes(self, folder: str, name: str) -> list[str]:
        """Ask for one member of a folder, and return the names in the site's answer."""
        asking = self._propfind(folder + name, propfind.Reader(folder), depth=0)
        try:
            return [it async for page in asking for it in propfind.names_in(page)]
        except Refused:
            return []

    async def _propfind(
        self, path: str, reader: propfind.Reader, depth: int
    ) -> AsyncIterator[Page]:
        url = await self._url_of(path)
        headers = {"Depth": str(depth), "Content-Type": "application/xml"}
        try:
            asking = self._read("PROPFIND", url, headers, propfind.QUESTION)
            async with await asking as response:
                if response.status != HTTPStatus.MULTI_STATUS:
                    raise self._unlisted(url, response)
                async for chunk in _chunks(response, url):
                    if chunk:
                        yield reader.feed(chunk)
                yield reader.feed(b"")
        except SourceBroke as broke:
            raise NotDone(Unavailable(str(broke))) from None

    def _unlisted(self, url: URL, response: aiohttp.ClientResponse) -> Exception:
        detail = f"PROPFIND {pull.shown(url)} answered {response.status} {response.reason}"
        if response.status in (HTTPStatus.UNAUTHORIZED, HTTPStatus.FORBIDDEN):
            detail += "; check the token or the certificate in [tape]"
        if response.status == HTTPStatus.UNAUTHORIZED:
            self._credentials.refused()
            return NotDone(Forbidden(detail))
        if response.status == HTTPStatus.TOO_MANY_REQUESTS:
            return NotDone(TooFast(detail), pull.retry_after_s(response.headers.get("Retry-After")))
        return NotDone(Unavailable(detail)) if response.status >= 500 else Refused(detail)

    async def _url_of(self, path: str) -> URL:
        """Raises only `SourceBroke`."""
        return self._root.with_path(path)

    async def _head(self, path: str) -> tuple[int, int | None]:
        """The status that the door gives for a file, or 0, and the file's size."""
        try:
            async with await self._read("HEAD", await self._url_of(path), {}) as response:
                return response.status, response.content_length if response.ok else None
        except SourceBroke:
            return 0, None

    async def _read(
        self, method: str, url: URL, headers: dict[str, str], body: bytes | None = None
    ) -> aiohttp.ClientResponse:
        asked = url

        async def at_each_hop(
            request: aiohttp.ClientRequest, send: aiohttp.ClientHandlerType
        ) -> aiohttp.ClientResponse:
            nonlocal asked
            request.url = asked = pull.redirected(asked, request.url)
            if method == "PROPFIND" and not self._one_namespace and asked.origin() != url.origin():
                raise ListedElsewhere(
                    f"{pull.shown(url)} redirects its listing to a server that may have only some "
                    "of the files. Scan that folder by itself"
                )
            if pull.may_see_token(url, request.url, self._token_hosts):
                request.headers.update(token)
            return await send(request)

        try:
            token = await self._credentials.headers()
            return await self._session.request(
                method,
                url,
                headers=headers,
                data=body,
                ssl=self._credentials.context(),
                timeout=COPY_TIMEOUT,
                middlewares=[_made_sendable, at_each_hop],
            )
        except BadInput as error:
            raise SourceBroke(str(error)) from None
        except aiohttp.ClientConnectorCertificateError as error:
            why = getattr(error.certificate_error, "verify_message", "its certificate is refused")
            raise SourceBroke(f"{method} {pull.shown(url)} failed at {error.host}: {why}") from None
        except http.UNREACHABLE as error:
            # The error may name the address of a redirect, which can carry a secret.
            raise SourceBroke(
                f"{method} {pull.shown(url)} failed: {type(error).__name__}"
            ) from None


def canonical(path: str) -> str:
    """As servers echo it: absolute, with repeated slashes collapsed."""
    return re.sub("/{2,}", "/", "/" + path)


async def _made_sendable(
    request: aiohttp.ClientRequest, send: aiohttp.ClientHandlerType
) -> aiohttp.ClientResponse:
    target = pull.target_of(request.url, "utf-8")
    request.url = URL(f"{request.url.origin()}{target}", encoded=True)
    return await send(request)


async def _chunks(response: aiohttp.ClientResponse, url: URL) -> AsyncIterator[bytes]:
    try:
        async for chunk, _ in response.content.iter_chunks():  # `iter_any` would copy them
            yield chunk
    except http.UNREACHABLE as error:
        what = f"{response.method} {pull.shown(url)}"
        raise SourceBroke(f"{what} broke off: {type(error).__name__}") from None


def checked_url(text: str, what: str) -> URL:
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
