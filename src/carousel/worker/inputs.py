"""Fetching all the inputs of an attempt, a few at a time."""

from collections.abc import Awaitable, Callable

from carousel.errors import CarouselError
from carousel.waits import together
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
        await together(lane() for _ in range(min(count, PARALLEL_FETCHES)))
    job.fetched = True
