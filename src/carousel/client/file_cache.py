"""A folder of recalled files, which requests fill in the background while any thread waits."""

import asyncio
import atexit
import concurrent.futures
import contextlib
import os
import sys
import tempfile
import threading
import time
from collections.abc import Iterable
from dataclasses import dataclass, field
from pathlib import Path
from typing import ClassVar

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
from carousel.errors import NotFound, Unavailable

LINE_EVERY_S = 10


@dataclass(slots=True)
class _Ordered:
    entry: Entry
    arrival: concurrent.futures.Future[None] = field(default_factory=concurrent.futures.Future)
    is_told: bool = False  # a failure is raised once, and only then is the file ordered again


class FileCache:
    _known: ClassVar[dict[tuple[int, str, str | None], "FileCache"]] = {}

    @classmethod
    def of(cls, cluster: str, folder: str | None) -> "FileCache":
        """Return this process's one cache for the cluster and the folder."""
        if (key := (os.getpid(), cluster, folder)) not in cls._known:
            if cls._known.setdefault(key, new := cls(cluster, folder)) is new:
                atexit.register(new.close)
            else:
                new.close()
        return cls._known[key]

    def __init__(self, cluster: str, folder: str | None) -> None:
        """With no `folder`, it makes a temporary one."""
        self._loop, self._pid = Loop(cluster, PATIENCE_S, None), os.getpid()
        self._stack, self._is_temporary = contextlib.ExitStack(), folder is None
        temporary = own_folder(Path(tempfile.gettempdir()), "carousel-cache", 0o700)
        self._folder = Path(folder) if folder else self._stack.enter_context(temporary) / "files"
        self._ordered: dict[str, _Ordered] = {}
        self._noted: dict[str, int] | None = None
        self._checked: set[str] = set()  # the names that `drop_if_outdated` has seen
        self._ordering = threading.Lock()
        self._requests: set[asyncio.Task[None]] = set()
        self._news, self._told_at = "", 0.0

    def ls(self, folder: str) -> list[Entry]:
        try:
            return self._loop.run(self._loop.client.ls(folder, where=False))
        except NotFound:
            return []

    def expects(self, entry: Entry) -> bool:
        """Return whether the file is on its way, or is here as the inventory has it now."""
        if not (ordered := self._ordered.get(entry.name)):
            return False
        if not ordered.arrival.done():
            return True
        if ordered.arrival.exception():
            return not ordered.is_told
        return ordered.entry == entry and os.path.exists(local_path(self._folder, entry.name))

    def drop_if_outdated(self, entry: Entry) -> None:
        """Remove a copy that another process has left, unless the inventory still has its bytes."""
        if entry.name in self._ordered or entry.name in self._checked:
            return
        self._checked.add(entry.name)
        if os.path.isfile(path := local_path(self._folder, entry.name)):
            if self._noted is None:
                self._noted = noted_checksums(self._folder)
            if not is_current(path, entry, self._noted):
                Path(path).unlink(missing_ok=True)

    def order(self, entries: Iterable[Entry]) -> None:
        """Start one request for those that it does not expect already."""

        async def start() -> None:
            self._requests.add(task := asyncio.create_task(self._request(new)))
            task.add_done_callback(self._requests.discard)

        with self._ordering:
            if new := {it.name: _Ordered(it) for it in entries if not self.expects(it)}:
                self._loop.run(start())
                self._ordered |= new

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
        arrival.result()
        return local_path(self._folder, entry.name)

    async def _request(self, ordered: dict[str, _Ordered]) -> None:
        def arrived(name: str, error: BaseException | None) -> None:
            arrival = ordered.pop(name).arrival
            arrival.set_exception(error) if error else arrival.set_result(None)

        def watch(so_far: Downloaded) -> None:
            self._news = progress_line(so_far)

        cause: Exception = Unavailable("the request was cancelled, since the process is ending")
        try:
            download = Download(self._loop.client, self._folder, self._is_temporary, arrived)
            await download.get([it.entry for it in ordered.values()], watch)
        except Exception as error:
            cause = error
        finally:
            self._news = ""
            for name in list(ordered):
                arrived(name, cause)

    def close(self) -> None:
        """Cancel the unfinished requests. A forked process leaves all to its parent."""

        async def cancel() -> None:
            for request in self._requests:
                request.cancel()
            await asyncio.gather(*self._requests, return_exceptions=True)

        if os.getpid() == self._pid:
            with self._stack:
                self._loop.run(cancel())
                self._loop.stop()
