"""A probe: a small piece of real work, by which a caller learns whether a storage node does any.

It crosses the network both ways, and is answered once the node has fsynced a new file.
"""

import asyncio
import contextlib
import errno
import os
import shutil
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import aiohttp
from aiohttp import web

from carousel import files
from carousel.errors import TooFast
from carousel.net import http
from carousel.storage import disk

PATH = "/v1/probe"
REQUEST = bytes(2**14)
ANSWER = bytes(2**17)
# The others are answered with no body, so that a crowd of probes cannot itself make a node slow.
FULL_ANSWERS_PER_S = 16


async def send(session: aiohttp.ClientSession, url: str) -> None:
    try:
        async with session.post(url + PATH, data=REQUEST) as response:
            await http.check(response)
            await response.read()
    except http.UNREACHABLE as error:
        raise http.explain(url, error) from None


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
    def __init__(self, folder: Path) -> None:
        shutil.rmtree(folder, ignore_errors=True)
        self._folder = folder
        self._thread = ThreadPoolExecutor(1, "probe")
        self._writing = asyncio.Lock()
        self._begun = 0  # writes
        self._error: OSError | None = None  # of the last
        self._full_answers = http.RateLimit("probes", FULL_ANSWERS_PER_S)

    def route(self) -> web.RouteDef:
        return web.post(PATH, self._answer)

    def close(self) -> None:
        self._thread.shutdown(wait=False)

    async def _answer(self, request: web.Request) -> web.Response:
        await request.read()
        begun = self._begun
        async with self._writing:
            if self._begun == begun:  # probes that wait together share a write
                self._begun += 1
                loop = asyncio.get_running_loop()
                self._error = await loop.run_in_executor(self._thread, self._write)
        if self._error:
            raise disk.failure(self._error)
        try:
            self._full_answers.take()
        except TooFast:
            return web.Response()
        return web.Response(body=ANSWER)

    def _write(self) -> OSError | None:
        """A disk that is only full still serves what it has."""
        try:
            self._folder.mkdir(exist_ok=True)
            files.write_atomic(self._folder / "last", REQUEST)
        except OSError as error:
            return None if error.errno in (errno.ENOSPC, errno.EDQUOT) else error
        return None
