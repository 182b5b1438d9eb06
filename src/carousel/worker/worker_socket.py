"""A runner's end of its socket to the worker. Every call blocks."""

import socket
from collections import deque
from typing import NoReturn

from carousel.worker import orders

READ_BYTES = 1 << 16


class Dismissed(BaseException):
    """The worker wants no more of this runner."""


class WorkerSocket:
    def __init__(self, channel: socket.socket) -> None:
        self._channel, self.descriptor = channel, channel.fileno()
        self._reader = orders.Reader(orders.ToRunner)
        self._unread: deque[orders.ToRunner] = deque()
        self.room = orders.Room()  # the last that the worker has given
        self.held: orders.Ran | None = None  # goes ahead of the next message

    def send(self, message: orders.ToWorker) -> None:
        held, self.held = orders.framed(self.held) if self.held else b"", None
        try:
            self._channel.sendall(held + orders.framed(message))
        except ConnectionError:
            raise Dismissed from None

    def send_last(self, message: orders.ToWorker) -> NoReturn:
        """Wait for the worker to hang up. If it wrote to a closed socket, it would read no more."""
        self.send(message)
        while True:
            self.next()

    def next(self) -> orders.ToRunner:
        """Wait for a message. Questions about a log that come with no command are dropped."""
        while True:
            while not self._unread:
                self.read()
            if not isinstance(message := self._unread.popleft(), orders.ShowLog):
                return message

    def read(self) -> None:
        try:
            data = self._channel.recv(READ_BYTES)
        except ConnectionError:
            data = b""
        if not data:
            raise Dismissed
        for message in self._reader.add(data):
            if isinstance(message, orders.Room):
                self.room = message
                continue
            if isinstance(message, orders.Go):
                self.room = message.room
            self._unread.append(message)

    def wants_log(self) -> bool:
        return (
            bool(self._unread)
            and isinstance(self._unread[0], orders.ShowLog)
            and bool(self._unread.popleft())
        )
