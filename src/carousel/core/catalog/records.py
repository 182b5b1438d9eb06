"""The catalog's log. Applying the same records in the same order gives the same catalog.

Records are stored, so a field is only ever added last and with a default.
"""

from enum import IntEnum, IntFlag
from typing import Literal

import msgspec
import numpy as np
from numpy.typing import ArrayLike, NDArray

from carousel.core.catalog.suspicion import Spell, Suspicion
from carousel.protocol.base import Row
from carousel.protocol.commands import CampaignSpec, Destination, PersonRole, Redo, SetHook
from carousel.protocol.people import Notice
from carousel.protocol.storage import Void
from carousel.protocol.tape import MAIN
from carousel.protocol.worker import Exceeded, Result
from carousel.units import duration


class Phase(IntEnum):
    """Only an ACTIVE campaign has claims."""

    QUEUED = 0  # accepted or resumed, and waiting for the scheduler to find room
    ACTIVE = 1
    ASIDE = 2  # suspended by the scheduler: see `Yielded`
    SUSPENDED = 3  # by its owner
    CANCELLED = 4


class TaskState(IntEnum):
    """The states up to UNREADABLE claim their inputs, and may still commit."""

    OPEN = 0
    HELD = 1  # out of retries, or it kills workers
    UNREADABLE = 2  # held because an input cannot be read from tape
    DEFERRED = 3
    ABANDONED = 4
    COMMITTED = 5
    SUPERSEDED = 6  # committed, then handed to a linked campaign by `redo`


# The states that a task may take next. Only a Committed record makes it COMMITTED.
_UNFINISHED = frozenset(state for state in TaskState if state < TaskState.COMMITTED)
TASK_MOVES: dict[int, frozenset[TaskState]] = {
    TaskState.OPEN: _UNFINISHED | {TaskState.COMMITTED},
    TaskState.HELD: _UNFINISHED | {TaskState.COMMITTED},  # an attempt from before may still win
    TaskState.UNREADABLE: _UNFINISHED | {TaskState.COMMITTED},
    TaskState.DEFERRED: _UNFINISHED,
    TaskState.ABANDONED: _UNFINISHED,
    TaskState.COMMITTED: frozenset({TaskState.SUPERSEDED}),
    TaskState.SUPERSEDED: frozenset({TaskState.SUPERSEDED}),
}


class Cause(IntEnum):
    """Why tasks changed their state, where the core acts on it. Operators read the `reason`."""

    OTHER = 0
    OWNER = 1
    LATER_SWEEP = 2
    DISSOLVED = 3  # ABANDONED for good: a step's tasks whose outputs form new ones
    READABLE = 4  # OPEN again: none of their inputs is failing any more
    YIELDED = 5  # DEFERRED: see `Yielded`
    PARENT = 6  # for the sake of a step or its parent: see core/steps/raw.py and riders.py


class TaskFlag(IntFlag):
    WAS_DEFERRED = 1
    DELIVERED = 2
    DROPPED = 4  # no longer kept on the storage nodes: delivered, or else DELETED
    DELETED = 8  # by its owner
    HANDED_ON = 16  # never committed by a cancelled redo, and taken over by a later one
    CONDEMNED = 16  # of a step, which hands none on: superseded as bad, and not just made again
    DISSOLVED = 32  # by the Cause of that name
    RIDES = 32  # of a campaign that reads tape, which dissolves none: see core/steps/riders.py
    KEPT = 64  # it was owed to a destination that was removed, so it is no intermediate
    REPLACEABLE = 128  # only read, from stored catalogs; it has no effect
    RETRIED = 128  # of a DEFERRED task: it is to be open again as soon as there is room
    LISTED = 256  # a manifest at its present destination has its files
    RETRACTED = 512  # one there says that it no longer stands
    DOOMED = 1024  # to be collected, and so never delivered again
    COLLECTED = 2048  # its files have been removed
    AT_OWN_PATH = 4096  # a manifest there lists files of it under its id
    AT_PLAIN_PATH = 8192  # one lists files of it that no `collect` may remove
    # It was delivered, though the present manifests may not say so. With no copy, it is looked for
    # and not called lost. With DROPPED, no redo of a release before 0.4.0 can have replaced it.
    ONCE_DELIVERED = 16384
    FOLLOWS = 32768  # it is not open by the Cause PARENT, and comes back by itself


