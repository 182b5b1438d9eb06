"""Fetching all the inputs of an attempt, a few at a time."""

import os
from collections.abc import Awaitable, Callable, Sequence

from carousel.common.waits import together
from carousel.errors import CarouselError
from carousel.transfer.members import WrongMember
from carousel.worker.job import Job
from carousel.worker.outcomes import NoResult

PARALLEL_FETCHES = 16


def without_input(error: CarouselError) -> NoResult:
    """Return the end of an attempt that lacks an input. No further try mends a wrong member."""
    if isinstance(error, WrongMember):
        return NoResult("failed", "a member differs from the index", str(error))
    return NoResult("input", f"input {error.code}", str(error))


def require_whole(given: Sequence[str], paths: Sequence[object]) -> None:
    """Raise NoResult unless the folder `given[0]` has all its files. Shared files come last."""
    found = sum(len(files) for _, _, files in os.walk(given[0]))
    if found != (wanted := len(paths) - len(given) + 1):
        why = f"it has {found:,} files of {wanted:,}: this disk may take two names for the same"
        raise NoResult("worker", "an input folder is not whole", why)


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
