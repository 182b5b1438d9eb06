"""Has a runner do each attempt of a real campaign, and steps in where that needs the worker."""

import asyncio
import functools
import itertools
import logging
import os
import tempfile
import time
from collections import Counter, deque
from collections.abc import Awaitable, Callable, Mapping, Sequence
from contextlib import AsyncExitStack, suppress
from functools import partial
from pathlib import Path

import msgspec
from msgspec.structs import replace

from carousel.common.waits import in_thread
from carousel.config import Site
from carousel.errors import BadInput
from carousel.net import renewal
from carousel.protocol import shell
from carousel.protocol.template import UnfitFolder
from carousel.protocol.worker import Input, Payload, Receipt
from carousel.transfer.call import Access
from carousel.transfer.client import SMALL_BYTES, StorageClient, Stored
from carousel.worker import endings, hiding, orders, spares
from carousel.worker.batching import Batching
from carousel.worker.folder import remove_all, spare_of
from carousel.worker.function import home_of
from carousel.worker.job import Job, Output
from carousel.worker.machine import using_scratch
from carousel.worker.memory import Guard
from carousel.worker.outcomes import NoResult
from carousel.worker.processes import AttemptRunner, Processes
from carousel.worker.sent import SentFiles
from carousel.worker.staging import Staging, supply

PRIVATE_FILES = ("*.token", "*.key", "*/*.key")
# A worker that begins so many attempts in this time is busy. Its runners then move small files
# too. Otherwise the handshakes for that would cost the nodes more than the files do.
BUSY_ATTEMPTS, BUSY_S = 64, 0.64
DISCARD_S = 0.1  # for which a busy worker's spent folders wait for a runner to remove them
LIGHT_BYTES = 64 << 20  # of a function's process, of which there may then be more than slots
CALLS_PER_PROCESS = 500  # on a busy worker, before one is started only so that attempts overlap
IDLE_FRACTION = 0.1  # of the worker's memory, for idle processes of other functions
MOST_PAYLOADS = 256

log = logging.getLogger(__name__)

_Produced = tuple[orders.Made, list[Receipt]]
_Produce = Callable[[Job, str, StorageClient], Awaitable[_Produced]]


