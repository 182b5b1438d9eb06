"""S3, through botocore, which unlike obstore can abort an upload that another process began."""

import base64
import contextlib
import hashlib
import os
import re
import threading
from collections import deque
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from functools import partial
from itertools import chain
from typing import Any
from urllib.parse import unquote, urlsplit

import botocore.session
from botocore.config import Config
from botocore.exceptions import BotoCoreError, ClientError
from botocore.parsers import ResponseParserError
from msgspec.structs import replace as changed

from carousel.common.backoff import Backoff
from carousel.errors import Unavailable
from carousel.storage.destinations.place import PathClosed, Write
from carousel.storage.destinations.store import BadName, Denied

PARTS_AT_ONCE = 12  # of all the files on their way to one destination
READ_BYTES = 1 << 20
MAX_KEY_BYTES = 1_024
THROTTLE, THROTTLED_TRIES = Backoff(0.05, 1), 9
# Without the right to list a bucket, S3 answers 403 for a key that it lacks.
_ABSENT = (403, 404)
_DENIED = ("AccessDenied", "403")  # the latter if the answer has no body
_BAD_REQUEST, TAKEN, _NOT_IMPLEMENTED = 400, 412, 501
_THROTTLED = (429, 503)
_BAD_NAME = ("KeyTooLongError", "XMinioInvalidObjectName", "XMinioObjectExistsAsDirectory")
_QUERY = re.compile(r'\?[^\s"]+')  # that of a signed URL is a credential

_CONFIG = Config(
    connect_timeout=15,  # it also holds for each block that is sent
    read_timeout=60,
    retries={"mode": "standard", "total_max_attempts": 2},
    max_pool_connections=64,
    # Each file is read back and compared, and many stores do not know these checksums.
    request_checksum_calculation="when_required",
    response_checksum_validation="when_required",
    s3={"payload_signing_enabled": False},
)


class _LacksFeature(Unavailable):
    """The store does not implement the call, or one of its headers."""


class _InvalidRequest(Unavailable):
    """It is AWS's answer to an upload with no checksum, in a bucket with a default retention."""


def store(url: str) -> "S3":
    """Credentials, region and endpoint come from the storage node's environment."""
    # botocore itself reads AWS_ENDPOINT_URL.
    return S3(url, connect(os.environ.get("AWS_REGION"), os.environ.get("AWS_ENDPOINT"), Config()))


def connect(region: str | None, endpoint: str | None, config: Config) -> Any:
    try:
        return botocore.session.Session().create_client(
            "s3", region_name=region, endpoint_url=endpoint, config=_CONFIG.merge(config)
        )
    except (BotoCoreError, ValueError) as error:
        raise Unavailable(f"the node's settings for the store are wrong: {error}") from None


