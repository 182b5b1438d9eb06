"""Three ways to keep tiny outputs durably, with what each costs the disk.

    python bench/alternatives/storage_layouts.py [--folder DIR]

Tasks commit in the order of the tape, which is not the order of their ids. Attempts finish nearly
in the order of theirs.
"""

import argparse
import os
import random
import sqlite3
import tempfile
import time
from pathlib import Path

from carousel.common import files
from carousel.storage.output_index import Layout, Output, OutputIndex

HELD = 1_000_000  # before the clock starts
TIMED = 20_000
BATCH = 20
RUNNING = 3_000  # attempts that could finish next


def outputs() -> list[Output]:
    draw = random.Random(1)
    count = HELD + TIMED
    attempts = sorted(range(count), key=lambda attempt: attempt + draw.uniform(0, RUNNING))
    tasks = draw.sample(range(count), count)
    pairs = zip(attempts, tasks, strict=True)
    return [Output(a, 0, t, 32, draw.randbytes(32), draw.randbytes(32)) for a, t in pairs]


def file_each(folder: Path):
    def add(batch: list[Output]) -> None:
        for output in batch:
            (folder / str(output.attempt)).write_bytes(output.data)
            files.sync(folder / str(output.attempt))
        files.sync(folder)

    return add


def rows_by_task(folder: Path):
    db = sqlite3.connect(folder / "outputs.sqlite")
    db.executescript(
        "PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; PRAGMA cache_size = -16384;"
        "CREATE TABLE outputs (attempt, campaign, task, size, sha256, data,"
        " PRIMARY KEY (campaign, task, attempt)) WITHOUT ROWID"
    )

    def add(batch: list[Output]) -> None:
        with db:
            db.executemany("INSERT INTO outputs VALUES (?, ?, ?, ?, ?, ?)", batch)

    return add


def rows_by_attempt(folder: Path):
    shelf = OutputIndex(Layout(folder))
    shelf.recover()
    return shelf.add_small


def written_bytes() -> int:
    return int(Path("/proc/self/io").read_text().split("write_bytes:")[1].split()[0])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--folder", type=Path)
    folder, rows = parser.parse_args().folder, outputs()
    for layout in (file_each, rows_by_task, rows_by_attempt):
        held = 0 if layout is file_each else HELD
        with tempfile.TemporaryDirectory(dir=folder) as scratch:
            add = layout(Path(scratch))
            for start in range(0, held, 2_000):
                add(rows[start : start + 2_000])
            began, before_bytes = time.perf_counter(), written_bytes()
            for start in range(HELD, HELD + TIMED, BATCH):
                add(rows[start : start + BATCH])
            per_s = TIMED / (time.perf_counter() - began)
            kept = sum(item.stat().st_blocks * 512 for item in os.scandir(scratch))
            print(
                f"{layout.__name__:16} {per_s:8,.0f} outputs/s, "
                f"{(written_bytes() - before_bytes) / TIMED:6,.0f} bytes written and "
                f"{kept / (held + TIMED):5,.0f} kept for each"
            )


if __name__ == "__main__":
    main()
