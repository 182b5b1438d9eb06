"""A real worker whose attempts run until the test ends them."""

import asyncio
from collections import defaultdict

from carousel.common import eventlog
from carousel.protocol.worker import Assign, Receipt, Report, Resources
from carousel.transfer.client import Stored
from carousel.worker.job import Output
from carousel.worker.node import Offer, Worker
from tests.support.payloads import MemoryStorage, attempt, payload
from tests.support.sites import until


class Puppet:
    """Attempts run until the test ends them."""

    def __init__(self):
        self.endings = defaultdict(asyncio.Future)
        self.started, self.discarded, self.cached = [], [], set()
        self.jobs = {}
        self.again = Stored(1, b"sum", [], [Receipt("s3", 1)])

    async def run(self, job, storage):
        number = job.attempt.attempt
        self.started.append(number)
        self.jobs[number] = job
        await self.endings[number]
        stored = Stored(1, b"sum", [], [Receipt("s1", 1)])
        return Output(stored, self._store_again, lambda: self.discarded.append(number))

    def has_cached(self, wanted):
        return wanted.file in self.cached

    async def _store_again(self, earlier):
        assert earlier == [Receipt("s1", 1)]
        if isinstance(self.again, Exception):
            raise self.again
        return self.again

    def finish(self, *numbers):
        for number in numbers:
            self.endings[number].set_result(None)


def make_worker(site, puppet, journal=None, overlaps=False, **offer):
    offer = Offer("host", "default", **{"slots": 2} | offer)
    events = eventlog.EventLog(journal, "w")
    return Worker(site, offer, puppet, MemoryStorage(), events, lambda _: overlaps)


async def assign(leader, *numbers, needs=None):
    await until(lambda: leader.peers)
    leader.broadcast(payload("x", resources=needs or Resources()))
    leader.broadcast(Assign([attempt(number) for number in numbers]))


def told(leader, part):
    return [item for report in leader.of(Report) for item in getattr(report, part)]
