"""Moves bytes to and from storage nodes, and checks them at the receiving end.

Every failure of a node or of the network is a CarouselError. `Unavailable` means that the same
call may work later. An OSError is about the caller's own files.
"""

import asyncio
import contextlib
import hashlib
import itertools
import logging
import mmap
import os
import random
import time
import zlib
from collections.abc import (
    AsyncGenerator,
    AsyncIterator,
    Awaitable,
    Callable,
    Collection,
    Iterable,
    Iterator,
    Sequence,
)
from dataclasses import dataclass
from functools import cached_property, partial
from io import FileIO
from pathlib import Path
from typing import NamedTuple, NoReturn, Self, TypeVar

import msgspec

from carousel.common import streams, waits
from carousel.common.backoff import Backoff
from carousel.common.lane import Lane
from carousel.config import Site
from carousel.errors import (
    CarouselError,
    Conflict,
    Corrupt,
    Forbidden,
    NoRoom,
    NotFound,
    TooLarge,
    Unavailable,
)
from carousel.net import http, renewal
from carousel.net.security import Credential, for_storage
from carousel.net.transfer_pool import NATIVE_BYTES, TransferPool
from carousel.protocol.storage import Address, Directory, OutputKey
from carousel.protocol.tape import Read
from carousel.protocol.worker import Input, Member, OutputFile, OutputPart, Receipt
from carousel.transfer import members, ranges, wire
from carousel.transfer.call import Access, Call, Caller
from carousel.transfer.channel import DIAL_S, Channel, PullChannel
from carousel.transfer.node_health import NodeHealthMonitor
from carousel.transfer.patience import Patience
from carousel.transfer.race import Races
from carousel.transfer.survey import Survey, survey, survey_of_bytes
from carousel.transfer.wire import SMALL_BYTES, SourceBroke

__all__ = ["SMALL_BYTES", "Source", "StorageClient", "Stored"]

log = logging.getLogger(__name__)

T = TypeVar("T")

LANE_PIECES = 3

COPIES = 2
RETRY = Backoff(0.02, 1)
WARN_EVERY_S = 60.0
READ_LAST_FACTOR = 20  # a node that wasted a reader's time comes last for this many times as long
TIGHT_S = 60.0  # from a refusal for want of room: small outputs ask for theirs first too
SHUN_S = 2.0  # a node that failed to store an output is the last choice for this long


class Source(NamedTuple):
    """Where a storage node fetches a copy."""

    url: str
    headers: dict[str, str]
    trust: wire.Trust
    token_hosts: Sequence[str] = ()
    has_ranges: bool = False


class Stored(msgspec.Struct):
    """An output that two nodes have checked and fsynced. These are the fields of a Result."""

    size: int
    sha256: bytes
    files: list[OutputFile]
    receipts: list[Receipt]


@dataclass(slots=True)
class _Misses:
    """Why an output is not stored yet."""

    unfit: dict[str, CarouselError]  # the nodes that never will take it
    cause: CarouselError


