"""Load generators that play every node but the coordinators, on real links.

Storage nodes and tape move no bytes, and workers run nothing. The witnesses are real, and fsync.
"""

import argparse
import asyncio
import gc
import heapq
import random
import signal
import time
from array import array
from collections import deque
from contextlib import AsyncExitStack
from pathlib import Path

import numpy as np

from carousel.config import Site
from carousel.consensus import witness
from carousel.net import http, process
from carousel.net.link import LeaderLink
from carousel.protocol import listing
from carousel.protocol import storage as s
from carousel.protocol import tape as t
from carousel.protocol import worker as w
from carousel.tape.drives import Drives

TICK_S = 0.002
DRIVES = 24
SPEED_UP = 20_000  # of Helix's drives, so that tape never sets the pace
TIMING = t.Timing(
    291_666_667 * SPEED_UP, 90 / SPEED_UP, 20 / SPEED_UP, 3 / SPEED_UP, 70e9 * SPEED_UP
)
# A real drive waits minutes for the reads that it was promised. Sped up, it would leave before a
# busy leader had heard of the mount, and so each visit would read only its first, short order.
LEAST_LINGER_S = 2.0
ROOM_BYTES = 2**60


class Node:
    def __init__(self, site: Site, name: str, found: listing.Rows) -> None:
        self.config, self.url = site.storage(name), site.url(site.storage(name))
        self.link = LeaderLink(site, "node", self.hello, self.receive)
        self.link.heartbeat_ticks = 1  # like a real one, or it would seem silent while idle
        self.copies: dict[int, s.Copy] = {}
        self.fresh: list[s.Copy] = []
        self.removed: list[int] = []
        self.pace = s.NewsPace()
        self.found, self.found_here = found, np.ones(len(found), bool)  # on its disk at the start
        self.found_copies = found["copy"].copy()
        self.share_bytes, self.held_bytes = 0, int(found["size"].sum())
        self.running: asyncio.Task[None] | None = None

    def staged(self) -> listing.Rows:
        return listing.joined(
            self.found.compress(self.found_here), listing.pack_listed(self.copies.values())
        )

    def forget_found(self, copies: list[int]) -> None:
        places = self.found_copies.searchsorted(copies).clip(max=len(self.found) - 1)
        places = places[(self.found_copies[places] == copies) & self.found_here[places]]
        self.found_here[places] = False
        self.held_bytes -= int(self.found["size"][places].sum())

    def switch(self) -> None:
        """Connect, or leave the cluster until the next call."""
        if self.running:
            self.running.cancel()
        self.running = None if self.running else asyncio.create_task(self.link.run())

    def hello(self) -> s.StorageHello:
        self.fresh, self.removed = [], []
        node = (self.config.name, self.url, 1, self.config.buffer_bytes, self.share_bytes)
        hello = s.StorageHello(*node, b"", [], 0, ROOM_BYTES)
        for page in listing.paged(hello, self.staged()):
            self.link.send(page)
        return hello

    def stage(self, read: t.Read) -> None:
        self.held_bytes += read.size
        if self.held_bytes > self.share_bytes:
            raise SystemExit(f"{self.config.name} was sent more than its share")
        self.copies[read.copy] = copy = s.Copy(read.copy, read.file, read.size, read.floor)
        self.flush_soon()
        self.fresh.append(copy)

    def flush_soon(self) -> None:
        if not (self.fresh or self.removed):
            asyncio.get_running_loop().call_later(self.pace.book(time.monotonic()), self.flush)

    def flush(self) -> None:
        if self.fresh:
            self.link.send(s.Staged(self.fresh))
        if self.removed:
            self.link.send(s.Removed(self.removed))
        self.fresh, self.removed = [], []

    def receive(self, message: object) -> None:
        match message:
            case s.Delete():
                if len(self.found):
                    self.forget_found(message.copies)
                gone = (self.copies.pop(copy, None) for copy in message.copies)
                self.held_bytes -= sum(copy.size for copy in gone if copy)
                self.flush_soon()
                self.removed += message.copies
            case s.SetShare():
                self.share_bytes = message.share_bytes
            case s.Barrier():
                self.flush()
                self.link.send(s.BarrierPassed(message.token, self.held_bytes))
            case s.CheckOutputs():
                self.link.send(s.OutputsChecked(message.token, []))
            case s.ListCopies():
                self.flush()
                copies = listing.without_editions(self.staged()).tobytes()
                self.link.send(s.CopyListing(message.token, copies, [], [], self.held_bytes))
            case s.ListOutputs():
                self.link.send(s.OutputListing(message.token, [], [], []))


