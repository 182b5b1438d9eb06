"""Processes that stay up to answer small questions about the inventory, while many are asked.

Such a question takes a few milliseconds, in dozens of calls that each give up the interpreter lock.
In threads beside the loop, handing the lock over cost several times as much as the work.
"""

import asyncio
import os
import pickle
import struct
import sys
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from typing import Any, TypeVar, TypeVarTuple

from carousel.coordinator import offload
from carousel.errors import CarouselError, Unavailable
from carousel.inputs.archive import Archive

T = TypeVar("T")
Arguments = TypeVarTuple("Arguments")

MAX_RESIDENTS = 4
OVERLAPS_PER_RESIDENT = 10  # so many questions must have found all busy before another is started
IDLE_S = 600  # after which they are stopped
_LENGTH = struct.Struct("<Q")


@dataclass
class _Resident:
    process: asyncio.subprocess.Process
    archive: Archive | None = None  # that it has been sent

    async def ask(self, question: bytes) -> Any:
        stdin, stdout = self.process.stdin, self.process.stdout
        if stdin is None or stdout is None:
            raise TypeError("a resident has no pipes")
        stdin.write(_framed(question))
        (length,) = _LENGTH.unpack(await stdout.readexactly(_LENGTH.size))
        return pickle.loads(await stdout.readexactly(length))

    def kill(self) -> None:
        with suppress(ProcessLookupError):
            self.process.kill()


class Residents:
    """For one term. Until one has started, questions go to the threads of `Offload`."""

    def __init__(self, threads: offload.Offload) -> None:
        self._threads = threads
        self._all: list[_Resident] = []
        self._idle: list[_Resident] = []
        self._freed = asyncio.Condition()
        self._asking = self._overlaps = 0
        self._starting: asyncio.Task[None] | None = None
        self._stopping: asyncio.TimerHandle | None = None

    async def run(
        self, work: Callable[[Archive, *Arguments], T], archive: Archive, *arguments: *Arguments
    ) -> T:
        """Run `work` as `Offload` would. If this is cancelled, the work writes nothing later."""
        self._overlaps += self._asking >= max(len(self._all), 1)
        wanted = self._overlaps >= OVERLAPS_PER_RESIDENT and len(self._all) < MAX_RESIDENTS
        if wanted and (self._starting is None or self._starting.done()):
            self._overlaps, self._starting = 0, asyncio.create_task(self._start(work))
        self._asking += 1
        try:
            async with self._freed:
                await self._freed.wait_for(lambda: self._idle or not self._all)
            if not self._idle:
                return await self._threads.run(0, work, archive, *arguments)
            result: T = await self._ask(self._idle.pop(), work, archive, arguments)
            return result
        finally:
            self._asking -= 1

    def stop(self) -> None:
        if self._starting:
            self._starting.cancel()
        for resident in self._all:
            resident.kill()
        self._all, self._idle = [], []

    async def _start(self, work: Callable[..., Any]) -> None:
        with suppress(OSError, asyncio.IncompleteReadError):  # the threads will do
            pipe, env = asyncio.subprocess.PIPE, os.environ | {"POLARS_MAX_THREADS": "1"}
            command = sys.executable, "-P", "-m", __name__
            process = await asyncio.create_subprocess_exec(
                *command, stdin=pipe, stdout=pipe, env=env
            )
            resident = _Resident(process)
            try:
                await resident.ask(pickle.dumps((None, _greet, (work,))))
            except BaseException:
                resident.kill()
                raise
            self._all.append(resident)
            await self._release(resident, usable=True)

    async def _ask(
        self, resident: _Resident, work: Callable[..., Any], archive: Archive, arguments: Any
    ) -> Any:
        answered = False
        try:
            if resident.archive is archive:
                question = pickle.dumps((None, work, arguments))
            else:
                question = await asyncio.to_thread(pickle.dumps, (archive, work, arguments))
            result = await resident.ask(question)
            answered, resident.archive = True, archive
        except (asyncio.IncompleteReadError, ConnectionError, RuntimeError):
            raise Unavailable("a process of the leader died: see its log") from None
        finally:
            await self._release(resident, usable=answered)
        if isinstance(result, Exception):
            raise result
        return result

    async def _release(self, resident: _Resident, usable: bool) -> None:
        if resident in self._all:
            (self._idle.append if usable else self._all.remove)(resident)
        if not usable:
            resident.kill()
        if self._stopping:
            self._stopping.cancel()
        self._stopping = asyncio.get_running_loop().call_later(IDLE_S, self.stop)
        async with self._freed:
            self._freed.notify_all()


def _greet(archive: Archive, work: Callable[..., Any]) -> None:
    """Do nothing. Being sent `work` has made the resident import all that it needs."""


def _framed(data: bytes) -> bytes:
    return _LENGTH.pack(len(data)) + data


def _serve() -> None:
    """Answer questions until the leader closes the pipe, or dies."""
    questions, answers, archive = sys.stdin.buffer, sys.stdout.buffer, Archive()
    sys.stdout = sys.stderr
    while head := questions.read(_LENGTH.size):
        newer, work, arguments = pickle.loads(questions.read(*_LENGTH.unpack(head)))
        archive = archive if newer is None else newer
        try:
            result = offload.alone(work, (archive, *arguments))
        except (CarouselError, OSError) as error:
            result = error
        answers.write(_framed(pickle.dumps(result)))
        answers.flush()


if __name__ == "__main__":
    _serve()
