"""A folder of recalled files, which requests fill in the background while any thread waits.

Invariant: a fault leaves as a `CarouselError`. Zarr and fsspec's mappers take a `KeyError` or an
`OSError` for a chunk that was never written, and go on with its fill value.
"""

import asyncio
import atexit
import concurrent.futures
import contextlib
import hashlib
import os
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field
from functools import cache
from pathlib import Path
from typing import ClassVar

from carousel.client import listing
from carousel.client.answers import Downloaded
from carousel.client.calls import PATIENCE_S
from carousel.client.downloads import (
    Download,
    is_current,
    local_path,
    noted_checksums,
    progress_line,
)
from carousel.client.listing import Entry
from carousel.client.loops import SIGNALS_S, Loop
from carousel.client.own_folder import own_folder
from carousel.common import files
from carousel.errors import CarouselError, Unavailable
from carousel.own_files import require_writable

LINE_EVERY_S = 10
MEMBERS = ".carousel-members"  # in the cache, since a bundle is both a file and their folder
ORDERS = ".carousel-orders"  # likewise: a file for each pattern that some process is fetching
TOUCH_EVERY_S, ABANDONED_S = 1, 10  # of such a file


@contextlib.contextmanager
def never_as_absence(name: str) -> Iterator[None]:
    try:
        yield
    except (OSError, LookupError) as error:
        raise Unavailable(f"{name} could not be read into the cache: {error}") from error


@cache
def temporary_folder() -> str:
    """Return the default cache. It lasts until this process exits, and its forks share it."""
    stack, pid = contextlib.ExitStack(), os.getpid()
    folder = stack.enter_context(own_folder(Path(tempfile.gettempdir()), "carousel-cache", 0o700))
    atexit.register(lambda: stack.close() if os.getpid() == pid else None)
    return str(folder)


@dataclass(slots=True)
class _Ordered:
    entry: Entry
    # It gives the stamp of the file as it was checked.
    arrival: concurrent.futures.Future[object] = field(default_factory=concurrent.futures.Future)
    is_told: bool = False  # a failure is raised once, and only then is the file ordered again


