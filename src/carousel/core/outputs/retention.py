"""Says which outputs must stay on the storage nodes. Every removal of a committed output asks here.

An output leaves by its owner's command, or by a standing order: `drop`, or being intermediate.
"""

from typing import NamedTuple

import numpy as np

from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.claims import claimed
from carousel.core.catalog.records import TaskFlag, TaskState
from carousel.core.catalog.standing import stands
from carousel.core.catalog.state import Catalog
from carousel.core.catalog.steps import Ints
from carousel.core.catalog.succession import unreplaced, unvouched
from carousel.core.outputs.delivery.owed import Mask, flagged


class Retained(NamedTuple):
    """The outputs that must stay, each under the first reason that it has."""

    undelivered: Mask
    unread: Mask
    unreplaced: Mask

    @property
    def free(self) -> Mask:
        return ~(self.undelivered | self.unread | self.unreplaced)


def against_command(
    catalog: Catalog, member: Campaign, rows: Ints, keep_unreplaced: bool
) -> Retained:
    """Say which of these outputs stay though their owner deletes them."""
    last = np.zeros(len(rows), np.bool_)
    superseded = (member.state[rows] != TaskState.COMMITTED) & ~flagged(
        member, rows, TaskFlag.DROPPED
    )
    if keep_unreplaced and (superseded.any() or member.facts.flaws):
        last = unreplaced(catalog, member.root)[member.id][rows]
    return _retained(member, rows, flagged(member, rows, TaskFlag.DELIVERED), last, None)


def may_go_unasked(
    catalog: Catalog,
    member: Campaign,
    rows: Ints,
    arrived: bool = False,
    passed: dict[int, Ints] | None = None,
) -> Mask:
    """Tell which of these outputs a standing order may remove. They have `arrived` if they are
    about to be recorded as delivered. `passed` is as for `claimed`.
    """
    if member.held_by:  # it may have forgotten that the order was taken back
        return np.zeros(len(rows), np.bool_)
    delivered = flagged(member, rows, TaskFlag.DELIVERED) | arrived
    valid = member.state[rows] == TaskState.COMMITTED
    last = ~valid
    if last.any() and member.step:
        last &= unreplaced(catalog, member)[member.id][rows]
    elif last.any():  # the same, but with no pass over a campaign that may be large
        versions = member.root.versions
        for successor, at, its in versions.locate(versions.keys(member, rows)):
            last[at] &= ~stands(catalog, successor, its)
    kept = valid & has_lost_its_destination(member, rows)
    return np.asarray(_retained(member, rows, delivered, last, passed).free & ~kept)


def has_lost_its_destination(member: Campaign, rows: Ints) -> Mask:
    """Tell which of these outputs were ever owed to one, if there is none to see them at."""
    ever = TaskFlag.KEPT | TaskFlag.DELIVERED | TaskFlag.ONCE_DELIVERED
    return flagged(member, rows, ever) & (not member.destination)


def _retained(
    member: Campaign, rows: Ints, delivered: Mask, last: Mask, passed: dict[int, Ints] | None
) -> Retained:
    root, valid = member.root, member.state[rows] == TaskState.COMMITTED
    undelivered = valid & bool(member.destination) & (~delivered | unvouched(member))
    unread = valid & ~undelivered & bool(root.readers or root.supplies)
    if unread.any():
        unread &= claimed(root, root.versions.keys(member, rows), passed)
    return Retained(undelivered, unread, last & ~undelivered & ~unread)
