"""Lets a trial's storage nodes hold mirrors, which take their time to come."""

from functools import partial
from random import Random
from unittest.mock import patch

from carousel.core.buffer import mirrors
from carousel.core.buffer.copies import SHARED_CLAIMS
from carousel.protocol.room import Mirrors
from carousel.sim.mirrors import NodeMirrors
from carousel.sim.storage import StorageNode
from tests.trials.checks import require
from tests.trials.trial import Trial

COPYING_S = 0, 0.1, 1, 20


class SlowMirrors(NodeMirrors):
    def __init__(self, trial: Trial, node: StorageNode, rng: Random) -> None:
        super().__init__(node, trial.nodes.storage)
        self._trial, self._host, self._rng = trial, node, rng

    def follow(self, order: Mirrors) -> None:
        self._trial.checker.seen["mirrors kept"] += len(set(order.kept) - self.kept)
        super().follow(order)

    def fetch(self, copy: int) -> None:
        self._trial.clock.after(self._rng.choice(COPYING_S), partial(self._arrive, copy))

    def promote(self, number: int):
        is_live = self._host.alive
        self._trial.checker.seen[
            f"mirrors {'promoted' if is_live else 'listed after a restart'}"
        ] += 1
        return super().promote(number)

    def _arrive(self, copy: int) -> None:
        if self._host.alive and (order := self.coming.get(copy)):
            super().fetch(copy)
            if copy in self.whole:
                original = self._trial.nodes.storage[order.source].staged[order.source_copy]
                require(original.file == order.file, "wrong mirror", f"{order} of {original}")
                self._trial.checker.seen["mirrors"] += 1
            self.tell()


def _review(self: mirrors.Mirroring, search: bool, review=mirrors.Mirroring._review) -> None:
    """Promise 1: no whole mirror of a claimed file goes while no other copy is within reach."""
    before = {it.copy: (s, it) for s, its in self._holders.items() for it in its.mirrors.values()}
    whole = {c for s, its in self._holders.items() if its.peer == s.node.peer for c in its.whole}
    review(self, search)
    spared = {copy for its in self._holders.values() for copy in its.kept}
    in_reach = {file for s in self._buffer.stores if s.node.up for file in s.table.files().tolist()}
    for store, it in map(before.__getitem__, whole & before.keys() - spared):
        is_last = self._is_current(store, it) and it.file not in in_reach
        require(not (is_last and self._files.claims[it.file]), "early delete", f"mirror {it}")


def with_mirrors(trial: Trial) -> Trial:
    """The trials' files have few readers, so every hot file gets mirrors."""
    rng = Random(f"mirrors {trial.seed}")
    for node in trial.nodes.storage.values():
        node.mirrors = SlowMirrors(trial, node, rng)
    trial.run = patch.object(mirrors, "LEAST_CLAIMS", SHARED_CLAIMS)(trial.run)
    trial.run = patch.object(mirrors.Mirroring, "_review", _review)(trial.run)
    return trial
