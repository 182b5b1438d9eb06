"""The calls at one XRootD server, over our own connection. `agent.py` has the same calls."""

import struct
from collections.abc import Callable, Iterable

from carousel.storage.xrootd.calls import AnswerLost, ErrorAnswer, Redirected
from carousel.storage.xrootd.connection import Connection, Request

READ_BYTES = 8 << 20
WRITES_AT_ONCE = 8  # of one file, so that a far server's round trips overlap
# Names and numbers are those of XProtocol.hh.
_QUERY, _CLOSE, _DIRLIST, _MKDIR, _MV, _OPEN, _READ = 3001, 3003, 3004, 3008, 3009, 3010, 3013
_RM, _RMDIR, _SYNC, _STAT, _WRITE, _PREPARE, _LOCATE = 3014, 3015, 3016, 3017, 3019, 3021, 3027
_NEW, _FOR_READING, _FOR_UPDATE, _REFRESH, _MAKE_PATH = 0x8, 0x10, 0x20, 0x80, 0x100
_PREFER_NAMES, _FOR_LISTING = 0x100, 0x400  # options of a locate
_QUERIES = {"PREPARE": 2, "CHECKSUM": 3, "CONFIG": 7}
_PREPARES = {"STAGE": (8, 0), "CANCEL": (1, 0), "EVICT": (0, 1)}  # options, and extended options
_CTIME = 4  # its place in the answer to a stat, which older servers end before


class Verbs:
    """Each public method is a verb."""

    def __init__(
        self, server: Connection, pieces: Iterable[bytes], sink: Callable[[bytes], object]
    ) -> None:
        """`put` writes the `pieces`, and `get` gives a file's bytes to the `sink`."""
        self._server, self._pieces, self._sink = server, pieces, sink
        self.has_open_file = False

    def stat(self, path: str) -> tuple[int, ...]:
        """Return the fields of a `Stat`."""
        words = self._ask(_STAT, b"", path).rstrip(b"\0").split()[: _CTIME + 1]
        if len(words) < _CTIME or not all(it.removeprefix(b"-").isdigit() for it in words):
            raise AnswerLost(f"{self._server.address} gave a stat that is not XRootD's")
        return (*map(int, words), 0)[: _CTIME + 1]

    def checksum(self, path: str) -> bytes:
        return self.query("CHECKSUM", path)

    def query(self, kind: str, *lines: str) -> bytes:
        return self._ask(_QUERY, _QUERIES[kind].to_bytes(2), "\n".join(lines))

    def prepare(self, kind: str, *lines: str) -> bytes:
        return self._ask(_PREPARE, struct.pack("!B3xH", *_PREPARES[kind]), "\n".join(lines))

    def ls(self, path: str) -> list[str]:
        names = self._ask(_DIRLIST, b"", path).rstrip(b"\0").decode(errors="surrogateescape")
        return list(filter(None, names.split("\n")))

    def is_redirector(self, _: str) -> bool:
        return self._server.is_manager

    def members(self, path: str) -> list[tuple[str, bool]]:
        """Return the HOST:PORT of each server that exports a path, and whether it is a manager.

        With a `*`, a manager looks for no file, and also names the servers that it has just lost.
        """
        said = self._ask(_LOCATE, (_PREFER_NAMES | _FOR_LISTING).to_bytes(2), f"*{path}")
        return [(it[2:], it[0] in "Mm") for it in said.rstrip(b"\0").decode("latin-1").split()]

    def refresh(self, path: str) -> None:
        """A manager puts off every refresh, so only the first request has that flag."""
        self._server.ask(Request(_LOCATE, _REFRESH.to_bytes(2), path.encode(), b""))

    def mkdir(self, path: str) -> None:
        self._ask(_MKDIR, struct.pack("!?13xH", True, 0o755), path)  # with its parents

    def mv(self, old: str, new: str) -> None:
        self._ask(_MV, struct.pack("!14xH", len(old.encode())), f"{old} {new}")

    def rm(self, path: str) -> None:
        self._ask(_RM, b"", path)

    def rmdir(self, path: str) -> None:
        self._ask(_RMDIR, b"", path)

    def get(self, path: str) -> None:
        self._with_file(path, _FOR_READING, self._read_all)

    def put(self, path: str) -> None:
        self._with_file(path, _NEW | _FOR_UPDATE | _MAKE_PATH, self._write_all)

    def _with_file(self, path: str, options: int, use: Callable[[bytes], None]) -> None:
        """Only the open may be redirected, since a second transfer would repeat bytes."""
        handle = self._ask(_OPEN, struct.pack("!HH", 0o644, options), path)[:4]
        self.has_open_file = True
        try:
            use(handle)
            self._ask(_CLOSE, handle)
        except Redirected:
            raise ErrorAnswer(0, f"{self._server.address} redirected an open file") from None
        self.has_open_file = False

    def _read_all(self, handle: bytes) -> None:
        offset = 0
        while piece := self._ask(_READ, struct.pack("!4sqi", handle, offset, READ_BYTES)):
            self._sink(piece)
            offset += len(piece)

    def _write_all(self, handle: bytes) -> None:
        server, offset = self._server, 0
        for piece in filter(None, self._pieces):
            if server.unanswered == WRITES_AT_ONCE:
                server.receive()
            server.send(Request(_WRITE, struct.pack("!4sq", handle, offset), piece))
            offset += len(piece)
        while server.unanswered:
            server.receive()
        self._ask(_SYNC, handle)

    def _ask(self, code: int, parameters: bytes, text: str = "") -> bytes:
        return self._server.ask(Request(code, parameters, text.encode()))
