"""What operators ask for. Each command is safe to repeat, and answered once it is durable."""

from collections.abc import Sequence
from typing import Annotated, Literal, get_args

import msgspec
from msgspec import Meta

MAX_INPUTS_PER_TASK = 1_000
EXTERNAL = "{external}"  # the whole command of a campaign with `external = true`
DOWNLOAD = "{get}"  # likewise, of one that `carousel get` has submitted


Name = Annotated[str, Meta(pattern=r"^[A-Za-z0-9][A-Za-z0-9_.-]{0,63}\Z")]
Count = Annotated[int, Meta(ge=0, le=2**62)]
Seconds = Annotated[float, Meta(gt=0, le=1e12)]
# For which of a campaign's tasks the buffer keeps a file that was read for a request. "started"
# cuts the waits of requests beside a long chain of linked tasks from days to hours, for a few
# percent more reads. It is off, since it gives up part of promise 1. `why` says when it would help.
# See journal/keep-for-started.md.
KeepFor = Literal["all", "started"]
Patience = Annotated[float, Meta(ge=0, le=1e12)]  # in seconds
Priority = Annotated[int, Meta(ge=-1_000, le=1_000)]
Retries = Annotated[int, Meta(ge=0, le=100)]
ExitCodes = list[Annotated[int, Meta(ge=1, le=255)]]
Gpus = Annotated[int, Meta(ge=0, le=1_000)]
Image = Annotated[str, Meta(max_length=4_096)]
Growth = Annotated[float, Meta(ge=1, le=100)]
Excuses = Annotated[list[str], Meta(max_length=100)]  # each as `excuses.parse` reads it
Rules = Annotated[list[Annotated[str, Meta(max_length=200)]], Meta(max_length=100)]
FilesPerTask = Annotated[int, Meta(ge=1, le=MAX_INPUTS_PER_TASK)]
BytesPerTask = Annotated[int, Meta(ge=1, le=2**62)]
Argv = Annotated[list[str], Meta(min_length=1, max_length=1_000)]


def is_external(command: Sequence[str]) -> bool:
    return len(command) == 1 and command[0] in (EXTERNAL, DOWNLOAD)


def is_download(command: Sequence[str]) -> bool:
    return len(command) == 1 and command[0] == DOWNLOAD


