"""Which of the gateway's visits may make requests, for how much, and how long each should wait.

At first only the visits that have one of our drives do. That is enough for a site that mounts at
once. When the site has kept one of them waiting, it has mount rules or other users, and every
visit makes requests. Our drives then stand for those that the site serves, or should serve next.

A visit to a tranche is only a window on its files: the site reads them in its own order, on as many
cartridges as they lie on. So it asks for its whole share, and any file may wait for a mount.
"""

import asyncio
import logging
import math
import time
from collections import deque
from collections.abc import Callable

import msgspec

from carousel.config import GatewayConfig
from carousel.protocol.tape import Drive, MountRule, Read, TapeReport, Timing, is_tranche
from carousel.tape.backend import Send
from carousel.tape.gateway.holds import Hold

log = logging.getLogger(__name__)

EARLY_FRACTION = 0.9  # of the estimated time to a file, after which polling for it starts
QUEUED_POLLS = 4  # between two polls for a visit that waits its turn at the site
STREAMING_FRACTION = 1 / 2  # of `staged_bytes`, while we queue ahead: for the visits being served
TRANCHE_FRACTION = 7 / 8  # likewise for visits to tranches
CARTRIDGE_FRACTION = 7 / 8  # of `staged_bytes`: the site may never serve or cancel what one asks
SLOWED_FILES_PER_POLL = 25  # requested by all visits together, while they are slowed
LEAST_SLOWED_POLLS = 1 / 4  # between two such requests
# These count from twice what a mount and the next file should take.
PROMPT_POLLS = 3  # after which the site is keeping a visit waiting
PATIENCE_POLLS = 10  # after which a visit is overdue
FIRST_PATIENCE_POLLS = 60  # likewise for its first file, which may wait for a drive
MAX_PATIENCE_DOUBLINGS = 4  # one each time that as many visits as drives were overdue in a row


class Job(msgspec.Struct, eq=False):
    read: Read
    path: str
    visit: "Visit"
    stages: int = 0
    unlisted_polls: int = 0
    unwanted: bool = False
    needs_stage: bool = False  # as the site showed, once it had refused that stage
    copying: bool = False  # its node may be receiving it
    is_reserved: bool = False  # in the list of online files
    over: bool = False  # for the leader, though a call about it may still be waiting
    crowded_out: bool = False  # overdue, and its request is to be cancelled for lack of room


class Visit:
    def __init__(self, number: int, cartridge: str, request_files: int) -> None:
        self.id, self.cartridge, self.to_tranche = number, cartridge, is_tranche(cartridge)
        self.last, self.linger_s = False, 0.0
        self.waiting: deque[Job] = deque()
        self.requested: dict[Hold, Job] = {}  # and not yet seen on the site's disk
        self.wake = asyncio.Event()
        self.drive: int | None = None
        self.begun = self.mounted = False  # it may make requests; it has had a drive
        self.since_s = self.progress_s = self.polled_s = time.monotonic()
        self.patient_from_s = self.since_s  # its last file, or a request while it had none open
        self.request_files = request_files  # the most in its next request
        self.paused_until_s = 0.0  # of its next request, while all are slowed
        self.polls = self.files = self.bytes = 0
        self.copying = 0  # of its files, from the site to the nodes
        self.is_backed_up = False  # those have been very many

    @property
    def requested_bytes(self) -> int:
        return sum([hold.size for hold in self.requested])

    @property
    def requests(self) -> int:
        """How many of its requests the site has yet to finish."""
        return len({hold.request for hold in self.requested})


