"""Chooses how many superseded outputs one hold of a `collect` takes.

A hold ends only once all its successors have two copies. Successors that do not fit on the nodes
would therefore fill the output area for ever, so a batch goes by their real sizes.
"""

import math
from collections import defaultdict
from functools import partial
from typing import NamedTuple

import numpy as np

from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.state import COMMITTED, Catalog
from carousel.core.catalog.succession import Counts
from carousel.core.context import Context
from carousel.core.interface import Commit
from carousel.core.outputs.delivery.collection import succeeded
from carousel.core.outputs.delivery.manifest_writer import MANIFEST_FILES
from carousel.core.outputs.delivery.owed import Mask
from carousel.core.outputs.delivery.routines import Routine, look_up
from carousel.core.outputs.delivery.two_copies import TwoCopies
from carousel.core.outputs.replicas.needs import Tasks
from carousel.protocol.storage import OUTPUT_COPIES, ROW_BYTES

ROOM_FRACTION = 1 / 4  # of the free room, and of the group's, for what a batch reads back
BATCH_BYTES = 16 << 30  # of all its successors, unless they are recalled from tape, which is slow

Successors = dict[Campaign, Tasks]
Sizes = dict[tuple[Campaign, int], int]  # of one copy, by campaign and task


class Batch(NamedTuple):
    tasks: Tasks
    successors: Successors
    incoming_bytes: float  # of one copy of those that have to be read back


class Batches:
    """Takes batches from the start of some superseded outputs of one campaign."""

    def __init__(
        self, context: Context, copies: TwoCopies, campaign: Campaign, counts: Counts
    ) -> None:
        self._context, self._copies, self._campaign = context, copies, campaign
        self._successors_of = partial(_successors_of, context.catalog, campaign, counts=counts)

    def sizes(self, tasks: Tasks) -> Routine[Sizes | str]:
        """Return the sizes of the first successors to read back, or the ledger's trouble."""
        sizes: Sizes = {}
        for successor, rows in self._successors_of(tasks).items():
            if len(bare := self._copies.bare(successor, rows)):
                commits: list[Commit] | str
                commits = yield look_up(self._context, successor, bare, MANIFEST_FILES)
                if isinstance(commits, str):
                    return commits
                for it in commits:
                    sizes[successor, it.task] = ROW_BYTES + sum(file.size for file in it.files)
        return sizes

    def first(self, tasks: Tasks, sizes: Sizes, promised_bytes: float) -> Batch:
        """Return at least one task. Other holds are still to read `promised_bytes` back."""
        context = self._context
        free_bytes = max(min(_free_bytes(context), context.quota_left(self._campaign)), 0)
        room_bytes = ROOM_FRACTION * max(free_bytes - promised_bytes, 0)
        while True:
            successors = self._successors_of(tasks)
            incoming_bytes = sum(
                sizes.get((successor, row), math.inf)
                for successor, rows in successors.items()
                for row in self._copies.bare(successor, rows).tolist()
            )
            all_bytes = sum(
                successor.mean_output_bytes * len(rows) for successor, rows in successors.items()
            )
            on_tape = any(
                successor.destination and successor.destination.tape_urls
                for successor in successors
            )
            fits = incoming_bytes <= room_bytes and (on_tape or all_bytes <= BATCH_BYTES)
            if fits or len(tasks) == 1:
                return Batch(tasks, successors, min(incoming_bytes, free_bytes))
            tasks = tasks[: len(tasks) // 2]


def _free_bytes(context: Context) -> int:
    """Return the room that a node has in each of two failure domains."""
    most = defaultdict[str, int](int)
    for node in context.nodes:
        if node.accepting:
            most[node.domain] = max(most[node.domain], node.output_limit_bytes - node.output_bytes)
    return sorted([*most.values(), *[0] * OUTPUT_COPIES])[-OUTPUT_COPIES]


def _successors_of(
    catalog: Catalog, campaign: Campaign, tasks: Tasks, counts: Counts
) -> Successors:
    """Return the standing outputs that replace those of these tasks whose successors all count."""
    found: Successors = {}

    def note(successor: Campaign, rows: Tasks) -> Mask:
        if len(standing := rows[(successor.state[rows] == COMMITTED) & counts(successor, rows)]):
            found[successor] = np.union1d(found.get(successor, standing), standing)
        return counts(successor, rows)

    if len(replaced := tasks[succeeded(catalog, campaign, tasks, counts)]):
        succeeded(catalog, campaign, replaced, note)
    return found
