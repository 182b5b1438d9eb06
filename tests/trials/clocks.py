"""Gives each leader of a trial a clock that is off by seconds, hours or a month."""

import inspect
import math
from collections.abc import Callable
from copy import copy
from functools import partial
from random import Random
from typing import Any, TypeVar

from msgspec.structs import replace

from carousel.core.catalog.records import Committed, Record
from carousel.core.engine import Engine
from carousel.core.interface import Ready
from tests.trials.leaders import Term
from tests.trials.trial import Trial

T = TypeVar("T", bound=Trial)

SKEWS_S = (5, 60, 3_600, 30 * 86_400)
DATE_S = 2 * max(SKEWS_S)  # of a trial's start, since no clock shows a negative time
_TIMED = {
    name
    for name, method in inspect.getmembers(Engine, inspect.isfunction)
    if "now" in inspect.signature(method).parameters
}


class _Skewed:
    """Stands for an engine, which it tells a wrong time."""

    def __init__(self, engine: Engine, skew_s: float) -> None:
        self._engine, self._skew_s = engine, skew_s

    def __getattr__(self, name: str) -> Any:
        found = getattr(self._engine, name)
        if name not in _TIMED:
            return found
        return lambda now, *rest, **named: found(now + self._skew_s, *rest, **named)

    def step(self, now: float) -> Ready:
        ready = self._engine.step(now + self._skew_s)
        due, ready.wake_at = ready.wake_at, ready.wake_at - self._skew_s
        while ready.wake_at + self._skew_s < due:
            ready.wake_at = math.nextafter(ready.wake_at, math.inf)
        return ready


def with_skewed_clocks(trial: T) -> T:
    """The log keeps the leaders' own times, and the checkers see the true ones."""
    council: Any = trial.council
    checker: Any = trial.checker
    rng, clock, skews_s = Random(f"clocks {trial.seed}"), trial.clock, {1: 0.0}
    durable, decided = checker.durable, checker.decided

    def with_a_skew(elect: Callable[[], None]) -> None:
        now, skew_s = clock.now, DATE_S + rng.choice(SKEWS_S) * rng.choice([-1, 1])
        clock.now += skew_s
        elect()
        term = council.terms[-1]
        clock.now = term.wake_s = now
        term.engine, skews_s[term.epoch] = _Skewed(term.engine, skew_s), skew_s

    def corrected(record: Record, epoch: int) -> Record:
        return replace(record, at=record.at - skews_s[epoch])

    def show(epoch: int, ready: Ready, *rest: object) -> None:
        shown = copy(ready)
        shown.records = [corrected(record, epoch) for record in ready.records]
        decided(epoch, shown, *rest)

    def store(record: Record) -> None:
        durable(corrected(record, max(skews_s)))
        if isinstance(record, Committed):  # the ledger's time is a part of an output's id
            council.destinations.durable(record)

    council.terms.clear()
    with_a_skew(lambda: council.terms.append(Term(council, 1)))
    council._elect, checker.decided = partial(with_a_skew, council._elect), show
    checker.durable = store
    return trial
