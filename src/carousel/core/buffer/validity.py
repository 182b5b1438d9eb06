"""Whether a copy has the bytes that the inventory now means by its file: for one, and for many."""

from itertools import groupby
from operator import attrgetter
from typing import Any

import numpy as np
from numpy.typing import NDArray

from carousel.core.buffer.store import Copy, Store
from carousel.core.catalog.files import Files
from carousel.core.plan.demand import Flags, Ints
from carousel.protocol.listing import Rows


def is_valid(inventory: Files, copy: Copy) -> bool:
    file = copy.file
    if not 0 <= file < len(inventory) or inventory.size.item(file) != copy.size:
        return False
    node = copy.store.node.facts
    voids = node.voids if node.voids and copy.id < node.voids[-1].floor else ()
    if voids and any(copy.id < v.floor and v.first_file <= file <= v.last_file for v in voids):
        return False
    return copy.id >= max(node.copy_floor, int(inventory.floor[file]))


def are_valid(inventory: Files, store: Store, rows: Rows) -> Flags:
    files = rows["file"].astype(np.intp)
    valid = are_known(inventory, files) & (look_up(inventory.size, files) == rows["size"])
    floor = np.maximum(look_up(inventory.floor, files), store.node.facts.copy_floor)
    for void_floor, voids in groupby(store.node.facts.voids, attrgetter("floor")):
        firsts, lasts = np.sort([(void.first_file, void.last_file) for void in voids], axis=0).T
        outside = firsts.searchsorted(files, "right") == lasts.searchsorted(files)
        valid &= (rows["copy"] >= void_floor) | outside
    return np.asarray(valid & (rows["copy"] >= floor))


def are_known(inventory: Files, files: Ints) -> Flags:
    return (files >= 0) & (files < len(inventory))


def look_up(column: NDArray[Any], files: Ints) -> NDArray[Any]:
    """Return the files' values. That of a file which the inventory lacks means nothing."""
    return column.take(files, mode="clip") if len(column) else np.zeros(len(files), column.dtype)
