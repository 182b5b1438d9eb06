"""Steps with `with_raw`, whose tasks get their parent's files from tape beside its outputs.

Such a step declares all its tasks at submission, each with the files of the parent's tasks that it
reads. So the buffer, the budgets and the guard see an ordinary campaign that shares every file with
another.

The guard counts on a task to finish once its files are staged. That holds here only while the
parent's tasks can run, which need no other files. So each task *follows* them: it is held, deferred
or abandoned for as long as one of them is. It keeps its claims through a redo, even one
that does not fit beside them: see `early_tasks`.

A task gets its claims back later than its parent's, perhaps by a whole plan. Until it has them, or
has been turned away for lack of room, its step is *behind*, and the parent commits nothing.
"""

from collections import deque
from collections.abc import Collection

import numpy as np
import polars as pl
import pyarrow as pa

from carousel.core.catalog.bulk import DATASET, TaskBatch
from carousel.core.catalog.campaign import Campaign, Step
from carousel.core.catalog.claims import gone
from carousel.core.catalog.datasets import Datasets
from carousel.core.catalog.records import Cause, Phase, TaskFlag, TaskState
from carousel.core.catalog.steps import Ints, any_in_runs
from carousel.core.catalog.ties import read_together
from carousel.core.context import Context
from carousel.core.plan.demand import Flags, distinct
from carousel.core.recall.campaign_admission import CampaignAdmission
from carousel.core.steps.task_builder import first_labels
from carousel.core.tasks.attempts import TaskQueue
from carousel.errors import BadInput
from carousel.protocol.commands import MAX_INPUTS_PER_TASK, Reading
from carousel.protocol.listing import among

SCAN_OUTPUTS = 1 << 17  # in one step of the core
OPEN, HELD, UNREADABLE, DEFERRED, ABANDONED, COMMITTED, _ = TaskState
WAS_DEFERRED = np.uint16(TaskFlag.WAS_DEFERRED)
# The prospects of a parent's task, best first, as bits. It has run or can; a redo has yet to let it
# in; it is held; it has given up its claims; it has been abandoned or cancelled.
ABLE, ENTERING, STOPPED, UNCLAIMED, GIVEN_UP = 0, 1, 2, 4, 8


def reads_no_tape(parent: str) -> BadInput:
    return BadInput(f"with_raw needs a parent that reads tape, and {parent} does not")


def check_parent(name: str, *, reads_tape: bool, is_open: bool) -> None:
    """Refuse a parent whose files on tape are not all known."""
    if not reads_tape:
        raise reads_no_tape(name)
    if is_open:
        raise BadInput(f"with_raw needs all the tasks of {name}, which is open: close it")


def parent_tasks(parent: Campaign) -> TaskBatch:
    """Return the parent's files on tape, by key."""
    is_open = bool(parent.facts.growing or parent.waiting_tasks)
    check_parent(parent.name, reads_tape=parent.reads_tape, is_open=is_open)
    return parent.tasks.head(parent.versions.count)


def claiming_from(step: Campaign) -> list[str]:
    """Name this step and the later ones, as far as they have claims that follow from its tasks."""
    if not step.reads_tape:
        return []
    has_claims = step.active and any(step.facts.counts[:DEFERRED])
    return [step.name] * has_claims + [n for later in step.readers for n in claiming_from(later)]


