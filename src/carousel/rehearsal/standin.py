"""The stand-in payload: it fetches and hashes its inputs, stores an output, and takes its time."""

import asyncio
import hashlib
import time
from functools import cache, partial
from typing import Any

import numpy as np
from numpy.typing import NDArray

from carousel.protocol.worker import Input
from carousel.rehearsal.script import Folders, Origin
from carousel.sim.scenario import Event
from carousel.transfer.client import StorageClient
from carousel.worker.cache import Cache
from carousel.worker.inputs import fetch_each
from carousel.worker.job import INPUT_PATIENCE_S, Job, Output
from carousel.worker.outcomes import NoResult

OUTPUT_NAME = "digest.txt"
TIMER_GRAIN_S = 0.001


def digest(content: bytes) -> int:
    return int.from_bytes(hashlib.sha256(content).digest()[:8])


def output_of(campaign: str, task: str, digests_sum: int) -> bytes:
    """A sum, so that the outputs of millions of tasks can be foreseen from an array of digests."""
    return f"{campaign} {task} {digests_sum % 2**64:016x}\n".encode()


async def sleep_until(monotonic: float) -> None:
    """Never early, which the event loop's own timers can be."""
    while (left_s := monotonic - time.monotonic()) > 0:
        await asyncio.sleep(max(left_s, TIMER_GRAIN_S))


@cache
def _behaviours(folders: Folders, campaign: str) -> NDArray[Any]:
    return np.asarray(np.load(folders.behaviour(campaign), mmap_mode="r"))


class StandIn:
    """Runs the attempts of one worker. As in a real job, the scenario's time for an attempt
    includes its fetching and storing; the slot is held longer only if those take longer.
    """

    def __init__(
        self, folders: Folders, pool: str, events: list[Event], cache_bytes: int, origin: Origin
    ) -> None:
        self._folders, self._origin = folders, origin
        self._events = [event for event in events if event.pool in (None, pool)]
        self._cache: Cache[bytes] = Cache(cache_bytes, lambda _: None)

    def _in_force(self, kind: str, monotonic: float) -> list[Event]:
        now_s = self._origin.scenario_s(monotonic)
        return [e for e in self._events if e.kind == kind and e.from_s <= now_s < e.to_s]

    def has_cached(self, wanted: Input) -> bool:
        return self._cache.has(wanted)

    async def run(self, job: Job, storage: StorageClient) -> Output:
        attempt, name, started = job.attempt, job.payload.name, job.started or 0
        seconds, fails, straggle = _behaviours(self._folders, name).item(attempt.task)
        if attempt.number == 0:
            seconds *= straggle
        for event in self._in_force("pool_slow", started):
            seconds *= event.factor
        broken = any(e.campaign == name for e in self._in_force("campaign_broken", started))
        end = started + seconds / self._origin.time_scale

        digests_sum = await self._hash(job, storage)
        if broken or attempt.number < fails:
            await sleep_until(end)
            raise NoResult("failed", "exit 1", "a bad release" if broken else "due to fail")
        content = output_of(name, attempt.name, digests_sum)
        store = partial(storage.store, job.key, OUTPUT_NAME, content)
        stored = await store()
        await sleep_until(end)
        return Output(stored, store)

    async def _hash(self, job: Job, storage: StorageClient) -> int:
        inputs = job.attempt.inputs
        digests: list[int] = []

        async def fetch(place: int) -> None:
            load = partial(storage.fetch, inputs[place], INPUT_PATIENCE_S)
            if not inputs[place].shared:
                digests.append(digest(await load()))
                return
            async with self._cache.hold(inputs[place], load) as cached:
                digests.append(digest(await load() if cached is None else cached))

        await fetch_each(job, fetch)
        return sum(digests)
