"""How long work waits for a storage node that the leader has called silent."""

import asyncio
import time
from collections.abc import Callable, Iterable

from carousel.protocol.storage import SILENT_S


class Patience:
    """Work waits for as long as it had run before the silence, since so much is lost by starting
    over. Short work thus moves on at once, and a node that stalls often cannot keep a long transfer
    from ever ending.
    """

    def __init__(self) -> None:
        self._timers: list[asyncio.TimerHandle] = []

    @property
    def is_watching(self) -> bool:
        return bool(self._timers)

    def watch(self, stuck: Iterable[tuple[float, Callable[[], object]]]) -> None:
        """Each is a start on the monotonic clock, and how to give up. Earlier ones are let be."""
        for timer in self._timers:
            timer.cancel()
        later, silent_since = asyncio.get_running_loop().call_later, time.monotonic() - SILENT_S
        self._timers = [
            later(max(silent_since - began - SILENT_S, 0), give_up) for began, give_up in stuck
        ]