def pack(ids: ArrayLike) -> bytes:
    """Task or node ids, as records carry them."""
    return np.asarray(ids, "<i4").tobytes()


def unpack(ids: bytes) -> NDArray[np.int32]:
    return np.frombuffer(ids, "<i4")


class Record(msgspec.Struct, array_like=True, tag=True, gc=False):
    at: float


class FilesAdded(Record):
    blob: str
    floor: int = 0  # in a checkpoint: copies below this are from before a restore, of other files


class FilesMoved(Record):
    blob: str  # inventory rows, with an `id` column


class FilesCorrected(Record):
    """Files have another content, or are retired. Copies and attempts below `floor` had the old."""

    blob: str  # inventory rows, with the columns `id` and `retired`
    floor: int


class Patterns(msgspec.Struct, frozen=True):
    """Which files an open campaign takes in, and how it makes tasks of them."""

    of: Literal["datasets", "files"]
    names: list[str]
    files_per_task: int | None
    bytes_per_task: int | None
    shared: list[str]


class Declared(Record):
    """A new campaign, QUEUED. Its id is the number of campaigns before it."""

    spec: CampaignSpec
    blob: str
    skipped: int = 0
    skipped_blob: str | None = None
    parent: int | None = None  # the campaign that it redoes
    first_revision: int | None = None  # for a redo: its command's number in the family
    redone_revision: int | None = None  # for a redo: the one that made the outputs it supersedes
    needs_output: bool = False  # an empty one fails; a record without this field allows it
    patterns: Patterns | None = None  # it is open, and grows until it is Closed
    sample: bool = False  # it is a trial on tape; a step's `Reading` says so itself
    replacing: bool | None = None  # only read, from stored logs; it has no effect
    strict_braces: bool = False  # see `Scope.lenient`, which a record without this field gets
    enclosed: bytes = b""  # a short task list itself. `blob` is then only its checksum
    redo_digest: bytes = b""  # for a redo: as in `StepRedone`
    shares_once: bool = False  # without it, a step gets its parent's shared files a second time


class TasksListed(Record):
    """An open campaign has found more tasks. They wait, with no claims, to be let in."""

    campaign: int
    blob: str
    piece: bool = False  # the blob has only these. In older logs, it has the whole list


class TasksAdded(Record):
    """The tasks that were waiting, up to the end of this blob, are let in, and are OPEN.

    Attempts below `floor` cannot win them: a deposed leader may have had other tasks in those rows.
    """

    campaign: int
    blob: str
    floor: int


class Searched(Record):
    """An open campaign lists all that was due when the inventory had got so far."""

    campaign: int
    version: tuple[int, int]


class Closed(Record):
    """The campaign lists no more tasks."""

    campaign: int


class TasksFormed(Record):
    """A step has further tasks, which are OPEN. These are the arguments of `Step.form`."""

    campaign: int
    counts: bytes
    sources: bytes
    pieces: bytes
    sizes: bytes  # eight bytes each
    closures: bytes = b""  # one byte each


class TasksRepeated(Record):
    """Each of these superseded tasks of a step gets a new row, which is OPEN. If the step
    reads tape, the row is DEFERRED until it has been let in.
    """

    campaign: int
    tasks: bytes  # no repeats, and their keys rise


class InputsResized(Record):
    """These unfinished tasks of a step read outputs that were made again, with other sizes."""

    campaign: int
    tasks: bytes  # no repeats
    sizes: bytes  # as in TasksFormed
    more_bytes: int  # than before, in all


class Growing(Record):
    """Whether a step's parent may yet give it more to read."""

    campaign: int
    growing: bool


class StepRedone(Record):
    """A step is redone in place. Its redo's name is kept, so that a repeat is known."""

    campaign: int
    name: str
    revision: int | None
    tasks: int
    digest: bytes = b""  # of which tasks it named
    command: list[str] | None = None  # that they were to run
    replacing: bool | None = None  # only read, from stored logs; it has no effect


