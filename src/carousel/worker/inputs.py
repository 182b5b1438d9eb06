"""Fetching all the inputs of an attempt, a few at a time."""

from collections.abc import Awaitable, Callable, Sequence

from carousel.errors import CarouselError
from carousel.storage.members import WrongMember
from carousel.waits import together
from carousel.worker.job import Job, NoResult

PARALLEL_FETCHES = 16


def without_input(error: CarouselError) -> NoResult:
    """Return the end of an attempt that lacks an input. No further try mends a wrong member."""
    if isinstance(error, WrongMember):
        return NoResult("failed", "a member differs from the index", str(error))
    return NoResult("input", f"input {error.code}", str(error))


async def fetch_each(job: Job, fetch: Callable[[int], Awaitable[None]]) -> None:
    await for_each(range(len(job.attempt.inputs)), fetch)
    job.fetched = True


async def for_each(chosen: Sequence[int], fetch: Callable[[int], Awaitable[None]]) -> None:
    """Call `fetch` with each of these places of inputs. The first failure stops the others."""
    count, places = len(chosen), iter(chosen)

    async def lane() -> None:
        try:
            for place in places:
                await fetch(place)
        except CarouselError as error:
            raise without_input(error) from error

    if count == 1:
        await lane()
    elif count:
        await together(lane() for _ in range(min(count, PARALLEL_FETCHES)))
