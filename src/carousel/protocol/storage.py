"""Between the leader and a storage node. A node handles messages strictly in order."""

import math
from typing import Literal

import msgspec

from carousel.protocol import editions
from carousel.protocol.base import Message, Row

SILENT_S = 1.0  # a node that has sent not even a heartbeat for longer is silent
OUTPUT_COPIES = 2
ROW_BYTES = 64  # what an output takes on a node's disk beside its own bytes
NAMELESS = -1  # the campaign and the task of a large output whose file has outlived its row
# Dispatch stops at the first. What is left is for attempts that are running, and for repairs.
FULL_FRACTION = 0.9
FREE_AGAIN_FRACTION = 0.85


def is_most(count: int, of: int) -> bool:
    """Whoever finds fault with most of the peers of one kind is more likely at fault itself."""
    return 2 * count > of


class Copy(Row):
    """One stay of one file in the buffer."""

    copy: int
    file: int
    size: int
    edition: int = editions.UNKNOWN


class OutputKey(msgspec.Struct, array_like=True, gc=False, frozen=True):
    """The name of one attempt's output."""

    campaign: int
    task: int
    attempt: int


class Address(Row):
    name: str
    url: str
    incarnation: int  # drawn anew each time the node starts
    writable: bool  # reachable, not draining, and with room for outputs
    accepting: bool = False  # reachable and not draining: if full, it has a reserve for results
    silent: bool = False  # not just restarting: a call to it is likely to hang
    doubted: bool = False  # some caller complains of it, so all should look
    draining: bool = False
    domain: str = ""  # an output's copies go to two of these; if empty, the node is its own


class Directory(Message):
    """Every storage node, sent to each peer of the leader when it connects and on any change."""

    nodes: list[Address]


class Complaints(Message):
    """From a worker or the tape service: all the storage nodes that do not do its work now."""

    nodes: list[str]
    own_disk: bool = False  # hangs
    distrust: bool = False  # with most of those nodes, a token or a certificate is refused
    unreached: list[str] = []  # or else those that are not merely slow: it cannot connect


class OutOfReach(Message):
    """From any node's link: all the other coordinators that it cannot reach now."""

    coordinators: list[str]


class Sharing(msgspec.Struct, array_like=True, frozen=True):
    """What a share is a part of. Nodes remember it, since a restored catalog may not."""

    total_bytes: int = 0  # the most that all may hold: the cap, or more after it was lowered
    nodes: tuple[str, ...] = ()  # all that may hold a part
    edition: int = 0  # it rises before room that a node has had goes to another
    cap: tuple[float, int] = 0, 0  # when `carousel cap` was last given, and its bytes


class StorageHello(Message):
    name: str
    url: str
    incarnation: int
    most_bytes: int  # the node's own limit, which no share can raise
    share_bytes: int  # in force now; 0 from the node's start until a SetShare
    staged: bytes  # the first page of its listing: see listing.py
    arriving: list[Copy]  # begun; each ends in one Staged or Removed
    output_bytes: int
    output_limit_bytes: int
    last_share_bytes: int | None = None  # the last that it was given, also before its start
    last_sharing: Sharing = Sharing()  # likewise
    rack: str = ""  # if cluster.toml names one
    more_pages: int = 0  # so many StagedPages follow at once
    last_joining: int = 0  # as in the last SetShare, also before its start
    holds: dict[int, bytes] = {}  # as SaveHolds has left them, also before its start
    has_all_outputs: bool = False  # it has told no leader of a bad or missing one since its start


class StagedPage(Message):
    """A further part of a hello's `staged`."""

    copies: bytes


class Silence(Message):
    """No node sends this. The leader's end of the link puts it among a node's messages when they
    stop coming, and again, as `over`, before the next.
    """

    over: bool = False


class Restarting(Message):
    """The node has been asked to stop, and is likely to be started again with its disk."""


class SetShare(Message):
    """Admit a new copy only while all that is on disk stays within this."""

    share_bytes: int
    read_floor: int = 0  # and none with a lower number, even if begun: its service was relieved
    sharing: Sharing = Sharing()
    spared: list[int] = []  # copies below the floor that other libraries have on order
    joining: int = 0  # for its disk to remember, so that a copy from before is known as one


Reason = Literal["released", "lost", "evicted"]


class Delete(Message):
    """Unlink copies, arriving ones too. Each is answered in a Removed, even an unknown one, and
    is refused if it arrives afterwards. `lost` is for a spare or written-off copy.

    It is valid only on the connection that carried it. If that ends before the unlink, a whole copy
    stays, and the next hello or a Staged says so.
    """

    copies: list[int]
    reason: Reason = "released"
    sequence: int = 0  # of the log, durable when this was sent; only for the node's event log
    # For reads that were given up. One that has come whole after all is kept, and is answered by
    # its Staged or by the hello.
    unless_whole: bool = False


class MayUnlink(Message):
    """Staged copies have left the buffer for a Delete, and can still be put back."""

    turn: int


