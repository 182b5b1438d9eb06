"""One campaign: its small facts, and its tasks as columns."""

from collections.abc import Iterator, Sequence
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from carousel.core.catalog import columns
from carousel.core.catalog.bulk import TaskBatch, extended
from carousel.core.catalog.files import PART_ROWS
from carousel.core.catalog.records import (
    CampaignHeld,
    Declared,
    Failure,
    Flaw,
    InputsResized,
    Phase,
    RemovalDecided,
    StepRedone,
    TaskFlag,
    TaskState,
    Yielded,
    pack,
    unpack,
)
from carousel.core.catalog.records.attempts import Usual
from carousel.core.catalog.steps import Column, FormedTasks, Ints
from carousel.locality import prefetch
from carousel.protocol import members
from carousel.protocol.braces import Scope
from carousel.protocol.commands import CampaignSpec, Destination, Redo, Sent, is_download
from carousel.protocol.location import manifest_folder, place_of
from carousel.protocol.storage import ROW_BYTES

NO_NODE = -1
PAGE_SHIFT = 20  # a checkpoint writes only those pages of 2**20 tasks that have changed
LAST_CLAIMING = int(TaskState.UNREADABLE)
_NO_TASKS = unpack(b"")


class FailureGroup(msgspec.Struct):
    count: int
    latest: Failure
    at: float
    tasks: list[int] = []  # of one that holds tasks for an input: some of those


class Decision(msgspec.Struct):
    """One line of a campaign's history."""

    at: float
    what: str
    campaign_wide: bool = True  # the others do not say which tasks they concern


class Hold(msgspec.Struct):
    """One batch of a `collect`: the successors that the nodes keep, and what is to be removed."""

    successors: dict[int, bytes] = {}  # sorted tasks, by campaign
    removal: RemovalDecided | None = None  # with only the paths whose removal is unanswered


class Flawed(msgspec.Struct):
    """A campaign's committed outputs that have one `Flaw`."""

    bits: bytes = b""  # one for each task
    outputs: int = 0
    input_bytes: int = 0  # these two only for WITHDRAWN, and the second only of a step
    output_bytes: int = 0


