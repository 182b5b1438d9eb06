"""A process that makes calls through XRootD's own library, for logins other than a token.

The library takes its credentials from the environment, so each identity needs a process. Every call
comes on a socket of its own, which the node passes over the standard input. The process ends as
soon as that input closes. It follows no redirect: the node decides whether to call again there.
"""

import contextlib
import ctypes
import os
import resource
import socket
import threading
from collections import deque
from concurrent.futures import Future, ThreadPoolExecutor
from multiprocessing.connection import Connection
from typing import Any

from XRootD.client import File, FileSystem
from XRootD.client.flags import HostTypes, MkDirFlags, OpenFlags, PrepareFlags, QueryCode

READ_BYTES = 8 << 20
WRITES_AT_ONCE = 8  # of one file, so that a far server's round trips overlap
_STANDARD_STREAMS = 3  # their descriptors are always taken
_PREFER_NAMES, _FOR_LISTING = 0x100, 0x400  # options of a locate, which the bindings do not name
_REDIRECTED = 401  # a status code of the library


class _Failed(Exception):
    """Its arguments are the client's code, the server's, and their words."""


def _result(answer: tuple[Any, Any]) -> Any:
    status, result = answer
    if not status.ok or status.code == status.suPartial:
        raise _Failed(status.code, status.errno, status.message if status.error else "no answer")
    return result


def _hand_back_redirects(client: Any) -> None:
    """The bindings return True with no reference to it. Python 3.11 aborts when none is left."""
    ctypes.pythonapi.Py_IncRef(ctypes.py_object(client.set_property("FollowRedirects", "false")))


class _Call:
    """It has the verbs of `verbs.py`. A file's bytes go as messages that end with an empty one."""

    def __init__(self, server: str, node: Connection) -> None:
        self._server, self._node, self._files = server, node, FileSystem(server)
        _hand_back_redirects(self._files)

    def stat(self, path: str) -> tuple[int, ...]:
        found = _result(self._files.stat(path))
        return int(found.id), found.size, found.flags, found.modtime, found.ctime

    def checksum(self, path: str) -> bytes:
        return self.query("CHECKSUM", path)

    def query(self, kind: str, *lines: str) -> bytes:
        return bytes(_result(self._files.query(getattr(QueryCode, kind), "\n".join(lines))))

    def prepare(self, kind: str, *lines: str) -> bytes:
        """If the connection breaks, the library connects and sends again, and no setting stops it.
        So this logs in first, and then leaves the process no descriptor for a second connection.
        """
        _result(self._files.ping())
        self._node.send(("sending", None))
        limits = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (_STANDARD_STREAMS, limits[1]))
        answer = self._files.prepare(list(lines), getattr(PrepareFlags, kind))
        if answer[0].code == _REDIRECTED:
            resource.setrlimit(resource.RLIMIT_NOFILE, limits)
        return bytes(_result(answer) or b"")

    def ls(self, path: str) -> list[str]:
        return [it.name for it in _result(self._files.dirlist(path))]

    def is_redirector(self, _: str) -> bool:
        return bool(_result(self._files.protocol()).hostinfo & HostTypes.IS_MANAGER)

    def members(self, path: str) -> list[tuple[str, bool]]:
        found = _result(self._files.locate(f"*{path}", _PREFER_NAMES | _FOR_LISTING))
        return [(it.address, bool(it.is_manager)) for it in found]

    def refresh(self, path: str) -> None:
        _result(self._files.locate(path, OpenFlags.REFRESH))

    def mkdir(self, path: str) -> None:
        _result(self._files.mkdir(path, MkDirFlags.MAKEPATH, 0o755))

    def mv(self, old: str, new: str) -> None:
        _result(self._files.mv(old, new))

    def rm(self, path: str) -> None:
        _result(self._files.rm(path))

    def rmdir(self, path: str) -> None:
        _result(self._files.rmdir(path))

    def get(self, path: str) -> None:
        with File() as file:
            _hand_back_redirects(file)
            _result(file.open(f"{self._server}/{path}", OpenFlags.READ))
            offset = 0
            while piece := _result(file.read(offset, READ_BYTES)):
                self._node.send(("piece", piece))
                offset += len(piece)

    def put(self, path: str) -> None:
        with File() as file, ThreadPoolExecutor(WRITES_AT_ONCE) as threads:
            _hand_back_redirects(file)
            _result(file.open(f"{self._server}/{path}", OpenFlags.NEW | OpenFlags.MAKEPATH, 0o644))
            offset, writes = 0, deque[Future[Any]]()
            while piece := self._node.recv_bytes():
                if len(writes) == WRITES_AT_ONCE:
                    _result(writes.popleft().result())
                writes.append(threads.submit(file.write, piece, offset))
                offset += len(piece)
            for write in writes:
                _result(write.result())
            _result(file.sync())
            _result(file.close())


def _serve(node: Connection) -> None:
    with node, contextlib.suppress(EOFError, ConnectionError):  # the node has given up the call
        server, verb, *paths = node.recv()
        try:
            node.send(("done", getattr(_Call(server, node), verb)(*paths)))
        except _Failed as failure:
            node.send(("failed", failure.args))


def main() -> None:
    calls = socket.socket(fileno=0)
    while sockets := socket.recv_fds(calls, 1, 1)[1]:
        threading.Thread(target=_serve, args=[Connection(sockets[0])]).start()
    os._exit(0)  # a request that the server has put off must not be sent once the node has gone


if __name__ == "__main__":
    main()