class Turns:
    def __init__(
        self, config: GatewayConfig, timing: Timing, send: Send, begin: Callable[[Visit], None]
    ) -> None:
        self._timing, self._send, self._begin = timing, send, begin
        self._staged_bytes, self._poll_s = config.staged_bytes, config.poll_s / config.time_scale
        self.visits: dict[int, Visit] = {}  # that have not ended, oldest first
        self.overdue: dict[Visit, None] = {}  # they have ended, and their requests are watched
        self.down = self.slowed = False
        self.open_requests: int | None = None  # the most for all visits together
        self._request_files = config.request_files
        self.overdue_in_a_row = 0
        self._drives: list[Visit | None] = [None] * config.drives
        self._idle_since_s = [time.monotonic()] * config.drives
        self._ahead: MountRule | None = None  # once the site has kept a visit waiting
        self._newest_served_s = -math.inf  # when the newest visit that got a file asked for it

    def visit(self, number: int, cartridge: str) -> Visit:
        if number not in self.visits:
            self.visits[number] = Visit(number, cartridge, self._request_files)
        return self.visits[number]

    def assign(self) -> None:
        if not self._ahead and None not in self._drives:
            return
        loaded = {visit.cartridge for visit in self.visits.values() if visit.begun}
        for visit in self.visits.values():
            free = None in self._drives
            ahead = self._ahead and 2 * len(loaded) < (self.open_requests or math.inf)
            if not visit.begun and (free or ahead) and visit.cartridge not in loaded:
                loaded.add(visit.cartridge)
                visit.begun = True
                visit.progress_s = visit.patient_from_s = time.monotonic()
                self._begin(visit)
            if free and visit.begun and visit.drive is None:
                self._seat(visit, self._drives.index(None))

    def end(self, visit: Visit) -> None:
        del self.visits[visit.id]
        report, drive = TapeReport(ended=[visit.id]), visit.drive
        if drive is not None:
            self._drives[drive] = visit.drive = None
            self._idle_since_s[drive] = time.monotonic()
            report.drives = [self._describe(drive)]
        self._send(report)
        self.assign()

    def served(self, visit: Visit, size_bytes: int) -> None:
        """The site has staged one of its files."""
        if not visit.files:
            self._newest_served_s = max(self._newest_served_s, visit.patient_from_s)
        visit.files, visit.bytes = visit.files + 1, visit.bytes + size_bytes
        visit.progress_s = visit.patient_from_s = time.monotonic()
        self.overdue_in_a_row = 0
        if visit.drive is None and self.visits.get(visit.id) is visit:
            idle = [other for other in self._seated() if not self._is_streaming(other)]
            if idle and (drive := (last := max(idle, key=lambda v: v.since_s)).drive) is not None:
                last.drive = None
                self._seat(visit, drive)

    def polled(self, visit: Visit) -> None:
        waited_s = visit.polled_s - visit.patient_from_s
        kept = visit.requested and not visit.files and waited_s > self._wait_s(visit, PROMPT_POLLS)
        if kept and self._timing.mount_rule and not self._ahead:
            log.info("the site keeps cartridges waiting, so we queue more than we have drives")
            self._ahead = self._timing.mount_rule
            self.assign()
            self.wake_starved()

    def wake_starved(self) -> None:
        for visit in self.visits.values():
            if visit.begun and visit.waiting:
                visit.wake.set()

    def renew_patience(self) -> None:
        for visit in self.visits.values():
            visit.patient_from_s = time.monotonic()

    def slow_down(self, slowed: bool) -> None:
        self.slowed = slowed
        for visit in self.visits.values():
            visit.paused_until_s = 0
        self.renew_patience()
        self.wake_starved()

    @property
    def overdue_requests(self) -> int:
        return sum(visit.requests for visit in self.overdue)

    def may_request(self, visit: Visit) -> bool:
        """Whether its pause is over, and it has less than its share of the open requests."""
        if time.monotonic() < visit.paused_until_s:
            return False
        if self.open_requests is None or not visit.requested:
            return True
        return visit.requests < (self.open_requests - self.overdue_requests) // self._sharers()

    def requested(self, visit: Visit, files: int) -> None:
        """Note a request. While all are slowed, the visit's next one waits."""
        if self.slowed:
            polls = max(files / SLOWED_FILES_PER_POLL, LEAST_SLOWED_POLLS) * self._sharers()
            visit.paused_until_s = time.monotonic() + polls * self._poll_s

    def _sharers(self) -> int:
        return max(sum(visit.begun for visit in self.visits.values()), 1)

    def room(self, visit: Visit, free_bytes: int) -> tuple[float, float, float]:
        """More bytes for a visit to request: the least that is of use, its share, and the most."""
        seated, requested_bytes = self._seated(), visit.requested_bytes
        share_bytes, least_bytes = self._staged_bytes / max(len(seated), 1), 1.0
        most_bytes: float = free_bytes
        if self._ahead:
            share_bytes *= TRANCHE_FRACTION if visit.to_tranche else STREAMING_FRACTION
        if self._ahead and not (visit.to_tranche or self._is_streaming(visit)):
            hungry = [other for other in seated if other.waiting and self._is_streaming(other)]
            most_bytes -= sum(max(share_bytes - other.requested_bytes, 0) for other in hungry)
            share_bytes, least_bytes = 0, self._ahead.bytes
        return least_bytes - requested_bytes, share_bytes - requested_bytes, most_bytes

    def cartridge_room(self, visit: Visit) -> float:
        """More bytes that its cartridge may have open, so that it cannot stop all the others."""
        most_bytes, rule = CARTRIDGE_FRACTION * self._staged_bytes, self._ahead
        if rule and self._staged_bytes / 2 < rule.bytes <= self._staged_bytes:
            return math.inf  # a mount may take it all
        overdue = [other for other in self.overdue if other.cartridge == visit.cartridge]
        return most_bytes - sum(it.requested_bytes for it in (visit, *overdue))

    def poll_due_s(self, visit: Visit) -> float:
        """No poll is spent while the next file cannot be there yet."""
        next_bytes = 0 if visit.to_tranche else next(iter(visit.requested)).size
        expected_s = next_bytes / self._timing.drive_bytes_per_s
        if not visit.files:
            expected_s += self._timing.mount_s
        early_s = visit.progress_s + EARLY_FRACTION * expected_s - self._poll_s
        polls = QUEUED_POLLS if self._ahead and not self._is_streaming(visit) else 1
        return max(early_s, visit.polled_s + polls * self._poll_s)

    def is_overdue(self, visit: Visit) -> bool:
        """One without a drive is waiting its turn, unless a much newer request has been served."""
        age_s = self._ahead.age_s if self._ahead else 0
        from_s = visit.patient_from_s
        if self._newest_served_s <= from_s + age_s or not self._ahead:
            from_s = math.inf if visit.drive is None else max(from_s, visit.since_s)
        waited_s = time.monotonic() - from_s
        polls = PATIENCE_POLLS if visit.files and not visit.to_tranche else FIRST_PATIENCE_POLLS
        doublings = min(self.overdue_in_a_row // len(self._drives), MAX_PATIENCE_DOUBLINGS)
        return waited_s > age_s + self._wait_s(visit, polls) * (1 << doublings)

    def describe(self) -> list[Drive]:
        return [self._describe(drive) for drive in range(len(self._drives))]

    def _wait_s(self, visit: Visit, polls: int) -> float:
        size = max([hold.size for hold in visit.requested], default=0)
        work_s = self._timing.mount_s + size / self._timing.drive_bytes_per_s
        return 2 * work_s + polls * self._poll_s

    def _is_streaming(self, visit: Visit) -> bool:
        quiet_s = time.monotonic() - visit.progress_s
        return bool(visit.files and visit.requested) and (
            quiet_s < self._poll_s or quiet_s < self._wait_s(visit, PROMPT_POLLS)
        )

    def _seated(self) -> list[Visit]:
        return [visit for visit in self._drives if visit]

    def _seat(self, visit: Visit, drive: int) -> None:
        self._drives[drive], visit.drive, visit.since_s = visit, drive, time.monotonic()
        mounted, visit.mounted = [] if visit.mounted else [visit.id], True
        self._send(TapeReport(mounted=mounted, drives=[self._describe(drive)]))

    def _describe(self, drive: int) -> Drive:
        visit, now = self._drives[drive], time.monotonic()
        row = Drive(drive, "idle", 0, "", now - self._idle_since_s[drive], 0, 0)
        if visit:
            row = Drive(drive, "mounting", visit.id, visit.cartridge, now - visit.since_s, 0, 0)
            if visit.files:
                row.state = "reading" if visit.requested else "waiting"
                row.files, row.bytes = visit.files, visit.bytes
        if self.down:
            row.state = "down"
        return row
