"""A probe: a small piece of real work, by which a caller learns whether a storage node does any.

It crosses the network both ways, and is answered once the node has fsynced a new file. It travels
with the caller's small requests: a connection of its own would cost the node ten times as much.
"""

import asyncio
import contextlib
import errno
import os
import shutil
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from carousel.common import files
from carousel.common.threads import Threads
from carousel.errors import CarouselError, TooFast
from carousel.net import http
from carousel.transfer import disk
from carousel.transfer.batcher import Batcher, Done

REQUEST = bytes(2**14)
ANSWER = bytes(2**17)
# The others are answered with no body, so that a crowd of probes cannot itself make a node slow.
FULL_ANSWERS_PER_S = 16


class OwnDisk:
    """A caller's probe of its own folder. It is `durable` if the caller's real work is."""

    def __init__(self, folder: Path, durable: bool = False) -> None:
        self._durable = durable
        self._folder, self._thread = folder, ThreadPoolExecutor(1, "probe")

    async def probe(self) -> None:
        await asyncio.get_running_loop().run_in_executor(self._thread, self._write)

    def close(self) -> None:
        self._thread.shutdown(wait=False, cancel_futures=True)

    def _write(self) -> None:
        """A disk that gives errors fails the real work too, which tells more."""
        with contextlib.suppress(OSError), tempfile.TemporaryFile(dir=self._folder) as file:
            file.write(REQUEST)
            if self._durable:
                file.flush()
                os.fsync(file.fileno())


class Answerer:
    """Probes that wait together share a write."""

    def __init__(self, folder: Path) -> None:
        shutil.rmtree(folder, ignore_errors=True)
        self._folder = folder
        thread = Threads(1, "probe").started()  # ends when this is freed, after its last batch
        run = asyncio.get_running_loop().run_in_executor
        self._writes = Batcher[None](lambda probes: run(thread, self._write, probes))
        self._full_answers = http.RateLimit("probes", FULL_ANSWERS_PER_S)

    def after_a_write(self, done: Done) -> None:
        self._writes.check_room()
        self._writes.add(None, 0, done)

    def answer(self) -> bytes:
        try:
            self._full_answers.take()
        except TooFast:
            return b""
        return ANSWER

    def _write(self, probes: list[None]) -> list[CarouselError | None]:
        """A disk that is only full still serves what it has."""
        try:
            self._folder.mkdir(exist_ok=True)
            files.write_atomic(self._folder / "last", REQUEST)
        except OSError as error:
            if error.errno not in (errno.ENOSPC, errno.EDQUOT):
                raise disk.failure(error) from None
        return [None] * len(probes)