class StorageClient:
    """Create it inside the event loop. Until `update`, it knows the nodes of `cluster.toml`."""

    def __init__(self, site: Site, role: Credential) -> None:
        role = for_storage(role)
        self._session = http.session(site, role, DIAL_S)
        self._caller = Caller(Access.of(site, role), renewal.token(site, role))
        self._urls = {node.name: site.url(node) for node in site.cluster.storage}
        self._channels: dict[str, Channel] = {}
        self._redialled: set[str] = set()  # the nodes whose channel replaces one that failed
        self._pull_channels: dict[str, PullChannel] = {}
        self._tellings: dict[tuple[str, bytes], asyncio.Task[None]] = {}  # by node and trust
        self._nodes: dict[str, Address] = {}
        self._writable: list[str] = []
        self._domains: dict[str, str] = {}  # by node; one that has left the directory stays
        self._partners: dict[str, list[str]] = {}  # by domain: the writable nodes outside it
        self._shunned_until: dict[str, float] = {}
        self._read_last_until: dict[str, float] = {}
        # For each output on its way: since when, its nodes, and how to give each up.
        self._storing: dict[int, tuple[float, list[str], Sequence[Callable[[], object]]]] = {}
        self._reading: dict[waits.Stopper, tuple[str, Sequence[str]]] = {}  # from which of these
        self._patience = Patience()
        races = Races(self._is_busy, self._lap)
        self.node_health = NodeHealthMonitor(
            lambda node: self._channel(node).probe(), races.loses, self._is_unreached
        )
        self._quiet_until = self._tight_until = 0.0
        # Each is called with an output and its size, again and again while it waits for room.
        # As in `ShortOfRoom`.
        self.on_short_of_room: list[Callable[[OutputKey, int | None], None]] = []
        self._random = random.Random()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    def update(self, directory: Directory) -> None:
        before, self._nodes = self._nodes, {node.name: node for node in directory.nodes}
        self._domains.update((node.name, node.domain or node.name) for node in directory.nodes)
        self._partners = {}
        if self._nodes != before:
            self._leave_silent_nodes()
        self._urls.update((node.name, node.url) for node in directory.nodes if node.url)
        self._writable = [node.name for node in directory.nodes if node.writable]
        for name, channel in (*self._channels.items(), *self._pull_channels.items()):
            if channel.url != self._urls[name]:
                channel.close("has moved")

    async def close(self) -> None:
        self.node_health.close()
        self._caller.close()
        for telling in self._tellings.values():
            telling.cancel()
        channels = [*self._channels.values(), *self._pull_channels.values()]
        for channel in channels:
            channel.close("is no longer wanted")
        if channels:
            await asyncio.wait([channel.task for channel in channels])
        await self._session.close()

    def is_silent(self, node: str) -> bool:
        return node in self._nodes and self._nodes[node].silent

    def reachable(self, node: str) -> bool:
        """False if no address is known, or the last connection to it failed a moment ago."""
        channel = self._channels.get(node)
        return node in self._urls and (not channel or time.monotonic() > channel.failed_at + SHUN_S)

    async def deliver(self, read: Read, data: bytes, patience_s: float = 0) -> None:
        """Stage a small copy on `read.node`, waiting up to `patience_s` for a node that is away.

        Raises Corrupt if the bytes are short or wrong, NoRoom past the share, and Conflict if the
        copy has been removed already.
        """
        put = wire.PutCopy(read.copy, read.file, read.size, read.adler32, data, read.floor)
        await _patiently(lambda: self._ask(read.node, put), patience_s)

    async def pull(self, read: Read, source: Source, patience_s: float = 0) -> int:
        """Have the node fetch the bytes itself, and return their adler32. It raises what `deliver`
        does, or SourceBroke.
        """
        url, headers, trust, hosts, has_ranges = source
        copy = read.copy, read.file, read.size, read.adler32
        order = wire.PullCopy(
            *copy, url, headers, trust.digest, list(hosts), has_ranges, read.floor
        )

        async def call() -> wire.Reply:
            with contextlib.suppress(NotFound):
                return await self._order(read.node, order)
            await self._tell_trust(read.node, trust)
            return await self._order(read.node, order)

        reply = await _patiently(call, patience_s)
        if reply.broke:
            raise SourceBroke(*reply.broke)
        return reply.adler32

    async def _tell_trust(self, node: str, trust: wire.Trust) -> None:
        """Send a node a trust that it lacks. The pulls that need it meanwhile share one sending."""

        async def tell() -> None:
            try:
                for part in trust.parts():
                    await self._ask(node, part)
            finally:
                del self._tellings[key]

        if (key := (node, trust.digest)) not in self._tellings:
            self._tellings[key] = asyncio.create_task(tell())
        await asyncio.shield(self._tellings[key])

    async def _order(self, node: str, order: wire.PullCopy) -> wire.Reply:
        channel = self._pull_channels.get(node)
        if channel is None or channel.closed:
            channel = self._pull_channels[node] = PullChannel(self._session, node, self._url(node))
        with self._watched(node):
            return await channel.pull(order)

    async def fetch(self, source: Input, patience_s: float = 0) -> bytes:
        """An input, checked. Raises NotFound if it is gone, and Corrupt if it is bad."""
        if source.member:
            raise ValueError("a member is fetched into a file")
        if source.size > SMALL_BYTES or source.part:
            data = bytearray()

            def start(node: str) -> Awaitable[None]:
                data.clear()
                return self.fetch_into(source, data.extend, node)

            await _patiently(lambda: self._from_any(source.holders, start), patience_s)
            return bytes(data)
        get = wire.GetCopy(source.copy)
        reply = await _patiently(lambda: self._ask(source.node, get), patience_s)
        if len(reply.data) != source.size or zlib.adler32(reply.data) != reply.adler32:
            raise await self._doubt(source)
        return reply.data

    async def fetch_to(self, source: Input, path: Path, patience_s: float = 0) -> int:
        """As `fetch`, into a file. After a failure, the file is the caller's to remove.

        Returns the adler32 of the checked bytes as they came, whatever the disk makes of them.
        """
        if source.mirrors:

            def from_one(node: str) -> Awaitable[int]:
                return self.fetch_to(source.at(node), path)

            return await _patiently(lambda: self._from_any(source.holders, from_one), patience_s)
        if source.member:
            return await _patiently(
                partial(self._fetch_member, source, source.member, path), patience_s
            )
        if source.size <= SMALL_BYTES:
            path.write_bytes(data := await self.fetch(source, patience_s))
            return zlib.adler32(data)

        async def download(node: str) -> int:
            if source.part:
                with FileIO(path, "w") as file:
                    checksum = streams.Adler32()
                    await self.fetch_into(source, streams.FileSink(file, checksum), node)
                    return checksum.value
            work = partial(Call.download_copy, path=path, whole_bytes=source.size)
            came = await waits.together(
                self._stream(node, partial(work, request=get)) for get in ranges.of(source)
            )
            reply, adler32 = ranges.joined(came)
            await self._vet_copy(source, reply, adler32)
            return adler32

        return await _patiently(lambda: self._from_any(source.holders, download), patience_s)

    async def fetch_new(self, source: Input, path: Path, patience_s: float = 0) -> int:
        """Do as `fetch_to`, but faster for many files of a few megabytes or less. The path must be
        free, and the caller must ask `writeback` whether the disk has kept the bytes.
        """
        is_plain = not (source.mirrors or source.member or source.part)
        if not (is_plain and SMALL_BYTES < source.size <= NATIVE_BYTES):
            return await self.fetch_to(source, path, patience_s)

        async def download() -> int:
            try:
                async with self._call(source.node) as call:
                    get = wire.GetCopy(source.copy)
                    reply, adler32 = await call.download_new(self._pool, get, path)
                await self._vet_copy(source, reply, adler32)
            except Unavailable:
                path.unlink(missing_ok=True)  # for the next try
                raise
            return adler32

        return await _patiently(download, patience_s)

    @cached_property
    def _pool(self) -> TransferPool:
        return TransferPool()

    async def find(self, source: Input) -> wire.Reply:
        """Ask for a staged copy's size, adler32 and path on its node."""
        return await self._request(source.node, wire.FindCopy(source.copy))

    async def original_answers(self, source: Input) -> bool:
        """Whether a mirrored input's own node finds it. A silent one is not waited for."""

        async def answer(node: str) -> bool:
            return node == source.node and bool(await self.find(source))

        try:
            return await self._from_any([source.node, *dict(source.mirrors)], answer)
        except CarouselError:
            return False

    async def fetch_into(self, source: Input, sink: streams.Sink, node: str = "") -> None:
        """Stream an input to `sink`, which runs in a thread. The bytes are good if this returns."""
        if source.part:
            return await self._fetch_part(source.part, source.size, sink, node or source.node)
        checksum = streams.Adler32()

        def check_and_keep(data: bytes | memoryview) -> None:
            checksum.update(data)
            sink(data)

        work = partial(Call.download, request=wire.GetCopy(source.copy), sink=check_and_keep)
        reply = await self._stream(source.node, work)
        await self._vet_copy(source, reply, checksum.value)

    async def store(
        self, key: OutputKey, name: str, data: bytes, earlier: Sequence[Receipt] = ()
    ) -> Stored:
        """Store an output of one file in two failure domains, waiting until there are two.

        After a `stale` verdict, call again with the `earlier` receipts: those nodes check their
        copies, and others stand in for any that cannot. Raises TooLarge if it can never fit.
        """
        output = survey_of_bytes(name, data)
        receipts = await self._store(output.request(key), data, earlier)
        return Stored(len(data), output.sha256, output.files, receipts)

    async def store_files(
        self,
        key: OutputKey,
        folder: Path,
        names: Sequence[str],
        earlier: Sequence[Receipt] = (),
        known: Survey | None = None,
    ) -> Stored:
        """As `store`, for files under `folder`. Raises Corrupt if they change meanwhile."""
        output = known or await waits.in_thread(partial(survey, folder, names))
        paths = [folder / name for name in names] if output.size > SMALL_BYTES else []
        receipts = await self._store(output.request(key), paths, earlier)
        return Stored(output.size, output.sha256, output.files, receipts)

    def url_of(self, node: str) -> str:
        return self._urls.get(node, "")

    def targets(self) -> list[tuple[str, str]]:
        """Give nodes and their URLs for another process to try, unless room is short."""
        names = self._choose([], [], ()) if time.monotonic() >= self._tight_until else []
        return [(name, self.url_of(name)) for name in names] if len(names) == COPIES else []

    @contextlib.contextmanager
    def storing_elsewhere(
        self, names: list[str], give_up: Callable[[], object]
    ) -> Iterator[list[Receipt]]:
        """Watch these nodes while another process tries them. The block lists its receipts."""
        receipts, is_over = list[Receipt](), False
        self._storing[id(receipts)] = time.monotonic(), names, [give_up] * len(names)
        for name in names:
            self.node_health.watch(name, lambda: is_over)
            if name in self._nodes and self._nodes[name].silent:
                self._leave_silent_nodes()
        try:
            yield receipts
        finally:
            del self._storing[id(receipts)]
            is_over = True
            if self._patience.is_watching:  # the process may be given other work now
                self._leave_silent_nodes()
        for name in names[len(receipts) :]:
            self.node_health.worry(name)
            self._shunned_until[name] = time.monotonic() + SHUN_S

    async def read_output(
        self, key: OutputKey, node: str, sha256: bytes | None = None
    ) -> AsyncGenerator[bytes, None]:
        """Stream one node's copy of an output. Raises Corrupt at the end if it was bad."""
        reply = await self.peek_output(key, node)
        digest = hashlib.sha256(reply.data)
        if reply.size <= SMALL_BYTES:
            yield reply.data
        else:
            async with self._call(node) as call:

                def read(size_bytes: int) -> bytes:
                    digest.update(data := call.pipe.read(size_bytes))
                    return data

                size = (await call.run(partial(call.ask, wire.GetOutput(key)))).size
                for start in range(0, size, streams.CHUNK_BYTES):
                    yield await call.run(partial(read, min(streams.CHUNK_BYTES, size - start)))
        if digest.digest() != (sha256 or reply.sha256):
            await self._doubt_output(key, node, reply.sha256)

    async def save_output(
        self,
        key: OutputKey,
        nodes: Sequence[str],
        sha256: bytes,
        files: Sequence[tuple[Path, int]],
        place: streams.Placer = os.replace,
    ) -> None:
        """Split an output into `files` (path, size), from the first of `nodes` with a good copy.

        No path is touched unless the whole output is good. Raises the last node's error.
        """
        if not nodes:
            raise NotFound(f"the output of attempt {key.attempt} has no copy left")
        await self._from_any(nodes, partial(self._save_output, key, sha256, files, place))

    async def _save_output(
        self,
        key: OutputKey,
        sha256: bytes,
        files: Sequence[tuple[Path, int]],
        place: streams.Placer,
        node: str,
    ) -> None:
        digest = hashlib.sha256()
        with contextlib.closing(streams.Splitter(files, place)) as splitter:
            get, sinks = wire.GetOutput(key), (digest.update, splitter)
            if sum(size for _, size in files) <= SMALL_BYTES:
                head = await self._ask(node, get)
                for sink in sinks:
                    sink(head.data)
            else:
                head = await self._stream(node, partial(_download_to_each, get, sinks))
            if digest.digest() != sha256:
                await self._doubt_output(key, node, head.sha256)
            splitter.publish()

    async def _doubt_output(self, key: OutputKey, node: str, sha256: bytes) -> NoReturn:
        with contextlib.suppress(CarouselError):  # so that the node drops it, if it is bad
            await self._request(node, wire.CheckOutput(key, sha256))
        raise Corrupt(f"the output of attempt {key.attempt} on {node} fails its checksum")

    def peek_output(self, key: OutputKey, node: str) -> Awaitable[wire.Reply]:
        """An output's size and checksum as the node has them, and its data if it is small."""
        return self._ask(node, wire.GetOutput(key))

    async def _from_any(self, nodes: Sequence[str], read: Callable[[str], Awaitable[T]]) -> T:
        """Nodes that are silent, or have lately not answered, come last. Raises the last error."""
        now = time.monotonic()

        def doubt(node: str) -> tuple[bool, float]:
            return self.is_silent(node), max(now, self._read_last_until.get(node, 0))

        async def read_while_heard(node: str) -> T:
            self._reading[stopper := waits.Stopper()] = node, nodes
            try:
                async with stopper.stoppable():
                    return await read(node)
            except TimeoutError:
                raise Unavailable(f"storage node {node} has fallen silent") from None
            finally:
                del self._reading[stopper]

        *others, last = sorted(nodes, key=doubt)
        for node in others:
            try:
                return await read_while_heard(node)
            except Unavailable:
                rest_s = READ_LAST_FACTOR * (time.monotonic() - now)
                self._read_last_until[node] = time.monotonic() + rest_s
            except (NotFound, Corrupt):
                pass
        return await (read_while_heard if others else read)(last)

    async def _fetch_member(self, source: Input, member: Member, path: Path) -> int:
        """A member is called wrong only once the node has found its bundle's copy sound."""
        work = partial(
            members.download, copy=source.copy, member=member, size=source.size, path=path
        )
        if (adler32 := await self._stream(source.node, work)) is None:
            await self._request(source.node, wire.CheckCopy(source.copy))
            if (adler32 := await self._stream(source.node, work)) is None:
                raise members.WrongMember(
                    f"{source.path} fails the checksum in the index. Its bundle has changed, or "
                    "the index is another file's: give `carousel inventory index` for the bundle"
                )
        return adler32

    async def _fetch_part(self, part: OutputPart, size: int, sink: streams.Sink, node: str) -> None:
        key, digest = OutputKey(part.campaign, part.task, part.attempt), hashlib.sha256()

        def check_and_keep(data: bytes | memoryview) -> None:
            digest.update(data)
            sink(data)

        get, end = wire.GetOutput(key, part.output_sha256, part.offset, size), part.offset + size
        if end <= SMALL_BYTES and (head := await self._ask(node, get)).size <= SMALL_BYTES:
            check_and_keep(head.data[part.offset : end])
        else:
            head = await self._stream(node, lambda call: call.download(get, check_and_keep))
        if digest.digest() != part.sha256:
            await self._request(
                node, wire.CheckOutput(key, head.sha256)
            )  # raises if its copy is bad
            raise Corrupt(f"a file of attempt {key.attempt}'s output on {node} fails its checksum")

    def _leave_silent_nodes(self) -> None:
        """Outputs on their way to one, and reads from one, go elsewhere if there is anywhere."""
        for stopper, (node, holders) in self._reading.items():
            if self.is_silent(node) and not all(map(self.is_silent, holders)):
                stopper.stop()
        enough = self._are_enough(node.name for node in self._takers())
        silent = {node.name for node in self._nodes.values() if node.silent and enough}
        self._patience.watch(
            (began, give_up)
            for began, names, ways in (self._storing.values() if silent else ())
            for name, give_up in zip(names, ways, strict=True)
            if name in silent
        )

    def _url(self, node: str) -> str:
        if node not in self._urls:
            raise Unavailable(f"storage node {node} has no known address")
        return self._urls[node]

    def _channel(self, node: str) -> Channel:
        channel = self._channels.get(node)
        if channel is None or channel.closed:
            if channel and channel.closed_as_idle:
                self._redialled.discard(node)
            elif channel:
                self.node_health.worry(node)
                self._redialled.add(node)
            channel = self._channels[node] = Channel(self._session, node, self._url(node))
        return channel

    def _is_unreached(self, node: str) -> bool:
        """Say whether a connection to the node has failed, and none has been made since."""
        channel = self._channels.get(node)
        if channel is None or channel.closed_as_idle:
            return False
        return channel.closed or (node in self._redialled and not channel.opened)

    def _ask(self, node: str, request: wire.Request) -> asyncio.Future[wire.Reply]:
        reply = self._channel(node).ask(request)
        self.node_health.watch(node, reply.done)
        return reply

    async def _is_busy(self, node: str) -> bool:
        return (await self._channel(node).ask(wire.IsBusy())).busy

    async def _lap(self, node: str, size_bytes: int) -> None:
        async with self._caller.call(node, self._url(node)) as call:
            await call.run(partial(call.lap, size_bytes))

    @contextlib.contextmanager
    def _watched(self, node: str) -> Iterator[None]:
        ended = False
        self.node_health.watch(node, lambda: ended)
        try:
            yield
        except Unavailable:
            self.node_health.worry(node)
            raise
        except Forbidden:
            # A connection that was opened while the token was good would pass every probe.
            if channel := self._channels.get(node):
                channel.close("has refused the token")
            self.node_health.worry(node)
            raise
        finally:
            ended = True

    @contextlib.asynccontextmanager
    async def _call(self, node: str) -> AsyncIterator[Call]:
        with self._watched(node):
            async with self._caller.call(node, self._url(node)) as call:
                yield call

    async def _stream(self, node: str, work: Callable[[Call], T]) -> T:
        async with self._call(node) as call:
            return await call.run(partial(work, call))

    async def _request(self, node: str, request: wire.StreamRequest) -> wire.Reply:
        """One whose first reply is all."""
        return await self._stream(node, lambda call: call.ask(request))

    async def _vet_copy(self, source: Input, reply: wire.Reply, adler32: int) -> None:
        if (reply.size, reply.adler32) != (source.size, adler32):
            raise await self._doubt(source)

    async def _doubt(self, source: Input) -> CarouselError:
        """Have the node check its copy, and say whether the copy or the transfer was at fault."""
        try:
            await self._request(source.node, wire.CheckCopy(source.copy))
        except CarouselError as error:
            return error
        return Unavailable(f"an input from {source.node} was damaged on the way")

    async def _store(
        self, put: wire.PutOutput, body: bytes | list[Path], earlier: Sequence[Receipt]
    ) -> list[Receipt]:
        key, size, receipts = put.key, put.size, list[Receipt]()
        holders = [receipt.node for receipt in earlier]
        misses = _Misses({}, Unavailable("too few storage nodes are up"))
        pause_s = RETRY.first_s
        while True:
            asked: list[str] = []  # for room
            try:
                careful = size > SMALL_BYTES or time.monotonic() < self._tight_until
                if careful and not holders:
                    names = await self._find_room(key, size, receipts, asked, misses)
                    for tell in self.on_short_of_room if names and pause_s == RETRY.last_s else ():
                        tell(key, None)
                else:
                    names = self._choose([r.node for r in receipts], holders, misses.unfit)
                puts = [self._put(name, put, body, name in holders) for name in names]
                receipts += await self._answers(names, puts, misses)
            finally:
                for name in asked and set(asked) - {receipt.node for receipt in receipts}:
                    self._give_room_back(name, key)
            if len(receipts) == COPIES:
                return receipts
            staying = {node.name for node in self._nodes.values() if not node.draining}
            if misses.unfit and not self._are_enough(staying - misses.unfit.keys()):
                raise next(iter(misses.unfit.values()))
            if pause_s == RETRY.last_s:
                self._tell_of_wait(key, size, misses.cause)
            await asyncio.sleep(pause_s * self._random.uniform(0.5, 1))
            pause_s = RETRY.following(pause_s)

    async def _find_room(
        self, key: OutputKey, size: int, stored: list[Receipt], asked: list[str], misses: _Misses
    ) -> list[str]:
        """Nodes that hold room for all that it lacks, or none: a lone copy keeps others waiting."""
        found, done = list[str](), [receipt.node for receipt in stored]
        while lacking := COPIES - len(done) - len(found):
            names = self._choose(done + found, [], {*asked, *misses.unfit})
            if len(names) < lacking:
                return []
            asked += names
            holds = [self._ask(name, wire.HoldRoom(key, size)) for name in names]
            found += [granted.node for granted in await self._answers(names, holds, misses)]
        return found

    def _give_room_back(self, node: str, key: OutputKey) -> None:
        if (channel := self._channels.get(node)) and not channel.closed:
            reply = channel.ask(wire.HoldRoom(key, None))
            reply.add_done_callback(lambda _: reply.cancelled() or reply.exception())

    async def _answers(
        self, names: list[str], calls: list[asyncio.Future[wire.Reply]], misses: _Misses
    ) -> list[Receipt]:
        """Of those nodes that have done as they were asked."""
        receipts = []
        self._storing[id(calls)] = time.monotonic(), names, [call.cancel for call in calls]
        try:
            for name, call in zip(names, calls, strict=True):
                try:
                    receipts.append(Receipt(name, (await call).incarnation))
                except (Unavailable, NoRoom) as error:
                    misses.cause = error
                    self._shunned_until[name] = time.monotonic() + SHUN_S
                    if isinstance(error, NoRoom):
                        self._tight_until = time.monotonic() + TIGHT_S
                except (TooLarge, Conflict, Corrupt) as error:
                    misses.unfit[name] = error
                except asyncio.CancelledError:
                    if (task := asyncio.current_task()) and task.cancelling():
                        raise
                    misses.cause = Unavailable(f"storage node {name} has fallen silent")
        finally:
            del self._storing[id(calls)]
            for call in calls:
                if not call.cancel() and not call.cancelled():
                    call.exception()
        return receipts

    def _tell_of_wait(self, key: OutputKey, size: int, cause: CarouselError) -> None:
        for tell in self.on_short_of_room if isinstance(cause, NoRoom) else ():
            tell(key, size)
        if time.monotonic() > self._quiet_until:
            self._quiet_until = time.monotonic() + WARN_EVERY_S
            log.warning("an output waits for two nodes to take it", extra={"cause": str(cause)})

    def _choose(
        self, settled: list[str], holders: list[str], skipped: Collection[str]
    ) -> list[str]:
        """Return nodes for the copies that `settled` lack, each in a domain of its own, or as many
        as there are. Those among `holders` may have the output already, and so come first.
        """
        if not (settled or holders or skipped or self._shunned_until) and self._writable:
            first = self._random.choice(self._writable)
            if partners := self._partners_of(self._domains[first]):
                return [first, self._random.choice(partners)]
        now = time.monotonic()
        shunned = self._shunned_until = {n: t for n, t in self._shunned_until.items() if t > now}
        nodes = [node for node in self._takers() if node.name not in skipped]
        self._random.shuffle(nodes)
        nodes.sort(key=lambda n: (n.name in shunned, n.name not in holders, not n.writable))
        taken, best = {self._domains[name] for name in settled}, dict[str, str]()
        for node in nodes:
            if (domain := self._domains[node.name]) not in taken:
                best.setdefault(domain, node.name)
        return list(best.values())[: COPIES - len(settled)]

    def _partners_of(self, domain: str) -> list[str]:
        if domain not in self._partners:
            self._partners[domain] = [n for n in self._writable if self._domains[n] != domain]
        return self._partners[domain]

    def _are_enough(self, nodes: Iterable[str]) -> bool:
        return len({self._domains[node] for node in nodes}) >= COPIES

    def _takers(self) -> list[Address]:
        """A full node has a reserve, kept for the attempts that were running when it filled."""
        return [node for node in self._nodes.values() if node.writable or node.accepting]

    def _put(
        self, node: str, put: wire.PutOutput, body: bytes | list[Path], held: bool
    ) -> asyncio.Future[wire.Reply]:
        """`body` is sent only for a large output."""
        key, sha256 = put.key, put.sha256
        if put.size <= SMALL_BYTES:
            reply = self._ask(node, put)
            return asyncio.create_task(self._or_held(reply, node, key, sha256)) if held else reply

        async def upload() -> wire.Reply:
            if held:
                with contextlib.suppress(NotFound, Corrupt):
                    return await self._request(node, wire.CheckOutput(key, sha256))
            return await self._stream(node, partial(Call.upload, request=put, body=body))

        return asyncio.create_task(upload())

    async def _or_held(
        self, put: Awaitable[wire.Reply], node: str, key: OutputKey, sha256: bytes
    ) -> wire.Reply:
        """A node that has a small output already needs no room to renew its receipt."""
        try:
            return await put
        except NoRoom:
            with contextlib.suppress(NotFound, Corrupt):
                return await self._request(node, wire.CheckOutput(key, sha256))
            raise


