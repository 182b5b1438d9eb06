"""One stage of a pipeline of threads, for work that lets go of the interpreter."""

from collections import deque
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Generic, Self, TypeVar

T = TypeVar("T")


class Lane(Generic[T]):
    """Does `work` on each item in turn, in a thread of its own, at most `depth` items behind.

    Leaving the block waits for the rest, and raises what `work` raised. A lone item starts no
    thread, so a small file pays nothing.
    """

    def __init__(self, work: Callable[[T], object], depth: int) -> None:
        self._work, self._depth = work, depth
        self._first: list[T] = []
        self._thread: ThreadPoolExecutor | None = None
        self._begun: deque[Future[object]] = deque()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, failure: type[BaseException] | None, *_: object) -> None:
        try:
            if not failure:
                for item in self._first:
                    self._work(item)
                while self._begun:
                    self._begun.popleft().result()
        finally:
            if self._thread:
                self._thread.shutdown(cancel_futures=True)

    def add(self, item: T) -> None:
        if not self._thread:
            if not self._first:
                self._first.append(item)
                return
            self._thread = ThreadPoolExecutor(1, "lane")
            self._begun.append(self._thread.submit(self._work, self._first.pop()))
        self._begun.append(self._thread.submit(self._work, item))
        if len(self._begun) > self._depth:
            self._begun.popleft().result()
