"""A site's tape system as the leader's tape service: stage, poll, copy, verify, release.

One task makes all the calls of a visit in turn, so that a poll never races with a cancel. A visit
that gets nothing for long is overdue: it ends, and its requests are still watched.

The gateway never judges whether a file or the site is at fault. It reports each failure with the
site's own error, and the leader tries the file again.
"""

import asyncio
import contextlib
import itertools
import logging
import math
import time
from collections import deque
from collections.abc import Iterable
from http import HTTPStatus

from carousel.common.eventlog import EventLog
from carousel.config import GatewayConfig
from carousel.errors import TooLarge
from carousel.protocol.tape import (
    FAILURES_IN_A_ROW,
    MAX_NAMED,
    FailureCause,
    Obstacle,
    ReadFailure,
    Recall,
    TapeHello,
    TapeReport,
)
from carousel.tape.backend import Send, hello_of, wait_until
from carousel.tape.gateway.adapter import Adapter, Location, News, NotDone, Refused, ReplyLost
from carousel.tape.gateway.calls import Calls
from carousel.tape.gateway.copying import Copier
from carousel.tape.gateway.holds import PAUSES, Hold, Holds, by_request
from carousel.tape.gateway.record import Record
from carousel.tape.gateway.turns import Job, Turns, Visit
from carousel.tape.online_files import OnlineList
from carousel.tape.simulator.machine import timing_of
from carousel.transfer.wire import SourceBroke

log = logging.getLogger(__name__)

MAX_TRIES = 4  # stage calls for one read, and downloads of one staged file
MAX_SLOWED_TRIES = 8  # downloads while all fail, since giving a file up costs another recall
MAX_UNLISTED_POLLS = 10  # a site may take a moment to list a new request; then it has lost it
FULL_POLL_EVERY = 10  # the polls between stop at the oldest request that is still unfinished
TOP_UP_FRACTION = 0.25  # a short request waits until it would add this much to the site's queue
# A visit that has had so many copies under way ends only after the last. The leader gives up reads
# that come long after their visit's end, and would order them again behind the same queue.
BACKED_UP_COPIES, BACKED_UP_POLL_S = 256, 0.05
INHERIT_S = 10.0  # from the first leader, until holds from before a restart are given up
OVERDUE_FRACTION = 1 / 2  # of the bytes and the requests: overdue ones past this are cancelled
# Of `staged_bytes`: more for a cartridge whose uncancelled requests the site may yet serve in time.
TAKEN_BACK_FRACTION = 1 / 16
NEVER_STAGED = News("on_disk")


