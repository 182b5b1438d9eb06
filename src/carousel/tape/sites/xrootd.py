"""XRootD's `prepare` as the gateway's adapter.

The bytes come from the site's HTTPS door. As in EOS, a pin is taken to be a count that any eviction
lowers, so a release is never repeated.
"""

import asyncio
import contextlib
import re
import time
import uuid
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from functools import partial
from http import HTTPStatus
from pathlib import Path, PurePosixPath
from typing import Any, NamedTuple

import msgspec

from carousel.common.threads import Threads
from carousel.config import XrootdConfig
from carousel.errors import BadInput, Forbidden, TooFast, Unavailable
from carousel.storage.pull import may_see_token
from carousel.storage.xrootd import agents, calls
from carousel.storage.xrootd.client import Client, address_of
from carousel.tape.gateway import propfind
from carousel.tape.gateway.adapter import Location, News, NotDone, Page, Refused, ReplyLost
from carousel.tape.gateway.door import Door, ListedElsewhere, canonical

TAKE_UP_S = 10  # a server may answer a `prepare` before it has begun on it
STATS_AT_ONCE = 8  # each on a connection of its own
_STATS_FOR_A_LOGIN = 16  # fewer are not worth another connection
_INODE_SHIFT, _TELLING_BITS = 32, 28  # of an `Id`. Some stores leave 0 or 1 in those for every file
_SERVER = re.compile(r"x?roots?://[^/?\s]+/*")
_CUTS_A_PATH = re.compile(r"[?\n\0]")


class _File(msgspec.Struct):
    """Its part of the answer to `query prepare`, as EOS gives it and FTS reads it."""

    path: str
    path_exists: bool = False
    online: bool = False
    on_tape: bool = True  # a file with no tape copy cannot be evicted
    requested: bool = False
    has_reqid: bool = False
    error_text: str = ""


class _Answer(msgspec.Struct):
    responses: list[_File]


class Inode(NamedTuple):
    """What all the names of one file or folder have in common."""

    number: int  # 0 if the server has none
    facts: tuple[int, ...]  # its size and times: two servers may use one number
    is_special: bool


