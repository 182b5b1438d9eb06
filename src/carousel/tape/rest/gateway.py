"""A site's tape system as the leader's tape service: stage, poll, copy, verify, release.

A visit takes one of the drives that we may use, and one task then makes all its calls in turn, so
that a poll never races with a cancel. Which real drive serves it is the site's affair.
"""

import asyncio
import contextlib
import itertools
import math
import time
from collections import deque
from collections.abc import Iterable
from typing import Literal

import msgspec

from carousel.config import RestConfig
from carousel.errors import TooLarge
from carousel.eventlog import EventLog
from carousel.protocol.tape import Drive, Read, ReadFailure, Recall, TapeHello, TapeReport
from carousel.tape.backend import Send, hello_of, wait_until
from carousel.tape.machine import timing_of
from carousel.tape.rest import schema
from carousel.tape.rest.client import Refused, ReplyLost, SiteClient
from carousel.tape.rest.download import SourceBroke
from carousel.tape.rest.holds import Hold, Holds, by_request
from carousel.tape.rest.movers import Movers
from carousel.tape.rest.record import Record

MAX_TRIES = 4  # stage calls for one read, and downloads of one staged file
MAX_UNLISTED_POLLS = 10  # a site may take a moment to list a new request; then it has lost it
COPIES_PER_DRIVE = 4
FULL_POLL_EVERY = 10  # the polls between stop at the oldest request that is still unfinished
TOP_UP_SHARE = 0.25  # a short request waits until it would add this much to the site's queue
EARLY_SHARE = 0.9  # of the estimated time to a file, after which polling for it starts
INHERIT_S = 10.0  # from the first leader, until holds from before a restart are given up

_Cause = Literal["taken_back", "node", "drive", "media", "cartridge", "missing"]


class _Job(msgspec.Struct, eq=False):
    read: Read
    path: str
    visit: "_Visit"
    stages: int = 0
    unlisted_polls: int = 0
    unwanted: bool = False
    started: bool = False  # the site says that its read has begun


class _Visit:
    def __init__(self, number: int, cartridge: str) -> None:
        self.id, self.cartridge = number, cartridge
        self.last, self.linger_s = False, 0.0
        self.waiting: deque[_Job] = deque()
        self.requested: dict[Hold, _Job] = {}  # and not yet seen on the site's disk
        self.wake = asyncio.Event()
        self.since_s = self.progress_s = self.polled_s = time.monotonic()
        self.polls = self.files = self.bytes = 0


