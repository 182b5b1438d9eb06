"""Which copies are gone, for telling those that an old disk brings back.

A fixed order is proven for the copies that exist. Copies that were gone by then can return, and
leave no way to finish. So the log gets a snapshot with each proof: of the copies numbered up to
then, the ones that it does not list are gone.
"""

import numpy as np

from carousel.core.buffer.copies import Buffer, Copy
from carousel.core.catalog import records as r
from carousel.core.context import Context

MAX_COPIES = 20_000  # with more, the last snapshot stays: it says less, and is still true


def take(context: Context, buffer: Buffer) -> None:
    """Every read that an earlier leader ordered must be in the buffer's books."""
    listed = all(node.presence.heard or not node.away for node in context.nodes)
    if listed and sum(len(s.copies) + len(s.aside) for s in buffer.stores) <= MAX_COPIES:
        numbers = [number for store in buffer.stores for number in (*store.copies, *store.aside)]
        packed = np.array(numbers, "<i8").tobytes()
        context.record(r.CopiesListed(context.now, context.next_id, packed))


def returned(context: Context, buffer: Buffer) -> list[Copy]:
    """The copies within reach that the log has as gone, or as written off with their node."""
    snapshot = context.catalog.site.copies_listed or r.CopiesListed(0, 0, b"")
    listed = set(np.frombuffer(snapshot.copies, "<i8").tolist())
    return [
        copy
        for copy in buffer.by_file.values()
        if copy.store.node.up
        if copy.id < copy.store.node.facts.write_off_floor
        or (copy.id < snapshot.floor and copy.id not in listed)
    ]
