"""The requests that wait for a booking, each in the line to which it belongs now."""

from collections.abc import Callable

from carousel.core.plan.demand import Ints
from carousel.core.recall.requests import Requests
from carousel.core.recall.stops import Line
from carousel.core.tasks.attempts import TaskQueue


class Unbooked:
    """One that needs a closed cartridge waits with the stalled, so it stops no healthy one."""

    def __init__(self, requests: Requests, files_of: Callable[[TaskQueue], Ints]) -> None:
        self._requests, self._files_of = requests, files_of
        self.lines: dict[Line, dict[int, TaskQueue]] = {}  # none is empty
        self._places: dict[TaskQueue, Line] = {}
        self._shut: set[TaskQueue] = set()  # they need one of these cartridges:
        self._barred: frozenset[int] = frozenset()

    def line_of(self, queue: TaskQueue) -> Line | None:
        return self._places.get(queue)

    def add(self, queue: TaskQueue) -> None:
        """Put a request last in its line, unless it is there already."""
        self._shut.discard(queue)
        if self._barred and self._requests.needs_a_closed_cartridge(self._files_of(queue)):
            self._shut.add(queue)
        self._file(queue)

    def remove(self, queue: TaskQueue) -> bool:
        """Say whether it was waiting."""
        self._shut.discard(queue)
        return self._leave(queue)

    def follow(self, barred: frozenset[int]) -> bool:
        """Note which cartridges may not be mounted, and say whether those have changed."""
        if barred == self._barred:
            return False
        self._barred = barred
        for queue in list(self._places):
            self.add(queue)
        return True

    def refile(self) -> bool:
        """Move those whose line has changed, and say whether there were any."""
        return bool(sum(map(self._file, list(self._places))))

    def _file(self, queue: TaskQueue) -> bool:
        line = Line(self._requests.lane_of(queue), queue.stalled or queue in self._shut)
        if line == self._places.get(queue):
            return False
        self._leave(queue)
        self._places[queue] = line
        self.lines.setdefault(line, {})[queue.id] = queue
        return True

    def _leave(self, queue: TaskQueue) -> bool:
        if not (line := self._places.pop(queue, None)):
            return False
        del self.lines[line][queue.id]
        if not self.lines[line]:
            del self.lines[line]
        return True
