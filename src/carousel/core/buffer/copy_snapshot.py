"""Which copies are gone, for telling those that an old disk brings back.

A fixed order is proven for the copies that exist. Copies that were gone by then can return, and
leave no way to finish. So the log gets a census with each proof: of the copies numbered up to then,
the ones that it does not list are gone.
"""

import numpy as np

from carousel.core.buffer.copies import Buffer, Copy
from carousel.core.catalog import records as r
from carousel.core.context import Context

CENSUS = "copies on hand"
MAX_COPIES = 20_000  # with more, the last census stays: it says less, and is still true


def take(context: Context, buffer: Buffer) -> None:
    """Every read that an earlier leader ordered must be in the buffer's books."""
    listed = all(node.presence.heard or not node.away for node in context.nodes)
    if listed and sum(len(s.copies) + len(s.aside) for s in buffer.stores) <= MAX_COPIES:
        numbers = [number for store in buffer.stores for number in (*store.copies, *store.aside)]
        data = np.array([context.next_id, *numbers], "<i8").tobytes()
        context.record(r.Noted(context.now, CENSUS, data))


def returned(context: Context, buffer: Buffer) -> list[Copy]:
    """The copies in use that the log has as gone, or as written off with their node."""
    census = context.catalog.site.notes.get(CENSUS, bytes(8))
    next_id, *numbers = np.frombuffer(census, "<i8").tolist()
    listed = set(numbers)
    return [
        copy
        for copy in buffer.by_file.values()
        if copy.id < copy.store.node.facts.write_off_floor
        or (copy.id < next_id and copy.id not in listed)
    ]
