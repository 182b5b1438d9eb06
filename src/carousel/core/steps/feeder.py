"""Queues a step's open tasks once all that they read is valid, and says where it is.

Only a window of tasks is in hand. The rest are found again by a search of the step's columns.
"""

from collections import deque
from typing import NamedTuple

import numpy as np

from carousel.core.catalog.campaign import NO_NODE, Step
from carousel.core.catalog.claims import gone
from carousel.core.catalog.records import TaskFlag, TaskState
from carousel.core.catalog.steps import Ints, any_in_runs
from carousel.core.context import Context
from carousel.core.interface import Commit
from carousel.core.steps.listings import BATCH_OUTPUTS, Listings
from carousel.core.steps.selection import Chosen, Selection
from carousel.core.steps.shared_files import SharedFiles
from carousel.core.tasks.attempts import TaskQueue
from carousel.core.tasks.queues import TaskQueues
from carousel.protocol.worker import Input, OutputPart

WINDOW_FILES = 400_000
SCAN_ROWS = 1 << 17
OUT_OF_REACH_S = 2.0  # until a task is tried again whose input has no holder within reach


class _Source(NamedTuple):
    commit: Commit
    chosen: Chosen


class Feeder:
    def __init__(
        self,
        context: Context,
        queues: TaskQueues,
        queue: TaskQueue,
        step: Step,
        selection: Selection,
        listings: Listings,
    ) -> None:
        self._context, self._queues, self._queue, self._step = context, queues, queue, step
        self._selection, self._listings, self._campaign = selection, listings, queue.campaign
        self._sources: dict[int, list[_Source]] = {}  # by row
        self._files = 0  # in all of those
        self._offered: deque[Ints] = deque()  # rows that may be ready
        self._cursor: int | None = 0
        self._reading = False
        self.out_of_reach: list[int] = []
        self.shared: SharedFiles | None = None

    @property
    def caught_up(self) -> bool:
        """Every task that can run has been queued."""
        return not (self._offered or self._reading or self.out_of_reach) and self._cursor is None

    @property
    def lacks_shared(self) -> bool:
        reading = self._campaign.spec.outputs_of
        return bool(reading and reading.shared) and not (self.shared and self.shared.files)

    def offer(self, rows: Ints) -> None:
        if len(rows):
            self._offered.append(rows)

    def search(self) -> None:
        """Any task may have become ready, or hopeless."""
        self._cursor = 0

    def forget(self, rows: list[int]) -> None:
        for row in rows:
            self._files -= len(self._sources.pop(row, ()))

    def advance(self) -> None:
        if self._step.supplier:
            self.shared = self.shared or SharedFiles(self._context, self._step.supplier)
            self.shared.advance()
        if self._reading or self._files >= WINDOW_FILES or self.lacks_shared:
            return
        if not self._offered and self._cursor is not None:
            page = slice(self._cursor, self._cursor + SCAN_ROWS)
            self.offer(
                np.flatnonzero(self._campaign.state[page] <= TaskState.UNREADABLE) + page.start
            )
            self._cursor = page.stop if page.stop < self._step.count else None
        if self._offered:
            self._feed(self._usable(self._next_batch()))
        if not self._reading and (self._offered or self._cursor is not None):
            self._context.wake(self._context.now)

    def inputs(self, row: int) -> list[Input] | None:
        """For an attempt. With None, the task is queued again when it can run."""
        context, inputs = self._context, list[Input | None]()
        if row not in self._sources or self.lacks_shared:
            self.offer(np.array([row]))
            context.wake(context.now)
            return None
        for commit, chosen in self._sources[row]:
            member = context.catalog.campaigns[commit.campaign]
            path = f"{member.root.name}/{member.tasks.names[commit.task]}/{chosen.file.name}"
            inputs.append(self._input(row, commit, chosen, path))
        for name, commit in self.shared.files if self.shared else ():
            if one := self._input(row, commit, Chosen(commit.files[0], 0), name):
                one.shared, one.copy, one.edition = True, commit.attempt, commit.attempt
            elif self.shared and self.shared.missing():
                self.shared.forget()
            inputs.append(one)
        if not all(inputs):
            self._try_later(row)
            return None
        return [one for one in inputs if one]

    def _input(self, row: int, commit: Commit, chosen: Chosen, path: str) -> Input | None:
        """None if no holder is within reach."""
        member, task = self._context.catalog.campaigns[commit.campaign], commit.task
        holders = member.holder_at[2 * task : 2 * task + 2]
        nodes = [self._context.nodes[n] for n in holders if n != NO_NODE]
        names = [node.facts.name for node in nodes if node.up]
        if not names or member.flags.data[task] & TaskFlag.DROPPED:
            return None
        if (task + row) % 2:
            names.reverse()
        file, offset = chosen
        part = OutputPart(
            member.id, task, commit.attempt, offset, file.sha256, names, commit.sha256
        )
        return Input(NO_NODE, NO_NODE, names[0], file.size, path=path, part=part)

    def _try_later(self, row: int) -> None:
        if not self.out_of_reach:
            self._context.timers.set(self._context.now + OUT_OF_REACH_S, self._try_again)
        self.out_of_reach.append(row)

    def _try_again(self) -> None:
        rows, self.out_of_reach = self.out_of_reach, []
        self.offer(np.array(rows, np.int64))

    def _next_batch(self) -> Ints:
        taken, count = [], 0
        while self._offered and count < BATCH_OUTPUTS:
            taken.append(self._offered.popleft())
            count += len(taken[-1])
        rows = np.concatenate(taken)
        keys, starts = self._step.key.values[rows[:BATCH_OUTPUTS]], self._step.starts.values
        most = max(
            int(np.searchsorted(np.cumsum(starts[keys + 1] - starts[keys]), BATCH_OUTPUTS)), 1
        )
        if len(rows) > most:
            self._offered.appendleft(rows[most:])
        return np.unique(rows[:most])

    def _usable(self, rows: Ints) -> Ints:
        """Those that can run. Any that never can are held, and released once they can."""
        context, campaign, parent = self._context, self._campaign, self._step.parent
        rows = rows[np.isin(campaign.state[rows], (TaskState.OPEN, TaskState.UNREADABLE))]
        if not len(rows):
            return rows
        sources, counts = self._step.sources_of(self._step.key.values[rows])
        states, is_open = parent.versions.states(sources), campaign.state[rows] == TaskState.OPEN
        missing = (states == TaskState.ABANDONED) | gone(context.catalog, parent, sources)
        hopeless = any_in_runs(missing, counts)
        if (is_open & hopeless).any():
            reason = f"an output of {parent.name} that it reads is gone, or was given up"
            context.set_tasks(campaign.id, rows[is_open & hopeless], TaskState.UNREADABLE, reason)
        if (~is_open & ~hopeless).any():
            reason = f"{parent.name} makes what they read again"
            context.set_tasks(campaign.id, rows[~is_open & ~hopeless], TaskState.OPEN, reason)
        return np.asarray(rows[~hopeless & ~any_in_runs(states != TaskState.COMMITTED, counts)])

    def _feed(self, rows: Ints) -> None:
        step, known = self._step, self._listings.known
        new = np.array([row for row in rows.tolist() if row not in self._sources], np.int64)
        keys = step.key.values[new]
        sources, counts = step.sources_of(keys)
        if missing := [key for key in np.unique(sources).tolist() if key not in known]:
            self._reading = True
            self._offered.appendleft(rows)
            self._listings.look_up(np.array(missing, np.int32), self._read)
            return
        empty = self._note_sources(new, keys, sources, counts)
        for row in rows.tolist():
            if row in self._sources and row not in self._queue.runs:
                self._queues.requeue(self._queue, row, first=False)
        if empty:
            reason = "the outputs that were made again have no file for it"
            self._context.set_tasks(self._campaign.id, empty, TaskState.ABANDONED, reason)

    def _note_sources(self, rows: Ints, keys: Ints, sources: Ints, counts: Ints) -> list[int]:
        """Return the rows that have nothing to read."""
        step, known, selection, empty = self._step, self._listings.known, self._selection, []
        starts = np.cumsum(counts) - counts
        places = keys - step.first_readers(sources[starts])
        columns = rows, starts, counts, step.pieces.values[keys], places
        read, splits = sources.tolist(), {}
        for row, start, count, pieces, place in zip(*(c.tolist() for c in columns), strict=True):
            if pieces > 1:
                commit = known[key := read[start]]
                if key not in splits:
                    splits[key] = selection.split(selection.of(commit), pieces)
                its = [_Source(commit, one) for one in splits[key][place]]
            else:
                commits = [known[key] for key in read[start : start + count]]
                its = [_Source(c, one) for c in commits for one in selection.of(c)]
            if its:
                self._sources[row] = its
                self._files += len(its)
            else:
                empty.append(row)
        for key in read:
            known.pop(key, None)
        return empty

    def _read(self) -> None:
        self._reading = False
