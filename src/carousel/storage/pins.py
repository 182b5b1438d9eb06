"""The buffer of a node whose copies stay on the site's own disk.

For each copy the node keeps a *pin*: a small file that has a copy's usual name, and holds the path
at the site. A pin is no link, so nothing that a node does to its own files can reach the site's.
The node checks the site's file once, counts it against its share, and has the site release it when
the leader deletes the copy. journal/site-buffer.md says why.
"""

import asyncio
import contextlib
import logging
import os
import shutil
import time
from collections.abc import Callable
from functools import partial
from io import FileIO
from pathlib import Path

from carousel import streams, waits
from carousel.backoff import Backoff
from carousel.config import CommandsConfig, Site, StorageConfig
from carousel.errors import BadInput, CarouselError, Conflict, Corrupt, Unavailable
from carousel.eventlog import EventLog
from carousel.protocol.base import Message
from carousel.protocol.storage import Copy
from carousel.storage import disk, mounted
from carousel.storage.access import programs
from carousel.storage.batcher import Batcher, Done
from carousel.storage.buffer import Buffer
from carousel.storage.copy_files import Lapsed, confirm
from carousel.storage.entry import Entry

log = logging.getLogger(__name__)

SIMULATED_SUFFIX = ".staged"  # of the files on a simulated library's disk
CALL_TIMEOUT_S = 300
PATHS_PER_CALL = 200
RELEASE_AGAIN = Backoff(1, 30)
OTHER_SETTINGS = "this node's buffer is the site's disk: give the tape service its cluster.toml"


class SiteDisk:
    """What a node asks of the site."""

    def __init__(self, site: Site, root: Path) -> None:
        self.root, self._folder = str(root), site.folder
        tape = site.cluster.tape
        self._commands = tape if isinstance(tape, CommandsConfig) else None

    async def is_offline(self, path: str) -> bool:
        """Return False if the site does not say."""
        return bool(await self._offline([path]))

    async def release(self, paths: list[str]) -> dict[str, str]:
        """Return the files that may still be online, each with the reason."""
        if not self._commands:
            return await waits.in_thread(partial(_unlink_simulated, paths))
        failures: dict[str, str] = {}
        for first in range(0, len(paths) if self._commands.release_command else 0, PATHS_PER_CALL):
            failures |= await self._release(paths[first : first + PATHS_PER_CALL])
        return failures

    async def _release(self, paths: list[str]) -> dict[str, str]:
        """A command that fails is run again on each half, since one file may be the reason."""
        try:
            await self._run("release_command", paths)
            return {}
        except programs.ProgramFailed as failure:
            offline = await self._offline(paths)
            left = [path for path in paths if path not in (offline or ())]
            if offline is None or failure.status is None or len(paths) == 1 or not left:
                return dict.fromkeys(left, str(failure))
        halves = left[: len(left) // 2], left[len(left) // 2 :]
        return {
            k: v for half in filter(None, halves) for k, v in (await self._release(half)).items()
        }

    async def _offline(self, paths: list[str]) -> set[str] | None:
        """Return those that are not online, or None if the site does not say."""
        with contextlib.suppress(programs.ProgramFailed):
            if self._commands and self._commands.poll_command:
                lines = (await self._run("poll_command", paths)).splitlines()
                if len(lines) == len(paths):
                    states = zip(paths, lines, strict=True)
                    return {path for path, line in states if line.strip() != b"online"}
        return None

    async def _run(self, key: str, paths: list[str]) -> bytes:
        words = [*getattr(self._commands, key), *paths]
        env = {"CAROUSEL_ROOT": self.root, "CAROUSEL_REQUEST": ""}
        return await programs.run(f"[tape] {key}", words, self._folder, CALL_TIMEOUT_S, env)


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
        self._site_disk, self._own = SiteDisk(site, root), site.own_paths
        self._releases = Batcher[Entry](lambda batch: self._loop.create_task(self._unpin(batch)))
        mounted.threads_of(str(root)).started()

    def put(self, copy: Copy, adler32: int, data: bytes, done: Done) -> None:
        raise Conflict(OTHER_SETTINGS)

    async def pin(self, copy: Copy, adler32: int, path: str, is_checked: bool = False) -> None:
        """Stage the site's file where it lies. Raises mounted.Unreadable if it cannot be read."""
        transfer, root = waits.Stopper(), self._site_disk.root
        if not (arrival := self.expect(copy, transfer.stop)):
            return
        try:
            async with transfer.stoppable():
                size, found = await mounted.examine(root, path, self._own, not is_checked)
                found = adler32 if found is None else found
                await waits.in_thread(partial(arrival.pin, path, size, found, adler32))
        except (OSError, Corrupt) as error:
            raise self.arrived(arrival) or disk.operating(error) from None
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
            is_stub = streams.may_be_stub(await mounted.stat(self._site_disk.root, path))
            if is_stub and await self._site_disk.is_offline(path) and entry.state == "staged":
                raise self._condemn(entry, "has been evicted by the site")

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

    def _free_later(self, entry: Entry, pause_s: float = 0) -> None:
        if entry.stop:
            entry.stop()  # `arrived` calls again
        else:
            self._releases.add(entry, 0, partial(self._unpinned, entry, pause_s))

    def _unpinned(self, entry: Entry, pause_s: float, error: CarouselError | None) -> None:
        if isinstance(error, Lapsed):
            self._keep(entry)
        elif error:
            log.error("copy %d cannot be released, and keeps its room: %s", entry.copy, error)
            self.removals.end(entry.copy)
            pause_s = RELEASE_AGAIN.following(pause_s)
            self._chore(self._free_after(entry, pause_s))
        else:
            self._gone(entry, time.time())

    async def _free_after(self, entry: Entry, pause_s: float) -> None:
        await asyncio.sleep(pause_s)
        self._free_later(entry, pause_s)

    async def _unpin(self, entries: list[Entry]) -> list[CarouselError | None]:
        """A pin stays until the site has released its file, so a restart finds what is left."""
        errors: dict[int, CarouselError] = {}
        paths: dict[int, str] = {}  # to release
        # Another pin has the same file, or else the tape service has not handed the file over.
        others = {e.copy for e in entries if e.unwritten or e.reason == "spare"}
        others.update(self._mirrors)

        def for_each(work: Callable[[Entry], None]) -> None:
            for entry in (entry for entry in entries if entry.copy not in errors):
                try:
                    work(entry)
                except FileNotFoundError:
                    pass
                except OSError as error:
                    errors[entry.copy] = disk.failure(error)
                except Lapsed as lapse:
                    errors[entry.copy] = lapse

        def prepare(entry: Entry) -> None:
            confirm(entry, self._path(entry))
            if entry.copy not in others:
                paths[entry.copy] = self._bytes_path(entry)

        await self._loop.run_in_executor(self._unlinkers, for_each, prepare)
        failures = await self._site_disk.release(list(dict.fromkeys(paths.values())))
        errors |= {copy: Unavailable(failures[it]) for copy, it in paths.items() if it in failures}
        await waits.in_thread(partial(for_each, lambda entry: os.unlink(self._path(entry))))
        return [errors.get(entry.copy) for entry in entries]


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


def _unlink_simulated(paths: list[str]) -> dict[str, str]:
    failures = {}
    for path in paths:
        try:
            if path.endswith(SIMULATED_SUFFIX):
                Path(path).unlink(missing_ok=True)
        except OSError as error:
            failures[path] = str(error)
    return failures
