"""`carousel worker` as a process, with real storage nodes and a fake leader."""

import asyncio
import sys
from contextlib import AsyncExitStack

import pytest

from carousel.net import security
from carousel.protocol.base import NO_CHECKSUM
from carousel.protocol.storage import (
    Address,
    Barrier,
    BarrierPassed,
    Directory,
    SetShare,
    StorageHello,
)
from carousel.protocol.tape import Read
from carousel.protocol.worker import Assign, Input, Report, WorkerHello
from carousel.storage import node
from carousel.worker.node import SURPLUS
from tests.support.payloads import attempt, payload
from tests.support.sites import fake_leader, running, until
from tests.support.sources import Tape

CONTENT = bytes(range(256)) * 1_000
# Leaves a daemon, writes down its id and its own, and waits to be let go.
WAITS = '(setsid sleep 600 & echo $! > "$0/daemon"); echo $$ > "$0/new"; mv "$0/new" "$0/main"'
WAITS += '; until [ -e "$0/go" ]; do sleep 0.01; done; kill $(cat "$0/daemon")'


class Pilot:
    def __init__(self, leader, process, folder):
        self.leader, self.process, self.folder = leader, process, folder
        self._given_again = 0
        self.peer = next(p for p, hello in leader.peers.items() if isinstance(hello, WorkerHello))

    def send(self, *messages):
        for message in messages:
            self.leader.hub.send(self.peer, message)

    def assign(self, *command, count=1, **fields):
        source = Input(0, 1, "s1", len(CONTENT), False, "/raw/a")
        self._attempts = attempts = [attempt(n + 1, source) for n in range(count)]
        self.send(payload(*command, **fields), Assign(attempts))

    async def start_waiting_command(self, **fields):
        self.assign("sh", "-c", WAITS + "; echo", str(self.folder), ">", "x", count=2, **fields)
        await until((self.folder / "main").exists)
        return [int((self.folder / name).read_text()) for name in ("main", "daemon")]

    async def output_of(self, script, *arguments):
        seen = self.folder / "seen"
        self.assign("sh", "-c", f'({script}) > "{seen}"; echo', *map(str, arguments), ">", "x")
        await until(lambda: self.told("results") or self.told("ended"))
        return seen.read_text()

    def told(self, part):
        """Like a real leader, it gives out again what a worker hands back when it slows down."""
        items = [item for report in self.leader.of(Report) for item in getattr(report, part)]
        if part != "ended":
            return items
        surplus = [ended.attempt for ended in items if ended.cause == SURPLUS]
        if new := surplus[self._given_again :]:
            self._given_again = len(surplus)
            self.send(Assign([self._attempts[number - 1] for number in new]))
        return [ended for ended in items if ended.cause != SURPLUS]


async def stage(site, leader):
    hellos = await until(lambda: len(found := leader.of(StorageHello)) == 3 and found)
    leader.broadcast(SetShare(10**8))
    leader.broadcast(Barrier(1))
    await until(lambda: len(leader.of(BarrierPassed)) == 3)
    storage = Tape(site, "node")
    await storage.deliver(Read(1, 0, len(CONTENT), NO_CHECKSUM, "s1"), CONTENT)
    await storage.close()
    return Directory([Address(h.name, h.url, h.incarnation, True, True) for h in hellos])


@pytest.fixture
def wrapper():
    return []


@pytest.fixture
def flags():
    return []


@pytest.fixture
async def pilot(site, tmp_path, wrapper, flags):
    token = security.token_path(site, "operator")
    token.symlink_to(token.rename(site.folder / "elsewhere"))
    async with AsyncExitStack() as stack:
        leader = await stack.enter_async_context(fake_leader(site))
        for name in ("s1", "s2", "s3"):
            await stack.enter_async_context(running(node.run(site, name, site.data(name))))
        directory = await stage(site, leader)
        options = ["--cluster", site.folder, "--slots", "1", "--scratch", tmp_path / "scratch"]
        command = [*wrapper, sys.executable, "-m", "carousel", "worker", *options, *flags]
        process = await asyncio.create_subprocess_exec(*command, start_new_session=True)
        try:
            await until(lambda: leader.of(WorkerHello))
            made = Pilot(leader, process, tmp_path)
            made.directory = directory
            made.send(directory)
            yield made
        finally:
            if process.returncode is None:
                process.kill()
            await process.wait()
