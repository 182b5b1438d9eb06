"""A site's tape system as the leader's tape service: stage, poll, copy, verify, release.

A visit takes one of the drives that we may use, and one task then makes all its calls in turn, so
that a poll never races with a cancel. Which real drive serves it is the site's affair. A visit
that gets nothing for long is overdue: it gives up its drive, and its requests are still watched.
"""

import asyncio
import contextlib
import itertools
import logging
import math
import time
from collections import deque
from collections.abc import Iterable
from typing import Literal

import msgspec

from carousel.config import RestConfig
from carousel.errors import TooLarge
from carousel.eventlog import EventLog
from carousel.protocol.tape import (
    MAX_NAMED,
    Drive,
    Obstacle,
    Read,
    ReadFailure,
    Recall,
    TapeHello,
    TapeReport,
)
from carousel.tape.backend import Send, hello_of, wait_until
from carousel.tape.machine import timing_of
from carousel.tape.rest import schema
from carousel.tape.rest.client import Refused, ReplyLost, SiteClient
from carousel.tape.rest.download import SourceBroke
from carousel.tape.rest.health import Finding, Health
from carousel.tape.rest.holds import Hold, Holds, by_request
from carousel.tape.rest.movers import Movers
from carousel.tape.rest.record import Record

log = logging.getLogger(__name__)

MAX_TRIES = 4  # stage calls for one read, and downloads of one staged file
MAX_UNLISTED_POLLS = 10  # a site may take a moment to list a new request; then it has lost it
COPIES_PER_DRIVE = 4
FULL_POLL_EVERY = 10  # the polls between stop at the oldest request that is still unfinished
TOP_UP_SHARE = 0.25  # a short request waits until it would add this much to the site's queue
EARLY_SHARE = 0.9  # of the estimated time to a file, after which polling for it starts
INHERIT_S = 10.0  # from the first leader, until holds from before a restart are given up
# Beyond twice what the next file should take, a visit is overdue after so many polls: more for its
# first file, which may wait for a drive at the site.
PATIENCE_POLLS, FIRST_PATIENCE_POLLS = 10, 60
MAX_PATIENCE_DOUBLINGS = 4  # one each time that as many visits as drives were overdue in a row
OVERDUE_SHARE = 1 / 2  # of `staged_bytes`: overdue requests past this are cancelled

_Cause = Literal["taken_back", "node", "drive", "media", "cartridge", "missing"]


class _Job(msgspec.Struct, eq=False):
    read: Read
    path: str
    visit: "_Visit"
    stages: int = 0
    unlisted_polls: int = 0
    unwanted: bool = False
    started: bool = False  # the site says that its read has begun
    overdue: bool = False
    crowded_out: bool = False  # overdue, and its request is to be cancelled for lack of room