class Facts(msgspec.Struct, weakref=True):
    """All that is durable about a campaign, but for its columns."""

    declared: Declared
    priority: int
    commands: list[list[str]]  # one for each revision, in turn
    counts: list[int]  # of tasks, by TaskState
    input_bytes: int  # summed over tasks
    sent: dict[int, dict[str, Sent]] = {}  # by revision, for those that have sent files
    revision_floors: list[int] = []  # the first attempt of each revision but the first
    revisions: list[int] = []  # their numbers, which rise; empty for 1, 2, 3 and so on
    withdrawn: list[int] = []  # revisions that were redone
    # Those whose outputs have yet to be superseded, each with the time of its withdrawal.
    half_redone: dict[int, float] = {}
    phase: Phase = Phase.QUEUED
    settled: bool = False
    paused: bool = False
    floor: int = 0  # attempts below this cannot win
    spans: list[tuple[float, float | None]] = []  # in which it was active and settled
    finished_at: float | None = None
    committed_input_bytes: int = 0
    committed_seconds: float = 0
    committed_cpu_ms: float = 0.0
    peak_kib: int = 0  # the most memory that a committed task has used
    output_bytes: int = 0
    superseded_input_bytes: int = 0  # these two are part of the two above
    superseded_output_bytes: int = 0
    deleted: int = 0  # of the COMMITTED tasks, those whose owner has deleted their outputs
    delivered: int = 0
    failures: int = 0
    images: dict[int, str] = {}  # by revision: the build of the container, at its first commit
    usual: dict[int, Usual] = {}  # by revision; only format 4 learned these
    # For each time that a list in force was shortened: the committed tasks, and what it dropped.
    doubts: list[tuple[bytes, dict[str, int]]] = []
    failure_groups: dict[str, dict[str, FailureGroup]] = {}  # by "cause", "host" and "cartridge"
    decisions: list[Decision] = []
    unreadable: str = ""  # why tasks were last held for an input
    later_destinations: list[Destination | None] = []  # after the one that was declared
    destination_untried: bool = False  # it has another URL, to which nothing has been delivered
    spec: CampaignSpec | None = None  # if its settings have been changed
    # By task, until it commits: how often it has run out of memory, and of time.
    shortfalls: dict[int, tuple[int, int]] = {}
    redone_as: list[StepRedone] = []
    growing: bool = False  # it may get more tasks, until it is closed
    grown_blob: str | None = None  # a longer task list than the declared one, stored whole
    waiting_blob: str | None = None  # the latest list or piece, if its tasks wait to be let in
    swept: bool = False  # its deferred tasks have had their later sweep
    split: dict[str, int] = {}  # of the cap, before any of its tasks gave up their claims
    # Others' steps from before it became intermediate. Their reading makes no output go.
    onlookers: list[int] = []
    folder_mark: str = ""  # of its latest destination, if that is a folder that it has delivered to
    redoing: dict[int, Redo] = {}  # for each of `half_redone`: the redo that withdrew it, if known
    earlier_marks: dict[str, str] = {}  # by each place that it has delivered to; "" for no mark
    # By node: the highest attempt whose output it has lost or handed over before its delivery.
    lost_holders: dict[int, int] = {}
    redo_forgotten: bool = False  # of a root: from a restore that lost one, until OutputsAccepted
    withdrawn_bytes: int | None = None  # of the outputs of `half_redone`, once they are counted
    undropped: bytes = b""  # a bit for each task, set if its output's drop has been taken back
    gone: bytes = b""  # the sorted tasks of OutputsGone records, but for those found again
    manifests: dict[str, int] = {}  # of a root: by place, the number of its latest manifest there
    # Of a root: the places whose manifests have been read since a restore. None before any.
    manifests_read: list[str] | None = None
    mount_known: bool = False  # of a root: the site has the mount point of a folder of its family
    collects: bool = False  # its owner has given `collect`
    # The blobs that follow the whole list, each with the number of tasks up to its end.
    pieces: dict[str, int] = {}
    searched: tuple[int, int] | None = None  # as in the latest Searched
    yielded: Yielded | None = None  # the latest, until it has all its claims back
    spared_floor: int = 0  # as `restored`, if it is intermediate. Only restores of format 4 set it
    collects_stopped: int = 0  # listed outputs whose removal was called off, in all
    collects_unreplaced: bool = False  # as in the latest CollectGiven
    holds: dict[int, Hold] = {}  # of a root: those of its family, by id
    # Of an open campaign: each first task that was listed under a later `Datasets.edition`.
    dataset_editions: list[tuple[int, int]] = []
    matched_routes: list[str] = []  # of a root: the patterns of all its RoutesMatched
    on_hold: CampaignHeld | None = None
    on_trial: bool = False  # of a head with `first` tasks, until it is approved or cancelled
    # Rows below this replace no output that was delivered: they were added in a trial, if at all.
    replacing_from: int = 0
    flaws: dict[int, Flawed] = {}  # by `Flaw`, for those that some output has
    restored: bool = False  # of a root: from a restore that lost entries, until OutputsAccepted
    set_aside: str = ""  # of a root: the cause in its SetAside, until TakenUp


