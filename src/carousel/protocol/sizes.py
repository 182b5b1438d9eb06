"""The limit on settings, which go into the log, and from there to every worker."""

import msgspec

from carousel.errors import BadInput, TooLarge

MAX_SETTINGS_BYTES = 2**20 + 2**16  # a campaign's file of 1 MiB, with all its defaults


def encoded_bytes(value: msgspec.Struct) -> int:
    try:
        return len(msgspec.msgpack.encode(value))
    except OverflowError:
        raise BadInput("a number in the request is too large") from None


def require_small(value: msgspec.Struct, what: str) -> None:
    if (size_bytes := encoded_bytes(value)) > MAX_SETTINGS_BYTES:
        raise TooLarge(f"{what} would take {size_bytes:,} bytes, and the limit is 1 MiB")
