"""The bodies of the coordinators' HTTP API, which docs/reference/http.md describes."""

from decimal import Decimal
from typing import Annotated, Literal

from msgspec import Meta

from carousel.protocol.commands import CampaignSpec, Destination, Outcome, Sent, Strict
from carousel.protocol.people import TaskLog
from carousel.protocol.status import View
from carousel.protocol.storage import OutputKey

MAX_UPLOAD_BYTES = 8 * 2**30
MAX_ENCLOSED_BYTES = 2**18  # of a Parquet file that comes inside a request
MAX_ROWS = 100_000_000  # in one upload
MAX_DIFFERING = 10_000  # files that one scan names
UPLOAD_GONE = "this leader has no such upload: upload the table again"

FailureKind = Literal["input", "cause", "host", "cartridge"]  # input: it could not be read
# Of a file in a campaign: no task reads it; none will get an output; one has; one is unfinished.
Coverage = Literal["absent", "given_up", "done", "to_do"]
# left: the tasks with no valid output. superseded: a row for each such output, and not each task.
# unreplaced: of those, the last of each task that has no valid one.
ManifestPart = Literal["all", "committed", "left", "superseded", "unreplaced", "remainder"]


class Upload(View, kw_only=True):
    """A Parquet file that the leader keeps for an hour, or until another coordinator leads."""

    id: str


class InventoryRequest(Strict, frozen=True, kw_only=True):
    upload: str  # of a normalized inventory; to retire, of the one column `file`
    # scan: as add, but a known file can only gain a copy in another library
    verb: Literal["add", "scan", "correct", "retire"] = "add"
    unchanged: bool = False  # the word that files with no checksum still have their content
    dry_run: bool = False


class InventoryOutcome(Outcome, kw_only=True):
    """What a listing did to the inventory."""

    added: int = 0
    moved: int = 0
    # Of a scan: the known files that have another size or checksum now, and some of them.
    differing_count: int = 0
    differing: list[tuple[str, int, int]] = []  # file, size, adler32 or NO_CHECKSUM
    # It leaves out these, which have the name of another library's file:
    unproven: int = 0  # with its size, but no checksum shows that they are copies
    namesakes: int = 0  # with another size or checksum
    notes: list[str] = []  # with which the message ends


class Scanned(InventoryOutcome, kw_only=True):
    """What a whole scan found."""

    listed: int = 0
    unlisted_folders: int = 0  # if any, the scan is not complete
    skipped_count: int = 0
    skipped: dict[str, str] = {}  # some of the names that were left out, with the reasons


class InventoryQuery(Strict, frozen=True, kw_only=True):
    """A file must match one pattern of each list that is given."""

    by: Literal["dataset", "cartridge", "file", "entry"] = "dataset"
    datasets: list[str] = []
    files: list[str] = []
    cartridges: list[str] = []
    campaign: str | None = None  # adds each file's Coverage, or their counts
    uncovered: bool = False  # only those that are `absent` or `given_up`
    retired: bool = False
    members: bool = False  # by "entry": `files` name members of bundles, and not files
    complete: bool = False  # with `members`: refuse a pattern that leads into an unindexed bundle
    # These two go with "entry". Names are summed by their text up to the first slash that comes
    # after this many characters, and `where` counts the files that are in the buffer or coming.
    depth: Annotated[int, Meta(ge=0, le=2**16)] = 0
    where: bool = False
    limit: Annotated[int, Meta(ge=1, le=MAX_ROWS)] | None = None


class Submission(Strict, frozen=True, kw_only=True):
    spec: CampaignSpec
    upload: str = ""  # of a selection
    table: Annotated[bytes, Meta(max_length=MAX_ENCLOSED_BYTES)] = b""  # or else a small one itself
    skip_unknown: bool = False
    sample: Annotated[int, Meta(ge=1)] | None = None  # only this many tasks, on few cartridges
    first: int | str | None = None  # run so many tasks, or a part such as "1%", until approval


class Submitted(View, kw_only=True):
    """Inputs that the inventory lacks refuse the campaign, unless they are to be skipped."""

    accepted: bool
    outcome: Outcome
    unknown: int = 0
    unknown_upload: str | None = None  # a table of them all


