"""Makes the calls that use Polars work in a forked process, which lacks Polars' threads.

Polars would wait for them for ever, so there each such call is made by a new Python.
"""

import asyncio
import contextlib
import functools
import os
import pickle
import sys
from collections.abc import Callable, Coroutine
from pathlib import Path
from typing import Any, TypeVar, cast

from carousel.errors import BadInput, CarouselError

Call = TypeVar("Call", bound=Callable[..., Coroutine[Any, Any, Any]])

PF_FORKNOEXEC = 0x40
_lacks_threads = False


def _note_fork() -> None:
    global _lacks_threads
    _lacks_threads = "polars" in sys.modules


def _was_forked() -> bool:
    """Ask Linux whether this process is a fork that has started no other program since."""
    with contextlib.suppress(FileNotFoundError):
        flags = Path("/proc/self/stat").read_bytes().rpartition(b")")[2].split()[6]
        return bool(int(flags) & PF_FORKNOEXEC)
    return False


os.register_at_fork(after_in_child=_note_fork)
if _was_forked():  # before this module was imported
    _note_fork()


def uses_polars(call: Call) -> Call:
    """Mark a call of `AsyncClient`."""

    @functools.wraps(call)
    async def method(client: Any, /, *args: Any, **kwargs: Any) -> Any:
        if not _lacks_threads:
            return await call(client, *args, **kwargs)
        settings = client.site.folder, client._transport.patience_s
        try:
            request = pickle.dumps((settings, call.__name__, args, kwargs))
        except (AttributeError, TypeError, pickle.PicklingError) as error:
            raise BadInput(
                f"in a forked process this call takes only plain data: {error}"
            ) from None
        return await _in_new_python(request)

    return cast(Call, method)


async def _in_new_python(request: bytes) -> Any:
    program, pipe = f"import {__name__} as forks; forks.answer()", asyncio.subprocess.PIPE
    process = await asyncio.create_subprocess_exec(
        sys.executable, "-P", "-c", program, stdin=pipe, stdout=pipe
    )
    try:
        reply, _ = await process.communicate(request)
    finally:
        if process.returncode is None:
            process.kill()
            await process.wait()
    if process.returncode:
        raise CarouselError(f"the process that made the call ended with {process.returncode}")
    if isinstance(result := pickle.loads(reply), Exception):
        raise result
    return result


def answer() -> None:
    """Make the call that standard input holds, and write its result or error to standard output."""
    from carousel.client.calls import AsyncClient

    async def make() -> object:
        settings, name, args, kwargs = pickle.load(sys.stdin.buffer)
        async with AsyncClient(*settings) as client:
            return await getattr(client, name)(*args, **kwargs)

    try:
        result = asyncio.run(make())
    except (CarouselError, OSError) as error:
        result = error
    pickle.dump(result, sys.stdout.buffer)
