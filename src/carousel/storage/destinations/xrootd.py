"""An XRootD server's calls, as a grid folder needs them."""

import contextlib
import re
from collections.abc import Callable
from pathlib import Path
from typing import Any

from carousel.config import Endpoint
from carousel.errors import BadInput, Conflict, Unavailable
from carousel.protocol.base import NO_CHECKSUM
from carousel.protocol.location import place_of
from carousel.storage.destinations.grid_server import Body, Facts, Whereabouts
from carousel.storage.destinations.identity import SECTION, Identity
from carousel.storage.destinations.place import PathClosed
from carousel.storage.xrootd import agents, calls
from carousel.storage.xrootd.client import Client, address_of


class _Failed(Unavailable):
    """A call has failed. Its `status` is the server's error code, if the server gave one."""

    status = 0


class Xrootd:
    def __init__(self, endpoint: Endpoint, folder: Path) -> None:
        agents.require_for(endpoint, SECTION)
        scheme, _, rest = place_of(endpoint.url).partition("://")
        host, _, root = rest.partition("/")
        self._server, self._root = f"{scheme}://{host}", f"/{root}"
        if not (address := address_of(self._server)):
            raise BadInput(f"the url of an {SECTION} should look like roots://host:port//folder")
        self._identity = Identity(endpoint, folder)
        self._client = Client(address, endpoint.token_hosts)
        self._is_manager = False  # as far as a probe has asked

    def close(self) -> None:
        self._client.close()
        self._identity.close()

    def url_of(self, path: str) -> str:
        return f"{self._server}/{self._root}{path}"

    def learn(self, path: str) -> None:
        """Names are sent as they are."""

    def is_redirector(self, path: str) -> bool:
        self._is_manager = bool(self._call("is_redirector", path))
        return self._is_manager

    def check_name(self, path: str) -> None:
        """Only a `?` is special, as at any grid server."""

    def is_folder(self, path: str) -> bool | None:
        found = self._if_there("stat", path)
        return None if found is None else calls.Stat(*found).is_folder

    def facts(self, path: str, checksum: bool) -> Facts | None:
        if not (found := self._if_there("stat", path)):
            return None
        said = b""
        try:
            said = self._call("checksum", path) if checksum else b""
        except _Failed as failure:
            if failure.status != calls.UNSUPPORTED:
                raise
        adler32 = re.match(rb"adler32 ([0-9a-fA-F]{1,8})\b", said)
        return Facts(calls.Stat(*found).size, int(adler32[1], 16) if adler32 else NO_CHECKSUM)

    def names(self, folder: str) -> list[str]:
        return list(self._if_there("ls", folder) or ())

    def get(self, path: str, sink: Callable[[bytes], object]) -> None:
        self._call("get", path, sink=sink)

    def put(self, path: str, body: Body) -> None:
        self._call("put", path, pieces=body.pieces)

    def make_folder(self, path: str) -> None:
        self._unless_there("mkdir", path)

    def move(self, old: str, new: str, overwrite: bool = False) -> bool:
        """A manager denies a new name until it hears of it, and never hears of one with a space."""
        moved = self._unless_there("mv", old, new)
        if moved and (self._is_manager or " " in self._root + new):
            with contextlib.suppress(_Failed):  # the look that follows says whether it is there
                if self.is_folder(new) is None:
                    self._call("refresh", new)
        return moved

    def remove(self, path: str) -> None:
        self._if_there("rm", path)

    def remove_empty(self, folder: str) -> None:
        self._if_there("rmdir", folder)

    def locate(self, paths: list[str]) -> list[Whereabouts]:
        raise Unavailable("only a WebDAV destination can say what is on tape")

    def recall(self, paths: list[str]) -> bool:
        return False

    def release(self, paths: list[str]) -> None:
        """It recalls nothing."""

    def _if_there(self, verb: str, path: str) -> Any:
        try:
            return self._call(verb, path)
        except _Failed as failure:
            if failure.status == calls.ABSENT or str(failure).endswith("; not a directory"):
                return None
            raise

    def _unless_there(self, verb: str, *paths: str) -> bool:
        try:
            self._call(verb, *paths)
        except _Failed as failure:
            if failure.status == calls.EXISTS:
                return False
            raise
        return True

    def _call(self, verb: str, *paths: str, **transfer: Any) -> Any:
        login = self._identity.for_xrootd()
        try:
            return self._client.call(login, verb, *(self._root + it for it in paths), **transfer)
        except calls.CallFailed as failure:
            detail = f"{verb} of {self.url_of(paths[0])} failed: {failure}"
            status = failure.code if isinstance(failure, calls.ErrorAnswer) else 0
            if isinstance(failure, calls.NotLoggedIn) or status == calls.DENIED:
                self._identity.refused()
                raise PathClosed(f"{detail}; check the credentials of its {SECTION}") from None
        (failed := _Failed(detail)).status = status
        raise Conflict(detail) if status == calls.TOO_LONG else failed
