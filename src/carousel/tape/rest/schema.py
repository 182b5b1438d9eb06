"""The bodies of the API's calls, version 1. Unknown fields are ignored."""

from datetime import timedelta
from typing import Any

import msgspec

from carousel.tape.gateway.adapter import News

DISCOVERY_PATH = "/.well-known/wlcg-tape-rest-api"
VERSION = "v1"
# EOS has no states. This error is how it shows a file that was cancelled, or evicted since.
NOT_REQUESTED = "File not requested with request ID"
# StoRM refuses so to cancel or release `/a/f` if the request also has `/a-b/f`. It pins nothing,
# and the request's deletion ends its recalls, so nothing is left to undo.
NOT_IN_REQUEST = "File missing from stage request"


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


class Problem(Body):
    """RFC 7807, in which every member is optional."""

    status: Any = None  # dCache writes it as a string
    title: str | None = None
    detail: str | None = None


def news(file: FileStatus) -> News:
    """Where there are states, a release names our request and can do no harm, while a cancel may
    have come too late. On EOS it would lower a count that we never raised.
    """
    named, error = file.state is not None, file.error or ""
    pinned = bool(file.on_disk) or (named and file.state != "FAILED")
    if file.state in ("CANCELLED", "CANCELED"):
        return News("dropped", "", pinned, named)
    if file.on_disk or file.state == "COMPLETED":
        return News("on_disk", "", pinned, named)
    if error.startswith(NOT_REQUESTED):
        return News("dropped", "", pinned, named)
    failed = file.state == "FAILED" or (bool(error) and not named)
    return News("failed" if failed else "waiting", error, pinned, named)
