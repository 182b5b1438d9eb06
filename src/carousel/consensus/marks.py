"""The leader's end of the witnesses: keeping each of them at the head of the log."""

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress

from carousel.common.backoff import Backoff
from carousel.consensus.frames import Head
from carousel.consensus.peers import Peers
from carousel.consensus.witness import Ask, WitnessReply
from carousel.errors import CarouselError

log = logging.getLogger(__name__)

RETRY_S = 0.1
# A call that is given up takes its connection with it, and the next needs longer still. So the
# patience with a witness is a multiple of what its last call took, answered or not.
PATIENCE = Backoff(2, 8, factor=3)
REFRESH_S = 1  # so that a witness that restarts counts again, even while nothing is appended


class Sealed(Exception):
    """A witness has promised a later generation to take no more marks of this one."""


class Marks:
    def __init__(self, peers: Peers, head: Head, confirm: Callable[[], Awaitable[None]]) -> None:
        """`confirm` returns only if a majority has since agreed that this leader leads.

        Make this before the tenure is written, which then confirms what is known of the witnesses.
        """
        self._incarnations = dict(peers.incarnations)
        self._peers, self._head, self._confirm = peers, head, confirm
        self._marked: set[str] = set()  # the witnesses that have `_head`
        self._wakes = {name: asyncio.Event() for name in peers.roster.witnesses}
        self._took_s = dict.fromkeys(self._wakes, 0.0)
        self.enough = asyncio.Event()
        self._count()

    @property
    def lacking(self) -> list[str]:
        return [name for name in self._wakes if name not in self._marked]

    def move(self, head: Head) -> None:
        """Clears `enough`, until so many witnesses have fsynced this head."""
        self._head = head
        self._marked.clear()
        self.enough.clear()
        self._count()
        for wake in self._wakes.values():
            wake.set()

    async def keep(self, name: str) -> None:
        """Runs for the whole term, unless it raises Sealed."""
        incarnation, answering, wake = self._incarnations.get(name, ""), True, self._wakes[name]
        while True:
            wake.clear()
            head = self._head
            try:
                said = await self._ask(name, Ask(mark=head, incarnation=incarnation))
                if said.sealed > head.generation:
                    raise Sealed(f"the witness {name} is sealed for generation {said.sealed}")
                if said.incarnation != incarnation:
                    # It has restarted, and may have forgotten a seal or a later leader's mark.
                    await self._confirm()
                    incarnation = said.incarnation
                    continue
            except CarouselError as error:
                if answering:
                    log.warning("a witness is not marking", extra={"witness": name, "cause": error})
                answering = False
                await asyncio.sleep(RETRY_S)
                continue
            answering = True
            if head is self._head:
                self._marked.add(name)
                self._count()
                with suppress(TimeoutError):
                    async with asyncio.timeout(REFRESH_S):
                        await wake.wait()

    async def _ask(self, name: str, ask: Ask) -> WitnessReply:
        began = time.monotonic()
        try:
            return await self._peers.ask(name, ask, PATIENCE.following(self._took_s[name]))
        finally:
            self._took_s[name] = time.monotonic() - began

    def _count(self) -> None:
        if len(self._marked) >= self._peers.roster.marks_needed:
            self.enough.set()
            self._peers.marked_generation = self._head.generation
