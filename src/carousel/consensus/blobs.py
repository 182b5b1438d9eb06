"""One coordinator's bulk files: immutable, and named by the SHA-256 of their bytes."""

import asyncio
import hashlib
import logging
import os
import secrets
import shutil
import time
from collections import Counter
from collections.abc import AsyncIterable, AsyncIterator, Iterable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from carousel.common import files
from carousel.common.streams import consume, read_files, sha256_of
from carousel.common.waits import first, in_thread
from carousel.consensus import checked, rolls, room
from carousel.consensus.interface import Checkpoint
from carousel.consensus.upload_cache import UploadCache
from carousel.errors import BadInput, CarouselError, Corrupt, TooLarge

log = logging.getLogger(__name__)

READ_GRACE_S = 60  # for whoever asked for a path to open it; an open file outlives its name
PUBLISH_GRACE_S = 24 * 3_600  # for the log to name a published file
NAMES_PER_TURN = 200
MEND_S = 1
# Every blob is read again, so that copies do not go bad one after another unseen.
SCRUB_BYTES_PER_S, SCRUB_FILES_PER_S, SCRUB_REST_S = 10 * 10**6, 20, 3_600


class BlobStore:
    """Holds every blob on this disk only. `ReplicatedBlobs` spreads them."""

    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._scratch = folder / "scratch"
        self._good: set[str] = set()  # of the files that this process has read through
        self._damaged: set[str] = set()  # of those, the ones that have gone bad since
        self._holds: dict[str, int] = {}  # kept until a checkpoint reaches this sequence number
        self._read_at: dict[str, float] = {}
        self._published_at: dict[str, float] = {}  # until the log names it
        self._kept = Counter[str]()
        files.make_folder(folder)
        self._upload_cache = UploadCache(folder / "lobby", self._kept)

    def clear_scratch(self) -> None:
        shutil.rmtree(self._scratch, ignore_errors=True)
        self._upload_cache.trim()

    def scratch(self) -> Path:
        with room.writing(self._folder):
            self._scratch.mkdir(exist_ok=True)
        return self._scratch / secrets.token_hex(16)

    async def publish(self, path: Path) -> str:
        name = (await asyncio.to_thread(sha256_of, path)).hex()
        self._published_at[name] = time.monotonic()
        await self._keep(path, name)
        return name

    def require_room(self, path: Path) -> None:
        """What the log has yet to name may never be named, and must leave as much room free."""
        size_bytes = path.stat().st_size
        for name in self._published_at:
            with suppress(FileNotFoundError):
                size_bytes += self._place(name).stat().st_size
        if size_bytes > shutil.disk_usage(self._folder).free:
            raise TooLarge("the leader's disk has too little room for this list of tasks")

    async def offer(self, path: Path, sender: str) -> str:
        name = (await asyncio.to_thread(sha256_of, path)).hex()
        await self._upload_cache.add(path, name, sender)
        return name

    async def find(self, name: str) -> Path | None:
        return self.path(name) if await self.has(name) else self._upload_cache.path(name)

    def path(self, name: str) -> Path:
        path = self._place(name)
        self._read_at[name] = time.monotonic()
        return path

    async def secure(self, names: Iterable[str], sequence: int) -> None:
        """See that these blobs will be there when the record at `sequence` names them."""
        await self.gather(names, sequence)

    async def gather(self, names: Iterable[str], sequence: int) -> list[str]:
        """Secure them on this disk only. Return them, with all that any roll among them names."""
        for roll in rolls.among(names := list(names)):
            self.hold(roll, sequence)
        blobs = await self.unrolled(names)
        for name in blobs:
            self.hold(name, sequence)
        async for name in in_turns(blobs):
            await self.obtain(name)
            self._published_at.pop(name, None)
        return blobs

    async def unrolled(self, names: list[str]) -> list[str]:
        """Return every blob that these names stand for."""
        read = {roll: await self.read(roll) for roll in rolls.among(names)}
        return rolls.unrolled(names, read.__getitem__)

    async def read(self, name: str) -> bytes:
        """A copy that has rotted since it was last checked is noted, and replaced."""
        if waiting := self._upload_cache.path(name):
            with suppress(OSError):
                data = await asyncio.to_thread(waiting.read_bytes)
                if (await asyncio.to_thread(hashlib.sha256, data)).hexdigest() == name:
                    return data
        with suppress(checked.Damaged):
            await self.obtain(name)
            return await asyncio.to_thread(checked.read, self.path(name))
        await self.obtain(name)
        return await asyncio.to_thread(checked.read, self.path(name))

    async def obtain(self, name: str) -> None:
        """See that a good copy is on this disk."""
        if not await self._has_or_admits(name):
            raise Corrupt(f"{self._place(name)} is missing or damaged, and the log needs it")

    async def _has_or_admits(self, name: str) -> bool:
        """Whether a good copy is here, once any that waits as an upload has been copied."""
        if await self.has(name):
            return True
        if waiting := self._upload_cache.path(name):
            with suppress(Corrupt, OSError):
                await self.receive(name, read_files([waiting]))
                self._upload_cache.note_copied(name)
                return True
        return False

    def hold(self, name: str, sequence: int) -> None:
        self._holds[name] = max(sequence, self._holds.get(name, 0))

    @contextmanager
    def keeping(self, names: list[str]) -> Iterator[None]:
        self._kept += Counter(names)
        try:
            yield
        finally:
            self._kept -= Counter(names)

    def hold_all(self, sequence: int) -> None:
        """Holds do not survive a restart, so one may have been promised on any blob."""
        for name in self.names():
            self.hold(name, sequence)

    def names(self) -> list[str]:
        return list(filter(checked.NAME.fullmatch, os.listdir(self._folder)))

    async def has(self, name: str) -> bool:
        """Whether a good copy is here. One that has passed is trusted until it is suspected."""
        path = self._place(name)
        if name in self._good and not checked.note(path).exists() and path.exists():
            return True
        if name in self._good:
            self._doubt(name)
        try:
            good = (await asyncio.to_thread(sha256_of, path)).hex() == name
            cause = "it does not match its checksum"
        except FileNotFoundError:
            return False
        except OSError as error:
            if error.errno not in room.DAMAGE:
                raise
            good, cause = False, str(error)
        if good:
            self._trust(name)
        elif name not in self._damaged:
            log.error("a bulk file is damaged", extra={"path": path, "cause": cause})
        return name in self._good  # a good copy may have taken its place meanwhile

    def damaged(self) -> list[Path]:
        return [*map(self._place, sorted(self._damaged))]

    async def maintain(self) -> None:
        """Replace the copies that go bad, until cancelled."""
        await first(self._mend(), self._scrub())

    async def _mend(self) -> None:
        while True:
            await asyncio.sleep(MEND_S)
            with suppress(OSError):
                self._upload_cache.trim()
            with suppress(OSError):
                for note in list((self._folder / checked.NOTES).iterdir()):
                    if note.name in self._good:
                        self._doubt(note.name)
                    note.unlink()
            for name in sorted(self._damaged):
                began = time.monotonic()
                with suppress(CarouselError, OSError):
                    await self.obtain(name)
                if name in self._damaged:
                    await asyncio.sleep(10 * (time.monotonic() - began))

    async def _scrub(self) -> None:
        while True:
            await asyncio.sleep(SCRUB_REST_S)
            for name in sorted(self._good):
                size_bytes = 0
                try:
                    size_bytes = await asyncio.to_thread(_check_on_disk, self._place(name))
                except (checked.Damaged, OSError):
                    if name in self._good:
                        self._doubt(name)
                await asyncio.sleep(1 / SCRUB_FILES_PER_S + size_bytes / SCRUB_BYTES_PER_S)

    def _doubt(self, name: str) -> None:
        log.error("a bulk file seems to have gone bad", extra={"path": self._place(name)})
        self._good.discard(name)
        self._damaged.add(name)

    def _trust(self, name: str) -> None:
        self._good.add(name)
        self._damaged.discard(name)
        with suppress(OSError):
            checked.note(self._place(name)).unlink()

    async def receive(self, name: str, chunks: AsyncIterable[bytes], sender: str = "") -> None:
        """With a `sender`, the file only waits in the upload cache."""
        draft, digest = self.scratch(), hashlib.sha256()
        try:
            with room.writing(self._folder), draft.open("xb") as file:
                await consume(chunks, digest.update, file.write)
            if digest.hexdigest() != name:
                raise Corrupt(f"the bytes offered as bulk file {name} have another checksum")
            await (
                self._upload_cache.add(draft, name, sender) if sender else self._keep(draft, name)
            )
        finally:
            draft.unlink(missing_ok=True)

    async def collect(self, checkpoint: Checkpoint) -> None:
        """Drop what a recorded checkpoint has made needless."""
        try:
            named = await self.unrolled(checkpoint.blobs)
        except CarouselError:
            return  # without its roll nothing is known to be needless, until the next one
        now = time.monotonic()
        self._holds = {name: s for name, s in self._holds.items() if s > checkpoint.sequence}
        self._read_at = _since(self._read_at, now - READ_GRACE_S)
        self._published_at = _since(self._published_at, now - PUBLISH_GRACE_S)
        needed = {*named, *self._holds, *self._read_at, *self._published_at, *self._kept}
        # Renamed with no pause after the decision, so that no hold can come in between.
        with room.writing(self._folder):
            doomed = [self._place(one).replace(self.scratch()) for one in {*self.names()} - needed]
        self._good &= needed
        self._damaged &= needed
        for path in doomed:
            await asyncio.to_thread(path.unlink)

    async def _keep(self, path: Path, name: str) -> None:
        try:
            with room.writing(self._folder):
                await in_thread(lambda: files.move(path, self._place(name)))
        except FileNotFoundError as error:  # the scratch folder was cleared to make room
            raise room.DiskFull(self._folder) from error
        self._trust(name)

    def _place(self, name: str) -> Path:
        if not checked.NAME.fullmatch(name):
            raise BadInput(f"{name!r} is not the name of a bulk file")
        return self._folder / name


async def in_turns(names: Iterable[str]) -> AsyncIterator[str]:
    """A checkpoint names so many that the heartbeats must have their turns in between."""
    for number, name in enumerate(names, 1):
        yield name
        if number % NAMES_PER_TURN == 0:
            await asyncio.sleep(0)


def _check_on_disk(path: Path) -> int:
    """Returns its size."""
    with path.open("rb") as file:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    checked.check(path)
    return path.stat().st_size


def _since(times: dict[str, float], start: float) -> dict[str, float]:
    return {name: at for name, at in times.items() if at > start}
