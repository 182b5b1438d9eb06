"""The limits on settings and sent files, which go to every worker."""

from collections.abc import Mapping

import msgspec

from carousel.common.units import size
from carousel.errors import BadInput, TooLarge
from carousel.protocol.commands import Sent

MAX_SETTINGS_BYTES = 2**20 + 2**16  # a campaign's file of 1 MiB, with all its defaults
# For a campaign. Every pilot fetches them from a coordinator: see journal/sent-files.md.
MAX_SENT_BYTES = 20 * 10**6
MAX_SENT_ENTRIES = 32
SEND_LESS = "Put large software on a shared file system or in a container, and large data on tape"


def encoded_bytes(value: msgspec.Struct) -> int:
    try:
        return len(msgspec.msgpack.encode(value))
    except OverflowError:
        raise BadInput("a number in the request is too large") from None


def require_small(value: msgspec.Struct, what: str) -> None:
    if (size_bytes := encoded_bytes(value)) > MAX_SETTINGS_BYTES:
        raise TooLarge(f"{what} would take {size_bytes:,} bytes, and the limit is 1 MiB")


def require_sendable(sent: Mapping[str, Sent]) -> None:
    """Hold all that one campaign sends against the limits."""
    if len(sent) > MAX_SENT_ENTRIES:
        raise TooLarge(f"`send` may have {MAX_SENT_ENTRIES} entries: send a folder that holds them")
    for name in sent:
        if not is_name(name):
            raise BadInput(f"{name[:200]!r} cannot be the name of a sent file")
    if (total_bytes := sum(its.size for its in sent.values())) > MAX_SENT_BYTES:
        raise TooLarge(
            f"the sent files take {total_bytes:,} bytes, and the limit is {size(MAX_SENT_BYTES)}. "
            + SEND_LESS
        )


def is_name(name: str) -> bool:
    plain = name not in ("", ".", "..") and "/" not in name and "\0" not in name
    return plain and len(name.encode()) <= 255
