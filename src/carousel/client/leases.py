"""Lends an external campaign's staged tasks to another workflow engine.

To the leader, the borrower is a worker in a pool that only that campaign uses. So failovers,
retries and the choice of one result are those of any task. Only the running of it differs.
"""

import asyncio
import contextlib
import socket
import tempfile
from collections import deque
from collections.abc import Callable, Coroutine, Iterator, Mapping
from concurrent.futures import Future, ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any, Self

import msgspec

from carousel.client.calls import BREAKER_PATIENCE_S, AsyncClient
from carousel.client.own_folder import own_folder
from carousel.client.waiting import has_hope
from carousel.common.eventlog import EventLog
from carousel.common.waits import first, in_thread
from carousel.errors import BadInput, Forbidden, Unavailable
from carousel.net import security
from carousel.protocol import folders
from carousel.protocol.arity import NEEDED_FIELD
from carousel.protocol.commands import EXTERNAL, is_external
from carousel.protocol.counters import encode
from carousel.protocol.status import CampaignStatus
from carousel.protocol.template import Template
from carousel.protocol.worker import lease_pool
from carousel.transfer.client import StorageClient
from carousel.transfer.survey import Survey, survey
from carousel.worker import pilot, writeback
from carousel.worker.collect import collect
from carousel.worker.folder import check_counters, complete_inputs
from carousel.worker.function_host import WithInputs
from carousel.worker.inputs import fetch_each, require_whole
from carousel.worker.job import INPUT_PATIENCE_S, Job, Output
from carousel.worker.lending import LendingWorker
from carousel.worker.node import Offer
from carousel.worker.outcomes import NoResult
from carousel.worker.removal import remove_tree

MAX_LEASES = 10_000
PARALLEL_LEASES = 8  # whose inputs are being fetched
GATHER_S = 1.0  # a batch waits so long for leases whose inputs are being fetched
HOPEFUL_POLLS = 5  # a single poll may fall between two probes
RECEIPT = "receipt.json"
CAUSE_CHARACTERS, LOG_CHARACTERS = 200, 4_096

Run = Callable[[Coroutine[Any, Any, Any]], Any]  # runs a call on the client's loop, and waits
_TEMPLATE = Template([EXTERNAL], [])


