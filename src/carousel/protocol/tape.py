"""Between the leader and the tape service: the library, or a gateway to a site's tape system."""

import re
from collections.abc import Collection
from enum import IntEnum
from typing import Literal

from carousel.common.units import count
from carousel.protocol.base import Message, Row

TAPE = "tape"  # the name of a cluster's first tape service
MAIN = "main"  # the name of its first library, which `[tape]` describes
MAX_LIBRARIES = 10
MAX_NAMED = 5  # files, in an alarm
FAILURES_IN_A_ROW = 10  # with no file between them, after which all reads are slowed
ObstacleKind = Literal[
    "unreachable",
    "credentials",
    "busy",
    "failing",
    "expiring",
    "overdue",
    "download",
    "unreleased",
    "pinned",
]
WARNINGS = "expiring", "unreleased"  # the kinds that stop no read as yet
FailureCause = Literal["taken_back", "node", "drive", "media", "cartridge", "missing"]
# Files with no known cartridge are grouped in tranches, which are named so in a cartridge's place.
TRANCHE = "unknown#"
TRANCHE_NAME = re.compile(f"^([^:]*:)?{TRANCHE}([0-9]*)$")  # its library, and its number there


def is_tranche(cartridge: str) -> bool:
    return bool(TRANCHE_NAME.match(cartridge))


def count_places(cartridges: Collection[str]) -> tuple[int, int]:
    """Return how many of these are real cartridges, and how many are tranches."""
    tranches = sum([TRANCHE in name and is_tranche(name) for name in cartridges])
    return len(cartridges) - tranches, tranches


def cartridges_text(real: int, tranches: int) -> str:
    """Say how many cartridges some files are on, as far as that is known."""
    known = [count(real, "cartridge")] * bool(real or not tranches)
    return " and ".join(known + ["unknown cartridges"] * bool(tranches))


def qualified(library: str, label: str) -> str:
    """Return the inventory's name for a library's cartridge. Its tape service knows the label."""
    return label if library == MAIN else f"{library}:{label}"


class Serpentine(Row):
    wraps: int
    wrap_bytes: float
    time_scale: float = 1  # the costs in `travel` are divided by this


class MountRule(Row):
    """A cartridge is mounted only with so much queued for it, or for a request this old."""

    bytes: float
    files: int
    age_s: float
    others_s: float = 0  # a drive with no such cartridge goes to other users, for about this long


class Timing(Row):
    """What tape costs, in the wall seconds and the bytes that the cluster sees."""

    drive_bytes_per_s: float
    mount_s: float
    unmount_s: float
    locate_s: float
    locate_bytes_per_s: float
    serpentine: Serpentine | None = None  # then the two above are not used
    mount_rule: MountRule | None = None
    time_scale: float = 1  # how many times faster than life it runs
    file_s: float = 0  # for each file, beside its bytes
    reorders: bool = False  # the site chooses the order of the reads that a visit has queued

    @property
    def orders_whole_visits(self) -> bool:
        """Whether the site reads sooner if it has all of a visit's reads at once."""
        return self.reorders and self.serpentine is not None


class Read(Row):
    """Make `copy` of `file` on `node`. The leader has set the space aside already."""

    copy: int
    file: int
    size: int
    adler32: int  # or NO_CHECKSUM
    node: str
    path: str = ""  # the file's name in the inventory; the core leaves it to the coordinator
    floor: int = 0  # the edition of the file's entry: see editions.py


class Recall(Message):
    """Append reads, in order, to a visit: one mount of one cartridge.

    Visits get drives first come, first served, under any `MountRule`. A cartridge is in one drive
    at most.

    A visit that has run out of reads keeps its drive for `linger_s`, in case more follow, unless
    its latest Recall said `last`. Reads for a visit that has ended start a new one with that id.
    """

    visit: int
    cartridge: str
    reads: list[Read]
    last: bool
    linger_s: float


class TakeBack(Message):
    """Drop these reads if they have not begun. Each one dropped is answered as `taken_back`."""

    copies: list[int]


class Visit(Row):
    visit: int
    cartridge: str
    reads: list[Read]  # queued or under way
    last: bool = False  # as its latest Recall said


class Drive(Row):
    drive: int
    state: Literal["idle", "mounting", "reading", "waiting", "unmounting", "down"]
    visit: int  # 0 without one
    cartridge: str
    since_s: float  # how long it has been on this visit, or idle, or down
    files: int  # read on this visit
    bytes: int


class Obstacle(Row):
    """Something at a site that keeps reads waiting. The gateway goes on trying.

    `unreachable`, `credentials`, `busy` and `failing` concern the whole site: the last says that it
    answers, but serves no file. `overdue`: these files have long been queued there, and their
    visits have given up their drives. `download`: these are staged there, but cannot be fetched.
    `pinned`: no more can be requested, for pins that cannot be released. `WARNINGS` are not trouble
    yet.
    """

    kind: ObstacleKind
    detail: str
    names: list[str]  # of a few files that wait, as in the inventory
    copies: list[int] = []  # for the last two kinds: all of them


class TapeHello(Message):
    timing: Timing
    drives: list[Drive]
    visits: list[Visit]
    obstacles: list[Obstacle] = []
    name: str = TAPE
    library: str = MAIN


class ReadFailure(Row):
    """`node`: the storage node was out of reach or refused. `drive`: a drive failed, or the site
    is overdue. `media`: the read was short or corrupt, or the site failed it. `cartridge`: it
    cannot be mounted. `missing`: the tape system has no file of this name and size.

    Partial bytes are the storage node's to remove.
    """

    copy: int
    cause: FailureCause
    detail: str = ""

    @property
    def of_the_file(self) -> bool:
        """Whether it counts against the file, whatever has really caused it."""
        return self.cause in ("media", "cartridge", "missing")


class Tally(Message):
    """All that one run of a tape service has done, whoever led meanwhile. It is for the charts."""

    service: str
    run: int  # drawn anew each time the service starts
    read_bytes: int
    mounts: int


class OnlineFiles(Message):
    """Asks about files that the cluster has brought online, if the site's disk is the buffer."""

    rows: bytes  # the latest read of each, as in a storage node's listing


class Need(IntEnum):
    BOOKED = 0
    SPARE = 1  # it is claimed and has no copy, so keeping it would save a recall
    NONE = 2


class FileNeeds(Message):
    """The answer. Like a Delete, it waits for proof that its sender still leads."""

    needs: bytes = b""  # a Need for each row
    limit_bytes: int | None = None  # for all that is online; none for a service that is not on duty
    spare_bytes: int = 0  # that spare files may take


class TapeReport(Message):
    """What happened since the last report. A read that worked is reported by its storage node.

    In the library, a `drive` or `cartridge` failure ends its visit, and the visit's other reads
    come back as `taken_back`. Behind the gateway the visit goes on.
    """

    failed: list[ReadFailure] = []
    mounted: list[int] = []  # visits that got a drive
    ended: list[int] = []  # visits that will read no more
    drives: list[Drive] = []  # those that began or ended a visit, went down or came back
    obstacles: list[Obstacle] | None = None  # all that there are now, if that has changed
    # Large files that have left tape for their nodes. After a hello, all that are on their way.
    travelling: list[int] = []
