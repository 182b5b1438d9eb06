"""What `carousel status`, the web page and the metrics show. Times are Unix times."""

from collections.abc import Collection, Iterable
from typing import Annotated, Literal

import msgspec

from carousel.common.units import moment, spelled_out
from carousel.protocol.alarms import CAMPAIGN_KINDS, Alarm
from carousel.protocol.tape import MAIN

CampaignState = Literal[
    "queued", "running", "paused", "suspended", "aside", "held", "delivering", "idle", "done",
    "cancelled",
]  # fmt: skip
Limiter = Literal[
    "none", "drives", "slots", "buffer", "campaign", "held", "cartridge", "breaker", "outputs",
    "owner", "delivery", "task", "parent", "approval",
]  # fmt: skip
StopKind = Literal["pause", "suspend", "cancel", "host", "cartridge", "node", "limit"]
ENDED = ("done", "cancelled")
Ending = Literal["complete", "incomplete", "held"]
ORDINARY_LIMITS = ("none", "drives", "slots", "buffer", "parent")
PAGE_CAMPAIGNS, MAX_PAGE_CAMPAIGNS = 200, 500
# urgent: those that need attention, the other unfinished ones by size, and then the latest. A page
# of it is in the order of submission.
CampaignOrder = Literal[
    "urgent", "oldest", "newest", "name", "size", "priority", "progress", "failures"
]
# A campaign deserves a look once so many of its attempts have failed, and so large a part of them.
MANY_FAILURES, MANY_FAILURES_FRACTION = 5, 1 / 10


