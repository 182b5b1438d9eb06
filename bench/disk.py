"""Ways to write large files and read them back cold, and how long a small fsync waits meanwhile.

    python bench/disk.py FOLDER [SECONDS]

Three threads write files of 2 GB and three read older ones, each as fast as it can.

    cached    through the page cache, with one fsync for each file
    behind    the same, but writeback starts at once, and a writer waits for it every 64 MB
    dropped   the same, and what has been written or read leaves the cache
    mixed     writes go past the cache (O_DIRECT), and reads through it
    direct    both go past the cache
"""

import mmap
import os
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

PIECE_BYTES = 4 << 20
FILE_PIECES = 500
SYNC_PIECES = 16


class Figures(NamedTuple):
    in_gb_per_s: float
    out_gb_per_s: float
    cores: float
    fsync_p50_ms: float
    fsync_most_ms: float


def write(way: str, path: Path, until: float) -> int:
    space, pieces = mmap.mmap(-1, PIECE_BYTES), 0
    space.write(os.urandom(PIECE_BYTES))
    flags = os.O_WRONLY | os.O_CREAT | (os.O_DIRECT if way in ("mixed", "direct") else 0)
    while True:
        path.unlink(missing_ok=True)
        file = os.open(path, flags)
        for piece in range(FILE_PIECES):
            os.write(file, space)
            if way in ("behind", "dropped"):
                # Starts the writeback of dirty pages, and drops only clean ones.
                os.posix_fadvise(file, piece * PIECE_BYTES, PIECE_BYTES, os.POSIX_FADV_DONTNEED)
                if piece % SYNC_PIECES == 0:
                    os.fdatasync(file)
                    if way == "dropped":
                        os.posix_fadvise(file, 0, 0, os.POSIX_FADV_DONTNEED)
        os.fsync(file)
        os.close(file)
        pieces += FILE_PIECES
        if time.time() > until:
            return pieces


def read(way: str, path: Path, until: float) -> int:
    space, pieces = mmap.mmap(-1, PIECE_BYTES), 0
    while time.time() < until:
        file = os.open(path, os.O_RDONLY | (os.O_DIRECT if way == "direct" else 0))
        os.posix_fadvise(file, 0, 0, os.POSIX_FADV_DONTNEED)
        while count := os.readv(file, [space]):
            if way == "dropped":
                os.posix_fadvise(file, 0, os.lseek(file, 0, os.SEEK_CUR), os.POSIX_FADV_DONTNEED)
            pieces += count > 0
        os.close(file)
    return pieces


def rate(work, way: str, path: Path, until: float) -> float:
    began = time.time()
    return work(way, path, until) * PIECE_BYTES / (time.time() - began) / 1e9


def sync_times(path: Path, until: float) -> list[float]:
    times = []
    with path.open("wb", buffering=0) as file:
        while (began := time.time()) < until:
            file.write(b"an output")
            os.fsync(file)
            times.append(time.time() - began)
            time.sleep(0.02)
    return sorted(times)


def measure(way: str, folder: Path, seconds: float, streams: int = 3) -> Figures:
    old = [folder / f"old{n}" for n in range(streams)]
    new = [folder / f"new{n}" for n in range(streams)]
    with ThreadPoolExecutor(2 * streams) as threads:
        list(threads.map(lambda path: path.exists() or write("direct", path, 0), old))
        began, spent = time.time(), time.process_time()
        ins = [threads.submit(rate, write, way, path, began + seconds) for path in new]
        outs = [threads.submit(rate, read, way, path, began + seconds) for path in old]
        times = sync_times(folder / "small", began + seconds)
        rates = [sum(job.result() for job in jobs) for jobs in (ins, outs)]
    cores = (time.process_time() - spent) / (time.time() - began)
    return Figures(*rates, cores, times[len(times) // 2] * 1e3, times[-1] * 1e3)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory(dir=sys.argv[1]) as scratch:
        for name in ("cached", "behind", "dropped", "mixed", "direct"):
            figures = measure(name, Path(scratch), float(sys.argv[2]) if sys.argv[2:] else 10)
            print(name, {key: round(value, 2) for key, value in figures._asdict().items()})
