#!/usr/bin/env python3
"""Time a leader's own work for each commit, under the load of coordinators.py in virtual time.

bench/workloads.py helix SCENARIO --files 1200000 --cartridges 360 --seed 1
bench/leader_cost.py SCENARIO
bench/leader_cost.py SCENARIO --slots 20000 --calibrations all dataset --step 10

The leader decodes, decides, names and encodes as a real one does, but has no sockets and no log.
A run repeats exactly, so a change that alters no decision leaves the digest as it was.
"""

import argparse
import asyncio
import gc
import hashlib
import shutil
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Callable
from functools import partial
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import MagicMock

import msgspec
import numpy as np

import carousel
from carousel.coordinator import batches, leader, memory
from carousel.core.catalog.bulk import FileBatch, TaskBatch
from carousel.core.catalog.state import COMMITTED, Catalog
from carousel.core.interface import Commit, Job, Lookup
from carousel.inputs import inventory
from carousel.inputs.archive.segment import Segment
from carousel.inputs.resolve import TASKS_SCHEMA
from carousel.locality import heap
from carousel.net import relay, wire
from carousel.net.link_server import new_peer
from carousel.protocol import relay as m
from carousel.protocol.worker import OutputFile
from carousel.sim import scenario, world
from carousel.site import init

sys.path.insert(0, str(Path(carousel.__file__).parents[2] / "bench" / "load"))

import players
import production

TICK_S, TICKS_PER_STEP = relay.GATHER_S, 2
encode = msgspec.msgpack.Encoder().encode
decode = wire.Decoder(wire.protocol_messages()).decode


class Link:
    """A player's link to the leader, which gathers what it sends until the next tick."""

    connection = 1

    def __init__(self, site: object, role: str, hello: Callable, receive: Callable) -> None:
        self.peer, self.hello, self.receive, self.unsent = new_peer(), hello, receive, []
        self.outbox = wire.Outbox(None)

    def send(self, message: object) -> None:
        self.unsent.append(message)

    def take(self) -> list:
        unsent, self.unsent = self.unsent, []
        return unsent

    async def run(self) -> None:
        pass


class Relay(Link):
    def __init__(self, links: list[Link]) -> None:
        super().__init__(None, "node", m.RelayHello, self.pass_down)
        self.links = dict(enumerate(links, 1))

    def gather(self) -> None:
        news = [(number, link.take()) for number, link in self.links.items() if link.unsent]
        for first in range(0, len(news), relay.MAX_BATCHES):
            self.send(m.FromWorkers(msgspec.Raw(encode(news[first : first + relay.MAX_BATCHES]))))

    def pass_down(self, orders: object) -> None:
        for number, data in orders.messages if isinstance(orders, m.ToWorkers) else ():
            if number != m.SHARED and data != m.THE_SHARED:
                self.links[number].receive(*decode(encode([data])))


