"""XRootD's `prepare` as the gateway's adapter, through the `xrdfs` program.

The bytes come from the site's HTTPS door. As in EOS, a pin is taken to be a count that any eviction
lowers, so a release is never repeated.
"""

import contextlib
import re
import shutil
import sys
import tempfile
import time
import uuid
from collections.abc import AsyncIterator, Iterator, Sequence
from pathlib import Path, PurePosixPath
from typing import NamedTuple

import msgspec

from carousel.config import XrootdConfig
from carousel.errors import BadInput, Forbidden, TooFast, Unavailable
from carousel.storage.access import programs
from carousel.tape import tripwire
from carousel.tape.gateway import propfind
from carousel.tape.gateway.adapter import News, NotDone, Page, Refused, ReplyLost
from carousel.tape.gateway.door import Door, canonical

CALL_TIMEOUT_S = 300
TAKE_UP_S = 10  # a server may answer a `prepare` before it has begun on it
STATS_AT_ONCE = 256  # paths in one command line
_INODE_SHIFT, _TELLING_BITS = 32, 28  # of an `Id`. Some stores leave 0 or 1 in those for every file
# Left alone, the client tries to connect for ten minutes.
_ONE_TRY = {"XRD_CONNECTIONRETRY": "1", "XRD_CONNECTIONWINDOW": "30"}
# It also sends a request again if its connection breaks, and no setting stops that. But it first
# logs so, or logs that it has no redirect left. No sound call has a line of this topic and level.
_LOG_RESENDS = {
    "XRD_LOGLEVEL": "Info",
    "XRD_LOGMASK": "None",
    "XRD_LOGMASK_INFO": "XRootDMsg",
    "XRD_LOGMASK_WARNING": "XRootDMsg",
}
_OUT_OF_REDIRECTS = re.compile(
    r"(?s)\[[^]]*\]\[Warning\].*Redirect limit .*, the last known error is: (\[.*)"
)
_NO_ERROR, _ERROR_ANSWER = "[SUCCESS]", "Error response"
_MAX_REDIRECTS = 8
_BAD_ARGUMENTS = "Invalid arguments"  # the `stat` of 5.5 takes only one path
_SERVER = re.compile(r"x?roots?://[^/?\s]+/*")
_ANSWERED = 54  # the status of `xrdfs` after an error from the server
_OVERLOADED = re.compile(
    r"(?i)\[3024\]|Error response: too many users"
)  # as printed, and as logged
_NOT_LOGGED_IN = re.compile(r"\[FATAL\] (Auth|Login) failed")
_NOT_SENT = re.compile(r"cannot start|\[FATAL\] (Connection error|Invalid address|TLS error|Hand)")


class _File(msgspec.Struct):
    """Its part of the answer to `query prepare`, as EOS gives it and FTS reads it."""

    path: str
    path_exists: bool = False
    online: bool = False
    requested: bool = False
    has_reqid: bool = False
    error_text: str = ""


class _Answer(msgspec.Struct):
    responses: list[_File]


class Inode(NamedTuple):
    """What all the names of one file or folder have in common."""

    number: int  # 0 if the server has none
    facts: tuple[str | None, ...]  # its size and times: two servers may use one number
    is_special: bool


