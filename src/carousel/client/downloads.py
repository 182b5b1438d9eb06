"""Recalls files of the inventory into a folder, with no worker: `carousel get`.

The client submits a request, and is that request's only worker. So order, shares, the cap and
failovers are those of any campaign. journal/downloads.md has the design.
"""

import asyncio
import contextlib
import hashlib
import os
import re
import secrets
import socket
import stat
import time
import zlib
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import cache, partial
from io import FileIO
from pathlib import Path

import pyarrow as pa

from carousel.client.answers import Downloaded
from carousel.client.calls import AsyncClient
from carousel.client.fetching import move_to_free_name
from carousel.client.listing import Entry
from carousel.client.own_folder import own_folder
from carousel.common import files, streams, units
from carousel.common.eventlog import EventLog
from carousel.common.waits import first, in_thread
from carousel.errors import BadInput, CarouselError, Conflict, Forbidden, NotFound, Unavailable
from carousel.inputs import selection
from carousel.net import native
from carousel.own_files import require_writable
from carousel.protocol.commands import DOWNLOAD, CampaignSpec, ChangeCampaign
from carousel.protocol.paths import render
from carousel.protocol.status import CampaignStatus
from carousel.protocol.worker import Input, lease_pool
from carousel.transfer.client import SMALL_BYTES, StorageClient, Stored
from carousel.transfer.members import WrongMember
from carousel.worker import pilot, writeback
from carousel.worker.inputs import without_input
from carousel.worker.job import INPUT_PATIENCE_S, Job, Output
from carousel.worker.node import Offer, Worker

# The leader hands over about so many bytes of files at a time. They then count as running, and not
# against the limit on what a slow reader may keep waiting in the buffer.
HELD_BYTES, MOST_HELD = 64 << 20, 1_000
LARGE_AT_ONCE = 8  # files that each take a connection and a thread
CHECKS_AT_ONCE = 8
CANCEL_S = 5.0  # if that takes longer, the leader cancels the request by itself
CHECKSUMS = (
    ".carousel-checksums"  # in the folder: all of a cache's, and any that the inventory lacks
)
_NEEDS_CARE = re.compile(r"[^ -~]|//|/$|(^|/)\.")
_NO_OUTPUT = Stored(0, hashlib.sha256().digest(), [], [])

Arrival = Callable[[str, CarouselError | None], object]  # hears of a file, or why it will not come