class FileCache:
    _known: ClassVar[dict[tuple[int, str, Path], "FileCache"]] = {}

    @classmethod
    def of(cls, cluster: str, folder: Path, is_temporary: bool) -> "FileCache":
        """Return this process's one cache for the cluster and the folder."""
        if (key := (os.getpid(), cluster, folder)) not in cls._known:
            if cls._known.setdefault(key, new := cls(cluster, folder, is_temporary)) is new:
                atexit.register(new.close)
            else:
                new.close()
        return cls._known[key]

    def __init__(self, cluster: str, folder: Path, is_temporary: bool) -> None:
        self._loop, self._pid = Loop(cluster, PATIENCE_S, None), os.getpid()
        self._folder, self._is_temporary = folder, is_temporary
        self._ordered: dict[str, _Ordered] = {}
        self._noted = cache(noted_checksums)
        self._ordering = threading.Lock()
        self._requests: set[asyncio.Task[None]] = set()
        self._news, self._told_at = "", 0.0

    def ls(self, folder: str, retired: bool = False) -> list[Entry]:
        """List exactly this folder, whose name ends with a slash, unless it is the top one."""
        entries = self._loop.run(listing.in_folder(self._loop.client, folder, retired=retired))
        return [entry for entry in entries if entry.name.startswith(folder)]

    def expects(self, entry: Entry) -> bool:
        """Return whether the file is on its way, or is here as the inventory has it now."""
        if not (ordered := self._ordered.get(entry.name)):
            return False
        if not ordered.arrival.done():
            return True
        if ordered.arrival.exception():
            return not ordered.is_told
        stamp = self._stamp(entry)
        return ordered.entry == entry and stamp is not None and stamp == ordered.arrival.result()

    def is_current(self, entry: Entry, path: str) -> bool:
        """Say whether a file that an earlier run took out of the cache has the entry's bytes."""
        return is_current(path, entry, self._noted(self._home(entry)))

    def require_writable(self, path: str) -> None:
        require_writable(self._loop.client.site, [path])

    def order(self, entries: Iterable[Entry], sign: Path | None = None) -> None:
        """Start one request for those that it does not expect already.

        The `sign` is kept fresh while that lasts, and then removed.
        """

        async def start() -> None:
            self._ordered |= new
            self._requests.add(task := asyncio.create_task(self._request(new, sign)))
            task.add_done_callback(self._requests.discard)

        with self._ordering:
            new = {it.name: _Ordered(it) for it in entries if not self.expects(it)}
            if new or sign:
                self._loop.run(start())

    def order_once(self, pattern: str, entries: Callable[[], list[Entry]], wanted: Entry) -> None:
        """Order a pattern's files, unless another process is fetching them into this folder.

        Then wait until the `wanted` one is here, or until that process ends or stands still.
        """
        sign = self._folder / ORDERS / hashlib.sha256(os.fsencode(pattern)).hexdigest()
        stamp, changed_at = None, time.monotonic()
        while not self.expects(wanted):
            try:
                sign.parent.mkdir(parents=True, exist_ok=True)
                sign.touch(exist_ok=time.monotonic() > changed_at + ABANDONED_S)
            except FileExistsError:
                if self._stamp(wanted):
                    return
                if stamp != (stamp := files.stamp(sign)):
                    changed_at = time.monotonic()
                time.sleep(SIGNALS_S)
            else:
                self.order(entries(), sign)
                return

    def wait_for(self, entry: Entry, progress: bool) -> str:
        """Return the file's path once it has been checked. Raises why it could not be had."""
        self.order([entry])
        arrival, began = (ordered := self._ordered[entry.name]).arrival, time.monotonic()
        while not concurrent.futures.wait([arrival], SIGNALS_S).done:
            now = time.monotonic()
            if progress and self._news and now > max(began + 1, self._told_at + LINE_EVERY_S):
                self._told_at = now
                print(f"carousel: {self._news}", file=sys.stderr, flush=True)
        ordered.is_told = True
        if isinstance(error := arrival.exception(), CarouselError):
            raise error
        if error:
            raise Unavailable(f"{entry.name} could not be read into the cache: {error}") from error
        return local_path(self._home(entry), entry.name)

    def _home(self, entry: Entry) -> Path:
        return self._folder / MEMBERS if entry.bundle else self._folder

    def _stamp(self, entry: Entry) -> object:
        """A link that is made or removed changes `files.stamp`, but no bytes."""
        with contextlib.suppress(OSError):
            facts = os.stat(local_path(self._home(entry), entry.name))
            return facts.st_ino, facts.st_mtime_ns, facts.st_size
        return None

    async def _request(self, ordered: dict[str, _Ordered], sign: Path | None) -> None:
        def arrived(name: str, error: BaseException | None) -> None:
            it = ordered.pop(name)
            if error:
                it.arrival.set_exception(error)
            else:
                it.arrival.set_result(self._stamp(it.entry))

        def watch(so_far: Downloaded) -> None:
            self._news = progress_line(so_far)

        signing = sign and asyncio.create_task(_keep_fresh(sign))
        cause: Exception = Unavailable("the request was cancelled, since the process is ending")
        try:
            homes: dict[Path, list[Entry]] = {}
            for it in ordered.values():
                homes.setdefault(self._home(it.entry), []).append(it.entry)
            for home, entries in homes.items():
                download = Download(self._loop.client, home, self._is_temporary, arrived, True)
                await download.get(entries, watch)
        except Exception as error:
            cause = error
        finally:
            self._news = ""
            for name in list(ordered):
                arrived(name, cause)
            if sign and signing:
                signing.cancel()
                with contextlib.suppress(OSError):
                    sign.unlink()

    def close(self) -> None:
        """Cancel the unfinished requests. A forked process leaves all to its parent."""

        async def cancel() -> None:
            for request in self._requests:
                request.cancel()
            await asyncio.gather(*self._requests, return_exceptions=True)

        if os.getpid() == self._pid:
            self._loop.run(cancel())
            self._loop.stop()


async def _keep_fresh(sign: Path) -> None:
    while True:
        await asyncio.sleep(TOUCH_EVERY_S)
        with contextlib.suppress(OSError):
            os.utime(sign)
