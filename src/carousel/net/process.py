"""What every long-running process does first: its event loop, its log and its signals."""

import asyncio
import ctypes
import faulthandler
import logging
import os
import resource
import signal
import sys
from collections.abc import Coroutine
from datetime import UTC, datetime
from typing import Any, NoReturn

import msgspec
import uvloop

from carousel.common.threads import Threads

log = logging.getLogger(__name__)

MAX_OPEN_FILES = 65_536
STDERR = 2
TRIM_S = 60
# Set by a parent that holds the other end of stdin: stop when that closes, since it has died.
LIFELINE = "CAROUSEL_STOP_WITH_STDIN"
_RECORD_FIELDS = frozenset(vars(logging.makeLogRecord({})))


class JsonLines(logging.Formatter):
    """One object a line. What a caller passes in `extra` becomes fields."""

    def __init__(self, node: str) -> None:
        super().__init__()
        self._node = node

    def format(self, record: logging.LogRecord) -> str:
        line = {
            "at": datetime.fromtimestamp(record.created, UTC),
            "level": record.levelname.lower(),
            "node": self._node,
            "logger": record.name,
            "message": record.getMessage(),
        }
        line |= {key: value for key, value in vars(record).items() if key not in _RECORD_FIELDS}
        if record.exc_info:
            line["traceback"] = self.formatException(record.exc_info)
        return msgspec.json.encode(line, enc_hook=str).decode()


def run(name: str, main: Coroutine[Any, Any, object]) -> None:
    """Run `main` until it returns, or until SIGTERM or SIGINT cancels it. Logs go to stderr."""
    log_as(name)
    faulthandler.enable(STDERR)  # or an abort in native code would leave no line
    allow_many_files()
    uvloop.run(_until_signalled(main))


def log_as(name: str) -> None:
    handler = logging.StreamHandler()
    handler.setFormatter(JsonLines(name))
    logging.basicConfig(level=logging.INFO, handlers=[handler], force=True)


def allow_many_files() -> None:
    """The usual soft limit of 1,024 is fewer than a leader has connections."""
    soft, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    most = MAX_OPEN_FILES if hard == resource.RLIM_INFINITY else min(hard, MAX_OPEN_FILES)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max(soft, most), hard))


async def return_freed_memory() -> NoReturn:
    """Have the C library give back what it keeps of freed memory, such as all that a start read."""
    trim = getattr(ctypes.CDLL(None), "malloc_trim", int)  # only glibc has it
    while True:
        await asyncio.sleep(TRIM_S)
        await asyncio.to_thread(trim, 0)


def _report(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
    # uvloop logs a traceback whenever a TLS peer resets its connection while a close is answered.
    if (
        not str(context.get("exception")).endswith("the handler is closed")
        or "protocol" not in context
    ):
        loop.default_exception_handler(context)


async def _until_signalled(main: Coroutine[Any, Any, object]) -> None:
    task = asyncio.create_task(main)
    stopping = False

    def stop(cause: str) -> None:
        nonlocal stopping
        # A second cancellation would cut the graceful stop short.
        if not stopping:
            stopping = True
            log.info("stopping", extra={"cause": cause})
            task.cancel()

    def orphaned() -> None:
        loop.remove_reader(sys.stdin)
        stop("the parent has gone")

    loop = asyncio.get_running_loop()
    loop.set_exception_handler(_report)
    loop.set_default_executor(Threads(thread_name_prefix="asyncio"))
    for number in (signal.SIGTERM, signal.SIGINT):
        loop.add_signal_handler(number, stop, number.name)
    if os.environ.pop(LIFELINE, None):
        loop.add_reader(sys.stdin, orphaned)
    try:
        await task
    except asyncio.CancelledError:
        if not stopping:
            raise
