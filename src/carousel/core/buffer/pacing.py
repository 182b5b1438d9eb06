"""Gives a slow storage node fewer copies, in proportion to its speed.

A drive waits while its receivers are behind. With equal shares, the slowest node would set the pace
of all drives. journal/slow-receivers.md has the figures.
"""

from statistics import median

from carousel.core.buffer.store import Store
from carousel.protocol.room import Intake

SLOW = 0.7  # of the median node's speed. A faster node gets its usual share
LEAST_PACE = 1 / 16  # so that a node that has recovered is measured again


class Pacing:
    def __init__(self) -> None:
        self._intakes: dict[Store, Intake] = {}
        self._paces: dict[Store, float] = {}  # of the slow nodes, as a part of the median speed
        self._placed_bytes = 0.0  # for each node, if all had got the same
        self._due_bytes: dict[Store, float] = {}  # the value of that at a slow node's next turn

    def hear(self, store: Store, intake: Intake) -> None:
        self._intakes[store] = intake
        intakes = {it: told for it, told in self._intakes.items() if it.room_bytes}
        if not intakes:
            return
        usual = median([it.bytes_per_s for it in intakes.values()])
        self._paces = {
            it: max(told.bytes_per_s / usual, LEAST_PACE)
            for it, told in intakes.items()
            if told.bytes_per_s < SLOW * usual
        }

    def due(self, stores: list[Store]) -> list[Store]:
        """Leave out the slow nodes that have had their part."""
        if not self._paces:
            return stores
        due_bytes, placed_bytes = self._due_bytes, self._placed_bytes
        return [it for it in stores if due_bytes.get(it, 0) <= placed_bytes] or stores

    def note(self, store: Store, size_bytes: int, nodes: int) -> None:
        """Count a copy that has been placed on one of so many nodes."""
        if pace := self._paces.get(store):
            self._due_bytes[store] = self._placed_bytes + size_bytes / pace
        self._placed_bytes += size_bytes / nodes
