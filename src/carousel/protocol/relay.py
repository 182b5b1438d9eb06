"""Between the leader and a follower that carries workers' links for it."""

import msgspec

from carousel.protocol.base import Message
from carousel.protocol.worker import Report, WorkerHello


class RelayHello(Message):
    """Workers are numbered by the follower, and none outlives the connection that this opens."""

    url: str


class FromWorkers(Message):
    batches: list[tuple[int, list[WorkerHello | Report]]] = []  # an empty one: the worker has gone


class ToWorkers(Message):
    messages: list[tuple[int, msgspec.Raw]] = []
    drops: list[int] = []
