"""Slows the reads down while tape has trouble, and raises an alarm until that has passed.

A cartridge rests after a failure, for longer each time, so that the drives go on with others. While
every read fails, cartridges are mounted one at a time.
"""

import math
import shlex
from collections.abc import Callable, Iterable, Iterator
from typing import NamedTuple

from carousel.common.backoff import Backoff
from carousel.common.units import count
from carousel.core.context import Context
from carousel.protocol.alarms import Alarm
from carousel.protocol.tape import (
    FAILURES_IN_A_ROW,
    MAIN,
    MAX_NAMED,
    WARNINGS,
    Obstacle,
    ReadFailure,
)

FREE_SETBACKS = 4  # drives and nodes fail now and then; a file that fails more often is no accident
SLOW_MOUNTS = 2  # while reads are slowed, a visit begins only once in the time of so many mounts
MAX_REST_FACTOR = 32  # times a cartridge's first rest

_WORDING = {
    "unreachable": "the tape site does not answer, so reads wait",
    "credentials": "the tape site does not accept our credentials, so reads wait",
    "busy": "the tape site keeps saying that it is too busy, so reads wait",
    "failing": "the tape site has failed many files or calls in a row, so requests are slowed",
    "expiring": "our credentials for the tape site are about to expire",
    "overdue": "the tape site is long overdue with {files}, while the drives go on with others",
    "download": "the tape site has staged {files}, which cannot be downloaded",
    "unreleased": "the tape site refuses to release files; reads stop if they fill staged_bytes",
    "pinned": "files that the tape site has not released fill staged_bytes, so reads wait",
}


class _Setback(NamedTuple):
    failures: int
    detail: str


class Obstacles:
    def __init__(self, context: Context, rested: Callable[[], None], library: str) -> None:
        """`library` is the name for its alarms, if there are several."""
        self._library, self.failed_at = library, -math.inf
        self._context, self._files, self._rested = context, context.catalog.files, rested
        self.reported: list[Obstacle] = []
        self.copies: set[int] = set()  # that the tape service is still trying to get
        self.resting: dict[int, float] = {}  # cartridge: until when
        self.setbacks: dict[int, _Setback] = {}  # by file
        self._rests: dict[int, int] = {}  # cartridge: how many, since it last gave a file
        self._in_a_row, self._latest = 0, (0, "")  # failures; the file and error of the last
        self._next_visit_at = 0.0

    def report(self, obstacles: list[Obstacle]) -> None:
        """Once trouble with the whole site has passed, every cartridge gets another chance."""
        site_wide = {old.kind for old in self.reported if not old.copies} - {"failing"}
        if self.resting and site_wide - {new.kind for new in obstacles}:
            self.resting.clear()
            self._rested()
        self.reported = obstacles
        self.copies = {copy for obstacle in obstacles for copy in obstacle.copies}

    @property
    def slowed(self) -> bool:
        return self._in_a_row >= FAILURES_IN_A_ROW

    @property
    def troubled(self) -> bool:
        return self.slowed or any(it.kind not in WARNINGS for it in self.reported)

    @property
    def may_visit(self) -> bool:
        return not self.slowed or self._context.now >= self._next_visit_at

    def visit_begun(self, mount_s: float) -> None:
        if self.slowed:
            self._next_visit_at = self._context.now + SLOW_MOUNTS * mount_s
            self._context.timers.set(self._next_visit_at, self._rested)

    def failed(
        self, failure: ReadFailure, file: int, cartridge: int, mount_s: float, faults: int
    ) -> None:
        """`faults` is how many failures count against the file so far."""
        if failure.of_the_file:
            self._in_a_row, self.failed_at = self._in_a_row + 1, self._context.now
            self._latest = file, failure.detail or failure.cause
            if failure.cause == "cartridge":
                self.rest(cartridge, mount_s)
            elif faults:
                self._rest_until(cartridge, self._context.now + faults * mount_s)
        elif failure.cause != "taken_back":
            failures = self.setbacks[file].failures + 1 if file in self.setbacks else 1
            self.setbacks[file] = _Setback(failures, failure.detail or failure.cause)
            if failures > FREE_SETBACKS:
                self.rest(cartridge, mount_s)

    def arrived(self, files: Iterable[int]) -> None:
        if self.slowed:
            self._rested()
        self._in_a_row = 0
        for file in files if self.setbacks else ():
            self.setbacks.pop(file, None)

    def rest(self, cartridge: int, first_s: float) -> None:
        if cartridge in self.resting:
            return
        rests = self._rests[cartridge] = self._rests.get(cartridge, 0) + 1
        pause_s = Backoff(first_s, MAX_REST_FACTOR * first_s).after(rests - 1)
        self._rest_until(cartridge, self._context.now + pause_s)

    def _rest_until(self, cartridge: int, until: float) -> None:
        self.resting[cartridge] = until
        self._context.timers.set(until, self._wake, cartridge)

    def worked(self, cartridge: int) -> None:
        self._rests.pop(cartridge, None)
        self._wake(cartridge)

    def _wake(self, cartridge: int) -> None:
        if self.resting.pop(cartridge, None) is not None:
            self._rested()

    @property
    def outage(self) -> Alarm | None:
        """Trouble with the whole site."""
        site_wide = (it for it in self.reported if not it.copies and it.kind not in WARNINGS)
        return next(map(self._reported, site_wide), None)

    def alarms(self) -> Iterator[Alarm]:
        yield from map(self._reported, self.reported)
        file, detail = self._latest
        if self.slowed and self._files.claims[file] and not self.outage:
            wording = f"the last {self._in_a_row:,} reads have failed, so all reads are slowed"
            yield self._trouble("failing", wording, [self._files.names[file]], 1, detail)
        self.setbacks = {f: known for f, known in self.setbacks.items() if self._files.claims[f]}
        if files := [f for f, known in self.setbacks.items() if known.failures > FREE_SETBACKS]:
            wording = "the reads of {files} keep failing, and are tried ever less often"
            names = [self._files.names[file] for file in files[:MAX_NAMED]]
            yield self._trouble("reads", wording, names, len(files), self.setbacks[files[0]].detail)

    def _reported(self, it: Obstacle) -> Alarm:
        return self._trouble(it.kind, _WORDING[it.kind], it.names, len(it.copies), it.detail)

    def _trouble(self, kind: str, wording: str, names: list[str], total: int, why: str) -> Alarm:
        if not (library := self._library):
            return trouble(kind, wording, names, total, why)
        wording = f"in library {library}, {wording}"
        return trouble(f"{library} {kind}", wording, names, total, why, library)


def trouble(
    subject: str, wording: str, names: list[str], total: int, detail: str, library: str = MAIN
) -> Alarm:
    others = f" and {count(total - len(names), 'other file')}" * (total > len(names))
    message = f"{wording.format(files=', '.join(names) + others)}: {detail}"
    check = ["carousel", "library", "check", *["--library", library] * (library != MAIN)]
    commands = tuple(shlex.join([*check, name]) for name in names[:1])
    return Alarm("tape_trouble", subject, message, commands)
