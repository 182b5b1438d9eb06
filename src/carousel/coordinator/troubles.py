"""Work of the leader that changes no shared state. If it fails, it does so alone, with an alarm.

An error inside the core is another matter, and ends the process: see `Leader._guarded`.
"""

import logging
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from polars.exceptions import PanicException

from carousel.consensus.interface import Lost
from carousel.core.context import Context
from carousel.errors import CarouselError, Internal
from carousel.protocol.alarms import Alarm

log = logging.getLogger(__name__)

UNFORESEEN = "some work of the leader failed in a way that was not foreseen"


def refusing(review: Callable[[], CarouselError | None]) -> CarouselError | None:
    try:
        return review()
    except Exception as bug:
        log.exception(UNFORESEEN, extra={"work": "a review"})
        cause = f"{type(bug).__name__}: {bug}"
        return Internal(f"the leader's review failed, so nothing was accepted: {cause}")


@contextmanager
def alone(context: Context, what: str) -> Iterator[None]:
    """The alarm stands until the same work ends well, or the term ends."""
    try:
        yield
    except Lost:
        raise
    except (Exception, PanicException) as error:
        cause = str(error)
        if isinstance(error, CarouselError | OSError) and not isinstance(error, Internal):
            log.warning("%s failed", what, extra={"cause": cause})
        else:
            log.exception(UNFORESEEN, extra={"work": what})
            cause = f"{type(error).__name__}: {cause}. The leader's log has more"
        message = f"{what} failed, and will be tried again: {cause}"
        context.raise_alarm(Alarm("leader_work_failing", what, message))
    else:
        context.clear_alarm("leader_work_failing", what)
