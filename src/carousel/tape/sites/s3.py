"""S3's `RestoreObject` as the gateway's adapter.

S3 has no requests and no pins: each object tells its own state, and a restored copy expires by
itself. So every call is safe to repeat, and there is nothing to cancel or release.
"""

import asyncio
import contextlib
import math
import uuid
from collections.abc import AsyncIterator, Callable, Hashable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any, TypeVar

import botocore.session
from botocore.config import Config
from botocore.exceptions import (
    BotoCoreError,
    ClientError,
    CredentialRetrievalError,
    NoCredentialsError,
    ParamValidationError,
)
from botocore.parsers import ResponseParserError
from yarl import URL

from carousel.common import waits
from carousel.config import DoorConfig, S3Config
from carousel.errors import BadInput, Forbidden, TooFast, Unavailable
from carousel.tape.gateway.adapter import Entry, Location, News, NotDone, Page, Refused
from carousel.tape.gateway.door import Door, checked_url
from carousel.transfer.wire import SourceBroke

T = TypeVar("T")

CALLS_AT_ONCE = 16
SIGNED_FOR_S = 6 * 3_600  # a download may wait its turn at a storage node
DAY_S = 86_400
_ARCHIVED = "InvalidObjectState"  # to a read; to a restore it means the opposite
_NEEDS_NO_RESTORE = (_ARCHIVED, "ObjectAlreadyInActiveTierError", "RestoreAlreadyInProgress")
_RESTORING, _NOT_RESTORING = 'ongoing-request="true"', 'ongoing-request="false"'
_OF_THE_OBJECT = (*_NEEDS_NO_RESTORE, "NoSuchKey", "InvalidRange")
_BAD_KEYS = (
    "InvalidAccessKeyId",
    "SignatureDoesNotMatch",
    "ExpiredToken",
    "InvalidToken",
    "RequestTimeTooSkewed",
)
_CONFIG = Config(
    signature_version="s3v4",
    connect_timeout=30,
    read_timeout=60,
    retries={"mode": "standard", "total_max_attempts": 2},
    max_pool_connections=CALLS_AT_ONCE,
    request_checksum_calculation="when_required",  # many stores do not know these checksums
    response_checksum_validation="when_required",
)


class _Answered(Refused):
    def __init__(self, code: str, detail: str) -> None:
        super().__init__(detail)
        self.code = code


class _Broke(NotDone):
    """The store answered with an error of its own."""


