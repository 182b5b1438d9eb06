"""Which copies are gone, for telling those that an old disk brings back.

A fixed order is proven for the copies that exist. Copies that were gone by then can return, and
leave no way to finish. So the log gets a snapshot with each proof: of the copies numbered up to
then, the ones that it does not list are gone.
"""

import zlib

import numpy as np

from carousel.core.buffer.copies import Buffer, Copy
from carousel.core.catalog import records as r
from carousel.core.context import Context
from carousel.core.plan.demand import Ints


def unheard(context: Context) -> bool:
    """Whether a node that is not written off has yet to tell this leader what it holds."""
    return any(node.away and not node.presence.heard for node in context.nodes)


def unheard_bytes(context: Context) -> int:
    """The most that such nodes can hold."""
    return sum([n.facts.share_bytes for n in context.nodes if n.away and not n.presence.heard])


def aside(buffer: Buffer) -> Ints:
    """The files on nodes that are down. Until a write-off, promise 1 covers them if they return."""
    files = np.array(
        [row.file for store in buffer.stores for row in store.aside.values()], np.int32
    )
    return files[(files >= 0) & (files < len(buffer.servable))]


def take(context: Context, buffer: Buffer) -> bool:
    """Every read that an earlier leader ordered must be in the buffer's books. Say whether the
    nodes' own listings are too, since no snapshot is taken without them.
    """
    floor = context.catalog.site.read_floor  # below it, a relieved tape service may still deliver
    fenced = all(n.read_floor == floor for n in context.nodes if n.facts.standing == "good")
    listed = fenced and not unheard(context)
    if listed:
        numbers = [number for store in buffer.stores for number in (*store.copies, *store.aside)]
        steps = np.diff(np.sort(np.array(numbers, "<i8")), prepend=0)
        packed = zlib.compress(steps.tobytes(), level=1)
        context.record(r.CopiesListed(context.now, context.next_id, b"", packed))
    return listed


def returned(context: Context, buffer: Buffer) -> list[Copy]:
    """The copies within reach that the log has as gone, or as written off with their node."""
    snapshot = context.catalog.site.copies_listed or r.CopiesListed(0, 0, b"")
    listed = set(np.frombuffer(snapshot.copies, "<i8").tolist())
    if snapshot.steps:
        listed.update(np.frombuffer(zlib.decompress(snapshot.steps), "<i8").cumsum().tolist())
    return [
        copy
        for copy in buffer.by_file.values()
        if copy.store.node.up
        if copy.id < copy.store.node.facts.write_off_floor
        or (copy.id < snapshot.floor and copy.id not in listed)
    ]