class CommandRunner:
    """An attempt's folder has `in/N/NAME`, `inputs.json`, `sent`, `work` (its start) and `out`."""

    def __init__(
        self,
        cluster_id: str,
        scratch: Path,
        cache_bytes: int,
        environment: Mapping[str, str],
        slot_cores: int = 1,
        site: Site | None = None,  # without one, nothing is sent, and runners dial no node
        memory_bytes: int = 0,
    ) -> None:
        if not str(scratch.resolve()).isprintable():  # say, with bytes that are not UTF-8
            raise BadInput(f"cannot use {str(scratch)!r} for scratch: its path is not plain text")
        site_buffer = site and site.cluster.site_buffer and site.cluster.site_buffer.resolve()
        if site_buffer and scratch.resolve().is_relative_to(site_buffer):
            why = f"no task may write under {site_buffer}, which is the buffer"
            raise BadInput(f"cannot use {scratch} for scratch: {why}. Give another --scratch")
        with using_scratch(scratch):
            self._root = root = tempfile.mkdtemp(prefix="carousel-", dir=scratch.resolve())
        # Shorter than attempts' numbers, since a socket in `TMPDIR` has only 107 bytes of path.
        self._folders = (f"{root}/{n}" for n in itertools.count())
        modules = ["carousel.worker.transfers"] if site else []
        self._processes = processes = Processes(Path(root), cluster_id, modules)
        encoded = {os.fsencode(name): os.fsencode(value) for name, value in environment.items()}
        processes.setup = replace(processes.setup, environment=encoded, slot_cores=slot_cores)
        processes.setup.site_buffer = os.fsencode(site_buffer or "")
        self.guard = Guard(self.shed)
        processes.on_gone, processes.on_growth = self._runner_is_gone, self.guard.look_now
        self._token = self._give_access(site) if site else str
        self._staging = Staging(Path(root), cache_bytes)
        self._batching = Batching(self._staging.is_simple)
        self._sent = site and SentFiles(site, Path(root))
        self._spares = spares.Spares(self._discard)
        self._idle_bytes = IDLE_FRACTION * memory_bytes
        self._payloads: dict[int, tuple[Payload, bytes]] = {}  # by campaign: the last, and encoded
        self._light: set[int] = set()  # campaigns whose function takes little memory
        self._calls = Counter[int]()  # by campaign: less CALLS_PER_PROCESS for each such start
        self._began = deque([-BUSY_S], BUSY_ATTEMPTS)
        self._discarded: list[str] = []
        self._sweep: asyncio.TimerHandle | None = None
        self._removals: set[asyncio.Future[None]] = set()

    def _give_access(self, site: Site) -> Callable[[], str]:
        """Return what gives the present token. It also retires runners of an old authority."""
        access, token = Access.of(site, "worker"), renewal.token(site, "worker")
        path = os.fsencode(access.authority.resolve()) if access.authority else None

        def renew() -> None:
            self._processes.setup = replace(self._processes.setup, access=(path, access.proxy))

        look = renewal.Current([access.authority] if access.authority else [], renew)
        return lambda: look() or token()

    async def prepare(self, secrets: Path | None) -> None:
        """Hide `secrets` from commands. With none, those that are not traced can use setuid."""
        if secrets:
            await self.hide(secrets)
        setup = self._processes.setup
        is_unguarded = setup.site_buffer and (setup.landlock or not setup.hidden)
        if is_unguarded and (ways := hiding.writable_ways(os.fsdecode(setup.site_buffer))):
            raise BadInput(
                f"tasks could change {ways[0]}, which is the buffer on the site's disk, since this"
                " worker makes no mounts. Mount that folder read-only on this machine, or allow"
                " user namespaces and leave out --no-hide-secrets"
            )
        await self._processes.check_tracing()

    async def hide(self, secrets: Path) -> None:
        """The folder, and any token or key that a link in it leads to."""
        folder = secrets.resolve()
        found = (path.resolve() for kind in PRIVATE_FILES for path in folder.glob(kind))
        await self._processes.hide([folder, *(x for x in found if not x.is_relative_to(folder))])
        self._staging.makes_mounts = not self._processes.setup.landlock

    def has_cached(self, wanted: Input) -> bool:
        return self._staging.cache.has(wanted)

    def overlaps(self, job: Job) -> bool:
        """Whether it may fetch before it has a slot, and store afterwards."""
        if not shell.is_function(job.payload.command):
            return True
        if (campaign := job.payload.campaign) not in self._light:
            return False
        has_earned = not self._is_busy or self._calls[campaign] >= CALLS_PER_PROCESS
        return has_earned or self._processes.has_idle(self._encoded(job.payload))

    def shed(self) -> bool:
        """End the idle processes of functions. Say whether there were any."""
        return self._processes.shed(0)

    async def run(self, job: Job, storage: StorageClient) -> Output:
        return await self._complete(job, next(self._folders), storage, self._produce)

    async def _complete(
        self, job: Job, folder: str, storage: StorageClient, produce: _Produce
    ) -> Output:
        stored = None
        try:
            try:
                made, receipts = await produce(job, folder, storage)
            except BaseException:
                if job.runner:
                    await job.runner.stop()
                raise
            finally:
                job.runner = job.on_slot = None
            stored = _stored(made, receipts) or await _store_again(
                storage, job, folder, made, receipts, known=True
            )
        except BadInput as error:
            raise NoResult("failed", "bad command", str(error)) from error
        except UnfitFolder as error:
            raise NoResult("worker", "scratch path unfit for a script", str(error)) from error
        except endings.Suspicious:
            await asyncio.sleep(endings.PREEMPTION_NOTICE_S)
            raise
        finally:
            if stored is None:
                await self._remove([folder, spare_of(folder)])
        if stored.sha256 != made.output.sha256:
            self._discard(folder)
            raise NoResult("worker", "the output changed on the worker's disk")
        return self._output(job, folder, storage, made, stored)

    def _output(
        self, job: Job, folder: str, storage: StorageClient, made: orders.Made, stored: Stored
    ) -> Output:
        store = partial(_store_again, storage, job, folder, made)
        return Output(stored, store, partial(self._discard, folder), made.measures, made.image)

    async def close(self) -> None:
        self._spares.close()
        self._staging.copies.close()
        self._processes.on_gone = lambda _: None
        if self._sweep:
            self._sweep.cancel()
            self._remove_discarded()
        await asyncio.gather(*self._removals)
        await self._processes.close()

    @property
    def _is_busy(self) -> bool:
        return time.monotonic() < self._began[0] + BUSY_S

    async def _produce(
        self, job: Job, folder: str, storage: StorageClient, begin: orders.Begin | None = None
    ) -> _Produced:
        """Return the output, and the receipts that its runner could get at the first try.

        With `begin`, the job has a runner already, which has been given that.
        """
        self._began.append(time.monotonic())
        async with AsyncExitStack() as holds:
            if not (begin and (runner := job.runner)):
                begin = orders.Begin(job.attempt, folder, [], terse=self._is_busy)
                runner = await self._begin(job, begin, storage, holds)
            if begin.followers and (produced := await self._lead(job, runner, begin, storage)):
                return produced
            while not (made := await self._follow(job, runner, begin, storage)):
                await runner.stop()
                begin = orders.Begin(job.attempt, folder)
                runner = await self._begin(job, begin, storage, holds)
        self._note(job, runner, made)
        job.free_slot()
        if job.attempt.inputs[0].size >= spares.LEAST_BYTES:
            self._spares.add(spare_of(folder))
        if not made.storing and made.output.size > SMALL_BYTES and (targets := storage.targets()):
            runner.send(orders.Store(job.key, f"{folder}/out", made.output, targets))
            made.storing = [name for name, _ in targets]
        return made, await self._receipts(runner, made.storing, storage)

    async def _follow(
        self, job: Job, runner: AttemptRunner, begin: orders.Begin, storage: StorageClient
    ) -> orders.Made | None:
        """Return what the runner makes of the attempt, or None if it declines."""
        while isinstance(message := await runner.next(), orders.Fetched | orders.Freed):
            if isinstance(message, orders.Freed):
                job.free_slot()
            elif message.paths:
                self._staging.note_lacking(job.attempt.inputs, begin.sources or [], message)
                await supply(job.attempt.inputs, storage, message)
                runner.send(orders.Supplied())
            job.fetched = True
        return message if isinstance(message, orders.Made) else None

    def _note(self, job: Job, runner: AttemptRunner, made: orders.Made) -> None:
        job.fetched, runner.resident_bytes = True, made.resident_bytes
        if runner.function:
            light = 0 < made.resident_bytes < LIGHT_BYTES
            (self._light.add if light else self._light.discard)(job.payload.campaign)
            self._calls[job.payload.campaign] += 1
        if made.why_ended:
            _tell_once(job.payload.name, made.why_ended)
        if not (made.has_imported and made.resident_bytes):
            self._batching.note(job.payload, made.seconds, made.output.size)

    async def _lead(
        self, lead: Job, runner: AttemptRunner, begin: orders.Begin, storage: StorageClient
    ) -> _Produced | None:
        """Follow a batch to its end, and settle its followers. Return None if the lead goes on."""
        folders = {attempt.attempt: folder for attempt, folder in begin.followers}
        try:
            ran = await runner.next()
        except BaseException as error:
            await runner.stop()
            for folder in folders.values():
                self._discard(folder)
            if not isinstance(error, ChildProcessError):
                raise
            ran = None
        if not isinstance(ran, orders.Ran):  # nothing tells which of the tasks has killed it
            self._batching.suspect(lead.followers.values())
            raise NoResult("returned", "the runner of its batch was killed")
        self._end_batch(lead, runner, ran, folders, storage)
        if ran.going_on == lead.attempt.attempt:
            return None
        receipts: list[Receipt] = []
        try:
            if ran.going_on is None:
                lead.free_slot()
                receipts = await self._receipts(runner, ran.storing, storage)
        finally:
            for number, job in list(lead.followers.items()):
                made, folder = ran.made[number], folders[number]
                if stored := _stored(made, receipts):
                    lead.settle(job, self._output(job, folder, storage, made, stored))
                else:
                    produce = partial(_as_produced, made, receipts)
                    lead.settle(job, partial(self._complete, job, folder, storage, produce))
        return ran.made[lead.attempt.attempt], receipts

    def _end_batch(
        self,
        lead: Job,
        runner: AttemptRunner,
        ran: orders.Ran,
        folders: dict[int, str],
        storage: StorageClient,
    ) -> None:
        """Settle the followers that have made nothing. One of them may take over the runner."""
        now, jobs = time.monotonic(), {lead.attempt.attempt: lead} | lead.followers
        for number, made in ran.made.items():
            (job := jobs[number]).started, made.storing = now - made.seconds, ran.storing
            self._note(job, runner, made)
            self._began.append(now)
        self._batching.suspect(jobs[number] for number in ran.lacking if number in jobs)
        if ran.going_on is not None:
            self._batching.note(lead.payload, orders.BATCH_S, 0)
        for number, folder in reversed(folders.items()):
            if number == ran.going_on:
                job = jobs[number]
                job.started, job.fetched, job.runner, lead.runner = now, True, runner, None
                produce = partial(self._resume, orders.Begin(job.attempt, folder))
                lead.settle(job, partial(self._complete, job, folder, storage, produce))
            elif number not in ran.made:
                self._discard(folder)
                if number in jobs:
                    lead.settle(jobs[number], None)

    async def _resume(
        self, begin: orders.Begin, job: Job, folder: str, storage: StorageClient
    ) -> _Produced:
        await asyncio.sleep(0)  # where a follower that is no longer wanted is cancelled
        return await self._produce(job, folder, storage, begin)

    async def _begin(
        self, job: Job, begin: orders.Begin, storage: StorageClient, holds: AsyncExitStack
    ) -> AttemptRunner:
        """Hand the attempt to a runner, and see to all that it is known to need."""
        payload, inputs = job.payload, job.attempt.inputs
        encoded = self._encoded(payload)
        function = encoded if shell.is_function(payload.command) else b""
        if not (runner := self._processes.idle_one(function)):
            self._calls[payload.campaign] = max(
                self._calls[payload.campaign] - CALLS_PER_PROCESS, 0
            )
            self._processes.shed(self._idle_bytes)
            runner = await self._processes.new_one(function)
        job.runner, is_first, begin.token = runner, begin.sources is not None, self._token()
        sent = payload.sent if not (function and runner.payloads) else {}
        if runner.payloads.get(payload.campaign) != encoded:
            begin.payload = runner.payloads[payload.campaign] = encoded

        async def fetched() -> orders.Fetched:
            if not isinstance(message := await runner.next(), orders.Fetched):
                raise ChildProcessError("the command's runner has answered out of turn")
            return message

        async def ask(sources: list[orders.Source | None] | None) -> orders.Fetched:
            self._send(job, runner, replace(begin, sources=sources, waits=True), storage)
            return await fetched()

        async def copy(sources: list[orders.Source | None]) -> orders.Fetched:
            runner.send(orders.Copy(sources))
            return await fetched()

        if begin.terse and not sent and self._staging.is_simple(inputs):
            begin.sources = [self._staging.source(inputs[0], storage, payload.in_place)]
            if job.queue and (runner.resident_bytes or not function):
                job.queue.recruit(job, self._batching.followers)
                begin.followers = [(x.attempt, next(self._folders)) for x in job.followers.values()]
            self._send(job, runner, begin, storage)
            return runner
        lent = []
        if is_first:
            lent = await self._staging.stage(job, begin.folder, storage, ask, copy, holds)
        else:
            await ask(None)
        if sent and self._sent and not (target := Path(begin.folder, "sent")).exists():
            await self._sent.lay_out(sent, target)
        runner.send(orders.Supplied(lent))
        job.fetched = True
        return runner

    def _send(
        self, job: Job, runner: AttemptRunner, begin: orders.Begin, storage: StorageClient
    ) -> None:
        if begin.terse:
            count = 2 * (1 + len(begin.followers))
            begin.discarded, self._discarded[-count:] = self._discarded[-count:], []
        if begin.sources:
            begin.spare = self._spares.take(job.attempt.inputs[0].size, spare_of(begin.folder))
        runner.send(begin)
        heard = runner.heard
        for wanted, source in zip(job.attempt.inputs, begin.sources or (), strict=False):
            if source and source.url:
                storage.node_health.watch(wanted.node, lambda: runner.heard != heard)
        job.on_slot = lambda: runner.send(
            orders.Go(storage.targets(), job.gpus, self.guard.room, [*job.followers])
        )
        if not job.is_ahead:
            job.on_slot()

    async def _receipts(
        self, runner: AttemptRunner, nodes: list[str], storage: StorageClient
    ) -> list[Receipt]:
        """Wait while the runner stores on these nodes, if on any. It is then free."""
        receipts: list[Receipt] = []
        if nodes:
            watched = storage.storing_elsewhere(nodes, runner.hang_up)
            with watched as receipts, suppress(ChildProcessError):
                replies = getattr(await runner.next(), "replies", ())
                receipts += map(Receipt, nodes, [reply.incarnation for reply in replies])
        if len(runner.payloads) < MOST_PAYLOADS:
            self._processes.put_back(runner)
        else:
            runner.send(orders.Leave())
        return receipts

    def _encoded(self, payload: Payload) -> bytes:
        last = self._payloads.get(payload.campaign)
        if not last or last[0] is not payload:
            if len(self._payloads) >= MOST_PAYLOADS:
                self._payloads.clear()
                self._light.clear()
                self._calls.clear()
            last = self._payloads[payload.campaign] = payload, msgspec.msgpack.encode(payload)
        return last[1]

    def _runner_is_gone(self, runner: AttemptRunner) -> None:
        if runner.function:
            self._discard(home_of(self._root, runner.pid))

    def _discard(self, folder: str) -> None:
        """A busy worker's runners remove folders on their way. A thread removes the rest."""
        self._discarded.append(folder)
        if not self._sweep:
            self._sweep = asyncio.get_running_loop().call_later(0, self._sweep_unless_busy)

    def _sweep_unless_busy(self) -> None:
        if self._is_busy and time.monotonic() < self._began[-1] + DISCARD_S:
            self._sweep = asyncio.get_running_loop().call_later(DISCARD_S, self._sweep_unless_busy)
        else:
            self._remove_discarded()

    def _remove_discarded(self) -> None:
        folders, self._discarded, self._sweep = self._discarded, [], None
        removal = asyncio.create_task(self._remove(folders))
        self._removals.add(removal)
        removal.add_done_callback(self._removals.discard)

    async def _remove(self, folders: list[str]) -> None:
        for folder in await in_thread(partial(remove_all, self._root, folders)):
            log.warning("%s stays, with a mount or a file that cannot be removed", folder)


