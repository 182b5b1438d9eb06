"""Records about the inventory, and cartridges that cannot be read."""

from carousel.core.catalog.records.base import Record


class FilesAdded(Record):
    blob: str
    floor: int = 0  # in a checkpoint: copies below this are from before a restore, of other files


class FilesMoved(Record):
    blob: str  # inventory rows, with an `id` column


class FilesCorrected(Record):
    """Files have another content, or are retired. Copies and attempts below `floor` had the old."""

    blob: str  # inventory rows, with the columns `id` and `retired`
    floor: int


class FilesScanned(Record):
    """A scan has found known files to have another size or checksum, or to match their entries."""

    differing: bytes  # rising ids, as is `matching`
    matching: bytes
    rotted: list[tuple[int, int, int]] = []  # found by a storage node instead: see `Removed`


class MembersIndexed(Record):
    """The blob lists all the members of some bundles, in place of any earlier list of those."""

    blob: str
    rows: int


class OutdatedMarked(Record):
    """Says whether a root, or its steps, may have outputs made from a file that has changed."""

    root: int
    marked: bool


class FilesFailing(Record):
    """All the files of a cartridge that tape keeps failing to give. It replaces the last."""

    cartridge: int
    files: bytes
    reason: str
    tries: int
    due_at: float  # of the next try
    none_since: bool = False  # no file at all has come since the last of these joined


class CartridgeHeld(Record):
    cartridge: int
    reason: str | None  # None releases it


AnyInventoryRecord = (
    FilesAdded
    | FilesMoved
    | MembersIndexed
    | FilesCorrected
    | FilesScanned
    | OutdatedMarked
    | FilesFailing
    | CartridgeHeld
)
