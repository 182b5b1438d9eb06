"""Between a relay and the leader, and between a relay and the workers whose links it carries."""

import msgspec

from carousel.protocol.base import Message
from carousel.protocol.storage import Complaints, OutOfReach
from carousel.protocol.worker import Report, WorkerHello

BEATS_PER_S = 8_000  # that all relays together send at most, however many workers there are
QUICKEST_BEAT_S = 0.5
DIALS_PER_S = 5_000  # that all workers together would make, if all lost their links at once


def beat_s(workers: int) -> float:
    """Return the time between two Beats to one worker, in a cluster with so many."""
    return QUICKEST_BEAT_S + workers / BEATS_PER_S


def spread_s(workers: int) -> float:
    """Return the time over which the workers of a lost relay spread their calls to the others."""
    return workers / DIALS_PER_S


class RelayHello(Message):
    """The relay numbers its workers from 1. The leader knows them until this connection ends."""


class Detour(Message):
    """No node sends this. The leader's end of the link puts it among a worker's messages when the
    worker's relay fails, so that it has to find a new link through no fault of its own.
    """


AfterHello = Report | Complaints | OutOfReach
FromWorker = WorkerHello | AfterHello
# By the relay's number for a worker. An empty list of messages: the worker has gone.
Batches = list[tuple[int, list[FromWorker]]]


class FromWorkers(Message):
    batches: msgspec.Raw  # `Batches`, which the leader decodes only when it gets to them


class Headcount(Message):
    """How many workers the next leader should wait for. 0: this leader does not know."""

    workers: int


# Every worker gets the same Directory, so it crosses to the relay once, under this number.
SHARED = 0
THE_SHARED = msgspec.Raw(msgspec.msgpack.encode(None))  # stands for the last such message


class ToWorkers(Message):
    messages: list[tuple[int, msgspec.Raw]] = []
    drops: list[int] = []


class Coordinators(Message):
    """Where the leader knows each coordinator to be: its host and its port, by its name.

    Every link gets it when it opens and on any change, so no node needs a restart for a move.
    """

    addresses: dict[str, tuple[str, int]]


class Beat(Message):
    """A relay's heartbeat. The next comes within `beat_s(workers)`."""

    workers: int  # in the cluster, as far as the relay knows
    hears_leader: bool


class Invite(Message):
    """The relay has a leader, and it is this worker's turn to say hello."""

    epoch: int


class LeaderLost(Message):
    """The leader that had this worker's hello is lost. The link stays open for the next Invite."""