@functools.lru_cache(MOST_PAYLOADS)
def _tell_once(campaign: str, reason: str) -> None:
    log.info("the function of %s needs a new process, since %s", campaign, reason)


def _stored(made: orders.Made, receipts: list[Receipt]) -> Stored | None:
    """Return the output as stored, if its runner has got all the receipts."""
    output, is_stored = made.output, len(receipts) == len(made.storing) > 0
    return Stored(output.size, output.sha256, output.files, receipts) if is_stored else None


async def _as_produced(made: orders.Made, receipts: list[Receipt], *_: object) -> _Produced:
    return made, receipts


async def _store_again(
    storage: StorageClient,
    job: Job,
    folder: str,
    made: orders.Made,
    earlier: Sequence[Receipt],
    known: bool = False,
) -> Stored:
    known &= made.output.size > SMALL_BYTES or made.output.size == len(made.output.data)
    names, output = [file.name for file in made.output.files], made.output if known else None
    return await storage.store_files(job.key, Path(folder, "out"), names, earlier, output)


def payload_environment(environment: Mapping[str, str], token: str) -> dict[str, str]:
    """The pilot's environment, less whatever leads to the cluster's secrets."""
    return {
        name: value
        for name, value in environment.items()
        if not name.startswith("CAROUSEL_") and token not in value
    }
