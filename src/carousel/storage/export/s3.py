"""S3, through botocore, which unlike obstore can abort an upload that another process began."""

import contextlib
import os
import re
import threading
import time
from collections import deque
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from email.utils import mktime_tz, parsedate_tz
from functools import cached_property, partial
from http import HTTPStatus
from typing import Any
from urllib.parse import unquote, urlsplit

import botocore.session
from botocore.config import Config
from botocore.exceptions import BotoCoreError, ClientError
from botocore.parsers import ResponseParserError
from msgspec.structs import replace as changed

from carousel.errors import Unavailable
from carousel.storage.export.leases import SignedDelete
from carousel.storage.export.place import PathClosed, Write
from carousel.storage.export.store import ANY, BadName, Denied, Unsupported

PARTS_AT_ONCE = 12  # of all the files on their way to one destination
READ_BYTES = 1 << 20
MAX_KEY_BYTES = 1_024
# Without the right to list a bucket, S3 answers 403 for a key that it lacks.
_ABSENT = (403, 404)
_DENIED = ("AccessDenied", "403")  # the latter if the answer has no body
_DELETED, _BAD_REQUEST, TAKEN, _NOT_IMPLEMENTED = 204, 400, 412, 501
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


def store(url: str) -> "S3":
    """Credentials, region and endpoint come from the storage node's environment."""
    # botocore itself reads AWS_ENDPOINT_URL.
    return _Signing(
        url, partial(connect, os.environ.get("AWS_REGION"), os.environ.get("AWS_ENDPOINT"))
    )


def connect(region: str | None, endpoint: str | None, config: Config) -> Any:
    try:
        return botocore.session.Session().create_client(
            "s3", region_name=region, endpoint_url=endpoint, config=_CONFIG.merge(config)
        )
    except (BotoCoreError, ValueError) as error:
        raise Unavailable(f"the node's settings for the store are wrong: {error}") from None


class S3:
    TAG_HEADER = "etag"

    def __init__(self, url: str, client: Any) -> None:
        parts, self._client = urlsplit(url), client
        self._bucket, self._prefix = parts.netloc, unquote(parts.path).strip("/")
        self._turns = threading.Semaphore(PARTS_AT_ONCE)

    def tag(self, path: str) -> str | None:
        """The answer to a HEAD has no cause in it. The call that follows will get one."""
        return self._tag_in(self._call("head_object", path, (*_ABSENT, _BAD_REQUEST)))

    def get(self, path: str) -> Iterator[bytes] | None:
        found = self._call("get_object", path, (404,))
        return None if found is None else _pieces(found["Body"])

    def put(self, path: str, data: bytes, over: str | None) -> str | None:
        return self._tag_in(self._call("put_object", path, (TAKEN,), Body=data, **only(over)))

    def upload(self, write: Write, part_bytes: int, over: str | None) -> str | None:
        path = write.draft.path
        upload_id = self._call("create_multipart_upload", path)["UploadId"]
        write.note(changed(write.draft, upload_id=upload_id))
        upload: dict[str, Any] = {"UploadId": upload_id}

        def send(number: int, data: bytes) -> dict[str, Any]:
            try:
                sent = self._call("upload_part", path, **upload, PartNumber=number, Body=data)
            finally:
                self._turns.release()
            return {"PartNumber": number, "ETag": sent["ETag"]}

        parts: list[dict[str, Any]] = []
        sending: deque[Future[dict[str, Any]]] = deque()
        with ThreadPoolExecutor(PARTS_AT_ONCE, "upload") as threads:
            for number, data in enumerate(write.pieces(part_bytes), 1):
                self._turns.acquire()
                sending.append(threads.submit(send, number, data))
                while sending and sending[0].done():
                    parts.append(sending.popleft().result())
            parts += [future.result() for future in sending]
        if not parts:  # an upload needs one
            self._turns.acquire()
            parts.append(send(1, b""))
        whole = {"MultipartUpload": {"Parts": parts}, **upload, **only(over)}
        free = self.tag(path) == over  # for a store that ignores the condition
        write.check_wanted()
        if free and (done := self._call("complete_multipart_upload", path, (TAKEN,), **whole)):
            return self._tag_in(done)
        self.abort(path, upload_id)
        return None

    def abort(self, path: str, upload_id: str) -> None:
        self._call("abort_multipart_upload", path, (404,), UploadId=upload_id)

    def abort_all(self, path: str) -> None:
        listing = self._call("list_multipart_uploads", path, (404,), key_as="Prefix")
        for upload in (listing or {}).get("Uploads", ()):
            if upload["Key"] == self._key(path):
                self.abort(path, upload["UploadId"])

    def delete(self, path: str, over: str = ANY) -> bool:
        return self._delete(self._client, path, over)

    def _delete(self, client: Any, path: str, over: str) -> bool:
        answer = self._call("delete_object", path, (404, TAKEN), client=client, **only(over))
        return answer is not None and answer["ResponseMetadata"]["HTTPStatusCode"] == _DELETED

    def _tag_in(self, answer: Any) -> str | None:
        if answer is None:
            return None
        headers = answer["ResponseMetadata"]["HTTPHeaders"]
        return str(headers.get(self.TAG_HEADER) or answer.get("ETag", ""))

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
        client: Any = None,
        **more: Any,
    ) -> Any:
        """None if the store answers with one of the `expected` statuses."""
        with _outages():
            try:
                call = getattr(client or self._client, name)
                return call(Bucket=self._bucket, **{key_as: self._key(path)}, **more)
            except ClientError as error:
                status = error.response["ResponseMetadata"]["HTTPStatusCode"]
                if status in expected:
                    return None
                told = error.response.get("Error", {})
                cause = f"{status} {told.get('Code', '')} to {error.operation_name}"
                kind: type[Exception] = BadName if told.get("Code") in _BAD_NAME else Unavailable
                if told.get("Code") in _DENIED:
                    kind = Denied if name == "get_object" else PathClosed
                elif status == _NOT_IMPLEMENTED:
                    kind = Unsupported
                raise kind(f"the store answers {cause} of {path}: {told.get('Message')}") from None


