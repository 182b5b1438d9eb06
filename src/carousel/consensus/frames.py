"""The log's stored form: frames that carry their own checksum and chain to one another.

The same frames are etcd's values, the local log's files and a backup's contents. Each can be
found and verified in any file that holds it whole, with no index.
"""

import hashlib
import struct
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from enum import IntEnum
from mmap import mmap
from typing import NamedTuple

import msgspec

from carousel.common.files import FORMAT, require_format
from carousel.consensus.interface import ANY_CAMPAIGN, Checkpoint, Entry, Restored
from carousel.errors import Corrupt

KEPT_REDOS = 8
KEPT_REDONE = 64
GENESIS = bytes(32)  # the digest of the empty log

# Entries hold users' text, which must never pass for a frame. So the prefix is escaped inside one.
_PREFIX = b"\xc1Crsl\xf5\x9e\x87"
_ESCAPED = _PREFIX + b"\x00"
_START = _PREFIX + b"\x01"
_HEADER = struct.Struct(f"<{len(_START)}sBBI32s")  # start, format, kind, body's size, digest


class Kind(IntEnum):
    ENTRY = 1
    RESTORED = 2
    BASE = 3
    HEAD = 4


class Redone(NamedTuple):
    """The last entry that superseded outputs of a campaign. These sort by time, across restores."""

    origin: int  # of the head that it made
    sequence: int
    campaign: int
    total: int = 0  # as in `Entry.redone_totals`, where `sequence` may be too late


def latest_redone(known: Iterable[Redone]) -> tuple[Redone, ...]:
    """One for each campaign. Where there are too many, one for any stands for the earliest."""
    latest = sorted({one.campaign: one for one in sorted(known)}.values())
    if len(latest) > KEPT_REDONE:
        earlier, latest = latest[:-KEPT_REDONE], latest[-KEPT_REDONE:]
        latest.insert(0, earlier[-1]._replace(campaign=ANY_CAMPAIGN))
    return tuple(latest)


def with_untold(
    known: tuple[Redone, ...], before: dict[int, int], totals: dict[int, int]
) -> tuple[Redone, ...]:
    """Add those that no head has told of. They are from releases whose heads had no origin."""
    told = {one.campaign for one in known}
    untold = [
        Redone(0, at, one, totals.get(one, 0)) for one, at in before.items() if one not in told
    ]
    return known if ANY_CAMPAIGN in told else latest_redone([*known, *untold])


class Head(msgspec.Struct, array_like=True, frozen=True):
    """The end of a log. One that compares greater holds all that was acknowledged of a lesser.

    etcd writes a request to its disks before it judges it, so they also hold heads that the log
    never had: a bid for the lead that lost, and a deposed leader's last append. But a generation
    has one log, and a head is sent only on it or one entry past it. So the length decides, and the
    epoch only tells a refused entry from the one that took its place.
    """

    generation: int  # rises each time the coordinators form their etcd cluster anew
    epoch: int
    sequence: int
    digest: bytes  # of the link at `sequence`, and so of every one before it
    roster: str  # who the coordinators and the witnesses were
    origin: int = 0  # the log has not been restored since this generation; 0 if it is not known
    # The last few, each with its entry. So the witnesses have them too.
    redos: tuple[tuple[int, str], ...] = ()
    # A restore keeps these, since another may follow. None if only releases up to 0.2.0 appended.
    redone: tuple[Redone, ...] | None = None
    witnesses: tuple[str, ...] | None = None  # of `roster`; releases up to 0.3.0 did not say

    @property
    def rank(self) -> tuple[int, int, int]:
        return self.generation, self.sequence, self.epoch

    def __lt__(self, other: "Head") -> bool:
        return self.rank < other.rank

    def __le__(self, other: "Head") -> bool:
        return self.rank <= other.rank


class Base(msgspec.Struct, array_like=True):
    """A checkpoint, and the digest of the link that it stands in for."""

    checkpoint: Checkpoint
    digest: bytes


@dataclass(frozen=True, slots=True)
class Link:
    previous: bytes
    item: Entry | Restored
    digest: bytes

    @property
    def blobs(self) -> list[str]:
        return self.item.blobs if isinstance(self.item, Entry) else []


@dataclass(frozen=True, slots=True)
class Sighting:
    """Where a file seems to hold a frame. Only decoding it shows that it does."""

    kind: int
    digest: bytes
    start: int
    end: int


def encode_link(previous: bytes, item: Entry | Restored) -> bytes:
    return _encode(Kind.ENTRY if isinstance(item, Entry) else Kind.RESTORED, (previous, item))


def encode_base(base: Base) -> bytes:
    return _encode(Kind.BASE, base)


def encode_head(head: Head) -> bytes:
    return _encode(Kind.HEAD, head)


def digest_of(frame: bytes) -> bytes:
    return frame[_HEADER.size - len(GENESIS) : _HEADER.size]


def decode_link(frame: bytes) -> Link:
    kind, body = _open(frame, Kind.ENTRY, Kind.RESTORED)
    if kind == Kind.ENTRY:
        return Link(*msgspec.msgpack.decode(body, type=tuple[bytes, Entry]), digest_of(frame))
    return Link(*msgspec.msgpack.decode(body, type=tuple[bytes, Restored]), digest_of(frame))


def decode_base(frame: bytes) -> Base:
    return msgspec.msgpack.decode(_open(frame, Kind.BASE)[1], type=Base)


def decode_head(frame: bytes) -> Head:
    return msgspec.msgpack.decode(_open(frame, Kind.HEAD)[1], type=Head)


def scan(data: bytes | mmap) -> Iterator[Sighting]:
    # Early releases of Python 3.11, Debian 12's among them, read one byte past the range of a
    # search, and crash at the end of a map. No frame starts that late.
    end = len(data) - 1
    start = data.find(_START, 0, end)
    while 0 <= start <= len(data) - _HEADER.size:
        _, _, kind, size_bytes, digest = _HEADER.unpack_from(data, start)
        yield Sighting(kind, digest, start, start + _HEADER.size + size_bytes)
        # Not from the frame's end: it may be torn, with whole ones written over its tail.
        start = data.find(_START, start + 1, end)


def _encode(kind: Kind, value: object) -> bytes:
    body = msgspec.msgpack.encode(value).replace(_PREFIX, _ESCAPED)
    return _HEADER.pack(_START, FORMAT, kind, len(body), _digest(FORMAT, kind, body)) + body


def _open(frame: bytes, *kinds: Kind) -> tuple[int, bytes]:
    if len(frame) < _HEADER.size:
        raise Corrupt("a record of the log is cut short")
    _, version, kind, _, digest = _HEADER.unpack_from(frame)
    body = frame[_HEADER.size :]
    if _digest(version, kind, body) != digest:
        raise Corrupt("a record of the log does not match its checksum")
    require_format(version, "the log")
    if kind not in kinds:
        raise Corrupt(f"a record of the log is of kind {kind}, not {kinds[0].name.lower()}")
    return kind, body.replace(_ESCAPED, _PREFIX)


def _digest(version: int, kind: int, body: bytes) -> bytes:
    digest = hashlib.sha256(bytes((version, kind)))
    digest.update(body)
    return digest.digest()
