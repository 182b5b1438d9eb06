"""Plays a herd of pilots on real links. Each leaves when its life is over, and another starts."""

import argparse
import asyncio
import functools
import gc
import heapq
import itertools
import logging
import time
from array import array
from pathlib import Path

import numpy as np
import players

from carousel.config import Site
from carousel.net import process, security
from carousel.protocol import worker as w

TICK_S = 0.02


class Pilot(players.Worker):
    def __init__(self, team: "Herd", site: Site, name: str, slots: int, life_s: float) -> None:
        super().__init__(team, site, name, slots)
        self.herd, self.deadline = team, time.time() + life_s
        self.draining = self.greeting = self.has_arrived = False
        self.half_done = 0  # of its next tasks

    def hello(self) -> w.WorkerHello:
        hello = super().hello()
        hello.seconds_left, hello.draining = self.deadline - time.time(), self.draining
        self.greeting = hello.connection > 1
        return hello

    def receive(self, message: object) -> None:
        if not self.has_arrived:
            self.has_arrived = True
            self.herd.arrived.append(time.time())
        if self.greeting:
            self.greeting = False
            self.herd.returned.append(time.time())
        super().receive(message)

    def fill(self, now: float) -> None:
        """No task is so slow that it would rightly get a duplicate."""
        herd = self.herd
        while self.waiting and len(self.running) < self.slots:
            attempt, seconds = self.waiting.popleft(), herd.task_s * herd.rng.uniform(0.7, 1.3)
            since = now - herd.rng.uniform(0, seconds) * (self.half_done > 0)
            self.half_done -= 1
            self.running[attempt.attempt] = attempt, since
            herd.begun.extend((int(now * 1e6), attempt.campaign, attempt.task))
            heapq.heappush(herd.ending, (since + seconds, attempt.attempt, self))
            herd.report(self).started.append(attempt.attempt)

    async def live(self) -> None:
        """Return when it drains. It then finishes its tasks, so that none is rightly run again."""
        link = self.herd.tasks.create_task(self.link.run())
        self.herd.started.append(time.time())
        await asyncio.sleep(self.deadline - time.time() - 2 * self.herd.task_s)
        self.draining = self.herd.report(self).draining = True
        self.herd.tasks.create_task(self.leave(link))

    async def leave(self, link: asyncio.Task[None]) -> None:
        await asyncio.sleep(1)
        while self.waiting or self.running or self.kept:
            await asyncio.sleep(1)
        link.cancel()
        self.herd.left.append(time.time())


class Herd(players.Workers):
    def __init__(self, site: Site, args: argparse.Namespace) -> None:
        super().__init__(site, args.first, [], args.task_s, args.seed)
        self.site, self.args, self.tasks = site, args, asyncio.TaskGroup()
        self.returned = array("d")  # when a leader answered a hello that was not a pilot's first
        self.started, self.arrived, self.left, self.handshakes = (array("d") for _ in range(4))

    async def fill_place(self, place: int) -> None:
        """The first pilot is at a random point of its life and of its tasks, as in an old pool."""
        args = self.args
        await asyncio.sleep(self.rng.uniform(0, args.ramp_s))
        life_s = 2 * self.task_s + self.rng.uniform(0, args.life_s)
        for number in itertools.count():
            pilot = Pilot(self, self.site, f"h{place}-{number}", args.slots, life_s)
            pilot.half_done = 0 if number else args.slots
            await pilot.live()
            life_s = 2 * self.task_s + args.life_s

    async def play(self) -> None:
        async with self.tasks:
            for place in range(self.args.first, self.args.first + self.args.count):
                self.tasks.create_task(self.fill_place(place))
            while True:
                self.tick()
                begun = security.client_ssl(self.site).session_stats()["connect"]
                self.handshakes.extend([time.time()] * (begun - len(self.handshakes)))
                await asyncio.sleep(TICK_S)


async def main(args: argparse.Namespace) -> None:
    gc.disable()
    logging.disable(logging.INFO)
    security.client_ssl = functools.cache(security.client_ssl)  # a real pilot makes its own, once
    herd = Herd(Site(args.cluster), args)
    try:
        await herd.play()
    finally:
        for name in (
            "acknowledged",
            "begun",
            "returned",
            "started",
            "arrived",
            "left",
            "handshakes",
        ):
            np.save(args.cluster / f"{name}-{args.first}.npy", getattr(herd, name))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster", type=Path)
    for option in ("--first", "--count", "--slots", "--seed"):
        parser.add_argument(option, type=int, required=True)
    for option in ("--task-s", "--life-s", "--ramp-s"):
        parser.add_argument(option, type=float, required=True)
    process.run("pilots", main(parser.parse_args()))
