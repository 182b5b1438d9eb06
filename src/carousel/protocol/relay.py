"""Between the leader and a follower that carries workers' links for it."""

import msgspec

from carousel.protocol.base import Message
from carousel.protocol.storage import Complaints, OutOfReach
from carousel.protocol.worker import Report, WorkerHello


class RelayHello(Message):
    """Workers are numbered by the follower, and none outlives the connection that this opens."""

    url: str


class Detour(Message):
    """No node sends this. The leader's end of the link puts it among a worker's messages when the
    worker has to find a new link through no fault of its own: it is moved, or its relay fails.
    """


# By the follower's number for a worker. An empty list of messages: the worker has gone.
Batches = list[tuple[int, list[WorkerHello | Report | Complaints | OutOfReach]]]


class FromWorkers(Message):
    batches: msgspec.Raw  # `Batches`, which the leader decodes only when it gets to them


class Headcount(Message):
    """How many workers a follower should wait for if it leads next. 0: the leader does not know."""

    workers: int


class ToWorkers(Message):
    messages: list[tuple[int, msgspec.Raw]] = []
    drops: list[int] = []