class Gateway:
    def __init__(
        self,
        config: RestConfig,
        client: SiteClient,
        record: Record,
        events: EventLog,
        movers: Movers,
        send: Send,
        tasks: asyncio.TaskGroup,
    ) -> None:
        self._config, self._client, self._events = config, client, events
        self._movers, self._send, self._tasks = movers, send, tasks
        self._timing = timing_of(config, config.time_scale, config.size_scale)
        self._poll_s = config.poll_s / config.time_scale
        self._request_files = config.request_files
        self._holds = Holds(client, record, config.staged_bytes, self._wake_starved)
        self._inherited: dict[str, list[Hold]] = {}
        for hold in self._holds.inherited:
            self._inherited.setdefault(hold.path, []).append(hold)
        self._jobs: dict[int, _Job] = {}
        self._visits: dict[int, _Visit] = {}
        self._queue: dict[int, _Visit] = {}
        self._drives: list[_Visit | None] = [None] * config.drives
        self._idle_since_s = [time.monotonic()] * config.drives
        self._copy_slots = asyncio.Semaphore(COPIES_PER_DRIVE * config.drives)
        self._discovered, self._greeted = asyncio.Event(), asyncio.Event()
        self._busy = 0  # stage calls and copies under way, which a stop waits for
        self._stopping = asyncio.Event()

    def hello(self) -> TapeHello:
        self._greeted.set()
        return hello_of(
            self._timing,
            self._describe_all(),
            {visit.id: visit.cartridge for visit in self._visits.values()},
            ((job.visit.id, job.visit.cartridge, job.read) for job in self._jobs.values()),
            self._send,
        )

    def recall(self, order: Recall) -> None:
        if order.last and not order.reads and order.visit not in self._visits:
            return
        visit = self._visit(order.visit, order.cartridge)
        visit.last, visit.linger_s = order.last, order.linger_s
        for read in order.reads:
            if read.copy in self._jobs:
                continue
            job = self._jobs[read.copy] = _Job(read, self._client.path_of(read.path), visit)
            if read.size > self._config.staged_bytes:
                self._fail(job, "missing", f"{read.size} bytes are more than [tape] staged_bytes")
            elif read.size:
                visit.waiting.append(job)
            else:  # sites refuse to stage an empty file
                self._tasks.create_task(self._deliver_empty(job))
        visit.wake.set()
        self._assign()

    def take_back(self, copies: Iterable[int]) -> None:
        jobs = [self._jobs[copy] for copy in copies if copy in self._jobs]
        for job in jobs:
            job.unwanted = True
        for visit in {job.visit for job in jobs}:
            self._drop_unwanted(visit)
            visit.wake.set()
            if self._queue.get(visit.id) is visit and not visit.waiting:
                del self._queue[visit.id], self._visits[visit.id]
                self._send(TapeReport(ended=[visit.id]))

    async def run(self) -> None:
        self._tasks.create_task(self._report_outages())
        await self._client.discover()
        self._discovered.set()
        self._tasks.create_task(self._expire_inherited())
        await self._holds.run(self._poll_s / 4, self._tasks)

    async def stop(self) -> None:
        """Requests stay at the site and in the record, for the next start to take over."""
        self._stopping.set()
        await wait_until(lambda: not (self._busy or self._inherited) and self._holds.settled)

    def _visit(self, number: int, cartridge: str) -> _Visit:
        if number not in self._visits:
            self._visits[number] = self._queue[number] = _Visit(number, cartridge)
        return self._visits[number]

    def _assign(self) -> None:
        for visit in list(self._queue.values()):
            if None not in self._drives:
                return
            if all(other is None or other.cartridge != visit.cartridge for other in self._drives):
                drive = self._drives.index(None)
                self._drives[drive] = self._queue.pop(visit.id)
                visit.since_s = visit.progress_s = time.monotonic()
                self._send(TapeReport(mounted=[visit.id], drives=[self._describe(drive)]))
                self._tasks.create_task(self._serve(visit, drive))

    def _describe(self, drive: int) -> Drive:
        visit, now = self._drives[drive], time.monotonic()
        row = Drive(drive, "idle", 0, "", now - self._idle_since_s[drive], 0, 0)
        if visit:
            since_s = now - visit.since_s
            row = Drive(drive, "mounting", visit.id, visit.cartridge, since_s, 0, 0)
            if visit.files:
                row.state = "reading" if visit.requested else "waiting"
                row.files, row.bytes = visit.files, visit.bytes
        if self._client.down:
            row.state = "down"
        return row

    def _describe_all(self) -> list[Drive]:
        return [self._describe(drive) for drive in range(len(self._drives))]

    async def _report_outages(self) -> None:
        while await self._client.changed.wait():
            self._client.changed.clear()
            if self._client.down:  # a 403 that shrank the requests was not about their size
                self._request_files = self._config.request_files
            self._send(TapeReport(drives=self._describe_all()))

    async def _serve(self, visit: _Visit, drive: int) -> None:
        await self._discovered.wait()
        while True:
            visit.wake.clear()
            await self._cancel_unwanted(visit)
            while batch := self._next_batch(visit):
                await self._stage(visit, batch)
            if self._stopping.is_set():
                due_s = math.inf
            elif visit.requested:
                due_s = self._poll_due_s(visit)
            elif visit.waiting:
                due_s = math.inf
            else:
                due_s = -math.inf if visit.last else visit.progress_s + visit.linger_s
            if (wait_s := due_s - time.monotonic()) > 0:
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(None if wait_s == math.inf else wait_s):
                        await visit.wake.wait()
            elif visit.requested:
                await self._poll(visit)
            else:
                break
        del self._visits[visit.id]
        self._drives[drive], self._idle_since_s[drive] = None, time.monotonic()
        self._send(TapeReport(ended=[visit.id], drives=[self._describe(drive)]))
        self._assign()

    def _wake_starved(self) -> None:
        for visit in self._drives:
            if visit and visit.waiting:
                visit.wake.set()

    def _next_batch(self, visit: _Visit) -> list[_Job]:
        """The next files in order that fit the limit, of which each busy drive has a share."""
        self._adopt(visit)
        enough = min(self._request_files, TOP_UP_SHARE * len(visit.requested))
        too_few = len(visit.waiting) < enough and not visit.last
        if too_few or not visit.waiting or self._stopping.is_set():
            return []
        share_bytes = self._config.staged_bytes // sum(map(bool, self._drives))
        room_bytes = max(
            share_bytes - sum(hold.size for hold in visit.requested),
            0 if visit.requested else visit.waiting[0].read.size,
        )
        room_bytes = min(room_bytes, self._holds.free_bytes)
        batch: dict[str, _Job] = {}
        for job in itertools.islice(visit.waiting, self._request_files):
            room_bytes -= job.read.size
            if room_bytes < 0 or job.path in batch or job.path in self._inherited:
                break
            batch[job.path] = job
        if len(batch) < min(enough, len(visit.waiting)):
            return []
        return [visit.waiting.popleft() for _ in batch]

    def _adopt(self, visit: _Visit) -> None:
        """A file requested before a restart keeps its place in the site's queue."""
        while visit.waiting and (holds := self._inherited.get(visit.waiting[0].path)):
            job = visit.requested[holds.pop()] = visit.waiting.popleft()
            if not holds:
                del self._inherited[job.path]

    async def _stage(self, visit: _Visit, batch: list[_Job]) -> None:
        self._busy += 1
        try:
            holds = await self._holds.stage([(job.path, job.read.size) for job in batch])
        except TooLarge:
            self._request_files = min(self._request_files, len(batch) // 2)
            visit.waiting.extendleft(reversed(batch))
        except (Refused, ReplyLost) as error:
            # The site may be down. This call waits for it, so that an outage uses up no tries.
            await self._client.locate(batch[0].path)
            if isinstance(error, Refused):  # dCache answers 400 while its bulk service is down
                with contextlib.suppress(TimeoutError):
                    await asyncio.wait_for(self._stopping.wait(), self._poll_s)
            for job in reversed(batch):
                await self._stage_again(job, str(error))
        else:
            visit.requested.update(zip(holds, batch, strict=True))
        finally:
            self._busy -= 1
        self._drop_unwanted(visit)

    async def _stage_again(self, job: _Job, why: str) -> None:
        job.stages, job.started, job.unlisted_polls = job.stages + 1, False, 0
        if job.unwanted:
            self._fail(job, "taken_back")
        elif job.stages >= MAX_TRIES:
            await self._diagnose(job, "drive", f"gave up after {job.stages} tries: {why}")
        else:
            ended = job.visit.id not in self._visits
            visit = job.visit = self._visit(job.visit.id, job.visit.cartridge)
            visit.last |= ended
            visit.waiting.appendleft(job)
            visit.wake.set()
            self._assign()

    def _poll_due_s(self, visit: _Visit) -> float:
        """No poll is spent while the next file cannot be there yet."""
        expected_s = next(iter(visit.requested)).size / self._timing.drive_bytes_per_s
        if not visit.files:
            expected_s += self._timing.mount_s
        early_s = visit.progress_s + EARLY_SHARE * expected_s - self._poll_s
        return max(early_s, visit.polled_s + self._poll_s)

    async def _poll(self, visit: _Visit) -> None:
        visit.polls, visit.polled_s = visit.polls + 1, time.monotonic()
        for request, holds in by_request(visit.requested).items():
            files = await self._client.poll(request)
            for hold in holds:
                await self._learn(visit, hold, files.get(hold.path), cancelled=False)
            if visit.polls % FULL_POLL_EVERY and any(hold in visit.requested for hold in holds):
                break

    async def _cancel_unwanted(self, visit: _Visit) -> None:
        unwanted = [h for h, job in visit.requested.items() if job.unwanted and not job.started]
        for request, holds in by_request(unwanted).items():
            files = await self._cancel(request, holds)
            for hold in holds:
                await self._learn(visit, hold, files.get(hold.path), cancelled=True)

    async def _cancel(self, request: str, holds: list[Hold]) -> dict[str, schema.FileStatus]:
        await self._client.cancel(request, [hold.path for hold in holds])
        return await self._client.poll(request)

    async def _learn(
        self, visit: _Visit, hold: Hold, file: schema.FileStatus | None, cancelled: bool
    ) -> None:
        job, news = visit.requested[hold], _news(file)
        job.started = news == "started"
        job.unlisted_polls = 0 if file else job.unlisted_polls + 1
        patient = news in ("queued", "started") or 0 < job.unlisted_polls < MAX_UNLISTED_POLLS
        if patient and not cancelled:
            return
        del visit.requested[hold]
        if news == "on_disk":
            visit.files, visit.bytes = visit.files + 1, visit.bytes + hold.size
            visit.progress_s = time.monotonic()
            self._busy += 1
            self._tasks.create_task(self._copy(job, hold, named=bool(file and file.state)))
            return
        self._let_go(hold, file)
        if cancelled:
            self._fail(job, "taken_back")
        elif news == "gone":
            await self._stage_again(job, "the site dropped or evicted it")
        else:
            await self._diagnose(job, "media", (file and file.error) or "the site failed its read")

    def _let_go(self, hold: Hold, file: schema.FileStatus | None) -> None:
        """Where there are states, a release names our request and can do no harm, while a cancel
        may have come too late. On EOS it would lower a count that we never raised.
        """
        if file is None:
            self._holds.doubt([hold], "request_lost", f"request {hold.request} does not list it")
        elif file.on_disk or file.state not in (None, "FAILED"):
            self._holds.release(hold)
        else:
            self._holds.drop([hold])

    async def _copy(self, job: _Job, hold: Hold, named: bool) -> None:
        """A hold that is not `named` after our request is a count, which eviction has wiped."""
        evicted = not await self._try_copying(job)
        if evicted and not named:
            self._holds.drop([hold])
        else:
            self._holds.release(hold)
        if evicted:
            await self._stage_again(job, "the site evicted it before it was copied")
        self._busy -= 1

    async def _try_copying(self, job: _Job) -> bool:
        """False if the file has left the site's disk; otherwise the job is over, well or not."""
        for tries in itertools.count(1):
            try:
                async with self._copy_slots:
                    self._finish(job, await self._movers.copy(job.read, job.path))
                break
            except SourceBroke as error:
                info = await self._client.locate(job.path)
                if info.locality == "TAPE":
                    return False
                if tries == MAX_TRIES or info.is_missing:
                    await self._diagnose(job, "drive", str(error))
                    break
            await asyncio.sleep(self._poll_s)
        return True

    async def _deliver_empty(self, job: _Job) -> None:
        self._finish(job, await self._movers.copy(job.read, job.path))

    async def _diagnose(self, job: _Job, cause: _Cause, detail: str) -> None:
        info = await self._client.locate(job.path)
        if info.is_missing:
            self._fail(job, "missing", f"{job.path}: {info.error or info.locality}")
        elif info.locality == "UNAVAILABLE" and cause == "media":  # else it may be a disk server
            self._fail(job, "cartridge", f"{job.path} is {info.locality}: {detail}")
        else:
            self._fail(job, cause, f"{job.path}: {detail}")

    def _drop_unwanted(self, visit: _Visit) -> None:
        unwanted = [job for job in visit.waiting if job.unwanted]
        if unwanted:
            visit.waiting = deque(job for job in visit.waiting if not job.unwanted)
            for job in unwanted:
                self._fail(job, "taken_back")

    def _fail(self, job: _Job, cause: _Cause, detail: str = "") -> None:
        self._finish(job, ReadFailure(job.read.copy, cause, detail))

    def _finish(self, job: _Job, failure: ReadFailure | None) -> None:
        """The site has made its own retries on other mounts, so a failure ends no visit here."""
        del self._jobs[job.read.copy]
        if failure:
            self._events.add("undelivered", failure.copy)
            self._send(TapeReport(failed=[failure]))

    async def _expire_inherited(self) -> None:
        await self._greeted.wait()
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(self._stopping.wait(), INHERIT_S)
        self._busy += 1
        spare, self._inherited = self._inherited, {}
        for request, holds in by_request(itertools.chain(*spare.values())).items():
            files = await self._cancel(request, holds)
            for hold in holds:
                self._let_go(hold, files.get(hold.path))
        self._busy -= 1


def _news(
    file: schema.FileStatus | None,
) -> Literal["queued", "started", "on_disk", "gone", "failed"]:
    if file is None or file.state in ("CANCELLED", "CANCELED"):
        return "gone"
    if file.on_disk or file.state == "COMPLETED":
        return "on_disk"
    if file.error and file.error.startswith(schema.NOT_REQUESTED):
        return "gone"
    if file.state == "FAILED" or (file.error and file.state is None):
        return "failed"
    return "started" if file.state == "STARTED" else "queued"