def task_list(
    parent: TaskBatch, reading: Reading, inventory: Datasets, strict_inputs: bool = True
) -> pa.Table:
    """Return the step's tasks: the `files` of each, the parent's keys that are its `sources`, and
    any dataset that a task table gave it. This is slow and pure.
    """
    given = parent.datasets if strict_inputs else None
    if reading.files_per_task or reading.bytes_per_task:
        raise BadInput(
            f"with_raw gives a task for each task of {reading.campaign}, or for each group: "
            "set files_per_task and bytes_per_task there"
        )
    keys, starts = np.arange(parent.count, dtype=np.int32), np.arange(parent.count + 1)
    if reading.group_by:
        firsts = parent.inputs[parent.offsets[:-1]]
        by_table = given if reading.group_by == "dataset" else None
        numbers = by_table.numbers(keys) if by_table else inventory.numbers(firsts)
        labels = first_labels(numbers, firsts, reading.group_by)
        keys = np.argsort(labels, kind="stable").astype(np.int32)
        starts = np.flatnonzero(np.diff(labels[keys], prepend=-1, append=-1))
    starts = starts[: reading.sample and reading.sample + 1]
    keys = keys[: starts[-1]]
    ends = np.r_[0, np.cumsum(parent.offsets[keys + 1] - parent.offsets[keys])]
    files = pl.Series(pa.LargeListArray.from_arrays(ends[starts], parent.inputs_of(keys)))
    if reading.group_by:
        files = files.list.unique(maintain_order=True)
    most = (files.list.len().to_numpy() + np.diff(starts)).max() + len(reading.shared)
    if most > MAX_INPUTS_PER_TASK:
        raise BadInput(
            f"with the raw files of {reading.campaign}, a task would have {most:,} inputs, and the "
            f"limit is {MAX_INPUTS_PER_TASK:,}: make its groups, or the parent's tasks, smaller"
        )
    sources = pa.LargeListArray.from_arrays(starts, keys)
    table = pa.table({"files": files.to_arrow(), "sources": sources})
    return table.append_column(DATASET, given.array(keys[starts[:-1]])) if given else table


def prospects(step: Step, keys: Ints, kept_out: Collection[Campaign]) -> Ints:
    """For each of the step's tasks, return all the prospects of those whose outputs it reads.
    The suppliers that are `kept_out` need the room of their steps' files.
    """
    (sources, counts), versions = step.sources_of(keys), step.parent.versions
    found = np.zeros(len(sources), np.uint8)
    for member, at, rows in versions.locate(sources):
        states = member.state[rows]
        entering = member is not member.root and member.facts.phase == Phase.QUEUED
        unclaimed = (states >= DEFERRED) | (not (member.active or entering))
        cases = states == COMMITTED, unclaimed, states > OPEN
        its = np.select(cases, (ABLE, UNCLAIMED, STOPPED), ENTERING if entering else ABLE)
        if (member.active or entering) and (waits := unclaimed & member.follows(rows)).any():
            above = prospects(member.step, sources[waits], kept_out) if member.step else ABLE
            its[waits] = above | ENTERING
        found[at] = its
    if step.supplier in kept_out:
        found[:] = UNCLAIMED
    found[versions.given_up(sources)] = GIVEN_UP
    return np.asarray(np.bitwise_or.reduceat(found, np.cumsum(counts) - counts))


