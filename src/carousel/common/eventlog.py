"""A node's own append-only record of what it did, from which rehearsals build their traces.

A row is a list of plain values, by habit a kind first and then `time.time()`. Each process start
writes a new file, `NAME.STARTED_NS.PID.events`, of JSON lines after a header with the version.
"""

import asyncio
import logging
import os
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import msgspec

from carousel.errors import VersionMismatch

log = logging.getLogger(__name__)

HEADER = b'["carousel events",1]\n'
SUFFIX = ".events"
READ_BATCH_BYTES = 8 << 20


class EventLog:
    """Rows reach the OS, though not the disk, by the next turn of the event loop.

    Call `flush` before telling a peer of an event, unless the message itself leaves on a later
    turn. Outside an event loop, in a thread for one, each row is written at once. With no folder
    nothing is kept.
    """

    def __init__(self, folder: Path | None, name: str) -> None:
        self._encoder = msgspec.json.Encoder()
        self._rows: list[tuple[object, ...]] = []
        self._file = None
        if folder is not None:
            folder.mkdir(parents=True, exist_ok=True)
            self._file = (folder / f"{name}.{time.time_ns()}.{os.getpid()}{SUFFIX}").open("xb")
            self._file.write(HEADER)
            self._file.flush()

    @property
    def kept(self) -> bool:
        return self._file is not None

    def add(self, *fields: object) -> None:
        if self._file is None:
            return
        try:
            loop = asyncio.get_running_loop()
        except RuntimeError:
            self._write([fields])
            return
        if not self._rows:
            loop.call_soon(self.flush)
        self._rows.append(fields)

    def add_at_once(self, *fields: object) -> None:
        """Write a row before returning, and ahead of any that wait for `flush`."""
        self._write([fields])

    def flush(self) -> None:
        rows, self._rows = self._rows, []
        self._write(rows)

    def close(self) -> None:
        self.flush()
        file, self._file = self._file, None
        if file is not None:
            file.close()

    def _write(self, rows: list[tuple[object, ...]]) -> None:
        if rows and self._file is not None:
            try:
                self._file.write(self._encoder.encode_lines(rows))
                self._file.flush()
            except OSError as error:  # raising would leave the node's own work half done
                log.error("the event log is incomplete", extra={"cause": str(error)})


def files(folder: Path, prefix: str = "") -> list[Path]:
    """The logs whose name begins with `prefix`: by name, and each name's starts in order."""
    return sorted(path for path in folder.glob(f"*{SUFFIX}") if path.name.startswith(prefix))


def name_of(path: Path) -> str:
    """The `name` under which a log was opened."""
    return path.name.rsplit(".", 3)[0]


def batches(path: Path) -> Iterator[list[list[Any]]]:
    """One log's rows, a few megabytes at a time. A last line that a kill cut short is no row."""
    decoder = msgspec.json.Decoder(list[Any])
    with path.open("rb") as file:
        header = file.readline()
        if not HEADER.startswith(header):
            raise VersionMismatch(f"{path} begins {header[:40]!r}; this release reads {HEADER!r}")
        while chunk := file.read(READ_BATCH_BYTES) + file.readline():
            yield decoder.decode_lines(chunk[: chunk.rfind(b"\n") + 1])


def read(folder: Path, prefix: str = "") -> Iterator[list[Any]]:
    """The rows of every log in `files`, one log after another."""
    for path in files(folder, prefix):
        for batch in batches(path):
            yield from batch
