"""Runs the programs that `[tape]` names, with no terminal and no shell reading their words."""

import asyncio
import contextlib
import os
from collections.abc import Mapping, Sequence
from pathlib import Path

from carousel.common import files
from carousel.common.units import duration

MAX_ERROR_CHARACTERS = 200
_REAPING_TRIES, _REAPING_PAUSE_S = 1_000, 0.01
_NOT_STARTED = (126, 127)
# It runs its arguments, and kills their process group as soon as its own input closes. So a program
# and its helpers end with a timeout, and also with a gateway that is killed.
_TETHER = (
    'exec 3<&0; { read -r _ <&3; kill -KILL 0; } & "$@" </dev/null 3<&-;'
    " status=$?; kill $!; wait 2>/dev/null; exit $status"
)


class ProgramFailed(Exception):
    def __init__(self, detail: str, status: int | None = None) -> None:
        super().__init__(detail)
        self.status = status  # None if it had not ended in time


async def run(
    what: str,
    words: Sequence[str],
    folder: Path,
    timeout_s: float | None,
    env: Mapping[str, str] | None = None,
) -> bytes:
    """Return what the program printed. Its errors call it `what`.

    It prints to files, since an agent that it leaves running would keep a pipe open.
    """
    tether, ours = os.pipe()
    with (
        open(tether, "rb") as stdin,
        open(ours, "wb") as held,
        open(files.in_memory("stdout"), "w+b") as stdout,
        open(files.in_memory("stderr"), "w+b") as stderr,
    ):
        try:
            process = await asyncio.create_subprocess_exec(
                *("/bin/sh", "-c", _TETHER, "sh", *words),
                stdin=stdin,
                stdout=stdout,
                stderr=stderr,
                cwd=folder,
                env={**os.environ, **(env or {})},
                start_new_session=True,
            )
        except OSError as error:
            raise ProgramFailed(f"{what} cannot start: {error.strerror}", _NOT_STARTED[0]) from None
        try:
            status = await asyncio.wait_for(process.wait(), timeout_s)
        except TimeoutError:
            raise ProgramFailed(f"{what} has not ended in {duration(timeout_s or 0)}") from None
        finally:  # the caller may rely on it that the program has no further effect
            held.close()
            await process.wait()
        stdout.seek(0)
        stderr.seek(0)
        if not status:
            return stdout.read()
        said = stderr.read().decode(errors="replace").strip("\0 \n").rpartition("\n")[2]
    if status < 0:
        await _reap(process.pid)
    outcome = "cannot start" if status in _NOT_STARTED else f"ended with status {status}"
    raise ProgramFailed(f"{what} {outcome}: {said[-MAX_ERROR_CHARACTERS:]}", status)


async def _reap(group: int) -> None:
    """Collect what a killed shell has left. In a container with no init, those become ours."""
    with contextlib.suppress(ChildProcessError):
        for _ in range(_REAPING_TRIES):
            if not os.waitpid(-group, os.WNOHANG)[0]:
                await asyncio.sleep(_REAPING_PAUSE_S)