class Follower:
    """Keeps the states of a step's tasks in line with those of the parent's tasks."""

    def __init__(
        self, context: Context, admissions: CampaignAdmission, queue: TaskQueue, step: Step
    ) -> None:
        self._context, self._admissions, self._queue, self._step = context, admissions, queue, step
        self._due: deque[Ints] = deque()  # rows that may be out of line
        self._cursor: int | None = 0  # the next row of a search for such rows
        self._doubt = True  # some rows that are due may lack their claims
        self._unsuited: set[int] = set()  # rows that cannot use the present outputs

    @property
    def caught_up(self) -> bool:
        return not self._due and self._cursor is None

    @property
    def is_behind(self) -> bool:
        """Say whether tasks may be due claims, and have not been turned away. A step that has yet
        to start is waited for only by its owner's campaign.
        """
        campaign, facts = self._queue.campaign, self._queue.campaign.facts
        if facts.phase == Phase.QUEUED:
            is_tied = read_together(self._context.catalog, campaign, self._step.parent)
            return is_tied and self._admissions.is_undecided(self._queue)
        lacks_claims = campaign.active and any(facts.counts[DEFERRED:COMMITTED])
        return lacks_claims and (self._doubt or self._admissions.is_undecided(self._queue))

    def consider(self, rows: Ints | None) -> None:
        """These rows may be out of line. With None, any may be."""
        if rows is None:
            self._due.clear()
            self._cursor, self._doubt = 0, True
        elif len(rows) and self._cursor != 0:
            self._due.append(rows)
            self._doubt |= bool(self._queue.campaign.follows(rows).any())
        if not self.caught_up:
            self._context.wake(self._context.now)

    def superseded(self) -> None:
        """Some outputs are to be made again, and may then suit their tasks."""
        self._unsuited.clear()

    def hold(self, rows: list[int]) -> None:
        """These tasks would get no file of some output, or too many."""
        self._unsuited.update(rows)
        self._move(np.array(rows), UNREADABLE, "has no file that it reads, or too many")

    def hopeless(self) -> Ints:
        """Return the rows that are held until an output is made again."""
        campaign, step = self._queue.campaign, self._step
        rows = np.flatnonzero(campaign.state == int(UNREADABLE) if self._queue.held else [])
        sources, counts = step.sources_of(step.key.values[rows])
        lost = any_in_runs(gone(step.parent, sources), counts)
        return np.asarray(rows[lost | among(rows, self._unsuited)])

    def advance(self, kept_out: Collection[Campaign]) -> None:
        step, batch = self._step, list[Ints]()
        room = max(SCAN_OUTPUTS * step.keys // len(step.sources.values), 1)
        if self._cursor is not None:
            end = min(self._cursor + room, step.count)
            batch.append(np.arange(self._cursor, end))
            self._cursor = end if end < step.count else None
        while self._due and room:
            if len(rows := self._due.popleft()) > room:
                self._due.appendleft(rows[room:])
            batch.append(rows[:room])
            room -= len(batch[-1])
        if batch:
            self._follow(distinct(np.concatenate(batch)), kept_out)
        self._doubt &= not self.caught_up
        if not self.caught_up:
            self._context.wake(self._context.now)

    def _follow(self, rows: Ints, kept_out: Collection[Campaign]) -> None:
        campaign, step = self._queue.campaign, self._step
        rows = rows[(campaign.state[rows] <= UNREADABLE) | campaign.follows(rows)]
        if not len(rows):
            return
        sources, counts = step.sources_of(step.key.values[rows])
        theirs = prospects(step, step.key.values[rows], kept_out)
        own, follows = campaign.state[rows], campaign.follows(rows)
        lost = any_in_runs(gone(step.parent, sources), counts)
        theirs[(own == ABANDONED) & self._read_retired(rows)] = GIVEN_UP
        given_up, unclaimed = theirs >= GIVEN_UP, theirs >= UNCLAIMED
        unclaimed |= (theirs & ENTERING > 0) & (own == ABANDONED)
        stopped = (theirs >= STOPPED) & ~unclaimed
        self._move(rows[given_up & (own != ABANDONED)], ABANDONED, "was given up")
        leaving = rows[unclaimed & ~given_up & (own != DEFERRED)]
        if len(leaving) and step.supplier and step.supplier in kept_out:
            why = f"a redo of {step.supplier.name} needs the room"
            self._context.set_tasks(campaign.id, leaving, DEFERRED, why, Cause.PARENT)
        else:
            self._move(leaving, DEFERRED, "has given up its claims")
        self._move(rows[stopped & (own == OPEN)], UNREADABLE, "is held")
        self._move(rows[(theirs == ABLE) & (own == OPEN) & lost], UNREADABLE, "has lost its output")
        stays_held = (own == UNREADABLE) & (lost | among(rows, self._unsuited))
        # One that is to be held needs its claims first, unless it has yielded them as a held task.
        yielded = (campaign.flags[rows] & WAS_DEFERRED > 0) & bool(campaign.facts.yielded)
        due = (theirs == ABLE) | ((theirs == STOPPED) & (own >= DEFERRED) & ~yielded)
        if len(back := rows[due & follows & ~stays_held]):
            self._admissions.follow(self._queue, back.astype(np.int32))

    def _read_retired(self, rows: Ints) -> Flags:
        tasks, retired = self._queue.campaign.tasks, self._context.catalog.files.retired
        if not len(retired):
            return np.zeros(len(rows), np.bool_)
        counts = tasks.offsets[rows + 1] - tasks.offsets[rows]
        return any_in_runs(np.isin(tasks.inputs_of(rows), retired), counts)

    def _move(self, rows: Ints, state: TaskState, what: str) -> None:
        if len(rows):
            reason = f"its task in {self._step.parent.name} {what}"
            self._context.set_tasks(self._queue.id, rows, state, reason, Cause.PARENT)
