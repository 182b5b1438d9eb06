"""Queues a step's open tasks once all that they read is valid, and says where it is.

Only a window of tasks is in hand. The rest are found again by a search of the step's columns.

A task runs again after a redo only if it still gets some files of each output, and not too many.
Any other is dissolved, and its outputs form tasks as they would in a first run.
"""

from collections import deque
from typing import Any

import numpy as np

from carousel.core.catalog import records as r
from carousel.core.catalog.campaign import NO_NODE, Step
from carousel.core.catalog.claims import gone
from carousel.core.catalog.records import TaskFlag, TaskState
from carousel.core.catalog.state import COMMITTED
from carousel.core.catalog.steps import Ints, any_in_runs
from carousel.core.context import Context
from carousel.core.interface import Commit
from carousel.core.steps import cascade
from carousel.core.steps.listings import BATCH_OUTPUTS, Listings
from carousel.core.steps.matches import Matches
from carousel.core.steps.raw import Follower
from carousel.core.steps.selection import Chosen, Selection
from carousel.core.steps.shared_files import SharedFiles
from carousel.core.tasks.attempts import TaskQueue
from carousel.core.tasks.queues import TaskQueues
from carousel.protocol.worker import MAX_EMPTY_FOLDERS_CHARACTERS, Input, OutputPart

WINDOW_FILES = 400_000
SCAN_ROWS = 1 << 17
OUT_OF_REACH_S = 2.0  # until a task is tried again whose input has no holder within reach


_DROPPED = int(TaskFlag.DROPPED)

_Source = tuple[Commit, Chosen, str]  # and the name of the task that made it