class Lease(WithInputs):
    """One attempt of a task, with a copy of each input. Any thread may commit or fail it."""

    def __init__(self, job: Job, folder: Path, run: Run) -> None:
        attempt, loop = job.attempt, asyncio.get_running_loop()
        self.campaign, self.name, self.attempt = job.payload.name, attempt.name, attempt.attempt
        self.output, self.columns = folder / "out", dict(attempt.fields or {})
        paths, given = folders.input_paths(_TEMPLATE, str(folder), attempt)
        self.names = [wanted.path for wanted in attempt.inputs]  # as the inventory has them
        if self.columns.pop(folders.FIELD, None) is not None:
            self.names[: len(paths) - len(given) + 1] = [f"{attempt.name}/"]
        super().__init__(given, int(self.columns.pop(NEEDED_FIELD, 1)))
        self._paths = list(map(Path, paths))  # to use these does not count as taking the inputs
        self._tops = given
        self._dataset = self.columns.pop("dataset", None)
        self.lapsed = False  # the task is no longer this holder's, and the files are gone
        self._run = run
        self._answer: asyncio.Future[NoResult | None] = loop.create_future()
        self._taken = asyncio.Event()  # its time limit runs from then
        self._won: asyncio.Future[bool | None] = loop.create_future()  # None: it is not known
        self._receipt: bytes | None = None
        self._counters = self._tree = ""
        self._rules = job.payload.require
        has_bytes = any(it.size for it in job.attempt.inputs)
        self._needs_bytes = has_bytes and not job.payload.allow_empty_output
        self._fault: NoResult | None = None

    @property
    def dataset(self) -> str:
        """Raises where a command's `{dataset}` would have been refused."""
        if self._dataset is None:
            raise BadInput(
                f"some tasks of {self.campaign} have no single dataset. Submit it with group_by ="
                ' "dataset", or with a column `dataset` in its task table'
            )
        return self._dataset

    def __repr__(self) -> str:
        return f"<Lease of task {self.name!r} of {self.campaign}>"

    def commit(self, receipt: object = None, counters: Mapping[str, object] | None = None) -> bool:
        """Make the files in `output`, and the receipt as JSON, the task's one output.

        Return True once that is durable, or False if the lease has lapsed or another has won.
        """
        won: bool = self._run(self._end(None, *self._encoded(receipt, counters)))
        return won

    def commit_later(
        self, receipt: object = None, counters: Mapping[str, object] | None = None
    ) -> "Future[bool]":
        """Do as `commit`, but return at once, so that many commits share one entry of the log."""
        texts = self._encoded(receipt, counters)
        if self._won.done():  # the loop may be gone
            (known := Future[bool]()).set_result(self.commit(receipt, counters))
            return known
        return asyncio.run_coroutine_threadsafe(self._end(None, *texts), self._won.get_loop())

    def _encoded(
        self, receipt: object, counters: Mapping[str, object] | None
    ) -> tuple[bytes | None, str]:
        if cause := self._why_incomplete("lease"):
            raise BadInput(cause)
        try:
            encoded = None if receipt is None else msgspec.json.encode(receipt, enc_hook=_plain)
        except (TypeError, ValueError, OverflowError) as error:
            raise BadInput(f"a receipt must be fit for JSON: {error}") from None
        return encoded, encode((counters or {}).items())

    def fail(self, cause: object, log: str = "", exit_code: int | None = None) -> None:
        """Use one of the task's retries. `failures` groups by the cause, and shows the log."""
        texts = str(cause)[:CAUSE_CHARACTERS], str(log)[-LOG_CHARACTERS:]
        code = None if exit_code is None else min(max(int(exit_code), -255), 256)
        self._run(self._end(NoResult("failed", *texts, code), None))

    async def _end(
        self, failure: NoResult | None, receipt: bytes | None, counters: str = ""
    ) -> bool:
        if not self._answer.done():
            self._receipt, self._counters = receipt, counters
            self._answer.set_result(failure)
        won = await asyncio.shield(self._won)
        if self._fault and not failure:
            raise BadInput(f"{self!r} has failed: {self._fault.log_tail or self._fault.cause}")
        if won is None:
            raise Unavailable(f"{self!r} got no verdict: the manifest says if it has committed")
        return won

    async def _output_to_store(self, time_limit_s: float | None) -> Survey:
        """Wait for the holder to commit, and list the output. Raises NoResult otherwise."""
        try:
            async with asyncio.timeout(time_limit_s):
                if failure := await self._answer:
                    raise failure
        except TimeoutError:
            raise NoResult("failed", "time limit", "the lease lapsed", exceeded="time") from None
        try:
            return await in_thread(self._checked_output)
        except NoResult as fault:
            self._fault = fault
            raise

    def _checked_output(self) -> Survey:
        """Raises OSError if the disk has lost a write to an input or to the output."""
        check_counters(self._rules, self._counters, "")
        for path in self._paths:
            writeback.check(path)
        for name in (names := self._add_receipt()):
            writeback.flush(str(self.output / name))
        return survey(self.output, names)

    def _add_receipt(self) -> list[str]:
        sizes, tree = collect(self.output, [], "")
        names, self._tree = sorted(sizes), tree.encoded()
        if names and self._receipt is None:
            if self._needs_bytes and not any(sizes.values()):
                advice = "the output's files have no byte. If that is right, set allow_empty_output"
                raise NoResult("failed", "empty output", advice)
            return names
        if (self.output / RECEIPT).exists():
            raise NoResult("failed", "two receipts", f"the output has a {RECEIPT} of its own")
        (self.output / RECEIPT).write_bytes(self._receipt or b"null")
        return sorted([*names, RECEIPT])


def _plain(value: Any) -> object:
    """Give a path as text, and NumPy's numbers and arrays as Python's."""
    if isinstance(value, Path):
        return str(value)
    if not hasattr(value, "tolist"):
        raise TypeError(f"it holds a {type(value).__name__}")
    return value.tolist()


