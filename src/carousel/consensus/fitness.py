"""Whether a leader's own network or disk is so slow that another coordinator would lead better.

The rule is the one for every peer. A leader that finds most of its followers slow suspects itself,
and is sure once one of them finds the rest quick. Its disk is timed along with them. A follower
whose member leads etcd tries itself in the same way, since every write passes through that member.
"""

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from aiohttp import web

from carousel.common import files
from carousel.common.waits import first
from carousel.consensus.calls import procedure
from carousel.consensus.interface import ROUTES_PREFIX
from carousel.consensus.peers import Peers, poll
from carousel.net import fair_clock
from carousel.protocol.storage import is_most

log = logging.getLogger(__name__)

ECHO_PATH, RIVAL_PATH = ROUTES_PREFIX + "echo", ROUTES_PREFIX + "rival"
ECHO = bytes(2**18)
LATE_WRITE_S = 0.15  # a write to the log that takes longer starts a trial
PATROL_S = 3  # so does any other after so long: small writes slip through a link that is too slow
SLOW_ECHO_S = 0.6
ECHOES = 3  # in a row must be slow, and a rival's quick
WRITES, WRITE_GAP_S, SLOW_WRITES_S = 5, 0.05, 1.75  # a disk is slow if they take longer in all
STALL_S = SLOW_WRITES_S / 2
RIVAL_FRACTION = 1 / 2  # of those times, within which a rival must do the same
RIVAL_TIMEOUT_S = 5
PAUSE_S = 1  # after a trial that has found nothing
BUSY_LOOP_S = 0.01  # if a turn of the loop takes longer, the process is busy, and not its network
TURNS = 5
LONG_TURN_S = 0.1  # of CPU. An echo waits behind several turns, so one such voids a trial


class Fitness:
    def __init__(self, name: str, peers: Peers, folder: Path) -> None:
        self._peers, self._probe = peers, folder / "probe"
        self._thread = ThreadPoolExecutor(1, "probe")
        self._others = [other for other in peers.roster.coordinators if other != name]
        self._name = name
        self._late, self._tried_at = asyncio.Event(), time.monotonic()

    def routes(self) -> list[web.RouteDef]:
        return [procedure(ECHO_PATH, bytes, _echo), procedure(RIVAL_PATH, str, self._is_quick)]

    def wrote(self, seconds: float) -> None:
        if seconds > LATE_WRITE_S or time.monotonic() > self._tried_at + PATROL_S:
            self._late.set()

    async def until_outdone(self, leads: Callable[[], Awaitable[bool]] | None = None) -> str:
        """Return the name of a coordinator that would lead better. Trials wait for `leads`."""
        while True:
            self._late.clear()
            await self._late.wait()
            if leads is None or await leads():
                self._tried_at = time.monotonic()
                if rival := await self._trial():
                    return rival
            await asyncio.sleep(PAUSE_S)

    async def _trial(self) -> str | None:
        """Return a quick rival, if this coordinator is slow.

        Where few answer there may be no rival, and echoes would only fill a link that every write
        needs. So the rival is then sought first.
        """
        heard = await self._echoes(self._others, RIVAL_FRACTION * SLOW_ECHO_S, b"")
        if not is_most(heard, len(self._others)):
            rival = await self._find_rival()
            return rival if rival and await self._is_slow() else None
        if not await self._is_slow():
            return None
        if not (rival := await self._find_rival()):
            log.info("slow, and no better leader")
        return rival

    async def _find_rival(self) -> str | None:
        """The first that is quick, since over a slow link another's answer may take seconds."""
        asks = {asyncio.create_task(poll([name], self._ask)) for name in self._others}
        try:
            for ask in asyncio.as_completed(asks):
                verdicts, _failures = await ask
                if any(verdicts.values()):
                    return min(verdicts)
        finally:
            for ask in asks:
                ask.cancel()
        return None

    async def _is_slow(self) -> bool:
        return await first(_not_beside_long_turns(), self._seems_slow())

    async def _seems_slow(self) -> bool:
        found = await asyncio.gather(self._network_is_slow(), self._disk_is_slow())
        return any(found) and not await is_busy()

    async def _network_is_slow(self) -> bool:
        """A link that is limited lets a burst through, so at first one slow echo is enough."""
        for number in range(ECHOES):
            slow = len(self._others) - await self._echoes(self._others, SLOW_ECHO_S)
            if not (is_most(slow, len(self._others)) if number else slow) or await is_busy():
                return False
        return True

    async def _disk_is_slow(self) -> bool:
        """Several, since one stall is no reason to hand over, and a write can slip between two."""
        return not await first(_stalled(), self._writes(WRITES, SLOW_WRITES_S))

    async def _ask(self, name: str) -> bool:
        url = self._peers.url(name) + RIVAL_PATH
        return await self._peers.call(url, self._name, bool, RIVAL_TIMEOUT_S)

    async def _is_quick(self, leader: str) -> bool:
        others = [name for name in self._others if name != leader]
        for _ in range(ECHOES):
            if not is_most(await self._echoes(others, RIVAL_FRACTION * SLOW_ECHO_S), len(others)):
                return False
        return await self._writes(WRITES, RIVAL_FRACTION * SLOW_WRITES_S)

    async def _writes(self, count: int, timeout_s: float) -> bool:
        """Whether its disk answers in time. One that is full or broken is found elsewhere."""
        loop = asyncio.get_running_loop()
        try:
            async with fair_clock.timeout(timeout_s):
                for number in range(count):
                    await asyncio.sleep(WRITE_GAP_S if number else 0)
                    await loop.run_in_executor(self._thread, files.write_atomic, self._probe, b"x")
        except OSError as error:
            return not isinstance(error, TimeoutError)
        return True

    async def _echoes(self, names: list[str], timeout_s: float, data: bytes = ECHO) -> int:
        """How many come back in time."""

        async def echo(name: str) -> bytes:
            return await self._peers.call(self._peers.url(name) + ECHO_PATH, data, bytes, timeout_s)

        return len((await poll(names, echo))[0])


async def _echo(data: bytes) -> bytes:
    return data


async def _stalled() -> bool:
    """Returns once this process has stood still, which voids whatever it was timing."""
    while True:
        began = fair_clock.now()
        await asyncio.sleep(WRITE_GAP_S)
        if fair_clock.now() - began > STALL_S:
            return True


async def _not_beside_long_turns() -> bool:
    """Return False once the loop has worked long without a break. `is_busy` may look between two
    such turns, and the next leader would have the same work.
    """
    while True:
        began = time.thread_time()
        await asyncio.sleep(WRITE_GAP_S / 2)
        if time.thread_time() - began > LONG_TURN_S:
            return False


async def is_busy() -> bool:
    """A loop that waits for its disk is not."""
    began = fair_clock.spent_s()
    for _ in range(TURNS):
        await asyncio.sleep(0)
    return fair_clock.spent_s() - began > TURNS * BUSY_LOOP_S
