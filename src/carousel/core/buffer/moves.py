"""Moves staged files to another node: hot ones from a node that is draining or stopping, and any
whose task keeps coming to workers that cannot reach its node.

The old copy stays until the new one is whole, and is then a spare. No proof against gridlock counts
the second copy, and none need: either it fails, or the first goes, whatever the tasks do.
"""

from collections import Counter, OrderedDict
from collections.abc import Container, Iterable, Iterator
from dataclasses import dataclass, field

import numpy as np

from carousel.core.buffer.copies import SHARED_CLAIMS, Buffer
from carousel.core.buffer.mirrors import Mirroring
from carousel.core.buffer.store import DELETING, GONE, MOVING, STAGED, Copy, Store
from carousel.core.context import Context
from carousel.core.peers.presence import Presence

MAX_MOVES = 64  # at once: from one node that departs, or for workers
STUCK_TRIES = 3  # in a row, in which every move failed
SLOW_BYTES_PER_S = 10**7  # slower moves are begun anew, each time with twice the patience


@dataclass(slots=True)
class _Departure:
    stopping: bool
    due_at: float = 0
    pause_s: float = 0
    late_at: float = 0  # for the moves under way
    patience: int = 1  # a factor of their time
    moves: dict[Copy, Copy] = field(default_factory=dict)  # the latest: each copy, and its new one
    failures: Counter[Store] = field(default_factory=Counter)  # of moves, by their target
    failed_tries: int = 0  # in a row


def _is_moving(departure: _Departure) -> bool:
    return any(new.state is MOVING for new in departure.moves.values())


class Mover:
    def __init__(self, context: Context, buffer: Buffer) -> None:
        self._context, self._buffer, self._files = context, buffer, context.catalog.files
        self.mirroring = Mirroring(context, buffer)
        self._departures: dict[Store, _Departure] = {}
        # By the nodes that workers complain of: the files that wait to leave them, and for whom.
        self._wanted: dict[frozenset[str], OrderedDict[int, Presence]] = {}
        self._coming: dict[int, tuple[Copy, float]] = {}  # by file: its new copy, and when due
        self._failures = Counter[Store]()  # of those moves, in a row, by their target

    def out_of_reach(self, files: Iterable[int], worker: Presence) -> list[int]:
        """Return those that are staged on nodes which are up, and which the worker complains of."""
        stores, holder = self._buffer.stores, self._buffer.index.holder_at
        held = ((file, stores[holder[file] - 1]) for file in files if holder[file])
        return [file for file, store in held if store.node.up and store.name in worker.complaints]

    def bring_within_reach(self, files: list[int], worker: Presence) -> None:
        wanted = self._wanted.setdefault(worker.complaints, OrderedDict())
        wanted.update(dict.fromkeys(files, worker))

    def advance(self) -> None:
        for store in self._buffer.stores:
            node = store.node
            if node.departing and node.up and (store.copies or store.table.count):
                stopping = node.presence.restarting
                departure = self._departures.setdefault(store, _Departure(stopping))
                if departure.stopping != stopping:
                    departure.stopping, departure.due_at, departure.pause_s = stopping, 0, 0
                if _is_moving(departure) and self._context.now >= departure.late_at:
                    self._give_up(departure)
                if not _is_moving(departure):
                    self._try(store, departure)
                if _is_moving(departure):
                    self._context.wake(departure.late_at)
            elif self._departures:
                self._departures.pop(store, None)
        if self._coming:
            self._review_coming()
        for shunned in list(self._wanted):
            self._move_wanted(shunned)

    def _review_coming(self) -> None:
        for file, (new, late_at) in list(self._coming.items()):
            if new.state is MOVING and self._context.now < late_at:
                self._context.wake(late_at)
                continue
            self._buffer.give_up_second(new)
            has_come = self._buffer.by_file.find(new.store, new.id, file) and new.state is GONE
            self._failures[new.store] = 0 if has_come else self._failures[new.store] + 1
            del self._coming[file]

    def _move_wanted(self, shunned: frozenset[str]) -> None:
        """In order, so that the room which comes free completes one task after another."""
        context, wanted = self._context, self._wanted[shunned]
        rooms = [store.room_bytes for store in self._buffer.stores if store.name not in shunned]
        while wanted:
            file, worker = next(iter(wanted.items()))
            fits = self._files.size[file] <= max(rooms, default=0)
            is_missed = fits and file not in self._coming and self.out_of_reach([file], worker)
            if is_missed and not self.mirroring.brings_within_reach(file, shunned):
                if len(self._coming) >= MAX_MOVES:
                    return
                if not (new := self._move(self._buffer.by_file[file], self._failures, shunned)):
                    return
                slow_s = context.durations.move_s + MAX_MOVES * new.size / SLOW_BYTES_PER_S
                self._coming[file] = new, context.now + slow_s
                context.wake(context.now + slow_s)
            del wanted[file]
        del self._wanted[shunned]

    def stuck(self) -> Iterator[tuple[str, list[str]]]:
        """Yield each node whose moves keep failing, with the nodes at which they have failed."""
        for store, departure in self._departures.items():
            if departure.failed_tries >= STUCK_TRIES:
                yield store.name, [target.name for target, _ in departure.failures.most_common()]

    def _give_up(self, departure: _Departure) -> None:
        """A node whose disk hangs, or that cannot unlink what it has begun, never answers."""
        departure.patience *= 2
        for new in departure.moves.values():
            self._buffer.give_up_second(new)

    def _try(self, store: Store, departure: _Departure) -> None:
        context = self._context
        if any(old.state is GONE for old in departure.moves):  # a spare may yet have to stay
            departure.pause_s = 0
        if context.now >= departure.due_at:
            moves = departure.moves.items()
            failed = [new.store for old, new in moves if old.state is STAGED]
            departure.failures.update(failed)
            departure.failed_tries = (departure.failed_tries + 1) * (0 < len(failed) == len(moves))
            started = ((old, self._move(old, departure.failures)) for old in self._hottest(store))
            spares = {old: new for old, new in moves if old.state is DELETING}
            departure.moves = spares | {old: new for old, new in started if new}
            departure.pause_s = context.durations.move_check.following(departure.pause_s)
            departure.due_at = context.now + departure.pause_s
            size_bytes = sum([new.size for new in departure.moves.values() if new.state is MOVING])
            slow_s = context.durations.move_s + size_bytes / SLOW_BYTES_PER_S
            departure.late_at = context.now + departure.patience * slow_s
        context.wake(departure.due_at)

    def _hottest(self, store: Store) -> list[Copy]:
        claims, files = self._files.claims, store.table.files()
        hot = files[claims[files] >= SHARED_CLAIMS]
        hottest = hot[np.argsort(-claims[hot].astype(np.int64), kind="stable")[:MAX_MOVES]]
        return list(map(self._buffer.watch, hottest.tolist()))

    def _move(
        self, old: Copy, failures: Counter[Store], shunned: Container[str] = ()
    ) -> Copy | None:
        new = self._buffer.reserve_second(old, failures, shunned)
        if new and (peer := new.store.node.peer) is not None:
            self._context.send(peer, self._buffer.order_to_take(new.id, old))
        return new
