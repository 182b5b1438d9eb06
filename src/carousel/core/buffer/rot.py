"""Remembers what a file on the site's disk was, once a node has found it changed.

With no checksum in the inventory, a pin takes what it finds for the truth. So no bytes that have
failed a pin's checksum may be read again without that checksum, until the entry is corrected.
"""

from msgspec.structs import replace

from carousel.core.catalog import records as r
from carousel.core.catalog.state import Catalog
from carousel.core.context import Context
from carousel.protocol.base import NO_CHECKSUM
from carousel.protocol.tape import Read


def record(context: Context, rotted: list[tuple[int, int, int]]) -> None:
    files, known = context.catalog.files, context.catalog.site.first_sums

    def is_news(file: int, edition: int, _: int) -> bool:
        if not 0 <= file < len(files) or files.adler32[file] != NO_CHECKSUM:
            return False
        return edition == files.floor.item(file) and not (
            file in known and known[file][0] == edition
        )

    if news := [it for it in rotted if is_news(*it)]:
        context.record(r.FilesScanned(context.now, b"", b"", news))


def with_first_sums(catalog: Catalog, reads: list[Read]) -> list[Read]:
    def completed(read: Read) -> Read:
        edition, adler32 = known.get(read.file, (None, NO_CHECKSUM))
        is_due = edition == read.floor and read.adler32 == NO_CHECKSUM
        return replace(read, adler32=adler32) if is_due else read

    return list(map(completed, reads)) if (known := catalog.site.first_sums) else reads
