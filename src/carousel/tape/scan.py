"""Lists the files under a URL of one of the cluster's libraries, through the gateway's adapter."""

import asyncio
import contextlib
import re
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple
from urllib.parse import unquote

from carousel.common.backoff import Backoff
from carousel.config import (
    FILE_NAME,
    AnyGatewayConfig,
    CommandsConfig,
    LibraryConfig,
    Site,
    XrootdConfig,
)
from carousel.errors import BadInput, Unavailable
from carousel.inputs import values
from carousel.storage import mounted
from carousel.tape.adapters import adapter_for
from carousel.tape.gateway.adapter import Adapter, Entry, NotDone, Page, Refused, ReplyLost
from carousel.tape.sites.folders import SNAPSHOTS

FOLDERS_AT_ONCE = 8
MOUNT_PATIENCE_S = 5  # for a library's real path; then its `root` is taken as it is written
TRIES, PAUSES = 8, Backoff(1, 60)  # for a folder, once the site has given some listing
FIRST_TRIES = 2  # until then
MAX_FAILED_IN_A_ROW = 32  # folders that the site did not answer for: then it is taken to be down
_UNFIT = re.compile(r"[\x00-\x1f\x7f\ud800-\udfff]")  # for the name of a file
_SCHEMES = {"davs": "https", "dav": "http", "roots": "root", "xroot": "root", "xroots": "root"}
_USUAL_PORTS = {"https": ":443", "http": ":80", "root": ":1094"}


class Start(NamedTuple):
    """Where a scan begins."""

    library: str
    config: AnyGatewayConfig
    folder: str  # as it begins the names in the inventory, such as /raw/
    top: str  # the last part of the library's own address


def start_of(site: Site, url: str) -> Start:
    """Find the nearest library above a URL or a local folder."""
    wanted, found, known = _parts(url), [], []
    roots = (it.root for it in site.cluster.libraries.values() if isinstance(it, CommandsConfig))
    real = {Path(root): Path(root) for root in roots}
    if wanted[0] == "file:":
        mounted.resolve(list(real), real.__setitem__, MOUNT_PATIENCE_S)
    for name, tape in site.cluster.libraries.items():
        if isinstance(tape, LibraryConfig):
            continue
        for root in _roots(tape):
            known.append(root)
            is_local = isinstance(tape, CommandsConfig)
            above = ["file:", *real[Path(root)].parts[1:]] if is_local else _parts(root)
            if wanted[: len(above)] == above:
                folder = "".join(f"{part}/" for part in ["", *wanted[len(above) :]])
                found.append(Start(name, tape, folder, above[-1].rpartition("/")[2]))
    if found:
        return min(found, key=lambda start: len(start.folder))
    if known:
        raise BadInput(
            f"{url} is in no library of {FILE_NAME}, so the cluster could not read its files. "
            f"Scan {' or '.join(known)}, or a folder inside"
        )
    raise BadInput(
        f"{site.folder} uses the simulated library, which `carousel library ingest` fills and "
        "lists. To scan a site, put it in [tape]; for a folder, use `carousel init --archive`"
    )


def _roots(tape: AnyGatewayConfig) -> list[str]:
    if isinstance(tape, CommandsConfig):
        return [tape.root]
    if isinstance(tape, XrootdConfig):
        return [tape.url, "/".join([tape.server.rstrip("/"), "", *_parts(tape.url)[1:]])]
    return [tape.url]


def _parts(url: str) -> list[str]:
    """Split a URL into its server and its folders, alike for all the ways to spell it."""
    scheme, mark, rest = url.partition("://")
    if not mark or scheme == "file":
        return ["file:", *Path(unquote(rest) if mark else url).resolve().parts[1:]]
    host, *folders = rest.split("/")
    scheme = _SCHEMES.get(scheme.lower(), scheme.lower())
    folders = [part if scheme == "s3" else unquote(part) for part in folders if part]
    if {".", ".."} & set(folders):
        raise BadInput(f"{url} may have no `.` or `..` for a folder")
    return [f"{scheme}://{host.lower().removesuffix(_USUAL_PORTS.get(scheme, ''))}", *folders]


