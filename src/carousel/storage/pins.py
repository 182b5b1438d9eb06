"""The buffer of a node whose copies stay on the site's own disk.

For each copy the node keeps a *pin*: a small file that has a copy's usual name, and holds the path
at the site. A pin is no link, so nothing that a node does to its own files can reach the site's.
The node checks the site's file once, counts it against its share, and serves it. The tape service
releases the file once it has no pin. journal/site-buffer.md says why.
"""

import contextlib
import os
import shutil
from collections import deque
from collections.abc import Callable
from functools import partial
from io import FileIO
from pathlib import Path

from carousel.common import streams, waits
from carousel.common.eventlog import EventLog
from carousel.config import CommandsConfig, Site, StorageConfig
from carousel.errors import BadInput, Conflict, Corrupt, Unavailable
from carousel.protocol.base import NO_CHECKSUM, Message
from carousel.protocol.listing import Rows
from carousel.protocol.storage import Copy, Removed
from carousel.storage import mounted
from carousel.storage.access import programs
from carousel.storage.buffer import Buffer
from carousel.storage.entry import Entry
from carousel.transfer import disk
from carousel.transfer.batcher import Done

POLL_TIMEOUT_S = 300
MOST_ROTTED = 1_024
OTHER_SETTINGS = "this node's buffer is the site's disk: give the tape service its cluster.toml"


class PinBuffer(Buffer):
    is_on_own_disk = False

    def __init__(
        self,
        folder: Path,
        most_bytes: int,
        events: EventLog,
        send: Callable[[Message], None],
        site: Site,
        root: Path,
    ) -> None:
        super().__init__(folder, most_bytes, events, send)
        self._site, self._root, self._own = site, str(root), site.own_paths
        self._rotted = deque[tuple[int, int, int]](maxlen=MOST_ROTTED)
        mounted.threads_of(str(root)).started()

    def listing(self) -> tuple[Rows, list[Copy]]:
        """Each leader hears of rot after the hello, since the last may not have recorded it."""
        if self._rotted:
            self._loop.call_soon(self.send, Removed([], list(self._rotted)))
        return super().listing()

    def _rot(self, entry: Entry) -> Corrupt:
        """The next pin has the same bytes to look at, and must not take them for the truth."""
        self._rotted.append(rotted := (entry.file, entry.edition, entry.adler32))
        self.send(Removed([], [rotted]))
        return super()._rot(entry)

    def put(self, copy: Copy, adler32: int, data: bytes, done: Done) -> None:
        raise Conflict(OTHER_SETTINGS)

    async def pin(self, copy: Copy, adler32: int, path: str, is_checked: bool = False) -> None:
        """Stage the site's file where it lies. Raises mounted.Unreadable if it cannot be read."""
        transfer, root = waits.Stopper(), self._root
        if not (arrival := self.expect(copy, transfer.stop)):
            return
        try:
            async with transfer.stoppable():
                size, found = await mounted.examine(root, path, self._own, not is_checked)
                if adler32 == NO_CHECKSUM and await self._is_evicted(path):  # no sum would tell
                    raise mounted.Unreadable(f"{path} has been evicted by the site")
                found = adler32 if found is None else found
                await waits.in_thread(partial(arrival.pin, path, size, found, adler32))
        except (OSError, Corrupt) as error:
            raise self.arrived(arrival) or disk.operating(error) from None
        except mounted.Unreadable as error:
            self.arrived(arrival)
            if isinstance(error.__cause__, FileNotFoundError) and await mounted.is_empty(root):
                raise Unavailable(f"{root} is not mounted on this storage node") from None
            raise
        except BaseException:
            self.arrived(arrival)
            raise
        if refusal := self.arrived(arrival):
            raise refusal

    def locate(self, copy: int) -> tuple[str, Entry]:
        entry = self._find(copy)
        try:
            return self._bytes_path(entry), entry
        except OSError as error:
            raise self._unreadable(entry, error) from None

    async def look_at(self, copy: int) -> None:
        """Remove the copy if the site has evicted its file, so that the file is recalled again.

        An HSM leaves a stub of the same size. A read would recall that out of tape order.
        """
        path, entry = self.locate(copy)
        with contextlib.suppress(mounted.Unreadable):  # whoever opens it finds out why
            if await self._is_evicted(path) and entry.state == "staged":
                raise self._condemn(entry, "has been evicted by the site")

    async def _is_evicted(self, path: str) -> bool:
        """A sparse or compressed file has few blocks too, so the site has the last word."""
        tape, env = self._site.cluster.tape, {"CAROUSEL_ROOT": self._root, "CAROUSEL_REQUEST": ""}
        is_stub = streams.may_be_stub(await mounted.stat(self._root, path))
        if is_stub and isinstance(tape, CommandsConfig) and tape.poll_command:
            words, folder = [*tape.poll_command, path], self._site.folder
            with contextlib.suppress(programs.ProgramFailed):
                printed = await programs.run("poll_command", words, folder, POLL_TIMEOUT_S, env)
                return printed.split()[:1] not in ([], [b"online"])
        return False

    def _bytes_path(self, entry: Entry) -> str:
        for name in (entry.name, f"{entry.stem}.leaving", f"{entry.stem}.new"):  # threads rename it
            with contextlib.suppress(FileNotFoundError), FileIO(self._prefix + name) as file:
                path, end, _ = file.readall().partition(b"\0")
                if end and path.startswith(b"/"):
                    return os.fsdecode(path)
        raise FileNotFoundError(2, "its pin is missing or torn")

    def _whole(self, entry: Entry) -> bool:
        """Look at the pin only, so that a node starts while the site's disk hangs."""
        try:
            return bool(self._bytes_path(entry))
        except OSError as error:
            if not disk.is_damage(error):
                raise
            return not isinstance(error, FileNotFoundError)

    @staticmethod
    def _counted_bytes(item: os.DirEntry[str]) -> int:
        with contextlib.suppress(IndexError, ValueError):
            return int(item.name.split("-")[2])
        return Buffer._counted_bytes(item)


def buffer_of(
    site: Site, node: StorageConfig, data: Path, events: EventLog, send: Callable[[Message], None]
) -> Buffer:
    """Return the kind of buffer that the cluster's settings ask for."""
    root = site.cluster.site_buffer
    folder, other = (data / "pins", data / "buffer") if root else (data / "buffer", data / "pins")
    if other.is_dir() and any(other.iterdir()):
        raise BadInput(
            f"{other} has staged files from before the buffer was moved to or from the site's disk."
            " Undo that change in cluster.toml, and make it again once the buffer is empty"
        )
    folder.mkdir(exist_ok=True)
    if root:
        return PinBuffer(folder, node.buffer_bytes, events, send, site, root)
    total_bytes = shutil.disk_usage(folder).total or 2**63  # some file systems give 0
    return Buffer(folder, min(node.buffer_bytes, total_bytes), events, send)
