"""Every order of events for one superseded output, under three designs of `collect`.

The destination may lose the successor once, and a removal that was sent lands at any time.
test_holds.py puts the same events to the real core.
"""

from collections import deque
from collections.abc import Iterator
from typing import NamedTuple

import pytest

LOOKS, FINAL, HOLD = "a look before each try", "a final decision", "a final decision and a hold"
UNTRUE, LAST = "removes what it said would stay", "removes the last version"


class State(NamedTuple):
    old: bool = True  # these two: the destination has that version
    new: bool = True
    held: bool = False  # the nodes have the successor
    seen: bool = False  # since the last order
    doomed: bool = False
    sent: int = 0  # removals that have yet to land
    stays: bool = False  # the owner has been told so
    lost: bool = False
    ended: bool = False


def following(now: State, design: str) -> Iterator[State]:
    if now.new and not now.lost:
        yield now._replace(new=False, lost=True)
    if now.sent:
        yield now._replace(sent=now.sent - 1, old=False)
    if now.ended or now.stays:
        return
    if design == HOLD and now.new:
        yield now._replace(held=True)
    if not now.doomed and (now.held if design == HOLD else now.new):
        yield now._replace(doomed=True, seen=True)
    if not (now.doomed or now.new or now.held):
        yield now._replace(stays=True)
    if now.doomed and design == LOOKS:
        yield now._replace(seen=now.new, stays=not now.new)
    if now.doomed and now.sent < 2 and (now.seen or design != LOOKS):
        yield now._replace(sent=now.sent + 1, seen=False)
    if now.held:
        yield now._replace(new=True)  # it is delivered again
    if not now.old and (now.new or design != HOLD):
        yield now._replace(ended=True, held=False)


def explore(design: str) -> tuple[dict[str, int], set[State]]:
    """Return the fewest events that lead to each fault, and all the states."""
    depths, faults, queue = {State(): 0}, {}, deque([State()])
    while queue:
        for after in following(now := queue.popleft(), design):
            if now.old and not after.old and after.stays:
                faults.setdefault(UNTRUE, depths[now] + 1)
            if now.old and not (after.old or after.new or after.held):
                faults.setdefault(LAST, depths[now] + 1)
            if after not in depths:
                depths[after] = depths[now] + 1
                queue.append(after)
    return faults, set(depths)


@pytest.mark.parametrize(
    ("design", "faults"), [(LOOKS, {UNTRUE: 5, LAST: 4}), (FINAL, {LAST: 4}), (HOLD, {})]
)
def test_only_a_hold_keeps_a_version_in_every_order_of_events(design, faults):
    found, states = explore(design)
    assert found == faults
    assert any(it.ended and it.lost for it in states)
