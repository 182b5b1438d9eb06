"""The record: a folder of JSON lines, written by many processes on many machines."""

import json
import os
import time
from pathlib import Path

from checker import tape_reads

FORMAT = 1
# The least change of the date that is noted.
JUMP_S = 0.05


class Recorder:
    """Appends each row in one write, so that threads and processes may share a file."""

    def __init__(self, folder: Path, source: str) -> None:
        folder.mkdir(parents=True, exist_ok=True)
        self.folder, host = folder, os.uname().nodename
        self._origin = _origin(folder / f"{host}.clock")
        self._date_offset_s = 0.0
        flags = os.O_WRONLY | os.O_CREAT | os.O_APPEND
        self._file = os.open(folder / f"{source}.{host}.v{FORMAT}.jsonl", flags, 0o644)

    def now(self) -> float:
        """Unix time as the machine had it at its first row: a test may set the date later."""
        return round(self._origin + time.monotonic(), 4)

    def add(self, kind: str, **fields: object) -> None:
        row = {"kind": kind, "at": self.now(), **fields}
        os.write(self._file, json.dumps(row, separators=(",", ":")).encode() + b"\n")

    def note_date(self) -> None:
        """Add a row if the date has jumped, as it does when a virtual machine is resumed."""
        before, date, after = self.now(), time.time(), self.now()
        if after - before < JUMP_S < abs(date - before - self._date_offset_s):
            self._date_offset_s = round(date - before, 3)
            self.add("date", offset_s=self._date_offset_s)


def _origin(path: Path) -> float:
    if not path.exists():
        draft = path.with_suffix(f".{os.urandom(8).hex()}")
        draft.write_text(repr(time.time() - time.monotonic()))
        draft.rename(path)
    return float(path.read_text())


def read(folder: Path) -> list[dict]:
    """Every row under the folder, in order of time."""
    rows = list(tape_reads.rows(folder))
    for path in folder.rglob("*.jsonl"):
        if not path.name.endswith(f".v{FORMAT}.jsonl"):
            raise SystemExit(f"{path} is not a record of format {FORMAT}")
        rows += map(json.loads, path.read_text().splitlines())
    return sorted(rows, key=lambda row: row["at"])
