"""The tape service: one back end, linked to the leader."""

import asyncio
import contextlib
import gc
import secrets
from functools import partial
from pathlib import Path

from carousel.common import files
from carousel.common.eventlog import EventLog
from carousel.config import AnyGatewayConfig, LibraryConfig, Site
from carousel.errors import CarouselError
from carousel.net.link import LeaderLink
from carousel.protocol.base import Message
from carousel.protocol.storage import Complaints, Directory
from carousel.protocol.tape import TAPE, FileNeeds, Recall, TakeBack, Tally, TapeReport
from carousel.tape.adapters import adapter_for
from carousel.tape.backend import Backend
from carousel.tape.copy_sender import PULLS_PER_NODE, CopySender, pulls_within_machine
from carousel.tape.gateway.copying import Copier
from carousel.tape.gateway.gateway import Gateway
from carousel.tape.gateway.record import Record
from carousel.tape.logs import GATEWAY_LOG, LIBRARY_LOG, log_of
from carousel.tape.online_files import FOLDER, OnlineList, SiteCalls
from carousel.tape.simulator import server
from carousel.tape.simulator.library import Library
from carousel.tape.simulator.library_disk import LibraryDisk
from carousel.tape.sites.commands import CommandsAdapter
from carousel.transfer.client import StorageClient
from carousel.transfer.probe import OwnDisk

FLUSH_S = 1.0
TALLY_S = 0.25
# Each read that waits for its node is a task. At Python's 700, the collector walks them all again
# and again, just when slow nodes have made them many.
ALLOCATIONS_PER_COLLECTION = 100_000


async def run(site: Site, data: Path, journal: Path | None, name: str = TAPE) -> None:
    """Until cancelled. The queue outlives any leader, and each new one learns it from the hello."""
    gc.set_threshold(ALLOCATIONS_PER_COLLECTION)
    with files.locked(data):
        files.claim_folder(data, "tape", f"{site.cluster.id}/{name}")
        try:
            async with contextlib.AsyncExitStack() as stack, asyncio.TaskGroup() as tasks:
                tape, servers = site.cluster.tape_of(site.cluster.services[name]), None
                if isinstance(tape, LibraryConfig):
                    servers = await stack.enter_async_context(server.servers(site, tape))
                await _Service(site, name, data, journal, servers, stack, tasks).run(tasks)
        except* CarouselError as group:
            raise group.exceptions[0] from None


class _Service:
    def __init__(
        self,
        site: Site,
        name: str,
        data: Path,
        journal: Path | None,
        servers: server.Servers | None,
        stack: contextlib.AsyncExitStack,
        tasks: asyncio.TaskGroup,
    ) -> None:
        client = StorageClient(site, "node")
        stack.push_async_callback(client.close)
        nodes, long_pulls = site.cluster.storage, PULLS_PER_NODE
        if servers and nodes and all(node.on_loopback for node in nodes):
            long_pulls = pulls_within_machine(len(nodes))
        self._copy_sender = CopySender(client, self._send, long_pulls)
        self._link = LeaderLink(site, "node", self._hello, self._receive, data / "epoch")
        self._link.heartbeat_ticks = 1
        self._node_health = client.node_health
        self._node_health.patrols = True
        self._node_health.watchers.append(self._complain)
        self._name, self._stopping = name, False
        self._run, self._mounts = secrets.randbits(48), 0
        self._told: Tally | None = None  # to the present leader
        self._library = site.cluster.services[name]
        tape = site.cluster.tape_of(self._library)
        log_name = LIBRARY_LOG if isinstance(tape, LibraryConfig) else GATEWAY_LOG
        events = stack.enter_context(
            contextlib.closing(EventLog(journal, log_of(self._library, log_name)))
        )
        copy_sender, send = self._copy_sender, self._send
        self._backend: Backend
        self._online: OnlineList | None = None
        root = site.cluster.site_buffer
        if isinstance(tape, LibraryConfig) and servers:
            folder = site.folder / tape.path
            on_disk = None
            if root:
                on_disk = LibraryDisk(root, copy_sender.deliver, partial(self._list, site))
                self._online = on_disk.online
            self._backend = Library(
                tape, folder, events, copy_sender, servers, send, tasks, on_disk
            )
        elif isinstance(tape, AnyGatewayConfig):
            events.add("data", str(data.resolve()))
            remote = adapter_for(tape, site.folder, site.own_paths)
            stack.push_async_callback(remote.aclose)
            record = stack.enter_context(contextlib.closing(Record(data)))
            disk = stack.enter_context(contextlib.closing(OwnDisk(data, durable=True)))
            self._node_health.probe_own_disk = disk.probe
            copier = Copier(remote, copy_sender, events, bool(root))
            if root and isinstance(remote, CommandsAdapter) and remote.releases:
                self._online = remote.online = self._list(site, remote)
            self._backend = Gateway(tape, remote, record, events, copier, send, tasks, self._online)

    def _list(self, site: Site, calls: SiteCalls) -> OnlineList:
        folder = Path(site.cluster.site_buffer or "", FOLDER, site.cluster.id)
        link = self._link
        return OnlineList(folder, self._name, calls, link.send, lambda: link.hears_steadily)

    async def run(self, tasks: asyncio.TaskGroup) -> None:
        works = self._link.run(), self._backend.run(), self._tell_tallies()
        parts = [tasks.create_task(work) for work in works]
        if self._online:
            parts.append(tasks.create_task(self._online.run(tasks)))
        try:
            await asyncio.Future()
        finally:
            if not any(part.done() or part.cancelling() for part in parts):
                self._stopping = True
                await self._backend.stop()
                with contextlib.suppress(TimeoutError):
                    await asyncio.wait_for(self._link.flush(), FLUSH_S)

    def _send(self, message: Message) -> None:
        if isinstance(message, TapeReport):
            self._mounts += len(message.mounted)
        self._link.send(message)

    async def _tell_tallies(self) -> None:
        while True:
            await asyncio.sleep(TALLY_S)
            tally = Tally(self._name, self._run, self._copy_sender.delivered_bytes, self._mounts)
            if tally != self._told and (tally.read_bytes or tally.mounts):
                self._told = tally
                self._link.send(tally)

    def _hello(self) -> Message:
        self._told = None
        if self._online:
            self._online.connected()
        if self._node_health.complaints != Complaints([]):
            self._link.send(self._node_health.complaints)
        hello = self._backend.hello()
        self._copy_sender.tell_again()
        hello.name, hello.library = self._name, self._library
        return hello

    def _complain(self) -> None:
        self._link.send(self._node_health.complaints)
        self._copy_sender.update(self._node_health.view())

    def _receive(self, message: Message) -> None:
        match message:
            case Directory():
                self._node_health.hear(message)
                self._copy_sender.update(self._node_health.view())
            case Recall() if not self._stopping:
                self._backend.recall(message)
            case FileNeeds() if self._online:
                self._online.hear(message)
            case TakeBack(copies):
                self._backend.take_back(copies)
