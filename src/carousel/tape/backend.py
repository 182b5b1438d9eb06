"""What the tape service asks of a back end, and the steps that both take in the same way."""

import asyncio
import time
from collections.abc import Callable, Iterable
from typing import Protocol

from carousel.protocol.base import Message
from carousel.protocol.tape import Drive, Read, Recall, TapeHello, TapeReport, Timing, Visit

STOP_GRACE_S = 3.0

Send = Callable[[Message], None]


class Backend(Protocol):
    def hello(self) -> TapeHello: ...

    def recall(self, order: Recall) -> None: ...

    def take_back(self, copies: Iterable[int]) -> None: ...

    async def run(self) -> None:
        """Work until cancelled."""

    async def stop(self) -> None:
        """Begin nothing more, and give what is under way a moment to finish."""


def hello_of(
    timing: Timing,
    drives: list[Drive],
    live: dict[int, tuple[str, bool]],
    reads: Iterable[tuple[int, str, Read]],
    send: Send,
) -> TapeHello:
    """`live` gives each visit's cartridge and `last`. A copy still on its way to a node is listed
    even if its visit has ended, or the leader would order it again; a report then says that it has.
    """
    visits = {visit: Visit(visit, label, [], last) for visit, (label, last) in live.items()}
    for visit, cartridge, read in reads:
        if visit not in visits:
            visits[visit] = Visit(visit, cartridge, [])
        visits[visit].reads.append(read)
    if ended := [visit for visit in visits if visit not in live]:
        send(TapeReport(ended=ended))
    return TapeHello(timing, drives, list(visits.values()))


async def wait_until(done: Callable[[], bool]) -> None:
    """Or until the grace of a stop has passed."""
    give_up_at = time.monotonic() + STOP_GRACE_S
    while not done() and time.monotonic() < give_up_at:
        await asyncio.sleep(STOP_GRACE_S / 300)
