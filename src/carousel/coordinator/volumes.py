"""A checkpoint keeps the campaigns in volumes, which are blobs with a run of consecutive ids each.

It writes again only the volumes in which a campaign has changed. Every call here blocks.
"""

from collections.abc import Callable, Iterator
from pathlib import Path

import msgspec
import pyarrow as pa

from carousel.consensus import checked
from carousel.coordinator import tables
from carousel.core.catalog.snapshot import Page

VOLUME_CAMPAIGNS = 256
MOST_ENCLOSED_ROWS = 4_096  # a longer page of tasks is a blob of its own


class StoredCampaign(msgspec.Struct):
    facts: bytes = b""
    facts_blobs: list[str] = []  # those that its facts name
    span_sequences: list[int] = []
    packed: bytes = b""  # its columns, if it is small and cannot grow. Any other has pages
    enclosed_pages: dict[int, bytes] = {}  # each as an Arrow stream
    page_blobs: dict[int, str] = {}

    def enclose(self, number: int, page: pa.Table) -> None:
        sink = pa.BufferOutputStream()
        with pa.ipc.new_stream(sink, page.schema) as writer:
            writer.write_table(page)
        self.enclosed_pages[number] = sink.getvalue().to_pybytes()

    def refer(self, number: int, blob: str) -> None:
        self.enclosed_pages.pop(number, None)  # pages grow, and never shrink
        self.page_blobs[number] = blob

    def pages(self, path_of: Callable[[str], Path]) -> Iterator[tuple[int, Page]]:
        """Yield its pages in order."""
        if self.packed:
            yield 0, self.packed
        for number in sorted({*self.enclosed_pages, *self.page_blobs}):
            if number in self.page_blobs:
                yield number, tables.read(path_of(self.page_blobs[number]))
            else:
                yield number, pa.ipc.open_stream(self.enclosed_pages[number]).read_all()


Volume = dict[int, StoredCampaign]  # by id


def write(volume: Volume, path: Path) -> None:
    with pa.CompressedOutputStream(str(path), "zstd") as stream:
        stream.write(msgspec.msgpack.encode(volume))


def read(path: Path) -> Volume:
    with pa.CompressedInputStream(pa.BufferReader(checked.read(path)), "zstd") as stream:
        return msgspec.msgpack.decode(stream.read(), type=Volume)


def blobs_of(volume: Volume) -> list[str]:
    return [blob for it in volume.values() for blob in (*it.facts_blobs, *it.page_blobs.values())]
