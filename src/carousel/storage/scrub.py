"""What a node does unasked to find its bad copies, and those that turn out to be good after all."""

import asyncio
import contextlib
import logging
import time
from collections.abc import Awaitable, Callable
from functools import partial

from carousel.common.backoff import Backoff
from carousel.errors import CarouselError
from carousel.storage.output_index import MAX_ATTEMPT, OutputIndex
from carousel.storage.outputs import PAGE, Outputs

log = logging.getLogger(__name__)

SCRUB_OUTPUTS_PER_S = 2_000
SCRUB_BYTES_PER_S = 50e6
SCRUB_REST_S = 600.0  # before each pass
RESTING = -1  # the scrub's mark between passes

PATROL_OUTPUTS_PER_S = 1_000
PATROL_REST_S = 5.0  # before each pass
ROLLBACK_LOOK_S = 1.0
SECOND_LOOK = Backoff(1, 30)
DISK_FRACTION = 0.05  # of its time, for the patrol and for the second looks


async def scrub_for_ever(outputs: Outputs) -> None:
    """A restart goes on from where the last pass got."""
    while True:
        try:
            if (mark := await outputs.read(OutputIndex.scrubbed)) != RESTING:
                await _scrub(outputs, mark)
            while True:
                await asyncio.sleep(SCRUB_REST_S)
                await _scrub(outputs, MAX_ATTEMPT)
        except CarouselError as error:
            log.warning("the scrub stopped, and will go on later: %s", error)
            await asyncio.sleep(SCRUB_REST_S)


async def _scrub(outputs: Outputs, mark: int) -> None:
    """Read every output below the mark, slowly. It goes from the newest to the oldest, so that it
    ends however fast new ones come.
    """
    await outputs.drop_caches()
    saved_at = time.monotonic()
    while page := await outputs.read(partial(OutputIndex.page, below_attempt=mark, limit=PAGE)):
        await outputs.check([output for output in page if output.data is not None])
        for output in (output for output in page if output.data is None):
            await outputs.check([output])
            await asyncio.sleep(output.size / SCRUB_BYTES_PER_S)
        await asyncio.sleep(len(page) / SCRUB_OUTPUTS_PER_S)
        mark = page[-1].attempt
        if time.monotonic() > saved_at + SCRUB_REST_S / 10:
            await _save(outputs, mark)
            saved_at = time.monotonic()
    await _save(outputs, RESTING)


async def _save(outputs: Outputs, mark: int) -> None:
    """A disk that takes no writes is scrubbed all the same."""
    with contextlib.suppress(CarouselError):
        await outputs.write(partial(OutputIndex.set_scrubbed, attempt=mark))


async def look_for_rollbacks_for_ever(outputs: Outputs) -> None:
    """All other chores start from the rows, and so would never miss one."""
    while True:
        await asyncio.sleep(ROLLBACK_LOOK_S)
        await _or_later(lambda area: area.write(OutputIndex.check_current), outputs)


async def patrol_for_ever(outputs: Outputs) -> None:
    """Count the rows, and look for the files of large outputs. That is far quicker than to read."""
    while True:
        await asyncio.sleep(PATROL_REST_S)
        await _or_later(_patrol, outputs)


async def _patrol(outputs: Outputs) -> None:
    after = -1
    while True:
        began = time.monotonic()
        attempts, large, sizes = await outputs.read(
            partial(OutputIndex.sizes, after_attempt=after, limit=PAGE)
        )
        new = [(a, size) for a, size in zip(large, sizes, strict=True) if a not in outputs.bad]
        lost = await outputs.look_for(new)
        through = attempts[-1] if len(attempts) == PAGE else MAX_ATTEMPT
        if await outputs.write(partial(OutputIndex.count_rows, after=after, through=through)):
            outputs.tell_of_missing_rows()
        if (after := through) == MAX_ATTEMPT:
            return
        if not lost:  # or else many more may be gone
            took_s = time.monotonic() - began
            await asyncio.sleep(max(PAGE / PATROL_OUTPUTS_PER_S, took_s / DISK_FRACTION))


async def look_again_for_ever(outputs: Outputs) -> None:
    """A read error may pass. A copy that stays bad is reported again, so that it can be removed."""
    pause_s = rest_s = 0.0
    while True:
        pause_s = SECOND_LOOK.following(pause_s if outputs.bad else 0)
        await asyncio.sleep(max(pause_s, rest_s))
        began, before = time.monotonic(), len(outputs.bad)
        await _or_later(Outputs.look_again, outputs)
        in_vain = 0 < before <= len(outputs.bad)
        rest_s = min(in_vain * (time.monotonic() - began) / DISK_FRACTION, SCRUB_REST_S * 6)


async def _or_later(work: Callable[[Outputs], Awaitable[None]], outputs: Outputs) -> None:
    try:
        await work(outputs)
    except CarouselError as error:
        log.debug("cannot look at the outputs now", extra={"cause": str(error)})