class _Verdicts(EventLog):
    """Hears the worker's events, and keeps the latest verdict on each result that is awaited."""

    def __init__(self) -> None:
        super().__init__(None, "")
        self.accepted: dict[object, bool | None] = {}  # by attempt
        self.offered = asyncio.Event()

    def add(self, *fields: object) -> None:
        match fields:
            case "end", *_:
                self.offered.set()
            case "verdict", _, attempt, "accepted" | "refused" as word if attempt in self.accepted:
                self.accepted[attempt] = word == "accepted"


class _Lender:
    """The worker's executor. It fetches an attempt's inputs, and waits for whoever takes it."""

    def __init__(self, folder: Path, run: Run) -> None:
        self.ready: deque[Lease] = deque()
        self.fetching = self.taken = 0
        self.out: set[Lease] = set()  # until each has its verdict, or has lapsed
        self.remover = ThreadPoolExecutor(1)  # more threads would only fight for the interpreter
        self.verdicts = _Verdicts()
        self.changed = asyncio.Event()
        self._folder, self._run = folder, run
        self._lanes = asyncio.Semaphore(PARALLEL_LEASES)

    def has_cached(self, wanted: object) -> bool:
        return False

    async def run(self, job: Job, storage: StorageClient) -> Output:
        folder = self._folder / str(job.attempt.attempt)
        self.out.add(lease := Lease(job, folder, self._run))
        lease._won.add_done_callback(lambda _: self.out.discard(lease))
        try:
            await self._fetch(job, lease, storage)
            self.taken += 1
            try:
                output = await lease._output_to_store(job.payload.time_limit_s)
            finally:
                self.taken -= 1
            names = [file.name for file in output.files]
            store = partial(storage.store_files, job.key, lease.output, names)
            stored = await store(known=output)
        except BaseException:
            lease.lapsed = True
            lease._won.set_result(False)
            await in_thread(partial(remove_tree, str(folder)))
            raise

        def discard() -> None:
            lease._won.set_result(self.verdicts.accepted.pop(lease.attempt))
            self.remover.submit(remove_tree, str(folder))

        self.verdicts.accepted[lease.attempt] = None
        return Output(stored, store, discard, (None, None, lease._counters, lease._tree))

    async def _fetch(self, job: Job, lease: Lease, storage: StorageClient) -> None:
        async def fetch(place: int) -> None:
            lease._paths[place].parent.mkdir(parents=True, exist_ok=True)
            await storage.fetch_to(job.attempt.inputs[place], lease._paths[place], INPUT_PATIENCE_S)

        self.fetching += 1
        try:
            async with self._lanes:
                lease.output.mkdir(parents=True)
                await fetch_each(job, fetch)
                if (inputs := job.attempt.inputs)[-1].part:
                    folder, paths = str(lease.output.parent), list(map(str, lease._paths))
                    await in_thread(lambda: complete_inputs(folder, inputs, paths, _TEMPLATE))
                if folders.is_read_by(job.attempt):
                    await in_thread(partial(require_whole, lease._tops, lease._paths))
            self.ready.append(lease)
        finally:
            self.fetching -= 1
            self.changed.set()
        await lease._taken.wait()


