"""Whether a copy has the bytes that the inventory now means by its file: for one, and for many."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from carousel.core.buffer.store import Copy, Store
from carousel.core.catalog.files import Files
from carousel.core.catalog.state import Catalog
from carousel.core.plan.demand import Flags, Ints
from carousel.protocol import editions, listing, storage
from carousel.protocol.listing import Rows

NO_FILE = -1


def identify(catalog: Catalog, listed: Rows) -> Rows:
    """Return a node's rows without their editions. A copy that was read for an entry which this
    catalog has never had, as after a restore, gets `NO_FILE`.
    """
    site, rows = catalog.site, listing.without_editions(listed)
    edition, floor = listed["edition"], look_up(catalog.files.floor, rows["file"])
    # A copy below the floor keeps its file. It is invalid anyway, and may be on the books.
    if len(other := np.flatnonzero((edition != floor) & (rows["copy"] >= floor))):
        history = [site.files_edition, *(it for past in site.files_changes for it in past.since)]
        is_ours = np.isin(edition[other], [editions.as_of(it) for it in history])
        is_ours |= (edition[other] == editions.UNKNOWN) & (rows["copy"][other] >= site.loss_floor)
        rows["file"][other[~is_ours]] = NO_FILE
    return rows


def identify_each(catalog: Catalog, copies: list[storage.Copy]) -> list[storage.Copy]:
    """Do as `identify` for the copies in a message."""
    return listing.unpack(identify(catalog, listing.pack_listed(copies))) if copies else []


def is_valid(inventory: Files, copy: Copy) -> bool:
    file = copy.file
    if not 0 <= file < len(inventory) or inventory.size.item(file) != copy.size:
        return False
    return copy.id >= max(copy.store.node.facts.copy_floor, int(inventory.floor[file]))


def are_valid(inventory: Files, store: Store, rows: Rows) -> Flags:
    files = rows["file"].astype(np.intp)
    valid = are_known(inventory, files) & (look_up(inventory.size, files) == rows["size"])
    floor = np.maximum(look_up(inventory.floor, files), store.node.facts.copy_floor)
    return np.asarray(valid & (rows["copy"] >= floor))


def are_known(inventory: Files, files: Ints) -> Flags:
    return (files >= 0) & (files < len(inventory))


def look_up(column: NDArray[Any], files: Ints) -> NDArray[Any]:
    """Return the files' values. That of a file which the inventory lacks means nothing."""
    return column.take(files, mode="clip") if len(column) else np.zeros(len(files), column.dtype)
