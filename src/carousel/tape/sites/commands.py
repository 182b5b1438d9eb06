"""A site's own commands, over a mounted file system, as the gateway's adapter.

`stage_command` runs in the background, so it may return at once or when its files have come. A
request exists only in this process. After a restart its files show as dropped and are staged again,
unless the site says that they are on their way. A file that was online before its stage is not
ours to release.

With no commands, the root is a plain folder, whose files are always online.
"""

import asyncio
import contextlib
import uuid
from collections.abc import AsyncIterator, Sequence
from dataclasses import dataclass, field
from pathlib import Path

from carousel.config import CommandsConfig
from carousel.errors import Unavailable
from carousel.protocol.base import NO_CHECKSUM
from carousel.storage import mounted
from carousel.storage.access import programs
from carousel.tape import permits
from carousel.tape.gateway.adapter import Download, Location, News, NotDone, Page, Refused
from carousel.tape.online_files import OnlineList
from carousel.tape.sites import folders
from carousel.transfer import wire
from carousel.transfer.client import Source
from carousel.transfer.wire import SourceBroke

CALL_TIMEOUT_S = 300  # for every command but `stage_command`
_OFFLINE = News("dropped", named=True)
_STATES = {
    "online": News("on_disk", pinned=True, named=True),
    "waiting": News("waiting", named=True),
    "offline": _OFFLINE,
}


@dataclass
class _Request:
    name: str
    paths: list[str]  # that were offline, and have been neither cancelled nor released
    online: set[str] = field(default_factory=set)  # before the stage
    kept: set[str] = field(default_factory=set)  # of those, from an earlier request of the list's
    errors: dict[str, str] = field(default_factory=dict)  # of `stage_command`, by path
    permit: str | None = None  # under which the files were listed, if there is a list
    staging: asyncio.Task[None] | None = None
    interrupting: asyncio.Lock = field(default_factory=asyncio.Lock)

    @property
    def is_staging(self) -> bool:
        return self.interrupting.locked() or bool(self.staging and not self.staging.done())

    def remove(self, paths: Sequence[str]) -> None:
        gone = set(paths)
        self.paths = [path for path in self.paths if path not in gone]