class CampaignQuery(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Chooses the campaigns of an answer: these `names`, or else a page of those that match."""

    names: Annotated[list[str], msgspec.Meta(max_length=MAX_PAGE_CAMPAIGNS)] = []
    search: Annotated[str, msgspec.Meta(max_length=255)] = ""  # part of a name, or a glob
    state: CampaignState | Literal["unfinished", "ended"] | None = None
    owner: str | None = None
    group: str | None = None
    sort: CampaignOrder = "urgent"
    offset: Annotated[int, msgspec.Meta(ge=0, le=2**31)] = 0
    limit: Annotated[int, msgspec.Meta(ge=0, le=MAX_PAGE_CAMPAIGNS)] = PAGE_CAMPAIGNS


class View(msgspec.Struct, kw_only=True):
    """Part of the HTTP API: fields are added, never renamed."""


class Stop(View, kw_only=True):
    """Something that a person has stopped on purpose."""

    kind: StopKind
    subject: str  # a campaign, host, cartridge or node; empty for a limit
    what: str  # such as "paused reco"
    who: str
    at: float
    reason: str
    undo: str  # a command, if there is one

    @property
    def text(self) -> str:
        said = f"{self.who} {self.what} at {moment(self.at)}"
        return spelled_out(f'{said} ("{self.reason}")' if self.reason else said)


class Why(View, kw_only=True):
    """What limits a campaign now, and the commands that would help."""

    limit: Limiter
    message: str
    blockers: list[str] = []  # campaigns, cartridges or pools
    commands: list[str] = []
    blocked: bool = False  # waiting will not end it: somebody has to act
    causes: list[
        str
    ] = []  # if it is blocked behind other campaigns: those that somebody must see to
    # For `breaker`: the first probes go on, or a task that has yet to fail runs or is being read.
    # It also holds, as does `promising`, while a probe waits for a busy host that does well.
    probing: bool = False
    untried: bool = False  # likewise: such a task is or will be staged, for a later probe
    promising: bool = False  # likewise: no probe has failed yet, or one outlasts all that did
    stops: list[Stop] = []  # those that it meets


class CampaignStatus(View, kw_only=True):
    """tasks = committed + open + held + unreadable + deferred + abandoned + superseded.

    A task that was redone counts as it stands in its latest redo, and as `superseded` if that was
    cancelled first. In a redo's own figures, `superseded` are those that a later one took over.

    The state `held` says that nothing more of it runs or is delivered until somebody acts.
    `delivering` says that every task has ended, and that the destination lacks some outputs.
    `idle` says that an open campaign has run all that it has, and waits for new files.
    """

    name: str
    state: CampaignState
    priority: int
    revision: int
    tasks: int
    committed: int
    open: int
    held: int
    unreadable: int
    deferred: int
    abandoned: int
    superseded: int
    skipped: int  # inputs left out at submission because the inventory lacks them
    ready: int  # of the open ones: all inputs staged, waiting for a slot
    running: int
    failures: int
    delivered: int
    owner: str | None = None  # the name of a token; None leaves it to the operators
    group: str | None = None
    undelivered: int = 0  # committed, and still owed to the destination
    uncollected: int = 0  # superseded, and still to leave the destination after a `collect`
    collects_stopped: int = 0  # of those, ever: they stay, since their place changed meanwhile
    outputs_lost: int  # undelivered, and every node has been searched in vain or is destroyed
    outputs_out_of_reach: int = 0  # undelivered, unreadable now, and not known to be lost
    outputs_degraded: int  # readable as far as is known, but not known to have two copies
    outputs_unspread: int = 0  # with both copies in one failure domain, until one has been moved
    input_bytes: int  # summed over tasks
    committed_input_bytes: int
    output_bytes: int
    buffer_bytes: int  # staged or on the way, and claimed by this campaign
    tasks_per_s: float
    mean_task_s: float | None
    submitted_at: float
    finished_at: float | None
    forecast_at: float | None
    deadline: float | None
    why: Why
    outputs_deleted: int = 0  # of the committed, by their owner
    outdated: int = 0  # of the committed: an input has changed since, and nobody has accepted that
    doubtful: int = 0  # of the committed: format 4 found that they or their inputs may be cut off
    unmatched_routes: list[str] = []  # patterns of routes that no delivered file has matched
    redone: int = 0  # tasks that were handed to a redo, whatever has become of them there
    redos: list[str] = []
    reads: str | None = None  # for a step: the campaign whose outputs it reads
    forming: bool = False  # for a step: `tasks` are only those that it has so far
    inputs_missing: int = 0  # for a step: at least so many tasks before it ended with no output
    redoes: str | None = None  # the campaign whose figures include this one's
    takes_in: bool = False  # it is open: files that are added to the inventory become tasks
    waiting: int = 0  # such tasks that wait for room: they are among `tasks` only after a cancel
    forecast_range: tuple[float, float] | None = None  # nine ends in ten lie between these times
    no_forecast: str = ""  # why an unfinished campaign has no `forecast_at`
    stalled_s: float | None = None  # if it has stopped advancing: for at least how long
    attention: Literal["none", "warning", "alarm"] = "none"
    supplies: str | None = None  # the step whose shared files it stages
    pending: CampaignState | None = None  # it was cancelled, but has not ended: it is in this state
    seeking: bool = False  # it is not yet known whether some of its outputs still exist
    delivers: bool = False  # if it is held or waits for its parent: outputs are on their way
    left_out: int = 0  # for an ended step: outputs before it with no file that `files` requires

    @property
    def ended(self) -> bool:
        return self.state in ENDED and not self.pending

    @property
    def waits_its_turn(self) -> bool:
        """Whether it is queued behind other campaigns."""
        return self.state == "queued" and self.why.limit == "campaign"

    def is_late(self, now: float) -> bool:
        due = self.deadline is not None and (self.forecast_at or now) > self.deadline
        return due and self.state not in ENDED

    def urgency(self, now: float) -> tuple[int, bool]:
        """Return a key that sorts the most urgent first: by attention, and then the late ones."""
        return ("alarm", "warning", "none").index(self.attention), not self.is_late(now)

    @property
    def ailing(self) -> bool:
        """Whether it has held tasks, or many of its attempts have failed."""
        many = max(MANY_FAILURES, MANY_FAILURES_FRACTION * (self.failures + self.committed))
        return bool(self.held or self.unreadable or self.failures >= many)

    @property
    def ending(self) -> Ending | None:
        """None while it can still get further without its owner. `wait` and hooks go by this."""
        if (self.pending or self.state) == "held":
            return None if self.delivers else "held"
        if not self.ended or self.seeking:
            return None
        # What a later redo took over from a redo is its root's to answer for.
        whole = self.committed + self.superseded * bool(self.redoes) == self.tasks
        if self.reads:
            whole &= self.tasks > 0 and not (self.inputs_missing or self.state == "cancelled")
        whole &= not (self.outputs_lost or self.undelivered or self.outdated or self.doubtful)
        whole &= not self.unmatched_routes
        return "complete" if whole else "incomplete"


class BufferStatus(View, kw_only=True):
    cap_bytes: int
    usable_bytes: int  # the live shares, under any limit
    staged_bytes: int
    arriving_bytes: int
    shared_bytes: int  # of the staged, claimed by more than one campaign
    files: int
    oldest_claim_s: float
    release_lag_s: float  # age of the oldest delete that has no answer
    oldest_claim_inherited: bool = False  # from an earlier leader, so it is at least that old


class DriveStatus(View, kw_only=True):
    drive: int
    state: str
    cartridge: str
    since: float
    files: int
    bytes: int
    bytes_per_s: float = 0.0  # over this visit, its mount included
    library: str = MAIN


class VisitStatus(View, kw_only=True):
    cartridge: str
    mounted: bool
    files: int  # ordered and not yet staged
    bytes: int
    since: float


class TapeServiceStatus(View, kw_only=True):
    name: str
    state: Literal["on_duty", "standby", "away"]
    library: str = MAIN


class LibraryStatus(View, kw_only=True):
    name: str
    problem: str  # why nothing can be read there; empty if all is well
    drives: int
    drives_up: int
    drive_bytes_per_s: float
    bytes_to_read: int  # by the sweep, or on order
    read_bytes: int  # this and the next two count from the leader's start
    read_files: int
    mounts: int


class TapeStatus(View, kw_only=True):
    connected: bool  # some library's service on duty
    libraries: list[LibraryStatus] = []
    services: list[TapeServiceStatus] = []
    drives: list[DriveStatus]
    drive_limit: int | None
    queue: list[VisitStatus]
    drive_bytes_per_s: float  # what the average drive can do
    bytes_per_s: float  # recently
    bytes_to_read: int
    read_bytes: int  # this and the next two count from the leader's start
    read_files: int
    mounts: int
    held_cartridges: dict[str, str]  # with the reason


class PoolStatus(View, kw_only=True):
    name: str
    workers: int
    slots: int
    busy: int
    starved: int = 0  # free, while a running campaign that could use them has no task ready
    idle: int = 0  # the other free slots
    wanted_slots: int = 0  # for the tasks that run, are ready, or have their files on the way
    quarantined: list[str]  # hosts that fail every task
    drained: list[str]


class NodeStatus(View, kw_only=True):
    name: str
    url: str
    state: Literal["up", "away", "written_off", "draining", "drained", "destroyed"]
    share_bytes: int
    buffer_bytes: int
    output_bytes: int
    output_limit_bytes: int
    rack: str = ""  # by default, its host
    checking: bool = False  # the leader is asking it for every output that it should have
    deletes_written_off_at: float | None = None  # when new claims last went ahead without it


class GroupStatus(View, kw_only=True):
    """What a group's unfinished campaigns hold now. With thousands, it may be seconds old."""

    name: str | None  # None for the campaigns with no group
    share: float | None  # None for an equal part of what the others' shares leave
    campaigns: int = 0
    tasks_left: int = 0
    ready: int = 0
    attempts: int = 0  # that hold a slot, or wait for one on a worker
    slots: int = 0  # of the busy ones
    drives: int = 0
    buffer_bytes: int = 0  # a file counts for each campaign that claims it
    kept_bytes: int = 0  # in the output area, for one copy, by its ended campaigns too
    may_keep_bytes: int | None = None


class FailedTerm(msgspec.Struct, kw_only=True, frozen=True):
    """A term as the leader, which an error or an endless turn over a campaign has ended."""

    epoch: int
    campaign: str
    cause: str


class CoordinatorStatus(View, kw_only=True):
    name: str
    role: Literal["leader", "follower", "waiting", "unreachable"]
    sequence: int
    detail: str = ""  # what a waiting one waits for
    handicap: str = ""  # why it would make a poor leader
    level: int = 0  # the highest of the catalog that its release reads
    awaited_nodes: tuple[str, ...] = ()  # absent nodes whose start would end its wait
    failed_terms: tuple[FailedTerm, ...] = ()  # its own, of the last hour


class Status(View, kw_only=True):
    at: float
    epoch: int
    files: int
    archive_bytes: int
    cartridges: int  # that are known
    tranches: int = 0  # of files whose cartridges are not. With any, `mounts` counts only visits
    campaigns: list[CampaignStatus]  # one page of those that were asked for
    buffer: BufferStatus
    tape: TapeStatus
    pools: list[PoolStatus]
    storage: list[NodeStatus]
    coordinators: list[CoordinatorStatus] = []
    groups: list[GroupStatus] = []
    alarms: list[str] = []  # the text of each of `alarm_details`
    alarm_details: list[Alarm] = []
    stops: list[Stop] = []  # in force, up to 200 of a kind
    cluster: str = ""  # its name
    settling: bool = False  # a new leader has yet to hear from nodes, so their figures are too low
    campaigns_matching: int = 0  # on all pages
    campaign_counts: dict[CampaignState, int] = {}  # of all campaigns, whatever was asked for

    def add_alarms(self, alarms: Iterable[Alarm]) -> None:
        for alarm in alarms:
            self.alarms.append(alarm.text)
            self.alarm_details.append(alarm)
        self.mark_attention()

    def mark_attention(self, in_the_way: Collection[str] = ()) -> None:
        """Something always limits a campaign. Waiting its turn is nothing to look into."""
        named = {alarm.subject for alarm in self.alarm_details if alarm.kind in CAMPAIGN_KINDS}
        named |= {
            name
            for row in self.campaigns
            if row.why.limit == "campaign" and row.stalled_s is not None
            for name in row.why.blockers
        }
        for row in self.campaigns:
            odd = row.why.blocked or not (row.why.limit in ORDINARY_LIMITS or row.waits_its_turn)
            if row.name in named or row.name in in_the_way or row.stalled_s is not None:
                row.attention = "alarm"
            elif odd or row.is_late(self.at) or (row.state not in ENDED and row.ailing):
                row.attention = "warning"
            else:
                row.attention = "none"


class CartridgeMap(View, kw_only=True):
    """The cartridges in the order of the sweep, as parallel lists."""

    names: list[str]
    total_bytes: list[int]
    to_read_bytes: list[int]  # claimed and not staged
    staged_bytes: list[int]


class Sample(View, kw_only=True):
    """One point of the history that the charts draw."""

    at: float
    read_bytes: int
    mounts: int
    drives_busy: int
    slots: int
    slots_busy: int
    buffer_bytes: int
    buffer_by_campaign: dict[str, int]  # staged; shared files count for each of their campaigns
    committed: dict[str, int]
    tasks: dict[str, int] = {}  # as they were then; a step that was still forming has none
    leaderless_s: float = 0  # since the sample before
    # By tape service: its run, and the bytes and mounts of that run that the counters include.
    counted: dict[str, tuple[int, int, int]] = {}