class _Visit:
    def __init__(self, number: int, cartridge: str) -> None:
        self.id, self.cartridge = number, cartridge
        self.last, self.linger_s = False, 0.0
        self.waiting: deque[_Job] = deque()
        self.requested: dict[Hold, _Job] = {}  # and not yet seen on the site's disk
        self.wake = asyncio.Event()
        self.since_s = self.progress_s = self.polled_s = time.monotonic()
        self.patient_from_s = self.since_s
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
        self._health = Health(client, self._poll_s, self._health_changed)
        self._overdue: dict[_Visit, None] = {}
        self._overdue_in_a_row = 0
        self._blocked: dict[_Job, str] = {}  # staged, and their download has failed: why
        self._reported: list[Obstacle] = []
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
        hello = hello_of(
            self._timing,
            self._describe_all(),
            {visit.id: visit.cartridge for visit in self._visits.values()},
            ((job.visit.id, job.visit.cartridge, job.read) for job in self._jobs.values()),
            self._send,
        )
        hello.obstacles = self._reported = self._obstacles()
        return hello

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
                self._start_copy(job, None, named=False)
        visit.wake.set()
        self._assign()
        if self._client.troubles or self._health.failing:
            self._client.changed.set()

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
                visit.since_s = visit.progress_s = visit.patient_from_s = time.monotonic()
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
        down = False
        while await self._client.changed.wait():
            self._client.changed.clear()
            if down != self._client.down:
                down = self._client.down
                if down:  # a 403 that shrank the requests was not about their size
                    self._request_files = self._config.request_files
                self._renew_patience()
                self._send(TapeReport(drives=self._describe_all()))
            self._report_obstacles()
            await asyncio.sleep(self._poll_s / 4)

    def _health_changed(self) -> None:
        if self._health.failing:
            log.warning("the site fails every file: %s", self._health.detail)
        self._renew_patience()
        self._wake_starved()
        self._client.changed.set()

    def _renew_patience(self) -> None:
        for visit in filter(None, self._drives):
            visit.patient_from_s = time.monotonic()

    def _report_obstacles(self) -> None:
        if (obstacles := self._obstacles()) != self._reported:
            self._reported = obstacles
            self._send(TapeReport(obstacles=obstacles))

    def _obstacles(self) -> list[Obstacle]:
        names, health = _names(self._jobs.values()), self._health
        found = [
            Obstacle(*trouble, names) for trouble in dict(self._client.troubles.values()).items()
        ]
        if health.failing and self._jobs:
            found.append(Obstacle("failing", health.detail, names))
        if overdue := {h: job for visit in self._overdue for h, job in visit.requested.items()}:
            hold, job = next(iter(overdue.items()))
            detail = f"ask it about request {hold.request}, for cartridge {job.visit.cartridge}"
            copies = [job.read.copy for job in overdue.values()]
            found.append(Obstacle("overdue", detail, _names(overdue.values()), copies))
        if blocked := self._blocked:
            detail, copies = next(iter(blocked.values())), [job.read.copy for job in blocked]
            found.append(Obstacle("download", detail, _names(blocked), copies))
        return found

    async def _serve(self, visit: _Visit, drive: int) -> None:
        await self._discovered.wait()
        while True:
            visit.wake.clear()
            await self._cancel_unwanted(visit)
            while batch := self._next_batch(visit):
                await self._stage(visit, batch)
            if await _woken_before(visit, self._due_s(visit)):
                continue
            if not visit.requested and not visit.waiting:
                break
            progress = visit.patient_from_s
            late = time.monotonic() > progress + self._patience_s(visit)
            if visit.requested and time.monotonic() >= self._poll_due_s(visit):
                await self._poll(visit, whole=late)
            elif visit.requested or not self._health.failing:
                continue
            if late and visit.patient_from_s == progress:
                self._set_aside(visit)
                break
        del self._visits[visit.id]
        self._drives[drive], self._idle_since_s[drive] = None, time.monotonic()
        self._send(TapeReport(ended=[visit.id], drives=[self._describe(drive)]))
        self._assign()

    def _due_s(self, visit: _Visit) -> float:
        if self._stopping.is_set():
            return math.inf
        if visit.requested:
            return self._poll_due_s(visit)
        if visit.waiting and self._health.failing:
            return max(self._health.probe_at_s, time.monotonic() + self._poll_s / 4)
        if visit.waiting:
            return math.inf
        return -math.inf if visit.last else visit.progress_s + visit.linger_s

    def _patience_s(self, visit: _Visit) -> float:
        size = max((hold.size for hold in visit.requested), default=0)
        work_s = self._timing.mount_s + size / self._timing.drive_bytes_per_s
        polls = PATIENCE_POLLS if visit.files else FIRST_PATIENCE_POLLS
        doublings = min(self._overdue_in_a_row // len(self._drives), MAX_PATIENCE_DOUBLINGS)
        return (2 * work_s + polls * self._poll_s) * (1 << doublings)

    def _set_aside(self, visit: _Visit) -> None:
        """The requests keep their place in the site's queue, as far as there is room for them."""
        self._overdue_in_a_row += 1
        room_bytes = OVERDUE_SHARE * self._config.staged_bytes
        room_bytes -= sum(hold.size for other in self._overdue for hold in other.requested)
        for hold, job in visit.requested.items():
            log.warning("the site is overdue with %s, in request %s", hold.path, hold.request)
            room_bytes -= hold.size
            job.overdue, job.crowded_out = True, room_bytes < 0
        self._overdue[visit] = None
        self._report_obstacles()
        while visit.waiting:
            self._fail(visit.waiting.popleft(), "taken_back")
        self._tasks.create_task(self._watch(visit))

    async def _watch(self, visit: _Visit) -> None:
        polls = 1
        while visit.requested and not self._stopping.is_set():
            visit.wake.clear()
            await self._cancel_unwanted(visit)
            due_s = visit.polled_s + self._health.pause_s(polls)
            if visit.requested and not await _woken_before(visit, due_s):
                files = visit.files
                await self._poll(visit, whole=True)
                polls = polls + 1 if visit.files == files else 1
            self._client.changed.set()
        del self._overdue[visit]

    def _wake_starved(self) -> None:
        for visit in self._drives:
            if visit and visit.waiting:
                visit.wake.set()

    def _next_batch(self, visit: _Visit) -> list[_Job]:
        """The next files in order that fit the limit, of which each busy drive has a share."""
        self._adopt(visit)
        most_files, probing = self._request_files, self._health.failing
        if probing:
            most_files = int(time.monotonic() >= self._health.probe_at_s)
        enough = min(most_files, TOP_UP_SHARE * len(visit.requested))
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
        for job in itertools.islice(visit.waiting, most_files):
            room_bytes -= job.read.size
            if room_bytes < 0 or job.path in batch or job.path in self._inherited:
                break
            batch[job.path] = job
        if len(batch) < min(enough, len(visit.waiting)):
            return []
        if batch and probing:
            self._health.probed()
        elif batch and not visit.requested:
            visit.patient_from_s = time.monotonic()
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
            await self._client.locate([batch[0].path])
            self._health.failed(str(error))
            await self._pause(self._poll_s)
            for job in reversed(batch):
                await self._stage_again(job, str(error))
        else:
            visit.requested.update(zip(holds, batch, strict=True))
        finally:
            self._busy -= 1
        self._drop_unwanted(visit)

    async def _stage_again(self, job: _Job, why: str) -> None:
        job.stages += not self._health.failing
        job.started = job.overdue = job.crowded_out = False
        job.unlisted_polls = 0
        if job.unwanted:
            self._fail(job, "taken_back")
        elif job.stages >= MAX_TRIES:
            await self._diagnose(job, "drive", f"gave up after {job.stages} tries: {why}")
        else:
            ended = job.visit.id not in self._visits
            visit = job.visit = self._visit(job.visit.id, job.visit.cartridge)
            visit.last |= ended
            if self._health.failing:  # the next probe tries another file
                visit.waiting.append(job)
            else:
                visit.waiting.appendleft(job)
            visit.wake.set()
            self._assign()

    def _poll_due_s(self, visit: _Visit) -> float:
        """No poll is spent while the next file cannot be there yet."""
        expected_s = next(iter(visit.requested)).size / self._timing.drive_bytes_per_s
        if not visit.files:
            expected_s += self._timing.mount_s
        early_s = visit.progress_s + EARLY_SHARE * expected_s - self._poll_s
        polls = MAX_TRIES if self._health.failing else 1
        return max(early_s, visit.polled_s + polls * self._poll_s)

    async def _poll(self, visit: _Visit, whole: bool) -> None:
        visit.polls, visit.polled_s = visit.polls + 1, time.monotonic()
        whole = whole or not visit.polls % FULL_POLL_EVERY
        for request, holds in by_request(visit.requested).items():
            if (files := await self._look(request, holds)) is not None:
                for hold in holds:
                    await self._learn(visit, hold, files.get(hold.path), cancelled=False)
            if not whole and any(hold in visit.requested for hold in holds):
                break

    async def _look(self, request: str, holds: list[Hold]) -> dict[str, schema.FileStatus] | None:
        """None without news. To a token that it refuses, EOS shows every file as failed."""
        files = await self._client.poll(request)
        news = {path: schema.news(file) for path, file in (files or {}).items() if not file.state}
        if failed := [hold.path for hold in holds if news.get(hold.path) == "failed"]:
            if "on_disk" in news.values():
                return files
            if (await self._inquire(failed[0])).verdict == "blind":
                return None
            return await self._client.poll(request)  # the token may have been renewed since
        return files

    async def _cancel_unwanted(self, visit: _Visit) -> None:
        unwanted = [
            hold
            for hold, job in visit.requested.items()
            if job.crowded_out or (job.unwanted and (job.overdue or not job.started))
        ]
        for request, holds in by_request(unwanted).items():
            if (files := await self._cancel(request, holds)) is not None:
                for hold in holds:
                    await self._learn(visit, hold, files.get(hold.path), cancelled=True)
            else:
                for hold in holds:
                    self._give_back(visit.requested.pop(hold))
                self._tasks.create_task(self._abandon(request, holds))

    async def _cancel(self, request: str, holds: list[Hold]) -> dict[str, schema.FileStatus] | None:
        await self._client.cancel(request, [hold.path for hold in holds])
        return await self._look(request, holds)

    async def _abandon(self, request: str, holds: list[Hold]) -> None:
        """Undo holds that no read needs, once the site says where they stand."""
        for tries in itertools.count(1):
            self._busy += 1
            files = await self._cancel(request, holds)
            self._busy -= 1
            if files is not None:
                for hold in holds:
                    self._let_go(hold, files.get(hold.path))
                return
            await asyncio.sleep(self._health.pause_s(tries))

    def _give_back(self, job: _Job) -> None:
        if job.unwanted:
            self._fail(job, "taken_back")
        else:
            self._fail(job, "drive", f"the site is long overdue with {job.path}")

    async def _learn(
        self, visit: _Visit, hold: Hold, file: schema.FileStatus | None, cancelled: bool
    ) -> None:
        job, news = visit.requested[hold], schema.news(file)
        job.started = news == "started"
        job.unlisted_polls = 0 if file else job.unlisted_polls + 1
        patient = news in ("queued", "started") or 0 < job.unlisted_polls < MAX_UNLISTED_POLLS
        if patient and not cancelled:
            return
        del visit.requested[hold]
        if news == "on_disk":
            visit.files, visit.bytes = visit.files + 1, visit.bytes + hold.size
            visit.progress_s = visit.patient_from_s = time.monotonic()
            self._overdue_in_a_row = 0
            self._health.seen(job.path)
            self._start_copy(job, hold, named=bool(file and file.state))
            return
        self._let_go(hold, file)
        if cancelled:
            self._give_back(job)
        elif news == "gone":
            await self._stage_again(job, "the site dropped or evicted it")
        else:
            await self._diagnose(job, "media", (file and file.error) or "the site failed its read")

    def _let_go(self, hold: Hold, file: schema.FileStatus | None) -> None:
        if file is None:
            self._holds.doubt([hold], "request_lost", f"request {hold.request} does not list it")
        elif file.needs_release:
            self._holds.release(hold)
        else:
            self._holds.drop([hold])

    def _start_copy(self, job: _Job, hold: Hold | None, named: bool) -> None:
        self._busy += 1
        self._tasks.create_task(self._copy(job, hold, named))

    async def _copy(self, job: _Job, hold: Hold | None, named: bool) -> None:
        """A hold that is not `named` after our request is a count, which eviction has wiped."""
        await self._discovered.wait()
        evicted = not await self._try_copying(job)
        if self._blocked.pop(job, None):
            self._client.changed.set()
        if hold and evicted and not named:
            self._holds.drop([hold])
        elif hold:
            self._holds.release(hold)
        if evicted:
            self._health.failed(why := f"the site evicted {job.path} before it was copied")
            await self._stage_again(job, why)
        self._busy -= 1

    async def _try_copying(self, job: _Job) -> bool:
        """False if the file has left the site's disk; otherwise the job is over, well or not.

        While every download fails, the file keeps its pin, unless a probe needs the room.
        """
        for tries in itertools.count(1):
            try:
                async with self._copy_slots:
                    self._copied(job, await self._movers.copy(job.read, job.path))
                break
            except SourceBroke as error:
                broke = error
            self._blocked[job] = str(broke)
            self._client.changed.set()
            found = await self._inquire(job.path)
            if found.locality == "TAPE" and job.read.size:
                return False
            if tries == 1 and found.verdict in ("known", "unclear"):
                log.warning("a download failed: %s", broke)
                self._health.failed(str(broke))
            waits = self._health.failing and self._holds.free_bytes >= job.read.size
            if job.unwanted:
                self._fail(job, "taken_back")
            elif found.verdict == "missing":
                self._fail(job, "missing", f"{job.path}: {found.detail}")
            elif tries >= MAX_TRIES and not waits:
                blamed = broke.status in (403, 404) and not self._health.failing
                self._fail(job, "media" if blamed else "drive", str(broke))
            else:
                await asyncio.sleep(self._health.pause_s(tries))
                continue
            break
        return True

    def _copied(self, job: _Job, failure: ReadFailure | None) -> None:
        if failure and failure.cause == "drive":
            self._health.failed(failure.detail)
        else:
            self._health.served()
        self._finish(job, failure)

    async def _inquire(self, path: str) -> Finding:
        return await self._health.inquire(path, (job.path for job in self._jobs.values()))

    async def _diagnose(self, job: _Job, cause: _Cause, detail: str) -> None:
        """The site has not staged the file. Nothing is blamed while it fails every file."""
        found = await self._inquire(job.path)
        if found.verdict == "missing":
            self._fail(job, "missing", f"{job.path}: {found.detail}")
            return
        if cause == "media" and found.verdict != "blind":
            self._health.failed(f"{job.path}: {detail}")
        if self._health.failing:
            job.stages = 0
            await self._stage_again(job, detail)
        elif found.detail:  # its namespace has trouble
            self._fail(job, "drive", f"{job.path}: {found.detail}")
        elif found.locality == "UNAVAILABLE" and cause == "media":  # else it may be a disk server
            self._fail(job, "cartridge", f"{job.path} is {found.locality}: {detail}")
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
        if self._reported:
            self._client.changed.set()
        if failure:
            self._events.add("undelivered", failure.copy)
            self._send(TapeReport(failed=[failure]))

    async def _pause(self, pause_s: float) -> None:
        """Or until a stop."""
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(self._stopping.wait(), pause_s)

    async def _expire_inherited(self) -> None:
        await self._greeted.wait()
        await self._pause(INHERIT_S)
        spare, self._inherited = self._inherited, {}
        for request, holds in by_request(itertools.chain(*spare.values())).items():
            self._tasks.create_task(self._abandon(request, holds))
        self._wake_starved()


def _names(jobs: Iterable[_Job]) -> list[str]:
    return [job.read.path for job in itertools.islice(jobs, MAX_NAMED)]


async def _woken_before(visit: _Visit, due_s: float) -> bool:
    if (wait_s := due_s - time.monotonic()) <= 0:
        return False
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(None if wait_s == math.inf else wait_s):
            await visit.wake.wait()
    return visit.wake.is_set()
