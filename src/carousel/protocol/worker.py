"""Between the leader and a worker."""

from typing import Annotated, Literal

import msgspec

from carousel.protocol.base import Message, Row
from carousel.protocol.braces import Scope
from carousel.protocol.commands import Sent

MAX_PAYLOAD_CHARACTERS = 6 * 2**20  # Linux starts no program with more
MAX_EMPTY_FOLDERS_CHARACTERS = 4_000_000  # of the names of those among one task's inputs
WORTH_SHARING_BYTES = 2 << 20  # on a busy worker, a smaller input costs less to fetch twice
# These go into the log as they come, where one that no column can hold would stay for good.
_Number = Annotated[int, msgspec.Meta(ge=0, le=2**63 - 1)]
_Seconds = Annotated[float, msgspec.Meta(ge=0, le=1e12)]
_Measure = Annotated[int, msgspec.Meta(ge=0, le=2**42)] | None  # None if it was not measured
# `memory`: the worker stopped it for that, or a process got a KILL that the command did not send.
Exceeded = Literal["", "time", "memory"]


class Resources(msgspec.Struct, array_like=True, frozen=True):
    """What a task needs or a worker has. Zero is no need or, but for GPUs, no limit."""

    cores: int = 0
    memory_bytes: int = 0
    scratch_bytes: int = 0
    gpus: int = 0


class Payload(Message):
    """What to run for a campaign. It comes before the first attempt of its revision."""

    campaign: int
    revision: int
    name: str
    command: list[str]
    env: dict[str, str]
    required_outputs: list[str]
    time_limit_s: float | None
    resources: Resources
    allow_empty_output: bool = False
    trace_processes: bool = True
    keep_logs: bool = False
    may_fail: list[str] = []
    unfit: str = ""  # why no attempt can start
    scope: Scope = Scope()
    sent: dict[str, Sent] = {}
    in_place: bool = False
    container: str = ""
    has_temporary_codes: bool = False
    require: list[str] = []
    next_round_reads: list[str] = []  # in a reduction: some output must match one of these
    has_only_own_inputs: bool = False  # no shared file or parent's output follows them

    def sendable(self) -> "Payload":
        """An earlier release stored settings of any size, even more than a frame holds."""
        texts = (*self.command, *self.env, *self.env.values(), *self.required_outputs)
        if sum(map(len, texts)) + len(texts) <= MAX_PAYLOAD_CHARACTERS:
            return self
        unfit = "the campaign's command and `env` have over 6 MiB: amend them to less"
        return msgspec.structs.replace(self, command=[], env={}, required_outputs=[], unfit=unfit)


class OutputPart(Row):
    """One file of a committed output."""

    campaign: int
    task: int
    attempt: int
    offset: int
    sha256: bytes  # of this file
    nodes: list[str]  # that hold the output, the best first
    output_sha256: bytes  # of the whole, without which a worker may not read it
    depth: int = 0  # how many of the last folders in its path are within the output
    executable: bool = False
    # The output's own come with its first file, joined by NULs. None if the task has too many.
    empty_folders: str | None = ""


class Member(Row):
    """Where one member lies in the staged copy of its bundle."""

    offset: int
    stored: int  # the length of its range
    form: str  # of that range: "plain", "deflated", or "tar" with a header first
    checksum: str  # of the member itself, as in "sha256:..."


class Input(Row):
    file: int
    copy: int
    node: str
    size: int
    shared: bool = False  # many tasks read it, so it is worth caching
    path: str = ""  # the file's name in the inventory; the core leaves it to the coordinator

    edition: int = 0  # changes when the inventory's entry is corrected, and at a restore
    part: OutputPart | None = None  # in place of a staged copy: `file` and `copy` are then -1
    mirrors: tuple[tuple[str, int], ...] = ()  # nodes and their copies of these bytes, to try first
    member: Member | None = (
        None  # `size` and `path` are then the member's, and the rest its bundle's
    )

    @property
    def holders(self) -> list[str]:
        if self.mirrors:
            return list(dict.fromkeys([*dict(self.mirrors), self.node]))
        return self.part.nodes if self.part else [self.node]

    def at(self, node: str) -> "Input":
        """Return the input as one of its `holders` has it."""
        copy = dict(self.mirrors).get(node, self.copy)
        return msgspec.structs.replace(self, node=node, copy=copy, mirrors=())


class Attempt(Row):
    attempt: int
    campaign: int
    task: int
    revision: int
    number: int  # earlier attempts of the task that are known to have started; never too high
    inputs: list[Input]
    name: str = ""  # the task's name; the core leaves it to the coordinator
    resources: Resources | None = None  # these two override the Payload's
    time_limit_s: float | None = None
    # The task's cells of its table, and its `dataset` if that is used. The coordinator adds them.
    fields: dict[str, str] | None = None


class Assign(Message):
    """Start these in order as slots come free. A few may wait, so that no slot idles.

    With no attempts it is a poll, and is answered by a Report.
    """

    attempts: list[Attempt]


