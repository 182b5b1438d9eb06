"""What a site runs beside the cluster in the lab: an object store, and its tape system."""

import os
import signal
import socket
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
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
        self._words, self._port, self._log = list(map(str, words)), port, log

    def start(self) -> None:
        def listening() -> bool:
            with socket.socket() as caller:
                return caller.connect_ex(("127.0.0.1", self._port)) == 0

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


def object_store(folder: Path) -> Service:
    """MinIO. Every process that is started from now on has its address and its keys."""
    os.environ.update(STORE_ENV)
    (folder / "store" / BUCKET).mkdir(parents=True)
    words = ["minio", "server", "--address", f"127.0.0.1:{STORE_PORT}", folder / "store"]
    return Service(words, STORE_PORT, folder / "store.log")
