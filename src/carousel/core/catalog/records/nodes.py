"""Records about storage nodes and tape services, and restores from a backup."""

from carousel.core.catalog.records.base import Record
from carousel.protocol.tape import MAIN


class NodeJoined(Record):
    """A storage node is new, has restarted, or is back from being written off."""

    name: str
    incarnation: int
    url: str
    most_bytes: int
    rack: str = ""  # if cluster.toml names one
    takes_outputs: bool = True  # false if its output area has no size
    twin: tuple[int, str] | None = None  # the incarnation and URL of a newer process with its name
    joining: int = 0  # rises with each of these records


class ShareChanged(Record):
    """Raised before the node is told, and lowered only after it has confirmed."""

    node: int
    share_bytes: int
    total_bytes: int = 0  # if the node has told it after a restore: what it was a part of
    sharing_edition: int = 0  # of that `Sharing`; or, if a known share is lowered, the new one
    files_edition: int | None = None  # only read, from stored logs; it has no effect
    restarted: bool = False  # since it was given that share, so its disk may be an old one


class SharesKnown(Record):
    """After a restore: a node that has yet to say what share it last had can have had none."""


class WrittenOff(Record):
    """Until the node returns, its copies count as gone and its receipts are not accepted. Those
    copies are numbered below `floor`, and are used again unless it was declared `destroyed`.
    """

    node: int
    floor: int
    destroyed: bool = False  # an operator's word that the disk is gone, which frees its share


class DeletesWrittenOff(Record):
    """Each copy that an earlier leader orders this node to delete, or that this one has so far,
    counts as gone, though the node has not said so. One that it lists again is used again.
    """

    node: int


class TapeRelieved(Record):
    """From now on this tape service gets its library's reads, and the others stand by. Those
    ordered before, whose copies are numbered below `floor`, may no longer begin.
    """

    service: str  # empty if the library has left the settings
    floor: int  # 0 as a further library is first heard of
    library: str = MAIN


class Absent(Record):
    """For how long a storage node has not done its work, by the leaders' count; 0 if it does."""

    node: int
    seconds: float


class NodeDraining(Record):
    node: int
    draining: bool


class NodeTidied(Record):
    """Its outputs from before the latest restore may go, unless the catalog has their commits."""

    node: int


class CopiesListed(Record):
    """Of the copies numbered below `floor`, those that are not listed are gone."""

    floor: int
    copies: bytes  # little-endian, eight bytes each
    steps: bytes = b""  # more of them: likewise, but each less the one before, and all in zlib


class OutputsVouched(Record):
    """This run of the node has been asked for every output that this catalog counts on it for."""

    node: int
    incarnation: int
    restored_floor: int  # a restored catalog may count copies that were moved after its backup


class Noted(Record):
    """Only read, from stored logs. `notes.typed` gives the record that it stands for."""

    key: str
    data: bytes


class RestoredFromBackup(Record):
    """Attempts below `floor` cannot win, and their outputs are not collected: some may have won."""

    floor: int
    keeps_shares: bool = False  # these two as in the log's entry
    lossless: bool = False
    redone: list[int] = []  # campaigns whose outputs a redo may have superseded since the backup
    holds: bool = False  # as in the log's entry


class LevelRaised(Record):
    """From here on, the log may hold the additions of this level: see protocol/levels.py."""

    level: int


AnyNodesRecord = (
    LevelRaised
    | NodeJoined
    | ShareChanged
    | SharesKnown
    | WrittenOff
    | DeletesWrittenOff
    | TapeRelieved
    | Absent
    | NodeDraining
    | NodeTidied
    | CopiesListed
    | OutputsVouched
    | Noted
    | RestoredFromBackup
)
