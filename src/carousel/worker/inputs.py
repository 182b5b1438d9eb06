"""Fetching all the inputs of an attempt, a few at a time."""

import asyncio
from collections.abc import Awaitable, Callable

from carousel.errors import CarouselError
from carousel.waits import finish
from carousel.worker.job import Job, NoResult

PARALLEL_FETCHES = 16


async def fetch_each(job: Job, fetch: Callable[[int], Awaitable[None]]) -> None:
    """Call `fetch` with the place of each input. The first failure stops the others."""
    count = len(job.attempt.inputs)
    places = iter(range(count))

    async def lane() -> None:
        try:
            for place in places:
                await fetch(place)
        except CarouselError as error:
            raise NoResult("input", f"input {error.code}", str(error)) from error

    if count == 1:
        await lane()
    else:
        await _together([asyncio.create_task(lane()) for _ in range(min(count, PARALLEL_FETCHES))])
    job.fetched = True


async def _together(lanes: list[asyncio.Task[None]]) -> None:
    try:
        await asyncio.gather(*lanes)
    finally:
        if stopped := [task for task in lanes if task.cancel()]:
            await finish(asyncio.gather(*stopped, return_exceptions=True))