class Moment(View, kw_only=True):
    at: float
    what: str
    who: str = ""  # these two are for what somebody asked for
    reason: str = ""


class CampaignDetail(View, kw_only=True):
    id: int
    spec: CampaignSpec
    commands: list[list[str]]  # one for each revision, in turn
    revisions: list[int]  # their numbers, which a campaign shares with its redos
    redoes: str | None
    active: list[tuple[float, float | None]]  # the spans in which it held claims
    active_sequences: list[int]  # the log entries that opened and closed them, in turn
    history: list[Moment]
    sent: dict[int, dict[str, Sent]] = {}  # by revision, for those that have sent files
    destination: Destination | None = None  # now; `spec` has the one that was submitted
    destination_urls: list[str] = []  # all that it and its redos have had, the latest last
    manifests: str = ""  # the folder of their manifests at each, under `.carousel-manifests`
    # By revision: the failed processes that an earlier release let pass. They excuse nothing now.
    usual_failures: dict[int, dict[str, int]] = {}


class Counters(View, kw_only=True):
    """The numbers that tasks have reported, over a campaign's standing outputs."""

    outputs: int = 0
    sums: dict[str, int | Decimal] = {}  # exact. In JSON, one that is not whole is a string
    counted: dict[str, int] = {}  # how many of the outputs have each
    withheld: int = 0  # further outputs, which are outdated or doubtful. The sums lack them


class TrialFailure(View, kw_only=True):
    cause: str
    attempts: int
    tasks: int
    task: str  # this and the log are of the latest
    log_tail: str


class TrialFigures(View, kw_only=True):
    """One campaign's part in a trial. The sums are over its outputs that stand."""

    name: str
    revision: int
    held: int
    scale: float  # a sum, times this, estimates the whole campaign's
    whole_tasks: int = 0  # an estimate for a step that forms its tasks
    committed: int = 0
    seconds: float = 0
    most_seconds: float = 0
    cpu_seconds: float = 0
    peak_memory_bytes: int = 0
    output_bytes: int = 0
    most_output_bytes: int = 0
    counters: dict[str, int | Decimal] = {}
    failures: list[TrialFailure] = []  # since the trial last began anew


class TrialReport(View, kw_only=True):
    tasks: int  # these three are of the campaign at the head of the production
    whole_tasks: int
    cartridges: int
    campaigns: list[TrialFigures] = []  # parents first
    shortcomings: list[str] = []  # with any, approval takes `anyway`


class DeliveriesQuery(Strict, frozen=True, kw_only=True):
    since: Annotated[str, Meta(pattern=r"^[0-9]{1,19}(-[0-9a-f]{8})?$")] = "0"  # a cursor


class FailureGroup(View, kw_only=True):
    by: FailureKind
    key: str
    count: int
    committed: int | None = None  # for a host: the campaign's tasks that committed there
    failure_rate: float | None = None  # for a host: count / (count + committed)
    held: int = 0  # for a cause: the held tasks whose last failure it was
    held_tasks: list[str] = []  # the first few of those
    unfinished: int = 0  # likewise, the tasks that are deferred or will be tried again
    unfinished_tasks: list[str] = []
    at: float  # this and the rest describe the latest failure: of those tasks, if there are any
    task: str
    input: str = ""  # its first file on tape
    host: str
    cause: str
    log_tail: str
    task_committed: bool = False  # that task has committed since


class Story(View, kw_only=True):
    subject: str
    now: list[str]
    history: list[Moment]


class Audit(View, kw_only=True):
    """The catalog beside the storage nodes' disks."""

    problems: list[str]
    notes: list[str]  # differences that are expected, such as a node that is away
    staged_files: int
    buffer_bytes: int
    outputs: int


class KeptLog(View, kw_only=True):
    """The first `size` bytes of an output."""

    key: OutputKey
    nodes: dict[str, str]  # the URL of each that holds it
    size: int
    sha256: str


class LogAnswer(View, kw_only=True):
    log: TaskLog
    kept: KeptLog | None = None  # the text is then for the caller to fetch
