"""The coordinators, reduced to what the core can tell of them: one durable log, and its leaders."""

import math
from collections.abc import Callable
from functools import partial
from random import Random
from typing import get_args

import msgspec
import pyarrow as pa

from carousel.core.catalog import mentions, snapshot
from carousel.core.catalog import records as r
from carousel.core.catalog.bulk import Bulk, EnclosedTasks, TaskBatch
from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.state import Catalog
from carousel.core.engine import Engine
from carousel.core.interface import Job, Lookup, Peer, Settings
from carousel.core.outbox import Answer, Outbox, Sends
from carousel.core.peers.greetings import Greetings
from carousel.core.scheduler import Scheduler
from carousel.core.validate import validate
from carousel.protocol.base import Message
from carousel.protocol.delivery import Order
from carousel.protocol.storage import StorageHello
from carousel.sim.clock import Clock
from tests.trials.checks import Checker
from tests.trials.destinations import Destinations
from tests.trials.network import Network

STEPS_PER_VALIDATION = 16
_DECODER: msgspec.msgpack.Decoder[r.Record] = msgspec.msgpack.Decoder(r.AnyRecord)


def listed(table: pa.Table) -> TaskBatch:
    """Make a task list. Every other one goes in the log itself, as a short one does."""
    if len(table) % 2:
        return TaskBatch(table)
    with pa.ipc.new_file(file := pa.BufferOutputStream(), table.schema) as writer:
        writer.write_table(table)
    return EnclosedTasks(file.getvalue().to_pybytes())


def _stored(campaign: Campaign) -> bytes:
    return msgspec.msgpack.encode(campaign.facts) + campaign.packed


class Log:
    """Records are kept as bytes, so that a leader can leave its successor nothing else."""

    def __init__(self, checker: Checker) -> None:
        self.blobs: dict[str, Bulk] = {}
        self._checker = checker
        self._entries: list[bytes] = []
        self._checkpoint: tuple[int, bytes, dict[snapshot.PageKey, pa.Table]] | None = None

    def append(self, entries: list[bytes]) -> None:
        self._entries += entries
        for entry in entries:
            self._checker.durable(_DECODER.decode(entry))

    def checkpoint(self) -> None:
        self._checkpoint = (len(self._entries), *snapshot.take(self.rebuild(True), whole=True))

    def rebuild(self, from_checkpoint: bool) -> Catalog:
        catalog, position = Catalog(), 0
        if from_checkpoint and self._checkpoint:
            position, facts, pages = self._checkpoint
            catalog = snapshot.restore(facts, pages.items(), self.blobs.__getitem__)
        count = catalog.changes.count
        before = list(map(_stored, catalog.campaigns))
        for entry in self._entries[position:]:
            record = _DECODER.decode(entry)
            for blob in mentions.blobs_of(record):
                catalog.attach(blob, self.blobs[blob])
            catalog.apply(record)
            catalog.sealing.advance(rows=3)  # as a follower does, with records in between
        changed = set(catalog.changes.since(count))
        for number in set(range(len(before))) - changed:  # which a checkpoint would not write again
            campaign = catalog.campaigns[number]
            assert _stored(campaign) == before[number]
            assert not campaign.changed_pages
        assert catalog.unfinished == {c.id: c for c in catalog.campaigns if not c.ended}
        return catalog