class S3Adapter(Door):
    open_requests: int | None = None
    stages_empty_files = True

    def __init__(self, config: S3Config, folder: Path) -> None:
        scheme, _, place = config.url.partition("://")
        self._bucket, _, prefix = place.partition("/")
        if scheme != "s3" or not self._bucket:
            raise BadInput("[tape] url should look like s3://BUCKET/PREFIX")
        self._prefix = f"{prefix.strip('/')}/" if prefix.strip("/") else ""
        self.name = self._bucket
        self.endpoint = str(checked_url(config.endpoint, "[tape] endpoint"))
        self._restore: dict[str, Any] = {"Days": math.ceil(config.disk_lifetime_s / DAY_S)}
        if config.restore_tier:
            self._restore["GlacierJobParameters"] = {"Tier": config.restore_tier}
        trusted = config.authorities and str(folder / Path(config.authorities).expanduser())
        try:
            create = botocore.session.Session(profile=config.profile).create_client
            self._client_in = partial(
                create, "s3", endpoint_url=self.endpoint, verify=trusted, config=_CONFIG
            )
            self._client = self._client_in(config.region)
        except (BotoCoreError, ValueError) as error:
            raise BadInput(f"the AWS settings for [tape] are wrong: {error}") from None
        self._cut_short: dict[Hashable, dict[str, Any]] = {}  # by call: what is done, by path
        self._threads = ThreadPoolExecutor(CALLS_AT_ONCE, "s3")
        super().__init__(DoorConfig(url=self.endpoint, authorities=trusted, staged_bytes=1), folder)

    async def aclose(self) -> None:
        self._threads.shutdown(wait=False, cancel_futures=True)
        self._client.close()
        await super().aclose()

    def path_of(self, name: str) -> str:
        return self._prefix + name.removeprefix("/")

    async def connect(self) -> None:
        await asyncio.to_thread(self._read_no_key)
        await asyncio.to_thread(self._move_to_its_region)

    def _move_to_its_region(self) -> None:
        """botocore finds the bucket's region for a call, but not for an address that it signs."""
        with self._translated(""):
            try:
                answer = self._client.head_bucket(Bucket=self._bucket)
            except ClientError as error:  # even a refusal names it
                answer = error.response
        region = answer["ResponseMetadata"]["HTTPHeaders"].get("x-amz-bucket-region")
        if region and region != self._client.meta.region_name:
            self._client.close()
            self._client = self._client_in(region)

    async def ping(self) -> None:
        await asyncio.wrap_future(self._threads.submit(self._ping))

    def _ping(self) -> None:
        """A front may answer anything while the store is away."""
        try:
            self._read_no_key()
        except Refused as refusal:
            raise NotDone(Unavailable(str(refusal))) from None

    def _read_no_key(self) -> None:
        """Read a key that never was. Without the right to list the bucket, that is denied."""
        try:
            with self._translated(path := self.path_of(str(uuid.uuid4()))):
                self._client.get_object(Bucket=self._bucket, Key=path)["Body"].close()
        except _Answered as refusal:
            if refusal.code not in ("NoSuchKey", "AccessDenied"):
                raise

    async def stage(self, paths: Sequence[str]) -> str:
        await self._each(self._restore_one, paths)
        return str(uuid.uuid4())

    async def poll(self, request: str, paths: Sequence[str]) -> dict[str, News]:
        return dict(zip(paths, await self._each(self._news, paths), strict=True))

    async def cancel(self, request: str, paths: Sequence[str]) -> None:
        """A restore cannot be stopped."""

    async def release(self, request: str, paths: Sequence[str]) -> None:
        """A restored copy stays for its days."""

    async def forget(self, request: str) -> None:
        """The store never knew of it."""

    async def locate(self, paths: Sequence[str]) -> dict[str, Location]:
        return {path: news.location for path, news in (await self.poll("", paths)).items()}

    async def size(self, path: str) -> int | None:
        return None

    async def listing(self, path: str, rest: str) -> AsyncIterator[Page]:
        """Give every object under a prefix, however deep. Some stores mark folders by objects."""
        ask = partial(self._client.list_objects_v2, Bucket=self._bucket, Prefix=path)
        address = f"s3://{self._bucket}/{path}"
        while True:
            with self._translated(path):
                answer = await asyncio.to_thread(ask, **{"ContinuationToken": rest} if rest else {})
            rows, given = answer.get("Contents", ()), rest
            rest = answer.get("NextContinuationToken", "")
            if not (rows or given or rest):
                raise Refused(f"{address} has no objects")
            files = [
                Entry(row["Key"][len(path) :], row["Size"], int(row["LastModified"].timestamp()))
                for row in rows
                if not row["Key"].endswith("/")
            ]
            yield Page(files, [], [], [], rest)
            if answer.get("IsTruncated") is False:
                return
            if rest in ("", given):
                raise Refused(
                    f"the listing of {address} has not ended, but the store names no next page. "
                    "It may lack ListObjectsV2"
                )

    async def _url_of(self, path: str) -> URL:
        """It is signed, so storage nodes need no keys. Signing may have to renew ours."""
        sign, names = self._client.generate_presigned_url, {"Bucket": self._bucket, "Key": path}
        try:
            with self._translated(path):
                signed = await asyncio.to_thread(sign, "get_object", names, SIGNED_FOR_S)
        except (NotDone, Refused) as failure:
            raise SourceBroke(str(failure)) from None
        return URL(signed, encoded=True)

    async def _each(self, work: Callable[[str], T], paths: Sequence[str]) -> list[T]:
        """A call that the store slows down goes on where it was, when the gateway repeats it."""
        done = self._cut_short.pop(call := (work, *paths), {})

        def note(path: str) -> None:
            done[path] = work(path)

        async def one(path: str) -> None:
            await asyncio.wrap_future(self._threads.submit(note, path))

        try:
            await waits.together(one(path) for path in paths if path not in done)
        except NotDone as failure:
            if isinstance(failure.cause, TooFast):
                self._cut_short[call] = done
            raise
        return [done[path] for path in paths]

    def _restore_one(self, path: str) -> None:
        """A key that is missing is left for the poll to report, so its neighbours go ahead."""
        try:
            self._call("restore_object", path, RestoreRequest=self._restore)
        except _Answered as refusal:
            if refusal.code not in (*_NEEDS_NO_RESTORE, "NoSuchKey"):
                raise

    def _news(self, path: str) -> News:
        """Stores name their archive classes as they like, and some spell a restore their own way.
        So without AWS's words only a read tells. Its refusal also has a cause, unlike a HEAD's.
        """
        restore = ""
        with contextlib.suppress(_Answered):
            restore = self._call("head_object", path).get("Restore", "")
        if _RESTORING in restore:
            return News("waiting")
        if _NOT_RESTORING in restore and "expiry-date" in restore:
            return News("on_disk")
        try:
            self._read_a_byte(path)
        except _Answered as refusal:
            if refusal.code == _ARCHIVED:
                return News("waiting" if restore and _NOT_RESTORING not in restore else "dropped")
            if refusal.code != "InvalidRange":  # it is empty
                return News("failed", str(refusal))
        return News("on_disk")

    def _read_a_byte(self, path: str) -> None:
        self._call("get_object", path, Range="bytes=0-0")["Body"].close()

    def _call(self, name: str, path: str, **more: Any) -> Any:
        """An error that may be the whole store's is put down to the object if a ping works."""
        try:
            with self._translated(path):
                return getattr(self._client, name)(Bucket=self._bucket, Key=path, **more)
        except _Broke as failure:
            self._ping()
            raise _Answered("", str(failure)) from None
        except _Answered as refusal:
            if refusal.code not in _OF_THE_OBJECT:
                self._ping()
            raise

    @contextlib.contextmanager
    def _translated(self, path: str) -> Iterator[None]:
        try:
            yield
        except ClientError as error:
            raise _failure(error, f"s3://{self._bucket}/{path}") from None
        except ParamValidationError as error:
            raise Refused(" ".join(str(error).split())) from None
        except (NoCredentialsError, CredentialRetrievalError) as error:
            raise NotDone(Forbidden(f"the tape service has no AWS keys: {error}")) from None
        # botocore raises RuntimeError for a role whose renewed keys have expired too.
        except (BotoCoreError, ResponseParserError, RuntimeError) as error:
            raise NotDone(Unavailable(str(error).partition("\n")[0])) from None


def _failure(error: ClientError, address: str) -> Exception:
    status, told = error.response["ResponseMetadata"]["HTTPStatusCode"], error.response["Error"]
    code = told.get("Code", "")
    detail = f"{error.operation_name} of {address} answered {status} {code}: {told.get('Message')}"
    if code in _BAD_KEYS:
        return NotDone(Forbidden(f"{detail}; check the tape service's AWS keys"))
    if status == 429 or code == "SlowDown":
        return NotDone(TooFast(detail))
    return _Broke(Unavailable(detail)) if status >= 500 else _Answered(code, detail)