class XrootdAdapter(Door):
    open_requests: int | None = None
    stages_empty_files = False

    def __init__(self, config: XrootdConfig, folder: Path) -> None:
        if not _SERVER.fullmatch(config.server):
            raise BadInput("[tape] server should look like roots://host:port")
        if not shutil.which("xrdfs"):
            raise BadInput('[tape] kind = "xrootd" needs the program xrdfs, of the XRootD client')
        super().__init__(config, folder)
        self._folder, self.endpoint = folder, config.server
        self.name = self._root.host or ""
        self._gives_inodes = True  # as far as this scan has seen
        self._last_polled = ""  # a path
        self._made_s: dict[str, float] = {}  # by request
        self._unseen: dict[str, set[str]] = {}  # by request: paths that it has yet to begin on

    async def connect(self) -> None:
        await self.ping()

    async def ping(self) -> None:
        """A redirector answers the first call itself, so the second follows the way of a poll."""
        await self._xrdfs("query config", "version")
        if self._last_polled:
            unknown = str(uuid.uuid4())  # so that no one file or request can fail it
            beside = f"{self._last_polled.rpartition('/')[0]}/{unknown}"
            with contextlib.suppress(Refused):
                await self._once("query prepare", [unknown, beside])

    async def stage(self, paths: Sequence[str]) -> str:
        printed = await self._once("prepare -s", paths)
        if not (request := printed.decode(errors="replace")):
            raise ReplyLost(f"{self.endpoint} gave the request no id")
        self._made_s[request], self._unseen[request] = time.monotonic(), set(paths)
        return request

    async def poll(self, request: str, paths: Sequence[str]) -> dict[str, News]:
        self._last_polled = paths[0]
        printed = await self._xrdfs("query prepare", request, *paths)
        try:
            answer = msgspec.json.decode(printed, type=_Answer, strict=False)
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
        await self._xrdfs("prepare -a", request, *paths)
        self._unseen.get(request, set()).difference_update(paths)

    async def release(self, request: str, paths: Sequence[str]) -> None:
        await self._once("prepare -e", paths)

    async def forget(self, request: str) -> None:
        self._made_s.pop(request, None)
        self._unseen.pop(request, None)

    async def locality(self, path: str) -> tuple[str | None, str | None]:
        return (await self.poll(str(uuid.uuid4()), [path]))[path].locality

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

    async def _loops(self, path: str, names: Sequence[str]) -> set[str]:
        above = [str(it) for it in (PurePosixPath(path), *PurePosixPath(path).parents)]
        inodes = await self.inodes([*above, *(path + it for it in names)]) if names else {}
        ours = {inodes[it] for it in above if it in inodes and inodes[it].number}
        return {name for name in names if inodes.get(path + name) in ours}

    async def inodes(self, paths: Sequence[str]) -> dict[str, Inode]:
        """Describe those of these paths that the server knows."""
        found = {}
        for first in range(0, len(paths), STATS_AT_ONCE):
            some = paths[first : first + STATS_AT_ONCE]
            try:
                printed = await self._xrdfs("stat", *some, partly=True)
            except ReplyLost as failure:
                if _BAD_ARGUMENTS not in str(failure):
                    raise
                printed = b"\n\n".join([await self._xrdfs("stat", it, partly=True) for it in some])
            for block in printed.decode(errors="replace").split("\n\n"):
                said = dict(re.findall(r"(?m)^(\w+): +(.*)$", block))
                if said.get("Path") in some:
                    found[said["Path"]] = _inode(said)
        return found

    async def _once(self, verb: str, paths: Sequence[str]) -> bytes:
        """Make a call that no server may carry out twice. A break raises `ReplyLost`.

        After any failure the client goes back to a redirector, so it gets no redirect to spare: one
        more each time that it has run out of them before it has met a server.
        """
        for redirects in range(_MAX_REDIRECTS + 1):
            with _new_log() as log:
                try:
                    return await self._xrdfs(verb, *paths, log=log, redirects=redirects)
                except NotDone as failure:
                    if redirects and not isinstance(failure.cause, TooFast):
                        raise ReplyLost(str(failure)) from None  # it may have been on its way back
                    raise
                except ReplyLost:
                    if not (line := log.read_text(errors="replace").strip()):
                        raise
            if not (found := _OUT_OF_REDIRECTS.fullmatch(line)):
                raise ReplyLost(f"the connection to {self.endpoint} broke before its answer")
            if found[1] != _NO_ERROR:
                detail = f"xrdfs {self.endpoint} {verb} failed after a redirect: {found[1]}"
                raise self._translated(detail, _ERROR_ANSWER in found[1])
        raise NotDone(Unavailable(f"{self.endpoint} redirects to no server that answers"))

    async def _xrdfs(
        self,
        verb: str,
        *words: str,
        partly: bool = False,
        log: Path | None = None,
        redirects: int = 0,
    ) -> bytes:
        """Return what it prints: if `partly`, also when the server refuses some of the paths.
        With a `log`, it takes so many `redirects`, and is killed as it logs that it needs more or
        would send the request again.
        """
        if cut := [word for word in words if "?" in word]:
            raise Refused(f"XRootD would take {cut[0]} to end at its `?`")
        try:
            env = await self._credentials.environment() | _ONE_TRY
        except BadInput as error:
            raise NotDone(error) from None
        what, command = f"xrdfs {self.endpoint} {verb}", ["xrdfs", self.endpoint, *verb.split()]
        if log:
            command = [sys.executable, "-I", "-S", tripwire.__file__, str(log.parent), *command]
            env |= _LOG_RESENDS | {"XRD_LOGFILE": str(log), "XRD_REDIRECTLIMIT": str(redirects)}
        try:
            printed = await programs.run(
                what, [*command, *words], self._folder, CALL_TIMEOUT_S, env
            )
        except programs.ProgramFailed as failure:
            cause = self._translated(str(failure), failure.status == _ANSWERED)
            printed = failure.printed
            if not (partly and isinstance(cause, Refused)):
                raise cause from None
        return printed.strip(b"\0 \n")

    def _translated(self, detail: str, is_answer: bool) -> Exception:
        if is_answer:
            return NotDone(TooFast(detail)) if _OVERLOADED.search(detail) else Refused(detail)
        if _NOT_LOGGED_IN.search(detail):
            self._credentials.refused()
            return NotDone(Forbidden(f"{detail}; check the token or the certificate in [tape]"))
        return NotDone(Unavailable(detail)) if _NOT_SENT.search(detail) else ReplyLost(detail)


@contextlib.contextmanager
def _new_log() -> Iterator[Path]:
    """Give a file in a folder of its own. It has a block, so a full disk still takes a write."""
    with contextlib.ExitStack() as stack:
        try:
            folder = tempfile.TemporaryDirectory(prefix="carousel-", ignore_cleanup_errors=True)
            (log := Path(stack.enter_context(folder), "xrdfs.log")).write_text("\n")
        except OSError as error:
            raise NotDone(Unavailable(f"xrdfs needs a temporary file: {error}")) from None
        yield log


def _inode(said: dict[str, str]) -> Inode:
    number, flags = int(said["Id"]), said["Flags"]
    tells = (number >> _INODE_SHIFT) % 2**_TELLING_BITS > 1
    return Inode(number * tells, tuple(map(said.get, ("Size", "MTime", "CTime"))), "Other" in flags)


def _news(file: _File, fresh: bool) -> News:
    """An error may be left over from an earlier recall, so being on disk wins."""
    if file.online:
        return News("on_disk", pinned=True)
    if file.error_text or not file.path_exists:
        return News("failed", file.error_text or "the site has no such file")
    return News("waiting" if fresh or (file.requested and file.has_reqid) else "dropped")