class StepTaskQueue:
    def __init__(
        self,
        context: Context,
        queues: TaskQueues,
        queue: TaskQueue,
        step: Step,
        selection: Selection,
        listings: Listings,
        matches: Matches,
    ) -> None:
        self._matches = matches
        self._context, self._queues, self._queue, self._step = context, queues, queue, step
        self._selection, self._listings, self._campaign = selection, listings, queue.campaign
        self._sources: dict[int, list[_Source]] = {}  # by row
        self._files = 0  # in all of those
        self._offered: deque[Ints] = deque()  # rows that may be ready
        self._cursor: int | None = 0
        self._strayed = False  # rows in the window may have left the queue
        self._strays: list[int] = []  # of a full window: rows that have yet to be queued again
        self._reading = False
        self.out_of_reach: list[int] = []
        self.shared = SharedFiles(context, step.supplier) if step.supplier else None

    def supplier_changed(self) -> None:
        """The supplier has been declared, or its copies may now be other ones."""
        if self.shared:
            self.shared.forget()
        elif self._step.supplier:
            self.shared = SharedFiles(self._context, self._step.supplier)

    @property
    def caught_up(self) -> bool:
        """Every task that can run has been queued."""
        return not (self._offered or self._reading or self.out_of_reach) and self._cursor is None

    @property
    def lacks_shared(self) -> bool:
        reading = self._campaign.spec.outputs_of
        return bool(reading and reading.shared) and not (self.shared and self.shared.files)

    @property
    def _must_wait(self) -> bool:
        return self.lacks_shared or self._matches.in_doubt

    def offer(self, rows: Ints) -> None:
        if len(rows):
            self._offered.append(rows)

    def search(self) -> None:
        """Any task may have become ready, or hopeless."""
        self._cursor, self._strayed = 0, True

    def forget(self, rows: list[int]) -> None:
        for row in rows:
            self._files -= len(self._sources.pop(row, ()))

    def advance(self) -> None:
        if self.shared:
            self.shared.advance()
        if self._reading or self._must_wait:
            return
        if self._files >= WINDOW_FILES:
            self._requeue_strays()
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

    def dissolve(self, rows: Ints, reason: str) -> bool:
        return cascade.dissolve(self._context, self._campaign, self._step, rows, reason)

    def inputs(self, row: int) -> list[Input] | None:
        """For an attempt. With None, the task is queued again when it can run."""
        context, inputs = self._context, list[Input | None]()
        if row not in self._sources or self.lacks_shared or self._matches.in_doubt:
            self._strayed |= row in self._sources
            self.offer(np.array([row]))
            context.wake(context.now)
            return None
        room = MAX_EMPTY_FOLDERS_CHARACTERS
        parent = self._step.parent.name
        for commit, chosen, maker in self._sources[row]:
            path = f"{parent}/{maker}/{chosen.file.name}"
            inputs.append(one := self._input(row, commit, chosen, path))
            if (room := room - len(chosen.empty_folders)) < 0 and one and one.part:
                one.part.empty_folders = None
        for name, commit, copy, is_inherited in self.shared.files if self.shared else ():
            if is_inherited:
                continue
            if one := self._input(row, commit, copy, name):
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
        nodes, names = self._context.nodes, []
        for number in member.holder_at[2 * task : 2 * task + 2]:
            if number != NO_NODE and (node := nodes[number]).up:
                names.append(node.facts.name)
        if not names or member.flags.item(task) & _DROPPED:
            return None
        if (task + row) % 2:
            names.reverse()
        file, offset = chosen.file, chosen.offset
        where = commit.campaign, task, commit.attempt, offset, file.sha256, names, commit.sha256
        if self._campaign.facts.declared.shares_once:
            part = OutputPart(*where, file.name.count("/"), chosen.executable, chosen.empty_folders)
        else:  # an earlier release accepted it, and gave it only files
            part = OutputPart(*where)
        return Input(NO_NODE, NO_NODE, names[0], file.size, path=path, part=part)

    def _try_later(self, row: int) -> None:
        if not self.out_of_reach:
            self._context.timers.set(self._context.now + OUT_OF_REACH_S, self._try_again)
        self.out_of_reach.append(row)

    def _try_again(self) -> None:
        rows, self.out_of_reach, self._strayed = self.out_of_reach, [], True
        self.offer(np.array(rows, np.int64))

    def _requeue_strays(self) -> None:
        """A full window takes no offers, and has room again only once its own tasks have run."""
        if self._strayed and not self._strays:
            self._strayed, self._strays = False, list(reversed(self._sources))
        if self._strays:
            rows = [row for row in reversed(self._strays[-BATCH_OUTPUTS:]) if row in self._sources]
            del self._strays[-BATCH_OUTPUTS:]
            self._requeue(self._usable(np.array(rows, np.int64)))
            self._context.wake(self._context.now)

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
        given_up = any_in_runs(parent.versions.given_up(sources), counts)
        if self.dissolve(rows[given_up], f"{parent.name} no longer has all that they read"):
            return self._usable(rows)
        states, is_open = parent.versions.states(sources), campaign.state[rows] == TaskState.OPEN
        missing = (states == TaskState.ABANDONED) | gone(parent, sources)
        hopeless = any_in_runs(missing, counts)
        if (is_open & hopeless).any():
            reason = f"an output of {parent.name} that it reads is gone, or was given up"
            context.set_tasks(campaign.id, rows[is_open & hopeless], TaskState.UNREADABLE, reason)
        if (~is_open & ~hopeless).any():
            reason = f"{parent.name} makes what they read again"
            context.set_tasks(campaign.id, rows[~is_open & ~hopeless], TaskState.OPEN, reason)
        return np.asarray(rows[~hopeless & ~any_in_runs(states != TaskState.COMMITTED, counts)])

    def _feed(self, rows: Ints) -> None:
        step = self._step
        new = np.array([row for row in rows.tolist() if row not in self._sources], np.int64)
        now = self._listings.at_hand(*step.sources_of(step.key.values[new]), self._read)
        if now is None:
            self._reading = True
            self._offered.appendleft(rows)
            return
        if not now.all():
            self._offered.appendleft(new[~now])
        self._take_in(new[now])
        self._requeue(rows)

    def _take_in(self, rows: Ints) -> None:
        """Put these tasks, whose outputs' files are known, in the window."""
        misfits = np.array(self._note_sources(rows), np.int64)
        self.dissolve(misfits, f"{self._step.parent.name} has made other files for them to read")
        self._note_sizes(np.setdiff1d(rows, misfits))
        # Only a catalog of an earlier release has such a piece beside one that has committed.
        left = misfits[self._campaign.state[misfits] == TaskState.OPEN].tolist()
        if empty := [row for row in left if row not in self._sources]:
            reason = "the outputs that were made again have no file for it"
            self._context.set_tasks(self._campaign.id, empty, TaskState.ABANDONED, reason)

    def _requeue(self, rows: Ints) -> None:
        for row in rows.tolist():
            if row in self._sources and row not in self._queue.runs:
                self._queues.requeue(self._queue, row, first=False)

    def _note_sizes(self, rows: Ints) -> None:
        """Record the sizes of inputs that have been made again since their tasks were formed."""
        context, step = self._context, self._step
        rows = rows[self._campaign.state[rows] == TaskState.OPEN]
        read = (self._sources.get(row, ()) for row in rows.tolist())
        sizes = np.array([sum([one.file.size for _, one, _ in its]) for its in read], "<i8")
        more = sizes - step.size.values[step.key.values[rows]]
        if (changed := more != 0).any():
            columns = r.pack(rows[changed]), sizes[changed].tobytes()
            context.record(
                r.InputsResized(context.now, self._campaign.id, *columns, int(more.sum()))
            )

    def _note_sources(self, rows: Ints) -> list[int]:
        """Return the rows that their outputs no longer suit."""
        step, known, selection, misfits = self._step, self._listings.known, self._selection, []
        sources, counts = step.sources_of(keys := step.key.values[rows])
        starts = np.cumsum(counts) - counts
        places = keys - step.first_readers(sources[starts])
        columns = rows, starts, counts, step.pieces.values[keys], places
        read, splits, most = sources.tolist(), {}, selection.most_files
        makers = self._names_of(sources)
        for row, start, count, pieces, place in zip(*(c.tolist() for c in columns), strict=True):
            if pieces > 1:
                commit = known[key := read[start]]
                if key not in splits:
                    parts = selection.split(selection.of(commit), pieces)
                    splits[key] = parts, all(0 < len(part) <= most for part in parts)
                parts, suits = splits[key]
                its = [(commit, one, makers[start]) for one in parts[place]]
            else:
                its, suits = [], True
                for at in range(start, start + count):
                    suits &= bool(files := selection.of(commit := known[read[at]]))
                    for one in files:
                        its.append((commit, one, makers[at]))
                suits &= len(its) <= most
            if its:
                self._sources[row] = its
                self._files += len(its)
            if not suits:
                misfits.append(row)
        for key in read:
            known.pop(key, None)
        return misfits

    def _names_of(self, keys: Ints) -> list[str]:
        """Name the parent's tasks that made these outputs. One name alone costs as much as 50."""
        names = np.empty(len(keys), object)
        for member, at, rows in self._step.parent.versions.locate(keys) if len(keys) else ():
            names[at] = member.tasks.names.take(rows)
        return list(names)

    def _read(self) -> None:
        self._reading = False


