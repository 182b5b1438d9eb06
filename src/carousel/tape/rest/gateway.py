"""A site's tape system as the leader's tape service: stage, poll, copy, verify, release.

One task makes all the calls of a visit in turn, so that a poll never races with a cancel. A visit
that gets nothing for long is overdue: it ends, and its requests are still watched.
"""

import asyncio
import contextlib
import itertools
import logging
import math
import time
from collections import Counter, deque
from collections.abc import Iterable
from typing import Literal, NamedTuple

from carousel.config import RestConfig
from carousel.errors import TooLarge
from carousel.eventlog import EventLog
from carousel.protocol.tape import (
    MAX_NAMED,
    Obstacle,
    ReadFailure,
    Recall,
    Sample,
    TapeHello,
    TapeReport,
)
from carousel.storage.client import SourceBroke
from carousel.tape.backend import Send, hello_of, wait_until
from carousel.tape.machine import timing_of
from carousel.tape.rest import schema
from carousel.tape.rest.client import Refused, ReplyLost, SiteClient
from carousel.tape.rest.copying import Copier, fetcher
from carousel.tape.rest.health import FAILURES_IN_A_ROW, Finding, Health
from carousel.tape.rest.holds import Hold, Holds, by_request
from carousel.tape.rest.record import Record
from carousel.tape.rest.turns import Job, Turns, Visit
from carousel.tape.rest.witness import Witness

log = logging.getLogger(__name__)

MAX_TRIES = 4  # stage calls for one read, and downloads of one staged file
MAX_UNLISTED_POLLS = 10  # a site may take a moment to list a new request; then it has lost it
MAX_SHUNNED_POLLS = 10  # it has also lost one whose polls it fails, while it answers others
FULL_POLL_EVERY = 10  # the polls between stop at the oldest request that is still unfinished
TOP_UP_FRACTION = 0.25  # a short request waits until it would add this much to the site's queue
INHERIT_S = 10.0  # from the first leader, until holds from before a restart are given up
GRACE_POLLS = 2  # after a failure, in which another file may show that the site works
RETEST_POLLS = 60  # between two tests of a failing site, while refused downloads wait for it
OVERDUE_FRACTION = 1 / 2  # of `staged_bytes`: overdue requests past this are cancelled
_UNTESTED = (
    ". No other file has been found that is only on tape, so an outage cannot be told from bad "
    "files. If these are bad, abandon their tasks"
)

_Cause = Literal["taken_back", "node", "drive", "media", "cartridge", "missing"]


class _Charge(NamedTuple):
    """A failure that counts against a file, unless the whole site turns out to be at fault."""

    cause: _Cause
    detail: str
    download: bool  # or else it was not staged
    in_doubt: bool  # the site was failing every file, so it takes proof that it works
    came_wrong: bool = False  # so its node has dropped it, and the leader takes the read back
    denied: bool = False  # its node could download it and the gateway cannot, so tests say little