class CommandsAdapter:
    name = "commands"
    open_requests: int | None = None
    stages_empty_files = True

    def __init__(self, config: CommandsConfig, folder: Path, own: Sequence[Path] = ()) -> None:
        self._config, self._folder, self._own = config, folder, own
        self.endpoint, self.releases = config.root, bool(config.release_command)
        self._requests: dict[str, _Request] = {}
        self.online: OnlineList | None = None  # if set, it alone releases files

    @property
    def _permit(self) -> str | None:
        return self.online.permit if self.online else None

    def staging(self) -> set[str]:
        return {path for it in self._requests.values() if it.is_staging for path in it.paths}

    def path_of(self, name: str) -> str:
        return f"{self._config.root.rstrip('/')}/{name.lstrip('/')}"

    def warning(self) -> str | None:
        return None

    async def connect(self) -> None:
        await self.ping()

    async def aclose(self) -> None:
        for request in list(self._requests):
            await self.forget(request)

    async def ping(self) -> None:
        if not self._config.poll_command:
            return
        try:
            await self._run("poll_command", "", [])
        except programs.ProgramFailed as failure:
            raise NotDone(Unavailable(str(failure))) from None

    async def stage(self, paths: Sequence[str]) -> str:
        name, permit = str(uuid.uuid4()), self._permit
        listed_before = [path for path in paths if self.online and self.online.has(path)]
        found = await self._look("", listed_before)
        kept = {path: news for path, news in found.items() if news.state == "on_disk"}
        news = kept | await self._look(name, [path for path in paths if path not in kept])
        offline = [path for path in paths if news[path] == _OFFLINE]
        online = {path for path in paths if news[path].state == "on_disk"}
        if self.online:
            listed = await self.online.record(paths, set(offline))
            offline = [path for path in offline if path in listed]
        request = self._requests[name] = _Request(name, offline, online, {*kept}, permit=permit)
        request.staging = asyncio.create_task(self._recall(request, request.paths))
        return name

    async def poll(self, request: str, paths: Sequence[str]) -> dict[str, News]:
        ours = self._requests.get(request) or _Request(request, [])
        under_way = set(ours.paths if ours.is_staging else ())
        news = await self._look(request, [path for path in paths if path not in ours.kept])
        news |= await self._look("", [path for path in paths if path in ours.kept])
        for path in (path for path in paths if news[path] == _OFFLINE):
            if path in ours.errors:
                news[path] = News("failed", ours.errors[path])
            elif path in under_way:
                news[path] = _STATES["waiting"]
        for path in paths if self.online else ours.online.intersection(paths):
            news[path] = news[path]._replace(pinned=False)
        return news

    async def cancel(self, request: str, paths: Sequence[str]) -> None:
        """A `stage_command` that still runs is killed, and run again for its other files."""
        ours = self._requests.get(request) or _Request(request, [])
        async with ours.interrupting:
            if await _interrupt(ours):
                ours.remove(paths)
                ours.staging = asyncio.create_task(self._recall_the_rest(ours, ours.paths))
        if self._config.cancel_command:
            news = await self._look(request, paths)
            if waiting := [path for path in paths if news[path].state == "waiting"]:
                await self._call("cancel_command", request, waiting)

    async def release(self, request: str, paths: Sequence[str]) -> None:
        if ours := self._requests.get(request):
            ours.remove(paths)
        if self._config.release_command:
            await self._call("release_command", request, paths, self._permit)

    async def forget(self, request: str) -> None:
        if ours := self._requests.get(request):
            async with ours.interrupting:
                await _interrupt(ours)
            self._requests.pop(request, None)

    async def locate(self, paths: Sequence[str]) -> dict[str, Location]:
        return {path: news.location for path, news in (await self._look("", paths)).items()}

    async def size(self, path: str) -> int | None:
        return None

    async def listing(self, path: str, rest: str) -> AsyncIterator[Page]:
        pages = folders.pages(path, self._config.root, but=self._folder)
        while page := await asyncio.to_thread(next, pages, None):
            yield page

    async def source(self, path: str) -> Source:
        return Source(mounted.SCHEME + path, {}, wire.trust(b""))

    @contextlib.asynccontextmanager
    async def download(self, path: str, *, checksum: bool) -> AsyncIterator[Download]:
        try:
            async with mounted.reading(self._config.root, path, self._own) as (_, pieces):
                yield pieces, NO_CHECKSUM
        except mounted.Unreadable as error:
            raise SourceBroke(str(error)) from None

    async def _recall(self, request: _Request, paths: list[str]) -> None:
        """A command that fails is run again on each half, since one file may be the reason."""
        if not paths:
            return
        try:
            await self._run("stage_command", request.name, paths, request.permit, timeout_s=None)
        except programs.ProgramFailed as failure:
            with contextlib.suppress(OSError):
                if self.online and await self.online.is_revoked(request.permit or ""):
                    return  # the files are not at fault, and will show as dropped
            if len(paths) == 1:
                request.errors[paths[0]] = str(failure)
                return
            for half in (paths[: len(paths) // 2], paths[len(paths) // 2 :]):
                await self._recall_the_rest(request, half)

    async def _recall_the_rest(self, request: _Request, paths: list[str]) -> None:
        with contextlib.suppress(NotDone, Refused):  # they will show as dropped
            news = await self._look(request.name, paths)
            offline = {path for path in paths if news[path] == _OFFLINE}
            await self._recall(request, [path for path in request.paths if path in offline])

    async def _look(self, request: str, paths: Sequence[str]) -> dict[str, News]:
        """Ask `poll_command`. No command is ever given a path that climbs out of the root."""
        news = {it: News("failed", f"{it} has a `..`") for it in paths if ".." in it.split("/")}
        asked = [path for path in paths if path not in news]
        if not self._config.poll_command:
            return news | dict.fromkeys(asked, _STATES["online"])
        printed = await self._call("poll_command", request, asked) if asked else b""
        lines = [line.decode(errors="replace").strip() for line in printed.splitlines()]
        if len(lines) != len(asked):
            raise Refused(f"[tape] poll_command printed {len(lines)} lines for {len(asked)} files")
        return news | {path: _news(line) for path, line in zip(asked, lines, strict=True)}

    async def _call(
        self, key: str, request: str, paths: Sequence[str], permit: str | None = None
    ) -> bytes:
        """A failure is a refusal of these files, unless a ping fails too."""
        try:
            return await self._run(key, request, paths, permit)
        except programs.ProgramFailed as failure:
            await self.ping()
            raise Refused(str(failure)) from None

    async def _run(
        self,
        key: str,
        request: str,
        paths: Sequence[str],
        permit: str | None = None,
        timeout_s: float | None = CALL_TIMEOUT_S,
    ) -> bytes:
        words = [*getattr(self._config, key), *paths]
        words = words if permit is None else permits.under(permit, words)
        env = {"CAROUSEL_ROOT": self._config.root, "CAROUSEL_REQUEST": request}
        return await programs.run(f"[tape] {key}", words, self._folder, timeout_s, env)


def _news(line: str) -> News:
    word, _, error = line.partition(" ")
    if word == "failed":
        return News("failed", error)
    states = f"{', '.join(_STATES)} or failed"
    return _STATES.get(line) or News(
        "failed", f"[tape] poll_command printed {line!r}, not {states}"
    )


async def _interrupt(request: _Request) -> bool:
    """Kill its `stage_command`, and say whether that was still running."""
    if not (request.staging and request.staging.cancel()):
        return False
    await asyncio.wait([request.staging])
    return True
