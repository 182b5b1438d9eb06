"""One coordinator's bulk files: immutable, and named by the SHA-256 of their bytes."""

import asyncio
import hashlib
import logging
import re
import secrets
import shutil
import time
from collections import Counter
from collections.abc import AsyncIterable, AsyncIterator, Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path

from carousel import files
from carousel.consensus import room
from carousel.consensus.interface import Checkpoint
from carousel.errors import BadInput, Corrupt
from carousel.streams import consume, sha256_of
from carousel.waits import in_thread

log = logging.getLogger(__name__)

READ_GRACE_S = 60  # for whoever asked for a path to open it; an open file outlives its name
PUBLISH_GRACE_S = 24 * 3_600  # for the log to name a published file
NAMES_PER_TURN = 200
_NAME = re.compile("[0-9a-f]{64}")


class BlobStore:
    """Holds every blob on this disk only. `ReplicatedBlobs` spreads them."""

    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._scratch = folder / "scratch"
        self._good: set[str] = set()  # of the files that this process has read through
        self._holds: dict[str, int] = {}  # kept until a checkpoint reaches this sequence number
        self._read_at: dict[str, float] = {}
        self._published_at: dict[str, float] = {}  # until the log names it
        self._kept = Counter[str]()
        files.make_folder(folder)

    def clear_scratch(self) -> None:
        shutil.rmtree(self._scratch, ignore_errors=True)

    def scratch(self) -> Path:
        with room.writing(self._folder):
            self._scratch.mkdir(exist_ok=True)
        return self._scratch / secrets.token_hex(16)

    async def publish(self, path: Path) -> str:
        name = (await asyncio.to_thread(sha256_of, path)).hex()
        self._published_at[name] = time.monotonic()
        await self._keep(path, name)
        return name

    def path(self, name: str) -> Path:
        path = self._place(name)
        self._read_at[name] = time.monotonic()
        return path

    async def secure(self, names: Iterable[str], sequence: int) -> None:
        """See that these blobs will be there when the record at `sequence` names them."""
        async for name in in_turns(names):
            self.hold(name, sequence)
            await self.obtain(name)
            self._published_at.pop(name, None)

    async def obtain(self, name: str) -> None:
        """See that a good copy is on this disk."""
        if not await self.has(name):
            raise Corrupt(f"{self._place(name)} is missing or damaged, and the log needs it")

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
        return [path.name for path in self._folder.iterdir() if _NAME.fullmatch(path.name)]

    async def has(self, name: str) -> bool:
        """Whether a good copy is here. A good one is not read through again."""
        path = self._place(name)
        if name in self._good:
            return path.exists()
        try:
            good = (await asyncio.to_thread(sha256_of, path)).hex() == name
        except FileNotFoundError:
            return False
        except OSError as error:
            if error.errno not in room.DAMAGE:
                raise
            log.error("a bulk file cannot be read", extra={"path": path, "cause": error})
            return False
        if not good:
            log.error("a bulk file does not match its checksum", extra={"path": path})
            return name in self._good  # a good copy may have taken its place meanwhile
        self._good.add(name)
        return True

    async def receive(self, name: str, chunks: AsyncIterable[bytes]) -> None:
        draft, digest = self.scratch(), hashlib.sha256()
        try:
            with room.writing(self._folder), draft.open("xb") as file:
                await consume(chunks, digest.update, file.write)
            if digest.hexdigest() != name:
                raise Corrupt(f"the bytes offered as bulk file {name} have another checksum")
            await self._keep(draft, name)
        finally:
            draft.unlink(missing_ok=True)

    async def collect(self, checkpoint: Checkpoint) -> None:
        """Drop what a recorded checkpoint has made needless."""
        now = time.monotonic()
        self._holds = {name: s for name, s in self._holds.items() if s > checkpoint.sequence}
        self._read_at = _since(self._read_at, now - READ_GRACE_S)
        self._published_at = _since(self._published_at, now - PUBLISH_GRACE_S)
        needed = {*checkpoint.blobs, *self._holds, *self._read_at, *self._published_at, *self._kept}
        # Renamed with no pause after the decision, so that no hold can come in between.
        with room.writing(self._folder):
            doomed = [self._place(one).replace(self.scratch()) for one in {*self.names()} - needed]
        self._good = self._good & needed
        for path in doomed:
            await asyncio.to_thread(path.unlink)

    async def _keep(self, path: Path, name: str) -> None:
        try:
            with room.writing(self._folder):
                await in_thread(lambda: files.move(path, self._place(name)))
        except FileNotFoundError as error:  # the scratch folder was cleared to make room
            raise room.DiskFull(self._folder) from error
        self._good.add(name)

    def _place(self, name: str) -> Path:
        if not _NAME.fullmatch(name):
            raise BadInput(f"{name!r} is not the name of a bulk file")
        return self._folder / name


async def in_turns(names: Iterable[str]) -> AsyncIterator[str]:
    """A checkpoint names so many that the heartbeats must have their turns in between."""
    for number, name in enumerate(names, 1):
        yield name
        if number % NAMES_PER_TURN == 0:
            await asyncio.sleep(0)


def _since(times: dict[str, float], start: float) -> dict[str, float]:
    return {name: at for name, at in times.items() if at > start}
