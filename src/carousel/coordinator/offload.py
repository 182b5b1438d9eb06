"""Bulk work, kept away from the event loop."""

import asyncio
import logging
import multiprocessing
import pickle
from collections.abc import Callable, Iterator
from contextlib import contextmanager, nullcontext, suppress
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any, TypeVar, TypeVarTuple

from polars.exceptions import PanicException

from carousel.common import waits
from carousel.coordinator import memory
from carousel.core.catalog.cold_store import ColdStoreDamaged
from carousel.errors import CarouselError, Internal, Unavailable

log = logging.getLogger(__name__)

T = TypeVar("T")
Arguments = TypeVarTuple("Arguments")

# A process takes most of a second to start, but shares no interpreter lock with the loop and gives
# all its memory back.
THREAD_LIMIT_ROWS = 500_000
MAX_PROCESSES, MAX_THREADS = 3, 6


class Offload:
    """Work that is cancelled never starts, or is killed, or, in a thread, is waited for.

    It changes nothing that is shared, so it fails alone: with a CarouselError or an OSError.
    """

    def __init__(self) -> None:
        self._processes = asyncio.Semaphore(MAX_PROCESSES)
        self._threads = asyncio.Semaphore(MAX_THREADS)
        self._large = asyncio.Lock()

    async def run_large(
        self, rows: int, work: Callable[[*Arguments], T], *arguments: *Arguments
    ) -> T:
        """For work whose memory may be like the whole inventory's: one at a time bounds it."""
        async with self._large if rows > THREAD_LIMIT_ROWS else nullcontext():
            return await self.run(rows, work, *arguments)

    async def run(self, rows: int, work: Callable[[*Arguments], T], *arguments: *Arguments) -> T:
        """`rows` says roughly how much there is to do. The work and its result must pickle.

        A process runs the code that is installed now, which in a rolling upgrade is the next
        release's. So within one version of the protocol, `work` keeps its name and its arguments,
        and they gain only fields with defaults.
        """
        if rows <= THREAD_LIMIT_ROWS:
            async with self._threads:
                return await waits.in_thread(lambda: alone(work, arguments))
        async with self._processes:
            with _process() as pipe:
                result: T | Exception = await asyncio.to_thread(_ask, pipe, work, arguments)
        if isinstance(result, Exception):
            raise result
        return result


def in_process(work: Callable[[*Arguments], None], *arguments: *Arguments) -> None:
    """Run `work` in a process of its own, for a thread that waits for it."""
    with _process() as pipe:
        if isinstance(error := _ask(pipe, work, arguments), Exception):
            raise error


@contextmanager
def _process() -> Iterator[Connection]:
    spawn = multiprocessing.get_context("spawn")
    ours, theirs = spawn.Pipe()
    process = spawn.Process(target=_serve, args=(theirs,), daemon=True)
    process.start()
    theirs.close()
    try:
        yield ours
    finally:
        process.kill()


def alone(work: Callable[..., T], arguments: tuple[Any, ...]) -> T:
    try:
        return work(*arguments)
    except (CarouselError, OSError):
        raise
    except ColdStoreDamaged as error:  # the core's next step ends the term
        raise Unavailable(f"the leader has to read its log again: {error}") from None
    except (Exception, PanicException) as error:
        log.exception("bulk work failed")
        raise Internal(f"the leader's bulk work failed: {type(error).__name__}: {error}") from None


def _ask(pipe: Connection, work: Callable[..., Any], arguments: tuple[Any, ...]) -> Any:
    with pipe:
        try:
            # Straight into the pipe: `send` would first copy it all, holding the interpreter lock.
            with open(pipe.fileno(), "wb", closefd=False) as stream:
                pickle.dump((work, arguments), stream, protocol=5)
            return pipe.recv()
        except (EOFError, ConnectionError):
            return Unavailable("the leader's bulk process died, perhaps out of memory: see its log")


def _serve(pipe: Connection) -> None:
    memory.return_freed_columns()
    memory.sort_for_sets()
    with suppress(OSError):  # if the machine runs out of memory, this goes before the leader
        Path("/proc/self/oom_score_adj").write_text("1000")
    with open(pipe.fileno(), "rb", closefd=False) as stream:
        work, arguments = pickle.load(stream)
    try:
        pipe.send(alone(work, arguments))
    except (CarouselError, OSError) as error:
        pipe.send(error)
