"""Whether a storage node that passes its probes is still far slower than the others.

A late transfer may only be large, have a slow source, or be one of a crowd. So the node is asked
whether it is busy. If not, it runs laps beside other nodes: each is a write to its disk, and the
same bytes there and back, on the connections that real transfers use.
"""

import asyncio
from collections.abc import Awaitable, Callable, Coroutine, Sequence
from typing import Any

from carousel.common import waits
from carousel.net import fair_clock
from carousel.transfer.wire import MAX_LAP_BYTES

LAPS_BYTES = (MAX_LAP_BYTES // 32, MAX_LAP_BYTES // 4, MAX_LAP_BYTES)
SLOWER_FACTOR = 4  # than the slowest of the others
LEAST_PATIENCE_S = 0.75
MOST_LAP_S = 1.0  # if the others take longer, the caller or the whole cluster is slow


class Races:
    def __init__(
        self,
        is_busy: Callable[[str], Awaitable[bool]],
        lap: Callable[[str, int], Coroutine[Any, Any, None]],
    ) -> None:
        self._is_busy, self._lap = is_busy, lap
        self._track = asyncio.Lock()  # one at a time, so that races do not fill the caller's link

    async def loses(self, node: str, others: Sequence[str]) -> bool | None:
        """None if it is busy, and so has run no lap. Raises if any of them fails."""
        if await self._is_busy(node):
            return None
        async with self._track:
            for size_bytes in LAPS_BYTES:
                if (lost := await self._loses_lap(node, others, size_bytes)) is not None:
                    return lost
        return False

    async def _loses_lap(self, node: str, others: Sequence[str], size_bytes: int) -> bool | None:
        """None if the others were so quick that a longer lap would tell more."""
        began, patience_s = fair_clock.now(), None
        own = asyncio.create_task(self._lap(node, size_bytes))
        try:
            async with fair_clock.timeout(MOST_LAP_S):
                await waits.together(self._lap(other, size_bytes) for other in others)
            usual_s = fair_clock.now() - began
            patience_s = max(SLOWER_FACTOR * usual_s, LEAST_PATIENCE_S)
            async with fair_clock.timeout(patience_s - usual_s):
                await own
        except TimeoutError:
            return patience_s is not None
        finally:
            if not own.cancel() and not own.cancelled():
                own.exception()
        return False if patience_s > LEAST_PATIENCE_S else None