class Reconfigured(Record):
    """Other settings, for attempts from now on. Command, priority and destination are not these."""

    campaign: int
    spec: CampaignSpec
    what: str  # for the campaign's history
    onlookers: list[int] = []  # if it becomes intermediate: the steps whose reading frees nothing


class PhaseChanged(Record):
    """On entering or leaving ACTIVE, attempts numbered below `floor` can no longer win."""

    campaign: int
    phase: Phase
    floor: int


class Settled(Record):
    """No delete from before the campaign became ACTIVE is still on its way. It may run."""

    campaign: int


class Paused(Record):
    campaign: int
    paused: bool


class Amended(Record):
    campaign: int
    priority: int | None
    command: list[str] | None
    floor: int = 0  # no attempt below this ran the new command
    revision: int | None = None  # the new command's number; None for the one after the last


class RevisionWithdrawn(Record):
    """Its outputs are being redone. All its attempts are below `floor`, and cannot win."""

    campaign: int
    revision: int
    floor: int
    redo: Redo | None = None  # which any leader can finish


class SequelOwed(Record):
    """Whether a redo of this supplier may still lack its sequel, which any leader can give."""

    supplier: str
    owed: bool


class TasksChanged(Record):
    """Reopening a task forgets its failures. Dropping or taking up claims raises its floor."""

    campaign: int
    tasks: bytes  # no repeats
    state: TaskState
    floor: int
    reason: str
    output_bytes: int = 0  # of those that become SUPERSEDED
    cause: Cause = Cause.OTHER


class Committed(Record):
    results: list[Result]
    hosts: list[str]


class Failure(Row):
    campaign: int
    task: int
    attempt: int
    revision: int
    seconds: float
    host: str
    cause: str
    log_tail: str
    exceeded: Exceeded = ""  # only if its campaign gives the next attempt more


class Failed(Record):
    failures: list[Failure]


class Blamed(Record):
    """Earlier failures have proved to be these tasks' own, and each uses up a retry."""

    campaign: int
    tasks: bytes  # once for each failure


class Suspected(Record):
    """What is now held against these tasks, and has yet to use up a retry."""

    tasks: list[tuple[int, int, Suspicion]]  # each after its campaign
    spells: dict[int, Spell | None] = {}  # by campaign; None if its spell is over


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
    files_edition: int | None = None  # likewise of that `Sharing`
    restarted: bool = False  # since it was given that share, so its disk may be an old one
    voids: list[Void] | None = None  # if that edition stems from the backup's: see `editions`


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


class AttemptsVoided(Record):
    """Each of these unfinished tasks gets a higher floor, and is otherwise as it was."""

    campaign: int
    tasks: bytes
    floors: list[int]


class SupersededCounted(Record):
    """Release 0.1.0 recorded no size for what a redo superseded. These are from the ledger."""

    output_bytes: dict[int, int]  # by campaign


class WithdrawnCounted(Record):
    """The size of its outputs that are withdrawn and not yet superseded, from the ledger."""

    campaign: int
    output_bytes: int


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


class Limited(Record):
    drives: int | None
    buffer_bytes: int | None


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


class HostDrained(Record):
    host: str
    reason: str | None  # None lets it work again


class CopiesListed(Record):
    """Of the copies numbered below `floor`, those that are not listed are gone."""

    floor: int
    copies: bytes  # little-endian, eight bytes each
    steps: bytes = b""  # more of them: likewise, but each less the one before, and all in zlib


class SplitChosen(Record):
    """The nodes' shares of the cap, on which accepted tasks rely. With none, they are the ideal."""

    shares: dict[str, int]


class OrdersProven(Record):
    """The fixed order of the tasks with several inputs is now that of these campaigns."""

    campaigns: list[int]
    # By campaign, the tasks that it may put after all others, packed; or empty for all its tasks.
    last: dict[int, bytes] = {}


class LaterSweep(Record):
    """Deferred tasks get one later sweep, and another each time that their owner defers some."""

    campaign: int
    spent: bool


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


class OutputsAccepted(Record):
    """The owner's word that a family's outputs stand, whatever redos a restore has forgotten."""

    campaign: int  # its root


