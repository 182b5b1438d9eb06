"""Spreads a fetch of many outputs over processes, since one interpreter does about 700 a second.

Each process copies its part of the outputs, and waits. Once all have copied, each reads its files
back. A process gets its work and that word on its standard input, and stops when that closes.
"""

import asyncio
import contextlib
import os
import pickle
import sys
import time
from collections.abc import Awaitable, Callable
from typing import Protocol, cast

import msgspec

from carousel.client.answers import Fetched
from carousel.common.waits import first, together
from carousel.errors import Unavailable

LEAST_OUTPUTS = 1_000  # for each process, which takes as long to start
MOST_PROCESSES = 12
REPORT_S = 0.2
PROGRAM = f"import sys; sys.path[:] = sys.argv[1:]; import {__name__} as it; it.main()"

Watch = Callable[[Fetched], object]


class Part(Protocol):
    """It can be pickled. It awaits `all_copied` before it reads its files back."""

    async def __call__(
        self, watch: Watch, all_copied: Callable[[], Awaitable[object]]
    ) -> Fetched: ...


def count_for(outputs: int) -> int:
    return max(min(outputs // LEAST_OUTPUTS, len(os.sched_getaffinity(0)), MOST_PROCESSES), 1)


async def run(parts: list[Part], watch: Watch) -> Fetched:
    """Return the sum of the parts' results."""
    results, copied = [Fetched()] * len(parts), asyncio.Barrier(len(parts))
    if len(parts) == 1:
        return await parts[0](watch, copied.wait)

    async def follow(number: int, part: Part) -> None:
        words, pipe = (sys.executable, "-c", PROGRAM, *sys.path), asyncio.subprocess.PIPE
        # In a session of its own, so that Ctrl-C reaches it only as the end of its input.
        child = await asyncio.create_subprocess_exec(
            *words, stdin=pipe, stdout=pipe, start_new_session=True
        )
        orders = cast(asyncio.StreamWriter, child.stdin)
        reports = cast(asyncio.StreamReader, child.stdout)
        try:
            orders.write(_framed(part))
            stage = ""
            while stage != "done":
                stage, news = await _next(reports)
                if isinstance(news, Exception):
                    raise news
                results[number] = news
                watch(added(results))
                if stage == "copied":
                    await copied.wait()
                    orders.write(_framed(None))
        except asyncio.IncompleteReadError:
            raise Unavailable("a process of this fetch was killed. Fetch again to go on") from None
        finally:
            orders.close()
            await child.communicate()

    await together(follow(number, part) for number, part in enumerate(parts))
    return added(results)


def added(results: list[Fetched]) -> Fetched:
    columns = zip(*map(msgspec.structs.astuple, results), strict=True)
    sums = (sum(rest, start) for start, *rest in columns)
    return Fetched(**dict(zip(Fetched.__struct_fields__, sums, strict=True)))


def _framed(message: object) -> bytes:
    return len(data := pickle.dumps(message)).to_bytes(8) + data


async def _next(stream: asyncio.StreamReader) -> tuple[str, Fetched | Exception]:
    size_bytes = int.from_bytes(await stream.readexactly(8))
    return pickle.loads(await stream.readexactly(size_bytes))  # type: ignore[no-any-return]


async def _serve() -> None:
    orders, may_go_on, due_at = asyncio.StreamReader(), asyncio.Event(), 0.0
    protocol = asyncio.StreamReaderProtocol(orders)
    await asyncio.get_running_loop().connect_read_pipe(lambda: protocol, sys.stdin)
    part: Part = await _next(orders)  # type: ignore[assignment]
    latest = Fetched()

    def tell(stage: str, news: Fetched | Exception) -> None:
        sys.stdout.buffer.write(_framed((stage, news)))
        sys.stdout.flush()

    def watch(result: Fetched) -> None:
        nonlocal latest, due_at
        latest = result
        if (now := time.monotonic()) >= due_at:
            due_at = now + REPORT_S
            tell("copying", result)

    async def all_copied() -> None:
        tell("copied", latest)
        await may_go_on.wait()

    async def work() -> None:
        try:
            tell("done", await part(watch, all_copied))
        except Exception as error:
            tell("failed", error)

    async def listen() -> None:
        await _next(orders)
        may_go_on.set()
        await orders.read()

    await first(work(), listen())


def main() -> None:
    with contextlib.suppress(asyncio.IncompleteReadError, BrokenPipeError):  # the parent has left
        asyncio.run(_serve())