class Term:
    """One leader, from its election until its process ends. It may be deposed and not know it."""

    def __init__(self, council: "Council", epoch: int) -> None:
        self.alive, self.deposed, self.epoch = True, False, epoch
        self.wake_s = council.clock.now
        self._council, self._clock = council, council.clock
        catalog = council.log.rebuild(council.rng.random() < 0.7)
        self.engine = Engine(catalog, council.settings, epoch, self._clock.now, Scheduler)
        self._outbox = Outbox(
            store=lambda records: self._gathered.extend(map(msgspec.msgpack.encode, records)),
            send=self._send,
            answer=council.answered,
            drop=council.network.sever,
            run=lambda job: self._clock.after(council.job_s(), partial(self._finish, job)),
            look_up=self._look_up,
        )
        self._gathered: list[bytes] = []
        self._in_flight: list[bytes] | None = None
        self._steps = 0
        self._closed: set[Peer] = set()
        self._greetings = Greetings()  # the checker hears what the engine does
        self._storage: dict[str, Peer] = {}  # the latest connection of each storage node

    def hear(self, peer: Peer, message: Message | None) -> None:
        if not self.alive or peer in self._closed:
            return
        if message is None:
            self._closed.add(peer)
            self.engine.gone(self._clock.now, peer)
        else:
            if isinstance(message, StorageHello):
                self._storage[message.name] = max(peer, self._storage.get(message.name, peer))
            for whole in self._greetings.add(peer, message):
                self._council.checker.heard(self.epoch, peer, whole)
            self.engine.receive(self._clock.now, peer, [message])
        self.mark_dirty()

    def mark_dirty(self) -> None:
        self.wake_s = min(self.wake_s, self._clock.now + self._council.batch_s)

    def step(self) -> None:
        council = self._council
        ready = self.engine.step(self._clock.now)
        self._steps += 1
        if self._steps % STEPS_PER_VALIDATION == 0:
            validate(self.engine)
        linked = {name for name, peer in self._storage.items() if peer not in self._closed}
        council.checker.decided(self.epoch, ready, self.deposed, linked)
        self.wake_s = ready.wake_at
        self._outbox.carry_out(ready)
        self._begin_append()

    def depose(self) -> None:
        """An append that was on its way may have landed, though the leader never hears so."""
        if not self.deposed:
            self.deposed = True
            if self._in_flight and self._council.rng.random() < 0.5:
                self._council.log.append(self._in_flight)

    def end(self, noticed_within_s: float | None = None) -> None:
        self.depose()
        self.alive, self.wake_s = False, math.inf
        self._council.network.sever_all(self, noticed_within_s)

    def _look_up(self, lookup: Lookup) -> None:
        council = self._council
        found = council.destinations.look_up(lookup) if council.rng.random() < 0.95 else "no disk"
        self._clock.after(council.delay_s(), partial(self._finish, Job(lambda: found, lookup.then)))

    def _finish(self, job: Job) -> None:
        if self.alive:
            self.engine.job_done(self._clock.now, job, job.work())
            self.mark_dirty()

    def _begin_append(self) -> None:
        if self._outbox.append_due and self._in_flight is None:
            self._outbox.appending()
            self._in_flight, self._gathered = self._gathered, []
            self._clock.after(self._council.delay_s(), self._end_append)

    def _end_append(self) -> None:
        if not self.deposed:
            entries, self._in_flight = self._in_flight, None
            self._council.log.append(entries)
            self._outbox.appended()
            self._begin_append()

    def _send(self, sends: Sends) -> None:
        for peer, message in sends:
            self._council.network.carry_down(peer, message)


class Council:
    def __init__(
        self,
        clock: Clock,
        rng: Random,
        settings: Settings,
        checker: Checker,
        network: Network,
        answered: Callable[[int, Answer], None],
    ) -> None:
        self.clock, self.rng, self.settings, self.checker = clock, rng, settings, checker
        self.network, self.answered = network, answered
        self.log, self.destinations = Log(checker), Destinations(clock, rng, checker)
        checker.followers.append(self.destinations.durable)
        for kind in get_args(Order):
            network.handlers[kind] = self.destinations.receive
        self.batch_s = rng.choice([0.05, 0.5, 2])  # how long news gathers before a step
        self.terms = [Term(self, 1)]

    @property
    def leader(self) -> Term | None:
        return None if self.terms[-1].deposed else self.terms[-1]

    @property
    def next_s(self) -> float:
        return min(term.wake_s for term in self.terms)

    def job_s(self) -> float:
        """Return how long a plan or an index takes."""
        return self.delay_s()

    def delay_s(self) -> float:
        """Of an append or a job."""
        return self.rng.expovariate(1 / self.network.weather.mean_delay_s)

    def step_due(self) -> None:
        for term in self.terms:
            if term.wake_s <= self.clock.now:
                term.step()

    def fail_over(self, gap_s: float, lingers_s: float, noticed_within_s: float | None) -> None:
        """Depose the leader, which acts on for `lingers_s`, and elect another after `gap_s`."""
        if term := self.leader:
            term.depose()
            self.clock.after(lingers_s, partial(term.end, noticed_within_s))
            self.clock.after(gap_s, self._elect)

    def _elect(self) -> None:
        epoch = self.terms[-1].epoch + 1
        self.terms = [term for term in self.terms if term.alive] + [Term(self, epoch)]