def _found(site: Site) -> listing.Rows:
    """The copies that bench/staged.py has put on the nodes' disks."""
    if not (path := site.folder / "staged.npy").exists():
        return listing.pack_listed([])
    files, sizes = np.load(path).T
    return np.rec.fromarrays(
        [np.arange(len(files)) + 1, files, sizes, 0 * files], listing.LISTED_ROW
    ).view(np.ndarray)


class Tape:
    def __init__(self, site: Site, positions: np.ndarray, least_linger_s: float = 0) -> None:
        names, found = [node.name for node in site.cluster.storage], _found(site)
        self.nodes = {
            name: Node(site, name, found[n :: len(names)].copy()) for n, name in enumerate(names)
        }
        self.link = LeaderLink(site, "node", self.hello, self.receive)
        self.drives = Drives(TIMING, DRIVES, self, time.monotonic())
        self.links = [self.link]
        for node in self.nodes.values():
            node.switch()
        asyncio.get_running_loop().add_signal_handler(signal.SIGUSR1, self.nodes[names[-1]].switch)
        self.position, self.least_linger_s = positions.data, least_linger_s

    def hello(self) -> t.TapeHello:
        self.tick()
        return t.TapeHello(TIMING, self.drives.drives(time.monotonic()), self.drives.visits())

    def receive(self, message: object) -> None:
        if isinstance(message, t.Recall):
            message.linger_s = max(message.linger_s, self.least_linger_s)
            positions = [self.position[read.file] for read in message.reads]
            self.drives.recall(time.monotonic(), message, positions)
        elif isinstance(message, t.TakeBack):
            self.drives.take_back(time.monotonic(), message.copies)

    def tick(self) -> None:
        self.drives.advance(time.monotonic())
        if report := self.drives.take_report(time.monotonic()):
            self.link.send(report)

    def mount_began(self, *_: object) -> None:
        pass

    mount_ended = mount_began

    def read_began(self, *_: object) -> bool:
        return True

    def read_ended(self, drive: int, read: t.Read, *_: object) -> None:
        self.nodes[read.node].stage(read)


class Workers:
    """Each row of `acknowledged` is a time, a wait, a campaign, a task and an attempt."""

    def __init__(self, site: Site, first: int, slots: list[int], task_s: float, seed: int) -> None:
        self.rng, self.task_s = random.Random(seed + first), task_s
        self.receipts = [w.Receipt(node.name, 1) for node in site.cluster.storage]
        self.ending: list[tuple[float, int, Worker]] = []
        self.unsent: dict[Worker, w.Report] = {}
        self.acknowledged = array("q")
        self.begun = array("q")  # a time, a campaign and a task
        self.workers = [Worker(self, site, f"h{first + i}", n) for i, n in enumerate(slots)]
        self.links = [worker.link for worker in self.workers]

    def report(self, worker: "Worker") -> w.Report:
        return self.unsent.get(worker) or self.unsent.setdefault(worker, w.Report())

    def tick(self) -> None:
        now = time.time()
        while self.ending and self.ending[0][0] <= now:
            _, attempt, worker = heapq.heappop(self.ending)
            worker.finish(attempt, now)
        for worker in [worker for worker in self.unsent if worker.quiet_until <= now]:
            worker.link.send(self.unsent.pop(worker))
            worker.quiet_until = now + w.report_gap_s(self.task_s)


