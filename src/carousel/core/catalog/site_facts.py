"""What the catalog keeps of the site as a whole."""

import msgspec
import numpy as np
from numpy.typing import ArrayLike

from carousel.core.catalog import records as r
from carousel.core.catalog import suspicion
from carousel.core.catalog.groups import Groups
from carousel.core.catalog.hooks import Hooks
from carousel.core.catalog.node import Node
from carousel.core.catalog.people import People
from carousel.core.catalog.suspicion import Evidence
from carousel.protocol import levels


class FilesChange(msgspec.Struct, array_like=True, frozen=True):
    """A correction or a restore, after which some files' ids may mean other bytes."""

    since: tuple[int, ...]  # the `files_edition` before it, or before each that it stands for


class SiteFacts(msgspec.Struct):
    """All that is durable outside the campaigns and the inventory's columns."""

    inventory: list[r.FilesAdded | r.FilesMoved | r.FilesCorrected] = []
    nodes: list[Node] = []
    drive_limit: int | None = None
    buffer_limit_bytes: int | None = None
    held_cartridges: dict[int, str] = {}
    failing: dict[int, r.FilesFailing] = {}  # by cartridge
    drained_hosts: dict[str, str] = {}
    notes: dict[str, bytes] = {}  # only in a stored checkpoint, until it has been opened
    people: People = msgspec.field(default_factory=People)
    hooks: Hooks = msgspec.field(default_factory=Hooks)
    groups: Groups = msgspec.field(default_factory=Groups)
    restored_floor: int = 0  # outputs of attempts below this are collected only if asked
    copies_listed: r.CopiesListed | None = None  # the latest
    in_fixed_order: list[int] = []  # campaigns
    split: dict[str, int] = {}  # as in the latest SplitChosen
    tape_service: str = ""  # the one on duty, unless that has always been the first
    read_floor: int = 0  # of the latest relief in any library
    superseded_counted: bool = False
    put_last: dict[int, bytes] = {}  # as in the latest OrdersProven
    learned_bytes: int | None = None  # from a restore to SharesKnown: the last shares told so far
    learned_total_bytes: int = 0  # meanwhile: the most that any of those was a part of
    learned_edition: int = 0  # and the latest edition told. Shares of earlier ones do not count
    sharing_edition: int = 0  # as in `Sharing`
    mounts: list[str] = []  # the mount points under which destinations have been found
    learned_doubt_bytes: int = 0  # the largest of the shares that count, among restarted nodes'
    learned_doubts: dict[int, int] = {}  # each of those, by node. Releases up to 0.4.0 kept none
    corrected_floor: int = 0  # of the latest FilesCorrected
    reliefs: dict[str, r.TapeRelieved] = {}  # the latest, by library
    files_changes: list[FilesChange] = []  # for copies that have no edition of their own
    suspicions: dict[int, dict[int, suspicion.Suspicion]] = {}  # by campaign, then by task
    follow_ups_owed: list[str] = msgspec.field(default=[], name="sequels_owed")  # see FollowUpOwed
    # By campaign, of those whose tasks all fail.
    trips: dict[int, suspicion.BreakerTrip] = msgspec.field(default={}, name="spells")
    differing: bytes = b""  # rising ids of files that a scan found changed, or that were retired so
    outdated_roots: dict[int, None] = {}  # see OutdatedMarked; the latest last
    under_review: dict[int, int] = {}  # roots, each with how often a cause has changed meanwhile
    has_flaws_stored: bool = False  # only a checkpoint from before format 5 has not
    earlier_loss_floor: int | None = None  # if the latest restore lost nothing: `loss_floor`
    cap: r.CapSet | None = None  # the latest, which overrules cluster.toml
    pools: list[str] = []  # beside those of cluster.toml
    member_index: list[r.MembersIndexed] = []  # the latest last, each blob once
    level: int = 1  # as in the latest LevelRaised
    evidence: dict[int, Evidence] = {}  # by campaign, of those that have not ended
    set_aside_floor: int = 0  # of the latest SetAside
    # By file, where the inventory has no checksum and rot was found: the edition and its old sum.
    first_sums: dict[int, tuple[int, int]] = {}

    def __post_init__(self) -> None:
        levels.require_readable(self.level)

    def raise_level(self, record: r.LevelRaised) -> None:
        levels.require_readable(record.level)
        self.level = record.level

    def index_members(self, record: r.MembersIndexed) -> None:
        self.member_index = [*(it for it in self.member_index if it.blob != record.blob), record]

    def note_capacity(self, record: r.CapSet | r.PoolAdded) -> None:
        if isinstance(record, r.CapSet):
            self.cap = record
        else:
            self.pools.append(record.name)

    def note_scan(self, record: r.FilesScanned) -> None:
        self.differing = r.pack(np.union1d(r.unpack(self.differing), r.unpack(record.differing)))
        self.forget_differing(r.unpack(record.matching))
        self.first_sums |= {file: (edition, adler32) for file, edition, adler32 in record.rotted}

    def forget_differing(self, files: ArrayLike) -> None:
        self.differing = r.pack(np.setdiff1d(r.unpack(self.differing), files))

    def mark_outdated(self, record: r.OutdatedMarked) -> None:
        self.outdated_roots.pop(record.root, None)
        if record.marked:
            self.outdated_roots[record.root] = None

    def begin_review(self, root: int) -> None:
        self.under_review[root] = self.under_review.get(root, 0) + 1

    def end_review(self, record: r.ReviewEnded) -> None:
        del self.under_review[record.campaign]

    def owe_follow_up(self, record: r.FollowUpOwed) -> None:
        others = [name for name in self.follow_ups_owed if name != record.supplier]
        self.follow_ups_owed = others + [record.supplier] * record.owed

    @property
    def files_edition(self) -> int:
        """A number that rises whenever a file's id may come to mean other bytes."""
        return max(self.restored_floor, self.corrected_floor)

    @property
    def loss_floor(self) -> int:
        """The floor of the latest restore that may have lost records."""
        return self.restored_floor if self.earlier_loss_floor is None else self.earlier_loss_floor

    def end_edition(self) -> None:
        self.files_changes = [*self.files_changes, FilesChange((self.files_edition,))]

    def note_suspicions(self, record: r.Suspected) -> None:
        for campaign, task, its in record.tasks:
            known = self.suspicions.setdefault(campaign, {})
            known[task] = its
            if its == suspicion.NONE:
                del known[task]
            if not known:
                del self.suspicions[campaign]
        for campaign, trip in record.trips.items():
            if trip:
                self.trips[campaign] = trip
            else:
                del self.trips[campaign]
                self.evidence_of(campaign).end_trip()
        for campaign in record.mended:
            self.evidence_of(campaign).failures.clear()

    def evidence_of(self, campaign: int) -> Evidence:
        return self.evidence.get(campaign) or Evidence()

    def note_successes(self, record: r.Committed) -> None:
        table = self.evidence
        for result, host in zip(record.results, record.hosts, strict=False):
            its = table.get(result.campaign) or table.setdefault(result.campaign, Evidence())
            if (attempt := result.attempt) > its.latest:
                its.latest, its.latest_host, its.successes[host] = attempt, host, attempt
            elif attempt > its.successes.get(host, 0):
                its.successes[host] = attempt

    def note_loss(self, failure: r.Failure) -> None:
        its = self.evidence.setdefault(failure.campaign, Evidence())
        its.note_loss(failure.host, failure.task, failure.attempt)
