"""Lists the files under a URL of one of the cluster's libraries, through the gateway's adapter."""

import asyncio
import contextlib
import re
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple
from urllib.parse import unquote

from carousel.backoff import Backoff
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
from carousel.tape.adapters import adapter_for
from carousel.tape.gateway.adapter import Adapter, Entry, NotDone, Page, Refused, ReplyLost

FOLDERS_AT_ONCE = 8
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
    for name, tape in site.cluster.libraries.items():
        if isinstance(tape, LibraryConfig):
            continue
        for root in _roots(tape):
            known.append(root)
            if wanted[: len(above := _parts(root))] == above:
                folder = "".join(f"{part}/" for part in ["", *wanted[len(above) :]])
                found.append(Start(name, tape, folder, above[-1].rpartition("/")[2]))
    if found:
        return min(found, key=lambda start: len(start.folder))
    if known:
        raise BadInput(f"{url} is in no library of {FILE_NAME}. Those are at {', '.join(known)}")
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


class Walk:
    """Lists a few folders at a time. A folder that is tried again may give some files twice."""

    def __init__(
        self, take: Callable[[list[Entry]], None], skip: Callable[[str, str], None]
    ) -> None:
        """`take` gets files under their names in the inventory, and `skip` a name and a reason."""
        self._take, self._skip = take, skip
        self._waiting: list[str] = []
        self._answered, self._failed_in_a_row = False, 0
        self.unlisted = 0  # folders that could not be listed to their end

    async def run(self, start: Start, cluster: Path) -> None:
        try:
            async with contextlib.aclosing(adapter_for(start.config, cluster)) as site:
                await self._list(site, start.folder)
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

    async def _list_or_skip(self, site: Adapter, folder: str) -> None:
        try:
            await self._list(site, folder)
            self._failed_in_a_row = 0
        except (NotDone, ReplyLost, Refused) as failure:
            self.unlisted += 1
            self._failed_in_a_row += not isinstance(failure, Refused)
            self._skip(folder, str(failure))
        if self._failed_in_a_row >= MAX_FAILED_IN_A_ROW:
            self.unlisted += len(self._waiting)
            self._waiting.clear()

    async def _list(self, site: Adapter, folder: str) -> None:
        for tries in range(1, TRIES + 1):
            folders = []
            try:
                async for page in site.listing(site.path_of(folder)):
                    self._answered = True
                    folders += self._note(folder, page)
            except (NotDone, ReplyLost) as failure:
                if tries >= (TRIES if self._answered else FIRST_TRIES):
                    raise
                asked_s = failure.retry_after_s if isinstance(failure, NotDone) else 0
                await asyncio.sleep(max(PAUSES.after(tries - 1), asked_s))
            else:
                self._waiting += sorted(folders, reverse=True)
                return

    def _note(self, folder: str, page: Page) -> list[str]:
        """Pass on a page's files, and return its folders."""
        for name, why in page.skipped:
            self._skip(folder + name, why)
        files = (Entry(folder + name, *facts) for name, *facts in page.files)
        self._take([file for file in files if self._is_fit(file.name)])
        return [name for it in page.folders if self._is_fit(name := f"{folder}{it}/")]

    def _is_fit(self, name: str) -> bool:
        if _UNFIT.search(name):
            self._skip(name, "its name has a control character, or is not UTF-8")
        elif len(name.encode()) > values.MAX_FILE_NAME_BYTES:
            self._skip(name, f"its name is longer than {values.MAX_FILE_NAME_BYTES:,} bytes")
        else:
            return True
        return False