class Run:
    def __init__(self, args: argparse.Namespace, folder: Path) -> None:
        self.now, self.ticks, self.digest = 1e9, 0, hashlib.sha256()
        self.spent_s, self.longest_s, self.jobs = Counter(), Counter(), []
        players.LeaderLink, players.Node.flush_soon = Link, lambda _: None
        players.time = SimpleNamespace(time=lambda: self.now, monotonic=lambda: self.now - 1e9)
        leader.Leader.now, leader.Checkpoints = lambda _: self.now, MagicMock()
        leader.Leader._step_soon = lambda *_, **__: None
        leader.Leader._start_job = lambda _, job: self.jobs.append(job)
        leader.Leader._start_lookup = lambda _, it: self.jobs.append(self.looking_up(it))
        leader.Leader._hear = lambda its, news: its._inbox.append(news)
        cap_bytes = max(400 * 10**12, args.slots * 8 * 10**9)  # as in coordinators.py
        site = init.create(folder / "site", cap_bytes=cap_bytes, storage=12, pools=["grid"])
        replica = SimpleNamespace(catalog=Catalog(), sequence=0)
        self.leader = leader.Leader(site, replica, SimpleNamespace(epoch=1), None, 0)
        self.leader._log_idle = False  # so that it judges results as they come
        self.tape = players.Tape(site, self.load(args, folder), players.LEAST_LINGER_S)
        weights = np.random.default_rng(1).lognormal(0, 1, args.connections)
        slots = np.maximum(1, np.round(weights / weights.sum() * args.slots)).astype(int)
        self.team = players.Workers(site, 0, slots.tolist(), args.slots / args.rate, 1)
        self.relays = [Relay(self.team.links[n :: args.relays]) for n in range(args.relays)]
        nodes = [node.link for node in self.tape.nodes.values()]
        self.links = links = {link.peer: link for link in (*nodes, self.tape.link, *self.relays)}
        self.leader.hub._put = lambda peer, message, *_: links[peer].outbox.put(message)
        for link in (*links.values(), *self.team.links):
            link.unsent.insert(0, link.hello())

    def load(self, args: argparse.Namespace, folder: Path) -> np.ndarray:
        """Give the leader the files and the campaigns, and return the files' positions."""
        path = shutil.copytree(args.scenario, folder / "scenario")
        production.add_calibrations(path, args.calibrations)
        played, engine = scenario.load(path), self.leader.engine
        table = inventory.read_with_places(played.inventory_path)
        names = Segment(lambda: table.select(["file"]), folder / "names")
        self.leader._outbox._answer = lambda *_: None
        engine.add_files(self.now, 0, ("inventory", FileBatch(table, names)))
        for script, tasks in world._load(played)[1]:
            spec = production.pass_named(script.name, args.step)
            engine.submit(self.now, 0, spec, script.name, tasks)
        return table["position"].to_numpy()

    def add_step(self, outputs: int) -> None:
        while len(self.leader.catalog.campaigns) < len(production.PASSES):
            self.tick()
        none = TaskBatch(TASKS_SCHEMA.empty_table())
        self.leader.engine.submit(self.now, 0, production.merge(outputs), "none", none)

    def looking_up(self, lookup: Lookup) -> Job:
        """Stand in for the ledger."""
        attempts = self.leader.catalog.campaigns[lookup.campaign].attempt_at
        files, tasks = [OutputFile("out.dat", 1_000_000, bytes(32))], lookup.tasks.tolist()
        found = [Commit(lookup.campaign, it, attempts[it], 1, files, bytes(32)) for it in tasks]
        return Job(lambda: found, lookup.then)

    def timed(self, phase: str, call: Callable[[], object]) -> object:
        began = time.thread_time()
        result = call()
        self.spent_s[phase] += (took_s := time.thread_time() - began)
        self.longest_s[phase] = max(self.longest_s[phase], took_s)
        return result

    def take_in(self, frames: list[tuple[int, bytes]]) -> None:
        for peer, frame in frames:
            self.leader.hub._sort(peer, decode(frame))
            self.leader._take_in(self.now)

    def append(self) -> bytes:
        its = self.leader
        its._outbox.appending()
        batch, its._batch = its._batch, batches.Batch()
        batches.to_entries(batch, data := batches.encode(batch), 0)
        its._outbox.appended()
        return data

    def frames_out(self) -> list[tuple[Link, bytes]]:
        hub, frames = self.leader.hub, []
        for its in hub._relays.values():
            hub._flush(its)
        for link in self.links.values():
            while link.outbox._queue:
                frames.append((link, link.outbox._next_frame()))
        return frames

    def tick(self) -> None:
        self.now, self.ticks = self.now + TICK_S, self.ticks + 1
        self.tape.tick()
        self.team.tick()
        for node in self.tape.nodes.values():
            node.flush()
        for its in self.relays:
            its.gather()
        frames = [(peer, encode(link.take())) for peer, link in self.links.items() if link.unsent]
        self.timed("news", partial(self.take_in, frames))
        if self.ticks % TICKS_PER_STEP:
            return
        self.timed("step", self.leader._step)
        self.digest.update(self.timed("append", self.append))
        for link, frame in self.timed("frames", self.frames_out):
            self.digest.update(frame)
            for message in decode(frame):
                link.receive(message)
        while self.jobs:
            job = self.jobs.pop(0)
            self.timed("jobs", partial(self.leader.engine.job_done, self.now, job, job.work()))

    def play(self, seconds: float) -> None:
        for _ in range(round(seconds / TICK_S)):
            self.tick()


async def main(args: argparse.Namespace) -> None:
    heap.reuse_warm_blocks()
    gc.disable()
    with tempfile.TemporaryDirectory() as folder:
        run = Run(args, Path(folder))
        if args.step:
            run.add_step(args.step)
        run.play(args.warm_up)
        memory._collapse()
        run.spent_s, run.longest_s, before = Counter(), Counter(), len(run.team.acknowledged)
        reads = (visits := run.leader.engine.scheduler.visits).read_files
        run.play(args.seconds)
    commits = (len(run.team.acknowledged) - before) // 5
    print({it.name: sum(it.facts.counts[COMMITTED:]) for it in run.leader.catalog.campaigns})
    parts = ", ".join(f"{name} {s / commits * 1e6:.1f}" for name, s in run.spent_s.items())
    print(
        f"{run.spent_s.total() / commits * 1e6:.1f} µs a commit ({parts}); {commits:,} commits;"
        f" {visits.read_files - reads:,} reads, and {len(visits.visit_of):,} on order;"
        f" longest call {max(run.longest_s.values()) * 1e3:.0f} ms;"
        f" digest {run.digest.hexdigest()[:12]}"
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--connections", type=int, default=1_000)
    parser.add_argument("--relays", type=int, default=2)
    parser.add_argument("--slots", type=int, default=200_000)
    parser.add_argument("--rate", type=float, default=20_500, help="results offered a second")
    parser.add_argument("--warm-up", type=float, default=15)
    parser.add_argument("--seconds", type=float, default=15)
    production.add_options(parser)
    asyncio.run(main(parser.parse_args()))
