"""Base types of the link between a node and the leader, and the ids that cross it."""

import msgspec

EPOCH_SHIFT = 40
NO_CHECKSUM = -1


class Row(msgspec.Struct, array_like=True, gc=False):
    """A part of a message. New fields go last and have a default."""


class Message(msgspec.Struct, array_like=True, tag=True, gc=False):
    """One message on a link. It is valid only on the connection that carried it."""


def first_id(epoch: int) -> int:
    """Copies and attempts are numbered upwards from here, so a later leader's ids are larger."""
    return epoch << EPOCH_SHIFT


def as_hex(adler32: int) -> str:
    """Write a checksum for an inventory, with `0x` if its digits alone could be decimal."""
    digits = f"{adler32:08x}"
    return f"0x{digits}" if digits.isdecimal() and digits[0] != "0" else digits
