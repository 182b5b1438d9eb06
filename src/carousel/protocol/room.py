"""Between the leader and a storage node: room on its disk, and copies that take others' places."""

from carousel.protocol.base import Message


class DiskRoom(Message):
    """The most that the node's disk has room to stage, for as long as that is under its share."""

    buffer_bytes: int | None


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
