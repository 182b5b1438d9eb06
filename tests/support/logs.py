"""Coordinators that do nothing but keep a log, and witnesses, inside the test's own process."""

import asyncio
import json
import os
import shutil
import signal
from collections.abc import AsyncIterator, Coroutine
from contextlib import asynccontextmanager, suppress
from pathlib import Path
from typing import Any
from unittest.mock import patch

import msgspec
import pytest
import typer
from typer.testing import CliRunner

from carousel.cli import recovery
from carousel.common.waits import first
from carousel.config import Site
from carousel.consensus import frames, rules, witness
from carousel.consensus.binary import find_etcd
from carousel.consensus.folder import Folder
from carousel.consensus.frames import GENESIS, Head
from carousel.consensus.history import piece_together
from carousel.consensus.interface import BACKUP_PATH, Checkpoint, Entry, Lost, Restored, Term
from carousel.consensus.open import bootstrap, open_log
from carousel.consensus.peers import Peers, poll
from carousel.net import http
from tests.support.sites import make_site, until

needs_etcd = pytest.mark.skipif(find_etcd() is None, reason="etcd is not installed")
PATIENCE_S = 60
OLD = "its current data folder"
ZEROS = bytes(2**20)


class Keeper:
    """Uses a log as a coordinator does. Its catalog is the list of all the entries' data."""

    def __init__(self, site: Site, name: str, data: Path | None = None) -> None:
        self.site, self.name = site, name
        self.log: Any = open_log(site, name, data or site.data(name))
        self.catalog: list[bytes] = []
        self.taken: list[Entry | Checkpoint | Restored] = []
        self.term: Term | None = None

    async def run(self) -> None:
        app = http.application(
            self.site, lambda request: {"operator" if request.path == BACKUP_PATH else "node"}
        )
        app.add_routes(self.log.routes())
        async with http.serve(app, self.site, self.site.coordinator(self.name)):
            await first(self.log.run(), self._follow())

    async def append(self, data: bytes, blobs: tuple[str, ...] = ()) -> None:
        assert self.term
        catalog = self.catalog  # if the term ends as this lands, `_follow` begins another
        await self.term.append(Entry(len(catalog) + 1, data, list(blobs)))
        catalog.append(data)

    async def publish(self, data: bytes) -> str:
        path = self.log.blobs.scratch()
        path.write_bytes(data)
        return await self.log.blobs.publish(path)

    async def checkpoint(self, *keep: str) -> None:
        assert self.term
        sequence = len(self.catalog)
        name = await self.publish(b"\n".join(self.catalog))
        await self.term.checkpoint(Checkpoint(sequence, name.encode(), [name, *keep]))

    async def lead(self, term: Term) -> None:
        await term.lost()

    async def _follow(self) -> None:
        while True:
            self.catalog, self.taken = [], []
            with suppress(Lost):
                async for item in self.log.follow(0):
                    await self._take(item)

    async def _take(self, item: Entry | Checkpoint | Restored | Term) -> None:
        if isinstance(item, Checkpoint):
            assert item.sequence > len(self.catalog)
            state = self.log.blobs.path(item.data.decode()).read_bytes() if item.data else b""
            self.catalog = state.split(b"\n") if state else [b""] * item.sequence
        elif isinstance(item, Entry):
            assert all((self.log.blobs._folder / name).exists() for name in item.blobs)
            self.catalog.append(item.data)
        elif isinstance(item, Restored):
            self.catalog.append(b"restored")
        else:
            self.term = item
            try:
                await self.lead(item)
            finally:
                self.term = None
            return
        assert item.sequence == len(self.catalog)
        self.taken.append(item)


async def serve_witness(site: Site, name: str) -> None:
    app = http.application(site, lambda request: {"node"})
    app.add_routes(witness.routes(site, site.data(name)))
    async with http.serve(app, site, site.storage(name)):
        await asyncio.Future()