class Campaign:
    """Only the catalog writes here. Keep none of its arrays: growth and paging replace them."""

    __slots__ = (
        "__dict__",
        "id",
        "is_packed",
        "label",
        "name",
        "pager",
    )  # all that a sealed one has
    pager: Any  # these two are a `PagedOut` one's
    label: Any
    sealed = False
    _delivered_and_valid: int | None = None

    def __init__(self, id: int, facts: Facts, tasks: TaskBatch) -> None:
        self.id, self.facts, self.tasks = id, facts, tasks
        self.spec = facts.spec or facts.declared.spec
        self.name = self.spec.name
        self.reads_tape = self.spec.outputs_of is None or self.spec.outputs_of.with_raw
        facts.revisions = facts.revisions or list(range(1, len(facts.commands) + 1))
        self.root = self  # the campaign that it redoes, however many redos lie between
        self.family = [self]  # its root and all redos of that, in order; they share this list
        self.readers: list[Campaign] = []  # of a root: the steps that read its outputs
        self.supplies: Campaign | None = None  # the step whose shared files are its outputs
        self.is_packed = columns.are_packed(facts.declared, tasks.count)
        self.packed = bytearray(self.is_packed * tasks.count * columns.TASK_BYTES)  # its columns
        self.revisions = facts.revisions
        self.versions = Versions(self)  # for a root
        self.step = tasks if isinstance(tasks, Step) else None
        self.state: NDArray[np.uint8] = np.zeros(0, np.uint8)  # a TaskState
        self.failures: NDArray[np.uint8] = np.zeros(0, np.uint8)  # that count
        self.flags: NDArray[np.uint16] = np.zeros(0, np.uint16)  # TaskFlags
        # The winner of a committed task. For any other, a floor: attempts below it cannot win.
        self.attempt: NDArray[np.int64] = np.zeros(0, np.int64)
        # The two storage nodes that hold a committed task's output, or NO_NODE.
        self.holders: NDArray[np.int16] = np.zeros((0, 2), np.int16)
        self.changed_pages: set[int] = set()  # since the last snapshot
        self.used_pages: set[int] = set()  # before it
        self.waiting: TaskBatch | None = None  # a longer list, whose further tasks wait
        for name in columns.LAYOUT if self.packed else ():
            setattr(self, name, columns.view(self.packed, name))
        self.fit_columns()

    def note_search(self, version: tuple[int, int]) -> None:
        self.facts.searched = version

    def fit_columns(self) -> None:
        """Call this when `tasks` has grown. The new rows are OPEN."""
        tasks = self.tasks = (self.step and self.step.raw) or self.tasks
        self.state, self.failures, self.flags, self.attempt, self.holders = (
            extended(column, tasks.count)
            for column in (self.state, self.failures, self.flags, self.attempt, self.holders)
        )
        # The same columns for one row at a time, which is three times quicker than through NumPy.
        self.state_at = self.state.data
        self.failures_at = self.failures.data
        self.attempt_at = self.attempt.data
        self.holder_at = self.holders.reshape(-1).data
        self.single = tasks.single and self.reads_tape  # each task has one input
        self._input_at = tasks.inputs.data
        self._offset_at = self._input_at[:0] if self.single else tasks.offsets.data

    @property
    def waiting_tasks(self) -> int:
        cancelled = self.facts.phase == Phase.CANCELLED
        return self.waiting.count - self.tasks.count if self.waiting and not cancelled else 0

    @property
    def listed(self) -> int:
        """How many tasks it has, with those that were never let in."""
        return self.longest.count

    @property
    def longest(self) -> TaskBatch:
        """Its task list, with the tasks that were never let in."""
        return self.waiting or self.tasks

    @property
    def ended(self) -> bool:
        """No task of it may yet commit, and it will get no more."""
        if self.facts.phase == Phase.CANCELLED:
            return True
        return not (self.unfinished or self.facts.growing or self.waiting or self.facts.on_trial)

    @property
    def on_trial(self) -> bool:
        """Whether the production that it belongs to has yet to be approved."""
        return self.step.parent.on_trial if self.step else self.root.facts.on_trial

    @property
    def mean_output_bytes(self) -> float:
        """What one copy of an output takes on a node, going by those that have committed."""
        made = sum(self.facts.counts[TaskState.COMMITTED :])
        return self.facts.output_bytes / max(1, made) + ROW_BYTES

    @property
    def delivered_and_valid(self) -> int:
        """How many outputs are both. It takes a pass, and so is kept until the next `touch`."""
        if self._delivered_and_valid is None:
            valid = self.state == int(TaskState.COMMITTED)
            if withdrawn := self.facts.flaws.get(Flaw.WITHDRAWN):
                valid &= (
                    np.unpackbits(np.frombuffer(withdrawn.bits, np.uint8), count=len(valid)) == 0
                )
            both = (self.flags & int(TaskFlag.DELIVERED)) * valid
            self._delivered_and_valid = int(np.count_nonzero(both))
        return self._delivered_and_valid

    @property
    def is_download(self) -> bool:
        """Whether it is a request of `carousel get`, whose tasks commit with no output."""
        return is_download(self.spec.command)

    @property
    def is_sample(self) -> bool:
        reading = self.spec.outputs_of
        return bool(reading.sample) if reading else self.facts.declared.sample

    @property
    def with_its_redos(self) -> list["Campaign"]:
        """Itself, its redos, and theirs. Other redos of its root are not among them."""
        found = {self.id: self}
        for member in self.family:
            if member.facts.declared.parent in found:
                found[member.id] = member
        return list(found.values())

    @property
    def revision(self) -> int:
        return self.revisions[-1]

    @property
    def scope(self) -> Scope:
        """The placeholders that its command may use."""
        root = self.root
        lenient = not root.facts.declared.strict_braces
        columns = tuple(name for name in root.tasks.columns if name != members.FIELD)
        return Scope(columns, tuple(self.spec.sent), lenient)

    @property
    def redone_total(self) -> int:
        """It rises whenever outputs are withdrawn or superseded, and never falls."""
        return self.facts.counts[TaskState.SUPERSEDED] + len(self.facts.withdrawn)

    @property
    def left_undone(self) -> bool:
        """Whether it was cancelled with tasks that have not committed."""
        return self.facts.phase == Phase.CANCELLED and any(self.facts.counts[: TaskState.COMMITTED])

    @property
    def destination(self) -> Destination | None:
        later = self.facts.later_destinations
        return later[-1] if later else self.spec.destination

    @property
    def place(self) -> str:
        """Its destination's URL in the one spelling of `place_of`, or nothing."""
        return place_of(self.destination.url) if self.destination else ""

    @property
    def manifest_folder(self) -> str:
        """Of a root: where its family's manifests are, under a destination's folder for those."""
        return manifest_folder(self.name, self.facts.declared.at)

    @property
    def manifests_unread(self) -> bool:
        """Whether its manifests have yet to be read since a restore."""
        read = self.root.facts.manifests_read
        return read is not None and self.destination is not None and self.place not in read

    @property
    def destinations(self) -> list[Destination]:
        """All that it has had, the latest last."""
        return [each for each in (self.spec.destination, *self.facts.later_destinations) if each]

    @property
    def active(self) -> bool:
        return self.facts.phase == Phase.ACTIVE

    @property
    def may_run(self) -> bool:
        facts = self.facts
        is_stopped = facts.paused or facts.on_hold or self.held_by
        return self.active and facts.settled and not is_stopped

    @property
    def awaits_acceptance(self) -> bool:
        """Of a root: whether a restore may have forgotten decisions about it."""
        facts = self.facts
        is_spared = facts.spared_floor > 0 and self.spec.intermediate
        return facts.restored or facts.redo_forgotten or is_spared

    @property
    def held_by(self) -> "Campaign | None":
        """The first root that awaits acceptance or is set aside, of its own and its makers.

        While there is one, nothing of it is run or delivered, and no standing order removes an
        output of it.
        """
        if step := self.step:
            supplier = step.supplier
            if above := step.parent.held_by or (supplier and supplier.held_by):
                return above
        return self.root if self.root.awaits_acceptance or self.root.facts.set_aside else None

    @property
    def set_aside_by(self) -> "Campaign | None":
        """The first root that is set aside, of its own and its makers."""
        makers = filter(None, (self.step.parent, self.step.supplier) if self.step else ())
        own = self.root if self.root.facts.set_aside else None
        return next(filter(None, (it.set_aside_by for it in makers)), own)

    @property
    def unfinished(self) -> int:
        """How many tasks may yet commit."""
        if self.facts.phase == Phase.CANCELLED:
            return 0
        return sum(self.facts.counts[: TaskState.ABANDONED])

    def inputs(self, task: int) -> Sequence[int]:
        if self.single:  # a slice costs four times as much
            return (self._input_at[task],)
        return self._input_at[self._offset_at[task] : self._offset_at[task + 1]]

    def prefetch(self, tasks: list[int]) -> list[int]:
        """Hint at these tasks' rows. If each has one input, return those for further hints."""
        inputs = self._input_at if self.single else self._offset_at
        if not (isinstance(inputs, memoryview) and isinstance(self.holders, np.ndarray)):
            return []  # it is paged out
        prefetch.rows(tasks, inputs, self.state_at, self.attempt_at, self.holders)
        return [inputs[task] for task in tasks] if self.single else []

    def all_inputs(self, tasks: list[int]) -> list[int]:
        if self.single:
            return [self._input_at[task] for task in tasks]
        return [file for task in tasks for file in self.inputs(task)]

    def follows(self, tasks: NDArray[Any] | slice = slice(None)) -> NDArray[np.bool_]:
        """Say which tasks are held, deferred or abandoned for a parent's sake, or for room."""
        flagged = self.flags[tasks] & np.uint16(TaskFlag.FOLLOWS) > 0
        return np.asarray(flagged & (self.state[tasks] < TaskState.COMMITTED))

    def retried(self, tasks: NDArray[Any] | slice = slice(None)) -> NDArray[np.bool_]:
        """Say which tasks have been retried, and are deferred only until there is room."""
        flagged = self.flags[tasks] & np.uint16(TaskFlag.RETRIED) > 0
        return np.asarray(flagged & (self.state[tasks] == TaskState.DEFERRED))

    def rides(self, tasks: NDArray[Any] | slice = slice(None)) -> NDArray[np.bool_]:
        """Say which tasks may run on the files of a step's tasks, though they are in no plan."""
        flagged = self.flags[tasks] & np.uint16(TaskFlag.RIDES) > 0
        return np.asarray(flagged & (self.state[tasks] <= LAST_CLAIMING))

    def can_win(self, task: int, attempt: int) -> bool:
        """Once this is false for an attempt that has been assigned, it is false for good."""
        return (
            self.state_at[task] <= LAST_CLAIMING
            and attempt >= self.attempt_at[task]
            and attempt >= self.facts.floor
        )

    def made_by(self, revision: int, tasks: Ints | slice = slice(None)) -> NDArray[np.bool_]:
        """Which tasks have a valid output of this revision. Its attempts are those numbered from
        its own floor up to the next revision's.
        """
        attempts = self.attempt[tasks]
        if revision not in self.revisions:
            return np.zeros(len(attempts), np.bool_)
        floors = [0, *self.facts.revision_floors, np.iinfo(np.int64).max]
        place = self.revisions.index(revision)
        ran = (floors[place] <= attempts) & (attempts < floors[place + 1])
        return np.asarray(ran & (self.state[tasks] == TaskState.COMMITTED))

    def held(self) -> NDArray[np.int32]:
        """Return the sorted tasks whose outputs the nodes keep for a `collect`."""
        if self.sealed or not (holds := self.root.facts.holds):
            return _NO_TASKS
        return np.unique(unpack(b"".join(it.successors.get(self.id, b"") for it in holds.values())))

    def being_removed(self) -> list[int]:
        """Return the tasks whose files leave a destination, whatever is decided from now on."""
        removals = (it.removal for it in self.root.facts.holds.values())
        own = (it for it in removals if it and it.campaign == self.id and it.whole)
        return [path.task for it in own for path in it.paths]

    def undropped(self, tasks: NDArray[Any]) -> NDArray[np.bool_]:
        """Which of these have had their output's drop taken back."""
        return bits_at(self.facts.undropped, tasks)

    def only_sought(self, tasks: NDArray[Any]) -> NDArray[np.bool_]:
        """Such outputs take no room, and are dropped again once the destination shows them."""
        return np.asarray(self.undropped(tasks) & (self.holders[tasks] == NO_NODE).all(axis=1))

    def resize(self, record: InputsResized) -> None:
        if step := self.step:
            tasks = unpack(record.tasks)
            step.size.values[step.key.values[tasks]] = np.frombuffer(record.sizes, "<i8")
            self.facts.input_bytes += record.more_bytes
            self.touch(tasks)

    def mark_gone(self, tasks: NDArray[Any]) -> None:
        self.facts.gone = pack(np.union1d(unpack(self.facts.gone), tasks))

    def unmark_found(self, tasks: NDArray[Any]) -> None:
        """Take back the verdict on those of these outputs that have a holder again."""
        if self.facts.gone:
            found = tasks[(self.holders[tasks] != NO_NODE).any(axis=1)]
            self.facts.gone = pack(np.setdiff1d(unpack(self.facts.gone), found))

    def is_gone(self, tasks: NDArray[Any]) -> NDArray[np.bool_]:
        """Say for each task whether its output has been found to be on no storage node."""
        gone = unpack(self.facts.gone)
        if not len(gone):
            return np.zeros(len(tasks), np.bool_)
        return np.asarray(gone[np.searchsorted(gone, tasks).clip(max=len(gone) - 1)] == tasks)

    def lost(self) -> NDArray[np.int32]:
        """Return the tasks whose valid output is gone, and was neither delivered nor given up."""
        gone, elsewhere = unpack(self.facts.gone), int(TaskFlag.DELIVERED | TaskFlag.DROPPED)
        valid = self.state[gone] == TaskState.COMMITTED
        return np.extract(valid & (self.flags[gone] & elsewhere == 0), gone)

    def claimed_inputs(self, tasks: NDArray[Any] | None = None) -> NDArray[np.int32]:
        """The inputs, with repeats, of those tasks (by default all) whose state makes a claim."""
        if tasks is not None:
            return self.tasks.inputs_of(tasks[self.state[tasks] <= LAST_CLAIMING])
        if sum(self.facts.counts[: LAST_CLAIMING + 1]) == self.tasks.count:
            return self.tasks.inputs
        return self.tasks.inputs_where(self.state <= LAST_CLAIMING)

    def touch(self, tasks: NDArray[Any]) -> None:
        self._delivered_and_valid = None
        pages = tasks >> PAGE_SHIFT  # mostly in order, so only their changes need counting
        firsts = pages[np.diff(pages, prepend=pages.dtype.type(-1)) != 0]
        self.changed_pages.update(np.flatnonzero(np.bincount(firsts)).tolist())


