"""Trials that must also reach a rare event. Any change of the scheduler moves it to other seeds."""

from collections import Counter
from collections.abc import Callable, Collection
from itertools import count, islice

MAX_SEARCHED = 400  # seeds


def run_until_seen(
    run: Callable[[int], Counter[str]], seeds: Collection[int], *events: str
) -> None:
    """Run all these seeds, and then the ones after them until each event has occurred."""
    seen = sum(map(run, seeds), Counter[str]())
    further = islice(count(max(seeds) + 1), MAX_SEARCHED)
    while missing := [event for event in events if not seen[event]]:
        seed = next(further, None)
        assert seed is not None, f"no trial has seen {missing}"
        seen += run(seed)
