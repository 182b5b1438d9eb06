"""The simulated library's own disk, to which it recalls files as an HSM does.

A file there is named after its bytes. The storage node that has pinned it removes it.
"""

import contextlib
import hashlib
import os
from collections.abc import Awaitable, Callable
from functools import partial
from io import FileIO
from pathlib import Path

from carousel import pages, streams
from carousel.errors import Corrupt
from carousel.protocol.tape import Read, ReadFailure
from carousel.storage import mounted, wire
from carousel.storage.client import Source, SourceBroke
from carousel.storage.pins import SIMULATED_SUFFIX
from carousel.tape.cartridge import CHUNK_BYTES, Extent
from carousel.tape.machine import damage
from carousel.waits import in_thread

DRAFT_SUFFIX = ".recalling"

Deliver = Callable[[Read, Source], Awaitable[ReadFailure | None]]


class LibraryDisk:
    def __init__(self, folder: Path, deliver: Deliver) -> None:
        self._folder, self._deliver = folder, deliver
        self._recalled_for: dict[Path, int] = {}  # the copy, until another read wants the file too
        folder.mkdir(parents=True, exist_ok=True)
        for draft in folder.glob(f"*{DRAFT_SUFFIX}"):
            draft.unlink(missing_ok=True)

    async def hand_over(self, read: Read, extent: Extent, how: str | None) -> ReadFailure | None:
        """Bring the file online unless it is, and have its node pin it. `how` is its damage."""
        name = hashlib.sha256(f"{read.path}\0{extent.adler32}".encode()).hexdigest()[:32]
        path, is_pinned, is_bad = self._folder / (name + SIMULATED_SUFFIX), False, False
        self._recalled_for.pop(path, None)
        try:
            if not path.exists():
                self._recalled_for[path] = read.copy
                draft = self._folder / f"{read.copy}{DRAFT_SUFFIX}"
                await in_thread(partial(_recall, extent, how, draft, path))
            failure = await self._deliver(
                read, Source(f"{mounted.SCHEME}{path}", {}, wire.trust(b""))
            )
            is_pinned, is_bad = failure is None, bool(failure and failure.cause == "media")
            return failure
        except Corrupt as error:
            return ReadFailure(read.copy, "media", str(error))
        except (OSError, SourceBroke) as error:
            return ReadFailure(read.copy, "drive", f"the library's disk fails: {error}")
        finally:
            if is_ours := self._recalled_for.get(path) == read.copy:
                del self._recalled_for[path]
            if is_bad or (is_ours and not is_pinned):
                with contextlib.suppress(OSError):
                    path.unlink()


def _recall(extent: Extent, how: str | None, draft: Path, path: Path) -> None:
    try:
        with FileIO(draft, "w+") as file:
            if how or extent.recipe is not None:
                for start in range(0, extent.length, CHUNK_BYTES):
                    is_last = start + CHUNK_BYTES >= extent.length
                    streams.write_all(file, damage(extent.read(start), how if is_last else None))
            else:
                _copy(extent, file)
        draft.rename(path)
    finally:
        draft.unlink(missing_ok=True)


def _copy(extent: Extent, file: FileIO) -> None:
    runway, at = pages.Runway(file.fileno(), extent.length), 0
    with FileIO(extent.path) as cartridge:
        while count := min(streams.CHUNK_BYTES, extent.length - at):
            runway.reach(at + count)
            sent = os.sendfile(file.fileno(), cartridge.fileno(), extent.offset + at, count)
            if not sent:
                raise Corrupt(f"{extent.path} ends in the middle of a file")
            at += sent