class _Signing(S3):
    """It can sign a removal ahead, for a short time."""

    def __init__(self, url: str, connected: Callable[[Config], Any]) -> None:
        super().__init__(url, connected(Config()))
        self._connected, self._signed, self._date = connected, threading.local(), ""
        self._region: str | None = None  # the bucket's, to which the library follows a hint
        events = self._client.meta.events
        events.register("after-call.s3", self._note_answer)
        events.register("before-parameter-build.s3.DeleteObject", self._aim_as_other_calls)
        events.register("choose-signer.s3.DeleteObject", _keep_version_4)

    def _note_answer(self, http_response: Any, context: dict[str, Any], **_: object) -> None:
        self._date = http_response.headers.get("Date", self._date)
        if http_response.status_code == HTTPStatus.OK:
            self._region = context.get("signing", {}).get("region")

    def _aim_as_other_calls(self, context: dict[str, Any], **_: object) -> None:
        """The library would sign a URL for the node's region, and for AWS's global host."""
        if context.get("is_presign_request"):
            context.update(use_global_endpoint=False, signing={"region": self._region})

    def now(self) -> float:
        date = parsedate_tz(self._date)
        return mktime_tz(date) if date else time.time()

    def sign_delete(self, path: str, over: str, life_s: float) -> SignedDelete:
        """The time counts from this node's clock, which may be behind the store's."""
        valid_s = round(life_s + max(0, self.now() - time.time()))
        fields = {"Bucket": self._bucket, "Key": self._key(path), **only(over)}
        with _outages():
            url = self._client.generate_presigned_url("delete_object", fields, valid_s)

        def send() -> bool:
            self._signed.url = url
            return self._delete(self._sender, path, over)

        return SignedDelete(send, time.time() + valid_s)

    @cached_property
    def _sender(self) -> Any:
        """It adds no signature, and tries once: a second answer says nothing of the first try."""
        config = Config(signature_version=botocore.UNSIGNED, retries={"total_max_attempts": 1})
        client = self._connected(config)
        client.meta.events.register("before-send.s3.DeleteObject", self._use_signed)
        return client

    def _use_signed(self, request: Any, **_: object) -> None:
        request.url = self._signed.url


def _keep_version_4(signature_version: str, **_: object) -> str | None:
    """The library would sign a URL in an older way, which many a store refuses."""
    return "s3v4-query" if signature_version in ("v4-query", "s3v4-query") else None


def only(over: str | None) -> dict[str, str]:
    if over is None:
        return {"IfNoneMatch": "*"}
    return {} if over in (ANY, "") else {"IfMatch": over}


def _pieces(body: Any) -> Iterator[bytes]:
    with _outages(), contextlib.closing(body):
        yield from body.iter_chunks(READ_BYTES)


@contextlib.contextmanager
def _outages() -> Iterator[None]:
    try:
        yield
    except (BotoCoreError, ResponseParserError, KeyError) as error:  # a key that an answer lacks
        raise Unavailable(_QUERY.sub("", str(error).partition("\n")[0])) from None