class Download:
    """Puts each file at its whole name under `folder`, and only once it has been checked.

    In a folder that `is_cache`, it replaces what an earlier download has left of a file that has
    changed since, and any other file that is in the way fails only its own name.
    """

    def __init__(
        self,
        client: AsyncClient,
        folder: Path,
        overwrite: bool = False,
        arrived: Arrival = lambda name, error: None,
        is_cache: bool = False,
    ) -> None:
        self._client, self._role, self._folder = client, client.role, folder.absolute()
        self._overwrite, self._arrived = overwrite, arrived
        self._is_cache = is_cache
        self._outdated: set[str] = set()  # the paths of a cache's own files that are to be replaced
        self._result = Downloaded()
        self._wanted: dict[str, Entry] = {}  # by name, until each has arrived or failed
        self._asked: set[str] = set()  # of those, the names in the present request
        self._made: set[str] = set()  # folders
        self._lanes = asyncio.Semaphore(LARGE_AT_ONCE)
        self._over = asyncio.Event()  # no file is wanted, or there is a fault
        self._fault: Exception | None = None
        self._first_seen: tuple[float, int] | None = None  # when files had come, and their bytes

    def path_of(self, name: str) -> str:
        return local_path(self._folder, name)

    async def get(
        self,
        entries: Sequence[Entry],
        watch: Callable[[Downloaded], object] = lambda _: None,
        priority: int = 0,
    ) -> Downloaded:
        """A file that cannot be read does not stop the others: see the result's `failed`."""
        site, result = self._client.site, self._result
        if self._role not in ("personal", "operator"):
            raise Forbidden("getting files needs an owner's token, or the operator's")
        paths = (self.path_of(entry.name) for entry in entries)
        await in_thread(partial(require_writable, site, [f"{self._folder}/{CHECKSUMS}", *paths]))
        result.files, result.bytes = len(entries), sum(entry.size for entry in entries)
        self._wanted = {entry.name: entry for entry in entries}
        for entry, error in await in_thread(partial(self._already_there, entries)):
            result.already_there += not error
            self._settle(entry, error)
        with (
            own_folder(self._folder, ".carousel-get", 0o777) as self._drafts,
            writeback.watching(self._folder) as since,
        ):
            while self._wanted:
                await self._request(watch, priority)
            await in_thread(partial(writeback.check_all, self._folder, since))
        return result

    def _already_there(self, entries: Sequence[Entry]) -> list[tuple[Entry, Conflict | None]]:
        """Return the files that need no recall, each with the reason if it cannot be had."""
        paths: dict[str, Entry] = {}
        for entry in entries:
            if (other := paths.setdefault(self.path_of(entry.name), entry)) is not entry:
                raise BadInput(f"{other.name} and {entry.name} would be one file: get them apart")
        taken = list(filter(os.path.lexists, paths))
        noted = noted_checksums(self._folder) if taken else {}
        earlier = cache(lambda: {(it.split(" ", 3)[-1], noted[it]) for it in noted})

        def look_at(path: str) -> list[tuple[Entry, Conflict | None]]:
            entry = paths[path]
            adler32, found = _expected(entry, noted), _adler32_of(path, entry.size)
            if found is not None and found == adler32:
                return [(entry, None)]
            if self._is_cache and (entry.name, _adler32_of(path)) in earlier():
                self._outdated.add(path)
            elif not self._overwrite and (found is None or adler32 is not None):
                if not self._is_cache:
                    raise self._in_the_way(path)
                return [(entry, self._in_the_way(path))]
            return []

        large = [path for path in taken if paths[path].size > SMALL_BYTES]
        with ThreadPoolExecutor(CHECKS_AT_ONCE) as threads:
            known = dict(zip(large, threads.map(look_at, large), strict=True))
        return [found for it in taken for found in (known[it] if it in known else look_at(it))]

    def _in_the_way(self, path: str) -> Conflict:
        remedy = " out of the cache" if self._is_cache else ", or pass --overwrite"
        return Conflict(f"{path} exists with other content: move it{remedy}")

    async def _request(self, watch: Callable[[Downloaded], object], priority: int) -> None:
        """Ask for the wanted files, and take them. Some are left if the leader missed us."""
        client, result = self._client, self._result
        name = f"get-{time.strftime('%Y%m%d-%H%M%S')}-{secrets.token_hex(3)}"
        files = [name for name, entry in self._wanted.items() if not entry.bundle]
        self._asked = set(names := files or list(self._wanted))  # members come in a further request
        self._over.clear()
        rows = pa.table({"line": range(1, len(names) + 1), "name": names})  # Polars hangs in a fork
        rules = selection.Rules(kind="paths" if files else "members", source="the files to get")
        table = selection.with_rules(rows, rules)
        spec = CampaignSpec(name=name, command=[DOWNLOAD], priority=priority)

        slots = min(max(HELD_BYTES * result.files // (result.bytes + 1), LARGE_AT_ONCE), MOST_HELD)

        def tell(news: list[CampaignStatus] | Unavailable) -> None:
            result.request = None if isinstance(news, Unavailable) else news[0]
            result.left_s = self._left_s(time.time())
            watch(result)

        async def until_stuck() -> None:
            await client.wait([name], None, tell)

        async def until_over() -> None:
            await self._over.wait()
            if self._fault:
                raise self._fault

        try:
            result.requests.append(name)
            await client.submit((spec, table))
            async with StorageClient(client.site, self._role) as storage:
                offer, events = (
                    Offer(socket.gethostname(), lease_pool(name), slots),
                    EventLog(None, ""),
                )
                worker = Worker(client.site, offer, self, storage, events, role=self._role)
                try:
                    await first(until_over(), until_stuck(), pilot.serve(worker))
                except (Forbidden, NotFound):
                    if await self._is_forgotten(name):
                        return
                    raise
            if self._asked:
                await self._explain(name)
        finally:
            with contextlib.suppress(CarouselError, TimeoutError):
                async with asyncio.timeout(CANCEL_S):
                    await client.command(ChangeCampaign(campaign=name, verb="cancel"))

    async def _is_forgotten(self, request: str) -> bool:
        """Say whether the catalog has been restored from a backup that lacks the request."""
        try:
            await self._client.campaign(request)
        except NotFound:
            return True
        return False

    def _left_s(self, now: float) -> float | None:
        """Return the longer of the cluster's forecast and the wait at the pace since the first
        file came. The forecast knows the queue for the drives, but not this client's speed.
        """
        result, waits = self._result, list[float]()
        if result.request and result.request.forecast_at:
            waits.append(result.request.forecast_at - now)
        if not self._first_seen and result.done > result.already_there:
            self._first_seen = now, result.done_bytes
        elif self._first_seen and (came_bytes := result.done_bytes - self._first_seen[1]):
            left_bytes = result.bytes - result.done_bytes
            waits.append((now - self._first_seen[0]) * left_bytes / came_bytes)
        return max(*waits, 1) if waits else None

    async def _explain(self, request: str) -> None:
        """Fail the files that the request has not brought, unless a new request would."""
        client = self._client
        status = await client.campaign(request)
        if status.state == "cancelled":
            by = [it for it in await client.decisions(request) if it.what.startswith("cancel")]
            if not by:  # the leader has done it, since this process was cut off or stopped
                return
            reason = f": {by[-1].reason}" * bool(by[-1].reason)
            raise Conflict(f"{by[-1].who} has cancelled the request {request}{reason}")
        causes = [it.cause for it in await client.failures(request)] or [status.why.message]
        for entry in [self._wanted[name] for name in self._asked]:
            own = (it for it in causes if it.startswith(f"{entry.bundle or entry.name} "))
            cause = next(own, f"the request's latest failure is: {causes[0]}")
            self._settle(entry, Unavailable(f"{entry.name} could not be recalled: {cause}"))

    def has_cached(self, wanted: object) -> bool:
        return False

    async def run(self, job: Job, storage: StorageClient) -> Output:
        """Take one staged file, as the worker's executor."""
        (source,) = job.attempt.inputs
        if entry := self._wanted.get(source.path):  # or else an earlier attempt has brought it
            draft = f"{self._drafts}/{job.attempt.attempt}"
            try:
                adler32 = await self._fetch(storage, source, draft)
                job.fetched = True
                await self._place(entry, draft, source.size, adler32)
            except CarouselError as error:
                Path(draft).unlink(missing_ok=True)
                if not isinstance(error, WrongMember):
                    raise without_input(error) from error
                self._settle(entry, error)
            except Exception as error:  # a full disk, say, which the next file would meet too
                if isinstance(error, OSError):
                    error.filename = self.path_of(entry.name)
                self._fault = self._fault or error
                self._over.set()
                await asyncio.Future()

        async def again(_: object) -> Stored:
            return _NO_OUTPUT

        return Output(_NO_OUTPUT, again)

    async def _fetch(self, storage: StorageClient, source: Input, draft: str) -> int:
        """Return the checked file's Adler-32. A small file is spared the cost of a `Path`."""
        if source.size > SMALL_BYTES or source.mirrors or source.member:
            async with self._lanes:
                return await storage.fetch_new(source, Path(draft), INPUT_PATIENCE_S)
        data = await storage.fetch(source, INPUT_PATIENCE_S)
        with FileIO(draft, "w") as file:
            streams.write_all(file, data)
        return zlib.adler32(data)

    async def _place(self, entry: Entry, draft: str, size: int, adler32: int) -> None:
        path, error = self.path_of(entry.name), None
        if size != entry.size or entry.adler32 not in (None, adler32):
            os.unlink(draft)
            changed = f"the inventory's entry for {entry.name} has just changed: get it again"
            return self._settle(entry, Conflict(changed))
        if entry.adler32 is None or self._is_cache:
            with open(self._folder / CHECKSUMS, "ab") as notes:
                notes.write(f"{adler32:08x} {_version(entry)}\n".encode())
        try:
            if (folder := os.path.dirname(path)) not in self._made:
                os.makedirs(folder, exist_ok=True)
                self._made.add(folder)
            may_replace = self._overwrite or path in self._outdated
            (os.replace if may_replace else move_to_free_name)(draft, path)
        except (FileExistsError, IsADirectoryError, NotADirectoryError):
            os.unlink(draft)
            if await in_thread(partial(_adler32_of, path, size)) != adler32:
                error = self._in_the_way(path)
        self._settle(entry, error)

    def _settle(self, entry: Entry, error: CarouselError | None) -> None:
        if self._wanted.pop(entry.name, None) is None:
            return
        result = self._result
        if error:
            result.failed += 1
            result.problems.append(str(error))
        else:
            result.done += 1
            result.done_bytes += entry.size
        self._arrived(entry.name, error)
        self._asked.discard(entry.name)
        if not self._asked:
            self._over.set()


def with_retired(result: Downloaded, retired: list[str], asked: Sequence[str]) -> Downloaded:
    """Name the retired files that match. Any that was asked for by its own name has failed."""
    named = sorted(set(asked).intersection(retired))
    result.retired = retired
    result.files, result.failed = result.files + len(named), result.failed + len(named)
    result.problems += [f"{name} could not be recalled: it is retired" for name in named]
    return result


def local_path(folder: Path, name: str) -> str:
    """Return where a file of the inventory goes. No name leads out of the folder."""
    if not _NEEDS_CARE.search(name):
        return f"{folder}/{name.removeprefix('/')}"
    return f"{folder}/{render('{file}', file=files.in_utf8(name))}"


def noted_checksums(folder: Path) -> dict[str, int]:
    """Return the checksums that downloads into the folder have noted, by the files' versions."""
    noted: dict[str, int] = {}
    with contextlib.suppress(FileNotFoundError):
        for line in (folder / CHECKSUMS).read_bytes().splitlines():
            with contextlib.suppress(ValueError):  # a power cut has torn it
                noted[line[9:].decode()] = int(line[:8], 16)
    return noted


def is_current(path: str, entry: Entry, noted: Mapping[str, int]) -> bool:
    """Say whether a local file is known to have the bytes that the inventory has now."""
    adler32 = _expected(entry, noted)
    return adler32 is not None and adler32 == _adler32_of(path, entry.size)


def _expected(entry: Entry, noted: Mapping[str, int]) -> int | None:
    return noted.get(_version(entry)) if entry.adler32 is None else entry.adler32


def summary(result: Downloaded) -> str:
    text = f"{result.done:,} of {units.count(result.files, 'file')}"
    return f"{text}, {units.size(result.done_bytes)} of {units.size(result.bytes)}"


def progress_line(so_far: Downloaded) -> str:
    """Return the summary, with the expected wait or the reason why none is known."""
    if not (request := so_far.request):
        wait = "waiting for the cluster"
    elif so_far.left_s:
        wait = f"about {units.duration(so_far.left_s)} left"
    else:
        wait = request.no_forecast or request.why.message
    return f"{summary(so_far)}, {wait}"


def _version(entry: Entry) -> str:
    """With no checksum, a new size, edition or place shows that a file has been written anew."""
    return f"{entry.size} {entry.version or entry.cartridge} {entry.position} {entry.name}"


def _adler32_of(path: str, size: int | None = None) -> int | None:
    """Return None unless the path leads to a regular file, of this size if one is given."""
    try:
        facts = os.stat(path)
    except (FileNotFoundError, NotADirectoryError):
        return None
    if not stat.S_ISREG(facts.st_mode) or size not in (None, facts.st_size):
        return None
    checksum = streams.Adler32()
    with FileIO(path) as file:
        while native.sum_more(file.fileno(), checksum):
            pass
    return checksum.value
