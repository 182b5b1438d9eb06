"""Group commit among threads: the first to come writes for all that are waiting, with one fsync."""

import threading
from collections import deque
from collections.abc import Callable, Sequence
from typing import Generic, TypeVar

from carousel.errors import CarouselError

Item = TypeVar("Item")

MAX_BATCH_ITEMS = 256


class _Place(Generic[Item]):
    """One thread's place in the queue. It sleeps until it has a verdict, or is the first."""

    __slots__ = ("error", "is_done", "item", "sleep")

    def __init__(self, item: Item) -> None:
        self.item, self.is_done = item, False
        self.error: Exception | None = None
        self.sleep = threading.Lock()
        self.sleep.acquire()


class GroupCommit(Generic[Item]):
    """`write` returns an error or None for each item, in order. A lone caller wakes no thread."""

    def __init__(self, write: Callable[[list[Item]], Sequence[CarouselError | None]]) -> None:
        self._write = write
        self._lock = threading.Lock()
        self._queue: deque[_Place[Item]] = deque()
        self._is_writing = False

    def add(self, item: Item) -> None:
        """Return once a write that began after this call has taken the item, or raise its error."""
        place = _Place(item)
        with self._lock:
            self._queue.append(place)
            must_wait, self._is_writing = self._is_writing, True
        if must_wait:
            place.sleep.acquire()
        if not place.is_done:
            self._write_for_all()
        if place.error:
            raise place.error

    def _write_for_all(self) -> None:
        with self._lock:
            batch = [self._queue.popleft() for _ in range(min(len(self._queue), MAX_BATCH_ITEMS))]
        errors: Sequence[Exception | None]
        try:
            errors = self._write([place.item for place in batch])
        except Exception as error:  # each caller raises it, and none is left asleep
            errors = [error] * len(batch)
        with self._lock:
            self._is_writing = bool(self._queue)
            if self._queue:
                self._queue[0].sleep.release()
        for place, verdict in zip(batch, errors, strict=True):
            place.error, place.is_done = verdict, True
            place.sleep.release()
