"""Hands whole transfers from an event loop to threads. A transfer is a few steps (see steps.py).

Python that runs on many threads spends most of its time passing the interpreter lock, and its
memory, from core to core. So a server decides everything on its loop, and native threads do what
blocks. journal/transfer_pool.md has the figures.
"""

import asyncio
import contextlib
import itertools
import os
import weakref
from collections.abc import Callable
from functools import partial
from typing import TypeVar

from carousel.common import streams
from carousel.common.threads import Threads
from carousel.net import native
from carousel.net.line import Line
from carousel.net.steps import CREATE, OUTCOME, Broken, Outcome, Step, error_of
from carousel.net.walk import take_all

if NATIVE := native.IS_LOADED:
    from carousel.net._transfer_pool import start

T = TypeVar("T")

MAX_THREADS = 4_096
# A larger file is written by a thread of Python's, which paces the disk and asks for large pages.
NATIVE_BYTES = streams.CHUNK_BYTES
_OUTCOMES_A_TURN = 64

# Not the loop's own few threads, which calls to one silent node could all take up.
threads = Threads(MAX_THREADS, "line")
_numbers = itertools.count()
_in_use: dict[int, object] = {}  # by native threads, even if their loop has gone


async def in_thread(line: Line, work: Callable[[], T]) -> T:
    """Run work on a line. If cancelled, shut the line and outlast the thread, which may write."""
    future = asyncio.get_running_loop().run_in_executor(threads, work)
    try:
        return await asyncio.shield(future)
    except asyncio.CancelledError:
        line.shut()
        while not future.done():
            with contextlib.suppress(asyncio.CancelledError):
                await asyncio.wait([future])
        future.exception()
        raise


class TransferPool:
    """Runs transfers for one event loop. A line has one transfer at a time."""

    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._waiting: dict[int, asyncio.Future[Outcome]] = {}
        self._outcomes, self._report_to = ends = os.pipe()
        for end in ends:  # an exit handler may still wait for a transfer
            weakref.finalize(self, os.close, end).atexit = False
        threads.started()

    async def run(self, line: Line, *steps: Step) -> Outcome:
        """Take the steps. If cancelled, it shuts the line and outlasts the thread."""
        is_native = NATIVE
        for kind, _, size, _ in steps:
            if kind == CREATE and size > NATIVE_BYTES:
                is_native = False
        if not is_native:
            return await in_thread(line, partial(take_all, line, steps))
        waiting = self._waiting
        try:
            start(number := next(_numbers), self._report_to, line.hand_over(), steps)
        except OSError as error:
            return Outcome(0, Broken(f"no thread can be started: {error.strerror}"))
        _in_use[number] = self, line, steps
        if not waiting:
            self._loop.add_reader(self._outcomes, self._collect)
        try:
            waiting[number] = self._loop.create_future()
            return await waiting[number]
        except asyncio.CancelledError:
            line.shut()
            while number in waiting:
                waiting[number] = self._loop.create_future()
                with contextlib.suppress(asyncio.CancelledError):
                    await waiting[number]
            raise

    def _collect(self) -> None:
        rows = OUTCOME.iter_unpack(os.read(self._outcomes, _OUTCOMES_A_TURN * OUTCOME.size))
        for number, size, steps_done, trouble, adler32 in rows:
            del _in_use[number]
            if not (future := self._waiting.pop(number)).cancelled():
                error = error_of(trouble) if trouble else None
                future.set_result(Outcome(steps_done, error, size, adler32))
        if not self._waiting:
            self._loop.remove_reader(self._outcomes)
