"""For how long a delete holds on a storage node.

A leader that has stopped counting on a node waits a few seconds, and then lets new campaigns claim
the files whose deletes that node has not answered. So the node must not carry those out later,
when it wakes, or the network heals, or its disk thaws.
"""

import time
from collections.abc import Callable

from carousel.net.link import LeaderLink
from carousel.protocol.storage import DELETE_LEASE_S, Delete, Directory


class DeleteLease:
    def __init__(self, name: str, link: LeaderLink) -> None:
        self._name, self._link = name, link
        self._trusted = True  # the leader counts on this node, and so waits for its answers
        self._spell = 0  # rises whenever it stops doing so

    def hear(self, directory: Directory) -> None:
        silent = any(node.name == self._name and node.silent for node in directory.nodes)
        self._spell += silent and self._trusted
        self._trusted = not silent

    def grant(self, delete: Delete) -> Callable[[], bool]:
        """For a delete that has just come: whether it still holds. Any thread may ask."""
        link, spell = self._link, self._spell
        came_late = (delay_s := link.delay_s(delete.sent_at)) > DELETE_LEASE_S
        expires_at = time.monotonic() - delay_s + DELETE_LEASE_S
        connection, resumed_at = link.connection, link.resumed_at
        trusted = self._trusted

        def holds() -> bool:
            now = time.monotonic()
            if (link.connection, link.resumed_at) != (connection, resumed_at):
                return False
            if came_late or now > link.heard_at + DELETE_LEASE_S:
                return False
            return now < expires_at if delete.even_if_silent else trusted and spell == self._spell

        return holds

    def lapsed(self) -> None:
        """A copy has stayed. Only a hello can tell the leader, which then judges it again."""
        self._link.reconnect()
