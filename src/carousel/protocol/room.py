"""Between the leader and a storage node: room on its disk, and copies that take others' places."""

from carousel.protocol.base import Message


class DiskRoom(Message):
    """The most that the node's disk has room to stage, for as long as that is under its share."""

    buffer_bytes: int | None


class Intake(Message):
    """How the node's latest large files have come from tape."""

    bytes_per_s: float  # while any was arriving


class TakeCopy(Message):
    """Make `copy` from the one that the node `source` has. It ends in one Staged or Removed."""

    copy: int
    file: int
    size: int
    adler32: int  # or NO_CHECKSUM
    source: str
    source_copy: int
    edition: int = 0


class SyncCopies(Message):
    """Make these staged copies outlive a power cut, since others are to be deleted for them."""

    copies: list[int]


class CopiesSynced(Message):
    """Those of a SyncCopies that now would. The others have gone, or are `refused`."""

    copies: list[int]
    refused: list[int] = []  # they cannot be fsynced, and are served until they are deleted


class Mirrors(Message):
    """Hold these further copies of much-read files, and no others. A mirror is served like any
    copy, but no listing or Staged has it.
    """

    wanted: list[TakeCopy]
    # These stand in for a copy that is out of reach. The others may yield their room to any copy.
    kept: list[int] = []


class MirrorsHeld(Message):
    """All the node's whole mirrors, as they were ordered. It follows each hello and each change."""

    held: list[TakeCopy]
    coming: list[TakeCopy] = []
    kept: list[int] = []  # as in the latest Mirrors


class PromoteMirror(Message):
    """Make this mirror an ordinary copy, and report it in a Staged."""

    copy: int
