"""A process that stays logged in at one XRootD server, and makes a storage node's calls there.

XRootD's client takes its credentials from the environment, so each identity needs a process. Every
call comes on a socket of its own, which the node passes over the standard input. Once that input
closes, the process ends with its last call.

The client would log in with its token wherever it is sent. So with a token it follows no redirect,
and the node decides whether to make the call again there.
"""

import contextlib
import ctypes
import os
import socket
import threading
from collections import deque
from concurrent.futures import Future, ThreadPoolExecutor
from multiprocessing.connection import Connection
from typing import Any

from XRootD.client import File, FileSystem
from XRootD.client.flags import HostTypes, MkDirFlags, OpenFlags, QueryCode, StatInfoFlags

READ_BYTES = 8 << 20
WRITES_AT_ONCE = 8  # of one file, so that a far server's round trips overlap
REDIRECTS = "FollowRedirects", "false" if "BEARER_TOKEN" in os.environ else "true"


class _Failed(Exception):
    """Its arguments are the client's code, the server's, and their words."""


def _result(answer: tuple[Any, Any]) -> Any:
    status, result = answer
    if not status.ok or status.code == status.suPartial:
        raise _Failed(status.code, status.errno, status.message if status.error else "no answer")
    return result


def _hand_back_redirects(client: Any) -> None:
    """The bindings return True with no reference to it. Python 3.11 aborts when none is left."""
    ctypes.pythonapi.Py_IncRef(ctypes.py_object(client.set_property(*REDIRECTS)))


class _Call:
    """Each public method is a verb. A file's bytes go as messages that end with an empty one."""

    def __init__(self, server: str, node: Connection) -> None:
        self._server, self._node, self._files = server, node, FileSystem(server)
        _hand_back_redirects(self._files)

    def stat(self, path: str) -> tuple[int, bool]:
        found = _result(self._files.stat(path))
        return found.size, bool(found.flags & StatInfoFlags.IS_DIR)

    def checksum(self, path: str) -> bytes:
        return bytes(_result(self._files.query(QueryCode.CHECKSUM, path)))

    def ls(self, path: str) -> list[str]:
        return [it.name for it in _result(self._files.dirlist(path))]

    def is_redirector(self, _: str) -> bool:
        return bool(_result(self._files.protocol()).hostinfo & HostTypes.IS_MANAGER)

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
    with socket.socket(fileno=0) as calls:
        while sockets := socket.recv_fds(calls, 1, 1)[1]:
            threading.Thread(target=_serve, args=[Connection(sockets[0])]).start()
    for call in threading.enumerate()[1:]:  # past this point, Python starts no more threads
        call.join()


if __name__ == "__main__":
    main()