class Rig:
    def __init__(self, site: Site) -> None:
        self.site = site
        self.coordinators = [node.name for node in site.cluster.coordinator]
        self.witnesses = site.cluster.witnesses
        self.keepers: dict[str, Keeper] = {}  # that are running
        self.acknowledged: list[bytes] = []
        self._tasks: dict[str, asyncio.Task[None]] = {}

    def start(self, *names: str) -> None:
        for name in names:
            work: Coroutine[Any, Any, None]
            if name in self.coordinators:
                self.keepers[name] = Keeper(Site(self.site.folder), name)
                work = self.keepers[name].run()
            else:
                work = serve_witness(self.site, name)
            self._tasks[name] = asyncio.create_task(work)

    async def stop(self, *names: str) -> None:
        tasks = [self._tasks.pop(name) for name in names]
        stopped = [self.keepers.pop(name) for name in names if name in self.keepers]
        for task in tasks:
            task.cancel()
        for task in tasks:
            with suppress(asyncio.CancelledError):
                await task
        for keeper in stopped:  # a probe of the disk would end with a real process
            if fitness := getattr(keeper.log, "_fitness", None):
                await asyncio.to_thread(fitness._thread.shutdown)

    async def kill(self, *names: str) -> None:
        """Their members die first and together, so that nothing is handed over or flushed."""
        for keeper in filter(None, map(self.keepers.get, names)):
            if self.site.cluster.consensus == "etcd" and keeper.log.membership.process.pid:
                os.kill(keeper.log.membership.process.pid, signal.SIGKILL)
        await self.stop(*names)

    async def stop_all(self) -> None:
        await self.stop(*self.keepers)
        await self.stop(*self._tasks)

    async def until(self, condition):
        """Fails at once if a node does, and says what each waits for if time runs out."""

        def check():
            for task in self._tasks.values():
                if task.done():
                    task.result()
            return condition()

        try:
            return await until(check, PATIENCE_S)
        except TimeoutError:
            pytest.fail(f"timed out; waiting for: {self.waiting()}")

    def waiting(self) -> dict[str, str | None]:
        return {name: keeper.log.waiting_for() for name, keeper in self.keepers.items()}

    async def leader(self) -> Keeper:
        def leaders() -> list[Keeper]:
            return [one for one in self.keepers.values() if one.term and not one.term.over]

        return (await self.until(leaders))[0]

    async def write(self, count: int) -> Keeper:
        """Have `count` more entries acknowledged, by whoever leads."""
        goal = len(self.acknowledged) + count
        while True:
            leader = await self.leader()
            with suppress(Lost):
                while len(self.acknowledged) < goal:
                    data = b"entry %d in epoch %d" % (len(self.acknowledged), leader.term.epoch)
                    await leader.append(data)
                    self.acknowledged.append(data)
                return leader

    async def settled(self) -> None:
        """Every running coordinator answers, with one log that has all that was acknowledged."""
        leader = await self.write(1)
        await self.until(
            lambda: (
                not any(self.waiting().values())
                and all(keeper.catalog == leader.catalog for keeper in self.keepers.values())
            )
        )
        known = set(self.acknowledged)
        assert [data for data in leader.catalog if data in known] == self.acknowledged

    async def all_wait_for(self, words: str) -> None:
        await self.until(lambda: all(words in (why or "") for why in self.waiting().values()))
        keepers = self.keepers.values()
        assert not any(keeper.term and not keeper.term.over for keeper in keepers)
        await self.until(lambda: not any(keeper.term for keeper in keepers))  # they have heard
        assert not any(keeper.catalog for keeper in keepers)

    def copy_disk(self, name: str) -> None:
        """Of a node that is down."""
        shutil.rmtree(self._copy(name), ignore_errors=True)
        shutil.copytree(self.site.data(name), self._copy(name), copy_function=_copy_written)

    def roll_back(self, name: str) -> None:
        self.wipe(name)
        shutil.copytree(self._copy(name), self.site.data(name), copy_function=_copy_written)

    def wipe(self, name: str) -> None:
        shutil.rmtree(self.site.data(name))

    def _copy(self, name: str) -> Path:
        return self.site.folder / "copies" / name


def _copy_written(source: str, target: str) -> None:
    """etcd sets aside 64 MB of zeros for each file of its log. No test's entry is that blank."""
    with open(source, "rb") as original, open(target, "wb") as copy:
        while (piece := original.read(len(ZEROS))) and piece != ZEROS:
            copy.write(piece)


