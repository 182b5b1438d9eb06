"""Real storage nodes in this process, under a leader that the test plays."""

import asyncio
import contextlib
import errno
import itertools
import shutil
import sqlite3
import zlib
from collections.abc import AsyncIterator
from functools import partial
from pathlib import Path

from carousel.common import eventlog
from carousel.config import Site
from carousel.net import transfer_pool
from carousel.net.line import Line
from carousel.protocol import storage as m
from carousel.protocol.listing import staged_in
from carousel.protocol.tape import Read
from carousel.protocol.worker import Input
from carousel.storage import node
from carousel.storage.output_index import Layout
from carousel.transfer.client import StorageClient
from tests.support.sites import FakeLeader, fake_leader, until
from tests.support.sources import Tape


class Nodes:
    def __init__(self, site: Site) -> None:
        self.site = site
        self.names = [config.name for config in site.cluster.storage]
        self.journal = site.folder / "journal"
        self.tasks: dict[str, asyncio.Task[None]] = {}
        self.tape = Tape(site, "node")
        self.worker = StorageClient(site, "worker")
        self.operator = StorageClient(site, "operator")

    def launch(self, name: str) -> None:
        main = node.run(self.site, name, self.site.data(name), self.journal)
        self.tasks[name] = asyncio.create_task(main)

    async def stop(self, *names: str) -> None:
        tasks = [self.tasks.pop(name) for name in names]
        for task in tasks:
            task.cancel()
        for task in tasks:
            with contextlib.suppress(asyncio.CancelledError):
                await task

    def wipe(self, name: str) -> None:
        shutil.rmtree(self.site.data(name))

    async def close(self) -> None:
        for client in (self.tape, self.worker, self.operator):
            await client.close()
        await self.stop(*self.tasks)

    def buffer_files(self, name: str = "s1") -> list[Path]:
        return sorted((self.site.data(name) / "buffer").iterdir())

    def events(self, kind: str) -> list[list]:
        return [row for row in eventlog.read(self.journal, "storage") if row[0] == kind]


class Rig(Nodes):
    def __init__(self, site: Site, leader: FakeLeader) -> None:
        super().__init__(site)
        self.leader = leader
        self._tokens = itertools.count(1)
        self.confirms_deletes = True
        leader.hub._received = partial(self._received, leader.hub._received)

    def _received(self, record, peer: int, messages: list[m.Message]) -> None:
        record(peer, messages)
        for message in messages:
            if isinstance(message, m.MayUnlink) and self.confirms_deletes:
                self.leader.hub.send(peer, m.Unlink(message.turn))

    def peer(self, name: str) -> int | None:
        return max(
            (p for p, hello in self.leader.peers.items() if hello.name == name), default=None
        )

    def hello(self, name: str = "s1") -> m.StorageHello:
        return self.leader.peers[self.peer(name)]

    def listed(self, name: str = "s1") -> list[int]:
        """The copies that the node's latest hello has as staged."""
        return staged_in(self.hello(name))["copy"].tolist()

    def send(self, message: m.Message, name: str = "s1") -> None:
        self.leader.hub.send(self.peer(name), message)

    async def ask(self, make, name: str = "s1"):
        """Send the message that `make` builds from a token, and return the answer."""
        token = next(self._tokens)
        self.send(make(token), name)
        heard = self.leader.heard
        return await until(
            lambda: next((a for _, a in heard if getattr(a, "token", None) == token), None)
        )

    async def barrier(self, name: str = "s1") -> m.BarrierPassed:
        return await self.ask(m.Barrier, name)

    async def listing(self, name: str) -> list[int]:
        return (await self.ask(lambda token: m.ListOutputs(token, -1, 10**6), name)).attempts

    async def start(self, name: str, share_bytes: int | None = 10**9) -> None:
        await until(lambda: self.peer(name) is None)
        self.launch(name)
        await until(
            lambda: self.peer(name) or (self.tasks[name].done() and self.tasks[name].result())
        )
        if share_bytes is not None:
            self.send(m.SetShare(share_bytes), name)
        await self.barrier(name)

    def announce(self, writable: list[str] | None = None, accepting: tuple[str, ...] = ()) -> None:
        writable = self.names if writable is None else writable
        nodes = [
            m.Address(c.name, self.site.url(c), 0, c.name in writable, c.name in accepting)
            for c in self.site.cluster.storage
        ]
        self.worker.update(m.Directory(nodes))

    def staged(self) -> list[int]:
        return [copy.copy for news in self.leader.of(m.Staged) for copy in news.copies]

    def removed(self) -> list[int]:
        return [copy for news in self.leader.of(m.Removed) for copy in news.copies]


@contextlib.asynccontextmanager
async def rig_of(site: Site) -> AsyncIterator[Rig]:
    async with fake_leader(site) as leader:
        rig = Rig(site, leader)
        try:
            await asyncio.gather(*map(rig.start, rig.names))
            rig.announce()
            yield rig
        finally:
            await rig.close()


def read_of(copy: int, data: bytes, node: str = "s1") -> Read:
    return Read(copy, copy + 100, len(data), zlib.adler32(data), node)


def input_of(copy: int, data: bytes, node: str = "s1") -> Input:
    return Input(copy + 100, copy, node, len(data))


def fail_to_send_files(spell) -> None:
    """Have every file that a node sends give a read error."""

    def fail(*_):
        raise OSError(errno.EIO, "Input/output error")

    spell.setattr(transfer_pool, "NATIVE", False)
    spell.setattr(Line, "send_file", fail)


def flip(path: Path) -> None:
    with path.open("r+b") as file:
        first = file.read(1)
        file.seek(0)
        file.write(bytes([first[0] ^ 1]))


def spoil_output(site: Site, name: str, attempt: int) -> None:
    layout = Layout(site.data(name) / "outputs")
    if layout.file(attempt).exists():
        flip(layout.file(attempt))
        return
    with contextlib.closing(sqlite3.connect(layout.database)) as db, db:
        db.execute("UPDATE outputs SET data = zeroblob(size) WHERE attempt = ?", (attempt,))
