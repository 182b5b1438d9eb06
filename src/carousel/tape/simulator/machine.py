"""The drives' model on the wall clock: what the library service and its REST front share.

The model runs in full-scale seconds since this process started. Its rows in the event log are
described in `logs`.
"""

import asyncio
import logging
import math
import time
from abc import ABC, abstractmethod
from collections import Counter
from collections.abc import AsyncIterator
from pathlib import Path

from msgspec.structs import replace

from carousel.common.eventlog import EventLog
from carousel.config import LibraryConfig, TapeConfig
from carousel.errors import CarouselError, Corrupt
from carousel.protocol.tape import MountRule, Read, Serpentine, TapeReport, Timing
from carousel.tape.drives import Drives
from carousel.tape.simulator import conditions
from carousel.tape.simulator.cartridge import CHUNK_BYTES, Cartridge, Extent, Shelf
from carousel.transfer.wire import SMALL_BYTES

LEAST_SLEEP_S = 0.002  # at thousands of reads a second, a wake-up then serves several
CONDITIONS_POLL_S = 0.05

log = logging.getLogger(__name__)


def timing_of(config: TapeConfig, time_scale: float = 1, size_scale: float = 1) -> Timing:
    serpentine = rule = None
    if config.wraps and config.cartridge_bytes:
        wrap_bytes = config.cartridge_bytes / config.wraps / size_scale
        serpentine = Serpentine(config.wraps, wrap_bytes, time_scale)
    others_s = config.others_mount_s if isinstance(config, LibraryConfig) else 0
    if config.mount_age_s or others_s:
        age_s, least_bytes = (config.mount_age_s or 0) / time_scale, config.mount_bytes / size_scale
        rule = MountRule(least_bytes, config.mount_files, age_s, others_s / time_scale)
    return Timing(
        config.drive_bytes_per_s * time_scale / size_scale,
        config.mount_s / time_scale,
        config.unmount_s / time_scale,
        config.locate_s / time_scale,
        config.locate_bytes_per_s * time_scale / size_scale,
        serpentine,
        rule,
        time_scale,
        config.file_s / time_scale,
        bool(config.reorders),
    )


def damage(data: bytes, how: str | None) -> bytes:
    if how is None or not data:
        return data
    return data[:-1] + (b"" if how == "short" else bytes([data[-1] ^ 1]))


async def chunks_of(extent: Extent, how: str | None = None) -> AsyncIterator[bytes]:
    """A file's bytes, with the damage named by `how` done to the last chunk."""
    for start in range(0, extent.length, CHUNK_BYTES):
        small = extent.length <= SMALL_BYTES
        chunk = extent.read() if small else await asyncio.to_thread(extent.read, start)
        if len(chunk) < min(CHUNK_BYTES, extent.length - start):
            raise Corrupt(f"{extent.path} ends in the middle of a file")
        yield damage(chunk, how if start + CHUNK_BYTES >= extent.length else None)


class Machine(ABC):
    """A subclass hears of reads and reports, and calls `settle` after it has used `drives`."""

    def __init__(
        self, config: LibraryConfig, folder: Path, events: EventLog, reorder: bool = False
    ) -> None:
        self.config, self.events = config, events
        self.shelf = Shelf(folder)
        timing = replace(timing_of(config), reorders=reorder or bool(config.reorders))
        self.drives = Drives(timing, config.drives, self)
        self._origin_wall_s, self._origin_s = time.time(), time.monotonic()
        self._timer: asyncio.TimerHandle | None = None
        self._timer_s = math.inf
        self._follower = conditions.Follower(folder)
        self._unreadable_until: dict[str, float] = {}
        self._unopened: set[str] = set()
        self._troubles: Counter[str] = Counter()
        events.add("origin", self._origin_wall_s, config.time_scale)

    @abstractmethod
    def read_began(self, drive: int, read: Read, start_s: float, end_s: float) -> bool: ...

    @abstractmethod
    def read_ended(
        self, drive: int, read: Read, start_s: float, end_s: float, aborted: bool
    ) -> None: ...

    @abstractmethod
    def reported(self, report: TapeReport) -> None: ...

    def mount_began(self, drive: int, cartridge: str, start_s: float) -> None:
        self.events.add("mount", drive, cartridge, start_s)

    def mount_ended(self, drive: int, cartridge: str, start_s: float, end_s: float) -> None:
        self.events.add("unmount", drive, end_s)

    def now(self) -> float:
        return (time.monotonic() - self._origin_s) * self.config.time_scale

    def wall_s_until(self, modelled_s: float) -> float:
        return (modelled_s - self.now()) / self.config.time_scale

    def settle(self) -> None:
        """Catch up with the clock, report, and sleep until the model's next step."""
        now = self.now()
        self.drives.advance(now)
        if report := self.drives.take_report(now):
            self.reported(report)
        if self.drives.next_s < self._timer_s:
            if self._timer:
                self._timer.cancel()
            self._timer_s = self.drives.next_s
            sleep_s = max(self.wall_s_until(self._timer_s), LEAST_SLEEP_S)
            self._timer = asyncio.get_running_loop().call_later(sleep_s, self._wake)

    def wind_down(self) -> None:
        """With no read left, play the unmounts to their end, so that the log has them."""
        if self._timer:
            self._timer.cancel()
        self._timer_s = -math.inf
        self.drives.advance(math.inf)

    def load(self, label: str) -> Cartridge | None:
        """A cartridge that cannot be opened will fail its mount."""
        try:
            found = self.shelf.open(label)
            self._unopened.discard(label)
        except CarouselError as error:
            log.warning("cartridge %s is unreadable: %s", label, error)
            found = None
            self._unopened.add(label)
        self._mark_unreadable()
        return found

    def next_damage(self) -> str | None:
        if not self._troubles:
            return None
        return next((how for how in ("short", "corrupt") if self.next_trouble(how)), None)

    def next_trouble(self, how: str) -> bool:
        """Use up one injected fault of this kind, if there is one."""
        due = how in self._troubles
        if due:
            self._troubles -= Counter([how])
        return due

    async def follow_conditions(self) -> None:
        while True:
            self.apply_conditions()
            self.settle()
            await asyncio.sleep(CONDITIONS_POLL_S)

    def apply_conditions(self) -> None:
        now = self.now()
        for condition in self._follower.news():
            match condition:
                case conditions.Outage(drives, from_s, to_s, abrupt):
                    from_s, to_s = max(self._modelled(from_s), now), self._modelled(to_s)
                    for drive in drives:
                        if from_s < to_s and 0 <= drive < self.config.drives:
                            self.drives.outage(drive, from_s, to_s, abrupt)
                case conditions.BadReads() | conditions.SiteTrouble():
                    if condition.at_s >= self._origin_wall_s:
                        self._troubles += Counter({condition.how: condition.count})
                case conditions.Unreadable(label, to_s):
                    self._unreadable_until[label] = self._modelled(to_s)
        self._unreadable_until = {c: t for c, t in self._unreadable_until.items() if t > now}
        self._mark_unreadable()

    def _mark_unreadable(self) -> None:
        self.drives.unreadable = self._unopened.union(self._unreadable_until)

    def _modelled(self, wall_s: float) -> float:
        return (wall_s - self._origin_wall_s) * self.config.time_scale

    def _wake(self) -> None:
        self._timer, self._timer_s = None, math.inf
        self.settle()
