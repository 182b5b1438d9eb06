"""Waits that leave nothing running behind them when they are cancelled."""

import asyncio
from collections.abc import AsyncIterator, Callable, Coroutine, Iterable
from contextlib import asynccontextmanager
from typing import Any, TypeVar

T = TypeVar("T")


async def finish(future: "asyncio.Future[T]") -> T:
    """Outlast a thread even if cancelled, since the caller is about to close what it works on."""
    try:
        return await asyncio.shield(future)
    finally:
        if not future.done():
            await asyncio.wait([future])


async def in_thread(work: Callable[[], T]) -> T:
    return await finish(asyncio.get_running_loop().run_in_executor(None, work))


async def together(works: Iterable[Coroutine[Any, Any, T]]) -> list[T]:
    """Their outcomes. The first failure stops the others, and is raised once all have ended."""
    tasks = [asyncio.create_task(work) for work in works]
    try:
        return await asyncio.gather(*tasks)
    finally:
        if stopped := [task for task in tasks if task.cancel()]:
            await finish(asyncio.gather(*stopped, return_exceptions=True))


async def first(*works: Coroutine[Any, Any, T]) -> T:
    """The outcome of whichever ends first. The rest are cancelled in their order, each once those
    before it have ended, so a work may rely on later ones as it stops. All have ended on return.
    """
    tasks = [asyncio.create_task(work) for work in works]
    try:
        await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        winner = next(task for task in tasks if task.done())
    finally:
        try:
            for task in tasks:
                if task.cancel():
                    await asyncio.wait([task])
        finally:  # a second cancellation does not wait for turns
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)
    return winner.result()


class Stopper:
    """Ends one block early, with TimeoutError.

    Use it in place of `Timeout.reschedule`, which raises once the timeout's block has ended.
    """

    def __init__(self) -> None:
        self._limit: asyncio.Timeout | None = None  # while the block runs and is not yet stopped

    @asynccontextmanager
    async def stoppable(self) -> AsyncIterator[None]:
        async with asyncio.timeout(None) as self._limit:
            try:
                yield
            finally:
                self._limit = None

    def stop(self) -> None:
        """Stop the block if it is running. At any other time, do nothing."""
        limit, self._limit = self._limit, None
        if limit:
            limit.reschedule(0)