class Unlink(Message):
    """The answer, which like a Delete waits for proof that its sender still leads. A leader that
    does without a node's deletes closes its connection, and so never gives one too late.
    """

    turn: int  # and all earlier ones


class Barrier(Message):
    """Answer once every earlier SetShare and Delete has taken effect and been answered."""

    token: int


class BarrierPassed(Message):
    token: int
    buffer_bytes: int  # on disk or set aside for arriving copies


class Staged(Message):
    """Whole, checked and ready to serve."""

    copies: list[Copy]


class Removed(Message):
    """The bytes are gone: on request, or because a transfer broke or a copy proved corrupt."""

    copies: list[int]
    # Files on the site's disk that no longer have their pins' sum: file, edition and that sum.
    rotted: list[tuple[int, int, int]] = []


class OutputSpace(Message):
    """Sent when `full` changes, and now and then as the rest does."""

    output_bytes: int
    output_limit_bytes: int
    full: bool
    short_of_room: bool = False  # it has lately had no room for an output, which may be a large one
    salvaging: bool = False  # it has outputs beside a damaged database that it cannot take in yet


class PaceOutputs(Message):
    """On this connection, keep each family of campaigns to a share of the room that the other
    outputs leave. What the `excused` have stored so far counts among those others.

    Each of the `undelivered` campaigns has a part of its own, of what all other outputs leave.
    """

    families: list[list[int]]
    share: float
    excused: list[int] = []
    undelivered: list[int] = []
    restored_floor: int = 0  # a new one excuses all: their ids may have been other campaigns'


class ListOutputs(Message):
    """Ask for the first `limit` outputs held whose attempt is above `after_attempt`."""

    token: int
    after_attempt: int
    limit: int
    campaigns: list[int] | None = None  # only these


class OutputListing(Message):
    """Parallel lists, in order of attempt."""

    token: int
    campaigns: list[int]
    tasks: list[int]
    attempts: list[int]


class CheckOutputs(Message):
    """Ask which of these outputs the node lacks. The answer has their attempts."""

    token: int
    keys: list[OutputKey]
    deep: bool = False  # read each one through; a bad one is reported, and counts as lacking


class OutputsChecked(Message):
    token: int
    missing: list[int]


class NameOutputs(Message):
    """Say whose nameless outputs these are, and what their bytes must be. The answer is an
    OutputsChecked.
    """

    token: int
    keys: list[OutputKey]
    sha256s: list[bytes]


class CollectOutputs(Message):
    keys: list[OutputKey]


class SaveHolds(Message):
    """Keep these descriptions of `collect`'s holds, by id, and forget the holds that have ended.
    The answer is an OutputsChecked, once the disk has this order and all earlier ones.
    """

    token: int
    holds: dict[int, bytes] = {}
    ended: list[int] = []


class CopyOutputs(Message):
    """Fetch these from the node named `source`, check them and store them durably. A good copy
    that the node has already counts as stored.
    """

    keys: list[OutputKey]
    source: str
    token: int = 0


class OutputsCopied(Message):
    """The answer to one CopyOutputs. `absent`: the source said it has no good copy."""

    source: str
    stored: list[OutputKey]
    absent: list[OutputKey]
    failed: list[OutputKey]
    token: int = 0
    cause: str = ""  # of one of the failures


class OutputsLost(Message):
    """These were found corrupt, missing or unreadable. The node keeps what it has of them, and
    says so again now and then, until they are collected or stored anew.
    """

    keys: list[OutputKey]
    unreadable: list[int] = []  # the attempts among them whose read errors may yet pass


class RowsLost(Message):
    """The node has fewer outputs than it has stored, and cannot tell which it lacks."""


class OutputsFound(Message):
    """These were reported lost or missing, and have now been read through without fault. Or they
    are nameless, and have come since the node was listed.
    """

    keys: list[OutputKey]


class Readers(Message):
    """The SHA-256 of each named token that is valid. Any of them may read outputs."""

    digests: list[str]
    getters: list[str] = []  # of those, the ones that may read staged files too, for `get`


class ListCopies(Message):
    """Ask the node to compare its buffer folder with its own books, and to list the first of its
    copies. With `after_copy`, it only lists the next.
    """

    token: int
    after_copy: int | None = None


class CopyListing(Message):
    token: int
    copies: bytes  # staged, and on the disk at their full size: packed, in order of number
    damaged: list[int]  # were staged and are not on the disk so, and have now been removed
    strays: list[str]  # files that are not copies
    buffer_bytes: int  # set aside for copies, or taken by strays
    more: bool = False  # it has further copies


class NewsPace:
    """When a storage node may next send Staged and Removed. A message costs the leader more than
    the copies in it, so a node that has kept sending for a while gathers its news. The leader
    gathers its commits for the log in the same way.
    """

    GAP_S = 0.02
    BURST_S = 1.0  # so many gaps may be skipped by a node that was quiet

    def __init__(self) -> None:
        self._free_at = -math.inf

    def book(self, now: float) -> float:
        """Take the next turn, and return the time until it."""
        self._free_at = max(self._free_at, now - self.BURST_S) + self.GAP_S
        return max(self._free_at - now, 0)
