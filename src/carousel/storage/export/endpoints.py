"""Opens WebDAV destinations. Only cluster.toml says where a node may go, and with what."""

import threading
from pathlib import Path

from carousel.config import Endpoint, endpoint_of
from carousel.storage.export.dav import Dav
from carousel.storage.export.dav_client import DavClient


class Endpoints:
    def __init__(self, folder: Path, node: str) -> None:
        """The `folder` is the cluster's."""
        self._folder, self._node, self._lock = folder, node, threading.Lock()
        self._clients: list[tuple[Endpoint, DavClient]] = []  # an order may still use an old one

    def open(self, url: str) -> Dav:
        endpoint, under = endpoint_of(self._folder, url)
        with self._lock:
            client = next((client for it, client in self._clients if it == endpoint), None)
            if client is None:
                self._clients.append((endpoint, client := DavClient(endpoint, self._folder)))
        return Dav(client, under, self._node)

    def close(self) -> None:
        for _, client in self._clients:
            client.close()
