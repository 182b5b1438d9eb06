"""How records are laid in the log. A batch takes effect whole or not at all, whatever its size."""

from typing import Any

import msgspec

from carousel.common.files import FORMAT, require_format
from carousel.consensus.interface import MAX_ENTRY_BYTES, Entry
from carousel.core.catalog import mentions
from carousel.core.catalog.records import (
    AnyRecord,
    Committed,
    Declared,
    Record,
    RevisionWithdrawn,
    StepRedone,
    TasksChanged,
    TaskState,
)

_FIRST, _LAST = 1, 2
_HEADER_BYTES = 2  # the format, and whether the entry begins or ends a batch


class Segment(msgspec.Struct, array_like=True):
    """Two blobs with the commits and the failures of the batches up to `through`."""

    through: int
    commits: str
    failures: str
    rows: int
    replaces: list[int] = []  # earlier segments, by their `through`, whose rows it has too
    size_bytes: int | None = None  # that its rows took in the log, if that is known
    campaigns: bytes | None = None  # those that have a row in it, packed in order, if that is known


class Batch(msgspec.Struct, array_like=True):
    records: list[AnyRecord] = []
    sealed: list[Segment] = []


encode = msgspec.msgpack.Encoder().encode
decode = msgspec.msgpack.Decoder(Batch).decode


def compact(record: Record) -> Any:
    """For a batch that is only to be encoded: commits are cheapest to encode, and to free, now."""
    return msgspec.Raw(encode(record)) if type(record) is Committed else record


def to_entries(batch: Batch, data: bytes, after: int) -> list[Entry]:
    room = MAX_ENTRY_BYTES - _HEADER_BYTES
    entries = []
    for sequence, start in enumerate(range(0, len(data), room), after + 1):
        marks = _FIRST * (start == 0) | _LAST * (start + room >= len(data))
        entries.append(Entry(sequence, bytes((FORMAT, marks)) + data[start : start + room]))
    entries[-1].blobs = [
        *(blob for record in batch.records for blob in mentions.blobs_of(record)),
        *{blob: None for record in batch.records for blob in mentions.attachments_of(record)},
        *(blob for segment in batch.sealed for blob in (segment.commits, segment.failures)),
    ]
    entries[-1].redos = [name for record in batch.records if (name := _redo_begun(record))]
    entries[-1].redone = redone_by(batch)
    return entries


def redone_by(batch: Batch) -> list[int]:
    return sorted(
        {
            record.campaign
            for record in batch.records
            if type(record) is RevisionWithdrawn
            or (type(record) is TasksChanged and record.state == TaskState.SUPERSEDED)
        }
    )


def _redo_begun(record: Record) -> str | None:
    if type(record) is Declared and record.parent is not None:
        return record.spec.name
    return record.name if type(record) is StepRedone else None


class Assembler:
    """Joins entries into batches, and forgets one that its leader never finished."""

    def __init__(self) -> None:
        self._parts: list[bytes] = []

    def add(self, entry: Entry) -> bytes | None:
        version, marks = entry.data[:_HEADER_BYTES]
        require_format(version, f"log entry {entry.sequence}")
        if marks & _FIRST:
            self._parts.clear()
        self._parts.append(entry.data[_HEADER_BYTES:])
        return b"".join(self._parts) if marks & _LAST else None
