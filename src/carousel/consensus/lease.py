"""A leader renews its lease from a thread, so that no amount of work on its loop can starve it.

The thread vouches only for a loop that is alive: one that turns, or that is hard at work on a long
turn. So a leader whose loop is blocked falls silent at once, and one that spins soon after.
"""

import asyncio
import threading
import time
from collections.abc import Callable, Coroutine
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from typing import Any, NoReturn

from carousel.common.waits import finish, first
from carousel.consensus.store import Store, Tenure
from carousel.errors import Unavailable
from carousel.net import fair_clock

BEAT_S = 0.2
RETRY_S = 0.02
# A write that was forwarded to a dead etcd leader gets no answer, so first attempts are short.
FIRST_TIMEOUT_S = 0.4
MISSED_BEATS = 3  # at least, so that one long stall of this process is not taken for a partition
LONGEST_TURN_S = 10  # a loop that works on one turn for longer has hung
AT_WORK_CORES = 0.1  # that a loop uses at least, if it is at work and not blocked
CPU_WINDOW_S = 0.1


class Pulse:
    """Tells another thread whether the loop on which it runs is alive."""

    def __init__(self) -> None:
        self._turned_at = time.monotonic()
        self._cpu_clock = time.pthread_getcpuclockid(threading.get_ident())
        self._window, self._at_work = (self._turned_at, time.clock_gettime(self._cpu_clock)), False

    async def run(self) -> NoReturn:
        while True:
            self._turned_at = time.monotonic()
            await asyncio.sleep(BEAT_S / 2)

    def is_alive(self) -> bool:
        now, cpu_s = time.monotonic(), time.clock_gettime(self._cpu_clock)
        began, before_s = self._window
        if now > began + CPU_WINDOW_S:
            self._window = now, cpu_s
            self._at_work = cpu_s - before_s > AT_WORK_CORES * (now - began)
        return now < self._turned_at + (LONGEST_TURN_S if self._at_work else BEAT_S)


class Lease:
    """`missed` is called on the loop with the timeout of each beat that got no answer."""

    def __init__(
        self, store: Store, tenure: Tenure, lease_s: float, missed: Callable[[float], None]
    ) -> None:
        self._store, self._tenure, self._lease_s, self._missed = store, tenure, lease_s, missed
        self._loop = asyncio.get_running_loop()
        self.beaten_at = time.monotonic()  # when a beat was last answered

    async def hold(self, last: int) -> str:
        """Return why it is lost. `last` is the revision of the last beat."""
        pulse = Pulse()
        return await first(_on_own_loop(lambda: self._beat(last, pulse)), pulse.run())

    async def _beat(self, last: int, pulse: Pulse) -> str:
        async with self._store.gateway.twin() as gateway:
            store = Store(gateway, self._store.generation)
            heard_at, missed = fair_clock.now(), 0
            while missed < MISSED_BEATS or fair_clock.now() - heard_at < self._lease_s:
                await asyncio.sleep(RETRY_S if missed else BEAT_S)
                while not pulse.is_alive():
                    await asyncio.sleep(RETRY_S)
                try:
                    # The later ones are patient, for a machine that is only slow.
                    timeout_s = FIRST_TIMEOUT_S * min(1 + missed, MISSED_BEATS)
                    revision = await store.beat(self._tenure, last, timeout_s)
                except Unavailable:
                    self._loop.call_soon_threadsafe(self._missed, timeout_s)
                    missed += 1
                    continue
                if revision is None:
                    return "another coordinator leads"
                last, heard_at, missed = revision, fair_clock.now(), 0
                self.beaten_at = time.monotonic()
        return f"no majority has answered for {self._lease_s} s"


async def _on_own_loop(work: Callable[[], Coroutine[Any, Any, str]]) -> str:
    """Run the work in a new thread. If this is cancelled, so is the work, and it is waited for."""
    runner = asyncio.Runner(loop_factory=asyncio.new_event_loop)
    own, stop = runner.get_loop(), asyncio.Event()

    async def stopped() -> str:
        await stop.wait()
        return "it stopped"

    def run() -> str:
        with runner:
            return runner.run(first(work(), stopped()))

    thread = ThreadPoolExecutor(1, "lease")
    running = asyncio.get_running_loop().run_in_executor(thread, run)
    thread.shutdown(wait=False)
    try:
        return await asyncio.shield(running)
    finally:
        with suppress(RuntimeError):  # its loop has closed
            own.call_soon_threadsafe(stop.set)
        await finish(running)