class XrootdAdapter(Door):
    open_requests: int | None = None
    stages_empty_files = False

    def __init__(self, config: XrootdConfig, folder: Path) -> None:
        if not (_SERVER.fullmatch(config.server) and (address := address_of(config.server))):
            raise BadInput("[tape] server should look like roots://host:port")
        agents.require_for(config, "[tape]")
        super().__init__(config, folder)
        self._address, self.endpoint = address, config.server
        self._config, self._one_namespace = config, bool(config.one_namespace)
        self.name = self._root.host or ""
        self._gives_inodes = True  # as far as this scan has seen
        self._last_polled = ""  # a path
        self._made_s: dict[str, float] = {}  # by request
        self._unseen: dict[str, set[str]] = {}  # by request: paths that it has yet to begin on

    async def connect(self) -> None:
        await self.ping()

    async def ping(self) -> None:
        """A redirector answers the first call itself, so the second follows the way of a poll."""
        await self._call("query", "CONFIG", "version")
        if self._last_polled:
            unknown = str(uuid.uuid4())  # so that no one file or request can fail it
            beside = f"{self._last_polled.rpartition('/')[0]}/{unknown}"
            with contextlib.suppress(Refused):
                await self._call("query", "PREPARE", unknown, beside)

    async def stage(self, paths: Sequence[str]) -> str:
        said = await self._call("prepare", "STAGE", *paths)
        if not (request := said.decode(errors="replace")):
            raise ReplyLost(f"{self.endpoint} gave the request no id")
        self._made_s[request], self._unseen[request] = time.monotonic(), set(paths)
        return request

    async def poll(self, request: str, paths: Sequence[str]) -> dict[str, News]:
        self._last_polled = paths[0]
        said = await self._call("query", "PREPARE", request, *paths)
        try:  # XRootD's own plug-in puts a line break after every 2,047 bytes
            answer = msgspec.json.decode(said.replace(b"\n", b""), type=_Answer, strict=False)
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            why = f"{self.endpoint} does not answer `query prepare` in the JSON that FTS reads"
            raise Refused(f"{why}: {error}") from None
        fresh = request in self._made_s and time.monotonic() < self._made_s[request] + TAKE_UP_S
        found = {canonical(file.path): _news(file, fresh) for file in answer.responses}
        for path in (unseen := self._unseen.get(request, set())) & found.keys():
            if found[path].state == "dropped":  # it may still be pinned later
                del found[path]
            elif not fresh or found[path].state != "waiting":
                unseen.remove(path)
        return {path: found.get(path, News("unlisted")) for path in paths}

    async def cancel(self, request: str, paths: Sequence[str]) -> None:
        await self._call("prepare", "CANCEL", request, *paths)
        self._unseen.get(request, set()).difference_update(paths)

    async def release(self, request: str, paths: Sequence[str]) -> None:
        await self._call("prepare", "EVICT", *paths)

    async def forget(self, request: str) -> None:
        self._made_s.pop(request, None)
        self._unseen.pop(request, None)

    async def locate(self, paths: Sequence[str]) -> dict[str, Location]:
        news = await self.poll(str(uuid.uuid4()), paths)
        return {path: its.location for path, its in news.items()}

    async def listing(self, path: str, rest: str) -> AsyncIterator[Page]:
        """The server follows links, so one to a folder above it would be listed without end."""
        async for page in super().listing(path, rest):
            names, loops = [name for name in page.folders if name.isprintable()], None
            if self._gives_inodes:
                with contextlib.suppress(NotDone, ReplyLost):
                    loops = await self._loops(path, names)
            if loops is None:  # the scan goes on without, until a name repeats
                self._gives_inodes = False
                loops = await self._loops(path, [it for it in names if it in path.split("/")])
            yield propfind.without(page, loops, "it is a link to a folder above it")

    async def redirects_listing(self, path: str) -> bool:
        """Say whether the door hands this folder to another server. A listing reports failures."""
        try:
            async for _ in self._propfind(path, propfind.Reader(path), depth=0):
                pass
        except (NotDone, ReplyLost, Refused) as failure:
            return isinstance(failure, ListedElsewhere)
        return False

    async def lacks(self, path: str) -> bool:
        return (await self._head(path))[0] == HTTPStatus.NOT_FOUND

    async def members(self, path: str) -> list[tuple[XrootdConfig, bool]]:
        """Return the settings for each server directly under this manager that exports a path,
        and whether that server is a manager too.
        """
        async with self._calling() as call:
            if not await call("is_redirector", path):
                raise Refused(f"{self.endpoint} is no manager")
            found = await call("members", path)
        return [(self._config_at(place), is_manager) for place, is_manager in sorted(found)]

    def _config_at(self, place: str) -> XrootdConfig:
        """A manager sends HTTP to the same HOST:PORT as XRootD's own protocol."""
        if not (address := address_of(f"root://{place}")):
            raise Refused(f"{self.endpoint} names {place!r}, which is no server's address")
        url, config = self._root.with_host(address.host).with_port(address.port), self._config
        has_token = config.token_file or config.token_command
        if has_token and not may_see_token(self._root, url, self._token_hosts):
            raise Refused(f"{url.origin()} gets the token only over TLS, and if in token_hosts")
        server = str(address._replace(requires_tls=self._address.requires_tls))
        return msgspec.structs.replace(config, url=str(url), server=server)

    async def _loops(self, path: str, names: Sequence[str]) -> set[str]:
        above = [str(it) for it in (PurePosixPath(path), *PurePosixPath(path).parents)]
        inodes = await self.inodes([*above, *(path + it for it in names)]) if names else {}
        ours = {inodes[it] for it in above if it in inodes and inodes[it].number}
        return {name for name in names if inodes.get(path + name) in ours}

    async def inodes(self, paths: Sequence[str]) -> dict[str, Inode]:
        """Describe those of these paths that the server knows."""
        found, left = dict[str, Inode](), iter(paths)

        async def describe_the_rest() -> None:
            for path in left:
                with contextlib.suppress(Refused):
                    found[path] = _inode(calls.Stat(*await call("stat", path)))

        async with self._calling() as call:
            at_once = min(STATS_AT_ONCE, 1 + len(paths) // _STATS_FOR_A_LOGIN)
            tasks = [asyncio.create_task(describe_the_rest()) for _ in range(at_once)]
            try:
                await asyncio.gather(*tasks)
            finally:
                for task in tasks:
                    task.cancel()
        return found

    async def _call(self, verb: str, *arguments: str) -> bytes:
        """Return the answer's text. XRootD's own plug-in sends a stray byte after its end."""
        async with self._calling() as call:
            return bytes(await call(verb, *arguments)).partition(b"\0")[0].strip()

    @contextlib.asynccontextmanager
    async def _calling(self) -> AsyncIterator[Callable[..., Awaitable[Any]]]:
        """Give a function that makes calls, on connections that end with the block.

        So a cancelled call sends nothing later. And no call is sent on an idle connection that
        the server is closing, which would pass for a lost reply.
        """
        try:
            login = await calls.Login.of(self._credentials)
        except BadInput as error:
            raise NotDone(error) from None
        client = Client(self._address, [self.name, *self._token_hosts])
        threads = Threads(STATS_AT_ONCE, "xrootd")

        async def call(verb: str, *arguments: str) -> Any:
            for word in arguments:
                if cut := _CUTS_A_PATH.search(word):
                    raise Refused(f"XRootD would take {word} to end at its {cut[0]!r}")
            try:
                work = threads.submit(partial(client.call, login, verb, *arguments))
            except RuntimeError as error:  # no thread can be started
                raise NotDone(Unavailable(f"{verb} at {self.endpoint} failed: {error}")) from None
            try:
                return await asyncio.wrap_future(work)
            except calls.CallFailed as failure:
                raise self._translated(failure, f"{verb} at {self.endpoint} failed") from None

        try:
            yield call
        finally:
            client.close()
            threads.shutdown(wait=False)

    def _translated(self, failure: calls.CallFailed, what: str) -> Exception:
        detail = f"{what}: {failure}"
        if isinstance(failure, calls.ErrorAnswer):
            return NotDone(TooFast(detail)) if failure.code == calls.OVERLOADED else Refused(detail)
        if isinstance(failure, calls.NotLoggedIn):
            self._credentials.refused()
            return NotDone(Forbidden(f"{detail}; check the token or the certificate in [tape]"))
        is_unsent = isinstance(failure, calls.NotSent)
        return NotDone(Unavailable(detail)) if is_unsent else ReplyLost(detail)


def _inode(stat: calls.Stat) -> Inode:
    tells = (stat.id >> _INODE_SHIFT) % 2**_TELLING_BITS > 1
    return Inode(stat.id * tells, (stat.size, stat.modified_s, stat.changed_s), stat.is_special)


def _news(file: _File, fresh: bool) -> News:
    """An error may be left over from an earlier recall, so being on disk wins."""
    if file.online:
        return News("on_disk", pinned=file.on_tape)
    if file.error_text or not file.path_exists:
        return News("failed", file.error_text or "the site has no such file")
    return News("waiting" if fresh or (file.requested and file.has_reqid) else "dropped")
