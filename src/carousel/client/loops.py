"""The threads that blocking clients run on. A new client takes over one that has just been left.

A thread, its loop and a TLS connection cost more than most calls, and some programs make a client
for each call.
"""

import asyncio
import atexit
import concurrent.futures
import math
import os
import threading
import time
from collections.abc import Coroutine
from contextlib import suppress
from pathlib import Path
from typing import Any, TypeVar

from carousel.client.calls import AsyncClient
from carousel.common import files
from carousel.config import FILE_NAME, Site
from carousel.net import security

T = TypeVar("T")

KEPT_S = 1
SIGNALS_S = 0.1  # a caller that waits looks for signals so often

_idle: dict[tuple[int, str, float], list["Loop"]] = {}  # by process, folder and patience
_left_at = -math.inf  # when this process last closed a client


class Loop:
    """An `AsyncClient` on a thread of its own. It serves one blocking client at a time."""

    def __init__(
        self, site: Site | Path | str, patience_s: float, idle: list["Loop"] | None
    ) -> None:
        """`idle` is where it waits for the next client, if it may."""

        async def create() -> AsyncClient:
            return AsyncClient(site, patience_s)

        site = site if isinstance(site, Site) else Site(Path(site))
        self._paths = [
            site.folder / FILE_NAME,
            security.authority_files(site, security.AUTHORITY).certificate,
            *(security.token_path(site, role) for role in AsyncClient.CREDENTIALS),
        ]
        self._stamps, self._idle = self._look(), idle
        self._calls: set[object] = set()  # that are under way, or were interrupted
        self._turn = 0  # it rises with each client
        self._runner = asyncio.Runner(loop_factory=asyncio.new_event_loop)
        self._loop = self._runner.get_loop()
        self._thread = threading.Thread(target=self._serve, name="carousel", daemon=True)
        self._thread.start()
        try:
            self.client = self.run(create())
        except BaseException:
            self.stop()
            raise

    @classmethod
    def take(cls, site: Site | Path | str, patience_s: float) -> "Loop":
        """Return an idle one whose settings and secrets are still the folder's, or a new one."""
        if isinstance(site, Site):  # which may differ from its folder
            return cls(site, patience_s, None)
        idle = _idle.setdefault((os.getpid(), os.path.realpath(site), patience_s), [])
        with suppress(IndexError):
            while (loop := idle.pop())._look() != loop._stamps:
                loop.stop()
            loop.client.begin_anew()
            loop._turn += 1
            return loop
        return cls(site, patience_s, idle)

    @property
    def may_be_called(self) -> bool:
        return self._thread.is_alive() and threading.current_thread() is not self._thread

    def run(self, call: Coroutine[Any, Any, T], tidy_s: float = 0) -> T:
        """After Ctrl-C, the call is cancelled, and gets up to `tidy_s` to clean up."""

        async def watched() -> T:
            try:
                return await call
            finally:
                ended.set()

        self._calls.add(call)
        ended = threading.Event()
        future = asyncio.run_coroutine_threadsafe(watched() if tidy_s else call, self._loop)
        try:
            # Polars has the kernel resume a wait with no end after Ctrl-C, unseen by Python.
            while not future.done():
                concurrent.futures.wait([future], SIGNALS_S)
            return future.result()
        finally:
            if not future.cancel():  # after Ctrl-C
                self._calls.remove(call)
            ended.wait(tidy_s)

    def leave(self) -> None:
        """Keep it for a moment if clients come in quick succession, and else stop it."""
        global _left_at
        before, _left_at = _left_at, time.monotonic()
        if self._idle is None or self._calls or _left_at > before + KEPT_S:
            self.stop()
        else:
            self._loop.call_soon_threadsafe(self._loop.call_later, KEPT_S, self._expire, self._turn)
            self._idle.append(self)

    def stop(self) -> None:
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()

    def abandon(self) -> None:
        """Stop it without waiting, since the garbage collector may call this on any thread."""
        if self._thread.is_alive():  # in a forked process it is not
            self._loop.call_soon_threadsafe(self._loop.stop)

    def _expire(self, turn: int) -> None:
        with suppress(ValueError):  # it has just been taken
            if self._idle and turn == self._turn:
                self._idle.remove(self)
                self._loop.stop()

    def _serve(self) -> None:
        with self._runner:
            self._loop.run_forever()
            if hasattr(self, "client"):
                self._runner.run(self.client.close())

    def _look(self) -> list[object]:
        return list(map(files.stamp, self._paths))


@atexit.register
def _stop_the_idle() -> None:
    for key, idle in list(_idle.items()):
        with suppress(IndexError):
            while key[0] == os.getpid():
                idle.pop().stop()
