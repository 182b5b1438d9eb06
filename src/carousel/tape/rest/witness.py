"""Before a file is blamed, asks the site for another: one that it has served, or else a sample
of the inventory.

Counting failures cannot tell an outage while few files are wanted from a few bad files, nor many
bad files from an outage.
"""

import asyncio
import time
import zlib
from collections import deque
from collections.abc import Awaitable, Callable, Collection, Coroutine, Iterable
from typing import NamedTuple

from carousel.config import RestConfig
from carousel.errors import TooLarge
from carousel.protocol.base import NO_CHECKSUM
from carousel.protocol.tape import Sample
from carousel.storage.client import SourceBroke
from carousel.tape.rest import schema
from carousel.tape.rest.client import Refused, ReplyLost, SiteClient
from carousel.tape.rest.health import FAILURES_IN_A_ROW
from carousel.tape.rest.holds import Hold, Holds
from carousel.tape.rest.turns import FIRST_PATIENCE_POLLS, Job

KEPT = 16  # of the first cartridges, whose files leave the site's disk soonest, and of the last
SURE = 2  # one file alone may have gone bad itself, and so may those on a suspect's cartridge
UNSURE_POLLS = 240  # for so long, their failures are put down to the site nonetheless

Wait = Callable[[], Awaitable[bool]]


class Control(NamedTuple):
    path: str
    size: int
    adler32: int | None  # None for a sample, of which nothing is sure
    cartridge: str


def _control_of(job: Job) -> Control:
    return Control(job.path, job.read.size, job.read.adler32, job.visit.cartridge)


def _too_many_to_be_bad(files: list[Control], among: int) -> bool:
    """At a site that keeps all it reads, the samples that are not on disk are the bad ones. A
    cartridge may be bad as a whole.
    """
    served = sum([file.adler32 is not None for file in files])
    cartridges = len({file.cartridge for file in files})
    most = len(files) >= max(FAILURES_IN_A_ROW, among / 2)
    return served >= SURE or cartridges >= (SURE if most else FAILURES_IN_A_ROW)


