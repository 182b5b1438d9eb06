"""A storage node: its two areas, its data plane, and its link to the leader."""

import asyncio
import contextlib
import logging
import os
import secrets
import time
from collections.abc import Awaitable, Callable, Coroutine
from functools import partial
from pathlib import Path
from typing import Any

from carousel.common import files, streams, waits
from carousel.common.backoff import Backoff
from carousel.common.eventlog import EventLog
from carousel.config import Site
from carousel.consensus import witness
from carousel.errors import CarouselError, Conflict, Corrupt, NotFound, Unavailable
from carousel.net import descriptors, health, http, process
from carousel.net.link import LeaderLink
from carousel.protocol import listing
from carousel.protocol import storage as m
from carousel.protocol.base import Message
from carousel.protocol.delivery import Order
from carousel.protocol.room import Mirrors, PromoteMirror, SyncCopies, TakeCopy
from carousel.protocol.worker import Input
from carousel.storage import in_use, mounted, port_demux, salvage, scrub, server
from carousel.storage.buffer import MakingRoom
from carousel.storage.destinations import Exporter, identity
from carousel.storage.entry import copy_of
from carousel.storage.last_share import LastShare
from carousel.storage.mirrors import NodeMirrors
from carousel.storage.output_index import Layout
from carousel.storage.outputs import UNREADABLE_S, Damaged, Outputs
from carousel.storage.pins import PinBuffer, buffer_of
from carousel.storage.readers import Readers
from carousel.storage.saved_holds import SavedHolds
from carousel.storage.space import Space
from carousel.transfer import probe
from carousel.transfer.client import StorageClient
from carousel.transfer.wire import SMALL_BYTES, Reply

log = logging.getLogger(__name__)

INCARNATION_BITS = 53  # so that it survives JSON in any language
HAND_OVER_S = 1.0  # in which other nodes may begin to fetch the hot files of one that stops
DRAIN_S = 25.0
LAST_WORDS_S = 1.0
LARGE_COPIES_AT_ONCE = 4
RETRY_S = 1.0
SILENCE_POLL_S = 0.05
SLOW_FAILURE_S = 3.0  # a copy that takes so long to fail ends its order
EXAMINE = Backoff(0.1, 30)
ROOM_WAITS, ROOM_PAUSES = 36, Backoff(0.01, 1)  # half a minute, for mirrors to make way for a copy
RELAPSE_S, MAX_RELAPSES = (
    60.0,
    8,
)  # one that keeps failing in use is damaged, whatever its check says
CHORES = (
    scrub.scrub_for_ever,
    scrub.patrol_for_ever,
    scrub.look_again_for_ever,
    scrub.look_for_rollbacks_for_ever,
)


async def run(site: Site, name: str, data: Path, journal: Path | None = None) -> None:
    """Until cancelled. Then transfers under way finish, and the leader hears of them."""
    site.storage(name)  # an unknown name claims no folder
    layout, relapses, may_pass = Layout(data / "outputs"), 0, False
    while True:
        with files.locked(data):
            files.claim_folder(data, "storage", f"{site.cluster.id}/{name}")
            began = time.monotonic()
            try:
                with (
                    in_use.marked(data, site.storage(name)),
                    contextlib.closing(EventLog(journal, f"storage-{name}")) as events,
                ):
                    await StorageNode(site, name, data, events).run()
            except Unavailable as error:
                if not may_pass:  # whoever starts the node hears of it
                    raise
                log.warning("the node cannot start again yet", extra={"cause": str(error)})
                await asyncio.sleep(RETRY_S)
                continue
            except Damaged as damage:
                log.error("examining the outputs' database", extra={"cause": str(damage)})
                relapses = relapses + 1 if time.monotonic() < began + RELAPSE_S else 0
                may_pass = True  # the errors that made it seem damaged may come again
            await asyncio.sleep(EXAMINE.after(relapses))
            if not await _proves_sound(layout) or relapses == MAX_RELAPSES:
                aside = await waits.in_thread(partial(salvage.set_aside, layout))
                log.error("the outputs' database is damaged", extra={"kept": aside})


