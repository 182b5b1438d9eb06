"""The reason that goes on the record with a change."""

from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from urllib.parse import quote

from carousel.errors import BadInput
from carousel.protocol.people import MAX_REASON_CHARACTERS, REASON_HEADER

_reason: ContextVar[str] = ContextVar("reason", default="")


@contextmanager
def because(reason: str) -> Iterator[None]:
    """Each change that a client makes within the block is recorded with this reason."""
    if len(reason) > MAX_REASON_CHARACTERS:
        raise BadInput(f"a reason may have {MAX_REASON_CHARACTERS} characters at most")
    earlier = _reason.set(reason)
    try:
        yield
    finally:
        _reason.reset(earlier)


def headers() -> dict[str, str]:
    reason = _reason.get()
    return {REASON_HEADER: quote(reason)} if reason else {}