class TokenIssued(Record):
    name: str
    role: PersonRole
    sha256: str
    group: str | None = None


class TokenRevoked(Record):
    sha256: str


class OwnerChanged(Record):
    campaign: int
    owner: str | None


class Signed(Record):
    """Somebody asked for the records before this that have the same `at`."""

    who: str
    what: str
    reason: str
    campaign: str | None
    continued: bool  # a later step of a request that is on record already
    call: str = ""  # the id that the request's copies share, if it had one
    answer: bytes = b""  # for those copies: the fields of its outcome, in MessagePack


class CallRepeated(Record):
    """A caller has sent a call again. Its copies before this one can no longer change anything."""

    call: str
    copy_number: int


class DeleteEnded(Record):
    """A `DeleteOutputs` has been carried out to its end, so its repeats take nothing."""

    campaign: int
    superseded: bool
    through: int


HookMaker = Literal["operator", "owner", "unknown"]


class HookSet(Record):
    spec: SetHook
    ended: list[str]  # campaigns of whose end it need not be told
    maker: HookMaker = "unknown"
    owner: str | None = None  # who made it, if that was an owner


class HookRemoved(Record):
    hook: str


class NoticesQueued(Record):
    hook: str
    notices: list[Notice]
    reopened: list[str] = []  # campaigns that had ended, and whose next end is news again


class GroupSet(Record):
    """A group has been made, or given other settings."""

    name: str
    share: float | None = None  # of the drives, the buffer and the slots
    max_priority: int | None = None
    campaigns: int | None = None  # that its members may have under way
    output_bytes: int | None = None  # that it may keep in the output area
    yield_after_s: float | None = None  # as in `YieldAfter`, which it overrides


class GroupRemoved(Record):
    name: str


class YieldAfter(Record):
    """An operator has decided for how long any campaign may hold others up; None for no limit."""

    seconds: float | None


class HeldUp(Record):
    """These campaigns, and no others, have held others up for so long, by the leaders' count."""

    seconds: dict[int, float]


class Yielded(Record):
    """A campaign has held others up for as long as it may. The next record withdraws claims."""

    campaign: int
    after_s: float
    whole: bool  # it stands aside. Otherwise some of its held tasks are deferred

    def in_words(self) -> str:
        held = "held other campaigns up" + f" for {duration(self.after_s)}" * bool(self.after_s)
        if self.whole:
            return f"{held}, and stands aside with no claims until it can run again"
        return f"{held}, so held tasks gave up their claims until a later sweep"


class NoticeSent(Record):
    """The first in the hook's queue has arrived."""

    hook: str


AnyRecord = (
    FilesAdded | FilesMoved | Declared | PhaseChanged | Settled | Paused | Amended | TasksChanged
    | Committed | Failed | NodeJoined | ShareChanged | WrittenOff | NodeDraining | OutputsMoved
    | OutputsFlagged | Limited | CartridgeHeld | HostDrained | Noted | RestoredFromBackup | Blamed
    | FilesCorrected | DestinationChanged | DeliveriesUndone | FolderMarked | FolderNamed
    | RouteMarked | FolderReplaced
    | TasksListed | TasksAdded | Searched | Closed | RevisionWithdrawn | OutputsDeleted
    | TasksFormed | TasksRepeated | Growing | StepRedone | Reconfigured
    | TokenIssued | TokenRevoked | OwnerChanged | Signed | HookSet | HookRemoved | NoticesQueued
    | NoticeSent | CallRepeated | DeleteEnded
    | Absent | DeletesWrittenOff | TapeRelieved | FilesFailing
    | CopiesListed | SplitChosen | OrdersProven | LaterSweep | OutputsVouched
    | OutputsGone | InputsResized
    | NodeTidied | AttemptsVoided | SupersededCounted | SharesKnown | OutputsAccepted
    | WithdrawnCounted | GroupSet | GroupRemoved | DropsUndone
    | OutputsUnflagged | MountSeen | Manifested | ManifestsRead | RedoForgotten | CollectGiven
    | YieldAfter | HeldUp | Yielded | SequelOwed | Suspected
)  # fmt: skip