class S3:
    def __init__(self, url: str, client: Any) -> None:
        parts, self._client = urlsplit(url), client
        self._bucket, self._prefix = parts.netloc, unquote(parts.path).strip("/")
        self._turns = threading.Semaphore(PARTS_AT_ONCE)
        self._takes_conditions: dict[str, bool] = {}  # by call, as its first answer showed
        self._needs_md5 = False
        client.meta.events.register_first("needs-retry.s3", _pause_if_throttled)

    def size(self, path: str) -> int | None:
        """The answer to a HEAD has no cause in it. The call that follows will get one."""
        found = self._call("head_object", path, (*_ABSENT, _BAD_REQUEST))
        return None if found is None else int(found.get("ContentLength", 0))

    def get(self, path: str) -> Iterator[bytes] | None:
        found = self._call("get_object", path, (404,))
        return None if found is None else _pieces(found["Body"])

    def put(self, path: str, data: bytes) -> bool:
        return self._create("put_object", path, Body=data)

    def upload(self, write: Write, part_bytes: int, is_free: Callable[[], bool]) -> bool:
        path = write.draft.path
        upload_id = self._call("create_multipart_upload", path)["UploadId"]
        write.note(changed(write.draft, upload_id=upload_id))
        upload: dict[str, Any] = {"UploadId": upload_id}

        def send(number: int, data: bytes) -> dict[str, Any]:
            try:
                sent = self._send("upload_part", path, **upload, PartNumber=number, Body=data)
            finally:
                self._turns.release()
            return {"PartNumber": number, "ETag": sent["ETag"]}

        pieces = chain(filter(None, write.pieces(part_bytes)), [b""] * (not write.size))
        parts: list[dict[str, Any]] = []
        sending: deque[Future[dict[str, Any]]] = deque()
        with ThreadPoolExecutor(PARTS_AT_ONCE, "upload") as threads:
            for number, data in enumerate(pieces, 1):
                self._turns.acquire()
                sending.append(threads.submit(send, number, data))
                while sending and sending[0].done():
                    parts.append(sending.popleft().result())
            parts += [future.result() for future in sending]
        free = is_free()  # for a store that ignores the condition
        write.check_wanted()
        if free and self._complete(path, upload_id, parts):
            return True
        self.abort(path, upload_id)
        return False

    def _complete(self, path: str, upload_id: str, parts: list[dict[str, Any]]) -> bool:
        whole: dict[str, Any] = {"MultipartUpload": {"Parts": parts}, "UploadId": upload_id}
        return self._create("complete_multipart_upload", path, **whole)

    def _create(self, name: str, path: str, **more: Any) -> bool:
        """Make an object, unless the store refuses because it has one.

        A store that refuses the condition gets none, so the probe finds that it guards nothing.
        One that has taken the condition always gets it, since callers then rely on it.
        """
        if self._takes_conditions.get(name, True):
            try:
                made = self._send(name, path, (TAKEN,), IfNoneMatch="*", **more)
            except _LacksFeature:
                if self._takes_conditions.setdefault(name, False):
                    raise
            else:
                self._takes_conditions[name] = True
                return made is not None
        self._send(name, path, **more)
        return True

    def _send(self, name: str, path: str, expected: tuple[int, ...] = (), **more: Any) -> Any:
        """Make a call. Its body gets an MD5 only at a store that has needed one, to save time."""
        if "Body" not in more:
            return self._call(name, path, expected, **more)
        if not self._needs_md5:
            with contextlib.suppress(_InvalidRequest):
                return self._call(name, path, expected, **more)
        md5 = base64.b64encode(hashlib.md5(more["Body"], usedforsecurity=False).digest())
        answer = self._call(name, path, expected, ContentMD5=md5.decode(), **more)
        self._needs_md5 = True
        return answer

    def guards_uploads(self, path: str) -> bool:
        upload_id = self._call("create_multipart_upload", path)["UploadId"]
        try:
            sent = self._send("upload_part", path, UploadId=upload_id, PartNumber=1, Body=b"probe")
            return not self._complete(path, upload_id, [{"PartNumber": 1, "ETag": sent["ETag"]}])
        finally:
            self.abort(path, upload_id)

    def names(self, folder: str, after: str) -> Iterator[str]:
        prefix = self._key(f"{folder}/")
        ask = partial(self._call, "list_objects_v2", f"{folder}/", key_as="Prefix")
        page = ask(StartAfter=prefix + after)
        while True:
            yield from (found["Key"].removeprefix(prefix) for found in page.get("Contents", ()))
            with _outages():  # a page of any other kind lacks these keys
                if not page["IsTruncated"]:
                    return
                page = ask(ContinuationToken=page["NextContinuationToken"])

    def abort(self, path: str, upload_id: str) -> None:
        self._call("abort_multipart_upload", path, (404,), UploadId=upload_id)

    def abort_all(self, path: str) -> None:
        listing = self._call("list_multipart_uploads", path, (404,), key_as="Prefix")
        for upload in (listing or {}).get("Uploads", ()):
            if upload["Key"] == self._key(path):
                self.abort(path, upload["UploadId"])

    def delete(self, path: str) -> None:
        self._call("delete_object", path, (404,))

    def _key(self, path: str) -> str:
        key = f"{self._prefix}/{path}" if self._prefix else path
        if len(key.encode()) > MAX_KEY_BYTES:
            raise BadName(f"{path} makes a key of more than {MAX_KEY_BYTES:,} bytes")
        return key

    def _call(
        self,
        name: str,
        path: str,
        expected: tuple[int, ...] = (),
        key_as: str = "Key",
        **more: Any,
    ) -> Any:
        """None if the store answers with one of the `expected` statuses."""
        with _outages():
            try:
                call = getattr(self._client, name)
                return call(Bucket=self._bucket, **{key_as: self._key(path)}, **more)
            except ClientError as error:
                status = error.response["ResponseMetadata"]["HTTPStatusCode"]
                if status in expected:
                    return None
                told = error.response.get("Error", {})
                cause = f"{status} {told.get('Code', '')} to {error.operation_name}"
                kind = _kind_of(name, status, told.get("Code", ""))
                raise kind(f"the store answers {cause} of {path}: {told.get('Message')}") from None


def _kind_of(call: str, status: int, code: str) -> type[Exception]:
    if code in _DENIED:
        return Denied if call == "get_object" else PathClosed
    if code in _BAD_NAME:
        return BadName
    if status == _NOT_IMPLEMENTED or code == "NotImplemented":
        return _LacksFeature
    return _InvalidRequest if code == "InvalidRequest" else Unavailable


def _pause_if_throttled(response: Any, attempts: int, **_: object) -> float | None:
    """Give a throttled call more tries than others, since one that fails ends its whole output."""
    throttled = response and response[0].status_code in _THROTTLED
    return THROTTLE.after(attempts - 1) if throttled and attempts < THROTTLED_TRIES else None


def _pieces(body: Any) -> Iterator[bytes]:
    with _outages(), contextlib.closing(body):
        yield from body.iter_chunks(READ_BYTES)


@contextlib.contextmanager
def _outages() -> Iterator[None]:
    try:
        yield
    except (BotoCoreError, ResponseParserError, KeyError) as error:  # a key that an answer lacks
        raise Unavailable(_QUERY.sub("", str(error).partition("\n")[0])) from None
