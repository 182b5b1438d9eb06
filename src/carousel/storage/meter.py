"""Whether a storage node is working hard. One that is may be late without being sick."""

import asyncio
import contextlib
import socket
import struct
import threading
import time
from collections.abc import Callable, Iterable, Iterator

from carousel.net import fair_clock

WINDOW_S = 0.25
BUSY_BYTES_PER_S = 20e6  # more than a link of 100 Mbit/s gives, and less than any sound node
BUSY_CORES = 0.5  # used, or waited for

# In `struct tcp_info`: the bytes acknowledged, and those received. The transfer loops' own counts
# move megabytes at a time, and include what is still in the socket.
_TCP_INFO = struct.Struct("120x2Q")


class Meter:
    """It counts the transfers under way, and the channels that `active` gives at a measurement."""

    def __init__(self, active: Callable[[], Iterable[socket.socket]] = tuple) -> None:
        self._active = active
        self._window: contextlib.ExitStack | None = None  # while it measures
        self._counted: dict[socket.socket, int] = {}  # of each open connection's bytes
        self._moved_bytes = 0
        self._lock = threading.Lock()
        self._measuring: asyncio.Task[bool] | None = None

    @contextlib.contextmanager
    def counting(self, connection: socket.socket) -> Iterator[None]:
        """Any thread may call it."""
        with self._lock:
            self._counted[connection] = _bytes_of(connection)
        try:
            yield
        finally:
            with self._lock:
                self._count(connection)
                del self._counted[connection]

    def include(self, connection: socket.socket) -> None:
        """Count a channel for the rest of the measurement under way, if there is one."""
        if self._window and connection not in self._counted:
            self._window.enter_context(self.counting(connection))

    def is_busy(self) -> asyncio.Task[bool]:
        """Those who ask together share one measurement."""
        if not self._measuring or self._measuring.done():
            self._measuring = asyncio.create_task(self._measure())
        return self._measuring

    async def _measure(self) -> bool:
        with contextlib.ExitStack() as self._window:
            self._window.callback(setattr, self, "_window", None)
            for connection in self._active():
                self.include(connection)
            began, before = time.monotonic(), self._work_s()
            await asyncio.sleep(WINDOW_S)
        return self._work_s() - before >= time.monotonic() - began

    def _work_s(self) -> float:
        """How long a busy node would take, at most, for all that this one has done."""
        with self._lock:
            for connection in self._counted:
                self._count(connection)
        return self._moved_bytes / BUSY_BYTES_PER_S + fair_clock.spent_s() / BUSY_CORES

    def _count(self, connection: socket.socket) -> None:
        new_bytes = max(_bytes_of(connection) - self._counted[connection], 0)
        self._counted[connection] += new_bytes
        self._moved_bytes += new_bytes


def _bytes_of(connection: socket.socket) -> int:
    """0 once it is closed."""
    try:
        facts = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
        return sum(_TCP_INFO.unpack(facts))
    except (OSError, ValueError, struct.error):  # the second is how uvloop says so
        return 0
