"""Records about campaigns and steps: their tasks, phases, settings and redos."""

from typing import Literal

import msgspec

from carousel.core.catalog.records.base import Phase, Record
from carousel.protocol.arity import Arity
from carousel.protocol.commands import CampaignSpec, Redo


class Patterns(msgspec.Struct, frozen=True):
    """Which files an open campaign takes in, and how it makes tasks of them."""

    of: Literal["datasets", "files"]
    names: list[str]
    files_per_task: int | None
    bytes_per_task: int | None
    shared: list[str]
    by_dataset: bool = False  # a task of `files` ends where the dataset changes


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
    # Without it, it is from release 0.5.0 or earlier: a step goes by the inventory's datasets and
    # has patterns that need not match, and an open campaign's patterns have `with_plain_sets`.
    strict_inputs: bool = False
    arity: Arity | None = None  # of a root that reads tape, from the same release on
    unmixed: bool = False  # it is known that no task's own inputs span two datasets
    # Of a root: the `Datasets.edition` that it goes by. Without one, it follows each correction.
    dataset_edition: int | None = None
    leases_mixed: bool = False  # it is external, and some task has no single dataset
    first: bytes = b""  # the sorted tasks of its trial, if it is to have one: see catalog/trials.py

    def arity_under(self, spec: CampaignSpec) -> Arity:
        """For a root with these settings. A step's follows from its rules, which may be amended."""
        reading = spec.outputs_of
        if reading and not reading.with_raw:
            return Arity.of_step(reading, Arity())
        return self.arity or Arity()


class TasksListed(Record):
    """An open campaign has found more tasks. They wait, with no claims, to be let in."""

    campaign: int
    blob: str
    piece: bool = False  # the blob has only these. In older logs, it has the whole list
    dataset_edition: int = 0  # as in `Declared`, for these tasks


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


class Approved(Record):
    """The trial of this campaign, and of its steps, is over."""

    campaign: int
    opens: bool = False  # the campaign is not ACTIVE, and its DEFERRED tasks become OPEN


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


class FollowUpOwed(Record, tag="SequelOwed"):
    """Whether a redo of this supplier may still lack its follow-up, which any leader can give."""

    supplier: str
    owed: bool


AnyCampaignsRecord = (
    Declared
    | TasksListed
    | TasksAdded
    | Searched
    | Closed
    | Approved
    | TasksFormed
    | TasksRepeated
    | InputsResized
    | Growing
    | StepRedone
    | Reconfigured
    | PhaseChanged
    | Settled
    | Paused
    | Amended
    | RevisionWithdrawn
    | FollowUpOwed
)
