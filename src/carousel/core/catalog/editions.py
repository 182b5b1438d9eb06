"""Which staged copies outlast a restore.

A copy is known by its file's id, and a correction or a restore can make an id mean other bytes.
Each begins a new *edition* of the files. Nodes remember which ids the latest ones changed, so a
catalog that has forgotten them can void just those copies.
"""

from collections.abc import Iterable, Sequence

import numpy as np
from numpy.typing import ArrayLike

from carousel.protocol.storage import FilesChange, Sharing, Void

MAX_CHANGES = 64  # that nodes are told of one by one
MAX_SPANS = 4_096  # of ids in the latest ones together. Past that, the nearest spans are joined
LEAST_SPANS = 64  # that each of the earlier ones may keep
NO_LAST_FILE = 2**31 - 1

Span = tuple[int, int]  # the first file's id, and the last one's


def spans_of(firsts: ArrayLike, lasts: ArrayLike, most: int = NO_LAST_FILE) -> tuple[Span, ...]:
    """Return up to `most` spans that cover all of these, and as few other ids as they can."""
    order = np.argsort(firsts := np.asarray(firsts, np.int64))
    firsts, lasts = firsts[order], np.maximum.accumulate(np.asarray(lasts, np.int64)[order])
    gaps = firsts[1:] - lasts[:-1]
    cuts = np.flatnonzero(gaps > 1)
    cuts = np.sort(cuts[np.argsort(-gaps[cuts], kind="stable")[: most - 1]])
    starts, ends = np.r_[firsts[:1], firsts[cuts + 1]], np.r_[lasts[cuts], lasts[-1:]]
    return tuple(zip(starts.tolist(), ends.tolist(), strict=True))


def with_change(changes: list[FilesChange], change: FilesChange) -> list[FilesChange]:
    """Add a change. If they are then too many, the oldest two count as one."""
    if len(changes) >= MAX_CHANGES:
        first, second, *rest = changes
        changes = [FilesChange(first.since + second.since, first.spans + second.spans), *rest]
    kept, room = [], MAX_SPANS
    for each in change, *reversed(changes):
        spans, most = each.spans, max(room, LEAST_SPANS)
        if len(spans) > most:
            firsts, lasts = zip(*spans, strict=True)
            spans = spans_of(firsts, lasts, most)
        kept.append(FilesChange(each.since, spans))
        room -= len(spans)
    return kept[::-1]


def voids_since(
    own: Sequence[FilesChange], remembered: Sharing, restored_floor: int
) -> list[Void] | None:
    """Return those of a node's copies that may not have the bytes which the catalog means. `own`
    ends with the restore. Return None if no edition is known from which both stem.
    """
    shared = _editions(own) & _editions(remembered.changes)
    if not shared:
        return None
    fork = max(shared)
    later = [change for change in (*own[:-1], *remembered.changes) if max(change.since) >= fork]
    spans = [span for change in later for span in change.spans]
    joined = spans_of([first for first, _ in spans], [last for _, last in spans])
    return [*remembered.voids, *(Void(restored_floor, *span) for span in joined)]


def _editions(changes: Iterable[FilesChange]) -> set[int]:
    return {edition for change in changes for edition in change.since}


def above(floor: int, voids: Iterable[Void]) -> list[Void]:
    """Return those that void any copy above this floor, the highest last."""
    return sorted({void for void in voids if void.floor > floor})