class Gateway:
    def __init__(
        self,
        config: GatewayConfig,
        site: Adapter,
        record: Record,
        events: EventLog,
        copier: Copier,
        send: Send,
        tasks: asyncio.TaskGroup,
        online: OnlineList | None = None,
    ) -> None:
        self._config, self._site, self._events = config, site, events
        self._copier, self._send, self._tasks = copier, send, tasks
        self._timing = timing_of(config, config.time_scale, config.size_scale)
        self._poll_s = config.poll_s / config.time_scale
        self._request_files = config.request_files
        self._calls = Calls(site, self._poll_s)
        self._turns = Turns(config, self._timing, send, self._begin)
        self._holds = Holds(config, self._calls, record, self._turns.wake_starved, tasks)
        self._failures: set[object] = set()  # the files and calls, since a file was last copied
        self._last_error = ""
        self._blocked: dict[Job, str] = {}  # staged, and their download has failed: why
        self._downloads_at_s = 0.0  # until then, the site has asked for none
        self._reported: list[Obstacle] = []
        self._inherited: dict[str, list[Hold]] = {}
        for hold in self._holds.inherited:
            self._inherited.setdefault(hold.path, []).append(hold)
        self._uncancelled: dict[str, dict[Hold, bool]] = {}  # by cartridge: whether it was overdue
        self._jobs: dict[int, Job] = {}
        self._connected, self._greeted = asyncio.Event(), asyncio.Event()
        self._busy = 0  # stage calls and copies under way, which a stop waits for
        self._stopping = asyncio.Event()
        self._online = online
        if online:
            online.on_change = self._online_changed

    def hello(self) -> TapeHello:
        self._greeted.set()
        hello = hello_of(
            self._timing,
            self._turns.describe(),
            {visit.id: (visit.cartridge, visit.last) for visit in self._turns.visits.values()},
            ((job.visit.id, job.visit.cartridge, job.read) for job in self._jobs.values()),
            self._send,
        )
        hello.obstacles = self._reported = self._obstacles()
        return hello

    def recall(self, order: Recall) -> None:
        if order.last and not order.reads and order.visit not in self._turns.visits:
            return
        visit = self._turns.visit(order.visit, order.cartridge)
        visit.last, visit.linger_s = order.last, order.linger_s
        for read in order.reads:
            if read.copy in self._jobs:
                continue
            job = self._jobs[read.copy] = Job(read, self._site.path_of(read.path), visit)
            if read.size > self._config.staged_bytes:
                self._fail(job, "missing", f"{read.size} bytes are more than [tape] staged_bytes")
            elif read.size or self._site.stages_empty_files:
                visit.waiting.append(job)
            else:
                self._start_copy(job)
        visit.wake.set()
        self._turns.assign()
        if self._calls.troubles or self._turns.slowed:
            self._calls.changed.set()

    def take_back(self, copies: Iterable[int]) -> None:
        jobs = [self._jobs[copy] for copy in copies if copy in self._jobs]
        for job in jobs:
            job.unwanted = True
        for visit in {job.visit for job in jobs}:
            self._drop_unwanted(visit)
            visit.wake.set()
            if self._turns.visits.get(visit.id) is visit and not (visit.begun or visit.waiting):
                self._turns.end(visit)

    async def run(self) -> None:
        self._tasks.create_task(self._report_trouble())
        await self._calls.connect()
        self._turns.open_requests = self._config.open_requests or self._site.open_requests
        self._connected.set()
        self._tasks.create_task(self._expire_inherited())
        await self._holds.run()

    async def stop(self) -> None:
        """Requests stay at the site and in the record, for the next start to take over."""
        self._stopping.set()
        await wait_until(lambda: not (self._busy or self._inherited) and self._holds.settled)

    async def _report_trouble(self) -> None:
        calls = self._calls
        while True:
            await _set_before(calls.changed, time.monotonic() + FULL_POLL_EVERY * self._poll_s)
            calls.changed.clear()
            if self._turns.down != calls.down:
                self._turns.down = calls.down
                self._turns.renew_patience()
                self._send(TapeReport(drives=self._turns.describe()))
            if calls.troubles:
                self._hand_back_unwanted()
            self._report_obstacles()
            await asyncio.sleep(self._poll_s / 4)

    def _online_changed(self) -> None:
        self._turns.wake_starved()
        self._calls.changed.set()

    def _hand_back_unwanted(self) -> None:
        """The leader need not wait for a site in trouble to undo their requests."""
        for job in [job for job in self._jobs.values() if job.unwanted and not job.copying]:
            self._fail(job, "taken_back")

    def _count(self, error: str | None, path: str = "") -> None:
        """Count a failure, or with None a file that has come. Many in a row slow all requests,
        but a file counts once however often it is tried.
        """
        if error is None:
            self._failures.clear()
        elif not self._turns.slowed:
            self._failures.add(path or object())
        self._last_error = error or ""
        if self._turns.slowed != (slowed := len(self._failures) >= FAILURES_IN_A_ROW):
            if slowed:
                log.warning("the site has failed many files or calls in a row: %s", error)
            self._turns.slow_down(slowed)
            self._calls.changed.set()

    def _report_obstacles(self) -> None:
        if (obstacles := self._obstacles()) != self._reported:
            self._reported = obstacles
            self._send(TapeReport(obstacles=obstacles))

    def _obstacles(self) -> list[Obstacle]:
        names = _names(self._jobs.values())
        found = [Obstacle(*it, names) for it in dict(self._calls.troubles.values()).items()]
        if self._turns.slowed and self._jobs:
            found.append(Obstacle("failing", self._last_error, names))
        if warning := self._site.warning():
            found.append(Obstacle("expiring", warning, []))
        for hold, why in itertools.islice(self._holds.unreleased.items(), 1):
            found.append(Obstacle("unreleased", f"{hold.path}: {why}", []))
        found += self._online.obstacles() if self._online else []
        if stuck := self._holds.stuck:
            room_bytes = self._config.staged_bytes - sum(hold.size for hold in stuck)
            room_bytes -= sum(visit.requested_bytes for visit in self._turns.overdue)
            heads = [visit.waiting[0] for visit in self._turns.visits.values() if visit.waiting]
            if starved := [job for job in heads if job.read.size > room_bytes]:
                hold, why = next(iter(stuck.items()))
                found.append(Obstacle("pinned", f"{hold.path}: {why}", _names(starved)))
        if overdue := {h: j for visit in self._turns.overdue for h, j in visit.requested.items()}:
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
        await self._connected.wait()
        while True:
            visit.wake.clear()
            await self._cancel_unwanted(visit)
            if time.monotonic() >= visit.paused_until_s:
                visit.paused_until_s = 0
            while batch := self._next_batch(visit):
                await self._stage(visit, batch)
            if await _set_before(visit.wake, self._due_s(visit)):
                continue
            if not visit.requested and not visit.waiting:
                if not (visit.is_backed_up and visit.copying):
                    break
                await self._pause(BACKED_UP_POLL_S)
            if visit.requested and time.monotonic() >= self._turns.poll_due_s(visit):
                late = self._turns.is_overdue(visit)
                await self._poll(visit, whole=late)
                self._turns.polled(visit)
                if late and visit.requested and self._turns.is_overdue(visit):
                    self._set_aside(visit)
                    break
        self._turns.end(visit)

    def _due_s(self, visit: Visit) -> float:
        if self._stopping.is_set():
            return math.inf
        stage_s = visit.paused_until_s if visit.waiting and visit.paused_until_s else math.inf
        if visit.requested:
            return min(self._turns.poll_due_s(visit), stage_s)
        if visit.waiting:
            return stage_s
        return -math.inf if visit.last else visit.progress_s + visit.linger_s

    def _set_aside(self, visit: Visit) -> None:
        """The requests keep their place in the site's queue, as far as there is room for them."""
        turns = self._turns
        turns.overdue_in_a_row += 1
        room_bytes = OVERDUE_FRACTION * self._config.staged_bytes
        room_bytes -= sum(other.requested_bytes for other in turns.overdue)
        turns.overdue[visit] = None
        too_many = turns.overdue_requests > OVERDUE_FRACTION * (turns.open_requests or math.inf)
        for hold, job in visit.requested.items():
            log.warning("the site is overdue with %s, in request %s", hold.path, hold.request)
            room_bytes -= hold.size
            job.crowded_out = too_many or room_bytes < 0
        self._report_obstacles()
        while visit.waiting:
            self._fail(visit.waiting.popleft(), "taken_back")
        self._tasks.create_task(self._watch(visit))

    async def _watch(self, visit: Visit) -> None:
        idle_polls = 0
        while visit.requested and not self._stopping.is_set():
            visit.wake.clear()
            await self._cancel_unwanted(visit)
            due_s = visit.polled_s + PAUSES.after(idle_polls) * self._poll_s
            if visit.requested and not await _set_before(visit.wake, due_s):
                files = visit.files
                await self._poll(visit, whole=True)
                idle_polls = idle_polls + 1 if visit.files == files else 0
            self._calls.changed.set()
        del self._turns.overdue[visit]

    def _next_batch(self, visit: Visit) -> list[Job]:
        """The next files in order that fit the limits, of which each visit has a share."""
        self._adopt(visit)
        if not visit.waiting or self._stopping.is_set() or not self._turns.may_request(visit):
            return []
        most_files = min(self._request_files, visit.request_files)
        least_bytes, share_bytes, most_bytes = self._turns.room(visit, self._holds.free_bytes)
        most_bytes = min(most_bytes, self._keep_room_for_others(visit))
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
        if self._online:
            count = self._online.admits((path, job.read) for path, job in batch.items())
            batch = dict(itertools.islice(batch.items(), count))
            size_bytes = sum([job.read.size for job in batch.values()])
        enough = min(most_files, TOP_UP_FRACTION * len(visit.requested))
        completes = 0 < least_bytes <= size_bytes or (
            visit.last and len(batch) == len(visit.waiting)
        )
        if len(batch) < enough and not completes:
            return []
        for job in batch.values():
            self._reserve(job)
        return [visit.waiting.popleft() for _ in batch]

    def _reserve(self, job: Job) -> None:
        if self._online and not (job.is_reserved or job.over):
            job.is_reserved = True
            self._online.reserve(job.path, job.read)

    def _keep_room_for_others(self, visit: Visit) -> float:
        """Return the bytes that its cartridge may still request. If requests that cannot be
        cancelled leave none, its reads go back to the leader, so that they keep no drive.
        """
        room_bytes, next_bytes = self._turns.cartridge_room(visit), visit.waiting[0].read.size
        noted = self._uncancelled.pop(visit.cartridge, {})
        stuck = {hold: overdue for hold, overdue in noted.items() if hold.counted}
        if not stuck:
            return room_bytes if visit.requested else max(room_bytes, next_bytes)
        self._uncancelled[visit.cartridge] = stuck
        room_bytes -= sum(hold.size for hold in stuck)
        if not any(stuck.values()):
            room_bytes += TAKEN_BACK_FRACTION * self._config.staged_bytes
        while visit.waiting and not visit.requested and room_bytes < next_bytes:
            why = f"the site has yet to serve or cancel earlier requests for {visit.cartridge}"
            self._fail(visit.waiting.popleft(), "drive", why)
        return room_bytes

    def _adopt(self, visit: Visit) -> None:
        """A file requested before a restart keeps its place in the site's queue, unless it has
        been corrected since.
        """
        while visit.waiting and (holds := self._inherited.get(visit.waiting[0].path)):
            job = visit.waiting[0]
            if self._online and not self._online.admits([(job.path, job.read)]):
                return
            if (hold := holds.pop()).floor == job.read.floor:
                self._reserve(job)
                visit.requested[hold] = visit.waiting.popleft()
            else:
                self._holds.abandon([hold])
            if not holds:
                del self._inherited[job.path]

    async def _stage(self, visit: Visit, batch: list[Job]) -> None:
        """No file fails with others: such a request is halved, since one may be the reason."""
        self._busy += 1
        try:
            holds = await self._holds.stage([(job.path, job.read) for job in batch])
        except (Refused, TooLarge) as refusal:
            too_large = isinstance(refusal, TooLarge)
            left = batch if too_large else await self._copy_those_on_disk(batch)
            if len(left) < len(batch):
                visit.waiting.extendleft(reversed(left))
            elif len(batch) == 1:
                self._failed(batch[0], str(refusal))
                self._turns.requested(visit, 1)
            else:
                _halve(visit, batch)
                if too_large:
                    self._request_files = min(self._request_files, visit.request_files)
        except ReplyLost as lost:
            await self._await_site()
            self._count(str(lost))
            await self._pause(self._poll_s)
            self._turns.requested(visit, len(batch))
            if len(batch) > 1 and any(job.stages + 1 >= MAX_TRIES for job in batch):
                _halve(visit, batch)
            else:
                for job in reversed(batch):
                    self._stage_again(job, str(lost))
        else:
            if not visit.requested:
                visit.patient_from_s = time.monotonic()
            visit.requested.update(zip(holds, batch, strict=True))
            visit.request_files = min(2 * visit.request_files, self._config.request_files)
            self._turns.requested(visit, len(batch))
        finally:
            self._busy -= 1
        self._drop_unwanted(visit)

    async def _copy_those_on_disk(self, jobs: list[Job]) -> list[Job]:
        """Return the other jobs. A site may refuse to stage a file because it needs no stage."""
        if unseen := [job for job in jobs if not job.needs_stage]:
            found = await self._locate([job.path for job in unseen])
            for job in unseen:
                job.needs_stage = not found[job.path].needs_no_stage
                if not job.needs_stage:
                    self._turns.served(job.visit, job.read.size)
                    self._start_copy(job)
        return [job for job in jobs if job.needs_stage]

    async def _locate(self, paths: list[str]) -> dict[str, Location]:
        try:
            return await self._site.locate(paths)
        except (NotDone, ReplyLost, Refused):
            return dict.fromkeys(paths, Location())

    async def _await_site(self) -> None:
        """Wait while the site is down, so that an outage uses up no tries."""
        with contextlib.suppress(Refused):
            await self._calls.make(self._site.ping)

    def _stage_again(self, job: Job, why: str) -> None:
        job.stages += 1
        job.crowded_out, job.unlisted_polls = False, 0
        if job.unwanted:
            self._fail(job, "taken_back")
        elif job.stages >= MAX_TRIES:
            self._failed(job, f"gave up after {job.stages} tries: {why}")
        else:
            ended = job.visit.id not in self._turns.visits
            visit = job.visit = self._turns.visit(job.visit.id, job.visit.cartridge)
            visit.last |= ended
            visit.waiting.appendleft(job)
            visit.wake.set()
            self._turns.assign()

    async def _poll(self, visit: Visit, whole: bool) -> None:
        visit.polls, visit.polled_s = visit.polls + 1, time.monotonic()
        whole = whole or visit.to_tranche or not visit.polls % FULL_POLL_EVERY
        for request, holds in by_request(visit.requested).items():
            try:
                news = await self._holds.poll(request, holds)
            except Refused as refusal:
                self._count(str(refusal))
                if self._holds.park_if_silent(request, holds):
                    for job in [visit.requested.pop(hold) for hold in reversed(holds)]:
                        self._failed(job, str(refusal))
                continue
            for hold in holds:
                self._learn(visit, hold, news[hold.path], cancelled=False)
            if not whole and any(hold in visit.requested for hold in holds):
                break

    async def _cancel_unwanted(self, visit: Visit) -> None:
        unwanted = [h for h, job in visit.requested.items() if job.crowded_out or job.unwanted]
        for request, holds in by_request(unwanted).items():
            if news := await self._holds.cancel(request, holds):
                for hold in holds:
                    self._learn(visit, hold, news[hold.path], cancelled=True)
            else:
                for hold in holds:
                    self._give_back(visit.requested.pop(hold))
                self._holds.abandon(holds)
                noted = self._uncancelled.setdefault(visit.cartridge, {})
                noted |= dict.fromkeys(holds, visit in self._turns.overdue)

    def _give_back(self, job: Job) -> None:
        if job.unwanted:
            self._fail(job, "taken_back")
        else:
            self._fail(job, "drive", f"the site is long overdue with {job.path}")

    def _learn(self, visit: Visit, hold: Hold, news: News, cancelled: bool) -> None:
        job = visit.requested[hold]
        job.unlisted_polls = job.unlisted_polls + 1 if news.state == "unlisted" else 0
        patient = news.state == "waiting" or 0 < job.unlisted_polls < MAX_UNLISTED_POLLS
        if patient and not cancelled:
            return
        del visit.requested[hold]
        if news.state == "on_disk":
            self._turns.served(visit, hold.size)
            self._start_copy(job, hold, news)
            return
        self._holds.let_go(hold, news)
        if cancelled:
            self._give_back(job)
        elif news.state == "failed" or news.error:
            self._failed(job, news.error or "the site failed its read")
        else:
            self._stage_again(job, "the site dropped or evicted it")

    def _start_copy(self, job: Job, hold: Hold | None = None, news: News = NEVER_STAGED) -> None:
        self._busy += 1
        (visit := job.visit).copying += 1
        visit.is_backed_up |= visit.copying > BACKED_UP_COPIES

        def ended(_: object) -> None:
            visit.copying -= 1

        self._tasks.create_task(self._copy(job, hold, news)).add_done_callback(ended)

    async def _copy(self, job: Job, hold: Hold | None, news: News) -> None:
        """A hold that is not `named` after our request is a count, which eviction has wiped."""
        await self._connected.wait()
        evicted = not await self._try_copying(job)
        if self._blocked.pop(job, None):
            self._calls.changed.set()
        if hold and evicted and not news.named:
            self._holds.drop([hold])
        elif hold:
            self._holds.let_go(hold, news)
        if evicted:
            why = f"the site evicted {job.path} before it was copied"
            if hold:  # otherwise it was never staged
                self._count(why, job.path)
            self._stage_again(job, why)
        self._busy -= 1

    async def _try_copying(self, job: Job) -> bool:
        """False if the file has left the site's disk; otherwise the job is over, well or not."""
        tries = 0
        while True:
            await asyncio.sleep(max(self._downloads_at_s - time.monotonic(), 0))
            if job.over:
                return True
            job.copying = True
            try:
                self._copied(job, await self._copier.copy(job.read, job.path))
                return True
            except SourceBroke as broke:
                error, busy = str(broke), broke.status == HTTPStatus.TOO_MANY_REQUESTS
                wait_s = max(broke.retry_after_s, self._poll_s * busy)
            self._blocked[job], job.copying = error, False
            self._downloads_at_s = max(self._downloads_at_s, time.monotonic() + wait_s * busy)
            self._calls.changed.set()
            if busy and not job.unwanted:
                continue
            await self._await_site()
            if (await self._locate([job.path]))[job.path].locality == "TAPE":
                return False
            if (tries := tries + 1) == 1:
                log.warning("a download failed: %s", error)
                self._count(error, job.path)
            if tries >= (MAX_SLOWED_TRIES if self._turns.slowed else MAX_TRIES) or job.unwanted:
                self._fail(job, "taken_back" if job.unwanted else "media", error)
                return True
            await asyncio.sleep(max(PAUSES.after(tries - 1) * self._poll_s, wait_s))

    def _copied(self, job: Job, failure: ReadFailure | None) -> None:
        if failure is None:
            self._count(None)
            self._finish(job, None)
        elif failure.cause == "node":
            self._finish(job, failure)
        else:
            if self._online and failure.cause == "media":
                self._online.condemn(job.path)
            self._failed(job, failure.detail)

    def _drop_unwanted(self, visit: Visit) -> None:
        unwanted = [job for job in visit.waiting if job.unwanted]
        if unwanted:
            visit.waiting = deque(job for job in visit.waiting if not job.unwanted)
            for job in unwanted:
                self._fail(job, "taken_back")

    def _failed(self, job: Job, error: str) -> None:
        """Report a read that the site has failed, and count it."""
        self._count(f"{job.path}: {error}", job.path)
        self._fail(job, "media", error)

    def _fail(self, job: Job, cause: FailureCause, detail: str = "") -> None:
        self._finish(job, ReadFailure(job.read.copy, cause, detail))

    def _finish(self, job: Job, failure: ReadFailure | None) -> None:
        if job.over:
            return
        job.over = True
        del self._jobs[job.read.copy]
        if self._online and job.is_reserved:
            self._online.done(job.path, job.read, failure)
        if self._reported:
            self._calls.changed.set()
        if failure:
            self._events.add("undelivered", failure.copy)
            self._send(TapeReport(failed=[failure]))

    async def _pause(self, pause_s: float) -> None:
        """Or until a stop."""
        await _set_before(self._stopping, time.monotonic() + pause_s)

    async def _expire_inherited(self) -> None:
        await self._greeted.wait()
        await self._pause(INHERIT_S)
        spare, self._inherited = self._inherited, {}
        self._holds.abandon(itertools.chain(*spare.values()))
        self._turns.wake_starved()


def _names(jobs: Iterable[Job]) -> list[str]:
    return [job.read.path for job in itertools.islice(jobs, MAX_NAMED)]


async def _set_before(event: asyncio.Event, due_s: float) -> bool:
    if (wait_s := due_s - time.monotonic()) <= 0:
        return False
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(None if wait_s == math.inf else wait_s):
            await event.wait()
    return event.is_set()


def _halve(visit: Visit, batch: list[Job]) -> None:
    """Put these jobs back, to be requested in halves."""
    visit.request_files = len(batch) // 2
    visit.waiting.extendleft(reversed(batch))
