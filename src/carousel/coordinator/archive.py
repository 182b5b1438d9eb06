"""A coordinator's index of the inventory, which it derives from the blobs and keeps on its disk."""

import threading
from collections import deque
from collections.abc import Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from functools import partial
from pathlib import Path

from carousel.consensus.interface import Blobs
from carousel.coordinator import tables
from carousel.core.catalog.bulk import FileBatch
from carousel.inputs.archive import Archive
from carousel.inputs.archive.segment import FORMAT, Segment

THREADS = 4
_SUFFIX = f".{FORMAT}"


class ArchiveStore:
    """It outlives terms. Every call but `place` blocks, and any thread may make it."""

    def __init__(self, blobs: Blobs, folder: Path) -> None:
        self._blobs, self._folder = blobs, folder
        self._segments: dict[str, Segment] = {}
        self._latest: tuple[list[str], Archive] = [], Archive(folder)
        self._lock = threading.Lock()

    def tidy(self) -> None:
        """Remove what no blob stands behind. Call this before the first use."""
        for path in self._folder.glob("*"):
            blob = path.name.removesuffix(_SUFFIX)
            if len(blob) != 64 or not self._blobs.path(blob).exists():
                path.unlink()

    def place(self, blob: str) -> tuple[Path, Path]:
        """Return the arguments of `derive` for a blob."""
        return self._blobs.path(blob), self._folder / (blob + _SUFFIX)

    def load(self, blob: str) -> FileBatch:
        """Read a change of the inventory for the catalog. The names of new files stay on disk."""
        segment, path = self._segment(blob), self._blobs.path(blob)
        return tables.load_files(path, None if segment.changes else segment)

    def load_all(self, blobs: Sequence[str]) -> Iterator[FileBatch]:
        """Load several at a time, and few ahead."""
        with ThreadPoolExecutor(THREADS) as pool:
            ahead = deque[Future[FileBatch]]()
            for blob in blobs:
                ahead.append(pool.submit(self.load, blob))
                if len(ahead) > THREADS:
                    yield ahead.popleft().result()
            while ahead:
                yield ahead.popleft().result()

    def at(self, blobs: Sequence[str]) -> Archive:
        """Return the inventory after these changes."""
        with self._lock:
            known, archive = self._latest
            if known != blobs[: len(known)]:
                known, archive = [], Archive(self._folder)
            if more := blobs[len(known) :]:
                with ThreadPoolExecutor(THREADS) as pool:
                    archive = archive.plus(list(pool.map(self._segment, more)))
            self._latest = list(blobs), archive
            return archive

    def _segment(self, blob: str) -> Segment:
        if blob not in self._segments:
            segment = _opened(*self.place(blob))
            segment.sheet.use(lambda sheet: sheet.read_through())
            self._segments[blob] = segment
        return self._segments[blob]


def derive(blob: Path, path: Path) -> None:
    """Make a blob's segment beforehand, as a bulk process can."""
    _opened(blob, path)


def _opened(blob: Path, path: Path) -> Segment:
    return Segment(partial(tables.read, blob), path)
