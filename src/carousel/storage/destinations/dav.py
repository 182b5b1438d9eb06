"""A WebDAV server's calls, as a grid folder needs them."""

import contextlib
from collections.abc import Callable
from urllib.parse import unquote
from xml.etree import ElementTree

from carousel.errors import Conflict, Unavailable
from carousel.storage import pull
from carousel.storage.destinations.archive import Archive
from carousel.storage.destinations.dav_client import Answer, DavClient
from carousel.storage.destinations.grid_server import Body, Facts, Whereabouts, parent


class Dav:
    def __init__(self, client: DavClient) -> None:
        self._client, self._archive = client, Archive(client)
        self._literal = False  # XRootD 5 does not decode the new name in a MOVE

    def close(self) -> None:
        self._client.close()

    def url_of(self, path: str) -> str:
        return str(self._client.url_of(path))

    def learn(self, path: str) -> None:
        try:
            self._move(path, f"{path}@", False).require()
            literal = self.is_folder(f"{path}%40") is not None
            self._move(f"{path}%40" if literal else f"{path}@", path, literal).require()
        except Unavailable:
            self.remove(f"{path}@")
            self.remove(f"{path}%40")
            raise
        self._literal = literal

    def is_redirector(self, path: str) -> bool:
        return self._ask("PROPFIND", path, {"Depth": "0"}).require().redirected

    def check_name(self, path: str) -> None:
        if self._literal and not "!" <= path[-1] <= "~":
            raise Conflict(f"this server would drop the last character of {path!r}")

    def is_folder(self, path: str) -> bool | None:
        """XRootD fails for a path under a file."""
        answer = self._ask("PROPFIND", path, {"Depth": "0"})
        under_a_file = answer.status == 500 and path and not self.is_folder(parent(path))
        if under_a_file or answer.require(404).status == 404:
            return None
        return _responses(answer)[0].find(".//{DAV:}collection") is not None

    def facts(self, path: str, checksum: bool) -> Facts | None:
        answer = self._ask("HEAD", path, pull.WANT_DIGEST if checksum else None)
        if checksum and answer.status == pull.NO_DIGESTS:
            return self.facts(path, False)
        return None if answer.require(404).status == 404 else Facts(answer.size, answer.adler32)

    def names(self, folder: str) -> list[str]:
        answer = self._ask("PROPFIND", folder, {"Depth": "1"}).require(404)
        if answer.status == 404:
            return []
        found = (unquote(it.findtext("{DAV:}href", "")).rstrip("/") for it in _responses(answer))
        return [path.rpartition("/")[2] for path in sorted(found, key=len)[1:]]

    def get(self, path: str, sink: Callable[[bytes], object]) -> None:
        self._ask("GET", path, sink=sink).require()

    def put(self, path: str, body: Body) -> None:
        self._ask("PUT", path, body=body).require()

    def make_folder(self, path: str) -> None:
        self._ask("MKCOL", path).require(405)

    def move(self, old: str, new: str, overwrite: bool = False) -> bool:
        return self._move(old, new, self._literal, overwrite).require(412).status != 412

    def remove(self, path: str) -> None:
        self._ask("DELETE", path).require(404)

    def remove_empty(self, folder: str) -> None:
        """A DELETE of a folder may take all that is in it."""
        if self.is_folder(folder) and not self.names(folder):
            self.remove(folder)

    def locate(self, paths: list[str]) -> list[Whereabouts]:
        return self._archive.locate(paths)

    def recall(self, paths: list[str]) -> bool:
        return self._archive.recall(paths)

    def release(self, paths: list[str]) -> None:
        self._archive.release(paths)

    def _move(self, old: str, new: str, literal: bool, overwrite: bool = False) -> Answer:
        target = self.url_of("") + new if literal else self.url_of(new)
        headers = {"Destination": target, "Overwrite": "T" if overwrite else "F"}
        return self._ask("MOVE", old, headers)

    def _ask(
        self,
        method: str,
        path: str,
        headers: dict[str, str] | None = None,
        body: Body | None = None,
        sink: Callable[[bytes], object] | None = None,
    ) -> Answer:
        return self._client.request(method, self._client.url_of(path), headers, body, sink)


def _responses(answer: Answer) -> list[ElementTree.Element]:
    with contextlib.suppress(ElementTree.ParseError):
        if found := ElementTree.fromstring(bytes(answer.body)).findall("{DAV:}response"):
            return found
    raise Unavailable(f"the answer to {answer.request} is not WebDAV's")