class RawStepTaskQueue(StepTaskQueue):
    """Feeds a step that reads tape too. A task is queued by whichever comes last, its files or its
    outputs. The window takes only tasks that have both, so it cannot fill with some that wait.
    """

    def __init__(self, follower: Follower, *feeding: Any) -> None:
        super().__init__(*feeding)
        self._follower = follower
        self._holds_all = False  # because a pattern has matched nothing

    @property
    def _must_wait(self) -> bool:
        """A task that keeps its files on disk, and cannot run, has to be held."""
        return self.lacks_shared or self._matches.searching

    def advance(self) -> None:
        if self._holds_all != bool(self._matches.unmatched) and not self._matches.searching:
            self._holds_all = not self._holds_all
            self.forget(list(self._sources))
            self.search()
            self._follower.superseded()
            self._follower.consider(None)
        super().advance()

    def offer(self, rows: Ints) -> None:
        super().offer(self._queues.with_files(self._queue, rows))

    def inputs(self, row: int) -> list[Input] | None:
        if not len(self._queues.with_files(self._queue, np.array([row]))):
            self.forget([row])
        return super().inputs(row)

    def _usable(self, rows: Ints) -> Ints:
        step, rows = self._step, rows[self._campaign.state[rows] == TaskState.OPEN]
        sources, counts = step.sources_of(step.key.values[rows])
        lacking = (step.parent.versions.states(sources) != COMMITTED) | gone(step.parent, sources)
        waits = any_in_runs(lacking, counts)
        self._follower.consider(rows[waits])  # an output may have been lost
        return np.asarray(rows[~waits])

    def _take_in(self, rows: Ints) -> None:
        misfits, most = set(self._note_sources(rows)), self._selection.most_files
        for row in rows.tolist():
            files = len(self._sources.get(row, ())) + len(self._campaign.inputs(row))
            if files > most or self._holds_all:
                misfits.add(row)
        self._follower.hold(sorted(misfits))
