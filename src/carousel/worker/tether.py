"""A shepherd's end of its socket to the worker. Every call blocks."""

import socket
from collections import deque

from carousel.worker import orders

READ_BYTES = 1 << 16


class Dismissed(BaseException):
    """The worker wants no more of this shepherd."""


class Tether:
    def __init__(self, channel: socket.socket) -> None:
        self._channel, self.descriptor = channel, channel.fileno()
        self._reader = orders.Reader(orders.ToShepherd)
        self._unread: deque[orders.ToShepherd] = deque()

    def send(self, message: orders.ToWorker) -> None:
        try:
            self._channel.sendall(orders.framed(message))
        except ConnectionError:
            raise Dismissed from None

    def next(self) -> orders.ToShepherd:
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
        self._unread += self._reader.add(data)

    def wants_log(self) -> bool:
        return (
            bool(self._unread)
            and isinstance(self._unread[0], orders.ShowLog)
            and bool(self._unread.popleft())
        )
