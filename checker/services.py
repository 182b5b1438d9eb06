"""What a site runs beside the cluster in the lab: an object store, and its tape system."""

import os
import signal
import socket
import socketserver
import subprocess
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from checker.local import until

STORE_PORT, SITE_PORT = 9000, 8443
BUCKET = "results"
STORE_ENV = {
    "AWS_ENDPOINT_URL": f"http://127.0.0.1:{STORE_PORT}",
    "AWS_REGION": "us-east-1",
    "AWS_ACCESS_KEY_ID": "checker",
    "AWS_SECRET_ACCESS_KEY": "not-a-secret",
    "MINIO_ROOT_USER": "checker",
    "MINIO_ROOT_PASSWORD": "not-a-secret",
    "MINIO_UPDATE": "off",
    "MINIO_BROWSER": "off",
}


class Service:
    """A server on loopback."""

    def __init__(self, words: list, port: int, log: Path) -> None:
        self._words, self.port, self._log = list(map(str, words)), port, log

    def start(self) -> None:
        def listening() -> bool:
            with socket.socket() as caller:
                return caller.connect_ex(("127.0.0.1", self.port)) == 0

        with self._log.open("a") as log:
            self._process = subprocess.Popen(self._words, stdout=log, stderr=log)
        until(listening, f"{self._words[0]} to listen")

    def stop(self) -> None:
        self._process.kill()
        self._process.wait()

    @contextmanager
    def struck(self, how: str) -> Iterator[None]:
        """`pause` or `kill`."""
        if how == "pause":
            self._process.send_signal(signal.SIGSTOP)
            yield
            self._process.send_signal(signal.SIGCONT)
        else:
            self.stop()
            yield
            self.start()


@contextmanager
def tunnel(near: tuple[str, int], far: tuple[str, int]) -> Iterator[None]:
    """Passes each connection to `near` on to `far`."""

    def pump(source: socket.socket, sink: socket.socket) -> None:
        sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        with suppress(OSError):
            while data := source.recv(2**20):
                sink.sendall(data)
        with suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)

    def join(caller: socket.socket, *_: object) -> None:
        with suppress(OSError), socket.create_connection(far) as onward:
            threading.Thread(target=pump, args=(caller, onward), daemon=True).start()
            pump(onward, caller)

    class Server(socketserver.ThreadingTCPServer):
        allow_reuse_address = daemon_threads = True
        request_queue_size = 1024

    with Server(near, join) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield
        finally:
            server.shutdown()


def object_store(folder: Path) -> Service:
    """MinIO. Every process that is started from now on has its address and its keys."""
    os.environ.update(STORE_ENV)
    (folder / "store" / BUCKET).mkdir(parents=True)
    words = ["minio", "server", "--address", f"127.0.0.1:{STORE_PORT}", folder / "store"]
    return Service(words, STORE_PORT, folder / "store.log")
