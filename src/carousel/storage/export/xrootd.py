"""An XRootD server's calls, as a grid folder needs them, through the programs of its client."""

import contextlib
import os
import re
import shutil
import subprocess
import tempfile
from collections.abc import Callable
from pathlib import Path
from subprocess import PIPE
from typing import IO, cast

from carousel.config import Endpoint
from carousel.errors import Conflict, Unavailable
from carousel.protocol.base import NO_CHECKSUM
from carousel.protocol.location import place_of
from carousel.storage.export.grid_server import Body, Facts, Whereabouts
from carousel.storage.export.identity import SECTION, Identity
from carousel.storage.export.place import PathClosed

READ_BYTES = 1 << 20
# Left alone, the client tries to connect for ten minutes, and waits half an hour for an answer.
_LIMITS = {"XRD_CONNECTIONRETRY": "1", "XRD_CONNECTIONWINDOW": "30", "XRD_REQUESTTIMEOUT": "300"}
_CODE = re.compile(r"Server responded with an error: \[(\d+)\]|\[FATAL\] (Auth|Login) failed")
_TOO_LONG, _DENIED, _ABSENT, _UNSUPPORTED = "3002", ("3010", "Auth", "Login"), "3011", "3013"


class _Failed(Unavailable):
    """A program of the client has failed. This has its words, and the server's code."""

    status = ""


class Xrootd:
    def __init__(self, endpoint: Endpoint, folder: Path) -> None:
        if not (shutil.which("xrdfs") and shutil.which("xrdcp")):
            raise Unavailable("a root:// destination needs the programs xrdfs and xrdcp")
        scheme, _, rest = place_of(endpoint.url).partition("://")
        host, _, root = rest.partition("/")
        self._server, self._root = f"{scheme}://{host}", f"/{root}"
        self._identity = Identity(endpoint, folder)

    def close(self) -> None:
        self._identity.close()

    def url_of(self, path: str) -> str:
        return f"{self._server}/{self._root}{path}"

    def learn(self, path: str) -> None:
        """Names are sent as they are."""

    def check_name(self, path: str) -> None:
        """Only a `?` is special, as at any grid server."""

    def is_folder(self, path: str) -> bool | None:
        flags = (self._stat(path) or {}).get("Flags")
        return None if flags is None else "IsDir" in flags

    def facts(self, path: str, checksum: bool) -> Facts | None:
        if not (found := self._stat(path)):
            return None
        said = ""
        try:
            said = self._xrdfs("query checksum", path) if checksum else ""
        except _Failed as failure:
            if failure.status != _UNSUPPORTED:
                raise
        adler32 = re.match(r"adler32 ([0-9a-fA-F]{1,8})\b", said)
        return Facts(int(found["Size"]), int(adler32[1], 16) if adler32 else NO_CHECKSUM)

    def names(self, folder: str) -> list[str]:
        lines = (self._if_there("ls", folder) or "").split("\n")
        return [line.rpartition("/")[2] for line in lines if line]

    def get(self, path: str, sink: Callable[[bytes], object]) -> None:
        self._run(["xrdcp", "--silent", self.url_of(path), "-"], sink=sink)

    def put(self, path: str, body: Body) -> None:
        self._run(["xrdcp", "--silent", "-", self.url_of(path)], body=body)

    def make_folder(self, path: str) -> None:
        self._xrdfs("mkdir -p", path)

    def move(self, old: str, new: str) -> bool:
        """The protocol has no move that spares a file."""
        self._xrdfs("mv", old, new)
        return True

    def remove(self, path: str) -> None:
        self._if_there("rm", path)

    def remove_empty(self, folder: str) -> None:
        self._if_there("rmdir", folder)

    def locate(self, paths: list[str]) -> list[Whereabouts]:
        raise Unavailable("only a WebDAV destination can say what is on tape")

    def _stat(self, path: str) -> dict[str, str] | None:
        if (said := self._if_there("stat", path)) is None:
            return None
        found = dict(re.findall(r"(?m)^(Size|Flags): *(.*)$", said))
        if len(found) != 2:
            raise Unavailable(f"xrdfs gave no size and flags for {self.url_of(path)}")
        return found

    def _if_there(self, verb: str, path: str) -> str | None:
        try:
            return self._xrdfs(verb, path)
        except _Failed as failure:
            if failure.status == _ABSENT or str(failure).endswith("; not a directory"):
                return None
            raise

    def _xrdfs(self, verb: str, *paths: str) -> str:
        words = ["xrdfs", self._server, *verb.split(), *(self._root + path for path in paths)]
        self._run(words, sink=(printed := bytearray()).extend)
        return printed.decode(errors="replace")

    def _run(
        self,
        words: list[str],
        body: Body | None = None,
        sink: Callable[[bytes], object] = lambda _: None,
    ) -> None:
        env = _LIMITS | dict(os.environ) | self._identity.environment()
        env["XRD_METALINKPROCESSING"] = "0"  # or an output called *.meta4 could send it anywhere
        with tempfile.TemporaryFile() as errors:
            with subprocess.Popen(
                words, stdin=PIPE, stdout=PIPE, stderr=errors, env=env
            ) as program:
                stdin, stdout = cast(IO[bytes], program.stdin), cast(IO[bytes], program.stdout)
                try:
                    with contextlib.suppress(BrokenPipeError), stdin:  # its errors say why
                        stdin.writelines(body.pieces() if body else ())
                    while piece := stdout.read(READ_BYTES):
                        sink(piece)
                except BaseException:
                    program.kill()
                    raise
            errors.seek(0)
            said = " ".join(errors.read().decode(errors="replace").replace("\0", "").split())
        if program.returncode:
            raise self._failure(f"{words[0]} at {self._server} failed: {said}")

    def _failure(self, detail: str) -> Exception:
        code = (found[1] or found[2]) if (found := _CODE.search(detail)) else ""
        if code in _DENIED:
            self._identity.refused()
            return PathClosed(f"{detail}; check the credentials of its {SECTION}")
        (failure := _Failed(detail)).status = code
        return Conflict(detail) if code == _TOO_LONG else failure