async def _patiently(call: Callable[[], Awaitable[T]], patience_s: float) -> T:
    give_up_at = None
    pause_s = RETRY.first_s
    while True:
        try:
            return await call()
        except Unavailable:
            give_up_at = give_up_at or time.monotonic() + patience_s
            if time.monotonic() >= give_up_at:
                raise
        await asyncio.sleep(pause_s)
        pause_s = RETRY.following(pause_s)


def _download_to_each(get: wire.GetOutput, sinks: Sequence[streams.Sink], call: Call) -> wire.Reply:
    """Receiving and each sink have a thread, so one large output goes at the slowest's pace."""
    reply = call.ask(get)
    if reply.size <= streams.CHUNK_BYTES:  # a kept buffer spares it the faults of new pages
        call.pipe.receive_file(reply.size, lambda piece: [sink(piece) for sink in sinks])
        return reply
    # A lane holds back no more pieces than its depth, so the oldest is free again. Smaller pieces
    # would have the threads of 16 outputs queue for the interpreter.
    piece_bytes = streams.CHUNK_BYTES
    ring = (
        memoryview(mmap.mmap(-1, piece_bytes, mmap.MAP_PRIVATE)) for _ in range(LANE_PIECES + 1)
    )
    with contextlib.ExitStack() as stack:
        lanes = [stack.enter_context(Lane[memoryview](sink, LANE_PIECES)) for sink in sinks]
        for piece in call.pipe.receive_in_turn(reply.size, itertools.cycle(ring)):
            for lane in lanes:
                lane.add(piece)
    return reply