class Step(FormedTasks):
    def __init__(self, declared: TaskBatch, parent: Campaign) -> None:
        super().__init__(declared)
        self.parent = parent  # a root
        self.supplier: Campaign | None = None  # if it has shared files, once that is declared


class Versions:
    """Where the latest version of each task of a family is. It follows from the catalog."""

    def __init__(self, root: Campaign) -> None:
        self._root = root
        self._place, self._row = Column(np.int16), Column(np.int32)  # the row counts in a redo only
        self._origins: dict[int, Ints] = {}  # by campaign: the key of each row of a redo

    @property
    def count(self) -> int:
        return self._root.step.keys if self._root.step else self._root.tasks.count

    def keys(self, member: Campaign, rows: Ints) -> Ints:
        if member.step:
            return np.asarray(member.step.key.values[rows])
        if member is self._root:
            return rows
        self._catch_up()
        return np.asarray(self._origins[member.id][rows])

    def locate(self, keys: Ints) -> Iterator[tuple[Campaign, Ints | slice, Ints]]:
        """For each member that has some of them: their places among `keys`, and their rows."""
        root = self._root
        if len(root.family) == 1:
            yield root, slice(None), root.step.row.values[keys] if root.step else keys
            return
        self._catch_up()
        places = self._place.values[keys]
        for place in np.flatnonzero(np.bincount(places)).tolist():
            at = np.flatnonzero(places == place)
            yield root.family[place], at, self._row.values[keys[at]] if place else keys[at]

    def states(self, keys: Ints) -> NDArray[np.uint8]:
        """A task that can no longer commit counts as ABANDONED, whatever the reason."""
        states = np.zeros(len(keys), np.uint8)
        for member, at, rows in self.locate(keys):
            its = member.state[rows]
            if member.facts.phase == Phase.CANCELLED:
                its[its != TaskState.COMMITTED] = TaskState.ABANDONED
            elif member.step and member.is_sample:  # once it has ended, it runs nothing again
                its[its == TaskState.SUPERSEDED] = TaskState.ABANDONED
            states[at] = its
        return states

    def given_up(self, keys: Ints) -> NDArray[np.bool_]:
        """What a cancelled redo has merely left undone is not, since another redo takes that up."""
        given_up = self.states(keys) == TaskState.ABANDONED
        for member, at, rows in self.locate(keys):
            if member is not self._root:
                given_up[at] &= member.state[rows] == TaskState.ABANDONED
        return np.asarray(given_up)

    def first_files(self, keys: Ints) -> Ints:
        """The first file on tape that each task stems from."""
        step, tasks = self._root.step, self._root.tasks
        if step:
            return step.parent.versions.first_files(step.sources.values[step.starts.values[keys]])
        return np.asarray(tasks.inputs[keys if tasks.single else tasks.offsets[keys]])

    def _catch_up(self) -> None:
        root = self._root
        places, rows = self._place.reach(self.count), self._row.reach(self.count)
        for place in range(len(self._origins) + 1, len(root.family)):
            origins = root.family[place].tasks.rows_in(root.tasks)
            for first in range(0, len(origins), PART_ROWS):
                part = origins[first : first + PART_ROWS]
                places[part], rows[part] = place, np.arange(first, first + len(part))
            self._origins[root.family[place].id] = origins


def with_all_made_from(campaign: Campaign) -> Iterator[Campaign]:
    """Yield its family, and each campaign that reads their outputs at any remove, parents first."""
    root = campaign.root
    yield from root.family
    for step in filter(None, (*root.readers, root.supplies)):
        yield from with_all_made_from(step)


def bits_at(packed: bytes, tasks: NDArray[Any]) -> NDArray[np.bool_]:
    """Give these tasks' bits. Those past the end are not set."""
    bits, marked = np.frombuffer(packed, np.uint8), np.zeros(len(tasks), np.bool_)
    known = tasks < 8 * len(bits)
    marked[known] = bits[tasks[known] // 8] >> (7 - tasks[known] % 8) & 1
    return marked
