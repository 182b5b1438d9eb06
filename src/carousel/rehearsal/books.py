"""What the catalog says at the end of a rehearsal, and whether the outputs are right."""

import asyncio
import hashlib
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any

import numpy as np
import polars as pl
from numpy.typing import NDArray

from carousel.client import Client
from carousel.config import Site
from carousel.errors import CarouselError
from carousel.protocol.storage import OutputKey
from carousel.rehearsal import standin
from carousel.rehearsal.history import Account
from carousel.rehearsal.stage import Part
from carousel.transfer.client import StorageClient

COLUMNS = ["task", "task_id", "attempt", "committed_at", "sequence", "sha256", "nodes"]
PARALLEL_READS = 512


@dataclass(frozen=True)
class Book(Account):
    digests_sum: NDArray[np.uint64]  # of each task's inputs

    def expected(self, rows: pl.DataFrame) -> Iterator[tuple[dict[str, Any], bytes]]:
        """Each row of the manifest beside what its task's inputs must give."""
        sums, name = self.digests_sum, self.name
        for row in rows.iter_rows(named=True):
            yield row, standin.output_of(name, row["task"], sums.item(row["task_id"]))


def fetch(client: Client, part: Part) -> Book:
    manifest = client.manifest(part.spec.name, inputs=False).select(COLUMNS)
    return Book(client.detail(part.spec.name), pl.DataFrame(manifest), part.files, part.digests_sum)


def wrong_checksums(book: Book) -> list[str]:
    """The tasks whose recorded checksum is not that of the right output."""
    return [
        f"{book.name} task {row['task']}"
        for row, content in book.expected(book.commits.select("task", "task_id", "sha256"))
        if hashlib.sha256(content).hexdigest() != row["sha256"]
    ]


async def unreadable(site: Site, samples: list[tuple[Book, pl.DataFrame]]) -> list[str]:
    """Read every recorded copy of these outputs from its node, and name the bad ones."""
    storage, bad = StorageClient(site, "operator"), []
    pending = ((book, *each) for book, rows in samples for each in book.expected(rows))

    async def lane() -> None:
        for book, row, content in pending:
            key, name = OutputKey(book.detail.id, row["task_id"], row["attempt"]), row["task"]
            if not row["nodes"]:
                bad.append(f"{book.name} task {name} has no copy")
            for node in row["nodes"] or []:
                try:
                    if (
                        b"".join([piece async for piece in storage.read_output(key, node)])
                        != content
                    ):
                        bad.append(f"{book.name} task {name} on {node}: wrong bytes")
                except CarouselError as error:
                    bad.append(f"{book.name} task {name} on {node}: {error}")

    try:
        await asyncio.gather(*(lane() for _ in range(PARALLEL_READS)))
    finally:
        await storage.close()
    return bad
