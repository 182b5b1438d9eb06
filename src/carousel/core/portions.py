"""How much of a job that may concern millions is done at a time, so that no turn is long.

The seeded trials make these tiny, so that faults fall in the middle of such jobs.
"""

from collections.abc import Iterable, Iterator
from dataclasses import dataclass

IN_ARRAYS = 1 / 128  # of a pair, if it is handled with arrays
LEAST_SHARE = 1 / 2  # of the allowance, for a phase of a step that comes after others


@dataclass(frozen=True, slots=True)
class Portions:
    files: int = 2**17  # that one step handles with arrays, in 10 to 20 ms
    deletes: int = 2**12  # copies that one step marks, and that a node deletes at a time
    ready: int = 2**14  # of a campaign's ready tasks are objects, and the others wait in arrays
    flood: int = 2**7  # files that arrive for one step: the next are then queued with arrays
    pairs: int = 2**13  # of a task and a file, in one turn: see `Allowance`


class Allowance:
    """What is left of one turn of the leader's loop, which ends with a step.

    The unit is a pair of a task and a file that is handled by itself, in about 10 microseconds.
    A loop whose length depends on what users submit does its work while some is `left`, and then
    `spend`s what that cost. It keeps the rest for the next step, which follows at once.
    """

    def __init__(self, pairs: int) -> None:
        self.whole = pairs
        self.left: float = pairs

    @property
    def is_spent(self) -> bool:
        return self.left <= 0

    def spend(self, pairs: float) -> None:
        self.left -= pairs

    def renew(self) -> None:
        self.left = self.whole

    def begin_phase(self) -> None:
        """Give the next phase of a step its share, so that no earlier one can starve it."""
        self.left = max(self.left, LEAST_SHARE * self.whole)

    def in_turns(self, work: Iterable[float]) -> Iterator[None]:
        """`work` tells what its next piece will cost. Yield before a piece that must wait for
        another turn. Every turn does one piece at least.
        """
        for pairs in work:
            if self.is_spent:
                yield
            self.spend(pairs)
