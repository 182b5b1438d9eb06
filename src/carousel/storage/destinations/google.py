"""Google's object store, through its XML API, which is S3's but for credentials and conditions."""

import contextlib
import io
import json
import os
import threading
from collections.abc import Callable, Iterator
from typing import Any

import botocore
import google.auth
import urllib3
from botocore.config import Config
from google.auth.exceptions import GoogleAuthError
from google.auth.transport.urllib3 import Request
from google.oauth2 import service_account

from carousel.errors import CarouselError, Unavailable
from carousel.storage.destinations.place import Write
from carousel.storage.destinations.s3 import READ_BYTES, S3, TAKEN, connect

ENDPOINT = "https://storage.googleapis.com"
SCOPES = ["https://www.googleapis.com/auth/devstorage.read_write"]
KEY_FILES = ("GOOGLE_SERVICE_ACCOUNT", "GOOGLE_SERVICE_ACCOUNT_PATH")


def store(url: str) -> S3:
    """Credentials come from the storage node's environment."""
    endpoint = os.environ.get("STORAGE_EMULATOR_HOST", ENDPOINT)
    client = connect("auto", endpoint, Config(signature_version=botocore.UNSIGNED))
    client.meta.events.register("before-send.s3", _Authorizer())
    return _Google(url, client)


class _Google(S3):
    def guards_uploads(self, path: str) -> bool:
        return True

    def upload(self, write: Write, part_bytes: int, is_free: Callable[[], bool]) -> bool:
        """In one request, which may be of any size here. An upload in parts has no condition."""
        body = _Body(write)
        fields: dict[str, Any] = {"Body": body, "ContentLength": write.size, "IfNoneMatch": "*"}
        try:
            return self._call("put_object", write.draft.path, (TAKEN,), **fields) is not None
        except Unavailable as error:
            raise body.failure or error from None


class _Body(io.RawIOBase):
    """Its last piece goes only once all are known to be sound, and a short body makes no object."""

    def __init__(self, write: Write) -> None:
        self._write = write
        self.failure: CarouselError | None = None  # the library would make it an outage
        self.seek(0)

    def seek(self, offset: int, whence: int = io.SEEK_SET) -> int:
        """To the start, for another try."""
        self._pieces, self._ahead = self._write.pieces(READ_BYTES), b""
        return 0

    def read(self, size: int = -1) -> bytes:
        """The library sends a piece of any size."""
        try:
            piece = self._ahead or next(self._pieces, b"")
            self._ahead = next(self._pieces, b"")
        except CarouselError as error:
            self.failure = error
            raise
        return piece


class _Authorizer:
    def __init__(self) -> None:
        self._asker, self._lock = Request(urllib3.PoolManager()), threading.Lock()
        with _refusals():
            self._credentials = _credentials()

    def __call__(self, request: Any, **_: object) -> None:
        with self._lock, _refusals():
            self._credentials.before_request(
                self._asker, request.method, request.url, request.headers
            )
        if request.headers.pop("If-None-Match", None):
            request.headers["x-goog-if-generation-match"] = "0"


def _credentials() -> Any:
    accounts = service_account.Credentials
    if key := os.environ.get("GOOGLE_SERVICE_ACCOUNT_KEY"):
        return accounts.from_service_account_info(json.loads(key), scopes=SCOPES)
    for path in filter(None, map(os.environ.get, KEY_FILES)):
        return accounts.from_service_account_file(path, scopes=SCOPES)
    return google.auth.default(SCOPES)[0]


@contextlib.contextmanager
def _refusals() -> Iterator[None]:
    try:
        yield
    except (GoogleAuthError, OSError, ValueError) as error:
        raise Unavailable(f"the node's Google credentials do not work: {error}") from None
