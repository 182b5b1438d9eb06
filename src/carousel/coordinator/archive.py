"""A coordinator's index of the inventory, which it derives from the blobs and keeps on its disk."""

import threading
from collections import deque
from collections.abc import Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from pathlib import Path

from carousel.consensus.interface import Blobs
from carousel.coordinator import offload, tables
from carousel.core.catalog.bulk import FileBatch
from carousel.errors import Unavailable
from carousel.inputs.archive import Archive
from carousel.inputs.archive.segment import FORMAT, Segment

THREADS = 4
THREAD_LIMIT_BYTES = 2**23  # a larger blob is indexed by a process, which gives its memory back
_SUFFIX = f".{FORMAT}"


class ArchiveStore:
    """It outlives terms. Every call blocks, and any thread may make it."""

    def __init__(self, blobs: Blobs, folder: Path) -> None:
        self._blobs, self.folder = blobs, folder
        self._segments: dict[str, Segment] = {}
        self._opening: dict[str, threading.Lock] = {}
        self._latest: tuple[list[str], Archive] = [], Archive(folder)
        self._lock = threading.Lock()

    def tidy(self) -> None:
        """Remove what no blob stands behind. Call this before the first use."""
        for path in self.folder.glob("*"):
            blob = path.stem.partition("+")[0]
            if path.suffix != _SUFFIX or len(blob) != 64 or not self._blobs.path(blob).exists():
                path.unlink()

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
                known, archive = [], Archive(self.folder)
            if more := blobs[len(known) :]:
                with ThreadPoolExecutor(THREADS) as pool:
                    archive = archive.plus(list(pool.map(self._segment, more)))
            self._latest = list(blobs), archive
            return archive

    def _segment(self, blob: str) -> Segment:
        with self._opening.setdefault(blob, threading.Lock()):
            if blob not in self._segments:
                source, path = self._blobs.path(blob), self.folder / (blob + _SUFFIX)
                with suppress(Unavailable, OSError):  # it is then tried here
                    if not path.exists() and source.stat().st_size > THREAD_LIMIT_BYTES:
                        offload.in_process(_derive, source, path)
                segment = _opened(source, path)
                segment.sheet.use(lambda sheet: sheet.read_through())
                self._segments[blob] = segment
            return self._segments[blob]


def _derive(blob: Path, path: Path) -> None:
    _opened(blob, path)


def _opened(blob: Path, path: Path) -> Segment:
    return Segment(partial(tables.read, blob), path)
