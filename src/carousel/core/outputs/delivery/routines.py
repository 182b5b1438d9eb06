"""Runs a generator in the core, so that work with several waits can be written in order.

The generator yields a function that starts some work and takes a callback. It is sent the
callback's argument, in a later step.
"""

from collections.abc import Callable, Generator
from functools import partial
from typing import Any, TypeVar

from carousel.core.catalog.campaign import Campaign
from carousel.core.context import Context
from carousel.core.interface import Lookup
from carousel.core.outputs.replicas.needs import Tasks

T = TypeVar("T")
Resume = Callable[[Any], None]
Start = Callable[[Resume], None]
Routine = Generator[Start, Any, T]


def run(context: Context, routine: Routine[None], answer: Any = None) -> None:
    """Go on with the routine in the next step."""

    def step() -> None:
        try:
            start = routine.send(answer)
        except StopIteration:
            return
        start(partial(run, context, routine))

    context.timers.set(context.now, step)


def pause(context: Context, seconds: float) -> Start:
    return lambda resume: context.timers.set(context.now + seconds, resume, None)


def look_up(
    context: Context, campaign: Campaign, tasks: Tasks, most_files: int | None = None
) -> Start:
    """The routine is sent the tasks' commits, or the reason why the ledger cannot be read."""
    return lambda then: context.ready.lookups.append(Lookup(campaign.id, tasks, then, most_files))