async def _proves_sound(layout: Layout) -> bool:
    """The node is away meanwhile, so its copies are not counted on."""
    give_up_at, pause_s = time.monotonic() + UNREADABLE_S, 0.0
    while True:
        health = await waits.in_thread(partial(salvage.examine, layout))
        if health is not salvage.Health.UNREADABLE or time.monotonic() > give_up_at:
            return health is salvage.Health.SOUND
        log.warning("waiting until %s can be read", layout.database)
        await asyncio.sleep(pause_s := EXAMINE.following(pause_s))


class StorageNode:
    def __init__(self, site: Site, name: str, data: Path, events: EventLog) -> None:
        self._site, self._data, self._config = site, data, site.storage(name)
        self.incarnation = secrets.randbits(INCARNATION_BITS)
        events.add("start", time.time(), name, self.incarnation)
        self._readers = Readers(site)
        self._link = LeaderLink(
            site, "node", self._hello, self._receive, data / "epoch", self._link_lost
        )
        self._link.heartbeat_ticks = 1
        self.buffer = buffer_of(site, self._config, data, events, self._link.send)
        self._mirrors = NodeMirrors(self.buffer, self._take, self._spawn, self._link.send)
        self._last_share = LastShare(data / "share")
        self._saved_holds = SavedHolds(data / "holds")
        self.outputs = Outputs(data / "outputs", self._config.output_bytes, self._link.send)
        self._space = Space(self.buffer.folder, self.buffer, self.outputs, self._link.send)
        self._client = StorageClient(site, "node")
        self._exporter = Exporter(site, name, self.outputs, self._client, data)
        self._large_copies = asyncio.Semaphore(LARGE_COPIES_AT_ONCE)
        self._searched = asyncio.Event()  # for files that have no row
        self._tasks: set[asyncio.Task[None]] = set()
        self._failed: asyncio.Future[BaseException] = asyncio.get_running_loop().create_future()

    async def run(self) -> None:
        probes = probe.Answerer(self._data / "probe")
        plane = server.Server(
            self._site, self.buffer, self.outputs, self.incarnation, self._readers, probes
        )
        app = http.application(
            self._site, server.roles_for, lambda _, token: self._readers.identify(token)
        )
        app.add_routes([*plane.routes(), *witness.routes(self._site, self._data)])
        app.add_routes([identity.warnings_route(self._site)])
        app.add_routes(health.routes(lambda: self._link.connected))
        async with contextlib.AsyncExitStack() as stack:
            stack.push_async_callback(waits.in_thread, self._last_share.close)
            stack.push_async_callback(self._client.close)
            stack.push_async_callback(self.outputs.close)
            stack.push_async_callback(self.buffer.close)
            await self.buffer.open()
            await self._space.measure()
            await salvage.salvage(self.outputs)
            await stack.enter_async_context(
                port_demux.serve(app, self._site, self._config, plane.streams.carry)
            )
            stack.push_async_callback(self._stop, plane)
            self._spawn(self._link.run())
            self._spawn(plane.streams.give_signs_of_life())
            self._spawn(self.outputs.watch())
            self._spawn(self._space.watch())
            self._spawn(process.return_freed_memory())  # such as that of a crowd's channels
            for chore in CHORES:
                self._spawn(descriptors.patiently(partial(chore, self.outputs)))
            search = self.outputs, self._searched, self._link.send
            self._spawn(descriptors.patiently(partial(salvage.salvage_for_ever, *search)))
            self._spawn(descriptors.patiently(self._exporter.tidy_for_ever))
            log.info("serving", extra={"buffer_bytes": self.buffer.used_bytes})
            raise await asyncio.shield(self._failed)

    async def _stop(self, plane: server.Server) -> None:
        self._exporter.close()
        if not self._failed.done():
            self._link.send(m.Restarting())
        try:
            if self._link.connected and self.buffer.written_bytes and not self._failed.done():
                await asyncio.sleep(HAND_OVER_S)
            await plane.drain(0 if self._failed.done() else DRAIN_S)
            self.buffer.flush()
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(self._link.flush(), LAST_WORDS_S)
        finally:
            for task in self._tasks:
                task.cancel()
            if self._tasks:
                await asyncio.wait(self._tasks)

    def _spawn(self, work: Coroutine[Any, Any, None]) -> None:
        """A task that fails stops the node."""

        def ended(task: asyncio.Task[None]) -> None:
            self._tasks.discard(task)
            if not task.cancelled() and (error := task.exception()) and not self._failed.done():
                self._failed.set_result(error)

        task = asyncio.create_task(work)
        self._tasks.add(task)
        task.add_done_callback(ended)

    def _link_lost(self) -> None:
        self._readers.cut_off()
        self.buffer.parting.give_up()

    def _hello(self) -> m.StorageHello:
        self.buffer.parting.give_up()
        space = self.outputs.tell_space()
        self.outputs.pacing.follow(m.PaceOutputs([], 1))
        self.outputs.tell_losses()
        self._space.tell_again()
        staged, arriving = self.buffer.listing()
        hello = m.StorageHello(
            self._config.name,
            self._site.url(self._config),
            self.incarnation,
            self.buffer.most_bytes,
            self.buffer.share_bytes,
            b"",
            arriving,
            space.output_bytes,
            space.output_limit_bytes,
            self._last_share.share_bytes,
            self._last_share.sharing,
            rack=self._site.cluster.named_rack(self._config) or "",
            last_joining=self._last_share.joining,
            holds=self._saved_holds.holds,
            has_all_outputs=not self.outputs.has_missed,
        )
        for page in listing.paged(hello, staged):
            self._link.send(page)
        self._mirrors.tell()
        return hello

    def _receive(self, message: Message) -> None:
        match message:
            case m.Delete(copies, reason, sequence, unless_whole):
                holds = partial(self._order_holds, self._link.connection)
                self.buffer.delete(copies, reason, sequence, unless_whole, holds)
            case m.Unlink(turn):
                self.buffer.parting.answered(turn)
            case TakeCopy():
                self._spawn(self._take(message))
            case Mirrors():
                self._mirrors.follow(message)
            case PromoteMirror(copy):
                self.buffer.promote(copy)
            case SyncCopies(copies):
                self._answer(lambda: self.buffer.sync(copies))
            case m.Barrier(token):
                self._barrier(token)
            case m.SetShare(share_bytes, read_floor, sharing, spared, joining):
                self.buffer.set_share(share_bytes)
                self._last_share.set(share_bytes, sharing, joining)
                self.buffer.set_read_floor(read_floor, spared)
            case m.Directory():
                self._client.update(message)
            case m.CollectOutputs(keys):
                self._spawn(self.outputs.collect(keys))
            case m.SaveHolds(token):
                self._saved_holds.follow(message)
                self._answer(partial(self._saved_holds.flush, token))
            case m.PaceOutputs():
                self._spawn(_logged(self.outputs.pace(message)))
            case m.Readers(digests, getters):
                self._readers.update(digests, getters)
            case m.ListCopies():
                self._answer(lambda: self.buffer.survey(message))
            case m.ListOutputs():
                self._answer(lambda: self._list(message))
            case m.CheckOutputs():
                self._answer(lambda: self._check(message))
            case m.NameOutputs():
                self._answer(lambda: self._name(message))
            case m.CopyOutputs():
                self._answer(lambda: self._copy_all(message))
            case _ if isinstance(message, Order):
                wanted = partial(self._order_holds, self._link.connection)
                self._answer(partial(self._exporter.carry_out, message, wanted))

    def _order_holds(self, connection: int) -> bool:
        """On the thread that is about to act. A cut link or a paused leader brings no close, so it
        waits.
        """
        while self._link.is_open(connection):
            if self._link.hears_steadily:
                return True
            time.sleep(SILENCE_POLL_S)
        return False

    def _answer(self, work: Callable[[], Awaitable[Message]]) -> None:
        """An answer is for the connection that asked, which waits for it however long it takes."""
        connection = self._link.connection

        async def answer() -> None:
            while connection == self._link.connection:
                try:
                    message = await work()
                except (CarouselError, OSError) as error:
                    if isinstance(error, OSError) and not descriptors.are_lacking(error):
                        raise
                    log.warning("cannot answer the leader yet", extra={"cause": str(error)})
                    await asyncio.sleep(RETRY_S)
                    continue
                if connection == self._link.connection:
                    self._link.send(message)
                return

        self._spawn(answer())

    def _barrier(self, token: int) -> None:
        """It waits for unlinks that an earlier connection ordered, too."""
        connection = self._link.connection

        def passed() -> None:
            if connection == self._link.connection:
                self.buffer.flush()
                self._link.send(m.BarrierPassed(token, self.buffer.used_bytes))

        self.buffer.removals.after(partial(self._last_share.when_saved, passed))

    async def _take(self, order: TakeCopy) -> None:
        source = Input(order.file, order.source_copy, order.source, order.size)

        async def pour(sink: streams.Sink) -> int:
            await self._client.fetch_into(source, sink)
            return order.size

        async def take() -> None:
            if isinstance(self.buffer, PinBuffer):
                found = await self._client.find(source)
                await self.buffer.pin(copy_of(order), found.adler32, os.fsdecode(found.path), True)
            else:
                await self.buffer.receive(copy_of(order), order.adler32, pour)

        try:
            for earlier in range(ROOM_WAITS):
                with contextlib.suppress(MakingRoom):
                    return await take()
                await asyncio.sleep(ROOM_PAUSES.after(earlier))
            await take()
        except (CarouselError, mounted.Unreadable) as error:
            log.info("cannot take a copy over", extra={"cause": str(error)})
            self.buffer.delete([order.copy], "lost", unless_whole=True)  # a refusal is news too

    async def _list(self, ask: m.ListOutputs) -> m.OutputListing:
        await self._searched.wait()  # what no listing has is called lost
        columns = await self.outputs.read(
            lambda shelf: shelf.listing(ask.after_attempt, ask.limit, ask.campaigns)
        )
        return m.OutputListing(ask.token, *columns)

    async def _check(self, ask: m.CheckOutputs) -> m.OutputsChecked:
        return m.OutputsChecked(ask.token, await self.outputs.missing(ask.keys, ask.deep))

    async def _name(self, order: m.NameOutputs) -> m.OutputsChecked:
        await self.outputs.write(lambda shelf: shelf.name(order.keys, order.sha256s))
        return m.OutputsChecked(order.token, [])

    async def _copy_all(self, order: m.CopyOutputs) -> m.OutputsCopied:
        answer = m.OutputsCopied(order.source, [], [], [], order.token)
        lacking = set(await self.outputs.missing(order.keys, deep=True))
        stalled = asyncio.Event()

        async def copy(key: m.OutputKey) -> None:
            if key.attempt not in lacking:
                answer.stored.append(key)
            elif order.source == self._config.name:
                answer.absent.append(key)
            else:
                (await self._copy(key, answer, stalled)).append(key)

        await asyncio.gather(*map(copy, order.keys))
        # The leader has passed over the loss of a copy that it did not count yet.
        answer.failed += [key for key in answer.stored if key.attempt in self.outputs.bad]
        answer.stored = [key for key in answer.stored if key.attempt not in self.outputs.bad]
        return answer

    async def _copy(
        self, key: m.OutputKey, answer: m.OutputsCopied, stalled: asyncio.Event
    ) -> list[m.OutputKey]:
        """Returns the list of the answer in which the key belongs."""
        try:
            found = await self._client.peek_output(key, answer.source)
        except (NotFound, Corrupt):
            return answer.absent
        except CarouselError as error:
            answer.cause = str(error)
            return answer.failed
        try:
            if found.size <= SMALL_BYTES:
                await self.outputs.put_one(key, found.sha256, found.data)
            else:
                await self._copy_large(key, answer.source, found, stalled)
        except CarouselError as error:
            # If it was the source's copy that was bad, the source has now said so.
            answer.cause = str(error)
            if isinstance(error, Conflict):  # the next order finds it here
                await _logged(self.outputs.write(lambda shelf: shelf.rename(key, found.sha256)))
            return answer.failed
        return answer.stored

    async def _copy_large(
        self, key: m.OutputKey, source: str, found: Reply, stalled: asyncio.Event
    ) -> None:
        """They take turns, so a source that has fallen silent must not be waited for by each."""
        async with self._large_copies:
            if stalled.is_set():
                raise Unavailable(f"copying from {source} has stalled")
            began, chunks = time.monotonic(), self._client.read_output(key, source)
            try:
                async with contextlib.aclosing(chunks):
                    pour = partial(streams.consume, chunks)
                    await self.outputs.receive(key, found.size, found.sha256, pour)
            except Unavailable:
                if time.monotonic() > began + SLOW_FAILURE_S:
                    stalled.set()
                raise


async def _logged(write: Awaitable[None]) -> None:
    try:
        await write
    except CarouselError as error:
        log.warning("cannot write to the outputs' database", extra={"cause": str(error)})
