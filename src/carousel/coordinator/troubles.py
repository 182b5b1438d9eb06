"""Work of the leader that changes no shared state. If it fails, it does so alone, with an alarm.

An error inside the core is another matter, and ends the term: see `Leader._guarded`.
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


class LongTurn(Exception):
    """The watchdog has interrupted the work. No handler in the core takes it for a refusal."""


def report(what: str, bug: BaseException) -> str:
    """Log the traceback, and return the cause in words."""
    log.error(UNFORESEEN, exc_info=bug, extra={"work": what})
    return f"{type(bug).__name__}: {bug}"


def refusing(review: Callable[[], CarouselError | None]) -> CarouselError | None:
    try:
        return review()
    except Exception as bug:
        cause = report("a review", bug)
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
            cause = f"{report(what, error)}. The leader's log has more"
        message = f"{what} failed, and will be tried again: {cause}"
        context.raise_alarm(Alarm("leader_work_failing", what, message))
    else:
        context.clear_alarm("leader_work_failing", what)
