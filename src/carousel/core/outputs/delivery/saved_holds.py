"""Has every storage node save the open holds, and takes back the holds that a restore forgot.

A node's hello has its saved holds. So a leader knows of a hold before it can tell that node to
remove a held copy. See journal/bugs/restore-forgets-a-hold.md.
"""

import logging
import zlib
from typing import NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace

from carousel.core.catalog import records as r
from carousel.core.catalog.state import Catalog
from carousel.core.context import Context
from carousel.core.outputs.delivery.batches import Successors
from carousel.core.outputs.delivery.collection import succeeded
from carousel.core.outputs.replicas import verdicts
from carousel.core.outputs.replicas.needs import keys_of
from carousel.core.peers.node import LiveNode
from carousel.protocol.storage import OutputKey, SaveHolds

log = logging.getLogger(__name__)

_Description = tuple[list[OutputKey], r.RemovalDecided | None]


class Forgotten(NamedTuple):
    """The part of a saved hold that is about outputs which the restored catalog has."""

    successors: Successors
    removal: r.RemovalDecided | None
    is_whole: bool


class SavedHolds:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._open: dict[int, bytes] = {}
        self._taken_back: set[int] = set()  # every node offers the same holds

    def save(self, number: int, successors: Successors, removal: r.RemovalDecided | None) -> None:
        if keys := [key for its in successors.items() for key in keys_of(*its)]:
            self._open[number] = zlib.compress(msgspec.msgpack.encode((keys, removal)), 1)
            self._tell_all(SaveHolds(self._context.new_id(), {number: self._open[number]}))

    def end(self, number: int) -> None:
        if self._open.pop(number, None):
            self._tell_all(SaveHolds(self._context.new_id(), ended=[number]))

    def _tell_all(self, order: SaveHolds) -> None:
        for peer in self._context.node_at:
            self._context.send(peer, order)

    def forgotten(self, saved: dict[int, bytes]) -> dict[int, Forgotten]:
        """Return those of a node's holds that began before the latest restore."""
        catalog = self._context.catalog
        older = (number for number in saved if number < catalog.site.restored_floor)
        return {number: it for number in older if (it := _read(catalog, saved[number]))}

    def is_news(self, number: int, hold: Forgotten) -> bool:
        """Tell whether the hold has to be taken back. That is so only once."""
        if not hold.successors or number in self._taken_back:
            return False
        self._taken_back.add(number)
        known = next(iter(hold.successors)).root.facts.holds.get(number)
        return not known or bool(hold.removal and not known.removal)

    def bring_up_to_date(self, node: LiveNode, saved: set[int], to_keep: set[int]) -> None:
        lacking = {number: it for number, it in self._open.items() if number not in saved}
        ended = sorted(saved - to_keep)
        if (lacking or ended) and node.peer is not None:
            self._context.send(node.peer, SaveHolds(self._context.new_id(), lacking, ended))


def _read(catalog: Catalog, description: bytes) -> Forgotten | None:
    """A successor that the catalog lacks stays on the nodes until `node tidy`, with no hold. The
    removal of its predecessor is not ordered again.
    """
    try:
        keys, removal = msgspec.msgpack.decode(zlib.decompress(description), type=_Description)
    except (zlib.error, msgspec.DecodeError) as error:  # the other nodes have the hold too
        log.error("a storage node's saved hold is damaged: %s", error)
        return None
    successors = {
        it.campaign: np.unique(it.tasks[it.won()])
        for it in verdicts.of_keys(catalog, keys)
        if it.won().any()
    }
    is_whole = sum(map(len, successors.values())) == len(keys)
    if removal:
        going: set[int] = set()
        keys = [OutputKey(removal.campaign, it.task, it.attempt) for it in removal.paths]
        for it in verdicts.of_keys(catalog, keys):
            old = it.won() & (it.campaign.state[it.tasks] == r.TaskState.SUPERSEDED)
            if not is_whole:
                old &= succeeded(
                    catalog,
                    it.campaign,
                    it.tasks,
                    lambda successor, rows: np.isin(rows, successors.get(successor, [])),
                )
            going.update(it.attempts[old].tolist())
        paths = [it for it in removal.paths if it.attempt in going]
        removal = replace(removal, paths=paths) if paths else None
    return Forgotten(successors, removal, is_whole)