class Worker:
    def __init__(self, team: Workers, site: Site, name: str, slots: int) -> None:
        self.team, self.name, self.slots = team, name, slots
        self.link = LeaderLink(site, "worker", self.hello, self.receive)
        self.waiting: deque[w.Attempt] = deque()
        self.running: dict[int, tuple[w.Attempt, float]] = {}
        self.kept: dict[int, tuple[w.Result, float]] = {}
        self.quiet_until = 0.0

    def hello(self) -> w.WorkerHello:
        now = time.time()
        held = [w.Held(*_names(attempt), -1) for attempt in self.waiting]
        held += [w.Held(*_names(attempt), now - since) for attempt, since in self.running.values()]
        held += [w.Held(*_names(result), result.seconds) for result, _ in self.kept.values()]
        self.team.unsent.pop(self, None)
        self.link.send(w.Report(results=[result for result, _ in self.kept.values()]))
        place = (self.name, "grid", self.slots, w.Resources())
        return w.WorkerHello(self.name, *place, held, connection=self.link.connection)

    def receive(self, message: object) -> None:
        now = time.time()
        if type(message) is w.Assign:
            self.waiting += message.attempts
            if not message.attempts:
                self.team.report(self)
        elif type(message) is w.Verdicts:
            for attempt in message.accepted:
                result, since = self.kept.pop(attempt)
                row = (int(now * 1e6), int((now - since) * 1e6), result.campaign, result.task)
                self.team.acknowledged.extend((*row, attempt))
            for attempt in message.refused:
                del self.kept[attempt]
            for attempt in message.stale:
                self.team.report(self).results.append(self.kept[attempt][0])
        elif type(message) is w.Cancel:
            stopped = [attempt for attempt in self.waiting if attempt.attempt in message.attempts]
            for attempt in stopped:
                self.waiting.remove(attempt)
            if not message.only_waiting:
                stopped += [self.running.pop(n)[0] for n in message.attempts if n in self.running]
            self.team.report(self).ended += [w.Ended(*_names(x), 0, "cancelled") for x in stopped]
        self.fill(now)

    def fill(self, now: float) -> None:
        team = self.team
        while self.waiting and len(self.running) < self.slots:
            attempt = self.waiting.popleft()
            self.running[attempt.attempt] = attempt, now
            team.begun.extend((int(now * 1e6), attempt.campaign, attempt.task))
            seconds = team.task_s * team.rng.lognormvariate(-0.125, 0.5)
            heapq.heappush(team.ending, (now + seconds, attempt.attempt, self))
            team.report(self).started.append(attempt.attempt)

    def finish(self, number: int, now: float) -> None:
        if number in self.running:
            attempt, since = self.running.pop(number)
            rng, files = self.team.rng, [w.OutputFile("out.dat", 1_000_000)]
            stored = (1_000_000, rng.randbytes(32), files, rng.sample(self.team.receipts, 2))
            result = w.Result(*_names(attempt), now - since, *stored)
            self.kept[number] = result, now
            self.team.report(self).results.append(result)
            self.fill(now)


def _names(x: w.Attempt | w.Result) -> tuple[int, int, int, int]:
    return x.attempt, x.campaign, x.task, x.revision


async def play(player: Tape | Workers) -> None:
    async with asyncio.TaskGroup() as group:
        for link in player.links:
            group.create_task(link.run())
        while True:
            player.tick()
            await asyncio.sleep(TICK_S)


async def main(args: argparse.Namespace) -> None:
    site = Site(args.cluster)
    gc.disable()
    if args.role == "witnesses":
        async with AsyncExitStack() as stack:
            for name in site.cluster.witnesses:
                app = http.application(site, lambda _: ("node",))
                app.add_routes(witness.routes(site, site.data(name)))
                await stack.enter_async_context(http.serve(app, site, site.storage(name)))
            await asyncio.Future()
    elif args.role == "tape":
        await play(Tape(site, np.load(args.cluster / "positions.npy"), LEAST_LINGER_S))
    else:
        team = Workers(site, args.first, args.slots, args.task_s, args.seed)
        try:
            await play(team)
        finally:
            np.save(args.cluster / f"acknowledged-{args.first}.npy", team.acknowledged)
            np.save(args.cluster / f"begun-{args.first}.npy", team.begun)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("role", choices=("witnesses", "tape", "workers"))
    parser.add_argument("cluster", type=Path)
    parser.add_argument("--first", type=int, default=0)
    parser.add_argument("--slots", type=int, nargs="*")
    parser.add_argument("--task-s", type=float)
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    process.run(arguments.role, main(arguments))
