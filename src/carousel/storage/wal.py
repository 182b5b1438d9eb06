"""Moves SQLite's log into its database on a disk that has no room for both. All of it blocks.

SQLite copies the whole log before it frees any, and until then can delete nothing, or even open.
Here the log is cut shorter as it is copied, from its end. Meanwhile it has another name, so that
SQLite leaves it alone and a start after a crash goes on with it. The format is in
https://www.sqlite.org/fileformat2.html.
"""

import os
import shutil
import struct
from io import FileIO

from carousel.common import files, streams
from carousel.storage.output_index import PAGE_BYTES, Layout

HEADER = struct.Struct(">I12x8sII")  # the magic number, the salt, and two sums
FRAME_HEADER = struct.Struct(">II8sII")  # its page; at a commit, how many there are; likewise
FRAME_BYTES = FRAME_HEADER.size + PAGE_BYTES
STEP_FRAMES = 32
INDEX_BYTES = 1 << 20  # more than SQLite needs for the index of any log


def fold_if_short_of_room(layout: Layout) -> None:
    """Nothing may have the database open."""
    folding = layout.wal.with_suffix(".sqlite-folding")
    if layout.wal.exists() and not folding.exists():
        if layout.wal.stat().st_size + INDEX_BYTES < shutil.disk_usage(layout.folder).free:
            return
        with FileIO(layout.wal, "r+") as wal:
            wal.truncate(_committed_bytes(wal))
        files.move(layout.wal, folding)
    if folding.exists():
        layout.wal.with_suffix(".sqlite-shm").unlink(missing_ok=True)
        if layout.database.exists():
            with FileIO(folding, "r+") as wal, FileIO(layout.database, "r+") as database:
                _fold(wal, database)
        folding.unlink()
        files.sync(layout.folder)


def _fold(wal: FileIO, database: FileIO) -> None:
    """A page's earlier frames are struck out first, since they will outlast its latest."""
    starts = range(HEADER.size, os.fstat(wal.fileno()).st_size, FRAME_BYTES)[::-1]
    latest: dict[int, int] = {}  # where each page's frame starts
    for start in starts:
        number = int.from_bytes(os.pread(wal.fileno(), 4, start))
        if number and latest.setdefault(number, start) != start:
            os.pwrite(wal.fileno(), bytes(4), start)
    os.fsync(wal)
    for count, (number, start) in enumerate(latest.items(), 1):
        database.seek((number - 1) * PAGE_BYTES)
        streams.write_all(database, os.pread(wal.fileno(), PAGE_BYTES, start + FRAME_HEADER.size))
        if count <= STEP_FRAMES or not count % STEP_FRAMES:
            os.fsync(database)
            wal.truncate(start)
    os.fsync(database)


def _committed_bytes(wal: FileIO) -> int:
    """Return where the last whole transaction ends."""
    if len(head := wal.read(HEADER.size)) < HEADER.size:
        return 0
    magic, salt, *sums = HEADER.unpack(head)
    pair, end = struct.Struct(">II" if magic & 1 else "<II"), 0
    while len(frame := wal.read(FRAME_BYTES)) == FRAME_BYTES:
        low, high = sums
        for first, second in pair.iter_unpack(frame[:8] + frame[FRAME_HEADER.size :]):
            low = (low + first + high) & 0xFFFF_FFFF
            high = (high + second + low) & 0xFFFF_FFFF
        _, commits, its_salt, *sums = FRAME_HEADER.unpack_from(frame)
        if (its_salt, sums) != (salt, [low, high]):
            break
        end = wal.tell() if commits else end
    return end
