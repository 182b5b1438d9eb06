"""The bodies of the API's calls, version 1. Unknown fields are ignored."""

import re
from datetime import timedelta
from typing import Any, Literal

import msgspec

DISCOVERY_PATH = "/.well-known/wlcg-tape-rest-api"
VERSION = "v1"
# EOS has no states. This error is how it shows a file that was cancelled, or evicted since.
NOT_REQUESTED = "File not requested with request ID"


class Body(msgspec.Struct, rename="camel", omit_defaults=True):
    pass


class Endpoint(Body):
    uri: str
    version: str


class Discovery(Body):
    sitename: str
    endpoints: list[Endpoint]


class StageFile(Body):
    path: str
    disk_lifetime: timedelta | None = None
    targeted_metadata: dict[str, Any] | None = None


class Stage(Body):
    files: list[StageFile]


class Accepted(Body):
    request_id: str


class Paths(Body):
    paths: list[str]


class FileStatus(Body):
    """Has `state` or `on_disk`. With an error, EOS may give neither."""

    path: str
    state: str | None = None
    on_disk: bool | None = None
    error: str | None = None
    started_at: int | None = None
    finished_at: int | None = None

    @property
    def needs_release(self) -> bool:
        """Where there are states, a release names our request and can do no harm, while a cancel
        may have come too late. On EOS it would lower a count that we never raised.
        """
        return bool(self.on_disk) or self.state not in (None, "FAILED")


class Status(Body):
    files: list[FileStatus] = []
    id: str = ""
    created_at: int | None = None
    started_at: int | None = None
    completed_at: int | None = None


class ArchiveInfo(Body):
    path: str
    locality: str | None = None
    error: str | None = None

    @property
    def is_missing(self) -> bool:
        """Beside a locality, an error is only about writing the file to tape."""
        return self.locality == "LOST" or bool(self.error and not self.locality)


class Problem(Body):
    """RFC 7807."""

    status: int
    title: str
    detail: str | None = None


def news(file: FileStatus | None) -> Literal["queued", "started", "on_disk", "gone", "failed"]:
    if file is None or file.state in ("CANCELLED", "CANCELED"):
        return "gone"
    if file.on_disk or file.state == "COMPLETED":
        return "on_disk"
    if file.error and file.error.startswith(NOT_REQUESTED):
        return "gone"
    if file.state == "FAILED" or (file.error and file.state is None):
        return "failed"
    return "started" if file.state == "STARTED" else "queued"


def canonical(path: str) -> str:
    """As servers echo it: absolute, with repeated slashes collapsed."""
    return re.sub("/{2,}", "/", "/" + path)
