"""A worker whose payload runs in its own process, so that the cluster is the limit and not fork.

It gives the same output as COMMAND, and holds its slot for about as long as the campaign says.
"""

import asyncio
import hashlib
import random
import sys
from functools import partial

from bench.fleet.folder import CLUSTER, JOURNAL
from carousel.common.eventlog import EventLog
from carousel.config import Site
from carousel.net import process
from carousel.protocol.worker import Input
from carousel.transfer.client import StorageClient
from carousel.worker.inputs import fetch_each
from carousel.worker.job import INPUT_PATIENCE_S, Job, Output
from carousel.worker.node import Offer, Worker
from carousel.worker.pilot import serve

OUTPUT_NAME = "digest.txt"
COMMAND = ["sha256sum", "<", "{input}", ">", OUTPUT_NAME]


def output_of(content: bytes) -> bytes:
    return f"{hashlib.sha256(content).hexdigest()}  -\n".encode()


class StandIn:
    def has_cached(self, wanted: Input) -> bool:
        return False

    async def run(self, job: Job, storage: StorageClient) -> Output:
        loop, contents = asyncio.get_running_loop(), []
        # Equal times would make all slots end together, in waves.
        end = loop.time() + float(job.payload.command[-1]) * random.uniform(0.5, 1.5)

        async def fetch(place: int) -> None:
            contents.append(await storage.fetch(job.attempt.inputs[place], INPUT_PATIENCE_S))

        await fetch_each(job, fetch)
        # As in a real task, the output is stored last.
        await asyncio.sleep(end - loop.time())
        store = partial(storage.store, job.key, OUTPUT_NAME, output_of(contents[0]))
        return Output(await store(), store)


async def main(name: str, slots: int) -> None:
    site, events = Site(CLUSTER), EventLog(JOURNAL, "worker-stand-in")
    async with StorageClient(site, "worker") as storage:
        await serve(Worker(site, Offer(name, "stand-in", slots), StandIn(), storage, events))
    events.close()


if __name__ == "__main__":
    process.run(sys.argv[1], main(sys.argv[1], int(sys.argv[2])))