class Gateway:
    def __init__(
        self,
        config: RestConfig,
        client: SiteClient,
        record: Record,
        events: EventLog,
        copier: Copier,
        send: Send,
        tasks: asyncio.TaskGroup,
    ) -> None:
        self._config, self._client, self._events = config, client, events
        self._copier, self._send, self._tasks = copier, send, tasks
        self._timing = timing_of(config, config.time_scale, config.size_scale)
        self._poll_s = config.poll_s / config.time_scale
        self._request_files = config.request_files
        self._turns = Turns(config, self._timing, send, self._begin)
        self._holds = Holds(client, record, config.staged_bytes, self._turns.wake_starved)
        self._health = Health(client, self._poll_s, self._health_changed)
        self._witness = Witness(config, client, self._holds, self._abandon, tasks)
        self._suspects: dict[Job, _Charge] = {}
        self._accused = asyncio.Event()
        self._retest_due, self._retested_s = False, -math.inf
        self._overdue: dict[Visit, None] = {}
        self._blocked: dict[Job, str] = {}  # staged, and their download has failed: why
        self._shunned = Counter[str]()  # by request: such polls in a row
        self._poll_failed = False
        self._reported: list[Obstacle] = []
        self._inherited: dict[str, list[Hold]] = {}
        for hold in self._holds.inherited:
            self._inherited.setdefault(hold.path, []).append(hold)
        self._jobs: dict[int, Job] = {}
        self._discovered, self._greeted = asyncio.Event(), asyncio.Event()
        self._busy = 0  # stage calls and copies under way, which a stop waits for
        self._stopping = asyncio.Event()

    def hello(self) -> TapeHello:
        self._greeted.set()
        hello = hello_of(
            self._timing,
            self._turns.describe(),
            {visit.id: visit.cartridge for visit in self._turns.visits.values()},
            ((job.visit.id, job.visit.cartridge, job.read) for job in self._jobs.values()),
            self._send,
        )
        hello.obstacles = self._reported = self._obstacles()
        return hello

    def recall(self, order: Recall) -> None:
        if order.last and not order.reads and order.visit not in self._turns.visits:
            return
        if all(job.overdue for job in self._jobs.values()):
            self._witness.rested = True
        visit = self._turns.visit(order.visit, order.cartridge)
        visit.last, visit.linger_s = order.last, order.linger_s
        for read in order.reads:
            if read.copy in self._jobs:
                continue
            job = self._jobs[read.copy] = Job(read, self._client.path_of(read.path), visit)
            if read.size > self._config.staged_bytes:
                self._fail(job, "missing", f"{read.size} bytes are more than [tape] staged_bytes")
            elif read.size:
                visit.waiting.append(job)
            else:  # sites refuse to stage an empty file
                self._start_copy(job, None, named=False)
        visit.wake.set()
        self._turns.assign()
        if self._client.troubles or self._health.failing:
            self._client.changed.set()

    def keep_off(self, cartridges: Iterable[str]) -> None:
        self._witness.on_hold = frozenset(cartridges)

    def test_with(self, files: Iterable[Sample]) -> None:
        self._witness.take_samples(files)

    def take_back(self, copies: Iterable[int]) -> None:
        jobs = [self._jobs[copy] for copy in copies if copy in self._jobs]
        for job in jobs:
            job.unwanted = True
            if (charge := self._suspects.get(job)) and not charge.came_wrong:
                del self._suspects[job]
                self._fail(job, "taken_back")
        for visit in {job.visit for job in jobs}:
            self._drop_unwanted(visit)
            visit.wake.set()
            if self._turns.visits.get(visit.id) is visit and not (visit.begun or visit.waiting):
                self._turns.end(visit)

    async def run(self) -> None:
        self._tasks.create_task(self._report_outages())
        await self._client.discover()
        self._discovered.set()
        self._tasks.create_task(self._expire_inherited())
        self._tasks.create_task(self._judge())
        self._tasks.create_task(self._watch_written_off())
        await self._holds.run(self._poll_s / 4, self._tasks)

    async def stop(self) -> None:
        """Requests stay at the site and in the record, for the next start to take over."""
        self._stopping.set()
        await wait_until(lambda: not (self._busy or self._inherited) and self._holds.settled)

    async def _report_outages(self) -> None:
        while await self._client.changed.wait():
            self._client.changed.clear()
            if self._turns.down != self._client.down:
                self._turns.down = self._client.down
                if self._turns.down:  # a 403 that shrank the requests was not about their size
                    self._request_files = self._config.request_files
                self._turns.renew_patience()
                self._send(TapeReport(drives=self._turns.describe()))
            self._report_obstacles()
            await asyncio.sleep(self._poll_s / 4)

    def _health_changed(self) -> None:
        if self._health.failing:
            log.warning("the site fails every file: %s", self._health.detail)
        self._turns.renew_patience()
        self._turns.wake_starved()
        self._client.changed.set()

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
            detail = health.detail + _UNTESTED * self._witness.at_a_loss
            found.append(Obstacle("failing", detail, names))
        if overdue := {h: job for visit in self._overdue for h, job in visit.requested.items()}:
            hold, job = next(iter(overdue.items()))
            detail = f"ask it about request {hold.request}, for cartridge {job.visit.cartridge}"
            copies = [job.read.copy for job in overdue.values()]
            found.append(Obstacle("overdue", detail, _names(overdue.values()), copies))
        if blocked := self._blocked:
            detail, copies = next(iter(blocked.values())), [job.read.copy for job in blocked]
            found.append(Obstacle("download", detail, _names(blocked), copies))
        return found

    def _begin(self, visit: Visit) -> None:
        self._tasks.create_task(self._serve(visit))

    async def _serve(self, visit: Visit) -> None:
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
            late = self._turns.is_overdue(visit)
            if visit.requested and time.monotonic() >= self._poll_due_s(visit):
                await self._poll(visit, whole=late)
                self._turns.polled(visit)
            elif visit.requested or not self._health.failing:
                continue
            if late and self._turns.is_overdue(visit):
                self._set_aside(visit)
                break
        self._turns.end(visit)

    def _due_s(self, visit: Visit) -> float:
        if self._stopping.is_set():
            return math.inf
        if visit.requested:
            return self._poll_due_s(visit)
        if visit.waiting and self._health.failing:
            return max(self._health.probe_at_s, time.monotonic() + self._poll_s / 4)
        if visit.waiting:
            return math.inf
        return -math.inf if visit.last else visit.progress_s + visit.linger_s

    def _set_aside(self, visit: Visit) -> None:
        """The requests keep their place in the site's queue, as far as there is room for them."""
        self._turns.overdue_in_a_row += 1
        room_bytes = OVERDUE_FRACTION * self._config.staged_bytes
        room_bytes -= sum(other.requested_bytes for other in self._overdue)
        for hold, job in visit.requested.items():
            log.warning("the site is overdue with %s, in request %s", hold.path, hold.request)
            room_bytes -= hold.size
            job.overdue, job.crowded_out = True, room_bytes < 0
        self._overdue[visit] = None
        self._report_obstacles()
        while visit.waiting:
            self._fail(visit.waiting.popleft(), "taken_back")
        self._tasks.create_task(self._watch(visit))

    async def _watch(self, visit: Visit) -> None:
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

    def _next_batch(self, visit: Visit) -> list[Job]:
        """The next files in order that fit the limit, of which each visit has a share."""
        self._adopt(visit)
        if not visit.waiting or self._stopping.is_set():
            return []
        most_files, probing = self._request_files, self._health.failing
        if probing:
            most_files = int(time.monotonic() >= self._health.probe_at_s)
        free_bytes = self._holds.free_bytes - self._witness.awaited_bytes
        least_bytes, share_bytes, most_bytes = self._turns.room(visit, free_bytes)
        batch: dict[str, Job] = {}
        size_bytes = 0
        for job in itertools.islice(visit.waiting, most_files):
            if size_bytes >= least_bytes and size_bytes + job.read.size > share_bytes:
                break
            if size_bytes + job.read.size > most_bytes:
                break
            if job.path in batch or job.path in self._inherited:
                break
            batch[job.path], size_bytes = job, size_bytes + job.read.size
        enough = min(most_files, TOP_UP_FRACTION * len(visit.requested))
        completes = 0 < least_bytes <= size_bytes or (
            visit.last and len(batch) == len(visit.waiting)
        )
        if len(batch) < enough and not completes:
            return []
        if batch and probing:
            self._health.probed()
        return [visit.waiting.popleft() for _ in batch]

    def _adopt(self, visit: Visit) -> None:
        """A file requested before a restart keeps its place in the site's queue."""
        while visit.waiting and (holds := self._inherited.get(visit.waiting[0].path)):
            job = visit.requested[holds.pop()] = visit.waiting.popleft()
            if not holds:
                del self._inherited[job.path]

    async def _stage(self, visit: Visit, batch: list[Job]) -> None:
        self._busy += 1
        try:
            holds = await self._holds.stage([(job.path, job.read.size) for job in batch])
        except TooLarge:
            self._request_files = min(self._request_files, len(batch) // 2)
            visit.waiting.extendleft(reversed(batch))
        except (Refused, ReplyLost) as error:
            if isinstance(error, Refused) and error.status == 403:  # so not for the size
                self._request_files = self._config.request_files
            # The site may be down. This call waits for it, so that an outage uses up no tries.
            await self._client.locate([batch[0].path])
            self._health.failed(str(error))
            await self._pause(self._poll_s)
            for job in reversed(batch):
                await self._stage_again(job, str(error))
        else:
            if not visit.requested and not self._health.failing:
                visit.patient_from_s = time.monotonic()
            visit.requested.update(zip(holds, batch, strict=True))
        finally:
            self._busy -= 1
        self._drop_unwanted(visit)

    async def _stage_again(self, job: Job, why: str) -> None:
        job.stages += not self._health.failing
        job.started = job.overdue = job.crowded_out = False
        job.unlisted_polls = 0
        if job.unwanted:
            self._fail(job, "taken_back")
        elif job.stages >= MAX_TRIES:
            await self._diagnose(job, "drive", f"gave up after {job.stages} tries: {why}")
        else:
            ended = job.visit.id not in self._turns.visits
            visit = job.visit = self._turns.visit(job.visit.id, job.visit.cartridge)
            visit.last |= ended
            if self._health.failing:  # the next probe tries another file
                visit.waiting.append(job)
            else:
                visit.waiting.appendleft(job)
            visit.wake.set()
            self._turns.assign()

    def _poll_due_s(self, visit: Visit) -> float:
        slowed_s = visit.polled_s + MAX_TRIES * self._poll_s if self._health.failing else 0
        return max(self._turns.poll_due_s(visit), slowed_s)

    async def _poll(self, visit: Visit, whole: bool) -> None:
        visit.polls, visit.polled_s = visit.polls + 1, time.monotonic()
        whole = whole or not visit.polls % FULL_POLL_EVERY
        for request, holds in by_request(visit.requested).items():
            if (files := await self._look(request, holds)) is not None:
                for hold in holds:
                    await self._learn(visit, hold, files.get(hold.path), cancelled=False)
                if not whole and any(hold in visit.requested for hold in holds):
                    break
            elif why := await self._write_off(request, holds):
                self._health.failed(why, len(holds))  # lest new requests pile up, if all fare so
                for job in [visit.requested.pop(hold) for hold in reversed(holds)]:
                    await self._stage_again(job, why)

    async def _write_off(self, request: str, holds: list[Hold]) -> str | None:
        """After a poll with no news. Says why, if the holds have been given up."""
        if not await self._client.shuns(request, [hold.path for hold in holds]):
            del self._shunned[request]
            return None
        self._shunned[request] += 1
        if self._shunned[request] < MAX_SHUNNED_POLLS:
            return None
        del self._shunned[request]
        why = f"the site keeps failing request {request}"
        self._holds.write_off(holds, "request_lost", why)
        return why

    async def _undo_revived(self) -> None:
        for request, holds in (await self._holds.revived()).items():
            self._tasks.create_task(self._abandon(request, holds))

    async def _watch_written_off(self) -> None:
        while not self._stopping.is_set():
            await self._undo_revived()
            await self._pause(FULL_POLL_EVERY * self._poll_s)

    async def _look(self, request: str, holds: list[Hold]) -> dict[str, schema.FileStatus] | None:
        """None without news. To a token that it refuses, EOS shows every file as failed."""
        if (files := await self._client.poll(request)) is None:
            self._poll_failed = True
            return None
        del self._shunned[request]
        if self._poll_failed:  # an outage may have ended: count its holds before more is staged
            self._poll_failed = False
            await self._undo_revived()
        news = {path: schema.news(file) for path, file in files.items() if not file.state}
        if failed := [hold.path for hold in holds if news.get(hold.path) == "failed"]:
            if "on_disk" in news.values():
                return files
            if (await self._inquire(failed[0])).verdict == "blind":
                return None
            return await self._client.poll(request)  # the token may have been renewed since
        return files

    async def _cancel_unwanted(self, visit: Visit) -> None:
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
        """None without news, or while the site may still stage some of them."""
        heard = await self._client.cancel(request, [hold.path for hold in holds])
        files = await self._look(request, holds)
        news = {schema.news(files[hold.path]) for hold in holds if files and hold.path in files}
        return files if heard or news.isdisjoint(("queued", "started")) else None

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
            if await self._write_off(request, holds):
                return
            await asyncio.sleep(self._health.pause_s(tries))

    def _give_back(self, job: Job) -> None:
        if job.unwanted:
            self._fail(job, "taken_back")
        else:
            self._fail(job, "drive", f"the site is long overdue with {job.path}")

    async def _learn(
        self, visit: Visit, hold: Hold, file: schema.FileStatus | None, cancelled: bool
    ) -> None:
        job, news = visit.requested[hold], schema.news(file)
        job.started = news == "started"
        job.unlisted_polls = 0 if file else job.unlisted_polls + 1
        patient = news in ("queued", "started") or 0 < job.unlisted_polls < MAX_UNLISTED_POLLS
        if patient and not cancelled:
            return
        del visit.requested[hold]
        if news == "on_disk":
            self._turns.served(visit, hold.size)
            self._health.seen(job.path)
            self._start_copy(job, hold, named=bool(file and file.state))
            await self._close_cases(job, download=False)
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

    def _start_copy(self, job: Job, hold: Hold | None, named: bool) -> None:
        self._busy += 1
        self._tasks.create_task(self._copy(job, hold, named))

    async def _copy(self, job: Job, hold: Hold | None, named: bool) -> None:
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

    async def _try_copying(self, job: Job) -> bool:
        """False if the file has left the site's disk; otherwise the job is over, well or not.

        While every download fails, the file keeps its pin, unless a probe needs the room.
        """
        began_s = time.monotonic()
        for tries in itertools.count(1):
            try:
                await self._copied(job, await self._copier.copy(job.read, job.path))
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
                await self._never_came(job, broke)
            else:
                due_s = max(began_s, self._retested_s) + RETEST_POLLS * self._poll_s
                if waits and broke.status in (403, 404) and time.monotonic() > due_s:
                    self._retest_due = True
                    self._accused.set()
                await asyncio.sleep(self._health.pause_s(tries))
                continue
            break
        return True

    async def _never_came(self, job: Job, broke: SourceBroke) -> None:
        if broke.status not in (403, 404):
            self._fail(job, "drive", str(broke))
        elif fetcher(job.read) and await self._witness.gets(job, whole=False):
            self._fail(job, "node", f"{broke}, though the site serves it to the tape service")
        else:
            await self._accuse(job, _Charge("media", str(broke), True, self._health.failing))

    async def _copied(self, job: Job, failure: ReadFailure | None) -> None:
        if failure and failure.cause in ("media", "missing"):
            await self._came_wrong(job, failure)
            return
        if failure and failure.cause == "drive":
            self._health.failed(failure.detail)
        else:
            self._health.served()
        self._finish(job, failure)
        if not failure:
            self._witness.served(job)
            await self._close_cases(job, download=True)

    async def _came_wrong(self, job: Job, failure: ReadFailure) -> None:
        """Wrong entries may be any number, so these failures are not counted against the site."""
        if await self._client.serves_any_name(job.path):
            detail = f"it answers every download with some other page: {failure.detail}"
            self._health.failed(detail, FAILURES_IN_A_ROW)
            self._fail(job, "drive", detail)
        elif (node := fetcher(job.read)) and await self._witness.gets(job, whole=True):
            detail = f"on storage node {node}, {failure.detail}, though the tape service gets it"
            self._health.failed(detail)
            self._fail(job, "node", detail)
        elif self._witness.knows_any:
            denied = bool(node) and await self._client.denies(job.path)
            charge = _Charge(failure.cause, failure.detail, True, in_doubt=False, came_wrong=True)
            await self._accuse(job, charge._replace(denied=denied))
        else:  # a sample's entry may be as wrong as this one
            self._health.served()
            self._fail(job, failure.cause, failure.detail)

    async def _accuse(self, job: Job, charge: _Charge) -> None:
        wanted = charge.came_wrong or not job.unwanted
        if charge.came_wrong and any(other.path == job.path for other in self._suspects):
            self._fail(job, "taken_back")  # or one test would count as several bad reads
        elif (self._witness.knows_any or self._witness.samples) and wanted:
            self._suspects[job] = charge
            self._accused.set()
        else:
            await self._sentence(job, charge, None)

    async def _judge(self) -> None:
        """Only if the site serves no other file meanwhile is it asked for a sound one."""
        while await self._accused.wait():
            self._accused.clear()
            self._send(TapeReport(wants_samples=True))
            await self._pause(GRACE_POLLS * self._poll_s)
            for download in (False, True):
                await self._hear(
                    {j: c for j, c in self._suspects.items() if c.download is download}
                )
            if self._retest_due:
                await self._retest()
                self._retest_due, self._retested_s = False, time.monotonic()

    async def _retest(self) -> None:
        """If only refused files are wanted, none of them can show that an outage is over. This
        test blames no file. A site that has served none, and failed no test, is left alone.
        """

        def is_wanted() -> bool:
            stuck = self._health.failing and bool(self._blocked)
            return stuck and not self._suspects and not self._stopping.is_set()

        async def wait() -> bool:
            await self._pause(self._poll_s)
            return is_wanted()

        if is_wanted() and (self._health.proven or self._witness.knows_any):
            self._busy += 1
            if await self._witness.ask(list(self._blocked), True, wait, denied=False):
                self._health.served()
            self._busy -= 1
            self._turns.wake_starved()

    async def _hear(self, cases: dict[Job, _Charge]) -> None:
        def is_open(job: Job) -> bool:
            return self._suspects.get(job) is cases[job]

        async def wait() -> bool:
            await self._pause(self._poll_s)
            return any(map(is_open, cases)) and not self._stopping.is_set()

        if not cases or self._stopping.is_set():
            return
        first = next(iter(cases.values()))
        self._busy += 1
        denied = all(charge.denied for charge in cases.values())
        works = await self._witness.ask(cases, first.download, wait, denied)
        self._busy -= 1
        self._turns.wake_starved()
        self._client.changed.set()
        if works:
            self._health.served()
        elif any(map(is_open, cases)):
            self._health.failed(first.detail, times=0)
            self._health.set_proven(works is False)
        for job in filter(is_open, cases):
            await self._sentence(job, self._suspects.pop(job), works)

    async def _close_cases(self, served: Job, download: bool) -> None:
        """The site has served another file since these failed. A download speaks only for those
        of the same machine, since the site may refuse another.
        """
        for job in [job for job, charge in self._suspects.items() if charge.download is download]:
            if download and fetcher(job.read) != fetcher(served.read):
                continue
            if charge := self._suspects.pop(job, None):
                await self._sentence(job, charge, None)

    async def _sentence(self, job: Job, charge: _Charge, site_works: bool | None) -> None:
        if site_works or (site_works is None and not charge.in_doubt):
            self._fail(job, charge.cause, charge.detail)
        elif charge.download:  # a copy that its node has begun needs a new number
            self._fail(job, "drive", charge.detail)
        else:
            job.stages = 0
            await self._stage_again(job, charge.detail)

    async def _inquire(self, path: str) -> Finding:
        return await self._health.inquire(path, (job.path for job in self._jobs.values()))

    async def _diagnose(self, job: Job, cause: _Cause, detail: str) -> None:
        """The site has not staged the file. Nothing is blamed while it fails every file."""
        found = await self._inquire(job.path)
        if found.verdict == "missing":
            self._fail(job, "missing", f"{job.path}: {found.detail}")
            return
        if cause == "media" and found.verdict != "blind":
            self._health.failed(f"{job.path}: {detail}")
        if cause == "media" and not found.detail:
            # Where the stage has not failed, a file may be unavailable for its disk server.
            why = f"{job.path}: {detail}"
            if found.locality == "UNAVAILABLE":
                cause, why = "cartridge", f"{job.path} is {found.locality}: {detail}"
            await self._accuse(job, _Charge(cause, why, False, self._health.failing))
        elif self._health.failing:
            job.stages = 0
            await self._stage_again(job, detail)
        elif found.detail:  # its namespace has trouble
            self._fail(job, "drive", f"{job.path}: {found.detail}")
        else:
            self._fail(job, cause, f"{job.path}: {detail}")

    def _drop_unwanted(self, visit: Visit) -> None:
        unwanted = [job for job in visit.waiting if job.unwanted]
        if unwanted:
            visit.waiting = deque(job for job in visit.waiting if not job.unwanted)
            for job in unwanted:
                self._fail(job, "taken_back")

    def _fail(self, job: Job, cause: _Cause, detail: str = "") -> None:
        self._finish(job, ReadFailure(job.read.copy, cause, detail))

    def _finish(self, job: Job, failure: ReadFailure | None) -> None:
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
        self._turns.wake_starved()


def _names(jobs: Iterable[Job]) -> list[str]:
    return [job.read.path for job in itertools.islice(jobs, MAX_NAMED)]


async def _woken_before(visit: Visit, due_s: float) -> bool:
    if (wait_s := due_s - time.monotonic()) <= 0:
        return False
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(None if wait_s == math.inf else wait_s):
            await visit.wake.wait()
    return visit.wake.is_set()