class Witness:
    def __init__(
        self,
        config: RestConfig,
        client: SiteClient,
        holds: Holds,
        undo: Callable[[str, list[Hold]], Coroutine[None, None, None]],
        tasks: asyncio.TaskGroup,
    ) -> None:
        self._client, self._holds, self._undo, self._tasks = client, holds, undo, tasks
        self._poll_s = config.poll_s / config.time_scale
        waits_s = ((config.mount_age_s or 0) + 2 * config.mount_s) / config.time_scale
        self._patience_s = waits_s + FIRST_PATIENCE_POLLS * self._poll_s
        self._staged_bytes = config.staged_bytes
        self._first: list[Control] = []
        self._last: deque[Control] = deque(maxlen=KEPT)
        self._failed_at_s: float | None = None  # first, since the site last served a file
        self._doubted: set[str] = set()  # the suspects of those tests
        self.rested = False  # the gateway has had nothing to do at some time since the first
        self._turn = 0
        self.awaited_bytes = 0  # of `staged_bytes`, which visits must leave free for a test
        self.on_hold: frozenset[str] = frozenset()  # cartridges
        self.samples: list[Control] = []  # the smallest first
        self.at_a_loss = False  # it last found no file that would test the site's library

    def take_samples(self, samples: Iterable[Sample]) -> None:
        self.samples = [
            Control(self._client.path_of(sample.path), sample.size, None, sample.cartridge)
            for sample in sorted(samples, key=lambda sample: sample.size)
        ]

    @property
    def knows_any(self) -> bool:
        return bool(self._last)

    def served(self, job: Job) -> None:
        self._failed_at_s, self.at_a_loss = None, False
        self._doubted.clear()
        if job.read.size:
            file = _control_of(job)
            if len(self._first) < KEPT and all(x.cartridge != file.cartridge for x in self._first):
                self._first.append(file)
            self._last.append(file)

    async def gets(self, job: Job, whole: bool) -> bool:
        """Whether the gateway itself may download a staged file, and if `whole`, gets it right."""
        if whole:
            return await self._downloads(_control_of(job))
        return await self._client.serves(job.path)

    async def ask(
        self, suspects: Collection[Job], download: bool, wait: Wait, denied: bool
    ) -> bool | None:
        """Whether the site reads a sound file from tape, or lets one `download`. None if there
        is no telling. `wait` pauses for a poll, and says whether the answer is still wanted.
        `denied`: the site may refuse the gateway's downloads while it serves the nodes.
        """
        files, sure = await self._choose(suspects, download)
        self.at_a_loss = not (files or download)
        if not (files := [file for file in files if file.size <= self._staged_bytes]):
            return None
        if not await self._await_room(min(file.size for file in files), wait):
            return None
        if not (files := [file for file in files if file.size <= self._holds.free_bytes]):
            return self._failed(suspects, sure=False)
        file = files[self._turn % len(files)]
        self._turn += 1  # also if the site refuses this one, or never ends its stage
        works: bool | None
        try:
            (hold,) = await self._holds.stage([(file.path, file.size)])
        except (Refused, ReplyLost, TooLarge) as error:
            if not (isinstance(error, Refused) and error.status == 403):
                return None
            works, sure = False, False  # this one may be closed to us, so the next has its turn
        else:
            works = await self._staged(hold, wait)
            if works and download:
                works = await self._downloads(file)
            self._tasks.create_task(self._undo(hold.request, [hold]))
        if works:
            self._failed_at_s, self._turn = None, self._turn - 1
            self._doubted.clear()
        elif works is False:
            return self._failed(suspects, sure and not denied)
        return works

    def _failed(self, suspects: Collection[Job], sure: bool) -> bool | None:
        """New work does not inherit the polls that earlier files have used up. A file begins them
        anew only once, so they end.
        """
        paths = {job.path for job in suspects}
        if self._failed_at_s is None or (self.rested and not paths <= self._doubted):
            self._failed_at_s, self.rested = time.monotonic(), False
        self._doubted |= paths
        if not sure and time.monotonic() > self._failed_at_s + UNSURE_POLLS * self._poll_s:
            return None
        return False

    async def _await_room(self, size_bytes: int, wait: Wait) -> bool:
        """Until there is room, or patience ends. Says whether the answer is still wanted."""
        self.awaited_bytes, wanted = size_bytes, True
        give_up_s = time.monotonic() + self._patience_s
        while wanted and self._holds.free_bytes < size_bytes and time.monotonic() < give_up_s:
            wanted = await wait()
        self.awaited_bytes = 0
        return wanted

    async def _choose(
        self, suspects: Collection[Job], download: bool
    ) -> tuple[list[Control], bool]:
        """The files to try by turns, and whether they are too many to be bad themselves. One
        that is still on the site's disk says nothing of its library.
        """
        known = {file.path: file for file in (*self._first, *self._last)}
        for file in () if download and known else self.samples:
            known.setdefault(file.path, file)
        for job in suspects:
            known.pop(job.path, None)
        places = await self._client.locate(list(known)) if known else {}
        fit = ("TAPE", "DISK", "DISK_AND_TAPE") if download else ("TAPE", "UNAVAILABLE")
        files = [file for file in known.values() if places[file.path].locality in fit]
        files = [file for file in files if file.cartridge not in self.on_hold]
        doubted = set() if download else {job.visit.cartridge for job in suspects}
        others = [file for file in files if file.cartridge not in doubted]
        sure = _too_many_to_be_bad(others, len(known))
        return others or [file for file in files if places[file.path].locality == "TAPE"], sure

    async def _staged(self, hold: Hold, wait: Wait) -> bool | None:
        """It gives up only on a poll that began too late, since we may have been paused."""
        give_up_s, late = time.monotonic() + self._patience_s, False
        while not late and await wait():
            late = time.monotonic() >= give_up_s
            files = await self._client.poll(hold.request) or {}
            if (news := schema.news(files.get(hold.path))) in ("on_disk", "failed"):
                return news == "on_disk"
        return None

    async def _downloads(self, file: Control) -> bool:
        size_bytes, adler32 = 0, zlib.adler32(b"")
        try:
            async with self._client.download(file.path) as (chunks, sites_own):
                async for chunk in chunks:
                    size_bytes, adler32 = size_bytes + len(chunk), zlib.adler32(chunk, adler32)
                    if size_bytes > file.size:
                        break
        except SourceBroke:
            return False
        if file.adler32 is None:
            return True
        wanted = sites_own if file.adler32 == NO_CHECKSUM else file.adler32
        return size_bytes == file.size and wanted in (adler32, NO_CHECKSUM)