class Strict(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Written by users, so a misspelt key is an error."""


Until = Literal["written", "on_tape"]


class Route(Strict, frozen=True, kw_only=True):
    """A further destination, for the files whose names match. They have the usual paths there."""

    files: Annotated[
        tuple[Annotated[str, Meta(min_length=1, max_length=255)], ...],
        Meta(min_length=1, max_length=10),
    ]
    url: str
    until: Until = "written"

    def __str__(self) -> str:
        return f"{' '.join(self.files)} to {self.url}" + ", until on tape" * (
            self.until == "on_tape"
        )


Routes = Annotated[tuple[Route, ...], Meta(max_length=8)]


class Destination(Strict, frozen=True, kw_only=True):
    url: str  # a folder, an object store or a grid server
    path: str = "{campaign}/{task}/{file}"
    drop: bool = False  # remove outputs from the storage nodes once delivered
    replace_superseded: bool = False  # only read, from stored catalogs; it has no effect
    until: Until = "written"  # when an output counts as delivered
    routes: Routes = ()  # a file takes each that matches, or else goes to `url`

    @property
    def urls(self) -> list[str]:
        return [self.url, *(route.url for route in self.routes)]

    @property
    def tape_urls(self) -> list[str]:
        """Give those at which its files must be on tape."""
        places: list[Destination | Route] = [self, *self.routes]
        return [it.url for it in places if it.until == "on_tape"]

    def __str__(self) -> str:
        until = ", until on tape" * (self.until == "on_tape")
        routes = f" ({'; '.join(map(str, self.routes))})" * bool(self.routes)
        return f"{self.url.rstrip('/')}/{self.path}{until}{routes}" + ", then dropped" * self.drop


class DestinationChange(Strict, frozen=True, kw_only=True):
    """None leaves a setting of the `Destination` as it is."""

    url: str | None = None
    path: str | None = None
    drop: bool | None = None
    until: Until | None = None
    routes: Routes | None = None
    remove: bool = False  # deliver no more

    @property
    def moves_files(self) -> bool:
        return (self.url, self.path, self.routes) != (None, None, None)


GroupBy = Literal["input", "dataset", "all"]


class Reading(Strict, frozen=True, kw_only=True):
    """What makes a campaign a step: its inputs are the outputs of another."""

    campaign: Name
    files: list[str] = []  # patterns of names within an output; none: all
    optional_files: list[str] = []  # those of the patterns that need not match any file
    files_per_task: FilesPerTask | None = None
    bytes_per_task: BytesPerTask | None = None
    sample: Annotated[int, Meta(ge=1)] | None = None  # it is a trial, of about so many tasks
    shared: Annotated[list[str], Meta(max_length=MAX_INPUTS_PER_TASK - 1)] = []  # files on tape
    group_by: GroupBy | None = None  # None: by dataset, and one file a task unless more are asked
    with_raw: bool = False  # a task first gets the files on tape that its outputs were made from
    reduce: bool = False  # it is one of a chain that leaves one output: coordinator/reductions.py

    @property
    def is_round(self) -> bool:
        """Whether its outputs are a reduction's partial results."""
        return self.reduce and self.files_per_task is not None


TRIAL_RERUN = ".trial-"  # between a campaign's name and a number: the redo that `amend` makes
SUPPLIER_SUFFIX = ".shared"  # after a step's name: the campaign that stages its shared files
SUPPLY = ["cp", "{input}", "{output}/copy"]  # that campaign's command


class Sent(Strict, frozen=True, kw_only=True):
    """A file or folder that the coordinators keep for a campaign, packed by `attachments.pack`."""

    sha256: Annotated[str, Meta(pattern=r"^[0-9a-f]{64}\Z")]
    size: Count


class CampaignSpec(Strict, frozen=True, kw_only=True):
    """All of a campaign but its tasks."""

    name: Name
    command: Argv
    env: dict[str, str] = {}
    send: list[str] = []  # paths on the client's disk, which the client uploads and moves to `sent`
    sent: dict[str, Sent] = {}  # by the name under `{sent}`
    required_outputs: list[str] = []
    allow_empty_output: bool = False
    keep_logs: bool = False  # of tasks that succeed, each as a file of its output
    trace_processes: bool = True  # off for a command that is a tracer itself
    may_fail: Excuses = []
    pools: list[str] = []  # none: every pool
    priority: Priority = 0
    retries: Retries = 3
    out_of_retries: Literal["hold", "defer"] = "hold"
    time_limit_s: Seconds | None = None
    may_step_aside: bool = False
    keep_for: KeepFor = "all"
    deadline: float | None = None  # Unix time
    estimate_s: Seconds | None = None  # of a task's run time, until some have been seen
    cores: Count = 0
    memory_bytes: Count = 0
    scratch_bytes: Count = 0
    destination: Destination | None = None
    outputs_of: Reading | None = None
    intermediate: bool = (
        False  # its outputs are removed once the steps that read them have committed
    )
    discard_unread: bool = False  # even those with files that no step's patterns match
    final_exit_codes: ExitCodes = []  # the task is held at once
    temporary_exit_codes: ExitCodes = []  # the task is tried again later, and uses no retry
    # After an attempt that ran out of memory or of time, the next gets this many times as much.
    memory_growth: Growth = 1
    time_growth: Growth = 1
    group: Name | None = None  # whose share of the site it uses
    max_running: Count = 0  # attempts at a time; 0 for no limit
    in_place: bool = False  # inputs are read-only, and not copied where a worker sees the buffer
    container: Image = ""  # the Apptainer image in which its commands run
    gpus: Gpus = 0
    require: Rules = []  # on each attempt's counters, as `requirements.parse` reads them


class SettingsChange(Strict, frozen=True, kw_only=True):
    """None leaves a setting of the `CampaignSpec` as it is."""

    time_limit_s: Annotated[float, Meta(ge=0, le=1e12)] | None = None  # 0: no limit
    cores: Count | None = None
    memory_bytes: Count | None = None
    scratch_bytes: Count | None = None
    env: dict[str, str | None] = {}  # the other variables stay, and None removes one
    send: list[str] = []
    sent: dict[str, Sent | None] = {}  # likewise
    pools: list[str] | None = None
    retries: Retries | None = None
    intermediate: bool | None = None
    discard_unread: bool | None = None
    keep_for: KeepFor | None = None
    keep_logs: bool | None = None
    trace_processes: bool | None = None
    may_fail: Excuses | None = None
    final_exit_codes: ExitCodes | None = None
    temporary_exit_codes: ExitCodes | None = None
    memory_growth: Growth | None = None
    time_growth: Growth | None = None
    max_running: Count | None = None
    container: Image | None = None
    gpus: Gpus | None = None
    # These two are those of the `Reading` of a step with `group_by`.
    files_per_task: FilesPerTask | None = None
    bytes_per_task: BytesPerTask | None = None
    optional_files: list[str] = []  # these join those of a step's `Reading`
    require: Rules | None = None


class Command(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, tag=True):
    dry_run: bool = False


class ChangeCampaign(Command, frozen=True, kw_only=True):
    campaign: str
    verb: Literal["pause", "resume", "suspend", "cancel", "close", "accept_outdated"]
    leave_out: bool = False  # close it even if matching files cannot be taken in


class AcceptRestore(Command, frozen=True, kw_only=True):
    """End a restore's hold on all of this campaign's production that has its owner."""

    campaign: str


class Approve(Command, frozen=True, kw_only=True):
    """End the trial of the production that this campaign belongs to."""

    campaign: str
    reason: Annotated[str, Meta(pattern=r"\S")]
    anyway: bool = False  # even if tasks of the trial have no output


class ChangeTasks(Command, frozen=True, kw_only=True):
    campaign: str
    verb: Literal["retry", "abandon", "defer"]
    tasks: list[str] | None = None  # none: the held ones (for `retry`, the deferred ones too)
    at_most: Count | None = None  # refuse it if it would take more tasks than its dry run did


class Amend(Command, frozen=True, kw_only=True):
    campaign: str
    priority: Priority | None = None
    command: Argv | None = None  # a new revision
    destination: DestinationChange | None = None  # of its redos too
    settings: SettingsChange | None = None  # likewise


class Limit(Command, frozen=True, kw_only=True):
    """Lend drives or shrink the buffer. None leaves a limit as it is, and `lift` removes both."""

    drives: Count | None = None
    buffer_bytes: Count | None = None
    lift: bool = False
    # How long a campaign may hold others up before it gives up claims. `lift` leaves it as it is.
    yield_after_s: Patience | Literal["none"] | None = None
    keep_for: KeepFor | None = None  # for every campaign. `lift` leaves it as it is


class SetCap(Command, frozen=True, kw_only=True):
    """From now on, `cap_bytes` in cluster.toml does not count."""

    cap_bytes: Annotated[int, Meta(ge=1, le=2**62)]


class FinishUpgrade(Command, frozen=True, kw_only=True):
    """Raise the catalog's level to that of the coordinators' release."""


class AddPool(Command, frozen=True, kw_only=True):
    name: Name


class HoldCartridge(Command, frozen=True, kw_only=True):
    cartridge: str
    held: bool = True
    reason: str = ""


class DrainWorker(Command, frozen=True, kw_only=True):
    host: str
    drained: bool = True
    reason: str = ""


class ChangeNode(Command, frozen=True, kw_only=True):
    node: str
    verb: Literal["drain", "undrain", "write_off", "destroyed", "tidy"]


class Redo(Command, frozen=True, kw_only=True):
    """Supersede committed outputs, and run their tasks again as the linked campaign `name`."""

    campaign: str
    name: Name
    revision: int | None = None  # those that this revision made,
    tasks: list[str] | None = None  # or these,
    doubtful: bool = False  # or those that the alarm `outputs_doubtful` counts,
    missing_inputs: bool = False  # or, for a step, whatever makes again the inputs that are gone
    command: Argv | None = None  # none: the campaign's current command
    replace_superseded: bool = False  # only read, from stored catalogs; it has no effect


class DeleteOutputs(Command, frozen=True, kw_only=True):
    """Remove from the storage nodes, for good, the outputs of a campaign and its redos."""

    campaign: str
    superseded: bool = False  # only those
    # Only those that had committed by this entry of the log. A dry run gives the latest.
    through: Count | None = None
    at_most: Count | None = None  # refuse it if it would take more outputs than its dry run did
    keep_unreplaced: bool = False  # the last superseded output of each task with no valid one
    unchecked: bool = False  # do not look for delivered outputs' files at the destination first


class Collect(Command, frozen=True, kw_only=True):
    """Remove from the destination, for good, superseded outputs of a campaign and its redos."""

    campaign: str
    unreplaced: bool = False  # also those whose successors have not been delivered
    at_most: Count | None = None  # refuse it if it would take more outputs than its dry run did


PersonRole = Literal["reader", "owner", "operator"]
HookEvent = Literal["alarms", "ends"]


class IssueToken(Command, frozen=True, kw_only=True):
    """The cluster learns only the token's digest."""

    name: Name
    role: PersonRole
    sha256: Annotated[str, Meta(pattern=r"^[0-9a-f]{64}\Z")]
    group: Name | None = None  # of an owner


GroupSetting = Literal["share", "max_priority", "campaigns", "output_bytes", "yield_after_s"]
GROUP_SETTINGS: tuple[str, ...] = get_args(GroupSetting)


class SetGroup(Command, frozen=True, kw_only=True):
    """Make a group, or change it. None leaves a setting as it is."""

    name: Name
    share: Annotated[float, Meta(gt=0, le=1)] | None = None
    max_priority: Priority | None = None
    campaigns: Count | None = None  # that its members may have under way
    output_bytes: Count | None = None  # that it may keep in the output area
    yield_after_s: Patience | None = None  # as in `Limit`, which it overrides
    unset: list[GroupSetting] = []


class RemoveGroup(Command, frozen=True, kw_only=True):
    name: str


class RevokeToken(Command, frozen=True, kw_only=True):
    name: str


class SetOwner(Command, frozen=True, kw_only=True):
    campaign: str
    owner: str | None  # None leaves it to the operators


class SetHook(Command, frozen=True, kw_only=True):
    """Give notices to the webhook at `url`, or to a run of `program` on the leader."""

    name: Name
    url: Annotated[str, Meta(max_length=2_000)] | None = None
    program: (
        Annotated[list[Annotated[str, Meta(max_length=2_000)]], Meta(min_length=1, max_length=50)]
        | None
    ) = None
    campaign: str | None = None  # only about it and its redos
    on: Annotated[list[HookEvent], Meta(min_length=1)] = msgspec.field(
        default_factory=lambda: ["alarms", "ends"]
    )
    proxy: Annotated[str, Meta(max_length=300)] | None = None  # an HTTP proxy, for `url`


class RemoveHook(Command, frozen=True, kw_only=True):
    name: str


class TestHook(Command, frozen=True, kw_only=True):
    name: str


AnyCommand = (
    ChangeCampaign | ChangeTasks | Amend | Limit | HoldCartridge | DrainWorker | ChangeNode | Redo
    | AcceptRestore
    | Approve | DeleteOutputs | Collect | SetGroup | RemoveGroup | SetCap | AddPool | FinishUpgrade
    | IssueToken | RevokeToken | SetOwner | SetHook | RemoveHook | TestHook
)  # fmt: skip


class Outcome(msgspec.Struct, kw_only=True):
    """What a command did or, for a dry run, would do."""

    changed: bool
    message: str
    tasks: int = 0
    freed_files: int = 0  # staged now, and claimed by nothing else
    freed_bytes: int = 0
    removed_outputs: int = 0  # intermediate ones that leave the storage nodes at once, at most
    through: int | None = None  # this and the next three are for DeleteOutputs
    undelivered: int = 0  # outputs that are kept for their destination
    unread: int = 0  # and for a step
    unreplaced: int = 0  # and for having no successor