@dataclass
class _Folder:
    """What the tries at one folder have found. Its members' names are relative to it."""

    name: str
    tries: int = 0  # at the present page
    rest: str = ""  # from which the next try goes on
    files: int = 0  # since the listing last began anew
    most_files: int = 0
    folders: set[str] = field(default_factory=set)  # by their whole names
    skipped: dict[str, str] = field(default_factory=dict)
    failed: dict[str, Exception] = field(default_factory=dict)

    def begin_try(self) -> None:
        self.tries += 1
        if not self.rest:
            self.files, self.failed = 0, {}

    def note(self, page: Page) -> list[Entry]:
        """Take in a page, and return its files under their whole names."""
        self.skipped.update(page.skipped)
        self.failed.update(page.failed)
        self.folders.update(f"{self.name}{it}/" for it in page.folders if self._keeps(f"{it}/"))
        files = [it._replace(name=self.name + it.name) for it in page.files if self._keeps(it.name)]
        self.files += len(files)
        self.most_files = max(self.most_files, self.files)
        if page.rest not in ("", self.rest):
            self.rest, self.tries = page.rest, 1
        return files

    def _keeps(self, member: str) -> bool:
        if _UNFIT.search(self.name + member):
            self.skipped[member] = "its name has a control character, or is not UTF-8"
        elif len((self.name + member).encode()) > values.MAX_FILE_NAME_BYTES:
            self.skipped[member] = f"its name is longer than {values.MAX_FILE_NAME_BYTES:,} bytes"
        elif not SNAPSHOTS.isdisjoint(member.split("/")[:-1]):
            self.skipped[member] = "it holds snapshots of other files"
        else:
            return True
        return False


class Walk:
    """Lists a few folders at a time. A folder that is tried again may give some files twice."""

    def __init__(
        self, take: Callable[[list[Entry]], None], skip: Callable[[str, str], None], again: bool
    ) -> None:
        """`take` gets files under their names in the inventory, and `skip` a name and a reason.
        `again` says that the site has been listed before.
        """
        self._take, self._skip = take, skip
        self._waiting: list[str] = []
        self._answered, self._failed_in_a_row = again, 0
        self.files = 0  # found, each counted once
        self.unlisted = 0  # folders that could not be listed to their end
        self.empty = 0  # folders, which is also how some sites show one that they cannot list

    async def run(self, start: Start, cluster: Path) -> None:
        try:
            async with contextlib.aclosing(adapter_for(start.config, cluster)) as site:
                await self._list_or_skip(site, start.folder, is_first=True)
                await self._list_the_rest(site)
        except NotDone as failure:
            raise failure.cause from None
        except ReplyLost as lost:
            raise Unavailable(str(lost)) from None
        except Refused as refusal:
            raise BadInput(str(refusal)) from None

    async def _list_the_rest(self, site: Adapter) -> None:
        running: set[asyncio.Task[None]] = set()
        try:
            while self._waiting or running:
                while self._waiting and len(running) < FOLDERS_AT_ONCE:
                    running.add(asyncio.create_task(self._list_or_skip(site, self._waiting.pop())))
                for task in (await asyncio.wait(running, return_when=asyncio.FIRST_COMPLETED))[0]:
                    running.remove(task)
                    task.result()
        finally:
            for task in running:
                task.cancel()
            await asyncio.gather(*running, return_exceptions=True)

    async def _list_or_skip(self, site: Adapter, name: str, is_first: bool = False) -> None:
        """List a folder as far as can be. Only a first folder that gives nothing raises."""
        folder = _Folder(name)
        try:
            await self._list(site, folder)
        except (NotDone, ReplyLost, Refused) as failure:
            if is_first and not (folder.most_files or folder.folders):
                raise
            folder.failed[""] = failure
        self._waiting += sorted(folder.folders, reverse=True)
        for member, why in (folder.skipped | folder.failed).items():
            self._skip(name + member, str(why))
        self.files += folder.most_files
        self.unlisted += bool(folder.failed)
        self.empty += not (folder.most_files or folder.folders or folder.skipped or folder.failed)
        is_down = any(not isinstance(it, Refused) for it in folder.failed.values())
        self._failed_in_a_row = self._failed_in_a_row + 1 if is_down else 0
        if self._failed_in_a_row >= MAX_FAILED_IN_A_ROW:
            self.unlisted += len(self._waiting)
            self._waiting.clear()

    async def _list(self, site: Adapter, folder: _Folder) -> None:
        """Try a folder until the site has told of all its members, or the tries are spent."""
        while True:
            folder.begin_try()
            try:
                async for page in site.listing(site.path_of(folder.name), folder.rest):
                    self._answered = True
                    self._take(folder.note(page))
            except (NotDone, ReplyLost) as failure:
                if folder.tries >= (TRIES if self._answered else FIRST_TRIES):
                    raise
                asked_s = failure.retry_after_s if isinstance(failure, NotDone) else 0
            else:
                may_mend = any(isinstance(it, NotDone) for it in folder.failed.values())
                if not may_mend or folder.tries >= TRIES:
                    return
                asked_s = 0
            await asyncio.sleep(max(PAUSES.after(folder.tries - 1), asked_s))