class Leases:
    """Yields a campaign's leases until it has ended, or only its owner can help.

    Closing it hands back all that are unanswered, at no cost to their tasks. That happens at the
    end of a `with` block or, if there is none, when a loop over it is left.
    """

    def __init__(self, client: AsyncClient, run: Run, campaign: str) -> None:
        self._client, self._run, self._campaign = client, run, campaign
        self._in_with = self._closed = False

    def __enter__(self) -> Self:
        self._in_with = True
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def __iter__(self) -> Iterator[Lease]:
        for batch in self.batches(1):
            yield from batch

    def batches(self, at_most: int = MAX_LEASES) -> Iterator[list[Lease]]:
        """Yield lists of all the leases that are ready, for an engine that starts slowly."""
        try:
            while batch := self.take(at_most):
                yield batch
        finally:
            if not self._in_with:
                self.close()

    def take(self, at_most: int = MAX_LEASES, timeout_s: float | None = None) -> list[Lease]:
        """Wait for leases, and return those that are ready: none after the time, or if `ended`."""
        batch: list[Lease] = self._unless_closed(self._take(at_most, timeout_s))
        return batch

    @property
    def ended(self) -> bool:
        """Whether no more leases will come."""
        return self._ending.done()

    def close(self) -> None:
        if not self._closed:
            self._closed = True
            self._run(self._close())

    def _unless_closed(self, call: Coroutine[Any, Any, Any]) -> Any:
        if self._closed and self._ending.cancelled():
            call.close()
            raise BadInput(
                f"the leases of {self._campaign} have been handed back: to keep them after a loop, "
                "write `with client.leases(NAME) as leases:` around all their use"
            )
        return self._run(call)

    async def open(self, parent: Path | None, at_most: int) -> None:
        site, name = self._client.site, self._campaign
        if not (isinstance(at_most, int) and 1 <= at_most <= MAX_LEASES):
            raise BadInput(f"`at_most` must be from 1 to {MAX_LEASES:,}")
        if not security.token_path(site, "worker").exists():
            raise Forbidden(
                "leases read staged files, which takes the worker's token: an operator makes a "
                "folder with it by `carousel bundle worker viewer --to DIR`"
            )
        if not is_external((await self._client.detail(name)).spec.command):
            raise BadInput(f"{name} runs on workers: only one with `external = true` has leases")
        root = (await self._client.campaign(name)).redoes or name
        async with contextlib.AsyncExitStack() as stack:
            mode, parent = 0o777 if parent else 0o700, parent or Path(tempfile.gettempdir())
            folder = stack.enter_context(own_folder(parent.absolute(), "carousel-leases", mode))
            self._lender = _Lender(folder, self._unless_closed)
            stack.push_async_callback(in_thread, self._lender.remover.shutdown)
            storage = StorageClient(site, "worker")
            stack.push_async_callback(storage.close)
            offer = Offer(f"leases@{socket.gethostname()}", lease_pool(root), at_most)
            self._worker = LendingWorker(site, offer, self._lender, storage, self._lender.verdicts)
            self._working = asyncio.create_task(first(pilot.serve(self._worker), self._hurry()))
            self._ending = asyncio.create_task(self._until_over(root))
            self._ending.add_done_callback(lambda _: self._lender.changed.set())
            self._stack = stack.pop_all()

    async def _hurry(self) -> None:
        """Report each answer at once. A worker gathers them, but here a caller waits for each."""
        while await self._lender.verdicts.offered.wait():
            self._lender.verdicts.offered.clear()
            await self._worker.flush()

    async def _until_over(self, campaign: str) -> None:
        async def refused() -> None:
            await asyncio.shield(self._working)

        async def settled() -> None:
            """A job that is still out, or a probe, may yet show that a failing campaign works."""
            hopes: deque[bool] = deque(maxlen=HOPEFUL_POLLS)

            def watch(news: list[CampaignStatus] | Unavailable) -> None:
                hopes.append(isinstance(news, Unavailable) or has_hope(news[0]))

            while rows := await self._client.wait([campaign], None, watch, BREAKER_PATIENCE_S):
                if not (self._lender.taken or (rows[0].why.limit == "breaker" and any(hopes))):
                    return
                await asyncio.sleep(GATHER_S)

        await first(settled(), refused())

    async def _take(self, at_most: int, timeout_s: float | None) -> list[Lease]:
        lender, batch = self._lender, list[Lease]()

        async def until(enough: Callable[[], object], within_s: float | None) -> None:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(within_s):
                    while not (enough() or self.ended):
                        lender.changed.clear()
                        await lender.changed.wait()

        while not batch:
            await until(lambda: lender.ready, timeout_s)
            await until(lambda: len(lender.ready) >= at_most or not lender.fetching, GATHER_S)
            if self.ended and not self._ending.cancelled():
                self._ending.result()
            if self.ended or not (lender.ready or timeout_s is None):
                break
            while lender.ready and len(batch) < max(at_most, 1):
                if self._worker.start((lease := lender.ready.popleft()).attempt):
                    lease._taken.set()
                    batch.append(lease)
        return batch

    async def _close(self) -> None:
        """Wait for each verdict as long as `commit` would, since the job's result is only here."""
        answered = [lease._won for lease in self._lender.out if lease._answer.done()]
        try:
            if answered:
                await first(asyncio.wait(answered), asyncio.wait([self._working]))
        finally:
            for task in (self._ending, self._working):
                task.cancel()
                await asyncio.gather(task, return_exceptions=True)
            await self._stack.aclose()
