"""A herd of pilots with no slots, on real links. It records how many have the newest leader.

So many make the coordinators start their relays, which then carry the real workers too.
"""

import asyncio
import math
import random
from collections.abc import Iterator
from pathlib import Path

from carousel.config import Site
from carousel.net import process
from carousel.net.link import LeaderLink
from carousel.protocol.worker import Resources, WorkerHello
from checker.history import History
from checker.record import Recorder

POOL = "herd"
BACK_S = 30
COUNT_EVERY_S = 0.25
ARRIVALS_PER_S = 150


class Pilot:
    def __init__(self, site: Site, name: str) -> None:
        self.name, self.answered = name, False
        self.link = LeaderLink(site, "worker", self.hello, self.receive)

    def hello(self) -> WorkerHello:
        self.answered, number = False, self.link.connection
        return WorkerHello(self.name, self.name, POOL, 0, Resources(), [], connection=number)

    def receive(self, _: object) -> None:
        self.answered = True

    async def run(self, within_s: float) -> None:
        await asyncio.sleep(random.uniform(0, within_s))
        await self.link.run()


async def run(recorder: Recorder, cluster: Path, count: int) -> None:
    process.allow_many_files()
    site = Site(cluster)
    pilots = [Pilot(site, f"herd{number}") for number in range(count)]
    async with asyncio.TaskGroup() as group:
        for pilot in pilots:
            group.create_task(pilot.run(count / ARRIVALS_PER_S))
        while True:
            await asyncio.sleep(COUNT_EVERY_S)
            epochs = [p.link.epoch if p.answered and p.link.connected else 0 for p in pilots]
            recorder.add("herd", oldest_epoch=min(epochs), linked=sum(map(bool, epochs)))


def herd_returns(h: History) -> Iterator[str]:
    """Once all have come, all are with the newest leader at least every BACK_S with a majority."""
    whole_at, statuses, newest = math.inf, h.rows["status"][::-1], 1
    for row in h.rows["herd"]:
        while statuses and statuses[-1]["at"] < row["at"]:
            newest = max(newest, statuses.pop()["epoch"])
        if row["oldest_epoch"] >= newest:
            whole_at = row["at"]
        elif row["at"] > whole_at + BACK_S and not h.during(
            row["at"] - BACK_S, row["at"], "majority"
        ):
            yield f"{BACK_S} s after {whole_at}, {row['linked']} pilots of the herd had a leader"
            whole_at = math.inf
    if h.rows["herd"] and not any(row["oldest_epoch"] for row in h.rows["herd"]):
        yield "the herd never had a leader all at once"
