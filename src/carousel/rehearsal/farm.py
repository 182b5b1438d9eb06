"""One process of a rehearsal's workers: `python -m carousel.rehearsal.farm FOLDER INDEX`."""

import asyncio
import gc
import logging
import math
import sys
import time
from pathlib import Path

import msgspec

from carousel.common.eventlog import EventLog
from carousel.config import Site
from carousel.net import process
from carousel.protocol.worker import Input
from carousel.rehearsal.script import Folders, Origin, Script
from carousel.rehearsal.standin import StandIn, sleep_until
from carousel.sim.scenario import Pool
from carousel.transfer.client import StorageClient
from carousel.worker.job import Job, Output
from carousel.worker.node import Offer, Worker
from carousel.worker.pilot import serve

ORIGIN_POLL_S = 0.02
# Attempts are short-lived and free of cycles, so frequent collections would find nothing.
GC_THRESHOLD = 100_000


class _Node(Worker):
    """A worker that lasts until its pool goes down. The timer that ends it can fire late on a busy
    machine, so it also looks at the clock before it starts or finishes anything.
    """

    def __init__(self, farm: "Farm", pool: Pool, node: int, until_s: float) -> None:
        offer = Offer(f"{pool.name}-{node}", pool.name, pool.slots_per_node)
        super().__init__(farm.site, offer, _Runner(farm, self), farm.storage, farm.logs[pool.name])
        self._farm, self._until_s = farm, until_s

    @property
    def up(self) -> bool:
        origin = self._farm.origin
        return not origin.done() or time.monotonic() < origin.result().at(self._until_s)

    def may_start(self, job: Job) -> bool:
        return self.up and super().may_start(job)


class _Runner:
    def __init__(self, farm: "Farm", node: _Node) -> None:
        self._farm, self._node = farm, node
        self._stand_in: StandIn | None = None

    def has_cached(self, wanted: Input) -> bool:
        return self._stand_in is not None and self._stand_in.has_cached(wanted)

    async def run(self, job: Job, storage: StorageClient) -> Output:
        if self._stand_in is None:
            farm, script = self._farm, self._farm.script
            origin = await asyncio.shield(farm.origin)
            self._stand_in = self._stand_in or StandIn(
                farm.folders, self._node.offer.pool, script.events, script.cache_bytes, origin
            )
        output = await self._stand_in.run(job, storage)
        if not self._node.up:
            await asyncio.Future()
        return output


class Farm:
    """Every `script.processes`-th node of the pools, each a real worker with its own link."""

    def __init__(self, folders: Folders) -> None:
        self.folders, self.site = folders, Site(folders.cluster)
        self.script = msgspec.json.decode(folders.script.read_bytes(), type=Script)
        self.storage = StorageClient(self.site, "worker")
        self.origin = asyncio.create_task(self._read_origin())
        self.logs = {
            pool.name: EventLog(folders.journal, f"worker-{pool.name}")
            for pool in self.script.pools
        }

    async def run(self, index: int) -> None:
        nodes = [(pool, node) for pool in self.script.pools for node in range(pool.nodes)]
        try:
            async with asyncio.TaskGroup() as group:
                for pool, node in nodes[index :: self.script.processes]:
                    group.create_task(self._live(pool, node))
        finally:
            await self.storage.close()
            for log in self.logs.values():
                log.close()

    async def _read_origin(self) -> Origin:
        while not self.folders.origin.exists():
            await asyncio.sleep(ORIGIN_POLL_S)
        return msgspec.json.decode(self.folders.origin.read_bytes(), type=Origin)

    async def _live(self, pool: Pool, node: int) -> None:
        events = (e for e in self.script.events if e.kind == "pool_down" and e.pool == pool.name)
        for event in sorted(events, key=lambda event: event.from_s):
            # Cancelled without handing anything back: the leader gets no notice of an outage.
            worker = _Node(self, pool, node, event.from_s)
            if worker.up:
                async with asyncio.TaskGroup() as group:
                    working = group.create_task(worker.run())
                    await self._sleep_until(event.from_s)
                    working.cancel()
            await self._sleep_until(event.to_s)
        await serve(_Node(self, pool, node, math.inf))

    async def _sleep_until(self, scenario_s: float) -> None:
        await sleep_until((await asyncio.shield(self.origin)).at(scenario_s))


async def main(folders: Folders, index: int) -> None:
    # A line for each connection of a thousand workers would bury the warnings.
    logging.getLogger("carousel.net").setLevel(logging.WARNING)
    gc.set_threshold(GC_THRESHOLD)
    await Farm(folders).run(index)


if __name__ == "__main__":
    process.run(f"farm{sys.argv[2]}", main(Folders(Path(sys.argv[1])), int(sys.argv[2])))
