"""Real S3 servers on loopback, with made-up credentials. `.ci/run` installs them."""

import contextlib
import os
import shutil
import socket
import subprocess
import sys
import threading
from collections.abc import Iterator
from pathlib import Path

import botocore.session
import pytest
from botocore.exceptions import BotoCoreError, ClientError

from carousel.consensus import die_with_parent
from carousel.net.ports import free_port
from carousel.protocol.delivery import MANIFESTS
from tests.support.sites import eventually

KEY, SECRET, BUCKET = "dummy", "dummydummy", "results"


def environment(port: int) -> dict[str, str]:
    """With keys given, no library asks anyone else for any."""
    return {
        "AWS_ENDPOINT_URL": f"http://127.0.0.1:{port}",
        "AWS_REGION": "us-east-1",
        "AWS_ACCESS_KEY_ID": KEY,
        "AWS_SECRET_ACCESS_KEY": SECRET,
    }


class Server:
    def __init__(self, program: str, folder: Path, region: str = "") -> None:
        if not shutil.which(program):
            pytest.skip(f"{program} is not installed")
        self.port, self._folder, self._region = free_port(), folder, region
        (folder / "data" / BUCKET).mkdir(parents=True)
        address = f"127.0.0.1:{self.port}"
        words = {
            "minio": f"server data --address {address} --certs-dir certs",
            "rclone": f"serve s3 data --addr {address} --auth-key {KEY},{SECRET}",
            "moto_server": f"--host 127.0.0.1 --port {self.port}",
        }[program].split()
        tethered = [sys.executable, "-I", die_with_parent.__file__, str(os.getpid())]
        self._command = [*tethered, shutil.which(program), *words]
        self.client = botocore.session.Session().create_client(
            "s3",
            region_name=region or "us-east-1",
            endpoint_url=f"http://{address}",
            aws_access_key_id=KEY,
            aws_secret_access_key=SECRET,
        )

    @contextlib.contextmanager
    def up(self) -> Iterator[None]:
        """It ends by SIGKILL."""
        settings = {"MINIO_ROOT_USER": KEY, "MINIO_ROOT_PASSWORD": SECRET}
        settings |= {"MINIO_UPDATE": "off", "MINIO_BROWSER": "off", "MINIO_CI_CD": "on"}
        settings |= {"MINIO_SITE_REGION": self._region} if self._region else {}
        env = {"PATH": os.environ["PATH"], "HOME": str(self._folder), **settings}
        with (
            (self._folder / "log").open("ab") as log,
            subprocess.Popen(
                self._command, cwd=self._folder, env=env, stdout=log, stderr=log
            ) as process,
        ):
            try:
                eventually(self._has_bucket, 60)
                yield
            finally:
                process.kill()

    def _has_bucket(self) -> bool:
        with contextlib.suppress(BotoCoreError, ClientError):
            if self.client.list_buckets()["Buckets"]:
                return True
            self.client.create_bucket(Bucket=BUCKET)
        return False

    def objects(self) -> dict[str, bytes]:
        listing = self.client.list_objects_v2(Bucket=BUCKET).get("Contents", ())
        found = {}
        for key in (row["Key"] for row in listing if MANIFESTS not in row["Key"]):
            with contextlib.suppress(self.client.exceptions.NoSuchKey):  # since it was listed
                found[key] = self.client.get_object(Bucket=BUCKET, Key=key)["Body"].read()
        return found

    def uploads(self, key: str) -> int:
        """Begun, and neither completed nor aborted."""
        return len(self.client.list_multipart_uploads(Bucket=BUCKET, Prefix=key).get("Uploads", ()))


class Valve:
    """A way to a server that passes so many bytes towards it, and then no more until it opens."""

    def __init__(self, server_port: int, most_bytes: int) -> None:
        self.stuck, self.opened = threading.Event(), threading.Event()
        self._server_port, self._left_bytes = server_port, most_bytes
        self._listener = socket.create_server(("127.0.0.1", 0))
        self.port = self._listener.getsockname()[1]
        threading.Thread(target=self._accept, daemon=True).start()

    def close(self) -> None:
        self.opened.set()
        self._listener.shutdown(socket.SHUT_RDWR)
        self._listener.close()

    def _accept(self) -> None:
        with contextlib.suppress(OSError):
            while True:
                threading.Thread(target=self._join, args=self._listener.accept()[:1]).start()

    def _join(self, near: socket.socket) -> None:
        address = "127.0.0.1", self._server_port
        with near, contextlib.suppress(OSError), socket.create_connection(address) as far:
            threading.Thread(target=self._pump, args=(far, near, False), daemon=True).start()
            self._pump(near, far, True)

    def _pump(self, source: socket.socket, target: socket.socket, metered: bool) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                self._left_bytes -= len(data) * metered
                if metered and self._left_bytes < 0:
                    self.stuck.set()
                    self.opened.wait()
                target.sendall(data)
        with contextlib.suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)
