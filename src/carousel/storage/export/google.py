"""Google's object store, through its XML API, which is S3's but for credentials and conditions."""

import contextlib
import json
import os
import threading
from collections.abc import Iterator
from typing import Any

import botocore
import google.auth
import urllib3
from botocore.config import Config
from google.auth.exceptions import GoogleAuthError
from google.auth.transport.urllib3 import Request
from google.oauth2 import service_account

from carousel.errors import Unavailable
from carousel.storage.export.s3 import S3, connect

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
    TAG_HEADER = "x-goog-generation"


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
        absent = request.headers.pop("If-None-Match", None) and "0"
        generation = request.headers.pop("If-Match", absent)
        if generation and request.method != "POST":  # an upload in parts may have no condition
            request.headers["x-goog-if-generation-match"] = generation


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
