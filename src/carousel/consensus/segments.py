"""The files of a single coordinator's log.

No other disk has the log. So what was written since the last checkpoint is kept in memory too, and
is written anew whenever the files turn out to be damaged.
"""

import logging
import os
import shutil
import threading
from pathlib import Path

from msgspec.structs import replace

from carousel.common import files
from carousel.consensus import forgotten, frames, room, rules
from carousel.consensus.folder import Folder
from carousel.consensus.frames import GENESIS, Base, Head
from carousel.consensus.history import History, Salvage
from carousel.consensus.interface import Lost
from carousel.consensus.witness import WitnessReply
from carousel.errors import Corrupt, NotFound

log = logging.getLogger(__name__)

EMPTY = Head(1, 0, 0, GENESIS, "")
ROOM_BYTES = 16 * 10**6  # to begin a term, so that it does not end with its first entry
CURE = (
    "save the rest with `carousel backup --from-disk`, and bring the catalog back with "
    "`carousel restore`"
)


class Segments:
    """The log's files. Each checkpoint starts a new one. Every method blocks."""

    def __init__(self, folder: Folder) -> None:
        self._folder = folder
        self._writing = threading.RLock()
        self._trimming = threading.Lock()
        self._descriptor = -1
        self._opened: os.stat_result | None = None  # the file that it last opened
        self._head = EMPTY  # until the first term
        self._base: Base | None = None
        self._links: list[bytes] = []
        self._path = folder.seed
        self._closed: dict[Path, int] = {}  # with the last sequence number in each

    def open(
        self, roster: rules.Roster, generation: int, heard: dict[str, WitnessReply]
    ) -> History:
        """Begin a term, whose epoch is on the disk before anyone hears of it."""
        with self._trimming, self._writing:
            found = self._read()
            history = forgotten.settled(found.histories[-1], roster, heard)
            old, epoch = history.head, max(found.epoch, rules.last_epoch((), heard.values())) + 1
            origin = old.origin or old.generation
            head = roster.stamp(replace(old, generation=generation, epoch=epoch, origin=origin))
            kept = found if history is found.histories[-1] else history
            seed = [*kept.frames(), frames.encode_head(head)]
            if kept is found and old != EMPTY and not self._has_room_for(seed):
                self._go_on(history.base_sequence, head)
            else:
                self._rewrite(seed)
            self._base, self._links, self._head = history.base, [*history.links], head
            self._folder.unmark_founder()
            self._folder.record_unsealed(None)
            self._roll(history.base_sequence)
            return History(history.base, history.links, head)

    def read(self) -> History:
        with self._trimming:
            return self._read().histories[-1]

    def append(self, link: bytes, head: Head) -> None:
        with self._writing:
            self._require_open()
            self._write(link + frames.encode_head(head))
            self._links.append(link)
            self._head = head

    def trim(self, base: Base) -> None:
        sequence = base.checkpoint.sequence
        with self._trimming:
            with self._writing:
                self._require_open()
                self._roll(sequence)
                self._write(frames.encode_base(base) + frames.encode_head(self._head))
                del self._links[: len(self._links) - (self._head.sequence - sequence)]
                self._base = base
            for path in [path for path, last in self._closed.items() if last <= sequence]:
                path.unlink()
                del self._closed[path]

    def close(self) -> None:
        with self._writing:
            self._close()

    def _read(self) -> Salvage:
        found, path = self._salvage(), self._folder.path
        if found.unreadable:
            raise Corrupt(f"the disk cannot read all of {found.unreadable[0]}: {CURE}")
        if found.greatest is None:
            if self._folder.is_founder:
                return Salvage([History(None, [], self._head)], self._head, self._head.epoch)
            raise NotFound(
                f"{path} holds no log, and `carousel init` did not make it: "
                "bring the catalog back with `carousel restore`"
            )
        # A power cut can tear the last append, which nobody was told of, but no earlier one.
        if not found.history or found.greatest.sequence > found.history.head.sequence + 1:
            raise Corrupt(
                f"the log in {path} is damaged before entry {found.greatest.sequence}: {CURE}"
            )
        return found

    def _salvage(self) -> Salvage:
        """Read the files, and mend them if they lack something that this process has written."""
        written, found = self._head, self._folder.salvage()
        is_whole = not found.unreadable and found.history and written <= found.history.head
        if is_whole or written == EMPTY:
            return found
        if not self._is_own_folder():
            raise Corrupt(f"{self._folder.path} is not the folder that this process began with")
        log.error("the log is damaged, and is written anew", extra={"path": self._folder.path})
        with self._writing:
            self._close()  # no entry may follow the damage, even if this fails
            history = History(self._base, self._links, self._head)
            self._rewrite([*history.frames()])
            self._roll(history.base_sequence)
        return self._folder.salvage()

    def _is_own_folder(self) -> bool:
        """Say whether no other log has been put here, which may be the current one."""
        try:
            return not self._opened or os.path.samestat(self._opened, self._path.stat())
        except FileNotFoundError:
            return False

    def _has_room_for(self, seed: list[bytes]) -> bool:
        return shutil.disk_usage(self._folder.path).free >= ROOM_BYTES + sum(map(len, seed))

    def _go_on(self, base_sequence: int, head: Head) -> None:
        """Begin a term on the files as they are. Its head outranks whatever a torn append left."""
        folder = self._folder
        room.require(folder.path, ROOM_BYTES)
        files.make_folder(folder.live, 0o700)
        found = [path for path in (folder.seed, *folder.live.rglob("*")) if path.is_file()]
        for path in found:  # the last writer may have died before its fsync
            files.sync(path)
        self._roll(base_sequence)
        self._closed = dict.fromkeys({*found} - {self._path}, head.sequence)
        self._write(frames.encode_head(head))

    def _rewrite(self, seed: list[bytes]) -> None:
        """The log is written anew before the old files go."""
        room.require(self._folder.path, ROOM_BYTES + sum(map(len, seed)))
        self._folder.settle(seed)
        self._path, self._closed = self._folder.seed, {}

    def _roll(self, base_sequence: int) -> None:
        path = self._folder.live / f"{base_sequence:020}"
        descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o666)
        self._close()
        self._closed[self._path] = self._head.sequence
        self._closed.pop(path, None)
        self._path, self._descriptor, self._opened = path, descriptor, os.fstat(descriptor)
        files.sync(self._folder.live)

    def _require_open(self) -> None:
        if self._descriptor < 0:
            raise Lost("the log is closed, or could not be mended")

    def _write(self, data: bytes) -> None:
        rest = memoryview(data)
        with files.naming(self._path):
            while rest:
                rest = rest[os.write(self._descriptor, rest) :]
            os.fdatasync(self._descriptor)

    def _close(self) -> None:
        if self._descriptor >= 0:
            os.close(self._descriptor)
            self._descriptor = -1
