"""Opens destinations at grid servers. Only cluster.toml says where a node may go, and with what."""

import threading
from pathlib import Path

from carousel.config import Endpoint, closed_endpoint, endpoint_of
from carousel.errors import Conflict
from carousel.protocol.location import is_xrootd
from carousel.storage.destinations.dav import Dav
from carousel.storage.destinations.dav_client import DavClient
from carousel.storage.destinations.grid import GridFolder
from carousel.storage.destinations.grid_server import GridServer
from carousel.storage.destinations.xrootd import Xrootd


class Endpoints:
    def __init__(self, folder: Path, node: str) -> None:
        """The `folder` is the cluster's."""
        self._folder, self._node, self._lock = folder, node, threading.Lock()
        self._servers: list[tuple[Endpoint, GridServer]] = []  # an order may still use an old one

    def open(self, url: str) -> GridFolder:
        endpoint, under = endpoint_of(self._folder, url)
        with self._lock:
            server = next((server for it, server in self._servers if it == endpoint), None)
            if server is None:
                given = endpoint, self._folder
                server = Xrootd(*given) if is_xrootd(url) else Dav(DavClient(*given))
                self._servers.append((endpoint, server))
        return GridFolder(server, under, self._node, endpoint.one_namespace)

    def check_paths(self, url: str, paths: list[str]) -> None:
        """Raise Conflict if one leads where the right to this destination does not reach."""
        for folder in dict.fromkeys(path.rpartition("/")[0] for path in paths):
            if inner := closed_endpoint(self._folder, url, folder):
                raise Conflict(f"{folder} is under the endpoint {inner.url}: put that in `url`")

    def close(self) -> None:
        for _, server in self._servers:
            server.close()
