"""The files that keep failing, and when each is tried again. None is ever given up.

They are kept by cartridge, since one mount tries them together. The catalog has a copy of each
entry, so a new leader goes on with the same intervals.
"""

from collections.abc import Iterable
from dataclasses import dataclass, field

import numpy as np

from carousel.common.backoff import Backoff
from carousel.core.catalog import records as r
from carousel.core.context import Context
from carousel.core.plan.demand import Ints
from carousel.protocol.tape import Timing

PATIENT_TRIES = 6  # their pauses add up to 126 mounts, or four hours; then the owner is told
LEAST_MOUNT_S = 0.01


def mount_cost_s(timing: Timing) -> float:
    return max(timing.mount_s + timing.unmount_s, LEAST_MOUNT_S)


@dataclass(slots=True)
class Entry:
    """The failing files whose first copies are on one cartridge."""

    why: str
    files: dict[int, None] = field(default_factory=dict)  # the longest untried first
    tries: int = 0  # that have failed since a file joined or came
    due_at: float = 0
    latest: frozenset[int] = frozenset()  # the files of the latest try
    trying: bool = False  # that try has yet to fail
    second_is_next: bool = False  # it read first copies, and the first of its files has another


class FailingFiles:
    def __init__(self, context: Context) -> None:
        self._context, self._files = context, context.catalog.files
        self.entries: dict[int, Entry] = {}  # by cartridge
        self.due: dict[int, None] = {}  # cartridges, the longest overdue first
        self.shrunk = True  # some files have left, so some tasks may be free
        self.version = 0  # counts the changes
        self._pauses = Backoff(0, 0)
        self._changed: set[int] = set()  # cartridges whose entries the catalog lacks
        self._since_success: set[int] = set()  # cartridges that got files since any file came
        for cartridge, stored in context.catalog.site.failing.items():
            files = dict.fromkeys(r.unpack(stored.files).tolist())
            # The last leader's clock may have been ahead of this one's.
            due_at = stored.due_at - max(stored.at - context.now, 0)
            self.entries[cartridge] = Entry(stored.reason, files, stored.tries, due_at)
            context.timers.set(due_at, self._fall_due, cartridge)
            if stored.none_since:
                self._since_success.add(cartridge)

    def __contains__(self, file: int) -> bool:
        entry = self.entries.get(self._files.cartridge.item(file))
        return entry is not None and file in entry.files

    def follow(self, timing: Timing) -> None:
        longest_s = self._context.durations.failing_file_s / timing.time_scale
        self._pauses = Backoff(min(2 * mount_cost_s(timing), longest_s), longest_s)

    @property
    def longest_pause_s(self) -> float:
        return self._pauses.last_s

    def files(self, *, only_recent: bool = False) -> Ints:
        """With `only_recent`, those that have not yet had their `PATIENT_TRIES`."""
        entries = [e for e in self.entries.values() if not only_recent or e.tries < PATIENT_TRIES]
        return np.array([file for entry in entries for file in entry.files], np.int32)

    def add(self, files: Iterable[int], why: str) -> None:
        grown = set()
        for file in files:
            cartridge = self._files.cartridge.item(file)
            entry = self.entries.get(cartridge) or self.entries.setdefault(cartridge, Entry(why))
            if file not in entry.files:
                entry.files[file], entry.why = None, why
                grown.add(cartridge)
        self._since_success |= grown
        for cartridge in sorted(grown):
            self._schedule(cartridge, tries=0)

    def next_try(self, cartridge: int) -> tuple[int, list[int]]:
        """The cartridge to mount for a due entry, and the files to read from it. A file's two
        copies take turns.
        """
        if entry := self.entries.get(cartridge):
            self.remove([file for file in entry.files if not self._files.claims_at[file]])
        if not (entry := self.entries.get(cartridge)):
            return cartridge, []
        if not entry.second_is_next:
            return cartridge, list(entry.files)
        seconds = {file: self._files.second_copy(file) for file in entry.files}
        places = {file: second[0] if second else cartridge for file, second in seconds.items()}
        place = next(iter(places.values()))
        return place, [file for file, its in places.items() if its == place]

    def tried(
        self, cartridge: int, files: list[int], *, ordered: bool, counts: bool = True
    ) -> None:
        """Send these to the back of the queue, unless their second copies come next. If they
        could not be ordered, the try has failed, if it `counts`.
        """
        entry = self.entries[cartridge]
        entry.second_is_next = not entry.second_is_next and bool(self._files.second_copy(files[0]))
        for file in () if entry.second_is_next else files:
            entry.files[file] = entry.files.pop(file)
        entry.latest, entry.trying = frozenset(files if ordered else ()), ordered
        self._schedule(cartridge, entry.tries + (counts and not ordered))

    def failed_again(self, file: int, why: str) -> None:
        entry = self.entries[cartridge := self._files.cartridge.item(file)]
        entry.why = why
        if entry.trying:
            entry.trying = False
            self._schedule(cartridge, entry.tries + 1)

    def arrived(self, files: Iterable[int]) -> list[int]:
        """Note that these files have come, and return those that no longer count as failing.

        One that comes speaks for those of its cartridge for which its try had no room.
        """
        for cartridge in sorted(self._since_success & self.entries.keys()):
            self._changed.add(cartridge)
            if self.entries[cartridge].tries > 1:  # they failed in an outage, which is over
                self._fall_due(cartridge)
        self._since_success.clear()
        freed = []
        for file in filter(self.__contains__, files):
            entry = self.entries[cartridge := self._files.cartridge.item(file)]
            others = entry.files.keys() - entry.latest if file in entry.latest else set()
            freed += (gone := sorted({file, *others}))
            self._schedule(cartridge, tries=0)
            self.remove(gone)
        return freed

    def remove(self, files: Iterable[int]) -> None:
        for file in filter(self.__contains__, files):
            self._remove(file, self._files.cartridge.item(file))

    def forget(self, files: Ints) -> None:
        """Remove any number of files, even if they have moved since they failed."""
        gone = set(np.intersect1d(files, self.files()).tolist()) if self.entries else set()
        for cartridge, entry in list(self.entries.items()):
            for file in gone & entry.files.keys():
                self._remove(file, cartridge)

    def _remove(self, file: int, cartridge: int) -> None:
        del self.entries[cartridge].files[file]
        self._changed.add(cartridge)
        self.shrunk = True
        if not self.entries[cartridge].files:
            self._close(cartridge)

    def record_changes(self) -> None:
        self.version += bool(self._changed)
        for cartridge in sorted(self._changed):
            entry = self.entries.get(cartridge) or Entry("")
            stored = r.pack(list(entry.files)), entry.why, entry.tries, entry.due_at
            none_since = cartridge in self._since_success
            self._context.record(r.FilesFailing(self._context.now, cartridge, *stored, none_since))
        self._changed.clear()

    def _close(self, cartridge: int) -> None:
        del self.entries[cartridge]
        self.due.pop(cartridge, None)
        self._context.timers.cancel(self._fall_due, cartridge)
        self._changed.add(cartridge)
        self.shrunk = True

    def _schedule(self, cartridge: int, tries: int) -> None:
        entry, context = self.entries[cartridge], self._context
        entry.tries, entry.due_at = tries, context.now + self._pauses.after(tries)
        self.due.pop(cartridge, None)
        context.timers.set(entry.due_at, self._fall_due, cartridge)
        self._changed.add(cartridge)

    def _fall_due(self, cartridge: int) -> None:
        self.due[cartridge] = None