@asynccontextmanager
async def rig(folder: Path, coordinators: int = 3, **options: Any) -> AsyncIterator[Rig]:
    """Made as by `init`, with nothing started."""
    site = make_site(folder / "cluster", coordinators=coordinators, **options)
    made = Rig(site)
    for name in made.coordinators:
        bootstrap(site, name, site.data(name))
    try:
        yield made
    finally:
        await made.stop_all()
        shutil.rmtree(folder, ignore_errors=True)


@asynccontextmanager
async def started(folder: Path, coordinators: int = 3, **options: Any) -> AsyncIterator[Rig]:
    async with rig(folder, coordinators, **options) as made:
        made.start(*made.witnesses, *made.coordinators)
        await made.settled()
        yield made


async def carousel(site: Site, *words: object) -> dict:
    app = typer.Typer()
    recovery.register(app)
    arguments = [*map(str, words), "--cluster", str(site.folder), "--json"]
    result = await asyncio.to_thread(CliRunner().invoke, app, arguments, catch_exceptions=False)
    assert result.exit_code == 0, result.output
    return json.loads(result.stdout)


async def answering(cluster: Rig, names: list[str]) -> None:
    async with Peers(cluster.site) as peers, asyncio.timeout(PATIENCE_S):
        while (await poll(names, lambda name: peers.ask(name, witness.Ask())))[1]:
            await asyncio.sleep(0.05)


def cast(cluster: Rig) -> tuple[list[str], list[str], list[str]]:
    """Those that keep the entries, those that lose them, and those that never have them."""
    first, *rest = cluster.coordinators
    half = len(rest) // 2
    return [first], rest[:half], rest[half:]


async def lose_entries(cluster: Rig, how: str) -> tuple[list[str], list[str]]:
    """Leaves every coordinator down. Returns the one that has all entries, and the others."""
    keeps, loses, misses = cast(cluster)
    await cluster.kill(*cluster.coordinators)
    for name in loses:
        cluster.copy_disk(name)
    cluster.start(*keeps, *loses)
    await cluster.write(20)
    await cluster.kill(*keeps, *loses)
    for name in loses:
        {"rolled back": cluster.roll_back, "wiped": cluster.wipe}[how](name)
    return keeps, loses + misses


def chain(datas: list[bytes], epoch: int = 1, generation: int = 1) -> list[bytes]:
    """For each entry, its link and then its head."""
    found, digest = [], GENESIS
    for sequence, data in enumerate(datas, 1):
        link = frames.encode_link(digest, Entry(sequence, data))
        digest = frames.digest_of(link)
        found += [link, frames.encode_head(Head(generation, epoch, sequence, digest, ""))]
    return found


def datas_in(*contents: bytes) -> list[bytes]:
    history = piece_together(contents).history
    return [frames.decode_link(link).item.data for link in history.links] if history else []


async def all_marking(cluster: Rig) -> None:
    """Return once every witness has taken a mark since it started."""
    count = len(cluster.witnesses)
    async with Peers(cluster.site) as peers, asyncio.timeout(PATIENCE_S):
        while sum(it.current for it in (await peers.witness_replies()).values()) < count:
            await asyncio.sleep(0.05)


async def serve_old_copy(cluster: Rig, lost: int) -> None:
    """Start an old copy as 0.4.0 did, which noted the silent s3 and did not wait for it."""
    await all_marking(cluster)
    await cluster.stop("c1", "s1")
    for name in "c1", "s2":  # as when they share a machine
        cluster.copy_disk(name)
    cluster.start("c1")
    await cluster.write(lost)
    await cluster.stop("c1", "s2", "s3")
    for name in "c1", "s2":
        cluster.roll_back(name)
    folder = Folder(cluster.site, "c1", cluster.site.data("c1"))
    (folder.path / "unheard-s3").write_bytes(msgspec.json.encode(folder.salvage().greatest))
    with patch.object(rules, "lone_obstacle", return_value=None):
        cluster.start("c1", "s1", "s2")
        await cluster.leader()