class Cancel(Message):
    """Stop these, or drop them if they wait. Each is answered as a `cancelled` Ended, unless it
    has ended or has a result already.
    """

    attempts: list[int]
    only_waiting: bool = False  # leave alone those that have started


class Receipt(Row):
    """A storage node's word that it has checked and fsynced an output."""

    node: str
    incarnation: int


class OutputFile(Row):
    name: str  # relative to the output folder
    size: _Number
    sha256: bytes = b""  # left empty for an only file, whose checksum is the output's


class Tree(msgspec.Struct, omit_defaults=True):
    """What an output's folder has besides its files' names and bytes."""

    empty_folders: list[str] = []
    executables: list[str] = []

    def encoded(self) -> str:
        return msgspec.json.encode(self).decode() if self.empty_folders or self.executables else ""

    @classmethod
    def decoded(cls, text: str | None) -> "Tree":
        """The log has a worker's text unchecked, so a bad one must not stop its reader."""
        try:
            return msgspec.json.decode(text, type=cls) if text else _BARE
        except msgspec.DecodeError:
            return _BARE


_BARE = Tree()


class Result(Row):
    """An output is its files' bytes, one after another. Its slot is free already."""

    attempt: _Number
    campaign: int
    task: int
    revision: int
    seconds: _Seconds  # from its start until it was stored
    size: _Number
    sha256: bytes
    files: list[OutputFile]
    receipts: list[Receipt]
    cpu_ms: _Measure = None
    peak_kib: _Measure = None  # of memory
    counters: Annotated[str, msgspec.Meta(max_length=2**18)] = ""  # as `counters.encode` gives
    tree: Annotated[str, msgspec.Meta(max_length=2**23)] = ""  # a `Tree` in JSON, unless empty
    # These two only keep the places of fields that logs of format 4 have.
    unused_counts: Annotated[dict[str, _Number], msgspec.Meta(max_length=2**10)] | None = None
    unused_flag: bool = False
    image: Annotated[str, msgspec.Meta(max_length=64)] = ""  # tells its container's builds apart


class Ended(Row):
    """An attempt without a result. Only `failed` is the task's own doing. `input`: a copy could
    not be fetched. `worker`: this machine is at fault. `returned`: handed back by a leaving worker,
    because an input's node is silent, or, with a cause, because the command was signalled.
    """

    attempt: _Number
    campaign: int
    task: int
    revision: int
    seconds: _Seconds
    outcome: Literal["failed", "cancelled", "input", "worker", "returned"]
    cause: str = ""  # short, and alike for like failures: "exit 3", "time limit"
    log_tail: str = ""
    exit_code: int | None = None  # the command's own
    exceeded: Exceeded = ""


class Held(Row):
    """An attempt that a worker has. `running_s` is negative while it waits for a slot."""

    attempt: int
    campaign: int
    task: int
    revision: int
    running_s: float


class WorkerHello(Message):
    """The first Report follows at once, and offers every result that has no verdict yet."""

    worker: str  # drawn anew each time the worker starts
    host: str
    pool: str
    slots: int
    resources: Resources
    attempts: list[Held]  # waiting, running, or with a result that has no verdict yet
    seconds_left: float | None = None  # until the pilot's deadline
    draining: bool = False
    connection: int = 0  # rises with each of its links
    is_new: bool = False  # no leader has answered it yet, so none has counted it
    release: str = ""


class ShortOfRoom(Row):
    """An attempt whose output waits, since no two storage nodes have room for it."""

    attempt: int
    size: int | None  # None: two hold room for it now


class AskLog(Message):
    """Answered by a LogTail in a Report."""

    attempt: int


class LogTail(Row):
    attempt: int
    text: str | None  # None if its command is not running


class Report(Message):
    """`started` is read first, so one attempt may start and end in one report."""

    started: list[int] = []
    results: list[Result] = []
    ended: list[Ended] = []
    draining: bool = False  # send no more work
    short_of_room: list[ShortOfRoom] = []  # each change, and on a new connection the last again
    logs: list[LogTail] = []
    # So many more attempts it wants to hold, since its tasks are short or store with no slot.
    extra: Annotated[int, msgspec.Meta(ge=0, le=2**20)] = 0


class Verdicts(Message):
    """Final and durable, except `stale`: verify or store the output again, then offer it again."""

    accepted: list[int] = []
    refused: list[int] = []
    stale: list[int] = []


def report_gap_s(run_s: float) -> float:
    """The least time between a worker's reports, when its tasks take `run_s`.

    A frame costs the leader more than the commit in it, so those of a busy worker carry several.
    """
    return min(run_s / 50, 0.08)


LEASE_POOL = "external:"  # before a campaign's name; no pool of a site has a colon


def lease_pool(campaign: str) -> str:
    """Name the pool of those who hold an external campaign's leases, and its redos'."""
    return LEASE_POOL + campaign


LOG_NAME = "carousel-{}.log"


def log_name(attempt: int) -> str:
    """Of a kept log, which is its output's first file. No two have the same at a destination."""
    return LOG_NAME.format(attempt)
