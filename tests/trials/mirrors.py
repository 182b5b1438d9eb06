"""Lets a trial's storage nodes hold mirrors, as `carousel.storage.mirrors` does."""

from functools import partial
from random import Random
from unittest.mock import patch

from carousel.core.buffer import mirrors
from carousel.core.buffer.copies import SHARED_CLAIMS
from carousel.protocol.base import Message
from carousel.protocol.room import Mirrors, MirrorsHeld, PromoteMirror, TakeCopy
from carousel.protocol.storage import Copy, SetShare, Staged
from carousel.protocol.tape import Read
from carousel.sim.storage import StorageNode
from tests.trials.checks import require
from tests.trials.trial import Trial

COPYING_S = 0, 0.1, 1, 20


class Holder:
    """Stands between one node and its messages. Its mirrors are not in the node's `used_bytes`."""

    def __init__(self, trial: Trial, node: StorageNode, rng: Random) -> None:
        self._trial, self._node, self._rng = trial, node, rng
        self._whole: dict[int, TakeCopy] = {}
        self._coming: dict[int, TakeCopy] = {}
        self._spent: set[int] = set()
        for name in "greet", "receive", "admit", "restart", "wipe":
            setattr(node, name, partial(getattr(self, name), getattr(node, name)))

    def greet(self, greet, now: float) -> None:
        greet(now)
        self._tell()

    def receive(self, receive, message: Message, now: float) -> None:
        if isinstance(message, Mirrors):
            self._follow({it.copy: it for it in message.wanted})
        elif isinstance(message, PromoteMirror):
            if message.copy in self._whole:
                self._trial.checker.seen["mirrors promoted"] += 1
                self._make_ordinary(message.copy, now)
                self._node.send(Staged([self._node.staged[message.copy]]))
                self._tell()
        else:
            receive(message, now)
            if isinstance(message, SetShare):
                self._make_room()

    def admit(self, admit, read: Read, now: float) -> bool:
        is_admitted = admit(read, now)
        self._make_room()
        return is_admitted

    def restart(self, restart, now: float) -> None:
        """A node that starts again lists its mirrors as ordinary copies."""
        restart(now)
        self._coming = {}
        self._trial.checker.seen["mirrors listed after a restart"] += len(self._whole)
        for copy in list(self._whole):
            self._make_ordinary(copy, now)

    def wipe(self, wipe, now: float) -> None:
        wipe(now)
        self._whole, self._coming = {}, {}

    def _follow(self, wanted: dict[int, TakeCopy]) -> None:
        self._whole = {copy: it for copy, it in self._whole.items() if copy in wanted}
        self._coming = {copy: it for copy, it in self._coming.items() if copy in wanted}
        for copy in wanted.keys() - self._spent:
            self._coming[copy] = wanted[copy]
            self._spent.add(copy)
            self._trial.clock.after(self._rng.choice(COPYING_S), partial(self._arrive, copy))
        self._tell()

    def _arrive(self, copy: int) -> None:
        if not (self._node.alive and (order := self._coming.pop(copy, None))):
            return
        source = self._trial.nodes.storage[order.source]
        original = source.staged.get(order.source_copy)
        if original and source.reachable and self._node.reachable:
            require(original.file == order.file, "wrong mirror", f"{order} of {original}")
            if self._spare_bytes() >= order.size:
                self._whole[copy] = order
                self._trial.checker.seen["mirrors"] += 1
        self._tell()

    def _make_ordinary(self, number: int, now: float) -> None:
        order, node = self._whole.pop(number), self._node
        copy = node.staged[number] = Copy(number, order.file, order.size, order.edition)
        node.used_bytes += order.size
        self._trial.checker.promoted(node, copy, now)

    def _spare_bytes(self) -> int:
        held_bytes = sum(order.size for order in self._whole.values())
        return self._node.share_bytes - self._node.used_bytes - held_bytes

    def _make_room(self) -> None:
        while self._whole and self._spare_bytes() < 0:
            del self._whole[max(self._whole)]
            self._tell()

    def _tell(self) -> None:
        self._node.send(MirrorsHeld([*self._whole.values()], [*self._coming.values()]))


def with_mirrors(trial: Trial) -> Trial:
    """The trials' files have few readers, so every hot file gets mirrors."""
    rng = Random(f"mirrors {trial.seed}")
    for node in trial.nodes.storage.values():
        Holder(trial, node, rng)
    trial.run = patch.object(mirrors, "LEAST_CLAIMS", SHARED_CLAIMS)(trial.run)
    return trial
