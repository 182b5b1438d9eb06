"""Which copies are gone, for telling those that an old disk brings back.

A fixed order is proven for the copies that exist. Copies that were gone by then can return, and
leave no way to finish. So the log gets a snapshot with each proof: of the copies numbered up to
then, the ones that it does not list are gone.
"""

import zlib
from functools import partial

import numpy as np

from carousel.core.buffer.copies import Buffer
from carousel.core.buffer.store import NO_FILES, ORDERED, Store
from carousel.core.catalog import records as r
from carousel.core.context import Context
from carousel.core.plan.demand import Ints, distinct


def unheard(context: Context) -> bool:
    """Whether a node that is not written off has yet to tell this leader what it holds."""
    return any(node.away and not node.presence.heard for node in context.nodes)


def unheard_bytes(context: Context) -> int:
    """The most that such nodes can hold."""
    return sum([n.facts.share_bytes for n in context.nodes if n.away and not n.presence.heard])


def aside(buffer: Buffer) -> Ints:
    """The files on nodes that are down. Until a write-off, promise 1 covers them if they return."""
    files = np.concatenate([NO_FILES, *(store.aside["file"] for store in buffer.stores)])
    return files[(files >= 0) & (files < len(buffer.servable))]


def take(context: Context, buffer: Buffer) -> bool:
    """Every read that an earlier leader ordered must be in the buffer's books. Say whether the
    nodes' own listings are too, since no snapshot is taken without them.
    """
    floor = context.catalog.site.read_floor  # below it, a relieved tape service may still deliver
    fenced = all(n.read_floor == floor for n in context.nodes if n.facts.standing == "good")
    listed = fenced and not unheard(context)
    if listed:
        parts = [np.zeros(0, np.int64), *(it for store in buffer.stores for it in _numbers(store))]
        floor = context.next_id

        def record(packed: bytes) -> None:
            latest = context.catalog.site.copies_listed
            if latest is None or latest.floor <= floor:
                context.record(r.CopiesListed(context.now, floor, b"", packed))

        if sum(map(len, parts)) <= context.settings.portions.files:
            record(_packed(parts))
        else:
            context.run(partial(_packed, parts), record)
    return listed


def _numbers(store: Store) -> list[Ints]:
    waiting = (rows["copy"] for rows in (store.aside, store.listed, store.surplus))
    return [np.fromiter(store.copies, np.int64), store.table.column("copy"), *waiting]


def _packed(parts: list[Ints]) -> bytes:
    steps = np.diff(distinct(np.concatenate(parts)), prepend=0)
    return zlib.compress(steps.astype("<i8").tobytes(), level=1)


def returned(context: Context, buffer: Buffer) -> dict[int, int]:
    """The copies within reach that the log has as gone, or as written off with their node: the
    number of each, by its file.
    """
    snapshot = context.catalog.site.copies_listed or r.CopiesListed(0, 0, b"")
    steps = np.frombuffer(zlib.decompress(snapshot.steps) if snapshot.steps else b"", "<i8")
    listed = np.r_[np.sort(np.frombuffer(snapshot.copies, "<i8")), steps.cumsum(), snapshot.floor]
    found: dict[int, int] = {}
    for store in (store for store in buffer.stores if store.node.up):
        ordered = [copy for copy in store.copies.values() if copy.state is ORDERED]
        numbers = np.r_[store.table.column("copy"), np.array([c.id for c in ordered], np.int64)]
        files = np.r_[store.table.files(), np.array([c.file for c in ordered], np.int32)]
        earlier = numbers < snapshot.floor
        earlier[earlier] = listed[np.searchsorted(listed, numbers[earlier])] != numbers[earlier]
        gone = earlier | (numbers < store.node.facts.write_off_floor)
        found.update(zip(files[gone].tolist(), numbers[gone].tolist(), strict=True))
    return found
