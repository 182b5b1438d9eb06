"""The removals that are under way, and whoever waits for those that were ordered before."""

from collections import OrderedDict, deque
from collections.abc import Callable


class Removals:
    """Thousands may wait for thousands, so each call takes constant time on average."""

    def __init__(self) -> None:
        self._count = 0
        self._under_way: OrderedDict[int, int] = OrderedDict()  # copy: how many began before it
        self._waiting: deque[tuple[int, Callable[[], None]]] = deque()

    def begin(self, copy: int) -> None:
        self._under_way.setdefault(copy, self._count)
        self._count += 1

    def end(self, copy: int) -> None:
        self._under_way.pop(copy, None)
        self._release()

    def after(self, then: Callable[[], None]) -> None:
        """Call `then` once all that have begun have ended, and after those that asked earlier."""
        self._waiting.append((self._count, then))
        self._release()

    def _release(self) -> None:
        waiting = self._waiting
        while waiting and waiting[0][0] <= next(iter(self._under_way.values()), self._count):
            waiting.popleft()[1]()
