"""Records about committed outputs: their copies, deliveries and removal."""

from carousel.core.catalog.records.base import Record, TaskFlag
from carousel.protocol.commands import Destination
from carousel.protocol.delivery import DoomedPath


class SupersededCounted(Record):
    """Release 0.1.0 recorded no size for what a redo superseded. These are from the ledger."""

    output_bytes: dict[int, int]  # by campaign


class WithdrawnCounted(Record):
    """The size of its outputs that are withdrawn and not yet superseded, from the ledger."""

    campaign: int
    output_bytes: int


class OutputsReviewed(Record):
    campaign: int
    first: int
    flaws: bytes  # the `Flaw`s of each task from the first on, in a byte


class ReviewEnded(Record):
    """The stored flaws of this root, and of all that follows from it, are up to date."""

    campaign: int


class OutputsMoved(Record):
    campaign: int
    tasks: bytes  # no repeats
    holders: bytes  # two node ids a task; NO_NODE for a missing copy


class OutputsGone(Record):
    """Every storage node has been searched for these in vain, or has been declared destroyed."""

    campaign: int
    tasks: bytes  # no repeats


class OutputsFlagged(Record):
    campaign: int
    tasks: bytes  # no repeats
    flags: TaskFlag


class OutputsUnflagged(Record):
    campaign: int
    tasks: bytes  # no repeats
    flags: TaskFlag


class DestinationChanged(Record):
    campaign: int
    destination: Destination | None


class FolderMarked(Record):
    """The campaign's destination is the folder that has this mark, and no other at its path."""

    campaign: int
    mark: str


class RouteMarked(Record):
    """The family's route to this place leads to the folder that has this mark."""

    campaign: int  # its root
    place: str
    mark: str


class RoutesMatched(Record):
    """For the first time, these patterns of the family's routes have matched a delivered file."""

    campaign: int  # its root
    patterns: list[str]


class FolderReplaced(Record):
    """The folder with this mark has taken the place of one that the campaign's family knew."""

    campaign: int
    place: str
    mark: str
    dropped: int  # outputs that went to the old one, and that the nodes no longer have


class FolderNamed(Record):
    """Only read, from stored logs. It has no effect."""

    campaign: int
    place: str
    names: list[str]


class MountSeen(Record):
    """A node has found a family's folder on the file system that is mounted at `mount`."""

    campaign: int  # its root
    mount: str


class Manifested(Record):
    """The catalog knows all that a family's manifests at `place` say, up to this number."""

    campaign: int  # its root
    place: str
    number: int


class ManifestsRead(Record):
    """The catalog has taken in what a family's manifests at `place` have said since the backup."""

    campaign: int  # its root
    place: str
    number: int  # of the last of them; 0 if there is none
    forgotten: bool = False  # they list outputs whose commits the restore has lost


class RedoForgotten(Record):
    """A manifest calls outputs of this family superseded that stand in the restored catalog."""

    campaign: int  # its root


class CollectGiven(Record):
    """Says whether the outputs that have yet to be collected go even if they have no successor."""

    campaign: int
    unreplaced: bool


class SuccessorsHeld(Record):
    """The nodes keep these outputs for a `collect`, even if they are dropped or deleted."""

    campaign: int
    hold: int  # the id of one batch of that `collect`
    tasks: bytes  # no repeats


class SuccessorsReleased(Record):
    """This hold no longer keeps these outputs on the nodes."""

    campaign: int
    hold: int
    tasks: bytes  # no repeats


class RemovalDecided(Record):
    """These paths of superseded outputs leave the destination. The decision is final."""

    campaign: int
    hold: int
    destination: Destination
    paths: list[DoomedPath]
    whole: bool  # the outputs have no other paths there, and so are then COLLECTED


class PathsRemoved(Record):
    """The first paths of this hold's removal have gone, or the owner has given them up."""

    campaign: int
    hold: int
    count: int


class DeliveriesUndone(Record):
    """The destination may lack these outputs, which are owed again."""

    campaign: int
    tasks: bytes  # no repeats


class DropsUndone(Record):
    """The destination may lack these dropped outputs, so they count as lost until it shows them."""

    campaign: int
    tasks: bytes  # no repeats


class OutputsDeleted(Record):
    """The owner no longer wants these on the storage nodes."""

    campaign: int
    tasks: bytes  # no repeats
    intermediate: bool = False  # by that standing order, and not by a command


class OutputsAccepted(Record):
    """The owner's word that a family may go on as it is, whatever a restore has forgotten."""

    campaign: int  # its root


class DeleteEnded(Record):
    """A `DeleteOutputs` has been carried out to its end, so its repeats take nothing."""

    campaign: int
    superseded: bool
    through: int


AnyOutputsRecord = (
    SupersededCounted
    | WithdrawnCounted
    | OutputsReviewed
    | ReviewEnded
    | OutputsMoved
    | OutputsGone
    | OutputsFlagged
    | OutputsUnflagged
    | DestinationChanged
    | FolderMarked
    | RouteMarked
    | RoutesMatched
    | FolderReplaced
    | FolderNamed
    | MountSeen
    | Manifested
    | ManifestsRead
    | RedoForgotten
    | CollectGiven
    | SuccessorsHeld
    | SuccessorsReleased
    | RemovalDecided
    | PathsRemoved
    | DeliveriesUndone
    | DropsUndone
    | OutputsDeleted
    | OutputsAccepted
    | DeleteEnded
)
